//! Prometheus metrics: the connection counters of a listener, registration and scraping.

use std::hash::Hash;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::{Metric, Registry};

use crate::{Response, build_response};

const DROP_REASONS: [&str; 13] = [
    "body_timeout",
    "connection_limit",
    "evicted",
    "handler_timeout",
    "header_timeout",
    "idle_timeout",
    "malformed_request",
    "memory_limit",
    "overload",
    "proxy_header",
    "shutdown",
    "socket_error",
    "tls_handshake",
];

#[derive(Clone, Debug, Default)]
pub(crate) struct ListenerMetrics {
    pub open_connections: Gauge,
    dropped_connections: Family<[(&'static str, &'static str); 1], Counter>,
}

impl ListenerMetrics {
    pub fn register_metrics(&self, registry: &mut Registry) {
        initialize_counters(&self.dropped_connections, "reason", DROP_REASONS);
        registry.register(
            "http_open_connections",
            "Open client connections",
            self.open_connections.clone(),
        );
        registry.register(
            "http_dropped_connections",
            "Connections that the server closed, by reason",
            self.dropped_connections.clone(),
        );
    }

    pub fn count_dropped_connection(&self, reason: &'static str) {
        self.dropped_connections
            .get_or_create(&[("reason", reason)])
            .inc();
    }
}

/// Exports a counter of 0 for each of `values`. Prometheus cannot see the increase with which a
/// series first appears.
pub fn initialize_counters<V: Clone + Eq + Hash>(
    family: &Family<[(&'static str, V); 1], Counter>,
    label: &'static str,
    values: impl IntoIterator<Item = V>,
) {
    for value in values {
        drop(family.get_or_create(&[(label, value)]));
    }
}

/// Returns the response to a Prometheus scrape of `registry`.
pub fn build_metrics_response(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a String cannot fail");
    build_response(
        "application/openmetrics-text; version=1.0.0; charset=utf-8",
        text,
    )
}

/// Adds a new metric to `registry`, and returns a handle to it.
pub fn register_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counter_exists_before_its_first_event() {
        let (mut registry, mut text) = (Registry::default(), String::new());
        ListenerMetrics::default().register_metrics(&mut registry);
        encode(&mut text, &registry).unwrap();
        assert!(
            text.contains("http_dropped_connections_total{reason=\"evicted\"} 0"),
            "{text}"
        );
    }
}
