//! Prometheus metrics: the connection counters of a listener, registration and scraping.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::{Metric, Registry};

use crate::{Response, build_response};

#[derive(Clone, Debug, Default)]
pub(crate) struct ListenerMetrics {
    pub open_connections: Gauge,
    dropped_connections: Family<[(&'static str, &'static str); 1], Counter>,
}

impl ListenerMetrics {
    pub fn register_metrics(&self, registry: &mut Registry) {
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
