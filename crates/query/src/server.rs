//! Startup and shutdown of the operator listener.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_cluster_api::Cluster;
use asterism_http::{Listener, TowerToHyperService};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::OperatorConfig;
use crate::metrics::EpochMetrics;
use crate::ranking::RankingCache;
use crate::retention::Retention;
use crate::routes::{Services, build_router};
use crate::scan::ScanPool;
use crate::sign_on::TrustedProxy;
use crate::tokens::TokenStore;

/// A higher `cache_mib` is probably a size in bytes.
const MAX_CACHE_MIB: usize = 1 << 20;
const CACHE_EXPIRY_INTERVAL: Duration = Duration::from_secs(30);

/// A bound operator listener.
pub struct OperatorServer {
    listener: Listener,
    services: Arc<Services>,
}

impl OperatorServer {
    /// Validates `config`, loads the tokens, binds the socket and registers this crate's metrics.
    pub async fn bind(
        config: OperatorConfig,
        cluster: Arc<dyn Cluster>,
        registry: &mut Registry,
    ) -> Result<Self> {
        ensure!(
            (1..=MAX_CACHE_MIB).contains(&config.cache_mib),
            "operator.cache_mib is {}, expected 1 to {MAX_CACHE_MIB}",
            config.cache_mib
        );
        if config.listener.tls.is_none() {
            require_loopback(&config.listener.address).await?;
        }
        let services = Arc::new(Services {
            tokens: TokenStore::load(&config)?,
            proxy: config.proxy.as_ref().map(TrustedProxy::load).transpose()?,
            rankings: Arc::new(RankingCache::new(config.cache_mib << 20)),
            refusal_limiter: Default::default(),
            export_pool: ScanPool::default(),
            epoch_metrics: EpochMetrics::new(registry),
            retention: Retention::new(&config, cluster.clone(), registry).await?,
            registration_lock: Default::default(),
            relay_removal_lock: Default::default(),
            cluster,
        });
        let listener = Listener::bind(&config.listener)?;
        listener.register_metrics(registry.sub_registry_with_prefix("operator"));
        Ok(Self { listener, services })
    }

    /// The bound address, with the actual port.
    pub fn local_address(&self) -> SocketAddr {
        self.listener.local_address()
    }

    /// Serves requests, and archives and expires closed epochs, until `shutdown` is cancelled.
    /// `/metrics` publishes `registry`.
    pub async fn run(self, registry: Arc<Registry>, shutdown: CancellationToken) {
        let Self { listener, services } = self;
        let service = TowerToHyperService::new(build_router(services.clone(), registry));
        let serve_requests = async {
            if let Err(error) = listener
                .serve(move |_| service.clone(), shutdown.clone())
                .await
            {
                tracing::error!(%error, "the operator listener failed");
                shutdown.cancel();
            }
        };
        let expire_snapshots = async {
            loop {
                tokio::time::sleep(CACHE_EXPIRY_INTERVAL).await;
                services
                    .rankings
                    .remove_expired_snapshots(&services.cluster.get_view());
            }
        };
        tokio::join!(
            serve_requests,
            shutdown.run_until_cancelled(services.retention.run()),
            shutdown.run_until_cancelled(expire_snapshots),
        );
    }
}

async fn require_loopback(address: &str) -> Result<()> {
    let mut resolved_addresses = tokio::net::lookup_host(address).await.map_err(|error| {
        anyhow::anyhow!("operator.listener.address {address:?} is invalid: {error}")
    })?;
    ensure!(
        resolved_addresses.all(|resolved| resolved.ip().to_canonical().is_loopback()),
        "operator.listener.address {address} is not a loopback address, so tokens would be sent \
         in plain text; set operator.listener.tls"
    );
    Ok(())
}
