//! The `export` route.

use std::time::Duration;

use asterism_http::{Problem, StatusCode};
use asterism_protocol::Attribute;
use axum::body::Body;
use axum::extract::State;
use axum::http::Version;
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};

use super::ServiceState;
use super::parameters::{Parameters, build_bad_request, validate_prefix};
use super::selection::take_selection;
use super::values::take_search;
use crate::TokenScope;
use crate::export::{
    Breakdown, ExportFormat, ExportOptions, Labels, format_file_name, start_export,
};
use crate::ranking::Freshness;
use crate::source::MetricSource;

pub async fn get_export(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    version: Version,
    mut parameters: Parameters,
) -> Result<Response, Problem> {
    // A breakdown takes `prefix` first.
    let mut breakdown_query = None;
    if let Some(attribute) = parameters.take_value("attribute")? {
        let selection = take_selection(&mut parameters, source.metric(), Some(attribute))?;
        if parameters.take_value::<String>("depth")?.is_some() {
            return Err(build_bad_request(
                "parameters attribute and depth exclude each other",
            ));
        }
        breakdown_query = Some((selection, take_search(&mut parameters)?));
    }
    if !parameters.take_list("filter").is_empty() {
        return Err(build_bad_request(
            "parameter filter needs the parameter attribute",
        ));
    }
    let mut options = take_options(&mut parameters, source.metric().attributes())?;
    let allows_incomplete = parameters.take_value("allow_incomplete")?.unwrap_or(false);
    parameters.refuse_remaining()?;
    let prefix = breakdown_query
        .as_ref()
        .map_or(&options.prefix, |(selection, _)| &selection.prefix);
    validate_prefix(&services, &source, &scope, prefix).await?;
    let summary = source.epoch.summary;
    if summary.is_incomplete && !allows_incomplete {
        let detail = format!(
            "epoch {} may lack acknowledged reports, so its results are incomplete; \
             set allow_incomplete=true to export them",
            summary.epoch
        );
        return Err(Problem::new(StatusCode::CONFLICT, detail));
    }
    // Headers and the file name do not survive a copy of the rows.
    options.has_label_columns |= summary.is_incomplete;
    if version < Version::HTTP_11 {
        let detail = "export needs HTTP/1.1, because HTTP/1.0 cannot signal a truncated response";
        return Err(Problem::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, detail));
    }
    if let Some((selection, search)) = breakdown_query {
        let freshness = Freshness {
            max_age: Duration::ZERO,
            version: None,
        };
        let snapshot = services
            .rankings
            .get_snapshot(&source, &selection, freshness)
            .await?;
        options.breakdown = Some(Breakdown {
            context: snapshot.get_context(&scope),
            selection,
            snapshot,
            search,
        });
    }
    let labels = Labels::new(&source).list_entries("asterism-");
    let disposition = format!(
        "attachment; filename=\"{}\"",
        format_file_name(&source, &options)
    );
    let headers = [
        ("content-type", options.format.content_type()),
        ("content-disposition", &disposition),
    ];

    let mut chunks = start_export(&services.export_pool, source, options).await?;
    // An error up to here is a status code. A later one closes the connection before the last chunk.
    let first_chunk = chunks.try_next().await?;
    let chunks = stream::iter(first_chunk.map(Ok))
        .chain(chunks)
        .inspect_err(|error| tracing::warn!(%error, "aborted an export"));
    Ok((headers, AppendHeaders(labels), Body::from_stream(chunks)).into_response())
}

fn take_options(
    parameters: &mut Parameters,
    attributes: &[Attribute],
) -> Result<ExportOptions, Problem> {
    let defaults = ExportOptions::new(ExportFormat::Jsonl);
    let prefix = parameters.take_prefix(attributes)?;
    Ok(ExportOptions {
        breakdown: None,
        format: parameters.take_value("format")?.unwrap_or(defaults.format),
        depth: parameters.take_integer("depth", prefix.len().max(1)..=attributes.len())?,
        prefix,
        has_label_columns: parameters
            .take_value("labels")?
            .unwrap_or(defaults.has_label_columns),
        has_bucket_columns: parameters
            .take_value("bucket_bounds")?
            .unwrap_or(defaults.has_bucket_columns),
        escapes_formulas: parameters
            .take_value("escape_formulas")?
            .unwrap_or(defaults.escapes_formulas),
        has_byte_order_mark: parameters
            .take_value("bom")?
            .unwrap_or(defaults.has_byte_order_mark),
    })
}
