//! `metrics check`: fails if the cluster would not count what a build records.
//!
//! It reads the signed configuration from a relay, as a client does, so it needs no token.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_client::{ClientConfig, HttpRequest, HttpTransport, Service, Transport};
use asterism_envelope::{CONFIGURATION_PATH, EpochConfiguration};
use asterism_protocol::Metric;
use clap::Args;

use crate::generate::format_fingerprint;
use crate::input::read_metrics;
use crate::terminal::print_line;

#[derive(Args)]
pub struct Arguments {
    /// The output of `client-config` that the build ships with.
    #[arg(long, value_name = "FILE")]
    client_config: PathBuf,
    /// An output of `generate`, which must have the same definitions. May be repeated.
    #[arg(long, value_name = "FILE")]
    generated: Vec<PathBuf>,
    /// TOML file of the build's `[[metric]]` tables. Default: the metrics of --client-config.
    file: Option<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let config_path = &arguments.client_config;
    let mut config = ClientConfig::from_json(read_file(config_path)?)
        .with_context(|| format!("cannot use {}", config_path.display()))?;
    if let Some(path) = &arguments.file {
        config.metrics = read_metrics(path)?.metrics;
    }
    config.validate()?;
    let (mut problems, fingerprint) = (Vec::new(), format_fingerprint(&config.metrics));
    for path in &arguments.generated {
        if !read_file(path)?.contains(&fingerprint) {
            problems.push(format!(
                "{} was not generated from these definitions; run `asterism generate`",
                path.display()
            ));
        }
    }
    let configuration = fetch_configuration(&config).await?;
    if configuration.schedule != config.schedule.into() {
        problems.push(format!(
            "the epochs of {} are not the cluster's; run `asterism client-config`",
            config_path.display()
        ));
    }
    problems
        .extend((config.metrics.iter()).filter_map(|metric| check_metric(metric, &configuration)));
    ensure!(
        problems.is_empty(),
        "this build does not match the cluster:\n  {}",
        problems.join("\n  ")
    );
    print_line("The cluster collects every metric of this build.")
}

fn check_metric(metric: &Metric, configuration: &EpochConfiguration) -> Option<String> {
    let (name, id) = (metric.name(), metric.id());
    if configuration.retired_metric_ids.contains(&id) {
        return Some(format!(
            "metric {name} is retired; remove it from the build"
        ));
    }
    (!configuration.metric_ids.contains(&id)).then(|| {
        format!(
            "the cluster has no metric {name} with this definition; register it with `asterism \
             metrics apply`, under a new name if the definition has changed, and allow the relays \
             their max_delay to list it"
        )
    })
}

/// Returns the configuration of the first relay that serves one with a valid signature.
async fn fetch_configuration(config: &ClientConfig) -> Result<EpochConfiguration> {
    let (transport, mut errors) = (HttpTransport::from_config(config)?, Vec::new());
    for relay_url in &config.relay_urls {
        let url = format!("{}{CONFIGURATION_PATH}", relay_url.trim_end_matches('/'));
        match fetch_from_relay(&transport, config, &url).await {
            Ok(configuration) => return Ok(configuration),
            Err(error) => errors.push(format!("{url}: {error:#}")),
        }
    }
    bail!(
        "no relay serves a valid configuration:\n  {}",
        errors.join("\n  ")
    )
}

async fn fetch_from_relay(
    transport: &HttpTransport,
    config: &ClientConfig,
    url: &str,
) -> Result<EpochConfiguration> {
    let request = HttpRequest {
        service: Service::Collector,
        url: url.to_owned(),
        body: None,
    };
    let response = (transport.send_request(request).await).map_err(anyhow::Error::from_boxed)?;
    let status = response.status;
    ensure!(status == 200, "status is {status}, expected 200");
    let keys = (config.verification_key.iter()).chain(&config.standby_verification_keys);
    let results = keys.map(|key| EpochConfiguration::verify(&response.body, key));
    Ok((results.reduce(Result::or)).expect("from_json requires a verification_key")?)
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
