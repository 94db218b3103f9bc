//! The rows of a metric by depth, as the rows of an export.

use asterism_shard::row_key;
use futures::executor::block_on;

use super::{ExportOptions, RowEncoder};
use crate::delta_barrier::wait_for_ancestors;
use crate::documents::Counts;
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::scan::{RowMerger, scan_rows};
use crate::source::MetricSource;

const MAX_BATCH_BYTES: usize = 8 << 20;

/// Consecutive rows with one parent.
struct Siblings {
    parent_key: Vec<u8>,
    rows: Vec<(Vec<u8>, Counts)>,
}

pub(super) fn encode_tree(
    source: &MetricSource,
    options: &ExportOptions,
    encoder: &mut impl RowEncoder,
) -> Result<(), QueryError> {
    let (prefix, leaf_depth) = (&options.prefix, source.metric().attributes().len());
    let has_shares = options.has_label_columns && !source.is_private();
    // One scan saves a round trip to every shard per depth. It returns the stored rows, which a
    // private metric may show only at `leaf_depth`.
    if options.depth.is_none() && prefix.is_empty() && !has_shares && !source.is_private() {
        let context = FigureContext::new(source, leaf_depth, false, None, 0);
        let keys = row_key::build_metric_range(source.metric_index);
        return scan_rows(&source.epoch, keys, |key, counts| {
            encoder.write_row(key, context.compute_figures(counts))
        });
    }
    let mut depths = match options.depth {
        Some(depth) => depth..=depth,
        None => prefix.len().max(1)..=leaf_depth,
    };
    depths.try_for_each(|depth| encode_depth(source, prefix, depth, has_shares, encoder))
}

fn encode_depth(
    source: &MetricSource,
    prefix: &[String],
    depth: usize,
    has_shares: bool,
    encoder: &mut impl RowEncoder,
) -> Result<(), QueryError> {
    let keys = row_key::build_descendant_range(source.metric_index, depth, prefix);
    if !has_shares {
        let context = FigureContext::new(source, depth, false, None, 0);
        return scan_rows(&source.epoch, keys, |key, counts| {
            encoder.write_row(key, context.compute_figures(counts))
        });
    }
    let (mut batch, mut batch_bytes) = (Vec::<Siblings>::new(), 0);
    scan_rows(&source.epoch, keys, |key, counts| {
        let values = Vec::from_iter(key.values);
        let parent_key = row_key::build_key(key.metric_index, &values[..depth - 1]);
        let row = (row_key::build_key(key.metric_index, &values), counts);
        batch_bytes += size_of_val(&row) + row.0.len();
        match batch.last_mut() {
            Some(siblings) if siblings.parent_key == parent_key => siblings.rows.push(row),
            _ => batch.push(Siblings {
                parent_key,
                rows: vec![row],
            }),
        }
        if batch_bytes >= MAX_BATCH_BYTES {
            encode_batch(source, prefix, depth, &std::mem::take(&mut batch), encoder)?;
            batch_bytes = 0;
        }
        Ok(())
    })?;
    encode_batch(source, prefix, depth, &batch, encoder)
}

/// Reads the parents after their children, so that they include the children's reports. In an open
/// epoch, siblings outside of `batch` count as the remainder, which only widens the shares.
fn encode_batch(
    source: &MetricSource,
    prefix: &[String],
    depth: usize,
    batch: &[Siblings],
    encoder: &mut impl RowEncoder,
) -> Result<(), QueryError> {
    let Some(first) = batch.first() else {
        return Ok(());
    };
    let is_parent_current = block_on(wait_for_ancestors(source, depth));
    let parents = (depth > 1).then(|| {
        let prefix = &prefix[..prefix.len().min(depth - 1)];
        let keys = row_key::build_descendant_range(source.metric_index, depth - 1, prefix);
        RowMerger::open(&source.epoch, &keys, &first.parent_key)
    });
    let mut parents = parents.transpose()?;
    for Siblings { parent_key, rows } in batch {
        let parent_reports = match &mut parents {
            Some(parents) => parents.seek_row(parent_key)?.map(|counts| counts.reports),
            None => block_on(source.read_reports())?.map(|reports| reports.accepted),
        };
        let parent_reports = parent_reports.map(|count| count..=count);
        let revealed_reports = rows.iter().map(|(_, counts)| counts.reports).sum();
        let mut context =
            FigureContext::new(source, depth, false, parent_reports, revealed_reports);
        if !is_parent_current {
            context.remove_parent_bound();
        }
        for (key, counts) in rows {
            let key = row_key::split_key(key).expect("build_key returns a valid key");
            encoder.write_row(key, context.compute_figures(*counts))?;
        }
    }
    Ok(())
}
