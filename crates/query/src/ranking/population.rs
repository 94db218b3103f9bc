//! What the outer rows show about the reports that a selection covers, sealed ones included.
//!
//! A sealed report may match the filters, unless its revealed part rules that out. So the matching
//! reports are at least those of the matching rows, and at most the prefix's minus the excluded ones.

use std::ops::{Range, RangeInclusive};

use asterism_cluster_api::EpochState;
use asterism_shard::row_key::{self, RowValues};

use super::RowSum;
use super::group::SelectionGroup;
use super::row_sum::{DepthSet, Grouper, RowAccumulator};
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
    /// Returns one for each selection of `group`, or none if the prefix's row or the ranking already has
    /// all that is known. In an open epoch, the prefix's total must be read afterwards, so that it
    /// includes the excluded reports.
    pub fn scan(
        source: &MetricSource,
        group: &SelectionGroup<'_>,
        constants: DepthSet,
    ) -> Result<Vec<Self>, QueryError> {
        let selection = &group.selections[0];
        let mut depths = Vec::from_iter(selection.filters.keys().copied());
        if depths.is_empty() && selection.prefix.is_empty() && selection.depth > 1 {
            depths.push(1);
        }
        if depths.is_empty() || source.is_private() {
            return Ok(Vec::new());
        }
        let mut populations = Vec::from_iter(group.selections.iter().map(|_| Self::default()));
        for depth in depths {
            Self::scan_depth(&mut populations, source, group, depth, constants)?;
        }
        Ok(populations)
    }

    /// Returns the bounds of the matching reports, given those of the reports with the prefix.
    pub fn bound_reports(&self, parent_reports: RangeInclusive<u64>) -> RangeInclusive<u64> {
        let min = self.matching.counts.reports;
        let total = self.root_reports.unwrap_or(*parent_reports.end());
        min..=total.saturating_sub(self.excluded_reports).max(min)
    }

    fn scan_depth(
        populations: &mut [Self],
        source: &MetricSource,
        group: &SelectionGroup<'_>,
        depth: usize,
        constants: DepthSet,
    ) -> Result<(), QueryError> {
        let selection = &group.selections[0];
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
        let mut finish_siblings = |siblings: &mut Siblings| {
            let is_final = |matches: &Matches| Some(matches.row_count) == final_value_count;
            let matches = &mut siblings.matches[siblings.indexes.clone()];
            let parent_reports = match parents.as_mut().filter(|_| matches.iter().any(is_final)) {
                Some(parents) => {
                    let key = row_key::build_key(source.metric_index, &siblings.parent);
                    Some(parents.seek_row(&key)?.map_or(0, |counts| counts.reports))
                }
                None => None,
            };
            for (population, matches) in populations[siblings.indexes.clone()]
                .iter_mut()
                .zip(matches)
            {
                let matches = std::mem::take(matches);
                match (is_final(&matches), parent_reports) {
                    (false, _) => population.excluded_reports += siblings.reports - matches.reports,
                    (true, Some(reports)) => {
                        population.excluded_reports += reports.saturating_sub(matches.reports)
                    }
                    (true, None) => population.root_reports = Some(matches.reports),
                }
            }
            siblings.reports = 0;
            Ok::<_, QueryError>(())
        };
        let create_sum = |own| {
            (
                Grouper::new(own, depth, constants),
                RowAccumulator::default(),
            )
        };
        let mut sums = Vec::from_iter(group.selections.iter().map(create_sum));
        let mut siblings = Siblings {
            parent: vec![Vec::new(); depth - 1],
            indexes: 0..0,
            reports: 0,
            matches: vec![Matches::default(); sums.len()],
        };
        // The selections that a row's values up to `depth` have not told apart or ruled out.
        let selection_count = sums.len();
        let find_indexes = |values: &RowValues<'_>, depth: usize| match group.depth {
            Some(own) if own <= depth => group.find_index(values).map_or(0..0, |own| own..own + 1),
            _ => 0..selection_count,
        };
        scan_rows(&source.epoch, build_keys(depth), |key, counts| {
            let mismatch = group.common.find_mismatch(&key.values);
            let parent_indexes = find_indexes(&key.values, depth - 1);
            if mismatch.is_some_and(|mismatch| mismatch < depth) || parent_indexes.is_empty() {
                return Ok(());
            }
            if !key.values.clone().take(depth - 1).eq(&siblings.parent) {
                finish_siblings(&mut siblings)?;
                let parent = siblings.parent.iter_mut().zip(key.values.clone());
                parent.for_each(|(own, value)| value.clone_into(own));
            }
            siblings.indexes = parent_indexes;
            siblings.reports += counts.reports;
            for index in find_indexes(&key.values, depth).filter(|_| mismatch.is_none()) {
                siblings.matches[index].row_count += 1;
                siblings.matches[index].reports += counts.reports;
                let (grouper, matching) = &mut sums[index];
                matching.add_row(grouper.assign_groups(&key.values), counts);
            }
            Ok(())
        })?;
        finish_siblings(&mut siblings)?;
        for (population, (_, matching)) in populations.iter_mut().zip(sums) {
            population.matching = matching.sum;
        }
        Ok(())
    }
}

/// The children of a row that matches the earlier filters.
struct Siblings {
    parent: Vec<Vec<u8>>,
    /// The selections whose earlier filters it matches.
    indexes: Range<usize>,
    reports: u64,
    /// For each selection.
    matches: Vec<Matches>,
}

/// The siblings that match a selection.
#[derive(Clone, Copy, Default)]
struct Matches {
    row_count: usize,
    reports: u64,
}
