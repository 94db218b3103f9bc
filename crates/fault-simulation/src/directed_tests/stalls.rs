//! Jobs that do not end, on nodes that still send heartbeats.

use asterism_cluster::{JobQueue, RaftGroupId};
use asterism_cluster_api::{CauseCode, ClusterStatus, EpochState, NodeFault, NodeId};

use super::create_scenario;
use super::rebuilds::count_acknowledgements;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

fn list_leaders(status: &ClusterStatus) -> Vec<Option<NodeId>> {
    let shards = status.epochs[0].shards.iter();
    (shards.chain([&status.metadata]).map(|group| group.leader)).collect()
}

#[test]
fn leader_whose_jobs_hang_resigns_and_reports_its_disk() {
    let mut simulation = start_simulation(create_scenario(30, 1));
    simulation.run_for(10_000);
    let id = simulation.fetch_status().unwrap().metadata.leader.unwrap();
    simulation.get_host_mut(id).get_job_delay_ms =
        |queue| 150_000 * u64::from(matches!(queue, JobQueue::Replica(_)));
    simulation.run_until("epoch 1 is closed", 65_000, |simulation| {
        simulation.model.closed_epochs.len() >= 2
    });
    simulation.wait_for_status("only that disk is failing", 40_000, |status| {
        (status.nodes.iter()).all(|node| node.is_disk_failing == (node.member.id == id))
    });
    simulation.run_for(5000);
    let health = simulation.get_health(id).unwrap();
    assert_eq!(health.operator_fault, Some(NodeFault::DiskFailing));
    simulation.get_host_mut(id).get_job_delay_ms = |_| 0;
    simulation.run_until("the node is healthy", 200_000, |simulation| {
        simulation.is_healthy(id)
    });
    simulation.finish_run();
}

#[test]
fn stall_of_every_replica_moves_no_leadership_and_blames_no_disk() {
    let mut simulation = Simulation::new(create_scenario(170, 1));
    simulation.send_new_reports();
    simulation.run_for(10_000);
    let expected = list_leaders(&simulation.fetch_status().unwrap());
    for host in simulation.hosts.values_mut() {
        host.get_job_delay_ms =
            |queue| 90_000 * u64::from(matches!(queue, JobQueue::Replica(RaftGroupId::Shard(..))));
    }
    for _ in 0..85 {
        simulation.run_for(1000);
        let status = simulation.fetch_status().unwrap();
        assert_eq!(list_leaders(&status), expected);
        assert!(status.nodes.iter().all(|node| !node.is_disk_failing));
    }
}

#[test]
fn elections_complete_with_a_slow_fsync_in_every_majority() {
    for slow_nodes in [&[2][..], &[1, 2, 3]] {
        let mut simulation = Simulation::new(Scenario {
            profile: Profile::Overlapping,
            ..create_scenario(120, 1)
        });
        simulation.run_for(10_000);
        if slow_nodes.len() == 1 {
            simulation.inject_crash(NodeId(3), 1_000_000);
        }
        for &id in slow_nodes {
            simulation.get_host_mut(NodeId(id)).get_job_delay_ms =
                |queue| 2100 * u64::from(matches!(queue, JobQueue::Log(_)));
        }
        simulation.wait_for_status("epoch 1 is closed", 360_000, |status| {
            (status.epochs.get(1)).is_some_and(|entry| entry.state == EpochState::Closed)
        });
    }
}

/// Runs clients for 60 s in which each log write of `slow_nodes` takes 6 s.
fn delay_log_writes(slow_nodes: &[u16]) -> (Simulation, Vec<Option<NodeId>>) {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    let old_leaders = list_leaders(&simulation.fetch_status().unwrap());
    for &id in slow_nodes {
        simulation.get_host_mut(NodeId(id)).get_job_delay_ms =
            |queue| 6000 * u64::from(matches!(queue, JobQueue::Log(_)));
    }
    simulation.run_for(60_000);
    (simulation, old_leaders)
}

#[test]
fn node_with_a_slower_fsync_than_the_majority_leads_no_shard() {
    let (mut simulation, old_leaders) = delay_log_writes(&[1]);
    assert_eq!(old_leaders[0], Some(NodeId(1)));
    for _ in 0..40 {
        let status = simulation.fetch_status().unwrap();
        for shard in &status.epochs[0].shards {
            assert!(shard.leader > Some(NodeId(1)), "leader={:?}", shard.leader);
        }
        simulation.run_for(2000);
    }
}

#[test]
fn leader_resigns_at_the_first_entry_that_is_ten_seconds_late() {
    let (mut simulation, old_leaders) = delay_log_writes(&[]);
    assert_eq!(old_leaders[0], Some(NodeId(1)));
    simulation.get_host_mut(NodeId(1)).get_job_delay_ms =
        |queue| 9500 * u64::from(matches!(queue, JobQueue::Log(_)));
    simulation.run_for(20_000);
    for shard in &simulation.fetch_status().unwrap().epochs[0].shards {
        assert!(shard.leader > Some(NodeId(1)), "leader={:?}", shard.leader);
    }
}

#[test]
fn resignation_beside_a_second_slow_disk_elects_a_leader() {
    let (mut simulation, _) = delay_log_writes(&[]);
    simulation.get_host_mut(NodeId(1)).get_job_delay_ms =
        |queue| 9500 * u64::from(matches!(queue, JobQueue::Log(_)));
    simulation.get_host_mut(NodeId(2)).get_job_delay_ms =
        |queue| 4000 * u64::from(matches!(queue, JobQueue::Log(_)));
    let mut leaderless_s = 0;
    for _ in 0..120 {
        simulation.run_for(1000);
        let status = simulation.fetch_status().unwrap();
        let has_leaders = (status.epochs[0].shards.iter()).all(|shard| shard.leader.is_some());
        leaderless_s = if has_leaders { 0 } else { leaderless_s + 1 };
        assert!(
            leaderless_s <= 10,
            "a shard has had no leader for over 10 s"
        );
    }
}

#[test]
fn slow_fsync_of_a_majority_moves_no_leadership() {
    for slow_nodes in [&[1, 2][..], &[1, 2, 3]] {
        let (mut simulation, expected) = delay_log_writes(slow_nodes);
        assert_eq!(list_leaders(&simulation.fetch_status().unwrap()), expected);
    }
}

#[test]
fn remedies_for_a_slow_disk_that_the_majority_needs_keep_its_data() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.inject_crash(NodeId(1), 1_000_000);
    simulation.get_host_mut(NodeId(2)).get_job_delay_ms =
        |queue| 100_000 * u64::from(matches!(queue, JobQueue::Log(_)));
    simulation.run_for(90_000);
    let causes = simulation.fetch_status().unwrap().health.causes;
    for (code, expected) in [
        (CauseCode::NoQuorum, "A slow or full disk is not lost"),
        (
            CauseCode::ShardUnavailable,
            "A slow or full disk is not lost",
        ),
        (CauseCode::DiskFailing, "keep the data directory"),
    ] {
        let cause = causes.iter().find(|cause| cause.has_code(code));
        assert!(
            cause.is_some_and(|cause| cause.remedy.contains(expected)),
            "code={code:?}, causes={causes:?}"
        );
    }
}

/// Returns the leaders before and after 90 s in which `slow_nodes` receive bulk data at 1 kB/s.
fn limit_links(slow_nodes: &[u16]) -> [Vec<Option<NodeId>>; 2] {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    let old_leaders = list_leaders(&simulation.fetch_status().unwrap());
    let limits = slow_nodes.iter().map(|&id| (NodeId(id), 1));
    simulation.network.bytes_per_ms.extend(limits);
    (0..8).for_each(|_| simulation.send_new_reports());
    simulation.run_for(90_000);
    [
        old_leaders,
        list_leaders(&simulation.fetch_status().unwrap()),
    ]
}

#[test]
fn node_with_a_slow_link_leads_no_group() {
    let [old_leaders, leaders] = limit_links(&[1]);
    let slow_leader = Some(NodeId(1));
    assert!(old_leaders.contains(&slow_leader));
    assert!(
        !leaders.contains(&slow_leader) && !leaders.contains(&None),
        "{leaders:?}"
    );
}

/// Limits the outbound links of node 1, and runs until it has stepped down.
fn run_until_step_down() -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    let slow_leader = Some(NodeId(1));
    assert!(list_leaders(&simulation.fetch_status().unwrap()).contains(&slow_leader));
    (0..8).for_each(|_| simulation.send_new_reports());
    // The links must be slower than the load for a queue to build up. That load depends on the epoch's
    // random key, which assigns the popular values to the shards.
    simulation.run_for(10_000);
    simulation.network.link_sent_bytes.clear();
    simulation.run_for(10_000);
    let load_bytes_per_ms = simulation.network.link_sent_bytes[&(NodeId(1), NodeId(2))] / 10_000;
    let limits = [2, 3, 4].map(|id| ((NodeId(1), NodeId(id)), load_bytes_per_ms * 2 / 3));
    simulation.network.link_bytes_per_ms.extend(limits);
    simulation.wait_for_status("node 1 has stepped down", 240_000, |status| {
        !list_leaders(status).contains(&slow_leader)
    });
    simulation
}

/// Whether a queue builds up depends on the workload. Without one, the node is right to keep leading.
#[test]
fn links_that_barely_carry_the_load_of_a_leader_do_not_limit_the_intake() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    (0..8).for_each(|_| simulation.send_new_reports());
    let expected_count = count_acknowledgements(&mut simulation, 10_000);
    let limits = [2, 3, 4].map(|id| ((NodeId(1), NodeId(id)), 48));
    simulation.network.link_bytes_per_ms.extend(limits);
    for _ in 0..24 {
        simulation.run_for(10_000);
        let status = simulation.fetch_status();
        if status.is_some_and(|status| !list_leaders(&status).contains(&Some(NodeId(1)))) {
            return;
        }
    }
    let actual_count = count_acknowledgements(&mut simulation, 10_000);
    assert!(
        actual_count > expected_count * 8 / 10,
        "{actual_count} of {expected_count}"
    );
}

#[test]
fn node_with_slow_links_leads_again_only_after_a_backoff() {
    let mut simulation = run_until_step_down();
    for _ in 0..60 {
        simulation.run_for(5000);
        let leaders = simulation
            .fetch_status()
            .map(|status| list_leaders(&status));
        let is_leader = leaders.is_some_and(|leaders| leaders.contains(&Some(NodeId(1))));
        assert!(!is_leader, "the slow node leads again");
    }
    simulation.network.link_bytes_per_ms.clear();
    simulation.wait_for_status("node 1 leads the metadata", 360_000, |status| {
        status.metadata.leader == Some(NodeId(1))
    });
}

/// The appends that node 1 has queued keep arriving long after it steps down.
#[test]
fn queued_appends_of_a_former_leader_delay_no_election() {
    let (mut simulation, slow_leader) = (run_until_step_down(), Some(NodeId(1)));
    simulation.wait_for_status("other nodes lead every group", 5000, |status| {
        let leaders = list_leaders(status);
        !leaders.contains(&slow_leader) && !leaders.contains(&None)
    });
}

#[test]
fn congestion_of_every_link_leaves_each_group_a_leader() {
    let [_, leaders] = limit_links(&[1, 2, 3, 4]);
    assert!(!leaders.contains(&None), "{leaders:?}");
}

#[test]
fn lasting_overload_of_all_links_moves_few_leaderships() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    let limits = simulation.hosts.keys().map(|&id| (id, 1));
    simulation.network.bytes_per_ms.extend(limits);
    let mut leaders = list_leaders(&simulation.fetch_status().unwrap());
    let mut change_count = 0;
    (0..8).for_each(|_| simulation.send_new_reports());
    for _ in 0..60 {
        simulation.run_for(2000);
        let status = simulation.fetch_status();
        for (old, new) in leaders.iter_mut().zip(status.iter().flat_map(list_leaders)) {
            change_count += usize::from(new.is_some() && new != *old);
            *old = new.or(*old);
        }
    }
    assert!(
        change_count <= 2 * leaders.len(),
        "change_count={change_count}"
    );
}

/// Nodes 1 and 2 exchange bulk data at 1 kB/s, and both have a fast link to node 3.
#[test]
fn epoch_closes_although_the_link_between_two_leaders_is_slow() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(60, 1)
    });
    simulation.run_for(10_000);
    simulation.start_clients();
    let links = [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))];
    (simulation.network.link_bytes_per_ms).extend(links.map(|link| (link, 1)));
    (0..8).for_each(|_| simulation.send_new_reports());
    simulation.wait_for_status("the epoch is closed", 150_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
}

/// Node 5 reaches only node 2, whose only other neighbor is node 3.
#[test]
fn epoch_closes_although_a_leader_is_two_hops_from_the_majority() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        storage_node_count: 5,
        shard_count: 5,
        ..create_scenario(60, 1)
    });
    simulation.start_clients();
    simulation.run_for(10_000);
    for (node, other) in [(2, 1), (2, 4), (2, 6), (5, 1), (5, 3), (5, 4), (5, 6)] {
        let links = [(NodeId(node), NodeId(other)), (NodeId(other), NodeId(node))];
        (simulation.network.blocked_until_ms).extend(links.map(|link| (link, u64::MAX)));
    }
    simulation.wait_for_status("epochs 0 and 1 are closed", 180_000, |status| {
        (status.epochs.iter().take(2))
            .filter(|entry| entry.state == EpochState::Closed)
            .count()
            == 2
    });
}

/// Node 2 reaches only node 3, and node 5 only node 4.
#[test]
fn epoch_closes_although_two_leaders_have_no_common_neighbor() {
    let mut simulation = Simulation::new(Scenario {
        profile: Profile::Overlapping,
        storage_node_count: 5,
        shard_count: 5,
        ..create_scenario(60, 1)
    });
    simulation.start_clients();
    simulation.run_for(10_000);
    for (node, neighbor) in [(NodeId(2), NodeId(3)), (NodeId(5), NodeId(4))] {
        for other in (1..=6).map(NodeId).filter(|&other| other != neighbor) {
            let links = [(node, other), (other, node)];
            (simulation.network.blocked_until_ms).extend(links.map(|link| (link, u64::MAX)));
        }
    }
    simulation.wait_for_status("epoch 1 is closed", 180_000, |status| {
        (status.epochs.get(1)).is_some_and(|entry| entry.state == EpochState::Closed)
    });
}
