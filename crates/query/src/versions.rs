//! Joins a metric's trend with those of the metrics that it supersedes.
//!
//! Each version is counted and thresholded by itself, so a join only combines published figures. A
//! client that is updated during an epoch may report both versions, so their clients do not add up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use asterism_protocol::{Attribute, Metric};

use crate::TokenScope;
use crate::documents::{Absence, ClientBounds, Figures, Interval, TrendFigures, TrendPoint};
use crate::ranking::Selection;
use crate::source::MetricSource;

/// One version of a metric, with a trend's selection in terms of its own attributes.
pub struct Version {
    pub metric_index: u32,
    pub metric: Metric,
    /// The reports that certainly match. A filter has only the values that both versions have.
    pub selection: Selection,
    /// The reports that may match, if a filter has another value. Any report may have that value, so
    /// this selection lacks the filter.
    pub wider_selection: Option<Selection>,
    /// For each of the trend's values, whether it means the same here as in the newest version.
    has_values: Vec<bool>,
}

/// The trend of one version in one epoch.
pub struct VersionPoint<'a> {
    pub version: &'a Version,
    pub point: TrendPoint,
    /// The bounds of the number of selected reports, of which the shares are fractions.
    pub report_counts: Option<RangeInclusive<u64>>,
}

/// Returns the metric of `source`, and then each earlier version that `scope` permits and that has the
/// attributes of `selection`.
pub fn list_versions(
    source: &MetricSource,
    scope: &TokenScope,
    selection: &Selection,
    values: &[String],
) -> Vec<Version> {
    let newest = source.metric();
    let find_predecessor = |successor: &MetricSource| {
        let name = successor.get_record().annotations.supersedes.as_ref()?;
        let predecessor = source.epoch.select_metric(name).ok()?;
        // The order also ends a cycle, which a recovery could create by renumbering the metrics.
        (predecessor.metric_index < successor.metric_index).then_some(predecessor)
    };
    let predecessors = std::iter::successors(find_predecessor(source), find_predecessor);
    let earlier_versions = predecessors
        .filter(|predecessor| scope.check_metric(predecessor.metric().name()).is_ok())
        .filter_map(|predecessor| {
            let metric = predecessor.metric().clone();
            let (own_selection, wider_selection) = convert_selection(selection, newest, &metric)?;
            let attributes = [
                &newest.attributes()[selection.depth - 1],
                &metric.attributes()[own_selection.depth - 1],
            ];
            Some(Version {
                metric_index: predecessor.metric_index,
                has_values: (values
                    .iter()
                    .map(|value| is_common_value(attributes, value)))
                .collect(),
                selection: own_selection,
                wider_selection,
                metric,
            })
        });
    let own_version = Version {
        metric_index: source.metric_index,
        metric: newest.clone(),
        selection: selection.clone(),
        wider_selection: None,
        has_values: vec![true; values.len()],
    };
    [own_version].into_iter().chain(earlier_versions).collect()
}

/// Returns [`Version::selection`] and [`Version::wider_selection`]. Attributes are matched by name, so
/// their order may differ.
fn convert_selection(
    selection: &Selection,
    from: &Metric,
    to: &Metric,
) -> Option<(Selection, Option<Selection>)> {
    let convert_depth = |depth: usize| {
        let attribute = &from.attributes()[depth - 1];
        let index = (to.attributes().iter()).position(|other| other.name == attribute.name)?;
        has_same_buckets([attribute, &to.attributes()[index]]).then_some(index + 1)
    };
    let mut certain = Selection {
        prefix: Vec::new(),
        depth: convert_depth(selection.depth)?,
        filters: BTreeMap::new(),
    };
    let mut wider = certain.clone();
    let prefix_filters = (1..).zip(selection.prefix.iter().map(|value| [value.clone()].into()));
    for (depth, mut values) in prefix_filters.chain(selection.filters.clone()) {
        let own_depth = convert_depth(depth)?;
        let attributes = [
            &from.attributes()[depth - 1],
            &to.attributes()[own_depth - 1],
        ];
        let value_count = values.len();
        values.retain(|value| is_common_value(attributes, value));
        if values.len() == value_count {
            wider.filters.insert(own_depth, values.clone());
        }
        certain.filters.insert(own_depth, values);
    }
    certain.extend_prefix();
    wider.extend_prefix();
    let wider = (wider != certain).then_some(wider);
    Some((certain, wider))
}

/// Returns true also if neither attribute is numeric.
fn has_same_buckets(attributes: [&Attribute; 2]) -> bool {
    let [first, second] = attributes.map(|each| each.is_numeric().then(|| each.list_labels()));
    first == second
}

/// Returns whether `value` means the same in both attributes. A fallback stands for all unlisted values,
/// so it is common only if both list the same others.
pub fn is_common_value(attributes: [&Attribute; 2], value: &str) -> bool {
    let [first, second] = attributes.map(|attribute| {
        let labels = attribute.values.as_deref();
        let can_report = labels.map_or(value.len() <= attribute.max_bytes.into(), |labels| {
            labels.iter().any(|label| label == value)
        });
        let fallback_labels = labels.filter(|_| attribute.fallback.as_deref() == Some(value));
        can_report.then(|| fallback_labels.map(BTreeSet::from_iter))
    });
    first.is_some() && first == second
}

/// Takes one epoch of each version, starting with the newest.
pub fn join_points(mut parts: Vec<VersionPoint<'_>>) -> TrendPoint {
    let has_reports = |part: &VersionPoint<'_>| {
        part.point.absence != Absence::NotCollected && part.report_counts != Some(0..=0)
    };
    let own_point = parts[0].point.clone();
    // `Absence::BelowThreshold` refers to the threshold of the newest version.
    let threshold = parts[0].version.metric.threshold();
    for part in &mut parts {
        if part.point.absence == Absence::BelowThreshold
            && part.version.metric.threshold() > threshold
        {
            part.point.absence = Absence::Unknown;
        }
    }
    let is_collected = |part: &&VersionPoint<'_>| part.point.absence != Absence::NotCollected;
    if !parts.iter().any(has_reports) {
        return (parts.iter().find(is_collected)).map_or(own_point, |part| part.point.clone());
    }
    parts.retain(has_reports);
    if let [part] = &parts[..]
        && !part.version.has_values.contains(&false)
    {
        return part.point.clone();
    }
    let counts = Vec::from_iter((0..own_point.counts.len()).map(|index| {
        Some(TrendFigures {
            figures: join_figures(&parts, index)?,
            change: Interval::default(),
        })
    }));
    let has_all_values = (parts.iter()).all(|part| !part.version.has_values.contains(&false));
    TrendPoint {
        is_lower_bound: (counts.iter().flatten()).any(|entry| entry.figures.is_lower_bound),
        counts,
        absence: Absence::Unknown,
        unpublished_share: join_shares(&parts, |part| part.point.unpublished_share)
            .filter(|_| has_all_values),
        statistics: None,
        ..own_point
    }
}

/// Returns `None` if no version has published the value at `index`.
fn join_figures(parts: &[VersionPoint<'_>], index: usize) -> Option<Figures> {
    let find_figures = |part: &VersionPoint<'_>| {
        let entry = part.point.counts[index].filter(|_| part.version.has_values[index]);
        entry.map(|entry| entry.figures)
    };
    parts.iter().find_map(find_figures)?;
    let mut joined = Figures::default();
    let mut clients = ClientBounds {
        min: 0,
        max: Some(0),
    };
    for part in parts {
        let figures = find_figures(part);
        let bounds = figures.map_or_else(
            || part.bound_unpublished_clients(index),
            |figures| figures.get_client_bounds(),
        );
        clients.min = clients.min.max(bounds.min);
        clients.max = clients
            .max
            .zip(bounds.max)
            .map(|(left, right)| left + right);
        joined.counts += figures.unwrap_or_default().counts;
        joined.is_lower_bound |= figures.is_none_or(|figures| figures.is_lower_bound);
    }
    joined.distinct_clients = Some(clients);
    joined.share = join_shares(parts, |part| match find_figures(part) {
        Some(figures) => figures.share,
        None if part.version.has_values[index] => part.point.unpublished_share,
        None => Some(Interval { min: 0.0, max: 1.0 }),
    });
    Some(joined)
}

impl Version {
    /// The listed attribute.
    pub fn attribute(&self) -> &Attribute {
        &self.metric.attributes()[self.selection.depth - 1]
    }
}

impl VersionPoint<'_> {
    fn bound_unpublished_clients(&self, index: usize) -> ClientBounds {
        let is_below_threshold =
            self.version.has_values[index] && self.point.absence == Absence::BelowThreshold;
        let limits = [
            is_below_threshold.then(|| u64::from(self.version.metric.threshold()) - 1),
            self.report_counts.as_ref().map(|counts| *counts.end()),
        ];
        ClientBounds {
            min: 0,
            max: limits.into_iter().flatten().min(),
        }
    }
}

/// The joined share is the mean of the versions' shares, weighted by their reports. If a weight is not
/// exact, it still lies between the extremes.
fn join_shares(
    parts: &[VersionPoint<'_>],
    get_share: impl Fn(&VersionPoint<'_>) -> Option<Interval>,
) -> Option<Interval> {
    let shares = parts.iter().map(get_share).collect::<Option<Vec<_>>>()?;
    let get_weight = |part: &VersionPoint<'_>| {
        let counts = part.report_counts.as_ref()?;
        (counts.start() == counts.end()).then(|| *counts.start() as f64)
    };
    let Some(weights) = parts.iter().map(get_weight).collect::<Option<Vec<_>>>() else {
        return shares.into_iter().reduce(Interval::join);
    };
    let compute_mean = |get_bound: fn(&Interval) -> f64| {
        let terms = (shares.iter().zip(&weights)).map(|(share, weight)| get_bound(share) * weight);
        terms.sum::<f64>() / weights.iter().sum::<f64>()
    };
    Some(Interval {
        min: compute_mean(|share| share.min),
        max: compute_mean(|share| share.max),
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_version() -> Version {
        Version {
            metric_index: 0,
            metric: Metric::new("m", 50, vec![Attribute::new("a", 9)]).unwrap(),
            selection: Selection {
                prefix: Vec::new(),
                depth: 1,
                filters: Default::default(),
            },
            wider_selection: None,
            has_values: vec![true],
        }
    }

    /// Each client has one report, and 40 reports are sealed.
    fn create_part(
        version: &Version,
        client_count: Option<u64>,
        report_count: u64,
    ) -> VersionPoint<'_> {
        let create_share = |min: u64, max: u64| json!({ "min": min as f64 / report_count as f64, "max": max as f64 / report_count as f64 });
        let figures = client_count.map(|count| json!({ "clients": count, "reports": count, "share": create_share(count, count) }));
        let point = json!({
            "epoch": 0, "state": "closed", "is_incomplete": false, "start_ms": 0, "end_ms": 0,
            "close_ms": 0, "counts": [figures], "absence": "below_threshold",
            "unpublished_share": create_share(0, 40),
        });
        VersionPoint {
            version,
            point: serde_json::from_value(point).unwrap(),
            report_counts: Some(report_count..=report_count),
        }
    }

    #[test]
    fn joined_bounds_allow_for_common_clients_and_a_count_below_the_threshold() {
        let version = create_version();
        for (old_count, max_clients, share, is_lower_bound) in [
            (Some(64), 192, [0.1875; 2], false),
            (None, 128 + 49, [0.125, 168.0 / 1024.0], true),
        ] {
            let parts = vec![
                create_part(&version, Some(128), 768),
                create_part(&version, old_count, 256),
            ];
            let figures = join_points(parts).counts[0].unwrap().figures;
            let expected = ClientBounds {
                min: 128,
                max: Some(max_clients),
            };
            assert_eq!(figures.distinct_clients, Some(expected));
            assert_eq!(
                figures.share.map(|share| [share.min, share.max]),
                Some(share)
            );
            assert_eq!(figures.is_lower_bound, is_lower_bound);
        }
    }

    #[test]
    fn share_with_an_unknown_weight_spans_those_of_the_versions() {
        let version = create_version();
        let mut parts = vec![
            create_part(&version, Some(128), 1024),
            create_part(&version, Some(64), 256),
        ];
        parts[1].report_counts = Some(256..=300);
        let share = join_points(parts).counts[0].unwrap().figures.share;
        assert_eq!(
            share,
            Some(Interval {
                min: 0.125,
                max: 0.25
            })
        );
    }
}
