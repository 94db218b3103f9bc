//! A gauge for the earliest expiry among a node's certificates.

use std::path::PathBuf;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;

use crate::config::{Config, NodeConfig};
use crate::setup::authority::CertificateSummary;

/// Reads the files at each scrape, because they are rotated without a restart.
#[derive(Debug)]
pub struct CertificateExpiry {
    paths: Vec<PathBuf>,
}

impl CertificateExpiry {
    pub fn new(identity: &NodeConfig, config: &Config) -> Self {
        let listeners = [
            config
                .collector
                .as_ref()
                .map(|collector| &collector.listener),
            config.operator.as_ref().map(|operator| &operator.listener),
        ];
        let tls_files = listeners
            .into_iter()
            .flatten()
            .flat_map(|listener| &listener.tls);
        let paths = tls_files
            .map(|files| &files.certificate_path)
            .chain([&identity.certificate_path, &identity.ca_certificate_path]);
        Self {
            paths: paths.cloned().collect(),
        }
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
            "Earliest expiry of this node's certificates, or 0 if one is unreadable",
            None,
            gauge.metric_type(),
        )?)
    }
}
