//! Formats the figures that the operator API has computed.

use asterism_query::documents::{Absence, ClientBounds, Figures, Interval, Period, Quantile};

pub const SHARE_DEFINITION: &str = "Share is of the reports with the prefix and filters. Its interval allows for any content of the sealed ones.";

pub const ROW_SUM_DEFINITION: &str = "Clients are distinct. In the row sum, a client counts once for each summed row that it reported.";

pub const MEAN_DEFINITION: &str = "The mean counts a number outside of the buckets as their min or max. Its bounds hold whatever is sealed.";

pub fn name_count_columns(is_sampled: bool) -> [&'static str; 2] {
    match is_sampled {
        true => ["sampled clients", "estimate ± standard error"],
        false => ["clients", "reports"],
    }
}

/// A sampled client has one report, so its estimate replaces the reports. `is_lower_bound` is that
/// of the list, because a node of release 0.2 omits it from `figures`.
pub fn format_counts(figures: Figures, is_lower_bound: bool) -> [String; 2] {
    let second = match figures.estimate {
        Some(estimate) => format!(
            "{} ± {}",
            estimate.estimated_clients, estimate.standard_error
        ),
        None => figures.counts.reports.to_string(),
    };
    let bound_sign = if is_lower_bound { "≥" } else { "" };
    let clients = match figures.distinct_clients {
        None => format!("{bound_sign}{}", figures.counts.clients),
        Some(bounds) => format_bounds(bounds),
    };
    [clients, format!("{bound_sign}{second}")]
}

pub fn describe_measured_period(measured: Period) -> String {
    format!(
        "They are totals that clients measured in the period {}.",
        measured.period
    )
}

pub fn format_bounds(bounds: ClientBounds) -> String {
    match bounds {
        ClientBounds { min, max: None } => format!("≥{min}"),
        ClientBounds {
            min,
            max: Some(max),
        } if min < max => format!("{min} to {max}"),
        ClientBounds { min, .. } => min.to_string(),
    }
}

/// Rounds each bound outward, so that it stays true.
pub fn format_mean(mean: Option<Interval>) -> String {
    let Some(Interval { min, max }) = mean else {
        return "-".to_owned();
    };
    // Adding 0 removes the sign of a negative zero.
    match [(min * 1000.0).floor(), (max * 1000.0).ceil()].map(|bound| bound / 1000.0 + 0.0) {
        [min, max] if min == max => min.to_string(),
        [min, max] => format!("{min} to {max}"),
    }
}

/// Uses the notation of the bucket labels.
pub fn format_quantile(quantile: &Quantile) -> String {
    match (quantile.at_least, quantile.below) {
        (Some(start), Some(end)) => format!("[{start},{end})"),
        (Some(start), None) => format!(">={start}"),
        (None, Some(end)) => format!("<{end}"),
        (None, None) => "-".to_owned(),
    }
}

/// Returns an empty text unless `figures` is a sum in which a client can count several times.
pub fn format_row_sum(figures: Option<Figures>) -> String {
    let sum = figures.filter(|figures| figures.distinct_clients.is_some());
    sum.map_or_else(String::new, |sum| sum.counts.clients.to_string())
}

pub fn format_share(share: Option<Interval>) -> String {
    let (min, max) = share.map(|share| (share.min, share.max)).unzip();
    format_interval(Interval { min, max }, |percent| format!("{percent:.1}%"))
}

pub fn format_change(change: Interval<Option<f64>>) -> String {
    let format_percent = |percent| format!("{percent:+.1}%");
    match change.min {
        Some(exact) if change.min == change.max => format_percent(exact * 100.0),
        _ => format_interval(change, format_percent),
    }
}

pub fn describe_absence(absence: Absence) -> &'static str {
    match absence {
        Absence::NotCollected => "not collected",
        Absence::BelowThreshold | Absence::Unknown => "-",
    }
}

/// Rounds each bound outward, so that it stays true.
fn format_interval(interval: Interval<Option<f64>>, format_percent: fn(f64) -> String) -> String {
    let min = interval
        .min
        .map(|min| format_percent((min * 1000.0).floor() / 10.0));
    let max = interval
        .max
        .map(|max| format_percent((max * 1000.0).ceil() / 10.0));
    match (min, max) {
        (Some(min), Some(max)) if min == max => min,
        (Some(min), Some(max)) => format!("{min} to {max}"),
        (Some(min), None) => format!("≥{min}"),
        (None, Some(max)) => format!("≤{max}"),
        (None, None) => "-".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_over_rows_is_printed_as_bounds_of_the_distinct_clients() {
        for (max, expected) in [(None, "≥60"), (Some(60), "60"), (Some(130), "60 to 130")] {
            let mut figures = Figures::default();
            (figures.counts.clients, figures.counts.reports) = (120, 140);
            figures.distinct_clients = Some(ClientBounds { min: 60, max });
            assert_eq!(format_counts(figures, true), [expected, "≥140"]);
        }
    }

    #[test]
    fn printed_share_contains_the_exact_share() {
        let format_exact = |share: f64| {
            format_share(Some(Interval {
                min: share,
                max: share,
            }))
        };
        assert_eq!(format_exact(1.0 / 3.0), "33.3% to 33.4%");
        assert_eq!(format_exact(0.0004), "0.0% to 0.1%");
        for permille in 0..=1000 {
            let expected = format!("{}.{}%", permille / 10, permille % 10);
            assert_eq!(format_exact(f64::from(permille * 7) / 7000.0), expected);
        }
    }
}
