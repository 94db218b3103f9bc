//! Relays that return from snapshots which few servers, or none, can tell from their current disks.

use asterism_protocol::Epoch;
use rayon::prelude::*;

use super::NO_EPOCHS;
use super::receipts::{FLEET, start_fleet};
use crate::relays::{Address, RelayId};
use crate::simulation::Simulation;
use crate::{DataLoss, RelayScenario};

const EPOCH: Epoch = Epoch::new(0);

/// Restores the first `restored_count` of three relays from snapshots that lack their uploads of
/// `age_ms`, between two saves if that is short. Checks every promise, and returns the marked epochs.
fn roll_back_relays(restored_count: u8, age_ms: u64) -> Vec<Epoch> {
    let data_loss = Some(DataLoss::RelayDisks);
    let mut simulation = start_fleet(30, 10, RelayScenario { data_loss, ..FLEET });
    let process = simulation.relays.hosts[&RelayId(10)].process.as_ref();
    simulation.run_for(1300 - (simulation.now_ms - process.unwrap().start_ms) % 1000);
    for index in 1..=restored_count {
        simulation.restore_relay_copy(RelayId(10 * index), age_ms, false);
    }
    assert_eq!(simulation.run_sessions(30, 5), 30);
    simulation.finish_relay_run()
}

#[test]
fn rollback_of_all_three_relays_by_under_a_second_is_marked() {
    assert_eq!(roll_back_relays(3, 400), [EPOCH]);
}

#[test]
fn rollback_of_two_holders_is_marked_if_a_third_relay_or_a_collector_has_seen_more() {
    [(2, 400), (3, 2000)].into_par_iter().for_each(|case| {
        assert_eq!(roll_back_relays(case.0, case.1), [EPOCH], "{case:?}");
    });
}

/// Relays 10 and 20 lose contact with the nodes and the third relay, and confirm uploads. Relay 10 then starts without
/// a boot, on a snapshot from `snapshot_ms` after that loss. Relay 20 stays down past the grace period.
fn roll_back_beside_stopped_neighbor(relay_count: u8, snapshot_ms: u64) -> Simulation {
    let relays = RelayScenario {
        relay_count,
        data_loss: Some(DataLoss::RelayDisks),
        ..FLEET
    };
    let (mut simulation, ids) = (start_fleet(50, 5, relays), [RelayId(10), RelayId(20)]);
    simulation.run_for(3000);
    for id in ids {
        simulation.block_relay_links(id, snapshot_ms + 5000, |other| {
            let is_reachable = matches!(other, Address::Client | Address::Replica(_))
                || ids.map(Address::Relay).contains(&other);
            [f64::from(!is_reachable); 2]
        });
    }
    simulation.run_for(snapshot_ms);
    let snapshot = simulation.relays.hosts[&ids[0]].disk.create_deep_copy();
    assert!(simulation.run_sessions(30, 50) > 0);
    simulation.kill_relay(ids[0], 2000);
    let host = simulation.get_relay_host(ids[0]);
    (host.disk, host.has_lost_data) = (snapshot, true);
    let start_ms = simulation.scenario.schedule.close_ms(EPOCH) + 10_000;
    simulation.kill_relay(ids[1], start_ms - simulation.now_ms);
    simulation
}

#[test]
fn close_waits_for_a_neighbor_that_has_not_answered_since_a_start() {
    let cases = [(2, 1000), (2, 5000), (3, 1000), (3, 5000)];
    cases
        .into_par_iter()
        .for_each(|(relay_count, snapshot_ms)| {
            let mut simulation = roll_back_beside_stopped_neighbor(relay_count, snapshot_ms);
            // The neighbor answers polls before it can deliver.
            let close_ms = simulation.scenario.schedule.close_ms(EPOCH);
            simulation.block_relay_links(
                RelayId(20),
                close_ms + 15_000 - simulation.now_ms,
                |other| [f64::from(matches!(other, Address::Node(_))); 2],
            );
            // It was down before this second start, which must not excuse it.
            simulation.run_for(20_000);
            simulation.kill_relay(RelayId(10), 1000);
            assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
        });
}

#[test]
fn forced_removal_of_the_only_witness_of_a_start_marks_the_epoch() {
    let mut simulation = roll_back_beside_stopped_neighbor(2, 5000);
    simulation.run_for(10_000);
    simulation.replace_relay(RelayId(20), true);
    assert_eq!(simulation.finish_relay_run(), [EPOCH]);
}
