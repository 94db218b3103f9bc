//! The recovery of groups that have lost their majority for good: its messages and its decisions.
//!
//! The node that receives the command repeats one round until nothing is left to do: it surveys all
//! members, and then recovers the metadata group, removes the lost nodes, or recovers one epoch.
//! It keeps no durable state, so a repeated command continues an interrupted one.
//! See `journal/survivor-recovery.md`.

mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;
use asterism_shard::{ShardAudit, ShardId};
use asterism_storage::FormatVersion;
pub(crate) use plan::{Scope, Step, Surveys};
use serde::{Deserialize, Serialize};

use crate::ids::{DiskId, RaftGroupId, ReplicaId};
use crate::metadata::{Metadata, RecoveryChanges, ResultId, Tombstone};

/// The number of recoveries in a history: the upper half of a Raft term or a metadata version.
///
/// Elections and changes never reach the next generation, so a lost majority that returns cannot
/// outrank the recovered group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Generation(u32);

impl Generation {
    pub fn from_counter(counter: u64) -> Self {
        Self((counter >> u32::BITS) as u32)
    }

    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn get_first_counter(self) -> u64 {
        u64::from(self.0) << u32::BITS
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RecoveryRequest {
    Survey,
    /// Withdraws a survivor, and asks for the state after its whole log. It fails until that is
    /// applied.
    Inspect(RaftGroupId),
    /// Asks the leader of a shard for its audit, after all input from these lost shards.
    Audit(RaftGroupId, Vec<ShardId>),
    Commit(RecoveryChanges),
    Promote(RaftGroupId, Promotion),
    /// Asks for an empty replica, to be promoted with the metadata of the report log.
    CreateMetadataReplica,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RecoveryResponse {
    Survey(Box<NodeSurvey>),
    Metadata(Arc<Metadata>),
    Audit(ShardAudit),
}

/// What one node has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeSurvey {
    pub disk_id: DiskId,
    pub unix_ms: u64,
    pub metadata: Option<Arc<Metadata>>,
    /// The last metadata version that the disk has seen, and its members.
    pub stored_members: (u64, BTreeSet<NodeId>),
    pub tombstone: Tombstone,
    /// `None` for a replica that is starting.
    pub replicas: BTreeMap<RaftGroupId, Option<ReplicaSurvey>>,
    pub results: BTreeSet<ResultId>,
    /// By shard, how many row numbers the node's collector may have cached.
    pub key_counts: BTreeMap<(Epoch, ShardId), u64>,
    /// The copy on the disk, if `metadata` is `None`. See [`Metadata::create_stored_copy`].
    #[serde(default, with = "asterism_storage::since_v4")]
    pub stored_metadata: Option<Arc<Metadata>>,
    /// The witnesses for which a replica of the node waits before it votes.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub awaited_nodes: BTreeSet<NodeId>,
    /// The version of the node's build. `None` before version 4.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub version: Option<FormatVersion>,
    /// The result files that the node has failed to restore, because the report log lacks them.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub unlogged_results: BTreeSet<ResultId>,
    /// The epochs whose replay waits for an unreadable object. Only the metadata leader has any.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub unreadable_epochs: BTreeSet<Epoch>,
    /// Whether the node's store has no snapshot. `None` until the node has read it.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub is_store_empty: Option<bool>,
    /// The groups whose replicas wait for `awaited_nodes`.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub waiting_groups: BTreeSet<RaftGroupId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaSurvey {
    pub id: ReplicaId,
    /// The term and the index, which order logs as in an election. Zero without a state.
    pub last_entry: (u64, u64),
    pub voters: Vec<ReplicaId>,
    pub is_leader: bool,
    /// True if the close is committed, so the log has every acknowledged report.
    pub is_intake_closed: bool,
}

/// Makes a surveyed replica the only voter of its group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Promotion {
    pub replica: ReplicaId,
    pub last_entry: (u64, u64),
    pub generation: Generation,
    /// Ends a shard with the counts that it has.
    pub is_frozen: bool,
    /// The new state of the metadata group.
    pub metadata: Option<Arc<Metadata>>,
}

impl Promotion {
    pub fn new(survivor: &ReplicaSurvey) -> Self {
        Self {
            replica: survivor.id,
            last_entry: survivor.last_entry,
            generation: Generation::from_counter(survivor.last_entry.0).get_next(),
            is_frozen: false,
            metadata: None,
        }
    }
}
