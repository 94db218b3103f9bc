//! Random versions of a metric with their plaintext reports, and the truth that follows from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{EpochState, NodeFault};
use asterism_protocol::{Attribute, Buckets, Epoch, Metric, Mode, Scale};
use asterism_shard::MetricCounters;
use rand::prelude::*;

use crate::memory_cluster::MemoryCluster;

pub const THRESHOLD: u64 = 8;
pub const EPOCHS: [u32; 3] = [5, 6, 7];
const NAMES: [&str; 4] = ["channel", "country", "theme", "score"];
const SCORES: Buckets = Buckets {
    scale: Scale::Linear,
    min: -4,
    max: 4,
    step: 2,
};
/// What an application measures, by attribute.
const MEASURED_VALUES: [&[&str]; 4] = [
    &["release", "beta", "nightly"],
    &["us", "de", "fr", "jp"],
    &["light", "dark", "system"],
    &["2", "-3", "5", "0", "-6", "1"],
];

type Row = Vec<String>;
/// The values of a row by the names of their attributes.
type NamedRow = BTreeMap<String, String>;

pub struct Model {
    /// Each supersedes the previous one.
    pub versions: Vec<Version>,
    /// The word for the counts of each epoch.
    pub finalities: BTreeMap<u32, &'static str>,
    open_epoch: Option<u32>,
    /// The attribute that some clients change although it is declared constant.
    varying_name: Option<&'static str>,
    constant_names: BTreeSet<String>,
}

pub struct Version {
    pub metric: Metric,
    epochs: BTreeMap<u32, Results>,
    hidden_rows: BTreeSet<Row>,
}

#[derive(Default)]
struct Results {
    reports: Vec<Report>,
    /// The clients and reports of each row that the cluster has.
    rows: BTreeMap<Row, (u64, u64)>,
}

struct Report {
    client: usize,
    /// In the order of [`NAMES`].
    measurement: [&'static str; 4],
}

#[derive(Clone, Debug)]
pub struct Query {
    pub version_index: usize,
    pub epoch: u32,
    pub attribute: String,
    /// The permitted values by attribute. The first `prefix_length` attributes are sent as a prefix.
    pub filters: BTreeMap<String, BTreeSet<String>>,
    pub prefix_length: usize,
}

/// The plaintext figures of some reports.
#[derive(Debug)]
pub struct Truth {
    pub clients: u64,
    pub reports: u64,
    /// Ascending.
    pub scores: Vec<i64>,
}

impl Truth {
    pub fn compute_mean(&self) -> f64 {
        let clamp = |&score: &i64| score.clamp(SCORES.min.into(), SCORES.max.into());
        self.scores.iter().map(clamp).sum::<i64>() as f64 / self.reports as f64
    }
}

impl Model {
    pub fn generate(rng: &mut StdRng) -> Self {
        let is_single_value = rng.random_bool(0.2);
        let is_constant = NAMES.map(|_| rng.random_bool(0.5));
        let constant_names = (0..4)
            .filter(|&index| is_constant[index])
            .map(|index| NAMES[index]);
        let open_epoch = rng.random_bool(0.4).then_some(EPOCHS[2]);
        let closed_finality = ["final", "unconfirmed"][usize::from(rng.random_bool(0.15))];
        let finalities = EPOCHS.map(|epoch| match rng.random_bool(0.2) {
            true => (epoch, "incomplete"),
            false if Some(epoch) == open_epoch => (epoch, "provisional"),
            false => (epoch, closed_finality),
        });
        let mut model = Self {
            versions: (0..rng.random_range(1..=3))
                .map(|index| Version::generate(index, is_single_value, rng))
                .collect(),
            finalities: finalities.into(),
            open_epoch,
            varying_name: constant_names
                .clone()
                .choose(rng)
                .filter(|_| rng.random_bool(0.4)),
            constant_names: constant_names.map(String::from).collect(),
        };
        for epoch in EPOCHS {
            let used_versions = (0..model.versions.len()).filter(|_| rng.random_bool(0.7));
            let used_versions = Vec::from_iter(used_versions);
            let skew = rng.random_range(1.0..4.0);
            let draw_measurement = |rng: &mut StdRng| {
                MEASURED_VALUES.map(|values| {
                    values[(rng.random::<f64>().powf(skew) * values.len() as f64) as usize]
                })
            };
            for client in 0..rng.random_range(30..1200) {
                let constants = draw_measurement(rng);
                let varying_name = model.varying_name.filter(|_| rng.random_bool(0.5));
                // A client that is updated reports two versions.
                let version_count = rng.random_range(1..=2);
                for &version_index in used_versions.sample(rng, version_count) {
                    for _ in 0..if is_single_value {
                        1
                    } else {
                        rng.random_range(1..4)
                    } {
                        let mut measurement = draw_measurement(rng);
                        for index in (0..4).filter(|&index| {
                            is_constant[index] && varying_name != Some(NAMES[index])
                        }) {
                            measurement[index] = constants[index];
                        }
                        model.versions[version_index].add_report(
                            epoch,
                            Report {
                                client,
                                measurement,
                            },
                        );
                    }
                }
            }
            for version in &mut model.versions {
                version.count_rows(epoch, model.finalities[&epoch] == "incomplete", rng);
            }
        }
        for _ in 0..rng.random_range(0..4) {
            let version = model.versions.iter_mut().choose(rng).unwrap();
            let rows = version
                .epochs
                .values()
                .flat_map(|results| results.rows.keys());
            let depth = rng.random_range(1..=version.metric.attributes().len());
            let row = rows.filter(|row| row.len() == depth).choose(rng).cloned();
            version.hidden_rows.extend(row);
        }
        model
    }

    pub fn publish_results(&self, cluster: &MemoryCluster) {
        for epoch in EPOCHS {
            let states = [EpochState::Closed, EpochState::Open];
            cluster.set_epoch_state(epoch, states[usize::from(self.open_epoch == Some(epoch))]);
            cluster.set_metric_counters(epoch, MetricCounters::default());
            if self.finalities[&epoch] == "incomplete" {
                cluster.mark_incomplete(epoch);
            }
            for (metric_index, version) in (0..).zip(&self.versions) {
                let Results { reports, rows } = &version.epochs[&epoch];
                let mut counters = MetricCounters::default();
                for (index, (row, &counts)) in rows.iter().enumerate() {
                    cluster.add_metric_row(epoch, metric_index, index, row, counts);
                    counters.counted += counts.1 * u64::from(row.len() == 1);
                }
                if self.finalities[&epoch] != "incomplete" {
                    counters.sealed = reports.len() as u64 - counters.counted;
                }
                (cluster.counters_by_metric.lock())
                    .insert((Epoch::new(epoch), metric_index), counters);
            }
        }
        cluster.update_view(|view| {
            view.metrics = self.versions.iter().map(|own| own.metric.clone()).collect();
            for (index, version) in self.versions.iter().enumerate() {
                let records = Arc::make_mut(&mut view.metric_records);
                let record = records.entry(version.metric.id()).or_default();
                record.hidden_rows = version.hidden_rows.clone();
                record.annotations.supersedes = index.checked_sub(1).map(format_metric_name);
                record.annotations.constant_attributes = self.constant_names.clone();
                record.annotations.integer_attributes = ["score".into()].into();
            }
            if self.is_unconfirmed() {
                view.health.operator_fault = Some(NodeFault::NoLeader(None));
            }
        });
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.finalities.values().any(|&own| own == "unconfirmed")
    }

    pub fn draw_query(&self, rng: &mut StdRng) -> Query {
        let version_index = rng
            .random_range(0..self.versions.len() + 2)
            .min(self.versions.len() - 1);
        let version = &self.versions[version_index];
        let attributes = version.metric.attributes();
        let listed_index = rng.random_range(0..attributes.len());
        let prefix_length = rng.random_range(0..=listed_index) * rng.random_range(0..2);
        let filters = attributes
            .iter()
            .enumerate()
            .filter_map(|(index, attribute)| {
                let count = if index < prefix_length {
                    1
                } else {
                    [0, 0, 0, 1, 2][rng.random_range(0..5)]
                };
                let values = version.list_values(&attribute.name);
                (count > 0).then(|| {
                    (
                        attribute.name.clone(),
                        values.sample(rng, count).cloned().collect(),
                    )
                })
            });
        Query {
            filters: filters.collect(),
            version_index,
            epoch: *EPOCHS.choose(rng).unwrap(),
            attribute: attributes[listed_index].name.clone(),
            prefix_length,
        }
    }

    /// Returns the indexes of the versions that a trend of `query` includes.
    pub fn list_joined_versions(&self, query: &Query) -> Vec<usize> {
        let has_attributes = |&index: &usize| {
            let mut names = query.filters.keys().chain([&query.attribute]);
            names.all(|name| self.versions[index].find_index(name).is_some())
        };
        (0..=query.version_index).filter(has_attributes).collect()
    }

    /// Counts the reports of `version_indexes` that match `query` in the terms of its own version.
    pub fn compute_truth(&self, query: &Query, version_indexes: &[usize]) -> Truth {
        let own_version = &self.versions[query.version_index];
        let reports = (version_indexes.iter())
            .flat_map(|&index| &self.versions[index].epochs[&query.epoch].reports);
        let reports = Vec::from_iter(reports.filter(|report| {
            (query.filters.iter()).all(|(name, values)| {
                own_version
                    .encode_value(name, report)
                    .is_some_and(|own| values.contains(&own))
            })
        }));
        let mut scores = Vec::from_iter(
            reports
                .iter()
                .map(|own| own.measurement[3].parse().unwrap()),
        );
        scores.sort_unstable();
        Truth {
            clients: BTreeSet::from_iter(reports.iter().map(|own| own.client)).len() as u64,
            reports: reports.len() as u64,
            scores,
        }
    }

    /// Returns the rows of a version that no hidden row of any version covers, with their counts.
    pub fn list_visible_rows(&self, version_index: usize, epoch: u32) -> BTreeMap<Row, (u64, u64)> {
        let hidden_rows = (self.versions.iter())
            .flat_map(|own| own.hidden_rows.iter().map(|row| own.name_values(row)));
        let hidden_rows = Vec::from_iter(hidden_rows);
        let version = &self.versions[version_index];
        let mut rows = version.epochs[&epoch].rows.clone();
        rows.retain(|row, _| {
            let row = version.name_values(row);
            !(hidden_rows.iter()).any(|hidden| {
                hidden
                    .iter()
                    .all(|(name, value)| row.get(name) == Some(value))
            })
        });
        rows
    }

    /// Returns the reports of the visible rows that match the filters of `query`.
    pub fn count_visible_reports(&self, query: &Query, version_index: usize) -> u64 {
        let version = &self.versions[version_index];
        let depth = (query.filters.keys())
            .map(|name| version.find_index(name).unwrap() + 1)
            .max();
        let mut rows = self.list_visible_rows(version_index, query.epoch);
        rows.retain(|row, _| {
            let values = version.name_values(row);
            Some(row.len()) == depth
                && query
                    .filters
                    .iter()
                    .all(|(name, own)| own.contains(&values[name]))
        });
        rows.values().map(|counts| counts.1).sum()
    }

    /// Returns false if clients have changed a constant attribute, and the cluster cannot know it.
    pub fn has_true_lower_bounds(&self, version_index: usize, epoch: u32) -> bool {
        let version = &self.versions[version_index];
        let Some(index) = self.varying_name.and_then(|name| version.find_index(name)) else {
            return true;
        };
        let rows = &version.epochs[&epoch].rows;
        let mut parents = rows.iter().filter(|(row, _)| row.len() == index);
        self.open_epoch != Some(epoch)
            && parents.any(|(parent, counts)| {
                let children = (rows.iter())
                    .filter(|(row, _)| row.len() == index + 1 && row.starts_with(parent));
                children.map(|(_, own)| own.0).sum::<u64>() > counts.0
            })
    }
}

impl Version {
    fn generate(index: usize, is_single_value: bool, rng: &mut StdRng) -> Self {
        let mut attributes = Vec::from_iter((0..4).map(|index| {
            let (name, mut labels) = (NAMES[index], MEASURED_VALUES[index].to_vec());
            if index % 2 == 1 {
                let buckets = (name == "score").then_some(SCORES);
                return Attribute {
                    buckets,
                    ..Attribute::new(name, 20)
                };
            }
            labels.truncate(rng.random_range(2..=3));
            let fallback = rng.random_bool(0.5).then_some("other");
            Attribute {
                fallback: fallback.map(String::from),
                ..Attribute::from_values(name, labels.into_iter().chain(fallback))
            }
        }));
        attributes.shuffle(rng);
        attributes.truncate([2, 3, 4, 4][rng.random_range(0..4)]);
        let metric = Metric::new(format_metric_name(index), THRESHOLD as u16, attributes).unwrap();
        let mode = [Mode::AllValues, Mode::SingleValue][usize::from(is_single_value)];
        Self {
            metric: metric.with_mode(mode).unwrap(),
            epochs: EPOCHS.map(|epoch| (epoch, Results::default())).into(),
            hidden_rows: BTreeSet::new(),
        }
    }

    /// A client refuses a value without a label.
    fn add_report(&mut self, epoch: u32, report: Report) {
        if self.encode_row(&report).is_some() {
            self.epochs.entry(epoch).or_default().reports.push(report);
        }
    }

    /// An incomplete epoch loses a part of any row, as if one of the shards that count it were lost.
    fn count_rows(&mut self, epoch: u32, is_incomplete: bool, rng: &mut StdRng) {
        let mut rows = BTreeMap::<Row, (BTreeSet<usize>, u64)>::new();
        for report in &self.epochs[&epoch].reports {
            let row = self.encode_row(report).unwrap();
            for depth in 1..=row.len() {
                let (clients, report_count) = rows.entry(row[..depth].to_vec()).or_default();
                clients.insert(report.client);
                *report_count += 1;
            }
        }
        let rows = rows
            .into_iter()
            .filter_map(|(row, (clients, report_count))| {
                let quarter_count = if is_incomplete {
                    rng.random_range(0..10).min(4)
                } else {
                    4
                };
                let [clients, reports] =
                    [clients.len() as u64, report_count].map(|count| count * quarter_count / 4);
                (clients >= THRESHOLD).then_some((row, (clients, reports)))
            });
        self.epochs.entry(epoch).or_default().rows = rows.collect();
    }

    pub fn find_index(&self, name: &str) -> Option<usize> {
        (self.metric.attributes().iter()).position(|attribute| attribute.name == name)
    }

    /// Returns the values that a query may name.
    pub fn list_values(&self, name: &str) -> Vec<String> {
        let labels = self.metric.attributes()[self.find_index(name).unwrap()].list_labels();
        labels.map(|own| own.to_vec()).unwrap_or_else(|| {
            MEASURED_VALUES[1]
                .iter()
                .map(|&value| value.into())
                .collect()
        })
    }

    pub fn name_values(&self, row: &[String]) -> NamedRow {
        let names = self.metric.attributes().iter().map(|own| own.name.clone());
        names.zip(row.iter().cloned()).collect()
    }

    fn encode_row(&self, report: &Report) -> Option<Row> {
        (self.metric.attributes().iter())
            .map(|own| self.encode_value(&own.name, report))
            .collect()
    }

    fn encode_value(&self, name: &str, report: &Report) -> Option<String> {
        let attribute = &self.metric.attributes()[self.find_index(name)?];
        let value = report.measurement[NAMES.iter().position(|&other| other == name)?];
        if let Some(boundaries) = attribute.compute_boundaries() {
            return Some(boundaries.format_label(boundaries.find_bucket(value).unwrap()));
        }
        match &attribute.values {
            Some(labels) if labels.iter().all(|label| label != value) => attribute.fallback.clone(),
            _ => Some(value.into()),
        }
    }
}

impl Query {
    /// Returns the query of only the reports that have `value` for the attribute `name`.
    pub fn select_value(&self, name: &str, value: &str) -> Self {
        let mut query = self.clone();
        let values = (query.filters.entry(name.into())).or_insert_with(|| [value.into()].into());
        values.retain(|own| own == value);
        query
    }

    /// Returns the parameters `attribute`, `prefix` and `filter`.
    pub fn list_parameters(&self, model: &Model) -> Vec<(&'static str, String)> {
        let mut parameters = vec![("attribute", self.attribute.clone())];
        for (index, attribute) in model.versions[self.version_index]
            .metric
            .attributes()
            .iter()
            .enumerate()
        {
            let values = self.filters.get(&attribute.name).into_iter().flatten();
            parameters.extend(values.map(|value| match index < self.prefix_length {
                true => ("prefix", value.clone()),
                false => ("filter", format!("{}={value}", attribute.name)),
            }));
        }
        parameters
    }
}

pub fn format_metric_name(version_index: usize) -> String {
    format!("usage{version_index}")
}
