//! The parameters of a spool, and the intervals that follow from them.

use std::time::Duration;

/// The parameters of a spool.
#[derive(Clone, Debug)]
pub struct SpoolSettings {
    /// The relay's name in the cluster's metadata.
    pub name: String,
    /// The number of other relays in the relay's own configuration.
    pub configured_peer_count: usize,
    /// An envelope leaves within this time of its receipt.
    pub max_delay: Duration,
    /// Envelopes wait while fewer distinct sources have uploaded within `max_delay`.
    pub min_source_count: usize,
    /// The size of all files from which uploads are refused.
    pub max_size_bytes: u64,
    /// Free disk space below which uploads are refused.
    pub disk_reserve_bytes: u64,
    /// The size at which a journal ends. At most [`Self::MAX_SEGMENT_SIZE_BYTES`].
    pub segment_size_bytes: usize,
}

impl SpoolSettings {
    /// The largest and the usual `segment_size_bytes`.
    pub const MAX_SEGMENT_SIZE_BYTES: usize = 8 << 20;
    /// The envelopes of a repeated upload are spread over at least this multiple of `max_delay`.
    pub const MIN_REPEAT_DELAY_FACTOR: u32 = 20;
    /// Envelopes that wait for more sources leave within this multiple of `max_delay`.
    pub const MIN_SOURCES_DELAY_FACTOR: u32 = 6;

    pub(crate) fn get_max_delay_ms(&self) -> i64 {
        // The limit of 49 days keeps every multiple within range.
        self.max_delay.as_millis().min(u32::MAX.into()) as i64
    }

    /// A repeat must hide among those of a whole day, which takes 17 hours (`examples/linking.rs`).
    /// An operator who lowers `max_delay` has chosen early results instead.
    pub(crate) fn get_repeat_delay_factor(&self) -> u32 {
        match self.max_delay.as_secs() {
            480.. => 128,
            _ => Self::MIN_REPEAT_DELAY_FACTOR,
        }
    }

    pub(crate) fn is_small_segment(&self, size_bytes: u64) -> bool {
        size_bytes < self.segment_size_bytes as u64 / 2
    }

    /// How long a small segment takes further uploads before its window starts.
    pub(crate) fn get_merge_period_ms(&self) -> i64 {
        self.get_max_delay_ms() / 8
    }

    pub(crate) fn get_journal_lifetime_ms(&self) -> i64 {
        self.get_merge_period_ms().min(2000)
    }

    pub(crate) fn get_tick_interval_ms(&self) -> i64 {
        (self.get_max_delay_ms() / 16).clamp(50, 500)
    }

    /// How long a file may lack an owner or a copy, so that a restart moves no data.
    pub(crate) fn get_takeover_delay_ms(&self) -> i64 {
        (self.get_max_delay_ms() / 16).clamp(3000, 30_000)
    }

    /// How long after a request its answer proves that no peer has taken over.
    pub(crate) fn get_lease_duration_ms(&self) -> i64 {
        self.get_takeover_delay_ms() * 5 / 6
    }

    pub(crate) fn get_copy_timeout_ms(&self) -> i64 {
        (2 * self.get_takeover_delay_ms()).min(20_000)
    }

    pub(crate) fn get_poll_interval_ms(&self) -> i64 {
        (self.get_takeover_delay_ms() / 10).min(1000)
    }
}
