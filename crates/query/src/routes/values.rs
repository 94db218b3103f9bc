//! The `values` and `breakdown` routes.

use std::time::Duration;

use asterism_http::Problem;
use axum::Json;
use axum::extract::State;

use super::parameters::{Parameters, build_bad_request, validate_prefix};
use super::selection::take_selection;
use super::{ServiceState, Services};
use crate::TokenScope;
use crate::documents::{ClientBounds, ValueCount, ValuesPage};
use crate::error::QueryError;
use crate::histogram::describe_numbers;
use crate::ranking::{Cursor, Freshness, Search, Selection, Snapshot, read_return_rate};
use crate::source::MetricSource;

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 10_000;
const MAX_OFFSET: usize = 1_000_000;
const MAX_AGE_S: usize = 600;
const MAX_SEARCH_BYTES: usize = 1024;

struct PageRequest {
    scope: TokenScope,
    source: MetricSource,
    selection: Selection,
    cursor: Option<Cursor>,
    search: Option<Search>,
    offset: usize,
    limit: usize,
}

pub async fn get_values(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    parameters: Parameters,
) -> Result<Json<ValuesPage>, Problem> {
    read_page(&services, source, scope, None, parameters)
        .await
        .map(Json)
}

pub async fn get_breakdown(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    mut parameters: Parameters,
) -> Result<Json<ValuesPage>, Problem> {
    let attribute = parameters.take_value("attribute")?;
    if attribute.is_none() {
        return Err(build_bad_request("parameter attribute is required"));
    }
    read_page(&services, source, scope, attribute, parameters)
        .await
        .map(Json)
}

async fn read_page(
    services: &Services,
    source: MetricSource,
    scope: TokenScope,
    attribute: Option<String>,
    mut parameters: Parameters,
) -> Result<ValuesPage, Problem> {
    let request = PageRequest {
        selection: take_selection(&mut parameters, source.metric(), attribute)?,
        cursor: parameters.take_value("cursor")?,
        search: take_search(&mut parameters)?,
        offset: parameters
            .take_integer("offset", 0..=MAX_OFFSET)?
            .unwrap_or(0),
        limit: parameters
            .take_integer("limit", 1..=MAX_LIMIT)?
            .unwrap_or(DEFAULT_LIMIT),
        source,
        scope,
    };
    let freshness = Freshness {
        max_age: take_max_age(&mut parameters)?,
        // A cursor can select a snapshot from before the close.
        version: request
            .cursor
            .as_ref()
            .filter(|_| !request.scope.is_closed_only)
            .map(|cursor| cursor.snapshot_version),
    };
    parameters.refuse_remaining()?;
    validate_prefix(
        services,
        &request.source,
        &request.scope,
        &request.selection.prefix,
    )
    .await?;
    if let Some(cursor) = &request.cursor
        && cursor.query_digest != Cursor::digest_query(&request.source, &request.selection)
    {
        return Err(build_bad_request(
            "parameter cursor belongs to another epoch, metric, prefix, filter or attribute",
        ));
    }
    let snapshot = services
        .rankings
        .get_snapshot(&request.source, &request.selection, freshness)
        .await?;
    // A search reads the whole ranking.
    let task = tokio::task::spawn_blocking(move || build_page(request, &snapshot));
    Ok(task.await.map_err(QueryError::from)??)
}

fn build_page(request: PageRequest, snapshot: &Snapshot) -> Result<ValuesPage, QueryError> {
    let PageRequest {
        scope,
        source,
        selection,
        cursor,
        search,
        offset,
        limit,
    } = request;
    let page = snapshot
        .ranking
        .select_page(cursor.as_ref(), search.as_ref(), offset, limit)?;
    let next_cursor = page
        .values
        .last()
        .filter(|_| page.has_more)
        .map(|(value, sum)| Cursor {
            query_digest: Cursor::digest_query(&source, &selection),
            snapshot_version: snapshot.version(),
            clients: sum.counts.clients,
            value: value.clone(),
        });
    let context = snapshot.get_context(&scope);
    let coverage = context.compute_coverage();
    let values = page.values.into_iter().map(|(value, sum)| ValueCount {
        value,
        figures: context.compute_sum_figures(sum),
    });
    let attribute = &source.metric().attributes()[selection.depth - 1];
    let matching = (!selection.filters.is_empty() && !source.is_private())
        .then(|| snapshot.describe_matching(&context));
    let has_metric_clients =
        context.has_overlapping_rows && selection.prefix.is_empty() && matching.is_none();
    // With one report per client, the sealed ones count too.
    let returned_clients = match (snapshot.metric_reports)
        .filter(|_| selection.prefix.is_empty() && !context.has_overlapping_rows)
    {
        Some(reports) => ClientBounds {
            min: reports.accepted,
            max: Some(reports.accepted),
        },
        None => snapshot.bound_clients(&context),
    };
    let has_clients = selection.prefix.is_empty() || snapshot.parent.is_some();
    let return_rate =
        has_clients.then(|| read_return_rate(&source, &scope, &selection, returned_clients));
    Ok(ValuesPage {
        measured: source.epoch.summary.measured,
        return_rate: return_rate.flatten(),
        histogram: describe_numbers(&source, snapshot, &context).map(|(histogram, _)| histogram),
        matching,
        constancy: snapshot.constancy.clone(),
        has_hidden_rows: snapshot.has_hidden_rows,
        state: snapshot.summary.state,
        is_incomplete: snapshot.summary.is_incomplete,
        is_stale: source.epoch.summary.is_stale,
        attribute: attribute.name.clone(),
        distinct_clients: has_metric_clients.then(|| snapshot.bound_clients(&context)),
        prefix: selection.prefix,
        parent: snapshot.parent,
        parent_absence: snapshot.parent_absence,
        revealed: snapshot.ranking.total.counts,
        sealed: snapshot.compute_sealed_remainder(),
        coverage: coverage.map(|bounds| bounds.min),
        max_coverage: coverage.map(|bounds| bounds.max),
        metric_reports: snapshot.metric_reports,
        is_lower_bound: context.is_lower_bound,
        absence: snapshot.absence,
        unpublished_share: context.compute_unpublished_share(),
        value_count: snapshot.ranking.value_count() as u64,
        match_count: page.match_count as u64,
        values: values.collect(),
        next_cursor: next_cursor.map(|cursor| cursor.to_string()),
        is_reordered: cursor
            .is_some_and(|cursor| !cursor.snapshot_version.has_same_order(snapshot.version())),
    })
}

pub fn take_max_age(parameters: &mut Parameters) -> Result<Duration, Problem> {
    let max_age_s = parameters
        .take_integer("max_age_s", 0..=MAX_AGE_S)?
        .unwrap_or(0);
    Ok(Duration::from_secs(max_age_s as u64))
}

/// Takes the `search` term, without its outer spaces.
pub fn take_search(parameters: &mut Parameters) -> Result<Option<Search>, Problem> {
    let Some(text) = parameters.take_value::<String>("search")? else {
        return Ok(None);
    };
    if text.len() > MAX_SEARCH_BYTES {
        return Err(build_bad_request(format!(
            "parameter search has {} bytes, expected at most {MAX_SEARCH_BYTES}",
            text.len()
        )));
    }
    let term = Some(text.trim())
        .filter(|term| !term.is_empty())
        .unwrap_or(&text);
    Ok(Some(Search::new(term)))
}
