//! Derives estimates, bounds, shares and changes from counts. Every route and export takes them
//! from here, and the commands and the dashboard only format them.
//! `docs/analysis.md` defines each figure.

use std::ops::RangeInclusive;

use asterism_cluster_api::EpochState;
use asterism_protocol::{Estimate, Mode, SAMPLING_RATE};

use crate::documents::{Absence, ClientBounds, Counts, Figures, Interval};
use crate::ranking::RowSum;
use crate::source::MetricSource;

/// The normal quantile of a two-sided 95% interval.
pub const Z_SCORE: f64 = 1.96;
const TAIL_PROBABILITY: f64 = 0.025;
/// The threshold has no effect on a sample that is this many standard deviations above it.
const MAX_TRUNCATION_Z_SCORE: u64 = 6;

/// What the values at one depth under one prefix have in common.
#[derive(Clone)]
pub struct FigureContext {
    is_sampled: bool,
    pub is_lower_bound: bool,
    /// Whether one client can count in several rows.
    pub has_overlapping_rows: bool,
    /// Whether the values are summed over other attributes, or filtered.
    pub is_summed: bool,
    /// An upper bound of the distinct clients of all selected reports.
    pub max_clients: Option<u64>,
    /// Whether each value is one stored row that has lost no report.
    has_exact_rows: bool,
    /// Until the close, a report that the parent has counted may be in transit to any child.
    is_closed: bool,
    /// The bounds of the number of reports with the prefix. The upper one may be infinite.
    parent_reports: Option<Interval>,
    /// The reports of all published values.
    revealed_reports: f64,
}

impl FigureContext {
    /// `is_summed` is true if the values are summed over attributes between the prefix and `depth`.
    /// `parent_reports` is `None` if the number of reports with the prefix is unknown.
    pub fn new(
        source: &MetricSource,
        depth: usize,
        is_summed: bool,
        parent_reports: Option<RangeInclusive<u64>>,
        revealed_reports: u64,
    ) -> Self {
        let (is_sampled, is_incomplete) = (source.is_private(), source.epoch.summary.is_incomplete);
        // A private metric's totals are secret, and the number of lost reports is unknown.
        let has_totals = !is_sampled && !is_incomplete;
        let parent_reports = parent_reports.filter(|_| has_totals);
        let is_covered =
            (parent_reports.as_ref()).is_some_and(|bounds| *bounds.end() <= revealed_reports);
        let is_rollup = is_sampled && depth < source.metric().attributes().len();
        let is_closed = source.epoch.summary.state == EpochState::Closed;
        Self {
            is_closed,
            is_sampled,
            has_overlapping_rows: source.metric().mode() == Mode::AllValues,
            is_summed,
            max_clients: None,
            is_lower_bound: is_incomplete || is_rollup || (is_summed && !is_covered),
            has_exact_rows: has_totals && !is_summed,
            parent_reports: parent_reports.map(|bounds| Interval {
                min: revealed_reports.max(*bounds.start()) as f64,
                max: revealed_reports.max(*bounds.end()) as f64,
            }),
            revealed_reports: revealed_reports as f64,
        }
    }

    /// Allows for any number of further reports with the prefix.
    pub fn remove_parent_bound(&mut self) {
        self.is_lower_bound |= self.is_summed;
        if let Some(parent) = &mut self.parent_reports {
            parent.max = f64::INFINITY;
        }
    }

    /// Allows for any of the reports of `wider`, which include those of this context.
    pub fn widen_bounds(&mut self, wider: &Self) {
        let min = (self.parent_reports).map_or(self.revealed_reports, |own| own.min);
        self.parent_reports = wider.parent_reports.map(|bounds| Interval {
            min,
            max: bounds.max.max(min),
        });
        self.is_lower_bound =
            (self.parent_reports).is_none_or(|own| own.max > self.revealed_reports);
        (self.is_summed, self.has_exact_rows) = (true, false);
        self.max_clients = wider.max_clients;
    }

    pub fn compute_figures(&self, counts: Counts) -> Figures {
        Figures {
            counts,
            estimate: (self.is_sampled).then(|| Estimate::from_sample(counts.clients)),
            distinct_clients: None,
            is_lower_bound: self.is_lower_bound,
            share: self.compute_share(counts.reports as f64, !self.has_final_counts()),
        }
    }

    /// Returns the figures of one value of a ranking.
    pub fn compute_sum_figures(&self, sum: RowSum) -> Figures {
        Figures {
            distinct_clients: (self.compute_client_bounds(sum)).filter(|_| self.is_summed),
            ..self.compute_figures(sum.counts)
        }
    }

    /// Returns whether the figures of each value have `distinct_clients`.
    pub fn has_client_bounds(&self) -> bool {
        self.has_overlapping_rows && self.is_summed
    }

    /// Returns `None` if the rows of `sum` have no client in common. At the upper extreme, the rows are
    /// disjoint and each sealed report adds a client.
    pub fn compute_client_bounds(&self, sum: RowSum) -> Option<ClientBounds> {
        let max = self.get_max_report_count().map(|report_count| {
            let max = sum.counts.clients + (report_count - self.revealed_reports as u64);
            max.min(self.max_clients.unwrap_or(u64::MAX))
        });
        // The minimum exceeds the maximum only if clients vary an attribute that is declared constant.
        let min = sum.min_clients.min(max.unwrap_or(u64::MAX));
        (self.has_overlapping_rows).then_some(ClientBounds { min, max })
    }

    /// Returns whether every report of the remainder has a value that is not published.
    pub fn has_final_counts(&self) -> bool {
        self.is_closed && !self.is_lower_bound
    }

    pub fn compute_unpublished_share(&self) -> Option<Interval> {
        self.compute_share(0.0, true)
    }

    /// Returns the upper bound of the number of reports with the prefix, if there is one.
    pub fn get_max_report_count(&self) -> Option<u64> {
        let max = self.parent_reports?.max;
        max.is_finite().then_some(max as u64)
    }

    /// Returns the bounds of the number of reports with the prefix, if it has an upper one.
    pub fn get_report_count_range(&self) -> Option<RangeInclusive<u64>> {
        Some(self.parent_reports?.min as u64..=self.get_max_report_count()?)
    }

    /// Returns the share of all published values together.
    pub fn compute_coverage(&self) -> Option<Interval> {
        self.compute_share(self.revealed_reports, false)
    }

    /// Returns what is known about a value that is not published.
    pub fn classify_absence(&self, is_collected: bool, may_be_hidden: bool) -> Absence {
        match (is_collected, self.has_exact_rows && !may_be_hidden) {
            (false, _) => Absence::NotCollected,
            (true, true) => Absence::BelowThreshold,
            (true, false) => Absence::Unknown,
        }
    }

    /// If `reports` is a lower bound, none or all of the parent's sealed reports may add to it.
    fn compute_share(&self, reports: f64, is_lower_bound: bool) -> Option<Interval> {
        let parent = self.parent_reports.filter(|parent| parent.max > 0.0)?;
        Some(Interval {
            min: reports / parent.max,
            max: match is_lower_bound {
                false => reports / parent.min.max(1.0),
                true if parent.max.is_infinite() => 1.0,
                true => (reports + parent.max - self.revealed_reports) / parent.max,
            },
        })
    }
}

/// Returns the relative change of the distinct clients, widened by the sampling error of estimates.
pub fn compute_change(old: Figures, new: Figures, threshold: u16) -> Interval<Option<f64>> {
    let [old_error, new_error] = [old, new].map(|figures| compute_log_error(figures, threshold));
    let min_factor = (-new_error.min.hypot(old_error.max)).exp();
    let max_factor = new_error.max.hypot(old_error.min).exp();
    let (old, new) = (old.get_client_bounds(), new.get_client_bounds());
    Interval {
        min: (old.max).map(|old_max| new.min as f64 / old_max as f64 * min_factor - 1.0),
        max: (new.max).map(|new_max| new_max as f64 / old.min as f64 * max_factor - 1.0),
    }
}

/// Returns the 95% interval of ln(true count / estimate), which is 0 without an estimate.
///
/// A sample is published only if it reaches `threshold`, so one near it may be an unusually large
/// sample of few clients. Its lower bound is therefore that of the truncated binomial distribution.
fn compute_log_error(figures: Figures, threshold: u16) -> Interval {
    let Some(estimate) = figures.estimate else {
        return Interval::default();
    };
    let (sample_count, threshold) = (figures.counts.clients, u64::from(threshold));
    let estimated_count = estimate.estimated_clients as f64;
    let max = Z_SCORE * estimate.standard_error as f64 / estimated_count;
    if sample_count > threshold + MAX_TRUNCATION_Z_SCORE * sample_count.isqrt() {
        return Interval { min: -max, max };
    }
    let (mut low, mut high) = (sample_count, estimate.estimated_clients);
    while low < high {
        let middle = low.midpoint(high);
        match compute_tail_probability(middle, sample_count, threshold) < TAIL_PROBABILITY {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    let min = (low as f64 / estimated_count).ln().min(-max);
    Interval { min, max }
}

/// Returns the probability that a sample of `client_count` clients has at least `sample_count`,
/// given that it has at least `threshold`.
fn compute_tail_probability(client_count: u64, sample_count: u64, threshold: u64) -> f64 {
    let (mut weight, mut tail_weight, mut total_weight) = (1.0, 0.0, 0.0);
    for count in threshold..=client_count {
        total_weight += weight;
        if count >= sample_count {
            tail_weight += weight;
        }
        weight *= (client_count - count) as f64 / (count + 1) as f64;
        weight *= SAMPLING_RATE / (1.0 - SAMPLING_RATE);
        if weight < total_weight * f64::EPSILON {
            break;
        }
    }
    tail_weight / total_weight
}
