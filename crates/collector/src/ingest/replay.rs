//! Opens the reports that the node replays from the report log, like those of a relay's batch.

use std::sync::Arc;

use asterism_cluster_api::{ReplayBatch, ReplayOutput};
use asterism_protocol::parse_batch;

use crate::Context;
use crate::ingest::REPORTS_PER_LOCK;
use crate::ingest::catalog::{Catalog, SharedCatalog};
use crate::ingest::opening::{Opening, ReportOpener};

/// Opens one batch at a time on a blocking thread, until the node stops.
pub(crate) async fn open_replay_batches(context: Arc<Context>, catalog: Arc<SharedCatalog>) {
    while let Some(batch) = context.cluster.take_replay_batch().await {
        let (id, catalog) = (batch.id, Arc::clone(&catalog.get_snapshot()));
        let output = tokio::task::spawn_blocking(move || open_batch(&catalog, batch));
        (context.cluster).finish_replay_batch(id, output.await.ok().flatten());
    }
}

/// Returns `None` if `catalog` is older or newer than `batch`.
fn open_batch(catalog: &Catalog, batch: ReplayBatch) -> Option<ReplayOutput> {
    let epoch = catalog.get_open_epoch(batch.epoch).filter(|epoch| {
        epoch.generation == batch.generation && catalog.metric_count() >= batch.metric_count
    })?;
    let (mut opener, mut has_damage) = (ReportOpener::default(), false);
    let mut miss_count = 0;
    for object in batch.objects {
        let Some(frames) = object.as_ref().and_then(|object| parse_batch(object).ok()) else {
            has_damage = true;
            continue;
        };
        let frame_count = frames.len();
        let reports =
            Vec::from_iter(frames.filter_map(|bytes| catalog.validate_logged_report(bytes, epoch)));
        has_damage |= reports.len() < frame_count;
        for chunk in reports.chunks(REPORTS_PER_LOCK) {
            opener.encode_reports(chunk, epoch, Opening::AtCollector);
            miss_count += opener.misses.len() as u64;
        }
    }
    if miss_count > 0 {
        epoch.backlog_queue.record_misses(miss_count);
    }
    Some(ReplayOutput {
        intake: opener.take_intake(),
        metric_count: catalog.metric_count(),
        has_damage,
    })
}
