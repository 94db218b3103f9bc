//! A cluster node with its collector and its operator listener.

use std::sync::Arc;

use anyhow::{Context, Result};
use asterism_collector::start_collector;
use asterism_query::OperatorServer;
use asterism_storage::OsDisk;
use asterism_transport::TransportOptions;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use super::certificate_expiry::watch_node_certificate;
use super::curve_backend::{CURVE_SERVICE, wait_for_disagreement};
use super::peer_certificates::watch_peer_certificates;
use super::resource_budget::MachineResources;
use crate::config::{Config, NodeConfig};

/// Runs the node until `shutdown` is cancelled or one of its services stops.
pub async fn run_node(
    identity: NodeConfig,
    config: Config,
    mut registry: Registry,
    shutdown: CancellationToken,
) -> Result<()> {
    let cluster_config = MachineResources::measure(&config.data_directory)
        .fit_budget(config.cluster.unwrap_or_default())
        .context("cannot start [node]")?;
    let transport = TransportOptions {
        node_id: identity.id.0,
        listen_address: identity.listen_address,
        ca_certificate_path: identity.ca_certificate_path,
        certificate_path: identity.certificate_path.clone(),
        private_key_path: identity.private_key_path,
    };
    let peer_options = transport.clone();
    let report_log = (config.report_log).map(|own| own.open_node_store(&config.data_directory));
    let node_shutdown = CancellationToken::new();
    let node = asterism_cluster::start_node(
        cluster_config,
        transport,
        &config.data_directory,
        report_log.transpose()?,
        &mut registry,
        node_shutdown.clone(),
    )
    .context("cannot start [node]")?;
    let cluster = node.cluster();
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move {
        cluster.report_causes(CURVE_SERVICE, vec![wait_for_disagreement().await]);
    }));
    let watch = watch_node_certificate(node.cluster(), identity.certificate_path);
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(watch));
    let disk = Arc::new(OsDisk::new(&config.data_directory).context("cannot open data_directory")?);
    let watch = watch_peer_certificates(node.cluster(), peer_options);
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(watch));
    let collector = (config.collector)
        .map(|config| {
            start_collector(
                config,
                node.cluster(),
                disk,
                &mut registry,
                shutdown.clone(),
            )
        })
        .transpose()
        .context("cannot start [collector]")?;
    let operator = match config.operator {
        Some(config) => Some(
            OperatorServer::bind(config, node.cluster(), &mut registry)
                .await
                .context("cannot start [operator]")?,
        ),
        None => None,
    };
    tracing::info!(
        node_id = identity.id.0,
        collector_address = collector
            .as_ref()
            .map(|collector| collector.local_address().to_string()),
        operator_address = operator
            .as_ref()
            .map(|operator| operator.local_address().to_string()),
        "node is listening"
    );

    let run_collector = async {
        match collector {
            Some(collector) => collector.wait_until_stopped().await?,
            None => shutdown.cancelled().await,
        }
        anyhow::Ok(())
    };
    let run_operator = async {
        if let Some(operator) = operator {
            operator.run(Arc::new(registry), shutdown.clone()).await;
        }
        Ok(())
    };
    let run_listeners = async {
        // Requests in progress wait for their commits, so the node stops after the listeners.
        let _guard = node_shutdown.drop_guard();
        tokio::try_join!(run_collector, run_operator)
    };
    let wait_for_node = async {
        let _guard = shutdown.drop_guard_ref();
        Ok(node.wait_until_stopped().await?)
    };
    tokio::try_join!(run_listeners, wait_for_node).map(drop)
}
