//! The calls with which an application records measurements, and lists them.

use std::time::Duration;

use asterism_protocol::{EpochSchedule, MIN_THRESHOLD, Metric, Mode};

use super::{ClientCore, Event};
use crate::state::{Aggregates, Partition};
use crate::{
    ClientConfig, ClientError, DropReason, Generator, ListedMeasurement, Operation, Recording,
    Result, StoredState,
};

const MAX_QUEUED_DROP_COUNT: usize = 4096;
/// No test crosses the end of such an epoch.
const TEST_EPOCH_LENGTH: Duration = Duration::from_hours(24 * 365 * 10_000);

/// What [`ClientCore::retract_batch`] needs to undo a batch.
pub struct AppliedBatch {
    /// The metric of each `record`.
    recorded_names: Vec<String>,
    /// The totals of each partition before the batch, if it has another call.
    aggregates: Vec<Aggregates>,
}

impl ClientCore {
    /// Creates a client for an application's tests. It validates and keeps what is recorded, for
    /// [`Self::list_pending`], and never asks for a save or a request.
    pub fn open_for_test(metrics: Vec<Metric>, generator: Box<Generator>) -> Result<Self> {
        let urls = vec!["https://test.invalid".to_owned()];
        let schedule = EpochSchedule {
            length_s: TEST_EPOCH_LENGTH.as_secs(),
            ..EpochSchedule::default()
        };
        let mut config = ClientConfig::new(urls.clone(), urls, schedule, metrics);
        config.minimum_threshold = MIN_THRESHOLD;
        for name in config.metrics.iter().filter_map(Metric::schedule) {
            if config.schedules().find(Some(name)).is_none() {
                let named = config.schedules().create_named(name, schedule.length_s, 0);
                let named = named.map_err(|error| ClientError::Config(error.to_string()))?;
                config.named_schedules.push(named);
            }
        }
        config.validate()?;
        Ok(Self {
            is_test: true,
            ..Self::load_state(config, StoredState::New, generator)?
        })
    }

    /// Returns whether [`Self::open_for_test`] has created the client.
    pub fn is_test(&self) -> bool {
        self.is_test
    }

    /// Queues a measurement, with one value per attribute. It is durable after the next save.
    /// A disabled client only validates it, and one that knows that the metric is retired drops it.
    /// A further single value of an epoch needs no save.
    ///
    /// A value longer than its attribute's `max_bytes` is an error, and is never truncated.
    pub fn record(
        &mut self,
        metric_name: &str,
        values: &[impl AsRef<str>],
        now_ms: u64,
    ) -> Result<()> {
        self.apply(
            &Recording::new(metric_name, values, Operation::Record),
            now_ms,
        )
    }

    /// Adds `amount` to this epoch's `count` or `sum`. `leading_values` has one value for each attribute
    /// but the last, which holds the total. Otherwise it is like [`Self::record`].
    pub fn add(
        &mut self,
        metric_name: &str,
        leading_values: &[&str],
        amount: i64,
        now_ms: u64,
    ) -> Result<()> {
        self.apply(
            &Recording::new(metric_name, leading_values, Operation::Add(amount)),
            now_ms,
        )
    }

    /// Like [`Self::record`], for a `max` or `last` of this epoch. A call that changes neither needs no save.
    pub fn set(
        &mut self,
        metric_name: &str,
        values: &[impl AsRef<str>],
        now_ms: u64,
    ) -> Result<()> {
        self.apply(&Recording::new(metric_name, values, Operation::Set), now_ms)
    }

    /// Performs [`Self::record`], [`Self::add`] or [`Self::set`].
    pub fn apply(&mut self, recording: &Recording, now_ms: u64) -> Result<()> {
        let encoded = recording.encode(&self.config.metrics)?;
        let metric = encoded.metric;
        if !self.state.is_enabled {
            return Ok(());
        }
        let partition = (self.state).get_partition_mut(self.config.find_schedule(metric)?.id);
        let max_count = self.config.max_pending_count;
        let has_budget = self.config.has_session_budget();
        if self.preparation.is_retired(metric) {
            if self.drops.len() >= MAX_QUEUED_DROP_COUNT {
                return Err(ClientError::MetricRetired(metric.name().into()));
            }
            (self.drops).push_back((metric.id(), DropReason::MetricRetired));
            return Ok(());
        }
        if metric.aggregate().is_some() {
            partition.update_total(encoded, &self.config.metrics, max_count, now_ms)?;
            if partition.has_period_for_announcement(now_ms) {
                self.mixing.observe_measurement(now_ms);
            }
            self.timers.cancel_save_delay();
            return Ok(());
        }
        if partition.count_pending(metric) >= max_count {
            partition.expire_measurements(has_budget, None, now_ms, &mut self.drops);
        }
        if partition.count_pending(metric) >= max_count
            && !partition.evict_single_value(metric, &mut self.drops)
        {
            return Err(ClientError::QueueFull(max_count));
        }
        let is_single_value = metric.mode() != Mode::AllValues;
        // A test pins no epoch, and must still show that only the first single value is reported.
        let is_redundant = partition.is_redundant(metric, now_ms)
            || self.is_test && is_single_value && partition.count_pending(metric) > 0;
        partition.push_measurement(metric, encoded.values, is_redundant, self.uptime_ms, now_ms);
        if is_single_value && self.timers.earliest_rollover_ms <= now_ms {
            // Otherwise the next epoch's first value could be dropped as this epoch's second.
            self.timers.invalidate_epoch();
        }
        let is_first_value = is_single_value && partition.count_pending(metric) == 1;
        let end_ms = partition.get_open_end_ms(now_ms).filter(|_| is_first_value);
        if has_budget && !is_redundant {
            let budget = self.state.active.get_session_budget();
            budget.observe_activity(&self.session_schedule, now_ms);
            let (schedule, generator) = (&self.session_schedule, &mut *self.generator);
            let session_ms = (budget.advance_first_run_session(now_ms))
                .or_else(|| budget.advance_final_session(schedule, end_ms?, generator));
            if let Some(session_ms) = session_ms {
                self.mixing.advance_session(session_ms);
            }
        }
        self.mixing.observe_measurement(now_ms);
        self.timers.cancel_save_delay();
        Ok(())
    }

    /// Like [`Self::apply`], for a call that has already returned to the application. An error becomes
    /// an [`Event::Failed`].
    pub fn apply_deferred(&mut self, recording: &Recording, now_ms: u64) {
        if let Err(error) = self.apply(recording, now_ms)
            && self.events.len() < MAX_QUEUED_DROP_COUNT
        {
            self.events.push_back(Event::Failed(error));
        }
    }

    /// Like [`Self::record`] for each metric name and its values. After an error, none is queued.
    pub fn record_batch<V: AsRef<str>>(
        &mut self,
        measurements: &[(impl AsRef<str>, impl AsRef<[V]>)],
        now_ms: u64,
    ) -> Result<()> {
        self.apply_batch(&Recording::from_measurements(measurements), now_ms)
            .map(drop)
    }

    /// Like [`Self::apply`] for each of `recordings`. After an error, none has an effect.
    pub fn apply_batch(&mut self, recordings: &[Recording], now_ms: u64) -> Result<AppliedBatch> {
        let has_totals = (recordings.iter()).any(|own| own.operation != Operation::Record);
        let partitions = self.state.iterate_partitions().filter(|_| has_totals);
        let mut batch = AppliedBatch {
            recorded_names: Vec::new(),
            aggregates: partitions.map(|own| own.aggregates.clone()).collect(),
        };
        let drop_count = self.drops.len();
        for recording in recordings {
            if let Err(error) = self.apply(recording, now_ms) {
                self.retract_batch(batch);
                let later_drops = self.drops.split_off(drop_count).into_iter();
                (self.drops)
                    .extend(later_drops.filter(|&(_, reason)| reason != DropReason::MetricRetired));
                return Err(error);
            }
            if recording.operation == Operation::Record {
                batch.recorded_names.push(recording.metric_name.clone());
            }
        }
        Ok(batch)
    }

    /// Undoes the immediately preceding [`Self::apply_batch`], for a caller that reports a failed save
    /// as a failure to record.
    pub fn retract_batch(&mut self, batch: AppliedBatch) {
        for name in &batch.recorded_names {
            self.retract_measurement(name);
        }
        for (partition, aggregates) in self.state.iterate_partitions_mut().zip(batch.aggregates) {
            partition.aggregates = aggregates;
        }
    }

    /// Like [`Self::retract_batch`], for the immediately preceding [`Self::record`].
    pub fn retract_measurement(&mut self, metric_name: &str) {
        if let Ok(metric) = self.config.find_metric(metric_name) {
            (self.state.iterate_partitions_mut())
                .for_each(|partition| partition.pop_measurement(metric));
        }
    }

    /// Returns the number of measurements that are neither acknowledged nor dropped. A total counts
    /// once its epoch has ended.
    pub fn count_pending(&self) -> usize {
        self.count_pending_at(self.timers.latest_ms)
    }

    /// Like [`Self::count_pending`], by the time `now_ms` instead of that of the latest poll.
    pub fn count_pending_at(&self, now_ms: u64) -> usize {
        let metrics = self.config.metrics.iter();
        let queued_count: usize = metrics.map(|metric| self.state.count_pending(metric)).sum();
        queued_count + self.count_due_totals(now_ms)
    }

    pub(super) fn count_due_totals(&self, now_ms: u64) -> usize {
        (self.state.iterate_partitions())
            .map(|partition| partition.count_due_totals(&self.config.metrics, now_ms))
            .sum()
    }

    /// Returns the measurements that are not acknowledged yet, and the totals so far. They are in the
    /// order of the configuration's metrics, and then of their recording.
    pub fn list_pending(&self) -> Vec<ListedMeasurement> {
        self.list_measurements(Partition::list_pending)
    }

    /// Returns the measurements that were acknowledged in the current epoch of their schedule.
    pub fn list_sent(&self, now_ms: u64) -> Vec<ListedMeasurement> {
        self.list_measurements(|partition, metric, list| partition.list_sent(metric, now_ms, list))
    }

    fn list_measurements(
        &self,
        append: impl Fn(&Partition, &Metric, &mut Vec<ListedMeasurement>),
    ) -> Vec<ListedMeasurement> {
        let mut list = Vec::new();
        for metric in &self.config.metrics {
            (self.state.iterate_partitions()).for_each(|own| append(own, metric, &mut list));
        }
        list
    }
}
