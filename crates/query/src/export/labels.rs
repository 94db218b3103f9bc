//! What an export says about itself: its metric, its epoch and the finality of its counts.

use crate::documents::format_time;
use crate::source::MetricSource;

/// No label has a character that needs quoting in a header, CSV or JSON.
pub struct Labels {
    pub metric: String,
    pub epoch: u32,
    pub counts: String,
    pub epoch_start: Timestamp,
    pub epoch_end: Timestamp,
    /// The period that the rows describe. It is that of the epoch, unless the metric has an aggregate.
    pub measured_period: String,
    pub measured_start: Timestamp,
    pub measured_end: Timestamp,
    has_aggregate: bool,
    /// The accepted reports of the metric. `None` until they are read, and if they are not available.
    pub metric_reports: Option<u64>,
    /// The filters of a breakdown, if it has any.
    pub filters: String,
}

pub struct Timestamp {
    pub unix_ms: u64,
    pub rfc_3339: String,
}

impl Labels {
    pub fn new(source: &MetricSource) -> Self {
        let summary = source.epoch.summary;
        let create_timestamp = |unix_ms| Timestamp {
            unix_ms,
            rfc_3339: format_time(unix_ms),
        };
        let measured = summary.get_described_period();
        Self {
            measured_period: measured.period.to_string(),
            measured_start: create_timestamp(measured.start_ms),
            measured_end: create_timestamp(measured.end_ms),
            has_aggregate: summary.measured.is_some(),
            metric: source.metric().name().to_owned(),
            epoch: summary.epoch.number(),
            counts: summary.finality().to_string(),
            epoch_start: create_timestamp(summary.start_ms),
            epoch_end: create_timestamp(summary.end_ms),
            metric_reports: None,
            filters: String::new(),
        }
    }

    /// Returns the labels of the headers and of Parquet's metadata, each name after `name_prefix`.
    pub fn list_entries(&self, name_prefix: &str) -> Vec<(String, String)> {
        let measured = self
            .has_aggregate
            .then(|| ("measured", self.measured_period.clone()));
        let entries = [
            ("metric", self.metric.clone()),
            ("epoch", self.epoch.to_string()),
            ("counts", self.counts.clone()),
        ];
        (entries.into_iter().chain(measured))
            .map(|(name, value)| (format!("{name_prefix}{name}"), value))
            .collect()
    }
}
