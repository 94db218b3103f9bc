//! Answers a selection from the attribute order that gives the tightest bounds.
//!
//! An answer always describes all reports of the first order. Those that a further order lacks, as from
//! an application that was built without it, count as sealed there.

use std::panic::resume_unwind;

use asterism_protocol::AttributeOrder;
use futures::executor::block_on;

use super::{ScanRequest, Snapshot};
use crate::documents::{Absence, AnsweringOrder, Figures};
use crate::error::QueryError;
use crate::ranking::{RowSum, Selection};
use crate::source::MetricSource;

impl Snapshot {
    /// Returns a snapshot for each selection of `request`, from the order with its tightest bounds.
    pub(in crate::ranking) fn build(request: ScanRequest<'_>) -> Result<Vec<Self>, QueryError> {
        let mut orders = request.source.list_orders();
        // No order reveals more than the one that has a row for each value.
        orders.retain(|_| !request.selections.iter().all(Selection::selects_children));
        let runtime = &tokio::runtime::Handle::current();
        // In an open epoch each scan also waits for the shards' deltas, so the scans run concurrently.
        std::thread::scope(|scope| {
            let scans = Vec::from_iter(orders.iter().map(|(source, order)| {
                scope.spawn(move || {
                    let _runtime_guard = runtime.enter();
                    Self::scan_order(request, source, order)
                })
            }));
            let mut snapshots = Self::scan_with_constancy(request)?;
            let first_contexts = Vec::from_iter(snapshots.iter().map(|own| own.context.clone()));
            for scan in scans {
                let candidates = match scan.join().unwrap_or_else(|panic| resume_unwind(panic)) {
                    Err(QueryError::RankingTooLarge(_)) => continue,
                    result => result?,
                };
                let pairs = snapshots.iter_mut().zip(&first_contexts);
                for ((snapshot, first_context), mut candidate) in pairs.zip(candidates) {
                    let missing_count = candidate
                        .order
                        .as_ref()
                        .map_or(0, |own| own.missing_reports);
                    if (candidate.context).add_missing_reports(missing_count, first_context) {
                        candidate.absence = Absence::Unknown;
                    }
                    if candidate.context.measure_uncertainty()
                        < snapshot.context.measure_uncertainty()
                    {
                        snapshot.adopt_figures(candidate);
                    }
                }
            }
            Ok(snapshots)
        })
    }

    /// Returns the selections of `request` in `order`, or none if it lacks an attribute or has no report.
    fn scan_order(
        request: ScanRequest<'_>,
        source: &MetricSource,
        order: &AttributeOrder<'_>,
    ) -> Result<Vec<Self>, QueryError> {
        let read_count = |source: &MetricSource| {
            let reports = block_on(source.read_reports())?;
            Ok::<_, QueryError>(reports.map_or(0, |reports| reports.accepted))
        };
        let indexes = &order.attribute_indexes;
        let selections = request.selections.iter().map(|own| own.reorder(indexes));
        let selections = selections.collect::<Option<Vec<_>>>().unwrap_or_default();
        if selections.is_empty() {
            return Ok(Vec::new());
        }
        // The order is read first, so that a report that arrives in between counts as missing.
        let order_count @ 1.. = read_count(source)? else {
            return Ok(Vec::new());
        };
        let description = AnsweringOrder {
            metric: order.metric.name().into(),
            attributes: Vec::from_iter(
                order.metric.attributes().iter().map(|own| own.name.clone()),
            ),
            missing_reports: read_count(request.source)?.saturating_sub(order_count),
        };
        let constants = (1..)
            .zip(indexes)
            .filter(|&(_, index)| request.constants.contains(index + 1));
        let mut snapshots = Self::scan_with_constancy(ScanRequest {
            source,
            selections: &selections,
            constants: constants.map(|(depth, _)| depth).collect(),
            ..request
        })?;
        (snapshots.iter_mut()).for_each(|own| own.order = Some(description.clone()));
        Ok(snapshots)
    }

    /// Keeps the selection, its prefix's row and the metric's totals, which are in terms of the first order.
    fn adopt_figures(&mut self, mut other: Self) {
        let get_row_sum = |Figures { counts, .. }| RowSum {
            counts,
            min_clients: counts.clients,
        };
        if self.selection.filters.is_empty() {
            let bounds = [self.context.max_clients, other.context.max_clients];
            other.context.max_clients = bounds.into_iter().flatten().min();
        } else {
            // The filters may have become the other order's prefix.
            let prefix_row = other.parent.filter(|_| other.selection.filters.is_empty());
            self.population_rows = prefix_row.map_or(other.population_rows, get_row_sum);
        }
        self.order = other.order;
        self.version = other.version.combine(self.version);
        self.has_hidden_rows |= other.has_hidden_rows;
        self.depends_on_other_metrics = other.depends_on_other_metrics;
        (self.ranking, self.context) = (other.ranking, other.context);
        (self.absence, self.constancy) = (other.absence, other.constancy);
    }
}
