//! The interface between the HTTP services of a node and the replicated cluster.
//!
//! The collector and the operator listener depend on [`Cluster`] alone, so they know nothing of
//! Raft, leaders or replicas.

mod admin;
mod config;
mod epoch_vector;
mod health;
mod intake_rules;
mod metric_record;
mod node_health;
mod recovery_key;
mod relay_ring;
mod replay;
mod status;
mod stop_risks;
mod view;
mod zones;

use std::sync::Arc;
use std::time::Duration;

pub use admin::{AdminCommand, AdminError, NodeCommand, UNREAD_LOG_REJECTION};
pub use asterism_envelope::{
    RelayDirective, RelayReport, RelayRole, RelaySync, SpoolReport, VerificationKey,
};
use asterism_protocol::{Epoch, KeysDocument};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use bytes::Bytes;
pub use config::{ClusterConfig, ClusterSettings, Genesis, MAX_FULL_REPLICA_COUNT, Member, NodeId};
pub use epoch_vector::EpochVector;
pub use health::{Acknowledgement, Cause, CauseCode, Health, HealthState, Severity};
pub use intake_rules::Refusal;
pub use metric_record::{MetricAnnotations, MetricRecord};
pub use node_health::{NodeFault, NodeHealth};
pub use recovery_key::RecoveryKey;
pub use relay_ring::{MIN_RELAY_ZONE_COUNT, RelayRing};
pub use replay::{ReplayBatch, ReplayOutput};
pub use status::{
    Availability, ClusterStatus, Deletion, EpochStatus, GroupStatus, NodeStatus, RelayStatus,
    ScrubStatus,
};
pub use stop_risks::StopRisk;
use tokio::sync::watch;
pub use view::{
    ClusterView, EpochState, EpochView, TimeReading, derive_envelope_key_material, get_envelope_key,
};
pub use zones::find_zone_tolerant_count;

/// A collector answers a request this long after it has the head. The rest of 2 s is for the timers'
/// granularity and the network.
pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1700);
/// The same for a relay's batch: nearly all of the default `gateway_timeout_ms`, because a batch that
/// times out is only sent again.
pub const RELAY_COMMIT_TIMEOUT: Duration = Duration::from_secs(14);
/// How long a relay's batch waits for the cluster's revision before it gets a provisional verdict.
pub const BATCH_REVISION_TIMEOUT: Duration = Duration::from_secs(1);

/// A node's connection to the cluster. Every method routes and retries by itself, and returns
/// within its timeout.
#[async_trait::async_trait]
pub trait Cluster: Send + Sync + 'static {
    /// Returns a receiver of this node's view of the cluster, which changes rarely.
    fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>>;

    /// Returns the current view.
    fn get_view(&self) -> Arc<ClusterView> {
        self.watch_view().borrow().clone()
    }

    /// Returns why the cluster refuses new reports at this moment, if it does. This is one atomic
    /// load, so that a collector can refuse a request before it spends CPU on it.
    fn get_backpressure(&self) -> Option<Unavailable>;

    /// Returns the resource that is about to run out, if any. This is one atomic load.
    fn get_scarce_resource(&self) -> Option<ScarceResource>;

    /// Returns 0 while a majority of each shard's replicas has twice `disk_reserve_mib` for new reports.
    /// It rises to 100 at `disk_reserve_mib`, and a drain does not lower it. This is one atomic load.
    fn get_disk_pressure_percent(&self) -> u8 {
        0
    }

    /// Writes the reports to the report log, and then commits them to any shard of their epoch. It
    /// returns within a tick after the timeout.
    async fn submit_intake(&self, submission: Submission) -> IntakeOutcome;

    /// Waits for reports that this node replays from the report log. Returns `None` if there will be
    /// none. A node takes part in replays only while its collector calls this.
    async fn take_replay_batch(&self) -> Option<ReplayBatch> {
        None
    }

    /// Commits `output` for the batch `id`. With `None`, the batch is read again later.
    fn finish_replay_batch(&self, _id: u64, _output: Option<ReplayOutput>) {}

    /// Executes `query` on one shard, or on its result file once `epoch` is closed. Counters and
    /// rows are linearizable. The key feed comes from the nearest replica and may lag.
    async fn read_shard(
        &self,
        epoch: Epoch,
        shard: ShardId,
        query: ShardQuery,
    ) -> Result<ShardResponse, ReadError>;

    /// Commits `command`, and returns once this node's view includes it. Commands are idempotent.
    async fn execute_command(&self, command: AdminCommand) -> Result<(), AdminError>;

    /// Returns [`ClusterView::revision`] by a linearizable read, or `None` without a majority of the
    /// metadata group. A view that has reached it has every metric that was registered before the call.
    async fn fetch_revision(&self) -> Option<u32>;

    /// Returns the view after a linearizable read of the metadata, or `None` without a majority of the
    /// metadata group. It has every change that was committed before the call.
    async fn fetch_view(&self) -> Option<Arc<ClusterView>>;

    /// Returns the time, or `None` if the node has stopped. It sends no request.
    async fn fetch_time(&self) -> Option<TimeReading>;

    /// Returns the status that the metadata leader has collected, or without a leader what this
    /// node knows by itself. A node without metadata has only a verdict, which says why.
    async fn fetch_status(&self) -> Result<ClusterStatus, Health>;

    /// Replaces the causes that `service` on this node adds to the verdict of every node.
    fn report_causes(&self, service: &'static str, causes: Vec<Cause>);

    /// Passes on the keys of a configuration that this node signs, to compare them with the others'.
    fn report_verification_keys(&self, keys: Vec<VerificationKey>);

    /// Passes on the latest answer of each randomness replica, `None` for one that does not serve.
    /// The cluster commits [`ClusterView::public_keys`] from them, and checks its clocks.
    fn report_randomness(&self, documents: Vec<Option<KeysDocument>>);

    /// Passes on the state of a relay. Returns `None` until the node is ready and every node is upgraded.
    async fn sync_relay(&self, sync: RelaySync) -> Option<RelayDirective>;
}

/// The `service` of [`Cluster::report_causes`] that marks a node as one that takes reports.
pub const COLLECTOR_SERVICE: &str = "collector";

/// The argument of [`Cluster::submit_intake`].
#[derive(Clone, Default)]
pub struct Submission {
    /// The epoch of the reports.
    pub epoch: Epoch,
    /// The generation of the epoch that `intake` was built for.
    pub generation: u32,
    /// The length of the metric list that `intake` was built with.
    pub metric_count: u32,
    /// The output of an `IntakeBuilder`, of at most 16 MiB.
    pub intake: Bytes,
    /// The same reports as received, in batches that [`asterism_protocol::parse_batch`] accepts.
    pub reports: Vec<Bytes>,
    /// The time until the outcome is due.
    pub timeout: Duration,
}

impl Submission {
    /// Returns the total size of `reports`.
    pub fn get_reports_bytes(&self) -> usize {
        self.reports.iter().map(Bytes::len).sum()
    }
}

/// The outcome of [`Cluster::submit_intake`], for every report in the intake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum IntakeOutcome {
    /// Committed before the shard's intake closed (204).
    Accepted,
    /// The epoch is closed, and no attempt saved anything (410).
    Closed,
    /// The epoch has not started (425).
    NotStarted,
    /// Refused, or the outcome is unknown (503).
    Unavailable(Unavailable),
}

/// Why the cluster cannot serve a request now. A later retry may succeed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error,
)]
pub enum Unavailable {
    /// The node is starting or stopping.
    #[error("the node is starting or stopping")]
    NotReady,
    /// No leader with a majority of replicas is reachable.
    #[error("no majority of replicas is reachable")]
    NoQuorum,
    /// The backlog of the shards is at its limit.
    #[error("the backlog of the shards is at its limit")]
    Overloaded,
    /// Free disk space is below the reserve.
    #[error("free disk space is below disk_reserve_mib")]
    DiskFull,
    /// The request timed out, and its outcome is unknown.
    #[error("the request timed out, and its outcome is unknown")]
    Timeout,
    /// No node that is up has the result file.
    #[error("no reachable node has an intact copy of the result file")]
    ResultMissing,
    /// A file exists, but reading it failed.
    #[error("a node cannot read the file from its disk")]
    DiskError,
    /// A download names a transfer that has expired, or a range outside of it.
    #[error("the transfer has expired, or has no such chunk")]
    UnknownTransfer,
    /// The counts may be too low until the replay, which has this progress in percent, has ended.
    #[error("the epoch is being replayed from the report log, and {0}% is done")]
    Replaying(u8),
    /// The node cannot write the reports to the report log. No node sends this to another.
    #[error("the store of the report log is down, too slow, or not this cluster's")]
    ReportLog,
    /// A command may have taken effect, or may still do so, but the report log is not known to have it.
    #[error(
        "the report log has not confirmed the command, so its outcome is unknown; repeat it once \
         `asterism status` lists no failure of the log's store"
    )]
    UnloggedCommand,
}

/// A resource that must be shared fairly, because little of it is left. Later ones are more urgent.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
    thiserror::Error,
)]
pub enum ScarceResource {
    /// A shard has less than half of its credit.
    #[error("the backlog of the shards is near its limit")]
    Credit,
    /// A shard has no majority of replicas with twice the reserve of free space.
    #[error("free disk space is below twice disk_reserve_mib")]
    DiskSpace,
    /// The same with 1.5 times the reserve.
    #[error("free disk space is below 1.5 times disk_reserve_mib")]
    CriticalDiskSpace,
}

/// An error of [`Cluster::read_shard`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The epoch was never created, or its results have expired.
    #[error("epoch {0} does not exist, or its results have expired")]
    UnknownEpoch(Epoch),
    /// No replica answered.
    #[error("shard {shard} of epoch {epoch} is unavailable: {cause}")]
    Unavailable {
        /// The epoch of the read.
        epoch: Epoch,
        /// The shard of the read.
        shard: ShardId,
        /// Why no replica answered.
        cause: Unavailable,
    },
}
