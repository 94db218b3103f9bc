//! Estimates from a plaintext sample what a fleet would reveal, and finds the best attribute order.

mod estimator;
mod questions;
pub mod reference;
mod sample;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use asterism_protocol::{MAX_ATTRIBUTE_COUNT, MAX_THRESHOLD, MIN_THRESHOLD};
use rayon::prelude::*;

pub use estimator::Estimate;
use estimator::Estimator;
pub use questions::{Proposal, propose_orders};
pub use sample::Sample;

/// The number of attribute sets kept at each depth. Up to 8 attributes, that is all of them.
const BEAM_WIDTH: usize = 70;
/// Orders are compared in units of this share, so that rounding errors do not reorder attributes.
const SCORE_RESOLUTION: f64 = 1e-4;

/// Extrapolates one sample to one fleet.
pub struct Planner<'a> {
    sample: &'a Sample,
    sample_client_count: u64,
    estimator: Estimator,
}

/// The first attributes of an order, and the sum of their revealed shares.
#[derive(Clone, Default)]
struct PartialOrder {
    attributes: Vec<usize>,
    score: u64,
}

impl<'a> Planner<'a> {
    /// `fleet_size` is the number of clients that report the metric in an epoch. The sample's
    /// clients must be a uniformly random subset of them.
    pub fn new(sample: &'a Sample, fleet_size: u64, threshold: u16) -> Result<Self> {
        let attribute_count = sample.attribute_count();
        ensure!(
            (1..=MAX_ATTRIBUTE_COUNT).contains(&attribute_count),
            "the sample has {attribute_count} attributes, expected 1 to {MAX_ATTRIBUTE_COUNT}"
        );
        ensure!(
            (MIN_THRESHOLD..=MAX_THRESHOLD).contains(&threshold),
            "the threshold is {threshold}, expected {MIN_THRESHOLD} to {MAX_THRESHOLD}"
        );
        let sample_client_count = sample.count_clients();
        ensure!(sample_client_count > 0, "the sample has no reports");
        ensure!(
            fleet_size >= sample_client_count,
            "the fleet size is {fleet_size}, expected at least the sample's {sample_client_count} clients"
        );
        let estimator = Estimator::new(sample_client_count, fleet_size, threshold);
        Ok(Self {
            sample,
            sample_client_count,
            estimator,
        })
    }

    /// Returns an estimate for each depth. `order` lists attribute indexes, outermost first.
    pub fn estimate_order(&self, order: &[usize]) -> Vec<Estimate> {
        let mut estimates: Vec<_> = (1..=order.len())
            .into_par_iter()
            .map(|depth| self.estimate_share(&order[..depth]))
            .collect();
        // Depths are estimated separately, but a layer is revealed only inside a revealed layer.
        for depth in 1..estimates.len() {
            let (outer, inner) = (estimates[depth - 1], &mut estimates[depth]);
            inner.revealed_share = inner.revealed_share.min(outer.revealed_share);
            inner.low = inner.low.min(outer.low);
            inner.high = inner.high.min(outer.high);
        }
        estimates
    }

    /// Returns the order that reveals the most attributes per report. Ties keep the sample's order.
    ///
    /// The share at a depth depends only on the set of attributes down to it, so this is dynamic
    /// programming over sets.
    pub fn find_best_order(&self) -> Vec<usize> {
        let attribute_count = self.sample.attribute_count();
        let mut beam = vec![PartialOrder::default()];
        for _ in 0..attribute_count {
            // The beam is sorted, so the first order that reaches a set is the best one.
            let mut best_by_set = BTreeMap::new();
            for order in &beam {
                for attribute in
                    (0..attribute_count).filter(|index| !order.attributes.contains(index))
                {
                    let attributes = [&order.attributes[..], &[attribute]].concat();
                    let set: u32 = attributes.iter().map(|index| 1 << index).sum();
                    best_by_set.entry(set).or_insert(PartialOrder {
                        attributes,
                        score: order.score,
                    });
                }
            }
            beam = best_by_set.into_values().collect();
            beam.par_iter_mut().for_each(|order| {
                let share = self.estimate_share(&order.attributes).revealed_share;
                order.score += (share / SCORE_RESOLUTION).round() as u64;
            });
            beam.sort_by(|left, right| {
                (right.score, &left.attributes).cmp(&(left.score, &right.attributes))
            });
            beam.truncate(BEAM_WIDTH);
        }
        beam.swap_remove(0).attributes
    }

    /// Like [`Self::estimate_share`], for only the reports in which `attribute` has `value`. That must
    /// be one of `attributes`. Returns `None` if the sample lacks the value.
    pub fn estimate_value_share(
        &self,
        attributes: &[usize],
        attribute: usize,
        value: &str,
    ) -> Option<Estimate> {
        assert!(
            attributes.contains(&attribute),
            "attribute {attribute} is not in {attributes:?}"
        );
        let sample = self.sample.select_reports(attribute, value);
        let spectrum = sample.compute_spectrum(attributes);
        (!spectrum.is_empty()).then(|| {
            self.estimator
                .estimate_share(&spectrum, sample.count_clients())
        })
    }

    /// Returns the share of the reports that reveal all of `attributes` in an order that starts with them.
    pub fn estimate_share(&self, attributes: &[usize]) -> Estimate {
        self.estimator.estimate_share(
            &self.sample.compute_spectrum(attributes),
            self.sample_client_count,
        )
    }
}

/// Returns the width of a share's interval at the last depth of `estimates`, for each length of the
/// prefix from 0. It is the sealed fraction of the reports of all published prefixes of that length.
pub fn predict_share_widths(estimates: &[Estimate]) -> Vec<f64> {
    let Some((last, outer)) = estimates.split_last() else {
        return Vec::new();
    };
    let prefix_shares = outer.iter().map(|estimate| estimate.revealed_share);
    let widths = std::iter::once(1.0)
        .chain(prefix_shares)
        .map(|prefix_share| {
            // The limit keeps the ratio of two rounding errors from passing as full coverage.
            1.0 - last.revealed_share / prefix_share.max(1e-9)
        });
    widths.collect()
}
