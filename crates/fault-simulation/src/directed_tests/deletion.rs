//! What a disk still has when the deletion of an epoch is confirmed.

use std::path::Path;

use asterism_cluster_api::{AdminCommand, Deletion, EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::Disk;

use super::create_scenario;
use crate::simulation::{Host, Simulation, create_member};
use crate::{Profile, Scenario, start_simulation};

const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn wait_for_deletion(simulation: &mut Simulation, epoch_index: usize) {
    simulation.wait_for_status("the deletion is confirmed", 60_000, |status| {
        let entry = status.epochs.get(epoch_index);
        entry.is_some_and(|entry| entry.deletion == Deletion::Confirmed)
    });
}

/// The handle of a removed file shows what its freed blocks hold.
#[test]
fn removed_files_keep_no_key() {
    let mut simulation = start_simulation(create_scenario(10, 1));
    let disk = simulation.hosts[&NodeId(1)].disk.clone();
    let mut files = Vec::new();
    while simulation.model.closed_epochs.is_empty() {
        let paths = simulation.model.epoch_keys.find_files(&disk, Epoch::new(0));
        files.extend(paths.into_iter().map(|path| (disk.open_file(&path), path)));
        simulation.run_for(200);
    }
    assert!(!files.is_empty());
    wait_for_deletion(&mut simulation, 0);
    for (file, path) in files {
        let has_key = (simulation.model.epoch_keys).contains_key(&*file.unwrap(), Epoch::new(0));
        assert!(!has_key, "{} was freed with the key", path.display());
    }
}

#[test]
fn node_that_joins_after_the_close_never_gets_the_key() {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(10, 1)
    });
    simulation.stop_faults();
    // With so little space, the nodes defer their erasures.
    let limit_space = |simulation: &mut Simulation| {
        for disk in STORAGE_NODES.map(|id| &simulation.hosts[&id].disk) {
            disk.set_capacity(Some(disk.get_used_bytes() + (800 << 10)));
        }
        simulation.run_for(20);
    };
    simulation.run_for(5000);
    while simulation.model.closed_epochs.is_empty() {
        limit_space(&mut simulation);
    }
    // With one more node, the metadata group would depend on a zone.
    let id = NodeId(5);
    for id in [id, NodeId(6)] {
        let command = AdminCommand::AddNode(create_member(id, true));
        assert_eq!(simulation.send_command(NodeId(1), command), Some(Ok(())));
        let host = Host::new(true, &mut simulation.rng);
        simulation.hosts.insert(id, host);
        simulation.start_node(id);
    }
    let disk = simulation.hosts[&id].disk.clone();
    for _ in 0..250 {
        limit_space(&mut simulation);
        let paths = simulation.model.epoch_keys.find_files(&disk, Epoch::new(0));
        assert!(paths.is_empty(), "node {id} has the key in {paths:?}");
    }
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.epochs[0].state, EpochState::Closed);
    assert!(status.metadata.replicas.contains(&id));
    let paths = disk.list_files(Path::new("metadata")).unwrap();
    assert!(
        paths
            .iter()
            .any(|path| path.extension().is_some_and(|name| name == "block"))
    );
}

#[test]
fn file_that_cannot_be_removed_delays_no_other_deletion() {
    let mut simulation = start_simulation(create_scenario(10, 1));
    let disk = simulation.hosts[&NodeId(1)].disk.clone();
    let list_files = || disk.list_files(Path::new("epochs/0")).unwrap();
    simulation.run_for(5000);
    let mut paths = list_files();
    paths.retain(|path| path.ends_with("synced"));
    disk.set_removal_failure(&paths[0], true).unwrap();
    simulation.run_for(10_000);
    simulation.inject_crash(NodeId(1), 100);
    wait_for_deletion(&mut simulation, 1);
    assert_eq!(list_files(), paths);
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.epochs[0].pending_deletions, [NodeId(1)]);
    disk.set_removal_failure(&paths[0], false).unwrap();
    wait_for_deletion(&mut simulation, 0);
}
