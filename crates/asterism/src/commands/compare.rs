//! `compare`: the difference between two groups, such as the branches of an experiment.

use anyhow::Result;
use asterism_query::documents::{Comparison, Interval, Outcome};
use clap::Args;

use super::DirectoryArgument;
use super::figures::{
    MEAN_DEFINITION, describe_measured_period, format_bounds, format_change, format_mean,
    format_share,
};
use super::selection::RowSelection;
use crate::operator_client::OperatorClient;
use crate::terminal::{escape_value, format_table, print_json, print_line};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    selection: RowSelection,
    /// The attribute to compare: the mean of a numeric one, or else the shares of its values.
    #[arg(long, value_name = "NAME")]
    attribute: String,
    /// The attribute whose values are the groups, such as a branch or a version.
    #[arg(long, value_name = "NAME")]
    by: String,
    /// The value of --by that differences are relative to.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    baseline: String,
    /// The other value of --by.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    treatment: String,
    /// Compare the share of this value. Repeat the option for more [default: the 5 most common of each group]
    #[arg(long = "value", value_name = "VALUE", allow_hyphen_values = true)]
    values: Vec<String>,
    /// Print the response of the operator API instead of a table.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    let (_, path) = arguments.selection.resolve_path(&client, "compare").await?;
    let mut query = arguments.selection.build_query();
    query.extend([
        ("attribute", arguments.attribute),
        ("by", arguments.by),
        ("baseline", arguments.baseline),
        ("treatment", arguments.treatment),
    ]);
    query.extend(arguments.values.into_iter().map(|value| ("value", value)));
    let is_stale = |comparison: &Comparison| comparison.summary.is_stale;
    let comparison = client.get_confirmed_json(&path, &query, is_stale).await?;
    match arguments.json {
        true => print_json(&comparison),
        false => print_comparison(&comparison),
    }
}

fn print_comparison(comparison: &Comparison) -> Result<()> {
    let groups = [&comparison.baseline, &comparison.treatment];
    let [baseline, treatment] = groups.map(|group| escape_value(&group.value));
    let header = [
        &*comparison.attribute,
        &baseline,
        &treatment,
        "difference",
        "relative",
        "result",
    ];
    print_line(format_table(
        header,
        comparison.outcomes.iter().map(format_outcome),
    ))?;
    let summary = comparison.summary;
    eprintln!(
        "\nThe counts of epoch {} are {}.",
        summary.epoch,
        summary.finality()
    );
    if let Some(measured) = summary.measured {
        eprintln!("{}", describe_measured_period(measured));
    }
    for (name, group) in [baseline, treatment].iter().zip(groups) {
        let [clients, reports] = [group.size.clients, group.size.reports].map(format_bounds);
        eprintln!("{name} has {reports} reports of {clients} clients.");
    }
    eprintln!("Each difference is a 95% confidence interval that covers sampling and sealing.");
    if comparison
        .outcomes
        .iter()
        .any(|outcome| outcome.value.is_none())
    {
        eprintln!("{MEAN_DEFINITION}");
    }
    if comparison.has_repeated_clients {
        eprintln!(
            "Clients may have several reports each. The intervals assume that they have about equally many."
        );
    }
    Ok(())
}

fn format_outcome(outcome: &Outcome) -> [String; 6] {
    let format_percents = |interval: Option<Interval>| {
        let (min, max) = interval.map(|bounds| (bounds.min, bounds.max)).unzip();
        format_change(Interval { min, max })
    };
    let (groups, difference) = (
        [outcome.baseline, outcome.treatment].map(Some),
        Some(outcome.difference),
    );
    let (name, [baseline, treatment], difference) = match &outcome.value {
        None => (
            "mean".to_owned(),
            groups.map(format_mean),
            format_mean(difference),
        ),
        Some(value) => (
            escape_value(value),
            groups.map(format_share),
            format_percents(difference).replace('%', " pp"),
        ),
    };
    let result = match outcome.difference {
        Interval { min, .. } if min > 0.0 => "higher",
        Interval { max, .. } if max < 0.0 => "lower",
        _ => "inconclusive",
    };
    let relative = format_percents(outcome.relative_difference);
    [
        name,
        baseline,
        treatment,
        difference,
        relative,
        result.to_owned(),
    ]
}
