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
    /// The accepted reports of the metric. `None` until they are read, and if they are not available.
    pub metric_reports: Option<u64>,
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
        Self {
            metric: source.metric().name().to_owned(),
            epoch: summary.epoch.number(),
            counts: summary.finality().to_string(),
            epoch_start: create_timestamp(summary.start_ms),
            epoch_end: create_timestamp(summary.end_ms),
            metric_reports: None,
        }
    }

    /// Returns the labels of the headers and of Parquet's metadata, each name after `name_prefix`.
    pub fn list_entries(&self, name_prefix: &str) -> [(String, String); 3] {
        [
            ("metric", self.metric.clone()),
            ("epoch", self.epoch.to_string()),
            ("counts", self.counts.clone()),
        ]
        .map(|(name, value)| (format!("{name_prefix}{name}"), value))
    }
}
