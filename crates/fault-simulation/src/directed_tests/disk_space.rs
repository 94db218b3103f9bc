//! Disks that are short of space: the intake, the pause of replicas, rebuilds and the close.

use std::path::Path;

use asterism_cluster::{Event, JobQueue, RaftGroupId, Tuning};
use asterism_cluster_api::{
    AdminCommand, EpochState, IntakeOutcome, NodeId, REQUEST_TIMEOUT, ScarceResource, Submission,
    Unavailable,
};
use asterism_protocol::{Attribute, Epoch, Layout, Metric, append_to_batch, split_report};
use asterism_shard::{IntakeBuilder, ReportIdHasher, ShardId, ShardQuery};
use asterism_storage::Disk;
use rand::RngExt;

use super::create_scenario;
use crate::simulation::{ProcessId, Simulation};
use crate::{Profile, Scenario};

const EPOCH: Epoch = Epoch::new(0);
pub(super) const RESERVE_BYTES: u64 = 8 << 20;
pub(super) const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const DISK_FULL: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::DiskFull);

/// Returns a cluster without clients, whose last metric has reports of 32 kB.
pub(super) fn start_cluster(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..scenario
    });
    simulation.restart_with_budget(3);
    let attributes = (0..16).map(|index| Attribute::new(format!("attribute_{index}"), 1980));
    let metric = Metric::new("wide", 2, attributes.collect()).unwrap();
    simulation.workload.metrics.push(metric.clone());
    simulation.execute_command(AdminCommand::ApplyMetrics(vec![metric]), |_| {});
    simulation.run_for(2000);
    simulation
}

pub(super) fn set_free_bytes(simulation: &Simulation, id: NodeId, free_bytes: u64) {
    let disk = &simulation.hosts[&id].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
}

/// Returns the free space of the volume plus the released blocks of the reserve file.
pub(super) fn get_node_free_bytes(simulation: &Simulation, id: NodeId) -> u64 {
    let process = simulation.hosts[&id].process.as_ref().unwrap();
    process.node.collect_gauges().available_disk_bytes
}

fn wait_for_replication(simulation: &mut Simulation) {
    simulation.run_for(3000);
    simulation.wait_for_status("each shard tolerates a failure", 60_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
}

pub(super) fn wait_for_close(simulation: &mut Simulation) {
    simulation.wait_for_status("the epoch closes", 180_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
}

#[test]
fn burst_of_intakes_leaves_a_quarter_of_the_reserve_free() {
    let mut simulation = start_cluster(Scenario {
        tuning: Tuning::default(),
        ..create_scenario(600, 1)
    });
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, RESERVE_BYTES * 3 / 2);
    }
    simulation.run_for(1000);
    for _ in 0..400 {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
    }
    for _ in 0..100 {
        simulation.run_for(50);
        let free_bytes = (simulation.hosts[&NodeId(1)].disk.get_available_bytes()).unwrap();
        assert!(free_bytes >= RESERVE_BYTES / 4, "free_bytes={free_bytes}");
    }
    assert_eq!(publish_value(&mut simulation, 0), DISK_FULL);
}

#[test]
fn shards_leave_the_last_free_bytes_to_the_metadata() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| 1000 * u64::from(matches!(queue, JobQueue::Replica(RaftGroupId::Shard(..))));
    }
    // The reveals of these values still write to the logs after the disks have filled.
    for number in 0..8 {
        submit_reports(&mut simulation, Some(number), Box::new(|_| {}));
    }
    simulation.run_for(200);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, 64 << 10);
    }
    simulation.run_for(30_000);
    for id in STORAGE_NODES {
        let free_bytes = get_node_free_bytes(&simulation, id);
        assert!(free_bytes >= 16 << 10, "free_bytes={free_bytes}");
    }
}

#[test]
fn shards_elect_leaders_with_the_votes_of_full_disks() {
    for (full_nodes, downtime_ms) in [(&STORAGE_NODES[2..], 600_000), (&STORAGE_NODES[..], 5000)] {
        let mut simulation = start_cluster(create_scenario(600, 1));
        assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
        simulation.run_for(10_000);
        // The node state still fits, so no failed save releases space.
        for &id in full_nodes {
            set_free_bytes(&simulation, id, 28 << 10);
        }
        simulation.run_for(2000);
        simulation.inject_pause(NodeId(1), downtime_ms);
        simulation.run_for(30_000);
        for shard in (0..3).map(ShardId) {
            let process = simulation.hosts[&NodeId(2)].process.as_ref().unwrap().id;
            let response = simulation.wait_for_reply(|simulation, reply| {
                simulation.read_shard(
                    process,
                    (EPOCH, shard),
                    ShardQuery::Counters,
                    |_, response| reply(response),
                )
            });
            assert!(
                matches!(response, Some(Ok(_))),
                "shard {shard} is unreadable with full_nodes={full_nodes:?}"
            );
        }
    }
}

#[test]
fn epoch_above_its_share_may_use_two_thirds_of_the_reserve_after_its_grace_period() {
    let mut simulation = start_cluster(create_scenario(20, 1));
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| 60_000 * u64::from(matches!(queue, JobQueue::Replica(RaftGroupId::Shard(..))));
    }
    simulation.wait_for_status("the epoch is closing", 30_000, |status| {
        status.epochs[0].state == EpochState::Closing
    });
    use ScarceResource::{CriticalDiskSpace, DiskSpace};
    for (percentage, expected) in [(37, DiskSpace), (30, CriticalDiskSpace)] {
        for id in STORAGE_NODES {
            set_free_bytes(&simulation, id, RESERVE_BYTES * percentage / 100);
        }
        simulation.run_for(1000);
        let process = simulation.hosts[&NodeId(1)].process.as_ref().unwrap();
        assert_eq!(process.node.get_scarce_resource(), Some(expected));
    }
}

#[test]
fn hung_measurements_of_free_space_stop_the_intake() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| 60_000 * u64::from(queue == JobQueue::DiskSpace);
    }
    simulation.run_for(15_000);
    assert_eq!(publish_value(&mut simulation, 0), DISK_FULL);
}

#[test]
fn full_disks_are_replaced_in_turn() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, RESERVE_BYTES * 7 / 8);
    }
    simulation.inject_empty_disk(NodeId(1), 100);
    wait_for_replication(&mut simulation);
    simulation.inject_empty_disk(NodeId(2), 100);
    simulation.run_for(20_000);
    assert_eq!(publish_value(&mut simulation, 1), IntakeOutcome::Accepted);
}

#[test]
fn low_disk_that_hears_no_peer_does_not_stop_the_others() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    set_free_bytes(&simulation, NodeId(3), RESERVE_BYTES * 7 / 8);
    simulation.block_links(NodeId(3), 600_000, [0.0, 1.0]);
    simulation.run_for(20_000);
    // Each attempt goes to a random node, which may be node 3.
    let mut outcomes = (0..10).map(|number| publish_value(&mut simulation, number));
    assert!(outcomes.any(|outcome| outcome == IntakeOutcome::Accepted));
}

#[test]
fn low_disk_votes_until_the_replicas_of_a_dead_node_have_moved() {
    let mut simulation = start_cluster(Scenario {
        storage_node_count: 5,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_scenario(600, 1)
    });
    let replicas = simulation.fetch_status().unwrap().epochs[0].shards[0]
        .replicas
        .clone();
    set_free_bytes(&simulation, replicas[0], RESERVE_BYTES * 7 / 8);
    simulation.run_for(5000);
    simulation.inject_crash(replicas[1], 600_000);
    // The new replica is slower than the change of the placement.
    for host in simulation.hosts.values_mut() {
        host.get_job_delay_ms =
            |queue| 1000 * u64::from(matches!(queue, JobQueue::Replica(RaftGroupId::Shard(..))));
    }
    simulation.run_for(40_000);
    assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
}

#[test]
fn rebuild_fits_into_a_disk_that_is_more_than_half_full() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    let (id, disk) = (NodeId(3), simulation.hosts[&NodeId(3)].disk.clone());
    while disk.get_used_bytes() < 2 * RESERVE_BYTES {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(50);
    }
    simulation.run_for(2000);
    set_free_bytes(&simulation, id, RESERVE_BYTES * 9 / 8);
    simulation.inject_crash(id, 100);
    simulation.faults.damaged_nodes.push(id);
    let paths = disk.list_files(Path::new("epochs/0/0000000000000000/log"));
    disk.flip_bit(&paths.unwrap()[0], 0).unwrap();
    wait_for_replication(&mut simulation);
}

#[test]
fn lagging_replica_catches_up_without_space_for_two_copies() {
    let mut scenario = create_scenario(600, 1);
    (scenario.shard_count, scenario.tuning.lagging_log_bytes) = (1, 4096);
    let mut simulation = start_cluster(scenario);
    let fill_disks = |simulation: &mut Simulation, size_bytes| {
        while simulation.hosts[&NodeId(1)].disk.get_used_bytes() < size_bytes {
            submit_reports(simulation, None, Box::new(|_| {}));
            simulation.run_for(50);
        }
        simulation.run_for(2000);
    };
    fill_disks(&mut simulation, 2 * RESERVE_BYTES);
    simulation.inject_crash(NodeId(3), 20_000);
    set_free_bytes(&simulation, NodeId(3), RESERVE_BYTES * 3 / 2);
    fill_disks(&mut simulation, RESERVE_BYTES * 9 / 4);
    simulation.run_for(20_000);
    wait_for_replication(&mut simulation);
}

#[test]
fn sender_of_a_snapshot_does_not_keep_each_file_open() {
    let mut scenario = create_scenario(600, 1);
    (scenario.shard_count, scenario.tuning.transfer_chunk_bytes) = (1, 1 << 20);
    let mut simulation = start_cluster(scenario);
    // Their rows take 50 files of 2 MiB.
    for number in 0..400 {
        submit_reports(&mut simulation, Some(number), Box::new(|_| {}));
        simulation.run_for(200);
    }
    simulation.run_for(5000);
    let count_open_files = |simulation: &Simulation| -> usize {
        let senders = STORAGE_NODES[..2].iter();
        senders
            .map(|id| simulation.hosts[id].disk.count_open_files())
            .sum()
    };
    let max_count = count_open_files(&simulation) + 10;
    simulation.inject_empty_disk(NodeId(3), 100);
    for _ in 0..100 {
        simulation.run_for(100);
        let open_count = count_open_files(&simulation);
        assert!(
            open_count <= max_count,
            "open_count={open_count}, max_count={max_count}"
        );
    }
    wait_for_replication(&mut simulation);
}

/// Repeats of one value lengthen the log, but do not enlarge the checkpoint.
fn start_with_missed_log(
    free_bytes: u64,
    checkpoint_interval_bytes: u64,
    epoch_length_s: u64,
) -> Simulation {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        tuning: Tuning {
            segment_bytes: RESERVE_BYTES / 32,
            checkpoint_interval_bytes,
            backlog_limit_bytes: RESERVE_BYTES / 4,
            ..Tuning::default()
        },
        ..create_scenario(epoch_length_s, 1)
    });
    assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
    simulation.inject_crash(NodeId(3), 30_000);
    set_free_bytes(&simulation, NodeId(3), free_bytes);
    for _ in 0..250 {
        submit_reports(&mut simulation, Some(0), Box::new(|_| {}));
        simulation.run_for(100);
    }
    simulation
}

#[test]
fn lagging_replica_catches_up_without_space_for_the_log_that_it_missed() {
    let mut simulation = start_with_missed_log(RESERVE_BYTES * 3 / 2, RESERVE_BYTES, 600);
    simulation.run_for(10_000);
    wait_for_replication(&mut simulation);
}

#[test]
fn needed_follower_catches_up_without_space_for_the_log_that_it_missed() {
    let mut simulation = start_with_missed_log(RESERVE_BYTES * 31 / 32, 4 * RESERVE_BYTES, 90);
    simulation.inject_crash(NodeId(1), 600_000);
    wait_for_close(&mut simulation);
}

#[test]
fn paused_replica_whose_log_fills_the_disk_is_replaced_by_a_snapshot() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        tuning: Tuning {
            segment_bytes: RESERVE_BYTES / 32,
            checkpoint_interval_bytes: 4 * RESERVE_BYTES,
            lagging_log_bytes: 4096,
            ..Tuning::default()
        },
        ..create_scenario(600, 1)
    });
    let submit_repeat = |simulation: &mut Simulation| {
        submit_reports(simulation, Some(0), Box::new(|_| {}));
        simulation.run_for(100);
    };
    let get_used_bytes =
        |simulation: &Simulation, id| simulation.hosts[&NodeId(id)].disk.get_used_bytes();
    while get_used_bytes(&simulation, 3) < 3 * RESERVE_BYTES {
        submit_repeat(&mut simulation);
    }
    // No checkpoint fits into this, and the others write theirs soon.
    set_free_bytes(&simulation, NodeId(3), RESERVE_BYTES / 8);
    (0..100).for_each(|_| submit_repeat(&mut simulation));
    simulation.run_for(40_000);
    wait_for_replication(&mut simulation);
    assert!(get_used_bytes(&simulation, 3) < RESERVE_BYTES);
}

/// Publishes a value, and then takes all free space each second, including the released reserve file.
fn start_beside_writing_program() -> Simulation {
    let mut simulation = start_cluster(create_scenario(200, 1));
    assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
    simulation.run_for(5000);
    for _ in 0..150 {
        for id in STORAGE_NODES {
            set_free_bytes(&simulation, id, 0);
        }
        simulation.run_for(1000);
    }
    simulation
}

#[test]
fn program_that_keeps_writing_leaves_the_reserve_file_to_the_close() {
    wait_for_close(&mut start_beside_writing_program());
}

#[test]
fn reads_elections_and_closes_go_on_beside_a_program_that_never_stops_writing() {
    let mut simulation = start_cluster(create_scenario(120, 1));
    assert_eq!(publish_value(&mut simulation, 0), IntakeOutcome::Accepted);
    simulation.run_for(5000);
    take_free_space_forever(&mut simulation);
    let check_results = |simulation: &mut Simulation| {
        let process = simulation.hosts[&NodeId(2)].process.as_ref().unwrap().id;
        let (counters, rows) = simulation.read_results(process, EPOCH);
        assert_eq!((counters.counted, rows.len()), (2, 16));
    };
    for id in [1, 3, 1] {
        simulation.run_for(10_000);
        simulation.inject_crash(NodeId(id), 15_000);
        simulation.run_for(10_000);
        check_results(&mut simulation);
        simulation.run_for(10_000);
    }
    wait_for_close(&mut simulation);
    assert!(!simulation.is_incomplete(EPOCH));
    check_results(&mut simulation);
    simulation.wait_for_status("the next epoch closes", 180_000, |status| {
        status.epochs[1].state == EpochState::Closed
    });
}

fn take_free_space_forever(simulation: &mut Simulation) {
    for id in STORAGE_NODES {
        set_free_bytes(simulation, id, 0);
    }
    simulation.schedule_event(10, take_free_space_forever);
}

#[test]
fn epoch_closes_unmarked_once_a_program_that_took_the_reserve_file_frees_space() {
    let mut simulation = start_beside_writing_program();
    simulation.run_for(180_000);
    assert!(simulation.now_ms > simulation.scenario.schedule.close_ms(EPOCH) + 120_000);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, 4 * RESERVE_BYTES);
    }
    wait_for_close(&mut simulation);
    assert!(!simulation.is_incomplete(EPOCH));
    let process = simulation.select_ready_process().unwrap();
    let (counters, rows) = simulation.read_results(process, EPOCH);
    assert_eq!((counters.accepted, counters.counted), (2, 2));
    assert_eq!(rows.len(), 16, "expected one row per attribute");
}

/// A reveal stores the inner layers of a group before it frees the outer ones.
#[test]
fn epoch_closes_after_the_reveal_of_a_group_that_exceeds_the_free_space() {
    let mut simulation = start_cluster(create_scenario(60, 1));
    let submit_repeats = |simulation: &mut Simulation, client| {
        let outcome = simulation.wait_for_reply(|simulation, reply| {
            submit_client_reports(simulation, [client; 2], Some(0), reply)
        });
        assert_eq!(outcome, Some(IntakeOutcome::Accepted));
        simulation.run_for(50);
    };
    while simulation.hosts[&NodeId(1)].disk.get_used_bytes() < 3 * RESERVE_BYTES {
        submit_repeats(&mut simulation, 0);
    }
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, 2 * RESERVE_BYTES);
    }
    submit_repeats(&mut simulation, 1);
    wait_for_close(&mut simulation);
}

#[test]
fn intake_stops_while_the_reveal_of_a_large_group_still_fits() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, 6 * RESERVE_BYTES);
    }
    let submit_repeats = |simulation: &mut Simulation, client| {
        simulation.run_for(50);
        simulation.wait_for_reply(|simulation, reply| {
            submit_client_reports(simulation, [client; 2], Some(0), reply)
        })
    };
    let repeat_count = (0..1000).find(|_| submit_repeats(&mut simulation, 0) == Some(DISK_FULL));
    assert!(repeat_count > Some(100), "repeat_count={repeat_count:?}");
    let get_free_bytes = |simulation: &Simulation| {
        (simulation.hosts[&NodeId(1)].disk.get_available_bytes()).unwrap()
    };
    // The share that completes the threshold needs a little more space.
    for id in STORAGE_NODES {
        let disk = &simulation.hosts[&id].disk;
        set_free_bytes(
            &simulation,
            id,
            disk.get_available_bytes().unwrap() + RESERVE_BYTES,
        );
    }
    simulation.run_for(1000);
    assert_eq!(
        submit_repeats(&mut simulation, 1),
        Some(IntakeOutcome::Accepted)
    );
    simulation.run_for(20_000);
    let process = simulation.select_ready_process().unwrap();
    let (counters, rows) = simulation.read_results(process, EPOCH);
    assert_eq!((rows.len(), counters.sealed_layers), (16, 0));
    assert!(get_free_bytes(&simulation) > 2 * RESERVE_BYTES);
}

#[test]
fn epoch_closes_after_another_program_has_filled_the_disks() {
    close_on_filled_disks(|_| 0);
}

#[test]
fn hung_deletion_does_not_block_the_release_of_the_reserve_file() {
    close_on_filled_disks(|queue| 600_000 * u64::from(queue == JobQueue::Deletion));
}

fn close_on_filled_disks(get_job_delay_ms: fn(JobQueue) -> u64) {
    let mut simulation = start_cluster(create_scenario(60, 1));
    for number in 0..10 {
        let outcome = publish_value(&mut simulation, number);
        assert_eq!(outcome, IntakeOutcome::Accepted);
    }
    simulation.run_for(10_000);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, 0);
        simulation.get_host_mut(id).get_job_delay_ms = get_job_delay_ms;
    }
    wait_for_close(&mut simulation);
}

#[test]
fn epoch_whose_rows_fill_the_disks_closes() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        ..create_scenario(120, 1)
    });
    // The reserve is 8 MiB.
    (simulation.hosts.values()).for_each(|host| host.disk.set_capacity(Some(32 << 20)));

    let value_count = (0..200).find(|&number| publish_value(&mut simulation, number) == DISK_FULL);
    assert!(value_count > Some(10), "value_count={value_count:?}");
    wait_for_close(&mut simulation);
}

/// Submits two reports of the last metric, which create rows of 270 kB.
fn publish_value(simulation: &mut Simulation, number: u32) -> IntakeOutcome {
    let outcome = simulation
        .wait_for_reply(|simulation, reply| submit_reports(simulation, Some(number), reply));
    simulation.run_for(500);
    outcome.unwrap()
}

/// Submits two reports of the value `number`, or of two values that stay sealed.
pub(super) fn submit_reports(
    simulation: &mut Simulation,
    number: Option<u32>,
    reply: Box<dyn FnOnce(IntakeOutcome)>,
) {
    submit_client_reports(simulation, [0, 1], number, reply);
}

fn submit_client_reports(
    simulation: &mut Simulation,
    clients: [u32; 2],
    number: Option<u32>,
    reply: Box<dyn FnOnce(IntakeOutcome)>,
) {
    let process = simulation.select_ready_process().unwrap();
    let submission = Submission {
        reports: Vec::new(),
        ..create_submission(simulation, process, clients, number)
    };
    simulation.schedule_input(process, 0, Event::SubmitIntake(submission, reply));
}

pub(super) fn create_submission(
    simulation: &mut Simulation,
    process: ProcessId,
    clients: [u32; 2],
    number: Option<u32>,
) -> Submission {
    let view = &simulation.get_process_mut(process).unwrap().view.epochs[&EPOCH];
    let (hasher, generation) = (ReportIdHasher::new(&view.hash_key), view.generation);
    let mut batch = Vec::new();
    let (workload, mut builder) = (&mut simulation.workload, IntakeBuilder::new());
    let metric_index = workload.metrics.len() - 1;
    for client in clients {
        let number = number.unwrap_or_else(|| simulation.rng.random());
        let row = (metric_index, vec![format!("{number:-<1980}"); 16]);
        let mut report = workload.seal_measurement(EPOCH, client, row, &mut simulation.rng);
        append_to_batch(&mut batch, &report.bytes);
        let encoder = builder.begin_report(hasher.hash_report(&report.bytes), report.slot);
        let (context, layer) = split_report(&mut report.bytes).unwrap();
        encoder.finish_sealed(metric_index as u32, Layout::Standard, &context, layer);
    }
    Submission {
        epoch: EPOCH,
        generation,
        timeout: REQUEST_TIMEOUT,
        metric_count: metric_index as u32 + 1,
        intake: builder.take_payload(),
        reports: vec![batch.into()],
    }
}

#[test]
fn full_storage_node_without_replicas_erases_the_key_of_a_closed_epoch() {
    let mut simulation = start_cluster(Scenario {
        storage_node_count: 6,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_scenario(30, 1)
    });
    simulation.run_for(12_000);
    let (id, status) = (NodeId(6), simulation.fetch_status().unwrap());
    let mut shards = status.epochs.iter().flat_map(|epoch| &epoch.shards);
    assert!(shards.all(|shard| !shard.replicas.contains(&id)));
    assert!(!status.metadata.replicas.contains(&id));
    let disk = simulation.hosts[&id].disk.clone();
    assert!(!(simulation.model.epoch_keys.find_files(&disk, EPOCH)).is_empty());
    set_free_bytes(&simulation, id, 0);
    wait_for_close(&mut simulation);
    simulation.verify_epoch_keys(EPOCH.into(), 20_000);
    simulation.wait_for_status("the deletion is confirmed", 20_000, |status| {
        status.epochs[0].pending_deletions.is_empty()
    });
}

/// Sealed layers take as much space in a checkpoint as in the log.
#[test]
fn checkpoints_that_free_no_log_leave_the_reserve_to_the_drain_after_a_flood() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 6,
        tuning: Tuning {
            segment_bytes: 2 * RESERVE_BYTES,
            ..Tuning::default()
        },
        ..create_scenario(600, 1)
    });
    simulation.restart_with_budget(2048);
    while simulation.hosts[&NodeId(1)].disk.get_used_bytes() < RESERVE_BYTES * 5 / 2 {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(50);
    }
    simulation.run_for(2000);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, RESERVE_BYTES * 15 / 16);
    }
    simulation.inject_empty_disk(NodeId(3), 100);
    simulation.run_for(10_000);
    for id in &STORAGE_NODES[..2] {
        let free_bytes = simulation.hosts[id].disk.get_available_bytes().unwrap();
        assert!(
            free_bytes >= RESERVE_BYTES * 7 / 8,
            "free_bytes={free_bytes}"
        );
    }
    wait_for_replication(&mut simulation);
}

#[test]
fn restart_after_a_flood_writes_no_checkpoint_that_frees_no_log() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 6,
        tuning: Tuning {
            segment_bytes: RESERVE_BYTES / 2,
            ..Tuning::default()
        },
        ..create_scenario(600, 1)
    });
    simulation.restart_with_budget(2048);
    while simulation.hosts[&NodeId(1)].disk.get_used_bytes() < 5 * RESERVE_BYTES {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(50);
    }
    simulation.run_for(2000);
    for id in STORAGE_NODES {
        set_free_bytes(&simulation, id, RESERVE_BYTES * 9 / 8);
    }
    simulation.run_for(5000);
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms = |queue| match queue {
            JobQueue::Replica(RaftGroupId::Shard(_, shard)) => 100 + 200 * u64::from(shard.0),
            _ => 0,
        };
    }
    simulation.restart_nodes();
    simulation.run_for(10_000);
    for id in STORAGE_NODES {
        let free_bytes = get_node_free_bytes(&simulation, id);
        assert!(free_bytes >= RESERVE_BYTES, "free_bytes={free_bytes}");
    }
}
