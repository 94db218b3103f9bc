//! Restarted nodes that nothing can verify. No timeout ends their wait, and `recover` does.

use asterism_cluster_api::{AdminCommand, AdminError, CauseCode, EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use rayon::prelude::*;

use super::report_log::start_idle_cluster;
use super::rollbacks::{
    RESTART_TIMEOUT_MS, create_outage_scenario, finish_with_unverified_disks, finish_without_loss,
    restore_old_copy, start_without_log, start_without_readers, wait_for_acknowledgement,
};
use crate::faults::Restore;
use crate::faults::RestoreMethod::{self, BlockSnapshot, FileCopy, MountedSnapshot};
use crate::faults::recovery::create_recover_command;
use crate::simulation::{Simulation, StoreOutage};
use crate::{Scenario, start_simulation};

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const COLLECTOR: NodeId = NodeId(4);
const EPOCH: Epoch = Epoch::new(0);
/// Exceeds the 10 minutes of P3.
const WAIT_MS: u64 = 660_000;

/// Returns the reports that shard 0 has accepted and the epoch's mark, unless `id` refuses the read.
fn read_accepted_count(simulation: &mut Simulation, id: NodeId) -> Option<(u64, bool)> {
    let process = simulation.hosts[&id].process.as_ref()?.id;
    let result = simulation.wait_for_reply(|simulation, reply| {
        let (target, query) = ((EPOCH, ShardId(0)), ShardQuery::Counters);
        simulation.read_shard(process, target, query, |_, result| reply(result))
    });
    let Ok(ShardResponse::Counters(counters)) = result? else {
        return None;
    };
    let view = &simulation.hosts[&id].process.as_ref()?.view;
    Some((counters.accepted, view.epochs[&EPOCH].is_incomplete))
}

fn wait_for_first_read(simulation: &mut Simulation, id: NodeId) -> (u64, bool) {
    let deadline_ms = simulation.now_ms + 2 * RESTART_TIMEOUT_MS;
    loop {
        if let Some(result) = read_accepted_count(simulation, id) {
            return result;
        }
        assert!(simulation.now_ms < deadline_ms, "node {id} serves no read");
        simulation.run_for(10);
    }
}

/// Ends the load 5 s after the copies, and returns all nodes to them. Returns the count before that.
fn restore_all_nodes(simulation: &mut Simulation, method: RestoreMethod) -> u64 {
    simulation.run_for(5000);
    let copy_disk = |&id| (id, simulation.copy_disk(id, method));
    let old_disks = Vec::from_iter(simulation.hosts.keys().map(copy_disk));
    simulation.run_for(5000);
    simulation.stop_faults();
    let (accepted_count, _) = read_accepted_count(simulation, WITNESS).unwrap();
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.workload.revealed_keys.clear();
    accepted_count
}

/// Checks that node `id` serves nothing, and names the remedy.
fn assert_node_waits(simulation: &mut Simulation, id: NodeId) {
    assert_eq!(read_accepted_count(simulation, id), None);
    let health = (simulation.fetch_status_from(id)).map_or_else(|own| own, |own| own.health);
    let cause = health.find_cause(CauseCode::WitnessMissing);
    assert!(
        cause.is_some_and(|cause| cause.remedy.contains("asterism recover")),
        "{health:?}"
    );
}

/// Removes the hosts of the nodes that are down, and declares them lost.
fn recover_without_witnesses(simulation: &mut Simulation, id: NodeId) {
    let outcome = simulation.send_command(id, create_recover_command(Vec::new()));
    assert!(
        matches!(&outcome, Some(Err(AdminError::Rejected(reason))) if reason.contains("--lost-node")),
        "{outcome:?}"
    );
    let lost_hosts = (simulation.hosts).extract_if(.., |_, host| host.process.is_none());
    let lost_nodes = Vec::from_iter(lost_hosts.map(|(id, _)| id));
    simulation.run_recovery(id, &lost_nodes);
}

#[test]
fn old_copies_of_all_nodes_serve_nothing_until_the_store_returns() {
    let mut simulation = start_without_readers(create_outage_scenario(900));
    let earlier_count = restore_all_nodes(&mut simulation, FileCopy);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(WAIT_MS);
    assert_node_waits(&mut simulation, RESTORED_NODE);
    simulation.store.outage = None;
    let (count, is_marked) = wait_for_first_read(&mut simulation, RESTORED_NODE);
    assert!(count >= earlier_count && !is_marked, "count={count}");
}

/// The nodes have read the metadata, and the store fails before the check of the shards.
#[test]
fn reads_wait_for_a_check_of_the_shards_however_long_the_store_is_down() {
    let mut simulation = start_without_readers(create_outage_scenario(900));
    let earlier_count = restore_all_nodes(&mut simulation, FileCopy);
    while (simulation.hosts[&RESTORED_NODE].process.as_ref())
        .is_none_or(|own| own.view.epochs.is_empty())
    {
        simulation.run_for(1);
    }
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(WAIT_MS);
    assert_eq!(read_accepted_count(&mut simulation, RESTORED_NODE), None);
    simulation.store.outage = None;
    let (count, is_marked) = wait_for_first_read(&mut simulation, RESTORED_NODE);
    assert!(count >= earlier_count && !is_marked, "count={count}");
}

/// One shard lacks the commit of a report, whose counts the others lack too.
#[test]
fn no_shard_serves_a_read_while_another_lacks_a_logged_commit() {
    (0..4).into_par_iter().for_each(|step| {
        let mut simulation = start_idle_cluster(60);
        // The first object of a stream changes the metadata, which would show the rollback.
        simulation.submit_report(WITNESS);
        simulation.run_for(3000);
        let copy_disk = |&id| (id, simulation.copy_disk(id, FileCopy));
        let old_disks = Vec::from_iter(simulation.hosts.keys().map(copy_disk));
        for _ in 0..2 {
            simulation.submit_report(WITNESS);
        }
        for (id, disk) in old_disks {
            simulation.replace_disk(id, disk, 100 + 50 * step * u64::from(id.0));
        }
        simulation.run_for(1000);
        let process = simulation.hosts[&COLLECTOR].process.as_ref().unwrap().id;
        let deadline_ms = simulation.now_ms + 2 * RESTART_TIMEOUT_MS;
        while !is_rebuilt(&simulation) {
            assert!(simulation.now_ms < deadline_ms, "the epoch is not rebuilt");
            for shard in (0..3).map(ShardId) {
                let query = ShardQuery::Counters;
                simulation.read_shard(process, (EPOCH, shard), query, |simulation, result| {
                    assert!(
                        result.is_err() || is_rebuilt(simulation),
                        "an old shard is read"
                    );
                });
            }
            simulation.run_for(20);
        }
    });
}

fn is_rebuilt(simulation: &Simulation) -> bool {
    let processes = (simulation.hosts.values()).filter_map(|host| host.process.as_ref());
    let mut records = processes.filter_map(|process| process.view.epochs.get(&EPOCH));
    records.any(|record| record.generation > 0)
}

#[test]
fn recovery_marks_the_epoch_of_restarted_nodes_whose_store_is_lost() {
    let mut simulation = start_without_readers(create_outage_scenario(60));
    restore_all_nodes(&mut simulation, MountedSnapshot);
    simulation.store.memory.objects.clear();
    simulation.run_for(20_000);
    assert_node_waits(&mut simulation, RESTORED_NODE);
    simulation.run_recovery(RESTORED_NODE, &[]);
    let (count, is_marked) = wait_for_first_read(&mut simulation, RESTORED_NODE);
    assert!(count > 0 && is_marked, "count={count}");
    simulation.wait_for_status("epoch 0 is closed", 90_000, |status| {
        status.epochs[0].state == EpochState::Closed && status.epochs[0].is_incomplete
    });
}

/// The copies lack the key of the current epoch. Without `is_logged`, they are from before the log.
#[test]
fn old_copies_create_no_key_while_the_store_is_down() {
    [false, true].into_par_iter().for_each(|is_logged| {
        let mut simulation = start_without_readers(Scenario {
            has_report_log: is_logged,
            ..create_outage_scenario(20)
        });
        simulation.run_for(2000);
        let copy_disk = |&id| (id, simulation.copy_disk(id, FileCopy));
        let old_disks = Vec::from_iter(simulation.hosts.keys().map(copy_disk));
        simulation.scenario.has_report_log = true;
        simulation.restart_nodes();
        let epoch = Epoch::new(3);
        let restore_ms = simulation.scenario.schedule.start_ms(epoch) + 3000;
        simulation.run_for(restore_ms - simulation.now_ms);
        simulation.store.outage = Some(StoreOutage::Refused);
        for (id, disk) in old_disks {
            simulation.replace_disk(id, disk, 100);
        }
        simulation.run_for(15_000);
        assert!(simulation.select_ready_process().is_none());
        simulation.store.outage = None;
        simulation.run_for(3000);
        simulation.run_recovery(WITNESS, &[]);
        simulation.stop_faults();
        simulation.wait_for_status("the epoch is closed", 60_000, |status| {
            (status.epochs.iter()).any(|own| own.epoch == epoch && own.state == EpochState::Closed)
        });
        let process = simulation.select_ready_process().unwrap();
        let (counters, _) = simulation.read_results(process, epoch);
        let (acknowledged_count, _) =
            (simulation.model).compute_rows(epoch, |tracked| tracked.acknowledged_ms.is_some());
        assert!(acknowledged_count > 0 && counters.accepted >= acknowledged_count);
        assert!(!simulation.is_incomplete(epoch), "is_logged={is_logged}");
    });
}

/// Any of them may be elected before it has read the metadata.
#[test]
fn restart_of_one_node_during_an_outage_stops_no_read() {
    (0..6).into_par_iter().for_each(|seed| {
        let mut simulation = start_simulation(Scenario {
            seed,
            ..create_outage_scenario(600)
        });
        simulation.run_for(5000);
        simulation.store.outage = Some(StoreOutage::Refused);
        simulation.inject_crash(NodeId(3), WAIT_MS);
        for id in [WITNESS, RESTORED_NODE, WITNESS] {
            simulation.run_for(8000);
            simulation.inject_crash(id, 100);
            simulation.run_for(200);
            let view = &simulation.hosts[&COLLECTOR].process.as_ref().unwrap().view;
            let epoch = *view.epochs.keys().next().unwrap();
            simulation.run_until("the node is ready", RESTART_TIMEOUT_MS, |simulation| {
                simulation.hosts[&id].is_ready()
            });
            let view = &simulation.hosts[&id].process.as_ref().unwrap().view;
            assert!(!view.epochs[&epoch].is_replaying, "seed={seed}");
        }
    });
}

#[test]
fn old_copies_of_all_nodes_without_a_log_are_marked_before_the_first_read() {
    let cases =
        [1, 3].map(|count| [FileCopy, BlockSnapshot, MountedSnapshot].map(|own| (count, own)));
    (cases.concat().into_par_iter()).for_each(|(storage_node_count, method)| {
        let mut simulation = start_without_log(Scenario {
            storage_node_count,
            ..create_outage_scenario(600)
        });
        let earlier_count = restore_all_nodes(&mut simulation, method);
        let (count, is_marked) = wait_for_first_read(&mut simulation, WITNESS);
        assert!(count < earlier_count && is_marked, "{method:?}");
    });
}

fn stop_nodes_in_order(simulation: &mut Simulation) {
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        let host = &simulation.hosts[&id];
        host.process.as_ref().unwrap().node.record_stop(&host.disk);
        simulation.inject_crash(id, 100);
    }
}

/// The first restart adds the log, which does not cover the open epoch. The copies are from an
/// orderly stop, from a running node, or absent.
#[test]
fn orderly_restart_beside_a_log_marks_an_epoch_without_one_only_after_a_rollback() {
    let cases = [1, 3].map(|count| [None, Some(false), Some(true)].map(|own| (count, own)));
    (cases.concat().into_par_iter()).for_each(|(storage_node_count, is_copy_running)| {
        let mut simulation = start_without_log(Scenario {
            storage_node_count,
            ..create_outage_scenario(600)
        });
        simulation.run_for(5000);
        simulation.scenario.has_report_log = true;
        let mut old_disks = Vec::new();
        for is_running in [false, true] {
            if !is_running {
                stop_nodes_in_order(&mut simulation);
            }
            if is_copy_running == Some(is_running) {
                let copy_disk = |&id| (id, simulation.copy_disk(id, MountedSnapshot));
                old_disks.extend(simulation.hosts.keys().map(copy_disk));
            }
            wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
            simulation.run_for(3000);
        }
        assert!(!simulation.is_incomplete(EPOCH));
        stop_nodes_in_order(&mut simulation);
        for (id, disk) in old_disks {
            simulation.replace_disk(id, disk, 100);
        }
        simulation.workload.revealed_keys.clear();
        let (_, is_marked) = wait_for_first_read(&mut simulation, WITNESS);
        assert_eq!(is_marked, is_copy_running.is_some(), "{is_copy_running:?}");
    });
}

/// Returns all nodes to copies of an orderly stop in an epoch without a log, and starts them beside
/// an empty store. With `has_report_log`, the runs before and after the copies had a log.
fn restore_stopped_nodes_without_the_store(has_report_log: bool) -> Simulation {
    let mut simulation = start_without_log(create_outage_scenario(600));
    simulation.run_for(5000);
    simulation.scenario.has_report_log = has_report_log;
    if has_report_log {
        stop_nodes_in_order(&mut simulation);
        simulation.run_for(RESTART_TIMEOUT_MS);
    }
    stop_nodes_in_order(&mut simulation);
    let copy_disk = |&id| (id, simulation.copy_disk(id, FileCopy));
    let old_disks = Vec::from_iter(simulation.hosts.keys().map(copy_disk));
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(50);
    simulation.scenario.has_report_log = true;
    simulation.store.memory.objects.clear();
    simulation.workload.revealed_keys.clear();
    simulation
}

#[test]
fn recovery_with_an_empty_store_trusts_no_orderly_stop() {
    let mut simulation = restore_stopped_nodes_without_the_store(true);
    simulation.run_for(20_000);
    simulation.run_recovery(WITNESS, &[]);
    assert!(wait_for_first_read(&mut simulation, WITNESS).1);
}

/// The disks and the store equal those of the restart that adds the log.
#[test]
#[should_panic(expected = "P1: acknowledged reports are lost without a mark")]
fn known_issue_copies_of_an_orderly_stop_beside_a_new_log_are_not_marked() {
    let mut simulation = restore_stopped_nodes_without_the_store(false);
    let (_, is_marked) = wait_for_first_read(&mut simulation, WITNESS);
    assert!(
        is_marked,
        "P1: acknowledged reports are lost without a mark"
    );
}

#[test]
fn joint_restart_with_a_first_log_that_never_answers_waits_until_its_section_is_removed() {
    let mut simulation = start_without_log(create_outage_scenario(600));
    simulation.run_for(5000);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.scenario.has_report_log = true;
    stop_nodes_in_order(&mut simulation);
    simulation.run_for(45_000);
    assert_node_waits(&mut simulation, WITNESS);
    simulation.scenario.has_report_log = false;
    simulation.restart_nodes();
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
}

#[test]
fn restarts_of_one_node_at_a_time_mark_no_epoch_without_a_log() {
    let mut simulation = start_without_log(create_outage_scenario(60));
    simulation.start_readers();
    for id in (1..=4).chain(1..=4).map(NodeId) {
        simulation.inject_power_loss(id, 100);
        simulation.run_for(200);
        simulation.run_until("every node is ready", RESTART_TIMEOUT_MS, |simulation| {
            simulation.are_all_ready()
        });
    }
    finish_without_loss(simulation);
}

#[test]
fn majority_without_a_log_waits_for_its_witness_after_a_power_loss() {
    let mut simulation = start_without_log(create_outage_scenario(700));
    simulation.start_readers();
    simulation.run_for(5000);
    simulation.inject_power_loss(WITNESS, WAIT_MS + 20_000);
    for id in (2..=4).map(NodeId) {
        simulation.inject_power_loss(id, 1000);
    }
    simulation.run_for(WAIT_MS);
    assert_node_waits(&mut simulation, RESTORED_NODE);
    wait_for_acknowledgement(&mut simulation, 20_000 + RESTART_TIMEOUT_MS);
    finish_with_unverified_disks(simulation);
}

#[test]
fn recovery_ends_the_wait_for_a_witness_and_marks_only_an_epoch_without_a_log() {
    let cases = [false, true].map(|has_log| [FileCopy, MountedSnapshot].map(|own| (has_log, own)));
    (cases.concat().into_par_iter()).for_each(|(has_report_log, method)| {
        let mut simulation = start_without_readers(Scenario {
            has_report_log,
            ..create_outage_scenario(90)
        });
        restore_old_copy(&mut simulation, (method, 3000, WAIT_MS));
        simulation.run_for(20_000);
        assert_node_waits(&mut simulation, RESTORED_NODE);
        recover_without_witnesses(&mut simulation, RESTORED_NODE);
        let (_, is_marked) = wait_for_first_read(&mut simulation, RESTORED_NODE);
        assert_eq!(is_marked, !has_report_log, "{method:?}");
        wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
        simulation.stop_faults();
        check_closed_epoch(simulation);
    });
}

/// Checks that epoch 0 closes with every acknowledged report, or without a log with a mark.
fn check_closed_epoch(mut simulation: Simulation) {
    simulation.wait_for_status("epoch 0 is closed", 120_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    let process = simulation.select_ready_process().unwrap();
    let (counters, _) = simulation.read_results(process, EPOCH);
    let (acknowledged_count, _) =
        (simulation.model).compute_rows(EPOCH, |tracked| tracked.acknowledged_ms.is_some());
    let has_report_log = simulation.scenario.has_report_log;
    assert_eq!(simulation.is_incomplete(EPOCH), !has_report_log);
    assert_eq!(counters.accepted >= acknowledged_count, has_report_log);
}

/// The metadata group has five voters, and needs neither the old disk nor its witness.
#[test]
fn recovery_ends_the_wait_of_a_shard_beside_a_metadata_group_with_a_leader() {
    [false, true].into_par_iter().for_each(|has_report_log| {
        let mut simulation = start_without_readers(Scenario {
            has_report_log,
            storage_node_count: 7,
            replication_factor: Some(3),
            shard_count: 1,
            ..create_outage_scenario(90)
        });
        simulation.run_for(5000);
        let status = simulation.fetch_status().unwrap();
        let &[restored, lagging, witness] = &status.epochs[0].shards[0].replicas[..] else {
            panic!("the shard has three replicas");
        };
        simulation.inject_crash(lagging, 6100);
        let old_disk = simulation.copy_disk(restored, FileCopy);
        // The other nodes must not see the later state of the disk.
        let others = (1..=8)
            .map(NodeId)
            .filter(|id| ![restored, witness].contains(id));
        for link in others.map(|id| (restored, id)) {
            (simulation.network.blocked_until_ms).insert(link, simulation.now_ms + 6000);
        }
        simulation.run_for(6000);
        simulation.inject_crash(witness, WAIT_MS);
        simulation.replace_disk(restored, old_disk, 100);
        simulation.run_for(20_000);
        assert_eq!(read_accepted_count(&mut simulation, restored), None);
        recover_without_witnesses(&mut simulation, restored);
        simulation.stop_faults();
        check_closed_epoch(simulation);
    });
}

#[test]
fn recovery_marks_the_epochs_without_a_log_that_a_copy_has_missed() {
    let mut scenario = create_outage_scenario(10);
    scenario.schedule.grace_period_s = 25;
    let mut simulation = start_without_log(scenario);
    simulation.run_for(5000);
    simulation.inject_restore(Restore {
        node: RESTORED_NODE,
        method: FileCopy,
        lagging_nodes: vec![NodeId(3)],
        age_ms: 27_000,
        witness_delay_ms: WAIT_MS,
    });
    // They close without result files.
    (simulation.model.closed_epochs).extend((0..60).map(Epoch::new));
    simulation.run_for(40_000);
    recover_without_witnesses(&mut simulation, RESTORED_NODE);
    simulation.run_for(20_000);
    let epochs = simulation.fetch_status().unwrap().epochs;
    let missed = epochs.iter().filter(|entry| entry.epoch <= Epoch::new(3));
    let marks = Vec::from_iter(missed.map(|entry| entry.is_incomplete));
    assert_eq!(marks, [true; 4]);
}

#[test]
fn forced_close_gives_up_nothing_that_a_missing_witness_may_have() {
    let mut simulation = start_without_log(create_outage_scenario(20));
    restore_old_copy(&mut simulation, (FileCopy, 3000, WAIT_MS));
    simulation.run_for(30_000);
    let outcome = simulation.send_command(RESTORED_NODE, AdminCommand::ForceClose(EPOCH));
    assert!(
        matches!(&outcome, Some(Err(AdminError::Rejected(reason))) if reason.contains("asterism recover")),
        "{outcome:?}"
    );
}
