//! `cluster.json`: the addresses and credentials with which commands reach a cluster.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use asterism_envelope::VerificationKey;
use asterism_protocol::EpochSchedule;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use serde::{Deserialize, Serialize};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The contents of `cluster.json`.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Base URLs of the collectors, in node order.
    pub collector_urls: Vec<String>,
    /// Base URLs of the operator listeners, in node order.
    pub operator_urls: Vec<String>,
    /// Base URLs of the randomness replicas.
    pub randomness_urls: Vec<String>,
    /// Base URLs of the mixing relays.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_urls: Vec<String>,
    /// URLs with shared DNS names, with which clients ship instead of `relay_urls`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_relay_urls: Vec<String>,
    /// How many of the last `public_relay_urls` lead to another region than the client's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_relay_count: Option<usize>,
    /// The equivalent of `public_relay_urls` for `randomness_urls`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_randomness_urls: Vec<String>,
    /// The cluster's schedule. A file of release 0.3.0 or earlier lacks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epochs: Option<EpochSchedule>,
    /// The key with which clients verify the configuration that a relay passes on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verification_key: Option<VerificationKey>,
    /// The keys that clients also ship with, and whose secrets are kept offline.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standby_verification_keys: Vec<VerificationKey>,
    /// Bearer token of the operator listeners.
    pub operator_token: String,
    /// Bearer token with which commands send reports to the collectors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submitter_token: Option<String>,
    /// PEM certificates of the CAs of the collectors and operator listeners.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// The equivalent of `ca_certificate` for the randomness replicas.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub randomness_ca_certificate: Option<String>,
    /// The equivalent of `ca_certificate` for the relays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay_ca_certificate: Option<String>,
}

/// One of the URL lists of a [`ClusterFile`].
#[derive(Clone, Copy, Debug)]
pub enum ListenerKind {
    /// `randomness_urls`.
    Randomness,
    /// `relay_urls`.
    Relay,
    /// `collector_urls`.
    Collector,
    /// `operator_urls`.
    Operator,
}

impl ListenerKind {
    /// Every kind, in the order in which a report needs them.
    pub const ALL: [Self; 4] = [
        Self::Randomness,
        Self::Relay,
        Self::Collector,
        Self::Operator,
    ];
}

impl ClusterFile {
    /// The name of the file inside a cluster directory.
    pub const FILE_NAME: &str = "cluster.json";

    /// Reads `cluster.json` from `directory` and removes trailing slashes from its URLs.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(Self::FILE_NAME);
        let contents = asterism_credentials::read_text_file(&path).with_context(|| {
            format!(
                "cannot read {} (only the cluster directory, which `asterism init` creates, has it)",
                path.display()
            )
        })?;
        let mut file: Self = serde_json::from_str(&contents)
            .with_context(|| format!("{} is not a valid cluster file", path.display()))?;
        let url_lists = [
            &mut file.collector_urls,
            &mut file.operator_urls,
            &mut file.randomness_urls,
            &mut file.relay_urls,
        ];
        for url in url_lists.into_iter().flatten() {
            url.truncate(url.trim_end_matches('/').len());
        }
        Ok(file)
    }

    /// Returns the base URLs of the listeners of `kind`.
    pub fn get_urls(&self, kind: ListenerKind) -> &[String] {
        match kind {
            ListenerKind::Randomness => &self.randomness_urls,
            ListenerKind::Relay => &self.relay_urls,
            ListenerKind::Collector => &self.collector_urls,
            ListenerKind::Operator => &self.operator_urls,
        }
    }

    /// Returns the CA certificates of the party that runs the listeners of `kind`. No party
    /// may certify another's servers.
    pub fn get_ca_certificate(&self, kind: ListenerKind) -> Option<&str> {
        match kind {
            ListenerKind::Randomness => self.randomness_ca_certificate.as_deref(),
            ListenerKind::Relay => self.relay_ca_certificate.as_deref(),
            ListenerKind::Collector | ListenerKind::Operator => self.ca_certificate.as_deref(),
        }
    }

    /// Returns the `Authorization` header of every request to the listeners of `kind`.
    pub fn get_authorization(&self, kind: ListenerKind) -> Result<Option<HeaderValue>> {
        let (ListenerKind::Collector, Some(token)) = (kind, &self.submitter_token) else {
            return Ok(None);
        };
        let mut value = HeaderValue::try_from(format!("Bearer {token}"))
            .context("submitter_token in cluster.json is not printable ASCII")?;
        value.set_sensitive(true);
        Ok(Some(value))
    }

    /// Returns a builder for an HTTP client of the listeners of `kind`. It trusts their own CA and
    /// the platform's roots, and uses no proxy. A collector gets the submitter token.
    pub fn create_client_builder(&self, kind: ListenerKind) -> Result<reqwest::ClientBuilder> {
        let headers = self
            .get_authorization(kind)?
            .map(|value| (AUTHORIZATION, value));
        let builder = reqwest::Client::builder()
            .default_headers(headers.into_iter().collect())
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT);
        if self
            .get_urls(kind)
            .iter()
            .all(|url| url.starts_with("http:"))
        {
            // Plain HTTP must work on a system without root certificates.
            return Ok(builder.tls_certs_only([]));
        }
        let Some(pem) = self.get_ca_certificate(kind).filter(|pem| !pem.is_empty()) else {
            return Ok(builder);
        };
        let certificates = reqwest::Certificate::from_pem_bundle(pem.as_bytes())
            .ok()
            .filter(|certificates| !certificates.is_empty())
            .context("a CA certificate in cluster.json is not in PEM format")?;
        Ok(builder.tls_certs_merge(certificates))
    }
}

impl fmt::Debug for ClusterFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClusterFile")
            .field("collector_urls", &self.collector_urls)
            .field("operator_urls", &self.operator_urls)
            .field("relay_urls", &self.relay_urls)
            .field("randomness_urls", &self.randomness_urls)
            .finish_non_exhaustive()
    }
}
