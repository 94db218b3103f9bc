//! Verifies the certificates of the randomness replicas on new connections, as clients do.
//!
//! The poll of the keys cannot: it keeps its connections, because an overloaded replica refuses new ones.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use asterism_http::upstream::{build_client, describe_root_cause};
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::Url;

const PROBE_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The start of rustls's message for every certificate that it rejects.
const REJECTION_PREFIX: &str = "invalid peer certificate";

/// The URLs whose certificates the last probe has rejected.
#[derive(Default)]
pub(crate) struct CertificateProbe(Mutex<BTreeSet<Url>>);

impl CertificateProbe {
    /// Returns whether the certificate of `url` was rejected. No other failure counts.
    pub fn is_rejected(&self, url: &Url) -> bool {
        self.0.lock().contains(url)
    }

    /// Runs until it is aborted, if any of `urls` has TLS.
    pub async fn probe_replicas(&self, urls: &[Url], ca_certificate_path: Option<PathBuf>) {
        let urls = Vec::from_iter(urls.iter().filter(|url| url.scheme() == "https").cloned());
        while !urls.is_empty() {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let (client_urls, path) = (urls.clone(), ca_certificate_path.clone());
            // A new client has neither a connection nor a session to resume.
            let create_client = move || build_client(&client_urls, path.as_deref(), PROBE_TIMEOUT);
            let Ok(Ok(client)) = tokio::task::spawn_blocking(create_client).await else {
                continue;
            };
            let probes = urls.iter().map(async |url| {
                let reason = describe_root_cause(&client.get(url.clone()).send().await.err()?);
                let is_rejected = reason.starts_with(REJECTION_PREFIX);
                if is_rejected && !self.is_rejected(url) {
                    tracing::warn!(%url, reason, "a randomness replica has an invalid certificate");
                }
                is_rejected.then(|| url.clone())
            });
            let rejections = join_all(probes).await.into_iter().flatten();
            *self.0.lock() = rejections.collect();
        }
    }
}
