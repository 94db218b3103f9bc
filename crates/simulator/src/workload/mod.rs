//! The workloads. Every measurement is a pure function of the seed and its report index.
//!
//! A run has 175 rounds, and every client reports once per round:
//! `report_index = round * client_count + client`. A *period* is a sequence of rounds in which
//! each client reports each metric once: a day with 25 metrics, the week with 175. [`catalog`] has
//! metrics with both periods.

mod catalog;
mod partition;
mod random;
mod schema;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;

use asterism_protocol::{Epoch, Metric, NONCE_SIZE_BYTES, SLOTS_PER_EPOCH, Slot};
use clap::ValueEnum;
use serde::Serialize;

use crate::SimulationOptions;
use catalog::CatalogClient;
pub use partition::Partition;
pub(crate) use partition::SendOrder;
pub(crate) use random::Seed;
use random::Zipf;
use schema::{CATALOG_SCHEMA, DEEP_SCHEMAS, GIRASOL_SCHEMAS};
pub(crate) use schema::{MAX_DEPTH, PackedValues, Prefix, Schema};

/// The largest run. Each report of `singletons` needs an index in a 40-bit field.
pub(crate) const MAX_REPORT_COUNT: u64 = 1 << 39;

pub(crate) const REPORTS_PER_CLIENT: u64 = 175;
/// A client has one session a day.
pub(crate) const REPORTS_PER_SESSION: u64 = 25;
const MAX_PERIOD_COUNT: usize = 7;
const RANK_COUNT: u64 = 1 << 40;
/// The index of the attribute `version` in `deep` and `catalog`.
const VERSION_LAYER: usize = 1;
const REDRAW_PROBABILITY: f64 = 0.1;
const HOT_CLIENT_FRACTION: f64 = 0.9;
const SINGLETON_FRACTION: f64 = 0.5;
/// Rank count and exponent of the rank and of the locale.
const GIRASOL_DISTRIBUTIONS: [(u64, f64); 2] = [(RANK_COUNT, 1.3), (200, 1.1)];
/// The rank count and the Zipf exponent of each attribute of [`WorkloadKind::Deep`].
pub const DEEP_DISTRIBUTIONS: [(u64, f64); 8] = [
    (8, 1.5),
    (24, 2.0),
    (8, 1.0),
    (3, 4.0),
    (6, 1.0),
    (42, 1.0),
    (52, 1.5),
    (20, 3.0),
];

/// Returns the metrics that `init` registers by default: those of `girasol` and `deep`, as text.
pub fn get_reference_metrics() -> Vec<Metric> {
    [
        WorkloadKind::Girasol.get_metrics(),
        WorkloadKind::Deep.get_metrics(),
    ]
    .concat()
}

/// The distribution of the simulated measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadKind {
    /// 25 daily metrics with 3 layers and a long tail of rare values.
    #[default]
    Girasol,
    /// 175 weekly metrics with 8 independent layers.
    Deep,
    /// girasol, with 90% of the reports on one value of one metric.
    Hot,
    /// girasol, with 50% of the reports on values that occur once.
    Singletons,
    /// 300 enumerated metrics on three schedules, with 2 to 8 layers, whose inner values a client shares between them.
    Catalog,
}

impl WorkloadKind {
    /// Returns the metrics that a cluster must register to accept this workload.
    pub fn get_metrics(self) -> Vec<Metric> {
        self.get_schema(false).metrics.clone()
    }

    /// Returns the values of `init --schedule` that the workload needs.
    pub fn get_schedule_arguments(self) -> &'static [&'static str] {
        match self {
            Self::Catalog => &catalog::SCHEDULE_ARGUMENTS,
            _ => &[],
        }
    }

    pub(crate) fn get_schema(self, is_enumerated: bool) -> &'static Schema {
        match self {
            Self::Catalog => &CATALOG_SCHEMA,
            Self::Deep => &DEEP_SCHEMAS[usize::from(is_enumerated)],
            Self::Girasol | Self::Hot | Self::Singletons => {
                &GIRASOL_SCHEMAS[usize::from(is_enumerated)]
            }
        }
    }
}

impl fmt::Display for WorkloadKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(
            self.to_possible_value()
                .expect("no variant is skipped")
                .get_name(),
        )
    }
}

/// The plaintext of one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Measurement {
    pub report_index: u64,
    pub client: u64,
    pub metric_index: usize,
    pub values: PackedValues,
    /// The number of outer layers whose tags the client has already reported in this epoch. Only
    /// the layers inside them carry a share.
    pub repeated_depth: usize,
}

/// One week of a fleet.
#[derive(Clone, Debug)]
pub(crate) struct Workload {
    pub schema: &'static Schema,
    pub report_count: u64,
    pub client_count: u64,
    kind: WorkloadKind,
    /// Each day after the first has a release, which changes the values of every metric.
    has_releases: bool,
    distributions: Vec<Zipf>,
    value_seed: Seed,
    variant_seed: Seed,
    layer_seed: Seed,
    secret_seed: Seed,
    nonce_seed: Seed,
}

impl Workload {
    pub fn new(kind: WorkloadKind, report_count: u64, seed: u64) -> Self {
        // Runs that differ in any parameter have disjoint fleets, so they can share an epoch.
        let seed = Seed(seed)
            .derive_child(kind as u64)
            .derive_child(report_count);
        let parameters = match kind {
            WorkloadKind::Deep | WorkloadKind::Catalog => &DEEP_DISTRIBUTIONS[..],
            _ => &GIRASOL_DISTRIBUTIONS[..],
        };
        Self {
            schema: kind.get_schema(false),
            report_count,
            client_count: report_count.div_ceil(REPORTS_PER_CLIENT),
            kind,
            has_releases: false,
            distributions: parameters
                .iter()
                .map(|&(count, exponent)| Zipf::new(count, exponent))
                .collect(),
            value_seed: seed.derive_child(0),
            variant_seed: seed.derive_child(1),
            // A rank has the same outer layers in every run, as it would in every week.
            layer_seed: Seed(0),
            secret_seed: seed.derive_child(2),
            nonce_seed: seed.derive_child(3),
        }
    }

    /// With `--first-day`, the reports are the first 25 rounds of a fleet that is 7 times as large.
    pub fn from_options(options: &SimulationOptions) -> Self {
        let mut workload = Self::new(options.workload, options.report_count, options.seed);
        if options.is_first_day {
            // Its clients differ from those of the week with the same seed.
            workload = Self::new(options.workload, options.report_count, !options.seed);
            workload.client_count = options.report_count.div_ceil(REPORTS_PER_SESSION);
        }
        workload.schema = options.get_schema();
        workload.has_releases = options.is_release_day;
        workload
    }

    /// Returns the indexes of the reports that `client` records on `day`.
    pub fn list_session_reports(&self, client: u64, day: u64) -> impl Iterator<Item = u64> {
        (day * REPORTS_PER_SESSION..(day + 1) * REPORTS_PER_SESSION)
            .map(move |round| round * self.client_count + client)
            .take_while(|&report_index| report_index < self.report_count)
    }

    /// Returns a measurement of the epoch whose first report is `epoch_start_index`.
    #[inline]
    pub fn get_measurement(&self, report_index: u64, epoch_start_index: u64) -> Measurement {
        let (round, client) = (
            report_index / self.client_count,
            report_index % self.client_count,
        );
        let earlier_round_count = (report_index - epoch_start_index) / self.client_count;
        if self.is_hot_client(client) {
            let values = self.expand_rank(0, 0);
            let repeated_depth = if earlier_round_count == 0 {
                0
            } else {
                self.schema.get_depth(0)
            };
            return Measurement {
                report_index,
                client,
                metric_index: 0,
                values,
                repeated_depth,
            };
        }
        let metric_index = self.find_metric(client, round);
        let depth = self.schema.get_depth(metric_index);
        let period_round_count = self.get_period_round_count(metric_index);
        let period = (round / period_round_count) as usize;
        let earlier_period_count = (earlier_round_count / period_round_count) as usize;
        let mut history = [PackedValues::default(); MAX_PERIOD_COUNT];
        self.fill_history(client, metric_index, &mut history[..=period]);
        let values = history[period];
        let get_prefix = |values, depth| self.schema.get_prefix(metric_index, values, depth);
        let earlier = &history[period - earlier_period_count..period];
        let is_repeated = |&depth: &usize| {
            earlier
                .iter()
                .any(|&other| get_prefix(other, depth) == get_prefix(values, depth))
        };
        let repeated_depth = (1..=depth).rev().find(is_repeated).unwrap_or(0);
        Measurement {
            report_index,
            client,
            metric_index,
            values,
            repeated_depth,
        }
    }

    /// Replaces `reports` with the index and values of each report of `client` for one metric.
    pub fn list_reports(
        &self,
        client: u64,
        metric_index: usize,
        reports: &mut Vec<(u64, PackedValues)>,
    ) {
        reports.clear();
        if self.find_first_round(client, metric_index).is_none() {
            return;
        }
        if !self.is_hot_client(client) {
            let mut history = [PackedValues::default(); MAX_PERIOD_COUNT];
            let period_count = REPORTS_PER_CLIENT / self.get_period_round_count(metric_index);
            let history = &mut history[..period_count as usize];
            self.fill_history(client, metric_index, history);
            reports.extend(
                self.list_report_indexes(client, metric_index)
                    .zip(history.iter().copied()),
            );
        } else if metric_index == 0 {
            let values = self.expand_rank(0, 0);
            reports.extend(
                (0..REPORTS_PER_CLIENT).map(|round| (round * self.client_count + client, values)),
            );
        }
        reports.retain(|&(report_index, _)| report_index < self.report_count);
    }

    /// Returns how many of `report_indexes` belong to a metric on the schedule at `schedule_index`.
    pub fn count_reports(&self, schedule_index: usize, report_indexes: Range<u64>) -> u64 {
        if self.schema.schedule_names.len() == 1 {
            return report_indexes.end - report_indexes.start;
        }
        let is_on_schedule = |index: &u64| {
            let metric_index =
                self.find_metric(index % self.client_count, index / self.client_count);
            self.schema.get_schedule_index(metric_index) == schedule_index
        };
        report_indexes.filter(is_on_schedule).count() as u64
    }

    /// Returns the prefixes of `measurement`, outermost first.
    pub fn list_prefixes(&self, measurement: &Measurement) -> impl Iterator<Item = Prefix> + use<> {
        let (
            schema,
            Measurement {
                metric_index,
                values,
                ..
            },
        ) = (self.schema, *measurement);
        (1..=schema.get_depth(metric_index))
            .map(move |depth| schema.get_prefix(metric_index, values, depth))
    }

    /// Returns the prefixes of `measurement` whose randomness the client lacks. A daily metric of
    /// `catalog` has a new key each day, although a run compresses its days into one epoch.
    pub fn list_new_prefixes(
        &self,
        measurement: &Measurement,
    ) -> impl Iterator<Item = Prefix> + use<> {
        let cached_count = match self.kind {
            WorkloadKind::Catalog => 0,
            _ => measurement.repeated_depth,
        };
        self.list_prefixes(measurement).skip(cached_count)
    }

    /// Returns the virtual slot: a run covers a whole week, however long it takes.
    pub fn get_slot(&self, report_index: u64) -> Slot {
        Slot((report_index * u64::from(SLOTS_PER_EPOCH) / self.report_count) as u16)
    }

    pub fn get_nonce(&self, report_index: u64) -> [u8; NONCE_SIZE_BYTES] {
        self.nonce_seed.derive_child(report_index).to_bytes()
    }

    pub fn get_client_secret(&self, client: u64, epoch: Epoch) -> [u8; 32] {
        self.secret_seed
            .derive_child(epoch.number().into())
            .derive_child(client)
            .to_bytes()
    }

    fn metric_count(&self) -> u64 {
        self.schema.metrics.len() as u64
    }

    fn is_hot_client(&self, client: u64) -> bool {
        self.kind == WorkloadKind::Hot
            && self.variant_seed.derive_child(client).to_fraction() < HOT_CLIENT_FRACTION
    }

    fn get_catalog_client(&self, client: u64) -> Option<CatalogClient> {
        (self.kind == WorkloadKind::Catalog).then(|| CatalogClient {
            client,
            seed: self.variant_seed.derive_child(client),
        })
    }

    fn find_metric(&self, client: u64, round: u64) -> usize {
        match self.get_catalog_client(client) {
            Some(client) => client.find_metric(round),
            None => ((round + client) % self.metric_count()) as usize,
        }
    }

    fn get_period_round_count(&self, metric_index: usize) -> u64 {
        match self.kind {
            WorkloadKind::Catalog => catalog::get_period_round_count(metric_index),
            _ => self.metric_count(),
        }
    }

    /// Returns `None` if the client never reports the metric.
    fn find_first_round(&self, client: u64, metric_index: usize) -> Option<u64> {
        let count = self.metric_count();
        match self.get_catalog_client(client) {
            Some(client) => client.find_first_round(metric_index),
            None => Some((metric_index as u64 + count - client % count) % count),
        }
    }

    /// Returns the index of the client's report for a metric in each period.
    fn list_report_indexes(&self, client: u64, metric_index: usize) -> impl Iterator<Item = u64> {
        let period_round_count = self.get_period_round_count(metric_index) as usize;
        (self.find_first_round(client, metric_index).into_iter())
            .flat_map(move |first_round| (first_round..).step_by(period_round_count))
            .map(move |round| round * self.client_count + client)
    }

    /// Writes the client's values for a metric in the first `history.len()` periods.
    #[inline]
    fn fill_history(&self, client: u64, metric_index: usize, history: &mut [PackedValues]) {
        let series_seed = self
            .value_seed
            .derive_child(client)
            .derive_child(metric_index as u64);
        let mut current = PackedValues::default();
        for (period, values) in (0..).zip(history.iter_mut()) {
            let seed = series_seed.derive_child(period);
            if self.has_releases {
                let first_round = self.find_first_round(client, metric_index).unwrap_or(0);
                let round = first_round + period * self.get_period_round_count(metric_index);
                current = self.draw_values(client, metric_index, seed, round / REPORTS_PER_SESSION);
            } else if period == 0 || seed.to_fraction() < REDRAW_PROBABILITY {
                current = self.draw_values(client, metric_index, seed, 0);
            }
            *values = current;
        }
        if self.kind == WorkloadKind::Singletons {
            for (report_index, values) in
                self.list_report_indexes(client, metric_index).zip(history)
            {
                if self.variant_seed.derive_child(report_index).to_fraction() < SINGLETON_FRACTION {
                    *values = self.expand_rank(metric_index, RANK_COUNT + report_index);
                }
            }
        }
    }

    /// Each `release` has other frequent values of the `version`, or of the rank.
    fn draw_values(
        &self,
        client: u64,
        metric_index: usize,
        seed: Seed,
        release: u64,
    ) -> PackedValues {
        let version_count = DEEP_DISTRIBUTIONS[VERSION_LAYER].0;
        let apply_release = |(layer, index)| match layer {
            VERSION_LAYER => (index + version_count - release) % version_count,
            _ => index,
        };
        if let Some(client) = self.get_catalog_client(client) {
            let indexes = client.draw_indexes(&self.distributions, seed).into_iter();
            return self
                .schema
                .pack_values(indexes.enumerate().map(apply_release));
        }
        let draw_index =
            |index: usize| self.distributions[index].sample_index(seed.derive_child(index as u64));
        match self.kind {
            WorkloadKind::Deep => self.schema.pack_values(
                (0..self.schema.max_depth())
                    .map(draw_index)
                    .enumerate()
                    .map(apply_release),
            ),
            _ => self.expand_rank(metric_index, draw_index(0) ^ (release * (RANK_COUNT / 8))),
        }
    }

    /// Returns the install age, locale and rank that a rank of `girasol` is reported as.
    fn expand_rank(&self, metric_index: usize, rank_index: u64) -> PackedValues {
        let seed = self
            .layer_seed
            .derive_child(metric_index as u64)
            .derive_child(rank_index);
        let locale_index = self.distributions[1].sample_index(seed.derive_child(0));
        self.schema
            .pack_values([seed.0 % 8, locale_index, rank_index])
    }
}
