//! An Oblivious HTTP relay (RFC 9458) for the collectors of one cluster.
//!
//! It sees client addresses but no reports, and the collectors see reports but no addresses. That
//! separation holds only if the relay's operator is independent of the cluster's.

mod forwarder;
mod metrics;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use asterism_http::upstream::UpstreamError;
use asterism_http::{Listener, ListenerConfig, ListenerError, ServerLimits, service_fn};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::forwarder::Forwarder;
use crate::metrics::serve_metrics;

/// Binds the listeners and serves on the current runtime until `shutdown` is cancelled.
pub fn start_relay(
    config: RelayConfig,
    mut registry: Registry,
    shutdown: CancellationToken,
) -> Result<RunningRelay, RelayError> {
    if config.gateway_urls.is_empty() {
        return Err(RelayError::Setting(
            "relay.gateway_urls is empty, expected the base URL of at least one collector",
        ));
    }
    if config.max_connections == 0 {
        return Err(RelayError::Setting(
            "relay.max_connections is 0, expected at least 1",
        ));
    }
    if config.gateway_timeout_ms == 0 {
        return Err(RelayError::Setting(
            "relay.gateway_timeout_ms is 0, expected at least 1",
        ));
    }
    let relay_registry = registry.sub_registry_with_prefix("relay");
    let forwarder = Arc::new(Forwarder::new(&config, relay_registry).map_err(RelayError::Gateway)?);
    let limits = ServerLimits {
        max_connections: config.max_connections,
        ..ServerLimits::default()
    };
    let listener = Listener::bind(&config.listener)?.with_limits(limits);
    listener.register_metrics(relay_registry);
    let metrics_listener = config
        .metrics_listener
        .as_ref()
        .map(Listener::bind)
        .transpose()?;
    let service = service_fn(move |request| {
        let forwarder = forwarder.clone();
        async move { Ok::<_, Infallible>(forwarder.handle_request(request).await) }
    });
    Ok(RunningRelay {
        url: listener.url(),
        metrics_url: metrics_listener.as_ref().map(Listener::url),
        task: tokio::spawn(async move {
            tokio::try_join!(
                listener.serve(move |_| service.clone(), shutdown.clone()),
                serve_metrics(metrics_listener, registry, shutdown),
            )
            .map(drop)
        }),
    })
}

/// The `[relay]` section of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// The public listener. Clients post to its root path.
    pub listener: ListenerConfig,
    /// A private listener that serves `/metrics` without a token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics_listener: Option<ListenerConfig>,
    /// Base URLs of the collectors, which are used in turn.
    pub gateway_urls: Vec<String>,
    /// PEM file of the CA that signs the collectors' certificates. Default: the system's roots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_ca_certificate_path: Option<PathBuf>,
    /// Limit on one request to a collector.
    pub gateway_timeout_ms: u64,
    /// Limit on open client connections.
    pub max_connections: u32,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            listener: ListenerConfig::new("127.0.0.1:8090"),
            metrics_listener: None,
            gateway_urls: Vec::new(),
            gateway_ca_certificate_path: None,
            gateway_timeout_ms: 15_000,
            max_connections: ServerLimits::default().max_connections,
        }
    }
}

/// A relay that is serving.
#[derive(Debug)]
pub struct RunningRelay {
    url: String,
    metrics_url: Option<String>,
    task: JoinHandle<Result<(), ListenerError>>,
}

impl RunningRelay {
    /// The URL to which clients post.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The base URL of `metrics_listener`.
    pub fn metrics_url(&self) -> Option<&str> {
        self.metrics_url.as_deref()
    }

    /// Returns once shutdown was requested and the requests in progress were answered.
    pub async fn wait_until_stopped(self) -> Result<(), RelayError> {
        Ok(self.task.await??)
    }
}

/// Why a relay could not start or continue.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// A setting is out of range.
    #[error("{0}")]
    Setting(&'static str),
    /// The settings of the gateways are invalid.
    #[error("relay.gateway_urls or gateway_ca_certificate_path: {0}")]
    Gateway(UpstreamError),
    /// The listener failed.
    #[error(transparent)]
    Listener(#[from] ListenerError),
    /// The accept loop panicked, or its runtime stopped.
    #[error("the relay's accept loop ended unexpectedly")]
    Task(#[from] tokio::task::JoinError),
}
