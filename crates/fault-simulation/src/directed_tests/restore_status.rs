//! What reads and the status say after a restore, in a cluster with a report log.

use asterism_cluster::{Event, JobQueue, LogId, RaftGroupId, Tuning};
use asterism_cluster_api::{Deletion, EpochState, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardResponse};
use asterism_storage::MemoryDisk;
use rayon::prelude::*;

use super::create_scenario;
use super::report_log::start_idle_cluster;
use super::rollbacks::{
    RESTART_TIMEOUT_MS, create_outage_scenario, finish_without_loss, start_without_readers,
};
use crate::faults::Restore;
use crate::faults::RestoreMethod::{self, FileCopy, MountedSnapshot};
use crate::faults::recovery::create_recover_command;
use crate::readers::{create_rows_query, decode_rows};
use crate::simulation::{ProcessId, Simulation, StoreOutage};
use crate::{Scenario, start_simulation};

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const EPOCH: Epoch = Epoch::new(0);

/// Returns the sum of the published report counts of shard 0, or `None` if the read fails.
fn read_report_count(simulation: &mut Simulation, process: ProcessId) -> Option<u64> {
    let response = simulation.wait_for_reply(|simulation, reply| {
        let event = Event::ReadShard {
            epoch: EPOCH,
            shard: ShardId(0),
            query: create_rows_query(),
            reply,
        };
        simulation.schedule_input(process, 0, event)
    });
    let Some(Ok(ShardResponse::Rows(page))) = response else {
        return None;
    };
    Some(
        decode_rows(&page)
            .values()
            .map(|counts| counts.reports)
            .sum(),
    )
}

type Disks = [(NodeId, MemoryDisk); 4];

fn copy_all_disks(simulation: &Simulation, method: RestoreMethod) -> Disks {
    NODES.map(|id| (id, simulation.copy_disk(id, method)))
}

fn restore_all_disks(simulation: &mut Simulation, disks: Disks) {
    for (id, disk) in disks {
        simulation.replace_disk(id, disk, 100);
    }
    // All collectors share one cache here, which would outlive their restart.
    simulation.run_for(100);
    simulation.workload.revealed_keys.clear();
}

fn start_outage(simulation: &mut Simulation) {
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(8000);
}

/// Checks that no node answers with less than `earlier_count`, and that every epoch ends exact.
fn assert_nothing_is_lost(mut simulation: Simulation, earlier_count: u64) {
    let mut read_count = 0;
    for _ in 0..400 {
        simulation.run_for(50);
        if let Some(process) = simulation.select_ready_process()
            && let Some(count) = read_report_count(&mut simulation, process)
        {
            read_count += 1;
            assert!(
                count >= earlier_count,
                "a count has fallen from {earlier_count} to {count}"
            );
        }
    }
    assert!(read_count > 0);
    finish_without_loss(simulation);
}

fn wait_for_close(simulation: &mut Simulation) {
    simulation.wait_for_status("epoch 0 is closed", 60_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
}

/// Restores all nodes at the end of an outage of the store, from copies that are taken before the
/// outage or during it. No randomness replica is needed for that.
#[test]
fn copies_from_before_or_within_an_outage_show_no_lower_count_and_no_mark() {
    let cases = [
        (FileCopy, false),
        (FileCopy, true),
        (MountedSnapshot, false),
        (MountedSnapshot, true),
    ];
    cases
        .into_par_iter()
        .for_each(|(method, is_copied_in_outage)| {
            let mut simulation = start_without_readers(create_outage_scenario(60));
            simulation.run_for(5000);
            let mut old_disks = copy_all_disks(&simulation, method);
            simulation.run_for(3000);
            start_outage(&mut simulation);
            if is_copied_in_outage {
                old_disks = copy_all_disks(&simulation, method);
            }
            simulation.run_for(8000);
            let process = simulation.select_ready_process().unwrap();
            let report_count = read_report_count(&mut simulation, process).unwrap();
            simulation.store.outage = None;
            simulation.randomness.replicas[0].is_down = true;
            restore_all_disks(&mut simulation, old_disks);
            assert_nothing_is_lost(simulation, report_count);
        });
}

#[test]
fn restart_without_a_randomness_replica_delays_no_read_and_marks_nothing() {
    let mut simulation = start_idle_cluster(3600);
    assert_eq!(simulation.submit_report(NODES[0]), IntakeOutcome::Accepted);
    simulation.randomness.replicas[0].is_down = true;
    simulation.restart_nodes();
    for delay_ms in [RESTART_TIMEOUT_MS, 490_000] {
        simulation.run_for(delay_ms);
        assert_eq!(simulation.submit_report(NODES[0]), IntakeOutcome::Accepted);
        let process = simulation.select_ready_process().unwrap();
        assert!(read_report_count(&mut simulation, process).is_some());
        assert!(!simulation.is_incomplete(EPOCH));
    }
}

/// The readers assert that the reveals stay on time.
#[test]
fn outage_and_single_restarts_without_a_replica_stop_no_read() {
    let mut simulation = start_simulation(create_scenario(100, 2));
    simulation.randomness.replicas[0].is_down = true;
    simulation.store.outage = Some(StoreOutage::Hung);
    for id in NODES {
        simulation.run_for(20_000);
        simulation.inject_crash(id, 1000);
    }
    simulation.store.outage = None;
    finish_without_loss(simulation);
}

/// Node 3 misses the last reports and the outage.
#[test]
fn old_disk_does_not_vote_after_an_outage_while_its_witness_is_down() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(5000);
    simulation.schedule_event(3000, |own| own.store.outage = Some(StoreOutage::Refused));
    simulation.inject_restore(Restore {
        node: NODES[1],
        method: MountedSnapshot,
        lagging_nodes: vec![NODES[2]],
        age_ms: 8000,
        witness_delay_ms: 20_000,
    });
    simulation.run_for(8000);
    simulation.store.outage = None;
    simulation.run_for(30_000);
    simulation.stop_faults();
    simulation.verify_final_state();
    simulation.check_repair_count(NODES[0]);
}

/// The copies have the key of epoch 1, and the log lacks that of epoch 2. The outage goes on after the restore.
#[test]
fn copies_from_before_an_outage_of_several_epochs_mark_none() {
    let mut simulation = start_without_readers(create_outage_scenario(15));
    simulation.run_for(3000);
    let old_disks = copy_all_disks(&simulation, MountedSnapshot);
    start_outage(&mut simulation);
    let end_ms = simulation.scenario.schedule.start_ms(Epoch::new(3)) + 5000;
    simulation.run_for(end_ms - simulation.now_ms);
    restore_all_disks(&mut simulation, old_disks);
    simulation.run_for(20_000);
    simulation.store.outage = None;
    simulation.run_for(10_000);
    finish_without_loss(simulation);
}

#[test]
fn loss_of_all_disks_during_an_outage_loses_nothing() {
    let mut simulation = start_without_readers(create_outage_scenario(60));
    simulation.run_for(5000);
    start_outage(&mut simulation);
    for id in NODES {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.store.outage = None;
    simulation.run_outage();
    let command = create_recover_command(Vec::new());
    assert_eq!(simulation.send_command(NODES[0], command), Some(Ok(())));
    finish_without_loss(simulation);
}

#[test]
fn copies_that_start_during_a_second_outage_lose_nothing() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(5000);
    let old_disks = copy_all_disks(&simulation, FileCopy);
    start_outage(&mut simulation);
    simulation.store.outage = None;
    simulation.run_for(10_000);
    simulation.store.outage = Some(StoreOutage::Refused);
    restore_all_disks(&mut simulation, old_disks);
    simulation.run_for(10_000);
    simulation.store.outage = None;
    simulation.run_for(10_000);
    finish_without_loss(simulation);
}

/// Nothing can show that the disks are current if the log has a gap. An outage causes none.
#[test]
fn restart_of_a_majority_marks_the_epoch_only_if_its_log_has_a_gap() {
    let mut simulation = start_idle_cluster(90);
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    let restart_majority = |simulation: &mut Simulation| {
        for id in &NODES[..3] {
            simulation.inject_crash(*id, 100);
        }
        simulation.run_for(RESTART_TIMEOUT_MS);
    };
    simulation.store.outage = Some(StoreOutage::Refused);
    restart_majority(&mut simulation);
    simulation.store.outage = None;
    simulation.run_for(10_000);
    assert!(!simulation.is_incomplete(EPOCH));
    simulation.roll_back_store();
    simulation.inject_crash(NODES[0], 100);
    simulation.run_for(RESTART_TIMEOUT_MS);
    assert!(!simulation.is_incomplete(EPOCH));
    restart_majority(&mut simulation);
    wait_for_close(&mut simulation);
    assert!(simulation.is_incomplete(EPOCH));
}

/// All nodes restart, and the replicas of node 2 start only after a gap has opened.
#[test]
fn gap_that_opens_after_a_restart_marks_nothing() {
    let mut simulation = start_idle_cluster(60);
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    simulation.run_for(3000);
    simulation.get_host_mut(NODES[1]).get_job_delay_ms = |queue| match queue {
        JobQueue::Replica(RaftGroupId::Shard(..)) => 12_000,
        _ => 0,
    };
    for id in NODES {
        simulation.inject_crash(id, 100);
    }
    simulation.run_for(8000);
    simulation.get_host_mut(NODES[1]).get_job_delay_ms = |_| 0;
    simulation.roll_back_store();
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    simulation.run_for(RESTART_TIMEOUT_MS);
    assert!(!simulation.is_incomplete(EPOCH));
}

/// Node 2 hears the others in their quarantine, and reads the metadata only after a gap has opened.
#[test]
fn node_that_finishes_a_common_restart_late_marks_nothing() {
    let mut simulation = start_idle_cluster(60);
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    simulation.run_for(3000);
    for id in NODES {
        simulation.inject_crash(id, 100);
    }
    simulation.run_for(800);
    simulation.inject_pause(NODES[1], 14_000);
    simulation.run_for(10_000);
    simulation.roll_back_store();
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    simulation.run_for(RESTART_TIMEOUT_MS);
    assert!(!simulation.is_incomplete(EPOCH));
}

/// The witness is lost, and the store is down until the epoch has ended.
#[test]
fn recovery_marks_an_epoch_if_the_store_returns_without_its_reports_after_its_end() {
    let mut simulation = start_idle_cluster(520);
    simulation.inject_crash(NODES[2], 8100);
    simulation.run_for(5000);
    let (restore_ms, old_disk) = (
        simulation.now_ms + 3000,
        simulation.copy_disk(NODES[1], MountedSnapshot),
    );
    assert_eq!(simulation.submit_report(NODES[0]), IntakeOutcome::Accepted);
    simulation.run_for(restore_ms - simulation.now_ms);
    simulation.store.outage = Some(StoreOutage::Refused);
    for id in [NODES[0], NODES[3]] {
        simulation.inject_crash(id, 3_600_000);
    }
    simulation.replace_disk(NODES[1], old_disk, 100);
    simulation.run_for(540_000);
    assert!(simulation.select_ready_process().is_none());
    simulation.store.outage = None;
    (simulation.store.memory.objects).retain(|key, _| !key.contains("/log/"));
    simulation.hosts.retain(|_, host| host.process.is_some());
    simulation.run_recovery(NODES[1], &[NODES[0], NODES[3]]);
    wait_for_close(&mut simulation);
    assert!(simulation.is_incomplete(EPOCH));
}

#[test]
fn deletion_is_pending_again_while_a_restored_node_has_the_key() {
    let mut simulation = start_simulation(create_outage_scenario(10));
    let id = NODES[0];
    simulation.run_for(5000);
    let old_disk = simulation.copy_disk(id, FileCopy);
    simulation.wait_for_status("the deletion is confirmed", 30_000, |status| {
        status.epochs[0].deletion == Deletion::Confirmed
    });
    simulation.replace_disk(id, old_disk, 100);
    // The cluster cannot know of the restore before the node's first pings.
    simulation.run_for(500);
    for _ in 0..100 {
        simulation.run_for(100);
        let status = simulation.fetch_status();
        let paths = (simulation.model.epoch_keys).find_files(&simulation.hosts[&id].disk, EPOCH);
        assert!(
            paths.is_empty()
                || status.is_none_or(|own| own.epochs[0].deletion != Deletion::Confirmed),
            "the deletion is confirmed, but node {id} has the key in {paths:?}"
        );
    }
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.epochs[0].deletion, Deletion::Confirmed);
}

/// At the second move, the metadata already has all that the unverified votes would record.
#[test]
fn moved_directories_vote_beside_an_erased_witness_in_an_ended_epoch_with_a_gap() {
    // With these limits, a new replica gets the log and no snapshot.
    let mut simulation = start_without_readers(Scenario {
        tuning: Tuning::default(),
        ..create_outage_scenario(20)
    });
    simulation.run_for(2000);
    simulation.roll_back_store();
    // This keeps the epoch from closing.
    simulation.schedule_event(4000, |own| own.store.outage = Some(StoreOutage::ReadOnly));
    // Node 3 falls behind in the shards, and node 2 rejoins only the metadata group.
    for id in [NODES[2], NODES[1]] {
        simulation.get_host_mut(id).get_job_delay_ms = |queue| match queue {
            JobQueue::Log(LogId::Epoch(_)) => 600_000,
            _ => 0,
        };
        simulation.run_for(2000);
    }
    simulation.inject_empty_disk(NODES[1], 100);
    for _ in 0..2 {
        simulation.run_for(20_000);
        for id in NODES {
            simulation.inject_moved_directory(id, 100);
        }
    }
    simulation.get_host_mut(NODES[2]).get_job_delay_ms = |_| 0;
    simulation.wait_for_status("each shard has a leader", RESTART_TIMEOUT_MS, |status| {
        (status.epochs[0].shards.iter()).all(|shard| shard.leader.is_some())
    });
}

#[test]
fn recovery_marks_no_epoch_that_began_during_the_downtime() {
    let mut simulation = start_without_readers(create_outage_scenario(20));
    simulation.run_for(8000);
    let downtime_ms = simulation.scenario.schedule.start_ms(Epoch::new(3)) - simulation.now_ms;
    for id in NODES {
        simulation.inject_empty_disk(id, downtime_ms);
    }
    simulation.run_for(downtime_ms + 3000);
    let command = create_recover_command(Vec::new());
    assert_eq!(simulation.send_command(NODES[0], command), Some(Ok(())));
    simulation.run_for(10_000);
    for entry in simulation.fetch_status().unwrap().epochs {
        assert!(
            !entry.is_incomplete,
            "epoch {} is marked, although the log had no gap",
            entry.epoch
        );
    }
}
