//! The measurements of a run, as JSON and as text.

use std::fmt;
use std::time::Duration;

use asterism_protocol::Epoch;
use hdrhistogram::Histogram;
use serde::Serialize;

use crate::{RandomnessMode, SessionSummary, SimulationOptions};

/// The measurements of a run. All counts are in reports and include replays.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// The parameters that reproduce the run.
    pub options: SimulationOptions,
    /// The size of the whole fleet.
    pub client_count: u64,
    /// The epochs that got reports.
    pub epochs: Vec<Epoch>,
    /// Reports that a collector acknowledged.
    pub acknowledged_count: u64,
    /// Reports refused with 410 because their epoch had closed.
    pub dropped_count: u64,
    /// Reports that the simulator sealed after they were due. Their latency includes that delay.
    pub sealed_late_count: u64,
    /// Elements that the randomness service evaluated.
    pub evaluation_count: u64,
    /// The time from the first request to the last response.
    pub duration_s: f64,
    /// When sending started. It aligns the `seconds` of several partitions.
    pub start_unix_ms: u64,
    /// `acknowledged_count / duration_s`.
    pub reports_per_s: f64,
    /// The time from when a report was due until its acknowledgement, over all its attempts.
    pub acknowledgement_latency: LatencySummary,
    /// The same for each 10 s with an acknowledgement, on the direct path.
    pub latency_by_10_s: Vec<LatencySummary>,
    /// The part of the latency before a request's first attempt. It is large if the simulator
    /// lacked CPU, randomness or free connections.
    pub send_delay: LatencySummary,
    /// The time from a sampled prefix's 50th acknowledged share until a query returned its row.
    pub reveal_lag: LatencySummary,
    /// Sampled rows that did not appear within the stall timeout.
    pub reveal_timeout_count: u64,
    /// The attempts on each collector, in node order.
    pub collectors: Vec<CollectorSummary>,
    /// One entry for each second of the run.
    pub seconds: Vec<SecondSummary>,
    /// With a path through relays. The latencies above are then those of whole sessions.
    pub sessions: Option<SessionSummary>,
}

/// The attempts on one collector.
#[derive(Clone, Debug, Serialize)]
pub struct CollectorSummary {
    /// The collector's base URL.
    pub url: String,
    /// Reports that it acknowledged.
    pub acknowledged_count: u64,
    /// Reports that it refused with a retryable status, such as 503.
    pub refused_count: u64,
    /// Reports whose attempt ended in a connection error or a timeout.
    pub unanswered_count: u64,
    /// The latency of its successful attempts. A first attempt starts when the report is due.
    pub latency: LatencySummary,
    /// The cause of a recent refused or unanswered attempt.
    pub last_error: Option<String>,
}

/// One second of a run.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SecondSummary {
    /// Reports acknowledged in this second.
    pub acknowledged_count: u64,
    /// Reports whose attempt was refused or failed in this second.
    pub retried_count: u64,
    /// The highest latency of the acknowledged reports.
    pub max_latency_ms: u64,
}

/// Returns the entry of the second that is `elapsed` after the start.
pub(crate) fn get_second_mut(
    seconds: &mut Vec<SecondSummary>,
    elapsed: Duration,
) -> &mut SecondSummary {
    let index = elapsed.as_secs() as usize;
    if index >= seconds.len() {
        seconds.resize(index + 1, SecondSummary::default());
    }
    &mut seconds[index]
}

pub(crate) fn merge_seconds(totals: &mut Vec<SecondSummary>, seconds: Vec<SecondSummary>) {
    for (index, second) in (0..).zip(seconds) {
        let total = get_second_mut(totals, Duration::from_secs(index));
        total.acknowledged_count += second.acknowledged_count;
        total.retried_count += second.retried_count;
        total.max_latency_ms = total.max_latency_ms.max(second.max_latency_ms);
    }
}

/// Quantiles of a duration, to three significant digits.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LatencySummary {
    /// The number of samples.
    pub sample_count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The maximum.
    pub max_ms: f64,
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(sessions) = &self.sessions {
            return sessions.write_text(self, formatter);
        }
        let SimulationOptions {
            workload,
            report_count,
            batch_size,
            seed,
            ..
        } = self.options;
        let epochs: Vec<_> = self.epochs.iter().map(Epoch::to_string).collect();
        writeln!(
            formatter,
            "Workload:      {workload}, {report_count} reports of {} clients, {batch_size} per request, seed {seed}, epoch {}",
            self.client_count,
            epochs.join(", ")
        )?;
        match self.options.randomness {
            RandomnessMode::Service => writeln!(
                formatter,
                "Randomness:    {} evaluations by the service",
                self.evaluation_count
            )?,
            RandomnessMode::KeyedHash => {
                writeln!(formatter, "Randomness:    keyed hash, without the service")?
            }
        }
        writeln!(
            formatter,
            "Acknowledged:  {} reports in {:.1} s, {:.0} reports/s",
            self.acknowledged_count, self.duration_s, self.reports_per_s
        )?;
        if self.dropped_count > 0 {
            writeln!(
                formatter,
                "Dropped:       {} reports, because their epoch had closed",
                self.dropped_count
            )?;
        }
        let loop_kind = if self.options.rate.is_some() {
            "open"
        } else {
            "closed"
        };
        writeln!(
            formatter,
            "Latency:       {} ({loop_kind} loop)",
            self.acknowledgement_latency
        )?;
        for collector in &self.collectors {
            writeln!(
                formatter,
                "  {}: {} acknowledged, {} refused, {} unanswered, {}",
                collector.url,
                collector.acknowledged_count,
                collector.refused_count,
                collector.unanswered_count,
                collector.latency
            )?;
            if let Some(error) = &collector.last_error {
                writeln!(formatter, "    last error: {error}")?;
            }
        }
        if self.options.rate.is_some() {
            writeln!(
                formatter,
                "Send delay:    {} (included in the latency)",
                self.send_delay
            )?;
        }
        if self.sealed_late_count > 0 {
            writeln!(
                formatter,
                "  The simulator sealed {} reports after they were due; raise --threads.",
                self.sealed_late_count
            )?;
        }
        self.write_reveal_lag(formatter)
    }
}

impl Summary {
    pub(crate) fn write_reveal_lag(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Reveal lag:    {}", self.reveal_lag)?;
        if self.reveal_lag.sample_count > 0 {
            write!(
                formatter,
                " ({} samples, {} timed out)",
                self.reveal_lag.sample_count, self.reveal_timeout_count
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.sample_count == 0 {
            return formatter.write_str("no samples");
        }
        write!(
            formatter,
            "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms",
            self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}

/// Durations in microseconds.
#[derive(Clone)]
pub(crate) struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl LatencyHistogram {
    pub fn record(&mut self, duration: Duration, count: u64) {
        self.0
            .record_n(duration.as_micros() as u64, count)
            .expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn summarize(&self) -> LatencySummary {
        let get_quantile_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        LatencySummary {
            sample_count: self.0.len(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            p999_ms: get_quantile_ms(0.999),
            max_ms: get_quantile_ms(1.0),
        }
    }
}
