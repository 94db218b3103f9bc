//! Extractors for paths, query strings and bodies, whose errors are problem documents.

use std::convert::Infallible;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use asterism_cluster_api::{ClusterView, EpochState, Unavailable};
use asterism_http::{Problem, StatusCode, read_body};
use asterism_protocol::Attribute;
use asterism_shard::row_key;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;

use super::Services;
use crate::TokenScope;
use crate::documents::EpochSelector;
use crate::error::QueryError;
use crate::scan::sum_rows;
use crate::source::{
    EpochSource, MetricSource, fetch_confirmed_view, fetch_epoch_list, find_previous_period,
    get_ready_view, is_epoch_change_due, list_epochs, mark_stale, may_lack_epoch,
};

/// Above the 12 MiB that the definitions of the active metrics may have.
const MAX_BODY_BYTES: usize = 16 << 20;

pub fn build_bad_request(detail: impl Into<String>) -> Problem {
    Problem::new(StatusCode::BAD_REQUEST, detail)
}

/// Like [`validate_value`], but accepts a value that is published in any epoch that `scope` permits.
/// Modified clients can publish any text.
pub async fn validate_prefix(
    services: &Services,
    source: &MetricSource,
    scope: &TokenScope,
    prefix: &[String],
) -> Result<(), Problem> {
    for (index, value) in prefix.iter().enumerate() {
        if let Err(problem) = validate_value("prefix", &source.metric().attributes()[index], value)
            && !is_published(services, source, scope, &prefix[..=index]).await?
        {
            return Err(problem);
        }
    }
    Ok(())
}

/// Searches the epoch of `source`, then the other readable ones from the latest.
async fn is_published(
    services: &Services,
    source: &MetricSource,
    scope: &TokenScope,
    prefix: &[String],
) -> Result<bool, QueryError> {
    let has_row = |epoch| async move {
        let epoch = EpochSource::open(&services.cluster, epoch)?;
        let keys = row_key::build_descendant_range(source.metric_index, prefix.len(), prefix);
        let scan = (services.rankings.scan_pool).spawn_scan(move || sum_rows(&epoch, keys));
        Ok::<_, QueryError>(scan.await?.await??.is_some())
    };
    let own_epoch = source.epoch.summary.epoch;
    if has_row(own_epoch).await? {
        return Ok(true);
    }
    for summary in list_epochs(&services.cluster.get_view()).into_iter().rev() {
        if summary.epoch != own_epoch
            && scope.permits_state(summary.state)
            && has_row(summary.epoch).await.unwrap_or(false)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A numeric or enumerated attribute's values are labels, so any other text would look like an
/// unpublished value.
pub fn validate_value(name: &str, attribute: &Attribute, value: &str) -> Result<(), Problem> {
    let labels = attribute.list_labels();
    let Some(labels) = labels.filter(|labels| labels.iter().all(|label| label != value)) else {
        return Ok(());
    };
    let (kind, example_index) = match attribute.compute_boundaries() {
        Some(boundaries) => ("bucket label", boundaries.find_bucket(value).unwrap_or(1)),
        None => ("declared value", 0),
    };
    Err(build_bad_request(format!(
        "parameter {name} is {value:?}, expected a {kind} of attribute {}, such as {:?}",
        attribute.name, labels[example_index]
    )))
}

/// The query parameters that the handler has not taken yet.
pub struct Parameters(Vec<(String, String)>);

impl Parameters {
    /// Takes a repeatable parameter, in order. An empty string is a value.
    pub fn take_list(&mut self, name: &str) -> Vec<String> {
        self.0
            .extract_if(.., |(key, _)| key == name)
            .map(|(_, value)| value)
            .collect()
    }

    /// Takes a single parameter. An empty string counts as absent.
    pub fn take_value<T: FromStr<Err: Display>>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, Problem> {
        match self.take_list(name).as_slice() {
            [] => Ok(None),
            [text] if text.is_empty() => Ok(None),
            [text] => text.parse().map(Some).map_err(|error| {
                build_bad_request(format!("parameter {name} is {text:?}: {error}"))
            }),
            _ => Err(build_bad_request(format!("parameter {name} is repeated"))),
        }
    }

    /// Takes a parameter that must occur once. An empty string is a value.
    pub fn take_required(&mut self, name: &str) -> Result<String, Problem> {
        match <[String; 1]>::try_from(self.take_list(name)) {
            Ok([text]) => Ok(text),
            Err(texts) if texts.is_empty() => {
                Err(build_bad_request(format!("parameter {name} is required")))
            }
            Err(_) => Err(build_bad_request(format!("parameter {name} is repeated"))),
        }
    }

    pub fn take_integer(
        &mut self,
        name: &str,
        range: RangeInclusive<usize>,
    ) -> Result<Option<usize>, Problem> {
        let Some(text) = self.take_value::<String>(name)? else {
            return Ok(None);
        };
        match text.parse() {
            Ok(integer) if range.contains(&integer) => Ok(Some(integer)),
            _ => Err(build_bad_request(format!(
                "parameter {name} is {text:?}, expected an integer from {} to {}",
                range.start(),
                range.end()
            ))),
        }
    }

    /// Takes the `prefix` values, which are of the first `attributes`.
    pub fn take_prefix(&mut self, attributes: &[Attribute]) -> Result<Vec<String>, Problem> {
        let (prefix, max_count) = (self.take_list("prefix"), attributes.len());
        if prefix.len() > max_count {
            return Err(build_bad_request(format!(
                "parameter prefix has {} values, expected at most {max_count} for this metric",
                prefix.len()
            )));
        }
        Ok(prefix)
    }

    /// Ignoring a misspelled filter would give a plausible answer to another query.
    pub fn refuse_remaining(self) -> Result<(), Problem> {
        match self.0.first() {
            Some((name, _)) => Err(build_bad_request(format!("parameter {name:?} is unknown"))),
            None => Ok(()),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for Parameters {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = parts.uri.query().unwrap_or_default();
        Ok(Self(
            form_urlencoded::parse(query.as_bytes())
                .into_owned()
                .collect(),
        ))
    }
}

/// The variable segments of the path.
pub struct Segments<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Segments<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(segments)) => Ok(Self(segments)),
            Err(rejection) => Err(build_bad_request(rejection.body_text())),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for TokenScope {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(get_scope(parts).clone())
    }
}

impl FromRequestParts<Arc<Services>> for EpochSource {
    type Rejection = Problem;

    async fn from_request_parts(
        parts: &mut Parts,
        services: &Arc<Services>,
    ) -> Result<Self, Problem> {
        let Segments::<String>(epoch) = Segments::from_request_parts(parts, services).await?;
        get_scope(parts).check_all_metrics()?;
        open_epoch(services, &epoch, None, get_scope(parts)).await
    }
}

impl FromRequestParts<Arc<Services>> for MetricSource {
    type Rejection = Problem;

    async fn from_request_parts(
        parts: &mut Parts,
        services: &Arc<Services>,
    ) -> Result<Self, Problem> {
        let Segments::<(String, String)>((epoch, name)) =
            Segments::from_request_parts(parts, services).await?;
        // This check comes first, so that the status does not disclose whether the metric exists.
        get_scope(parts).check_metric(&name)?;
        let source = open_epoch(services, &epoch, Some(&name), get_scope(parts)).await?;
        let result = source.select_metric(&name);
        if result.is_err() {
            let view = fetch_confirmed_view(services.cluster.as_ref()).await;
            let view = view.ok_or(QueryError::from(Unavailable::NoQuorum))?;
            let source = EpochSource::open_in_view(&services.cluster, view, source.summary.epoch)?;
            get_scope(parts).check_epoch(&source.summary)?;
            return Ok(source.select_metric(&name)?);
        }
        Ok(result?)
    }
}

/// A JSON body, whatever its `Content-Type`.
pub struct JsonBody<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let body = read_body(request.into_body(), MAX_BODY_BYTES).await?;
        serde_json::from_slice(&body)
            .map(Self)
            .map_err(|error| build_bad_request(format!("the JSON body is invalid: {error}")))
    }
}

fn get_scope(parts: &Parts) -> &TokenScope {
    let scope = parts.extensions.get();
    scope.expect("authorize_request has added the scope")
}

/// A selector other than a number applies to the schedule of `metric_name`, or to the default one.
async fn open_epoch(
    services: &Services,
    segment: &str,
    metric_name: Option<&str>,
    scope: &TokenScope,
) -> Result<EpochSource, Problem> {
    let selector: EpochSelector = (segment.parse())
        .map_err(|error| build_bad_request(format!("epoch is {segment:?}, {error}")))?;
    let view = get_ready_view(services.cluster.as_ref())?;
    let is_final = |epoch| {
        (view.epochs.get(&epoch))
            .is_some_and(|view| view.state == EpochState::Closed && !view.is_incomplete)
    };
    // This node's metadata may lack a row that was just hidden through another node, or a new mark.
    let refresh_view = async |view| {
        let confirmed_view = match metric_name {
            Some(_) => fetch_confirmed_view(services.cluster.as_ref()).await,
            None => None,
        };
        confirmed_view.unwrap_or(view)
    };
    let find_schedule = |view: &ClusterView| {
        let metric = (view.metrics.iter()).find(|metric| Some(metric.name()) == metric_name);
        metric.map(|metric| metric.schedule().map(str::to_owned))
    };
    // A metric that this view lacks may have any schedule.
    let known_schedule = match find_schedule(&view) {
        None if metric_name.is_some() && !view.settings.named_schedules.is_empty() => None,
        name => view.settings.schedules().find(name.flatten().as_deref()),
    };
    let mut is_stale = false;
    let (epoch, view) = match selector {
        EpochSelector::Number(epoch) if may_lack_epoch(&view, epoch) => {
            let view = fetch_confirmed_view(services.cluster.as_ref()).await;
            (epoch, view.ok_or(QueryError::from(Unavailable::NoQuorum))?)
        }
        EpochSelector::Number(epoch) if is_final(epoch) => {
            let confirmed_view = fetch_confirmed_view(services.cluster.as_ref()).await;
            is_stale = confirmed_view.is_none();
            (epoch, confirmed_view.unwrap_or(view))
        }
        EpochSelector::Number(epoch) => (epoch, refresh_view(view).await),
        EpochSelector::Current if known_schedule.is_some() && !is_epoch_change_due(&view) => {
            let id = known_schedule
                .map(|schedule| schedule.id)
                .unwrap_or_default();
            let view = refresh_view(view).await;
            (view.current_epoch.get(id), view)
        }
        EpochSelector::Current | EpochSelector::LastClosed | EpochSelector::Period(_) => {
            let (mut list, view) = fetch_epoch_list(services.cluster.as_ref()).await?;
            let mut metrics = view.metrics.iter();
            if metrics.any(|own| Some(own.name()) == metric_name && own.aggregate().is_some()) {
                for summary in &mut list.epochs {
                    summary.measured = find_previous_period(&view, summary.epoch);
                }
            }
            let epoch = (selector.find_epoch(&list, find_schedule(&view).flatten().as_deref()))
                .map_err(|detail| match list.is_stale {
                    true => {
                        Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail).with_retry_after(1)
                    }
                    false => Problem::new(StatusCode::NOT_FOUND, detail),
                })?;
            (epoch, view)
        }
    };
    let mut source = EpochSource::open_in_view(&services.cluster, view, epoch)?;
    if is_stale {
        mark_stale(&mut source.summary);
    }
    scope.check_epoch(&source.summary)?;
    Ok(source)
}
