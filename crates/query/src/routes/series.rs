//! The `series` route: a list of values as Prometheus series. The scrape's parameters select the
//! rows and limit their number, and its token has the same scope as on any other route.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use asterism_http::{Problem, Response, build_metrics_response, register_metric};
use axum::extract::State;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::ServiceState;
use super::parameters::{Parameters, build_bad_request, validate_prefix, validate_value};
use super::selection::{take_group_depth, take_selection};
use super::values::take_max_age;
use crate::TokenScope;
use crate::documents::{ClientBounds, Interval};
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::histogram::describe_numbers;
use crate::ranking::{Freshness, Selection, Snapshot};
use crate::source::MetricSource;

const DEFAULT_VALUE_COUNT: usize = 10;
const MAX_VALUE_COUNT: usize = 100;
const DEFAULT_GROUP_COUNT: usize = 5;
const MAX_GROUP_COUNT: usize = 20;

type Labels = Vec<(&'static str, String)>;

pub async fn get_series(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    mut parameters: Parameters,
) -> Result<Response, Problem> {
    let attribute = parameters.take_value("attribute")?;
    let selection = take_selection(&mut parameters, source.metric(), attribute)?;
    let group_depth = take_group_depth(&mut parameters, source.metric(), &selection)?;
    let values = parameters.take_list("value");
    let limit = parameters
        .take_integer("limit", 1..=MAX_VALUE_COUNT)?
        .unwrap_or(DEFAULT_VALUE_COUNT);
    let group_limit = parameters
        .take_integer("group_limit", 1..=MAX_GROUP_COUNT)?
        .unwrap_or(DEFAULT_GROUP_COUNT);
    let freshness = Freshness {
        max_age: take_max_age(&mut parameters)?,
        version: None,
    };
    parameters.refuse_remaining()?;
    if values.len() > MAX_VALUE_COUNT {
        return Err(build_bad_request(format!(
            "parameter value has {} values, expected at most {MAX_VALUE_COUNT}",
            values.len()
        )));
    }
    validate_prefix(&services, &source, &scope, &selection.prefix).await?;
    let attribute = &source.metric().attributes()[selection.depth - 1];
    (values.iter()).try_for_each(|value| validate_value("value", attribute, value))?;
    let labels = vec![
        ("metric", source.metric().name().to_owned()),
        ("attribute", attribute.name.clone()),
    ];
    let mut groups = vec![(labels.clone(), selection.clone())];
    if let Some(depth) = group_depth {
        let by = &source.metric().attributes()[depth - 1].name;
        let listing = Selection {
            depth,
            ..selection.clone()
        };
        let snapshot = (services.rankings.get_snapshot(&source, &listing, freshness)).await?;
        groups = Vec::from_iter(
            list_top_values(snapshot, group_limit)
                .await?
                .into_iter()
                .map(|group| {
                    let labels = [
                        &labels[..],
                        &[("by", by.clone()), ("group", escape_label(&group))],
                    ]
                    .concat();
                    (labels, selection.add_filter(depth, &group))
                }),
        );
    }
    let mut series = Series::default();
    let summary = source.epoch.summary;
    if let Some(measured) = summary.measured {
        let start_s = measured.start_ms / 1000;
        series.set_gauge(MEASURED_START, labels.clone(), start_s as f64);
    }
    let finality = [("counts", summary.finality().to_string())];
    series.set_gauge(FINALITY, [&labels[..], &finality].concat(), 1.0);
    series.set_gauge(EPOCH, labels, summary.epoch.number().into());
    let (group_labels, selections): (Vec<_>, Vec<_>) = groups.into_iter().unzip();
    let snapshots = (services
        .rankings
        .get_snapshots(&source, selections, freshness))
    .await?;
    for (snapshot, labels) in snapshots.into_iter().zip(group_labels) {
        let values = match values.is_empty() {
            true => list_top_values(snapshot.clone(), limit).await?,
            false => values.clone(),
        };
        let context = snapshot.get_context(&scope);
        values
            .iter()
            .for_each(|value| series.add_value(&labels, &snapshot, &context, value));
        series.add_statistics(&labels, &source, &snapshot, &context);
    }
    Ok(build_metrics_response(&series.into_registry()))
}

async fn list_top_values(snapshot: Arc<Snapshot>, limit: usize) -> Result<Vec<String>, QueryError> {
    let page =
        tokio::task::spawn_blocking(move || snapshot.ranking.select_page(None, None, 0, limit));
    Ok(page
        .await??
        .values
        .into_iter()
        .map(|(value, _)| value)
        .collect())
}

/// `prometheus_client` writes a label's value unchanged, and clients choose the values.
fn escape_label(value: &str) -> String {
    value
        .replace('\\', r"\\")
        .replace('"', r#"\""#)
        .replace('\n', r"\n")
}

/// A gauge's name and description.
type Definition = (&'static str, &'static str);

const EPOCH: Definition = ("epoch", "The epoch of the other series");
const FINALITY: Definition = (
    "finality",
    "1, with the label counts: provisional, final, unconfirmed or incomplete",
);
const MEASURED_START: Definition = (
    "measured_start_seconds",
    "The Unix time at which the period of an aggregate started",
);
const CLIENTS: Definition = ("clients", "Bounds of a value's distinct clients");
const ESTIMATE: Definition = (
    "estimated_clients",
    "The estimated clients of a private metric's published rows",
);
const STANDARD_ERROR: Definition = ("standard_error", "The standard error of estimated_clients");
const IS_LOWER_BOUND: Definition = (
    "is_lower_bound",
    "1 if estimated_clients may lack sealed or lost reports",
);
const SHARE: Definition = (
    "share_ratio",
    "Bounds of a value's share of the selected reports",
);
const MEAN: Definition = ("mean", "Bounds of the mean of a numeric attribute");
const QUANTILE: Definition = (
    "percentile",
    "Bounds of a percentile of a numeric attribute",
);

#[derive(Default)]
struct Series(BTreeMap<Definition, Vec<(Labels, f64)>>);

impl Series {
    fn add_value(
        &mut self,
        labels: &Labels,
        snapshot: &Snapshot,
        context: &FigureContext,
        value: &str,
    ) {
        let labels = [&labels[..], &[("value", escape_label(value))]].concat();
        let figures = snapshot.find_figures(context, value);
        if let Some(estimate) = figures.and_then(|figures| figures.estimate) {
            self.set_gauge(ESTIMATE, labels.clone(), estimate.estimated_clients as f64);
            self.set_gauge(
                STANDARD_ERROR,
                labels.clone(),
                estimate.standard_error as f64,
            );
            self.set_gauge(
                IS_LOWER_BOUND,
                labels.clone(),
                context.is_lower_bound.into(),
            );
        } else if let Some(ClientBounds { min, max }) =
            figures.map(|figures| figures.get_client_bounds())
        {
            self.set_bounds(
                CLIENTS,
                &labels,
                [Some(min as f64), max.map(|max| max as f64)],
            );
        }
        if let Some(Interval { min, max }) =
            figures.map_or(context.compute_unpublished_share(), |figures| figures.share)
        {
            self.set_bounds(SHARE, &labels, [Some(min), Some(max)]);
        }
    }

    fn add_statistics(
        &mut self,
        labels: &Labels,
        source: &MetricSource,
        snapshot: &Snapshot,
        context: &FigureContext,
    ) {
        let Some((histogram, _)) = describe_numbers(source, snapshot, context) else {
            return;
        };
        if let Some(Interval { min, max }) = histogram.statistics.mean {
            self.set_bounds(MEAN, labels, [Some(min), Some(max)]);
        }
        for quantile in histogram.statistics.quantiles {
            let labels = [&labels[..], &[("percent", quantile.percent.to_string())]].concat();
            let bounds =
                [quantile.at_least, quantile.below].map(|bound| bound.map(|bound| bound as f64));
            self.set_bounds(QUANTILE, &labels, bounds);
        }
    }

    /// An unknown bound has no series.
    fn set_bounds(&mut self, definition: Definition, labels: &Labels, bounds: [Option<f64>; 2]) {
        for (name, bound) in ["min", "max"].into_iter().zip(bounds) {
            if let Some(bound) = bound {
                self.set_gauge(
                    definition,
                    [&labels[..], &[("bound", name.to_owned())]].concat(),
                    bound,
                );
            }
        }
    }

    fn set_gauge(&mut self, definition: Definition, labels: Labels, number: f64) {
        self.0.entry(definition).or_default().push((labels, number));
    }

    fn into_registry(self) -> Registry {
        let mut registry = Registry::with_prefix("asterism_result");
        for ((name, help), samples) in self.0 {
            let family: Family<Labels, Gauge<f64, AtomicU64>> =
                register_metric(&mut registry, name, help);
            for (labels, number) in samples {
                family.get_or_create(&labels).set(number);
            }
        }
        registry
    }
}
