//! The `compare` route.

use std::sync::Arc;

use asterism_http::{Problem, StatusCode};
use axum::Json;
use axum::extract::State;

use super::ServiceState;
use super::parameters::{Parameters, build_bad_request, validate_prefix, validate_value};
use super::selection::{take_group_depth, take_selection};
use super::values::take_max_age;
use crate::TokenScope;
use crate::distribution::{SampleMean, compare_means};
use crate::documents::{ComparedGroup, Comparison, Interval, Matching};
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::histogram::describe_numbers;
use crate::ranking::{Freshness, Snapshot};
use crate::source::MetricSource;

const MAX_VALUE_COUNT: usize = 10;
/// Without the parameter `value`, this many of the most common values of each group are compared.
const DEFAULT_VALUE_COUNT: usize = 5;

pub async fn get_comparison(
    State(services): ServiceState,
    source: MetricSource,
    scope: TokenScope,
    mut parameters: Parameters,
) -> Result<Json<Comparison>, Problem> {
    let name = parameters.take_required("attribute")?;
    let selection = take_selection(&mut parameters, source.metric(), Some(name))?;
    let group_depth = take_group_depth(&mut parameters, source.metric(), &selection)?
        .ok_or_else(|| build_bad_request("parameter by is required"))?;
    let [attribute, by] =
        [selection.depth, group_depth].map(|depth| &source.metric().attributes()[depth - 1]);
    let baseline = parameters.take_required("baseline")?;
    let treatment = parameters.take_required("treatment")?;
    let mut values = parameters.take_list("value");
    let freshness = Freshness {
        max_age: take_max_age(&mut parameters)?,
        version: None,
    };
    parameters.refuse_remaining()?;
    validate_prefix(&services, &source, &scope, &selection.prefix).await?;
    validate_value("baseline", by, &baseline)?;
    validate_value("treatment", by, &treatment)?;
    (values.iter()).try_for_each(|value| validate_value("value", attribute, value))?;
    if values.len() > MAX_VALUE_COUNT {
        return Err(build_bad_request(format!(
            "parameter value has {} values, expected at most {MAX_VALUE_COUNT}",
            values.len()
        )));
    }
    if baseline == treatment {
        return Err(build_bad_request(
            "parameters baseline and treatment are equal, expected two groups",
        ));
    }
    if source.is_private() {
        return Err(build_refusal(
            "the metric is differentially private, so the size of a group is secret",
        ));
    }
    if source.epoch.summary.is_incomplete {
        return Err(build_refusal(
            "the epoch is incomplete, so either group may lack any number of reports",
        ));
    }
    let selections = [&baseline, &treatment].map(|value| selection.add_filter(group_depth, value));
    let snapshots = (services
        .rankings
        .get_snapshots(&source, selections.into(), freshness))
    .await?;
    let groups = [
        Group::new(snapshots[0].clone(), &scope, &by.name, &baseline)?,
        Group::new(snapshots[1].clone(), &scope, &by.name, &treatment)?,
    ];
    if values.is_empty() && !attribute.is_numeric() {
        let snapshots = groups.each_ref().map(|group| group.snapshot.clone());
        let task = tokio::task::spawn_blocking(move || list_common_values(&snapshots));
        values = task.await.map_err(QueryError::from)??;
    }
    let mut outcomes = Vec::new();
    if let [Some(old), Some(new)] = groups.each_ref().map(|group| group.estimate_mean(&source)) {
        outcomes.push(compare_means(None, old, new));
    }
    for value in values {
        let [old, new] = groups.each_ref().map(|group| group.estimate_share(&value));
        outcomes.push(compare_means(Some(value), old, new));
    }
    let has_repeated_clients = groups.iter().any(Group::has_repeated_clients);
    let mut summary = source.epoch.summary;
    // Cached counts can be from before the close.
    summary.state =
        (groups.iter().map(|group| group.snapshot.summary.state)).fold(summary.state, Ord::min);
    Ok(Json(Comparison {
        summary,
        attribute: attribute.name.clone(),
        by: by.name.clone(),
        baseline: ComparedGroup {
            value: baseline,
            size: groups[0].size,
        },
        treatment: ComparedGroup {
            value: treatment,
            size: groups[1].size,
        },
        has_repeated_clients,
        outcomes,
    }))
}

struct Group {
    snapshot: Arc<Snapshot>,
    context: FigureContext,
    size: Matching,
}

impl Group {
    fn new(
        snapshot: Arc<Snapshot>,
        scope: &TokenScope,
        name: &str,
        value: &str,
    ) -> Result<Self, Problem> {
        let context = snapshot.get_context(scope);
        let size = snapshot.describe_matching(&context);
        if size.clients.min == 0 {
            return Err(build_refusal(&format!(
                "no selected row with {name} {value:?} is published"
            )));
        }
        Ok(Self {
            snapshot,
            context,
            size,
        })
    }

    fn estimate_mean(&self, source: &MetricSource) -> Option<SampleMean> {
        let (_, distribution) = describe_numbers(source, &self.snapshot, &self.context)?;
        Some(SampleMean::from_distribution(
            &distribution?,
            self.size.clients.min,
        ))
    }

    fn estimate_share(&self, value: &str) -> SampleMean {
        let share = match self.snapshot.find_figures(&self.context, value) {
            Some(figures) => figures.share,
            None => self.context.compute_unpublished_share(),
        };
        SampleMean::from_share(
            share.unwrap_or(Interval { min: 0.0, max: 1.0 }),
            self.size.clients.min,
        )
    }

    fn has_repeated_clients(&self) -> bool {
        self.context.has_overlapping_rows && self.size.reports.min > self.size.clients.min
    }
}

fn list_common_values(snapshots: &[Arc<Snapshot>]) -> Result<Vec<String>, QueryError> {
    let mut values = Vec::new();
    for snapshot in snapshots {
        for (value, _) in snapshot
            .ranking
            .select_page(None, None, 0, DEFAULT_VALUE_COUNT)?
            .values
        {
            if !values.contains(&value) {
                values.push(value);
            }
        }
    }
    Ok(values)
}

fn build_refusal(cause: &str) -> Problem {
    Problem::new(
        StatusCode::UNPROCESSABLE_ENTITY,
        format!("cannot compare: {cause}"),
    )
}
