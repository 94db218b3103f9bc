//! Orders the read of a parent row after every report that its children have counted.
//!
//! The layers of a report reach their rows as deltas on separate channels, so a child can lead its
//! parent. See `journal/share-intervals.md`.

use std::time::Duration;

use asterism_shard::{DeltaProgress, ShardQuery, ShardResponse};
use tokio::time::{sleep, timeout};

use crate::documents::Finality;
use crate::source::{EpochSource, MetricSource};

const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns true once the ancestors of the rows at `depth` include every report that those rows had
/// at the call. Returns false after a timeout, or at once during an upgrade from release 0.2.
pub async fn wait_for_ancestors(source: &MetricSource, depth: usize) -> bool {
    let is_provisional = source.epoch.summary.finality() == Finality::Provisional;
    // The total of a metric is computed from its rows at depth 1, and a private metric has none.
    if !is_provisional || depth == 1 || source.is_private() {
        return true;
    }
    timeout(BARRIER_TIMEOUT, wait_for_deltas(&source.epoch)).await == Ok(Some(()))
}

async fn wait_for_deltas(epoch: &EpochSource) -> Option<()> {
    let initial = read_progress(epoch).await?;
    let mut current = initial.clone();
    let is_unflushed = |(old, new): (_, &DeltaProgress)| new.is_unflushed_since(old);
    while initial.iter().zip(&current).any(is_unflushed) {
        sleep(POLL_INTERVAL).await;
        current = read_progress(epoch).await?;
    }
    let senders = current.clone();
    while !is_delivered(&senders, &current) {
        sleep(POLL_INTERVAL).await;
        current = read_progress(epoch).await?;
    }
    Some(())
}

fn is_delivered(senders: &[DeltaProgress], receivers: &[DeltaProgress]) -> bool {
    (receivers.iter().enumerate()).all(|(index, receiver)| receiver.has_received(index, senders))
}

async fn read_progress(epoch: &EpochSource) -> Option<Vec<DeltaProgress>> {
    let responses = epoch.read_all_shards(ShardQuery::DeltaProgress).await;
    let progress = responses.ok()?.into_iter().map(|response| match response {
        ShardResponse::DeltaProgress(progress) => Some(progress),
        _ => None,
    });
    progress.collect()
}
