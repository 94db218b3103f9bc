//! The keys that are probably about to be revealed: this collector has sent a threshold of sealed
//! layers with their tags, at a high rate.
//!
//! A report costs many times more without its keys, and all sealed layers of one tag go to one
//! shard. So a batch that needs pending keys waits for them (`journal/cold-start.md`). Shares may be
//! absent or invalid, so the wait has a timeout, and it delays only batches with those tags.

use std::hash::BuildHasher;
use std::time::Duration;

use asterism_protocol::Tag;
use foldhash::fast::RandomState;
use tokio::time::Instant;

/// How long a key is pending. It exceeds the usual reveal lag and feed delay of a large cluster.
pub(crate) const PENDING_KEY_TIMEOUT: Duration = Duration::from_secs(3);
/// A tag must reach its threshold within this time. At a lower rate its shard keeps up without a wait.
const COUNTING_WINDOW: Duration = Duration::from_millis(50);
/// A tag keeps its slot if it has more than about one in this many of the sealed layers.
const SLOT_COUNT: usize = 4096;

pub(crate) struct PendingKeys {
    slots: Vec<Slot>,
    hasher: RandomState,
    last_deadline: Option<Instant>,
}

/// A majority vote among the tags with one hash, so `layer_count` is a lower bound.
#[derive(Clone, Default)]
struct Slot {
    tag_hash: u64,
    layer_count: u16,
    share_count: u16,
    /// When `layer_count` restarts, unless it has reached the threshold.
    window_end: Option<Instant>,
    /// Set once, when `layer_count` reaches the threshold.
    deadline: Option<Instant>,
}

/// A layer whose key is not cached.
pub(crate) struct CacheMiss {
    pub tag: Tag,
    pub has_share: bool,
    pub threshold: u16,
}

impl PendingKeys {
    pub fn new() -> Self {
        Self {
            slots: vec![Slot::default(); SLOT_COUNT],
            hasher: RandomState::default(),
            last_deadline: None,
        }
    }

    /// Counts sealed layers, even those without a share: other collectors may have sent the shares.
    ///
    /// A tag that occurs only once in `misses` is ignored. Otherwise, the number of layers that a client
    /// must send to cause a wait would tell it whether someone has reported a rare value.
    pub fn record_layers(&mut self, misses: &[CacheMiss]) {
        let mut layers = Vec::from_iter(
            misses
                .iter()
                .map(|miss| (self.hasher.hash_one(miss.tag), miss)),
        );
        layers.sort_unstable_by_key(|&(tag_hash, _)| tag_hash);
        let groups = layers.chunk_by(|left, right| left.0 == right.0);
        let now = Instant::now();
        for &(tag_hash, miss) in groups.filter(|group| group.len() > 1).flatten() {
            let slot = &mut self.slots[tag_hash as usize % SLOT_COUNT];
            if slot.tag_hash != tag_hash {
                if slot.layer_count > 0 {
                    slot.layer_count -= 1;
                    continue;
                }
                *slot = Slot {
                    tag_hash,
                    ..Slot::default()
                };
            }
            if slot.deadline.is_none() && slot.window_end.is_none_or(|end| now >= end) {
                slot.window_end = Some(now + COUNTING_WINDOW);
                slot.layer_count = 0;
            }
            slot.share_count = slot.share_count.saturating_add(miss.has_share.into());
            slot.layer_count = miss.threshold.min(slot.layer_count.saturating_add(1));
            if slot.layer_count == miss.threshold && slot.deadline.is_none() {
                slot.deadline = Some(now + PENDING_KEY_TIMEOUT);
                self.last_deadline = slot.deadline;
            }
        }
    }

    pub fn is_empty(&self, now: Instant) -> bool {
        self.last_deadline.is_none_or(|deadline| now >= deadline)
    }

    /// Counts the `misses` whose key is pending, unless its reveal may need one of their shares.
    pub fn count_pending(&self, misses: &[CacheMiss], now: Instant) -> usize {
        let is_pending = |miss: &&CacheMiss| {
            let tag_hash = self.hasher.hash_one(miss.tag);
            let slot = &self.slots[tag_hash as usize % SLOT_COUNT];
            let has_share = |other: &CacheMiss| other.has_share && other.tag == miss.tag;
            slot.tag_hash == tag_hash
                && slot.deadline.is_some_and(|deadline| now < deadline)
                && (slot.share_count >= miss.threshold || !misses.iter().any(has_share))
        };
        misses.iter().filter(is_pending).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_misses(tag: u128, has_share: bool, count: usize) -> Vec<CacheMiss> {
        let create_miss = |_| CacheMiss {
            tag: Tag(tag.to_le_bytes()),
            has_share,
            threshold: 50,
        };
        (0..count).map(create_miss).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn key_is_pending_once_from_the_threshold_until_the_timeout() {
        let (mut keys, misses) = (PendingKeys::new(), create_misses(0, true, 48));
        let start = Instant::now();
        keys.record_layers(&misses);
        assert_eq!(keys.count_pending(&misses, start), 0);
        keys.record_layers(&misses[..2]);
        assert_eq!(keys.count_pending(&misses, start), 48);
        let end = Instant::now() + PENDING_KEY_TIMEOUT;
        keys.record_layers(&misses);
        assert_eq!(keys.count_pending(&misses, end), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn key_is_pending_only_if_the_threshold_is_reached_within_the_window() {
        let almost_window = COUNTING_WINDOW - Duration::from_millis(1);
        for (interval, expected_count) in [(almost_window, 25), (COUNTING_WINDOW, 0)] {
            let (mut keys, misses) = (PendingKeys::new(), create_misses(0, true, 25));
            for _ in 0..10 {
                keys.record_layers(&misses);
                tokio::time::advance(interval).await;
            }
            assert_eq!(keys.count_pending(&misses, Instant::now()), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn shares_that_a_reveal_may_need_do_not_wait_for_it() {
        let (mut keys, mut misses) = (PendingKeys::new(), create_misses(0, false, 50));
        let start = Instant::now();
        keys.record_layers(&misses);
        assert_eq!(keys.count_pending(&misses, start), 50);
        misses[7].has_share = true;
        assert_eq!(keys.count_pending(&misses, start), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn scattered_reports_of_a_rare_value_do_not_advance_the_wait() {
        let (mut keys, start) = (PendingKeys::new(), Instant::now());
        for _ in 0..49 {
            keys.record_layers(&create_misses(0, true, 1));
        }
        let probes = create_misses(0, true, 49);
        keys.record_layers(&probes);
        assert_eq!(keys.count_pending(&probes, start), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn rare_tags_do_not_evict_a_common_tag() {
        let (mut keys, start) = (PendingKeys::new(), Instant::now());
        let common = create_misses(0, true, 2);
        for tag in 1..100_000 {
            keys.record_layers(&create_misses(tag, true, 2));
            if tag % 100 == 0 {
                keys.record_layers(&common);
            }
        }
        assert_eq!(keys.count_pending(&common, start), 2);
    }
}
