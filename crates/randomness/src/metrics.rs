//! Prometheus metrics of one replica.

use asterism_http::{StatusCode, register_metric};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

use crate::ReplicaStatus;

/// Counters of the public listener.
pub(crate) struct RequestMetrics {
    pub evaluations: Counter,
    responses: Family<[(&'static str, u16); 1], Counter>,
}

impl RequestMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let responses = register_metric(
            registry,
            "responses",
            "Responses to clients, by HTTP status",
        );
        asterism_http::initialize_counters(
            &responses,
            "status",
            [200, 400, 401, 404, 410, 425, 429, 503],
        );
        Self {
            evaluations: register_metric(registry, "evaluations", "Evaluated elements"),
            responses,
        }
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses
            .get_or_create(&[("status", status.as_u16())])
            .inc();
    }
}

/// Gauges that are set at each scrape.
pub(crate) struct StatusMetrics {
    serving: Gauge,
    key_epoch: Gauge,
    key_fingerprint: Gauge,
    seed_generation: Gauge,
    clock_offset_seconds: Gauge,
    reachable_peers: Gauge,
}

impl StatusMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let mut register = |name, help| register_metric(registry, name, help);
        Self {
            serving: register(
                "serving",
                "1 if the replica serves keys, 0 if it answers 503",
            ),
            key_epoch: register("key_epoch", "Epoch whose key the replica serves"),
            key_fingerprint: register(
                "key_fingerprint",
                "First 32 bits of that epoch's public key",
            ),
            seed_generation: register("seed_generation", "Generation of the latest known seed"),
            clock_offset_seconds: register(
                "clock_offset_seconds",
                "Wall clock minus confirmed time",
            ),
            reachable_peers: register("reachable_peers", "Peers that answered their last poll"),
        }
    }

    pub fn record_status(&self, status: &ReplicaStatus, reachable_peer_count: usize) {
        self.serving.set(status.unavailable_reason.is_none().into());
        self.seed_generation.set(status.seed_generation.into());
        self.clock_offset_seconds.set(status.clock_offset_ms / 1000);
        self.reachable_peers.set(reachable_peer_count as i64);
        if let Some((epoch, key)) = status.public_keys.first_key_value() {
            let prefix = key.0.first_chunk().expect("a public key has 32 bytes");
            self.key_epoch.set(epoch.number().into());
            self.key_fingerprint.set(u32::from_be_bytes(*prefix).into());
        }
    }
}
