//! The expiry of the certificate that clients see. Established connections outlast it, so no
//! request between servers fails when it expires.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use asterism_credentials::read_certificate_chain;
use x509_parser::parse_x509_certificate;
use x509_parser::time::ASN1Time;

use super::Mixing;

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

    /// For reports only. A 503 on `/healthz` would stop the uploads behind a reverse proxy that
    /// does not verify this certificate.
    pub(super) fn check_certificate(&self) -> Result<(), String> {
        match self.has_certificate_expired.load(Relaxed) {
            true => Err("its TLS certificate has expired; renew it".into()),
            false => Ok(()),
        }
    }
}

/// Returns `None` for an invalid file, with which the listener keeps its previous certificate.
fn read_expiry_time(path: &Path) -> Option<ASN1Time> {
    let chain = read_certificate_chain(path).ok()?;
    let (_, certificate) = parse_x509_certificate(chain.first()?).ok()?;
    Some(certificate.validity().not_after)
}
