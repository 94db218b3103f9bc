//! What the evidence of a fork means for an epoch with a report log.
//!
//! The log shows exactly whether the shards lack a report, so the evidence only starts a replay. It
//! marks the epoch only if this node has seen a gap in the log that the metadata has forgotten.

use std::collections::BTreeSet;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;

use super::{RollbackDetector, RollbackScope};
use crate::metadata::{Loss, Metadata, RebuildChange};
use crate::node_state::NodeState;

const REQUEST_INTERVAL_MS: u64 = 1000;

/// Returns those of `epochs` that a fork of `node` marks.
pub(super) fn select_marked_epochs(
    state: &NodeState,
    metadata: &Metadata,
    node: NodeId,
    epochs: &BTreeSet<Epoch>,
) -> BTreeSet<Epoch> {
    // A lost node has made this selection itself.
    let is_selected = node != state.node_id && metadata.is_lost_node(node);
    let is_covered = |epoch: &Epoch| {
        metadata.epochs.get(epoch).is_some_and(|record| {
            record.is_logged()
                && (state.known_gaps.get(epoch)).is_none_or(|known| record.log.has_gaps_of(known))
        })
    };
    let epochs = epochs.iter().copied();
    epochs
        .filter(|epoch| is_selected || !is_covered(epoch))
        .collect()
}

impl RollbackDetector {
    /// Requests a replay of each logged epoch with a fork. Returns the nodes whose forks wait for one.
    pub(super) fn request_fork_replays(
        &mut self,
        scope: &mut RollbackScope,
        metadata: &Metadata,
    ) -> BTreeSet<NodeId> {
        let forks = &scope.state.current.rollback.found_forks;
        (self.fork_replays).retain(|(node, _), _| forks.contains_key(node));
        let (mut waiting_nodes, now_ms) = (BTreeSet::new(), scope.context.now_ms());
        for (&node, epochs) in forks {
            let records = metadata.iterate_live_epochs();
            for (epoch, record) in
                records.filter(|(epoch, own)| epochs.contains(epoch) && own.is_rebuildable())
            {
                let (first_count, due_ms) = (self.fork_replays.entry((node, epoch)))
                    .or_insert((record.replay_count(), now_ms));
                if record.replay_count() > *first_count
                    || scope.sync.is_removed(scope.context.node_id)
                {
                    continue;
                }
                waiting_nodes.insert(node);
                if now_ms >= *due_ms {
                    *due_ms = now_ms + REQUEST_INTERVAL_MS;
                    // The log lacks the positions of a gap, so it cannot show that nothing is lost.
                    scope
                        .context
                        .commit_rebuild_change(match record.log.has_gap() {
                            true => RebuildChange::RecordLoss(Loss {
                                epoch,
                                generation: record.generation,
                                is_inconsistent: false,
                            }),
                            false => RebuildChange::RequestReplay(epoch),
                        });
                }
            }
        }
        waiting_nodes
    }
}
