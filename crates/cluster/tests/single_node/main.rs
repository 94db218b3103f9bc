//! Tests that drive a cluster of one node with a virtual clock.

mod stored_formats;
mod transient_errors;

use std::sync::Arc;

use asterism_cluster::{Node, NodeOptions, Tuning, initialize_disk};
use asterism_cluster_api::{ClusterConfig, ClusterSettings, Genesis, Member, NodeId};
use asterism_protocol::{EpochSchedule, Metric};
use asterism_storage::Disk;

const NODE_ID: NodeId = NodeId(1);
const SCHEDULE: EpochSchedule = EpochSchedule {
    origin_s: 0,
    length_s: 100,
    grace_period_s: 0,
};

fn initialize_node(disk: Arc<dyn Disk>, metrics: Vec<Metric>) {
    let genesis = Genesis {
        id: None,
        annotations: Default::default(),
        settings: ClusterSettings {
            schedule: SCHEDULE,
            minimum_threshold: 50,
            replication_factor: None,
            shard_count: Some(1),
            drain_timeout_s: None,
            named_schedules: Vec::new(),
        },
        members: vec![Member {
            id: NODE_ID,
            peer_address: "node-1".into(),
            zone: String::new(),
            is_storage: true,
        }],
        metrics,
    };
    initialize_disk(disk, NODE_ID, &genesis).unwrap();
}

fn open_node(disk: Arc<dyn Disk>, checkpoint_interval_bytes: u64) -> Node {
    Node::open(create_options(disk, checkpoint_interval_bytes)).unwrap()
}

fn create_options(disk: Arc<dyn Disk>, checkpoint_interval_bytes: u64) -> NodeOptions {
    NodeOptions {
        node_id: NODE_ID,
        config: ClusterConfig {
            disk_reserve_mib: 0,
            ..ClusterConfig::default()
        },
        tuning: Tuning {
            checkpoint_interval_bytes,
            ..Tuning::default()
        },
        disk,
        has_report_log: false,
        seed: [1; 32],
        sleep: drop,
    }
}
