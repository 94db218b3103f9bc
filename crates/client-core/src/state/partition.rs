//! The state of one schedule, and the transitions of its measurements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use asterism_oprf::MAX_INPUT_COUNT;
use asterism_protocol::{Epoch, EpochSchedule, Metric, MetricId, Mode, Schedule, Slot};
use serde::{Deserialize, Serialize};

use super::history::{SentMeasurement, count_sent};
use super::session_budget::SessionBudget;
use super::{Aggregates, Entry, EpochState};
use crate::sealing::{
    SealedReport, WRONG_CLOCK_SLOT, derive_mark, generate_header, is_sampled, select_slot,
};
use crate::{DropReason, Generator};

/// The measurements that were dropped, for the application.
pub(crate) type Drops = VecDeque<(MetricId, DropReason)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Partition {
    /// It is set when the state is opened.
    #[serde(skip, default = "get_default_schedule")]
    pub schedule: Schedule,
    /// The client has several schedules, so this one's epoch may carry the reports of others.
    #[serde(skip)]
    pub(super) is_shared: bool,
    /// The last entry is the current epoch. It stays until a later one is pinned.
    pub(super) epochs: BTreeMap<Epoch, EpochState>,
    /// No queue is empty.
    #[serde(serialize_with = "super::redundancy::serialize_queues")]
    pub(super) queues: BTreeMap<MetricId, VecDeque<Entry>>,
    /// A lost state may have held a secret for the next epoch to be pinned.
    pub(super) has_lost_secret: bool,
    pub(super) session_budget: Option<SessionBudget>,
    /// It is stored in the [`super::timing`].
    #[serde(skip)]
    pub aggregates: Aggregates,
    /// It is stored in the [`super::extension`].
    #[serde(skip)]
    pub(super) sent: Vec<SentMeasurement>,
    /// Those of the latest announcement of this boot. They are stored in the [`super::timing`].
    #[serde(skip)]
    pub(super) max_lags: Option<super::single_values::MaxLags>,
}

/// A measurement that can be uploaded.
pub(crate) struct AssignedMeasurement<'a> {
    pub metric: &'a Metric,
    pub epoch: Epoch,
    /// Its index in the metric's queue.
    pub index: usize,
    pub is_sealed: bool,
}

fn get_default_schedule() -> Schedule {
    EpochSchedule::default().into()
}

impl Partition {
    pub(super) fn new(has_lost_secret: bool) -> Self {
        Self {
            schedule: get_default_schedule(),
            is_shared: false,
            epochs: BTreeMap::new(),
            queues: BTreeMap::new(),
            has_lost_secret,
            session_budget: None,
            aggregates: Aggregates::new(has_lost_secret),
            sent: Vec::new(),
            max_lags: None,
        }
    }

    /// Drops the values that this version of the application cannot seal. A sealed report stays
    /// until its epoch closes: it may have arrived, so no later report may repeat its shares.
    pub(super) fn apply_metrics(&mut self, metrics: &[Metric], drops: &mut Drops) {
        for (&id, queue) in &mut self.queues {
            let metric = metrics.iter().find(|metric| metric.id() == id);
            queue.retain_mut(|entry| {
                entry.is_restored_single_value = entry.recorded_ms.is_some()
                    && metric.is_some_and(|metric| metric.mode() != Mode::AllValues);
                entry.uptime_ms.take_if(|_| !entry.is_restored_single_value);
                let is_kept = entry.is_sealed()
                    || metric.is_some_and(|metric| metric.validate_values(&entry.values).is_ok());
                drops.extend((!is_kept).then_some((id, DropReason::MetricRemoved)));
                is_kept
            });
        }
        let is_removed = |id| metrics.iter().all(|metric| metric.id() != id);
        self.drop_totals(DropReason::MetricRemoved, drops, is_removed);
        self.erase_unused_state();
    }

    pub(super) fn is_empty(&self) -> bool {
        self.epochs.is_empty() && self.queues.is_empty() && self.aggregates.is_empty()
    }

    pub fn count_pending(&self, metric: &Metric) -> usize {
        self.queues.get(&metric.id()).map_or(0, VecDeque::len)
    }

    pub fn has_unassigned_measurement(&self) -> bool {
        (self.queues.values().flatten()).any(|entry| entry.epoch.is_none())
    }

    pub fn push_measurement(
        &mut self,
        metric: &Metric,
        values: Vec<String>,
        is_redundant: bool,
        uptime_ms: Option<u64>,
        now_ms: u64,
    ) {
        let entry = Entry {
            values: values.into(),
            sealed_values: Default::default(),
            recorded_ms: Some(now_ms),
            uptime_ms,
            is_restored_single_value: false,
            is_redundant,
            earliest_epoch: self.get_pinned_key().map(|key| key.epoch),
            epoch: None,
            report: None,
            due_ms: None,
            missed_count: 0,
        };
        self.queues.entry(metric.id()).or_default().push_back(entry);
    }

    /// Removes the newest measurement of `metric`, unless it is sealed.
    pub fn pop_measurement(&mut self, metric: &Metric) {
        if let Some(queue) = self.queues.get_mut(&metric.id()) {
            queue.pop_back_if(|entry| !entry.is_sealed());
        }
        self.erase_unused_state();
    }

    /// Assigns each measurement of `metrics` whose randomness is cached to the current epoch.
    /// Removes those that a metric's mode excludes.
    /// Returns one batch of the OPRF inputs that the others lack. Every metric contributes its oldest
    /// measurements first, so that the backlog of one does not delay the others.
    pub fn assign_measurements<'a>(
        &mut self,
        metrics: impl Iterator<Item = &'a Metric>,
        drops: &mut Drops,
    ) -> Vec<Vec<u8>> {
        let Some((&epoch, current)) = self.epochs.iter_mut().next_back() else {
            return Vec::new();
        };
        let Some(secret) = &current.secret else {
            return Vec::new();
        };
        let mut ranked_inputs = Vec::new();
        for metric in metrics {
            if metric.mode() != Mode::AllValues
                && let Some(queue) = self.queues.get_mut(&metric.id())
            {
                let mark = derive_mark(metric, secret);
                let mut has_value = current.shares.contains_share(&mark)
                    || queue.iter().any(|entry| entry.epoch == Some(epoch));
                queue.retain(|entry| {
                    let is_kept = entry.epoch.is_some() || !std::mem::replace(&mut has_value, true);
                    drops.extend((!is_kept).then_some((metric.id(), DropReason::AlreadyRecorded)));
                    is_kept
                });
            }
            let entries = self.queues.get_mut(&metric.id()).into_iter().flatten();
            for (rank, entry) in entries.filter(|entry| entry.epoch.is_none()).enumerate() {
                let mut inputs = BTreeSet::new();
                (current.randomness)
                    .collect_missing_inputs(metric, epoch, &entry.values, &mut inputs)
                    .expect("values are validated when they are recorded or loaded");
                if inputs.is_empty() {
                    entry.epoch = Some(epoch);
                    entry.report = (!is_sampled(metric, secret)).then(SealedReport::default);
                }
                ranked_inputs.extend(inputs.into_iter().map(|input| (rank, input)));
            }
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        ranked_inputs.sort_by_key(|&(rank, _)| rank);
        let mut batch = BTreeSet::new();
        for (_, input) in ranked_inputs {
            if batch.len() < MAX_INPUT_COUNT {
                batch.insert(input);
            }
        }
        Vec::from_iter(batch)
    }

    /// Returns the leading measurements of `metric` that wait only for their time to be sent.
    pub fn list_sendable(
        &mut self,
        metric: &Metric,
        first_held_epoch: Option<Epoch>,
    ) -> impl Iterator<Item = &mut Entry> {
        let entries = self.queues.get_mut(&metric.id()).into_iter().flatten();
        entries.take_while(move |entry| {
            (entry.epoch).is_some_and(|epoch| first_held_epoch.is_none_or(|held| epoch < held))
        })
    }

    /// Returns the measurements of `metrics` that are assigned to `epoch`.
    pub(super) fn list_assigned<'a>(
        &self,
        metrics: impl Iterator<Item = &'a Metric>,
        epoch: Epoch,
    ) -> Vec<AssignedMeasurement<'a>> {
        let mut assigned = Vec::new();
        for metric in metrics {
            let entries = self
                .queues
                .get(&metric.id())
                .into_iter()
                .flatten()
                .enumerate();
            let entries = entries.filter(|(_, entry)| entry.epoch == Some(epoch));
            assigned.extend(entries.map(|(index, entry)| AssignedMeasurement {
                metric,
                epoch,
                index,
                is_sealed: entry.is_sealed(),
            }));
        }
        assigned
    }

    /// Returns the slot that the local clock gives to the first measurement of `metric`.
    pub fn select_local_slot(&self, metric: &Metric, now_ms: u64) -> Option<Slot> {
        let epoch = self.queues.get(&metric.id())?.front()?.epoch?;
        Some(match self.epochs.get(&epoch) {
            Some(state) if !state.is_clock_wrong => select_slot(&self.schedule, epoch, now_ms),
            _ => WRONG_CLOCK_SLOT,
        })
    }

    /// Returns the report of the measurement at `index`, and seals it if it is not sealed yet.
    /// If its randomness is missing, unassigns it.
    pub fn seal_measurement(
        &mut self,
        metric: &Metric,
        index: usize,
        slot: Slot,
        generator: &mut Generator,
    ) -> Option<(Epoch, Vec<u8>)> {
        let entry = self.queues.get_mut(&metric.id())?.get_mut(index)?;
        if !entry.is_sealed() {
            let (epoch, empty_report) = (entry.epoch.take()?, entry.report.take());
            let state = self.epochs.get_mut(&epoch)?;
            let mut layers = Vec::new();
            (state.randomness).derive_layers(metric, epoch, &entry.values, &mut layers)?;
            let header = generate_header(metric, epoch, slot, generator);
            let secret = state.secret.as_ref()?;
            let mut mark_share = |share_id| state.shares.mark_share(share_id);
            entry.report = Some(match empty_report {
                Some(report) => {
                    mark_share(derive_mark(metric, secret));
                    report
                }
                None => SealedReport::new(metric, &header, &layers, secret, mark_share),
            });
            entry.epoch = Some(epoch);
            entry.sealed_values = std::mem::take(&mut entry.values);
        }
        Some((entry.epoch?, entry.report.as_ref()?.bytes.to_vec()))
    }

    pub fn is_first_report(&self, metric_id: MetricId, report: &[u8]) -> bool {
        let entry = self.queues.get(&metric_id).and_then(VecDeque::front);
        entry.is_some_and(|entry| entry.report.iter().any(|first| first.bytes == report))
    }

    /// Moves the first entry of a metric to the sent measurements.
    pub fn acknowledge_report(&mut self, metric_id: MetricId) {
        if let Some(mut entry) = self.remove_report(metric_id) {
            count_sent(&mut self.sent, metric_id, &mut entry);
        }
    }

    /// Removes the first entry of a metric, and returns it.
    fn remove_report(&mut self, metric_id: MetricId) -> Option<Entry> {
        let entry = self.queues.get_mut(&metric_id)?.pop_front();
        self.erase_unused_state();
        entry
    }

    /// Moves the entries of `epoch` that have one of the sorted `reports` to the sent measurements, and
    /// returns their number.
    /// Only the metric ID distinguishes the empty reports from outside private samples.
    pub fn remove_reports(&mut self, epoch: Epoch, reports: &[(Vec<u8>, MetricId)]) -> usize {
        let mut sent = std::mem::take(&mut self.sent);
        let ids = self.remove_entries(|metric_id, entry| {
            let is_listed = |report: &SealedReport| {
                let key = (&report.bytes[..], metric_id);
                (reports.binary_search_by_key(&key, |(bytes, id)| (bytes, *id))).is_ok()
            };
            let is_sent = entry.epoch == Some(epoch)
                && entry.is_sealed()
                && entry.report.iter().any(is_listed);
            if is_sent {
                count_sent(&mut sent, metric_id, entry);
            }
            is_sent
        });
        self.sent = sent;
        ids.len()
    }

    /// Removes a report that the collector can never store, so that a later one carries its shares.
    pub fn drop_report(&mut self, metric_id: MetricId, drops: &mut Drops) {
        drops.push_back((metric_id, DropReason::Refused));
        if let Some(entry) = self.remove_report(metric_id)
            && let Some(state) = entry.epoch.and_then(|epoch| self.epochs.get_mut(&epoch))
        {
            for share_id in entry.report.iter().flat_map(|report| &report.share_ids) {
                state.shares.release_share(share_id);
            }
        }
    }

    pub(super) fn drop_entries(
        &mut self,
        reason: DropReason,
        drops: &mut Drops,
        should_drop: impl Fn(&mut Entry) -> bool,
    ) {
        let ids = self.remove_entries(|_, entry| should_drop(entry));
        drops.extend(ids.into_iter().map(|id| (id, reason)));
    }

    /// Returns the metric of each removed entry.
    fn remove_entries(
        &mut self,
        mut should_remove: impl FnMut(MetricId, &mut Entry) -> bool,
    ) -> Vec<MetricId> {
        let mut ids = Vec::new();
        for (&id, queue) in &mut self.queues {
            let old_count = queue.len();
            queue.retain_mut(|entry| !should_remove(id, entry));
            ids.extend(std::iter::repeat_n(id, old_count - queue.len()));
        }
        self.erase_unused_state();
        ids
    }

    pub(super) fn erase_unused_state(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
        let entries = self.queues.values().flatten();
        let used_epochs = BTreeSet::from_iter(entries.filter_map(|entry| entry.epoch));
        let current_epoch = self.epochs.keys().next_back().copied();
        self.epochs.retain(|&epoch, state| {
            let is_used = used_epochs.contains(&epoch);
            let is_current = Some(epoch) == current_epoch;
            state
                .unanswered_upload
                .take_if(|_| !(is_used || is_current && self.is_shared));
            is_used || is_current
        });
    }
}
