//! Files that cannot be read or removed.

use std::path::{Path, PathBuf};

use asterism_cluster_api::NodeId;
use asterism_storage::Disk;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::start_simulation;

const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Returns a cluster that has stored reports, and writes no further checkpoint of a shard.
fn start_cluster(epoch_length_s: u64) -> Simulation {
    let mut scenario = create_scenario(epoch_length_s, 1);
    scenario.tuning.checkpoint_interval_bytes = 64 << 20;
    let mut simulation = start_simulation(scenario);
    simulation.run_for(3000);
    simulation
}

/// Returns the files of node `id` whose paths contain all of `parts`.
fn find_files(simulation: &Simulation, id: NodeId, parts: &[&str]) -> Vec<PathBuf> {
    let mut paths = simulation.hosts[&id]
        .disk
        .list_files(Path::new(""))
        .unwrap();
    paths.retain(|path| {
        parts
            .iter()
            .all(|part| path.to_str().unwrap().contains(part))
    });
    paths
}

fn fail_reads(simulation: &Simulation, id: NodeId, parts: &[&str]) -> Vec<PathBuf> {
    let paths = find_files(simulation, id, parts);
    assert!(!paths.is_empty(), "no path contains {parts:?}");
    for path in &paths {
        simulation.hosts[&id].disk.fail_reads(path).unwrap();
    }
    paths
}

#[test]
fn file_with_a_bad_sector_is_rebuilt_from_the_peers() {
    let id = NodeId(2);
    for (parts, has_restart) in [
        (&["node-state"][..], true),
        (&["epochs/0", "/log/0"], true),
        (&["metadata/", ".block"], true),
        (&["epochs/0", "/manifest"], true),
        (&["epochs/0", "/manifest"], false),
    ] {
        let mut simulation = start_cluster(120);
        simulation.faults.damaged_nodes.push(id);
        if has_restart {
            simulation.inject_crash(id, 100);
        }
        fail_reads(&simulation, id, parts);
        simulation.run_for(65_000);
        let status = simulation.fetch_status().unwrap();
        let counts = [
            status.metadata.tolerated_failure_count,
            status.epochs[0].tolerated_failure_count,
        ];
        assert_eq!(counts, [1, 1], "{parts:?}, has_restart={has_restart}");
        assert!(simulation.is_healthy(id), "{parts:?}");
    }
}

/// The simulation fails if a node discards anything.
#[test]
fn read_errors_that_end_discard_nothing() {
    for (nodes, parts, has_restart, duration_ms) in [
        (
            &STORAGE_NODES[..1],
            &["epochs/0", "/manifest"][..],
            false,
            25_000,
        ),
        (
            &STORAGE_NODES[..],
            &["epochs/0", "/manifest"],
            false,
            70_000,
        ),
        (&STORAGE_NODES[..1], &[""], true, 70_000),
    ] {
        let mut simulation = start_cluster(120);
        let mut files = Vec::new();
        for &id in nodes {
            if has_restart {
                simulation.inject_crash(id, 100);
            }
            let paths = fail_reads(&simulation, id, parts);
            files.extend(paths.into_iter().map(|path| (id, path)));
        }
        simulation.run_for(duration_ms);
        for (id, path) in files {
            simulation.hosts[&id].disk.restore_reads(&path).unwrap();
        }
        simulation.finish_run();
    }
}

/// The scrub replaces an unreadable segment by checkpoints, which also removes the entries that a
/// lagging node needs. The simulation fails if a node discards a replica.
#[test]
fn read_errors_of_log_segments_that_end_discard_no_replica() {
    for has_lagging_node in [false, true] {
        let mut simulation = start_cluster(120);
        if has_lagging_node {
            simulation.inject_crash(STORAGE_NODES[2], 5000);
        }
        let nodes = &STORAGE_NODES[..3 - usize::from(has_lagging_node)];
        let files: Vec<_> = (nodes.iter())
            .map(|&id| (id, fail_reads(&simulation, id, &["/log/0"])))
            .collect();
        simulation.run_for(12_000);
        for (id, paths) in files {
            let remaining_paths = find_files(&simulation, id, &["/log/0"]);
            assert!(paths.iter().any(|path| !remaining_paths.contains(path)));
            // A segment stays while a replica needs one of its entries.
            for path in remaining_paths {
                simulation.hosts[&id].disk.restore_reads(&path).unwrap();
            }
        }
        simulation.finish_run();
    }
}
