//! Replicas and leaders of an open epoch that move by load.

use asterism_cluster_api::{AdminCommand, ClusterStatus, Member, NodeId};
use rand::RngExt;

use super::{create_scenario, get_current_epoch};
use crate::simulation::{Host, Simulation, create_member};
use crate::workload::DEEPEST_METRIC_INDEX;
use crate::{Profile, Scenario, start_simulation};

/// Node 4 is the collector-only node.
const ADDED_NODE: NodeId = NodeId(5);
const SHARD_COUNT: u16 = 4;

/// Starts the cluster together with epoch 0. No fault then excuses a mark.
fn start_at_origin(mut scenario: Scenario) -> Simulation {
    scenario.schedule.origin_s = Simulation::new(scenario.clone()).now_ms / 1000;
    let mut simulation = start_simulation(scenario);
    simulation.model.is_log_complete = true;
    simulation
}

/// Returns three storage nodes with 20 s of reports, and a fourth one in a zone of its own.
fn start_with_added_node(seed: u64, profile: Profile, length_s: u64) -> Simulation {
    let scenario = Scenario {
        seed,
        profile,
        shard_count: SHARD_COUNT,
        tuning: Scenario::from_seed(seed).tuning,
        ..create_scenario(length_s, 1)
    };
    let mut simulation = start_at_origin(scenario);
    simulation.run_for(20_000);
    let member = Member {
        zone: "zone-3".into(),
        ..create_member(ADDED_NODE, true)
    };
    simulation.execute_command(AdminCommand::AddNode(member), |simulation| {
        (simulation.hosts).insert(ADDED_NODE, Host::new(true, &mut simulation.rng));
        simulation.start_node(ADDED_NODE);
    });
    simulation
}

fn list_placements(status: &ClusterStatus) -> Vec<Vec<NodeId>> {
    let shards = get_current_epoch(status).shards.iter();
    Vec::from_iter(shards.map(|shard| shard.replicas.clone()))
}

/// Returns whether each of the four storage nodes has three replicas and leads one.
fn is_balanced(status: &ClusterStatus) -> bool {
    let shards = &get_current_epoch(status).shards;
    let is_settled = shards.iter().all(|shard| {
        shard.healthy_replicas.len() == 3
            && (shard.replicas.iter()).all(|node| shard.healthy_replicas.contains(node))
    });
    is_settled
        && [1, 2, 3, 5].map(NodeId).iter().all(|&node| {
            let holders = shards.iter().filter(|shard| shard.replicas.contains(&node));
            holders.count() == 3 && shards.iter().any(|shard| shard.leader == Some(node))
        })
}

#[test]
fn added_node_takes_its_share_without_a_late_acknowledgement_or_a_degraded_epoch() {
    let mut simulation = start_with_added_node(0, Profile::Healthy, 120);
    simulation.wait_for_status("the epoch is balanced", 30_000, |status| {
        let availability = get_current_epoch(status).availability;
        assert_eq!(availability, asterism_cluster_api::Availability::Available);
        is_balanced(status)
    });
    let placements = list_placements(&simulation.fetch_status().unwrap());
    for _ in 0..15 {
        simulation.run_for(1000);
        let status = simulation.fetch_status().unwrap();
        assert_eq!(list_placements(&status), placements);
    }
    for tracked in &simulation.model.reports {
        if let Some(start_ms) = tracked.first_attempt_ms {
            let latency_ms = tracked.acknowledged_ms.unwrap_or(simulation.now_ms) - start_ms;
            assert!(latency_ms < 2000, "latency_ms is {latency_ms}");
        }
    }
    simulation.finish_run();
}

/// Each fault starts within a second of a move, so the seeds cover its steps.
#[test]
fn moves_survive_the_failure_of_their_source_their_target_or_all_nodes() {
    for seed in 0..4 {
        let mut simulation = start_with_added_node(seed, Profile::Overlapping, 160);
        let mut placements = list_placements(&simulation.fetch_status().unwrap());
        for fault_index in seed..seed + 3 {
            let mut source = None;
            let deadline_ms = simulation.now_ms + 40_000;
            while source.is_none() {
                assert!(simulation.now_ms < deadline_ms, "no move, seed={seed}");
                simulation.run_for(50);
                if let Some(status) = simulation.fetch_status() {
                    let previous = std::mem::replace(&mut placements, list_placements(&status));
                    source = (previous.iter().zip(&placements))
                        .filter(|(_, new)| new.contains(&ADDED_NODE))
                        .find_map(|(old, new)| old.iter().find(|id| !new.contains(id)).copied());
                }
            }
            let delay_ms = simulation.rng.random_range(0..800);
            simulation.run_for(delay_ms);
            let nodes = match fault_index % 3 {
                0 => Vec::from_iter(source),
                1 => vec![ADDED_NODE],
                _ => Vec::from_iter(simulation.hosts.keys().copied()),
            };
            (nodes.into_iter()).for_each(|id| simulation.inject_power_loss(id, 2000));
        }
        simulation.wait_for_status("the epoch is balanced", 40_000, is_balanced);
        simulation.finish_run();
    }
}

#[test]
fn holders_of_a_shard_with_a_hot_tag_give_up_other_replicas() {
    let mut scenario = Scenario {
        storage_node_count: 6,
        replication_factor: Some(3),
        shard_count: 6,
        ..create_scenario(340, 1)
    };
    scenario.tuning.backlog_limit_bytes = 1 << 18;
    let mut simulation = start_at_origin(scenario);
    let count_replicas = |status: &ClusterStatus| {
        let nodes = list_placements(status).concat();
        let counts = (1..=6).map(|id| nodes.iter().filter(|node| node.0 == id).count());
        (counts.clone().min(), counts.max())
    };
    // One client has one share, so its tag stays sealed and each report goes to the tag's shard.
    for second in 0..270 {
        let (epoch, first_index) = (
            asterism_protocol::Epoch::new(0),
            simulation.model.reports.len(),
        );
        for _ in 0..30 {
            let values = (DEEPEST_METRIC_INDEX, vec!["hot".to_owned(); 16]);
            let report =
                (simulation.workload).seal_measurement(epoch, 0, values, &mut simulation.rng);
            simulation.model.add_report(report);
        }
        simulation.schedule_attempt(0, first_index..simulation.model.reports.len());
        simulation.run_for(1000);
        if second == 200 {
            let status = simulation.fetch_status().unwrap();
            assert_eq!(count_replicas(&status), (Some(3), Some(3)));
        }
    }
    let (min_count, max_count) = count_replicas(&simulation.fetch_status().unwrap());
    assert!(min_count < Some(3) && max_count > Some(3));
    simulation.finish_run();
}
