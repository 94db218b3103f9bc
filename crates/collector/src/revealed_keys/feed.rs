//! Copies revealed keys from the shards of one epoch into its key cache.
//!
//! Cache misses trigger the polling. So the feed is fastest in the cold start of an epoch, its cost
//! per report is independent of the shard count, and an idle collector reads nothing.

use std::sync::Arc;
use std::time::Duration;

use asterism_protocol::{Epoch, MAX_ATTRIBUTE_COUNT};
use asterism_shard::{KeyFeedPage, ShardId, ShardQuery, ShardResponse};
use futures::future::join_all;
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Context;
use crate::revealed_keys::cache::KeyCache;

const PAGE_BYTES: u32 = 64 << 10;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(25);
/// Limits the cold start to 500 reads per second and collector.
const MIN_ROUND_INTERVAL_PER_SHARD: Duration = Duration::from_millis(2);
/// A round starts early once this many misses per shard have amortized its reads.
const MISSES_PER_READ: u64 = 256;
const MAX_ROUND_DELAY: Duration = Duration::from_millis(500);
const MAX_ROUND_DELAY_PER_SHARD: Duration = Duration::from_millis(20);
/// Limits a collector that is catching up to 1000 pages per second over all shards.
const PAGE_DELAY_PER_SHARD: Duration = Duration::from_millis(1);
const HOT_SET_RESET_INTERVAL: Duration = Duration::from_secs(3600);
const HOT_SET_RESET_DELAY_PER_METRIC: Duration = Duration::from_millis(5);

pub(crate) struct KeyFeed {
    pub context: Arc<Context>,
    pub epoch: Epoch,
    pub shard_count: u16,
    pub keys: Arc<RwLock<KeyCache>>,
}

impl KeyFeed {
    /// Runs until it is aborted. `miss_count` is the epoch's running total of cache misses.
    pub async fn fill_cache(self, miss_count: watch::Receiver<u64>) {
        if self.context.config.key_cache_mib == 0 {
            return;
        }
        let rounds = watch::Sender::new(());
        // Each shard has its own loop, so an unavailable shard delays no other.
        let readers = join_all(
            (0..self.shard_count)
                .map(|index| self.follow_shard(ShardId(index), rounds.subscribe())),
        );
        tokio::join!(
            readers,
            self.schedule_rounds(miss_count, &rounds),
            self.reset_hot_set_periodically()
        );
    }

    async fn schedule_rounds(
        &self,
        mut miss_count: watch::Receiver<u64>,
        rounds: &watch::Sender<()>,
    ) {
        let max_delay = MAX_ROUND_DELAY + MAX_ROUND_DELAY_PER_SHARD * self.shard_count.into();
        let min_interval =
            MIN_ROUND_INTERVAL.max(MIN_ROUND_INTERVAL_PER_SHARD * self.shard_count.into());
        let mut handled_count = 0;
        while miss_count.changed().await.is_ok() {
            let target_count = handled_count + MISSES_PER_READ * u64::from(self.shard_count);
            let misses = miss_count.wait_for(|&count| count >= target_count);
            drop(timeout(max_delay, misses).await);
            sleep(min_interval).await;
            handled_count = *miss_count.borrow_and_update();
            rounds.send_replace(());
        }
    }

    async fn follow_shard(&self, shard: ShardId, mut rounds: watch::Receiver<()>) {
        let mut cursor = 0;
        loop {
            self.context.metrics.key_feed_reads.inc();
            let query = ShardQuery::KeyFeed {
                cursor,
                max_bytes: PAGE_BYTES,
            };
            if let Ok(ShardResponse::KeyFeed(page)) = self
                .context
                .cluster
                .read_shard(self.epoch, shard, query)
                .await
            {
                self.insert_page(&page);
                // A lagging replica must not move the cursor back.
                cursor = cursor.max(page.next_cursor);
                if page.has_more {
                    sleep(PAGE_DELAY_PER_SHARD * self.shard_count.into()).await;
                    continue;
                }
            } else {
                self.context.metrics.key_feed_errors.inc();
            }
            if rounds.changed().await.is_err() {
                return;
            }
        }
    }

    fn insert_page(&self, page: &KeyFeedPage) {
        if !page.is_empty() {
            let mut cache = self.keys.write();
            page.iter()
                .filter(|key| (1..=MAX_ATTRIBUTE_COUNT).contains(&key.depth.into()))
                .for_each(|key| cache.insert_key(key));
        }
    }

    async fn reset_hot_set_periodically(&self) {
        loop {
            sleep(HOT_SET_RESET_INTERVAL).await;
            if self.keys.read().is_hot_set_full() {
                for metric_index in 0..self.context.cluster.get_view().metrics.len() {
                    self.keys.write().reset_hot_keys(metric_index);
                    sleep(HOT_SET_RESET_DELAY_PER_METRIC).await;
                }
            }
        }
    }
}
