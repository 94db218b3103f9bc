//! Stateless pseudorandom draws. They give the same results on every platform, so machines that
//! share a seed agree on the whole workload.

/// Ranks up to this one are sampled from a table of exact weights.
const MAX_TABLE_RANK: u64 = 4096;

/// A node in a tree of independent pseudorandom values. Not cryptographic.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seed(pub u64);

impl Seed {
    /// Returns output number `index` of the SplitMix64 sequence that starts at this seed.
    #[inline]
    pub fn derive_child(self, index: u64) -> Self {
        let increment = index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut bits = self.0.wrapping_add(increment);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(bits ^ (bits >> 31))
    }

    /// Maps the seed to a uniform value in `[0, 1)`.
    #[inline]
    pub fn to_fraction(self) -> f64 {
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Expands the seed to `N` bytes. For `N >= 8`, distinct seeds give distinct results.
    #[inline]
    pub fn to_bytes<const N: usize>(self) -> [u8; N] {
        let mut bytes = [0; N];
        for (index, chunk) in (0..).zip(bytes.chunks_mut(8)) {
            chunk.copy_from_slice(&self.derive_child(index).0.to_le_bytes()[..chunk.len()]);
        }
        bytes
    }
}

/// The distribution in which rank `r` of `rank_count` has the weight `r^-exponent`.
///
/// Above `MAX_TABLE_RANK`, a weight is the integral of `x^-exponent` from `r - 0.5` to `r + 0.5`.
/// That has a closed-form inverse, and a relative error below 1e-8 at exponent 1.3.
#[derive(Clone, Debug)]
pub(crate) struct Zipf {
    rank_count: u64,
    exponent: f64,
    cumulative_weights: Vec<f64>,
    total_weight: f64,
    /// The integral of the weight from the end of the last rank to infinity.
    truncated_weight: f64,
}

impl Zipf {
    pub fn new(rank_count: u64, exponent: f64) -> Self {
        let mut total_weight = 0.0;
        let cumulative_weights = (1..=rank_count.min(MAX_TABLE_RANK))
            .map(|rank| {
                total_weight += libm::pow(rank as f64, -exponent);
                total_weight
            })
            .collect();
        let mut truncated_weight = 0.0;
        if rank_count > MAX_TABLE_RANK {
            assert!(
                exponent > 1.0,
                "exponent is {exponent}, expected above 1 for {rank_count} ranks"
            );
            let integrate_after =
                |rank: u64| libm::pow(rank as f64 + 0.5, 1.0 - exponent) / (exponent - 1.0);
            truncated_weight = integrate_after(rank_count);
            total_weight += integrate_after(MAX_TABLE_RANK) - truncated_weight;
        }
        Self {
            rank_count,
            exponent,
            cumulative_weights,
            total_weight,
            truncated_weight,
        }
    }

    /// Returns the rank that `seed` selects, minus 1.
    #[inline]
    pub fn sample_index(&self, seed: Seed) -> u64 {
        let weight = seed.to_fraction() * self.total_weight;
        let index = self
            .cumulative_weights
            .partition_point(|&sum| sum <= weight) as u64;
        if index < MAX_TABLE_RANK {
            return index.min(self.rank_count - 1);
        }
        let remaining_weight = self.total_weight - weight + self.truncated_weight;
        let position = libm::pow(
            remaining_weight * (self.exponent - 1.0),
            1.0 / (1.0 - self.exponent),
        );
        ((position - 0.5) as u64)
            .max(MAX_TABLE_RANK)
            .min(self.rank_count - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_fraction(zipf: &Zipf, predicate: impl Fn(u64) -> bool) -> f64 {
        let samples = (0..1_000_000).map(|index| zipf.sample_index(Seed(1).derive_child(index)));
        samples.filter(|&index| predicate(index)).count() as f64 / 1e6
    }

    #[test]
    fn small_distribution_matches_its_weights() {
        let zipf = Zipf::new(3, 1.0);
        for (index, expected) in [(0, 6.0 / 11.0), (1, 3.0 / 11.0), (2, 2.0 / 11.0), (3, 0.0)] {
            let actual = measure_fraction(&zipf, |sample| sample == index);
            assert!((actual - expected).abs() < 0.002, "index {index}: {actual}");
        }
    }

    #[test]
    fn tail_matches_the_zeta_distribution() {
        const ZETA_OF_1_3: f64 = 3.931_949_2;
        let sum_after = |rank: u64| (rank as f64).powf(-0.3) / 0.3;
        let total_weight = ZETA_OF_1_3 - sum_after(1 << 40);
        let zipf = Zipf::new(1 << 40, 1.3);
        assert!((zipf.total_weight - total_weight).abs() < 1e-6);
        for rank in [1 << 10, 1 << 13, 1 << 20, 1 << 30, 1 << 40] {
            let expected = (sum_after(rank) - sum_after(1 << 40)) / total_weight;
            let actual = measure_fraction(&zipf, |sample| sample >= rank);
            assert!(
                (actual - expected).abs() <= 4.0 * (expected / 1e6).sqrt(),
                "rank {rank}"
            );
        }
    }
}
