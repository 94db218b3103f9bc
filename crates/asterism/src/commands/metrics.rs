//! `metrics`: registers, lists and retires metric definitions.

use std::io::{IsTerminal, stderr, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use asterism_protocol::{Aggregate, Attribute, Metric};
use asterism_query::documents::MetricList;
use clap::Subcommand;
use reqwest::Method;

use super::{DirectoryArgument, check_metrics};
use crate::input::read_metrics;
use crate::operator_client::OperatorClient;
use crate::terminal::{format_list, format_table, format_time, print_line};

#[derive(Subcommand)]
pub enum Arguments {
    /// Register all metrics of a file, or none. Only description, owner and expires can change later.
    Apply {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// TOML file of `[[metric]]` tables.
        file: PathBuf,
    },
    /// List the registered metrics.
    List(DirectoryArgument),
    /// Fail unless the cluster collects every metric of an application's build. Needs no token.
    Check(check_metrics::Arguments),
    /// Stop collecting a metric for good. Its results stay, and clients stop sending it.
    Retire {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Name of the metric.
        name: String,
        /// Do not ask for confirmation. Without a terminal, the command never asks.
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Apply { cluster, file } => apply_metrics(&cluster.directory, &file).await,
        Arguments::Check(arguments) => check_metrics::run_command(arguments).await,
        Arguments::Retire { cluster, name, yes } => {
            retire_metric(&cluster.directory, &name, yes).await
        }
        Arguments::List(cluster) => print_metrics(
            &OperatorClient::load(&cluster.directory)?
                .list_metrics()
                .await?,
        ),
    }
}

async fn apply_metrics(directory: &Path, path: &Path) -> Result<()> {
    let mut list = read_metrics(path)?;
    let client = OperatorClient::load(directory)?;
    let known = client.list_metrics().await?;
    // A file without annotations also applies during an upgrade.
    list.annotations
        .retain(|name, entry| !entry.is_empty() || known.annotations.contains_key(name));
    // A node of an earlier release refuses PATCH or an unknown field of a definition in `metrics`,
    // whereas it would ignore the further members of a POST.
    let is_plain = list.annotations.is_empty() && !list.metrics.iter().any(Metric::has_buckets);
    let method = if is_plain {
        Method::POST
    } else {
        Method::PATCH
    };
    let body = serde_json::json!({ "metrics": list.metrics, "annotations": list.annotations });
    client.send_json(method, "/v1/metrics", &body).await?;
    list.retired = known.retired;
    print_metrics(&list)?;
    let (mut registered_count, mut updated_count, mut unchanged_count) = (0, 0, 0);
    for metric in &list.metrics {
        if !known.metrics.contains(metric) {
            registered_count += 1;
        } else if known.annotations.get(metric.name()) != list.annotations.get(metric.name()) {
            updated_count += 1;
        } else {
            unchanged_count += 1;
        }
    }
    eprintln!(
        "\n{registered_count} registered, {unchanged_count} unchanged, {updated_count} updated."
    );
    Ok(())
}

async fn retire_metric(directory: &Path, name: &str, is_confirmed: bool) -> Result<()> {
    let client = OperatorClient::load(directory)?;
    let metric = client.find_metric(name).await?;
    if !is_confirmed && stdin().is_terminal() && stderr().is_terminal() {
        eprintln!("A retired metric can never be collected again. Retire {name}? [y/N]");
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            "{name} was not retired"
        );
    }
    let path = format!("/v1/metrics/{}/retire", metric.name());
    client
        .send_request(Method::POST, &path, |request| request)
        .await?;
    print_line(format_args!(
        "{name} is retired. Reports that clients have already sent count until their epoch closes."
    ))
}

fn print_metrics(list: &MetricList) -> Result<()> {
    let rows = list.metrics.iter().map(|metric| {
        let annotations = list.annotations.get(metric.name());
        let annotations = annotations.cloned().unwrap_or_default();
        let state = match (list.retired.get(metric.name()), annotations.expires_ms) {
            (Some(epoch), _) => format!("retired, last epoch {epoch}"),
            (None, Some(expires_ms)) => format!("active, expires {}", format_time(expires_ms)),
            (None, None) => "active".into(),
        };
        [
            metric.name().to_owned(),
            metric.threshold().to_string(),
            format_list(
                [metric.mode().as_str()]
                    .into_iter()
                    .chain(metric.aggregate().map(Aggregate::as_str)),
            ),
            metric.report_size_bytes().to_string(),
            format_list(metric.attributes().iter().map(describe_attribute)),
            state,
            annotations.owner,
            annotations.description,
        ]
    });
    print_line(format_table(
        [
            "metric",
            "threshold",
            "mode",
            "report bytes",
            "attributes (max_bytes)",
            "state",
            "owner",
            "description",
        ],
        rows,
    ))
}

fn describe_attribute(attribute: &Attribute) -> String {
    let name = &attribute.name;
    if let Some(labels) = &attribute.values {
        return format!("{name} (one of {} values)", labels.len());
    }
    let range = (attribute.compute_boundaries()).map(|boundaries| {
        let (min, max) = boundaries.get_extremes();
        format!(", numeric {min} to {max}")
    });
    format!(
        "{name} ({}{})",
        attribute.max_bytes,
        range.unwrap_or_default()
    )
}
