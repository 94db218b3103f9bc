//! Files that cannot be read or removed.

use std::path::{Path, PathBuf};

use asterism_cluster::Tuning;
use asterism_cluster_api::NodeId;
use asterism_storage::Disk;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Scenario, start_simulation};

const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Returns a cluster that has stored reports, and writes no further checkpoint of a shard.
fn start_cluster(epoch_length_s: u64) -> Simulation {
    start_cluster_with(create_scenario(epoch_length_s, 1))
}

fn start_cluster_with(mut scenario: Scenario) -> Simulation {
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
fn unreadable_log_segments_are_replaced_while_their_reads_fail() {
    for has_lagging_node in [false, true] {
        let mut scenario = create_scenario(120, 1);
        // No replica has to read an entry from a segment to apply it.
        scenario.tuning.entry_cache_bytes = Tuning::default().entry_cache_bytes;
        let mut simulation = start_cluster_with(scenario);
        let segments = fail_segment_reads(&mut simulation, has_lagging_node);
        simulation.run_for(12_000);
        assert_eq!(filter_existing(&simulation, &segments), []);
        simulation.run_for(10_000);
        assert!(STORAGE_NODES.iter().all(|&id| simulation.is_healthy(id)));
        simulation.finish_run();
    }
}

/// With a small entry cache, a segment stays until its replicas have read and applied its entries.
#[test]
fn read_errors_of_log_segments_that_end_discard_no_replica() {
    for has_lagging_node in [false, true] {
        let mut simulation = start_cluster(120);
        let segments = fail_segment_reads(&mut simulation, has_lagging_node);
        simulation.run_for(12_000);
        for (id, path) in filter_existing(&simulation, &segments) {
            simulation.hosts[&id].disk.restore_reads(&path).unwrap();
        }
        simulation.run_for(10_000);
        assert_eq!(filter_existing(&simulation, &segments), []);
        assert!(STORAGE_NODES.iter().all(|&id| simulation.is_healthy(id)));
        simulation.finish_run();
    }
}

/// Fails the reads of the log segments of all running storage nodes, and returns those files.
fn fail_segment_reads(
    simulation: &mut Simulation,
    has_lagging_node: bool,
) -> Vec<(NodeId, PathBuf)> {
    if has_lagging_node {
        simulation.inject_crash(STORAGE_NODES[2], 5000);
    }
    let mut segments = Vec::new();
    for &id in &STORAGE_NODES[..3 - usize::from(has_lagging_node)] {
        let paths = fail_reads(simulation, id, &["/log/0"]);
        segments.extend(paths.into_iter().map(|path| (id, path)));
    }
    segments
}

fn filter_existing(simulation: &Simulation, files: &[(NodeId, PathBuf)]) -> Vec<(NodeId, PathBuf)> {
    let mut files = files.to_vec();
    files.retain(|(id, path)| find_files(simulation, *id, &[]).contains(path));
    files
}
