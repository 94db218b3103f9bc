//! What reads and the status say after a restore, in a cluster with a report log.

use asterism_cluster::{Event, JobQueue, LogId, Tuning};
use asterism_cluster_api::{CauseCode, Deletion, EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardResponse};

use super::rollbacks::{RESTART_TIMEOUT_MS, create_outage_scenario, start_without_readers};
use crate::faults::RestoreMethod::FileCopy;
use crate::faults::recovery::create_recover_command;
use crate::model::assert_at_least;
use crate::readers::{create_rows_query, decode_rows};
use crate::simulation::{Simulation, StoreOutage};
use crate::{Scenario, start_simulation};

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const EPOCH: Epoch = Epoch::new(0);

/// Returns the sum of the published report counts of `shard`, or `None` if the read fails.
fn read_report_count(simulation: &mut Simulation, shard: ShardId) -> Option<u64> {
    let process = simulation.select_ready_process()?;
    let response = simulation.wait_for_reply(|simulation, reply| {
        let event = Event::ReadShard {
            epoch: EPOCH,
            shard,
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

/// Restores all nodes at the end of an outage of the store, from copies that are taken before the
/// outage or, if `do_copies_have_gap`, during it. Also returns the last report count of shard 0.
fn restore_all_nodes_during_gap(do_copies_have_gap: bool) -> (Simulation, u64) {
    let mut simulation = start_without_readers(create_outage_scenario(60));
    let copy_disks = |own: &Simulation| NODES.map(|id| (id, own.copy_disk(id, FileCopy)));
    simulation.run_for(5000);
    let mut old_disks = copy_disks(&simulation);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(8000);
    simulation.wait_for_status("the log has a gap", 5000, |status| {
        status.health.find_cause(CauseCode::ReportLogGap).is_some()
    });
    if do_copies_have_gap {
        old_disks = copy_disks(&simulation);
    }
    simulation.run_for(8000);
    let report_count = read_report_count(&mut simulation, ShardId(0)).unwrap();
    simulation.store.outage = None;
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    // All collectors share one cache here, which would outlive their restart.
    simulation.run_for(100);
    simulation.workload.revealed_keys.clear();
    (simulation, report_count)
}

fn assert_complete_or_marked_close(mut simulation: Simulation) {
    simulation.wait_for_status("epoch 0 is closed", 60_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    simulation.run_for(3000);
    if !simulation.is_incomplete(EPOCH) {
        let process = simulation.select_ready_process().unwrap();
        let (_, rows) = simulation.read_results(process, EPOCH);
        let (_, expected) =
            (simulation.model).compute_rows(EPOCH, |own| own.acknowledged_ms.is_some());
        assert_at_least(&rows, &expected, "an unmarked result lacks reports");
    }
}

#[test]
#[should_panic(expected = "a count has fallen in an unmarked epoch")]
fn known_issue_restore_during_a_gap_lowers_counts_before_any_mark() {
    let (mut simulation, earlier_count) = restore_all_nodes_during_gap(true);
    for _ in 0..100 {
        simulation.run_for(200);
        if let Some(count) = read_report_count(&mut simulation, ShardId(0)) {
            assert!(
                count >= earlier_count || simulation.is_incomplete(EPOCH),
                "a count has fallen in an unmarked epoch, from {earlier_count} to {count}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "an unmarked result lacks reports")]
fn known_issue_copies_from_within_a_gap_lose_reports_without_a_mark() {
    assert_complete_or_marked_close(restore_all_nodes_during_gap(true).0);
}

#[test]
#[should_panic(expected = "an unmarked result lacks reports")]
fn known_issue_copies_from_before_a_gap_lose_reports_without_a_mark() {
    assert_complete_or_marked_close(restore_all_nodes_during_gap(false).0);
}

#[test]
#[should_panic(expected = "the deletion is confirmed, but node 1 has the key")]
fn known_issue_deletion_stays_confirmed_beside_a_restored_key() {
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
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(5000);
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
#[should_panic(expected = "epoch 2 is marked")]
fn known_issue_recovery_marks_the_epochs_that_began_during_the_downtime() {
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
