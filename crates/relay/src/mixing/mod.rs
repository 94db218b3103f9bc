//! The mixing part of a relay: its spool, its peers and the configuration that it passes on.

mod certificate;
pub(crate) mod configuration;
mod configuration_store;
mod environment;
mod name;
mod peers;
mod sync;
mod witnesses;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use asterism_http::{Method, OCTET_STREAM, Problem, Request, Response, StatusCode, build_response};
use asterism_protocol::{Epoch, ProblemType};
use asterism_spool::{PeerError, Refusal, Spool};
use asterism_storage::{OsDisk, StorageError};
use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use tokio_util::sync::CancellationToken;

use self::configuration_store::{ConfigurationStore, read_clocks};
use self::environment::RelayEnvironment;
use self::peers::{NAME_PATH, Peers, SPOOL_PATH_PREFIX, WARM_UP_PATH, read_message};
use self::witnesses::Witnesses;
use crate::gateways::Gateways;
use crate::routes::{build_unavailable, mark_as_refusal};
use crate::{MixingConfig, RelayError};

pub(crate) struct Mixing {
    pub spool: Spool,
    pub configurations: Arc<ConfigurationStore>,
    /// The requests and health checks that the spool has refused with 503, by `reason`.
    pub refusals: Family<[(&'static str, &'static str); 1], Counter>,
    environment: Arc<RelayEnvironment>,
    /// `version` and `is_synchronized` of the latest directive.
    committed_state: Mutex<Option<(u64, bool)>>,
    zone: String,
    has_certificate_expired: AtomicBool,
    /// A server with which a new handshake has failed, and why.
    untrusted_server: Mutex<Option<String>>,
}

impl Mixing {
    pub fn start(
        config: &MixingConfig,
        data_directory: &Path,
        gateways: Arc<Gateways>,
        shutdown: CancellationToken,
    ) -> Result<Self, RelayError> {
        let disk =
            OsDisk::new(data_directory).map_err(|error| StorageError::io(data_directory, error))?;
        let config = MixingConfig {
            name: name::load_name(config, &disk)?,
            ..config.clone()
        };
        let peers = Peers::new(&config)?;
        let environment = Arc::new(RelayEnvironment {
            peers,
            witnesses: Witnesses::new(gateways.clone()),
            gateways,
        });
        let (disk, settings) = (Arc::new(disk), config.to_spool_settings());
        Ok(Self {
            configurations: ConfigurationStore::load(disk.clone(), settings.max_delay)?.into(),
            spool: Spool::start(settings, disk, environment.clone(), shutdown)?,
            refusals: Family::default(),
            environment,
            committed_state: Mutex::default(),
            zone: config.zone,
            has_certificate_expired: AtomicBool::default(),
            untrusted_server: Mutex::default(),
        })
    }

    /// Stops waiting for the relays that have left `peer_urls` when it looks up a receipt.
    pub fn retain_peers(&self, config: &MixingConfig) -> Result<(), RelayError> {
        let peer_count = self.environment.peers.retain_urls(config)?;
        self.spool.set_configured_peer_count(peer_count);
        Ok(())
    }

    pub fn serve_health(&self) -> Result<Response, Problem> {
        self.check_health().map_err(build_unavailable)?;
        Ok(build_response("text/plain", "ok\n"))
    }

    /// Checks that clients can report, and that the loss of one more relay's disk would lose nothing.
    fn check_health(&self) -> Result<(), String> {
        let RelayEnvironment {
            peers, gateways, ..
        } = &*self.environment;
        // An outage of the cluster ends by itself, but a wrong token or CA needs an operator.
        if gateways.is_relay_refused() {
            return Err((gateways.health).append_failure("no collector accepts this relay"));
        }
        self.serve_configuration()?;
        let result = (self.configurations.cache.lock()).check_named_schedules(read_clocks());
        for epoch in result.map_err(|fault| gateways.health.append_failure(fault))? {
            (self.spool.check_named_admission(epoch))
                .map_err(|refusal| self.record_refusal(refusal))?;
        }
        if !self.spool.is_caught_up() {
            return Err((peers.health).append_failure("a peer has yet to restore its copies"));
        }
        // Until then, the loss of a neighbor's disk would mark the open epochs as incomplete.
        let is_uncommitted = matches!(*self.committed_state.lock(), Some((_, false)));
        match is_uncommitted && self.spool.create_sync().spool.is_synchronized {
            true => Err("the cluster has yet to record that this relay has its copies".into()),
            false => Ok(()),
        }
    }

    /// Returns each schedule's signed configuration, unless the upload that follows it would be refused.
    pub fn serve_configuration(&self) -> Result<Vec<Bytes>, String> {
        // The lock makes the spool learn of a document before any client does.
        let result = (self.configurations.cache.lock())
            .serve_documents(read_clocks(), |configuration| {
                self.spool.handle_configuration(configuration)
            });
        let gateway_health = &self.environment.gateways.health;
        let (epoch, documents) = result.map_err(|fault| gateway_health.append_failure(fault))?;
        (self.spool.check_admission(epoch)).map_err(|refusal| self.record_refusal(refusal))?;
        Ok(documents)
    }

    /// Returns the response that an upload of `epoch` would get, if it would be refused.
    pub fn check_admission(&self, epoch: Epoch) -> Result<(), Problem> {
        (self.spool.check_admission(epoch)).map_err(|refusal| self.build_refusal(refusal))?;
        let result = self.configurations.cache.lock().check_keys(epoch);
        result.map_err(|fault| mark_as_refusal(build_unavailable(fault)))
    }

    pub fn build_refusal(&self, refusal: Refusal) -> Problem {
        let (status, problem_type) = match refusal {
            Refusal::EpochClosing(_) => (StatusCode::GONE, ProblemType::EpochClosed),
            Refusal::EpochNotStarted(_) => (StatusCode::TOO_EARLY, ProblemType::EpochNotStarted),
            _ => return mark_as_refusal(build_unavailable(self.record_refusal(refusal))),
        };
        Problem::new(status, refusal.to_string()).with_type(problem_type.as_uri())
    }

    pub async fn handle_peer_request(&self, request: Request) -> Result<Response, Problem> {
        let (peers, path) = (&self.environment.peers, request.uri().path());
        if path == "/healthz" {
            return self.serve_health();
        }
        let is_for_spool = path.strip_prefix(SPOOL_PATH_PREFIX) == Some(&peers.own_name);
        if request.method() != Method::POST
            || !(is_for_spool || [NAME_PATH, WARM_UP_PATH].contains(&path))
        {
            return Err(Problem::not_found());
        }
        peers.authenticate_sender(&request)?;
        if path == NAME_PATH {
            return Ok(build_response("text/plain", peers.own_name.clone()));
        }
        let body = read_message(request).await?;
        if !is_for_spool {
            return Ok(build_response("text/plain", ""));
        }
        match self.spool.handle_peer_request(body).await {
            Ok(response) => Ok(build_response(OCTET_STREAM, response)),
            Err(error @ (PeerError::Refused(_) | PeerError::Write(_))) => {
                Err(build_unavailable(error))
            }
            Err(error) => Err(Problem::new(StatusCode::BAD_REQUEST, error.to_string())),
        }
    }

    /// Counts `refusal`, and returns its description.
    fn record_refusal(&self, refusal: Refusal) -> String {
        (self
            .refusals
            .get_or_create(&[("reason", refusal.to_label())]))
        .inc();
        let RelayEnvironment {
            peers,
            gateways,
            witnesses,
        } = &*self.environment;
        match refusal {
            Refusal::NoPeer => peers.health.append_failure(refusal),
            Refusal::NoWitness => witnesses.health.append_failure(refusal),
            _ if gateways.count_healthy_gateways() == 0 => gateways.health.append_failure(refusal),
            _ => refusal.to_string(),
        }
    }
}
