//! Operator commands that change the cluster's metadata.

use std::collections::BTreeMap;

use asterism_protocol::{Epoch, Metric, NamedSchedule};
use serde::{Deserialize, Serialize};

use crate::{Acknowledgement, Member, MetricAnnotations, NodeId, Unavailable};

/// A change of the cluster's metadata. Repeating a command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Registers all of the metrics or none. An existing name must have the same definition.
    ApplyMetrics(Vec<Metric>),
    /// Adds a node. It starts with an empty data directory.
    AddNode(Member),
    /// Moves the node's replicas and result files to other nodes, then removes it. The removal is
    /// complete when [`crate::ClusterStatus::nodes`] no longer lists the node.
    RemoveNode(NodeId),
    /// Sets the replication factor (3, 5, 7 or 9), which a cluster needs above 5 storage nodes.
    SetReplicationFactor(u8),
    /// Sets the shard count of epochs that are not created yet. `None` selects the default.
    SetShardCount(Option<u16>),
    /// Confirms that this Unix time in milliseconds has passed, which the clocks of a majority must
    /// show. Epochs whose grace period ended before it close.
    ConfirmTime(u64),
    /// Recovers one epoch that is stuck in `closing`, or gives up the result files of a closed one
    /// that have no copy. Every member must be up. A draining epoch stops waiting for its relays.
    ForceClose(Epoch),
    /// Deletes the results of this epoch and of the earlier ones of its schedule, if they are closed.
    ExpireResults(Epoch),
    /// Removes incidents from the health verdict, once the operator has applied their remedy.
    Acknowledge(Acknowledgement),
    /// Continues every group that has lost its majority from its most advanced replica, and marks
    /// the epochs that may lack reports as incomplete. It needs no majority of the metadata group.
    Recover {
        /// The members that are down and never return. They are removed.
        lost_nodes: Vec<NodeId>,
        /// Opens the keys in the report log that no node has. It never leaves the node.
        #[serde(skip)]
        recovery_key: Option<crate::RecoveryKey>,
    },
    /// Stops the collection of the metric with this name for good, and keeps its results.
    RetireMetric(String),
    /// Reverses the removal of the relay with this name. A new relay joins by itself.
    AddRelay(String),
    /// Takes a relay out of the ring. The removal is complete once the relay has delivered all that it
    /// holds, when [`crate::ClusterStatus::relays`] no longer lists it.
    RemoveRelay {
        /// The relay's name.
        name: String,
        /// States that its disk is erased or destroyed, which completes the removal at once.
        is_forced: bool,
    },
    /// Sets [`crate::ClusterSettings::drain_timeout_s`].
    SetDrainTimeout(u64),
    /// Like [`Self::ApplyMetrics`], and replaces the annotations of the metrics with these names.
    ApplyAnnotatedMetrics(Vec<Metric>, BTreeMap<String, MetricAnnotations>),
    /// Goes to one node instead of the metadata group, and needs no majority.
    Node(NodeId, NodeCommand),
    /// Like [`Self::RemoveRelay`] without `is_forced`, but fails after a concurrent removal. Below
    /// cluster version 4, it is unconditional.
    RemoveCheckedRelay {
        /// The relay's name.
        name: String,
        /// The other relays that the check has counted. None may be leaving or removed.
        remaining_names: Vec<String>,
    },
    /// Adds a row to [`crate::MetricRecord::hidden_rows`], or removes it.
    SetRowHidden {
        /// The metric's name.
        metric: String,
        /// The row's values, outermost first.
        values: Vec<String>,
        /// False shows the row again.
        is_hidden: bool,
    },
    /// Appends to [`crate::ClusterSettings::named_schedules`].
    AddSchedule(NamedSchedule),
}

/// A command that changes only the state of the node that gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    /// Sets [`crate::NodeStatus::is_stop_announced`] for [`Self::STOP_ANNOUNCEMENT_DURATION_S`], or
    /// until the node restarts. The caller selects the announcement's ID.
    AnnounceStop(u64),
    /// Ends the announcement with this ID.
    WithdrawStop(u64),
    /// Only release 0.3.1 sends it, and it is rejected. It keeps the encoding of the next variant.
    AcceptDisk,
    /// Verifies all of the node's files at full speed, and then lists this ID in
    /// [`crate::ScrubStatus::completed_ids`]. A repeat only extends the request, which ends after
    /// [`Self::SCRUB_REQUEST_DURATION_S`] or when the node restarts.
    Scrub(u64),
}

impl NodeCommand {
    /// The time that an operator has to stop a node after `node check-stop`.
    pub const STOP_ANNOUNCEMENT_DURATION_S: u64 = 60;
    /// The time after which a node forgets a [`Self::Scrub`] that is not repeated.
    pub const SCRUB_REQUEST_DURATION_S: u64 = 60;
}

/// An error of [`crate::Cluster::execute_command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    /// The command is invalid, and nothing changed. The message names the cause.
    #[error("{0}")]
    Rejected(String),
    /// The command may or may not have been committed.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// Starts the rejection of a recovery by a node that cannot read the report log. Another node may.
pub const UNREAD_LOG_REJECTION: &str = "a recovery must read the report log";
