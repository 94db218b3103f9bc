//! Scripted faults between a relay's receipt and the close of its epoch.

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, CauseCode, Deletion, EpochState, NodeId, Refusal};
use asterism_envelope::RelaySync;
use asterism_protocol::{Epoch, Metric};
use asterism_storage::{Disk, MemoryDisk};

use super::NO_EPOCHS;
use super::{create_scenario, create_scenario_without_log, disk_space};
use crate::relays::{Address, RelayId};
use crate::simulation::Simulation;
use crate::{DataLoss, Profile, RelayScenario, Scenario};

const RELAYS: [RelayId; 3] = [RelayId(10), RelayId(20), RelayId(30)];
const EPOCH: Epoch = Epoch::new(0);
const MINUTE_MS: u64 = 60_000;
const WEEK_S: u64 = 7 * 24 * 3600;
/// Three relays with the default settings. No random fault is drawn.
pub(super) const FLEET: RelayScenario = RelayScenario {
    profile: Profile::Overlapping,
    data_loss: None,
    relay_count: 3,
    zones: "",
    max_delay_ms: 8 * MINUTE_MS,
    max_spool_bytes: 1 << 30,
    segment_size_bytes: 8 << 20,
    receipt_loss_probability: 0.0,
    peer_delay_ms: 0,
};

pub(super) fn start_fleet(length_s: u64, grace_period_s: u64, relays: RelayScenario) -> Simulation {
    start_fleet_in(create_scenario(length_s, grace_period_s), relays)
}

fn start_fleet_without_log(
    length_s: u64,
    grace_period_s: u64,
    relays: RelayScenario,
) -> Simulation {
    start_fleet_in(
        create_scenario_without_log(length_s, grace_period_s),
        relays,
    )
}

fn start_fleet_in(scenario: Scenario, relays: RelayScenario) -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        relays: Some(relays),
        ..scenario
    });
    simulation.start_relays();
    simulation
}

/// Returns a fleet with confirmed uploads of [`EPOCH`], whose grace period ends in about 50 s.
fn start_loaded_fleet(data_loss: Option<DataLoss>) -> Simulation {
    let mut simulation = start_fleet(30, 28, RelayScenario { data_loss, ..FLEET });
    assert_eq!(simulation.run_sessions(60, 50), 60);
    assert!(simulation.count_waiting_reports() > 50);
    simulation
}

impl Simulation {
    /// Runs one session for each of `count` new clients, and returns the number of receipts.
    pub(super) fn run_sessions(&mut self, count: usize, interval_ms: u64) -> usize {
        let first_index = self.model.reports.len();
        for _ in 0..count {
            let measurements = vec![(0, vec!["x".into(), "y".into()])];
            self.start_session(self.now_ms as usize, measurements, 2000);
            self.run_for(interval_ms);
        }
        self.run_for(2000);
        let reports = self.model.reports[first_index..].iter();
        reports
            .filter_map(|tracked| tracked.acknowledged_ms)
            .count()
    }

    pub(super) fn count_waiting_reports(&self) -> usize {
        let reports = self.model.reports.iter();
        (reports.filter(|tracked| tracked.committed_ms.is_none()))
            .filter_map(|tracked| tracked.acknowledged_ms)
            .count()
    }

    pub(super) fn stop_nodes(&mut self, duration_ms: u64) {
        for id in Vec::from_iter(self.hosts.keys().copied()) {
            self.inject_crash(id, duration_ms);
        }
    }

    pub(super) fn wait_for_first_close(&mut self) {
        self.wait_for_status("the epoch is closed", 2 * MINUTE_MS, |status| {
            status.epochs[0].state == EpochState::Closed
        });
    }

    /// Checks every promise, and returns the epochs that are marked incomplete.
    pub(super) fn finish_relay_run(mut self) -> Vec<Epoch> {
        self.stop_faults();
        self.verify_final_state();
        Vec::from_iter(self.model.stopped_epochs)
    }
}

#[test]
fn value_appears_within_ten_minutes_although_relays_restart_and_fail() {
    for relay_count in [3, 7] {
        let mut simulation = start_fleet(
            WEEK_S,
            24 * 3600,
            RelayScenario {
                relay_count,
                ..FLEET
            },
        );
        let deadline_ms = simulation.now_ms + 10 * MINUTE_MS;
        assert_eq!(simulation.run_sessions(50, 10), 50);
        simulation.run_for(4 * MINUTE_MS);
        for id in simulation.list_relays() {
            simulation.cut_relay_power(id, 1000);
        }
        simulation.run_for(2 * MINUTE_MS);
        assert!(simulation.count_waiting_reports() > 0);
        simulation.kill_relay(RELAYS[0], 10 * MINUTE_MS);
        simulation.run_for(deadline_ms - simulation.now_ms);
        let process = simulation.select_ready_process().unwrap();
        assert_eq!(simulation.read_results(process, EPOCH).1.len(), 2);
    }
}

#[test]
fn retries_are_delivered_within_ten_minutes_of_the_failure_of_one_relay() {
    let faults: [fn(&mut Simulation); 3] = [
        |simulation| simulation.cut_relay_power(RELAYS[0], 20 * MINUTE_MS),
        |simulation| simulation.cut_relay_power(RELAYS[0], 1000),
        |simulation| simulation.pause_relay(RELAYS[0], 20_000),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut simulation = start_fleet(WEEK_S, 24 * 3600, FLEET);
        simulation.run_for(2 * MINUTE_MS);
        let deadline_ms = simulation.now_ms + 10 * MINUTE_MS;
        for client in 1000..1200 {
            simulation.start_session(client, vec![(0, vec!["x".into(); 2])], 30_000);
            simulation.run_for(1);
            if client == 1150 {
                inject_fault(&mut simulation);
            }
        }
        simulation.run_for(deadline_ms - simulation.now_ms);
        let uploads = simulation.relays.ledger.uploads.values();
        let retries = uploads.filter(|upload| upload.is_repeat && upload.confirmed_ms.is_some());
        assert!(retries.count() > 5, "fault {index}");
        let waiting_count = simulation.count_waiting_reports();
        assert!(
            waiting_count == 0,
            "{waiting_count} confirmed reports still wait after fault {index}"
        );
    }
}

#[test]
fn relay_that_reports_without_delivering_is_taken_over() {
    let faults: [fn(&mut Simulation); 2] = [
        // It sends, but receives nothing.
        |simulation| simulation.block_relay_links(RELAYS[0], MINUTE_MS, |_| [0.0, 1.0]),
        // All leases lapse, so it cannot know whether its unreachable peers have taken over.
        |simulation| {
            simulation.block_relay_links(RELAYS[0], MINUTE_MS, |other| {
                [f64::from(matches!(other, Address::Relay(_))); 2]
            });
            simulation.stop_nodes(5000);
        },
    ];
    for inject_fault in faults {
        let max_delay_ms = 30_000;
        let mut simulation = start_fleet(
            WEEK_S,
            3600,
            RelayScenario {
                max_delay_ms,
                ..FLEET
            },
        );
        assert_eq!(simulation.run_sessions(30, 10), 30);
        inject_fault(&mut simulation);
        simulation.run_for(max_delay_ms + 5000);
        assert_eq!(simulation.count_waiting_reports(), 0);
    }
}

#[test]
fn snapshot_beside_an_empty_disk_is_a_loss_but_a_boot_is_not() {
    // The collectors and the third relay each know the version of the restored disk.
    let remove_witnesses: [fn(&mut Simulation); 2] = [
        |simulation| simulation.stop_nodes(8000),
        |simulation| simulation.kill_relay(RELAYS[2], 20_000),
    ];
    for (remove_witness, is_snapshot) in [(0, true), (1, true), (0, false)] {
        let mut simulation = start_fleet(
            50,
            10,
            RelayScenario {
                data_loss: is_snapshot.then_some(DataLoss::RelayDisks),
                ..FLEET
            },
        );
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        remove_witnesses[remove_witness](&mut simulation);
        assert!(simulation.run_sessions(30, 50) > 20);
        if is_snapshot {
            let host = simulation.get_relay_host(RELAYS[1]);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
        simulation.cut_relay_power(RELAYS[1], 100);
        simulation.erase_relay_disk(RELAYS[0], 100);
        assert_eq!(
            simulation.finish_relay_run(),
            Vec::from_iter(is_snapshot.then_some(EPOCH))
        );
    }
}

#[test]
fn boot_beside_the_empty_disk_of_the_only_neighbor_needs_a_collector_as_witness() {
    // The collectors remember the version of the disk, forget it, or know only an earlier one.
    let faults: [fn(&mut Simulation); 3] = [
        |_| {},
        |simulation| simulation.stop_nodes(12_000),
        |simulation| {
            simulation.block_relay_links(RELAYS[1], 12_000, |other| {
                [f64::from(matches!(other, Address::Node(_))); 2]
            })
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let is_snapshot = index > 0;
        let relays = RelayScenario {
            relay_count: 2,
            data_loss: is_snapshot.then_some(DataLoss::RelayDisks),
            ..FLEET
        };
        let mut simulation = start_fleet(50, 10, relays);
        simulation.run_for(2000);
        inject_fault(&mut simulation);
        simulation.run_for(6000);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        assert!(simulation.run_sessions(30, 50) > 20);
        if is_snapshot {
            let host = simulation.get_relay_host(RELAYS[1]);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
        simulation.cut_relay_power(RELAYS[1], 100);
        simulation.erase_relay_disk(RELAYS[0], 100);
        let expected = Vec::from_iter(is_snapshot.then_some(EPOCH));
        assert_eq!(simulation.finish_relay_run(), expected, "fault {index}");
    }
}

#[test]
fn relay_that_was_down_is_no_witness_for_a_boot_beside_an_empty_disk() {
    // The third relay returns before or after the boot.
    for (downtime_ms, is_snapshot, is_torn) in [
        (14_000, true, false),
        (30_000, true, false),
        (14_000, true, true),
        (30_000, false, false),
    ] {
        let data_loss = is_snapshot.then_some(DataLoss::RelayDisks);
        let mut simulation = start_fleet(50, 10, RelayScenario { data_loss, ..FLEET });
        simulation.kill_relay(RELAYS[2], downtime_ms);
        simulation.run_for(9500);
        for client in 1000..1010 {
            simulation.start_session(client, vec![(0, vec!["x".into(); 2])], 2000);
        }
        simulation.run_until("the relay has a journal", 3000, |simulation| {
            let disk = &simulation.relays.hosts[&RELAYS[1]].disk;
            !disk.list_files("spool".as_ref()).unwrap().is_empty()
        });
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        if is_torn {
            let path = snapshot.list_files("spool".as_ref()).unwrap().remove(0);
            let journal = snapshot.open_file(&path).unwrap();
            journal
                .set_size(journal.get_size().unwrap() + 4096)
                .unwrap();
            journal.sync().unwrap();
        }
        assert!(simulation.run_sessions(30, 50) > 20);
        if is_snapshot {
            simulation.stop_nodes(1000);
            let host = simulation.get_relay_host(RELAYS[1]);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
        simulation.cut_relay_power(RELAYS[1], 2000);
        simulation.erase_relay_disk(RELAYS[0], 2000);
        let expected = Vec::from_iter(is_snapshot.then_some(EPOCH));
        assert_eq!(simulation.finish_relay_run(), expected);
    }
}

#[test]
fn restart_without_a_boot_beside_an_empty_disk_needs_a_collector_as_witness() {
    for (relay_count, is_snapshot, downtime_ms) in [
        (2, true, 2000),
        (3, true, 12_000),
        (2, false, 2000),
        (3, false, 12_000),
    ] {
        let relays = RelayScenario {
            relay_count,
            data_loss: is_snapshot.then_some(DataLoss::RelayDisks),
            ..FLEET
        };
        let mut simulation = start_fleet(50, 10, relays);
        if relay_count == 3 {
            simulation.kill_relay(RELAYS[2], 20_000);
        }
        simulation.run_for(10_000);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        assert!(simulation.run_sessions(30, 50) > 20);
        if is_snapshot {
            simulation.stop_nodes(1000);
            let host = simulation.get_relay_host(RELAYS[1]);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
        simulation.kill_relay(RELAYS[1], 2000);
        // Its first reports fail, so no later one may replace the version that the collectors know.
        simulation.block_relay_links(RELAYS[1], 6000, |other| {
            [f64::from(matches!(other, Address::Node(_))); 2]
        });
        simulation.erase_relay_disk(RELAYS[0], downtime_ms);
        let expected = Vec::from_iter(is_snapshot.then_some(EPOCH));
        assert_eq!(simulation.finish_relay_run(), expected);
    }
}

/// Returns a fleet in which only the first two relays have run for 10 s. A third returns 10 s later.
fn start_two_running_relays(relay_count: u8) -> Simulation {
    let relays = RelayScenario {
        relay_count,
        data_loss: Some(DataLoss::RelayDisks),
        ..FLEET
    };
    let mut simulation = start_fleet(60, 10, relays);
    if relay_count == 3 {
        simulation.kill_relay(RELAYS[2], 20_000);
    }
    simulation.run_for(10_000);
    simulation
}

impl Simulation {
    /// Confirms uploads, and restarts the nodes and the second relay, the latter on `snapshot`.
    fn roll_back_uploads(&mut self, snapshot: MemoryDisk, is_boot: bool) {
        assert!(self.run_sessions(30, 50) > 20);
        self.stop_nodes(1000);
        let host = self.get_relay_host(RELAYS[1]);
        (host.disk, host.has_lost_data) = (snapshot, true);
        match is_boot {
            true => self.cut_relay_power(RELAYS[1], 6000),
            false => self.kill_relay(RELAYS[1], 6000),
        }
    }
}

#[test]
fn further_start_is_no_witness_of_a_snapshot() {
    for (relay_count, is_boot) in [(2, true), (3, true), (2, false), (3, false)] {
        let mut simulation = start_two_running_relays(relay_count);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        simulation.roll_back_uploads(snapshot, is_boot);
        simulation.erase_relay_disk(RELAYS[0], 25_000);
        simulation.run_for(18_000);
        simulation.kill_relay(RELAYS[1], 1000);
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

/// Takes the snapshot after all relays have stopped `interval_ms` apart. The third stays down until
/// the rollback, at which the first loses its disk.
fn restore_snapshot_of_stopped_fleet(interval_ms: u64, is_boot: bool) -> Simulation {
    restore_snapshot_with_save_failure(interval_ms, is_boot, 0)
}

/// A `failure_ms` of a minute keeps the nodes' `relay-versions` older than the snapshot.
fn restore_snapshot_with_save_failure(
    interval_ms: u64,
    is_boot: bool,
    failure_ms: u64,
) -> Simulation {
    let data_loss = Some(DataLoss::RelayDisks);
    let mut simulation = start_fleet(60, 10, RelayScenario { data_loss, ..FLEET });
    simulation.run_for(3000);
    simulation.relays.witnesses.node_failure_until_ms = simulation.now_ms + failure_ms;
    for index in [2, 0, 1] {
        simulation.run_for(interval_ms);
        simulation.get_relay_host(RELAYS[index]).process = None;
    }
    let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
    simulation.start_relay(RELAYS[0]);
    simulation.start_relay(RELAYS[1]);
    simulation.run_for(10_000);
    simulation.roll_back_uploads(snapshot, is_boot);
    simulation.erase_relay_disk(RELAYS[0], 6000);
    simulation.start_relay(RELAYS[2]);
    simulation
}

#[test]
fn relay_that_was_down_since_a_snapshot_is_no_witness() {
    for (interval_ms, is_boot) in [(0, true), (5000, true), (0, false), (5000, false)] {
        let simulation = restore_snapshot_of_stopped_fleet(interval_ms, is_boot);
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

#[test]
fn outdated_saved_version_hides_no_outage_since_a_snapshot() {
    for is_boot in [true, false] {
        let simulation = restore_snapshot_with_save_failure(0, is_boot, MINUTE_MS);
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

#[test]
fn outdated_collector_and_a_lost_directive_hide_no_snapshot() {
    for is_boot in [true, false] {
        let mut simulation = restore_snapshot_with_save_failure(0, is_boot, MINUTE_MS);
        simulation.block_relay_links(RELAYS[1], 12_000, |other| {
            [0.0, f64::from(matches!(other, Address::Node(_)))]
        });
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

#[test]
fn outdated_collector_hides_no_return_of_a_neighbor_since_a_snapshot() {
    for is_boot in [true, false] {
        let data_loss = Some(DataLoss::RelayDisks);
        let mut simulation = start_fleet(60, 10, RelayScenario { data_loss, ..FLEET });
        simulation.run_for(3000);
        simulation.relays.witnesses.node_failure_until_ms = simulation.now_ms + MINUTE_MS;
        for index in [0, 2] {
            simulation.get_relay_host(RELAYS[index]).process = None;
        }
        simulation.run_for(10_000);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        simulation.start_relay(RELAYS[0]);
        simulation.run_for(6000);
        simulation.roll_back_uploads(snapshot, is_boot);
        simulation.erase_relay_disk(RELAYS[0], 6000);
        simulation.start_relay(RELAYS[2]);
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

#[test]
fn only_neighbor_that_boots_later_with_its_disk_is_a_witness() {
    for downtime_ms in [15_000, 15_300, 15_600] {
        let mut simulation = start_two_running_relays(2);
        assert_eq!(simulation.run_sessions(30, 50), 30);
        simulation.stop_nodes(1000);
        simulation.cut_relay_power(RELAYS[0], downtime_ms);
        simulation.cut_relay_power(RELAYS[1], 2000);
        assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
    }
}

#[test]
fn snapshot_from_before_the_first_contact_is_marked_beside_an_empty_disk() {
    let relays = RelayScenario {
        relay_count: 2,
        data_loss: Some(DataLoss::RelayDisks),
        ..FLEET
    };
    let mut simulation = Simulation::new(Scenario {
        relays: Some(relays),
        ..create_scenario(60, 10)
    });
    simulation.add_relay(RELAYS[1], String::new());
    simulation.run_for(8000);
    let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
    simulation.add_relay(RELAYS[0], String::new());
    simulation.wait_for_healthy_relays();
    simulation.roll_back_uploads(snapshot, true);
    for host in simulation.hosts.values() {
        host.disk.remove_file("relay-versions".as_ref()).unwrap();
    }
    simulation.erase_relay_disk(RELAYS[0], 2000);
    simulation.wait_for_first_close();
    assert!(simulation.count_waiting_reports() > 0 && simulation.is_incomplete(EPOCH));
}

#[test]
fn boot_during_the_handover_for_a_relay_that_was_removed_by_force_marks_only_a_snapshot() {
    for is_snapshot in [false, true] {
        let relays = RelayScenario {
            relay_count: 4,
            data_loss: Some(DataLoss::RelayDisks),
            ..FLEET
        };
        let mut simulation = start_fleet(50, 10, relays);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        assert_eq!(simulation.run_sessions(30, 50), 30);
        // The handover waits for this relay.
        simulation.kill_relay(RELAYS[2], 30_000);
        simulation.run_for(5000);
        // The removal is committed before any poll of the removed relay fails.
        let (name, is_forced) = (RELAYS[0].to_string(), true);
        simulation.execute_command(AdminCommand::RemoveRelay { name, is_forced }, |_| {});
        simulation.run_for(2000);
        simulation.replace_relay(RELAYS[0], is_forced);
        simulation.run_for(10_000);
        if is_snapshot {
            let host = simulation.get_relay_host(RELAYS[1]);
            (host.disk, host.has_lost_data) = (snapshot, true);
        }
        simulation.cut_relay_power(RELAYS[1], 1000);
        let expected = Vec::from_iter(is_snapshot.then_some(EPOCH));
        assert_eq!(simulation.finish_relay_run(), expected);
    }
}

#[test]
fn unchecked_snapshot_does_not_end_the_handover_for_a_later_neighbor() {
    let (data_loss, new_id) = (Some(DataLoss::RelayDisks), RelayId(5));
    let mut simulation = start_fleet(60, 10, RelayScenario { data_loss, ..FLEET });
    simulation.run_for(2000);
    let snapshot = simulation.relays.hosts[&RELAYS[0]].disk.create_deep_copy();
    simulation.add_relay(new_id, String::new());
    simulation.run_for(10_000);
    for id in RELAYS {
        simulation.block_relay_links(id, 10_000, |other| [f64::from(other == Address::Client); 2]);
    }
    assert!(simulation.run_sessions(30, 51) > 0);
    simulation.kill_relay(RELAYS[0], 15_000);
    let host = simulation.get_relay_host(RELAYS[0]);
    (host.disk, host.has_lost_data) = (snapshot, true);
    // The collectors hear it before it hears them or any peer.
    simulation.block_relay_links(RELAYS[0], 20_000, |other| {
        [f64::from(matches!(other, Address::Relay(_))), 1.0]
    });
    simulation.replace_relay(new_id, true);
    assert_eq!(simulation.finish_relay_run(), [EPOCH]);
}

#[test]
fn boot_of_two_new_relays_keeps_their_disk_ids() {
    let relays = RelayScenario {
        relay_count: 2,
        ..FLEET
    };
    for uptime_ms in (100..8000).step_by(100) {
        let mut simulation = Simulation::new(Scenario {
            relays: Some(relays),
            ..create_scenario(50, 10)
        });
        simulation.add_relay(RELAYS[0], String::new());
        simulation.add_relay(RELAYS[1], String::new());
        simulation.run_for(uptime_ms);
        simulation.stop_nodes(1000);
        simulation.cut_relay_power(RELAYS[0], 2000);
        simulation.cut_relay_power(RELAYS[1], 2000);
        simulation.run_for(20_000);
    }
}

#[test]
fn late_third_relay_beside_an_empty_disk_marks_nothing() {
    let data_loss = Some(DataLoss::RelayDisks);
    let mut simulation = start_fleet(50, 10, RelayScenario { data_loss, ..FLEET });
    assert_eq!(simulation.run_sessions(30, 50), 30);
    simulation.stop_nodes(5000);
    simulation.kill_relay(RELAYS[0], 1000);
    simulation.erase_relay_disk(RELAYS[1], 1000);
    simulation.kill_relay(RELAYS[2], 25_000);
    // A node that is not ready records a relay's report, but sends no directive.
    simulation.block_relay_links(RELAYS[0], 15_000, |other| {
        [0.0, f64::from(matches!(other, Address::Node(_)))]
    });
    let marked_epochs = simulation.finish_relay_run();
    assert_eq!(marked_epochs, NO_EPOCHS, "a complete epoch is marked");
}

#[test]
fn snapshot_of_a_stopped_fleet_is_marked_if_the_first_directive_is_lost() {
    let mut simulation = restore_snapshot_of_stopped_fleet(0, true);
    simulation.block_relay_links(RELAYS[1], 12_000, |other| {
        [0.0, f64::from(matches!(other, Address::Node(_)))]
    });
    assert_eq!(simulation.finish_relay_run(), [EPOCH]);
}

#[test]
fn rollback_without_a_boot_is_marked_while_the_only_neighbor_is_down() {
    for is_removed in [false, true] {
        let mut simulation = start_two_running_relays(2);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        simulation.roll_back_uploads(snapshot, false);
        simulation.erase_relay_disk(RELAYS[0], 5 * MINUTE_MS);
        // The close waits, because the neighbor's disk may still have the uploads.
        simulation.run_for(4 * MINUTE_MS);
        if is_removed {
            simulation.replace_relay(RELAYS[0], true);
        }
        assert!(simulation.finish_relay_run().contains(&EPOCH));
    }
}

#[test]
fn snapshot_is_marked_although_the_relay_runs_past_its_lost_versions_without_a_collector() {
    let mut simulation = restore_snapshot_of_stopped_fleet(0, false);
    simulation.block_relay_links(RELAYS[1], 36_000, |other| {
        [f64::from(matches!(other, Address::Node(_))); 2]
    });
    simulation.run_for(30_000);
    simulation.kill_relay(RELAYS[1], 1000);
    assert_eq!(simulation.finish_relay_run(), [EPOCH]);
}

#[test]
fn version_from_before_an_outage_of_the_cluster_is_no_witness() {
    for is_boot in [false, true] {
        let mut simulation = start_two_running_relays(2);
        simulation.stop_nodes(5000);
        let snapshot = simulation.relays.hosts[&RELAYS[1]].disk.create_deep_copy();
        assert!(simulation.run_sessions(30, 50) > 20);
        let host = simulation.get_relay_host(RELAYS[1]);
        (host.disk, host.has_lost_data) = (snapshot, true);
        match is_boot {
            true => simulation.cut_relay_power(RELAYS[1], 2000),
            false => simulation.kill_relay(RELAYS[1], 2000),
        }
        simulation.erase_relay_disk(RELAYS[0], 2000);
        assert_eq!(simulation.finish_relay_run(), [EPOCH]);
    }
}

#[test]
fn outdated_outage_in_the_metadata_marks_nothing_beside_an_empty_disk() {
    // During the cluster's outage, the third relay returns, or the second stops too.
    for has_third_returned in [true, false] {
        let mut simulation = start_fleet(50, 10, FLEET);
        assert_eq!(simulation.run_sessions(30, 50), 30);
        simulation.kill_relay(RELAYS[2], if has_third_returned { 7000 } else { 25_000 });
        simulation.run_for(6000);
        simulation.stop_nodes(10_000);
        if !has_third_returned {
            simulation.kill_relay(RELAYS[1], 8000);
        }
        simulation.run_for(7000);
        simulation.kill_relay(RELAYS[2], 12_000);
        simulation.kill_relay(RELAYS[0], 1000);
        simulation.erase_relay_disk(RELAYS[1], 1000);
        assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
    }
}

#[test]
fn restart_of_all_collectors_and_a_relay_beside_an_empty_disk_marks_nothing() {
    let relays = RelayScenario {
        relay_count: 2,
        data_loss: Some(DataLoss::RelayDisks),
        ..FLEET
    };
    let mut simulation = start_fleet(50, 10, relays);
    assert_eq!(simulation.run_sessions(30, 50), 30);
    simulation.stop_nodes(1000);
    simulation.kill_relay(RELAYS[1], 2000);
    simulation.erase_relay_disk(RELAYS[0], 2000);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    let is_marked = simulation.fetch_status().unwrap().epochs[0].is_incomplete;
    assert!(!is_marked, "a complete epoch is marked");
}

#[test]
fn move_of_two_neighboring_relays_at_once_marks_nothing() {
    assert!(!move_relay_directories(2), "a complete epoch is marked");
}

#[test]
fn move_of_one_relay_marks_nothing() {
    assert!(!move_relay_directories(1));
}

impl Simulation {
    /// Lets the first two relays confirm uploads that only the randomness replicas witness, and stops them.
    /// Returns copies of their disks from before.
    fn confirm_unseen_uploads(&mut self) -> [MemoryDisk; 2] {
        let ids = [RELAYS[0], RELAYS[1]];
        for id in ids {
            self.block_relay_links(id, 3500, |other| {
                let is_blocked = matches!(other, Address::Node(_) | Address::Relay(_))
                    && !ids.map(Address::Relay).contains(&other);
                [f64::from(is_blocked); 2]
            });
        }
        let copies = ids.map(|id| self.relays.hosts[&id].disk.create_deep_copy());
        assert!(self.run_sessions(30, 50) > 0);
        for id in ids {
            self.get_relay_host(id).process = None;
        }
        copies
    }
}

/// The nodes, the third relay and the new directories are the same as in a move.
#[test]
fn copies_from_before_unseen_uploads_mark_the_epoch() {
    let mut simulation = start_loaded_fleet(Some(DataLoss::RelayDisks));
    for (id, copy) in RELAYS.into_iter().zip(simulation.confirm_unseen_uploads()) {
        copy.renew_inodes();
        let host = simulation.get_relay_host(id);
        (host.disk, host.has_lost_data) = (copy, true);
        simulation.start_relay(id);
    }
    simulation.wait_for_first_close();
    assert!(simulation.count_waiting_reports() > 0 && simulation.is_incomplete(EPOCH));
}

/// The nodes, the third relay and the remaining disk are the same as in a boot.
#[test]
fn snapshot_from_before_unseen_uploads_marks_the_epoch_at_a_forced_removal() {
    let mut simulation = start_loaded_fleet(Some(DataLoss::RelayDisks));
    let [_, snapshot] = simulation.confirm_unseen_uploads();
    let host = simulation.get_relay_host(RELAYS[1]);
    (host.disk, host.has_lost_data) = (snapshot, true);
    simulation.cut_relay_power(RELAYS[1], 100);
    simulation.replace_relay(RELAYS[0], true);
    simulation.wait_for_first_close();
    assert!(simulation.count_waiting_reports() > 0 && simulation.is_incomplete(EPOCH));
}

/// Returns whether the epoch is marked. No report is lost.
fn move_relay_directories(relay_count: usize) -> bool {
    let mut simulation = start_loaded_fleet(Some(DataLoss::RelayDisks));
    for &id in &RELAYS[..relay_count] {
        simulation.kill_relay(id, 2000);
        simulation.get_relay_host(id).disk.renew_inodes();
    }
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    simulation.fetch_status().unwrap().epochs[0].is_incomplete
}

#[test]
fn boot_beside_a_relay_that_is_removed_by_force_marks_nothing() {
    let mut simulation = start_loaded_fleet(None);
    simulation.cut_relay_power(RELAYS[1], 100);
    simulation.replace_relay(RELAYS[0], true);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    let is_marked = simulation.fetch_status().unwrap().epochs[0].is_incomplete;
    assert!(!is_marked, "a complete epoch is marked");
}

#[test]
fn damage_in_the_last_commit_of_a_journal_is_a_loss_only_in_both_copies() {
    for damaged_count in [1, 2] {
        let data_loss = Some(DataLoss::RelayDisks);
        let mut simulation = start_fleet(30, 10, RelayScenario { data_loss, ..FLEET });
        simulation.start_session(99, vec![(0, vec!["x".into(); 2])], 2000);
        simulation.run_for(500);
        assert_eq!(simulation.count_waiting_reports(), 1);
        let copies =
            simulation.relays.hosts.values_mut().filter_map(|host| {
                Some((host.disk.list_files("spool".as_ref()).ok()?.pop()?, host))
            });
        for (path, host) in copies.take(damaged_count) {
            host.disk.flip_bit(&path, 8 * 500).unwrap();
            host.has_lost_data = true;
        }
        for id in RELAYS {
            simulation.cut_relay_power(id, 100);
        }
        let expected = Vec::from_iter((damaged_count == 2).then_some(EPOCH));
        assert_eq!(simulation.finish_relay_run(), expected);
    }
}

#[test]
fn outage_of_all_nodes_across_a_close_loses_nothing() {
    for duration_ms in [MINUTE_MS, 20 * MINUTE_MS] {
        // Each outage is longer than this scenario's `drain_timeout`.
        let mut simulation = start_loaded_fleet(Some(DataLoss::RelayDisks));
        simulation.stop_nodes(duration_ms);
        simulation.run_for(duration_ms);
        assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
    }
}

#[test]
fn outage_of_all_nodes_for_a_whole_epoch_loses_nothing() {
    let mut simulation = start_loaded_fleet(None);
    let schedule = simulation.scenario.schedule;
    assert_eq!(simulation.fetch_status().unwrap().epochs.len(), 1);
    simulation.stop_nodes(schedule.close_ms(Epoch::new(1)) + 5000 - simulation.now_ms);
    simulation.run_for(schedule.start_ms(Epoch::new(1)) + 15_000 - simulation.now_ms);
    assert_eq!(simulation.run_sessions(60, 50), 60);
    simulation.run_for(MINUTE_MS);
    assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
}

#[test]
fn outage_of_all_relays_across_a_close_loses_nothing_even_after_the_drain_timeout() {
    for data_loss in [None, Some(DataLoss::RelayDisks)] {
        let mut simulation = start_loaded_fleet(data_loss);
        for id in RELAYS {
            simulation.kill_relay(id, 90_000);
        }
        assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
    }
}

#[test]
fn close_of_a_later_epoch_deletes_nothing_of_an_earlier_one() {
    let mut simulation = start_fleet(30, 10, FLEET);
    simulation.run_sessions(60, 50);
    // The relays drain the next epoch, which is empty, while they cannot deliver this one.
    simulation.relays.unavailable_epoch = Some(EPOCH);
    simulation.wait_for_status("the next epoch is closed", 2 * MINUTE_MS, |status| {
        (status.epochs.get(1)).is_some_and(|entry| entry.deletion == Deletion::Confirmed)
    });
    assert!(simulation.count_waiting_reports() > 0);
    simulation.relays.unavailable_epoch = None;
    simulation.finish_run();
}

#[test]
fn node_and_relay_that_are_three_weeks_ahead_lose_nothing() {
    let mut simulation = start_loaded_fleet(None);
    let offset_ms = 3000 * WEEK_S as i64;
    simulation.get_host_mut(NodeId(1)).clock_offset_ms = offset_ms;
    simulation.shift_relay_clock(RELAYS[0], offset_ms, 5000);
    simulation.block_relay_links(RELAYS[0], 3000, |other| {
        [f64::from(matches!(other, Address::Node(id) if id != NodeId(1))); 2]
    });
    simulation.run_for(5000);
    simulation.get_host_mut(NodeId(1)).clock_offset_ms = 0;
    simulation.run_for(5000);
    assert!(simulation.are_relays_healthy());
    simulation.run_for(25_000);
    assert_eq!(simulation.run_sessions(60, 50), 60);
    simulation.finish_run();
}

#[test]
fn uploads_after_a_recovery_has_replaced_the_key_count_or_are_refused() {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = start_fleet_without_log(50, 5, RelayScenario { data_loss, ..FLEET });
    simulation.start_browsers();
    simulation.recover_from_survivor(105_000);
    simulation.run_for(5000);
    let recovery_ms = simulation.now_ms;
    simulation.run_for(50_000);
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.model.stopped_epochs.contains(&Epoch::new(2)));
    let reports = simulation.model.reports.iter();
    let (later, earlier): (Vec<_>, Vec<_>) = (reports
        .filter(|tracked| tracked.acknowledged_ms.is_some()))
    .partition(|tracked| tracked.acknowledged_ms > Some(recovery_ms));
    assert!(earlier.iter().any(|tracked| tracked.committed_ms.is_none()));
    assert!(!later.is_empty() && later.iter().all(|tracked| tracked.committed_ms.is_some()));
}

#[test]
fn recovery_marks_the_next_epoch_only_if_its_reserved_key_is_lost() {
    // The key of epoch 2 is reserved when epoch 1 starts, and the recovery runs in epoch 1.
    for (lag_ms, is_key_lost) in [(55_000, true), (0, false)] {
        let data_loss = Some(DataLoss::NodeMajority);
        let mut simulation = start_fleet_without_log(50, 20, RelayScenario { data_loss, ..FLEET });
        // This relay keeps serving the reserved key, and its peers deliver its uploads.
        simulation.schedule_event(56_000, |simulation| {
            simulation.block_relay_links(RELAYS[0], 130_000, |other| {
                [f64::from(matches!(other, Address::Node(_))); 2]
            })
        });
        simulation.run_sessions(1, 0);
        simulation.run_for(55_000 - lag_ms);
        simulation.recover_from_survivor(lag_ms);
        let schedule = simulation.scenario.schedule;
        simulation.run_for(schedule.start_ms(Epoch::new(2)) + 5000 - simulation.now_ms);
        assert_eq!(simulation.run_sessions(30, 50), 30);
        simulation.run_for(80_000);
        let mut reports = simulation.model.reports.iter();
        let has_lost_reports = reports
            .any(|tracked| tracked.report.epoch == Epoch::new(2) && tracked.committed_ms.is_none());
        assert_eq!(has_lost_reports, is_key_lost);
        let marked_epochs = simulation.finish_relay_run();
        assert_eq!(marked_epochs.contains(&Epoch::new(2)), is_key_lost);
    }
}

#[test]
fn recovery_from_metadata_older_than_the_first_relay_marks_the_next_epoch() {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = Simulation::new(Scenario {
        relays: Some(RelayScenario { data_loss, ..FLEET }),
        ..create_scenario_without_log(100, 20)
    });
    simulation.run_for(8000);
    for id in [NodeId(1), NodeId(4)] {
        simulation.inject_crash(id, 25_000);
    }
    simulation.start_relays();
    simulation.run_sessions(1, 0);
    simulation.recover_from_survivor(0);
    let schedule = simulation.scenario.schedule;
    simulation.run_for(schedule.start_ms(Epoch::new(2)) + 2000 - simulation.now_ms);
    let marks = [0, 1, 2].map(|epoch| simulation.is_incomplete(Epoch::new(epoch)));
    assert_eq!(marks, [true, true, false]);
}

/// Relay `id` joins, confirms uploads and fails while the survivors of a recovery are down.
fn assert_deletion_waits_after_a_recovery(simulation: &mut Simulation, id: RelayId) {
    simulation.schedule_event(2000, move |simulation| {
        simulation.add_relay(id, String::new())
    });
    simulation.schedule_event(8000, Simulation::start_browsers);
    simulation.schedule_event(20_000, move |simulation| {
        simulation.get_relay_host(id).process = None
    });
    simulation.recover_from_survivor(25_000);
    simulation.wait_for_first_close();
    simulation.run_for(15_000);
    let stored_epochs = simulation.relays.hosts[&id].list_stored_epochs();
    assert!(stored_epochs.contains(&EPOCH));
    let entry = simulation.fetch_status().unwrap().epochs.remove(0);
    assert_eq!(entry.deletion, Deletion::Pending);
    assert_eq!(entry.pending_relays, [id.to_string()]);
}

#[test]
fn deletion_waits_for_a_relay_whose_readmission_is_lost() {
    for does_relay_return in [true, false] {
        let (data_loss, id) = (Some(DataLoss::NodeMajority), RELAYS[2]);
        let mut simulation = start_fleet(60, 5, RelayScenario { data_loss, ..FLEET });
        let (name, is_forced) = (id.to_string(), false);
        simulation.execute_command(AdminCommand::RemoveRelay { name, is_forced }, |_| {});
        simulation.run_until("the relay is removed", 10_000, |simulation| {
            (simulation.fetch_status()).is_some_and(|status| status.relays.len() == 2)
        });
        simulation.relays.hosts.remove(&id);
        simulation.schedule_event(1000, move |simulation| {
            simulation.execute_command(AdminCommand::AddRelay(id.to_string()), |_| {})
        });
        assert_deletion_waits_after_a_recovery(&mut simulation, id);
        match does_relay_return {
            true => simulation.start_relay(id),
            false => simulation.replace_relay(id, true),
        }
        simulation.finish_relay_run();
    }
}

#[test]
fn deletion_waits_for_a_leaving_relay_whose_readmission_is_lost() {
    for does_relay_return in [true, false] {
        let (data_loss, id) = (Some(DataLoss::NodeMajority), RELAYS[2]);
        let mut simulation = start_fleet(60, 5, RelayScenario { data_loss, ..FLEET });
        let (name, is_forced) = (id.to_string(), false);
        simulation.relays.hosts.remove(&id);
        simulation.execute_command(AdminCommand::RemoveRelay { name, is_forced }, |_| {});
        // The cluster awaits it for the current and the next epoch in any case.
        let (epoch, schedule) = (Epoch::new(2), simulation.scenario.schedule);
        simulation.run_for(schedule.start_ms(epoch) + 10_000 - simulation.now_ms);
        simulation.schedule_event(1000, move |simulation| {
            simulation.execute_command(AdminCommand::AddRelay(id.to_string()), |_| {})
        });
        simulation.schedule_event(2000, move |simulation| {
            simulation.add_relay(id, String::new())
        });
        simulation.schedule_event(8000, Simulation::start_browsers);
        simulation.schedule_event(20_000, move |simulation| {
            simulation.get_relay_host(id).process = None
        });
        simulation.recover_from_survivor(25_000);
        simulation.run_for(schedule.close_ms(epoch) + 20_000 - simulation.now_ms);
        assert!(
            simulation.relays.hosts[&id]
                .list_stored_epochs()
                .contains(&epoch)
        );
        let entries = simulation.fetch_status().unwrap().epochs;
        let entry = entries.iter().find(|entry| entry.epoch == epoch).unwrap();
        assert_eq!(
            (entry.state, entry.deletion),
            (EpochState::Closed, Deletion::Pending)
        );
        assert_eq!(entry.pending_relays, [id.to_string()]);
        match does_relay_return {
            true => simulation.start_relay(id),
            false => simulation.replace_relay(id, true),
        }
        simulation.finish_relay_run();
    }
}

#[test]
fn deletion_waits_for_a_relay_that_a_recovery_has_lost() {
    for does_relay_return in [true, false] {
        let (data_loss, new_id) = (Some(DataLoss::NodeMajority), RelayId(40));
        let mut simulation = start_fleet(60, 5, RelayScenario { data_loss, ..FLEET });
        assert_deletion_waits_after_a_recovery(&mut simulation, new_id);
        match does_relay_return {
            true => simulation.start_relay(new_id),
            false => simulation.replace_relay(new_id, true),
        }
        simulation.finish_relay_run();
    }
}

/// Recovers from metadata that is older than the relays, while they are all down.
fn recover_without_known_relays(has_report_log: bool, expects_relays: bool) -> Simulation {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = Simulation::new(Scenario {
        relays: Some(RelayScenario { data_loss, ..FLEET }),
        has_report_log,
        ..create_scenario(100, 20)
    });
    (simulation.hosts.values_mut()).for_each(|host| host.expects_relays = expects_relays);
    simulation.run_for(8000);
    for id in [NodeId(1), NodeId(4)] {
        simulation.inject_crash(id, 25_000);
    }
    simulation.start_relays();
    assert_eq!(simulation.run_sessions(1, 0), 1);
    for id in RELAYS {
        simulation.get_relay_host(id).process = None;
    }
    simulation.recover_from_survivor(0);
    simulation
}

#[test]
fn deletion_waits_for_expected_relays_that_no_survivor_knows() {
    let mut simulation = recover_without_known_relays(false, true);
    simulation.wait_for_first_close();
    simulation.run_for(15_000);
    for id in RELAYS {
        let entry = simulation.fetch_status().unwrap().epochs.remove(0);
        assert_eq!(entry.deletion, Deletion::Pending);
        simulation.start_relay(id);
        simulation.run_for(10_000);
    }
    simulation.finish_relay_run();
}

/// Checks that relays which a recovery without a log has lost delete their files when they return.
/// Returns the state of the deletion before that. See `journal/relay-unknown-after-a-recovery.md`.
fn close_without_unexpected_relays() -> Deletion {
    let mut simulation = recover_without_known_relays(false, false);
    let has_files = |simulation: &Simulation| {
        let mut hosts = simulation.relays.hosts.values();
        hosts.any(|host| host.list_stored_epochs().contains(&EPOCH))
    };
    // This exempts their files from the check of P4.
    for id in RELAYS {
        simulation.get_relay_host(id).restored_epochs.insert(EPOCH);
    }
    simulation.wait_for_first_close();
    simulation.run_for(15_000);
    let entry = simulation.fetch_status().unwrap().epochs.remove(0);
    assert!(has_files(&simulation));
    RELAYS.into_iter().for_each(|id| simulation.start_relay(id));
    simulation.run_until("the relays delete their files", 30_000, |simulation| {
        !has_files(simulation)
    });
    entry.deletion
}

#[test]
fn unexpected_relays_delete_their_files_after_a_recovery_without_a_log() {
    close_without_unexpected_relays();
}

#[test]
#[should_panic(expected = "P4: the deletion is confirmed while relays have files")]
fn known_issue_deletion_without_a_log_is_confirmed_before_unexpected_relays_delete() {
    let deletion = close_without_unexpected_relays();
    assert!(
        deletion != Deletion::Confirmed,
        "P4: the deletion is confirmed while relays have files"
    );
}

#[test]
fn close_waits_for_relays_that_only_the_report_log_knows() {
    let mut simulation = recover_without_known_relays(true, false);
    simulation.run_for(simulation.scenario.schedule.close_ms(EPOCH) + 15_000 - simulation.now_ms);
    let entry = simulation.fetch_status().unwrap().epochs.remove(0);
    assert!(entry.is_draining);
    assert_eq!(entry.pending_relays, RELAYS.map(|id| id.to_string()));
    RELAYS.into_iter().for_each(|id| simulation.start_relay(id));
    assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
}

/// Returns a fleet with confirmed uploads of [`EPOCH`], one of whose shards has lost every replica.
fn lose_loaded_shard(has_report_log: bool) -> Simulation {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = Simulation::new(Scenario {
        relays: Some(RelayScenario { data_loss, ..FLEET }),
        profile: Profile::Overlapping,
        storage_node_count: 7,
        replication_factor: Some(3),
        has_report_log,
        ..create_scenario(90, 1)
    });
    simulation.start_relays();
    assert_eq!(simulation.run_sessions(60, 50), 60);
    simulation.relays.unavailable_epoch = Some(EPOCH);
    simulation.send_new_reports();
    simulation.run_for(3000);
    let mut status = simulation.fetch_status().unwrap();
    for id in status.epochs.remove(0).shards.remove(0).replicas {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.run_outage();
    simulation.run_recovery(NodeId(8), &[]);
    simulation.relays.unavailable_epoch = None;
    simulation.run_for(15_000);
    simulation
}

#[test]
fn stopped_epoch_is_closed_neither_to_clients_nor_to_relays() {
    let mut simulation = lose_loaded_shard(false);
    let process = simulation.select_ready_process().unwrap();
    let view = &simulation.get_process_mut(process).unwrap().view;
    assert_eq!(
        view.check_direct_report(EPOCH),
        Err(Refusal::EpochStopped(EPOCH))
    );
    let mut hosts = simulation.relays.hosts.values();
    assert!(hosts.any(|host| host.list_stored_epochs().contains(&EPOCH)));
}

#[test]
#[should_panic(expected = "confirmed reports on the relays are refused")]
fn known_issue_stopped_epoch_without_a_log_never_counts_the_reports_of_relays() {
    let mut simulation = lose_loaded_shard(false);
    simulation.run_for(45_000);
    assert_eq!(
        simulation.count_waiting_reports(),
        0,
        "confirmed reports on the relays are refused"
    );
}

#[test]
fn rebuilt_epoch_counts_the_reports_that_relays_have_confirmed() {
    let mut simulation = lose_loaded_shard(true);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    assert!(!simulation.is_incomplete(EPOCH));
}

#[test]
fn epoch_that_no_survivor_knows_is_marked_even_after_its_grace_period() {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = start_fleet_without_log(20, 5, RelayScenario { data_loss, ..FLEET });
    simulation.start_browsers();
    simulation.recover_from_survivor(75_000);
    let marked_epochs = simulation.finish_relay_run();
    assert!(marked_epochs.contains(&Epoch::new(2)), "{marked_epochs:?}");
}

#[test]
fn envelopes_of_a_lost_key_keep_no_restored_disk_from_synchronizing() {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = start_fleet(50, 40, RelayScenario { data_loss, ..FLEET });
    simulation.schedule_event(99_000, Simulation::start_browsers);
    simulation.schedule_event(101_000, |simulation| {
        simulation.restore_relay_disk(RELAYS[0], 25_000)
    });
    simulation.recover_from_survivor(105_000);
    simulation.run_for(25_000);
    assert!(simulation.count_waiting_reports() > 0);
    let (process, now) = simulation.get_relay(RELAYS[0]);
    assert!(process.spool.create_report(now).is_synchronized);
}

#[test]
fn recovery_that_loses_a_metric_stops_no_other_metric() {
    let data_loss = Some(DataLoss::NodeMajority);
    let mut simulation = start_fleet_without_log(
        WEEK_S,
        3600,
        RelayScenario {
            data_loss,
            max_delay_ms: 30_000,
            ..FLEET
        },
    );
    simulation.inject_crash(NodeId(1), 40_100);
    let attributes = simulation.workload.metrics[0].attributes().to_vec();
    let metric = Metric::new("lost", 50, attributes).unwrap();
    simulation.execute_command(AdminCommand::ApplyMetrics(vec![metric]), |_| {});
    simulation.recover_from_survivor(40_000);
    simulation.wait_for_status("the status names the loss", 10_000, |status| {
        (status.health.causes.iter()).any(|cause| cause.has_code(CauseCode::MetricsLost))
    });
    assert_eq!(simulation.run_sessions(60, 50), 60);
    simulation.run_for(30_000);
    assert_eq!(simulation.count_waiting_reports(), 0);
}

/// The leader's links to the other voters fail, but the collector's reports of the relays reach it.
#[test]
fn deposed_leader_reports_no_lost_metric() {
    let mut simulation = start_fleet(WEEK_S, 3600, FLEET);
    for index in 0..3 {
        let leader = simulation.fetch_status().unwrap().metadata.leader.unwrap();
        for voter in (1..=3).map(NodeId) {
            for link in [(leader, voter), (voter, leader)] {
                (simulation.network.blocked_until_ms).insert(link, simulation.now_ms + 31_000);
            }
        }
        simulation.inject_pause(leader, 30_000);
        let attributes = simulation.workload.metrics[0].attributes().to_vec();
        let metric = Metric::new(format!("new{index}"), 50, attributes).unwrap();
        simulation.execute_command(AdminCommand::ApplyMetrics(vec![metric]), |_| {});
        simulation.run_for(45_000);
    }
    let status = simulation.fetch_status().unwrap();
    assert!(status.health.find_cause(CauseCode::MetricsLost).is_none());
    assert!(status.epochs.iter().all(|entry| !entry.is_incomplete));
}

#[test]
fn short_grace_period_admits_uploads_until_the_end_of_the_epoch_and_closes_on_time() {
    let mut scenario = create_scenario(WEEK_S, 60);
    scenario.schedule.origin_s -= WEEK_S - 20;
    scenario.relays = Some(RelayScenario {
        profile: Profile::Healthy,
        ..FLEET
    });
    let mut simulation = Simulation::new(scenario);
    simulation.start_relays();
    simulation.run_for(simulation.scenario.schedule.end_ms(EPOCH) - 3000 - simulation.now_ms);
    assert_eq!(simulation.run_sessions(60, 10), 60);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
}

#[test]
fn pauses_partitions_and_lost_receipts_redeliver_under_one_percent_and_no_whole_upload() {
    let mut simulation = start_fleet(
        WEEK_S,
        3600,
        RelayScenario {
            receipt_loss_probability: 0.1,
            ..FLEET
        },
    );
    for index in 0..12 {
        simulation.run_sessions(50, 100);
        let id = RELAYS[index % 3];
        match index % 4 {
            0 => simulation.pause_relay(id, 45_000),
            1 => simulation.kill_relay(id, 45_000),
            kind => simulation.block_relay_links(id, 45_000, |other| {
                [f64::from(kind == 2 || matches!(other, Address::Relay(_))); 2]
            }),
        }
        simulation.run_for(50_000);
    }
    let ledger = &simulation.relays.ledger;
    let envelopes = ledger.envelopes.iter();
    let delivered = envelopes.filter(|envelope| !envelope.commit_times_ms.is_empty());
    let counts = (ledger
        .envelopes
        .chunk_by(|first, second| first.receipt == second.receipt))
    .map(|upload| {
        upload
            .iter()
            .map(|envelope| ledger.count_redeliveries(envelope))
            .sum::<usize>()
    });
    let (delivered_count, redelivery_count) = (delivered.count(), counts.clone().sum::<usize>());
    println!("{redelivery_count} of {delivered_count} envelopes are redelivered");
    assert!(100 * redelivery_count < delivered_count);
    assert!(counts.max() <= Some(2));
}

#[test]
fn full_spools_accept_uploads_again_before_they_are_empty() {
    let mut simulation = start_fleet(
        WEEK_S,
        3600,
        RelayScenario {
            max_delay_ms: 20_000,
            max_spool_bytes: 1 << 20,
            // As in production, a full spool has many segments.
            segment_size_bytes: 8 << 10,
            ..FLEET
        },
    );
    simulation.stop_nodes(150_000);
    // Slow commits stretch the delivery of the backlog over many seconds.
    for host in simulation.hosts.values_mut() {
        host.job_duration_ms = 600;
    }
    while simulation.run_sessions(50, 100) > 0 {}
    let waiting_count = simulation.count_waiting_reports();
    simulation.run_until("the relays have space", 200_000, |simulation| {
        simulation.are_relays_healthy()
    });
    let remaining_count = simulation.count_waiting_reports();
    assert!(
        remaining_count > waiting_count / 2,
        "{remaining_count} of {waiting_count} reports remain"
    );
}

#[test]
fn copies_return_to_each_replaced_disk() {
    let mut simulation = start_fleet(WEEK_S, 3600, FLEET);
    simulation.run_sessions(90, 50);
    let count_envelopes = |simulation: &mut Simulation, id| {
        let (process, now) = simulation.get_relay(id);
        let status = process.spool.get_status(now);
        status.pending_envelope_count + status.copied_envelope_count
    };
    for id in RELAYS {
        let envelope_count = count_envelopes(&mut simulation, id);
        simulation.erase_relay_disk(id, 40_000);
        simulation.wait_for_healthy_relays();
        simulation.run_for(10_000);
        assert!(count_envelopes(&mut simulation, id) > envelope_count / 2);
    }
    simulation.run_until(
        "every report is committed",
        FLEET.max_delay_ms,
        |simulation| simulation.count_waiting_reports() == 0,
    );
}

#[test]
fn deliveries_from_full_or_failing_disks_are_not_taken_for_lost_files() {
    let inject_faults: [fn(&MemoryDisk, bool); 2] = [
        |disk, is_full| disk.set_capacity(is_full.then_some(0)),
        MemoryDisk::set_sync_failure,
    ];
    for set_fault in inject_faults {
        let mut simulation = start_fleet(
            30,
            5,
            RelayScenario {
                max_delay_ms: 8000,
                ..FLEET
            },
        );
        simulation.run_sessions(60, 50);
        for is_active in [true, false] {
            for id in RELAYS {
                set_fault(&simulation.relays.hosts[&id].disk, is_active);
                if !is_active {
                    simulation.kill_relay(id, 100);
                }
            }
            simulation.run_for(12_000);
        }
        simulation.finish_run();
    }
}

fn fill_disks(simulation: &Simulation, free_bytes: u64) {
    for host in simulation.hosts.values() {
        (host.disk).set_capacity(Some(host.disk.get_used_bytes() + free_bytes));
    }
}

/// Another program leaves `free_bytes` of the nodes' reserve of 8 MiB, while the relays hold reports.
fn close_on_filled_disks(free_bytes: u64) {
    let mut simulation = start_loaded_fleet(None);
    fill_disks(&simulation, free_bytes);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    assert!(!simulation.is_incomplete(EPOCH));
}

#[test]
fn epoch_drains_into_an_eighth_of_the_reserve() {
    close_on_filled_disks(1 << 20);
}

#[test]
fn epoch_with_relays_closes_on_completely_full_disks() {
    close_on_filled_disks(0);
}

/// Sets the free space to each of `free_sizes_bytes` in turn, while the relays are down.
fn close_on_disks_filled_during_the_drain(free_sizes_bytes: impl IntoIterator<Item = u64>) {
    let mut simulation = start_loaded_fleet(None);
    for id in RELAYS {
        simulation.kill_relay(id, 80_000);
    }
    simulation.run_for(70_000);
    for free_bytes in free_sizes_bytes {
        fill_disks(&simulation, free_bytes);
        simulation.run_for(700);
    }
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    assert!(!simulation.is_incomplete(EPOCH));
}

#[test]
fn epoch_closes_although_the_disks_fill_during_its_drain() {
    close_on_disks_filled_during_the_drain([0]);
}

#[test]
fn epoch_closes_although_the_disks_fill_partly_during_its_drain() {
    for free_kib in [100, 400, 1024, 1800] {
        close_on_disks_filled_during_the_drain([free_kib << 10]);
    }
}

#[test]
fn epoch_closes_although_the_disks_fill_gradually_during_its_drain() {
    close_on_disks_filled_during_the_drain((4..16).rev().map(|step| step << 18));
}

#[test]
fn space_that_is_freed_during_a_drain_does_not_stop_it() {
    close_on_disks_filled_during_the_drain([0, 1200 << 10]);
}

fn start_with_backlog_above_drain_space() -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        relays: Some(FLEET),
        tuning: Default::default(),
        ..create_scenario(30, 28)
    });
    simulation.start_relays();
    assert_eq!(simulation.run_sessions(3000, 1), 3000);
    fill_disks(&simulation, 0);
    simulation
}

#[test]
#[should_panic(expected = "expected that the epoch is closed")]
fn known_issue_backlog_above_the_drain_space_blocks_the_close() {
    start_with_backlog_above_drain_space().wait_for_first_close();
}

#[test]
fn backlog_above_the_drain_space_waits_at_the_relays_until_space_is_freed() {
    let mut simulation = start_with_backlog_above_drain_space();
    simulation.run_for(2 * MINUTE_MS);
    fill_disks(&simulation, 1 << 30);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    assert!(!simulation.is_incomplete(EPOCH));
}

#[test]
fn backlog_that_exceeds_the_extension_of_a_drain_leaves_space_for_the_close() {
    let mut simulation = disk_space::start_cluster(Scenario {
        relays: Some(FLEET),
        tuning: Default::default(),
        ..create_scenario(30, 28)
    });
    simulation.start_relays();
    assert_eq!(simulation.run_sessions(3000, 1), 3000);
    for id in RELAYS {
        simulation.kill_relay(id, 70_000);
    }
    simulation.run_for(65_000);
    fill_disks(&simulation, 1500 << 10);
    let initial_count = simulation.count_waiting_reports();
    simulation.run_for(40_000);
    let waiting_count = simulation.count_waiting_reports();
    assert!(
        (1..initial_count).contains(&waiting_count),
        "waiting_count={waiting_count}"
    );
    let free_bytes = disk_space::get_node_free_bytes(&simulation, NodeId(1));
    assert!(free_bytes >= 512 << 10, "free_bytes={free_bytes}");
}

#[test]
fn early_checkpoints_leave_the_drain_space_to_the_backlog() {
    let mut scenario = create_scenario(30, 28);
    scenario.shard_count = 12;
    scenario.tuning.segment_bytes = 256 << 10;
    scenario.tuning.checkpoint_interval_bytes = 8 << 20;
    scenario.relays = Some(RelayScenario {
        max_delay_ms: 500,
        ..FLEET
    });
    let mut simulation = disk_space::start_cluster(scenario);
    simulation.start_relays();
    for _ in 0..24 {
        disk_space::submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(100);
    }
    fill_disks(&simulation, 320 << 10);
    simulation.run_for(1000);
    assert_eq!(simulation.run_sessions(60, 50), 60);
    for id in RELAYS {
        simulation.kill_relay(id, 60_000);
    }
    simulation.run_for(58_000);
    let free_bytes = disk_space::get_node_free_bytes(&simulation, NodeId(1));
    assert!(free_bytes >= 256 << 10, "free_bytes={free_bytes}");
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
}

#[test]
fn spill_of_the_sealed_store_leaves_the_drain_space_to_the_close() {
    let mut simulation = disk_space::start_cluster(Scenario {
        shard_count: 1,
        relays: Some(FLEET),
        tuning: Default::default(),
        ..create_scenario(30, 28)
    });
    simulation.start_relays();
    let submit_reports = |simulation: &mut Simulation| {
        let outcome = simulation.wait_for_reply(|simulation, reply| {
            disk_space::submit_reports(simulation, None, reply)
        });
        assert_eq!(outcome, Some(asterism_cluster_api::IntakeOutcome::Accepted));
    };
    // The tenth batch fills the memtable, which is then larger than the reserve file.
    (0..9).for_each(|_| submit_reports(&mut simulation));
    simulation.run_for(2000);
    fill_disks(&simulation, 0);
    for id in RELAYS {
        simulation.kill_relay(id, 70_000);
    }
    simulation.run_for(65_000);
    submit_reports(&mut simulation);
    simulation.wait_for_first_close();
}

#[test]
fn deletion_stays_unconfirmed_while_a_relay_is_down() {
    let mut simulation = start_loaded_fleet(None);
    simulation.kill_relay(RELAYS[0], 2 * MINUTE_MS);
    simulation.wait_for_first_close();
    simulation.restart_nodes();
    simulation.run_for(15_000);
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.relays.len(), 3);
    assert_eq!(status.epochs[0].deletion, Deletion::Pending);
    assert_eq!(status.epochs[0].pending_relays, [RELAYS[0].to_string()]);
    simulation.finish_run();
}

#[test]
fn empty_disk_does_not_drain_for_a_peer_that_is_down() {
    let mut simulation = start_loaded_fleet(None);
    simulation.kill_relay(RELAYS[0], 2 * MINUTE_MS);
    simulation.erase_relay_disk(RELAYS[1], 100);
    simulation.run_for(20_000);
    assert!(!simulation.is_relay_healthy(RELAYS[1]) && simulation.is_relay_healthy(RELAYS[2]));
    simulation.finish_run();
}

#[test]
fn outage_of_the_cluster_does_not_count_toward_the_drain_timeout() {
    let mut simulation = start_loaded_fleet(Some(DataLoss::RelayDisks));
    simulation.relays.unavailable_epoch = Some(EPOCH);
    simulation.wait_for_status("the epoch drains", MINUTE_MS, |status| {
        status.epochs[0].is_draining
    });
    simulation.stop_nodes(MINUTE_MS);
    simulation.run_for(MINUTE_MS + 12_000);
    simulation.relays.unavailable_epoch = None;
    assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
}

#[test]
fn removal_waits_for_the_delivery_of_the_only_copies() {
    let mut simulation = start_loaded_fleet(None);
    simulation.relays.unavailable_epoch = Some(EPOCH);
    simulation.block_relay_links(RELAYS[0], 15_000, |other| {
        [f64::from(matches!(other, Address::Relay(_))); 2]
    });
    simulation.erase_relay_disk(RELAYS[1], 100);
    simulation.replace_relay(RELAYS[0], false);
    simulation.run_for(15_000);
    simulation.relays.unavailable_epoch = None;
    simulation.finish_run();
}

#[test]
fn drained_peers_keep_a_missing_relay_with_a_slow_clock_from_confirming() {
    let mut simulation = start_fleet(30, 28, FLEET);
    // These clients hold their reports until the epoch has ended.
    for client in 0..20 {
        simulation.start_session(client, vec![(0, vec!["x".into(); 2])], 2000);
    }
    simulation.run_for(35_000);
    simulation.shift_relay_clock(RELAYS[0], -25_000, MINUTE_MS);
    let block_directives = |simulation: &mut Simulation, id| {
        simulation.block_relay_links(id, 40_000, |other| {
            [0.0, f64::from(matches!(other, Address::Node(_)))]
        })
    };
    block_directives(&mut simulation, RELAYS[0]);
    simulation.run_until("the epoch is closed", MINUTE_MS, |simulation| {
        for id in RELAYS {
            let (process, now) = simulation.get_relay(id);
            if process
                .spool
                .create_report(now)
                .drained_epochs
                .contains(&EPOCH)
            {
                block_directives(simulation, id);
            }
        }
        simulation.model.closed_epochs.contains(&EPOCH)
    });
    (0..20).for_each(|client| simulation.start_session(client, Vec::new(), 5000));
    simulation.run_for(5000);
    assert!(!simulation.relays.ledger.uploads.is_empty());
    assert_eq!(simulation.count_waiting_reports(), 0);
}

/// Restarts all relays with clocks that are `offset_ms` off, late in the delay of their envelopes.
fn restart_relays_with_clock_offset(offset_ms: i64) {
    let relays = RelayScenario {
        max_delay_ms: 2 * MINUTE_MS,
        ..FLEET
    };
    let mut simulation = start_fleet(3600, 600, relays);
    assert_eq!(simulation.run_sessions(60, 50), 60);
    simulation.run_for(80_000);
    assert!(simulation.count_waiting_reports() > 0);
    for id in RELAYS {
        simulation.shift_relay_clock(id, offset_ms, 5000);
        simulation.kill_relay(id, 1000);
    }
    simulation.run_until("all reports are committed", MINUTE_MS, |simulation| {
        simulation.count_waiting_reports() == 0
    });
}

#[test]
fn restart_with_a_correct_clock_continues_the_delay() {
    restart_relays_with_clock_offset(0);
}

#[test]
fn restart_with_a_clock_behind_continues_the_delay() {
    for offset_ms in [-70_000, -1000 * WEEK_S as i64] {
        restart_relays_with_clock_offset(offset_ms);
    }
}

/// Takes the two steps of the admin API for each removal.
/// Its version would otherwise show a lost history, and its name would join the ring.
#[test]
fn report_of_a_relay_of_another_cluster_changes_nothing() {
    let mut simulation = start_loaded_fleet(None);
    let mut sync = RelaySync::default();
    (sync.report.name, sync.directive_version) = ("relay-99".into(), 1_000_000);
    sync.cluster.id = Some(7);
    for _ in 0..5 {
        let process = simulation.select_ready_process().unwrap();
        let event = Event::SyncRelay(Box::new(sync.clone()), Box::new(drop));
        simulation.schedule_input(process, 0, event);
        simulation.run_for(1000);
    }
    assert_eq!(simulation.fetch_status().unwrap().relays.len(), 3);
    assert_eq!(simulation.finish_relay_run(), NO_EPOCHS);
}

#[test]
fn concurrent_removals_at_different_nodes_leave_two_relays() {
    let mut simulation = start_fleet(60, 5, FLEET);
    let commands = [0, 1].map(|index| {
        let status = simulation.fetch_status_from(NodeId(index + 1)).unwrap();
        let name = RELAYS[usize::from(index)].to_string();
        status.plan_relay_removal(&name, 10_000).unwrap()
    });
    for command in commands {
        simulation.execute_command(command, |_| {});
    }
    simulation.run_for(5000);
    let mut relays = simulation.fetch_status().unwrap().relays;
    relays.retain(|relay| relay.role == asterism_cluster_api::RelayRole::Member);
    assert_eq!(relays.len(), 2);
}

#[test]
fn removal_counts_only_relays_that_have_reported_since_the_request() {
    let mut simulation = start_fleet(60, 5, FLEET);
    simulation.kill_relay(RELAYS[2], MINUTE_MS);
    // A report may be in flight.
    simulation.run_for(100);
    let (request_ms, names) = (simulation.now_ms, RELAYS.map(|id| id.to_string()));
    while simulation.now_ms < request_ms + 12_000 {
        let elapsed_ms = simulation.now_ms - request_ms;
        let status = simulation.fetch_status().unwrap();
        assert!(status.plan_relay_removal(&names[0], elapsed_ms).is_err());
        assert!(elapsed_ms < 4000 || status.plan_relay_removal(&names[2], elapsed_ms).is_ok());
        simulation.run_for(50);
    }
}
