//! The totals of the metrics with an `aggregate`. `docs/protocol.md` has the rules.
//!
//! A total is final only when its epoch has ended, and that epoch's key is then destroyed. So it
//! becomes a measurement of the following epoch, and of no other: servers label it by that distance.
//! That happens only when a later epoch is pinned, so no period is reported twice.

use std::collections::BTreeMap;

use asterism_protocol::{Aggregate, Epoch, Metric, MetricId, Mode};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Announcement, Drops, Partition};
use crate::recording::{EncodedRecording, MAX_TOTAL, format_total};
use crate::{ClientError, DropReason, MAX_CLOCK_OFFSET_MS, Result};

/// Two periods can still count. The others are for a clock that is wrong in some runs.
const MAX_PERIOD_COUNT: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Aggregates {
    /// In the order of their creation. No two have the same epoch, and none is empty.
    periods: Vec<Period>,
    /// What the local clock lacked at the latest announcement, or 0 if it was right.
    clock_offset_ms: i64,
}

/// The totals of one epoch.
#[derive(Clone, Serialize, Deserialize)]
struct Period {
    epoch: Epoch,
    /// The local time of its first call, unless the services had announced `epoch` by then or since.
    unconfirmed_ms: Option<u64>,
    totals: BTreeMap<MetricId, Vec<Total>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Total {
    /// What the report would have if the period ended now.
    pub values: Zeroizing<Vec<String>>,
    /// The count, the sum or the maximum.
    pub number: f64,
}

impl Aggregates {
    pub fn is_empty(&self) -> bool {
        self.periods.is_empty()
    }

    pub(super) fn is_default(&self) -> bool {
        self.is_empty() && self.clock_offset_ms == 0
    }

    /// Iterates over the totals of `metric` in all periods.
    pub fn iterate_totals(&self, metric: &Metric) -> impl Iterator<Item = &Total> {
        (self.periods.iter())
            .flat_map(|period| period.totals.get(&metric.id()).into_iter().flatten())
    }

    /// Drops the totals for which `should_drop` returns true, given their epoch and their metric.
    pub(super) fn drop_totals(
        &mut self,
        reason: DropReason,
        drops: &mut Drops,
        should_drop: impl Fn(Epoch, MetricId) -> bool,
    ) {
        self.periods.retain_mut(|period| {
            period.totals.retain(|&id, totals| {
                let is_dropped = should_drop(period.epoch, id);
                drops.extend(totals.iter().filter(|_| is_dropped).map(|_| (id, reason)));
                !is_dropped
            });
            !period.totals.is_empty()
        });
    }
}

impl Partition {
    /// Returns the current epoch by the local clock and its known error.
    pub fn estimate_epoch(&self, now_ms: u64) -> Epoch {
        (self.schedule).epoch_at(now_ms.saturating_add_signed(self.aggregates.clock_offset_ms))
    }

    /// Applies a call of `add` or `set`. After an error, nothing has changed.
    pub fn update_total(
        &mut self,
        recording: EncodedRecording<'_>,
        max_count: usize,
        now_ms: u64,
        drops: &mut Drops,
    ) -> Result<()> {
        let (epoch, metric) = (self.estimate_epoch(now_ms), recording.metric);
        let total = Total {
            values: recording.values.into(),
            number: recording.number,
        };
        let is_confirmed = self.get_pinned_key().is_some_and(|key| key.epoch == epoch);
        let periods = &mut self.aggregates.periods;
        if let Some(period) = periods.iter_mut().find(|period| period.epoch == epoch) {
            return period.merge_total(metric, total, max_count);
        }
        periods.push(Period {
            epoch,
            unconfirmed_ms: (!is_confirmed).then_some(now_ms),
            totals: BTreeMap::from([(metric.id(), vec![total])]),
        });
        if periods.len() > MAX_PERIOD_COUNT {
            let oldest_epoch = periods[0].epoch;
            (self.aggregates).drop_totals(DropReason::Expired, drops, |own, _| own == oldest_epoch);
        }
        Ok(())
    }

    /// Whether the totals depend on the error of a clock, which may have been corrected since.
    pub(super) fn has_totals_by_wrong_clock(&self) -> bool {
        !self.aggregates.is_empty() && self.aggregates.clock_offset_ms != 0
    }

    /// Returns the number of totals whose period appears to have ended.
    pub fn count_due_totals(&self, now_ms: u64) -> usize {
        let epoch = self.estimate_epoch(now_ms);
        let periods = (self.aggregates.periods.iter()).filter(|period| period.epoch < epoch);
        (periods.flat_map(|period| period.totals.values()))
            .map(Vec::len)
            .sum()
    }

    /// Whether a period has ended, or depends on a clock that the services have not checked.
    pub fn has_period_for_announcement(&self, now_ms: u64) -> bool {
        let mut periods = self.aggregates.periods.iter();
        periods.any(|period| period.unconfirmed_ms.is_some()) || self.count_due_totals(now_ms) > 0
    }

    /// Gives each period its epoch by the time of the services, queues the totals of the epoch before
    /// the announced one, and drops earlier ones. `previous_epoch` was pinned until now.
    pub fn finish_periods(
        &mut self,
        announcement: &Announcement,
        previous_epoch: Option<Epoch>,
        metrics: &[Metric],
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let current_epoch = announcement.key.epoch;
        let iterate_metrics = || metrics.iter().filter(|metric| metric.aggregate().is_some());
        if iterate_metrics().next().is_none() {
            return;
        }
        let has_new_offset = self.observe_clock_offset(announcement, now_ms);
        let service_ms = now_ms.saturating_add_signed(self.aggregates.clock_offset_ms);
        let mut current = Period::new(current_epoch);
        let mut ended = Period::new(current_epoch.saturating_sub(1));
        for mut period in std::mem::take(&mut self.aggregates.periods) {
            if let Some(start_ms) = period.unconfirmed_ms {
                let age_ms = now_ms.checked_sub(start_ms);
                let age_ms = age_ms.filter(|&ms| ms <= super::expiry::MAX_PLAUSIBLE_AGE_MS);
                let epoch = age_ms.map(|age_ms| match has_new_offset {
                    true => self.schedule.epoch_at(service_ms.saturating_sub(age_ms)),
                    false => period.epoch,
                });
                // Any other epoch shows that the clock was set since, so the age is unknown.
                let is_possible =
                    |&epoch: &Epoch| previous_epoch <= Some(epoch) && epoch < current_epoch;
                period.epoch = epoch.filter(is_possible).unwrap_or(current_epoch);
            }
            let mut target = [&mut current, &mut ended]
                .into_iter()
                .find(|own| own.epoch == period.epoch);
            for metric in iterate_metrics() {
                for total in period.totals.remove(&metric.id()).into_iter().flatten() {
                    let result =
                        (target.as_mut()).map(|own| own.merge_total(metric, total, usize::MAX));
                    if !matches!(result, Some(Ok(()))) {
                        drops.push_back((metric.id(), DropReason::Expired));
                    }
                }
            }
        }
        self.aggregates
            .periods
            .extend((!current.totals.is_empty()).then_some(current));
        for metric in iterate_metrics() {
            for mut total in ended.totals.remove(&metric.id()).into_iter().flatten() {
                self.push_measurement(
                    metric,
                    std::mem::take(&mut total.values),
                    false,
                    None,
                    now_ms,
                );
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

    /// Returns whether the offset has changed by more than the announcement's precision.
    fn observe_clock_offset(&mut self, announcement: &Announcement, now_ms: u64) -> bool {
        let (earliest_ms, latest_ms) = announcement.time_ms.clone().into_inner();
        let tolerance_ms = latest_ms - earliest_ms + MAX_CLOCK_OFFSET_MS;
        let is_right = self.schedule.epoch_at(now_ms) == announcement.key.epoch
            && now_ms.saturating_add(MAX_CLOCK_OFFSET_MS) >= earliest_ms
            && now_ms <= earliest_ms.saturating_add(tolerance_ms);
        let offset_ms = match is_right {
            true => 0,
            false => earliest_ms.wrapping_sub(now_ms) as i64,
        };
        let previous_ms = std::mem::replace(&mut self.aggregates.clock_offset_ms, offset_ms);
        previous_ms.abs_diff(offset_ms) > tolerance_ms
    }
}

impl Period {
    fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            unconfirmed_ms: None,
            totals: BTreeMap::new(),
        }
    }

    /// Combines `later` with the total that has its leading values. A metric with one value per epoch
    /// has one total, which takes the leading values of the call that decides it.
    fn merge_total(&mut self, metric: &Metric, mut later: Total, max_count: usize) -> Result<()> {
        let totals = self.totals.entry(metric.id()).or_default();
        let index = later.values.len() - 1;
        let has_one_total = metric.mode() != Mode::AllValues;
        let is_same =
            |total: &&mut Total| has_one_total || total.values[..index] == later.values[..index];
        let Some(total) = totals.iter_mut().find(is_same) else {
            if totals.len() >= max_count.max(1) {
                return Err(ClientError::QueueFull(max_count));
            }
            totals.push(later);
            return Ok(());
        };
        match metric.aggregate() {
            Some(Aggregate::Count | Aggregate::Sum) => {
                later.number = (total.number + later.number).clamp(-MAX_TOTAL, MAX_TOTAL);
                later.values[index] = metric.encode_value(index, &format_total(later.number))?;
            }
            Some(Aggregate::Max) if later.number <= total.number => return Ok(()),
            _ => {}
        }
        *total = later;
        Ok(())
    }
}
