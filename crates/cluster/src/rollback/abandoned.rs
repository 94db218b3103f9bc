//! A majority that was declared lost, and has continued without hearing of the recovery.
//!
//! Without the report log's store, its nodes cannot tell that from a return after a power loss, so
//! they acknowledge reports. Each
//! names the affected epochs when it first reads the recovered metadata, which makes it delete them.

use std::collections::BTreeSet;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;

use super::RollbackScope;
use super::logged_epochs::select_marked_epochs;
use crate::ids::LogId;
use crate::message::Ping;
use crate::metadata::Metadata;
use crate::recovery::Generation;

impl RollbackScope<'_> {
    /// Must precede every effect of `metadata` on the node state.
    pub fn record_abandoned_epochs(
        &mut self,
        metadata: &Metadata,
        stored_epochs: &BTreeSet<Epoch>,
    ) {
        let state = &self.state.current;
        let (node, version) = (state.node_id, state.bootstrapped_version);
        if Generation::from_counter(version) >= Generation::from_counter(metadata.version) {
            return;
        }
        let has_started = |epoch: Epoch| {
            let mut replicas = self.replicas.range(LogId::Epoch(epoch).groups());
            state.tombstone.has_started(epoch) || replicas.any(|(_, own)| own.has_reports())
        };
        let is_abandoned = |epoch: Epoch| {
            let record = metadata.epochs.get(&epoch);
            // The next generation has fenced every writer that could reach the store.
            (self.sync.is_removed(node) || record.is_none_or(|new| new.created_version > version))
                && (!metadata.is_restored_from_log(epoch) || metadata.has_lost_outage(version))
        };
        let closed_epochs = self.results.iterate_stored().map(|result| result.epoch);
        let epochs = (stored_epochs.iter().copied().chain(closed_epochs))
            .filter(|&epoch| has_started(epoch) && is_abandoned(epoch));
        self.record_unmarked_epochs(metadata, node, epochs.collect());
    }

    pub(super) fn list_abandoned_epochs(&self) -> BTreeSet<Epoch> {
        let state = &self.state.current;
        let epochs = state.rollback.found_forks.get(&state.node_id);
        (self.sync.metadata().zip(epochs))
            .map(|(metadata, epochs)| select_marked_epochs(state, metadata, state.node_id, epochs))
            .unwrap_or_default()
    }

    /// Takes the abandoned epochs in `ping`. The leader reads no report of a removed node.
    pub fn record_lost_node_epochs(&mut self, sender: NodeId, ping: &Ping) {
        let sync = &self.sync;
        if let Some(metadata) = sync
            .metadata()
            .filter(|own| own.is_lost_node(sender))
            .cloned()
        {
            let epochs = ping.rollback.abandoned_epochs.iter().copied();
            let epochs = epochs
                .filter(|&epoch| epoch <= sync.current_epoch())
                .collect();
            self.record_unmarked_epochs(&metadata, sender, epochs);
        }
    }

    fn record_unmarked_epochs(
        &mut self,
        metadata: &Metadata,
        node: NodeId,
        mut epochs: BTreeSet<Epoch>,
    ) {
        let found_forks = &mut self.state.current.rollback.found_forks;
        epochs.retain(|&epoch| {
            metadata.may_hide_loss(epoch)
                && !(found_forks.get(&node)).is_some_and(|known| known.contains(&epoch))
        });
        if !epochs.is_empty() {
            tracing::error!(%node, ?epochs, "a node has served epochs outside the recovered cluster");
            found_forks.entry(node).or_default().extend(epochs);
            self.state.request_save();
        }
    }
}
