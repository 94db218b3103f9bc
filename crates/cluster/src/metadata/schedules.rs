//! Named schedules, and the epochs that carry each other's reports.
//!
//! An upload has the reports of all schedules under one epoch, its *carrier*. Relays know only that
//! epoch, so what they hold or lose of it concerns every epoch that it can carry. See
//! `journal/schedules.md`.

use std::collections::BTreeSet;

use asterism_cluster_api::EpochState;
use asterism_protocol::{Epoch, Metric, NamedSchedule, Schedule, ScheduleId, Schedules};

use super::metrics::MetricLookup;
use super::{EpochRecord, Metadata};

impl Metadata {
    pub(super) fn add_schedule(&mut self, schedule: NamedSchedule) -> Result<(), String> {
        let is_new = self.settings.schedules().check_addition(&schedule);
        if is_new.map_err(|error| error.to_string())? {
            let id = schedule.id;
            self.settings.named_schedules.push(schedule);
            let first_epoch = self.settings.get_epochs_at(self.time_ms).get(id);
            self.next_epoch.raise_to(first_epoch);
            self.extend_lost_history(id);
        }
        Ok(())
    }

    pub(super) fn find_schedule(&self, metric: &Metric) -> Result<Schedule, String> {
        (self.settings.schedules().find(metric.schedule())).ok_or_else(|| format!(
            "metric {:?} has schedule {:?}, which the cluster lacks; add it with `asterism schedule add`",
            metric.name(), metric.schedule().unwrap_or_default()))
    }

    /// Returns the schedule of `metric`, unless another schedule has a metric with comparable rows.
    /// A week's counts minus those of its published days would be the counts of its sealed days.
    pub(super) fn check_schedule(
        &self,
        metric: &Metric,
        lookup: &MetricLookup,
    ) -> Result<Schedule, String> {
        let is_conflict = |&index: &usize| {
            let other = &self.metrics[index];
            has_common_prefix(metric, other) && !self.retired_metrics.contains_key(&other.id())
        };
        let conflicts = lookup.iterate_other_schedules(metric).filter(is_conflict);
        match conflicts.min().map(|index| &self.metrics[index]) {
            Some(other) if !self.metrics.contains(metric) => Err(format!(
                "metric {:?} starts with the same attributes as {:?} on schedule {:?}, so the \
                 difference of their counts could disclose values below the threshold; keep one of \
                 them, or rename the first attribute if they measure different things",
                metric.name(),
                other.name(),
                other.schedule().unwrap_or(Schedules::DEFAULT_NAME)
            )),
            _ => self.find_schedule(metric),
        }
    }

    /// Adds the schedules of another copy of the metadata. If two conflict, this copy's stays.
    pub(super) fn merge_schedules(&mut self, other: &Self) {
        for schedule in &other.settings.named_schedules {
            _ = self.add_schedule(schedule.clone());
        }
    }

    /// Returns whether an epoch of the schedule with `id` has ever had a record.
    pub(super) fn has_started_schedule(&self, id: ScheduleId) -> bool {
        self.epochs.range(id.get_epochs()).next().is_some()
            || self.expired_below.get(id).index() > 0
    }

    pub fn get_seed_generation(&self, id: ScheduleId) -> u32 {
        match id.is_default() {
            true => self.seed_generation,
            false => self.named_seed_generations.get(&id).copied().unwrap_or(0),
        }
    }

    /// Iterates over the epochs whose envelopes may have reports of `epoch`, which includes itself.
    pub(super) fn iterate_carriers(
        &self,
        epoch: Epoch,
    ) -> impl Iterator<Item = (Epoch, &EpochRecord)> {
        let schedules = self.settings.schedules();
        let (start_ms, end_ms) = (schedules.start_ms(epoch), schedules.end_ms(epoch));
        let candidates = schedules.iter().flat_map(move |schedule| {
            (self.epochs).range(schedule.epoch_at(start_ms)..=schedule.epoch_at(end_ms))
        });
        (candidates.map(|(&carrier, record)| (carrier, record)))
            .filter(move |&(carrier, _)| schedules.can_carry(carrier, epoch))
    }

    /// Returns whether relays may hold undelivered reports of `epoch`, under any carrier.
    pub(super) fn awaits_carriers(&self, epoch: Epoch) -> bool {
        self.takes_batches(epoch)
            && (self.iterate_carriers(epoch)).any(|(carrier, _)| self.awaits_relays(carrier))
    }

    /// Marks the epochs of which a carrier may have lost envelopes.
    pub(super) fn mark_carried_epochs(&mut self) {
        if self.settings.named_schedules.is_empty() || !self.may_have_relays() {
            return;
        }
        let is_lossy = |epoch: Epoch, record: &EpochRecord| {
            self.iterate_carriers(epoch).any(|(carrier, other)| {
                // Relays cannot deliver an epoch that has stopped before it has drained.
                let is_stopped = other.is_incomplete && other.state < EpochState::Closing;
                let precedes_schedule = other.state == EpochState::Closed
                    && other.created_version < record.created_version;
                carrier != epoch && (other.has_lost_reports || is_stopped) && !precedes_schedule
            })
        };
        let records = (self.epochs.iter())
            .filter(|&(&epoch, record)| !record.has_lost_reports && is_lossy(epoch, record));
        for epoch in Vec::from_iter(records.map(|(&epoch, _)| epoch)) {
            (self.epochs.entry(epoch)).and_modify(|record| record.has_lost_reports = true);
        }
    }
}

/// Returns whether the first `n` attributes of both metrics have the same names in any order, for
/// some `n`. Every prefix is a published row, so their rows of that depth may count the same values.
fn has_common_prefix(left: &Metric, right: &Metric) -> bool {
    let (mut left_names, mut right_names) = (BTreeSet::new(), BTreeSet::new());
    (left.attributes().iter().zip(right.attributes())).any(|(left, right)| {
        left_names.insert(&left.name);
        right_names.insert(&right.name);
        left_names == right_names
    })
}

/// Stores the default schedule's entry as the last expired epoch, like the versions before 5.
pub(super) mod expired_epochs {
    use asterism_cluster_api::EpochVector;
    use asterism_protocol::Epoch;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct StoredExpiry {
        last_default_epoch: Option<Epoch>,
        #[serde(default, with = "asterism_storage::since_v5")]
        named_entries: Vec<Epoch>,
    }

    pub fn serialize<S: Serializer>(
        vector: &EpochVector,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let stored = StoredExpiry {
            last_default_epoch: vector.get_default().previous(),
            named_entries: Vec::from_iter(
                (vector.iterate_raised()).filter(|epoch| !epoch.schedule_id().is_default()),
            ),
        };
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<EpochVector, D::Error> {
        let stored = StoredExpiry::deserialize(deserializer)?;
        let default_entry = stored.last_default_epoch.map(Epoch::next);
        Ok(stored
            .named_entries
            .into_iter()
            .chain(default_entry)
            .collect())
    }
}
