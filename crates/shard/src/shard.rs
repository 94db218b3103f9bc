//! The state machine: applies commands by passing their messages through the stages.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;

use asterism_dedup::DedupIndex;
use asterism_protocol::Metric;
use asterism_sealed_store::SealedStore;
use asterism_storage::{
    BlockWriter, FileId, FileSet, MemoryAccount, MemoryBudget, Result, StorageError,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::channels::{Channels, DeliveryError};
use crate::checkpoint::{CheckpointRoot, read_root, write_root};
use crate::combiner::Combiner;
use crate::deduplicator::Deduplicator;
use crate::message::Sections;
use crate::metric_counters::UncountedReports;
use crate::result_file::write_result_file;
use crate::routing::{Router, TagGroupId};
use crate::rows::RowTable;
use crate::shared_metrics::SharedMetrics;
use crate::tally::{PendingSecrets, RetryQueue, RevealSchedule, SearchQueue, Tally};
use crate::withheld_layers::{WithheldLayers, iterate_with_prefetch};
use crate::{
    ChannelBatch, Command, CommandError, DeltaProgress, MetricCounters, ShardAudit, ShardCounters,
    ShardId, ShardIdentity, ShardProgress, ShardQuery, ShardResponse, compute_exchange_interval_ms,
};

/// An `Intake` processes the reports that this shard owns itself once they reach this size.
const MAX_LOCAL_INTAKE_BYTES: usize = 256 << 10;
/// Idle shards keep their spare buffers, so those get only this part of an allowance.
const SPARE_BUFFER_DIVISOR: usize = 4;

/// One replica of one shard.
///
/// After a [`StorageError`], drop it, open the last checkpoint and apply the log again.
pub struct Shard {
    identity: ShardIdentity,
    files: FileSet,
    root: Option<FileId>,
    state: ShardState,
    deduplicator: Deduplicator,
    tally: Tally,
    local_messages: Sections<Vec<u8>>,
    /// The unused capacity of the buffers.
    spare_buffers: MemoryAccount,
    /// By metric index, the counters that were read since the last command. Any number of reads
    /// between two commands therefore visit each row at most once.
    cached_counters: BTreeMap<u32, MetricCounters>,
}

/// The state that the stages share. Every checkpoint writes all of it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub metrics: SharedMetrics,
    pub counters: ShardCounters,
    /// It follows the root in a checkpoint, if the shard `has_metric_counters`.
    #[serde(skip)]
    pub uncounted_reports: UncountedReports,
    /// See [`ShardQuery::SealedSizes`]. It ends a checkpoint, if the shard `has_sealed_sizes`.
    #[serde(skip)]
    pub sealed_sizes_bytes: Vec<u64>,
    pub channels: Channels,
    /// By the shard that deduplicates their reports.
    pub withheld_layers: Vec<WithheldLayers>,
    pub combiner: Combiner,
    pub reveals: RevealSchedule,
    /// Present if the shard `has_retry_queue`. It follows `uncounted_reports` in a checkpoint.
    #[serde(skip)]
    pub retries: Option<RetryQueue>,
    /// Present if the shard `has_deep_searches`. A checkpoint stores it after the other fields.
    #[serde(skip)]
    pub searches: Option<SearchQueue>,
    /// Empty unless the shard `has_pending_secrets`. It follows `searches` in a checkpoint.
    #[serde(skip)]
    pub pending_secrets: PendingSecrets,
    pub is_intake_closed: bool,
    is_final: bool,
}

impl Shard {
    /// Opens the checkpoint `root`, or creates an empty shard.
    ///
    /// # Panics
    ///
    /// If `identity.shard` is not below `identity.shard_count`.
    pub fn open(
        identity: ShardIdentity,
        files: FileSet,
        budget: &MemoryBudget,
        root: Option<FileId>,
    ) -> Result<Self> {
        assert!(
            identity.shard.0 < identity.shard_count,
            "shard is out of range in {identity:?}"
        );
        let router = Router::new(&identity);
        let mut rows = RowTable::new(router, &files, budget);
        let (state, dedup_index, sealed_store) = match root {
            None => (ShardState::new(&identity), None, None),
            Some(id) => {
                let mut root = read_root(&files, id, &identity)?;
                root.state.reveals.count_retries();
                rows.load_checkpoint(root.rows)?;
                if !root.state.has_valid_reveals(&rows) {
                    return Err(StorageError::corrupt(
                        files.directory(),
                        "a reveal names an unknown metric or row",
                    ));
                }
                (root.state, Some(root.dedup_index), Some(root.sealed_store))
            }
        };
        let dedup_index = DedupIndex::open(files.clone(), budget, dedup_index.as_deref())?;
        let sealed_store = SealedStore::open(files.clone(), budget, sealed_store.as_deref())?;
        Ok(Self {
            identity,
            files,
            root,
            state,
            deduplicator: Deduplicator::new(dedup_index, router),
            tally: Tally::new(&identity, router, rows, sealed_store),
            local_messages: Sections::default(),
            spare_buffers: budget.register_account(),
            cached_counters: BTreeMap::new(),
        })
    }

    /// Applies the next committed log entry, which is the output of [`Command::encode`].
    pub fn apply_command(&mut self, encoded: Bytes) -> Result<()> {
        self.cached_counters.clear();
        match Command::decode(encoded) {
            Ok(Command::DefineMetrics {
                first_index,
                metrics,
            }) => self.define_metrics(first_index, metrics),
            Ok(Command::Intake(_)) if self.state.is_final => {}
            Ok(Command::Intake(payload)) => {
                self.deduplicator.route_reports(&payload, &mut self.state);
                if self.state.channels.get_local_bytes() >= MAX_LOCAL_INTAKE_BYTES {
                    self.process_local_messages()?;
                }
            }
            Ok(Command::Exchange {
                elapsed_ms,
                deliveries,
                acknowledgements,
            }) => {
                for (destination, sequence) in acknowledgements {
                    self.state.channels.trim_outbox(destination, sequence);
                }
                if !self.state.is_final {
                    self.apply_exchange(elapsed_ms, &deliveries)?;
                }
            }
            Ok(Command::CloseIntake) => self.state.is_intake_closed = true,
            Ok(Command::Secrets(_))
                if self.state.is_intake_closed && self.state.pending_secrets.is_empty() => {}
            Ok(Command::Secrets(secrets)) => self.tally.apply_secrets(&secrets, &mut self.state)?,
            // Replicas of a newer release apply this entry, so skipping it would diverge from them.
            Err(CommandError::UnsupportedVersion(version)) => {
                let path = self.files.directory().into();
                return Err(StorageError::UnsupportedVersion {
                    path,
                    version: version.into(),
                });
            }
            Err(_) => self.count_malformed_command(),
        }
        Ok(())
    }

    /// Returns the batches cut since the last call, or after `open` every unacknowledged batch.
    pub fn take_new_batches(&mut self) -> Vec<ChannelBatch> {
        self.state.channels.take_new_batches()
    }

    /// Frees the unused capacity of the buffers, unless the memory budget has room for it.
    pub fn limit_spare_buffers(&mut self) {
        let withheld_sizes =
            (self.state.withheld_layers.iter()).map(WithheldLayers::get_spare_bytes);
        let mut spare_bytes = withheld_sizes.sum::<usize>()
            + self.state.channels.get_spare_bytes()
            + self.local_messages.get_spare_bytes()
            + self.deduplicator.get_spare_bytes()
            + self.tally.get_spare_bytes();
        if spare_bytes > self.spare_buffers.get_allowance_bytes() / SPARE_BUFFER_DIVISOR {
            (self.state.withheld_layers.iter_mut()).for_each(WithheldLayers::free_spare_capacity);
            self.state.channels.free_spare_capacity();
            self.local_messages.free_spare_capacity();
            self.deduplicator.free_spare_capacity();
            self.tally.free_spare_capacity();
            spare_bytes = 0;
        }
        self.spare_buffers.set_usage(spare_bytes);
    }

    /// Returns the shard's progress, in time proportional to the shard count.
    pub fn get_progress(&self) -> ShardProgress {
        let state = &self.state;
        let pending_bytes = state.channels.get_pending_bytes();
        let reveal_bytes = state.reveals.get_backlog_bytes()
            + state.pending_secrets.size_bytes()
            + (state.retries.as_ref()).map_or(0, RetryQueue::get_backlog_bytes);
        let withheld_bytes: usize = state
            .withheld_layers
            .iter()
            .map(WithheldLayers::size_bytes)
            .sum();
        ShardProgress {
            metric_count: state.metrics.len() as u32,
            received_sequences: state.channels.get_received_sequences(),
            trimmed_sequences: state.channels.get_trimmed_sequences(),
            backlog_bytes: (pending_bytes
                + state.channels.get_outbox_bytes()
                + withheld_bytes
                + reveal_bytes) as u64,
            // The file's index can repeat nearly every byte of its keys.
            max_result_bytes: 2 * self.tally.rows.get_definition_bytes() as u64,
            pending_secret_bytes: state.pending_secrets.size_bytes() as u64,
            needs_exchange: pending_bytes > 0
                || !state.combiner.is_empty()
                || state.has_reveals()
                || state.is_at_barrier() && state.pending_secrets.is_empty(),
            is_final: state.is_final,
            counters: state.counters.clone(),
        }
    }

    /// Returns the further disk space that the reveals of the large sealed groups may take. Unlike the
    /// progress, it depends on this replica's files.
    pub fn get_max_reveal_bytes(&self) -> u64 {
        // Two inner layers coexist with the outer one, which the last checkpoint still lists.
        2 * self.tally.store.get_large_group_bytes()
    }

    /// Returns the size of the report IDs and sealed layers that the next checkpoint will write.
    pub fn get_unsaved_bytes(&self) -> u64 {
        (self.tally.store.get_unsaved_bytes() + self.deduplicator.index.sum_table_bytes()) as u64
    }

    /// Describes the applied state for a recovery, in time proportional to the backlog.
    pub fn create_audit(&self) -> ShardAudit {
        let router = Router::new(&self.identity);
        ShardAudit::new(&self.state, router, self.tally.referenced_row_count)
    }

    /// Answers `query` from the applied state.
    pub fn execute_query(&mut self, query: &ShardQuery) -> Result<ShardResponse> {
        let rows = &mut self.tally.rows;
        Ok(match query {
            ShardQuery::Counters => ShardResponse::Counters(self.state.counters.clone()),
            ShardQuery::Rows {
                start_key,
                end_key,
                omitted_key_bytes,
                max_bytes,
            } => ShardResponse::Rows(rows.read_row_page(
                start_key,
                end_key,
                *omitted_key_bytes,
                *max_bytes,
            )?),
            ShardQuery::KeyFeed { cursor, max_bytes } => {
                ShardResponse::KeyFeed(rows.read_key_page(*cursor, *max_bytes)?)
            }
            ShardQuery::DeltaProgress => {
                ShardResponse::DeltaProgress(self.state.get_delta_progress())
            }
            ShardQuery::Secrets { cursor, max_bytes } => ShardResponse::Secrets(
                rows.read_secrets(&self.state.metrics, *cursor, *max_bytes)?,
            ),
            ShardQuery::BarrierProgress => ShardResponse::BarrierProgress {
                channels: self.state.get_delta_progress(),
                has_reveals: self.state.reveals.iterate_groups().next().is_some(),
                pending_secrets: self.state.pending_secrets.get_number_range(),
            },
            ShardQuery::PendingSecrets { max_bytes } => {
                ShardResponse::Secrets(self.state.pending_secrets.read_page(*max_bytes))
            }
            ShardQuery::SealedSizes => {
                ShardResponse::SealedSizes(self.state.sealed_sizes_bytes.clone())
            }
            ShardQuery::MetricCounters(_) if !self.identity.has_metric_counters() => {
                ShardResponse::MetricCounters(None)
            }
            &ShardQuery::MetricCounters(index) => {
                let (reports, metrics) = (&self.state.uncounted_reports, &self.state.metrics);
                ShardResponse::MetricCounters(Some(match self.cached_counters.entry(index) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        *entry.insert(reports.compute_counters(index, metrics, rows)?)
                    }
                }))
            }
        })
    }

    /// Writes and fsyncs the changes since the last checkpoint. Returns the root for [`Self::open`]
    /// and every file that it needs, the root included.
    pub fn write_checkpoint(&mut self) -> Result<(FileId, Vec<FileId>)> {
        self.state
            .withheld_layers
            .iter_mut()
            .for_each(WithheldLayers::detach_from_entries);
        let (dedup_index, mut file_ids) = self.deduplicator.index.write_checkpoint()?;
        let (sealed_store, sealed_file_ids) = self.tally.store.write_checkpoint()?;
        let root = CheckpointRoot {
            epoch: self.identity.epoch,
            state: &self.state,
            dedup_index: dedup_index.into(),
            sealed_store: sealed_store.into(),
            rows: self.tally.rows.write_checkpoint()?,
        };
        let root_id = write_root(&self.files, &root, &self.identity)?;
        if let Some(previous_id) = self.root.replace(root_id) {
            self.files.retire_file(previous_id)?;
        }
        file_ids.extend(
            sealed_file_ids
                .into_iter()
                .chain(root.rows.list_files())
                .chain([root_id]),
        );
        Ok((root_id, file_ids))
    }

    /// Does one bounded step of spilling, compaction or indexing. Returns whether to call again.
    pub fn run_maintenance(&mut self) -> Result<bool> {
        Ok(self.deduplicator.index.run_maintenance()?
            | self.tally.store.run_maintenance()?
            | self.tally.rows.run_maintenance()?)
    }

    /// Writes the published rows and the counters for [`ResultFile`](crate::ResultFile) to the empty
    /// `writer`. All final replicas of a shard write identical bytes.
    pub fn write_results(&mut self, writer: &mut BlockWriter) -> Result<()> {
        let (state, rows) = (&self.state, &mut self.tally.rows);
        let metric_counters = (self.identity.has_metric_counters()).then(|| {
            (state.uncounted_reports).compute_results(&self.identity, &state.metrics, rows)
        });
        write_result_file(writer, rows, &state.counters, metric_counters.transpose()?)
    }

    fn define_metrics(&mut self, first_index: u32, metrics: Vec<Metric>) {
        match self.state.metrics.len().checked_sub(first_index as usize) {
            Some(known_count) => self
                .state
                .metrics
                .append_metrics(metrics.into_iter().skip(known_count)),
            None => self.count_malformed_command(),
        }
        (self.state.uncounted_reports).set_metric_count(self.state.metrics.len());
        (self.state.sealed_sizes_bytes).resize(self.state.metrics.len(), 0);
    }

    fn count_malformed_command(&mut self) {
        // Replicas write their results at different log positions, so final counters are frozen.
        self.state.counters.malformed_messages += u64::from(!self.state.is_final);
    }

    fn apply_exchange(
        &mut self,
        elapsed_ms: Option<u32>,
        deliveries: &[ChannelBatch],
    ) -> Result<()> {
        let mut inputs = Vec::with_capacity(deliveries.len());
        for batch in deliveries {
            match self.state.channels.accept_batch(batch) {
                Ok(sections) => inputs.push((batch.source, sections)),
                Err(DeliveryError::OutOfSequence) => self.state.counters.discarded_batches += 1,
                Err(DeliveryError::Malformed) => self.state.counters.malformed_messages += 1,
            }
        }
        let interval_ms = compute_exchange_interval_ms(self.identity.shard_count);
        let elapsed_ms = elapsed_ms.map_or(interval_ms, u64::from);
        self.state.reveals.advance_clock(elapsed_ms);
        if let Some(retries) = &mut self.state.retries {
            retries.advance_clock(elapsed_ms);
        }

        // New and deferred reveals get a budget each, so that neither can starve the other.
        // In the epochs of earlier releases, the budget does not depend on the time.
        let budget_ms = elapsed_ms * u64::from(self.identity.has_retry_queue());
        self.state.reveals.refill_budget(budget_ms);
        self.process_messages(&inputs)?;
        self.process_local_messages()?;
        self.state.reveals.refill_budget(budget_ms);
        self.run_deferred_work()?;

        while self.state.is_at_barrier() {
            self.state.reveals.skip_delays();
            self.run_deferred_work()?;
            if self.state.has_reveals() || !self.state.pending_secrets.is_empty() {
                break;
            }
            self.state.is_final = !self.state.channels.advance_round();
        }
        self.state.channels.flush_output();
        Ok(())
    }

    /// Runs reveals within the budget. Afterwards the combiner and the local channel are empty.
    fn run_deferred_work(&mut self) -> Result<()> {
        loop {
            self.tally.run_deferred_reveals(&mut self.state)?;
            self.deduplicator.flush_combiner(&mut self.state);
            if self.state.channels.get_local_bytes() == 0 {
                return Ok(());
            }
            self.process_local_messages()?;
        }
    }

    /// The loop is bounded, because each pass emits only messages of later stages.
    fn process_local_messages(&mut self) -> Result<()> {
        let mut messages = std::mem::take(&mut self.local_messages);
        self.state.channels.take_local_messages(&mut messages);
        while messages.size_bytes() > 0 {
            self.process_messages(&[(self.identity.shard, messages.as_slices())])?;
            self.state.channels.take_local_messages(&mut messages);
        }
        self.local_messages = messages;
        Ok(())
    }

    /// Each of `inputs` is a source and its messages.
    fn process_messages(&mut self, inputs: &[(ShardId, Sections<&[u8]>)]) -> Result<()> {
        let state = &mut self.state;
        self.deduplicator.deduplicate_reports(
            inputs
                .iter()
                .map(|(source, input)| (*source, input.reports)),
            state,
        )?;
        let dedup_results = inputs
            .iter()
            .map(|(source, input)| (*source, input.dedup_results));
        let released = self.deduplicator.release_layers(dedup_results, state);
        let layers = inputs
            .iter()
            .map(|(_, input)| input.layers)
            .chain(iterate_with_prefetch(&released).map(|(_, message)| message));
        self.tally.process_layers(layers, state)?;
        self.tally
            .apply_deltas(inputs.iter().map(|(_, input)| input.deltas), state)
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Shard")
            .field("identity", &self.identity)
            .finish_non_exhaustive()
    }
}

impl ShardState {
    fn new(identity: &ShardIdentity) -> Self {
        Self {
            metrics: SharedMetrics::default(),
            counters: ShardCounters::default(),
            uncounted_reports: UncountedReports::default(),
            sealed_sizes_bytes: Vec::new(),
            channels: Channels::new(identity),
            withheld_layers: (0..identity.shard_count)
                .map(|_| WithheldLayers::default())
                .collect(),
            combiner: Combiner::default(),
            reveals: RevealSchedule::default(),
            retries: (identity.has_retry_queue())
                .then(|| RetryQueue::new(identity.has_fair_retries())),
            searches: identity.has_deep_searches().then(SearchQueue::default),
            pending_secrets: PendingSecrets::default(),
            is_intake_closed: false,
            is_final: false,
        }
    }

    fn get_delta_progress(&self) -> DeltaProgress {
        let is_flushed = self.combiner.is_empty() && self.channels.get_pending_bytes() == 0;
        DeltaProgress {
            unflushed_since_ms: (!is_flushed).then(|| self.reveals.clock_ms()),
            sent_sequences: self.channels.get_sent_sequences(),
            received_sequences: self.channels.get_received_sequences(),
        }
    }

    fn iterate_reveal_groups(&self) -> impl Iterator<Item = &TagGroupId> {
        let retried_groups = self.retries.iter().flat_map(RetryQueue::iterate_groups);
        let searched_groups = self.searches.iter().flat_map(SearchQueue::iterate_groups);
        (self.reveals.iterate_groups().chain(retried_groups)).chain(searched_groups)
    }

    fn has_reveals(&self) -> bool {
        self.iterate_reveal_groups().next().is_some()
    }

    /// Returns whether the reveals of a checkpoint reference only existing metrics and rows.
    fn has_valid_reveals(&self, rows: &RowTable) -> bool {
        self.iterate_reveal_groups().all(|group| {
            let metric = self.metrics.get(group.metric_index as usize);
            metric.is_some_and(|metric| usize::from(group.layer_index) < metric.attributes().len())
        }) && self.reveals.matches_rows(rows)
    }

    /// Returns whether only this shard's own work separates it from its next barrier round.
    fn is_at_barrier(&self) -> bool {
        self.is_intake_closed && !self.is_final && self.channels.has_received_round()
    }
}
