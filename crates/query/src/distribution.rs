//! Bounds of a mean, and confidence intervals for the difference of two. A share is the mean of a
//! number that is 0 or 1. See `journal/comparison-intervals.md`.

use std::ops::RangeInclusive;

use crate::documents::{Interval, Outcome};
use crate::figures::Z_SCORE;

/// What the published rows show about one number per report.
pub struct Distribution {
    /// The bounds of the number in a published row, and the row's reports.
    pub rows: Vec<(Interval, u64)>,
    /// The bounds of the number in a report of no published row.
    pub remainder: Interval,
    /// The bounds of the number in any report.
    pub range: Interval,
    /// The bounds of the number of reports. Neither is below the reports of `rows`, and the upper one
    /// is positive.
    pub report_counts: RangeInclusive<u64>,
}

impl Distribution {
    /// Returns bounds that hold wherever each number is in its row, and whatever is sealed.
    pub fn bound_mean(&self) -> Interval {
        Interval {
            min: -self.maximize_mean(|bounds| -bounds.min),
            max: self.maximize_mean(|bounds| bounds.max),
        }
    }

    /// Returns the largest possible mean of a quantity, given its maximum within each row.
    fn maximize_mean(&self, get_maximum: impl Fn(Interval) -> f64) -> f64 {
        let published_count: u64 = self.rows.iter().map(|(_, count)| count).sum();
        let sums = (self.rows.iter()).map(|&(bounds, count)| get_maximum(bounds) * count as f64);
        let published_sum: f64 = sums.sum();
        // The mean is monotonic in the size of the remainder, so one of its extremes has the maximum.
        let means = [
            *self.report_counts.start().max(&1),
            *self.report_counts.end(),
        ]
        .map(|count| {
            let remainder_count = count.saturating_sub(published_count) as f64;
            (published_sum + remainder_count * get_maximum(self.remainder)) / count as f64
        });
        means[0].max(means[1])
    }
}

/// A mean of a random sample of clients.
#[derive(Clone, Copy)]
pub struct SampleMean {
    bounds: Interval,
    /// An upper bound of the squared standard error.
    variance: f64,
    /// Whether the true mean may be negative, given the range of the numbers and the sampling error.
    may_be_negative: bool,
}

impl SampleMean {
    /// `client_count` is a lower bound of the sample's clients.
    pub fn from_distribution(distribution: &Distribution, client_count: u64) -> Self {
        let bounds = distribution.bound_mean();
        // The mean square around any point is at least the variance.
        let center = bounds.min.midpoint(bounds.max);
        let variance =
            distribution.maximize_mean(|row| (row.max - center).max(center - row.min).powi(2));
        Self::new(bounds, variance, distribution.range, client_count)
    }

    pub fn from_share(bounds: Interval, client_count: u64) -> Self {
        let share = 0.5f64.clamp(bounds.min, bounds.max);
        let range = Interval { min: 0.0, max: 1.0 };
        Self::new(bounds, share * (1.0 - share), range, client_count)
    }

    /// A sample can lack a rare extreme, so the variance allows for one more client at each end of
    /// `range`, as the interval of Agresti and Caffo does for proportions.
    fn new(bounds: Interval, variance: f64, range: Interval, client_count: u64) -> Self {
        let client_count = client_count.max(1) as f64;
        let extremes = (bounds.max - range.min).powi(2) + (range.max - bounds.min).powi(2);
        let variance = (variance + extremes / client_count) / client_count;
        Self {
            bounds,
            variance,
            may_be_negative: range.min < 0.0 && bounds.min < Z_SCORE * variance.sqrt(),
        }
    }
}

/// Widens the extreme differences that the bounds permit by the sampling error.
pub fn compare_means(
    value: Option<String>,
    baseline: SampleMean,
    treatment: SampleMean,
) -> Outcome {
    let margin = Z_SCORE * (baseline.variance + treatment.variance).sqrt();
    // Fieller's interval: the ratios at which `numerator - ratio * denominator` is at its margin.
    let solve_ratio = |numerator: f64, denominator: f64, sign: f64| {
        let divisor = denominator.powi(2) - Z_SCORE.powi(2) * baseline.variance;
        let root = (numerator.powi(2) * baseline.variance + divisor * treatment.variance).sqrt();
        (numerator * denominator + sign * Z_SCORE * root) / divisor
    };
    let (old, new) = (baseline.bounds, treatment.bounds);
    let has_ratio = old.min > Z_SCORE * baseline.variance.sqrt() && !treatment.may_be_negative;
    Outcome {
        value,
        baseline: old,
        treatment: new,
        difference: Interval {
            min: new.min - old.max - margin,
            max: new.max - old.min + margin,
        },
        relative_difference: has_ratio.then(|| Interval {
            // The treatment's true mean is not negative, so neither is the ratio.
            min: solve_ratio(new.min, old.max, -1.0).max(0.0) - 1.0,
            max: solve_ratio(new.max, old.min, 1.0) - 1.0,
        }),
    }
}
