//! Reads that take no query parameter: health, epochs, metric definitions and cluster status.

use std::sync::Arc;

use asterism_cluster_api::ClusterStatus;
use asterism_http::{Problem, Response};
use axum::extract::State;
use axum::{Extension, Json};
use prometheus_client::registry::Registry;

use super::ServiceState;
use crate::documents::{EpochDocument, EpochList, MetricList};
use crate::error::QueryError;
use crate::source::{EpochSource, get_ready_view, list_epochs};

pub async fn get_health(State(services): ServiceState) -> Result<&'static str, Problem> {
    get_ready_view(services.cluster.as_ref())?;
    Ok("ok\n")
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
    Ok(Json(
        services
            .cluster
            .fetch_status()
            .await
            .map_err(QueryError::from)?,
    ))
}

pub async fn get_metrics(State(services): ServiceState) -> Result<Json<MetricList>, Problem> {
    let metrics = get_ready_view(services.cluster.as_ref())?.metrics.to_vec();
    Ok(Json(MetricList { metrics }))
}

pub async fn get_epochs(State(services): ServiceState) -> Result<Json<EpochList>, Problem> {
    let view = get_ready_view(services.cluster.as_ref())?;
    Ok(Json(EpochList {
        current_epoch: view.current_epoch,
        epochs: list_epochs(&view),
    }))
}

pub async fn get_epoch(source: EpochSource) -> Result<Json<EpochDocument>, Problem> {
    Ok(Json(source.read_document().await?))
}
