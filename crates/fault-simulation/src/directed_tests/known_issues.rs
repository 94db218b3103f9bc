//! Open bugs of the nodes. Each test asserts the right result, and `docs/known-issues.md` lists it.

use asterism_cluster_api::{CauseCode, EpochState, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery, ShardResponse};

use super::report_log::start_idle_cluster;
use super::rollbacks::{
    create_outage_scenario, restore_old_copy, start_without_log, start_without_readers,
};
use crate::faults::RestoreMethod::{FileCopy, MountedSnapshot};
use crate::simulation::{Simulation, StoreOutage};
use crate::{Profile, Scenario};

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const LAGGING_NODE: NodeId = NodeId(3);
const COLLECTOR: NodeId = NodeId(4);
const NODES: [NodeId; 4] = [WITNESS, RESTORED_NODE, LAGGING_NODE, COLLECTOR];
const EPOCH: Epoch = Epoch::new(0);
const MINUTE_MS: u64 = 60_000;

/// Returns the reports that one shard has accepted, unless the restored node refuses the read.
fn read_accepted_count(simulation: &mut Simulation) -> Option<u64> {
    let process = simulation.hosts[&RESTORED_NODE].process.as_ref()?.id;
    let result = simulation.wait_for_reply(|simulation, reply| {
        let (target, query) = ((EPOCH, ShardId(0)), ShardQuery::Counters);
        simulation.read_shard(process, target, query, |_, result| reply(result))
    });
    match result? {
        Ok(ShardResponse::Counters(counters)) => Some(counters.accepted),
        _ => None,
    }
}

/// Ends the load 5 s after the copies, and returns the nodes `ids` to them. Returns the count before that.
fn restore_nodes(simulation: &mut Simulation, ids: &[NodeId]) -> u64 {
    let copy_disk = |&id| (id, simulation.copy_disk(id, FileCopy));
    let old_disks = Vec::from_iter(ids.iter().map(copy_disk));
    simulation.run_for(5000);
    simulation.stop_faults();
    let accepted_count = read_accepted_count(simulation).expect("the cluster is healthy");
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    accepted_count
}

/// A refused read and a marked epoch are both correct.
fn check_count_after_nine_minutes(simulation: &mut Simulation, earlier_count: u64) {
    simulation.run_for(9 * MINUTE_MS);
    if let Some(count) = read_accepted_count(simulation) {
        assert!(
            count >= earlier_count || simulation.is_incomplete(EPOCH),
            "a count has fallen without a mark, from {earlier_count} to {count}"
        );
    }
}

#[test]
#[should_panic(expected = "a count has fallen without a mark")]
fn known_issue_old_copies_serve_lower_counts_after_eight_minutes_without_the_store() {
    let mut simulation = start_without_readers(create_outage_scenario(900));
    simulation.run_for(5000);
    let earlier_count = restore_nodes(&mut simulation, &NODES);
    simulation.store.outage = Some(StoreOutage::Refused);
    check_count_after_nine_minutes(&mut simulation, earlier_count);
}

#[test]
#[should_panic(expected = "a count has fallen without a mark")]
fn known_issue_old_copy_without_a_log_votes_after_eight_minutes() {
    let mut simulation = start_without_log(create_outage_scenario(900));
    simulation.run_for(5000);
    simulation.inject_crash(LAGGING_NODE, 6000);
    let earlier_count = restore_nodes(&mut simulation, &[RESTORED_NODE]);
    for id in [WITNESS, COLLECTOR] {
        simulation.inject_crash(id, 10 * MINUTE_MS);
    }
    check_count_after_nine_minutes(&mut simulation, earlier_count);
}

#[test]
#[should_panic(expected = "a complete epoch is marked")]
fn known_issue_power_loss_beside_a_dead_node_marks_an_epoch_without_a_log() {
    let mut simulation = start_without_log(create_outage_scenario(560));
    simulation.run_for(5000);
    simulation.inject_power_loss(WITNESS, 20 * MINUTE_MS);
    for &id in &NODES[1..] {
        simulation.inject_power_loss(id, 1000);
    }
    simulation.run_for(9 * MINUTE_MS);
    simulation.wait_for_status("epoch 0 is closed", 2 * MINUTE_MS, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    assert!(
        !simulation.is_incomplete(EPOCH),
        "a complete epoch is marked"
    );
}

/// The rebuild from the log loses nothing, but the intact disk is the one that is discarded.
#[test]
#[should_panic(expected = "node 1 discarded intact data")]
fn known_issue_old_copy_votes_after_eight_minutes_although_the_log_shows_its_age() {
    let mut simulation = start_without_readers(create_outage_scenario(900));
    restore_old_copy(&mut simulation, (FileCopy, 3000, 10 * MINUTE_MS));
    simulation.run_for(10 * MINUTE_MS + 10_000);
    simulation.check_repair_count(WITNESS);
}

/// The log equals that of a crash before the commit of its last object.
#[test]
#[should_panic(expected = "node 1 discarded intact data")]
fn known_issue_disk_that_lacks_only_the_last_objects_votes() {
    let mut simulation = start_idle_cluster(60);
    simulation.scenario.profile = Profile::Overlapping;
    simulation.inject_crash(LAGGING_NODE, 7100);
    simulation.run_for(5000);
    let restore_ms = simulation.now_ms + 2000;
    let old_disk = simulation.copy_disk(RESTORED_NODE, MountedSnapshot);
    assert_eq!(simulation.submit_report(WITNESS), IntakeOutcome::Accepted);
    simulation.run_for(restore_ms - simulation.now_ms);
    for id in [WITNESS, COLLECTOR] {
        simulation.inject_crash(id, 20_000);
    }
    simulation.replace_disk(RESTORED_NODE, old_disk, 100);
    simulation.start_clients();
    simulation.run_for(30_000);
    simulation.check_repair_count(WITNESS);
}

/// The copy is younger than the interval at which a witness saves the log positions of its peers.
#[test]
#[should_panic(expected = "old_disk_voted names an intact node")]
fn known_issue_fork_incident_names_an_intact_node() {
    let mut simulation = start_without_log(create_outage_scenario(600));
    (0..7).for_each(|_| simulation.send_new_reports());
    restore_old_copy(&mut simulation, (FileCopy, 300, 9 * MINUTE_MS));
    simulation.run_for(9 * MINUTE_MS + 20_000);
    let causes = simulation.fetch_status().unwrap().health.causes;
    let mut incidents = (causes.iter()).filter(|cause| cause.has_code(CauseCode::OldDiskVoted));
    assert!(
        incidents.all(|cause| cause.nodes == [RESTORED_NODE]),
        "old_disk_voted names an intact node: {causes:?}"
    );
}

/// The simulated clusters have no `cluster.id`, like those that releases before 0.4 have created.
#[test]
#[should_panic(expected = "node 1 discarded intact data")]
fn known_issue_disk_of_another_cluster_without_an_id_replaces_intact_ones() {
    let [mut simulation, mut other_cluster] = [0, 1].map(|seed| {
        start_without_readers(Scenario {
            seed,
            ..create_outage_scenario(600)
        })
    });
    simulation.run_for(5000);
    other_cluster.run_for(20_000);
    let foreign_disk = other_cluster.copy_disk(LAGGING_NODE, FileCopy);
    simulation.replace_disk(LAGGING_NODE, foreign_disk, 100);
    simulation.run_for(20_000);
    simulation.check_repair_count(WITNESS);
}

/// The copies lack the key of epoch 2, which only `recovery-key.json` opens.
#[test]
#[should_panic(expected = "expected that every node is ready")]
fn known_issue_copies_from_an_earlier_epoch_serve_nothing_until_a_recovery() {
    let mut simulation = start_without_readers(create_outage_scenario(20));
    simulation.run_for(5000);
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, FileCopy)));
    simulation.run_for(40_000);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(10_000);
    simulation.run_until("every node is ready", 10 * MINUTE_MS, |simulation| {
        simulation.are_all_ready()
    });
}
