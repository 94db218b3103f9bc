//! Report streams with the shapes of the reference workloads. SHA-512 replaces the OPRF.

use std::collections::HashMap;

use asterism_protocol::{
    Attribute, ClientSecret, Epoch, Header, LayerSecrets, Metric, Share, Slot, Tag, seal_report,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use sha2::{Digest, Sha256, Sha512};

pub const EPOCH: Epoch = Epoch(1);
const REPORTS_PER_CLIENT: u64 = 175;
const MAX_CACHED_SECRET_COUNT: usize = 200_000;
const DEEP_DISTRIBUTIONS: [(f64, f64); 8] = [
    (8.0, 1.5),
    (24.0, 2.0),
    (8.0, 1.0),
    (3.0, 4.0),
    (6.0, 1.0),
    (42.0, 1.0),
    (52.0, 1.5),
    (20.0, 3.0),
];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Workload {
    /// 25 metrics of 3 layers, reported daily.
    Girasol,
    /// 175 metrics of 8 independent layers, reported once.
    Deep,
}

impl Workload {
    pub fn build_metrics(self) -> Vec<Metric> {
        let (metric_count, depth) = match self {
            Self::Girasol => (25, 3),
            Self::Deep => (175, 8),
        };
        let attributes: Vec<_> = (0..depth)
            .map(|index| Attribute::new(format!("attribute_{index}"), 30))
            .collect();
        let build_metric = |index| {
            Metric::new(format!("metric_{index}"), 50, attributes.clone())
                .expect("the metric is valid")
        };
        (0..metric_count).map(build_metric).collect()
    }
}

/// Seals any report of a stream, so that threads can share the work.
pub struct ReportGenerator {
    workload: Workload,
    metrics: Vec<Metric>,
    client_count: u64,
    distributions: Vec<Zipf<f64>>,
    secrets: HashMap<(usize, Tag, u64), LayerSecrets>,
}

impl ReportGenerator {
    pub fn new(workload: Workload, report_count: u64) -> Self {
        let parameters = match workload {
            Workload::Girasol => &[(2f64.powi(40), 1.3), (200.0, 1.1)][..],
            Workload::Deep => &DEEP_DISTRIBUTIONS,
        };
        Self {
            workload,
            metrics: workload.build_metrics(),
            client_count: report_count.div_ceil(REPORTS_PER_CLIENT),
            distributions: parameters
                .iter()
                .map(|&(count, exponent)| {
                    Zipf::new(count, exponent).expect("the parameters are positive")
                })
                .collect(),
            secrets: HashMap::new(),
        }
    }

    pub fn append_report(&mut self, report_index: u64, output: &mut Vec<u8>) {
        let metric_count = self.metrics.len() as u64;
        let series_count = self.client_count * metric_count;
        let (day, series) = (report_index / series_count, report_index % series_count);
        let metric_index = (series % metric_count) as usize;
        let history = self.draw_history(metric_index, series, day);
        let (values, earlier_values) = history.split_last().expect("the history includes day 0");

        if self.secrets.len() > MAX_CACHED_SECRET_COUNT {
            self.secrets.clear();
        }
        let metric = &self.metrics[metric_index];
        let client_secret =
            ClientSecret::new(&Sha256::digest((series / metric_count).to_le_bytes()).into());
        let mut parent_tag = Tag::ROOT;
        let mut layers = Vec::new();
        for (index, &value) in values.iter().enumerate() {
            let key = (metric_index, parent_tag, value);
            let secrets = self.secrets.entry(key).or_insert_with(|| {
                let randomness = Sha512::digest(
                    [&metric.id().0[..], &parent_tag.0, &value.to_le_bytes()].concat(),
                );
                LayerSecrets::derive(
                    metric,
                    EPOCH,
                    index,
                    parent_tag,
                    &format!("v{value:03}"),
                    &randomness.into(),
                )
                .expect("the value is short")
            });
            let has_sent_share = earlier_values
                .iter()
                .any(|earlier| earlier[..=index] == values[..=index]);
            layers.push((
                key,
                if has_sent_share {
                    Share::ABSENT
                } else {
                    secrets.compute_share(&client_secret)
                },
            ));
            parent_tag = secrets.tag();
        }
        let header = Header {
            metric_id: metric.id(),
            epoch: EPOCH,
            slot: Slot((report_index * 168 / (self.client_count * REPORTS_PER_CLIENT)) as u16),
            nonce: SmallRng::seed_from_u64(report_index).random(),
        };
        seal_report(
            &header,
            layers
                .iter()
                .map(|(key, share)| (&self.secrets[key], *share)),
            output,
        );
    }

    /// Returns the daily measurements of one client and metric through `day`.
    fn draw_history(&self, metric_index: usize, series: u64, day: u64) -> Vec<Vec<u64>> {
        let mut rng = SmallRng::seed_from_u64(series);
        let mut history = vec![self.draw_values(metric_index, &mut rng)];
        for previous_day in 0..day as usize {
            history.push(match rng.random_bool(0.1) {
                true => self.draw_values(metric_index, &mut rng),
                false => history[previous_day].clone(),
            });
        }
        history
    }

    fn draw_values(&self, metric_index: usize, rng: &mut SmallRng) -> Vec<u64> {
        match self.workload {
            Workload::Girasol => {
                let rank = rng.sample(self.distributions[0]) as u64;
                let mut rank_rng = SmallRng::seed_from_u64(rank << 8 | metric_index as u64);
                vec![
                    rank_rng.random_range(0..8),
                    rank_rng.sample(self.distributions[1]) as u64,
                    rank,
                ]
            }
            Workload::Deep => self
                .distributions
                .iter()
                .map(|distribution| rng.sample(distribution) as u64)
                .collect(),
        }
    }
}
