//! Marks the epochs without a report log if nothing can show that a majority's disks are current.
//!
//! If voters restart together, each may have returned from an old copy, and only the report log can
//! tell that from a power loss. The same holds for a voter whose witness has lost its disk. So an
//! epoch without a log is marked before the replica takes part, and thus before any read.
//!
//! A disk whose last run has ended in order can lack only a whole later run. If the cluster has a log
//! for its other epochs, a later run has left a snapshot there, whose merge marks the epoch.

use std::collections::BTreeSet;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;

use super::deferred_marks::select_suspect;
use super::{RollbackDetector, RollbackScope};
use crate::ids::RaftGroupId;
use crate::message::RollbackRisk;
use crate::metadata::Metadata;
use crate::node_state::NodeState;

/// How long the marks wait for the time of the randomness service, which no node has at its start.
/// Without it, an epoch counts as started.
const SERVICE_TIMEOUT_MS: u64 = 5000;
/// Bounds the marks for the epochs that a copy has missed.
const MAX_MARKED_EPOCH_COUNT: u32 = 256;

impl RollbackDetector {
    /// Returns whether entries of `group` that this disk and `partners` have forgotten may be the
    /// only trace of acknowledged reports.
    pub(super) fn needs_unlogged_marks(
        &self,
        scope: &RollbackScope,
        group: RaftGroupId,
        partners: &BTreeSet<NodeId>,
        have_partners_replicas: bool,
    ) -> bool {
        let (Some(replica), metadata) = (scope.replicas.get(&group), scope.get_known_metadata())
        else {
            return false;
        };
        let is_unlogged = match group.epoch() {
            Some(epoch) => (metadata.and_then(|metadata| metadata.epochs.get(&epoch)))
                .is_some_and(|record| !record.is_logged()),
            // The store has the key of each epoch that has taken a report.
            None => (metadata.into_iter().chain(replica.metadata.as_deref()))
                .max_by_key(|own| own.version)
                .is_some_and(|own| own.has_time() && !own.facts.is_enabled),
        };
        let has_lost_witness = partners.iter().any(|&node| scope.sync.is_removed(node));
        // A log with the close of the intake has every acknowledged report, and `recover` chooses
        // the marks of a group that it continues.
        is_unlogged
            && !self.is_recovered(scope, group)
            && !replica.is_intake_closed()
            && (has_lost_witness || !self.is_first_start)
            && !(self.has_stop_record && scope.context.has_report_log && have_partners_replicas)
    }

    /// Returns whether this run must record its orderly end. One that has yet to verify its disk
    /// cannot vouch for it.
    pub fn needs_stop_record(&self, state: &NodeState, metadata: Option<&Metadata>) -> bool {
        let has_unlogged_epoch = |metadata: &Metadata| {
            let mut records = metadata.iterate_live_epochs();
            !metadata.facts.is_enabled || records.any(|(_, record)| !record.is_logged())
        };
        (state.rollback.risk == RollbackRisk::None || self.has_stop_record || self.is_first_start)
            && metadata.is_some_and(has_unlogged_epoch)
    }

    /// Requests the marks for `group`. Returns true once they precede any read.
    pub(super) fn poll_unlogged_marks(
        &mut self,
        scope: &mut RollbackScope,
        group: RaftGroupId,
        is_sole_voter: bool,
    ) -> bool {
        let now_ms = scope.context.now_ms();
        let wait_start_ms = *self.service_wait_start_ms.get_or_insert(now_ms);
        // A sole voter leads meanwhile, and could create or close the epoch.
        let awaits_service = scope.read_service_time().is_none()
            && now_ms < wait_start_ms + SERVICE_TIMEOUT_MS
            && !(is_sole_voter && group == RaftGroupId::Metadata);
        let epochs = match group.epoch() {
            Some(epoch) if scope.has_started_on_any_clock(epoch) => [epoch].into(),
            _ if awaits_service => return false,
            Some(_) if scope.read_service_time().is_some() => return true,
            Some(epoch) => [epoch].into(),
            None => self.list_missed_epochs(scope),
        };
        let record = (scope.sync.metadata().zip(group.epoch()))
            .and_then(|(metadata, epoch)| metadata.epochs.get(&epoch));
        if epochs.is_empty() || record.is_some_and(|record| record.has_lost_reports) {
            return true;
        }
        let state = &mut scope.state.current;
        let suspect = select_suspect(state.node_id, state.rollback.risk);
        let known_epochs = state.rollback.found_forks.entry(suspect).or_default();
        if !epochs.is_subset(known_epochs) {
            tracing::warn!(
                %group,
                ?epochs,
                "no peer and no report log can show that the disks are current; marking the epochs"
            );
            known_epochs.extend(&epochs);
            scope.state.request_save();
            scope.peers.request_pings();
        }
        // The leader records the incident before it creates such an epoch.
        let saved = (scope.state.saved()).and_then(|own| own.rollback.found_forks.get(&suspect));
        group == RaftGroupId::Metadata && saved.is_some_and(|saved| epochs.is_subset(saved))
    }

    /// Lists the epochs that have started since the latest state of any disk. An old copy lacks them,
    /// and creates them again.
    fn list_missed_epochs(&self, scope: &RollbackScope) -> BTreeSet<Epoch> {
        let replica = scope.replicas.get(&RaftGroupId::Metadata);
        let metadata = replica.and_then(|replica| replica.metadata.as_deref());
        let Some(metadata) = scope.get_known_metadata().or(metadata) else {
            return BTreeSet::new();
        };
        // The latest clock counts: one that is ahead adds marks, but one that is behind hides a loss.
        let other_ms = self.start_ms.max(scope.read_service_time());
        let unix_ms = scope.context.now.unix_ms.max(other_ms.unwrap_or(0));
        let tombstones = (scope.peers.addresses().keys())
            .filter_map(|&node| Some(&scope.peers.get_last_ping(node)?.0.tombstone))
            .chain([&self.boot_tombstone]);
        let last_epochs = metadata.settings.get_epochs_at(unix_ms);
        let epochs = (metadata.settings.iterate_entries(last_epochs))
            .flat_map(|last| (last.saturating_sub(MAX_MARKED_EPOCH_COUNT)).iterate_through(last));
        epochs
            .filter(|&epoch| !tombstones.clone().any(|own| own.has_started(epoch)))
            .collect()
    }
}

impl RollbackScope<'_> {
    fn read_service_time(&self) -> Option<u64> {
        (self.randomness).read_service_time(self.peers, self.context.now_ms())
    }

    /// Returns whether `epoch` has started by the clock of any node, or of the randomness service.
    fn has_started_on_any_clock(&self, epoch: Epoch) -> bool {
        let Some(metadata) = self.sync.metadata() else {
            return true;
        };
        let start_ms = metadata.settings.schedules().start_ms(epoch);
        let mut pings =
            (self.peers.addresses().keys()).filter_map(|&node| self.peers.get_last_ping(node));
        self.read_service_time().max(Some(self.context.now.unix_ms)) >= Some(start_ms)
            || self.state.current.tombstone.has_started(epoch)
            || pings.any(|(ping, _)| ping.unix_ms >= start_ms || ping.tombstone.has_started(epoch))
    }
}
