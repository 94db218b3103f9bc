//! The totals of the metrics with an `aggregate`. `docs/protocol.md` has the rules.
//!
//! A total is final only when its epoch has ended, and that epoch's key is then destroyed. So it
//! becomes a measurement of the following epoch, and of no other: servers label it by that distance.
//!
//! Calls wait in *bins* with their local time, until the client has compared its clock with that of
//! the services. Only then does [`super::dating`] give them a period, so a call counts in its own
//! period or is dropped. Before that, an epoch is only an estimate, for scheduling and for lists.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::{Epoch, Metric, MetricId, Slot};
use serde::{Deserialize, Serialize};

use super::dating::{CallTimes, ClockReading, Dating, get_tolerance_ms};
use super::totals::{Total, Totals};
use super::{Announcement, Drops, Partition};
use crate::recording::EncodedRecording;
use crate::{ClientError, DropReason, MAX_CLOCK_OFFSET_MS, Result};

/// Bounds the size of the state. Beyond it, any two bins become one that is longer than a slot.
const MAX_BIN_COUNT: usize = 8;
/// How often in an epoch a wrong clock is read again, because it may have been corrected.
const CLOCK_CHECK_COUNT: u64 = 7;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Aggregates {
    /// The dated calls of the epoch that was current at `reading`.
    pub(super) period: Option<(Epoch, Totals)>,
    /// The calls since `reading`, in their order.
    pub(super) bins: Vec<Bin>,
    reading: Option<ClockReading>,
    /// An opt-out or a lost state has erased calls. That ended at the start of the first bin.
    pub(super) has_gap: bool,
    /// The totals of this epoch and of earlier ones may lack calls, so they are never reported.
    incomplete_epoch: Option<Epoch>,
    /// The current value of [`CallTimes::origin_ms`].
    #[serde(skip)]
    pub(super) origin_ms: Option<i64>,
    /// The latest announcement has not confirmed the local clock, and no replica has told the time since.
    #[serde(skip)]
    is_clock_disputed: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Bin {
    pub times: CallTimes,
    pub totals: Totals,
}

impl Aggregates {
    pub fn is_empty(&self) -> bool {
        (self.period.iter().map(|(_, totals)| totals))
            .chain(self.bins.iter().map(|bin| &bin.totals))
            .all(Totals::is_empty)
    }

    pub(super) fn is_default(&self) -> bool {
        self.period.is_none() && self.bins.is_empty() && self.reading.is_none() && !self.has_gap
    }

    /// `has_gap` tells whether earlier calls may have been erased.
    pub(super) fn new(has_gap: bool) -> Self {
        Self {
            has_gap,
            ..Self::default()
        }
    }
}

impl Partition {
    /// Applies a call of `add` or `set` to one of `metrics`. After an error, nothing has changed.
    pub fn update_total(
        &mut self,
        recording: EncodedRecording<'_>,
        metrics: &[Metric],
        max_count: usize,
        now_ms: u64,
    ) -> Result<()> {
        let metric = recording.metric;
        let total = Total {
            values: recording.values.into(),
            number: recording.number,
        };
        // Calls of several threads, or around a small correction, can be out of order across an epoch's start.
        let previous_ms = self.aggregates.bins.last().map(|bin| bin.times.last_ms);
        let recent_ms = now_ms..=now_ms.saturating_add(get_tolerance_ms(&self.schedule));
        let now_ms = previous_ms
            .filter(|ms| recent_ms.contains(ms))
            .unwrap_or(now_ms);
        let times = self.create_call_times(now_ms);
        self.check_total(metric, &total, self.estimate_bin_epoch(&times), max_count)?;
        if self.is_absorbed(metric, &total, &times) {
            return Ok(());
        }
        let is_current = |bin: &Bin| {
            self.has_same_slot(&bin.times, &times) && self.has_same_origin(&bin.times, &times)
        };
        if !self.aggregates.bins.last().is_some_and(is_current) {
            self.merge_excess_bin(metrics);
            self.push_bin(times);
        }
        let bin = (self.aggregates.bins.last_mut()).expect("a bin exists or was pushed");
        bin.times.first_ms = bin.times.first_ms.min(now_ms);
        bin.times.last_ms = bin.times.last_ms.max(now_ms);
        bin.totals.merge_total(metric, total);
        Ok(())
    }

    /// Notes the time at which collection has resumed after an opt-out or a lost state.
    pub fn observe_gap_end(&mut self, metrics: &[Metric], now_ms: u64) {
        let Aggregates { has_gap, bins, .. } = &self.aggregates;
        if *has_gap && bins.is_empty() && metrics.iter().any(|own| own.aggregate().is_some()) {
            self.push_bin(self.create_call_times(now_ms));
        }
    }

    /// Returns the totals of `metric` in all periods, by the estimated epochs of their calls.
    pub(super) fn list_totals(&self, metric: &Metric) -> Vec<Total> {
        let mut periods = BTreeMap::<Epoch, Totals>::new();
        for (epoch, totals) in self.iterate_estimated() {
            for total in totals.list_totals(metric) {
                (periods.entry(epoch).or_default()).merge_total(metric, total.clone());
            }
        }
        let totals = periods.into_values().flat_map(|own| own.0.into_values());
        let mut totals = Vec::from_iter(totals.flatten());
        // Each call has checked that this number fits.
        totals.retain_mut(|total| total.encode_number(metric).is_ok());
        totals
    }

    /// Returns the number of totals of `metrics` whose period appears to have ended.
    pub fn count_due_totals(&self, metrics: &[Metric], now_ms: u64) -> usize {
        let mut keys = BTreeSet::new();
        for (epoch, totals) in self.iterate_due(now_ms) {
            for metric in metrics {
                let totals = totals.list_totals(metric).iter();
                keys.extend(totals.map(|total| (epoch, metric.id(), total.get_key(metric))));
            }
        }
        keys.len()
    }

    pub fn has_due_totals(&self, now_ms: u64) -> bool {
        self.iterate_due(now_ms).next().is_some()
    }

    /// Whether a period has ended, or the totals depend on a clock that needs a reading.
    pub fn has_period_for_announcement(&self, now_ms: u64) -> bool {
        let Aggregates { bins, reading, .. } = &self.aggregates;
        let pinned_epoch = self.get_pinned_key().map(|key| key.epoch);
        let interval_ms = self.schedule.get_min_length_ms() / CLOCK_CHECK_COUNT;
        let is_outdated = |reading: ClockReading| {
            let was_set_back = now_ms.saturating_add(MAX_CLOCK_OFFSET_MS) < reading.local_ms;
            was_set_back || reading.is_wrong() && now_ms.abs_diff(reading.local_ms) >= interval_ms
        };
        let is_unpinned = |bin: &Bin| Some(self.estimate_epoch(bin.times.first_ms)) != pinned_epoch;
        !self.aggregates.is_empty()
            && (reading.is_none_or(is_outdated)
                || bins.iter().any(is_unpinned)
                || self.has_due_totals(now_ms))
    }

    /// Whether the totals wait for [`Self::finish_periods`] with the time of a replica.
    pub fn needs_service_time(&self) -> bool {
        self.aggregates.is_clock_disputed && !self.aggregates.is_empty()
    }

    /// Finishes the periods if the pinned `announcement` has the time, or confirms the local clock.
    /// A signed slot is only a lower bound of the time, so it never corrects that clock.
    pub fn apply_announced_time(
        &mut self,
        announcement: &Announcement,
        metrics: &[Metric],
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let (schedule, time_ms) = (&self.schedule, &announcement.time_ms);
        let epochs = schedule.epoch_at(now_ms)..=schedule.get_announced_epoch(now_ms);
        let is_confirmed = epochs.contains(&announcement.key.epoch)
            && (time_ms.start().saturating_sub(MAX_CLOCK_OFFSET_MS)..=*time_ms.end())
                .contains(&now_ms)
            && !(self.aggregates.reading).is_some_and(|reading| reading.is_wrong());
        self.aggregates.is_clock_disputed = true;
        if let Some(service_ms) = announcement.service_ms.or(is_confirmed.then_some(now_ms)) {
            self.finish_periods(service_ms, metrics, now_ms, drops);
        }
    }

    /// Dates the calls, given that the services have the time `service_ms` in the pinned epoch. Then
    /// queues the totals of the epoch before it, and drops earlier and incomplete ones.
    pub fn finish_periods(
        &mut self,
        service_ms: u64,
        metrics: &[Metric],
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let has_aggregates = metrics.iter().any(|own| own.aggregate().is_some());
        let Some(key) = self.get_pinned_key().filter(|_| has_aggregates) else {
            return;
        };
        if self.schedule.epoch_at(service_ms) > key.epoch {
            // Calls of the next epoch may have followed the announcement.
            return;
        }
        self.observe_gap_end(metrics, now_ms);
        let reading = ClockReading {
            local_ms: now_ms,
            offset_ms: service_ms.wrapping_sub(now_ms) as i64,
        };
        let mut periods = self.date_bins(key.epoch, reading, metrics);
        self.aggregates.period = periods.remove_entry(&key.epoch);
        for (epoch, mut totals) in periods {
            let is_reported =
                epoch.next() == key.epoch && self.aggregates.incomplete_epoch < Some(epoch);
            for metric in metrics {
                for mut total in totals.0.remove(&metric.id()).into_iter().flatten() {
                    if is_reported && total.encode_number(metric).is_ok() {
                        let values = std::mem::take(&mut *total.values);
                        self.push_measurement(metric, values, false, None, now_ms);
                    } else {
                        drops.push_back((metric.id(), DropReason::Expired));
                    }
                }
            }
        }
    }

    /// Drops the totals that were queued for an earlier epoch, and that can no longer be sealed in it.
    pub fn expire_queued_totals(&mut self, metrics: &[Metric], drops: &mut Drops) {
        let epoch = self.get_pinned_key().map(|key| key.epoch);
        for metric in metrics.iter().filter(|metric| metric.aggregate().is_some()) {
            if let Some(queue) = self.queues.get_mut(&metric.id()) {
                queue.retain(|entry| {
                    let is_kept = entry.epoch.is_some() || entry.earliest_epoch == epoch;
                    drops.extend((!is_kept).then_some((metric.id(), DropReason::Expired)));
                    is_kept
                });
            }
        }
        self.erase_unused_state();
    }

    /// Drops the totals of the metrics for which `should_drop` returns true.
    pub(super) fn drop_totals(
        &mut self,
        reason: DropReason,
        drops: &mut Drops,
        should_drop: impl Fn(MetricId) -> bool,
    ) {
        // Several bins may have parts of one total.
        let mut keys = BTreeSet::new();
        for (epoch, totals) in self.iterate_estimated() {
            for (&id, totals) in totals.0.iter().filter(|&(&id, _)| should_drop(id)) {
                keys.extend(
                    totals
                        .iter()
                        .map(|own| (epoch, id, own.get_leading_values())),
                );
            }
        }
        drops.extend(keys.into_iter().map(|(_, id, _)| (id, reason)));
        let Aggregates { period, bins, .. } = &mut self.aggregates;
        let bins = bins.iter_mut().map(|bin| &mut bin.totals);
        for totals in period.iter_mut().map(|(_, own)| own).chain(bins) {
            totals.0.retain(|&id, _| !should_drop(id));
        }
    }

    /// For a schedule that no service announces: drops its totals once none appears able to count.
    pub(super) fn expire_totals(&mut self, now_ms: u64, drops: &mut Drops) {
        let current_epoch = self.estimate_epoch(now_ms);
        if (self.iterate_estimated()).all(|(epoch, _)| epoch.next() < current_epoch) {
            self.drop_totals(DropReason::Expired, drops, |_| true);
        }
    }

    /// Removes all calls, and returns their totals by epoch. Calls of an unknown epoch are in the latest
    /// possible one, and make each possible one incomplete.
    fn date_bins(
        &mut self,
        current_epoch: Epoch,
        reading: ClockReading,
        metrics: &[Metric],
    ) -> BTreeMap<Epoch, Totals> {
        let aggregates = &mut self.aggregates;
        aggregates.is_clock_disputed = false;
        let dating = Dating {
            schedule: self.schedule,
            current_epoch,
            previous: aggregates.reading.replace(reading),
            reading,
            origin_ms: aggregates.origin_ms,
        };
        let bins = std::mem::take(&mut aggregates.bins);
        let ranges = dating.date_calls(bins.iter().map(|bin| &bin.times));
        let mut periods = BTreeMap::from_iter(aggregates.period.take());
        for (bin, epochs) in bins.into_iter().zip(ranges) {
            let (first_epoch, last_epoch) = epochs.into_inner();
            if std::mem::take(&mut aggregates.has_gap) || first_epoch < last_epoch {
                aggregates.incomplete_epoch = aggregates.incomplete_epoch.max(Some(last_epoch));
            }
            (periods.entry(last_epoch).or_default()).merge_totals(metrics, bin.totals);
        }
        periods
    }

    /// Fails unless the period that appears to be `epoch` can take `later`.
    fn check_total(
        &self,
        metric: &Metric,
        later: &Total,
        epoch: Epoch,
        max_count: usize,
    ) -> Result<()> {
        let parts = self.iterate_estimated().filter(|&(own, _)| own == epoch);
        let parts = Vec::from_iter(parts.map(|(_, totals)| totals));
        let earlier = parts.iter().filter_map(|own| own.find_total(metric, later));
        let earlier = earlier
            .cloned()
            .reduce(|sum, own| sum.combine(metric, &own));
        if let Some(earlier) = earlier {
            return earlier.combine(metric, later).encode_number(metric);
        }
        let totals = parts.iter().flat_map(|own| own.list_totals(metric));
        if BTreeSet::from_iter(totals.map(|own| own.get_key(metric))).len() >= max_count.max(1) {
            return Err(ClientError::QueueFull(max_count));
        }
        later.clone().encode_number(metric)
    }

    /// Whether a call changes nothing in the bin of its slot. The dated calls absorb none, because
    /// the clock may have stood still since their reading.
    fn is_absorbed(&self, metric: &Metric, later: &Total, times: &CallTimes) -> bool {
        (self.aggregates.bins.last())
            .filter(|bin| self.has_same_slot(&bin.times, times))
            .and_then(|bin| bin.totals.find_total(metric, later))
            .is_some_and(|earlier| earlier.absorbs(metric, later))
    }

    fn has_same_slot(&self, earlier: &CallTimes, later: &CallTimes) -> bool {
        self.estimate_slot(earlier.last_ms) == self.estimate_slot(later.first_ms)
            && earlier.min_epoch == later.min_epoch
    }

    fn has_same_origin(&self, earlier: &CallTimes, later: &CallTimes) -> bool {
        match (earlier.origin_ms, later.origin_ms) {
            (Some(left), Some(right)) => left.abs_diff(right) <= get_tolerance_ms(&self.schedule),
            (left, right) => left == right,
        }
    }

    /// Makes room for a bin. An epoch's start is least likely to be in the shortest pause between two
    /// bins that appear to be of one epoch. Without such bins, the oldest two are least likely to count.
    ///
    /// After a reading, the estimates are right unless the clock is set, so such bins merge at once.
    fn merge_excess_bin(&mut self, metrics: &[Metric]) {
        let Aggregates { bins, reading, .. } = &self.aggregates;
        let is_full = bins.len() >= MAX_BIN_COUNT;
        let get_pause_ms = |index: usize| {
            let (earlier, later) = (&bins[index - 1].times, &bins[index].times);
            let is_mergeable = earlier.min_epoch == later.min_epoch
                && self.estimate_epoch(earlier.first_ms) == self.estimate_epoch(later.last_ms)
                && (is_full || reading.is_some() && self.has_same_origin(earlier, later));
            let pause_ms = later.first_ms.checked_sub(earlier.last_ms);
            Some((pause_ms.filter(|_| is_mergeable)?, index))
        };
        let shortest = (1..bins.len()).filter_map(get_pause_ms).min();
        let Some(index) = shortest.map(|(_, index)| index).or(is_full.then_some(1)) else {
            return;
        };
        let has_same_origin = self.has_same_origin(&bins[index - 1].times, &bins[index].times);
        let later = self.aggregates.bins.remove(index);
        let Bin { times, totals } = &mut self.aggregates.bins[index - 1];
        times.first_ms = times.first_ms.min(later.times.first_ms);
        times.last_ms = times.last_ms.max(later.times.last_ms);
        times.origin_ms = times.origin_ms.filter(|_| has_same_origin);
        totals.merge_totals(metrics, later.totals);
    }

    fn push_bin(&mut self, times: CallTimes) {
        let totals = Totals::default();
        self.aggregates.bins.push(Bin { times, totals });
    }

    fn create_call_times(&self, now_ms: u64) -> CallTimes {
        CallTimes {
            first_ms: now_ms,
            last_ms: now_ms,
            min_epoch: self.get_pinned_key().map(|key| key.epoch),
            origin_ms: self.aggregates.origin_ms,
        }
    }

    /// Iterates over the parts of [`Self::iterate_estimated`] that have totals of an ended epoch.
    fn iterate_due(&self, now_ms: u64) -> impl Iterator<Item = (Epoch, &Totals)> {
        let current_epoch = self.estimate_bin_epoch(&self.create_call_times(now_ms));
        (self.iterate_estimated())
            .filter(move |(epoch, totals)| *epoch < current_epoch && !totals.is_empty())
    }

    /// Iterates over the period and then the bins, with their epochs.
    fn iterate_estimated(&self) -> impl Iterator<Item = (Epoch, &Totals)> {
        let Aggregates { period, bins, .. } = &self.aggregates;
        let bins = (bins.iter()).map(|bin| (self.estimate_bin_epoch(&bin.times), &bin.totals));
        (period.iter().map(|(epoch, totals)| (*epoch, totals))).chain(bins)
    }

    fn estimate_bin_epoch(&self, times: &CallTimes) -> Epoch {
        let epoch = self.estimate_epoch(times.last_ms);
        epoch.max(times.min_epoch.unwrap_or(epoch))
    }

    fn estimate_epoch(&self, local_ms: u64) -> Epoch {
        self.estimate_slot(local_ms).0
    }

    /// Corrects `local_ms` by the latest reading.
    fn estimate_slot(&self, local_ms: u64) -> (Epoch, Slot) {
        let offset_ms = self.aggregates.reading.map_or(0, |own| own.offset_ms);
        let service_ms = local_ms.saturating_add_signed(offset_ms);
        let epoch = self.schedule.epoch_at(service_ms);
        (epoch, self.schedule.slot_at(epoch, service_ms))
    }
}
