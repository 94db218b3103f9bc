//! Settings of one replica.

use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use asterism_http::{AddressResolver, ListenerConfig, ProxyConfigError};
use asterism_oprf::MAX_BATCH_SIZE;
use asterism_protocol::{EpochSchedule, NamedSchedule, Schedules};
use serde::{Deserialize, Serialize};

use crate::{RandomnessError, Result};

/// The `[randomness]` section of a replica's `config.toml`. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomnessConfig {
    /// Serves clients.
    pub listener: ListenerConfig,
    /// Serves the other replicas, operator commands and `/metrics`.
    pub admin_listener: ListenerConfig,
    /// URLs of the admin listeners of the other replicas. Default: none.
    #[serde(default)]
    pub peer_urls: Vec<String>,
    /// File with the secret that authenticates replicas and the operator. Default: `replica.key`.
    #[serde(default = "get_default_secret_path")]
    pub secret_path: PathBuf,
    /// Longest downtime that ends an epoch without a delay or the operator. Default: 300.
    #[serde(default = "get_default_max_restart_gap_s")]
    pub max_restart_gap_s: u64,
    /// Lets this replica generate the first seed of a named schedule, once no peer has one. Only one
    /// replica of a service may have it. Default: false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub generates_seeds: bool,
    /// The cluster's default schedule.
    pub epochs: EpochSchedule,
    /// The cluster's other schedules. Each has a key chain of its own. Default: none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_schedules: Vec<NamedSchedule>,
    /// The limit per client address.
    #[serde(default)]
    pub rate_limit: RateLimitConfig,
}

impl RandomnessConfig {
    /// Returns the default settings of a replica without peers.
    pub fn new(
        listener: ListenerConfig,
        admin_listener: ListenerConfig,
        epochs: EpochSchedule,
    ) -> Self {
        Self {
            listener,
            admin_listener,
            peer_urls: Vec::new(),
            secret_path: get_default_secret_path(),
            max_restart_gap_s: get_default_max_restart_gap_s(),
            generates_seeds: false,
            epochs,
            named_schedules: Vec::new(),
            rate_limit: RateLimitConfig::default(),
        }
    }

    /// Returns the default schedule and the named ones.
    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.epochs, &self.named_schedules)
    }

    /// Interprets relative paths as relative to `config_directory`.
    pub fn resolve_paths(&mut self, config_directory: &Path) {
        let tls_paths = self
            .listener
            .paths_mut()
            .chain(self.admin_listener.paths_mut());
        for path in tls_paths.chain([&mut self.secret_path]) {
            *path = config_directory.join(&path);
        }
    }

    /// Returns an error that names the first key with an unusable value.
    pub fn validate(&self) -> Result<()> {
        let refuse = |message| Err(RandomnessError::Config(message));
        let limit = &self.rate_limit;
        for (key, value, minimum) in [
            ("epochs.length_s", self.epochs.length_s, 1),
            (
                "rate_limit.evaluations_per_s",
                limit.evaluations_per_s.into(),
                1,
            ),
            (
                "rate_limit.burst_evaluations",
                limit.burst_evaluations.into(),
                MAX_BATCH_SIZE as u64,
            ),
        ] {
            if value < minimum {
                return refuse(format!("{key} is {value}, expected at least {minimum}"));
            }
        }
        limit.to_address_resolver()?;
        if let Err(error) = self.schedules().validate() {
            return refuse(format!("named_schedules: {error}"));
        }
        for url in &self.peer_urls {
            if !reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
                return refuse(format!(
                    "peer_urls entry {url:?} is not an http or https URL"
                ));
            }
        }
        Ok(())
    }
}

/// A token bucket for each client address on each replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimitConfig {
    /// Sustained rate. Default: 10.
    pub evaluations_per_s: u32,
    /// Capacity of the bucket. Default: 262,144, which is a first day of 1,000 clients with 25
    /// metrics of 8 attributes.
    pub burst_evaluations: u32,
    /// The header in which a reverse proxy passes the client's address, such as `x-forwarded-for`.
    /// Default: none, because a client that connects directly could forge it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_address_header: Option<String>,
    /// The number of entries that the proxies append to that header. Required with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy_entry_count: Option<NonZeroU8>,
}

impl RateLimitConfig {
    pub(crate) fn to_address_resolver(&self) -> Result<AddressResolver, ProxyConfigError> {
        AddressResolver::new(
            self.client_address_header.as_deref(),
            self.proxy_entry_count,
        )
    }

    /// Returns a limit above any replica's capacity, for simulated clients that share an address.
    pub fn unlimited() -> Self {
        Self {
            evaluations_per_s: 1_000_000_000,
            burst_evaluations: 1_000_000_000,
            ..Self::default()
        }
    }
}

impl Default for RateLimitConfig {
    fn default() -> Self {
        Self {
            evaluations_per_s: 10,
            burst_evaluations: 262_144,
            client_address_header: None,
            proxy_entry_count: None,
        }
    }
}

fn get_default_secret_path() -> PathBuf {
    "replica.key".into()
}

fn get_default_max_restart_gap_s() -> u64 {
    300
}
