//! Detects a replica that has nothing to do but exchange heartbeats.

use asterism_cluster_api::NodeId;

use super::{Replica, SnapshotState};

const FOLLOWER_IDLE_DELAY_MS: u64 = 1000;
/// Longer than a follower's, whose election timer must slow down before the heartbeats do.
const LEADER_IDLE_DELAY_MS: u64 = 3000;

impl Replica {
    /// Returns whether the replica has been without work for a while. `known_leader` is the
    /// group's leader by the pings, which stand in for its heartbeats.
    pub fn poll_idle(
        &mut self,
        now_ms: u64,
        known_leader: Option<NodeId>,
        is_up: impl Fn(NodeId) -> bool,
    ) -> bool {
        let (has_work, delay_ms) = if self.is_leader() {
            (self.has_leader_work(is_up), LEADER_IDLE_DELAY_MS)
        } else {
            (
                known_leader.is_none() || known_leader != self.leader(),
                FOLLOWER_IDLE_DELAY_MS,
            )
        };
        if has_work || self.has_local_work() {
            // The timeout of the pings has already taken as long as the leader's lease.
            if self.idle_since_ms.take().is_some() && known_leader.is_none() && !self.is_leader() {
                self.consensus.raft.expire_lease();
            }
            return false;
        }
        now_ms >= *self.idle_since_ms.get_or_insert(now_ms) + delay_ms
    }

    fn has_local_work(&self) -> bool {
        !self.consensus.is_active
            || !self.is_caught_up()
            || self.apply_queue.applied_index < self.consensus.raft.last_index()
            || self.progress.backlog_bytes > 0
            || self.progress.needs_exchange
            || !matches!(self.snapshot, SnapshotState::Unneeded)
    }

    fn has_leader_work(&self, is_up: impl Fn(NodeId) -> bool) -> bool {
        let (raft, voters) = (&self.consensus.raft, &self.consensus.state.voters);
        let up_count = voters.iter().filter(|voter| is_up(voter.node())).count();
        up_count < raft::majority(voters.len())
            || raft.is_transferring_leadership()
            || self.membership.has_join_requests()
            || self.channels.has_deliveries()
            || !self.deferred_intakes.is_empty()
            || raft.has_pending_reads()
            || raft.iterate_members().any(|(id, progress)| {
                progress.commit_index < self.commit_index() && is_up(id.node())
            })
    }
}
