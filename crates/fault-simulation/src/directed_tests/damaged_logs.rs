//! Logs that have lost acknowledged records, with a sync marker that does not show it.

use std::path::Path;

use asterism_cluster_api::NodeId;
use asterism_storage::{Disk, MemoryDisk};
use rayon::prelude::*;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const DAMAGED_NODE: NodeId = NodeId(1);
const WITNESSES: [NodeId; 2] = [NodeId(2), NodeId(4)];
const LAGGING_NODE: NodeId = NodeId(3);

fn start_cluster() -> Simulation {
    let mut scenario = Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(60, 2)
    };
    // With the default segment size, each log is one file.
    scenario.tuning = Default::default();
    let mut simulation = start_simulation(scenario);
    simulation.run_for(3000);
    simulation
}

/// Removes the second half of the log below `directory`, and passes its marker to `damage_marker`.
fn truncate_log(disk: &MemoryDisk, directory: &str, damage_marker: fn(&MemoryDisk, &Path)) {
    let mut paths = disk.list_files(Path::new(directory)).unwrap();
    paths.retain(|path| path.parent().is_some_and(|parent| parent.ends_with("log")));
    paths.sort();
    let [segment_path, marker_path] = &paths[..] else {
        panic!("expected one segment and its marker, found {paths:?}");
    };
    let file = disk.open_file(segment_path).unwrap();
    file.set_size(file.get_size().unwrap() / 2).unwrap();
    damage_marker(disk, marker_path);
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
