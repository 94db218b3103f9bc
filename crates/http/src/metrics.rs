//! Connection counters of one listener.

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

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
