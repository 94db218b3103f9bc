//! Measures the load of an epoch's shards, relative to each other.
//!
//! The cost of a replica is roughly proportional to the bytes of its log. Relative weights do not
//! follow the daily peak, only a change in which tags are common.

use serde::{Deserialize, Serialize};

use crate::metadata::EpochRecord;

/// The weight of a shard with the mean load.
pub(super) const MEAN_WEIGHT: u32 = 100;
/// The shortest measurement. A reveal loads its shard for seconds.
pub(super) const MIN_WINDOW_MS: u64 = 120_000;
/// A measured weight counts as changed if it differs from the stored one by this part of it, and of
/// the mean.
const MIN_CHANGE_PERCENT: u32 = 25;

/// What a replica has applied since it was opened, and its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardLoad {
    /// The size of the entries with reports from collectors.
    pub intake_bytes: u64,
    /// The size of all other entries, which are mostly the batches of other shards.
    pub exchange_bytes: u64,
    /// The size of the batches that the shard has sent.
    pub sent_bytes: u64,
    /// The size of the files of the last checkpoint.
    pub stored_bytes: u64,
}

/// The load that the leader of `term` reports.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub term: u64,
    pub load: ShardLoad,
}

/// The measurement of one epoch.
#[derive(Default)]
pub(super) struct WeightMeter {
    start_ms: u64,
    /// By shard, the samples at `start_ms`.
    start_samples: Vec<Sample>,
    /// The result of the previous window, if it differed from the stored weights.
    changed_weights: Option<Vec<u32>>,
}

impl EpochRecord {
    pub(super) fn get_shard_weight(&self, shard_index: usize) -> u32 {
        (self.shard_weights.get(shard_index).copied()).unwrap_or(MEAN_WEIGHT)
    }
}

impl WeightMeter {
    /// Returns new weights for `record` once two consecutive windows show a change of the same shard.
    pub fn record_samples(
        &mut self,
        record: &EpochRecord,
        samples: Vec<Sample>,
        min_sample_bytes: u64,
        now_ms: u64,
    ) -> Option<Vec<u32>> {
        let Some(sizes) = self.compute_sizes(&samples) else {
            (self.start_ms, self.start_samples) = (now_ms, samples);
            return None;
        };
        let total_bytes: u64 = sizes.iter().sum();
        if now_ms < self.start_ms + MIN_WINDOW_MS || total_bytes < min_sample_bytes.max(1) {
            return None;
        }
        (self.start_ms, self.start_samples) = (now_ms, samples);
        let total_weight = u128::from(MEAN_WEIGHT) * sizes.len() as u128;
        let compute_weight =
            |size_bytes| total_weight * u128::from(size_bytes) / u128::from(total_bytes);
        let weights = Vec::from_iter(sizes.iter().map(|&size| compute_weight(size) as u32));
        // The sign of the difference from the stored weight, or 0 if that is small.
        let compute_direction = |weights: &[u32], index: usize| {
            let stored = record.get_shard_weight(index);
            let min_difference = stored.max(MEAN_WEIGHT) * MIN_CHANGE_PERCENT / 100;
            (i64::from(weights[index]) - i64::from(stored)).signum()
                * i64::from(weights[index].abs_diff(stored) >= min_difference)
        };
        let previous = self.changed_weights.take();
        let changed_indexes = Vec::from_iter(
            (0..weights.len()).filter(|&index| compute_direction(&weights, index) != 0),
        );
        if let Some(previous) = previous.filter(|previous| previous.len() == weights.len())
            && changed_indexes.iter().any(|&index| {
                compute_direction(&previous, index) == compute_direction(&weights, index)
            })
        {
            return Some(weights);
        }
        self.changed_weights = (!changed_indexes.is_empty()).then_some(weights);
        None
    }

    /// Returns the bytes of each shard since `start_ms`, or `None` if a counter has started over.
    ///
    /// A large intake enters at the shards that own its reports. A small one enters at any shard that
    /// the collector's node leads, which sends the reports on. So that a move does not change the
    /// weights, the intakes that were sent on count for all shards equally.
    fn compute_sizes(&self, samples: &[Sample]) -> Option<Vec<u64>> {
        if samples.len() != self.start_samples.len() {
            return None;
        }
        let (mut shared_bytes, mut own_sizes) = (0, Vec::new());
        for (start, end) in self.start_samples.iter().zip(samples) {
            if start.term != end.term {
                return None;
            }
            let (start, end) = (start.load, end.load);
            let intake_bytes = end.intake_bytes.checked_sub(start.intake_bytes)?;
            let exchange_bytes = end.exchange_bytes.checked_sub(start.exchange_bytes)?;
            let forwarded_bytes = intake_bytes.min(end.sent_bytes.checked_sub(start.sent_bytes)?);
            shared_bytes += forwarded_bytes;
            own_sizes.push(intake_bytes - forwarded_bytes + exchange_bytes);
        }
        let sizes = own_sizes.into_iter();
        Some(Vec::from_iter(sizes.map(|size_bytes| {
            size_bytes + shared_bytes / samples.len() as u64
        })))
    }
}
