//! The command line. Each command has a module with its `Arguments` and a `run_command` function.

mod acknowledge;
mod benchmark;
mod bootstrap;
mod certificates;
mod check_metrics;
mod check_stop;
mod client_config;
mod compare;
mod demo;
mod epoch;
mod export;
mod figures;
mod generate;
mod init;
#[cfg(test)]
mod interruption_tests;
mod limited_tokens;
mod metrics;
mod node;
mod plan;
mod query;
mod randomness;
mod recover;
mod relay;
mod report_log;
mod rows;
mod schedule;
mod selection;
mod settings;
mod signing_key;
mod simulate;
mod status;
mod submit;
mod tokens;
mod trend;
mod up;

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, CommandFactory, FromArgMatches, Parser, ValueHint};
use clap_complete::Shell;

use crate::config::Config;
use crate::server::run_server;

/// Telemetry that reveals a value only once enough distinct clients have reported it.
#[derive(Parser)]
#[command(name = "asterism", version)]
pub enum Command {
    /// Run a temporary cluster with simulated clients, and verify its counts.
    Demo(demo::Arguments),
    /// Create the configurations, certificates and tokens of a new cluster.
    Init(init::Arguments),
    /// Prepare the empty volume of a node or randomness replica. Safe to repeat before every start.
    Bootstrap(bootstrap::Arguments),
    /// Run one node, randomness replica or relay.
    Serve {
        /// The process's config.toml.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Shut down when standard input closes, so that a child of `up` never outlives it.
        #[arg(long, hide = true)]
        stop_on_stdin_close: bool,
    },
    /// Run every process of a cluster directory until interrupted.
    Up(DirectoryArgument),
    /// Send the rows of a CSV file as the reports of separate clients.
    Submit(submit::Arguments),
    /// List the most common values of an attribute.
    Query(query::Arguments),
    /// Print the counts of a few values across epochs.
    Trend(trend::Arguments),
    /// Compare two branches or versions, with a confidence interval.
    Compare(compare::Arguments),
    /// Hide published rows from every view and export.
    #[command(subcommand)]
    Rows(rows::Arguments),
    /// Write every published row of a metric as JSONL, CSV or Parquet.
    Export(export::Arguments),
    /// Show the health of the nodes and epochs.
    Status(status::Arguments),
    /// Remove an incident from the health verdict, after applying its remedy.
    Acknowledge(acknowledge::Arguments),
    /// Register, list, check and retire metrics.
    #[command(subcommand)]
    Metrics(metrics::Arguments),
    /// Add and remove nodes, and check whether one is safe to stop.
    #[command(subcommand)]
    Node(node::Arguments),
    /// Show an epoch's totals, force its close, or expire results.
    #[command(subcommand)]
    Epoch(epoch::Arguments),
    /// Continue from the report log and the surviving replicas after most or all disks are lost.
    Recover(recover::Arguments),
    /// Configure the store of the report log.
    #[command(subcommand)]
    ReportLog(report_log::Arguments),
    /// Show the schedules, or add one.
    #[command(subcommand)]
    Schedule(schedule::Arguments),
    /// Change the replication factor, the shard count or the drain timeout.
    Settings(settings::Arguments),
    /// Show and rotate the tokens of operators, senders and relays.
    #[command(subcommand)]
    Tokens(tokens::Arguments),
    /// Rotate certificates and their authority.
    #[command(subcommand)]
    Certificates(certificates::Arguments),
    /// Create and operate a randomness service.
    #[command(subcommand)]
    Randomness(randomness::Arguments),
    /// Create mixing relays, and connect them to a cluster.
    #[command(subcommand)]
    Relay(relay::Arguments),
    /// Rotate the key that signs the clients' configuration.
    #[command(subcommand)]
    SigningKey(signing_key::Arguments),
    /// Print the URLs, verification key, epochs and metrics that clients ship with, as JSON.
    ClientConfig(client_config::Arguments),
    /// Write a typed API for the metrics of a file, in Rust, TypeScript, Kotlin, Swift or Python.
    Generate(generate::Arguments),
    /// Send a simulated fleet's reports, and optionally verify every count.
    Simulate(simulate::Arguments),
    /// Measure reports per server CPU-second on a temporary cluster.
    Benchmark(benchmark::Arguments),
    /// Estimate from a plaintext sample what a fleet would reveal, and the best attribute order.
    Plan(plan::Arguments),
    /// Print a shell completion script.
    Completions {
        /// The shell that loads the script.
        shell: Shell,
    },
}

#[derive(Args)]
pub struct DirectoryArgument {
    /// The directory of the cluster, or of the relays or the randomness service for their operator.
    #[arg(long, short, value_name = "D", env = "ASTERISM_DIRECTORY", value_hint = ValueHint::DirPath)]
    pub directory: PathBuf,
}

/// Returns the process's command and its `--directory`, or exits with a usage error.
pub fn parse_arguments() -> (Command, Option<PathBuf>) {
    let matches = Command::command().get_matches();
    let levels = std::iter::successors(Some(&matches), |level| Some(level.subcommand()?.1));
    let directory = (levels.last()).and_then(|level| level.try_get_one("directory").ok()?.cloned());
    let command = Command::from_arg_matches(&matches);
    (command.unwrap_or_else(|error| error.exit()), directory)
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => block_on(demo::run_command(arguments)),
        Command::Init(arguments) => block_on(init::run_command(arguments)),
        Command::Bootstrap(arguments) => bootstrap::run_command(arguments),
        Command::Serve {
            config,
            stop_on_stdin_close,
        } => run_server(Config::load(&config)?, stop_on_stdin_close),
        Command::Up(arguments) => block_on(up::run_command(&arguments.directory)),
        Command::Submit(arguments) => block_on(submit::run_command(arguments)),
        Command::Query(arguments) => block_on(query::run_command(arguments)),
        Command::Trend(arguments) => block_on(trend::run_command(arguments)),
        Command::Compare(arguments) => block_on(compare::run_command(arguments)),
        Command::Rows(arguments) => block_on(rows::run_command(arguments)),
        Command::Export(arguments) => block_on(export::run_command(arguments)),
        Command::Status(arguments) => block_on(status::run_command(arguments)),
        Command::Acknowledge(arguments) => block_on(acknowledge::run_command(arguments)),
        Command::Metrics(arguments) => block_on(metrics::run_command(arguments)),
        Command::Node(arguments) => block_on(node::run_command(arguments)),
        Command::Epoch(arguments) => block_on(epoch::run_command(arguments)),
        Command::Recover(arguments) => block_on(recover::run_command(arguments)),
        Command::ReportLog(arguments) => block_on(report_log::run_command(arguments)),
        Command::Schedule(arguments) => block_on(schedule::run_command(arguments)),
        Command::Settings(arguments) => block_on(settings::run_command(arguments)),
        Command::Tokens(arguments) => block_on(tokens::run_command(arguments)),
        Command::Certificates(arguments) => certificates::run_command(arguments),
        Command::Randomness(arguments) => block_on(randomness::run_command(arguments)),
        Command::Relay(arguments) => block_on(relay::run_command(arguments)),
        Command::SigningKey(arguments) => signing_key::run_command(arguments),
        Command::ClientConfig(arguments) => block_on(client_config::run_command(arguments)),
        Command::Generate(arguments) => generate::run_command(arguments),
        Command::Simulate(arguments) => block_on(simulate::run_command(arguments)),
        Command::Benchmark(arguments) => block_on(benchmark::run_command(arguments)),
        Command::Plan(arguments) => plan::run_command(arguments),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}

fn print_completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "asterism", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
