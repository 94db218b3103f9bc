//! `metrics`: registers and lists metric definitions.

use std::path::{Path, PathBuf};

use anyhow::Result;
use asterism_query::documents::MetricList;
use clap::Subcommand;
use reqwest::Method;

use super::DirectoryArgument;
use crate::input::read_metrics;
use crate::operator_client::OperatorClient;
use crate::terminal::{format_list, format_table, print_line};

#[derive(Subcommand)]
pub enum Arguments {
    /// Register all metrics of a file, or none. A registered definition cannot change.
    Apply {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// TOML file of [[metric]] tables.
        file: PathBuf,
    },
    /// List the registered metrics.
    List(DirectoryArgument),
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Apply { cluster, file } => apply_metrics(&cluster.directory, &file).await,
        Arguments::List(cluster) => print_metrics(
            &OperatorClient::load(&cluster.directory)?
                .list_metrics()
                .await?,
        ),
    }
}

async fn apply_metrics(directory: &Path, path: &Path) -> Result<()> {
    let list = MetricList {
        metrics: read_metrics(path)?,
    };
    let client = OperatorClient::load(directory)?;
    let known_metrics = client.list_metrics().await?;
    client.send_json(Method::POST, "/v1/metrics", &list).await?;
    print_metrics(&list.metrics)?;
    let known_count = list
        .metrics
        .iter()
        .filter(|metric| known_metrics.contains(metric))
        .count();
    eprintln!(
        "\n{} registered, {known_count} unchanged.",
        list.metrics.len() - known_count
    );
    Ok(())
}

fn print_metrics(metrics: &[asterism_protocol::Metric]) -> Result<()> {
    let rows = metrics.iter().map(|metric| {
        let attributes = metric
            .attributes()
            .iter()
            .map(|attribute| format!("{} ({})", attribute.name, attribute.max_bytes));
        [
            metric.name().to_owned(),
            metric.threshold().to_string(),
            metric.report_size_bytes().to_string(),
            format_list(attributes),
        ]
    });
    print_line(format_table(
        [
            "metric",
            "threshold",
            "report bytes",
            "attributes (max_bytes)",
        ],
        rows,
    ))
}
