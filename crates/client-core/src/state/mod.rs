//! Everything that the client persists, and its transitions.
//!
//! A measurement is recorded, then assigned to an epoch once that epoch's randomness is cached, then
//! sealed. Until it is sealed it can move to a later epoch. Afterwards its bytes never change.
//!
//! A secret is created only when a later epoch than any before is pinned, and the latest pinned
//! epoch of a schedule is never forgotten. So no sequence of calls yields two secrets in one epoch.

mod aggregates;
mod carriers;
mod dating;
mod epochs;
mod expiry;
mod extension;
mod history;
mod metric_list;
mod partition;
mod redundancy;
mod retirement;
mod session_budget;
mod single_values;
mod timing;
mod totals;
mod upload_size;
mod uploads;
mod version_1;
mod version_2;
mod version_4;

use std::collections::BTreeMap;

use asterism_envelope::{EnvelopeKey, VerificationKey};
use asterism_protocol::{Epoch, Metric, ScheduleId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::aggregates::Aggregates;
pub(crate) use self::carriers::Carrier;
pub(crate) use self::epochs::{Announcement, get_slot_start_ms};
use self::extension::Extension;
pub(crate) use self::metric_list::{ListVersion, MetricList};
pub(crate) use self::partition::{Drops, Partition};
pub(crate) use self::session_budget::LaterWindows;
use self::timing::Timing;
pub(crate) use self::uploads::UnansweredUpload;
use crate::encoding::{decode_state, encode_state, read_version};
use crate::sealing::{RandomnessCache, SealedReport, SecretBytes, ShareSet};
use crate::services::{EpochKey, Numbering};
use crate::{ClientConfig, Result, StoredState};

/// A state with totals, which an earlier release would erase without notice. Any other is stored in
/// version 4 if it has named schedules, and otherwise in version 3.
const STATE_VERSION: u8 = 5;

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    /// The partition of the configured default schedule. It also has the session budget.
    pub active: Partition,
    /// The partitions of the other default schedules with which the store was used.
    inactive: BTreeMap<Numbering, Partition>,
    numbering: Numbering,
    /// An earlier state was lost. It may have held a secret for any schedule.
    has_lost_state: bool,
    pub is_enabled: bool,
    /// The standby key that has replaced the keys before it.
    pub active_standby_key: Option<VerificationKey>,
    /// Stored after the drops, where release 0.3.1 ignores it.
    #[serde(skip)]
    pub metric_list: Option<MetricList>,
    /// The partitions of the configured named schedules, by ID from 1.
    #[serde(skip)]
    named: Vec<Partition>,
    /// Those of the other named schedules with which the store was used.
    #[serde(skip)]
    inactive_named: BTreeMap<(ScheduleId, Numbering), Partition>,
    /// The boot to which the uptimes in the partitions apply. It is stored with their [`timing`].
    #[serde(skip)]
    boot_id: Option<u64>,
}

/// What follows the drops in a stored state.
#[derive(Default, Deserialize)]
struct Trailer {
    metric_list: Option<MetricList>,
    named: BTreeMap<(ScheduleId, Numbering), Partition>,
    first_attempts: Vec<([u8; 32], u64)>,
    /// Those of the active partition, the inactive ones, and then `named`.
    extensions: Vec<Extension>,
}

/// What may follow the [`Trailer`].
#[derive(Default, Deserialize)]
struct TimingTrailer {
    boot_id: Option<u64>,
    /// In the order of [`Trailer::extensions`].
    timings: Vec<Timing>,
}

#[derive(Serialize, Deserialize)]
struct EpochState {
    key: EpochKey,
    /// From the latest signed configuration of this epoch. An earlier one could identify the relay
    /// of an earlier session, if the collector gives each relay its own key.
    envelope_key: Option<EnvelopeKey>,
    /// The close on the local clock, as estimated when the services last announced this epoch.
    local_close_ms: u64,
    /// The local clock disagreed with the services when they last announced this epoch.
    is_clock_wrong: bool,
    /// `None` if the client must not report in this epoch. It is boxed, because the map moves its
    /// entries without erasing them.
    secret: Option<Box<SecretBytes>>,
    randomness: RandomnessCache,
    shares: ShareSet,
    unanswered_upload: Option<UnansweredUpload>,
    has_resumed_upload: bool,
    /// The number of reports in the latest upload, if every attempt of it was refused.
    refused_count: Option<usize>,
}

impl EpochState {
    fn new(key: EpochKey, secret: Option<Box<SecretBytes>>) -> Self {
        Self {
            key,
            envelope_key: None,
            local_close_ms: 0,
            is_clock_wrong: false,
            secret,
            randomness: RandomnessCache::default(),
            shares: ShareSet::default(),
            unanswered_upload: None,
            has_resumed_upload: false,
            refused_count: None,
        }
    }
}

/// One measurement.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Empty once the entry is sealed.
    values: Zeroizing<Vec<String>>,
    /// The values once it is sealed, for the [`history`]. They are stored in the [`extension`].
    #[serde(skip)]
    sealed_values: Zeroizing<Vec<String>>,
    /// `None` in a migrated entry, until its age is first checked.
    recorded_ms: Option<u64>,
    /// The uptime at `recorded_ms`, if this process recorded it. For a single value, also if this boot did.
    #[serde(skip)]
    uptime_ms: Option<u64>,
    /// An earlier process recorded it, and its metric has one value per epoch or is not known yet.
    #[serde(skip, default = "assume_single_value")]
    is_restored_single_value: bool,
    /// It is redundant, as [`redundancy`] defines that, unless it has been assigned since.
    #[serde(skip)]
    is_redundant: bool,
    /// An epoch that had started at the recording: the pinned one, or one that was verified later.
    earliest_epoch: Option<Epoch>,
    /// The epoch to which it is assigned.
    epoch: Option<Epoch>,
    /// Outside a private metric's sample, the report is empty. That is set at the assignment, because
    /// release 0.3.1 would otherwise seal the values. Otherwise such an entry is treated like any other,
    /// because the application must not learn the sample.
    report: Option<SealedReport>,
    /// When to send it. Drawn once it is sendable.
    pub due_ms: Option<u64>,
    /// How often the client was not running at `due_ms`. With mixing relays, it counts the attempts
    /// of a large upload instead, as [`upload_size`] describes.
    pub missed_count: u8,
}

impl Entry {
    pub fn is_sealed(&self) -> bool {
        self.report.is_some() && self.values.is_empty()
    }
}

fn assume_single_value() -> bool {
    true
}

/// Decodes a state of version 3 or later. That of release 0.3.1 ends after the drops.
fn decode_parts(
    bytes: &[u8],
    version: Option<u8>,
) -> Option<(State, Drops, Trailer, TimingTrailer)> {
    decode_state(bytes)
        .or_else(|| {
            let (state, drops, trailer) = decode_state(bytes).filter(|_| version < Some(5))?;
            Some((state, drops, trailer, TimingTrailer::default()))
        })
        .or_else(|| {
            let (state, drops) = decode_state(bytes).filter(|_| version == Some(3))?;
            Some((state, drops, Trailer::default(), TimingTrailer::default()))
        })
}

impl State {
    /// Decodes the state and activates the partition of the configured schedule.
    pub fn open(stored: StoredState, config: &ClientConfig, drops: &mut Drops) -> Result<Self> {
        let numbering = Numbering::from(&config.schedule);
        let mut first_attempts = Vec::new();
        let state = match stored {
            StoredState::New => Some(Self::new(numbering, false)),
            StoredState::Saved(bytes) => match read_version(bytes, STATE_VERSION)? {
                Some(1) => decode_state(bytes).map(|old: version_1::State| old.migrate(numbering)),
                Some(2) => decode_state(bytes).map(version_2::State::migrate),
                version => decode_parts(bytes, version).map(|parts| {
                    let (mut state, stored_drops, trailer, timing) = parts;
                    (*drops, first_attempts) = (stored_drops, trailer.first_attempts);
                    (state.metric_list, state.inactive_named, state.boot_id) =
                        (trailer.metric_list, trailer.named, timing.boot_id);
                    for (partition, extension) in state.iterate_all_mut().zip(trailer.extensions) {
                        partition.restore_extension(extension);
                    }
                    for (partition, timing) in state.iterate_all_mut().zip(timing.timings) {
                        partition.restore_timing(timing);
                    }
                    state
                }),
            },
            StoredState::Lost => None,
        };
        let mut state = state.unwrap_or_else(|| Self::new(numbering, true));
        state.activate_partition(numbering);
        for schedule in config.schedules().iter().skip(1) {
            let partition = state
                .inactive_named
                .remove(&(schedule.id, Numbering::from(&schedule)));
            state
                .named
                .push(partition.unwrap_or_else(|| Partition::new(state.has_lost_state)));
        }
        for (partition, schedule) in state
            .iterate_partitions_mut()
            .zip(config.schedules().iter())
        {
            (partition.schedule, partition.is_shared) =
                (schedule, !config.named_schedules.is_empty());
            partition.restore_first_attempts(&first_attempts);
            partition.apply_metrics(&config.metrics, drops);
        }
        Ok(state)
    }

    /// Includes the `drops` of which the application has not been told, because it may exit first.
    pub fn encode(&self, drops: &Drops) -> Zeroizing<Vec<u8>> {
        let named = self
            .named
            .iter()
            .map(|own| ((own.schedule.id, Numbering::from(&own.schedule)), own));
        let named = BTreeMap::from_iter(
            named.chain(self.inactive_named.iter().map(|(&key, own)| (key, own))),
        );
        let attempts = self
            .iterate_partitions()
            .flat_map(Partition::iterate_first_attempts);
        let attempts = Vec::from_iter(attempts);
        let partitions = [&self.active]
            .into_iter()
            .chain(self.inactive.values())
            .chain(named.values().copied());
        let has_totals = partitions.clone().any(|own| !own.aggregates.is_empty());
        // An earlier release ignores the trailers that it does not know.
        let version = match has_totals {
            true => STATE_VERSION,
            false => 3 + u8::from(!named.is_empty()),
        };
        let has_boot_id = self.boot_id.is_some();
        let has_timing = partitions.clone().any(|own| own.has_timing(has_boot_id));
        if named.is_empty()
            && attempts.is_empty()
            && self.metric_list.is_none()
            && !has_timing
            && !partitions.clone().any(Partition::has_extension)
        {
            return encode_state(version, &(self, drops));
        }
        let extensions = Vec::from_iter(partitions.clone().map(Partition::build_extension));
        let trailer = (&self.metric_list, &named, attempts, extensions);
        if !has_timing {
            return encode_state(version, &(self, drops, trailer));
        }
        let timings = Vec::from_iter(partitions.map(|own| own.build_timing(has_boot_id)));
        encode_state(version, &(self, drops, trailer, (self.boot_id, timings)))
    }

    /// Keeps the stored uptimes only if they are of this process's boot.
    pub fn observe_boot(&mut self, boot_id: Option<u64>) {
        if std::mem::replace(&mut self.boot_id, boot_id) != boot_id || boot_id.is_none() {
            self.iterate_all_mut().for_each(Partition::forget_uptimes);
        }
    }

    /// Ends an opt-out. The totals of the current periods lack the calls until now.
    pub fn enable(&mut self) {
        if !std::mem::replace(&mut self.is_enabled, true) {
            (self.iterate_all_mut()).for_each(|own| own.aggregates = Aggregates::new(true));
        }
    }

    /// Iterates over the partitions of the configured schedules, the default one first.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &Partition> + Clone {
        [&self.active].into_iter().chain(&self.named)
    }

    pub fn iterate_partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        [&mut self.active].into_iter().chain(&mut self.named)
    }

    pub fn get_partition(&self, id: ScheduleId) -> &Partition {
        (self.iterate_partitions().nth(id.number().into())).expect("the schedule is configured")
    }

    pub fn get_partition_mut(&mut self, id: ScheduleId) -> &mut Partition {
        (self.iterate_partitions_mut().nth(id.number().into())).expect("the schedule is configured")
    }

    pub fn count_pending(&self, metric: &Metric) -> usize {
        self.iterate_partitions()
            .map(|own| own.count_pending(metric))
            .sum()
    }

    /// Erases every value, report and secret. The pinned epochs remain.
    pub fn erase_partitions(&mut self) {
        self.metric_list = None;
        self.iterate_all_mut().for_each(Partition::erase_content);
    }

    /// No service announces the epochs of another schedule, so the local clock expires them.
    pub fn expire_inactive_partitions(&mut self, now_ms: u64, drops: &mut Drops) {
        let defaults = self
            .inactive
            .iter_mut()
            .map(|(&numbering, own)| ((ScheduleId::DEFAULT, numbering), own));
        let named = self.inactive_named.iter_mut().map(|(&key, own)| (key, own));
        for ((id, numbering), partition) in defaults.chain(named) {
            partition.schedule = numbering.to_schedule(id);
            partition.expire_secrets(now_ms);
            let has_budget = partition.session_budget.is_some();
            partition.expire_measurements(has_budget, None, now_ms, drops);
            partition.expire_totals(now_ms, drops);
        }
        self.inactive.retain(|_, partition| !partition.is_empty());
        self.inactive_named
            .retain(|_, partition| !partition.is_empty());
    }

    fn new(numbering: Numbering, has_lost_state: bool) -> Self {
        Self {
            active: Partition::new(has_lost_state),
            inactive: BTreeMap::new(),
            numbering,
            has_lost_state,
            is_enabled: true,
            active_standby_key: None,
            named: Vec::new(),
            inactive_named: BTreeMap::new(),
            metric_list: None,
            boot_id: None,
        }
    }

    /// Until the named schedules are activated, this is the order of the stored state.
    fn iterate_all_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        ([&mut self.active].into_iter().chain(&mut self.named))
            .chain(self.inactive.values_mut())
            .chain(self.inactive_named.values_mut())
    }

    fn activate_partition(&mut self, numbering: Numbering) {
        if numbering == self.numbering {
            return;
        }
        let partition = self.inactive.remove(&numbering);
        let partition = partition.unwrap_or_else(|| Partition::new(self.has_lost_state));
        let previous = std::mem::replace(&mut self.active, partition);
        let previous_numbering = std::mem::replace(&mut self.numbering, numbering);
        self.inactive.insert(previous_numbering, previous);
    }
}
