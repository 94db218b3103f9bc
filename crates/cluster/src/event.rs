//! The inputs and the outputs of a [`crate::Node`].

use std::collections::BTreeMap;
use std::sync::Arc;

use asterism_cluster_api::{
    AdminCommand, AdminError, Cause, ClusterStatus, ClusterView, Health, IntakeOutcome, NodeId,
    ReadError, ReplayBatch, ReplayOutput, Submission, TimeReading,
};
use asterism_envelope::{RelayDirective, RelaySync, VerificationKey};
use asterism_protocol::{Epoch, KeysDocument};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use asterism_storage::StorageError;
use asterism_transport::TrafficClass;
use bytes::Bytes;

use crate::job::{Job, JobResult};
use crate::store_calls::{StoreCall, StoreResult};

/// Takes the answer to a request. The node calls it once, unless the node stops first.
pub type Reply<T> = Box<dyn FnOnce(T)>;

/// An input of the node.
pub enum Event {
    /// Advances every timeout. Send it every [`crate::TICK_INTERVAL_MS`], and skip missed ticks.
    Tick,
    /// A frame has arrived from this authenticated node.
    Frame(NodeId, Bytes),
    /// Frames to or from this node were lost.
    Disconnect(NodeId),
    /// A job has finished. The results of one queue must arrive in its order.
    JobResult(JobResult),
    /// The store has answered the [`StoreCall`] with this ID.
    StoreResult(u64, StoreResult),
    /// See [`asterism_cluster_api::Cluster::submit_intake`].
    SubmitIntake(Submission, Reply<IntakeOutcome>),
    /// See [`asterism_cluster_api::Cluster::read_shard`].
    ReadShard {
        /// The epoch of the shard.
        epoch: Epoch,
        /// The shard to read.
        shard: ShardId,
        /// What to read.
        query: ShardQuery,
        /// Takes the response.
        reply: Reply<Result<ShardResponse, ReadError>>,
    },
    /// See [`asterism_cluster_api::Cluster::execute_command`].
    ExecuteCommand(AdminCommand, Reply<Result<(), AdminError>>),
    /// See [`asterism_cluster_api::Cluster::fetch_revision`].
    FetchRevision(Reply<Option<u32>>),
    /// See [`asterism_cluster_api::Cluster::fetch_view`].
    FetchView(Reply<Option<Arc<ClusterView>>>),
    /// See [`asterism_cluster_api::Cluster::fetch_time`].
    FetchTime(Reply<TimeReading>),
    /// See [`asterism_cluster_api::Cluster::fetch_status`].
    FetchStatus(Reply<Result<ClusterStatus, Health>>),
    /// See [`asterism_cluster_api::Cluster::report_causes`].
    ReportCauses(&'static str, Vec<Cause>),
    /// See [`asterism_cluster_api::Cluster::report_verification_keys`].
    ReportVerificationKeys(Vec<VerificationKey>),
    /// See [`asterism_cluster_api::Cluster::sync_relay`].
    SyncRelay(Box<RelaySync>, Reply<Option<RelayDirective>>),
    /// See [`asterism_cluster_api::Cluster::report_randomness`].
    ReportRandomness(Vec<Option<KeysDocument>>),
    /// See [`asterism_cluster_api::Cluster::take_replay_batch`].
    TakeReplayBatch(Reply<ReplayBatch>),
    /// See [`asterism_cluster_api::Cluster::finish_replay_batch`].
    FinishReplayBatch(u64, Option<ReplayOutput>),
    /// Starts a graceful shutdown: the node transfers its leaderships to other nodes.
    Shutdown,
}

/// An effect that the driver carries out.
pub enum Action {
    /// Sends a frame at most once. Report a known loss with [`Event::Disconnect`].
    SendFrame {
        /// The receiver.
        peer: NodeId,
        /// The connection to use.
        class: TrafficClass,
        /// The parts whose concatenation the receiver gets in [`Event::Frame`].
        frame: Vec<Bytes>,
    },
    /// Runs a job with [`crate::execute_job`].
    RunJob(Job),
    /// Executes a request on the report log's store.
    CallStore(StoreCall),
    /// Publishes a new view to the HTTP services.
    PublishView(Arc<ClusterView>),
    /// Replaces the addresses of the other nodes.
    SetPeers(BTreeMap<NodeId, String>),
    /// Stops the node, because this build cannot read one of its replicas.
    Stop(StorageError),
}
