//! A relay between clients and the collectors of one cluster. `docs/relay.md` describes it.
//!
//! It stores, shuffles and forwards uploads, and it forwards Oblivious HTTP (RFC 9458) at once.
//! It sees client addresses but no reports, and the collectors see reports but no addresses. That
//! separation holds only if the relay's operator is independent of the cluster's.

#![forbid(unsafe_code)]

mod config;
mod evaluations;
mod failures;
mod gateways;
mod metrics;
mod mixing;
mod oblivious;
mod quota;
mod routes;
mod stalls;
mod upstream;

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use asterism_credentials::TokenFileError;
use asterism_http::upstream::UpstreamError;
use asterism_http::{
    Listener, ListenerError, Request, Response, ServerLimits, WorkerPool, service_fn,
};
use asterism_storage::StorageError;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use prometheus_client::registry::Registry;
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::sync::CancellationToken;

pub use crate::config::{MixingConfig, RateLimitConfig, RelayConfig};
use crate::evaluations::EvaluationForwarder;
pub use crate::evaluations::ForwardingFile;
use crate::gateways::Gateways;
use crate::metrics::{StateMetrics, handle_metrics_request};
use crate::mixing::Mixing;
pub use crate::mixing::configuration::{ConfigurationCache, ConfigurationFault};
use crate::routes::Relay;
pub use crate::stalls::StallBackoffs;

/// Binds the listeners and serves on threads of its own until `shutdown` is cancelled. Only a
/// mixing relay uses `data_directory`.
pub fn start_relay(
    config: RelayConfig,
    data_directory: &Path,
    mut registry: Registry,
    shutdown: CancellationToken,
) -> Result<RunningRelay, RelayError> {
    config.validate()?;
    // The spool, the peers and the forwarding share the wake-ups of the first thread's connections.
    let pool = WorkerPool::for_clients()?;
    let workers = pool.workers.clone();
    let runtime_guard = workers.runtimes[0].enter();
    let memory_bytes = (config.request_memory_mib as usize) << 20;
    let limits = ServerLimits::for_clients(config.max_connections, memory_bytes);
    let listener = Listener::bind(&config.listener)?.with_limits(limits);
    let metrics_listener = config
        .metrics_listener
        .as_ref()
        .map(Listener::bind)
        .transpose()?;
    let gateways = Arc::new(Gateways::new(&config)?);
    // The spool outlives the listeners, so that the uploads in progress get their answers.
    let spool_shutdown = CancellationToken::new();
    let spool_guard = spool_shutdown.clone().drop_guard();
    let (mut servers, mut polls, mut mixing) = (Vec::new(), JoinSet::new(), None);
    if let Some(config) = &config.mixing {
        let peer_listener = Listener::bind(&config.peer_listener)?;
        let state = Arc::new(Mixing::start(
            config,
            data_directory,
            gateways.clone(),
            spool_shutdown,
        )?);
        mixing = Some(state.clone());
        servers.push(serve_private_listener(
            peer_listener,
            state,
            &shutdown,
            async |mixing, request| {
                let result = mixing.handle_peer_request(request).await;
                result.unwrap_or_else(|problem| problem.to_response())
            },
        ));
    }
    let relay_registry = registry.sub_registry_with_prefix("relay");
    let relay = Arc::new(Relay::new(
        gateways.clone(),
        mixing,
        EvaluationForwarder::watch(&config.forwarding_path)?,
        &config.rate_limit,
        relay_registry,
    )?);
    match &relay.mixing {
        Some(mixing) => {
            mixing.clone().start_polls(&mut polls);
            polls.spawn(mixing.clone().watch_server_certificates(config.clone()));
            if let Some(files) = &config.listener.tls {
                polls.spawn((mixing.clone()).watch_certificate(files.certificate_path.clone()));
            }
        }
        None => {
            let gateways = gateways.clone();
            polls
                .spawn((gateways.clone()).run_polls(move |url| gateways.clone().poll_gateway(url)));
        }
    }
    let mixing = (relay.mixing.as_ref()).map_or_else(Weak::new, Arc::downgrade);
    listener.register_metrics(relay_registry);
    relay_registry.register_collector(Box::new(StateMetrics(relay.clone())));
    let (url, metrics_url) = (listener.url(), metrics_listener.as_ref().map(Listener::url));
    servers.extend(metrics_listener.map(|listener| {
        serve_private_listener(
            listener,
            Arc::new((relay.clone(), registry)),
            &shutdown,
            async |state, request| handle_metrics_request(&state.0, &state.1, &request),
        )
    }));
    let create_service = move |address| {
        let relay = relay.clone();
        service_fn(move |request| {
            let relay = relay.clone();
            async move { Ok::<_, Infallible>(relay.handle_request(request, address).await) }
        })
    };
    servers.push((listener.serve_on_workers(workers.clone(), create_service, shutdown)).boxed());
    drop(runtime_guard);
    let task = tokio::spawn(pool.run_accept_loop(async move {
        let _guards = (polls, spool_guard);
        try_join_all(servers).await.map(drop)
    }));
    Ok(RunningRelay {
        url,
        metrics_url,
        gateways: GatewayList(Arc::downgrade(&gateways)),
        peers: PeerList(mixing),
        task,
    })
}

fn serve_private_listener<
    S: Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
>(
    listener: Listener,
    state: Arc<S>,
    shutdown: &CancellationToken,
    handle_request: impl Fn(Arc<S>, Request) -> F + Copy + Send + 'static,
) -> BoxFuture<'static, Result<(), ListenerError>> {
    let create_service = move |_| {
        let state = state.clone();
        service_fn(move |request| handle_request(state.clone(), request).map(Ok::<_, Infallible>))
    };
    listener.serve(create_service, shutdown.clone()).boxed()
}

/// A relay that is serving.
#[derive(Debug)]
pub struct RunningRelay {
    url: String,
    metrics_url: Option<String>,
    gateways: GatewayList,
    peers: PeerList,
    task: JoinHandle<Result<(), ListenerError>>,
}

/// The collectors of a running relay.
#[derive(Clone, Debug)]
pub struct GatewayList(Weak<Gateways>);

impl GatewayList {
    /// Replaces [`RelayConfig::gateway_urls`]. After an error, the previous list stays.
    pub fn set_urls(&self, urls: &[String]) -> Result<(), RelayError> {
        (self.0.upgrade()).map_or(Ok(()), |gateways| gateways.set_urls(urls))
    }
}

/// The other relays of a running relay.
#[derive(Clone, Debug)]
pub struct PeerList(Weak<Mixing>);

impl PeerList {
    /// Forgets the relays that [`MixingConfig::peer_urls`] no longer lists.
    pub fn retain_peers(&self, config: &MixingConfig) -> Result<(), RelayError> {
        (self.0.upgrade()).map_or(Ok(()), |mixing| mixing.retain_peers(config))
    }
}

impl RunningRelay {
    /// The base URL of the public listener.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The base URL of `metrics_listener`.
    pub fn metrics_url(&self) -> Option<&str> {
        self.metrics_url.as_deref()
    }

    /// The collectors to which it sends.
    pub fn gateways(&self) -> &GatewayList {
        &self.gateways
    }

    /// The relays that it asks for receipts.
    pub fn peers(&self) -> &PeerList {
        &self.peers
    }

    /// Returns once shutdown was requested and the requests in progress were answered.
    pub async fn wait_until_stopped(self) -> Result<(), RelayError> {
        Ok(self.task.await??)
    }
}

/// Why a relay could not start or continue.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// The settings for a reverse proxy are incomplete or invalid.
    #[error(transparent)]
    Proxy(#[from] asterism_http::ProxyConfigError),
    /// A setting is out of range.
    #[error("relay.{key} is {value}, expected {} to {}", range.start(), range.end())]
    Setting {
        /// The configuration key.
        key: &'static str,
        /// Its value.
        value: u64,
        /// The valid values.
        range: RangeInclusive<u64>,
    },
    /// A mixing relay has no usable name.
    #[error(
        "relay.mixing.name is {0:?}, expected 1 to 64 letters, digits, '-', '_' or '.' that no other relay has"
    )]
    Name(String),
    /// The zone cannot be shown or compared reliably.
    #[error(
        "relay.mixing.zone is {0:?}, expected at most 255 bytes without a control character or surrounding spaces"
    )]
    Zone(String),
    /// The data directory is that of another relay.
    #[error(
        "the data directory belongs to relay {owner:?}, but relay.mixing.name is {name:?}; check which volume is mounted"
    )]
    ForeignDirectory {
        /// The name in the directory.
        owner: String,
        /// The configured name.
        name: String,
    },
    /// The relay has no collector.
    #[error("relay.gateway_urls is empty, expected the base URL of at least one collector")]
    NoGateway,
    /// A mixing relay has no token.
    #[error("relay.gateway_token_path is missing, which [relay.mixing] requires")]
    NoGatewayToken,
    /// The settings of the gateways are invalid.
    #[error("relay.gateway_urls or gateway_ca_certificate_path: {0}")]
    Gateway(UpstreamError),
    /// The file of the relay's token is unusable.
    #[error("relay.gateway_token_path: {0}")]
    GatewayToken(TokenFileError),
    /// The settings of the peers are invalid.
    #[error("relay.mixing.peer_url, peer_urls or peer_ca_certificate_path: {0}")]
    Peer(UpstreamError),
    /// The file of the peers' token is unusable.
    #[error("relay.mixing.peer_token_path: {0}")]
    PeerToken(TokenFileError),
    /// The file that enables the forwarding of evaluations is unusable.
    #[error("cannot load {0}: {1}")]
    Forwarding(PathBuf, Box<dyn std::error::Error + Send + Sync>),
    /// The data directory is unusable.
    #[error("cannot load the spool: {0}")]
    Spool(#[from] StorageError),
    /// A listener failed.
    #[error(transparent)]
    Listener(#[from] ListenerError),
    /// The accept loop panicked, or its runtime stopped.
    #[error("the relay's accept loop ended unexpectedly")]
    Task(#[from] tokio::task::JoinError),
}
