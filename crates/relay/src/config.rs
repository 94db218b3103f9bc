//! Settings of a relay.

use std::num::NonZeroU8;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use asterism_envelope::MAX_ENVELOPE_COUNT;
use asterism_http::{AddressResolver, DEFAULT_MAX_CONNECTIONS, ListenerConfig, ProxyConfigError};
use asterism_spool::SpoolSettings;
use serde::{Deserialize, Serialize};

use crate::RelayError;

/// The `[relay]` section of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// The public listener.
    pub listener: ListenerConfig,
    /// A private listener that serves `/metrics` without a token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics_listener: Option<ListenerConfig>,
    /// Base URLs of the collectors. The healthy ones are used in turn.
    pub gateway_urls: Vec<String>,
    /// PEM file of the CA that signs the collectors' certificates. Default: the system's roots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_ca_certificate_path: Option<PathBuf>,
    /// Token file whose newest token authenticates the relay to the collectors. Default: none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_token_path: Option<PathBuf>,
    /// Limit on one request to a collector.
    pub gateway_timeout_ms: u64,
    /// While this [`ForwardingFile`](crate::ForwardingFile) exists, a mixing relay forwards
    /// evaluations to the randomness service.
    pub forwarding_path: PathBuf,
    /// Limit on open client connections.
    pub max_connections: u32,
    /// Limit on requests that are incomplete or not yet answered.
    pub request_memory_mib: u32,
    /// The quota of each client address.
    pub rate_limit: RateLimitConfig,
    /// Enables uploads. Without it, the relay serves only Oblivious HTTP and keeps no state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mixing: Option<MixingConfig>,
}

/// The `[relay.rate_limit]` section. A request costs its number of envelopes, or its size in KiB
/// times its holding time in multiples of `max_delay_ms` if that is more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimitConfig {
    /// Sustained rate of one address.
    pub envelopes_per_s: u32,
    /// The size of an address's bucket.
    pub burst_envelopes: u32,
    /// Behind a reverse proxy: the header to which it appends the client's address.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_address_header: Option<String>,
    /// The number of entries that the proxies append to that header. Required with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy_entry_count: Option<NonZeroU8>,
}

/// The `[relay.mixing]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MixingConfig {
    /// The relay's identity in the cluster. It is unique, and stays when its disk is replaced.
    /// Without a valid one, the relay generates a name for its disk.
    pub name: String,
    /// Its failure domain. With three or more zones, an upload's two copies are in different ones.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// The listener for the other relays.
    pub peer_listener: ListenerConfig,
    /// The base URL of `peer_listener`, which it tells the relays that do not list it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_url: Option<String>,
    /// Base URLs of the other relays' `peer_listener`.
    pub peer_urls: Vec<String>,
    /// Token file that all relays share.
    pub peer_token_path: PathBuf,
    /// PEM file of the CA that signs the peers' certificates. Default: the system's roots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_ca_certificate_path: Option<PathBuf>,
    /// Each envelope leaves at a random time within this delay of its receipt.
    pub max_delay_ms: u64,
    /// The setting of release 0.2. It lowers `max_delay_ms` if it is shorter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub round_ms: Option<u64>,
    /// With uploads from fewer distinct networks, envelopes wait for more.
    pub min_sources: u32,
    /// Limit on the spool, copies included.
    pub max_spool_mib: u32,
    /// Free disk space below which uploads are refused.
    pub disk_reserve_mib: u32,
}

impl RelayConfig {
    /// Interprets relative paths as relative to `config_directory`.
    pub fn resolve_paths(&mut self, config_directory: &Path) {
        let mut paths = Vec::from_iter(self.listener.paths_mut());
        paths.extend(
            self.metrics_listener
                .iter_mut()
                .flat_map(ListenerConfig::paths_mut),
        );
        paths.extend(&mut self.gateway_ca_certificate_path);
        paths.extend(&mut self.gateway_token_path);
        paths.push(&mut self.forwarding_path);
        if let Some(mixing) = &mut self.mixing {
            paths.extend(mixing.peer_listener.paths_mut());
            paths.extend(&mut mixing.peer_ca_certificate_path);
            paths.push(&mut mixing.peer_token_path);
        }
        for path in paths {
            *path = config_directory.join(&path);
        }
    }

    pub(crate) fn validate(&self) -> Result<(), RelayError> {
        if self.gateway_urls.is_empty() {
            return Err(RelayError::NoGateway);
        }
        let (limit, any) = (&self.rate_limit, u64::from(u32::MAX));
        let mut ranges = vec![
            ("max_connections", self.max_connections.into(), 1..=1 << 24),
            (
                "request_memory_mib",
                self.request_memory_mib.into(),
                2..=1 << 20,
            ),
            ("gateway_timeout_ms", self.gateway_timeout_ms, 1..=any),
            (
                "rate_limit.envelopes_per_s",
                limit.envelopes_per_s.into(),
                1..=any,
            ),
            // The minimum admits the largest upload.
            (
                "rate_limit.burst_envelopes",
                limit.burst_envelopes.into(),
                MAX_ENVELOPE_COUNT as u64..=any,
            ),
        ];
        limit.to_address_resolver()?;
        if let Some(mixing) = &self.mixing {
            if self.gateway_token_path.is_none() {
                return Err(RelayError::NoGatewayToken);
            }
            MixingConfig::check_zone(&mixing.zone)?;
            ranges.extend(
                (mixing.round_ms)
                    .map(|value| ("mixing.round_ms", value, MixingConfig::DELAY_RANGE_MS)),
            );
            ranges.extend([
                (
                    "mixing.peer_urls length",
                    mixing.peer_urls.len() as u64,
                    1..=any,
                ),
                (
                    "mixing.max_delay_ms",
                    mixing.max_delay_ms,
                    MixingConfig::DELAY_RANGE_MS,
                ),
                (
                    "mixing.min_sources",
                    mixing.min_sources.into(),
                    1..=1_000_000,
                ),
                ("mixing.max_spool_mib", mixing.max_spool_mib.into(), 1..=any),
            ]);
        }
        match ranges
            .into_iter()
            .find(|(_, value, range)| !range.contains(value))
        {
            Some((key, value, range)) => Err(RelayError::Setting { key, value, range }),
            None => Ok(()),
        }
    }
}

impl RateLimitConfig {
    pub(crate) fn to_address_resolver(&self) -> Result<AddressResolver, ProxyConfigError> {
        AddressResolver::new(
            self.client_address_header.as_deref(),
            self.proxy_entry_count,
        )
    }

    /// Returns settings that never refuse, for simulated clients that share one address.
    pub fn unlimited() -> Self {
        Self {
            envelopes_per_s: u32::MAX,
            burst_envelopes: u32::MAX,
            ..Self::default()
        }
    }
}

impl MixingConfig {
    /// The valid values of `max_delay_ms`.
    pub const DELAY_RANGE_MS: RangeInclusive<u64> = 100..=86_400_000;

    /// A name must be usable in a URL's path and in a header.
    pub fn check_name(name: &str) -> Result<(), RelayError> {
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        match (1..=64).contains(&name.len()) && name.bytes().all(is_valid) {
            true => Ok(()),
            false => Err(RelayError::Name(name.into())),
        }
    }

    /// A zone can be as long as a host name, which is its default for relays that share a machine.
    pub fn check_zone(zone: &str) -> Result<(), RelayError> {
        match zone.len() <= 255 && zone == zone.trim() && !zone.contains(char::is_control) {
            true => Ok(()),
            false => Err(RelayError::Zone(zone.into())),
        }
    }

    pub(crate) fn get_max_delay(&self) -> Duration {
        Duration::from_millis(self.max_delay_ms.min(self.round_ms.unwrap_or(u64::MAX)))
    }

    pub(crate) fn to_spool_settings(&self) -> SpoolSettings {
        SpoolSettings {
            name: self.name.clone(),
            configured_peer_count: self.peer_urls.len(),
            max_delay: self.get_max_delay(),
            min_source_count: self.min_sources as usize,
            max_size_bytes: u64::from(self.max_spool_mib) << 20,
            disk_reserve_bytes: u64::from(self.disk_reserve_mib) << 20,
            segment_size_bytes: SpoolSettings::MAX_SEGMENT_SIZE_BYTES,
        }
    }
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            listener: ListenerConfig::new("127.0.0.1:8090"),
            metrics_listener: None,
            gateway_urls: Vec::new(),
            gateway_ca_certificate_path: None,
            gateway_token_path: None,
            gateway_timeout_ms: 15_000,
            forwarding_path: "forwarding.json".into(),
            max_connections: DEFAULT_MAX_CONNECTIONS,
            request_memory_mib: 256,
            rate_limit: RateLimitConfig::default(),
            mixing: None,
        }
    }
}

impl Default for RateLimitConfig {
    /// Enough for about 30,000 clients behind one address, at their evening peak.
    fn default() -> Self {
        Self {
            envelopes_per_s: 100,
            burst_envelopes: 65_536,
            client_address_header: None,
            proxy_entry_count: None,
        }
    }
}

impl Default for MixingConfig {
    fn default() -> Self {
        Self {
            name: String::new(),
            zone: String::new(),
            peer_url: None,
            peer_listener: ListenerConfig::new("127.0.0.1:8092"),
            peer_urls: Vec::new(),
            peer_token_path: "peer.tokens".into(),
            peer_ca_certificate_path: None,
            max_delay_ms: 480_000,
            round_ms: None,
            min_sources: 100,
            max_spool_mib: 1 << 20,
            disk_reserve_mib: 512,
        }
    }
}
