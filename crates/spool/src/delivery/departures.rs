//! The departure times of a segment's envelopes, as fractions of its window.
//!
//! They are independent and uniformly distributed. The segment is already shuffled, so its envelope
//! `i` takes the `i`-th smallest. They depend only on the seed, so every holder has the same times.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

/// A cursor at one envelope.
pub(super) struct Departures {
    rng: StdRng,
    index: u32,
    envelope_count: u32,
    /// `-ln(1 - fraction)` of the envelope at `index`. On that scale the times are exponentially
    /// distributed, so the gap before the earliest of `n` remaining ones has the rate `n`.
    exponent: f64,
}

impl Departures {
    pub fn new(seed: [u8; 32], envelope_count: u32, index: u32) -> Self {
        let mut departures = Self {
            rng: StdRng::from_seed(seed),
            index: 0,
            envelope_count,
            exponent: 0.0,
        };
        departures.add_gap();
        departures.skip_to(index);
        departures
    }

    pub fn index(&self) -> u32 {
        self.index
    }

    pub fn count_remaining(&self) -> u32 {
        self.envelope_count - self.index
    }

    /// Returns the departure of the envelope at the cursor, or 1 after the last envelope.
    pub fn get_fraction(&self) -> f64 {
        -(-self.exponent).exp_m1()
    }

    /// Does nothing if the cursor is at or after `index`.
    pub fn skip_to(&mut self, index: u32) {
        while self.index < index.min(self.envelope_count) {
            self.index += 1;
            self.add_gap();
        }
    }

    /// Moves to the first envelope that departs after `fraction`, but not beyond `max_index`.
    pub fn skip_due(&mut self, fraction: f64, max_index: u32) {
        let exponent = -(-fraction).ln_1p();
        while self.exponent <= exponent && self.index < max_index.min(self.envelope_count) {
            self.index += 1;
            self.add_gap();
        }
    }

    fn add_gap(&mut self) {
        self.exponent = match self.count_remaining() {
            0 => f64::INFINITY,
            count => self.exponent + self.rng.sample::<f64, _>(Exp1) / f64::from(count),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tenth_of_the_window_has_a_tenth_of_the_envelopes_at_any_segment_size() {
        for (segment_count, envelope_count) in [(1_u32, 500_000), (20_000, 25), (500_000, 1)] {
            let mut counts = [0; 10];
            for number in 0..segment_count {
                let mut seed = [0; 32];
                seed[..4].copy_from_slice(&number.to_le_bytes());
                let mut departures = Departures::new(seed, envelope_count, 0);
                for (tenth, count) in (1..).zip(&mut counts) {
                    let index = departures.index();
                    departures.skip_due(f64::from(tenth) / 10.0, u32::MAX);
                    *count += departures.index() - index;
                }
                assert_eq!(departures.count_remaining(), 0);
            }
            // The standard deviation is 212.
            assert!(
                counts.iter().all(|count| count.abs_diff(50_000) < 850),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn cursor_at_an_index_continues_the_times_of_one_that_has_advanced_there() {
        let mut owner = Departures::new([7; 32], 1000, 0);
        owner.skip_due(0.4, u32::MAX);
        let holder = Departures::new([7; 32], 1000, owner.index());
        assert!(holder.get_fraction() > 0.4 && holder.get_fraction() == owner.get_fraction());
        let other_segment = Departures::new([8; 32], 1000, owner.index());
        assert_ne!(other_segment.get_fraction(), owner.get_fraction());
    }
}
