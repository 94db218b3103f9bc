//! Reads that take no query parameter: health, epochs, metric definitions and cluster status.

use std::sync::Arc;

use asterism_cluster_api::ClusterStatus;
use asterism_http::{Problem, Response, StatusCode};
use axum::extract::State;
use axum::{Extension, Json};
use prometheus_client::registry::Registry;

use super::ServiceState;
use crate::TokenScope;
use crate::documents::{EpochDocument, EpochList, MetricDocument, MetricList};
use crate::health::fetch_status;
use crate::source::{EpochSource, MetricSource, fetch_epoch_list, get_ready_view};

pub async fn get_health(State(services): ServiceState) -> Result<&'static str, Problem> {
    match get_ready_view(services.cluster.as_ref())?
        .health
        .operator_fault
    {
        None => Ok("ok\n"),
        Some(fault) => Err(
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, fault.to_string()).with_retry_after(1),
        ),
    }
}

pub async fn get_prometheus_metrics(
    State(services): ServiceState,
    Extension(registry): Extension<Arc<Registry>>,
) -> Response {
    services
        .epoch_metrics
        .scrape_registry(&services.cluster, &registry)
        .await
}

pub async fn get_cluster_status(
    State(services): ServiceState,
) -> Result<Json<ClusterStatus>, Problem> {
    let status = fetch_status(services.cluster.as_ref()).await;
    status.map(Json).map_err(|health| {
        let causes = health.causes.iter();
        let sentences = causes.flat_map(|cause| [cause.message.as_str(), &cause.remedy]);
        let detail = sentences.collect::<Vec<_>>().join(" ");
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
            .with_retry_after(1)
            .with_member("health", &health)
    })
}

pub async fn get_metrics(
    State(services): ServiceState,
    scope: TokenScope,
) -> Result<Json<MetricList>, Problem> {
    let view = get_ready_view(services.cluster.as_ref())?;
    let mut metrics = view.metrics.clone();
    metrics.retain(|metric| scope.check_metric(metric.name()).is_ok());
    let retired = metrics.iter().filter_map(|metric| {
        Some((
            metric.name().to_owned(),
            *view.retired_metrics.get(&metric.id())?,
        ))
    });
    let annotations = metrics.iter().filter_map(|metric| {
        let mut annotations = view.metric_records.get(&metric.id())?.annotations.clone();
        for reference in [&mut annotations.supersedes, &mut annotations.population] {
            reference.take_if(|name| scope.check_metric(name).is_err());
        }
        (!annotations.is_empty()).then(|| (metric.name().to_owned(), annotations))
    });
    Ok(Json(MetricList {
        annotations: annotations.collect(),
        retired: retired.collect(),
        metrics,
    }))
}

pub async fn get_epochs(
    State(services): ServiceState,
    scope: TokenScope,
) -> Result<Json<EpochList>, Problem> {
    let (mut list, _) = fetch_epoch_list(services.cluster.as_ref()).await?;
    list.epochs
        .retain(|summary| scope.check_epoch(summary).is_ok());
    Ok(Json(list))
}

pub async fn get_epoch(source: EpochSource) -> Result<Json<EpochDocument>, Problem> {
    Ok(Json(source.build_document(source.read_counters().await?)))
}

pub async fn get_metric_reports(source: MetricSource) -> Result<Json<MetricDocument>, Problem> {
    Ok(Json(MetricDocument {
        summary: source.epoch.summary,
        metric: source.metric().name().to_owned(),
        reports: source.read_reports().await?,
    }))
}
