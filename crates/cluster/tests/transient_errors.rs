//! A failed disk operation is retried, and never mistaken for damage.

use std::sync::Arc;

use asterism_cluster::{
    GroupId, Job, JobQueue, Node, NodeOptions, Output, TICK_INTERVAL_MS, Timestamp, Tuning,
    initialize_disk,
};
use asterism_cluster_api::{ClusterConfig, ClusterSettings, EpochState, Genesis, Member, NodeId};
use asterism_protocol::{Epoch, EpochSchedule};
use asterism_storage::MemoryDisk;

const EPOCH: Epoch = Epoch(1);
const SCHEDULE: EpochSchedule = EpochSchedule {
    origin_s: 0,
    length_s: 100,
    grace_period_s: 0,
};
const CLOSE_MS: u64 = 2000;

fn create_single_node(disk: &MemoryDisk) -> Node {
    let (node_id, disk) = (NodeId(1), Arc::new(disk.clone()));
    let genesis = Genesis {
        settings: ClusterSettings {
            schedule: SCHEDULE,
            minimum_threshold: 50,
            replication_factor: None,
            shard_count: Some(1),
        },
        members: vec![Member {
            id: node_id,
            peer_address: "node-1".into(),
            zone: String::new(),
            is_storage: true,
        }],
        metrics: Vec::new(),
    };
    initialize_disk(disk.clone(), node_id, &genesis).unwrap();
    let options = NodeOptions {
        node_id,
        config: ClusterConfig {
            disk_reserve_mib: 0,
            ..ClusterConfig::default()
        },
        // Every job writes a checkpoint before its other work.
        tuning: Tuning {
            checkpoint_interval_bytes: 1,
            ..Tuning::default()
        },
        disk,
        seed: [1; 32],
    };
    Node::open(options).unwrap()
}

#[test]
fn epoch_closes_without_a_repair_whichever_disk_operation_fails() {
    for operation_count in 0.. {
        let disk = MemoryDisk::new(0);
        let mut node = create_single_node(&disk);
        let mut replica_jobs: Vec<Job> = Vec::new();
        for monotonic_ms in (0..10_000).step_by(TICK_INTERVAL_MS as usize) {
            if monotonic_ms == CLOSE_MS {
                disk.set_operation_limit(Some(operation_count));
            }
            let unix_ms = SCHEDULE.close_ms(EPOCH) - CLOSE_MS + monotonic_ms;
            node.set_time(Timestamp {
                monotonic_ms,
                unix_ms,
            });
            node.handle_tick();
            // A replica's jobs are slow, so that entries commit while one runs.
            if monotonic_ms % 250 == 0 {
                replica_jobs
                    .drain(..)
                    .for_each(|job| node.handle_completion(job.run()));
            }
            node.submit_intake(EPOCH, 0, Default::default(), drop);
            for _ in 0..4 {
                for output in node.poll_outputs() {
                    let Output::Job(job) = output else { continue };
                    match job.queue {
                        JobQueue::Replica(GroupId::Shard(..)) => replica_jobs.push(job),
                        _ => node.handle_completion(job.run()),
                    }
                }
            }
            if node.collect_gauges().io_error_count > 0 {
                disk.set_operation_limit(None);
            }
        }
        let gauges = node.collect_gauges();
        let state = node.create_view().epochs[&EPOCH].state;
        assert_eq!(
            (gauges.repair_count, state),
            (0, EpochState::Closed),
            "operation_count={operation_count}"
        );
        if gauges.io_error_count == 0 {
            assert!(
                operation_count > 50,
                "only {operation_count} operations were tested"
            );
            break;
        }
    }
}
