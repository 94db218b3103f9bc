//! Shards with lossless channels, one collector, and two metrics of threshold 50.

use std::collections::BTreeMap;
use std::ops::Range;

use asterism_protocol::{Attribute, Metric};
use asterism_shard::{LocalShards, ShardCounters, ShardId, row_key};
use asterism_storage::{BlockReader, FormatVersion};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::collector::{Collector, HASH_KEY};
use crate::sealing::{EPOCH, PlainLayer, build_layers, seal_layers};

pub const MAX_BYTES: u16 = 8;
pub const VALUES: [&str; 3] = ["8-30d", "es-MX", "4"];

/// `(clients, reports)` by row key.
pub type Rows = BTreeMap<Vec<u8>, (u64, u64)>;

pub struct Fixture {
    pub shards: LocalShards,
    pub collector: Collector,
    pub metrics: Vec<Metric>,
    pub rng: StdRng,
}

impl Fixture {
    pub fn new(shard_count: u16, depth: usize) -> Self {
        Self::with_metrics(
            shard_count,
            vec![
                build_metric("first", 50, depth),
                build_metric("second", 50, depth),
            ],
        )
    }

    /// Replaces the shards by those of an epoch that a cluster of `version` created.
    pub fn with_version(mut self, version: FormatVersion) -> Self {
        let shard_count = self.shards.replicas.len() as u16;
        self.shards = LocalShards::with_version(EPOCH, shard_count, HASH_KEY, version);
        self.shards.define_metrics(&self.metrics);
        self
    }

    pub fn with_metrics(shard_count: u16, metrics: Vec<Metric>) -> Self {
        let mut shards = LocalShards::new(EPOCH, shard_count, HASH_KEY);
        shards.define_metrics(&metrics);
        Self {
            shards,
            collector: Collector::new(&metrics),
            metrics,
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// Submits the first report of `values` in metric 0 for each of `clients`.
    pub fn submit_clients(&mut self, clients: Range<u64>, values: &[&str]) {
        self.submit_edited(clients, values, |_, _| {});
    }

    /// Like `submit_clients`, with `edit` applied to each report before it is sealed.
    pub fn submit_edited(
        &mut self,
        clients: Range<u64>,
        values: &[&str],
        mut edit: impl FnMut(&mut [PlainLayer], &mut StdRng),
    ) {
        for client in clients {
            let mut layers = build_layers(&self.metrics[0], client, values);
            edit(&mut layers, &mut self.rng);
            self.append_layers(0, &layers);
        }
        self.flush_intake();
    }

    /// Seals `layers`, appends the report to the intake and returns it.
    pub fn append_layers(&mut self, metric_index: usize, layers: &[PlainLayer]) -> Vec<u8> {
        let report = seal_layers(&self.metrics[metric_index], layers, &mut self.rng);
        self.collector.append_report(&report);
        report
    }

    pub fn flush_intake(&mut self) {
        let shard = ShardId(self.rng.random_range(0..self.shards.replicas.len() as u16));
        self.shards
            .apply_intake(shard, self.collector.intake.take_payload());
    }

    /// Gives the collector every key that the submitted reports reveal.
    pub fn poll_keys(&mut self) {
        self.shards.run_until_idle();
        for (shard_index, replica) in self.shards.replicas.iter_mut().enumerate() {
            self.collector
                .poll_keys(shard_index, &mut replica.shard, u32::MAX);
        }
    }

    pub fn read_idle_rows(&mut self) -> Rows {
        self.shards.run_until_idle();
        self.shards.read_rows()
    }

    /// Closes the epoch, checks the invariants of the counters and returns them.
    pub fn close_epoch(&mut self) -> ShardCounters {
        self.shards.close_epoch();
        let counters = self.shards.sum_counters();
        assert_eq!(
            counters.accepted,
            counters.counted + counters.sealed + counters.invalid
        );
        assert_eq!(counters.malformed_messages, 0);
        counters
    }
}

pub fn build_metric(name: &str, threshold: u16, depth: usize) -> Metric {
    let attributes =
        (0..depth).map(|index| Attribute::new(format!("attribute_{index}"), MAX_BYTES));
    Metric::new(name, threshold, attributes.collect()).unwrap()
}

/// Returns the rows of metric 0 along `values`, with one `(clients, reports)` per depth.
pub fn build_path_rows(values: &[&str], counts: impl IntoIterator<Item = (u64, u64)>) -> Rows {
    (1..=values.len())
        .map(|depth| row_key::build_key(0, &values[..depth]))
        .zip(counts)
        .collect()
}

pub fn read_file(reader: &BlockReader) -> Vec<u8> {
    let mut content = Vec::new();
    reader
        .read_into_vec(0, reader.size_bytes(), &mut content)
        .unwrap();
    content
}
