//! Replicas that are rebuilt, slow or stuck under load.

use asterism_cluster::{JobQueue, LogId, RaftGroupId, Tuning};
use asterism_cluster_api::{AdminCommand, IntakeOutcome, NodeId};

use super::{create_scenario, disk_space, get_current_epoch};
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const FAULTY_NODE: NodeId = NodeId(3);

fn create_scaled_scenario(profile: Profile) -> Scenario {
    Scenario {
        profile,
        tuning: Tuning {
            segment_bytes: 16 << 10,
            checkpoint_interval_bytes: 64 << 10,
            lagging_log_bytes: 256 << 10,
            entry_cache_bytes: 16 << 10,
            backlog_limit_bytes: 64 << 10,
            transfer_chunk_bytes: 1 << 10,
            ..Tuning::default()
        },
        ..create_scenario(170, 1)
    }
}

/// Returns a cluster at the start of an epoch, whose log grows faster than a snapshot transfers.
fn start_loaded_cluster(profile: Profile) -> Simulation {
    add_load(start_simulation(create_scaled_scenario(profile)))
}

fn add_load(mut simulation: Simulation) -> Simulation {
    (0..7).for_each(|_| simulation.send_new_reports());
    simulation.run_for(20_000);
    simulation
}

pub(super) fn count_acknowledgements(simulation: &mut Simulation, duration_ms: u64) -> usize {
    let start_ms = simulation.now_ms;
    simulation.run_for(duration_ms);
    let reports = simulation.model.reports.iter();
    reports
        .filter(|tracked| tracked.acknowledged_ms >= Some(start_ms))
        .count()
}

fn rebuild_over_slow_link(mut simulation: Simulation, bytes_per_ms: u64) {
    (0..8).for_each(|_| simulation.send_new_reports());
    simulation
        .network
        .bytes_per_ms
        .insert(FAULTY_NODE, bytes_per_ms);
    simulation.inject_empty_disk(FAULTY_NODE, 100);
    simulation.run_for(3000);
    simulation.wait_for_status("the replicas are rebuilt", 140_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
    simulation.network.bytes_per_ms.clear();
    simulation.finish_run();
}

#[test]
fn rebuild_converges_over_a_link_that_is_slower_than_the_log() {
    rebuild_over_slow_link(start_loaded_cluster(Profile::Overlapping), 60);
}

#[test]
fn rebuild_finishes_over_a_link_on_which_a_full_chunk_times_out() {
    let mut scenario = create_scenario(3600, 1);
    scenario.tuning.lagging_log_bytes = 4096;
    scenario.tuning.transfer_chunk_bytes = Tuning::default().transfer_chunk_bytes;
    let mut simulation = disk_space::start_cluster(scenario);
    for _ in 0..30 {
        disk_space::submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(50);
    }
    simulation.run_for(5000);
    simulation.network.bytes_per_ms.insert(FAULTY_NODE, 16);
    simulation.inject_empty_disk(FAULTY_NODE, 100);
    simulation.run_for(3000);
    simulation.wait_for_status("the replicas are rebuilt", 600_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
}

/// See `journal/repeated-appends.md`.
#[test]
fn follower_catches_up_over_a_link_on_which_an_append_takes_seconds() {
    let mut scenario = create_scenario(3600, 1);
    scenario.tuning = Tuning::default();
    let mut simulation = disk_space::start_cluster(scenario);
    simulation.inject_crash(FAULTY_NODE, 15_000);
    simulation.run_for(4000);
    for _ in 0..30 {
        disk_space::submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(200);
    }
    simulation.network.bytes_per_ms.insert(FAULTY_NODE, 100);
    simulation.run_for(5000);
    simulation.inject_crash(NodeId(1), 600_000);
    // The log has at most two copies of the 2 MB of reports, which the link carries in 40 s.
    simulation.run_for(120_000);
    let outcome = simulation
        .wait_for_reply(|simulation, reply| disk_space::submit_reports(simulation, None, reply));
    assert_eq!(
        outcome,
        Some(IntakeOutcome::Accepted),
        "the follower has not caught up"
    );
}

/// The floor of the throttle is 32 KiB/s here, and 16 MiB/s in production.
/// Checks that the rebuild of a follower below it does not stall the cluster.
fn start_follower_below_floor() -> Simulation {
    // Readers would add their deadline of 30 s, which a leader on that link misses.
    let mut scenario = create_scaled_scenario(Profile::Overlapping);
    // A close would end the rebuild.
    scenario.schedule.length_s = 3600;
    let mut simulation = Simulation::new(scenario);
    simulation.restart_nodes();
    simulation.start_clients();
    let mut simulation = add_load(simulation);
    (0..8).for_each(|_| simulation.send_new_reports());
    let expected_count = count_acknowledgements(&mut simulation, 10_000);
    (simulation.network.shared_bytes_per_ms).insert(FAULTY_NODE, 20);
    simulation.inject_empty_disk(FAULTY_NODE, 100);
    simulation.run_for(50_000);
    let actual_count = count_acknowledgements(&mut simulation, 10_000);
    // A quarter of the attempts go to the slow node's collector.
    assert!(
        actual_count > expected_count / 2,
        "{actual_count} of {expected_count}"
    );
    simulation
}

#[test]
#[should_panic(expected = "expected that the replicas are rebuilt")]
fn known_issue_follower_below_the_floor_of_the_throttle_never_catches_up_under_load() {
    start_follower_below_floor().wait_for_status("the replicas are rebuilt", 80_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
}

#[test]
fn follower_below_the_floor_of_the_throttle_catches_up_after_the_load() {
    let mut simulation = start_follower_below_floor();
    simulation.stop_faults();
    simulation.network.shared_bytes_per_ms.clear();
    simulation.network.bytes_per_ms.insert(FAULTY_NODE, 20);
    simulation.wait_for_status("the replicas are rebuilt", 600_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
}

#[test]
fn stuck_rebuild_neither_fills_a_disk_nor_limits_the_intake() {
    let mut simulation = start_loaded_cluster(Profile::Healthy);
    let expected_count = count_acknowledgements(&mut simulation, 10_000);
    simulation.inject_empty_disk(FAULTY_NODE, 100);
    simulation.get_host_mut(FAULTY_NODE).get_job_delay_ms = |queue| {
        if queue == JobQueue::Transfer {
            10_000
        } else {
            0
        }
    };
    // The reserve is 8 MiB.
    let disk = simulation.hosts[&NodeId(1)].disk.clone();
    disk.set_capacity(Some(32 << 20));
    for _ in 0..8 {
        let actual_count = count_acknowledgements(&mut simulation, 10_000);
        assert!(
            actual_count > expected_count * 8 / 10,
            "{actual_count} of {expected_count}"
        );
        assert!(
            disk.get_used_bytes() < 20 << 20,
            "{}",
            disk.get_used_bytes()
        );
    }
    simulation.get_host_mut(FAULTY_NODE).get_job_delay_ms = |_| 0;
    simulation.finish_run();
}

#[test]
fn slow_node_gives_up_its_leaderships_and_does_not_limit_the_intake() {
    let mut simulation = start_loaded_cluster(Profile::Overlapping);
    let expected_count = count_acknowledgements(&mut simulation, 10_000);
    simulation.get_host_mut(FAULTY_NODE).get_job_delay_ms = |queue| match queue {
        JobQueue::Replica(RaftGroupId::Shard(..)) => 2000,
        _ => 0,
    };
    simulation.wait_for_status("the slow node leads no shard", 15_000, |status| {
        status.nodes[2].leader_count == 0 && get_current_epoch(status).tolerated_failure_count == 1
    });
    let actual_count = count_acknowledgements(&mut simulation, 10_000);
    assert!(
        actual_count > expected_count * 8 / 10,
        "{actual_count} of {expected_count}"
    );
    simulation.get_host_mut(FAULTY_NODE).get_job_delay_ms = |_| 0;
    simulation.wait_for_status("the node leads again", 70_000, |status| {
        status.nodes[2].leader_count > 0
    });
    simulation.finish_run();
}

#[test]
fn retiring_replica_stays_until_the_commit_of_its_removal_is_durable() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        storage_node_count: 4,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_scenario(170, 1)
    });
    simulation.run_for(5000);
    for host in simulation.hosts.values_mut() {
        host.get_job_delay_ms =
            |queue| 1200 * u64::from(matches!(queue, JobQueue::Log(LogId::Epoch(_))));
    }
    simulation.execute_command(AdminCommand::RemoveNode(NodeId(2)), |_| {});
    simulation.run_until("node 2 has no replica", 60_000, |simulation| {
        let process = simulation.hosts[&NodeId(2)].process.as_ref().unwrap();
        process.node.collect_gauges().replica_count == 0
    });
    simulation.hosts.remove(&NodeId(2));
    for id in [1, 3, 4].map(NodeId) {
        simulation.get_host_mut(id).get_job_delay_ms = |_| 0;
        simulation.inject_power_loss(id, 100);
    }
    simulation.inject_empty_disk(NodeId(1), 100);
    simulation.run_for(5000);
    simulation.wait_for_status("the shard is rebuilt", 60_000, |status| {
        status.epochs[0].tolerated_failure_count == 1
    });
}
