//! The relays as members of the cluster, and the epochs that each may hold.
//!
//! A confirmed envelope is on two relays that are each other's `peers`. So it can be missing only if
//! two peers both lose their disks, or both fail to drain its epoch. See `journal/draining.md`.

mod directive;
mod drain;
mod identity;
mod ring;
mod status;
#[cfg(test)]
mod tests;
mod tracker;

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{Cause, CauseCode, EpochState, EpochVector};
use asterism_envelope::{RelayRole, SpoolReport};
use asterism_protocol::Epoch;
pub(super) use drain::{Drain, plan_old_relay_counts};
use serde::{Deserialize, Serialize};
pub(super) use status::{can_upload, describe_relays, list_relay_causes, may_unknown_relays_store};
pub(super) use tracker::plan_lost_relays;
pub(crate) use tracker::{RelayObservations, RelayTracker};

use super::{Change, Metadata, Observations};

const MAX_RELAY_COUNT: usize = 128;
/// Bounds the records for the epochs that only a lost history has served.
const MAX_SKIPPED_EPOCH_COUNT: usize = 256;
/// An older report changes no metadata.
const MAX_REPORT_AGE_MS: u64 = 3000;
/// The versions of a disk that are committed after a change of its outage IDs. A snapshot from before
/// the change can have the first, but not the second.
const COMMITTED_VERSION_COUNT: u8 = 2;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelayRecord {
    disk_id: u64,
    /// A removed relay keeps its record, so that its next report does not add it again.
    role: RelayRole,
    /// The relays that may share a file with it, each with the last epochs that existed while they
    /// were a pair of the ring.
    peers: BTreeMap<String, EpochVector>,
    /// The epochs of which it may have files.
    stored_epochs: BTreeSet<Epoch>,
    drained_epochs: BTreeSet<Epoch>,
    /// The epochs whose envelopes on a lost disk may not have a second copy again.
    unrestored_epochs: BTreeSet<Epoch>,
    /// False while its disk is new, or may be an old copy.
    is_synchronized: bool,
    /// True while a disk that was synchronized before is not.
    may_be_old_copy: bool,
    /// The peers that were down when it last wrote to its disk, so that it has all their copies.
    outage_ids: BTreeMap<String, u32>,
    #[serde(default, with = "asterism_storage::since_v4")]
    stage: Stage,
    /// True if another disk was in use since this one synchronized. It must take a new ID.
    #[serde(default, with = "asterism_storage::since_v4")]
    has_former_disk: bool,
    /// True while no node hears it. It then learns no further epoch, so it delays none.
    #[serde(default, with = "asterism_storage::since_v4")]
    is_silent: bool,
    /// For a relay that was removed while it ran release 0.2, the size of that fleet. Otherwise 0.
    #[serde(default, with = "asterism_storage::since_v4")]
    old_relay_count: u8,
    /// See [`asterism_envelope::RelayDirective::committed_disk_version`].
    #[serde(default, with = "asterism_storage::since_v4")]
    disk_version: u64,
    /// The number of further values of `disk_version` that are to be committed.
    #[serde(default, with = "asterism_storage::since_v4")]
    pending_version_count: u8,
    /// Its failure domain, or empty.
    #[serde(default, with = "asterism_storage::since_v5")]
    zone: String,
    /// The last epochs that the relays may have announced to clients. The highest of all records counts.
    #[serde(default, with = "asterism_storage::since_v6")]
    announced_epochs: EpochVector,
}

/// The first two variants have the encoding of a `bool`, which stored metadata has in this field.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Established,
    /// From a relay's addition until its first synchronization. It is outside the ring and has no
    /// peers, so it holds nothing, and no relay that is down delays that synchronization.
    New,
    /// The role has been [`RelayRole::Removed`] since this version of the metadata.
    Removed(u64),
}

/// A fact from a relay's report.
#[derive(Serialize, Deserialize)]
pub(crate) enum RelayChange {
    SetDisk(u64),
    SetSynchronized(bool),
    SetOutageIds(BTreeMap<String, u32>),
    ConfirmDrain(Epoch),
    ConfirmDeletion(Epoch),
    ConfirmHandover,
    SetRole(RelayRole),
    MarkNew,
    MarkFormerDisk,
    SetSilent(bool),
    SetDiskVersion(u64),
    SetZone(String),
    /// Neither it nor this peer of an earlier ring has a file that the other may hold.
    RemovePeer(String),
    SetAnnouncedEpochs(EpochVector),
}

/// The epochs' states must be current, because a lost disk concerns only those that have started, or
/// that a relay has announced.
pub(super) fn plan_relay_changes(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let Some(time) = observations.time else {
        return Vec::new();
    };
    // A relay keeps the highest time that a collector has reported, so it is ahead after a step back.
    let relay_time_ms = observations.find_relay_time().max(time.wall_ms);
    let lost_metrics = tracker::plan_lost_metrics(metadata, observations);
    if let Some(change) = tracker::plan_version_skip(metadata, observations) {
        return Vec::from_iter(lost_metrics.into_iter().chain([change]));
    }
    let is_other_disk = |name: &str, spool: &SpoolReport| {
        (metadata.relays.get(name)).is_none_or(|record| record.disk_id != spool.disk_id)
    };
    let mut reports = Vec::from_iter(observations.iterate_relays().filter_map(|relay| {
        let age_ms = Some(relay.last_seen_age_ms).filter(|&age_ms| age_ms < MAX_REPORT_AGE_MS)?;
        Some((
            &relay.report.name,
            relay.spool.as_ref()?,
            &relay.zone,
            age_ms,
        ))
    }));
    // While the committed disk reports, a second process with its name cannot displace it.
    reports.sort_by_key(|&(name, spool, _, age_ms)| (name, is_other_disk(name, spool), age_ms));
    reports.dedup_by_key(|&mut (name, ..)| name);
    // The peers of a relay that was removed by force hand over for it.
    let handovers = metadata.relays.iter().filter(|&(name, record)| {
        let has_other_copies = |peer: &String| {
            let report = reports.iter().find(|(name, ..)| *name == peer);
            let holders = report.and_then(|(_, spool, ..)| spool.copy_holders.as_ref());
            metadata.relays[peer].role == RelayRole::Removed
                || holders.is_some_and(|holders| !holders.contains(name))
        };
        record.awaits_handover() && record.peers.keys().all(has_other_copies)
    });
    let mut changes = Vec::from_iter(
        handovers.map(|(name, _)| Change::Relay(name.clone(), RelayChange::ConfirmHandover)),
    );
    changes.extend(lost_metrics);
    changes.extend(plan_silences(metadata, observations));
    changes.extend(ring::plan_peer_removals(metadata, observations));
    let mut relay_count = metadata.iterate_relays().count();
    for (name, spool, zone, _) in reports {
        let mut facts = match metadata.relays.get(name) {
            Some(record) if record.disk_id == spool.disk_id => {
                let checked_version = observations.find_checked_version(spool.disk_id);
                record.list_changes(metadata, spool, checked_version)
            }
            None if relay_count >= MAX_RELAY_COUNT => continue,
            record => {
                relay_count += usize::from(record.is_none());
                plan_disk_change(metadata, record, spool)
            }
        };
        let record = metadata.relays.get(name);
        // It precedes the loss of a disk, which may have had uploads of those epochs.
        let announcement = plan_announcement(metadata, relay_time_ms);
        facts.splice(..0, announcement);
        if metadata.supports_v5() && record.map_or("", |record| &record.zone) != zone {
            facts.push(RelayChange::SetZone(zone.clone()));
        }
        if record.is_none_or(|record| record.role == RelayRole::Joining) {
            facts.push(RelayChange::SetRole(match spool.is_removed {
                true => RelayRole::Leaving,
                false => RelayRole::Member,
            }));
        }
        changes.extend(
            facts
                .into_iter()
                .map(|fact| Change::Relay(name.clone(), fact)),
        );
    }
    changes
}

/// Records an epoch that relays announce at `unix_ms`, before the cluster has started it.
fn plan_announcement(metadata: &Metadata, unix_ms: u64) -> Option<RelayChange> {
    // It can announce only an epoch whose key it has.
    let keyed_epochs = EpochVector::from_iter(metadata.iterate_open_keys().map(|(epoch, _)| epoch));
    let epochs =
        (metadata.settings).select_epochs(|schedule| schedule.get_announced_epoch(unix_ms));
    let known_epochs = metadata.find_announced_epochs();
    let epochs = epochs.meet(keyed_epochs).join(known_epochs);
    (metadata.supports_v6() && epochs != known_epochs)
        .then_some(RelayChange::SetAnnouncedEpochs(epochs))
}

/// Returns the changes for a report whose disk is not that of `record`.
fn plan_disk_change(
    metadata: &Metadata,
    record: Option<&RelayRecord>,
    spool: &SpoolReport,
) -> Vec<RelayChange> {
    // A disk synchronizes only after its commit. So one that is synchronized already was replaced
    // since, unless a recovery has lost that commit.
    let mark = match record {
        Some(record) => (spool.is_synchronized && record.role != RelayRole::Joining)
            .then_some(RelayChange::MarkFormerDisk),
        // An upgraded relay already shares copies.
        None => (!spool.is_synchronized && metadata.list_old_relay_epochs().is_empty())
            .then_some(RelayChange::MarkNew),
    };
    let changes = [RelayChange::SetDisk(spool.disk_id)].into_iter();
    changes.chain(mark).collect()
}

fn plan_silences(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let mut reports = observations.nodes.values().filter_map(|node| node.report);
    let is_complete = reports.any(|report| report.health.relays.is_complete);
    let up_relays = observations.iterate_relays().filter(|relay| relay.is_up);
    let up_names = BTreeSet::from_iter(up_relays.map(|relay| &relay.report.name));
    let changes = metadata.relays.iter().filter_map(|(name, record)| {
        let is_silent = !up_names.contains(name) && (is_complete || record.is_silent);
        (is_silent != record.is_silent)
            .then(|| Change::Relay(name.clone(), RelayChange::SetSilent(is_silent)))
    });
    changes.collect()
}

impl RelayRecord {
    fn list_changes(
        &self,
        metadata: &Metadata,
        spool: &SpoolReport,
        checked_version: u64,
    ) -> Vec<RelayChange> {
        let precedes_readmission =
            self.is_new() && self.role == RelayRole::Member && spool.is_removed;
        if self.has_former_disk || precedes_readmission {
            return Vec::new();
        }
        let deleted = self.stored_epochs.difference(&spool.stored_epochs).copied();
        let deleted = deleted.filter(|&epoch| metadata.is_closed_to_relays(epoch));
        let mut changes = Vec::from_iter(deleted.map(RelayChange::ConfirmDeletion));
        // The last report of a relay that was removed by force may be older than its disk's loss.
        if self.is_synchronized != spool.is_synchronized && self.role != RelayRole::Removed {
            changes.push(RelayChange::SetSynchronized(spool.is_synchronized));
        }
        let mut outage_ids = spool.outage_ids.clone();
        outage_ids.retain(|peer, id| {
            self.peers.contains_key(peer)
                && (spool.is_synchronized || self.outage_ids.get(peer) == Some(id))
        });
        let is_version_due = outage_ids != self.outage_ids || self.pending_version_count > 0;
        if outage_ids != self.outage_ids {
            changes.push(RelayChange::SetOutageIds(outage_ids));
        }
        if is_version_due && checked_version > self.disk_version {
            changes.push(RelayChange::SetDiskVersion(checked_version));
        }
        // An empty disk says nothing about the envelopes that only a missing peer still has.
        if !spool.is_synchronized {
            return changes;
        }
        let drained = spool.drained_epochs.iter().copied();
        let drained =
            drained.filter(|&epoch| metadata.is_draining(epoch) && self.is_missing(epoch));
        changes.extend(drained.map(RelayChange::ConfirmDrain));
        if self.role == RelayRole::Leaving && spool.has_handed_over {
            changes.push(RelayChange::ConfirmHandover);
        }
        changes
    }

    fn is_new(&self) -> bool {
        self.stage == Stage::New
    }

    /// Returns whether it was removed by force, and its peers have yet to confirm other copies.
    fn awaits_handover(&self) -> bool {
        self.role == RelayRole::Removed && !self.stored_epochs.is_empty()
    }

    /// Returns whether other relays may have to synchronize with it.
    fn is_peer(&self) -> bool {
        self.role != RelayRole::Removed && !self.is_new()
    }

    fn record_disk_loss(&mut self) {
        self.unrestored_epochs = &self.stored_epochs - &self.drained_epochs;
        (self.is_synchronized, self.may_be_old_copy) = (false, false);
    }

    /// Returns whether it may lack envelopes of `epoch` whose other copy was on `peer`. A boot next to
    /// a replaced disk does not count, because a restored snapshot is detected, and gets a new ID.
    fn may_lack_copies(&self, peer: &str, peer_role: RelayRole, epoch: Epoch) -> bool {
        let may_be_old_copy = self.may_be_old_copy
            && peer_role == RelayRole::Removed
            && !self.outage_ids.contains_key(peer);
        self.is_missing(epoch) && (may_be_old_copy || self.unrestored_epochs.contains(&epoch))
    }

    /// Returns whether it may hold, or may have lost, undelivered envelopes of `epoch`.
    fn is_missing(&self, epoch: Epoch) -> bool {
        self.stored_epochs.contains(&epoch) && !self.drained_epochs.contains(&epoch)
    }
}

impl Metadata {
    pub(super) fn apply_relay_change(&mut self, name: &str, change: RelayChange) {
        let (announced_epochs, supports_v4) = (self.find_announced_epochs(), self.supports_v4());
        let record = self.relays.entry(name.to_owned()).or_default();
        match change {
            RelayChange::SetDisk(disk_id) => {
                (record.disk_id, record.has_former_disk) = (disk_id, false);
                record.disk_version = 0;
                record.record_disk_loss();
                (record.unrestored_epochs).retain(|&epoch| epoch <= announced_epochs);
            }
            RelayChange::SetAnnouncedEpochs(epochs) => record.announced_epochs = epochs,
            RelayChange::SetRole(role) => record.role = role,
            RelayChange::SetZone(zone) => record.zone = zone,
            RelayChange::RemovePeer(peer) => {
                record.peers.remove(&peer);
                (self.relays.entry(peer)).and_modify(|record| _ = record.peers.remove(name));
            }
            RelayChange::MarkNew => record.stage = Stage::New,
            RelayChange::MarkFormerDisk => record.has_former_disk = true,
            RelayChange::SetSilent(is_silent) => record.is_silent = is_silent,
            RelayChange::SetOutageIds(outage_ids) => {
                record.outage_ids = outage_ids;
                if supports_v4 {
                    record.pending_version_count = COMMITTED_VERSION_COUNT;
                }
            }
            RelayChange::SetDiskVersion(version) => {
                if version > record.disk_version {
                    record.disk_version = version;
                    record.pending_version_count = record.pending_version_count.saturating_sub(1);
                }
            }
            RelayChange::SetSynchronized(is_synchronized) => {
                (record.is_synchronized, record.may_be_old_copy) =
                    (is_synchronized, !is_synchronized);
                record.unrestored_epochs.retain(|_| !is_synchronized);
                if is_synchronized && record.is_new() {
                    record.stage = Stage::Established;
                }
            }
            RelayChange::ConfirmDrain(epoch) => drop(record.drained_epochs.insert(epoch)),
            RelayChange::ConfirmDeletion(epoch) => drop(record.stored_epochs.remove(&epoch)),
            RelayChange::ConfirmHandover => {
                record.role = RelayRole::Removed;
                record.stored_epochs.clear();
                record.unrestored_epochs.clear();
            }
        }
    }

    /// Continues above `lost_version`, so that the relays follow this history. They may have
    /// delivered the open epochs to the lost one, and the later ones that this history has skipped.
    pub(super) fn skip_versions(&mut self, lost_version: u64) {
        const REASON: &str = "A relay has seen commits that the cluster has lost";
        let is_log_complete = !super::facts::has_outage_between(self.version, lost_version);
        self.version = self.version.max(lost_version + 1);
        let (current_epochs, open_epochs) = (self.find_current_epoch(), self.list_started_epochs());
        for &epoch in &open_epochs {
            match self.epochs.get(&epoch) {
                Some(record) if is_log_complete && record.is_logged() => {
                    self.record_epoch_loss(epoch)
                }
                _ => self.record_relay_loss(epoch, REASON),
            }
        }
        let later_epochs = self
            .settings
            .iterate_entries(current_epochs)
            .flat_map(|current| {
                let first = open_epochs.range(current.schedule_id().get_epochs()).next();
                let epochs = first.unwrap_or(&current).iterate_through(current);
                epochs.rev().skip(1).take(MAX_SKIPPED_EPOCH_COUNT)
            });
        let skipped_epochs = Vec::from_iter(
            later_epochs
                .filter(|epoch| !self.epochs.contains_key(epoch) && !open_epochs.contains(epoch)),
        );
        if !skipped_epochs.is_empty() {
            self.record_incident(create_loss_cause(skipped_epochs, REASON));
        }
    }

    /// Marks the open epochs that have started.
    pub(super) fn mark_open_epochs(&mut self, reason: &str) {
        for epoch in self.list_started_epochs() {
            self.record_relay_loss(epoch, reason);
        }
    }

    fn list_started_epochs(&self) -> BTreeSet<Epoch> {
        let current_epochs = self.find_current_epoch();
        let epochs = self.iterate_open_keys().map(|(epoch, _)| epoch);
        epochs.filter(|&epoch| epoch <= current_epochs).collect()
    }

    /// A recovery may have lost a removal or its reversal, so each relay's next report decides its role.
    pub(super) fn clear_ring(&mut self) {
        for record in (self.relays.values_mut()).filter(|record| record.role != RelayRole::Removed)
        {
            record.role = RelayRole::Joining;
        }
    }

    /// Selects the `peer_names` whose addition or readmission a recovery has lost, up to
    /// [`MAX_RELAY_COUNT`] relays. `version` is that of the metadata by which they were peers.
    fn select_lost_relays<'a>(
        &self,
        peer_names: impl IntoIterator<Item = &'a String>,
        version: u64,
    ) -> impl Iterator<Item = &'a String> {
        let is_readmitted = move |record: &RelayRecord| matches!(record.stage, Stage::Removed(removal_version) if removal_version <= version);
        (peer_names.into_iter())
            .filter(move |&name| {
                self.lost_history.is_some() && self.relays.get(name).is_none_or(is_readmitted)
            })
            .take(self.count_free_relay_slots())
    }

    fn count_free_relay_slots(&self) -> usize {
        MAX_RELAY_COUNT.saturating_sub(self.iterate_relays().count())
    }

    /// Reverses a removal. Any other relay joins with its first report.
    pub(super) fn add_relay(&mut self, name: &str) {
        let supports_v4 = self.supports_v4();
        if let Some(record) = self.relays.get_mut(name) {
            if supports_v4 && record.role == RelayRole::Removed && record.stored_epochs.is_empty() {
                record.record_disk_loss();
                (record.stage, record.old_relay_count) = (Stage::New, 0);
            }
            record.role = RelayRole::Member;
        }
    }

    pub(super) fn remove_relay(&mut self, name: &str, is_forced: bool) -> Result<(), String> {
        let may_be_old = is_forced && self.supports_v4() && !self.relays.contains_key(name);
        if may_be_old && self.remove_old_relay(name) {
            return Ok(());
        }
        let record = self.relays.get_mut(name);
        let record = record.ok_or_else(|| format!("relay {name:?} is not a member"))?;
        if is_forced && record.role != RelayRole::Removed {
            record.role = RelayRole::Removed;
            record.record_disk_loss();
        } else if record.role != RelayRole::Removed {
            record.role = RelayRole::Leaving;
        }
        Ok(())
    }

    pub(super) fn remove_checked_relay(
        &mut self,
        name: &str,
        remaining_names: &[String],
    ) -> Result<(), String> {
        let has_left = |name: &str| {
            (self.relays.get(name)).is_some_and(|record| {
                matches!(record.role, RelayRole::Leaving | RelayRole::Removed)
            })
        };
        match remaining_names.iter().find(|other| has_left(other)) {
            Some(other) if !has_left(name) => Err(format!(
                "relay {other:?} was removed during the check for {name:?}; repeat the command"
            )),
            _ => self.remove_relay(name, false),
        }
    }

    /// Extends the records to the current ring and epochs, and drops what concerns only closed ones.
    pub(super) fn reconcile_relays(&mut self) {
        let open_epochs = BTreeSet::from_iter(self.iterate_open_keys().map(|(epoch, _)| epoch));
        let last_epochs = EpochVector::from_iter(open_epochs.iter().copied());
        let mut pairs = BTreeMap::<String, Vec<(String, EpochVector)>>::new();
        for (name, peer) in self.build_ring().list_pairs() {
            let peers = pairs.entry(name.to_owned()).or_default();
            peers.push((peer.to_owned(), last_epochs));
        }
        // An expiry confirms no deletion.
        let expired_below = Some(self.expired_below).filter(|_| self.supports_v4());
        let lost_epochs = Vec::from_iter(self.epochs.keys().copied().filter(|&epoch| {
            self.is_closed_to_relays(epoch) && self.may_lost_history_store(epoch)
        }));
        let supports_v4 = self.supports_v4();
        for (name, record) in &mut self.relays {
            match (record.role, record.stage) {
                (RelayRole::Removed, Stage::Removed(_)) => {}
                (RelayRole::Removed, _) if supports_v4 => {
                    record.stage = Stage::Removed(self.version)
                }
                (_, Stage::Removed(_)) => record.stage = Stage::Established,
                _ => {}
            }
            (record.peers).retain(|_, last| open_epochs.iter().any(|epoch| epoch <= last));
            record.peers.extend(pairs.remove(name).unwrap_or_default());
            let stored = &mut record.stored_epochs;
            match record.role {
                RelayRole::Member if record.stage == Stage::New || record.is_silent => {}
                RelayRole::Member => stored.extend(&open_epochs),
                RelayRole::Removed => stored.retain(|epoch| open_epochs.contains(epoch)),
                // It has not reported since the recovery.
                RelayRole::Joining => stored.extend(&lost_epochs),
                RelayRole::Leaving => {}
            }
            stored.retain(|epoch| {
                self.epochs.contains_key(epoch)
                    || open_epochs.contains(epoch)
                    || expired_below.is_some_and(|below| *epoch < below)
            });
            for epochs in [&mut record.drained_epochs, &mut record.unrestored_epochs] {
                epochs.retain(|epoch| open_epochs.contains(epoch));
            }
        }
        self.record_double_losses();
        self.assign_cluster_id();
    }

    /// Must follow the addition of the record of `epoch`. If that is closed already, only a lost history
    /// has served the epoch, and any relay may have files of it.
    pub(super) fn await_relay_deletions(&mut self, epoch: Epoch) {
        if self.supports_v6() && self.is_closed(epoch) {
            for record in self.relays.values_mut() {
                (record.stored_epochs).extend((record.role != RelayRole::Removed).then_some(epoch));
            }
        }
    }

    /// Lists the relays that have yet to drain `epoch`, or after its close to delete it.
    pub(super) fn list_pending_relays(&self, epoch: Epoch) -> Vec<String> {
        let is_closed = self.epochs[&epoch].state == EpochState::Closed;
        let pending = self.relays.iter().filter(|(_, record)| match is_closed {
            true => record.is_missing(epoch),
            false => {
                self.is_draining(epoch)
                    && (self.iterate_carriers(epoch))
                        .any(|(carrier, _)| self.is_draining(carrier) && record.is_missing(carrier))
            }
        });
        let awaits_old_relays = self.is_draining(epoch) && self.epochs[&epoch].old_relay_count > 0;
        let names = pending.map(|(name, _)| name.clone());
        (names.chain(awaits_old_relays.then(|| "(release 0.2)".into()))).collect()
    }

    /// Iterates over the deletions of closed or expired epochs that relays have not confirmed.
    pub(super) fn iterate_relay_deletions(&self) -> impl Iterator<Item = (Epoch, &String)> {
        let stored = (self.relays.iter()).flat_map(|(name, record)| {
            record.stored_epochs.iter().map(move |&epoch| (epoch, name))
        });
        stored.filter(|(epoch, _)| match self.epochs.get(epoch) {
            Some(record) => record.state == EpochState::Closed,
            None => *epoch < self.expired_below,
        })
    }

    /// Marks the epochs in which two peers may both lack their copy of an envelope.
    fn record_double_losses(&mut self) {
        let (mut reasons, announced_epochs) = (BTreeMap::new(), self.find_announced_epochs());
        for (name, record) in &self.relays {
            for &epoch in
                (record.unrestored_epochs.iter()).filter(|&&epoch| epoch <= announced_epochs)
            {
                let mut peers = self.iterate_peers(record, epoch);
                if let Some(peer) =
                    peers.find(|&peer| self.relays[peer].may_lack_copies(name, record.role, epoch))
                {
                    let reason = format!(
                        "Relay {name:?} has lost its disk, and that of {peer:?} is lost or may be old"
                    );
                    reasons.insert(epoch, reason);
                }
            }
        }
        for (epoch, reason) in reasons {
            self.record_relay_loss(epoch, &reason);
        }
        // The loss may precede the record of an epoch that only the relays had started.
        let epochs = self.iterate_live_epochs().map(|(epoch, _)| epoch);
        let lost_epochs = epochs.filter(|&epoch| self.supports_v6() && self.has_relay_loss(epoch));
        for epoch in Vec::from_iter(lost_epochs) {
            (self.epochs.entry(epoch)).and_modify(|record| record.has_lost_reports = true);
        }
    }

    fn has_relay_loss(&self, epoch: Epoch) -> bool {
        self.has_incident(&create_loss_cause([epoch], ""))
    }

    /// Returns the last epochs of which a relay may have confirmed an upload.
    fn find_announced_epochs(&self) -> EpochVector {
        let epochs = self.relays.values().map(|record| record.announced_epochs);
        epochs.fold(self.find_current_epoch(), EpochVector::join)
    }

    /// Returns the last epochs that have started by the wall clocks, which `next_epoch` may lag.
    fn find_current_epoch(&self) -> EpochVector {
        self.settings.select_epochs(|schedule| {
            let mut epochs = self.epochs.range(schedule.id.get_epochs());
            let current = epochs.find(|(_, record)| record.state == EpochState::Open);
            current.map_or(self.next_epoch.get(schedule.id), |(&epoch, _)| epoch)
        })
    }

    fn record_relay_loss(&mut self, epoch: Epoch, reason: &str) {
        self.record_incident(create_loss_cause([epoch], reason));
        (self.epochs.entry(epoch)).and_modify(|record| record.has_lost_reports = true);
    }

    /// Iterates over the relays that are not removed.
    fn iterate_relays(&self) -> impl Iterator<Item = (&String, &RelayRecord)> {
        (self.relays.iter()).filter(|(_, record)| record.role != RelayRole::Removed)
    }

    /// Iterates over the relays that may share copies of `epoch` with `record`.
    fn iterate_peers<'a>(
        &self,
        record: &'a RelayRecord,
        epoch: Epoch,
    ) -> impl Iterator<Item = &'a String> {
        let peers = record.peers.iter();
        (peers.filter(move |&(_, &last_epochs)| epoch <= last_epochs || !self.supports_v4()))
            .map(|(name, _)| name)
    }
}

/// The cause names no node, so that those of all collectors are equal.
fn create_loss_cause(epochs: impl IntoIterator<Item = Epoch>, reason: &str) -> Cause {
    let message = format!("{reason}, so confirmed reports may be missing");
    Cause::new(CauseCode::RelayEnvelopesLost, message).with_epochs(epochs)
}
