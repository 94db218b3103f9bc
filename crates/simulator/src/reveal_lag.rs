//! Measures the time from a prefix's 50th acknowledged share until a query returns its row.
//!
//! Senders count the shares of a sample of the prefixes. Probes poll for a few of those that reach
//! the threshold, so each result is an upper bound that includes one poll interval and one query.

use std::collections::HashMap;
use std::time::Duration;

use asterism_protocol::{DEFAULT_THRESHOLD, Epoch};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::result_reader::ResultReader;
use crate::summary::LatencyHistogram;
use crate::workload::{Prefix, Schema, Seed};

/// The sample is sized to contain the prefixes of about this many reports, which bounds its memory.
const SAMPLED_REPORT_COUNT: u64 = 1_000_000;
const MIN_PROBE_SPACING: Duration = Duration::from_millis(250);
const MAX_PROBE_COUNT: usize = 64;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A pseudorandom subset of the prefixes.
#[derive(Clone, Copy)]
pub(crate) struct PrefixSample {
    max_hash: u64,
}

impl PrefixSample {
    pub fn new(report_count: u64) -> Self {
        Self {
            max_hash: u64::MAX / report_count.div_ceil(SAMPLED_REPORT_COUNT),
        }
    }

    pub fn contains(self, prefix: Prefix) -> bool {
        Seed(0).derive_child(prefix.0).0 <= self.max_hash
    }
}

/// The acknowledgement with which a prefix reached the threshold.
pub(crate) struct Crossing {
    pub epoch: Epoch,
    pub prefix: Prefix,
    pub time: Instant,
}

/// Counts acknowledged shares of the sampled prefixes.
pub(crate) struct ThresholdTracker {
    /// Sharded, so that a table's growth never stalls the senders for long.
    share_counts: Vec<Mutex<HashMap<(Epoch, Prefix), u16>>>,
    crossings: mpsc::Sender<Crossing>,
}

impl ThresholdTracker {
    pub fn new() -> (Self, mpsc::Receiver<Crossing>) {
        let (crossings, receiver) = mpsc::channel(1);
        let share_counts = (0..=u8::MAX).map(|_| Mutex::default()).collect();
        (
            Self {
                share_counts,
                crossings,
            },
            receiver,
        )
    }

    pub fn record_shares(&self, epoch: Epoch, prefixes: &[Prefix]) {
        for &prefix in prefixes {
            let [shard_index] = Seed(prefix.0).to_bytes();
            let mut share_counts = self.share_counts[usize::from(shard_index)].lock();
            let share_count = share_counts.entry((epoch, prefix)).or_default();
            *share_count = share_count.saturating_add(1);
            if *share_count == DEFAULT_THRESHOLD {
                // A full channel means that another crossing is about to be probed.
                let _ = self.crossings.try_send(Crossing {
                    epoch,
                    prefix,
                    time: Instant::now(),
                });
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct RevealLags {
    pub histogram: LatencyHistogram,
    /// Probes whose row did not appear. The histogram has them at the timeout.
    pub timeout_count: u64,
}

/// Probes crossings until the tracker is dropped and the last probe has ended.
pub(crate) async fn measure_reveal_lags(
    operator: &ResultReader,
    schema: &Schema,
    mut crossings: mpsc::Receiver<Crossing>,
    probe_timeout: Duration,
) -> RevealLags {
    let mut lags = RevealLags::default();
    let mut probes = FuturesUnordered::new();
    let mut next_probe_time = Instant::now();
    loop {
        tokio::select! {
            Some(crossing) = crossings.recv() => {
                if Instant::now() >= next_probe_time && probes.len() < MAX_PROBE_COUNT {
                    next_probe_time = Instant::now() + MIN_PROBE_SPACING;
                    probes.push(timeout(probe_timeout, wait_for_row(operator, schema, crossing)));
                }
            }
            Some(result) = probes.next() => {
                lags.timeout_count += u64::from(result.is_err());
                lags.histogram.record(result.unwrap_or(probe_timeout), 1);
            }
            else => return lags,
        }
    }
}

async fn wait_for_row(operator: &ResultReader, schema: &Schema, crossing: Crossing) -> Duration {
    let metric = &schema.metrics[crossing.prefix.metric_index()];
    let values = schema.format_prefix(crossing.prefix);
    loop {
        sleep(MIN_POLL_INTERVAL.max(crossing.time.elapsed() / 8)).await;
        // To a reader, a failed query is a row that has not appeared yet.
        if let Ok(true) = operator.is_published(crossing.epoch, metric, &values).await {
            return crossing.time.elapsed();
        }
    }
}
