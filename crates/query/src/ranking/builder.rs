//! Builds rankings from a scan of the rows.

use std::collections::HashMap;

use asterism_shard::row_key::{self, RowValues};

use super::group::SelectionGroup;
use super::row_sum::{DepthSet, Grouper, RowAccumulator};
use super::{Ranking, Selection};
use crate::documents::Counts;
use crate::error::QueryError;
use crate::scan::scan_rows;
use crate::source::MetricSource;

/// The approximate memory of one entry of a breakdown's hash map, without its value.
const MAP_ENTRY_BYTES: usize = 128;

/// Sums the rows of one selection.
struct RankingBuilder {
    ranking: Ranking,
    sums: HashMap<Box<[u8]>, RowAccumulator>,
    total: RowAccumulator,
    total_grouper: Grouper,
    grouper: Grouper,
}

impl RankingBuilder {
    fn new(selection: &Selection, constants: DepthSet) -> Self {
        let row_depth = selection.get_row_depth();
        Self {
            ranking: Ranking::default(),
            sums: HashMap::new(),
            total: RowAccumulator::default(),
            total_grouper: Grouper::new(selection, row_depth, constants),
            grouper: Grouper::new(selection, row_depth, constants.add_depth(selection.depth)),
        }
    }

    /// Returns the bytes that the row adds to `sums`.
    #[inline]
    fn add_row(&mut self, selection: &Selection, values: &RowValues<'_>, counts: Counts) -> usize {
        (self.total).add_row(self.total_grouper.assign_groups(values), counts);
        let value = values.clone().nth(selection.depth - 1).unwrap_or_default();
        if selection.selects_children() {
            self.ranking.push_value(value, counts);
        } else if let Some(sum) = self.sums.get_mut(value) {
            sum.add_row(self.grouper.assign_groups(values), counts);
        } else {
            let sum = self.sums.entry(value.into()).or_default();
            sum.add_row(self.grouper.assign_groups(values), counts);
            return MAP_ENTRY_BYTES + value.len();
        }
        0
    }

    fn into_ranking(self) -> Ranking {
        let mut ranking = self.ranking;
        let mut sums = Vec::from_iter(self.sums.into_iter().map(|(value, rows)| (value, rows.sum)));
        sums.sort_unstable_by(|(left, _), (right, _)| {
            (left.len(), left).cmp(&(right.len(), right))
        });
        ranking.min_clients = Vec::from_iter(sums.iter().map(|(_, sum)| sum.min_clients));
        for (value, sum) in sums {
            ranking.push_value(&value, sum.counts);
        }
        ranking.total = self.total.sum;
        ranking.total.min_clients =
            (ranking.min_clients.iter().copied()).fold(self.total.sum.min_clients, u64::max);
        ranking
    }
}

impl Ranking {
    /// Returns the ranking of each selection of `group`, from one scan.
    pub(super) fn build(
        source: &MetricSource,
        group: &SelectionGroup<'_>,
        constants: DepthSet,
        max_bytes: usize,
    ) -> Result<Vec<Self>, QueryError> {
        let (selections, common) = (group.selections, &group.common);
        let row_depth = selections[0].get_row_depth();
        let keys = row_key::build_descendant_range(source.metric_index, row_depth, &common.prefix);
        let mut builders = Vec::from_iter(
            selections
                .iter()
                .map(|own| RankingBuilder::new(own, constants)),
        );
        let mut sum_bytes = 0;
        scan_rows(&source.epoch, keys, |key, counts| {
            if common.find_mismatch(&key.values).is_none()
                && let Some(index) = group.find_index(&key.values)
            {
                sum_bytes += builders[index].add_row(&selections[index], &key.values, counts);
                if builders[index].ranking.size_bytes() + sum_bytes > max_bytes {
                    return Err(QueryError::RankingTooLarge(max_bytes >> 20));
                }
            }
            Ok(())
        })?;
        Ok(builders
            .into_iter()
            .map(RankingBuilder::into_ranking)
            .collect())
    }
}
