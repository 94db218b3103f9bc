//! Moves a group's Raft configuration and leadership toward its placement, one step at a time.
//!
//! A new replica joins as a learner. It replaces an earlier voter of its node only after it has
//! caught up, which also proves that it is that node's current replica.
//!
//! The last voter of an odd number does not raise the majority. So if its node is down, it is added
//! at once under a reserved identity, with which it can vote when it returns.

use std::collections::BTreeMap;

use asterism_cluster_api::NodeId;
use raft::eraftpb::ConfChangeType;

use super::backlog_limit::BacklogLimit;
use super::consensus::Consensus;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::log::EntryKind;
use crate::message::{Message, ReplicaProgress};
use crate::metadata::Placement;
use crate::time::Interval;

const JOIN_INTERVAL_MS: u64 = 500;
const FIRST_ELECTION_INTERVAL_MS: u64 = 150;
const LEADERSHIP_REQUEST_INTERVAL_MS: u64 = 3000;
/// A leader resigns after its state machine has lagged behind a follower's for this long.
const SLOW_LEADER_TIMEOUT_MS: u64 = 3000;
/// A slow or stalled replica does not request the leadership for this long.
const SLOW_LEADER_BACKOFF_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Membership {
    /// Replicas that asked the leader to add them, by node.
    join_requests: BTreeMap<NodeId, ReplicaId>,
    join_interval: Interval,
    leadership_interval: Interval,
    /// Since when a voter has applied the log faster than this leader.
    slow_since_ms: Option<u64>,
    /// A term and a placement's version, and an entry that this leader has appended after both began.
    probe: Option<((u64, u64), u64)>,
}

impl Membership {
    pub fn has_join_requests(&self) -> bool {
        !self.join_requests.is_empty()
    }

    pub fn handle_join(&mut self, replica: ReplicaId) {
        self.join_requests.insert(replica.node(), replica);
    }

    pub fn postpone_leadership_request(&mut self, now_ms: u64) {
        self.leadership_interval
            .postpone_until(now_ms + SLOW_LEADER_BACKOFF_MS);
    }

    /// `known_leader` is the group's leader by the pings of other nodes. `may_lead` is false
    /// while this node starts or stops, or the replica applies its log too slowly.
    pub fn tick_follower(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        placement: Option<&Placement>,
        known_leader: Option<NodeId>,
        may_lead: bool,
    ) {
        let now_ms = context.now_ms();
        self.join_requests.clear();
        self.slow_since_ms = None;
        let is_orphaned = consensus.raft.leader().is_none() || consensus.raft.has_lease_expired();
        if let Some(leader) = known_leader
            && is_orphaned
            && self.join_interval.poll_due(now_ms, JOIN_INTERVAL_MS)
        {
            context.send_message(leader, Message::Join(consensus.group, consensus.id));
        }
        if placement.and_then(|placement| placement.replicas.first()) != Some(&context.node_id) {
            return;
        }
        if consensus.raft.term() == 1 && consensus.raft.is_voter() {
            if self
                .leadership_interval
                .poll_due(now_ms, FIRST_ELECTION_INTERVAL_MS)
            {
                consensus.raft.start_campaign();
            }
        } else if may_lead
            && !consensus.is_stalled
            && consensus.is_caught_up()
            && self
                .leadership_interval
                .poll_due(now_ms, LEADERSHIP_REQUEST_INTERVAL_MS)
        {
            consensus.raft.transfer_leadership(consensus.id);
        }
    }

    /// `placement` is `None` while this node's metadata is out of date. `get_absent_id` returns the
    /// reserved identity of a node that is down.
    pub fn tick_leader(
        &mut self,
        consensus: &mut Consensus,
        placement: Option<&Placement>,
        get_absent_id: impl Fn(NodeId) -> Option<ReplicaId>,
    ) {
        // The leader does not track downloads. It repeats its offer until the follower answers.
        for member in consensus
            .state
            .voters
            .iter()
            .chain(&consensus.state.learners)
        {
            consensus.raft.repeat_snapshot_offer(*member);
        }
        let Some(placement) = placement else { return };
        if !consensus.raft.can_change_membership() {
            return;
        }
        match self.plan_membership_change(consensus, placement, get_absent_id) {
            Some((ConfChangeType::RemoveNode, replica)) if replica == consensus.id => {
                consensus.resign_leadership();
            }
            Some((change_type, replica)) => {
                tracing::info!(group = %consensus.group, node = %replica.node(), ?change_type, "changing replicas");
                consensus.raft.propose_membership(change_type, replica);
            }
            None => {}
        }
    }

    fn plan_membership_change(
        &mut self,
        consensus: &mut Consensus,
        placement: &Placement,
        get_absent_id: impl Fn(NodeId) -> Option<ReplicaId>,
    ) -> Option<(ConfChangeType, ReplicaId)> {
        let (voters, learners) = (&consensus.state.voters, &consensus.state.learners);
        let is_assigned = |replica: &ReplicaId| placement.replicas.contains(&replica.node());
        self.join_requests.retain(|_, replica| {
            is_assigned(replica) && !voters.contains(replica) && !learners.contains(replica)
        });
        let is_superseded = |replica: &ReplicaId| self.join_requests.contains_key(&replica.node());
        if let Some(&learner) = learners
            .iter()
            .find(|id| !is_assigned(id) || is_superseded(id))
        {
            return Some((ConfChangeType::RemoveNode, learner));
        }
        if let Some(&replica) = self.join_requests.values().next() {
            return Some((ConfChangeType::AddLearnerNode, replica));
        }
        if let Some(&learner) = learners
            .iter()
            .find(|&&id| consensus.is_follower_current(id))
        {
            return Some(
                match voters.iter().find(|voter| voter.node() == learner.node()) {
                    Some(&predecessor) => (ConfChangeType::RemoveNode, predecessor),
                    None => (ConfChangeType::AddNode, learner),
                },
            );
        }
        let assigned_count = voters.iter().filter(|voter| is_assigned(voter)).count();
        if assigned_count == voters.len()
            && assigned_count + 1 == placement.replicas.len()
            && let Some(&node) = (placement.replicas.iter())
                .find(|&&node| voters.iter().all(|voter| voter.node() != node))
            && let Some(id) = get_absent_id(node)
            && learners.iter().all(|&learner| learner == id)
        {
            return Some((ConfChangeType::AddNode, id));
        }
        let retiring = voters.iter().filter(|voter| !is_assigned(voter));
        let &removed_voter = retiring.min_by_key(|&&voter| consensus.is_follower_current(voter))?;
        (assigned_count == placement.replicas.len()
            && self.can_commit_without(consensus, placement, removed_voter))
        .then_some((ConfChangeType::RemoveNode, removed_voter))
    }

    /// Returns whether the other voters have a majority. A follower that has just failed still counts
    /// as current, so each must acknowledge an entry that is later than `placement`.
    fn can_commit_without(
        &mut self,
        consensus: &mut Consensus,
        placement: &Placement,
        removed_voter: ReplicaId,
    ) -> bool {
        let key = (consensus.raft.term(), placement.version);
        if self.probe.is_none_or(|(probe_key, _)| probe_key != key) {
            let index = consensus.propose_entry(EntryKind::Empty, Default::default());
            self.probe = index.map(|index| (key, index));
        }
        let Some((_, probe_index)) = self.probe else {
            return false;
        };
        let is_live = |&&voter: &&ReplicaId| {
            voter != removed_voter
                && consensus.is_follower_current(voter)
                && (consensus.raft.get_member(voter))
                    .is_some_and(|progress| progress.matched_index >= probe_index)
        };
        let voters = &consensus.state.voters;
        voters.iter().filter(is_live).count() >= raft::majority(voters.len() - 1)
    }

    /// Transfers the leadership to a voter that applies the log faster. A leader's backlog limits
    /// the intake of every shard, and a follower's does not.
    pub fn resign_if_slow(
        &mut self,
        context: &Context,
        consensus: &mut Consensus,
        applied_index: u64,
        limit: &BacklogLimit,
        get_progress: impl Fn(NodeId) -> Option<ReplicaProgress>,
    ) {
        let (now_ms, unapplied_bytes) = (
            context.now_ms(),
            consensus.raft.log().get_bytes_after(applied_index),
        );
        let is_faster = |&voter: &ReplicaId| {
            limit.is_slow(unapplied_bytes)
                && get_progress(voter.node()).is_some_and(|progress| {
                    progress.index > applied_index && progress.unapplied_bytes < unapplied_bytes / 2
                })
        };
        let mut successors = consensus
            .state
            .voters
            .iter()
            .copied()
            .filter(is_faster)
            .peekable();
        let has_successor = successors.peek().is_some();
        let successor = successors.find(|&voter| consensus.is_follower_current(voter));
        let slow_since_ms = self.slow_since_ms.unwrap_or(now_ms);
        self.slow_since_ms = has_successor.then_some(slow_since_ms);
        if let Some(successor) = successor
            && now_ms >= slow_since_ms + SLOW_LEADER_TIMEOUT_MS
        {
            tracing::info!(group = %consensus.group, node = %successor.node(), "transferring the leadership to a faster node");
            self.slow_since_ms = None;
            self.postpone_leadership_request(now_ms);
            consensus.raft.transfer_leadership(successor);
        }
    }
}
