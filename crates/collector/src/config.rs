//! The `[collector]` section of a node's configuration.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use asterism_http::ListenerConfig;
use serde::{Deserialize, Serialize};

use crate::CollectorError;

/// Settings of a collector.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CollectorConfig {
    /// The public listener.
    pub listener: ListenerConfig,
    /// Base URLs of the randomness replicas, whose public keys `/v1/config` mirrors.
    pub randomness_urls: Vec<String>,
    /// PEM file of the CA that signs the replicas' certificates. Default: the system's roots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub randomness_ca_certificate_path: Option<PathBuf>,
    /// Has no effect. `init` of release 0.4.0-dev wrote it.
    #[serde(skip_serializing)]
    pub randomness_gap_token: Option<String>,
    /// Key file of the Oblivious HTTP gateway, equal on all collectors. Default: no gateway.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ohttp_key_path: Option<PathBuf>,
    /// Key file with which the configuration for mixing relays is signed, equal on all collectors.
    /// Without relays it need not exist.
    pub signing_key_path: PathBuf,
    /// Token file of the senders that keep response times to themselves. It need not exist.
    pub submitter_tokens_path: PathBuf,
    /// Token file of the relays that pass responses on to clients. It need not exist.
    pub relay_tokens_path: PathBuf,
    /// Whether reports without a token of either file get 401. Default: if the listener is not on
    /// loopback, and a file has a token at the start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub require_sender_token: Option<bool>,
    /// Limit on connection threads, and separately on batch threads. Default: the core count.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_threads: Option<usize>,
    /// Limit on open connections.
    pub max_connections: u32,
    /// Minimum time between two intakes of an epoch. A higher value trades latency for CPU.
    pub flush_interval_ms: u64,
    /// Memory for request bodies and uncommitted intakes. Requests beyond it get 503.
    pub request_memory_mib: usize,
    /// Memory for the revealed keys of each open epoch. 0 leaves all opening to the shards.
    pub key_cache_mib: usize,
}

impl Default for CollectorConfig {
    fn default() -> Self {
        Self {
            listener: ListenerConfig::new("127.0.0.1:8080"),
            randomness_urls: Vec::new(),
            randomness_gap_token: None,
            randomness_ca_certificate_path: None,
            ohttp_key_path: None,
            signing_key_path: "signing-key.toml".into(),
            submitter_tokens_path: "submitter.tokens".into(),
            relay_tokens_path: "relay.tokens".into(),
            require_sender_token: None,
            max_threads: None,
            max_connections: 16_384,
            flush_interval_ms: 8,
            request_memory_mib: 256,
            key_cache_mib: 256,
        }
    }
}

impl CollectorConfig {
    pub(crate) fn validate_ranges(&self) -> Result<(), CollectorError> {
        for (key, value, minimum, maximum) in [
            ("max_threads", self.max_threads.unwrap_or(1) as u64, 1, 1024),
            ("max_connections", self.max_connections.into(), 1, 1 << 24),
            ("flush_interval_ms", self.flush_interval_ms, 1, 1000),
            // The minimum admits one batch of the maximum size.
            (
                "request_memory_mib",
                self.request_memory_mib as u64,
                8,
                1 << 20,
            ),
            ("key_cache_mib", self.key_cache_mib as u64, 0, 1 << 20),
        ] {
            if !(minimum..=maximum).contains(&value) {
                return Err(CollectorError::Setting {
                    key,
                    value,
                    minimum,
                    maximum,
                });
            }
        }
        Ok(())
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        self.max_threads
            .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, NonZeroUsize::get))
    }
}
