//! The result of one scan: a ranking and the totals that its figures depend on.

use std::time::Instant;

use asterism_cluster_api::EpochState;
use asterism_protocol::Mode;
use asterism_shard::row_key;
use futures::executor::block_on;

use super::group::SelectionGroup;
use super::population::Population;
use super::row_sum::DepthSet;
use super::{Ranking, RowSum, Selection, SnapshotVersion};
use crate::TokenScope;
use crate::delta_barrier::wait_for_ancestors;
use crate::documents::{
    Absence, ClientBounds, Constancy, Counts, EpochSummary, Figures, Matching, MetricReports,
};
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::scan::sum_rows;
use crate::source::MetricSource;

pub struct Snapshot {
    selection: Selection,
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
    /// Only if the bounds of a sum depend on a declaration of constant attributes.
    pub constancy: Option<Constancy>,
    pub has_hidden_rows: bool,
    /// The rows that best bound the clients of the whole selection.
    population_rows: RowSum,
    context: FigureContext,
    /// Whether the upper bound of the reports derives from the totals of all metrics.
    depends_on_other_metrics: bool,
    version: SnapshotVersion,
}

/// What to scan.
#[derive(Clone, Copy)]
pub(super) struct ScanRequest<'a> {
    pub source: &'a MetricSource,
    pub selections: &'a [Selection],
    pub constants: DepthSet,
    pub max_bytes: usize,
}

/// What the scans have found for one selection.
struct ScanResult<'a> {
    selection: &'a Selection,
    scan_start: Instant,
    ranking: Ranking,
    population: Option<Population>,
    /// Whether the totals that are read afterwards include every scanned report.
    is_parent_current: bool,
}

impl Snapshot {
    /// Returns a snapshot for each selection of `request`. `is_varying` returns whether the counts of a
    /// closed epoch show that a client has reported two values at a depth.
    pub(super) fn build(
        mut request: ScanRequest<'_>,
        is_varying: impl Fn(usize) -> Result<bool, QueryError>,
    ) -> Result<Vec<Self>, QueryError> {
        let (metric, summary) = (request.source.metric(), request.source.epoch.summary);
        let is_summed_over = |selection: &Selection, depth| {
            selection.prefix.len() < depth && depth <= selection.get_row_depth()
        };
        let depths = Vec::from_iter((1..=metric.attributes().len()).filter(|&depth| {
            metric.mode() == Mode::AllValues
                && request.constants.contains(depth)
                && (request.selections.iter()).any(|own| is_summed_over(own, depth))
        }));
        let mut varying_depths = Vec::new();
        for &depth in &depths {
            // Before the close, a child can lead its parent.
            if summary.state == EpochState::Closed && is_varying(depth)? {
                varying_depths.push(depth);
            }
        }
        let is_contradicted = !varying_depths.is_empty();
        if is_contradicted {
            request.constants = DepthSet::default();
        }
        let depths = if is_contradicted {
            varying_depths
        } else {
            depths
        };
        let get_name = |&depth: &usize| metric.attributes()[depth - 1].name.clone();
        let constancy = Constancy {
            attributes: depths.iter().map(get_name).collect(),
            is_contradicted,
        };
        // In an incomplete epoch the parent may have lost the clients instead, so nothing is proven.
        let is_shown = !(depths.is_empty() || (is_contradicted && summary.is_incomplete));
        let mut snapshots = Self::scan(request)?;
        for snapshot in &mut snapshots {
            snapshot.constancy = is_shown.then(|| constancy.clone());
        }
        Ok(snapshots)
    }

    fn scan(request: ScanRequest<'_>) -> Result<Vec<Self>, QueryError> {
        let (source, constants, scan_start) = (request.source, request.constants, Instant::now());
        let mut scans = Vec::new();
        for group in SelectionGroup::partition(request.selections) {
            let rankings = Ranking::build(source, &group, constants, request.max_bytes)?;
            let mut populations = Population::scan(source, &group, constants)?.into_iter();
            scans.extend(rankings.into_iter().map(|own| (own, populations.next())));
        }
        let depths = request.selections.iter().map(Selection::get_row_depth);
        let is_parent_current = block_on(wait_for_ancestors(source, depths.fold(1, usize::max)));
        let results = (request.selections.iter().zip(scans)).map(|(selection, scan)| ScanResult {
            selection,
            scan_start,
            ranking: scan.0,
            population: scan.1,
            is_parent_current,
        });
        results.map(|own| Self::read_totals(source, own)).collect()
    }

    fn read_totals(source: &MetricSource, result: ScanResult<'_>) -> Result<Self, QueryError> {
        let ScanResult {
            selection,
            scan_start,
            ranking,
            population,
            is_parent_current,
        } = result;
        let (prefix, filters) = (&selection.prefix, &selection.filters);
        let (summary, depth) = (source.epoch.summary, &selection.get_row_depth());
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
                1 if filters.is_empty() => ranking.total.counts.reports,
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
        let depends_on_other_metrics = parent_reports
            .as_ref()
            .is_some_and(|bounds| bounds.start() < bounds.end());
        let parent_reports = match population.as_ref().filter(|_| !filters.is_empty()) {
            Some(population) => parent_reports.map(|bounds| population.bound_reports(bounds)),
            None => parent_reports,
        };
        let is_summed = !selection.selects_children();
        let mut context = FigureContext::new(
            source,
            *depth,
            is_summed,
            parent_reports,
            ranking.total.counts.reports,
        );
        let population_rows = population.map_or(ranking.total, |population| population.matching);
        // Each report that is in none of `population_rows` may be of another client.
        let max_clients = context.get_max_report_count().map(|report_count| {
            population_rows.counts.clients
                + report_count.saturating_sub(population_rows.counts.reports)
        });
        context.max_clients = max_clients
            .into_iter()
            .chain(parent.map(|parent| parent.clients))
            .min();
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
        let shown_prefix = parent.map(|_| &prefix[..]);
        let has_hidden_rows = source.may_hide_rows(shown_prefix, *depth);
        Ok(Self {
            has_hidden_rows,
            version: SnapshotVersion::new(revealed.clients, &totals),
            absence: context.classify_absence(is_collected, has_hidden_rows),
            constancy: None,
            population_rows,
            depends_on_other_metrics,
            parent: parent.map(|counts| parent_context.compute_figures(counts)),
            parent_absence: parent_context.classify_absence(
                is_collected,
                source.may_hide_rows(shown_prefix, prefix.len()),
            ),
            metric_reports: metric_reports.filter(|_| prefix.is_empty() && filters.is_empty()),
            selection: selection.clone(),
            scan_start,
            summary,
            ranking,
            context,
        })
    }

    /// Returns the context without what a token of `scope` may not learn.
    pub fn get_context(&self, scope: &TokenScope) -> FigureContext {
        let mut context = self.context.clone();
        if self.depends_on_other_metrics && scope.check_all_metrics().is_err() {
            context.remove_parent_bound();
        }
        context
    }

    /// Returns the bounds of the clients of all selected reports, sealed ones included.
    pub fn bound_clients(&self, context: &FigureContext) -> ClientBounds {
        let max = context.get_max_report_count().and(context.max_clients);
        let mut min = match context.has_overlapping_rows {
            true => self
                .population_rows
                .min_clients
                .max(self.ranking.total.min_clients),
            false => self.population_rows.counts.clients,
        };
        if let Some(parent) = self.parent.filter(|_| self.selection.filters.is_empty()) {
            min = parent.counts.clients;
        }
        ClientBounds {
            min: min.min(max.unwrap_or(min)),
            max,
        }
    }

    pub fn describe_matching(&self, context: &FigureContext) -> Matching {
        let range = context.get_report_count_range();
        Matching {
            clients: self.bound_clients(context),
            reports: ClientBounds {
                min: range
                    .as_ref()
                    .map_or(self.population_rows.counts.reports, |range| *range.start()),
                max: range.map(|range| *range.end()),
            },
        }
    }

    /// Returns the figures of `value`, if it is published.
    pub fn find_figures(&self, context: &FigureContext, value: &str) -> Option<Figures> {
        Some(context.compute_sum_figures(self.ranking.find_sum(value)?))
    }

    pub fn selection(&self) -> &Selection {
        &self.selection
    }

    /// Returns the parent minus the ranking, unless either may lack reports.
    pub fn compute_sealed_remainder(&self) -> Option<Counts> {
        let parent = self.parent.filter(|_| self.selection.filters.is_empty());
        let parent = self.context.get_max_report_count().and(parent)?.counts;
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
