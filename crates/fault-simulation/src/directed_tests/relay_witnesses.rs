//! The collectors and the randomness replicas as witnesses of the relays' disks.

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::Disk;
use rayon::prelude::*;

use super::NO_EPOCHS;
use super::receipts::{FLEET, start_fleet};
use crate::relays::{Address, RelayId};
use crate::simulation::Simulation;
use crate::{DataLoss, RelayScenario};

const EPOCH: Epoch = Epoch::new(0);
const NODES: [Address; 4] = [
    Address::Node(NodeId(1)),
    Address::Node(NodeId(2)),
    Address::Node(NodeId(3)),
    Address::Node(NodeId(4)),
];
const REPLICAS: [Address; 2] = [Address::Replica(0), Address::Replica(1)];

/// Returns once each relay has all six witnesses in its set.
fn start_witnessed_fleet(data_loss: Option<DataLoss>) -> Simulation {
    let mut simulation = start_fleet(40, 5, RelayScenario { data_loss, ..FLEET });
    simulation.run_for(3000);
    simulation
}

impl Simulation {
    fn block_witnesses(&mut self, witnesses: &[Address], duration_ms: u64) {
        for id in self.list_relays() {
            self.block_relay_links(id, duration_ms, |other| {
                [f64::from(witnesses.contains(&other)); 2]
            });
        }
    }

    /// Confirms one upload, and restores every relay from just before it, at the moment of the receipt.
    fn roll_back_all_relays_at_a_receipt(&mut self, is_file_copy: bool) {
        let hosts = self.relays.hosts.iter();
        let snapshots = Vec::from_iter(hosts.map(|(&id, host)| (id, host.disk.create_deep_copy())));
        self.start_session(99, vec![(0, vec!["x".into(); 2])], 2000);
        let deadline_ms = self.now_ms + 2000;
        while self.count_waiting_reports() == 0 {
            assert!(self.now_ms < deadline_ms, "no relay confirms the upload");
            self.run_for(1);
        }
        for (id, snapshot) in snapshots {
            self.kill_relay(id, 1000);
            if is_file_copy {
                snapshot.renew_inodes();
            }
            let host = self.get_relay_host(id);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
    }
}

#[test]
fn relays_confirm_while_a_majority_of_the_collectors_or_of_the_replicas_answers() {
    let cases: [(&[Address], bool); 6] = [
        (&NODES, true),
        (&REPLICAS, true),
        (&[NODES[0], REPLICAS[0], REPLICAS[1]], true),
        (&[NODES[2], REPLICAS[1]], true),
        (&[NODES[0], NODES[1], REPLICAS[0]], false),
        (&[&NODES[..], &REPLICAS].concat(), false),
    ];
    cases.into_par_iter().for_each(|(blocked, is_available)| {
        let mut simulation = start_witnessed_fleet(None);
        simulation.block_witnesses(blocked, 10_000);
        let expected_count = if is_available { 30 } else { 0 };
        assert_eq!(
            simulation.run_sessions(30, 100),
            expected_count,
            "{blocked:?}"
        );
        simulation.run_for(8000);
        assert!(simulation.are_relays_healthy(), "{blocked:?}");
        assert_eq!(simulation.finish_relay_run(), NO_EPOCHS, "{blocked:?}");
    });
}

#[test]
fn rollback_at_the_moment_of_a_receipt_is_marked_whichever_witnesses_have_the_version() {
    // The first witnesses miss the upload, and the second ones miss the start.
    let cases: [(&[Address], &[Address]); 5] = [
        (&[], &[]),
        (&NODES, &[]),
        (&NODES, &REPLICAS),
        (&[NODES[0], REPLICAS[0], REPLICAS[1]], &[NODES[1]]),
        (&[NODES[0], REPLICAS[0], REPLICAS[1]], &NODES[1..]),
    ];
    cases.into_par_iter().for_each(|(earlier, later)| {
        for phase_ms in [0, 33, 66] {
            let mut simulation = start_witnessed_fleet(Some(DataLoss::RelayDisks));
            simulation.block_witnesses(earlier, 1000);
            simulation.run_for(200 + phase_ms);
            simulation.roll_back_all_relays_at_a_receipt(false);
            // The relays pass their lost version numbers, restart, and reach the end of the grace period.
            simulation.block_witnesses(later, 60_000);
            simulation.run_for(10_000);
            (simulation.list_relays().into_iter()).for_each(|id| simulation.kill_relay(id, 100));
            let marked_epochs = simulation.finish_relay_run();
            assert!(marked_epochs.contains(&EPOCH), "{earlier:?} {later:?}");
        }
    });
}

#[test]
fn copies_are_marked_if_the_witnesses_have_lost_their_versions() {
    let mut simulation = start_witnessed_fleet(Some(DataLoss::RelayDisks));
    simulation.block_witnesses(&REPLICAS, 2000);
    simulation.run_for(200);
    simulation.roll_back_all_relays_at_a_receipt(true);
    simulation.stop_nodes(1000);
    for host in simulation.hosts.values() {
        (host.disk.remove_file(asterism_witness::FILE_NAME.as_ref())).unwrap();
    }
    assert_eq!(simulation.finish_relay_run(), [EPOCH]);
}

#[test]
fn power_loss_of_all_relays_delays_no_close_beside_one_dead_witness_of_each_group() {
    let mut simulation = start_witnessed_fleet(None);
    assert_eq!(simulation.run_sessions(30, 50), 30);
    simulation.block_witnesses(&[NODES[0], REPLICAS[0]], 600_000);
    (simulation.list_relays().into_iter()).for_each(|id| simulation.cut_relay_power(id, 1000));
    simulation.erase_relay_disk(RelayId(10), 1000);
    simulation.wait_for_first_close();
    assert!(simulation.count_waiting_reports() == 0 && !simulation.is_incomplete(EPOCH));
}

#[test]
fn start_of_all_relays_waits_for_the_replicas_unless_they_were_down_long_before() {
    [(1000, false), (35_000, true)]
        .into_par_iter()
        .for_each(|(outage_ms, is_closed)| {
            let mut simulation = start_witnessed_fleet(None);
            assert_eq!(simulation.run_sessions(30, 50), 30);
            simulation.block_witnesses(&REPLICAS, 90_000);
            simulation.run_for(outage_ms);
            (simulation.list_relays().into_iter()).for_each(|id| simulation.kill_relay(id, 1000));
            simulation.run_for(80_000 - outage_ms);
            let state = simulation.fetch_status().unwrap().epochs[0].state;
            assert_eq!(state == EpochState::Closed, is_closed);
            assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
        });
}

#[test]
fn witnesses_get_the_same_number_and_size_of_reports_with_and_without_uploads() {
    let mut simulation = start_witnessed_fleet(None);
    // A version above 127 has two bytes.
    simulation.run_for(15_000);
    let [idle, busy] = [0, 60].map(|session_count| {
        simulation.relays.witnesses.arrivals = Some(Vec::new());
        assert_eq!(simulation.run_sessions(session_count, 50), session_count);
        simulation.run_for(3000 - 50 * session_count as u64);
        let mut sizes = simulation.relays.witnesses.arrivals.take().unwrap();
        sizes.sort();
        sizes
    });
    // Three relays send six witnesses ten reports per second.
    assert_eq!((idle.len(), &idle), (3 * 6 * 50, &busy));
}
