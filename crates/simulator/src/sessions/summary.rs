//! The measurements of the sessions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use asterism_oprf::{BlindedBatch, PublicKey};
use serde::Serialize;

use super::fleet::{BURST_FACTOR, Fleet};
use crate::summary::{LatencyHistogram, get_second_mut, merge_seconds};
use crate::{LatencySummary, SecondSummary, Summary};

/// A longer run has its confirmations by time only in JSON.
const MAX_PRINTED_INTERVAL_COUNT: usize = 60;

/// The part of a [`Summary`] that only a path through relays has.
#[derive(Clone, Debug, Serialize)]
pub struct SessionSummary {
    /// The number of sessions.
    pub session_count: u64,
    /// The time that the clients' cryptography took before the first session.
    pub preparation_s: f64,
    /// The rate of the schedule.
    pub offered_reports_per_s: f64,
    /// The requests to the relays, with the evaluations that they forward.
    pub relays: ServiceTraffic,
    /// The requests to the randomness replicas.
    pub randomness: ServiceTraffic,
    /// A session's time at the relays, from its first connection until the receipt, with hedges and
    /// retries, and without its evaluation. With a standard relay, the time of one report.
    pub confirmation_latency: LatencySummary,
    /// The same for the sessions that were due in each 10 s of the run, by the first second.
    pub confirmation_by_10_s: BTreeMap<u64, LatencySummary>,
    /// The same for the clients of each region that `benchmark --regions` emulates.
    pub confirmation_by_region: BTreeMap<char, BTreeMap<u64, LatencySummary>>,
    /// The first part of a simulated client's confirmation: the connection and the configuration.
    pub configuration_latency: LatencySummary,
    /// The second part, from the start of the upload until its receipt.
    pub upload_latency: LatencySummary,
    /// With `--release-day`, the mean rate of the confirmations in the whole seconds of the burst.
    pub burst_reports_per_s: Option<f64>,
    /// A session's time for its evaluation.
    pub evaluation_latency: LatencySummary,
    /// The number of evaluation responses that the simulator verified.
    pub verified_proof_count: u64,
}

/// The attempts on the servers of one kind. Of real clients, only requests and failures are known.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServiceTraffic {
    /// Attempts to connect, each with a full TLS handshake if the URL has HTTPS.
    pub connection_count: u64,
    /// Requests that were sent.
    pub request_count: u64,
    /// Attempts that started while another had no response yet.
    pub hedge_count: u64,
    /// Attempts that failed or were refused.
    pub failure_count: u64,
    /// The cause of a recent failure.
    pub last_error: Option<String>,
}

/// What the sessions of one thread have observed.
#[derive(Default)]
pub(super) struct Statistics {
    pub relays: RefCell<ServiceTraffic>,
    pub randomness: RefCell<ServiceTraffic>,
    pub samples: RefCell<Samples>,
    pub verified_count: u64,
}

#[derive(Default)]
pub(super) struct Samples {
    pub start_delay: LatencyHistogram,
    /// By the client's region, and the start of the 10 s in which the session was due.
    confirmations: BTreeMap<(Option<usize>, u64), LatencyHistogram>,
    pub configuration: LatencyHistogram,
    pub upload: LatencyHistogram,
    pub evaluation: LatencyHistogram,
    pub evaluation_count: u64,
    /// The sampled evaluations, with their responses.
    pub proofs: Vec<(BlindedBatch, PublicKey, Vec<u8>)>,
    session: LatencyHistogram,
    seconds: Vec<SecondSummary>,
}

impl Statistics {
    /// `elapsed` is the time since the start of the run.
    pub fn record_session(&self, report_count: u64, elapsed: Duration, latency: Duration) {
        let mut samples = self.samples.borrow_mut();
        samples.session.record(latency, 1);
        let second = get_second_mut(&mut samples.seconds, elapsed);
        second.acknowledged_count += report_count;
        second.max_latency_ms = second.max_latency_ms.max(latency.as_millis() as u64);
    }

    /// `due_offset` is the time from the start of the run until the session was due.
    pub fn record_confirmation(
        &self,
        region: Option<usize>,
        due_offset: Duration,
        latency: Duration,
    ) {
        let confirmations = &mut self.samples.borrow_mut().confirmations;
        (confirmations
            .entry((region, due_offset.as_secs() / 10 * 10))
            .or_default())
        .record(latency, 1);
    }

    pub fn merge(&mut self, other: Self) {
        self.relays.get_mut().merge(other.relays.into_inner());
        self.randomness
            .get_mut()
            .merge(other.randomness.into_inner());
        let (total, other) = (self.samples.get_mut(), other.samples.into_inner());
        total.start_delay.merge(&other.start_delay);
        for (key, histogram) in other.confirmations {
            total
                .confirmations
                .entry(key)
                .or_default()
                .merge(&histogram);
        }
        total.configuration.merge(&other.configuration);
        total.upload.merge(&other.upload);
        total.evaluation.merge(&other.evaluation);
        total.session.merge(&other.session);
        total.evaluation_count += other.evaluation_count;
        total.proofs.extend(other.proofs);
        merge_seconds(&mut total.seconds, other.seconds);
    }

    pub fn fill_summary(
        self,
        summary: &mut Summary,
        fleet: &Fleet,
        duration: Duration,
        preparation: Duration,
    ) {
        let samples = self.samples.into_inner();
        let counts = samples
            .seconds
            .iter()
            .map(|second| second.acknowledged_count);
        summary.acknowledged_count = counts.sum();
        summary.evaluation_count = samples.evaluation_count;
        summary.duration_s = duration.as_secs_f64();
        summary.reports_per_s = summary.acknowledged_count as f64 / summary.duration_s;
        summary.acknowledgement_latency = samples.session.summarize();
        summary.send_delay = samples.start_delay.summarize();
        summary.seconds = samples.seconds;
        let mut confirmation = LatencyHistogram::default();
        let mut intervals = BTreeMap::<u64, LatencyHistogram>::new();
        let mut confirmation_by_region = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&(region, start_s), histogram) in &samples.confirmations {
            confirmation.merge(histogram);
            intervals.entry(start_s).or_default().merge(histogram);
            if let Some(name) = region.and_then(|index| ('a'..).nth(index)) {
                (confirmation_by_region.entry(name).or_default())
                    .insert(start_s, histogram.summarize());
            }
        }
        let session_count = summary.acknowledgement_latency.sample_count;
        let burst_reports_per_s = fleet.find_burst_position().and_then(|position| {
            let [start_s, end_s] = [position, session_count]
                .map(|position| fleet.get_due_offset(position).as_secs_f64());
            let seconds = summary
                .seconds
                .get(start_s.ceil() as usize..end_s as usize)?;
            let report_count: u64 = seconds.iter().map(|second| second.acknowledged_count).sum();
            (!seconds.is_empty()).then(|| report_count as f64 / seconds.len() as f64)
        });
        summary.sessions = Some(SessionSummary {
            session_count,
            preparation_s: preparation.as_secs_f64(),
            offered_reports_per_s: summary.options.get_session_path_rate(),
            relays: self.relays.into_inner(),
            randomness: self.randomness.into_inner(),
            confirmation_latency: confirmation.summarize(),
            confirmation_by_10_s: (intervals.iter())
                .map(|(&start_s, histogram)| (start_s, histogram.summarize()))
                .collect(),
            confirmation_by_region,
            configuration_latency: samples.configuration.summarize(),
            upload_latency: samples.upload.summarize(),
            burst_reports_per_s,
            evaluation_latency: samples.evaluation.summarize(),
            verified_proof_count: self.verified_count,
        });
    }
}

impl ServiceTraffic {
    fn merge(&mut self, other: Self) {
        self.connection_count += other.connection_count;
        self.request_count += other.request_count;
        self.hedge_count += other.hedge_count;
        self.failure_count += other.failure_count;
        self.last_error = other.last_error.or(self.last_error.take());
    }
}

impl SessionSummary {
    /// Writes the text form of `summary`, of which this is a part.
    pub(crate) fn write_text(
        &self,
        summary: &Summary,
        formatter: &mut fmt::Formatter<'_>,
    ) -> fmt::Result {
        let options = &summary.options;
        let period = if options.is_first_day {
            "the first day"
        } else {
            "a week"
        };
        let client_kind = if options.has_real_clients {
            "real"
        } else {
            "simulated"
        };
        writeln!(
            formatter,
            "Workload:      {}, {} reports in {period} of {} {client_kind} clients, path {}, seed {}, epoch {}",
            options.workload,
            options.report_count,
            summary.client_count,
            options.get_path(),
            options.seed,
            summary.epochs[0]
        )?;
        writeln!(
            formatter,
            "Confirmed:     {} reports of {} sessions in {:.1} s, {:.0} reports/s ({:.0} offered)",
            summary.acknowledged_count,
            self.session_count,
            summary.duration_s,
            summary.reports_per_s,
            self.offered_reports_per_s
        )?;
        if let Some(rate) = self.burst_reports_per_s {
            let offered_rate = BURST_FACTOR * self.offered_reports_per_s;
            writeln!(
                formatter,
                "Burst:         {rate:.0} reports/s ({offered_rate:.0} offered)"
            )?;
        }
        for (label, traffic) in [
            ("Relays:    ", &self.relays),
            ("Randomness:", &self.randomness),
        ] {
            write!(
                formatter,
                "{label}    {} requests, {} failures",
                traffic.request_count, traffic.failure_count
            )?;
            if !options.has_real_clients {
                write!(
                    formatter,
                    ", {} connections, {} hedges",
                    traffic.connection_count, traffic.hedge_count
                )?;
            }
            writeln!(formatter)?;
            if let Some(error) = &traffic.last_error {
                writeln!(formatter, "  last error: {error}")?;
            }
        }
        writeln!(
            formatter,
            "Evaluations:   {}, {:.2} per report; {}",
            summary.evaluation_count,
            summary.evaluation_count as f64 / summary.acknowledged_count.max(1) as f64,
            self.evaluation_latency
        )?;
        writeln!(formatter, "Start delay:   {}", summary.send_delay)?;
        writeln!(
            formatter,
            "Whole session: {}",
            summary.acknowledgement_latency
        )?;
        write!(formatter, "Confirmation:  {}", self.confirmation_latency)?;
        if (2..=MAX_PRINTED_INTERVAL_COUNT).contains(&self.confirmation_by_10_s.len()) {
            let regions = (self.confirmation_by_region.iter())
                .map(|(name, intervals)| (format!("p99 in region {name}"), intervals));
            let total = ("p99 in ms, by 10 s".to_owned(), &self.confirmation_by_10_s);
            for (label, intervals) in [total].into_iter().chain(regions) {
                write!(formatter, "\n  {label}:")?;
                for latency in intervals.values() {
                    write!(formatter, " {:.0}", latency.p99_ms)?;
                }
            }
        }
        if self.upload_latency.sample_count > 0 {
            write!(
                formatter,
                "\n  configuration: {}\n  upload: {}",
                self.configuration_latency, self.upload_latency
            )?;
        }
        if options.has_reveal_probes {
            writeln!(formatter)?;
            summary.write_reveal_lag(formatter)?;
        }
        Ok(())
    }
}
