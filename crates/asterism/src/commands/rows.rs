//! `rows`: hides published rows from every view and export, and shows them again.

use anyhow::{Result, ensure};
use asterism_protocol::Metric;
use asterism_query::documents::{HiddenRow, HiddenRowList, Trend};
use asterism_query::hidden_rows::{convert_row, list_all_versions, matches_prefix};
use clap::{Args, Subcommand};
use reqwest::Method;

use super::DirectoryArgument;
use crate::operator_client::OperatorClient;
use crate::terminal::print_line;

/// The most that the `trend` route reads.
const SEARCHED_EPOCH_COUNT: usize = 104;

#[derive(Subcommand)]
pub enum Arguments {
    /// Hide a row and its descendants in every epoch and every version of the metric. Its parent still counts its reports.
    Hide {
        #[command(flatten)]
        row: RowArguments,
        /// Hide the row although no recent epoch has it.
        #[arg(long)]
        allow_unpublished: bool,
    },
    /// Show a hidden row again.
    Unhide(RowArguments),
    /// Print the values of each hidden row as a line of JSON.
    ListHidden(MetricArguments),
}

#[derive(Args)]
pub struct MetricArguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Name of the metric.
    #[arg(long, value_name = "NAME")]
    metric: String,
}

#[derive(Args)]
pub struct RowArguments {
    #[command(flatten)]
    metric: MetricArguments,
    /// The value of the first attribute. Repeat the option for each further attribute.
    #[arg(
        long = "value",
        value_name = "VALUE",
        required = true,
        allow_hyphen_values = true
    )]
    values: Vec<String>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let MetricArguments { cluster, metric } = match &arguments {
        Arguments::Hide { row, .. } | Arguments::Unhide(row) => &row.metric,
        Arguments::ListHidden(metric) => metric,
    };
    let client = OperatorClient::load(&cluster.directory)?;
    let definition = client.find_metric(metric).await?;
    let list = client.list_metrics().await?;
    let get_predecessor = |own: &Metric| list.annotations.get(own.name())?.supersedes.as_deref();
    let other_versions = &list_all_versions(&list.metrics, &definition, get_predecessor)[1..];
    let path = format!("/v1/metrics/{metric}/hidden-rows");
    let HiddenRowList { rows } = client.get_json(&path, &[]).await?;
    match &arguments {
        Arguments::ListHidden(_) => {
            (rows.iter()).try_for_each(|row| print_line(serde_json::to_string(&row.values)?))
        }
        Arguments::Hide {
            row,
            allow_unpublished,
        } => {
            let row = HiddenRow {
                values: row.values.clone(),
            };
            ensure!(
                *allow_unpublished
                    || rows.contains(&row)
                    || is_published(&client, metric, &row).await?,
                "none of the last {SEARCHED_EPOCH_COUNT} epochs shows this row; copy its values from \
                 `asterism query --json`, or add --allow-unpublished"
            );
            client.send_json(Method::POST, &path, &row).await?;
            print_line("The row is hidden. Earlier exports and archive files still have it.")?;
            (other_versions.iter())
                .try_for_each(|other| print_line(describe_effect(&row, &definition, other)))
        }
        Arguments::Unhide(row) => {
            let row = HiddenRow {
                values: row.values.clone(),
            };
            let mut hiding_versions = Vec::new();
            for other in other_versions {
                if is_hidden_by(&client, other, &definition, &row).await? {
                    hiding_versions.push(other.name());
                }
            }
            let remedy = (!hiding_versions.is_empty()).then(|| {
                let names = hiding_versions.join(", ");
                format!("the version {names} hides it; unhide it there with --metric")
            });
            // An attempt of unknown outcome may have removed the row, and only this one confirms that.
            client.send_json(Method::DELETE, &path, &row).await?;
            ensure!(
                rows.contains(&row) || is_published(&client, metric, &row).await?,
                "this row is not in `asterism rows list-hidden`{}",
                remedy.map_or_else(String::new, |text| format!(", but {text}"))
            );
            match remedy {
                None => print_line("The row is no longer hidden."),
                Some(text) => print_line(format_args!("The row has left this list, but {text}.")),
            }
        }
    }
}

/// Says what hiding `row` of `metric` does in its `other` version.
fn describe_effect(row: &HiddenRow, metric: &Metric, other: &Metric) -> String {
    let (name, values) = (other.name(), &row.values);
    let remedy = format!("To hide those, repeat the command with --metric {name}.");
    match convert_row(values, metric, other).map(|pattern| pattern.len()) {
        None => format!(
            "The version {name} lacks one of its attributes, and may show its values in other rows. {remedy}"
        ),
        Some(depth)
            if other.attributes()[depth - 1].name == metric.attributes()[values.len() - 1].name =>
        {
            format!("It is hidden in the version {name} too.")
        }
        Some(_) => format!(
            "It is hidden in the version {name} too, whose other order of attributes may still show its last value in parent rows. {remedy}"
        ),
    }
}

/// Returns whether a hidden row of the `other` version of `metric` covers `row`.
async fn is_hidden_by(
    client: &OperatorClient,
    other: &Metric,
    metric: &Metric,
    row: &HiddenRow,
) -> Result<bool> {
    let path = format!("/v1/metrics/{}/hidden-rows", other.name());
    let HiddenRowList { rows } = client.get_json(&path, &[]).await?;
    let mut patterns = (rows.iter()).filter_map(|own| convert_row(&own.values, other, metric));
    Ok(patterns
        .any(|pattern| pattern.len() <= row.values.len() && matches_prefix(&pattern, &row.values)))
}

/// A mistyped value would leave the real row as it is.
async fn is_published(client: &OperatorClient, metric: &str, row: &HiddenRow) -> Result<bool> {
    let mut query = vec![("epoch_count", SEARCHED_EPOCH_COUNT.to_string())];
    for (depth, value) in (1..).zip(&row.values) {
        query.push((
            if depth < row.values.len() {
                "prefix"
            } else {
                "value"
            },
            value.clone(),
        ));
    }
    let path = format!("/v1/epochs/current/metrics/{metric}/trend");
    let trend: Trend = client.get_json(&path, &query).await?;
    Ok(trend.points.iter().any(|point| point.counts[0].is_some()))
}
