//! The relay's private listener, for Prometheus.

use std::fmt;
use std::sync::Arc;

use asterism_http::{Problem, Request, Response, build_metrics_response};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;

use crate::routes::Relay;

pub(crate) fn handle_metrics_request(
    relay: &Relay,
    registry: &Registry,
    request: &Request,
) -> Response {
    let result = match request.uri().path() {
        "/metrics" => Ok(build_metrics_response(registry)),
        "/healthz" => relay.check_health(),
        _ => Err(Problem::not_found()),
    };
    result.unwrap_or_else(|problem| problem.to_response())
}

/// Reads the state of the relay at each scrape.
pub(crate) struct StateMetrics(pub Arc<Relay>);

impl Collector for StateMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let relay = &self.0;
        let mut gauges = vec![
            (
                "healthy",
                "1 while /healthz answers 200",
                relay.check_health().is_ok().into(),
            ),
            (
                "healthy_gateways",
                "Collectors that pass their health check",
                relay.gateways.count_healthy_gateways() as u64,
            ),
        ];
        gauges.extend(relay.count_healthy_replicas().map(|count| {
            let help = "Randomness replicas to which the relay can forward evaluations";
            ("healthy_replicas", help, count as u64)
        }));
        let mut counters = Vec::new();
        if let Some(mixing) = &relay.mixing {
            let status = mixing.spool.get_status();
            gauges.extend([
                (
                    "spool_bytes",
                    "Size of the spool, copies included",
                    status.size_bytes,
                ),
                (
                    "spool_capacity_bytes",
                    "Size at which the spool is full",
                    status.capacity_bytes,
                ),
                (
                    "overdue_envelopes",
                    "Envelopes that were due more than max_delay ago",
                    status.overdue_envelope_count,
                ),
                (
                    "pending_envelopes",
                    "Envelopes that this relay has yet to deliver",
                    status.pending_envelope_count,
                ),
                (
                    "copied_envelopes",
                    "Envelopes that it holds for a peer",
                    status.copied_envelope_count,
                ),
                (
                    "single_copy_segments",
                    "Segments of which no reachable peer has a copy",
                    status.single_copy_count,
                ),
                (
                    "reachable_peers",
                    "Peers that answered their last poll",
                    status.reachable_peer_count,
                ),
                (
                    "can_deliver",
                    "1 while collectors answer and commit",
                    status.can_deliver.into(),
                ),
                (
                    "below_min_sources",
                    "1 while envelopes wait for uploads from min_sources networks",
                    status.is_below_min_sources.into(),
                ),
                (
                    "lost_epochs",
                    "Epochs with confirmed envelopes that no relay can deliver",
                    status.lost_epoch_count,
                ),
            ]);
            counters.extend([
                (
                    "stored_envelopes",
                    "Envelopes in confirmed uploads, padding included",
                    status.stored_envelope_total,
                ),
                (
                    "delivered_envelopes",
                    "Envelopes that the cluster has committed",
                    status.delivered_envelope_total,
                ),
                (
                    "damaged_files",
                    "Spool files that failed a checksum",
                    status.damaged_file_total,
                ),
                (
                    "refused_configurations",
                    "Configurations of a collector that changed the schedule or an epoch's key",
                    mixing.configurations.cache.lock().conflict_count(),
                ),
            ]);
            let help = "Requests and health checks that the spool has refused with status 503";
            encode_metric(&mut encoder, "refusals", help, &mixing.refusals)?;
        }
        for (name, help, value) in gauges {
            encode_metric(&mut encoder, name, help, &ConstGauge::new(value as i64))?;
        }
        for (name, help, value) in counters {
            encode_metric(&mut encoder, name, help, &ConstCounter::new(value))?;
        }
        Ok(())
    }
}

impl fmt::Debug for StateMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("StateMetrics")
            .finish_non_exhaustive()
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: &impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
