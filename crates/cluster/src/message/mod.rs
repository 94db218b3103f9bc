//! The protocol between nodes. A frame may be lost or delayed, but is delivered at most once.
//!
//! [`crate::version`] has the rules for adding a variant or a field.

mod generations;
mod raft_message;
mod rollback;

use std::collections::BTreeMap;
use std::sync::Arc;

use asterism_cluster_api::{AdminCommand, ClusterStatus, NodeId, ScarceResource, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{StoreRequest, StoreResponse};
use asterism_shard::{ChannelBatch, KeyFeedPage, Position, ShardId, ShardQuery, ShardResponse};
use asterism_storage::FormatVersion;
use asterism_transport::TrafficClass;
use bytes::Bytes;
pub(crate) use generations::GenerationIds;
pub(crate) use raft_message::{OmittedPayload, RaftMessage};
pub(crate) use rollback::{Evidence, RollbackPing, RollbackRisk, UnwitnessedStart};
use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoint;
use crate::disk_monitor::SpacePing;
use crate::history::{CheckRequest, CheckResult, Dependencies, StreamLength};
use crate::ids::{DiskId, LogId, LogPositions, RaftGroupId, ReplicaId};
use crate::metadata::{
    LogChange, Loss, Metadata, MetadataSuffix, MetricPrefix, NodeReport, RebuildChange, ResultId,
    Tombstone,
};
use crate::rebuild::{Assignment, ReplayInput, ReplayReport};
use crate::recovery::{Generation, RecoveryRequest, RecoveryResponse};
use crate::store_calls::{LocationPing, StorePing};
use crate::stored::encode_value;

/// Larger metadata would delay the heartbeats behind it.
const MAX_CONTROL_METADATA_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Frame {
    #[serde(skip)]
    pub version: FormatVersion,
    /// Random for each start of the sender.
    pub boot_id: u64,
    pub log_positions: LogPositions,
    pub metadata_version: u64,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub generation_ids: GenerationIds,
    /// See [`crate::latency_demand::LatencyDemand::has_own_demand`].
    #[serde(default, with = "asterism_storage::since_v5")]
    pub demands_low_latency: bool,
    pub messages: Vec<Message>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("frame version is {0}, expected 1 to {max}", max = FormatVersion::CURRENT)]
    Version(FormatVersion),
    /// The frame lacks fields that both nodes know, because its sender has not heard the receiver.
    /// It has the sender's address, if the frame has a ping.
    #[error("frame is older than the common version {0}")]
    Downgraded(FormatVersion, Option<String>),
    #[error("frame is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

impl Frame {
    /// Returns the parts of `version || frame || payload sizes || payloads`. The payloads of entries
    /// and batches follow the encoded frame, so that neither end copies them. A frame of
    /// an earlier version ends with the sender's own, which a node of version 1 ignores.
    pub fn encode(mut self) -> Vec<Bytes> {
        let mut parts = vec![Bytes::new()];
        self.visit_payloads(|payload| parts.push(std::mem::take(payload)));
        let sizes: Vec<_> = parts[1..].iter().map(Bytes::len).collect();
        let version = self.version;
        parts[0] = version.run_codec(|| encode_value(&(version, &self, sizes)).into());
        if version < FormatVersion::CURRENT {
            parts.push(Bytes::from_static(&[FormatVersion::CURRENT.0]));
        }
        parts
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, FrameError> {
        let (version, content) = postcard::take_from_bytes::<FormatVersion>(bytes)?;
        if !version.is_supported() {
            return Err(FrameError::Version(version));
        }
        let ((mut frame, sizes), mut rest) =
            version.run_codec(|| postcard::take_from_bytes::<(Self, Vec<usize>)>(content))?;
        frame.version = version;
        let mut payloads = sizes.into_iter().map(|size| rest.split_off(..size));
        let mut is_complete = true;
        frame.visit_payloads(|payload| match payloads.next().flatten() {
            Some(slice) => *payload = bytes.slice_ref(slice),
            None => is_complete = false,
        });
        if !is_complete {
            return Err(postcard::Error::DeserializeUnexpectedEnd.into());
        }
        let sender_version = rest.first().copied().map_or(version, FormatVersion);
        match sender_version.min(FormatVersion::CURRENT) {
            common_version if common_version > version => {
                let address = frame
                    .messages
                    .into_iter()
                    .find_map(|message| match message {
                        Message::Ping(ping) => ping.address,
                        _ => None,
                    });
                Err(FrameError::Downgraded(common_version, address))
            }
            _ => Ok(frame),
        }
    }

    /// Removes what the sender may not send. A removed node keeps a valid certificate, and may only
    /// learn of its removal.
    pub fn remove_forbidden(&mut self, is_sender_removed: bool, is_forwarded: bool) {
        self.messages.retain_mut(|message| match message {
            Message::Ping(ping) if is_sender_removed => {
                ping.rollback_check = None;
                ping.led_groups.clear();
                ping.rollback = RollbackPing::default();
                true
            }
            Message::Request(_, Request::ReadMetadata | Request::ReadMetadataSuffix(_)) => true,
            Message::Forward { .. } if is_forwarded => false,
            _ => !is_sender_removed,
        });
    }

    fn visit_payloads(&mut self, mut visit: impl FnMut(&mut Bytes)) {
        for message in &mut self.messages {
            match message {
                Message::Raft(_, message) => message.iterate_payloads().for_each(&mut visit),
                Message::Batch { batch, .. } => visit(&mut batch.payload),
                Message::Forward { frame: payload, .. }
                | Message::Request(
                    _,
                    Request::Intake {
                        intake: payload, ..
                    },
                )
                | Message::Request(_, Request::ReplayInput(ReplayInput { payload, .. }))
                | Message::Response(_, Response::Chunk(payload)) => visit(payload),
                _ => {}
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Ping(Box<Ping>),
    /// A frame that a third node forwards, because the direct link is broken or that node needs the
    /// payload too.
    Forward {
        source: NodeId,
        destination: NodeId,
        is_control: bool,
        frame: Bytes,
    },
    Raft(RaftGroupId, RaftMessage),
    /// Asks the leader to add a replica that it may not know.
    Join(RaftGroupId, ReplicaId),
    /// Channel output, from leader to leader. The receiver must know `metric_count` metrics.
    Batch {
        epoch: Epoch,
        metric_count: u32,
        batch: ChannelBatch,
        /// The position of the source from which the batch comes, or a later one.
        #[serde(default, with = "asterism_storage::since_v5")]
        position: Option<Position>,
        /// Names the payload in an [`OmittedPayload`], as its call ID names that of a request.
        #[serde(default, with = "asterism_storage::since_v5")]
        payload_id: Option<u64>,
    },
    /// `destination` has applied the batches of `source` through `sequence`.
    BatchAcknowledgement {
        epoch: Epoch,
        source: ShardId,
        destination: ShardId,
        sequence: u64,
        /// Whether the batch after `sequence` has arrived and waits to be applied.
        is_next_queued: bool,
        /// A position of `destination` that has applied them.
        #[serde(default, with = "asterism_storage::since_v5")]
        position: Option<Position>,
    },
    Request(u64, Request),
    Response(u64, Response),
    /// Measures the round trip behind bulk data. `sent_ms` is on the clock of the requester.
    LinkProbe {
        sent_ms: u64,
        is_reply: bool,
    },
}

impl Message {
    pub fn is_ping(&self) -> bool {
        matches!(self, Self::Ping(_))
    }

    /// Selects the connection, so that heartbeats never wait behind bulk data.
    pub fn select_traffic_class(&self) -> TrafficClass {
        match self {
            Self::Raft(_, message) if message.is_append() => TrafficClass::Bulk,
            Self::Batch { .. }
            | Self::Request(_, Request::Intake { .. } | Request::ReplayInput(_)) => {
                TrafficClass::Bulk
            }
            // The same exchange cuts a batch for the opposite channel, and they share its frame.
            Self::BatchAcknowledgement { .. } => TrafficClass::Bulk,
            Self::LinkProbe { .. } => TrafficClass::Bulk,
            Self::Response(
                _,
                Response::Shard(_)
                | Response::KeyPage(..)
                | Response::Chunk(_)
                | Response::Recovery(_),
            ) => TrafficClass::Transfer,
            Self::Response(_, Response::Metadata(_) | Response::MetadataSuffix(_))
                if self.compute_size_bytes() > MAX_CONTROL_METADATA_BYTES =>
            {
                TrafficClass::Transfer
            }
            Self::Request(_, Request::CallStore(_)) | Self::Response(_, Response::Store(_)) => {
                TrafficClass::Transfer
            }
            Self::Forward {
                is_control: false, ..
            } => TrafficClass::Bulk,
            _ => TrafficClass::Control,
        }
    }

    /// Returns the log of the replica that handles the message, if any does.
    pub fn get_log_id(&self) -> Option<LogId> {
        match self {
            Self::Raft(group, _)
            | Self::Join(group, _)
            | Self::Request(_, Request::ReplayInput(ReplayInput { group, .. }))
            | Self::Request(_, Request::Intake { group, .. }) => Some(group.log_id()),
            Self::Batch { epoch, .. }
            | Self::BatchAcknowledgement { epoch, .. }
            | Self::Request(_, Request::CheckHistory(CheckRequest { epoch, .. }))
            | Self::Request(_, Request::ReadShard(epoch, ..)) => Some(LogId::Epoch(*epoch)),
            _ => None,
        }
    }

    pub fn compute_size_bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("every sequence has a known length")
    }
}

/// The periodic message from each node to each other node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ping {
    pub disk_id: DiskId,
    /// The log positions that the sender found on its disk when it started.
    pub boot_positions: LogPositions,
    pub tombstone: Tombstone,
    /// What the sender concluded about the receiver's disk.
    pub rollback_check: Option<RollbackCheck>,
    pub address: Option<String>,
    pub unix_ms: u64,
    pub is_disk_low: bool,
    /// The sender's replicas that have recently downloaded or applied anything.
    pub replica_progress: BTreeMap<RaftGroupId, ReplicaProgress>,
    /// The nodes from which the sender receives nothing directly.
    pub unreachable_peers: Vec<NodeId>,
    /// The groups that the sender leads, with their terms.
    pub led_groups: Vec<(RaftGroupId, u64)>,
    /// The sender's replicas of groups that were recovered.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub generations: Vec<(RaftGroupId, Generation)>,
    /// Present for the members of the metadata group.
    pub report: Option<NodeReport>,
    #[serde(default, with = "asterism_storage::since_v2")]
    pub rollback: RollbackPing,
    #[serde(default, with = "asterism_storage::since_v3")]
    pub disk_scarcity: Option<ScarceResource>,
    /// Whether some shard has no majority without a voter whose disk is low.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub needs_low_voter: bool,
    /// The metadata version whose assigned result files the sender has, or 0 if it lacks one.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub complete_results_version: u64,
    /// As in `report`, which only the members of the metadata group get.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub confirmed_ms: u64,
    /// See [`crate::peers::PeerTable::link_penalty`].
    #[serde(default, with = "asterism_storage::since_v4")]
    pub link_penalty: u16,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub store: StorePing,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub space: SpacePing,
    /// See [`crate::replica::ReplicaSet::list_replaceable_sizes`].
    #[serde(default, with = "asterism_storage::since_v6")]
    pub replaceable_sizes_bytes: BTreeMap<RaftGroupId, u64>,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub store_location: Option<LocationPing>,
}

/// What a replica that makes progress tells the other replicas of its group.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReplicaProgress {
    /// The replica needs no entry through this index.
    pub index: u64,
    pub unapplied_bytes: u64,
    /// Whether `unapplied_bytes` takes too long to apply, or too much disk space.
    pub is_apply_overdue: bool,
    pub rate_bytes_per_s: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RollbackCheck {
    pub boot_id: u64,
    pub is_rolled_back: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    Intake {
        group: RaftGroupId,
        metric_count: u32,
        intake: Bytes,
        /// Whether the leader may hold it until its next exchange.
        #[serde(default, with = "asterism_storage::since_v3")]
        is_deferrable: bool,
        /// The positions of the keys with which the collector may have opened layers.
        #[serde(default, with = "asterism_storage::since_v5")]
        key_positions: Dependencies,
        /// Ends with the object of the report log that has the reports.
        #[serde(default, with = "asterism_storage::since_v6")]
        source: Option<StreamLength>,
    },
    ReadShard(Epoch, ShardId, ShardQuery),
    ReadMetadata,
    ReadStatus,
    Execute(AdminCommand),
    OpenSnapshot(RaftGroupId),
    OpenResult(ResultId),
    ReadChunk {
        transfer_id: u64,
        file_index: usize,
        offset: u64,
        max_bytes: u64,
    },
    Recovery(Box<RecoveryRequest>),
    /// Like `ReadMetadata`, whose response grows with the metrics and the epochs.
    ReadRevision,
    /// Asks the leader of the metadata group to commit a change.
    CommitRebuild(RebuildChange),
    CheckHistory(CheckRequest),
    Replay(Assignment),
    ReplayInput(ReplayInput),
    /// Asks the leader of the metadata group to commit changes.
    CommitLog(Vec<(Epoch, LogChange)>),
    /// Asks the leader of the metadata group to answer once a snapshot has the facts of this version.
    AwaitSnapshot(u64),
    /// Like `ReadMetadata`, for a caller that has these definitions.
    ReadMetadataSuffix(MetricPrefix),
    /// Asks a node to send one request to the report log's store, which the caller does not reach.
    CallStore(StoreRequest),
    /// Asks the leader of a shard, on this node, to commit pending secrets that the log now has.
    CommitSecrets {
        group: RaftGroupId,
        secrets: Bytes,
    },
}

/// Send it with `Context::call_with_retries`, and repeat it for as long as the evidence remains.
impl From<Loss> for Request {
    fn from(loss: Loss) -> Self {
        Self::CommitRebuild(RebuildChange::RecordLoss(loss))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Committed,
    /// The intake was not saved, because the shard's intake is closed.
    IntakeClosed,
    /// The command is invalid.
    Rejected(String),
    Shard(ShardResponse),
    Metadata(Arc<Metadata>),
    Status(Box<ClusterStatus>),
    Transfer(TransferOffer),
    Chunk(Bytes),
    /// After [`Unavailable::Timeout`] the request may still take effect; otherwise it cannot.
    Failed(Unavailable),
    Recovery(Box<RecoveryResponse>),
    Revision {
        revision: u32,
        metadata_version: u64,
    },
    /// Replaces `Committed` for an intake that has a timeline.
    IntakeCommitted(ShardId, Position),
    /// Replaces `Shard` for revealed keys that have a timeline.
    KeyPage(KeyFeedPage, Position),
    History(CheckResult),
    Replayed(ReplayReport),
    MetadataSuffix(Box<MetadataSuffix>),
    Store(Result<StoreResponse, String>),
}

impl Response {
    pub fn is_committed(&self) -> bool {
        matches!(self, Self::Committed | Self::IntakeCommitted(..))
    }

    /// Returns why a request did not get the response that its caller expects.
    pub fn get_failure(&self) -> Unavailable {
        match self {
            Self::Failed(cause) => *cause,
            _ => Unavailable::Timeout,
        }
    }
}

/// Files that the sender keeps open for [`Request::ReadChunk`].
#[derive(Serialize, Deserialize)]
pub(crate) struct TransferOffer {
    pub transfer_id: u64,
    pub file_sizes: Vec<u64>,
    /// Present if the files are a snapshot.
    pub checkpoint: Option<Checkpoint>,
    /// True if the sender leads the snapshot's group, and has a majority without the receiver.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub is_receiver_redundant: bool,
}

/// The return address of a request.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub node: NodeId,
    pub call_id: u64,
}
