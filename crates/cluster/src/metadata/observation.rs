//! What the metadata leader hears from the nodes. None of it is replicated.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{Cause, NodeId, ScrubStatus};
use asterism_protocol::{Epoch, ScheduleId};
use asterism_storage::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{Metadata, RandomnessReport, RelayObservations, ResultId, ShardLoad, Tombstone};
use crate::ids::{DiskId, RaftGroupId};

/// A node's description of itself.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The version that the other fields refer to; 0 before the node has read the metadata.
    pub metadata_version: u64,
    /// The epochs that are closed in that version.
    pub tombstone: Tombstone,
    pub led_groups: BTreeMap<RaftGroupId, GroupReport>,
    /// Fsynced result files of epochs that are closing.
    pub new_results: BTreeSet<ResultId>,
    /// Result files that the node is assigned but does not have.
    pub missing_results: BTreeSet<ResultId>,
    /// Epochs whose directory may exist on the node's disk.
    pub stored_epochs: BTreeSet<Epoch>,
    /// The node's wall clock, as far as its monotonic clock confirms it.
    pub confirmed_ms: u64,
    /// For how long the node's disk has been failing, if it is.
    pub disk_failure_ms: Option<u64>,
    /// True while its shard replicas are paused for lack of disk space.
    pub has_paused_shards: bool,
    pub available_disk_bytes: u64,
    pub backlog_bytes: u64,
    pub replica_count: u32,
    #[serde(default, with = "asterism_storage::since_v2")]
    pub health: HealthReport,
    #[serde(default, with = "asterism_storage::since_v2")]
    pub randomness: RandomnessReport,
    /// See [`crate::node_state::NodeState::erased_epochs`].
    #[serde(default, with = "asterism_storage::since_v5")]
    pub erased_epochs: Option<Tombstone>,
    /// The node's shards that have long had no leader. Each has the number of voters that its replica
    /// knows, or `None` if that is no voter or is on a lost branch.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub leaderless_shards: BTreeMap<RaftGroupId, Option<usize>>,
    /// Like `randomness`, for each named schedule.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub named_randomness: BTreeMap<ScheduleId, RandomnessReport>,
    /// The shards of open epochs that the node leads.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub shard_loads: BTreeMap<RaftGroupId, ShardLoad>,
    /// See [`crate::report_log::LogWriter::list_unlogged_epochs`].
    #[serde(default, with = "asterism_storage::since_v6")]
    pub unlogged_epochs: BTreeSet<Epoch>,
    /// See [`crate::rebuild::list_unrecorded_lengths`].
    #[serde(default, with = "asterism_storage::since_v6")]
    pub stream_lengths: crate::rebuild::EpochLengths,
}

/// A node's contribution to the health verdict.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    pub causes: Vec<Cause>,
    pub has_collector: bool,
    pub is_starting: bool,
    pub relays: RelayObservations,
    /// `None` from an earlier release.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub is_stop_announced: Option<bool>,
    /// The first digits of the verification keys, if the node has just signed a configuration.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub key_prefixes: Option<String>,
    /// `None` from an earlier release.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub scrub: Option<ScrubStatus>,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub recovery_public_key: Option<asterism_envelope::EnvelopeKey>,
}

/// A leader's description of its group.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupReport {
    pub term: u64,
    pub voter_count: usize,
    /// The voters that answer the leader.
    pub healthy_replicas: Vec<NodeId>,
    /// True if the voters are exactly the placement's replicas, and all of them know it.
    pub is_settled: bool,
    /// True until a shard's final state has passed the check of [`crate::history`], if it needs one.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub is_check_pending: bool,
}

pub(crate) struct NodeObservation<'a> {
    pub disk_id: DiskId,
    pub unix_ms: u64,
    /// `None` unless the observer is in the metadata group.
    pub report: Option<&'a NodeReport>,
}

#[derive(Default)]
pub(crate) struct Observations<'a> {
    /// The nodes that are up.
    pub nodes: BTreeMap<NodeId, NodeObservation<'a>>,
    /// The nodes that have been down, or had a failing disk, for the rebuild delay.
    pub lost_nodes: BTreeSet<NodeId>,
    /// `None` without fresh clock readings of a majority of the metadata group.
    pub time: Option<ClusterTime>,
    /// The protocol version of each node that is up.
    pub versions: BTreeMap<NodeId, FormatVersion>,
    /// The last snapshot in the report log, if the observer leads and has read it.
    pub logged_metadata: Option<&'a Metadata>,
    /// True unless the observer leads, and its last operation on the report log has succeeded.
    pub is_log_unproven: bool,
    /// See [`crate::rebuild::Replayer::list_checked_generations`].
    pub checked_generations: BTreeSet<(Epoch, u32)>,
}

/// The latest times that a majority of the metadata group has reached.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ClusterTime {
    /// Starts and ends epochs. It may go back.
    pub wall_ms: u64,
    /// Closes epochs.
    pub confirmed_ms: u64,
}

impl ClusterTime {
    pub fn raise_to(self, committed_ms: u64) -> Self {
        Self {
            wall_ms: self.wall_ms.max(committed_ms),
            confirmed_ms: self.confirmed_ms.max(committed_ms),
        }
    }
}

impl Observations<'_> {
    pub fn get_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.nodes.get(&node)?.report
    }

    pub fn find_leader(&self, group: RaftGroupId) -> Option<(NodeId, &GroupReport)> {
        let nodes = self.nodes.iter();
        nodes
            .filter_map(|(&node, observed)| Some((node, observed.report?.led_groups.get(&group)?)))
            .max_by_key(|(_, report)| report.term)
    }

    /// Returns whether `node` confirms that it has a result file that was assigned to it in
    /// metadata version `version`.
    pub fn has_result(&self, node: NodeId, result: &ResultId, version: u64) -> bool {
        self.get_report(node).is_some_and(|report| {
            report.metadata_version >= version
                && report.tombstone.contains(result.epoch)
                && !report.missing_results.contains(result)
        })
    }
}
