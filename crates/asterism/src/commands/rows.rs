//! `rows`: hides published rows from every view and export, and shows them again.

use anyhow::{Result, ensure};
use asterism_query::documents::{HiddenRow, HiddenRowList, Trend};
use clap::{Args, Subcommand};
use reqwest::Method;

use super::DirectoryArgument;
use crate::operator_client::OperatorClient;
use crate::terminal::print_line;

/// The most that the `trend` route reads.
const SEARCHED_EPOCH_COUNT: usize = 104;

#[derive(Subcommand)]
pub enum Arguments {
    /// Hide a row and its descendants in every epoch. Its parent still counts its reports.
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
    client.find_metric(metric).await?;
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
            print_line("The row is hidden. Earlier exports and archive files still have it.")
        }
        Arguments::Unhide(row) => {
            let row = HiddenRow {
                values: row.values.clone(),
            };
            ensure!(
                rows.contains(&row),
                "this row is not in `asterism rows list-hidden`"
            );
            client.send_json(Method::DELETE, &path, &row).await?;
            print_line("The row is no longer hidden.")
        }
    }
}

/// A mistyped value would leave the real row visible.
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
