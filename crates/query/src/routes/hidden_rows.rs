//! Hides published rows, shows them again, and lists them.

use asterism_cluster_api::AdminCommand;
use asterism_http::{Problem, StatusCode};
use axum::extract::State;
use axum::http::Method;
use axum::{Extension, Json};

use super::ServiceState;
use super::admin::execute_command;
use super::parameters::{JsonBody, Segments};
use crate::documents::{HiddenRow, HiddenRowList};
use crate::error::QueryError;
use crate::source::fetch_confirmed_view;
use crate::tokens::Role;

/// `POST` hides the row, and `DELETE` shows it. The values are in the body, because proxies log URLs.
pub async fn set_row_hidden(
    State(services): ServiceState,
    method: Method,
    Segments(metric): Segments<String>,
    JsonBody(HiddenRow { values }): JsonBody<HiddenRow>,
) -> Result<StatusCode, Problem> {
    let is_hidden = method == Method::POST;
    execute_command(
        &services,
        AdminCommand::SetRowHidden {
            metric,
            values,
            is_hidden,
        },
    )
    .await
}

pub async fn get_hidden_rows(
    State(services): ServiceState,
    Extension(role): Extension<Role>,
    Segments(name): Segments<String>,
) -> Result<Json<HiddenRowList>, Problem> {
    if !matches!(role, Role::Admin) {
        let detail = "the list of hidden rows has their values, so it needs an admin token";
        return Err(Problem::new(StatusCode::FORBIDDEN, detail));
    }
    let view = fetch_confirmed_view(services.cluster.as_ref()).await;
    let view = view.ok_or(QueryError::from(
        asterism_cluster_api::Unavailable::NoQuorum,
    ))?;
    let metric = view.metrics.iter().find(|metric| metric.name() == name);
    let metric_id = metric.ok_or(QueryError::UnknownMetric(name))?.id();
    let rows = view
        .metric_records
        .get(&metric_id)
        .into_iter()
        .flat_map(|record| record.hidden_rows.clone());
    Ok(Json(HiddenRowList {
        rows: rows.map(|values| HiddenRow { values }).collect(),
    }))
}
