//! The reports of each metric, by the outcome of their first layer.
//!
//! Only the sealed and the invalid ones have counters. The others are the sum of the metric's rows
//! at depth 1, so a report that a collector has opened costs nothing here.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use asterism_storage::Result;
use serde::{Deserialize, Serialize};

use crate::row_key;
use crate::rows::RowTable;

/// One shard's terms of the totals of one metric.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricCounters {
    /// Reports in the published rows of depth 1.
    pub counted: u64,
    /// Reports whose first layer is stored sealed. It decreases at a reveal.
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

    /// Takes time proportional to the metric's rows at depth 1.
    pub fn compute_counters(
        &self,
        metric_index: u32,
        rows: &mut RowTable,
    ) -> Result<MetricCounters> {
        let entry = self
            .0
            .get(metric_index as usize)
            .copied()
            .unwrap_or_default();
        let keys = row_key::build_descendant_range(metric_index, 1, &[""; 0]);
        let first_rows = rows.scan_key_range(&keys.start, Some(&keys.end))?;
        Ok(MetricCounters {
            counted: first_rows
                .map(|row| Ok(row?.counts.reports))
                .sum::<Result<_>>()?,
            sealed: entry.sealed_count,
            invalid: entry.invalid_count,
        })
    }

    /// Omits the metrics without reports: a final shard still learns new metrics, and its replicas
    /// write their results at different log positions.
    pub fn compute_results(&self, rows: &mut RowTable) -> Result<BTreeMap<u32, MetricCounters>> {
        let mut results = BTreeMap::new();
        for index in 0..self.0.len() as u32 {
            results.insert(index, self.compute_counters(index, rows)?);
        }
        results.retain(|_, counters| *counters != MetricCounters::default());
        Ok(results)
    }
}
