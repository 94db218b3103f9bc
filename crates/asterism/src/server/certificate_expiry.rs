//! The expiry of a process's certificates, as a gauge and in the health verdict.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode, Cluster};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;

use crate::config::Config;
use crate::setup::authority::CertificateSummary;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Reports a cause while the node's certificate in `path` has expired. Peers verify it only in a handshake.
pub async fn watch_node_certificate(cluster: Arc<dyn Cluster>, path: PathBuf) {
    loop {
        let path = path.clone();
        let result = tokio::task::spawn_blocking(move || CertificateSummary::load(&path)).await;
        let has_expired = matches!(result, Ok(Ok(summary)) if summary.has_expired());
        let cause = Cause::new(
            CauseCode::CertificateExpired,
            "A node's certificate has expired",
        );
        cluster.report_causes("certificate", Vec::from_iter(has_expired.then_some(cause)));
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Reads the files at each scrape, because they are rotated without a restart.
#[derive(Debug)]
pub struct CertificateExpiry {
    paths: Vec<PathBuf>,
}

impl CertificateExpiry {
    /// Returns `None` for a process without a certificate.
    pub fn new(config: &Config) -> Option<Self> {
        let mixing = config
            .relay
            .as_ref()
            .and_then(|relay| relay.mixing.as_ref());
        let tls_files = config.list_listeners().flat_map(|listener| &listener.tls);
        let paths = tls_files
            .map(|files| &files.certificate_path)
            .chain(
                config
                    .node
                    .iter()
                    .flat_map(|node| [&node.certificate_path, &node.ca_certificate_path]),
            )
            .chain(mixing.and_then(|mixing| mixing.peer_ca_certificate_path.as_ref()));
        let paths = Vec::from_iter(paths.cloned());
        (!paths.is_empty()).then_some(Self { paths })
    }
}

impl Collector for CertificateExpiry {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let expiries = self
            .paths
            .iter()
            .map(|path| CertificateSummary::load(path).map_or(0, |summary| summary.expiry_unix_s));
        let gauge = ConstGauge::new(expiries.min().unwrap_or(0));
        gauge.encode(encoder.encode_descriptor(
            "certificate_expiry_timestamp_seconds",
            "Earliest expiry of this process's certificates, or 0 if one is unreadable",
            None,
            gauge.metric_type(),
        )?)
    }
}
