//! The size of one replica's credit, which bounds its backlog in memory and in time.
//!
//! See "Flow control" in `docs/architecture.md`.

use std::collections::VecDeque;

use crate::tuning::{MIB, TICK_INTERVAL_MS, Tuning};

/// A read waits for the entries that were committed before it, so their delay must stay far below its timeout.
const MAX_APPLY_DELAY_TICKS: u64 = 1000 / TICK_INTERVAL_MS;
/// Delays never reduce the credit below this, so a light load is acknowledged during a long job.
const MIN_TIMELY_BYTES: u64 = MIB;
/// Per tick. The credit halves in about 0.5 s, and doubles in about 1 s.
const DECREASE_DIVISOR: u64 = 16;
const INCREASE_DIVISOR: u64 = 32;

pub(crate) struct BacklogLimit {
    /// This replica's part of [`Tuning::node_backlog_limit_bytes`].
    share_bytes: u64,
    /// What the worker is estimated to apply within [`MAX_APPLY_DELAY_TICKS`].
    timely_bytes: u64,
    /// Commit indexes that the worker has not reached, each with the tick at which it was sampled.
    samples: VecDeque<(u64, u64)>,
    delay_ticks: u64,
}

impl BacklogLimit {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            share_bytes: tuning.backlog_limit_bytes,
            timely_bytes: tuning.backlog_limit_bytes,
            samples: VecDeque::new(),
            delay_ticks: 0,
        }
    }

    pub fn set_share(&mut self, share_bytes: u64) {
        self.share_bytes = share_bytes;
    }

    /// `running_indexes` is the applied and the committed index, if a job is running. The entries of an
    /// idle worker are not delayed: they wait for an exchange.
    pub fn measure_delay(
        &mut self,
        tuning: &Tuning,
        running_indexes: Option<(u64, u64)>,
        tick_count: u64,
    ) {
        if let Some((applied_index, committed_index)) = running_indexes {
            if (self.samples.back()).is_none_or(|&(index, _)| index < committed_index) {
                self.samples.push_back((committed_index, tick_count));
            }
            while (self.samples)
                .pop_front_if(|(index, _)| *index <= applied_index)
                .is_some()
            {}
        } else {
            self.samples.clear();
        }
        self.delay_ticks = (self.samples.front()).map_or(0, |(_, tick)| tick_count - tick);
        let max_bytes = tuning.backlog_limit_bytes;
        if self.is_delayed() {
            let limit_bytes = self.get_limit_bytes();
            self.timely_bytes =
                (limit_bytes - limit_bytes / DECREASE_DIVISOR).max(max_bytes.min(MIN_TIMELY_BYTES));
        } else if self.delay_ticks < MAX_APPLY_DELAY_TICKS / 2 {
            self.timely_bytes =
                max_bytes.min(self.timely_bytes + self.timely_bytes.div_ceil(INCREASE_DIVISOR));
        }
    }

    /// Returns whether a committed entry has waited too long for the busy worker.
    pub fn is_delayed(&self) -> bool {
        self.delay_ticks > MAX_APPLY_DELAY_TICKS
    }

    /// Returns the credit: a leader takes no reports while it has this much to apply or deliver.
    pub fn get_limit_bytes(&self) -> u64 {
        self.share_bytes.min(self.timely_bytes)
    }

    /// Returns the unacknowledged size that the channels of the shard share.
    pub fn get_channel_window_bytes(&self) -> u64 {
        self.get_limit_bytes() / 2
    }

    /// Returns the backlog that amortizes the fixed cost of an exchange.
    pub fn get_full_exchange_bytes(&self) -> u64 {
        self.get_limit_bytes() / 16
    }

    /// Returns the unapplied size at which a job starts. Intakes alone never leave this much unapplied
    /// while the worker is idle.
    pub fn get_apply_limit_bytes(&self) -> u64 {
        self.get_limit_bytes() / 4
    }

    /// Returns whether a replica with `unapplied_bytes` is too slow to lead.
    pub fn is_slow(&self, unapplied_bytes: u64) -> bool {
        self.is_delayed() || unapplied_bytes >= self.get_apply_limit_bytes()
    }

    /// Lowers `size_bytes`, the size of a buffer of a replica with the full credit, by this one's share.
    pub fn scale_buffer(&self, tuning: &Tuning, size_bytes: u64) -> u64 {
        size_bytes * self.share_bytes / tuning.backlog_limit_bytes
    }
}

/// Returns the share of each of an epoch's `replica_count` replicas. The epoch may use what the others
/// leave, and at least an equal part. `other_bytes` is the backlog of the `other_busy_count` other epochs.
pub(super) fn compute_share_bytes(
    tuning: &Tuning,
    replica_count: u64,
    other_bytes: u64,
    other_busy_count: u64,
) -> u64 {
    let limit_bytes = tuning.node_backlog_limit_bytes;
    let epoch_bytes =
        (limit_bytes.saturating_sub(other_bytes)).max(limit_bytes / (other_busy_count + 1));
    (epoch_bytes / replica_count.max(1)).clamp(1, tuning.backlog_limit_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_and_busy_epochs_divide_the_limit_of_the_node() {
        for (replica_count, other_mib, other_busy_count, expected_mib) in [
            (1, 0, 0, 32),
            (6, 0, 0, 32),
            (96, 0, 0, 2),
            (6, 12, 20, 30),
            (6, 500, 3, 8),
        ] {
            let tuning = Tuning::default();
            assert_eq!(
                compute_share_bytes(&tuning, replica_count, other_mib * MIB, other_busy_count),
                expected_mib * MIB
            );
        }
    }

    #[test]
    fn credit_shrinks_only_while_a_busy_worker_delays_an_entry() {
        let tuning = Tuning::default();
        for (running_indexes, expected_bytes) in [
            (None, 32 * MIB),
            (Some((7, 7)), 32 * MIB),
            (Some((6, 7)), MIB),
        ] {
            let mut limit = BacklogLimit::new(&tuning);
            (0..200).for_each(|tick| limit.measure_delay(&tuning, running_indexes, tick));
            assert_eq!(limit.get_limit_bytes(), expected_bytes);
            (200..400).for_each(|tick| limit.measure_delay(&tuning, None, tick));
            assert_eq!(limit.get_limit_bytes(), 32 * MIB);
        }
    }
}
