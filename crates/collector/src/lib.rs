//! The collector: the public endpoint that turns reports into durable intakes.
//!
//! A report passes through these modules in order:
//!
//! 1. `dispatch` gives its connection to a worker thread, and `routes` selects the handler,
//!    through the `gateway` if the request uses Oblivious HTTP, or through `mixing` if it carries
//!    envelopes. `senders` checks its token.
//! 2. `admission` delays or refuses it, unread, if the node or the cluster is overloaded.
//! 3. `catalog` validates its header against the metrics and epochs, and `fair_share` refuses it if
//!    its metric takes too much of a scarce resource.
//! 4. `opening` hashes it. For a submitter, it also opens each layer whose key is among the
//!    `revealed_keys`, and a large batch first waits for the pending keys that it needs.
//! 5. `intake_queue` joins it with other requests' reports and commits them to the cluster.
//!
//! After a loss, `replay` takes reports from the report log through step 4.
//!
//! Step 1 is in `server`, and the others are in `ingest`. The collector keeps no durable state, apart from the
//! versions of the relays' disks. It acknowledges a report only after the cluster has.

mod certificate_probe;
mod config;
mod ingest;
mod key_file;
mod metrics;
mod public_keys;
mod rejection;
mod revealed_keys;
mod server;

use std::net::SocketAddr;
use std::sync::Arc;

use asterism_cluster_api::Cluster;
use asterism_credentials::TokenFileError;
use asterism_http::upstream::UpstreamError;
use asterism_http::{Listener, ListenerError, ServerLimits, WorkerPool};
use asterism_storage::Disk;
use asterism_witness::Witness;
use prometheus_client::registry::Registry;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use crate::config::CollectorConfig;
use crate::ingest::admission::Admission;
use crate::ingest::catalog::SharedCatalog;
use crate::ingest::disk_shares::{DiskAccounts, follow_sealed_sizes};
use crate::ingest::fair_share::{CreditAccounts, maintain_accounts};
use crate::ingest::replay::open_replay_batches;
pub use crate::key_file::{KeyEntry, KeyFile, generate_ohttp_key_file, generate_signing_key_file};
use crate::metrics::CollectorMetrics;
use crate::public_keys::RandomnessPoller;
use crate::server::dispatch::Dispatcher;
use crate::server::gateway::Gateway;
use crate::server::senders::Senders;
use crate::server::signer::SignerFile;
pub use crate::server::signer::read_verification_key;

/// Binds the listener and serves until `shutdown` is cancelled.
///
/// It is a witness of the relays, with a file on `disk`. Connections run on the collector's own threads, and background tasks on the current runtime.
pub fn start_collector(
    config: CollectorConfig,
    cluster: Arc<dyn Cluster>,
    disk: Arc<dyn Disk>,
    registry: &mut Registry,
    shutdown: CancellationToken,
) -> Result<RunningCollector, CollectorError> {
    config.validate_ranges()?;
    let gateway = config
        .ohttp_key_path
        .as_deref()
        .map(Gateway::load)
        .transpose()?;
    let signer_file = Arc::new(SignerFile::new(config.signing_key_path.clone()));
    if config.signing_key_path.exists() {
        signer_file.load_signer()?;
    }
    // `admission` leaves this quarter free of large bodies.
    let buffer_memory_bytes = (config.request_memory_mib << 20) / 4;
    let limits = ServerLimits::for_clients(config.max_connections, buffer_memory_bytes);
    let listener = Listener::bind(&config.listener)?
        .with_limits(limits)
        .with_http2();
    let senders = Senders::load(&config, listener.local_address().ip())?;
    let limits = listener.limits();
    let registry = registry.sub_registry_with_prefix("collector");
    listener.register_metrics(registry);
    let context = Arc::new(Context {
        admission: Admission::new(&config),
        credit_accounts: CreditAccounts::default(),
        disk_accounts: DiskAccounts::default(),
        metrics: CollectorMetrics::new(registry),
        runtime: tokio::runtime::Handle::current(),
        cluster,
        config,
    });
    (context.admission.pause_detector.start_thread()).map_err(CollectorError::Thread)?;
    let poller = RandomnessPoller::new(context.clone())?;
    let pool = WorkerPool::start("collector", context.config.get_thread_count())
        .map_err(CollectorError::Thread)?;
    let catalog = Arc::new(SharedCatalog::new(context.clone()));
    let background_tasks = [
        tokio::spawn(poller.poll_replicas()),
        tokio::spawn(catalog.clone().follow_cluster()),
        tokio::spawn(maintain_accounts(context.clone())),
        tokio::spawn(follow_sealed_sizes(context.clone())),
    ]
    .map(AbortOnDropHandle::new);
    // A replay leaves half of the threads' cores to the live traffic.
    let replay_tasks = (0..context.config.get_thread_count().div_ceil(2))
        .map(|_| tokio::spawn(open_replay_batches(context.clone(), catalog.clone())));
    let background_tasks = (
        background_tasks,
        Vec::from_iter(replay_tasks.map(AbortOnDropHandle::new)),
    );
    let collector = Arc::new(Collector {
        context,
        catalog,
        gateway,
        senders,
        signer_file,
        witness: Witness::start(disk).map_err(CollectorError::Thread)?,
    });
    let dispatcher = Dispatcher::start(collector, pool.workers.clone(), limits, &shutdown)
        .map_err(CollectorError::Thread)?;
    let (local_address, url) = (listener.local_address(), listener.url());
    let task = tokio::spawn(async move {
        let _guards = background_tasks;
        let dispatch = move |connection| dispatcher.dispatch_connection(connection);
        pool.run_accept_loop(listener.accept_connections(dispatch, shutdown))
            .await
    });
    Ok(RunningCollector {
        local_address,
        url,
        task,
    })
}

/// A collector that is serving.
#[derive(Debug)]
pub struct RunningCollector {
    local_address: SocketAddr,
    url: String,
    task: JoinHandle<Result<(), ListenerError>>,
}

impl RunningCollector {
    /// The bound address, with the actual port.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// The base URL, without a trailing slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns once shutdown was requested and the requests in progress were answered. Stop the
    /// cluster only afterwards, because those requests wait for their commits.
    pub async fn wait_until_stopped(self) -> Result<(), CollectorError> {
        Ok(self.task.await??)
    }
}

/// Why a collector could not start or continue.
#[derive(Debug, thiserror::Error)]
pub enum CollectorError {
    /// A setting is out of range.
    #[error("collector.{key} is {value}, expected {minimum} to {maximum}")]
    Setting {
        /// The configuration key.
        key: &'static str,
        /// Its value.
        value: u64,
        /// The lowest valid value.
        minimum: u64,
        /// The highest valid value.
        maximum: u64,
    },
    /// The settings of the randomness service are invalid.
    #[error("collector.randomness_urls or randomness_ca_certificate_path: {0}")]
    Randomness(UpstreamError),
    /// The key file of the Oblivious HTTP gateway is unusable.
    #[error("cannot load collector.ohttp_key_path {path}: {reason}")]
    OhttpKey {
        /// The key file.
        path: std::path::PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The file of the signing keys is unusable.
    #[error("cannot load collector.signing_key_path {path}: {reason}")]
    SigningKey {
        /// The key file.
        path: std::path::PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A file of sender tokens is unusable.
    #[error(transparent)]
    SenderTokens(#[from] TokenFileError),
    /// The collector could accept no report.
    #[error(
        "collector.require_sender_token is true, but neither {relay_tokens_path} nor \
         {submitter_tokens_path} has a token"
    )]
    NoSenderToken {
        /// The token file of the relays.
        relay_tokens_path: std::path::PathBuf,
        /// The token file of the submitters.
        submitter_tokens_path: std::path::PathBuf,
    },
    /// The listener failed.
    #[error(transparent)]
    Listener(#[from] ListenerError),
    /// A worker thread could not start.
    #[error("cannot start a collector thread: {0}")]
    Thread(std::io::Error),
    /// The accept loop panicked, or its runtime stopped.
    #[error("the collector's accept loop ended unexpectedly")]
    Task(#[from] tokio::task::JoinError),
}

/// What requests and background tasks share.
struct Context {
    config: CollectorConfig,
    cluster: Arc<dyn Cluster>,
    admission: Admission,
    credit_accounts: CreditAccounts,
    disk_accounts: DiskAccounts,
    metrics: CollectorMetrics,
    /// Runs everything except connections and intakes.
    runtime: tokio::runtime::Handle,
}

/// The request handler. Its methods are in `routes` and `ingest`.
struct Collector {
    context: Arc<Context>,
    catalog: Arc<SharedCatalog>,
    gateway: Option<Gateway>,
    senders: Senders,
    signer_file: Arc<SignerFile>,
    witness: Witness,
}
