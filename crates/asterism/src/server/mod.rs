//! One server process: its environment, its services and the order of their shutdown.

mod certificate_expiry;
mod curve_backend;
mod data_directory;
mod gateway_urls;
mod logging;
mod node;
mod peer_certificates;
mod resource_budget;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::process::{
    disable_core_dumps, disable_huge_pages, ignore_hangup, limit_free_memory,
    limit_retained_memory, wait_for_termination,
};

/// Connections, evaluations and a node's replicas have threads of their own.
const WORKER_THREAD_COUNT: usize = 2;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
/// Below this budget, the free memory that the allocator keeps could exceed the budget itself.
const SMALL_MEMORY_BUDGET_MIB: usize = 512;
/// A node keeps no free memory above twice its budget, which is half of its RAM by `docs/sizing.md`.
const RESIDENT_BYTES_PER_BUDGET_MIB: u64 = 2 << 20;

/// Runs the services of `config` until a termination signal or a fatal error.
pub fn run_server(config: Config, stop_on_stdin_close: bool) -> Result<()> {
    match config.cluster.as_ref().map(|own| own.memory_budget_mib) {
        Some(..SMALL_MEMORY_BUDGET_MIB) => limit_retained_memory(),
        Some(budget_mib) => {
            limit_free_memory((budget_mib as u64).saturating_mul(RESIDENT_BYTES_PER_BUDGET_MIB))
                .context("cannot start the thread that releases free memory")?;
        }
        None => {}
    }
    logging::initialize_logging(config.log);
    let result = run_until_stopped(config, stop_on_stdin_close);
    logging::finish_logging();
    result
}

fn run_until_stopped(config: Config, stop_on_stdin_close: bool) -> Result<()> {
    disable_core_dumps().context("cannot disable core dumps")?;
    if config.node.is_none() {
        disable_huge_pages();
    }
    if config
        .relay
        .as_ref()
        .is_none_or(|relay| relay.mixing.is_some())
    {
        data_directory::prepare_data_directory(&config)?;
    }

    let shutdown = CancellationToken::new();
    if stop_on_stdin_close {
        let guard = shutdown.clone().drop_guard();
        std::thread::spawn(move || {
            let _guard = guard;
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink())
        });
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_THREAD_COUNT);
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            result = handle_termination(&shutdown) => result,
            result = run_services(config, shutdown.clone()) => result,
        }
    });
    runtime.shutdown_background();
    result.inspect(|()| tracing::info!("stopped"))
}

async fn run_services(mut config: Config, shutdown: CancellationToken) -> Result<()> {
    let version = env!("CARGO_PKG_VERSION");
    let curve_backend = asterism_lanes::check_backend()?.name();
    tracing::info!(
        version,
        process_id = std::process::id(),
        curve_backend,
        "starting"
    );
    let mut registry = Registry::with_prefix("asterism");
    let labeled_registry = registry.sub_registry_with_label(("version".into(), version.into()));
    labeled_registry.register("build_info", "Version of the binary", ConstGauge::new(1));
    if let Some(expiry) = certificate_expiry::CertificateExpiry::new(&config) {
        registry.register_collector(Box::new(expiry));
    }
    if config.relay.is_none() {
        registry.register_collector(Box::new(curve_backend::CurveBackendMetrics));
    }
    if let Some(identity) = config.node.take() {
        node::run_node(identity, config, registry, shutdown).await?;
    } else if let Some(randomness) = config.randomness {
        asterism_randomness::serve(randomness, &config.data_directory, registry, shutdown).await?;
    } else if let Some(relay) = config.relay {
        let relay = asterism_relay::start_relay(relay, &config.data_directory, registry, shutdown)?;
        tracing::info!(
            url = relay.url(),
            metrics_url = relay.metrics_url(),
            "relay is listening"
        );
        gateway_urls::follow_gateway_urls(
            config.path,
            relay.gateways().clone(),
            relay.peers().clone(),
        )?;
        relay.wait_until_stopped().await?;
    }
    Ok(())
}

/// Turns a signal into a shutdown request, and fails if the shutdown exceeds its timeout.
async fn handle_termination(shutdown: &CancellationToken) -> Result<()> {
    ignore_hangup()?;
    shutdown.run_until_cancelled(wait_for_termination()?).await;
    tracing::info!("shutting down");
    shutdown.cancel();
    tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    bail!("the shutdown did not finish within {SHUTDOWN_TIMEOUT:?}")
}
