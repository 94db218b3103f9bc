//! What a spool tells its relay, the cluster and the operator.

use std::collections::BTreeSet;

use asterism_envelope::{Receipt, RelayRole, RelaySync, SpoolReport};
use asterism_protocol::Epoch;

use super::files::File;
use super::lease::Ownership;
use super::peers::{OWN_INDEX, Peer, Peers};
use super::{SpoolState, polls};
use crate::data::record::EpochRecord;
use crate::message::FileStatus;
use crate::{Now, Refusal};

/// The figures of a spool. Envelope counts include padding, and totals start at 0 in each process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpoolStatus {
    /// Size of all files, copies included.
    pub size_bytes: u64,
    /// The size that the spool can reach, by its limit and by the free disk space.
    pub capacity_bytes: u64,
    /// Envelopes that this relay has yet to deliver.
    pub pending_envelope_count: u64,
    /// The part of `pending_envelope_count` whose window ended more than `max_delay` ago.
    pub overdue_envelope_count: u64,
    /// Envelopes that it holds for a peer.
    pub copied_envelope_count: u64,
    /// Files of which no reachable peer has a copy.
    pub single_copy_count: u64,
    /// Peers that answered their last poll.
    pub reachable_peer_count: u64,
    /// Whether a collector is reachable, and commits what this relay sends as fast as it is due.
    pub can_deliver: bool,
    /// Whether envelopes wait because fewer than `min_source_count` sources have uploaded.
    pub is_below_min_sources: bool,
    /// Whether its witnesses or its neighbors have shown that its start hides no loss.
    pub is_verified: bool,
    /// Whether every write of the last seconds was slow.
    pub is_disk_slow: bool,
    /// Envelopes in confirmed uploads.
    pub stored_envelope_total: u64,
    /// Envelopes that the cluster has committed.
    pub delivered_envelope_total: u64,
    /// Files that failed a checksum or could not be read.
    pub damaged_file_total: u64,
    /// The length of [`SpoolReport::lost_epochs`].
    pub lost_epoch_count: u64,
}

/// Results of the last tick, so that frequent queries need not visit every file.
#[derive(Default)]
pub(super) struct Summary {
    is_caught_up: bool,
    is_below_min_sources: bool,
    /// The sample before the latest, so that a collector cannot follow single uploads.
    reported_waiting_count: u64,
    latest_waiting_count: u64,
    next_sample_ms: i64,
    /// The indexes of the peers, and since when they have been the same.
    peer_indexes: Vec<usize>,
    peers_changed_ms: i64,
    /// Since when every neighbor has said that it has restored its copies.
    restored_ms: Option<i64>,
}

impl SpoolState {
    /// Returns whether the relay remembers that it has confirmed the upload with `receipt`.
    pub fn has_receipt(&self, receipt: Receipt) -> bool {
        self.context.receipts.contains(receipt)
    }

    /// Returns the reason why a new upload of `epoch` would be refused now, if there is one.
    pub fn check_admission(&self, epoch: Epoch, now: Now) -> Result<(), Refusal> {
        self.replication.check_admission(&self.context, epoch, now)
    }

    /// Like [`Self::check_admission`], for the health check of an epoch of a named schedule. A recovery
    /// stops that on all relays alike, and the other schedules still need them.
    pub fn check_named_admission(&self, epoch: Epoch, now: Now) -> Result<(), Refusal> {
        match self.check_admission(epoch, now) {
            Err(Refusal::EpochStopped(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns the reason why every new upload would be refused now, if there is one.
    pub fn check_capacity(&self, now: Now) -> Result<(), Refusal> {
        self.context.check_capacity(now)
    }

    /// Returns whether the peers have restored any copies that this relay lost. After a loss, a peer
    /// that is down may hold the only copies. Otherwise such a peer counts only once it answers.
    /// After the forced removal of a neighbor, its files must also have other copies.
    pub fn is_caught_up(&self) -> bool {
        self.summary.is_caught_up
    }

    /// Returns the request for the collectors, without the relay's `report`, `zone` and `unix_ms`.
    pub fn create_sync(&self, now: Now) -> RelaySync {
        let membership = self.context.record.membership.as_ref();
        RelaySync {
            spool: self.create_report(now),
            directive_version: membership.map_or(0, |membership| membership.version),
            directive_peers: Vec::from_iter(membership.iter().flat_map(|each| each.peers.clone())),
            unused_peers: self.list_unused_peers(),
            cluster: self.context.record.describe_cluster(),
            ..RelaySync::default()
        }
    }

    /// The directive must be durable, or a restart would send copies to these peers again.
    fn list_unused_peers(&self) -> BTreeSet<String> {
        let (context, saved_record) = (&self.context, &self.checkpoint.saved_record);
        let is_settled = context.record.is_synchronized
            && context.witnesses.is_verified
            && context.record.membership == saved_record.membership;
        // Only an answer shows the copies that a peer outside a file's header holds.
        let is_unused = |index: usize| {
            (is_settled && context.peers[index].is_reachable())
                && !context.files.iter().any(|(_, file)| file.may_be_on(index))
        };
        let names = (context.directive.iter()).flat_map(|each| each.former_peers.clone());
        (names.filter(|name| context.peers.find_neighbor(name).is_some_and(is_unused))).collect()
    }

    /// Returns the report for the cluster.
    pub fn create_report(&self, now: Now) -> SpoolReport {
        let (record, files) = (&self.context.record, &self.context.files);
        let saved_record = &self.checkpoint.saved_record;
        let current_epoch = record
            .schedule
            .map(|schedule| schedule.epoch_at(now.unix_ms));
        let has_envelopes =
            |epoch, record: EpochRecord| files.has_envelopes(epoch) && !record.has_unknown_key();
        SpoolReport {
            disk_id: record.disk.disk_id,
            disk_version: self.context.saved_disk_version,
            is_synchronized: saved_record.is_synchronized
                && saved_record.disk.disk_id == record.disk.disk_id,
            outage_ids: Default::default(),
            drained_epochs: self.select_epochs(|epoch, record| {
                record.is_draining()
                    && self.context.witnesses.is_verified
                    && (record.is_refused || record.is_closed)
                    && record == saved_record.get_epoch(epoch)
                    && !has_envelopes(epoch, record)
            }),
            stored_epochs: self.select_epochs(|epoch, record| {
                files.has_files(epoch)
                    || self.context.receipts.stored_epochs.contains(&epoch)
                    || (record.cluster_state.is_some() && !record.is_closed)
            }),
            lost_epochs: self.list_lost_epochs(),
            is_removed: matches!(record.get_role(), RelayRole::Leaving | RelayRole::Removed),
            has_handed_over: self.context.has_handed_over_files()
                && self.context.witnesses.is_verified
                && self.context.receipts.stored_epochs.is_empty(),
            copy_holders: self.find_copy_holders(),
            is_forwarding: self.context.is_forwarding,
            accepts_uploads: current_epoch
                .is_some_and(|epoch| self.check_admission(epoch, now).is_ok()),
            is_below_min_sources: self.summary.is_below_min_sources,
            waiting_envelope_count: self.summary.reported_waiting_count,
            revision: record.revision,
        }
    }

    /// Returns the current figures.
    pub fn get_status(&self, now: Now) -> SpoolStatus {
        let (context, now_ms) = (&self.context, now.monotonic_ms as i64);
        let (settings, size_bytes) = (&context.settings, context.files.size_bytes());
        let disk_bytes = size_bytes.saturating_add(context.disk.available_bytes);
        // The holder of a new backup learns of the other copy only with its next poll.
        let single_copies = context.files.iter().filter(|&(id, file)| {
            context.needs_copy(id, file)
                && !is_copy_in_progress(&context.peers, file)
                && now_ms - file.stored_ms >= 3 * settings.get_poll_interval_ms()
        });
        let reachable_peers =
            (context.peers.iterate_neighbors()).filter(|peer| peer.is_reachable());
        SpoolStatus {
            size_bytes,
            capacity_bytes: (disk_bytes.saturating_sub(settings.disk_reserve_bytes))
                .min(settings.max_size_bytes),
            pending_envelope_count: self.count_envelopes(is_own_file),
            overdue_envelope_count: self.count_envelopes(|file| {
                is_own_file(file) && now_ms - file.window.end_ms > settings.get_max_delay_ms()
            }),
            copied_envelope_count: self.count_envelopes(|file| !is_own_file(file)),
            single_copy_count: single_copies.count() as u64,
            reachable_peer_count: reachable_peers.count() as u64,
            can_deliver: context.peers[OWN_INDEX].status.can_deliver,
            is_below_min_sources: self.summary.is_below_min_sources,
            is_verified: context.witnesses.is_verified,
            is_disk_slow: context.disk.is_persistently_slow(),
            stored_envelope_total: self.replication.get_stored_envelope_total(),
            delivered_envelope_total: self.sender.delivered_envelope_total(),
            damaged_file_total: context.files.damaged_file_total,
            lost_epoch_count: self.list_lost_epochs().len() as u64,
        }
    }

    pub(super) fn update_summary(&mut self) {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let has_replicated = |peer: &Peer| peer.replicated_instance_id == Some(context.instance_id);
        let mut pending_peers = context
            .peers
            .iterate_neighbors()
            .filter(|peer| !has_replicated(peer))
            .peekable();
        let is_restored = pending_peers.peek().is_none() && polls::is_ready(context);
        self.summary.restored_ms = is_restored.then(|| self.summary.restored_ms.unwrap_or(now_ms));
        // The loss of the restored copies must show before a neighbor may lose its own unnoticed.
        context.record.is_synchronized |= (self.summary.restored_ms).is_some_and(|time_ms| {
            context.versions.covers_time(time_ms) || context.files.iter().next().is_none()
        });
        let directive = context.directive.as_ref();
        self.summary.is_caught_up = pending_peers.all(|peer| peer.is_responsive == Some(false))
            && (context.record.is_synchronized
                || directive.is_some_and(|each| !each.has_unrestored_epochs))
            && context.peers.iterate_neighbors().any(has_replicated)
            && !context.files.iter().any(|(_, file)| file.is_unreadable())
            && context.record.is_synchronized == self.checkpoint.saved_record.is_synchronized;
        drop(pending_peers);
        if self.summary.peer_indexes != context.peers.neighbors() {
            self.summary.peer_indexes = context.peers.neighbors().to_vec();
            self.summary.peers_changed_ms = now_ms;
        }
        self.summary.is_caught_up &= directive.is_none_or(|each| each.removed_peers.is_empty())
            || !context.files.iter().any(|(id, file)| {
                file.stored_ms <= self.summary.peers_changed_ms && context.needs_copy(id, file)
            });
        self.summary.is_below_min_sources = context.files.iter().any(|(_, file)| {
            file.window.is_waiting_for_sources(now_ms)
                && file.count_pending() > 0
                && is_own_file(file)
        });
        if now_ms >= self.summary.next_sample_ms {
            self.summary.next_sample_ms = now_ms + context.settings.get_merge_period_ms();
            let count = SpoolReport::round_envelope_count(self.count_envelopes(is_own_file));
            self.summary.reported_waiting_count =
                std::mem::replace(&mut self.summary.latest_waiting_count, count);
        }
    }

    /// A disk that is not verified may be a snapshot that lacks copies of a removed relay.
    fn find_copy_holders(&self) -> Option<BTreeSet<String>> {
        let (peers, mut files) = (&self.context.peers, self.context.files.iter());
        let is_replicated = polls::is_ready(&self.context)
            && self.context.witnesses.is_verified
            && self.context.directive.is_some()
            && self.summary.peer_indexes == peers.neighbors()
            && !files.any(|(id, file)| {
                file.stored_ms <= self.summary.peers_changed_ms && self.context.needs_copy(id, file)
            });
        let names = peers.iterate_neighbors().map(|peer| peer.name.to_string());
        is_replicated.then(|| names.collect())
    }

    fn count_envelopes(&self, is_selected: impl Fn(&File) -> bool) -> u64 {
        let files = self
            .context
            .files
            .iter()
            .filter(|(_, file)| is_selected(file));
        files.map(|(_, file)| u64::from(file.count_pending())).sum()
    }

    fn list_lost_epochs(&self) -> BTreeSet<Epoch> {
        // A client that got the replaced key here may upload to a relay that has the new one. That
        // relay confirms envelopes which no collector can open, so none need be stored here.
        self.select_epochs(|_, record| {
            record.has_unacknowledged_loss || (!record.is_closed && record.has_unknown_key())
        })
    }

    fn select_epochs(&self, is_selected: impl Fn(Epoch, EpochRecord) -> bool) -> BTreeSet<Epoch> {
        let epochs = self.context.record.epochs.iter();
        (epochs.filter_map(|(&epoch, &record)| is_selected(epoch, record).then_some(epoch)))
            .collect()
    }
}

/// Returns whether a reachable peer has the envelopes of `file`, although no poll has shown all of it.
fn is_copy_in_progress(peers: &Peers, file: &File) -> bool {
    let (neighbors, is_reachable) = (peers.neighbors(), |&index: &usize| {
        peers[index].is_reachable()
    });
    if file.is_segment {
        // The files that it replaces are on its writer, and on some neighbor of that relay.
        let are_all_reachable = !neighbors.is_empty() && neighbors.iter().all(is_reachable);
        return !file.inputs.is_empty()
            && (are_all_reachable || file.replicas.first().is_some_and(is_reachable));
    }
    let has_journal = |status: FileStatus| status.held_count > 0 || status.is_claimed;
    (neighbors.iter().filter(|index| is_reachable(index)))
        .any(|&index| file.get_view(index).status.is_some_and(has_journal))
}

/// A file that no relay claims counts for its writer.
fn is_own_file(file: &File) -> bool {
    let mut statuses = file.views.iter().filter_map(|view| view.status);
    file.ownership == Ownership::Owner
        || (file.replicas.first() == Some(&OWN_INDEX) && !statuses.any(|status| status.is_claimed))
}
