//! The JSON document that `asterism client-config` prints.

use std::time::Duration;

use serde::Deserialize;

use crate::{
    ClientConfig, ClientError, EpochSchedule, Metric, NamedSchedule, Result, VerificationKey,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    relay_urls: Vec<String>,
    #[serde(default)]
    fallback_relay_count: usize,
    verification_key: VerificationKey,
    #[serde(default)]
    standby_verification_keys: Vec<VerificationKey>,
    randomness_urls: Vec<String>,
    root_certificates: Option<String>,
    #[serde(default, alias = "schedule")]
    epochs: EpochSchedule,
    #[serde(default)]
    named_schedules: Vec<NamedSchedule>,
    metrics: Vec<Metric>,
    minimum_threshold: Option<u16>,
    max_send_delay_ms: Option<u64>,
    #[serde(default)]
    hold_until_key_destroyed: bool,
    max_pending_count: Option<usize>,
}

impl ClientConfig {
    /// Parses the output of `asterism client-config`. It may also have `minimum_threshold`,
    /// `max_send_delay_ms`, `hold_until_key_destroyed` and `max_pending_count`.
    pub fn from_json(json: impl AsRef<[u8]>) -> Result<Self> {
        let json = json.as_ref();
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        let document: Document =
            serde_json::from_slice(json).map_err(|error| ClientError::Config(error.to_string()))?;
        let defaults = Self::with_relays(
            document.relay_urls,
            document.verification_key,
            document.randomness_urls,
            document.epochs,
            document.metrics,
        );
        let max_send_delay = document.max_send_delay_ms.map(Duration::from_millis);
        Ok(Self {
            fallback_relay_count: document.fallback_relay_count,
            standby_verification_keys: document.standby_verification_keys,
            root_certificates: document.root_certificates,
            named_schedules: document.named_schedules,
            minimum_threshold: (document.minimum_threshold).unwrap_or(defaults.minimum_threshold),
            max_send_delay: max_send_delay.unwrap_or(defaults.max_send_delay),
            hold_until_key_destroyed: document.hold_until_key_destroyed,
            max_pending_count: (document.max_pending_count).unwrap_or(defaults.max_pending_count),
            ..defaults
        })
    }
}
