//! The health verdict and the shard counters of recent epochs as Prometheus gauges. They are read when they are scraped,
//! so an idle cluster does no work for them.

use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cluster, EpochState, EpochVector};
use asterism_http::{Response, build_metrics_response, register_metric};
use asterism_protocol::Epoch;
use asterism_shard::ShardCounters;
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::health::{HealthGauges, fetch_status};
use crate::source::{EpochSource, list_closed_epochs, list_epochs};

/// A scrape must succeed without a quorum, because the alerts depend on it.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Short epochs with a long grace period leave hundreds of epochs in that state.
const RECENT_EPOCH_COUNT: u32 = 8;

type EpochGauge = Family<[(&'static str, u32); 1], Gauge>;

pub struct EpochMetrics(Mutex<Gauges>);

struct Gauges {
    health: HealthGauges,
    is_readable: EpochGauge,
    /// In the order of [`ShardCounters::iter`].
    counters: Vec<EpochGauge>,
}

impl EpochMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let mut register_gauge = |name: &str, help: &str| {
            register_metric::<EpochGauge>(registry, &format!("epoch_{name}"), help)
        };
        let is_readable = register_gauge("readable", "1 if every shard answered this scrape");
        let counters = ShardCounters::default().iter().map(|(name, _)| {
            register_gauge(
                name,
                &format!("Shard counter {name}, summed over the whole cluster"),
            )
        });
        Self(Mutex::new(Gauges {
            is_readable,
            counters: counters.collect(),
            health: HealthGauges::new(registry),
        }))
    }

    /// Reads the last closed epoch, the closing ones and the recent ones that accept reports, then
    /// encodes all of `registry`.
    pub async fn scrape_registry(
        &self,
        cluster: &Arc<dyn Cluster>,
        registry: &Registry,
    ) -> Response {
        let view = cluster.get_view();
        let last_closed_epochs = EpochVector::from_iter(list_closed_epochs(&view));
        let mut epochs = list_epochs(&view);
        epochs.retain(|summary| match summary.state {
            EpochState::Closed => summary.epoch == last_closed_epochs,
            EpochState::Closing => true,
            _ => summary.epoch.saturating_add(RECENT_EPOCH_COUNT) > view.current_epoch,
        });
        let reads = join_all(
            epochs
                .iter()
                .map(|summary| read_counters(cluster, summary.epoch)),
        );
        let (results, status) = tokio::join!(reads, fetch_status(cluster.as_ref()));

        let gauges = self.0.lock();
        let health = status.map_or_else(|health| health, |status| status.health);
        gauges.health.set_health(&health);
        gauges.is_readable.clear();
        gauges.counters.iter().for_each(Family::clear);
        for (summary, counters) in epochs.iter().zip(results) {
            let labels = [("epoch", summary.epoch.number())];
            gauges
                .is_readable
                .get_or_create(&labels)
                .set(counters.is_some().into());
            let values = counters.iter().flat_map(ShardCounters::iter);
            for (gauge, (_, value)) in gauges.counters.iter().zip(values) {
                gauge.get_or_create(&labels).set(value as i64);
            }
        }
        build_metrics_response(registry)
    }
}

async fn read_counters(cluster: &Arc<dyn Cluster>, epoch: Epoch) -> Option<ShardCounters> {
    let source = EpochSource::open(cluster, epoch).ok()?;
    tokio::time::timeout(READ_TIMEOUT, source.read_counters())
        .await
        .ok()?
        .ok()
}
