//! The result of one scan: a ranking and the totals that its figures depend on.

use std::time::Instant;

use asterism_cluster_api::EpochState;
use asterism_shard::row_key;
use futures::executor::block_on;

use super::cache::CacheKey;
use super::{Ranking, Selection, SnapshotVersion};
use crate::TokenScope;
use crate::delta_barrier::wait_for_ancestors;
use crate::documents::{Absence, Counts, EpochSummary, Figures, MetricReports};
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::scan::sum_rows;
use crate::source::MetricSource;

pub struct Snapshot {
    pub(super) key: CacheKey,
    pub(super) scan_start: Instant,
    /// The epoch before the scan.
    pub summary: EpochSummary,
    pub ranking: Ranking,
    pub absence: Absence,
    /// The row of the prefix. `None` if the prefix is empty or not published.
    pub parent: Option<Figures>,
    pub parent_absence: Absence,
    /// The totals of the metric, if the prefix is empty and the epoch has them.
    pub metric_reports: Option<MetricReports>,
    context: FigureContext,
    version: SnapshotVersion,
}

impl Snapshot {
    pub(super) fn build(
        source: &MetricSource,
        key: CacheKey,
        max_bytes: usize,
    ) -> Result<Self, QueryError> {
        let (scan_start, summary) = (Instant::now(), source.epoch.summary);
        let ranking = Ranking::build(source, &key.selection, max_bytes)?;
        let Selection { prefix, depth } = &key.selection;
        let is_parent_current = block_on(wait_for_ancestors(source, *depth));
        let sum_depth = |depth| {
            let keys = row_key::build_descendant_range(source.metric_index, depth, prefix);
            sum_rows(&source.epoch, keys)
        };
        let parent = match prefix.len() {
            0 => None,
            parent_depth => sum_depth(parent_depth)?,
        };
        let metric_reports = match parent {
            None => block_on(source.read_reports())?,
            Some(_) => None,
        };
        let accepted_count = metric_reports.map(|reports| reports.accepted);
        let parent_reports = if !prefix.is_empty() {
            parent.map(|parent| parent.reports..=parent.reports)
        } else if accepted_count.is_some() || source.is_private() {
            accepted_count.map(|count| count..=count)
        } else {
            let revealed_count = match depth {
                1 => ranking.total.counts.reports,
                _ => sum_depth(1)?.unwrap_or_default().reports,
            };
            // Any report of the epoch without a revealed first layer can belong to this metric.
            let counters = block_on(source.epoch.read_counters())?;
            let mut max_count = revealed_count + counters.sealed + counters.invalid;
            if summary.state != EpochState::Closed {
                // A reveal during or after the scan has moved reports from `sealed` to no listed row.
                max_count = max_count.max(counters.accepted);
            }
            Some(revealed_count..=max_count)
        };
        let is_summed = !key.selection.selects_children();
        let mut context = FigureContext::new(
            source,
            *depth,
            is_summed,
            parent_reports,
            ranking.total.counts.reports,
        );
        context.parent_clients = parent.map(|parent| parent.clients);
        if !is_parent_current {
            context.remove_parent_bound();
        }
        let parent_context = FigureContext::new(source, prefix.len(), false, None, 0);
        // Without counters, only published rows show reports from the grace period after a registration.
        let is_empty = accepted_count.map_or(
            source.precedes_registration() && parent.is_none() && ranking.total.counts.reports == 0,
            |count| count == 0,
        );
        let has_closed_empty =
            is_empty && summary.state == EpochState::Closed && !summary.is_incomplete;
        let is_collected = !source.is_retired() && !has_closed_empty;
        let revealed = ranking.total.counts;
        let totals = (
            summary.state,
            revealed,
            parent,
            metric_reports,
            context.get_max_report_count(),
        );
        Ok(Self {
            version: SnapshotVersion::new(revealed.clients, &totals),
            absence: context.classify_absence(is_collected),
            parent: parent.map(|counts| parent_context.compute_figures(counts)),
            parent_absence: parent_context.classify_absence(is_collected),
            metric_reports: metric_reports.filter(|_| prefix.is_empty()),
            key,
            scan_start,
            summary,
            ranking,
            context,
        })
    }

    /// Returns the context without what a token of `scope` may not learn.
    pub fn get_context(&self, scope: &TokenScope) -> FigureContext {
        let mut context = self.context.clone();
        if scope.check_all_metrics().is_err() {
            context.hide_other_metrics();
        }
        context
    }

    /// Returns the parent minus the ranking, unless either may lack reports.
    pub fn compute_sealed_remainder(&self) -> Option<Counts> {
        let parent = self.context.get_max_report_count().and(self.parent)?.counts;
        let revealed = self.ranking.total.counts;
        let reports = parent.reports.saturating_sub(revealed.reports);
        // A client with several values counts in several rows, so the difference of `clients` can
        // be negative although a report is sealed.
        let clients = parent.clients.saturating_sub(revealed.clients);
        Some(Counts {
            clients: clients.max(reports.min(1)),
            reports,
        })
    }

    pub fn version(&self) -> SnapshotVersion {
        self.version
    }

    pub(super) fn is_final(&self) -> bool {
        self.summary.state == EpochState::Closed
    }
}
