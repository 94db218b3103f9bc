//! Logs that have lost acknowledged records, with a sync marker that does not show it.

use std::path::{Path, PathBuf};

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, MemoryDisk};
use rayon::prelude::*;

use super::create_scenario;
use super::rollbacks::{start_without_log, start_without_readers};
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const DAMAGED_NODE: NodeId = NodeId(1);
const WITNESSES: [NodeId; 2] = [NodeId(2), NodeId(4)];
const LAGGING_NODE: NodeId = NodeId(3);

fn create_single_segment_scenario() -> Scenario {
    Scenario {
        profile: Profile::Overlapping,
        // With the default segment size, each log is one file.
        tuning: Default::default(),
        ..create_scenario(60, 2)
    }
}

fn start_cluster() -> Simulation {
    let mut simulation = start_simulation(create_single_segment_scenario());
    simulation.run_for(3000);
    simulation
}

/// Returns the paths of the segment and the marker of the log below `directory`.
fn find_log_files(disk: &MemoryDisk, directory: &str) -> [PathBuf; 2] {
    let mut paths = disk.list_files(Path::new(directory)).unwrap();
    paths.retain(|path| path.parent().is_some_and(|parent| parent.ends_with("log")));
    paths.sort();
    (paths.try_into())
        .unwrap_or_else(|paths| panic!("expected one segment and its marker, found {paths:?}"))
}

/// Removes the second half of the log below `directory`, and passes its marker to `damage_marker`.
fn truncate_log(disk: &MemoryDisk, directory: &str, damage_marker: fn(&MemoryDisk, &Path)) {
    let [segment_path, marker_path] = find_log_files(disk, directory);
    let file = disk.open_file(&segment_path).unwrap();
    file.set_size(file.get_size().unwrap() / 2).unwrap();
    damage_marker(disk, &marker_path);
}

fn remove_marker(disk: &MemoryDisk, path: &Path) {
    disk.remove_file(path).unwrap();
}

fn flip_marker_bit(disk: &MemoryDisk, path: &Path) {
    disk.flip_bit(path, 48).unwrap();
}

fn get_repair_count(simulation: &Simulation) -> u64 {
    let process = simulation.hosts[&DAMAGED_NODE].process.as_ref().unwrap();
    process.node.collect_gauges().repair_count
}

#[test]
fn truncated_log_without_a_valid_marker_does_not_vote_while_its_witnesses_are_down() {
    let cases = ["epochs/0", "metadata"]
        .map(|directory| [remove_marker, flip_marker_bit].map(|fault| (directory, fault)));
    (cases.as_flattened().par_iter()).for_each(|&(directory, damage_marker)| {
        let mut simulation = start_cluster();
        simulation.inject_crash(LAGGING_NODE, 10_100);
        simulation.run_for(10_000);
        for id in WITNESSES {
            simulation.inject_crash(id, 20_000);
        }
        simulation.inject_crash(DAMAGED_NODE, 100);
        simulation.faults.damaged_nodes.push(DAMAGED_NODE);
        truncate_log(
            &simulation.hosts[&DAMAGED_NODE].disk,
            directory,
            damage_marker,
        );
        simulation.run_for(15_000);
        assert_eq!(get_repair_count(&simulation), 1, "directory={directory}");
        simulation.run_for(15_000);
        simulation.finish_run();
    });
}

#[test]
fn copy_with_a_later_state_than_log_keeps_its_replicas() {
    let mut simulation = start_cluster();
    simulation.run_for(5000);
    for id in WITNESSES.into_iter().chain([LAGGING_NODE]) {
        simulation.inject_crash(id, 60_000);
    }
    simulation.inject_moved_directory(DAMAGED_NODE, 100);
    truncate_log(
        &simulation.hosts[&DAMAGED_NODE].disk,
        "epochs/0",
        remove_marker,
    );
    for _ in 0..2 {
        simulation.run_for(5000);
        assert_eq!(get_repair_count(&simulation), 0);
        simulation.inject_crash(DAMAGED_NODE, 100);
    }
}

/// A second pass of the copying program leaves the anchor alone, so only the saved risk shows a copy.
#[test]
fn unverified_copy_keeps_its_replicas_when_its_log_is_copied_again() {
    let mut simulation = start_cluster();
    simulation.run_for(5000);
    for id in WITNESSES.into_iter().chain([LAGGING_NODE]) {
        simulation.inject_crash(id, 15_000);
    }
    simulation.inject_moved_directory(DAMAGED_NODE, 100);
    simulation.run_for(5000);
    simulation.inject_crash(DAMAGED_NODE, 100);
    let disk = &simulation.hosts[&DAMAGED_NODE].disk;
    truncate_log(disk, "epochs/0", remove_marker);
    simulation.run_for(5000);
    assert_eq!(get_repair_count(&simulation), 0);
    // The witnesses reject the shorter log when they return.
    simulation.faults.damaged_nodes.push(DAMAGED_NODE);
    simulation.run_for(20_000);
    simulation.finish_run();
}

fn read_file(disk: &MemoryDisk, path: &Path) -> Vec<u8> {
    let file = disk.open_file(path).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

/// The entries that a log loses.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LostEntries {
    /// Several of each shard, so the witnesses have stored a commit index that covers some.
    Several,
    /// At most one of each shard. No later record has stored its commit index.
    Last,
}

/// Without a report log, the restart of all nodes marks the epoch.
const COMPLETE_AND_UNVERIFIED: (bool, bool) = (true, true);

/// Node 1 loses the records since its last save of `node-state`, without a new mount, while its
/// witnesses are down. `damage_marker` gets the marker's path and its content at that save. Returns
/// whether epoch 0 counts every acknowledged report, and whether it is marked.
fn lose_last_writes(
    start_cluster: fn(Scenario) -> Simulation,
    lost_entries: LostEntries,
    witness_delay_ms: u64,
    damage_marker: impl FnOnce(&MemoryDisk, &Path, &[u8]),
) -> (bool, bool) {
    let mut simulation = start_cluster(create_single_segment_scenario());
    simulation.run_for(3000);
    let idle_ms = match lost_entries {
        LostEntries::Several => 0,
        LostEntries::Last => 2200,
    };
    simulation.inject_crash(LAGGING_NODE, 3600 + idle_ms);
    simulation.run_for(2000);
    let disk = simulation.hosts[&DAMAGED_NODE].disk.clone();
    let state_path = Path::new("node-state");
    let old_state = read_file(&disk, state_path);
    while read_file(&disk, state_path) == old_state {
        simulation.run_for(1);
    }
    if lost_entries == LostEntries::Last {
        // Without clients, the shards stop appending entries.
        simulation.faults.has_stopped = true;
        simulation.run_for(idle_ms);
        simulation.faults.has_stopped = false;
    }
    let [segment_path, marker_path] = find_log_files(&disk, "epochs/0");
    let old_marker = read_file(&disk, &marker_path);
    match lost_entries {
        LostEntries::Several => {
            (0..7).for_each(|_| simulation.send_new_reports());
            simulation.run_for(500);
        }
        LostEntries::Last => {
            let report_index = simulation.model.reports.len();
            let report = (simulation.workload).generate_report(Epoch::new(0), &mut simulation.rng);
            simulation.model.add_report(report);
            simulation.schedule_attempt(0, report_index..report_index + 1);
            simulation.faults.has_stopped = true;
            let deadline_ms = simulation.now_ms + 10_000;
            while simulation.model.reports[report_index]
                .acknowledged_ms
                .is_none()
            {
                assert!(
                    simulation.now_ms < deadline_ms,
                    "the report is not acknowledged"
                );
                simulation.run_for(1);
            }
            simulation.faults.has_stopped = false;
        }
    }

    for id in WITNESSES {
        simulation.inject_crash(id, witness_delay_ms);
    }
    simulation.inject_crash(DAMAGED_NODE, 100);
    (simulation.faults.damaged_nodes).extend([DAMAGED_NODE, WITNESSES[0]]);
    let old_position = u64::from_le_bytes(*old_marker.first_chunk().unwrap());
    let segment = disk.open_file(&segment_path).unwrap();
    segment.set_size(old_position).unwrap();
    damage_marker(&disk, &marker_path, &old_marker);

    simulation.run_for(witness_delay_ms + 10_000);
    simulation.wait_for_status("epoch 0 is closed", 90_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    let process = simulation.select_ready_process().unwrap();
    let (counters, _) = simulation.read_results(process, Epoch::new(0));
    let (acknowledged_count, _) =
        (simulation.model).compute_rows(Epoch::new(0), |tracked| tracked.acknowledged_ms.is_some());
    let is_complete = counters.accepted >= acknowledged_count;
    (is_complete, simulation.is_incomplete(Epoch::new(0)))
}

#[test]
fn log_that_has_lost_its_marker_and_its_last_writes_waits_for_its_witnesses() {
    [remove_marker, flip_marker_bit]
        .into_par_iter()
        .for_each(|damage_marker| {
            let outcome = lose_last_writes(
                start_without_log,
                LostEntries::Several,
                20_000,
                |disk, path, _| damage_marker(disk, path),
            );
            assert_eq!(outcome, COMPLETE_AND_UNVERIFIED);
        });
}

fn restore_marker(disk: &MemoryDisk, path: &Path, old_marker: &[u8]) {
    let marker = disk.open_file(path).unwrap();
    marker.write_at(0, old_marker).unwrap();
}

/// The witnesses have not saved the lost positions, and return after the epoch has ended.
#[test]
fn late_witness_restores_the_last_writes() {
    [false, true].into_par_iter().for_each(|is_snapshot| {
        let outcome = lose_last_writes(
            start_without_log,
            LostEntries::Several,
            9 * 60_000,
            |disk, path, old_marker| {
                if is_snapshot {
                    restore_marker(disk, path, old_marker);
                    disk.remount();
                } else {
                    remove_marker(disk, path);
                }
            },
        );
        assert_eq!(
            outcome, COMPLETE_AND_UNVERIFIED,
            "is_snapshot={is_snapshot}"
        );
    });
}

#[test]
fn late_witness_restores_the_last_entry_of_a_log_without_a_marker() {
    let outcome = lose_last_writes(
        start_without_log,
        LostEntries::Last,
        9 * 60_000,
        |disk, path, _| {
            remove_marker(disk, path);
        },
    );
    assert_eq!(outcome, COMPLETE_AND_UNVERIFIED);
}

/// The disk equals one that has lost power before an entry arrived, so only the report log has it.
fn restore_snapshot_without_last_entry(start_cluster: fn(Scenario) -> Simulation) -> (bool, bool) {
    let restore_snapshot = |disk: &MemoryDisk, path: &Path, old_marker: &[u8]| {
        restore_marker(disk, path, old_marker);
        disk.remount();
    };
    lose_last_writes(
        start_cluster,
        LostEntries::Last,
        9 * 60_000,
        restore_snapshot,
    )
}

#[test]
fn block_snapshot_without_the_last_entry_loses_nothing() {
    let outcome = restore_snapshot_without_last_entry(start_without_readers);
    assert_eq!(outcome, (true, false));
}

#[test]
fn late_witness_restores_the_last_entry_of_a_block_snapshot_without_a_log() {
    let outcome = restore_snapshot_without_last_entry(|mut scenario| {
        scenario.schedule.length_s = 600;
        start_without_log(scenario)
    });
    assert_eq!(outcome, COMPLETE_AND_UNVERIFIED);
}

/// A disk that has lost nothing takes the same path, and must cause no mark.
#[test]
fn lost_marker_of_a_complete_log_marks_no_epoch_when_a_late_witness_returns() {
    let mut simulation = start_without_readers(create_single_segment_scenario());
    simulation.run_for(3000);
    simulation.inject_crash(LAGGING_NODE, 3100);
    simulation.run_for(3000);
    for id in WITNESSES {
        simulation.inject_crash(id, 9 * 60_000);
    }
    simulation.inject_crash(DAMAGED_NODE, 100);
    let disk = &simulation.hosts[&DAMAGED_NODE].disk;
    let [_, marker_path] = find_log_files(disk, "epochs/0");
    remove_marker(disk, &marker_path);
    simulation.run_for(9 * 60_000 + 10_000);
    assert!(!simulation.is_incomplete(Epoch::new(0)));
    simulation.finish_run();
}

#[test]
fn lost_marker_beside_unacknowledged_entries_marks_no_epoch() {
    let mut simulation = start_without_readers(create_single_segment_scenario());
    simulation.run_for(3000);
    simulation.inject_crash(LAGGING_NODE, 3600);
    simulation.run_for(3000);
    simulation.inject_crash(DAMAGED_NODE, 600);
    let disk = &simulation.hosts[&DAMAGED_NODE].disk;
    let [_, marker_path] = find_log_files(disk, "epochs/0");
    remove_marker(disk, &marker_path);
    // The witnesses append these reports without a majority.
    (0..7).for_each(|_| simulation.send_new_reports());
    simulation.run_for(500);
    for id in WITNESSES {
        simulation.inject_crash(id, 9 * 60_000);
    }
    simulation.run_for(9 * 60_000 + 10_000);
    assert!(
        !simulation.is_incomplete(Epoch::new(0)),
        "a complete epoch is marked"
    );
}

/// The disk equals one whose process has crashed half a second earlier.
#[test]
fn rollback_of_the_last_second_loses_nothing() {
    let lose_writes = |start_cluster: fn(Scenario) -> Simulation| {
        lose_last_writes(start_cluster, LostEntries::Several, 20_000, restore_marker)
    };
    assert_eq!(lose_writes(start_without_readers), (true, false));
    assert_eq!(lose_writes(start_without_log), COMPLETE_AND_UNVERIFIED);
}
