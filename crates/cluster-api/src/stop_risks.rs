//! Whether a node can be stopped, or its disk erased, without an outage or a loss.

use std::collections::BTreeSet;

use asterism_protocol::Epoch;

use crate::{CauseCode, ClusterStatus, EpochState, GroupStatus, NodeId, NodeStatus, ScrubStatus};

/// A reason not to stop a node now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopRisk {
    /// The rest of the status is then incomplete.
    #[error("the metadata group has no leader")]
    NoMetadataLeader,
    /// The other voters are too few.
    #[error("the metadata group would have no majority")]
    MetadataMajority,
    /// The node's removal has not finished.
    #[error("its replicas and result files are still moving to other nodes")]
    Draining,
    /// The other replicas of this epoch's shard are too few.
    #[error("a shard of epoch {0} would have no majority")]
    ShardMajority(Epoch),
    /// No other healthy node has a result file of this epoch.
    #[error("it has the last available copy of a result file of epoch {0}")]
    LastResultCopy(Epoch),
    /// Peers verify a certificate in each handshake, so the node may not connect after its restart.
    #[error("a node's certificate has expired; run `asterism certificates renew` first")]
    CertificateExpired,
    /// Likewise, a relay or a peer may not connect to the node again.
    #[error(
        "a node or a relay does not trust a certificate; clear `certificate_untrusted` in `asterism status` first"
    )]
    CertificateUntrusted,
    /// Explains the other risks, for which this node counts as stopped.
    #[error("the stop of node {0} was approved within the last minute, or is being checked")]
    OtherStop(NodeId),
    /// Explains the other risks, for which this node counts as stopped.
    #[error("node {0} has a broken link, so it may need this node to reach the others")]
    BrokenLink(NodeId),
}

impl ClusterStatus {
    /// Lists what stopping `node` would endanger. The stop is safe if this list and
    /// [`Self::list_unscrubbed_nodes`] are empty.
    pub fn list_stop_risks(&self, node: NodeId) -> Vec<StopRisk> {
        let mut risks = self.list_risks(node, &self.list_ready_nodes_except(node));
        let mut causes = self.health.causes.iter();
        let has_expired = causes.any(|cause| cause.has_code(CauseCode::CertificateExpired));
        risks.extend(has_expired.then_some(StopRisk::CertificateExpired));
        let untrusted = self.health.find_cause(CauseCode::CertificateUntrusted);
        risks.extend(untrusted.map(|_| StopRisk::CertificateUntrusted));
        risks
    }

    /// Lists the nodes that must get a [`crate::NodeCommand::Scrub`] before `node` stops, because
    /// damage that no read has found yet may leave too few copies.
    pub fn list_scrub_targets(&self, node: NodeId) -> BTreeSet<NodeId> {
        self.list_ready_nodes_except(node)
    }

    /// Lists the targets that have yet to complete `scrub_id`, unless those that have completed it
    /// suffice for the stop of `node`.
    pub fn list_unscrubbed_nodes(&self, node: NodeId, scrub_id: u64) -> BTreeSet<NodeId> {
        let targets = self.list_scrub_targets(node).into_iter();
        let (unscrubbed_nodes, verified_nodes) = targets.partition(|&other| {
            (self.find_scrub(other)).is_none_or(|scrub| !scrub.completed_ids.contains(&scrub_id))
        });
        match self.list_risks(node, &verified_nodes).is_empty() {
            true => BTreeSet::new(),
            false => unscrubbed_nodes,
        }
    }

    /// Returns the progress of the requested scrubs of the member `node`.
    pub fn find_scrub(&self, node: NodeId) -> Option<&ScrubStatus> {
        self.find_node(node)?.scrub.as_ref()
    }

    fn list_risks(&self, node: NodeId, remaining_nodes: &BTreeSet<NodeId>) -> Vec<StopRisk> {
        if self.metadata.leader.is_none() {
            return vec![StopRisk::NoMetadataLeader];
        }
        let Some(target) = self.find_node(node) else {
            return Vec::new();
        };
        // A leader lists a replica as healthy until it notices that its node is down or has
        // restarted with an empty disk.
        let would_be_unavailable = |group: &GroupStatus| {
            let replicas = group.healthy_replicas.iter();
            let lost_replicas = replicas.filter(|other| !remaining_nodes.contains(other));
            group.tolerated_failure_count < lost_replicas.count() as i32
        };
        let would_lose_file = |group: &GroupStatus| {
            (group.healthy_replicas.contains(&node) || group.possible_holders.contains(&node))
                && would_be_unavailable(group)
        };
        let would_lose_majority = |group: &GroupStatus| {
            would_lose_file(group) || group.replicas.contains(&node) && would_be_unavailable(group)
        };
        let is_draining = target.is_draining && target.is_up;
        let mut risks = Vec::from_iter(is_draining.then_some(StopRisk::Draining));
        risks.extend(would_lose_majority(&self.metadata).then_some(StopRisk::MetadataMajority));
        risks.extend(self.epochs.iter().filter_map(|entry| {
            let mut shards = entry.shards.iter();
            match entry.state {
                EpochState::Closed => shards
                    .any(would_lose_file)
                    .then_some(StopRisk::LastResultCopy(entry.epoch)),
                _ => shards
                    .any(would_lose_majority)
                    .then_some(StopRisk::ShardMajority(entry.epoch)),
            }
        }));
        if !risks.is_empty() {
            let others = self.nodes.iter().filter(|other| other.member.id != node);
            let stopping = others.filter(|other| other.is_stop_announced == Some(true));
            let stops = stopping.map(|other| StopRisk::OtherStop(other.member.id));
            let separated_nodes = self.list_separated_nodes(node).into_iter();
            risks.splice(..0, stops.chain(separated_nodes.map(StopRisk::BrokenLink)));
        }
        risks
    }

    /// Returns the status of the member `node`.
    pub fn find_node(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.iter().find(|other| other.member.id == node)
    }

    fn has_node_cause(&self, node: NodeId, code: CauseCode) -> bool {
        let mut causes = self.health.causes.iter();
        causes.any(|cause| cause.has_code(code) && cause.nodes.contains(&node))
    }

    /// Lists the storage nodes without which those that remain after the stop of `node` all have
    /// direct links. The cause names both ends of each broken link, so one of its nodes can stay.
    fn list_separated_nodes(&self, node: NodeId) -> Vec<NodeId> {
        let members = self.nodes.iter().map(|other| &other.member);
        let ids = members.filter_map(|member| member.is_storage.then_some(member.id));
        let ends = ids.filter(|&id| id != node && self.has_node_cause(id, CauseCode::LinkBroken));
        ends.skip(1).collect()
    }

    fn list_ready_nodes_except(&self, node: NodeId) -> BTreeSet<NodeId> {
        let separated_nodes = self.list_separated_nodes(node);
        let is_ready = |id: &NodeId| {
            !self.has_node_cause(*id, CauseCode::NodeNotReady) && !separated_nodes.contains(id)
        };
        let up_nodes = self
            .nodes
            .iter()
            .filter(|other| other.is_up && other.is_stop_announced != Some(true));
        let ids = up_nodes.map(|other| other.member.id);
        ids.filter(|id| *id != node && is_ready(id)).collect()
    }
}
