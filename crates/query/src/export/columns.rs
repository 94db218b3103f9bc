//! The columns that follow the attributes, in every format.

use super::ExportOptions;
use super::labels::{Labels, Timestamp};
use crate::documents::Figures;
use crate::figures::FigureContext;
use crate::source::MetricSource;

/// The inclusive start and the exclusive end of a bucket. `None` is unbounded.
pub type BucketRange = (Option<i64>, Option<i64>);

/// A row without its values.
#[derive(Clone, Copy, Default)]
pub struct Row {
    pub depth: u8,
    pub figures: Figures,
    /// That of the last value.
    pub bucket_range: BucketRange,
}

pub enum Cell<'a> {
    Integer(u64),
    OptionalInteger(Option<u64>),
    OptionalFraction(Option<f64>),
    Boolean(bool),
    /// Has no character that needs escaping.
    Text(&'a str),
    Timestamp(&'a Timestamp),
}

pub struct Column {
    pub name: &'static str,
    /// Returns the same variant for every row.
    pub read_cell: for<'a> fn(&Row, &'a Labels) -> Cell<'a>,
}

/// New columns go last, because programs may read CSV by index.
pub fn list_columns(source: &MetricSource, options: &ExportOptions) -> Vec<Column> {
    use Cell::*;
    let breakdown = (options.breakdown.as_ref()).map(|breakdown| &breakdown.context);
    let (is_private, has_labels) = (source.is_private(), options.has_label_columns);
    let mut columns = Vec::new();
    let mut add = |name, read_cell| columns.push(Column { name, read_cell });
    add("depth", |row, _| Integer(row.depth.into()));
    add("clients", |row, _| Integer(row.figures.counts.clients));
    add("reports", |row, _| Integer(row.figures.counts.reports));
    if is_private {
        add("estimated_clients", |row, _| {
            Integer((row.figures.estimate).map_or(0, |estimate| estimate.estimated_clients))
        });
        add("standard_error", |row, _| {
            Integer((row.figures.estimate).map_or(0, |estimate| estimate.standard_error))
        });
    }
    if has_labels {
        add("metric", |_, labels| Text(&labels.metric));
        add("epoch", |_, labels| Integer(labels.epoch.into()));
        add("counts", |_, labels| Text(&labels.counts));
        add("epoch_start", |_, labels| Timestamp(&labels.epoch_start));
        add("epoch_end", |_, labels| Timestamp(&labels.epoch_end));
        add("metric_reports", |_, labels| {
            OptionalInteger(labels.metric_reports)
        });
        add("min_share", |row, _| {
            OptionalFraction(row.figures.share.map(|share| share.min))
        });
        add("max_share", |row, _| {
            OptionalFraction(row.figures.share.map(|share| share.max))
        });
    }
    if is_private || has_labels || breakdown.is_some_and(|context| context.is_summed) {
        add("is_lower_bound", |row, _| {
            Boolean(row.figures.is_lower_bound)
        });
    }
    if breakdown.is_some_and(FigureContext::has_client_bounds) {
        add("min_distinct_clients", |row, _| {
            Integer(row.figures.get_client_bounds().min)
        });
        add("max_distinct_clients", |row, _| {
            OptionalInteger(row.figures.get_client_bounds().max)
        });
    }
    if options.has_bucket_columns {
        add("bucket_at_least", |row, _| {
            OptionalFraction(row.bucket_range.0.map(|bound| bound as f64))
        });
        add("bucket_below", |row, _| {
            OptionalFraction(row.bucket_range.1.map(|bound| bound as f64))
        });
    }
    if source.metric().aggregate().is_some() {
        add("measured_period", |_, labels| Text(&labels.measured_period));
        if has_labels {
            add("measured_start", |_, labels| {
                Timestamp(&labels.measured_start)
            });
            add("measured_end", |_, labels| Timestamp(&labels.measured_end));
        }
    }
    if (options.breakdown.as_ref()).is_some_and(|own| !own.selection.filters.is_empty()) {
        add("filters", |_, labels| Text(&labels.filters));
    }
    columns
}
