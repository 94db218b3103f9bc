//! What the outer rows show about the reports that a selection covers, sealed ones included.
//!
//! A sealed report may match the filters, unless its revealed part rules that out. So the matching
//! reports are at least those of the matching rows, and at most the prefix's minus the excluded ones.

use std::ops::RangeInclusive;

use asterism_cluster_api::EpochState;
use asterism_shard::row_key;

use super::row_sum::{DepthSet, Grouper, RowAccumulator};
use super::{RowSum, Selection};
use crate::error::QueryError;
use crate::scan::{RowMerger, scan_rows};
use crate::source::MetricSource;

#[derive(Default)]
pub struct Population {
    /// The matching rows at the depth of the last filter, or without a filter those at depth 1.
    pub matching: RowSum,
    /// The reports with the prefix that are known not to match.
    excluded_reports: u64,
    /// Replaces the metric's total if a filter on the first attribute has only final rows.
    root_reports: Option<u64>,
}

impl Population {
    /// Returns `None` if the prefix's row or the ranking already has all that is known. In an open
    /// epoch, the prefix's total must be read afterwards, so that it includes the excluded reports.
    pub fn scan(
        source: &MetricSource,
        selection: &Selection,
        constants: DepthSet,
    ) -> Result<Option<Self>, QueryError> {
        let mut depths = Vec::from_iter(selection.filters.keys().copied());
        if depths.is_empty() && selection.prefix.is_empty() && selection.depth > 1 {
            depths.push(1);
        }
        if depths.is_empty() || source.is_private() {
            return Ok(None);
        }
        let mut population = Self::default();
        for depth in depths {
            population.scan_depth(source, selection, depth, constants)?;
        }
        Ok(Some(population))
    }

    /// Returns the bounds of the matching reports, given those of the reports with the prefix.
    pub fn bound_reports(&self, parent_reports: RangeInclusive<u64>) -> RangeInclusive<u64> {
        let min = self.matching.counts.reports;
        let total = self.root_reports.unwrap_or(*parent_reports.end());
        min..=total.saturating_sub(self.excluded_reports).max(min)
    }

    fn scan_depth(
        &mut self,
        source: &MetricSource,
        selection: &Selection,
        depth: usize,
        constants: DepthSet,
    ) -> Result<(), QueryError> {
        let build_keys =
            |depth| row_key::build_descendant_range(source.metric_index, depth, &selection.prefix);
        // After the close a published row is complete. So if each permitted value is published under
        // a parent, none of the parent's other reports can match, whether they are sealed or not.
        let final_value_count = (selection.filters.get(&depth).map(|values| values.len()))
            .filter(|_| source.epoch.summary.state == EpochState::Closed);
        let parent_keys = build_keys(selection.prefix.len().max(depth - 1));
        let mut parents = (final_value_count.is_some() && depth > 1)
            .then(|| RowMerger::open(&source.epoch, &parent_keys, &parent_keys.start))
            .transpose()?;
        let mut finish_siblings = |siblings: Siblings| {
            if Some(siblings.matching_count) != final_value_count {
                self.excluded_reports += siblings.other_reports;
            } else if let Some(parents) = &mut parents {
                let parent =
                    parents.seek_row(&row_key::build_key(source.metric_index, &siblings.parent))?;
                let parent_reports = parent.map_or(0, |counts| counts.reports);
                self.excluded_reports += parent_reports.saturating_sub(siblings.matching_reports);
            } else {
                self.root_reports = Some(siblings.matching_reports);
            }
            Ok::<_, QueryError>(())
        };
        let mut grouper = Grouper::new(selection, depth, constants);
        let (mut matching, mut current) = (RowAccumulator::default(), None::<Siblings>);
        scan_rows(&source.epoch, build_keys(depth), |key, counts| {
            let mismatch = selection.find_mismatch(&key.values);
            if mismatch.is_some_and(|mismatch| mismatch < depth) {
                return Ok(());
            }
            let parent = key.values.clone().take(depth - 1);
            if let Some(siblings) = current.take_if(|siblings| !parent.clone().eq(&siblings.parent))
            {
                finish_siblings(siblings)?;
            }
            let siblings = current.get_or_insert_with(|| Siblings {
                parent: parent.map(Vec::from).collect(),
                ..Siblings::default()
            });
            if mismatch.is_some() {
                siblings.other_reports += counts.reports;
            } else {
                siblings.matching_count += 1;
                siblings.matching_reports += counts.reports;
                matching.add_row(grouper.assign_groups(&key.values), counts);
            }
            Ok(())
        })?;
        current.map(finish_siblings).transpose()?;
        self.matching = matching.sum;
        Ok(())
    }
}

/// The children of a row that matches the earlier filters.
#[derive(Default)]
struct Siblings {
    parent: Vec<Vec<u8>>,
    matching_count: usize,
    matching_reports: u64,
    other_reports: u64,
}
