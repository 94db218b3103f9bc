//! Prometheus metrics. None of them has a metric, tag or address as a label.

use asterism_http::{initialize_counters, register_metric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type CounterByReason = Family<[(&'static str, &'static str); 1], Counter>;

/// The reasons of `docs/collector-api.md`, on which an operator may alert.
const REJECTION_REASONS: [&str; 27] = [
    "version",
    "length",
    "batch_framing",
    "unauthenticated",
    "epoch_closed",
    "body_too_large",
    "unknown_metric",
    "retired_metric",
    "epoch_not_started",
    "memory_exhausted",
    "compute_queue_full",
    "paused",
    "share_exceeded",
    "body_incomplete",
    "no_signing_key",
    "not_ready",
    "no_quorum",
    "cluster_overloaded",
    "disk_full",
    "commit_timeout",
    "epoch_not_created",
    "close_pending",
    "epoch_stopped",
    "stale_metrics",
    "unknown_key",
    "no_randomness_key",
    "partial_commit",
];

pub(crate) struct CollectorMetrics {
    pub acknowledged_reports: Counter,
    rejected_reports: CounterByReason,
    rejected_requests: CounterByReason,
    pub opened_layers: Counter,
    pub invalid_layers: Counter,
    pub key_cache_misses: Counter,
    pub unopened_reports: Counter,
    pub padding_envelopes: Counter,
    pub key_cache_keys: Gauge,
    pub key_cache_bytes: Gauge,
    pub key_feed_reads: Counter,
    pub key_feed_errors: Counter,
    pub pending_key_waits: Counter,
    pub intake_bytes: Counter,
    pub intake_duration_seconds: Histogram,
    pub randomness_key_disagreements: Gauge,
    pub randomness_unreachable_replicas: Gauge,
}

impl CollectorMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let intake_duration_seconds = Histogram::new(exponential_buckets(0.001, 2.0, 14));
        registry.register(
            "intake_duration_seconds",
            "Time from an intake's first report to its outcome",
            intake_duration_seconds.clone(),
        );
        let metrics = Self {
            acknowledged_reports: register_metric(
                registry,
                "acknowledged_reports",
                "Reports committed, replays included",
            ),
            rejected_reports: register_metric(
                registry,
                "rejected_reports",
                "Reports that were read and not accepted, by reason",
            ),
            rejected_requests: register_metric(
                registry,
                "rejected_requests",
                "Requests that got an error status, by reason",
            ),
            opened_layers: register_metric(
                registry,
                "opened_layers",
                "Layers opened with a revealed key",
            ),
            invalid_layers: register_metric(
                registry,
                "invalid_layers",
                "Layers that are invalid under their revealed key",
            ),
            key_cache_misses: register_metric(
                registry,
                "key_cache_misses",
                "Reports of submitters that were forwarded with an unopened layer",
            ),
            unopened_reports: register_metric(
                registry,
                "unopened_reports",
                "Reports that were forwarded whole, because their sender is not a submitter",
            ),
            padding_envelopes: register_metric(
                registry,
                "padding_envelopes",
                "Envelopes without a report",
            ),
            key_cache_keys: register_metric(registry, "key_cache_keys", "Cached revealed keys"),
            key_cache_bytes: register_metric(
                registry,
                "key_cache_bytes",
                "Memory of cached keys, without key schedules",
            ),
            key_feed_reads: register_metric(registry, "key_feed_reads", "Key feed pages requested"),
            key_feed_errors: register_metric(
                registry,
                "key_feed_errors",
                "Key feed reads that failed",
            ),
            pending_key_waits: register_metric(
                registry,
                "pending_key_waits",
                "Waits of a batch, 50 ms each, for keys that are about to be revealed",
            ),
            intake_bytes: register_metric(
                registry,
                "intake_bytes",
                "Bytes submitted to the cluster",
            ),
            intake_duration_seconds,
            randomness_key_disagreements: register_metric(
                registry,
                "randomness_key_disagreements",
                "Epochs for which the randomness replicas serve different public keys",
            ),
            randomness_unreachable_replicas: register_metric(
                registry,
                "randomness_unreachable_replicas",
                "Randomness replicas that failed the last poll",
            ),
        };
        for family in [&metrics.rejected_reports, &metrics.rejected_requests] {
            initialize_counters(family, "reason", REJECTION_REASONS);
        }
        metrics
    }

    pub fn count_rejected_reports(&self, reason: &'static str, report_count: usize) {
        self.rejected_reports
            .get_or_create(&[("reason", reason)])
            .inc_by(report_count as u64);
    }

    pub fn count_rejected_requests(&self, reason: &'static str, request_count: usize) {
        self.rejected_requests
            .get_or_create(&[("reason", reason)])
            .inc_by(request_count as u64);
    }
}
