//! `cluster.json`: the addresses and credentials with which commands reach a cluster.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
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
    /// Bearer token of the operator listeners.
    pub operator_token: String,
    /// PEM certificate of the CA that signed the HTTPS listeners' certificates. It is trusted in
    /// addition to the platform's roots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// The equivalent of `ca_certificate` for the randomness replicas.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub randomness_ca_certificate: Option<String>,
}

impl ClusterFile {
    /// The name of the file inside a cluster directory.
    pub const FILE_NAME: &str = "cluster.json";

    /// Reads `cluster.json` from `directory` and removes trailing slashes from its URLs.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(Self::FILE_NAME);
        let contents = std::fs::read(&path).with_context(|| {
            format!(
                "cannot read {} (`asterism init` creates it)",
                path.display()
            )
        })?;
        let mut file: Self = serde_json::from_slice(&contents)
            .with_context(|| format!("{} is not a valid cluster file", path.display()))?;
        let url_lists = [
            &mut file.collector_urls,
            &mut file.operator_urls,
            &mut file.randomness_urls,
        ];
        for url in url_lists.into_iter().flatten() {
            url.truncate(url.trim_end_matches('/').len());
        }
        Ok(file)
    }

    /// Returns the base URL of every listener.
    pub fn iterate_urls(&self) -> impl Iterator<Item = &String> {
        [
            &self.randomness_urls,
            &self.collector_urls,
            &self.operator_urls,
        ]
        .into_iter()
        .flatten()
    }

    /// Returns a builder for an HTTP client that trusts both CAs and uses no proxy.
    pub fn create_client_builder(&self) -> Result<reqwest::ClientBuilder> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT);
        if self.iterate_urls().all(|url| url.starts_with("http:")) {
            // Plain HTTP must work on a system without root certificates.
            return Ok(builder.tls_certs_only([]));
        }
        let bundles = self
            .ca_certificate
            .iter()
            .chain(&self.randomness_ca_certificate);
        let pem = bundles.cloned().collect::<Vec<_>>().join("\n");
        if pem.is_empty() {
            return Ok(builder);
        }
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
            .field("randomness_urls", &self.randomness_urls)
            .finish_non_exhaustive()
    }
}
