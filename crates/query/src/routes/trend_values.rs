//! The `trend-values` route: the values for which `trend` has a count in one epoch, in any version.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use asterism_http::Problem;
use axum::Json;
use axum::extract::State;

use super::ServiceState;
use super::parameters::{Parameters, validate_prefix};
use super::selection::take_selection;
use super::values::{take_max_age, take_search};
use crate::TokenScope;
use crate::documents::{ListedValue, ValueList};
use crate::error::QueryError;
use crate::ranking::Freshness;
use crate::source::MetricSource;
use crate::versions::{is_common_value, list_versions};

const DEFAULT_LIMIT: usize = 10;
const MAX_LIMIT: usize = 100;
/// Read from each version. It covers an enumeration, of which the newest version may lack any labels.
const CANDIDATE_COUNT: usize = 4096;

pub async fn get_trend_values(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    mut parameters: Parameters,
) -> Result<Json<ValueList>, Problem> {
    let attribute = parameters.take_value("attribute")?;
    let selection = take_selection(&mut parameters, source.metric(), attribute)?;
    let search = take_search(&mut parameters)?;
    let limit = (parameters.take_integer("limit", 1..=MAX_LIMIT)?).unwrap_or(DEFAULT_LIMIT);
    let freshness = Freshness {
        max_age: take_max_age(&mut parameters)?,
        version: None,
    };
    parameters.refuse_remaining()?;
    validate_prefix(&services, &source, &scope, &selection.prefix).await?;
    let versions = list_versions(&source, &scope, &selection, &[]);
    let mut snapshots = Vec::new();
    for version in &versions {
        let own_source = source.epoch.open_metric(version.metric_index);
        let snapshot = (services.rankings).get_snapshot(&own_source, &version.selection, freshness);
        snapshots.push(snapshot.await?);
    }
    // A search reads the whole rankings.
    let task = tokio::task::spawn_blocking(move || {
        let mut client_counts = BTreeMap::<_, u64>::new();
        for (index, (version, snapshot)) in versions.iter().zip(snapshots).enumerate() {
            let page = (snapshot.ranking).select_page(None, search.as_ref(), 0, CANDIDATE_COUNT)?;
            let attributes = [versions[0].attribute(), version.attribute()];
            for (value, sum) in page.values {
                if index == 0 || is_common_value(attributes, &value) {
                    *client_counts.entry(value).or_default() += sum.counts.clients;
                }
            }
        }
        let mut entries = Vec::from_iter(client_counts);
        entries.sort_by_key(|(value, client_count)| (Reverse(*client_count), value.len()));
        let values = entries.into_iter().take(limit);
        Ok::<_, QueryError>(values.map(|(value, _)| ListedValue { value }).collect())
    });
    let values = task.await.map_err(QueryError::from)??;
    Ok(Json(ValueList { values }))
}
