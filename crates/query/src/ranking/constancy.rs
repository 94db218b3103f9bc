//! Checks the declaration of a constant attribute against the counts of a closed epoch.

use asterism_shard::row_key;

use crate::error::QueryError;
use crate::scan::{RowMerger, merge_rows};
use crate::source::MetricSource;

/// Returns whether the children of any row have more clients at `depth` than that row, which proves
/// that a client has reported two values. The evidence may be in any row, hidden ones included, so the
/// result holds for every selection. It blocks.
pub(super) fn has_varying_clients(source: &MetricSource, depth: usize) -> Result<bool, QueryError> {
    // No count bounds the clients of a whole metric.
    if depth == 1 {
        return Ok(false);
    }
    let [parent_keys, keys] = [depth - 1, depth]
        .map(|depth| row_key::build_descendant_range(source.metric_index, depth, &[""; 0]));
    let mut parents = RowMerger::open(&source.epoch, &parent_keys, &parent_keys.start)?;
    let (mut parent_values, mut remaining_clients) = (Vec::<Vec<u8>>::new(), 0);
    let mut is_varying = false;
    merge_rows(&source.epoch, keys, |key, counts| {
        let values = key.values.take(depth - 1);
        if !values.clone().eq(&parent_values) {
            parent_values = values.map(Vec::from).collect();
            let parent = parents.seek_row(&row_key::build_key(key.metric_index, &parent_values))?;
            remaining_clients = parent.map_or(u64::MAX, |parent| parent.clients);
        }
        is_varying |= counts.clients > remaining_clients;
        remaining_clients = remaining_clients.saturating_sub(counts.clients);
        Ok(())
    })?;
    Ok(is_varying)
}
