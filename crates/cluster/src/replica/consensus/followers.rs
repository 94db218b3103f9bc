//! What a replica knows of the progress of the other members.

use asterism_cluster_api::NodeId;

use super::Consensus;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::log::SharedLog;
use crate::message::ReplicaProgress;
use crate::metadata::{GroupReport, Placement};

/// A follower with at most this many entries missing counts as caught up.
const MAX_LAG_ENTRY_COUNT: u64 = 64;

impl Consensus {
    pub fn is_follower_current(&self, replica: ReplicaId) -> bool {
        replica == self.id
            || self.has_current_log(replica)
                && (self.raft.get_member(replica)).is_some_and(|own| own.is_recently_active)
    }

    pub(super) fn has_current_log(&self, follower: ReplicaId) -> bool {
        self.raft.get_member(follower).is_some_and(|progress| {
            progress.is_replicating
                && progress.matched_index + MAX_LAG_ENTRY_COUNT >= self.raft.commit_index()
        })
    }

    /// Transfers the leadership to a voter that is caught up, if there is one. Repeated calls try
    /// the voters in turn, since one may refuse. Returns whether a transfer has started.
    pub fn resign_leadership(&mut self) -> bool {
        if !self.raft.is_leader() || self.raft.is_transferring_leadership() {
            return false;
        }
        let successor = (self.state.voters.iter().copied())
            .filter(|&voter| voter != self.id && self.is_follower_current(voter))
            .min_by_key(|&voter| (Some(voter) <= self.last_successor, voter));
        if let Some(successor) = successor {
            self.last_successor = Some(successor);
            self.raft.transfer_leadership(successor);
        }
        successor.is_some()
    }

    /// Returns the lowest index that a follower has acknowledged, if this replica leads.
    pub fn get_lowest_matched_index(&self) -> Option<u64> {
        let members = self
            .raft
            .iterate_members()
            .filter(|_| self.raft.is_leader());
        // A voter whose node has a learner has lost its state, and needs no entry.
        let is_replaced = |id: ReplicaId| {
            let mut learners = self.state.learners.iter();
            learners.any(|learner| *learner != id && learner.node() == id.node())
        };
        members
            .filter(|&(id, _)| !is_replaced(id))
            .map(|(_, progress)| progress.matched_index)
            .min()
    }

    /// Returns how much of `log` the entries after `index` keep alive, unless one is gone.
    pub fn get_retained_bytes(&self, log: &SharedLog, index: u64) -> Option<u64> {
        let entry = self.raft.log().get_entry(index.checked_add(1)?)?;
        Some(log.end_position() - entry.position())
    }

    pub fn list_lagging_followers(
        &self,
        context: &Context,
        get_progress: impl Fn(NodeId) -> Option<ReplicaProgress>,
    ) -> Vec<ReplicaProgress> {
        let limit_bytes = context.tuning.get_lag_limit_bytes();
        let (mut lagging, mut delayed) = (Vec::new(), Vec::new());
        let mut current_voter_count = 1;
        for &member in self.state.voters.iter().chain(&self.state.learners) {
            let Some(progress) = get_progress(member.node()) else {
                continue;
            };
            let tracked = self.raft.get_member(member);
            let matched_index = tracked.map_or(0, |tracked| tracked.matched_index);
            let index = matched_index.max(progress.index.min(self.raft.commit_index()));
            let is_learner = self.state.learners.contains(&member);
            let is_delayed = progress.unapplied_bytes > limit_bytes;
            // A learner that has its snapshot must come close enough to be promoted.
            if self.raft.log().get_bytes_after(index) > limit_bytes
                || is_learner && matched_index > 0 && !self.is_follower_current(member)
                || is_delayed && progress.is_apply_overdue
            {
                lagging.push(progress);
            } else if is_delayed {
                delayed.push(progress);
            } else if !is_learner {
                current_voter_count += 1;
            }
        }
        if current_voter_count < raft::majority(self.state.voters.len()) {
            lagging.append(&mut delayed);
        }
        lagging
    }

    /// Describes the group, which this replica leads.
    pub fn describe_group(
        &self,
        placement: Option<&Placement>,
        is_up: impl Fn(NodeId) -> bool,
    ) -> GroupReport {
        let voters = &self.state.voters;
        let is_rejoining = |node| {
            self.state
                .learners
                .iter()
                .any(|learner| learner.node() == node)
        };
        // A new leader probes every follower, and reports its group before they have answered.
        let is_probing = self.is_new_leader();
        let is_healthy = |voter: &&ReplicaId| {
            let progress = self.raft.get_member(**voter);
            is_up(voter.node())
                && !is_rejoining(voter.node())
                && progress.is_some_and(|progress| is_probing || progress.is_replicating)
        };
        let mut healthy_replicas: Vec<_> = voters
            .iter()
            .filter(is_healthy)
            .map(|voter| voter.node())
            .collect();
        healthy_replicas.sort();
        let is_settled = placement.is_some_and(|placement| {
            voters.len() == placement.replicas.len()
                && placement
                    .replicas
                    .iter()
                    .all(|node| healthy_replicas.contains(node))
                && !is_probing
                && self.raft.is_membership_settled()
        });
        GroupReport {
            term: self.raft.term(),
            voter_count: voters.len(),
            healthy_replicas,
            is_settled,
            is_check_pending: false,
        }
    }
}
