//! `trend`: the counts of a few values across epochs.

use anyhow::{Result, bail, ensure};
use asterism_protocol::Epoch;
use asterism_query::documents::{Absence, EpochList, MetricList, Trend, ValueList};
use clap::Args;

use super::DirectoryArgument;
use super::epoch::format_epoch;
use super::figures::{
    MEAN_DEFINITION, SHARE_DEFINITION, describe_absence, format_change, format_counts, format_mean,
    format_quantile, format_share, name_count_columns,
};
use super::selection::RowSelection;
use crate::operator_client::OperatorClient;
use crate::terminal::{escape_value, format_table, format_time, print_json, print_line};

const DEFAULT_VALUE_COUNT: usize = 5;
/// Covers the state changes of one rollover and one close.
const MAX_RESTART_COUNT: usize = 3;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    selection: RowSelection,
    /// The attribute of the values, summed over those before it [default: the next attribute]
    #[arg(long, value_name = "NAME")]
    attribute: Option<String>,
    /// A value. Repeat the option for more [default: the 5 most common of the last epoch with any]
    #[arg(long = "value", value_name = "VALUE", allow_hyphen_values = true)]
    values: Vec<String>,
    /// Print the mean and the quantiles of a numeric attribute instead of values.
    #[arg(long, conflicts_with = "values")]
    statistics: bool,
    /// Number of epochs, of which --epoch is the last.
    #[arg(long, value_name = "N", default_value_t = 12)]
    epoch_count: usize,
    /// Print the response of the operator API instead of a table.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    let (epoch, path) = arguments.selection.resolve_path(&client, "trend").await?;
    if arguments.statistics {
        let metric = client
            .find_metric(arguments.selection.metric_name())
            .await?;
        let name = arguments.attribute.as_ref();
        ensure!(
            (metric.attributes().iter()).any(|attribute| attribute.is_numeric()
                && name.is_none_or(|name| *name == attribute.name)),
            "--statistics needs an attribute with buckets; select one with --attribute"
        );
        let trend = arguments.fetch_trend(&client, &path, None).await?;
        return if arguments.json {
            print_json(&trend)
        } else {
            print_statistics(&trend)
        };
    }
    let mut values = arguments.values.clone();
    if values.is_empty() {
        values = arguments.select_common_values(&client, epoch).await?;
    }
    let (mut trend, mut restart_count) = (Trend::default(), 0);
    // Several long values would exceed the limit on a request's size.
    while let Some(value) = values.get(trend.values.len()) {
        let response = arguments.fetch_trend(&client, &path, Some(value)).await?;
        match append_trend(&mut trend, response) {
            Err(_) if restart_count < MAX_RESTART_COUNT => {
                (trend, restart_count) = (Trend::default(), restart_count + 1);
            }
            result => result?,
        }
    }
    if arguments.json {
        return print_json(&trend);
    }
    print_trend(&trend)
}

impl Arguments {
    async fn fetch_trend(
        &self,
        client: &OperatorClient,
        path: &str,
        value: Option<&String>,
    ) -> Result<Trend> {
        let mut query = self.build_query();
        query.push(("epoch_count", self.epoch_count.to_string()));
        query.extend(value.map(|value| ("value", value.clone())));
        let is_stale = |trend: &Trend| trend.points.iter().any(|point| point.summary.is_stale);
        client.get_confirmed_json(path, &query, is_stale).await
    }

    fn build_query(&self) -> Vec<(&'static str, String)> {
        let mut query = self.selection.build_query();
        query.extend(self.attribute.clone().map(|name| ("attribute", name)));
        query
    }

    /// An epoch that has just started has no values, so earlier ones are tried too.
    async fn select_common_values(
        &self,
        client: &OperatorClient,
        last_epoch: Epoch,
    ) -> Result<Vec<String>> {
        let list: EpochList = client.get_json("/v1/epochs", &[]).await?;
        let epochs = list.epochs.iter().rev().map(|summary| summary.epoch);
        let earlier_epochs = epochs.filter(|&epoch| epoch.precedes(last_epoch));
        let metrics: MetricList = client.get_json("/v1/metrics", &[]).await?;
        let annotations = metrics.annotations.get(self.selection.metric_name());
        let resource = match annotations.is_some_and(|own| own.supersedes.is_some()) {
            true => "trend-values",
            false => self.attribute.as_ref().map_or("values", |_| "breakdown"),
        };
        let mut query = self.build_query();
        query.push(("limit", DEFAULT_VALUE_COUNT.to_string()));
        for epoch in [last_epoch]
            .into_iter()
            .chain(earlier_epochs)
            .take(self.epoch_count)
        {
            let path = self.selection.build_path(epoch, resource);
            let page: ValueList = client.get_json(&path, &query).await?;
            if !page.values.is_empty() {
                return Ok(page.values.into_iter().map(|row| row.value).collect());
            }
        }
        bail!(
            "no value is published in the {} epochs through epoch {last_epoch}",
            self.epoch_count
        )
    }
}

/// Adds the values of `other`. Fails if an epoch's state differs, because all values share it.
fn append_trend(trend: &mut Trend, other: Trend) -> Result<()> {
    if trend.values.is_empty() {
        *trend = other;
        return Ok(());
    }
    let list_epochs =
        |trend: &Trend| Vec::from_iter(trend.points.iter().map(|point| point.summary));
    ensure!(
        list_epochs(trend) == list_epochs(&other),
        "the epochs or their states changed during the query; repeat the command"
    );
    trend.values.extend(other.values);
    for (point, other) in trend.points.iter_mut().zip(other.points) {
        point.counts.extend(other.counts);
        point.is_lower_bound |= other.is_lower_bound;
        // An earlier version may lack one value's label, and these two must hold for every value.
        if point.absence != other.absence {
            point.absence = Absence::Unknown;
        }
        let shares = point.unpublished_share.zip(other.unpublished_share);
        point.unpublished_share = shares.map(|(left, right)| left.join(right));
    }
    Ok(())
}

fn name_period_column(trend: &Trend) -> &'static str {
    match (trend.points.iter()).any(|point| point.summary.measured.is_some()) {
        true => "measured",
        false => "epoch",
    }
}

fn print_statistics(trend: &Trend) -> Result<()> {
    let rows = trend.points.iter().map(|point| {
        let statistics = point.statistics.clone().unwrap_or_default();
        let format_percent = |percent| {
            let quantile = statistics
                .quantiles
                .iter()
                .find(|quantile| quantile.percent == percent);
            quantile.map_or("-".to_owned(), format_quantile)
        };
        let [p25, p50, p75, p90, p95, p99] = [25, 50, 75, 90, 95, 99].map(format_percent);
        let summary = point.summary;
        [
            format_epoch(&summary),
            format_time(summary.get_described_period().start_ms),
            summary.finality().to_string(),
            format_mean(statistics.mean),
            p25,
            p50,
            p75,
            p90,
            p95,
            p99,
        ]
    });
    let header = [
        name_period_column(trend),
        "start",
        "counts",
        "mean",
        "p25",
        "p50",
        "p75",
        "p90",
        "p95",
        "p99",
    ];
    print_line(format_table(header, rows))?;
    eprintln!("\n{MEAN_DEFINITION} - marks an unknown figure.");
    Ok(())
}

fn print_trend(trend: &Trend) -> Result<()> {
    let rows = trend.values.iter().enumerate().flat_map(|(index, value)| {
        trend.points.iter().map(move |point| {
            let entry = point.counts[index];
            let [clients, reports] = match entry {
                Some(entry) => format_counts(entry.figures, point.is_lower_bound),
                None => [describe_absence(point.absence), "-"].map(str::to_owned),
            };
            [
                escape_value(value),
                format_epoch(&point.summary),
                format_time(point.summary.get_described_period().start_ms),
                clients,
                reports,
                point.summary.finality().to_string(),
                format_share(entry.map_or(point.unpublished_share, |entry| entry.figures.share)),
                format_change(entry.map(|entry| entry.change).unwrap_or_default()),
            ]
        })
    });
    let [first, second] = name_count_columns(trend.is_sampled);
    let header = [
        "value",
        name_period_column(trend),
        "start",
        first,
        second,
        "counts",
        "share",
        "change",
    ];
    print_line(format_table(header, rows))?;
    eprintln!(
        "\n- marks a count that is not published, which is not the same as 0. ≥ marks a lower bound."
    );
    if !trend.joined_metrics.is_empty() {
        let names = trend.joined_metrics.join(", ");
        eprintln!(
            "The counts include the superseded {names}. A client may report several versions."
        );
    }
    match trend.is_sampled {
        true => eprintln!("A change is a 95% confidence interval."),
        false => eprintln!("{SHARE_DEFINITION}"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use asterism_query::documents::Interval;
    use serde_json::json;

    use super::*;

    fn create_trend(state: &str, is_incomplete: bool) -> Trend {
        let point = json!({
            "epoch": 0, "state": state, "is_incomplete": is_incomplete,
            "start_ms": 0, "end_ms": 0, "close_ms": 0, "counts": [null],
        });
        serde_json::from_value(json!({"values": ["a"], "points": [point]})).unwrap()
    }

    #[test]
    fn merged_absence_and_unpublished_share_hold_for_every_value() {
        let create_response = |(absence, max_share): (Absence, Option<f64>)| {
            let mut trend = create_trend("closed", false);
            trend.points[0].absence = absence;
            trend.points[0].unpublished_share = max_share.map(|max| Interval { min: 0.0, max });
            trend
        };
        let [narrow, wide] = [0.0, 0.25].map(|max| (Absence::BelowThreshold, Some(max)));
        let unknown = (Absence::Unknown, None);
        for (first, second, expected) in [
            (narrow, unknown, unknown),
            (unknown, narrow, unknown),
            (narrow, wide, wide),
            (wide, narrow, wide),
        ] {
            let mut trend = create_response(first);
            append_trend(&mut trend, create_response(second)).unwrap();
            let point = &trend.points[0];
            let max_share = point.unpublished_share.map(|share| share.max);
            assert_eq!((point.absence, max_share), expected);
        }
    }

    #[test]
    fn responses_with_different_epoch_states_are_not_merged() {
        for (state, is_incomplete, expected) in [
            ("closed", false, true),
            ("closed", true, false),
            ("closing", false, false),
        ] {
            let (mut trend, other) = (
                create_trend("closed", false),
                create_trend(state, is_incomplete),
            );
            assert_eq!(append_trend(&mut trend, other).is_ok(), expected);
        }
    }
}
