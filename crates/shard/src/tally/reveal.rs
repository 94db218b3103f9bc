//! Reveals a group in bounded steps: recovers its key, then counts its stored layers.

use asterism_protocol::{
    GroupDescriptor, Metric, OpenedLayers, RecoveredGroup, RecoveryAttempt, RepeatedAttempt,
};
use asterism_sealed_store::GroupKey;
use asterism_storage::{Result, StorageError};

use super::Tally;
use super::retry_queue::{RetryQueue, RunningRetry};
use super::schedule::{GroupKeyBytes, RevealPhase, RevealTask};
use super::search_queue::SearchCost;
use crate::codec::Reader;
use crate::layer_message::{LayerMessage, RecordUnpacker};
use crate::routing::TagGroupId;
use crate::secrets::{MetricIndexes, Secret};
use crate::shard::ShardState;

/// The size of the stored records that one step processes.
const CHUNK_BYTES: usize = 512 << 10;
/// Reveals pause while the undelivered messages have this size. Intake stops at 32 MiB of backlog,
/// so it cannot keep them paused.
const MAX_OUTPUT_BYTES: usize = 40 << 20;
/// It is higher, so that one large reveal does not pause the retries.
pub(super) const MAX_RETRY_OUTPUT_BYTES: usize = MAX_OUTPUT_BYTES + (8 << 20);
/// Nominal cost of reading one chunk.
pub(super) const CHUNK_READ_US: u64 = 20;
/// Nominal rate at which a step reads and copies records.
const READ_BYTES_PER_US: u64 = 1024;
/// Nominal number of records that are opened and counted per microsecond.
const RECORDS_PER_US: u64 = 2;
/// Nominal cost of a recovery that corrected invalid shares, which reports no estimate of its own.
const ERROR_CORRECTION_US: u64 = 2_000;
/// The classes of retries through this one have fewer than 8 shares above the threshold.
const MAX_EXEMPT_CLASS_INDEX: usize = 2;
/// The pending secrets of one command get the budget of an `Exchange` after this interval.
const SECRETS_BUDGET_MS: u64 = 250;

impl Tally {
    /// Handles a share that leaves the group of `message` `surplus_share_count` above its threshold.
    pub(super) fn request_reveal(
        &mut self,
        key: GroupKey,
        message: &LayerMessage<'_>,
        surplus_share_count: u32,
        state: &mut ShardState,
    ) -> Result<()> {
        if state.pending_secrets.contains(key.0) {
            return Ok(());
        }
        let is_first_attempt = surplus_share_count == 0;
        if !is_first_attempt && let Some(retries) = &mut state.retries {
            if !state.reveals.has_task(key.0) {
                retries.request_retry(key.0, message.group, message.prefix, surplus_share_count);
            }
            return Ok(());
        }
        let Some(task) = state.reveals.create_task(key.0, message) else {
            return Ok(());
        };
        if !is_first_attempt {
            state.reveals.mark_retry(key.0);
        } else if self.may_run_step(state, MAX_OUTPUT_BYTES) {
            // A first attempt is cheap, and the store has just read the group. Running it now also
            // keeps groups without invalid shares ahead of all retries.
            return self.run_step(task, state);
        }
        state.reveals.enqueue_task(task);
        Ok(())
    }

    /// Creates the row of each of `secrets` that has none, and counts its stored layers or queues that.
    pub fn apply_secrets(&mut self, secrets: &[u8], state: &mut ShardState) -> Result<()> {
        let (mut reader, indexes) = (Reader(secrets), MetricIndexes::new(&state.metrics));
        if self.has_pending_secrets {
            state.reveals.refill_budget(SECRETS_BUDGET_MS);
        }
        while !reader.is_empty() {
            let secret = Secret::read(&mut reader, &indexes).and_then(|secret| {
                let metric = &state.metrics[secret.group.metric_index as usize];
                metric
                    .attributes()
                    .get(usize::from(secret.group.layer_index))?;
                Some((str::from_utf8(secret.value).ok()?, secret, metric))
            });
            let Some((
                value,
                Secret {
                    group, key, prefix, ..
                },
                metric,
            )) = secret
            else {
                state.counters.malformed_messages += 1;
                break;
            };
            let group_key = self.router.hash_group(&group);
            let is_pending = state.pending_secrets.remove_secret(group_key.0);
            if state.is_intake_closed && !is_pending
                || self.rows.find_row(group_key, &group)?.is_some()
            {
                continue;
            }
            let recovered = RecoveredGroup {
                key,
                value: value.into(),
                opened_layers: OpenedLayers::default(),
            };
            let row_index = self.rows.insert_row(&group, metric, prefix, &recovered)?;
            state.counters.row_count += 1;
            if !is_pending {
                (self.store).read_group(group_key, 0, 1, &mut self.stored_records)?;
            }
            // A task that is queued already finds the row in its next step.
            if (is_pending || self.stored_records.iter().next().is_some())
                && state.reveals.activate_group(group_key.0)
            {
                let task = RevealTask {
                    key: group_key.0,
                    group,
                    prefix: prefix.to_vec(),
                    phase: RevealPhase::Counting {
                        row_index,
                        next_record_index: 0,
                    },
                };
                match is_pending && self.may_run_step(state, MAX_OUTPUT_BYTES) {
                    true => self.run_step(task, state)?,
                    false => state.reveals.enqueue_task(task),
                }
            }
        }
        Ok(())
    }

    /// Runs steps of the queued reveals while the budget lasts.
    pub fn run_deferred_reveals(&mut self, state: &mut ShardState) -> Result<()> {
        // Half is reserved for retries, so that neither queue can starve the other.
        let reserved_us = (state.retries.as_ref()).map_or(0, |_| state.reveals.split_budget());
        self.run_tasks(state)?;
        let Some(mut retries) = state.retries.take() else {
            return Ok(());
        };
        state.reveals.restore_budget(reserved_us);
        while self.may_run_step(state, MAX_RETRY_OUTPUT_BYTES)
            && let Some((class_index, retry)) = retries.dequeue_retry(state.is_intake_closed)
        {
            self.run_retry_step(class_index, retry, &mut retries, state)?;
        }
        self.run_searches(&mut retries, state)?;
        state.retries = Some(retries);
        self.run_tasks(state)
    }

    /// The inner layers of a group may be far larger than the memory, so their delivery paces the steps.
    pub(super) fn may_run_step(&self, state: &ShardState, max_output_bytes: usize) -> bool {
        let channels = &state.channels;
        let is_output_full =
            || channels.get_pending_bytes() + channels.get_outbox_bytes() >= max_output_bytes;
        state.reveals.has_budget() && !(self.has_bounded_reveals && is_output_full())
    }

    /// Returns whether the group `key` has a row or a pending secret.
    pub(super) fn is_recovered(
        &mut self,
        key: GroupKeyBytes,
        group: &TagGroupId,
        state: &ShardState,
    ) -> Result<bool> {
        Ok(state.pending_secrets.contains(key)
            || self.rows.find_row(GroupKey(key), group)?.is_some())
    }

    /// Returns the nominal cost of the bytes of the chunk.
    pub(super) fn estimate_copy_us(&self) -> u64 {
        self.stored_records.iter().map(<[u8]>::len).sum::<usize>() as u64 / READ_BYTES_PER_US
    }

    fn run_tasks(&mut self, state: &mut ShardState) -> Result<()> {
        while self.may_run_step(state, MAX_OUTPUT_BYTES)
            && let Some(task) = state.reveals.dequeue_task()
        {
            self.run_step(task, state)?;
        }
        Ok(())
    }

    /// Processes one chunk of the group's records, then ends `retry` or returns it to `retries`.
    fn run_retry_step(
        &mut self,
        class_index: usize,
        mut retry: RunningRetry,
        retries: &mut RetryQueue,
        state: &mut ShardState,
    ) -> Result<()> {
        let (key, group, attempt) = (retry.key, retry.group, &mut retry.attempt);
        // A logged secret has revealed the group since, and its task counts the layers.
        if self.is_recovered(key, &group, state)? {
            return Ok(());
        }
        let chunk = self.read_chunk(
            key,
            group,
            &retry.prefix,
            attempt.next_record_index(),
            state,
        )?;
        let descriptor = self.describe_group(&group, &state.metrics);
        let (initial_work_us, initial_record_index) =
            (attempt.work_us(), attempt.first_record_index());
        let has_searches = state.searches.is_some();
        // Each record is new once, and a group has few retries in the lowest classes. So those reads
        // take time in proportion to the input, and records that add no share need no rate limit.
        let is_scan_exempt = has_searches
            && chunk.has_more
            && (class_index <= MAX_EXEMPT_CLASS_INDEX || !attempt.is_next_record_known());
        let mut exempt_count = 0;
        let recovered = self
            .find_in_chunk(&descriptor, |record| {
                let share_count = attempt.share_count();
                let recovered = attempt.add_record(&descriptor, record);
                exempt_count += u64::from(is_scan_exempt && attempt.share_count() == share_count);
                recovered
            })?
            .or_else(|| (!chunk.has_more).then(|| attempt.finish(&descriptor))?)
            .or_else(|| {
                (!chunk.has_more && has_searches).then(|| attempt.exclude_burst(&descriptor))?
            });
        let search_cost = (attempt.select_search_depth(&descriptor))
            .map(|depth| SearchCost::new(&descriptor, depth));
        let exempt_us = RepeatedAttempt::estimate_scan_us(exempt_count)
            + self.estimate_copy_us() * exempt_count / self.stored_records.len().max(1) as u64;
        let work_us = attempt.work_us() - initial_work_us + self.estimate_copy_us();
        state.reveals.charge_work(work_us);
        retries.charge_work(
            class_index,
            &group,
            (CHUNK_READ_US + work_us, exempt_us),
            recovered.is_some(),
        );
        if let Some(recovered) = recovered {
            if let Some(phase) = self.publish_group(&chunk, &recovered, state)? {
                let prefix = retry.prefix;
                state.reveals.enqueue_task(RevealTask {
                    key,
                    group,
                    prefix,
                    phase,
                });
            }
            return Ok(());
        }
        if chunk.has_more && attempt.first_record_index() == initial_record_index {
            retries.suspend_retry(class_index, retry);
            return Ok(());
        }
        retries.save_hint(key, attempt.hint());
        if chunk.has_more {
            // A group that grows faster than it is read must not occupy its class.
            retries.request_retry(key, group, &retry.prefix, u32::MAX);
        } else {
            state.counters.failed_recoveries += 1;
            if let Some((searches, cost)) = state.searches.as_mut().zip(search_cost) {
                searches.request_search(key, group, retry.prefix, cost);
            }
        }
        Ok(())
    }

    /// Processes one chunk of the group's records, then ends or enqueues `task`.
    fn run_step(&mut self, task: RevealTask, state: &mut ShardState) -> Result<()> {
        let RevealTask {
            key,
            group,
            prefix,
            mut phase,
        } = task;
        if let RevealPhase::Recovering(_) = phase
            && let Some(row_index) = self.rows.find_row(GroupKey(key), &group)?
        {
            phase = RevealPhase::Counting {
                row_index,
                next_record_index: 0,
            };
        }
        let first_record_index = match &phase {
            RevealPhase::Recovering(attempt) => attempt.next_record_index(),
            RevealPhase::Counting {
                next_record_index, ..
            } => *next_record_index,
        };
        let chunk = self.read_chunk(key, group, &prefix, first_record_index, state)?;
        let next_phase = match phase {
            RevealPhase::Recovering(attempt) => self.recover_from_chunk(&chunk, attempt, state)?,
            RevealPhase::Counting { row_index, .. } => {
                self.count_chunk(&chunk, &OpenedLayers::default(), row_index, state)?
            }
        };
        if let Some(phase) = next_phase {
            state.reveals.enqueue_task(RevealTask {
                key,
                group,
                prefix,
                phase,
            });
        }
        Ok(())
    }

    pub(super) fn read_chunk<'a>(
        &mut self,
        key: GroupKeyBytes,
        group: TagGroupId,
        prefix: &'a [u8],
        first_record_index: u64,
        state: &mut ShardState,
    ) -> Result<Chunk<'a>> {
        let (key, records) = (GroupKey(key), &mut self.stored_records);
        let has_more = (self.store).read_group(key, first_record_index, CHUNK_BYTES, records)?;
        state.reveals.charge_work(CHUNK_READ_US);
        Ok(Chunk {
            key,
            group,
            prefix,
            first_record_index,
            has_more,
        })
    }

    fn recover_from_chunk(
        &mut self,
        chunk: &Chunk<'_>,
        mut attempt: RecoveryAttempt,
        state: &mut ShardState,
    ) -> Result<Option<RevealPhase>> {
        let descriptor = self.describe_group(&chunk.group, &state.metrics);
        let initial_work_us = attempt.work_us();
        let recovered = self.find_in_chunk(&descriptor, |record| {
            let recovered = attempt.add_record(&descriptor, record);
            // A retry queue takes over everything after the first interpolation.
            let has_failed = state.retries.is_some() && attempt.has_interpolated(&descriptor);
            (recovered.is_some() || has_failed).then_some(recovered)
        })?;
        let is_finished = recovered.is_some() || !chunk.has_more;
        let work_us = attempt.work_us();
        state.reveals.charge_work(work_us - initial_work_us);
        let recovered = match (recovered.flatten(), &mut state.retries) {
            (Some(recovered), _) => recovered,
            _ if !is_finished => return Ok(Some(RevealPhase::Recovering(attempt))),
            (None, Some(retries)) => {
                state.counters.failed_recoveries += 1;
                state.reveals.complete_task(chunk.key.0);
                let end_index = chunk.first_record_index + self.stored_records.len() as u64;
                let unread_count = (end_index - attempt.next_record_index()) as u32;
                if unread_count > 0 || chunk.has_more {
                    retries.request_retry(chunk.key.0, chunk.group, chunk.prefix, unread_count);
                }
                return Ok(None);
            }
            (None, None) => match attempt.finish(&descriptor) {
                Ok(recovered) => {
                    state.reveals.charge_work(ERROR_CORRECTION_US);
                    recovered
                }
                Err(retry) => {
                    state.counters.failed_recoveries += 1;
                    state.reveals.charge_work(retry.work_us - work_us);
                    state.reveals.fail_task(chunk.key.0, retry);
                    return Ok(None);
                }
            },
        };
        self.publish_group(chunk, &recovered, state)
    }

    /// Creates the group's row and starts counting its stored layers, or makes its secret pending.
    pub(super) fn publish_group(
        &mut self,
        chunk: &Chunk<'_>,
        recovered: &RecoveredGroup,
        state: &mut ShardState,
    ) -> Result<Option<RevealPhase>> {
        if self.has_pending_secrets {
            let mut encoded = Vec::new();
            let secret = Secret {
                group: chunk.group,
                key: recovered.key.clone(),
                prefix: chunk.prefix,
                value: recovered.value.as_bytes(),
            };
            secret.write(&state.metrics, &mut encoded);
            state.pending_secrets.insert_secret(chunk.key.0, encoded);
            state.reveals.complete_task(chunk.key.0);
            return Ok(None);
        }
        let metric = &state.metrics[chunk.group.metric_index as usize];
        let row_index = (self.rows).insert_row(&chunk.group, metric, chunk.prefix, recovered)?;
        state.counters.row_count += 1;
        match chunk.first_record_index {
            0 => self.count_chunk(chunk, &recovered.opened_layers, row_index, state),
            _ => Ok(Some(RevealPhase::Counting {
                row_index,
                next_record_index: 0,
            })),
        }
    }

    /// Passes the records of the chunk to `visit_record` until it returns a result.
    pub(super) fn find_in_chunk<T>(
        &mut self,
        descriptor: &GroupDescriptor<'_>,
        mut visit_record: impl FnMut(&[u8]) -> Option<T>,
    ) -> Result<Option<T>> {
        let unpacker = RecordUnpacker::new(descriptor);
        for packed in self.stored_records.iter() {
            unpacker
                .unpack_record(packed, &mut self.record)
                .ok_or_else(|| build_size_error(packed))?;
            if let Some(result) = visit_record(&self.record) {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }

    fn count_chunk(
        &mut self,
        chunk: &Chunk<'_>,
        opened_layers: &OpenedLayers,
        row_index: usize,
        state: &mut ShardState,
    ) -> Result<Option<RevealPhase>> {
        let unpacker = RecordUnpacker::new(&self.describe_group(&chunk.group, &state.metrics));
        for (record_index, packed) in (chunk.first_record_index..).zip(self.stored_records.iter()) {
            unpacker
                .unpack_record(packed, &mut self.record)
                .ok_or_else(|| build_size_error(packed))?;
            let opened = opened_layers.get_inner_layer(record_index);
            self.opener
                .count_record(&mut self.record, opened, row_index, &mut self.rows, state)?;
        }
        let record_count = self.stored_records.len() as u64;
        state.reveals.charge_work(record_count / RECORDS_PER_US);
        if self.has_bounded_reveals {
            state.reveals.charge_work(self.estimate_copy_us());
        }
        // The first layer of a group stands for its row from now on.
        let freed_records =
            (self.stored_records.iter()).skip((chunk.first_record_index == 0).into());
        let size_bytes = &mut state.sealed_sizes_bytes[chunk.group.metric_index as usize];
        *size_bytes = size_bytes.saturating_sub(freed_records.map(|own| own.len() as u64).sum());
        let counters = &mut state.counters;
        counters.sealed_layers = counters.sealed_layers.saturating_sub(record_count);
        if chunk.group.layer_index == 0 {
            counters.sealed = counters.sealed.saturating_sub(record_count);
            (state.uncounted_reports).remove_sealed(chunk.group.metric_index, record_count);
        }
        if chunk.has_more {
            let next_record_index = chunk.first_record_index + record_count;
            return Ok(Some(RevealPhase::Counting {
                row_index,
                next_record_index,
            }));
        }
        self.store.remove_group(chunk.key)?;
        state.reveals.complete_task(chunk.key.0);
        Ok(None)
    }

    pub(super) fn describe_group<'a>(
        &self,
        group: &TagGroupId,
        metrics: &'a [Metric],
    ) -> GroupDescriptor<'a> {
        GroupDescriptor {
            metric: &metrics[group.metric_index as usize],
            epoch: self.epoch,
            layer_index: group.layer_index.into(),
            parent_tag: group.parent_tag,
            tag: group.tag,
        }
    }
}

/// Describes the records in `Tally::stored_records`.
pub(super) struct Chunk<'a> {
    key: GroupKey,
    group: TagGroupId,
    prefix: &'a [u8],
    first_record_index: u64,
    pub has_more: bool,
}

fn build_size_error(packed: &[u8]) -> StorageError {
    StorageError::corrupt(
        "sealed store",
        format!("record size {} does not match the metric", packed.len()),
    )
}
