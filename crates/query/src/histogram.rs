//! The buckets of a numeric attribute in order, and the bounds of its quantiles and its mean.

use std::ops::RangeInclusive;

use asterism_protocol::Boundaries;

use crate::distribution::Distribution;
use crate::documents::{Bucket, Figures, Histogram, Interval, Quantile, Statistics};
use crate::figures::FigureContext;
use crate::ranking::Snapshot;
use crate::source::MetricSource;

const QUANTILE_PERCENTS: [u8; 6] = [25, 50, 75, 90, 95, 99];

/// Returns `None` unless the listed attribute is numeric. The distribution is `None` like the mean.
pub fn describe_numbers(
    source: &MetricSource,
    snapshot: &Snapshot,
    context: &FigureContext,
) -> Option<(Histogram, Option<Distribution>)> {
    let attribute = &source.metric().attributes()[snapshot.selection().depth - 1];
    let integer_names = &source.get_record().annotations.integer_attributes;
    Some(build_histogram(
        &attribute.compute_boundaries()?,
        integer_names.contains(&attribute.name),
        |label| snapshot.find_figures(context, label),
        context.get_report_count_range(),
        context.has_final_counts(),
    ))
}

/// `find_figures` returns the figures of a published label. `report_counts` bounds the reports
/// with the prefix. With `has_final_counts`, none of the remainder belongs to a published bucket.
fn build_histogram(
    boundaries: &Boundaries,
    is_integer: bool,
    find_figures: impl Fn(&str) -> Option<Figures>,
    report_counts: Option<RangeInclusive<u64>>,
    has_final_counts: bool,
) -> (Histogram, Option<Distribution>) {
    let buckets = Vec::from_iter((0..boundaries.bucket_count()).map(|index| {
        let value = boundaries.format_label(index);
        let figures = find_figures(&value);
        Bucket { value, figures }
    }));
    let get_reports = |bucket: &Bucket| bucket.figures.map_or(0, |figures| figures.counts.reports);
    let published_count: u64 = buckets.iter().map(get_reports).sum();
    // At the extremes, the whole remainder is in the lowest or the highest bucket that can hold it.
    let may_lack_reports = |bucket: &Bucket| bucket.figures.is_none() || !has_final_counts;
    let lowest_index = buckets.iter().position(may_lack_reports).unwrap_or(0);
    let highest_index = (buckets.iter().rposition(may_lack_reports)).unwrap_or(buckets.len() - 1);
    let find_bucket = |percent: u8, report_count: u64, remainder_index: usize| {
        let rank = (report_count * u64::from(percent)).div_ceil(100);
        let remainder_count = report_count.saturating_sub(published_count);
        let mut cumulative_count = 0;
        buckets.iter().enumerate().position(|(index, bucket)| {
            cumulative_count +=
                get_reports(bucket) + remainder_count * u64::from(index == remainder_index);
            cumulative_count >= rank
        })
    };
    let quantiles = QUANTILE_PERCENTS.into_iter().filter_map(|percent| {
        let counts = report_counts.as_ref().filter(|counts| *counts.end() > 0)?;
        // A growing remainder moves a quantile toward its own bucket, which may be either way.
        let find_buckets = |remainder_index| {
            [*counts.start().max(&1), *counts.end()]
                .map(|count| find_bucket(percent, count, remainder_index))
                .into_iter()
                .flatten()
        };
        Some(Quantile {
            percent,
            at_least: boundaries.get_range(find_buckets(lowest_index).min()?).0,
            below: boundaries.get_range(find_buckets(highest_index).max()?).1,
        })
    });
    let quantiles = quantiles.collect();
    // The two unbounded buckets count as their finite end, because no mean has a bound otherwise.
    let bound_bucket = |index| match boundaries.get_range(index) {
        (Some(start), Some(end)) => Interval {
            min: start as f64,
            max: (end - i64::from(is_integer)) as f64,
        },
        (start, end) => {
            let limit = start.or(end).unwrap_or_default() as f64;
            Interval {
                min: limit,
                max: limit,
            }
        }
    };
    let bound_buckets = |first, last| Interval {
        min: bound_bucket(first).min,
        max: bound_bucket(last).max,
    };
    let report_counts = report_counts.filter(|counts| *counts.end() > 0);
    let distribution = report_counts.map(|report_counts| Distribution {
        rows: Vec::from_iter(
            (0..)
                .map(bound_bucket)
                .take(buckets.len())
                .zip(buckets.iter().map(get_reports)),
        ),
        remainder: bound_buckets(lowest_index, highest_index),
        range: bound_buckets(0, buckets.len() - 1),
        report_counts,
    });
    let mean = distribution.as_ref().map(Distribution::bound_mean);
    let statistics = Statistics { quantiles, mean };
    (
        Histogram {
            buckets,
            statistics,
        },
        distribution,
    )
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use asterism_protocol::{Buckets, Scale};
    use rand::prelude::*;

    use super::{Figures, build_histogram};

    #[test]
    fn intervals_contain_true_quantiles_and_mean() {
        for seed in 0..1000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let scale = [Scale::Linear, Scale::Exponential][rng.random_range(0..2)];
            let buckets = Buckets {
                scale,
                min: 0,
                max: 100,
                step: rng.random_range(1..60),
            };
            let boundaries = buckets.compute_boundaries().unwrap();
            let find_bucket = |number: i64| boundaries.find_bucket(&number.to_string()).unwrap();
            let report_count: usize = rng.random_range(1..300);
            let mut numbers = Vec::from_iter((0..report_count).map(|_| rng.random_range(-9..120)));
            numbers.sort_unstable();
            let (published_rate, excess_count) =
                [(1.0, 0), (0.95, 0), (0.6, 9), (1.0, 500)][seed as usize % 4];
            let mut published = HashMap::<_, Figures>::new();
            for &number in numbers.iter().filter(|_| rng.random_bool(published_rate)) {
                published
                    .entry(boundaries.format_label(find_bucket(number)))
                    .or_default()
                    .counts
                    .reports += 1;
            }
            let threshold = rng.random_range(1..6);
            published.retain(|_, figures| figures.counts.reports >= threshold);
            let report_count_range = Some(
                (report_count as u64).saturating_sub(excess_count).max(
                    published
                        .values()
                        .map(|figures| figures.counts.reports)
                        .sum(),
                )..=report_count as u64 + excess_count,
            );
            let (histogram, _) = build_histogram(
                &boundaries,
                seed % 3 == 0,
                |label| published.get(label).copied(),
                report_count_range,
                published_rate == 1.0,
            );
            let sum: i64 = numbers.iter().map(|&number| number.clamp(0, 100)).sum();
            let mean = histogram.statistics.mean.unwrap();
            assert!(
                (mean.min..=mean.max).contains(&(sum as f64 / report_count as f64)),
                "seed={seed}"
            );
            assert_eq!(histogram.statistics.quantiles.len(), 6);
            for quantile in histogram.statistics.quantiles {
                let truth =
                    numbers[(report_count * usize::from(quantile.percent)).div_ceil(100) - 1];
                let (start, end) = (quantile.at_least, quantile.below);
                let range = start.unwrap_or(i64::MIN)..end.unwrap_or(i64::MAX);
                assert!(range.contains(&truth), "seed={seed}");
                if published_rate == 1.0 && threshold == 1 && excess_count == 0 {
                    assert_eq!(
                        (start, end),
                        boundaries.get_range(find_bucket(truth)),
                        "seed={seed}"
                    );
                }
            }
        }
    }
}
