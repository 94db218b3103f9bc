//! Runs shards in one thread without replication, for tests. Every storage error panics.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use asterism_protocol::{Epoch, Metric};
use asterism_storage::{
    BlockReader, BlockWriter, Disk, FileId, FileSet, FormatVersion, MemoryBudget, MemoryDisk,
};
use bytes::Bytes;

use crate::{
    ChannelBatch, Command, Shard, ShardCounters, ShardId, ShardIdentity, ShardQuery, ShardResponse,
};

const MEMORY_LIMIT_BYTES: usize = 256 << 20;

/// All shards of one epoch, connected by lossless channels.
#[derive(Debug)]
pub struct LocalShards {
    /// The only replica of each shard.
    pub replicas: Vec<LocalReplica>,
    /// By destination, the batches that were cut and not yet delivered.
    inboxes: Vec<Vec<ChannelBatch>>,
    /// By source, the deliveries that were not yet acknowledged.
    acknowledgements: Vec<Vec<(ShardId, u64)>>,
}

impl LocalShards {
    /// Creates empty shards on a disk in memory.
    pub fn new(epoch: Epoch, shard_count: u16, hash_key: [u8; 32]) -> Self {
        Self::with_version(epoch, shard_count, hash_key, FormatVersion::CURRENT)
    }

    /// Like [`Self::new`], for an epoch that a cluster of `version` created.
    pub fn with_version(
        epoch: Epoch,
        shard_count: u16,
        hash_key: [u8; 32],
        version: FormatVersion,
    ) -> Self {
        Self::with_identity(ShardIdentity {
            epoch,
            shard: ShardId(0),
            shard_count,
            hash_key,
            version,
            has_report_log: false,
        })
    }

    /// Like [`Self::new`], for the epoch of any shard's `identity`.
    pub fn with_identity(identity: ShardIdentity) -> Self {
        let shard_count = identity.shard_count;
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(0));
        let budget = MemoryBudget::new(MEMORY_LIMIT_BYTES);
        let create_replica = |shard| {
            LocalReplica::new(
                ShardIdentity { shard, ..identity },
                disk.clone(),
                budget.clone(),
            )
        };
        Self {
            replicas: (0..shard_count).map(ShardId).map(create_replica).collect(),
            inboxes: vec![Vec::new(); shard_count.into()],
            acknowledgements: vec![Vec::new(); shard_count.into()],
        }
    }

    /// Defines the complete metric list on every shard.
    pub fn define_metrics(&mut self, metrics: &[Metric]) {
        self.broadcast_command(&Command::DefineMetrics {
            first_index: 0,
            metrics: metrics.to_vec(),
        });
    }

    /// Applies an intake `payload` to `shard`.
    pub fn apply_intake(&mut self, shard: ShardId, payload: Bytes) {
        self.apply_command(shard, &Command::Intake(payload));
    }

    /// Applies an `Exchange` to each shard that has input or work. Returns whether any had.
    /// The batches of one round are delivered in the next.
    pub fn run_exchange_round(&mut self) -> bool {
        let mut has_exchanged = false;
        let inboxes: Vec<_> = self.inboxes.iter_mut().map(std::mem::take).collect();
        for (index, (shard, deliveries)) in self.list_shards().zip(inboxes).enumerate() {
            let acknowledgements = std::mem::take(&mut self.acknowledgements[index]);
            if deliveries.is_empty()
                && acknowledgements.is_empty()
                && !self.replicas[index].shard.get_progress().needs_exchange
            {
                continue;
            }
            for batch in &deliveries {
                self.acknowledgements[usize::from(batch.source.0)].push((shard, batch.sequence));
            }
            self.apply_command(
                shard,
                &Command::Exchange {
                    elapsed_ms: None,
                    deliveries,
                    acknowledgements,
                },
            );
            has_exchanged = true;
        }
        has_exchanged
    }

    /// Runs exchange rounds until no shard has input or work.
    pub fn run_until_idle(&mut self) {
        while self.run_exchange_round() {}
    }

    /// Closes every intake and runs the barrier rounds.
    pub fn close_epoch(&mut self) {
        self.broadcast_command(&Command::CloseIntake);
        self.run_until_idle();
        assert!(
            self.replicas
                .iter()
                .all(|replica| replica.shard.get_progress().is_final),
            "an idle closed shard is not final"
        );
    }

    /// Answers `query` from `shard`.
    pub fn execute_query(&mut self, shard: ShardId, query: &ShardQuery) -> ShardResponse {
        self.replicas[usize::from(shard.0)]
            .shard
            .execute_query(query)
            .expect("query failed")
    }

    /// Returns the sum of the counters of all shards.
    pub fn sum_counters(&self) -> ShardCounters {
        let mut sum = ShardCounters::default();
        self.replicas
            .iter()
            .for_each(|replica| sum += replica.shard.get_progress().counters);
        sum
    }

    /// Returns `(clients, reports)` of every published row, by row key.
    pub fn read_rows(&mut self) -> BTreeMap<Vec<u8>, (u64, u64)> {
        let mut rows = BTreeMap::new();
        self.replicas
            .iter_mut()
            .for_each(|replica| replica.add_rows_to(&mut rows));
        rows
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.replicas.len() as u16).map(ShardId)
    }

    fn broadcast_command(&mut self, command: &Command) {
        self.list_shards()
            .for_each(|shard| self.apply_command(shard, command));
    }

    fn apply_command(&mut self, shard: ShardId, command: &Command) {
        for batch in self.replicas[usize::from(shard.0)].apply_command(command.encode()) {
            self.inboxes[usize::from(batch.destination.0)].push(batch);
        }
    }
}

/// A shard with its files and its last checkpoint.
#[derive(Debug)]
pub struct LocalReplica {
    /// The state machine.
    pub shard: Shard,
    /// The total size of the applied commands.
    pub log_bytes: u64,
    identity: ShardIdentity,
    disk: Arc<dyn Disk>,
    budget: MemoryBudget,
    files: FileSet,
    root: Option<FileId>,
    committed_files: Vec<FileId>,
}

impl LocalReplica {
    /// Creates an empty shard in the directory `shard-N` of `disk`.
    pub fn new(identity: ShardIdentity, disk: Arc<dyn Disk>, budget: MemoryBudget) -> Self {
        Self::open(identity, disk, budget, None, Vec::new())
    }

    /// Applies `encoded` and returns the new batches.
    pub fn apply_command(&mut self, encoded: Bytes) -> Vec<ChannelBatch> {
        self.log_bytes += encoded.len() as u64;
        self.shard
            .apply_command(encoded)
            .expect("apply_command failed");
        self.shard.take_new_batches()
    }

    /// Writes and commits a checkpoint.
    pub fn commit_checkpoint(&mut self) {
        let (root, file_ids) = self
            .shard
            .write_checkpoint()
            .expect("write_checkpoint failed");
        self.files
            .sync()
            .and_then(|()| self.files.commit(&file_ids))
            .expect("commit failed");
        (self.root, self.committed_files) = (Some(root), file_ids);
    }

    /// Discards the state in memory and opens the last checkpoint.
    pub fn reopen_checkpoint(&mut self) {
        *self = Self::open(
            self.identity,
            self.disk.clone(),
            self.budget.clone(),
            self.root,
            self.committed_files.clone(),
        );
    }

    /// Writes the result file `results-N` and returns its reader.
    pub fn write_results(&mut self) -> BlockReader {
        let path = PathBuf::from(format!("results-{}", self.identity.shard));
        let mut writer =
            BlockWriter::create(&*self.disk, &path).expect("creating the result file failed");
        self.shard
            .write_results(&mut writer)
            .and_then(|()| writer.finish())
            .expect("write_results failed")
    }

    /// Adds `(clients, reports)` of each published row to the entry of its key in `rows`.
    pub fn add_rows_to(&mut self, rows: &mut BTreeMap<Vec<u8>, (u64, u64)>) {
        let mut next_key = Some(Vec::new());
        while let Some(start_key) = next_key {
            let query = ShardQuery::Rows {
                start_key,
                end_key: vec![u8::MAX],
                omitted_key_bytes: 0,
                max_bytes: 4096,
            };
            let Ok(ShardResponse::Rows(page)) = self.shard.execute_query(&query) else {
                panic!("{query:?} returned no row page");
            };
            for (key, clients, reports) in page.iter() {
                let sum = rows.entry(key.to_vec()).or_default();
                *sum = (sum.0 + clients, sum.1 + reports);
            }
            next_key = page.next_key;
        }
    }

    fn open(
        identity: ShardIdentity,
        disk: Arc<dyn Disk>,
        budget: MemoryBudget,
        root: Option<FileId>,
        committed_files: Vec<FileId>,
    ) -> Self {
        let directory = format!("shard-{}", identity.shard).into();
        let files = FileSet::open(disk.clone(), directory, &committed_files)
            .expect("opening the file set failed");
        let shard =
            Shard::open(identity, files.clone(), &budget, root).expect("opening the shard failed");
        Self {
            shard,
            log_bytes: 0,
            identity,
            disk,
            budget,
            files,
            root,
            committed_files,
        }
    }
}
