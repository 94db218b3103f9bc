//! The rows that are hidden in a metric: its own, and those of its other versions.
//!
//! A trend joins the versions, so a row that stayed visible in one would stay visible in all. Versions
//! may order their attributes differently, so a row is matched by the names of its attributes.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use asterism_cluster_api::ClusterView;
use asterism_protocol::Metric;

/// The values of the leading attributes of hidden rows. `None` matches any value, and is never last.
pub type RowPattern = Vec<Option<String>>;

/// Returns the patterns of the rows that no scan of `metric` shows.
pub(crate) fn list_hidden_patterns(view: &ClusterView, metric: &Metric) -> BTreeSet<RowPattern> {
    let mut patterns = BTreeSet::new();
    if (view.metric_records.values()).all(|record| record.hidden_rows.is_empty()) {
        return patterns;
    }
    for version in list_versions_in_view(view, metric) {
        let rows = view.metric_records.get(&version.id()).into_iter();
        let rows = rows.flat_map(|record| &record.hidden_rows);
        patterns.extend(rows.filter_map(|row| convert_row(row, version, metric)));
    }
    patterns
}

/// Returns the names of the metrics that may have patterns. A loop over all metrics must skip the others,
/// because [`list_hidden_patterns`] reads every metric too.
pub(crate) fn list_affected_names(view: &ClusterView) -> BTreeSet<&str> {
    let mut names = BTreeSet::new();
    for metric in &view.metrics {
        let record = view.metric_records.get(&metric.id());
        if record.is_some_and(|own| !own.hidden_rows.is_empty()) && !names.contains(metric.name()) {
            names.extend(
                list_versions_in_view(view, metric)
                    .into_iter()
                    .map(Metric::name),
            );
        }
    }
    names
}

fn list_versions_in_view<'a>(view: &'a ClusterView, metric: &'a Metric) -> Vec<&'a Metric> {
    list_all_versions(&view.metrics, metric, |own| {
        (view.metric_records.get(&own.id())?.annotations.supersedes).as_deref()
    })
}

/// Returns a number that changes with the result of [`list_hidden_patterns`] for any metric.
pub(crate) fn hash_hidden_rows(view: &ClusterView) -> u64 {
    let mut hasher = DefaultHasher::new();
    if (view.metric_records.values()).any(|record| !record.hidden_rows.is_empty()) {
        for (id, record) in view.metric_records.iter() {
            (id, &record.hidden_rows, &record.annotations.supersedes).hash(&mut hasher);
        }
    }
    hasher.finish()
}

/// Returns `metric`, then each of `metrics` that `supersedes` connects with it in either direction.
pub fn list_all_versions<'a>(
    metrics: &'a [Metric],
    metric: &'a Metric,
    get_predecessor: impl Fn(&Metric) -> Option<&'a str>,
) -> Vec<&'a Metric> {
    let mut versions = vec![metric];
    let mut index = 0;
    while let Some(&version) = versions.get(index) {
        let predecessor = get_predecessor(version);
        for other in metrics {
            let is_adjacent =
                predecessor == Some(other.name()) || get_predecessor(other) == Some(version.name());
            if is_adjacent && versions.iter().all(|known| known.name() != other.name()) {
                versions.push(other);
            }
        }
        index += 1;
    }
    versions
}

/// Returns the pattern of the rows of `to` that have the `values` of a row of `from`, or `None` if `to`
/// lacks one of the row's attributes.
pub fn convert_row(values: &[String], from: &Metric, to: &Metric) -> Option<RowPattern> {
    let mut pattern = RowPattern::new();
    for (attribute, value) in from.attributes().iter().zip(values) {
        let index = (to.attributes().iter()).position(|other| other.name == attribute.name)?;
        pattern.resize(pattern.len().max(index + 1), None);
        pattern[index] = Some(value.clone());
    }
    Some(pattern)
}

/// Returns whether `pattern` and `prefix` agree at each depth that both have.
pub fn matches_prefix(pattern: &RowPattern, prefix: &[String]) -> bool {
    let mut pairs = pattern.iter().zip(prefix);
    pairs.all(|(hidden, value)| hidden.as_ref().is_none_or(|own| own == value))
}
