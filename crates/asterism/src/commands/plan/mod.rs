//! `plan`: what a fleet would reveal at each depth, estimated from a plaintext sample.

mod questions;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use asterism_protocol::{DEFAULT_THRESHOLD, Metric, Mode};
use asterism_simulator::plan::{Estimate, Planner, Sample, predict_share_widths};
use clap::Args;
use serde::Serialize;

use self::questions::{ProposedOrder, Questions, print_proposals};
use crate::input::{MeasurementFile, parse_delimiter, read_metrics};
use crate::terminal::{create_spinner, format_table, print_json, print_line};

/// Bounds memory and time. A tenth of this already gives errors below one percentage point.
const MAX_ROW_COUNT: usize = 5_000_000;

#[derive(Args)]
pub struct Arguments {
    /// CSV file with one column per attribute and one row per report, from randomly chosen clients.
    /// Without a client_id column, each row is one client.
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Number of clients that will report the metric in an epoch [default: those of the file]
    #[arg(long, value_name = "N")]
    fleet_size: Option<u64>,
    /// The attribute columns, outermost first [default: every column except client_id]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    attributes: Vec<String>,
    /// Distinct clients that reveal a value.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_THRESHOLD)]
    threshold: u16,
    /// Take the attributes, their buckets and the threshold from this TOML file of metrics.
    #[arg(long, value_name = "FILE", requires = "metric", conflicts_with_all = ["attributes", "threshold"])]
    metrics: Option<PathBuf>,
    /// Name of the metric in --metrics.
    #[arg(long, value_name = "NAME", requires = "metrics")]
    metric: Option<String>,
    /// The attributes that one query needs, such as country,feature. Proposes an order for it, and shows
    /// the coverage of the first attribute's values. Repeat the option for more questions.
    #[arg(long = "question", value_name = "NAME,...")]
    questions: Vec<String>,
    /// List this many of the most common values for each question [default: ranks 1, 2, 5, 10, 20 and so on]
    #[arg(long, value_name = "N", requires = "questions", value_parser = clap::value_parser!(u16).range(..=1000))]
    top: Option<u16>,
    /// Field delimiter [default: detected]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Plan<'a> {
    sample_report_count: usize,
    sample_client_count: u64,
    fleet_size: u64,
    threshold: u16,
    given_order: Vec<Layer<'a>>,
    suggested_order: Vec<Layer<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    proposed_orders: Vec<ProposedOrder<'a>>,
}

#[derive(PartialEq, Serialize)]
struct Layer<'a> {
    attribute: &'a str,
    #[serde(flatten)]
    estimate: Estimate,
    /// The width of a share's interval, by the length of its prefix.
    share_widths: Vec<f64>,
}

pub fn run_command(mut arguments: Arguments) -> Result<()> {
    let metric = read_metric(&arguments)?;
    if let Some(metric) = &metric {
        arguments.threshold = metric.threshold();
    }
    let (names, sample, questions) = read_sample(&arguments, metric.as_ref())?;
    let spinner = create_spinner("comparing attribute orders, {elapsed}");
    let sample_client_count = sample.count_clients();
    let fleet_size = arguments.fleet_size.unwrap_or(sample_client_count);
    let planner = Planner::new(&sample, fleet_size, arguments.threshold)
        .with_context(|| format!("cannot plan from {}", arguments.path.display()))?;
    let list_layers = |order: Vec<usize>| {
        let estimates = planner.estimate_order(&order);
        let layers = (0..order.len()).map(|index| Layer {
            attribute: &names[order[index]],
            estimate: estimates[index],
            share_widths: predict_share_widths(&estimates[..=index]),
        });
        layers.collect()
    };
    let plan = Plan {
        sample_report_count: sample.report_count(),
        sample_client_count,
        fleet_size,
        threshold: arguments.threshold,
        given_order: list_layers((0..names.len()).collect()),
        suggested_order: list_layers(planner.find_best_order()),
        proposed_orders: questions.propose_orders(&planner, &names, arguments.top.map(usize::from)),
    };
    drop(spinner);
    if arguments.fleet_size.is_none() {
        eprintln!("Without --fleet-size, the file is taken to be the whole fleet.");
    }
    if arguments.json {
        print_json(&plan)
    } else {
        print_plan(&plan)
    }
}

fn read_metric(arguments: &Arguments) -> Result<Option<Metric>> {
    let (Some(path), Some(name)) = (&arguments.metrics, &arguments.metric) else {
        return Ok(None);
    };
    let metric = (read_metrics(path)?.metrics.into_iter())
        .find(|metric| metric.name() == name)
        .with_context(|| format!("{} has no metric {name:?}", path.display()))?;
    ensure!(
        metric.mode() == Mode::AllValues,
        "metric {name:?} has mode {}, but plan models only all_values",
        metric.mode().as_str()
    );
    Ok(Some(metric))
}

/// Returns the attribute names, the reports, and the questions with their values.
fn read_sample(
    arguments: &Arguments,
    metric: Option<&Metric>,
) -> Result<(Vec<String>, Sample, Questions)> {
    let selected_names: Vec<_> = arguments.attributes.iter().map(String::as_str).collect();
    let file = match metric {
        Some(metric) => {
            MeasurementFile::open_for_metric(&arguments.path, metric, arguments.delimiter)?
        }
        None => MeasurementFile::open(&arguments.path, &selected_names, arguments.delimiter)?,
    };
    let names = file.attribute_names().to_vec();
    let mut sample = Sample::new(names.len());
    let mut questions = Questions::parse(&arguments.questions, &names)?;
    file.read_rows(|client_id, values| {
        ensure!(
            sample.report_count() < MAX_ROW_COUNT,
            "the file has more than {MAX_ROW_COUNT} rows; sample fewer clients"
        );
        let encoded = metric
            .map(|metric| metric.encode_values(values))
            .transpose()?;
        let values = (0..values.len()).map(|index| {
            encoded
                .as_ref()
                .map_or(values[index], |encoded| &encoded[index])
        });
        let values = Vec::from_iter(values);
        questions.add_report(&values);
        match client_id {
            Some(client_id) => sample.add_report(client_id, values.iter()),
            None => sample.add_report(sample.report_count(), values.iter()),
        }
        Ok(())
    })?;
    Ok((names, sample, questions))
}

fn print_plan(plan: &Plan) -> Result<()> {
    print_line(format_args!(
        "Sample: {} reports of {} clients. Fleet: {} clients. Threshold: {}.",
        plan.sample_report_count, plan.sample_client_count, plan.fleet_size, plan.threshold
    ))?;
    print_order("Given order", &plan.given_order)?;
    if !plan.proposed_orders.is_empty() {
        return print_proposals(&plan.proposed_orders);
    }
    if plan.suggested_order == plan.given_order {
        return print_line("\nNo better order was found.");
    }
    print_order("Suggested order", &plan.suggested_order)
}

fn print_order(title: &str, layers: &[Layer]) -> Result<()> {
    let mean_depth: f64 = layers
        .iter()
        .map(|layer| layer.estimate.revealed_share)
        .sum();
    let format_percent = |fraction: &f64| format!("{:5.1}%", 100.0 * fraction);
    let rows = (1u8..).zip(layers).map(|(depth, layer)| {
        let Estimate {
            revealed_share,
            low,
            high,
        } = &layer.estimate;
        [
            depth.to_string(),
            layer.attribute.to_owned(),
            format_percent(revealed_share),
            [low, high].map(format_percent).join(" to "),
            Vec::from_iter(layer.share_widths.iter().map(format_percent)).join(" "),
        ]
    });
    let header = [
        "depth",
        "attribute",
        "reports revealed",
        "likely range",
        "share width by prefix length",
    ];
    print_line(format_args!(
        "\n{title}: {mean_depth:.2} of {} attributes revealed per report\n{}",
        layers.len(),
        format_table(header, rows)
    ))
}
