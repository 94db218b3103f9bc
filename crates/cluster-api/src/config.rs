//! Settings of one node, and the initial state of a cluster.

use std::collections::BTreeMap;
use std::fmt;

use asterism_protocol::{Epoch, EpochSchedule, Metric, NamedSchedule, Schedule, Schedules};
use serde::{Deserialize, Serialize};

use crate::EpochVector;

/// Up to this many storage nodes, shards survive any minority of them, unless a replication factor
/// is set or one zone would then hold half of the replicas.
pub const MAX_FULL_REPLICA_COUNT: usize = 5;

/// The number of a node, from 1. The number of a removed node is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The node's number.
    pub id: NodeId,
    /// The `host:port` at which other nodes reach it.
    pub peer_address: String,
    /// Its failure domain. The replicas of a shard are spread over zones. May be empty.
    pub zone: String,
    /// False for a collector-only node, which holds no replica.
    pub is_storage: bool,
}

/// Settings that hold for the whole cluster and live in its metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The default schedule. [`Self::schedules`] answers for the epochs of any schedule.
    pub schedule: EpochSchedule,
    /// The lowest threshold that a metric may have.
    pub minimum_threshold: u16,
    /// Replicas per shard, 3, 5, 7 or 9. Required above [`MAX_FULL_REPLICA_COUNT`] storage nodes.
    pub replication_factor: Option<u8>,
    /// Shards per epoch. `None` derives it from the number of storage nodes.
    pub shard_count: Option<u16>,
    /// How long a close may wait for relays before it raises `drain_timed_out`. `None` is one day.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub drain_timeout_s: Option<u64>,
    /// The further schedules, in the order of their IDs. The list only grows.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub named_schedules: Vec<NamedSchedule>,
}

impl ClusterSettings {
    /// Returns the default schedule and the named ones.
    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.schedule, &self.named_schedules)
    }

    /// Returns the epoch that `select_epoch` returns for each schedule.
    pub fn select_epochs(&self, select_epoch: impl FnMut(Schedule) -> Epoch) -> EpochVector {
        self.schedules().iter().map(select_epoch).collect()
    }

    /// Returns the epoch of each schedule that contains `unix_ms`.
    pub fn get_epochs_at(&self, unix_ms: u64) -> EpochVector {
        self.select_epochs(|schedule| schedule.epoch_at(unix_ms))
    }

    /// Iterates over the entry of `vector` for each schedule.
    pub fn iterate_entries(&self, vector: EpochVector) -> impl Iterator<Item = Epoch> {
        (self.schedules().iter()).map(move |schedule| vector.get(schedule.id))
    }

    /// Returns `drain_timeout_s` or its default.
    pub fn get_drain_timeout_s(&self) -> u64 {
        self.drain_timeout_s.unwrap_or(24 * 3600)
    }
}

/// The initial state of a cluster. `init` writes the same value to every node's data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// See [`ClusterConfig::id`].
    pub id: Option<String>,
    /// The cluster's settings.
    pub settings: ClusterSettings,
    /// The initial nodes.
    pub members: Vec<Member>,
    /// The initial metrics.
    pub metrics: Vec<Metric>,
    /// The annotations of `metrics`, by name.
    pub annotations: BTreeMap<String, crate::MetricAnnotations>,
}

/// The `[cluster]` section of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    /// A random text of `init`, which the data directory has too. A node refuses that of another cluster.
    /// A cluster of an earlier release has none.
    pub id: Option<String>,
    /// Nodes to contact when the data directory is empty, as `[node_id, "host:port"]` pairs.
    pub seed_peers: Vec<(NodeId, String)>,
    /// Memory for the dedup indexes and sealed stores of all replicas on this node.
    pub memory_budget_mib: usize,
    /// Reports are refused when free disk space is below this, so that epochs can still close.
    pub disk_reserve_mib: u64,
    /// The rate at which this node downloads snapshots and result files.
    pub transfer_rate_mib_per_s: u64,
    /// How long a node may be down before its replicas are rebuilt on other nodes.
    pub rebuild_delay_s: u64,
    /// Whether the verdict is critical without a relay, even if none has reported since the start.
    pub expect_relays: bool,
    /// The report log has each epoch's key wrapped to this one. See [`crate::RecoveryKey`].
    pub recovery_public_key: Option<asterism_envelope::EnvelopeKey>,
    /// Has no effect. `init` of release 0.4.0-dev wrote it.
    #[serde(skip_serializing)]
    pub report_log_backlog_mib: Option<u64>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            id: None,
            seed_peers: Vec::new(),
            memory_budget_mib: 2048,
            disk_reserve_mib: 1024,
            transfer_rate_mib_per_s: 100,
            rebuild_delay_s: 120,
            expect_relays: false,
            recovery_public_key: None,
            report_log_backlog_mib: None,
        }
    }
}
