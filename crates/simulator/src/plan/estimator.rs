//! An empirical Bayes estimator of the share of reports whose prefix reaches the threshold.
//!
//! Take a random report of the sample. The number of *other* sampled clients with its prefix is
//! Poisson with some rate, and the number in the rest of the fleet is Poisson with a known multiple
//! of that rate. The rates are weighted by reports, so values that the sample lacks are represented
//! by those it has once, as in Good-Turing estimation.
//!
//! A sample says little about rates far below 1, and that is where the threshold lies if the fleet
//! is much larger. So the density of the log rate is extrapolated from a family of tail models,
//! each weighted by its likelihood for the numbers of prefixes seen once, twice and so on.

use rayon::prelude::*;
use serde::Serialize;

use super::sample::{FrequencyClass, Spectrum};

/// The log-rate grid starts this far below the threshold's rate.
const GRID_SPAN_BELOW_THRESHOLD: f64 = 20.0;
const GRID_STEP: f64 = 0.05;
/// The lowest number of frequency classes that the likelihood uses.
const MIN_FITTED_CLASS_COUNT: usize = 20;
const INTERVAL_TAIL_PROBABILITY: f64 = 0.025;
const INTERVAL_Z_SCORE: f64 = 1.96;

/// The estimated share of reports that is revealed at one depth, from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// The posterior mean.
    pub revealed_share: f64,
    /// The lower end of a range that covers the sampling error and the uncertainty among the tail
    /// models, at 95% each. A tail that is unlike all models can lie outside it.
    pub low: f64,
    /// The upper end of that range.
    pub high: f64,
}

pub(super) struct Estimator {
    unsampled_fraction: f64,
    predictions: Vec<Prediction>,
}

/// A density of the log rate `t`, proportional to `exp(slope * t - curvature * t^2)`.
///
/// Without curvature it is a power law (Zipf). With curvature it is log-normal, like a product of
/// independent attributes. `unique_weight` adds values that never repeat, such as identifiers.
struct TailModel {
    slope: f64,
    curvature: f64,
    /// Relative to the weight of the other values that the sample has once.
    unique_weight: f64,
}

/// What one tail model predicts, indexed by the number of other sampled clients.
struct Prediction {
    /// The distribution of a prefix over the fitted frequency classes.
    class_log_probabilities: Vec<f64>,
    /// For a value that can repeat.
    sealed_probabilities: Vec<f64>,
    /// The fraction of the prefixes with one sampled client that never repeat.
    unique_fraction: f64,
}

/// Poisson probabilities, indexed by the number of other sampled clients and then by grid point.
struct Kernel {
    /// Relative to the centre of the fitted classes.
    log_rates: Vec<f64>,
    observed: Vec<Vec<f64>>,
    observed_and_sealed: Vec<Vec<f64>>,
    fitted_class_count: usize,
}

impl Estimator {
    pub fn new(sample_client_count: u64, fleet_size: u64, threshold: u16) -> Self {
        let sampled_fraction = sample_client_count as f64 / fleet_size as f64;
        let kernel = Kernel::new(sampled_fraction, threshold.into());
        Self {
            unsampled_fraction: 1.0 - sampled_fraction,
            predictions: list_tail_models()
                .par_iter()
                .map(|model| kernel.predict_classes(model))
                .collect(),
        }
    }

    /// `client_count` is the number of sampled clients that `spectrum` has reports of.
    pub fn estimate_share(&self, spectrum: &Spectrum, client_count: u64) -> Estimate {
        let client_count = client_count as f64;
        let reports_per_client = compute_reports_per_client(spectrum);
        let mut candidates: Vec<_> = self
            .predictions
            .iter()
            .map(|prediction| prediction.evaluate_spectrum(spectrum, reports_per_client))
            .collect();
        candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (shares, log_likelihoods): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        let weights = normalize_log_weights(&log_likelihoods);
        let find_quantile = |probability: f64| {
            let mut sum = 0.0;
            let index = weights.iter().position(|weight| {
                sum += weight;
                sum >= probability
            });
            shares[index.expect("the weights sum to 1")]
        };
        let revealed_share = compute_dot_product(&shares, &weights).clamp(0.0, 1.0);
        // The second term keeps the margin positive at a share of 0 or 1, as in Wilson's interval.
        let variance =
            revealed_share * (1.0 - revealed_share) + INTERVAL_Z_SCORE.powi(2) / client_count;
        let margin = INTERVAL_Z_SCORE * (variance * self.unsampled_fraction / client_count).sqrt();
        Estimate {
            revealed_share,
            low: (find_quantile(INTERVAL_TAIL_PROBABILITY) - margin).clamp(0.0, revealed_share),
            high: (find_quantile(1.0 - INTERVAL_TAIL_PROBABILITY) + margin)
                .clamp(revealed_share, 1.0),
        }
    }
}

impl Prediction {
    /// Returns the revealed share under this model, and the model's log-likelihood.
    fn evaluate_spectrum(&self, spectrum: &Spectrum, reports_per_client: f64) -> (f64, f64) {
        let (mut report_count, mut sealed_count, mut log_likelihood) = (0.0, 0.0, 0.0);
        for (client_count, class) in spectrum {
            let look_up = |table: &[f64]| table.get(client_count - 1).copied().unwrap_or(0.0);
            report_count += class.report_count as f64;
            sealed_count += class.report_count as f64 * look_up(&self.sealed_probabilities);
            log_likelihood += class.prefix_count as f64 * look_up(&self.class_log_probabilities);
        }
        if let Some(class) = spectrum.get(&1) {
            let unique_count = self.count_unique_reports(class, reports_per_client);
            sealed_count += unique_count * (1.0 - self.sealed_probabilities[0]);
        }
        (1.0 - sealed_count / report_count, log_likelihood)
    }

    /// Returns how many reports of the prefixes with one sampled client have values that never repeat.
    /// A client may send such a value once, like a timestamp, while it sends the others several times.
    fn count_unique_reports(&self, class: &FrequencyClass, reports_per_client: f64) -> f64 {
        let (prefix_count, report_count) = (class.prefix_count as f64, class.report_count as f64);
        let other_count = (1.0 - self.unique_fraction) * prefix_count * reports_per_client;
        (report_count - other_count).clamp(
            self.unique_fraction * prefix_count,
            self.unique_fraction * report_count,
        )
    }
}

/// Returns how often a client sends a rare value that other clients have too, or 1 without such values.
fn compute_reports_per_client(spectrum: &Spectrum) -> f64 {
    let (mut report_count, mut client_count) = (0, 0);
    for (&size, class) in spectrum.range(2..=MIN_FITTED_CLASS_COUNT) {
        report_count += class.report_count;
        client_count += size as u64 * class.prefix_count;
    }
    report_count.max(1) as f64 / client_count.max(1) as f64
}

impl Kernel {
    fn new(sampled_fraction: f64, threshold: usize) -> Self {
        let threshold_rate = threshold as f64 * sampled_fraction;
        let fitted_class_count = MIN_FITTED_CLASS_COUNT.max((2.0 * threshold_rate) as usize);
        let class_count = fitted_class_count.max(threshold);
        let min_log_rate = threshold_rate.ln() - GRID_SPAN_BELOW_THRESHOLD;
        let rates: Vec<_> = (0..)
            .map(|index| (min_log_rate + f64::from(index) * GRID_STEP).exp())
            .take_while(|&rate| rate < 3.0 * class_count as f64)
            .collect();
        let mut observed = vec![Vec::new(); class_count];
        // With `threshold - 1` other clients, the prefix is revealed by the sample alone.
        let mut observed_and_sealed = vec![Vec::new(); threshold - 1];
        for &rate in &rates {
            let sampled = list_poisson_probabilities(rate, class_count);
            let unsampled =
                list_poisson_probabilities(rate * (1.0 / sampled_fraction - 1.0), threshold);
            for (row, &probability) in observed.iter_mut().zip(&sampled) {
                row.push(probability);
            }
            let mut sealed_probability = 0.0;
            for (other_count, probability) in (0..threshold - 1).rev().zip(unsampled) {
                sealed_probability += probability;
                observed_and_sealed[other_count].push(sampled[other_count] * sealed_probability);
            }
        }
        let log_rates = rates
            .iter()
            .map(|rate| (rate / threshold_rate.max(1.0)).ln())
            .collect();
        Self {
            log_rates,
            observed,
            observed_and_sealed,
            fitted_class_count,
        }
    }

    fn predict_classes(&self, model: &TailModel) -> Prediction {
        let log_density: Vec<_> = self
            .log_rates
            .iter()
            .map(|log_rate| (model.slope - model.curvature * log_rate) * log_rate)
            .collect();
        let density = normalize_log_weights(&log_density);
        let integrate_rows = |rows: &[Vec<f64>]| -> Vec<f64> {
            rows.iter()
                .map(|row| compute_dot_product(row, &density))
                .collect()
        };
        let mut observed = integrate_rows(&self.observed);
        let sealed = integrate_rows(&self.observed_and_sealed);
        let sealed = sealed.iter().zip(&observed);
        let sealed_probabilities = sealed.map(|(sealed, observed)| sealed / observed).collect();
        observed[0] *= 1.0 + model.unique_weight;
        // A prefix with n sampled clients is observed from each of them.
        let prefix_weights: Vec<_> = observed[..self.fitted_class_count]
            .iter()
            .zip(1u32..)
            .map(|(weight, client_count)| weight / f64::from(client_count))
            .collect();
        let total_weight: f64 = prefix_weights.iter().sum();
        Prediction {
            class_log_probabilities: prefix_weights
                .iter()
                .map(|weight| (weight / total_weight).ln())
                .collect(),
            sealed_probabilities,
            unique_fraction: model.unique_weight / (1.0 + model.unique_weight),
        }
    }
}

/// Returns the prior: equally likely models.
fn list_tail_models() -> Vec<TailModel> {
    let mut models = Vec::new();
    for slope in (-50..=100).map(|index| f64::from(index) * 0.02) {
        for step in (0..30).map(f64::from) {
            models.push(TailModel {
                slope,
                curvature: 0.002 * 1.19f64.powf(step),
                unique_weight: 0.0,
            });
            if slope > 0.0 {
                models.push(TailModel {
                    slope,
                    curvature: 0.0,
                    unique_weight: 0.01 * 1.35f64.powf(step) - 0.01,
                });
            }
        }
    }
    models
}

/// Returns the probabilities of the counts from 0 to `length - 1`.
fn list_poisson_probabilities(rate: f64, length: usize) -> Vec<f64> {
    let mut log_probability = -rate;
    let get_next = |count| {
        let probability = log_probability.exp();
        log_probability += (rate / count as f64).ln();
        probability
    };
    (1..=length).map(get_next).collect()
}

fn normalize_log_weights(log_weights: &[f64]) -> Vec<f64> {
    let max_log_weight = log_weights.iter().copied().fold(f64::MIN, f64::max);
    let weights: Vec<_> = log_weights
        .iter()
        .map(|weight| (weight - max_log_weight).exp())
        .collect();
    let total_weight: f64 = weights.iter().sum();
    weights
        .into_iter()
        .map(|weight| weight / total_weight)
        .collect()
}

fn compute_dot_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter()
        .zip(right)
        .map(|(left, right)| left * right)
        .sum()
}
