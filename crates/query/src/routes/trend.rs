//! The `trend` route.

use std::time::Duration;

use asterism_cluster_api::{EpochState, ReadError};
use asterism_http::Problem;
use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::parameters::{Parameters, build_bad_request, validate_prefix, validate_value};
use super::selection::take_selection;
use super::values::take_max_age;
use super::{ServiceState, Services};
use crate::TokenScope;
use crate::documents::{Absence, Finality, Trend, TrendFigures, TrendPoint};
use crate::error::QueryError;
use crate::figures::compute_change;
use crate::histogram::describe_numbers;
use crate::ranking::Freshness;
use crate::source::{EpochSource, MetricSource, fetch_confirmed_view, mark_stale};
use crate::versions::{Version, VersionPoint, join_points, list_versions};

const DEFAULT_TREND_EPOCH_COUNT: usize = 12;
const MAX_TREND_EPOCH_COUNT: usize = 104;
const MAX_TREND_VALUE_COUNT: usize = 10;
const CONCURRENT_TREND_EPOCH_COUNT: usize = 3;

pub async fn get_trend(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    mut parameters: Parameters,
) -> Result<Json<Trend>, Problem> {
    let attribute = parameters.take_value("attribute")?;
    let selection = take_selection(&mut parameters, source.metric(), attribute)?;
    let max_age = take_max_age(&mut parameters)?;
    let epoch_count = parameters
        .take_integer("epoch_count", 1..=MAX_TREND_EPOCH_COUNT)?
        .unwrap_or(DEFAULT_TREND_EPOCH_COUNT);
    let values = parameters.take_list("value");
    let allows_unavailable = parameters.take_value("allow_unavailable")?.unwrap_or(false);
    parameters.refuse_remaining()?;
    validate_prefix(&services, &source, &scope, &selection.prefix).await?;
    let attribute = &source.metric().attributes()[selection.depth - 1];
    // A numeric attribute has statistics, which need no value.
    let min_value_count = usize::from(!attribute.is_numeric());
    if !(min_value_count..=MAX_TREND_VALUE_COUNT).contains(&values.len()) {
        return Err(build_bad_request(format!(
            "parameter value has {} values, expected {min_value_count} to {MAX_TREND_VALUE_COUNT} for attribute {}",
            values.len(),
            attribute.name
        )));
    }
    let confirmed_view = match source.epoch.summary.finality() {
        Finality::Final => Some(source.epoch.view.clone()),
        Finality::Unconfirmed => None,
        _ => fetch_confirmed_view(&*services.cluster).await,
    };
    let is_stale = confirmed_view.is_none();
    let view = confirmed_view.as_ref().unwrap_or(&source.epoch.view);
    let versions = list_versions(&source, &scope, &selection, &values);
    let (services, scope, versions, names) = (&services, &scope, &versions, &values);
    let read_point = |epoch| async move {
        let mut epoch = EpochSource::open_in_view(&services.cluster, view.clone(), epoch)?;
        if is_stale {
            mark_stale(&mut epoch.summary);
        }
        let reads = (versions.iter())
            .map(|version| read_version_point(services, scope, &epoch, version, names, max_age));
        match try_join_all(reads).await.map(join_points) {
            Err(QueryError::Read(ReadError::Unavailable { .. })) if allows_unavailable => {
                Ok(TrendPoint {
                    summary: epoch.open_metric(versions[0].metric_index).epoch.summary,
                    is_unavailable: true,
                    counts: vec![None; names.len()],
                    is_lower_bound: false,
                    absence: Absence::Unknown,
                    unpublished_share: None,
                    statistics: None,
                })
            }
            result => result,
        }
    };
    let (mut reads, last_epoch) = (Vec::new(), source.epoch.summary.epoch);
    // An epoch can close before an earlier one.
    for (&epoch, _) in view
        .epochs
        .range(last_epoch.schedule_id().get_first_epoch()..=last_epoch)
        .rev()
        .filter(|(_, epoch_view)| scope.permits_state(epoch_view.state))
        .take(epoch_count)
    {
        reads.push(read_point(epoch));
    }
    reads.reverse();
    let mut points: Vec<_> = stream::iter(reads)
        .buffered(CONCURRENT_TREND_EPOCH_COUNT)
        .try_collect()
        .await?;
    for (index, value) in values.iter().enumerate() {
        // Modified clients can publish any text, and the dashboard selects the most frequent values.
        if points.iter().all(|point| point.counts[index].is_none()) {
            validate_value("value", attribute, value)?;
        }
    }
    add_changes(&mut points, source.metric().threshold());
    Ok(Json(Trend {
        joined_metrics: (versions[1..]
            .iter()
            .map(|version| version.metric.name().into()))
        .collect(),
        values,
        points,
        is_sampled: source.is_private(),
    }))
}

async fn read_version_point<'a>(
    services: &Services,
    scope: &TokenScope,
    epoch: &EpochSource,
    version: &'a Version,
    values: &[String],
    max_age: Duration,
) -> Result<VersionPoint<'a>, QueryError> {
    let source = &epoch.open_metric(version.metric_index);
    let freshness = Freshness {
        max_age,
        version: None,
    };
    let snapshot = services
        .rankings
        .get_snapshot(source, &version.selection, freshness)
        .await?;
    let (mut context, mut absence) = (snapshot.get_context(scope), snapshot.absence);
    if let Some(selection) = &version.wider_selection {
        // It must include every report of `snapshot`, so it must not be older.
        let freshness = Freshness {
            max_age: Duration::ZERO,
            version: None,
        };
        let wider = (services.rankings.get_snapshot(source, selection, freshness)).await?;
        context.widen_bounds(&wider.get_context(scope));
        absence = context.classify_absence(wider.absence != Absence::NotCollected, true);
    }
    let counts = values.iter().map(|value| {
        Some(TrendFigures {
            figures: snapshot.find_figures(&context, value)?,
            change: Default::default(),
        })
    });
    let point = TrendPoint {
        summary: source.epoch.summary,
        is_unavailable: false,
        counts: counts.collect(),
        is_lower_bound: context.is_lower_bound,
        absence,
        unpublished_share: context.compute_unpublished_share(),
        statistics: describe_numbers(source, &snapshot, &context)
            .map(|(histogram, _)| histogram.statistics),
    };
    Ok(VersionPoint {
        version,
        point,
        report_counts: context.get_report_count_range(),
    })
}

/// Compares only closed epochs, because the counts of the others still increase.
fn add_changes(points: &mut [TrendPoint], threshold: u16) {
    let mut previous_counts: &[Option<TrendFigures>] = &[];
    for point in (points.iter_mut()).filter(|point| point.summary.state == EpochState::Closed) {
        for pair in previous_counts.iter().zip(&mut point.counts) {
            if let (Some(old), Some(new)) = pair {
                new.change = compute_change(old.figures, new.figures, threshold);
            }
        }
        previous_counts = &point.counts;
    }
}
