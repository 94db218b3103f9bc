//! A node's side of a replay: it reads the assigned objects, has its collector open their reports,
//! and commits the result to the shards.
//!
//! ```text
//! store ─► read_objects ─► collector (open_batches) ─► inputs ─► shard
//!      └────────────── secrets ─────────────────────┘
//! ```

use std::collections::{BTreeMap, VecDeque};

use asterism_cluster_api::{ReplayBatch, ReplayOutput, Unavailable};
use asterism_report_log::{ObjectId, StoreRequest, StoreResponse, decode_header, open_object};
use asterism_shard::{ShardId, split_intake, split_secrets};
use asterism_storage::MemoryAccount;
use bytes::Bytes;
use rand::RngExt;

use super::sealed_intake::encode_batch;
use super::secrets::{has_secrets, open_secrets};
use super::{Assignment, RebuildCall, RebuildInputs, ReplayInput, ReplayReport};
use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::ids::RaftGroupId;
use crate::message::{Caller, Request, Response};
use crate::metadata::{EpochRecord, Loss, Metadata, RebuildChange};
use crate::resource_budget::MemoryUse;
use crate::store_calls::StoreContinuation;

/// A read reserves the size at which a writer ends an object.
const READ_RESERVATION_BYTES: usize = 4 << 20;
const MAX_READ_COUNT: usize = 32;
/// The collector gets consecutive objects up to this size as one intake.
const FULL_BATCH_BYTES: usize = 1 << 20;
const RETRY_DELAY_MS: u64 = 100;
/// An input yields to live traffic for this long.
const YIELD_DURATION_MS: u64 = 2000;
/// A task ends if its coordinator has not asked for it, or the collector has kept it, for this long.
const TASK_TIMEOUT_MS: u64 = 20_000;
/// A node whose requests to the store have failed for this long leaves its tasks to the others.
const ACCESS_TIMEOUT_MS: u64 = 3000;

#[derive(Default)]
pub(super) struct Worker {
    /// The oldest has the lowest ID.
    tasks: BTreeMap<u64, Task>,
    /// The collector's threads that wait for a batch.
    replies: VecDeque<Reply<ReplayBatch>>,
    last_collector_ms: Option<u64>,
    account: Option<MemoryAccount>,
}

struct Task {
    assignment: Assignment,
    caller: Caller,
    request_ms: u64,
    next_sequence: u64,
    read_count: usize,
    read_objects: VecDeque<(ObjectId, Bytes)>,
    /// The size of each batch that the collector has, by its ID.
    open_batches: BTreeMap<u64, usize>,
    inputs: BTreeMap<u64, Input>,
    report: ReplayReport,
}

struct Input {
    /// The shard that owns the payload. Any other takes reports too, but no secrets.
    shard: Option<ShardId>,
    metric_count: u32,
    has_secrets: bool,
    payload: Bytes,
    start_ms: u64,
    /// `None` during an attempt.
    due_ms: Option<u64>,
}

impl Worker {
    /// Answers `caller` once all objects are committed. A repeated request replaces the caller.
    pub fn start_assignment(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        caller: Caller,
        assignment: Assignment,
    ) -> Result<(), Unavailable> {
        let now_ms = context.now_ms();
        let mut tasks = self.tasks.values_mut();
        if let Some(task) = tasks.find(|task| task.assignment == assignment) {
            (task.caller, task.request_ms) = (caller, now_ms);
            return Ok(());
        }
        if !inputs.sync.is_ready() || lacks_store(context) {
            return Err(Unavailable::NotReady);
        }
        let task = Task {
            next_sequence: assignment.sequences.start,
            assignment,
            caller,
            request_ms: now_ms,
            read_count: 0,
            read_objects: VecDeque::new(),
            open_batches: BTreeMap::new(),
            inputs: BTreeMap::new(),
            report: ReplayReport::default(),
        };
        if !self.has_collector(now_ms)
            && (task.get_record(inputs)).is_none_or(|(_, record)| record.is_rebuilding())
        {
            return Err(Unavailable::NotReady);
        }
        self.tasks.insert(context.calls.allocate_id(), task);
        Ok(())
    }

    pub fn queue_reply(&mut self, reply: Reply<ReplayBatch>, now_ms: u64) {
        self.last_collector_ms = Some(now_ms);
        self.replies.push_back(reply);
    }

    fn has_collector(&self, now_ms: u64) -> bool {
        !self.replies.is_empty()
            || (self.last_collector_ms).is_some_and(|time_ms| now_ms < time_ms + TASK_TIMEOUT_MS)
    }

    pub fn has_task(&self, task_id: u64) -> bool {
        self.tasks.contains_key(&task_id)
    }

    pub fn handle_read_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        (task_id, id): (u64, ObjectId),
        response: StoreResponse,
    ) {
        let Some(task) = self.tasks.get_mut(&task_id) else {
            return;
        };
        task.read_count -= 1;
        if let StoreResponse::Unreadable(error) = response {
            tracing::error!(error, "an object of the report log is unreadable");
            // An earlier release would ignore the list, and take the object for replayed.
            if !inputs.sync.metadata().is_some_and(|own| own.supports_v6()) {
                return self.fail_task(context, task_id);
            }
            task.report.unreadable_objects.insert(id.sequence, error);
            return;
        }
        let (StoreResponse::Object(object), Some((metadata, record))) =
            (response, task.get_record(inputs))
        else {
            return self.fail_task(context, task_id);
        };
        let does_exist = object.is_some();
        let header = (object.as_ref()).and_then(|object| decode_header(id, object).ok());
        let result = header.zip(object).and_then(|(header, object)| {
            if !has_secrets(&header) {
                let size_bytes =
                    (header.intake_size).and_then(|own| own.unmask_size(&record.hash_key));
                task.report.intake_bytes = task.report.intake_bytes.max(size_bytes.unwrap_or(0));
                task.read_objects.push_back((id, object));
                return Some(());
            }
            let secrets = open_secrets(id, &record.hash_key, object)?;
            let identity = metadata.get_shard_identity(id.epoch, ShardId(0))?;
            for (shard, part) in split_secrets(&secrets, &identity, &metadata.metrics)? {
                task.add_input(
                    context,
                    Some(shard),
                    metadata.metrics.len() as u32,
                    true,
                    part,
                );
            }
            Some(())
        });
        if result.is_none() {
            tracing::error!(
                key = id.format_key(),
                "an object of the report log is missing or damaged"
            );
            task.report.has_damage = true;
            task.report.has_unopened_object |= does_exist;
        }
    }

    /// Takes what the collector has made of the batch `batch_id`.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        batch_id: u64,
        output: Option<ReplayOutput>,
    ) {
        let mut tasks = self.tasks.iter_mut();
        let Some((&task_id, task)) =
            tasks.find(|(_, task)| task.open_batches.contains_key(&batch_id))
        else {
            return;
        };
        task.open_batches.remove(&batch_id);
        let metadata = task.get_record(inputs).map(|(metadata, _)| metadata);
        let result = (output.zip(metadata))
            .and_then(|(output, metadata)| task.add_output(context, metadata, output));
        if result.is_none() {
            self.fail_task(context, task_id);
        }
    }

    pub fn finish_input(
        &mut self,
        context: &mut Context,
        task_id: u64,
        input_id: u64,
        response: Response,
    ) {
        let Some(task) = self.tasks.get_mut(&task_id) else {
            return;
        };
        match response {
            Response::IntakeCommitted(shard, position) => {
                task.report.positions.insert(shard, position);
                task.inputs.remove(&input_id);
            }
            // A shard closes only after a complete replay, so the metadata has lost that replay.
            Response::IntakeClosed => {
                context.commit_rebuild_change(RebuildChange::RecordClosedIntake(Loss {
                    epoch: task.assignment.epoch,
                    generation: task.assignment.generation,
                    is_inconsistent: false,
                }));
                self.fail_task(context, task_id);
            }
            _ => {
                if let Some(input) = task.inputs.get_mut(&input_id) {
                    input.due_ms = Some(context.now_ms() + RETRY_DELAY_MS);
                }
            }
        }
    }

    /// Takes every step that is possible now.
    pub fn poll_tasks(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        if self.tasks.is_empty() {
            self.account = None;
            return;
        }
        let now_ms = context.now_ms();
        let (has_collector, has_store) = (self.has_collector(now_ms), !lacks_store(context));
        let mut read_count = self
            .tasks
            .values()
            .map(|task| task.read_count)
            .sum::<usize>();
        let mut used_bytes = self.tasks.values().map(Task::get_size_bytes).sum::<usize>()
            + read_count * READ_RESERVATION_BYTES;
        let limit_bytes = context.budget.get_memory_limit_bytes(MemoryUse::Replay) as usize;
        self.tasks.retain(|&task_id, task| {
            let state = task.get_record(inputs);
            let state = state.filter(|(_, record)| {
                (has_collector || !record.is_rebuilding())
                    && has_store
                    && now_ms < task.request_ms + TASK_TIMEOUT_MS
                    && (has_collector || task.open_batches.is_empty())
            });
            let Some((metadata, record)) = state else {
                context.send_response(task.caller, Response::Failed(Unavailable::NotReady));
                return false;
            };
            while read_count < MAX_READ_COUNT
                && used_bytes + READ_RESERVATION_BYTES <= limit_bytes
                && task.start_read(context, task_id)
            {
                read_count += 1;
                used_bytes += READ_RESERVATION_BYTES;
            }
            while task.is_batch_due()
                && let Some(reply) = self.replies.pop_front()
            {
                self.last_collector_ms = Some(now_ms);
                reply(task.take_batch(context, metadata, record));
            }
            if !has_collector && task.is_batch_due() {
                let batch = task.take_batch(context, metadata, record);
                task.open_batches.remove(&batch.id);
                let output = encode_batch(batch, &metadata.metrics, &record.hash_key);
                (task.add_output(context, metadata, output)).expect("the metadata has the epoch");
            }
            task.send_inputs(context, inputs, task_id, record);
            let is_finished = task.is_finished();
            if is_finished {
                context.send_response(
                    task.caller,
                    Response::Replayed(std::mem::take(&mut task.report)),
                );
            }
            !is_finished
        });
        (self
            .account
            .get_or_insert_with(|| context.budget.tables.register_account()))
        .set_usage(used_bytes);
    }

    fn fail_task(&mut self, context: &mut Context, task_id: u64) {
        if let Some(task) = self.tasks.remove(&task_id) {
            context.send_response(task.caller, Response::Failed(Unavailable::NotReady));
        }
    }
}

fn lacks_store(context: &Context) -> bool {
    let failure = context.store_calls.access.get_failure();
    !context.has_report_log
        || failure.is_some_and(|own| context.now_ms() >= own.since_ms + ACCESS_TIMEOUT_MS)
}

impl Task {
    /// Returns `None` unless this node's metadata has the replay.
    fn get_record<'a>(
        &self,
        inputs: &RebuildInputs<'a>,
    ) -> Option<(&'a Metadata, &'a EpochRecord)> {
        let metadata = inputs.sync.metadata()?;
        let record = metadata.epochs.get(&self.assignment.epoch)?;
        (record.generation == self.assignment.generation && record.is_replaying())
            .then_some((metadata, record))
    }

    fn get_size_bytes(&self) -> usize {
        let payloads = self.inputs.values().map(|input| input.payload.len());
        self.get_read_bytes()
            + payloads
                .chain(self.open_batches.values().copied())
                .sum::<usize>()
    }

    fn get_read_bytes(&self) -> usize {
        self.read_objects
            .iter()
            .map(|(_, object)| object.len())
            .sum()
    }

    fn is_finished(&self) -> bool {
        self.next_sequence >= self.assignment.sequences.end
            && self.read_count == 0
            && self.read_objects.is_empty()
            && self.open_batches.is_empty()
            && self.inputs.is_empty()
    }

    fn start_read(&mut self, context: &mut Context, task_id: u64) -> bool {
        if self.next_sequence >= self.assignment.sequences.end {
            return false;
        }
        let id = ObjectId {
            epoch: self.assignment.epoch,
            stream: self.assignment.stream,
            sequence: self.next_sequence,
        };
        self.next_sequence += 1;
        self.read_count += 1;
        let continuation = StoreContinuation::Rebuild(RebuildCall::Read { task_id, id });
        context.call_store(
            StoreRequest::Read {
                key: id.format_key(),
            },
            continuation,
        );
        true
    }

    /// Small objects wait for the reads in progress, so that they share a commit.
    fn is_batch_due(&self) -> bool {
        !self.read_objects.is_empty()
            && (self.read_count == 0 || self.get_read_bytes() >= FULL_BATCH_BYTES)
    }

    fn take_batch(
        &mut self,
        context: &mut Context,
        metadata: &Metadata,
        record: &EpochRecord,
    ) -> ReplayBatch {
        let (mut objects, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < FULL_BATCH_BYTES
            && let Some((id, object)) = self.read_objects.pop_front()
        {
            size_bytes += object.len();
            objects.push((id, object));
        }
        let (id, epoch_key) = (context.calls.allocate_id(), record.hash_key);
        self.open_batches.insert(id, size_bytes);
        let open_reports = move |(id, object): (ObjectId, Bytes)| {
            let log_error = |error| tracing::error!(key = id.format_key(), %error, "cannot replay an object of the report log");
            Some(
                open_object(id, &epoch_key, object)
                    .map_err(log_error)
                    .ok()?
                    .1,
            )
        };
        ReplayBatch {
            id,
            epoch: self.assignment.epoch,
            generation: record.generation,
            metric_count: metadata.metrics.len() as u32,
            objects: Box::new(objects.into_iter().map(open_reports)),
        }
    }

    /// Returns `None` if `metadata` lacks the epoch.
    fn add_output(
        &mut self,
        context: &mut Context,
        metadata: &Metadata,
        output: ReplayOutput,
    ) -> Option<()> {
        let identity = metadata.get_shard_identity(self.assignment.epoch, ShardId(0))?;
        self.report.has_damage |= output.has_damage;
        self.report.has_unopened_object |= output.has_damage;
        let parts = split_intake(
            &output.intake,
            &identity,
            &metadata.metrics,
            context.tuning.intake_part_bytes as usize,
        );
        let parts = parts.map_or(vec![(None, output.intake)], |parts| {
            Vec::from_iter(parts.into_iter().map(|(shard, part)| (Some(shard), part)))
        });
        for (shard, part) in parts {
            if !part.is_empty() {
                self.add_input(context, shard, output.metric_count, false, part);
            }
        }
        Some(())
    }

    fn add_input(
        &mut self,
        context: &mut Context,
        shard: Option<ShardId>,
        metric_count: u32,
        has_secrets: bool,
        payload: Bytes,
    ) {
        let input = Input {
            shard,
            metric_count,
            has_secrets,
            payload,
            start_ms: context.now_ms(),
            due_ms: Some(context.now_ms()),
        };
        self.inputs.insert(context.calls.allocate_id(), input);
    }

    fn send_inputs(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        task_id: u64,
        record: &EpochRecord,
    ) {
        let (epoch, now_ms) = (self.assignment.epoch, context.now_ms());
        for (&input_id, input) in &mut self.inputs {
            if input.due_ms.is_none_or(|due_ms| now_ms < due_ms) {
                continue;
            }
            let is_urgent = now_ms >= input.start_ms + YIELD_DURATION_MS;
            let owner = input.shard.filter(|_| input.has_secrets || !is_urgent);
            let shards = record.iterate_shards().map(|(shard, _)| shard);
            let targets = shards.filter(|&shard| owner.is_none_or(|owner| owner == shard));
            let targets = targets.filter_map(|shard| {
                let group = RaftGroupId::Shard(epoch, shard);
                Some((group, inputs.peers.find_leader(group, now_ms)?))
            });
            // A shard that this node leads needs no link, which may be slow.
            let target = targets.min_by_key(|&(_, leader)| {
                (leader != context.node_id, context.rng.random::<u32>())
            });
            if let Some((group, leader)) = target {
                input.due_ms = None;
                let request = ReplayInput {
                    group,
                    metric_count: input.metric_count,
                    has_secrets: input.has_secrets,
                    is_urgent,
                    key_positions: inputs.key_positions.get_dependencies(epoch),
                    payload: input.payload.clone(),
                };
                let call = RebuildCall::Input { task_id, input_id };
                context.call_node(
                    leader,
                    Request::ReplayInput(request),
                    Continuation::Rebuild(call),
                );
            }
        }
    }
}
