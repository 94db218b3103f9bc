//! Old copies of a disk whose witnesses are down, and restarts that must not be taken for one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use asterism_cluster::JobQueue;
use asterism_cluster_api::{Acknowledgement, AdminCommand, CauseCode, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::Disk;
use rayon::prelude::*;

use super::create_scenario;
use super::report_log::start_idle_cluster;
use crate::faults::RestoreMethod::{BlockSnapshot, FileCopy, MountedSnapshot};
use crate::faults::{DiskOperation, Restore, RestoreMethod};
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const LAGGING_NODE: NodeId = NodeId(3);
const COLLECTOR: NodeId = NodeId(4);
const MINUTE_MS: u64 = 60_000;
const LOG_DIRECTORY: &str = "epochs/0/0000000000000000/log";
/// A restart that does not wait serves within this time.
pub(super) const RESTART_TIMEOUT_MS: u64 = 15_000;

/// The deadlines of the other profiles assume a majority.
pub(super) fn create_outage_scenario(epoch_length_s: u64) -> Scenario {
    Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(epoch_length_s, 2)
    }
}

/// Returns a cluster with clients but no readers, which would see the counts of a fork fall.
pub(super) fn start_without_readers(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario);
    simulation.run_until("the cluster is ready", 30_000, |simulation| {
        simulation.are_all_ready()
    });
    simulation.start_clients();
    simulation
}

/// Like [`start_without_readers`], for a cluster without a report log.
pub(super) fn start_without_log(scenario: Scenario) -> Simulation {
    start_without_readers(Scenario {
        has_report_log: false,
        ..scenario
    })
}

/// Like [`start_without_log`], with readers, which fail the test if a count falls.
fn start_with_readers_without_log(scenario: Scenario) -> Simulation {
    start_simulation(Scenario {
        has_report_log: false,
        ..scenario
    })
}

/// Runs until the restore of node 2.
pub(super) fn restore_old_copy(
    simulation: &mut Simulation,
    (method, age_ms, witness_delay_ms): (RestoreMethod, u64, u64),
) {
    simulation.run_for(5000);
    simulation.inject_restore(Restore {
        node: RESTORED_NODE,
        method,
        lagging_nodes: vec![LAGGING_NODE],
        age_ms,
        witness_delay_ms,
    });
    simulation.run_for(age_ms);
}

pub(super) fn finish_without_loss(mut simulation: Simulation) {
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.summary.row_count > 0);
    let status = simulation.fetch_status().unwrap();
    assert!(status.epochs.iter().all(|epoch| !epoch.is_incomplete));
}

/// Without a report log, disks that nothing has verified mark their epochs. Checks that every
/// acknowledged report counts nevertheless.
pub(super) fn finish_with_unverified_disks(mut simulation: Simulation) {
    acknowledge_unverified_disks(&mut simulation);
    simulation.finish_run();
}

pub(super) fn acknowledge_unverified_disks(simulation: &mut Simulation) {
    simulation.wait_for_cause(CauseCode::OldDiskVoted, RESTART_TIMEOUT_MS);
    // Each node reports its own epochs.
    simulation.run_for(6000);
    let code = CauseCode::OldDiskVoted.as_str().into();
    let command = AdminCommand::Acknowledge(Acknowledgement { code, node: None });
    simulation.execute_command(command, |_| {});
}

pub(super) fn wait_for_acknowledgement(simulation: &mut Simulation, timeout_ms: u64) {
    let start_ms = simulation.now_ms + 200;
    simulation.run_until("a report is acknowledged", timeout_ms, |simulation| {
        let mut reports = simulation.model.reports.iter();
        reports.any(|tracked| tracked.acknowledged_ms >= Some(start_ms))
    });
}

/// Checks that the incident names no intact node. With `is_named`, it must name the restored one.
pub(super) fn acknowledge_fork(simulation: &mut Simulation, is_named: bool) {
    simulation.wait_for_status("the fork is reported", 60_000, |status| {
        status.health.find_cause(CauseCode::OldDiskVoted).is_some()
    });
    let health = simulation.fetch_status().unwrap().health;
    let causes = (health.causes.iter()).filter(|cause| cause.has_code(CauseCode::OldDiskVoted));
    let mut nodes = BTreeSet::from_iter(causes.flat_map(|cause| cause.nodes.iter().copied()));
    nodes.extend((!is_named).then_some(RESTORED_NODE));
    assert_eq!(nodes, [RESTORED_NODE].into(), "{:?}", health.causes);
    // The witness reports the second if the lost history has closed an epoch.
    for code in [CauseCode::OldDiskVoted, CauseCode::ResultDiverged] {
        let code = code.as_str().into();
        let command = AdminCommand::Acknowledge(Acknowledgement { code, node: None });
        simulation.execute_command(command, |_| {});
    }
}

/// Checks that only reports from `lost_ms` are missing, and that their epochs say so.
fn finish_with_fork(mut simulation: Simulation, lost_ms: Range<u64>) {
    let mut lossy_epochs = Vec::new();
    for tracked in &mut simulation.model.reports {
        if (tracked
            .acknowledged_ms
            .take_if(|time_ms| lost_ms.contains(time_ms)))
        .is_some()
        {
            lossy_epochs.push(tracked.report.epoch);
        }
    }
    assert!(!lossy_epochs.is_empty());
    simulation.stop_faults();
    acknowledge_fork(&mut simulation, true);
    simulation.verify_final_state();
    let status = simulation.fetch_status().unwrap();
    for entry in &status.epochs {
        assert!(
            entry.is_incomplete || !lossy_epochs.contains(&entry.epoch),
            "{entry:?}"
        );
    }
}

/// The remaining history has yet to close the epochs that the witnesses have deleted in the lost one.
pub(super) fn forget_deletions(simulation: &mut Simulation) {
    for id in [WITNESS, COLLECTOR] {
        let host = simulation.get_host_mut(id);
        host.deleted_epochs.clear();
        host.observed_epochs.clear();
    }
}

/// Restores node 2 in a cluster without a report log. Returns when the lost history ran.
fn start_fork(epoch_length_s: u64, case: (RestoreMethod, u64, u64)) -> (Simulation, Range<u64>) {
    let mut simulation = start_without_log(create_outage_scenario(epoch_length_s));
    // At the usual rate, a short history may acknowledge no report.
    if case.1 < 1000 {
        (0..7).for_each(|_| simulation.send_new_reports());
    }
    restore_old_copy(&mut simulation, case);
    let lost_ms = simulation.now_ms - case.1..simulation.now_ms + 100;
    simulation.faults.damaged_nodes.push(WITNESS);
    forget_deletions(&mut simulation);
    (simulation, lost_ms)
}

/// An age of 300 ms is below the interval at which a witness saves log positions, and one of 15 s
/// spans the creation and the close of an epoch.
#[test]
fn restore_loses_nothing_whenever_the_witness_returns() {
    let mut cases = vec![
        (BlockSnapshot, 300, 9 * MINUTE_MS),
        (MountedSnapshot, 3000, 9 * MINUTE_MS),
        (FileCopy, 3000, 10 * MINUTE_MS),
        (MountedSnapshot, 15_000, 30_000),
    ];
    for method in [FileCopy, BlockSnapshot, MountedSnapshot] {
        for age_ms in [300, 3000, 15_000] {
            cases.extend([0, 2500, 10_000].map(|delay_ms| (method, age_ms, delay_ms)));
        }
    }
    let cases_without_log = cases
        .iter()
        .filter(|case| case.1 == 300 || case.2 > 20_000)
        .map(|&case| (false, case));
    let cases = Vec::from_iter(
        cases
            .iter()
            .map(|&case| (true, case))
            .chain(cases_without_log),
    );
    cases.into_par_iter().for_each(|(has_report_log, case)| {
        let run_case = || {
            let mut simulation = start_simulation(Scenario {
                has_report_log,
                ..create_outage_scenario(12)
            });
            // The second object has the position of the first report, so the log shows the rollback.
            // `restore_that_lacks_only_the_last_objects_loses_nothing` has the other case.
            for delay_ms in [5010, 5150].into_iter().filter(|_| has_report_log) {
                simulation.schedule_event(delay_ms, |own| own.send_report(WITNESS));
            }
            restore_old_copy(&mut simulation, case);
            simulation.run_for(case.2 + 10_000);
            match has_report_log {
                true => finish_without_loss(simulation),
                false => finish_with_unverified_disks(simulation),
            }
        };
        std::panic::catch_unwind(run_case)
            .unwrap_or_else(|_| panic!("has_report_log={has_report_log}, case={case:?}"));
    });
}

#[test]
fn copy_of_a_disk_whose_first_start_met_a_failed_fsync_waits_for_its_witness() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.inject_empty_disk(RESTORED_NODE, 100);
    simulation.inject_failed_fsync(RESTORED_NODE, 1000);
    simulation.run_for(10_000);
    restore_old_copy(&mut simulation, (FileCopy, 3000, 20_000));
    simulation.run_for(30_000);
    finish_without_loss(simulation);
}

#[test]
fn copies_of_the_initial_directories_wait_for_the_node_that_has_the_data() {
    let mut simulation = Simulation::new(create_outage_scenario(60));
    let copy_disk = |id| (id, simulation.hosts[&id].disk.create_deep_copy());
    let copies = [RESTORED_NODE, LAGGING_NODE].map(copy_disk);
    simulation.start_clients();
    simulation.run_for(10_000);
    for id in [WITNESS, COLLECTOR] {
        simulation.inject_crash(id, 30_000);
    }
    for (id, disk) in copies {
        disk.renew_inodes();
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(25_000);
    assert!(simulation.select_ready_process().is_none());
    simulation.run_for(15_000);
    simulation.check_repair_count(WITNESS);
}

#[test]
fn first_start_serves_without_one_node() {
    for is_copied in [false, true] {
        let mut simulation = Simulation::new(create_outage_scenario(700));
        simulation.inject_crash(WITNESS, 20 * MINUTE_MS);
        for id in [RESTORED_NODE, LAGGING_NODE]
            .into_iter()
            .filter(|_| is_copied)
        {
            simulation.inject_moved_directory(id, 100);
        }
        simulation.run_until("node 2 is ready", RESTART_TIMEOUT_MS, |simulation| {
            simulation.hosts[&RESTORED_NODE].is_ready()
        });
    }
}

#[test]
fn restart_does_not_end_the_wait_for_a_witness() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    restore_old_copy(&mut simulation, (FileCopy, 3000, 20_000));
    simulation.run_for(5000);
    simulation.inject_crash(RESTORED_NODE, 100);
    simulation.run_for(25_000);
    finish_without_loss(simulation);
}

#[test]
fn ordinary_restarts_do_not_wait_for_a_node_that_is_down() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.inject_crash(WITNESS, 70_000);
    simulation.run_for(3000);
    simulation.inject_power_loss(RESTORED_NODE, 1000);
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    simulation.run_for(3000);
    for id in [RESTORED_NODE, LAGGING_NODE, COLLECTOR] {
        simulation.inject_crash(id, 1000);
    }
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    simulation.run_for(3000);
    finish_without_loss(simulation);
}

/// Raises the replication factor to 5 while one node is down, and then swaps it for two others.
fn grow_shard_without_node(was_replica: bool) {
    let mut simulation = start_without_readers(Scenario {
        storage_node_count: 5,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_outage_scenario(600)
    });
    simulation.run_for(3000);
    let status = simulation.fetch_status().unwrap();
    let replicas = &status.epochs[0].shards[0].replicas;
    let mut nodes = (1..=5).map(NodeId);
    let absent = nodes.find(|id| replicas.contains(id) == was_replica);
    simulation.inject_crash(absent.unwrap(), 7000);
    simulation.execute_command(AdminCommand::SetReplicationFactor(5), |_| {});
    simulation.run_for(6500);
    for &id in replicas.iter().filter(|&&id| Some(id) != absent).take(2) {
        simulation.inject_crash(id, 10 * MINUTE_MS);
    }
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
}

#[test]
fn node_that_missed_the_growth_of_its_groups_votes_with_the_new_voters() {
    grow_shard_without_node(true);
}

#[test]
fn shard_that_grew_without_its_fifth_node_tolerates_two_failures() {
    grow_shard_without_node(false);
}

/// The nodes that miss the lost history are a majority of the metadata group, so only the shard waits.
#[test]
fn old_copy_that_creates_its_reserved_identity_again_waits_for_its_witnesses() {
    [false, true]
        .into_par_iter()
        .for_each(restore_copy_with_reserved_identity);
}

fn restore_copy_with_reserved_identity(has_report_log: bool) {
    let mut simulation = start_without_readers(Scenario {
        has_report_log,
        storage_node_count: 7,
        replication_factor: Some(3),
        shard_count: 2,
        ..create_outage_scenario(90)
    });
    simulation.run_for(3000);
    let old_status = simulation.fetch_status().unwrap();
    let (metadata_nodes, restored) = (&old_status.metadata.replicas, NodeId(7));
    assert!(!metadata_nodes.contains(&restored));
    simulation.inject_crash(restored, 7000);
    let old_disk = simulation.copy_disk(restored, FileCopy);
    simulation.execute_command(AdminCommand::SetReplicationFactor(5), |_| {});
    simulation.run_for(6000);
    let status = simulation.fetch_status().unwrap();
    let mut shards = (status.epochs[0].shards.iter()).zip(&old_status.epochs[0].shards);
    let (shard, _) = shards
        .find(|(new, old)| new.replicas.contains(&restored) && !old.replicas.contains(&restored))
        .unwrap();
    let (voters, others): (Vec<NodeId>, Vec<NodeId>) =
        (metadata_nodes.iter()).partition(|id| shard.replicas.contains(id));
    let lagging_nodes = [voters[0], voters[1], others[0]];
    // They stop after serving the metadata, and before they can see the node's log grow.
    let deadline_ms = simulation.now_ms + RESTART_TIMEOUT_MS;
    while (simulation.hosts[&restored].process.as_ref())
        .is_none_or(|own| own.view.epochs.is_empty())
    {
        assert!(simulation.now_ms < deadline_ms, "node 7 reads no metadata");
        simulation.run_for(1);
    }
    for id in lagging_nodes {
        simulation.inject_crash(id, 8100);
    }
    simulation.run_for(8000);
    for id in simulation.hosts.keys().copied().collect::<Vec<_>>() {
        if id != restored && !lagging_nodes.contains(&id) {
            simulation.inject_crash(id, 25_000);
        }
    }
    simulation.replace_disk(restored, old_disk, 100);
    simulation.run_for(40_000);
    match has_report_log {
        true => finish_without_loss(simulation),
        false => finish_with_unverified_disks(simulation),
    }
}

#[test]
fn cluster_whose_directories_all_moved_serves_at_once_and_rebuilds_nothing() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(5000);
    for id in [WITNESS, RESTORED_NODE, LAGGING_NODE] {
        simulation.inject_moved_directory(id, 1000);
    }
    simulation.inject_crash(COLLECTOR, 30_000);
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    finish_without_loss(simulation);
}

/// Only an object without a position is lost, so the disk votes and the replay submits it again. The
/// log equals that of a crash before the object's commit. The vote itself is a known issue.
#[test]
fn restore_that_lacks_only_the_last_objects_loses_nothing() {
    let cases = [FileCopy, BlockSnapshot, MountedSnapshot]
        .map(|method| [0, 2500, 10_000, 20_000].map(|delay_ms| (method, delay_ms)));
    cases
        .concat()
        .into_par_iter()
        .for_each(|(method, witness_delay_ms)| {
            let run_case = || {
                let mut simulation = start_idle_cluster(60);
                simulation.scenario.profile = Profile::Overlapping;
                simulation.start_readers();
                // The first object of a stream changes the metadata, which the log would show.
                simulation.submit_report(WITNESS);
                simulation.run_for(1000);
                simulation.inject_crash(LAGGING_NODE, 7100);
                simulation.run_for(5000);
                let (restore_ms, disk) = (
                    simulation.now_ms + 2000,
                    simulation.copy_disk(RESTORED_NODE, method),
                );
                assert_eq!(simulation.submit_report(WITNESS), IntakeOutcome::Accepted);
                simulation.run_for(restore_ms - simulation.now_ms);
                for id in [WITNESS, COLLECTOR] {
                    simulation.inject_crash(id, 100 + witness_delay_ms);
                }
                simulation.replace_disk(RESTORED_NODE, disk, 100);
                simulation.start_clients();
                // An earlier witness returns before the vote, and must rebuild nothing.
                let has_voted = witness_delay_ms >= 10_000;
                (simulation.faults.damaged_nodes).extend(has_voted.then_some(WITNESS));
                simulation.run_for(witness_delay_ms + 10_000);
                if has_voted {
                    acknowledge_fork(&mut simulation, true);
                }
                finish_without_loss(simulation);
            };
            std::panic::catch_unwind(run_case).unwrap_or_else(|_| {
                panic!("method={method:?}, witness_delay_ms={witness_delay_ms}")
            });
        });
}

/// The witness returns to another branch, of which one replica is left. Without a saved position of
/// the old disk, it sees only a candidate that lacks a committed entry, and keeps its replica.
#[test]
fn epoch_is_rebuilt_if_the_old_disk_is_erased_after_its_vote() {
    erase_old_disk_after_its_vote(20_000, false);
}

/// Node 3 may still lead the other branch, and the witness then leaves its own.
#[test]
fn epoch_is_rebuilt_if_the_old_disk_is_erased_just_before_the_witness_returns() {
    erase_old_disk_after_its_vote(15_000, true);
}

fn erase_old_disk_after_its_vote(witness_delay_ms: u64, may_witness_repair: bool) {
    let mut simulation = start_idle_cluster(90);
    simulation.scenario.profile = Profile::Overlapping;
    simulation.start_readers();
    // The first object of a stream changes the metadata, which must not fork.
    simulation.submit_report(WITNESS);
    simulation.run_for(1000);
    simulation.inject_crash(LAGGING_NODE, 7100);
    simulation.run_for(5000);
    let restore_ms = simulation.now_ms + 2000;
    let disk = simulation.copy_disk(RESTORED_NODE, MountedSnapshot);
    for id in [WITNESS, COLLECTOR] {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| MINUTE_MS * u64::from(queue == JobQueue::State);
    }
    assert_eq!(simulation.submit_report(WITNESS), IntakeOutcome::Accepted);
    simulation.run_for(restore_ms - simulation.now_ms);
    (simulation.faults.damaged_nodes).extend(may_witness_repair.then_some(WITNESS));
    for id in [WITNESS, COLLECTOR] {
        simulation.inject_crash(id, witness_delay_ms);
        simulation.get_host_mut(id).get_job_delay_ms = |_| 0;
    }
    simulation.replace_disk(RESTORED_NODE, disk, 100);
    simulation.faults.may_have_forked = true;
    simulation.start_clients();
    simulation.run_for(14_900);
    simulation.inject_empty_disk(RESTORED_NODE, 100);
    simulation.run_for(40_000);
    let view = &simulation.hosts[&WITNESS].process.as_ref().unwrap().view;
    assert_eq!(view.epochs[&Epoch::new(0)].generation, 1);
    finish_without_loss(simulation);
}

#[test]
fn copy_whose_witness_returns_with_an_empty_disk_marks_its_epoch() {
    let (mut simulation, lost_ms) = start_fork(120, (FileCopy, 3000, 10_000));
    simulation.inject_empty_disk(WITNESS, 10_000);
    // The collector would remember the later state.
    simulation.inject_empty_disk(COLLECTOR, 10_000);
    simulation.run_for(20_000);
    finish_with_fork(simulation, lost_ms);
}

#[test]
fn forwarded_ping_from_before_the_start_of_a_witness_verifies_no_copy() {
    let mut simulation = start_without_log(create_outage_scenario(120));
    for link in [(RESTORED_NODE, WITNESS), (WITNESS, RESTORED_NODE)] {
        (simulation.network.blocked_until_ms).insert(link, simulation.now_ms + 11_000);
    }
    simulation.run_for(10_000);
    // It forwards the next pings after the witness has lost its disk, and before the copy starts.
    simulation.inject_pause(LAGGING_NODE, 14_000);
    simulation.run_for(1000);
    simulation.block_links(LAGGING_NODE, 12_000, [0.0, 1.0]);
    simulation.run_for(7000);
    let disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    let lost_ms = simulation.now_ms..simulation.now_ms + 3100;
    simulation.run_for(3000);
    simulation.replace_disk(RESTORED_NODE, disk, 8000);
    simulation.inject_empty_disk(WITNESS, 1000);
    simulation.inject_empty_disk(COLLECTOR, 1000);
    forget_deletions(&mut simulation);
    simulation.run_for(30_000);
    finish_with_fork(simulation, lost_ms);
}

/// Restores node 2, and separates it from its witnesses for `partition_ms`.
fn restore_behind_partition(simulation: &mut Simulation, partition_ms: u64) {
    simulation.run_for(5000);
    simulation.inject_crash(LAGGING_NODE, 15_100);
    let disk = simulation.hosts[&RESTORED_NODE].disk.create_deep_copy();
    simulation.run_for(15_000);
    simulation.replace_disk(RESTORED_NODE, disk, 100);
    let until_ms = simulation.now_ms + partition_ms;
    for witness in [WITNESS, COLLECTOR] {
        for other in [RESTORED_NODE, LAGGING_NODE] {
            let links = [(witness, other), (other, witness)];
            (simulation.network.blocked_until_ms).extend(links.map(|link| (link, until_ms)));
        }
    }
}

#[test]
fn restore_behind_a_partition_loses_nothing() {
    let mut simulation = start_simulation(create_outage_scenario(12));
    restore_behind_partition(&mut simulation, 8000);
    simulation.run_for(28_000);
    finish_without_loss(simulation);
}

/// The witnesses have closed an epoch meanwhile, and keep running.
#[test]
fn restore_behind_a_long_partition_loses_nothing_without_a_log() {
    let mut simulation = start_with_readers_without_log(create_outage_scenario(12));
    restore_behind_partition(&mut simulation, 9 * MINUTE_MS);
    simulation.run_for(9 * MINUTE_MS + 20_000);
    finish_without_loss(simulation);
}

fn run_disk_operations(simulation: &mut Simulation, operations: &[(u16, DiskOperation)]) {
    let operations = operations.iter().map(|&(id, kind)| (NodeId(id), kind));
    simulation.run_disk_operations(operations.collect(), Default::default());
    simulation.run_until("the operations end", 2 * MINUTE_MS, |simulation| {
        simulation.faults.is_idle() && simulation.are_all_ready()
    });
}

/// The copy of node 1 has seen a later state of the copy of node 3, and no running node has.
#[test]
fn copies_of_two_replaced_disks_are_rebuilt_in_turn() {
    use DiskOperation::{Copy, Erase, Restore};
    let orders = [
        [1, 2, 3],
        [1, 3, 2],
        [2, 1, 3],
        [2, 3, 1],
        [3, 1, 2],
        [3, 2, 1],
    ];
    orders.into_par_iter().for_each(|order| {
        let mut simulation = start_simulation(create_scenario(60, 2));
        let mut operations = vec![(3, Copy(FileCopy)), (1, Copy(FileCopy))];
        operations.extend(order.map(|id| (id, Erase)));
        operations.extend([(COLLECTOR.0, Erase), (3, Restore), (1, Restore)]);
        run_disk_operations(&mut simulation, &operations);
        finish_without_loss(simulation);
    });
}

/// The Raft identities of the copy were replaced, so it cannot have voted without its witness.
#[test]
fn copy_of_a_replaced_disk_is_no_fork_for_a_witness_that_was_down() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    let disk = simulation.hosts[&RESTORED_NODE].disk.create_deep_copy();
    disk.remount();
    let operations =
        [RESTORED_NODE, LAGGING_NODE, COLLECTOR].map(|id| (id.0, DiskOperation::Erase));
    run_disk_operations(&mut simulation, &operations);
    simulation.run_for(3000);
    simulation.inject_crash(WITNESS, 15_000);
    simulation.run_for(3000);
    simulation.replace_disk(RESTORED_NODE, disk, 100);
    simulation.run_for(20_000);
    finish_without_loss(simulation);
}

#[test]
fn random_sequences_of_copies_and_restores_lose_nothing() {
    (0..16).into_par_iter().for_each(|seed| {
        let run_seed = || {
            let mut simulation = start_simulation(Scenario {
                seed,
                ..create_scenario(40, 2)
            });
            simulation.inject_disk_sequence(WITNESS, 0);
            simulation.run_for(30_000);
            finish_without_loss(simulation);
        };
        std::panic::catch_unwind(run_seed).unwrap_or_else(|_| panic!("seed={seed}"));
    });
}

#[test]
fn restart_after_the_replacement_of_a_damaged_log_is_no_rollback() {
    let mut simulation = start_without_readers(create_outage_scenario(100));
    simulation.run_for(5000);
    for id in [WITNESS, LAGGING_NODE, COLLECTOR] {
        simulation.inject_pause(id, 5000);
    }
    simulation.inject_crash(RESTORED_NODE, 100);
    simulation.faults.damaged_nodes.push(RESTORED_NODE);
    let disk = &simulation.hosts[&RESTORED_NODE].disk;
    let paths = disk.list_files(Path::new(LOG_DIRECTORY)).unwrap();
    disk.flip_bit(&paths[0], 0).unwrap();
    simulation.run_for(1000);
    simulation.inject_crash(RESTORED_NODE, 100);
    simulation.run_for(RESTART_TIMEOUT_MS);
    let process = simulation.hosts[&RESTORED_NODE].process.as_ref().unwrap();
    assert_eq!(process.node.collect_gauges().repair_count, 0);
    finish_without_loss(simulation);
}

#[test]
fn log_that_is_lost_after_an_unwitnessed_start_is_no_fork() {
    remove_log_after_unwitnessed_start(false);
}

/// Only the witnesses can detect this damage.
#[test]
fn log_that_is_rolled_back_after_an_unwitnessed_start_is_no_fork() {
    remove_log_after_unwitnessed_start(true);
}

fn copy_file(source: &dyn Disk, destination: &dyn Disk, path: &Path) {
    let file = source.open_file(path).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    let file = destination.create_file(path).unwrap();
    file.write_at(0, &content).unwrap();
}

fn remove_log_after_unwitnessed_start(is_old_log_restored: bool) {
    let mut simulation = start_without_readers(create_outage_scenario(100));
    simulation.run_for(2000);
    let old_disk =
        is_old_log_restored.then(|| simulation.hosts[&RESTORED_NODE].disk.create_deep_copy());
    simulation.run_for(3000);
    simulation.inject_crash(WITNESS, 12_000);
    simulation.inject_crash(RESTORED_NODE, 100);
    simulation.run_for(10_000);
    simulation.inject_crash(LAGGING_NODE, 6000);
    simulation.inject_crash(COLLECTOR, 6000);
    let disk = simulation.hosts[&RESTORED_NODE].disk.create_deep_copy();
    let directory = Path::new(LOG_DIRECTORY);
    disk.remove_directory(directory).unwrap();
    if let Some(old_disk) = old_disk {
        disk.create_directory(directory).unwrap();
        for path in old_disk.list_files(directory).unwrap() {
            copy_file(&old_disk, &disk, &path);
        }
    }
    simulation.replace_disk(RESTORED_NODE, disk, 100);
    simulation.run_for(10_000);
    finish_without_loss(simulation);
}

/// Node 3 misses the reports after the snapshot, and then sees only another disk of node 2.
#[test]
fn ping_of_another_disk_excludes_no_witness_of_a_snapshot() {
    let mut simulation = start_without_readers(create_outage_scenario(90));
    simulation.run_for(5000);
    simulation.inject_crash(LAGGING_NODE, 3100);
    let snapshot = simulation.copy_disk(RESTORED_NODE, BlockSnapshot);
    simulation.run_for(3000);
    for id in [WITNESS, COLLECTOR] {
        simulation.inject_crash(id, 25_000);
    }
    simulation.inject_empty_disk(RESTORED_NODE, 100);
    simulation.run_for(5000);
    simulation.replace_disk(RESTORED_NODE, snapshot, 100);
    simulation.run_for(30_000);
    finish_without_loss(simulation);
}

/// Returns five storage nodes, of which node 5 has just crashed for `downtime_ms`.
fn start_without_fifth_node(replication_factor: u8, downtime_ms: u64) -> Simulation {
    let mut simulation = start_without_readers(Scenario {
        storage_node_count: 5,
        replication_factor: Some(replication_factor),
        shard_count: 5,
        ..create_outage_scenario(600)
    });
    simulation.run_for(3000);
    simulation.inject_crash(NodeId(5), downtime_ms);
    simulation
}

fn wait_for_shard_leaders(simulation: &mut Simulation) {
    simulation.run_for(RESTART_TIMEOUT_MS);
    // A request to a paused node would take longer than `RESTART_TIMEOUT_MS`.
    let running_nodes: Vec<_> = (simulation.hosts.iter())
        .filter(|(_, host)| host.process.is_some() && host.paused_until_ms <= simulation.now_ms)
        .map(|(&id, _)| id)
        .collect();
    assert!(running_nodes.len() >= 3, "no majority runs");
    simulation.run_until(
        "each shard has a leader",
        RESTART_TIMEOUT_MS,
        |simulation| {
            running_nodes.iter().all(|&id| {
                simulation.fetch_status_from(id).is_ok_and(|status| {
                    (status.epochs[0].shards.iter()).all(|shard| shard.leader.is_some())
                })
            })
        },
    );
}

/// See `journal/growth-without-a-node.md`.
#[test]
fn moved_majority_with_an_empty_reserved_voter_serves_without_the_fifth_node() {
    let mut simulation = start_without_fifth_node(3, 7500);
    simulation.execute_command(AdminCommand::SetReplicationFactor(5), |_| {});
    simulation.run_for(6500);
    simulation.inject_crash(NodeId(1), 10 * MINUTE_MS);
    for id in (2..=5).map(NodeId) {
        simulation.inject_moved_directory(id, 1000);
    }
    wait_for_shard_leaders(&mut simulation);
}

/// See `journal/shrinking-after-a-failure.md`.
#[test]
fn shard_that_shrinks_just_after_a_second_failure_keeps_its_majority() {
    // The leader resets the activity of its followers periodically, so the phase matters.
    for delay_ms in (6000..7000).step_by(200) {
        let mut simulation = start_without_fifth_node(5, 10 * MINUTE_MS);
        simulation.run_for(delay_ms);
        simulation.inject_pause(NodeId(4), 10 * MINUTE_MS);
        simulation.execute_command(AdminCommand::SetReplicationFactor(3), |_| {});
        wait_for_shard_leaders(&mut simulation);
    }
}

/// Shard 4 is assigned to the nodes 5, 1 and 3. See `journal/shrinking-after-a-failure.md`.
#[test]
fn shard_that_is_assigned_to_two_failed_nodes_keeps_its_majority() {
    for delay_ms in (3000..4000).step_by(200) {
        let mut simulation = start_without_fifth_node(5, 10 * MINUTE_MS);
        simulation.run_for(delay_ms);
        simulation.execute_command(AdminCommand::SetReplicationFactor(3), |_| {});
        simulation.inject_pause(NodeId(3), 10 * MINUTE_MS);
        wait_for_shard_leaders(&mut simulation);
    }
}

#[test]
fn former_holder_becomes_ready_while_an_assigned_node_is_down() {
    let mut simulation = start_without_fifth_node(5, 10 * MINUTE_MS);
    simulation.execute_command(AdminCommand::SetReplicationFactor(3), |_| {});
    simulation.run_for(3000);
    for id in (1..=4).map(NodeId) {
        simulation.inject_crash(id, 100);
        simulation.run_for(200);
        simulation.run_until("the restarted node is ready", 10_000, |simulation| {
            let process = simulation.hosts[&id].process.as_ref();
            process.is_some_and(|process| process.view.is_ready)
        });
    }
}

/// See `journal/witness-that-is-no-voter.md`.
#[test]
fn moved_node_takes_no_replaced_voter_for_a_lost_witness() {
    let mut simulation = start_without_readers(Scenario {
        storage_node_count: 4,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_outage_scenario(600)
    });
    simulation.run_for(3000);
    simulation.inject_moved_directory(NodeId(3), 9000);
    simulation.execute_command(AdminCommand::RemoveNode(NodeId(2)), |_| {});
    simulation.run_for(5000);
    // Without the new voter, the groups have no leader when node 3 starts.
    simulation.inject_crash(NodeId(4), 10_000);
    simulation.run_for(20_000);
    let health = simulation.fetch_status().unwrap().health;
    assert!(
        health.find_cause(CauseCode::OldDiskVoted).is_none(),
        "an intact disk raises old_disk_voted"
    );
}

fn discard_replica_of_witness(simulation: &mut Simulation, timeout_ms: u64) {
    simulation.inject_crash(WITNESS, 100);
    simulation.faults.damaged_nodes.push(WITNESS);
    let directory = Path::new("epochs/0/0000000000000000/shard-0-0001000000000000");
    for _ in 0..100 {
        let disk = &simulation.hosts[&WITNESS].disk;
        disk.flip_random_bit(directory).unwrap();
    }
    simulation.run_until(
        "the witness discards its replica",
        timeout_ms,
        |simulation| {
            let process = simulation.hosts[&WITNESS].process.as_ref();
            process.is_some_and(|process| process.node.collect_gauges().repair_count > 0)
        },
    );
}

/// Damages the witness's replica of a shard, and restarts node 2 with `restart_node` before the
/// rebuild. Checks that every acknowledged report counts, and then that no epoch is marked.
fn restart_beside_damaged_replica(restart_node: fn(&mut Simulation, NodeId, u64)) {
    let mut simulation = start_simulation(Scenario {
        shard_count: 1,
        ..create_outage_scenario(60)
    });
    simulation.run_for(20_000);
    restart_node(&mut simulation, RESTORED_NODE, 5000);
    discard_replica_of_witness(&mut simulation, 4000);
    simulation.run_for(20_000);
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.summary.row_count > 0);
    let status = simulation.fetch_status().unwrap();
    assert!(
        status.health.find_cause(CauseCode::OldDiskVoted).is_none(),
        "an intact disk raises old_disk_voted"
    );
    assert!(status.epochs.iter().all(|epoch| !epoch.is_incomplete));
}

#[test]
fn restart_during_the_rebuild_of_a_witness_marks_no_epoch() {
    restart_beside_damaged_replica(Simulation::inject_crash);
}

/// See `journal/move-during-a-rebuild.md`.
#[test]
fn move_during_the_rebuild_of_a_witness_marks_no_epoch() {
    restart_beside_damaged_replica(Simulation::inject_moved_directory);
}

/// The witness has an empty disk, and hears node 2 before its rebuild can finish.
#[test]
fn move_during_the_rebuild_of_an_empty_disk_marks_no_epoch() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(20_000);
    simulation.inject_empty_disk(WITNESS, 100);
    simulation.inject_pause(LAGGING_NODE, 5000);
    simulation.run_for(3000);
    simulation.inject_moved_directory(RESTORED_NODE, 5000);
    simulation.run_for(20_000);
    finish_without_loss(simulation);
}

#[test]
fn move_while_the_witness_loses_its_log_marks_no_epoch() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(20_000);
    simulation.inject_moved_directory(RESTORED_NODE, 5000);
    simulation.run_for(2000);
    simulation.inject_empty_disk(WITNESS, 100);
    simulation.run_for(20_000);
    finish_without_loss(simulation);
}

/// Without a log, the remaining disks show the same history as in the previous test. But node 2 has run again behind
/// a partition, and acknowledged reports with the witness.
#[test]
fn old_copy_that_looks_like_a_move_marks_its_epoch() {
    let mut simulation = start_without_log(create_outage_scenario(60));
    simulation.run_for(20_000);
    simulation.inject_crash(RESTORED_NODE, 2100);
    let old_disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    simulation.run_for(2000);
    for id in [LAGGING_NODE, COLLECTOR] {
        simulation.block_links(id, 10_100, [1.0, 1.0]);
    }
    let lost_ms = simulation.now_ms..simulation.now_ms + 10_100;
    simulation.run_for(10_000);
    simulation.inject_empty_disk(WITNESS, 100);
    simulation.replace_disk(RESTORED_NODE, old_disk, 3000);
    simulation.run_for(20_000);
    finish_with_fork(simulation, lost_ms);
}

#[test]
fn move_beside_an_empty_disk_marks_no_epoch_that_has_not_started() {
    let mut simulation = start_with_readers_without_log(create_outage_scenario(60));
    simulation.run_for(35_000);
    simulation.inject_moved_directory(RESTORED_NODE, 5000);
    simulation.inject_empty_disk(WITNESS, 2000);
    simulation.run_for(40_000);
    assert!(!simulation.is_incomplete(Epoch::new(1)));
}

#[test]
fn move_with_a_clock_ahead_beside_an_empty_disk_marks_no_epoch() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(5000);
    simulation.get_host_mut(RESTORED_NODE).clock_offset_ms = 10 * MINUTE_MS as i64;
    simulation.inject_moved_directory(RESTORED_NODE, 5000);
    simulation.inject_empty_disk(WITNESS, 2000);
    simulation.run_for(30_000);
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.health.find_cause(CauseCode::OldDiskVoted), None);
    assert!(status.epochs.iter().all(|epoch| !epoch.is_incomplete));
}

/// All nodes restart, and the copy of node 2 lacks the current epoch.
fn restore_copy_without_the_current_epoch() -> Simulation {
    let mut simulation = start_without_log(create_outage_scenario(60));
    simulation.run_for(2000);
    let old_disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    let duration_ms =
        simulation.scenario.schedule.start_ms(Epoch::new(2)) + 5000 - simulation.now_ms;
    simulation.inject_crash(LAGGING_NODE, duration_ms + 100);
    simulation.run_for(duration_ms);
    simulation.inject_empty_disk(WITNESS, 100);
    simulation.inject_empty_disk(COLLECTOR, 2000);
    simulation.replace_disk(RESTORED_NODE, old_disk, 100);
    forget_deletions(&mut simulation);
    simulation
}

/// The clocks of all nodes are before the current epoch.
fn check_mark_of_a_missing_epoch(service_outage_ms: u64) {
    let mut simulation = restore_copy_without_the_current_epoch();
    for (is_down, offset_ms, duration_ms) in [
        (true, -40_000, service_outage_ms),
        (false, -40_000, 15_000),
        (false, 0, 15_000),
    ] {
        for replica in &mut simulation.randomness.replicas {
            replica.is_down = is_down;
        }
        simulation.set_clock_offsets(offset_ms);
        simulation.run_for(duration_ms);
    }
    assert!(simulation.is_incomplete(Epoch::new(2)));
}

#[test]
fn old_copy_that_is_examined_before_its_first_message_marks_an_epoch_that_it_lacks() {
    check_mark_of_a_missing_epoch(0);
}

#[test]
fn old_copy_waits_for_the_first_time_of_the_randomness_service() {
    check_mark_of_a_missing_epoch(5000);
}

#[test]
fn old_copy_marks_an_epoch_that_it_lacks_if_only_its_own_clock_is_correct() {
    let mut simulation = restore_copy_without_the_current_epoch();
    for offset_ms in [-40_000, 0] {
        for replica in &mut simulation.randomness.replicas {
            replica.clock_offset_ms = offset_ms;
        }
        simulation.set_clock_offsets(offset_ms);
        simulation.get_host_mut(RESTORED_NODE).clock_offset_ms = 0;
        simulation.run_for(15_000);
    }
    assert!(simulation.is_incomplete(Epoch::new(2)));
}

/// Node 2 returns from before the rollover while the clocks of all nodes are before it too.
fn restore_with_clocks_behind(
    start_cluster: fn(Scenario) -> Simulation,
    service_offset_ms: i64,
) -> Simulation {
    let mut simulation = start_cluster(create_outage_scenario(60));
    let rollover_ms = simulation.scenario.schedule.start_ms(Epoch::new(1));
    simulation.run_for(rollover_ms - 1000 - simulation.now_ms);
    let old_disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    for id in [LAGGING_NODE, COLLECTOR] {
        simulation.inject_crash(id, 7000);
    }
    simulation.run_for(6000);
    let mut reports = simulation.model.reports.iter();
    assert!(
        reports.any(|each| each.report.epoch == Epoch::new(1) && each.acknowledged_ms.is_some())
    );

    simulation.inject_empty_disk(WITNESS, 100);
    simulation.replace_disk(RESTORED_NODE, old_disk, 3000);
    for replica in &mut simulation.randomness.replicas {
        replica.clock_offset_ms = service_offset_ms;
    }
    for (offset_ms, duration_ms) in [(-40_000, 15_000), (0, 15_000)] {
        simulation.set_clock_offsets(offset_ms);
        simulation.run_for(duration_ms);
    }
    simulation
}

#[test]
fn old_copy_marks_a_started_epoch_although_the_clocks_of_all_nodes_are_behind() {
    assert!(restore_with_clocks_behind(start_without_log, 0).is_incomplete(Epoch::new(1)));
}

#[test]
fn old_copy_loses_nothing_although_the_clocks_of_all_servers_are_behind() {
    finish_without_loss(restore_with_clocks_behind(start_without_readers, -40_000));
}

#[test]
#[should_panic(expected = "P1: acknowledged reports are lost without a mark")]
fn known_issue_clocks_behind_on_all_servers_hide_an_old_copy() {
    let mut simulation = restore_with_clocks_behind(start_without_log, -40_000);
    assert!(
        simulation.is_incomplete(Epoch::new(1)),
        "P1: acknowledged reports are lost without a mark"
    );
}

/// The witness has saved no later log position of node 2, and discards the log that has the later reports.
/// Returns when the lost history ran.
fn restore_beside_discarded_replica(has_report_log: bool) -> (Simulation, Range<u64>) {
    let mut simulation = start_without_readers(Scenario {
        has_report_log,
        shard_count: 1,
        ..create_outage_scenario(60)
    });
    simulation.run_for(20_000);
    for id in [LAGGING_NODE, COLLECTOR] {
        simulation.inject_crash(id, 3100);
    }
    let old_disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    let witness_disk = simulation.hosts[&WITNESS].disk.create_deep_copy();
    let lost_ms = simulation.now_ms..simulation.now_ms + 3100;
    simulation.run_for(3000);
    simulation.replace_disk(RESTORED_NODE, old_disk, 10_000);
    let disk = &simulation.hosts[&WITNESS].disk;
    copy_file(&witness_disk, disk, Path::new("node-state"));
    // The witness has restarted together with node 3, so both wait for node 2.
    discard_replica_of_witness(&mut simulation, 10_000 + 4000);
    simulation.run_for(20_000);
    (simulation, lost_ms)
}

#[test]
fn old_copy_beside_a_discarded_replica_loses_nothing() {
    let (simulation, _) = restore_beside_discarded_replica(true);
    finish_without_loss(simulation);
}

#[test]
fn old_copy_beside_a_discarded_replica_marks_its_epoch_without_a_log() {
    let (simulation, lost_ms) = restore_beside_discarded_replica(false);
    finish_with_fork(simulation, lost_ms);
}
