//! The reports of each metric, by the outcome of their first layer.
//!
//! Only the sealed and the invalid ones have counters. The others are the sum of the metric's rows
//! at depth 1, so a report that a collector has opened costs nothing here.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use asterism_protocol::Metric;
use asterism_storage::Result;
use serde::{Deserialize, Serialize};

use crate::ShardIdentity;
use crate::rows::RowTable;

/// One shard's terms of the totals of one metric.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricCounters {
    /// Reports in the published rows of depth 1.
    pub counted: u64,
    /// Reports whose first layer is stored sealed, or in a row that is not published yet. It
    /// decreases at a reveal.
    pub sealed: u64,
    /// Reports whose first layer is invalid under its group's revealed key.
    pub invalid: u64,
}

impl AddAssign for MetricCounters {
    fn add_assign(&mut self, other: Self) {
        self.counted += other.counted;
        self.sealed += other.sealed;
        self.invalid += other.invalid;
    }
}

/// By metric index, the reports that are in no row.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UncountedReports(Vec<UncountedEntry>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct UncountedEntry {
    sealed_count: u64,
    invalid_count: u64,
}

impl UncountedReports {
    pub fn set_metric_count(&mut self, metric_count: usize) {
        self.0.resize(metric_count, UncountedEntry::default());
    }

    #[inline]
    pub fn add_sealed(&mut self, metric_index: u32) {
        self.0[metric_index as usize].sealed_count += 1;
    }

    /// Saturates, because a shard without `has_metric_counters` restarts from 0 at each open.
    pub fn remove_sealed(&mut self, metric_index: u32, report_count: u64) {
        let entry = &mut self.0[metric_index as usize];
        entry.sealed_count = entry.sealed_count.saturating_sub(report_count);
    }

    /// Ignores an unknown index, because it may come from a message.
    pub fn add_invalid(&mut self, metric_index: u32) {
        if let Some(entry) = self.0.get_mut(metric_index as usize) {
            entry.invalid_count += 1;
        }
    }

    /// Reads one count per row of the metric at depth 1.
    pub fn compute_counters(
        &self,
        metric_index: u32,
        metrics: &[Metric],
        rows: &RowTable,
    ) -> Result<MetricCounters> {
        let index = metric_index as usize;
        let Some((entry, metric)) = self.0.get(index).zip(metrics.get(index)) else {
            return Ok(MetricCounters::default());
        };
        let mut counters = MetricCounters {
            counted: 0,
            sealed: entry.sealed_count,
            invalid: entry.invalid_count,
        };
        // A reveal moves reports into their row long before that has the clients to be published.
        for counts in rows.iterate_first_layer_counts(metric_index) {
            let counts = counts?;
            match counts.clients >= metric.threshold().into() {
                true => counters.counted += counts.reports,
                false => counters.sealed += counts.reports,
            }
        }
        Ok(counters)
    }

    /// Omits the metrics without reports: a final shard still learns new metrics, and its replicas
    /// write their results at different log positions.
    pub fn compute_results(
        &self,
        identity: &ShardIdentity,
        metrics: &[Metric],
        rows: &RowTable,
    ) -> Result<BTreeMap<u32, MetricCounters>> {
        let mut results = BTreeMap::new();
        for (index, entry) in (0..).zip(&self.0) {
            let mut counters = self.compute_counters(index, metrics, rows)?;
            if !identity.has_unpublished_reports_in_results() {
                counters.sealed = entry.sealed_count;
            }
            results.insert(index, counters);
        }
        results.retain(|_, counters| *counters != MetricCounters::default());
        Ok(results)
    }
}
