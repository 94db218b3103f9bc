//! What a node does when a leader or a candidate lacks an entry that its replica has committed.

use super::fork::UNKNOWN_NODE;
use super::{RollbackDetector, RollbackScope};
use crate::ids::RaftGroupId;

impl RollbackDetector {
    /// Returns whether the replica of `group` has refused its vote to another branch. Raft prefers
    /// that branch, whose replicas therefore refuse theirs too.
    pub fn has_forked(&self, group: RaftGroupId) -> bool {
        self.forked_groups.contains(&group)
    }

    /// Records the loss that a fork of `group` proves. Raft cannot merge two branches, so the one
    /// that has elected a leader stays, and this node rebuilds its replica.
    pub fn handle_forked_group(
        &mut self,
        scope: &mut RollbackScope,
        group: RaftGroupId,
        is_from_leader: bool,
    ) {
        let state = &mut scope.state.current;
        // Both branches of the metadata may have created an epoch, each with its own key.
        let epochs = (state.replicas.keys())
            .filter(|&&other| other == group || group == RaftGroupId::Metadata)
            .filter_map(|other| other.epoch())
            .filter(|&epoch| group.epoch().is_some() || state.tombstone.has_started(epoch));
        let found_forks = state.rollback.found_forks.entry(UNKNOWN_NODE);
        found_forks.or_default().extend(epochs);
        scope.state.request_save();
        if !is_from_leader {
            self.forked_groups.insert(group);
            return;
        }
        if group == RaftGroupId::Metadata {
            scope.sync.forget_metadata(scope.context, scope.state);
            return self.abandon_disk(scope, "the metadata's leader lacks committed entries");
        }
        tracing::error!(%group, "the leader lacks committed entries; rebuilding the replica");
        self.discard_replicas(scope, |other| other == group);
    }
}
