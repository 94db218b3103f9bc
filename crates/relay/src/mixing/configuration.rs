//! Selects the one signed configuration per schedule that all clients of this relay get. No I/O.
//!
//! A collector that changed the document every second could read from each report when its client
//! fetched it, which would undo the mixing. So once a document has been served, its schedule and
//! keys never change, its slot lasts at least a slot's duration, and the rest at least `max_delay`.
//! A restart forgets how long that has been, so a stored slot stays only if it has not ended yet.
//!
//! The relay's own clock selects the epoch. The cache also holds the next epoch's document, so that
//! an outage of the cluster across that epoch's start stops no client. A reseed can outdate the
//! randomness key of that document, so the key may change once: when slot 0 ends. Every report
//! carries its slot, so that change separates no further clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use asterism_envelope::EpochConfiguration;
use asterism_protocol::{Epoch, SLOTS_PER_EPOCH, Schedule, ScheduleId, Slot};
use asterism_spool::Now;
use bytes::Bytes;

use crate::gateways::POLL_TIMEOUT;

/// The documents that one relay serves.
pub struct ConfigurationCache {
    min_lifetime_ms: u64,
    entries: BTreeMap<Epoch, Entry>,
    /// The highest difference between a collector's clock and the monotonic clock.
    collector_offset_ms: Option<u64>,
    /// The highest ID among the cluster's epochs.
    last_schedule_id: ScheduleId,
    /// Until this monotonic time or a collector's answer, no stored provisional key is served.
    first_poll_deadline_ms: u64,
    /// The schedules that have had such an answer.
    answered_ids: BTreeSet<ScheduleId>,
    conflict_count: u64,
}

struct Entry {
    configuration: EpochConfiguration,
    document: Bytes,
    /// True once a client may have a document of this epoch.
    is_pinned: bool,
    /// `None` while the document can be replaced at once.
    start_times: Option<StartTimes>,
    /// The slot had ended when the relay started, so any later one can replace it at once.
    is_slot_outdated: bool,
    is_known_to_spool: bool,
    has_conflict: bool,
}

/// Monotonic times of the last changes.
#[derive(Clone, Copy)]
struct StartTimes {
    document_ms: u64,
    slot_ms: u64,
}

/// Why a relay has no document to serve, or accepts no upload of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationFault {
    /// The relay's clock or the cluster's is wrong.
    #[error("the relay's clock is in epoch {0}, but a collector's is in epoch {1}")]
    Clock(Epoch, Epoch),
    /// No collector has sent the document.
    #[error("the relay has no configuration of the current epoch")]
    Missing,
    /// The same for a named schedule.
    #[error("the relay has no configuration of the current epoch of schedule {0}")]
    MissingNamed(ScheduleId),
    /// Clients keep an epoch's first keys, and an upload does not name them, so none may count.
    #[error("a collector has changed the schedule or the keys of epoch {0}")]
    Conflict(Epoch),
}

impl ConfigurationCache {
    /// `documents` is the result of [`Self::list_documents`] before the restart.
    pub fn new(max_delay: Duration, documents: Vec<Bytes>, now: Now) -> Self {
        let parse_entry = |document: Bytes| {
            let configuration = EpochConfiguration::parse_unverified(&document).ok()?;
            let epoch = configuration.epoch;
            let has_started = epoch <= configuration.schedule.get_announced_epoch(now.unix_ms);
            let is_final = has_started && !has_provisional_key(&configuration);
            let current_slot = configuration.schedule.slot_at(epoch, now.unix_ms);
            let mut entry = Entry::new(configuration, document);
            entry.is_slot_outdated = entry.configuration.slot < current_slot;
            entry.is_pinned = has_started;
            entry.start_times = is_final.then(|| StartTimes::new(now));
            Some((epoch, entry))
        };
        let entries = BTreeMap::from_iter(documents.into_iter().filter_map(parse_entry));
        Self {
            min_lifetime_ms: max_delay.as_millis() as u64,
            last_schedule_id: (entries.keys().map(|epoch| epoch.schedule_id()).max())
                .unwrap_or_default(),
            entries,
            answered_ids: BTreeSet::new(),
            collector_offset_ms: None,
            first_poll_deadline_ms: now.monotonic_ms + POLL_TIMEOUT.as_millis() as u64,
            conflict_count: 0,
        }
    }

    /// The number of documents that were refused for their schedule or keys.
    pub fn conflict_count(&self) -> u64 {
        self.conflict_count
    }

    /// Returns what must survive a restart.
    pub fn list_documents(&self) -> Vec<Bytes> {
        Vec::from_iter(self.entries.values().map(|entry| entry.document.clone()))
    }

    /// Learns the cluster's schedules from the `epochs` of a directive.
    pub fn observe_epochs(&mut self, epochs: impl IntoIterator<Item = Epoch>) {
        let ids = epochs
            .into_iter()
            .map(Epoch::schedule_id)
            .filter(|&id| id <= ScheduleId::MAX);
        self.last_schedule_id = ids.fold(self.last_schedule_id, ScheduleId::max);
    }

    /// Returns the default schedule's current epoch, and the current documents in the order of their
    /// schedules, as far as none is missing. Pins their keys, and calls `notify_spool` the first time
    /// that it returns a document.
    pub fn serve_documents(
        &mut self,
        now: Now,
        mut notify_spool: impl FnMut(EpochConfiguration),
    ) -> Result<(Epoch, Vec<Bytes>), ConfigurationFault> {
        let (epoch, document) = self.serve_document(ScheduleId::DEFAULT, now, &mut notify_spool)?;
        let named = self
            .iterate_ids()
            .skip(1)
            .map(|id| self.serve_document(id, now, &mut notify_spool));
        let named_documents = named.map_while(|result| Some(result.ok()?.1));
        Ok((
            epoch,
            Vec::from_iter([document].into_iter().chain(named_documents)),
        ))
    }

    fn serve_document(
        &mut self,
        id: ScheduleId,
        now: Now,
        notify_spool: impl FnOnce(EpochConfiguration),
    ) -> Result<(Epoch, Bytes), ConfigurationFault> {
        let epoch = self.get_current_epoch(id, now);
        let epoch = epoch.ok_or(ConfigurationFault::Missing)?;
        self.check_keys(epoch)?;
        let entry = (self.entries.get_mut(&epoch)).ok_or(ConfigurationFault::Missing)?;
        if entry.start_times.is_none()
            && now.monotonic_ms < self.first_poll_deadline_ms
            && !self.answered_ids.contains(&id)
        {
            return Err(ConfigurationFault::Missing);
        }
        entry.is_pinned = true;
        entry.start_times.get_or_insert(StartTimes::new(now));
        if !std::mem::replace(&mut entry.is_known_to_spool, true) {
            notify_spool(entry.configuration.clone());
        }
        Ok((epoch, entry.document.clone()))
    }

    /// Returns the current epoch of each named schedule that the relay has served. Fails if it now lacks
    /// the document of one, which [`Self::serve_documents`] leaves out for the other schedules' sake.
    pub fn check_named_schedules(&self, now: Now) -> Result<Vec<Epoch>, ConfigurationFault> {
        let is_served = |id: &ScheduleId| {
            (self.entries.range(id.get_epochs())).any(|(_, entry)| entry.is_pinned)
        };
        let ids = self.iterate_ids().skip(1).filter(is_served);
        let check_epoch = |epoch| match self.has_document(epoch) {
            true => self.check_keys(epoch).map(|()| epoch),
            false => Err(ConfigurationFault::MissingNamed(epoch.schedule_id())),
        };
        (ids.filter_map(|id| self.get_current_epoch(id, now))
            .map(check_epoch))
        .collect()
    }

    /// Fails if the collectors no longer have the keys that clients use in `epoch`.
    pub fn check_keys(&self, epoch: Epoch) -> Result<(), ConfigurationFault> {
        match self.entries.get(&epoch) {
            Some(entry) if entry.has_conflict => Err(ConfigurationFault::Conflict(epoch)),
            _ => Ok(()),
        }
    }

    /// Returns false while clients wait for a collector's answer.
    pub fn has_current_document(&self, now: Now) -> bool {
        (self.iterate_ids()).all(|id| {
            (self.get_current_epoch(id, now)).is_some_and(|epoch| self.has_document(epoch))
        })
    }

    /// Only the current epoch and its two neighbors can have one.
    pub fn has_document(&self, epoch: Epoch) -> bool {
        self.entries.contains_key(&epoch)
    }

    /// Returns the `epoch` and `max_slot` parameters of the requests of one poll. The limit lets a
    /// new list of metrics through while the slot must stay.
    pub fn list_queries(&self, now: Now) -> Vec<(Option<Epoch>, Option<Slot>)> {
        let queries = self.iterate_ids().flat_map(|id| {
            let Some(epoch) = self.get_current_epoch(id, now) else {
                return vec![((!id.is_default()).then(|| id.get_first_epoch()), None)];
            };
            let max_slot = (self.entries.get(&epoch)).and_then(|entry| entry.get_max_slot(now));
            vec![(Some(epoch), max_slot), (Some(epoch.next()), None)]
        });
        queries.collect()
    }

    /// Records the Unix time that a collector has just reported.
    pub fn observe_collector_time(&mut self, unix_ms: u64, now: Now) {
        let offset_ms = unix_ms.saturating_sub(now.monotonic_ms);
        self.collector_offset_ms = self.collector_offset_ms.max(Some(offset_ms));
    }

    /// Returns the time by which it selects epochs, once a collector has limited the relay's own clock.
    pub fn read_agreed_time_ms(&self, now: Now) -> Option<u64> {
        let collector_ms = self.collector_offset_ms?.saturating_add(now.monotonic_ms);
        Some(now.unix_ms.min(collector_ms))
    }

    /// Considers a collector's `document`, and returns whether the cache has adopted it.
    pub fn offer_document(
        &mut self,
        offered: EpochConfiguration,
        document: Bytes,
        now: Now,
    ) -> Result<bool, ConfigurationFault> {
        let (epoch, mut has_conflict) = (offered.epoch, false);
        for entry in (self.entries.values_mut()).filter(|entry| entry.conflicts_with(&offered)) {
            (entry.has_conflict, has_conflict) = (true, true);
        }
        if has_conflict {
            self.conflict_count += 1;
            return Err(ConfigurationFault::Conflict(epoch));
        }
        let current_epoch = self.select_epoch(offered.schedule, now);
        let is_needed = |configuration: &EpochConfiguration| {
            configuration.schedule == offered.schedule
                && configuration
                    .epoch
                    .number()
                    .abs_diff(current_epoch.number())
                    <= 1
        };
        if !is_needed(&offered) {
            return Err(ConfigurationFault::Clock(current_epoch, epoch));
        }
        (self.entries).retain(|other, entry| {
            other.schedule_id() != epoch.schedule_id() || is_needed(&entry.configuration)
        });
        if epoch == current_epoch {
            self.answered_ids.insert(epoch.schedule_id());
        }
        let mut new_entry = Entry::new(offered, document);
        if let Some(entry) = self.entries.get(&epoch) {
            if !entry.is_replaceable_by(&new_entry, self.min_lifetime_ms, now) {
                return Ok(false);
            }
            new_entry.is_pinned = entry.is_pinned;
            let is_same_slot = entry.configuration.slot == new_entry.configuration.slot;
            new_entry.is_slot_outdated = entry.is_slot_outdated && is_same_slot;
            new_entry.start_times = entry.start_times.map(|times| match is_same_slot {
                true => StartTimes {
                    document_ms: now.monotonic_ms,
                    ..times
                },
                false => StartTimes::new(now),
            });
        }
        self.entries.insert(epoch, new_entry);
        Ok(true)
    }

    fn iterate_ids(&self) -> impl Iterator<Item = ScheduleId> + use<> {
        (0..=self.last_schedule_id.number()).filter_map(|number| number.try_into().ok())
    }

    fn get_current_epoch(&self, id: ScheduleId, now: Now) -> Option<Epoch> {
        let (_, entry) = self.entries.range(id.get_epochs()).next()?;
        Some(self.select_epoch(entry.configuration.schedule, now))
    }

    /// A client never returns to an earlier epoch, so a relay's fast clock must not start one. The
    /// collectors' time only advances, so they can delay an epoch's start but not alternate epochs.
    fn select_epoch(&self, schedule: Schedule, now: Now) -> Epoch {
        schedule.get_announced_epoch(self.read_agreed_time_ms(now).unwrap_or(now.unix_ms))
    }
}

/// Returns whether `configuration` may be older than the cluster's commit of its randomness key.
fn has_provisional_key(configuration: &EpochConfiguration) -> bool {
    configuration.slot == Slot(0)
}

impl Entry {
    fn new(configuration: EpochConfiguration, document: Bytes) -> Self {
        Self {
            configuration,
            document,
            is_pinned: false,
            start_times: None,
            is_slot_outdated: false,
            is_known_to_spool: false,
            has_conflict: false,
        }
    }

    fn conflicts_with(&self, offered: &EpochConfiguration) -> bool {
        let known = &self.configuration;
        let has_other_keys = known.envelope_key != offered.envelope_key
            || (known.randomness_key != offered.randomness_key
                && !has_provisional_key(known)
                && !has_provisional_key(offered));
        self.is_pinned
            && known.schedule.id == offered.schedule.id
            && (known.schedule != offered.schedule
                || (known.epoch == offered.epoch && has_other_keys))
    }

    /// Returns the entry's slot until that has been served for a slot's duration.
    fn get_max_slot(&self, now: Now) -> Option<Slot> {
        let length_ms = (self.configuration.schedule).get_length_ms(self.configuration.epoch);
        let end_ms = self.start_times?.slot_ms + length_ms / u64::from(SLOTS_PER_EPOCH);
        (now.monotonic_ms < end_ms && !self.is_slot_outdated).then_some(self.configuration.slot)
    }

    fn is_replaceable_by(&self, other: &Self, min_lifetime_ms: u64, now: Now) -> bool {
        let (known, offered) = (&self.configuration, &other.configuration);
        let slots = known.slot..=self.get_max_slot(now).unwrap_or(Slot(u16::MAX));
        self.document != other.document
            && !self.has_conflict
            && offered.revision >= known.revision
            && self.start_times.is_none_or(|times| {
                (now.monotonic_ms >= times.document_ms + min_lifetime_ms
                    || self.is_slot_outdated && offered.slot > known.slot)
                    && slots.contains(&offered.slot)
                    && (offered.slot > known.slot || offered.randomness_key == known.randomness_key)
            })
    }
}

impl StartTimes {
    fn new(now: Now) -> Self {
        Self {
            document_ms: now.monotonic_ms,
            slot_ms: now.monotonic_ms,
        }
    }
}
