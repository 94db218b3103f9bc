//! The answer of one node to `/healthz`.

use asterism_protocol::Epoch;

/// What keeps each listener of a node from being healthy. The default is healthy.
///
/// A fault does not stop a listener from serving what it can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeHealth {
    /// Set while the node cannot accept reports, and after a start while it copies its data from
    /// peers. Data that it cannot get does not count, because every collector may lack it.
    pub collector_fault: Option<NodeFault>,
    /// Set while the node lacks any of its data, or cannot replicate it.
    pub operator_fault: Option<NodeFault>,
}

/// Why a node is not healthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeFault {
    /// See [`crate::ClusterView::is_ready`].
    #[error("the node is starting, or is not a member of the cluster")]
    NotReady,
    /// The node has a result file of this epoch to copy.
    #[error("the node lacks a result file of epoch {0}")]
    ResultMissing(Epoch),
    /// A replica on this node does not vote yet, or has stopped.
    #[error("a replica of {} on this node has not caught up", describe_group(*.0))]
    ReplicaBehind(Option<Epoch>),
    /// The metadata group, or a shard of which this node has a replica, has no leader.
    #[error("the node reaches no leader of {}", describe_group(*.0))]
    NoLeader(Option<Epoch>),
    /// No shard can take reports.
    #[error("the node reaches no leader of any shard of the current epoch {0}")]
    NoIntakeLeader(Epoch),
    /// The disk of this node, or for a collector those of a majority.
    #[error("free disk space is below disk_reserve_mib")]
    DiskFull,
    /// Operations on this node's disk keep failing.
    #[error("the node's disk is failing")]
    DiskFailing,
    /// The node's requests to the report log's store fail while those of a peer succeed.
    #[error("the node cannot use the report log's store, although other nodes can")]
    ReportLogUnreachable,
    /// The thread that replicates reports and answers reads hangs.
    #[error("the node's consensus thread makes no progress")]
    Unresponsive,
}

fn describe_group(epoch: Option<Epoch>) -> String {
    epoch.map_or("the metadata group".into(), |epoch| {
        format!("a shard of epoch {epoch}")
    })
}
