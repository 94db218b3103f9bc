//! Verifies the part of a run that went to one epoch.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Result, bail};
use asterism_protocol::Epoch;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::rows::{Comparison, Differences, ExpectedRows};
use super::{Baseline, QUIET_PERIOD, Verification};
use crate::SimulationRun;
use crate::model::{PrefixCounts, count_prefixes};
use crate::result_reader::{ReportCounters, ResultReader};
use crate::run::RunEpoch;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Each poll reads every shard, so partitions that wait for slower ones share one poll rate.
const MAX_PARTITION_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// Bounds memory: the model of one metric of a full `deep` epoch has millions of prefixes.
const MAX_CONCURRENT_METRIC_COUNT: usize = 8;

static EMPTY_BASELINE: LazyLock<Baseline> = LazyLock::new(Baseline::default);

pub(super) struct EpochVerifier<'a> {
    pub epoch: Epoch,
    operator: &'a ResultReader,
    run: &'a SimulationRun,
    baseline: &'a Baseline,
    /// The reports that the epoch must hold in addition to `baseline`.
    report_indexes: Range<u64>,
    /// Of those, the epoch has only the `report_count` whose metric is on this schedule.
    schedule_index: usize,
    report_count: u64,
    last_progress_time: Mutex<Instant>,
}

impl<'a> EpochVerifier<'a> {
    /// Waits for the counters, then determines how the run relates to the epoch's earlier reports.
    pub async fn wait_until_drained(
        operator: &'a ResultReader,
        run: &'a SimulationRun,
        part: RunEpoch,
    ) -> Result<Self> {
        let RunEpoch {
            epoch,
            schedule_index,
            report_indexes,
        } = part;
        let baseline = (run
            .baselines
            .iter()
            .find(|baseline| baseline.epoch == epoch))
        .unwrap_or(&EMPTY_BASELINE);
        let report_count = (run.workload).count_reports(schedule_index, report_indexes.clone());
        let last_progress_time = Mutex::new(Instant::now());
        let mut verifier = Self {
            epoch,
            operator,
            run,
            baseline,
            schedule_index,
            report_count,
            report_indexes,
            last_progress_time,
        };
        let counters = verifier.wait_for_counters().await?;
        let new_count = counters.accepted.saturating_sub(baseline.counters.accepted);
        if new_count < report_count && verifier.has_all_reports(&counters) {
            // An earlier run with the same parameters has sent some of the same bytes.
            if counters.accepted == report_count {
                verifier.baseline = &EMPTY_BASELINE;
            } else if new_count == 0 {
                (verifier.report_indexes, verifier.report_count) = (0..0, 0);
            } else {
                bail!(
                    "cannot verify: epoch {epoch} held {} reports before the run, and accepted only {new_count} of the run's {report_count} reports as new; use another seed or an empty epoch",
                    baseline.counters.accepted
                );
            }
        }
        Ok(verifier)
    }

    /// Compares the rows and then the counters, and adds the totals to `verification`.
    pub async fn compare_epoch(&self, verification: &mut Verification) -> Result<Differences> {
        let options = &self.run.summary.options;
        let schema = self.run.workload.schema;
        let metrics = &schema.metrics;
        let mut indexes = Vec::from_iter(options.partition.list_metrics(metrics.len()));
        indexes.retain(|&index| schema.get_schedule_index(index) == self.schedule_index);
        let mut comparisons = stream::iter(indexes)
            .map(|index| async move { anyhow::Ok((index, self.compare_metric(index).await?)) })
            .buffered(options.thread_count.min(MAX_CONCURRENT_METRIC_COUNT));
        let mut metric_differences = Vec::new();
        let mut outer_report_count = 0;
        while let Some((index, (comparison, repeat_count))) = comparisons.try_next().await? {
            verification.row_count += comparison.row_count;
            verification.bounded_row_count += comparison.bounded_row_count;
            verification.sealed_tag_count += comparison.sealed_tag_count;
            verification.repeated_export_count += repeat_count;
            outer_report_count += comparison.outer_report_count;
            metric_differences.push((metrics[index].name(), comparison.differences));
        }
        let counters = self.operator.get_epoch(self.epoch).await?.reports;
        let mut differences = self.compare_counters(&counters, outer_report_count);
        for (name, row_differences) in metric_differences {
            differences.merge(row_differences, name);
        }
        Ok(differences)
    }

    fn get_idle_time(&self) -> Duration {
        self.last_progress_time.lock().elapsed()
    }

    fn is_stalled(&self) -> bool {
        self.get_idle_time() >= self.run.summary.options.stall_timeout()
    }

    fn has_all_reports(&self, counters: &ReportCounters) -> bool {
        let earlier = &self.baseline.counters;
        let possible_repeat_count = counters
            .duplicate
            .saturating_sub(earlier.duplicate)
            .min(earlier.accepted);
        counters.accepted + possible_repeat_count >= earlier.accepted + self.report_count
    }

    async fn wait_for_counters(&self) -> Result<ReportCounters> {
        let mut previous = None;
        loop {
            let document = self.operator.get_epoch(self.epoch).await?;
            if previous.replace(document) != Some(document) {
                *self.last_progress_time.lock() = Instant::now();
            }
            let counters = document.reports;
            let is_drained = self.has_all_reports(&counters)
                && counters.accepted == counters.counted + counters.sealed + counters.invalid
                && self.get_idle_time() >= QUIET_PERIOD;
            if is_drained || self.is_stalled() {
                return Ok(counters);
            }
            let partition_count = self.run.summary.options.partition.count;
            sleep(if self.has_all_reports(&counters) {
                POLL_INTERVAL
            } else {
                MAX_PARTITION_POLL_INTERVAL.min(POLL_INTERVAL * partition_count.into())
            })
            .await;
        }
    }

    /// Returns the last comparison, and the number of exports before it.
    ///
    /// The counters follow only first layers, so rows that are missing or too low may still be in
    /// the pipeline. They are differences once the cluster stops making progress.
    async fn compare_metric(&self, metric_index: usize) -> Result<(Comparison, u64)> {
        let (workload, report_indexes) = (self.run.workload.clone(), self.report_indexes.clone());
        let schema = workload.schema;
        let model =
            spawn_blocking(move || count_prefixes(&workload, metric_index, &report_indexes))
                .await?;
        let no_rows = PrefixCounts::default();
        let earlier_rows = self.baseline.rows.get(metric_index).unwrap_or(&no_rows);
        let expected = ExpectedRows {
            schema,
            metric_index,
            model: &model,
            earlier_rows,
            has_earlier_sealed_layers: self.baseline.counters.sealed > 0
                || (self.baseline.outer_report_count > 0),
        };
        let (mut previous_sum, mut repeat_count) = (None, 0);
        loop {
            let rows = self
                .operator
                .export_rows(self.epoch, &schema.metrics[metric_index])
                .await?;
            let report_sum: u64 = rows.iter().map(|row| row.reports).sum();
            if previous_sum
                .replace(report_sum)
                .is_some_and(|sum| sum < report_sum)
            {
                *self.last_progress_time.lock() = Instant::now();
            }
            let comparison = expected.compare_rows(&rows);
            let differences = &comparison.differences;
            if differences.count == 0 || differences.is_permanent || self.is_stalled() {
                return Ok((comparison, repeat_count));
            }
            repeat_count += 1;
            sleep(POLL_INTERVAL.max(self.get_idle_time() / 8)).await;
        }
    }

    fn compare_counters(&self, counters: &ReportCounters, outer_report_count: u64) -> Differences {
        let earlier = &self.baseline.counters;
        let accepted = earlier.accepted + self.report_count;
        // A partition has read only some metrics, so it can check only the sum of the outcomes.
        let counted = if self.run.summary.options.partition.is_whole_fleet() {
            (earlier.counted + outer_report_count).saturating_sub(self.baseline.outer_report_count)
        } else {
            counters.counted
        };
        let mut differences = Differences::default();
        for (name, actual, expected) in [
            ("accepted", counters.accepted, accepted),
            ("counted", counters.counted, counted.min(accepted)),
            (
                "sealed",
                counters.sealed,
                accepted.saturating_sub(counted + earlier.invalid),
            ),
            ("invalid", counters.invalid, earlier.invalid),
        ] {
            let hint = if name == "accepted" && actual > expected {
                " (verification requires that no other client reports to the epoch meanwhile)"
            } else {
                ""
            };
            if actual != expected {
                differences.add(true, || {
                    format!("the counter `{name}` is {actual}, expected {expected}{hint}")
                });
            }
        }
        differences
    }
}
