//! What pings say about disks that may be old. [`crate::rollback`] has the protocol.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::history::Timelines;
use crate::ids::{DiskId, LogPositions, RaftGroupId, ReplicaId};
use crate::log::LogTail;
use crate::metadata::Tombstone;

/// The part of a ping that concerns rollbacks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RollbackPing {
    /// When the sender started. It is above that of each earlier unwitnessed start on its disk.
    /// `None` until the sender has heard a peer.
    pub start_ms: Option<u64>,
    /// The sender's `PeerStarts::admitted_start_ms` for the receiver.
    pub admitted_start_ms: Option<u64>,
    pub is_quarantined: bool,
    /// Present if the receiver is quarantined.
    pub evidence: Option<Evidence>,
    /// The sender's own, and those of other nodes that the receiver has missed.
    pub unwitnessed_starts: Vec<(NodeId, UnwitnessedStart)>,
    /// The epochs that the sender has served in a history that a recovery has given up.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub abandoned_epochs: BTreeSet<Epoch>,
    /// Only release 0.4.0-dev sets or reads it.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub has_gap_quorum: bool,
    /// Empty if the cluster has a `cluster.id`.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub identity: crate::rollback::ClusterIdentity,
}

impl RollbackPing {
    /// Returns whether `sender` has resolved a fork that the receiver proved after `admitted_start_ms`.
    pub fn has_resolved_start(&self, sender: NodeId, admitted_start_ms: Option<u64>) -> bool {
        self.unwitnessed_starts.iter().any(|(node, start)| {
            *node == sender && start.is_resolved && start.is_after(admitted_start_ms)
        })
    }
}

/// What a peer tells a quarantined node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub log_tails: BTreeMap<RaftGroupId, LogTail>,
    /// True if the sender's process heard the receiver's last run, so its check misses nothing.
    pub is_check_exact: bool,
    /// The nodes that cannot have been alone with the receiver when its last run ended.
    pub excluded_witnesses: BTreeSet<NodeId>,
    /// The replicas that `log_tails` omits, because they do not know themselves to be voters, or
    /// the sender's process has removed them.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub non_voter_logs: BTreeMap<RaftGroupId, (ReplicaId, LogTail)>,
    /// The latest timelines of the logs in `log_tails`.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub timelines: BTreeMap<RaftGroupId, Timelines>,
    /// Only release 0.4.0-dev sets or reads it.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub witnessed_gaps: Option<Vec<crate::metadata::Gap>>,
}

/// A start after which a node voted although some witnesses had not answered.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnwitnessedStart {
    pub disk_id: DiskId,
    pub start_ms: u64,
    /// See [`RollbackRisk::to_reported_risk`].
    pub risk: RollbackRisk,
    /// The logs and the closed epochs that the node found on its disk.
    pub boot_positions: LogPositions,
    pub boot_tombstone: Tombstone,
    /// The nodes that had not answered.
    pub witnesses: BTreeSet<NodeId>,
    /// The groups in which it voted without them. Earlier releases also voted after a timeout, and
    /// then recorded the most recent log among the voters that were up.
    pub groups: BTreeMap<RaftGroupId, Option<LogTail>>,
    /// True once the node has learned of the rollback and discarded its other replicas.
    pub is_resolved: bool,
    /// The groups in which release 0.4.0-dev voted after a timeout, until their epochs are verified or marked.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub unverified_votes: BTreeMap<RaftGroupId, UnverifiedVote>,
}

/// A vote that may have lost reports of `epochs`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnverifiedVote {
    pub epochs: BTreeSet<Epoch>,
    /// The witnesses that have yet to verify the start, each with the only disk that can.
    pub witnesses: BTreeMap<NodeId, Option<DiskId>>,
    /// A lost entry would be on this many of them.
    pub required_count: usize,
}

impl UnwitnessedStart {
    /// Returns whether the positions that a witness has seen predate this start.
    pub fn is_after(&self, admitted_start_ms: Option<u64>) -> bool {
        admitted_start_ms.is_some_and(|admitted_ms| self.start_ms > admitted_ms)
    }
}

/// Why a data directory may be older than the node's promises, by ascending evidence.
/// The discriminants define the order, and the order of declaration defines the encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RollbackRisk {
    /// The disk is new, or its replicas have caught up.
    #[default]
    None = 0,
    /// The process has restarted, and a rollback need not leave a trace.
    Restarted = 1,
    /// The files were copied, which a move to another volume also does.
    Copied = 3,
    /// A log has lost its sync marker. Only the node state holds this value.
    LostMarker = 2,
}

impl RollbackRisk {
    /// Returns the value for the witnesses, which every release can decode. No crash explains a
    /// lost marker, so they check the disk as strictly as a copy.
    pub fn to_reported_risk(self) -> Self {
        match self {
            Self::LostMarker => Self::Copied,
            risk => risk,
        }
    }
}
