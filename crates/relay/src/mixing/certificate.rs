//! Faults of certificates that established connections outlast, so that no request between servers
//! fails: the expiry of the relay's own, and a server's that the relay does not trust.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use asterism_credentials::read_certificate_chain;
use asterism_envelope::RelayReport;
use asterism_http::upstream::{build_client, build_url};
use futures::future::join_all;
use x509_parser::parse_x509_certificate;
use x509_parser::time::ASN1Time;

use super::Mixing;
use crate::RelayConfig;
use crate::failures::Failure;
use crate::gateways::POLL_TIMEOUT;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Mixing {
    /// Runs until it is aborted. It reads `path` each time, because a renewal needs no restart.
    pub async fn watch_certificate(self: Arc<Self>, path: PathBuf) {
        loop {
            let path = path.clone();
            let result = tokio::task::spawn_blocking(move || read_expiry_time(&path)).await;
            let has_expired = matches!(result, Ok(Some(time)) if time < ASN1Time::now());
            self.has_certificate_expired.store(has_expired, Relaxed);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Makes a new handshake with each collector and peer in each interval, until it is aborted.
    pub async fn watch_server_certificates(self: Arc<Self>, config: RelayConfig) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let (urls, path) = (
                self.environment.gateways.get_urls(),
                &config.gateway_ca_certificate_path,
            );
            let mut server = find_untrusted_server(&urls, path.clone()).await;
            if let (None, Some(mixing)) = (&server, &config.mixing) {
                let path = mixing.peer_ca_certificate_path.clone();
                server = find_untrusted_server(&mixing.peer_urls, path).await;
            }
            *self.untrusted_server.lock() = server;
        }
    }

    /// For reports only, since the established connections still work.
    pub(super) fn check_server_certificates(&self) -> Result<(), String> {
        let prefix = RelayReport::UNTRUSTED_CERTIFICATE_PREFIX;
        (self.untrusted_server.lock().as_ref())
            .map_or(Ok(()), |server| Err(format!("{prefix}{server}")))
    }

    /// For reports only. A 503 on `/healthz` would stop the uploads behind a reverse proxy that
    /// does not verify this certificate.
    pub(super) fn check_certificate(&self) -> Result<(), String> {
        match self.has_certificate_expired.load(Relaxed) {
            true => Err("its TLS certificate has expired; renew it".into()),
            false => Ok(()),
        }
    }
}

/// Returns one of `base_urls` whose certificate the CAs in `ca_path` do not verify, with the cause.
async fn find_untrusted_server(base_urls: &[String], ca_path: Option<PathBuf>) -> Option<String> {
    let ca_path = ca_path?;
    // A new client has no connection and no TLS session to resume.
    let create_client = move || build_client(&[], Some(&ca_path), POLL_TIMEOUT);
    let client = &tokio::task::spawn_blocking(create_client)
        .await
        .ok()?
        .ok()?;
    let check_server = |base_url| async move {
        let url = build_url(base_url, "/healthz")
            .ok()
            .filter(|url| url.scheme() == "https")?;
        let Failure { cause, is_refusal } = client.get(url).send().await.err()?.into();
        is_refusal.then(|| format!("{base_url}: {cause}"))
    };
    let servers = join_all(base_urls.iter().map(String::as_str).map(check_server)).await;
    servers.into_iter().flatten().next()
}

/// Returns `None` for an invalid file, with which the listener keeps its previous certificate.
fn read_expiry_time(path: &Path) -> Option<ASN1Time> {
    let chain = read_certificate_chain(path).ok()?;
    let (_, certificate) = parse_x509_certificate(chain.first()?).ok()?;
    Some(certificate.validity().not_after)
}
