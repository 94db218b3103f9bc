//! Random executions with lost, duplicated, reordered and delayed batches, against a plaintext model.
//!
//! Each shard has a second replica with a tiny memory budget, which also checkpoints, runs
//! maintenance and loses power at random. It must produce the same output from the same log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_protocol::{Metric, Share};
use asterism_shard::{
    AuditError, ChannelBatch, Command, LocalReplica, MetricCounters, ResultFile, ShardAudit,
    ShardCounters, ShardId, ShardIdentity, ShardProgress, ShardQuery, ShardResponse, row_key,
};
use asterism_storage::{FormatVersion, MemoryBudget, MemoryDisk};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::collector::{Collector, HASH_KEY};
use crate::fixture::{Fixture, Rows, build_metric, read_file};
use crate::sealing::{EPOCH, build_layers, seal_layers};

const SEED_COUNT: u64 = 20;
const REPORT_COUNT: usize = 1500;
const MAX_CLOSE_STEP_COUNT: usize = 100_000;

#[test]
fn replicas_agree_with_each_other_and_with_the_model() {
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let mut simulation = Simulation::new(seed);
        while simulation.reports.len() < REPORT_COUNT {
            simulation.submit_reports();
            simulation.run_random_step();
        }
        simulation.close_epoch();
        simulation.check_results();
    }
}

struct Simulation {
    rng: StdRng,
    metrics: Vec<Metric>,
    shards: Vec<ReplicatedShard>,
    collectors: [Collector; 2],
    /// Every batch that was ever cut.
    batches: Vec<ChannelBatch>,
    reports: Vec<Vec<u8>>,
    replay_count: u64,
    model: Model,
    published_rows: Rows,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let metrics = vec![
            build_metric("first", 50, 1),
            build_metric("second", 5, 3),
            build_metric("third", 3, 6),
        ];
        let shard_count = [1, 2, 3, 5][seed as usize % 4];
        let mut simulation = Self {
            rng: StdRng::seed_from_u64(seed),
            shards: (0..shard_count)
                .map(|shard| ReplicatedShard::new(ShardId(shard), shard_count, seed))
                .collect(),
            collectors: [Collector::new(&metrics), Collector::new(&metrics)],
            metrics: metrics.clone(),
            batches: Vec::new(),
            reports: Vec::new(),
            replay_count: 0,
            model: Model::default(),
            published_rows: Rows::new(),
        };
        let command = Command::DefineMetrics {
            first_index: 0,
            metrics,
        };
        (0..shard_count).for_each(|shard| simulation.apply_command(shard.into(), &command));
        simulation
    }

    fn submit_reports(&mut self) {
        let mut payload = Vec::new();
        for _ in 0..self.rng.random_range(0..12) {
            let report = match self.reports.choose(&mut self.rng) {
                Some(report) if self.rng.random_bool(0.2) => {
                    self.replay_count += 1;
                    report.clone()
                }
                _ => self.generate_report(),
            };
            let collector = &mut self.collectors[self.rng.random_range(0..2)];
            collector.append_report(&report);
            payload.extend(collector.intake.take_payload());
        }
        let shard_index = self.rng.random_range(0..self.shards.len());
        self.apply_command(shard_index, &Command::Intake(payload.into()));
    }

    fn generate_report(&mut self) -> Vec<u8> {
        let metric_index = self.rng.random_range(0..self.metrics.len());
        let metric = &self.metrics[metric_index];
        let client = self.rng.random_range(0..200);
        let values: Vec<_> = metric
            .attributes()
            .iter()
            .map(|_| self.rng.random::<u8>().leading_zeros().to_string())
            .collect();
        let valid_depth = if self.rng.random_bool(0.03) {
            self.rng.random_range(0..values.len())
        } else {
            values.len()
        };

        let mut layers = build_layers(metric, client, &values);
        for (layer_index, layer) in layers.iter_mut().enumerate() {
            let key = row_key::build_key(metric_index as u32, &values[..=layer_index]);
            layer.has_corrupt_ciphertext = layer_index == valid_depth;
            if layer_index <= valid_depth
                && !self.model.add_layer(key, client, layer_index < valid_depth)
            {
                layer.share = Share::ABSENT;
            }
        }
        let report = seal_layers(metric, &layers, &mut self.rng);
        self.reports.push(report.clone());
        report
    }

    fn run_random_step(&mut self) {
        let shard_index = self.rng.random_range(0..self.shards.len());
        let shard = &mut self.shards[shard_index];
        match self.rng.random_range(0..20) {
            0 => shard.commit_checkpoint(),
            1 => shard.restart_follower(),
            2 | 3 => drop(shard.follower.shard.run_maintenance().unwrap()),
            4 => self.collectors[0].poll_keys(shard_index, &mut shard.leader.shard, u32::MAX),
            5 => self.collectors[self.rng.random_range(0..2)].poll_keys(
                shard_index,
                &mut shard.follower.shard,
                100,
            ),
            6 => self.check_published_rows(),
            _ => self.run_exchange(shard_index),
        }
    }

    /// Delivers most of the outstanding batches and a few arbitrary ones, sometimes out of order.
    fn run_exchange(&mut self, shard_index: usize) {
        let progress = self.list_progress();
        let mut deliveries = Vec::new();
        for batch in self
            .batches
            .iter()
            .filter(|batch| usize::from(batch.destination.0) == shard_index)
        {
            let is_outstanding = batch.sequence
                > progress[usize::from(batch.source.0)].trimmed_sequences[shard_index];
            if self
                .rng
                .random_bool(if is_outstanding { 0.8 } else { 0.01 })
            {
                deliveries.extend(vec![batch.clone(); self.rng.random_range(1..3)]);
            }
        }
        if self.rng.random_bool(0.3) {
            deliveries.shuffle(&mut self.rng);
        }
        let acknowledgements = (0..)
            .map(ShardId)
            .zip(
                progress
                    .iter()
                    .map(|peer| peer.received_sequences[shard_index]),
            )
            .filter(|_| self.rng.random_bool(0.5))
            .collect();
        let elapsed_ms = (deliveries.len() % 2 == 1).then_some(200);
        self.apply_command(
            shard_index,
            &Command::Exchange {
                elapsed_ms,
                deliveries,
                acknowledgements,
            },
        );
    }

    fn close_epoch(&mut self) {
        for shard_index in 0..self.shards.len() {
            self.apply_command(shard_index, &Command::CloseIntake);
            (0..self.rng.random_range(0..4)).for_each(|_| self.run_random_step());
        }
        for _ in 0..MAX_CLOSE_STEP_COUNT {
            if self
                .list_progress()
                .iter()
                .all(|progress| progress.is_final && progress.backlog_bytes == 0)
            {
                return;
            }
            self.run_random_step();
        }
        panic!("the shards are not final after {MAX_CLOSE_STEP_COUNT} steps");
    }

    /// Checks that counts lie between the previous read and the model, and at or above the threshold.
    fn check_published_rows(&mut self) {
        let mut rows = Rows::new();
        self.shards
            .iter_mut()
            .for_each(|shard| shard.follower.add_rows_to(&mut rows));
        let expected_rows = self.model.compute_rows(&self.metrics);
        for (lower, upper) in [(&self.published_rows, &rows), (&rows, &expected_rows)] {
            assert!(
                lower
                    .iter()
                    .all(|(key, counts)| counts.0 <= upper[key].0 && counts.1 <= upper[key].1)
            );
        }
        assert!(
            rows.iter()
                .all(|(key, counts)| counts.0 >= get_threshold(key, &self.metrics))
        );
        self.published_rows = rows;
    }

    fn check_results(&mut self) {
        self.check_published_rows();
        assert_eq!(self.published_rows, self.model.compute_rows(&self.metrics));
        let mut counters = ShardCounters::default();
        self.list_progress()
            .into_iter()
            .for_each(|progress| counters += progress.counters);
        let expected_counters = ShardCounters {
            accepted: self.reports.len() as u64,
            duplicate: self.replay_count,
            discarded_batches: counters.discarded_batches,
            ..self.model.compute_counters(&self.published_rows, None)
        };
        assert_eq!(counters, expected_counters);
        (0..self.metrics.len() as u32).for_each(|index| self.check_metric_counters(index));

        let key_feed = ShardQuery::KeyFeed {
            cursor: 0,
            max_bytes: u32::MAX,
        };
        for shard in &mut self.shards {
            assert_eq!(
                shard.first_results,
                Some(read_file(&shard.follower.write_results()))
            );
            let sizes = shard.has_sealed_sizes.then_some(&ShardQuery::SealedSizes);
            for query in [&key_feed].into_iter().chain(sizes) {
                assert_eq!(
                    shard.leader.shard.execute_query(query).unwrap(),
                    shard.follower.shard.execute_query(query).unwrap()
                );
            }
        }
    }

    fn check_metric_counters(&mut self, metric_index: u32) {
        let query = ShardQuery::MetricCounters(metric_index);
        let mut sum = MetricCounters::default();
        for shard in &mut self.shards {
            let response = shard.follower.shard.execute_query(&query).unwrap();
            let file = ResultFile::open(shard.follower.write_results()).unwrap();
            assert_eq!(file.execute_query(&query).unwrap(), response);
            match response {
                ShardResponse::MetricCounters(Some(counters)) if shard.has_metric_counters => {
                    sum += counters
                }
                ShardResponse::MetricCounters(None) if !shard.has_metric_counters => return,
                other => panic!("unexpected response {other:?}"),
            }
        }
        let expected = self
            .model
            .compute_counters(&self.published_rows, Some(metric_index));
        assert_eq!(
            (sum.counted, sum.sealed, sum.invalid),
            (expected.counted, expected.sealed, expected.invalid)
        );
    }

    fn list_progress(&self) -> Vec<ShardProgress> {
        self.shards
            .iter()
            .map(|shard| shard.leader.shard.get_progress())
            .collect()
    }

    fn apply_command(&mut self, shard_index: usize, command: &Command) {
        self.batches
            .extend(self.shards[shard_index].apply_command(command.encode()));
    }
}

struct ReplicatedShard {
    leader: LocalReplica,
    follower: LocalReplica,
    follower_disk: Arc<MemoryDisk>,
    /// Each command with the batches that the leader cut.
    log: Vec<(Bytes, Vec<ChannelBatch>)>,
    checkpoint_index: usize,
    has_metric_counters: bool,
    has_sealed_sizes: bool,
    /// The leader's result file at the command that made it final.
    first_results: Option<Vec<u8>>,
}

impl ReplicatedShard {
    fn new(shard: ShardId, shard_count: u16, seed: u64) -> Self {
        let version = FormatVersion(1 + (seed % 6) as u8);
        let identity = ShardIdentity {
            epoch: EPOCH,
            shard,
            shard_count,
            hash_key: HASH_KEY,
            version,
            has_report_log: false,
        };
        let follower_disk = Arc::new(MemoryDisk::new(seed));
        Self {
            leader: LocalReplica::new(
                identity,
                Arc::new(MemoryDisk::new(seed)),
                MemoryBudget::new(1 << 30),
            ),
            follower: LocalReplica::new(
                identity,
                follower_disk.clone(),
                MemoryBudget::new(1 << (seed % 19)),
            ),
            follower_disk,
            log: Vec::new(),
            checkpoint_index: 0,
            has_metric_counters: version >= FormatVersion::V2,
            has_sealed_sizes: version >= FormatVersion::V6,
            first_results: None,
        }
    }

    fn apply_command(&mut self, encoded: Bytes) -> Vec<ChannelBatch> {
        let batches = self.leader.apply_command(encoded.clone());
        let progress = self.leader.shard.get_progress();
        assert_eq!(self.follower.apply_command(encoded.clone()), batches);
        assert_eq!(self.follower.shard.get_progress(), progress);
        if progress.is_final {
            self.first_results
                .get_or_insert_with(|| read_file(&self.leader.write_results()));
        }
        self.log.push((encoded, batches.clone()));
        batches
    }

    fn commit_checkpoint(&mut self) {
        self.follower.commit_checkpoint();
        self.checkpoint_index = self.log.len();
    }

    /// Loses power after a checkpoint that is written but not committed, then replays the log.
    fn restart_follower(&mut self) {
        self.follower.shard.write_checkpoint().unwrap();
        self.follower_disk.lose_power();
        self.follower.reopen_checkpoint();

        let (applied, unapplied) = self.log.split_at(self.checkpoint_index);
        let trimmed_sequences = self.follower.shard.get_progress().trimmed_sequences;
        let mut untrimmed: Vec<_> = applied
            .iter()
            .flat_map(|(_, batches)| batches.clone())
            .collect();
        untrimmed
            .retain(|batch| batch.sequence > trimmed_sequences[usize::from(batch.destination.0)]);
        untrimmed.sort_by_key(|batch| batch.destination);
        assert_eq!(self.follower.shard.take_new_batches(), untrimmed);
        for (encoded, batches) in unapplied {
            assert_eq!(&self.follower.apply_command(encoded.clone()), batches);
        }
    }
}

/// Counts plaintext layers by row key.
#[derive(Default)]
struct Model {
    groups: BTreeMap<Vec<u8>, ModelGroup>,
}

#[derive(Default)]
struct ModelGroup {
    clients: BTreeSet<u64>,
    valid_count: u64,
    invalid_count: u64,
}

impl Model {
    /// Returns whether the layer carries a share: only a client's first valid layer of a group does.
    fn add_layer(&mut self, key: Vec<u8>, client: u64, is_valid: bool) -> bool {
        let group = self.groups.entry(key).or_default();
        group.valid_count += u64::from(is_valid);
        group.invalid_count += u64::from(!is_valid);
        is_valid && group.clients.insert(client)
    }

    fn compute_rows(&self, metrics: &[Metric]) -> Rows {
        let rows = self
            .groups
            .iter()
            .map(|(key, group)| (key.clone(), (group.clients.len() as u64, group.valid_count)));
        rows.filter(|(key, counts)| counts.0 >= get_threshold(key, metrics))
            .collect()
    }

    fn compute_counters(&self, rows: &Rows, metric_index: Option<u32>) -> ShardCounters {
        let mut counters = ShardCounters {
            row_count: rows.len() as u64,
            ..ShardCounters::default()
        };
        for (key, group) in &self.groups {
            let parts = row_key::split_key(key).unwrap();
            if metric_index.is_some_and(|index| index != parts.metric_index) {
                continue;
            }
            let parent_values: Vec<_> = parts.values.take(usize::from(parts.depth) - 1).collect();
            let first_layer_factor = u64::from(parts.depth == 1);
            if rows.contains_key(key) {
                counters.counted += first_layer_factor * group.valid_count;
                counters.invalid += first_layer_factor * group.invalid_count;
                counters.invalid_layers += group.invalid_count;
            } else if parts.depth == 1
                || rows.contains_key(&row_key::build_key(parts.metric_index, &parent_values))
            {
                counters.sealed += first_layer_factor * (group.valid_count + group.invalid_count);
                counters.sealed_layers += group.valid_count + group.invalid_count;
            }
        }
        counters
    }
}

fn get_threshold(key: &[u8], metrics: &[Metric]) -> u64 {
    metrics[row_key::split_key(key).unwrap().metric_index as usize]
        .threshold()
        .into()
}

/// A deposed leader's log can give a row number to another value than its successor's did.
#[test]
fn audit_rejects_applied_counts_for_an_uncommitted_row() {
    let mut fixture = Fixture::new(1, 1);
    let create_audit = |fixture: &Fixture| fixture.shards.replicas[0].shard.create_audit();
    let before_reveal = create_audit(&fixture);
    fixture.submit_clients(0..50, &["a"]);
    fixture.poll_keys();
    let after_reveal = create_audit(&fixture);
    fixture.submit_clients(50..51, &["a"]);
    fixture.shards.run_until_idle();
    let (holder, owner) = (ShardId(0), ShardId(0));
    for (committed, expected) in [
        (after_reveal, Ok(())),
        (before_reveal, Err(AuditError::UnknownRow { holder, owner })),
    ] {
        let mut audit = create_audit(&fixture);
        audit.limit_to_committed(&committed);
        assert_eq!(ShardAudit::check_shard(&[audit], owner), expected);
    }
}
