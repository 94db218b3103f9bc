//! More reports than the shards can apply: their backlog stays bounded in memory and in time.

use asterism_cluster::{JobQueue, RaftGroupId, Tuning};
use asterism_cluster_api::{IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery};

use super::create_scenario;
use super::disk_space::{start_cluster, submit_reports};
use crate::Scenario;
use crate::simulation::Simulation;

const NODE: NodeId = NodeId(1);

fn delay_shard_jobs<const DELAY_MS: u64>(simulation: &mut Simulation) {
    for host in simulation.hosts.values_mut() {
        host.get_job_delay_ms = |queue| {
            DELAY_MS * u64::from(matches!(queue, JobQueue::Replica(RaftGroupId::Shard(..))))
        };
    }
}

fn check_recovery_from_overload(mut simulation: Simulation) {
    simulation.run_for(10_000);
    let outcome =
        simulation.wait_for_reply(|simulation, reply| submit_reports(simulation, None, reply));
    assert_eq!(outcome, Some(IntakeOutcome::Accepted));
}

#[test]
fn backlog_of_many_shards_follows_the_limit_of_the_node() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let mut simulation = start_cluster(Scenario {
        shard_count: 24,
        tuning: Tuning {
            node_backlog_limit_bytes: LIMIT_BYTES,
            intake_part_bytes: 1 << 20,
            ..Tuning::default()
        },
        ..create_scenario(600, 1)
    });
    simulation.run_for(5000);
    delay_shard_jobs::<300>(&mut simulation);
    // 26 MB in all.
    for _ in 0..400 {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
    }
    let measure_backlog = |_| {
        simulation.run_for(50);
        let process = simulation.hosts[&NODE].process.as_ref().unwrap();
        process.node.collect_gauges().backlog_bytes
    };
    let peak_bytes = (0..100).map(measure_backlog).max().unwrap();
    // A delivery also counts at its source until the acknowledgement is applied.
    assert!(
        (LIMIT_BYTES / 2..=3 * LIMIT_BYTES).contains(&peak_bytes),
        "peak_bytes={peak_bytes}"
    );
    check_recovery_from_overload(simulation);
}

#[test]
fn reads_succeed_while_reports_arrive_faster_than_a_shard_applies_them() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        tuning: Tuning::default(),
        ..create_scenario(600, 1)
    });
    // A job applies 2 MiB, and 5 MB arrive each second.
    delay_shard_jobs::<1000>(&mut simulation);
    for _ in 0..1000 {
        submit_reports(&mut simulation, None, Box::new(|_| {}));
        simulation.run_for(13);
    }
    let process = simulation.hosts[&NODE].process.as_ref().unwrap().id;
    let response = simulation.wait_for_reply(|simulation, reply| {
        let shard = (Epoch::new(0), ShardId(0));
        simulation.read_shard(process, shard, ShardQuery::Counters, |_, response| {
            reply(response)
        })
    });
    assert!(matches!(response, Some(Ok(_))), "{response:?}");
    delay_shard_jobs::<0>(&mut simulation);
    check_recovery_from_overload(simulation);
}
