//! Exports [`NodeGauges`] to Prometheus.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::status::NodeGauges;

pub(super) type SharedGauges = Arc<Mutex<NodeGauges>>;

pub(super) fn register_metrics(registry: &mut Registry) -> SharedGauges {
    let gauges = SharedGauges::default();
    registry.register_collector(Box::new(GaugeCollector(gauges.clone())));
    gauges
}

#[derive(Debug)]
struct GaugeCollector(SharedGauges);

impl Collector for GaugeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let node = self.0.lock().clone();
        let gauges = [
            (
                "node_ready",
                "1 if the node can serve",
                f64::from(node.is_ready),
            ),
            (
                "replicas",
                "Raft replicas on this node",
                node.replica_count as f64,
            ),
            (
                "leaders",
                "Raft groups that this node leads",
                node.leader_count as f64,
            ),
            (
                "leaderless_groups",
                "Raft groups without a known leader",
                node.leaderless_group_count as f64,
            ),
            (
                "down_nodes",
                "Members that send no ping",
                node.down_node_count as f64,
            ),
            (
                "backlog_bytes",
                "Bytes to apply or deliver",
                node.backlog_bytes as f64,
            ),
            (
                "pipeline_lag_seconds",
                "Age of the oldest undelivered batch",
                node.pipeline_lag_ms as f64 / 1e3,
            ),
            (
                "close_overdue_seconds",
                "Time since an unclosed epoch was due",
                node.close_overdue_ms as f64 / 1e3,
            ),
            (
                "pending_deletions",
                "Unconfirmed deletions in the cluster",
                node.pending_deletion_count as f64,
            ),
            (
                "local_pending_deletions",
                "Closed epochs on this disk",
                node.local_pending_deletion_count as f64,
            ),
            (
                "missing_results",
                "Result files that this node lacks",
                node.missing_result_count as f64,
            ),
            (
                "disk_available_bytes",
                "Free space on the data disk",
                node.available_disk_bytes as f64,
            ),
            (
                "disk_low",
                "1 if free space is below the reserve",
                f64::from(node.is_disk_low),
            ),
            (
                "memory_budget_used_bytes",
                "Used part of the memory budget",
                node.used_memory_bytes as f64,
            ),
            (
                "report_log_outage_seconds",
                "For how long the report log's store has failed or lagged",
                node.report_log.outage_ms as f64 / 1e3,
            ),
            (
                "report_log_backlog_bytes",
                "Objects on this disk that wait for the report log's store",
                node.report_log.backlog_bytes as f64,
            ),
        ];
        let clock_offset = node.clock_offset_ms.map(|offset_ms| {
            let help = "This clock minus the majority's; absent without a majority";
            ("clock_offset_seconds", help, offset_ms as f64 / 1e3)
        });
        let counters = [
            (
                "hedged_intakes",
                "Intakes sent to a second shard",
                node.hedge_count,
            ),
            (
                "repairs",
                "Damaged disks, replicas and result files",
                node.repair_count,
            ),
            ("disk_errors", "Failed disk operations", node.io_error_count),
            (
                "report_log_written_bytes",
                "Bytes of reports that the report log's store has taken",
                node.report_log.written_bytes,
            ),
            (
                "report_log_errors",
                "Failed requests of the report log's writer",
                node.report_log.error_count,
            ),
        ];
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        gauges
            .into_iter()
            .chain(clock_offset)
            .try_for_each(|(name, help, value)| {
                encode_metric(name, help, &ConstGauge::new(value))
            })?;
        counters.into_iter().try_for_each(|(name, help, value)| {
            encode_metric(name, help, &ConstCounter::new(value))
        })
    }
}
