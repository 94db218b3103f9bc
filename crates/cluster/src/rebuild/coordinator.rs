//! The metadata leader's side of a replay: it scans the log, assigns the objects to the nodes,
//! commits the progress, and runs the barrier. A new leader continues from that progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{Cause, CauseCode, EpochState, NodeId, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{LogScanner, StoreResponse, StreamId};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};

use super::barrier::{Barrier, ShardState};
use super::plan::{ObjectRange, ReplayPlan};
use super::{Assignment, RebuildCall, RebuildInputs};
use crate::calls::Continuation;
use crate::context::Context;
use crate::history::CheckRequest;
use crate::message::{Request, Response};
use crate::metadata::{EpochRecord, Loss, Metadata, RebuildChange, ReplayId, ReplayProgress};
use crate::store_calls::StoreContinuation;

/// A node reads the objects of one assignment while it commits those of the other.
const ASSIGNMENTS_PER_NODE: usize = 2;
const RETRY_DELAY_MS: u64 = 500;
/// An idle node repeats an assignment of this age, so that a slow one does not hold up the replay.
const STRAGGLER_AGE_MS: u64 = 10_000;
/// Each change makes every node save the metadata.
const PROGRESS_INTERVAL_MS: u64 = 2000;
/// A rebuild of this size commits its size at once. Until the nodes know it, the replay's own writes
/// use up the space that they leave to new reports.
const MIN_URGENT_CLAIM_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Coordinator {
    /// By the ID in their calls.
    runs: BTreeMap<u64, Run>,
    /// The time until which each node gets no assignment.
    backoffs_ms: BTreeMap<NodeId, u64>,
}

struct Run {
    id: ReplayId,
    /// The state before the scan.
    metadata: Arc<Metadata>,
    scanner: LogScanner,
    plan: Option<ReplayPlan>,
    /// Each has its start time. The first node to finish a range ends it for all.
    attempts: Vec<(NodeId, ObjectRange, u64)>,
    /// The objects that the last node to try could not read, each with its error.
    unreadable_objects: BTreeMap<(StreamId, u64), String>,
    barrier: Option<Barrier>,
    /// The shards that have shown every position that the log names.
    checked_shards: BTreeSet<ShardId>,
    /// The answers to the barrier's current reads.
    shards: BTreeMap<ShardId, Option<ShardState>>,
    /// When the next request of the scan or the barrier is due. `None` while one is in progress.
    next_request_ms: Option<u64>,
    next_progress_ms: u64,
}

/// A request of one run.
pub(crate) enum RunCall {
    Assignment(NodeId, ObjectRange),
    Barrier(ShardId),
}

impl Coordinator {
    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let Some(metadata) = inputs
            .sync
            .metadata()
            .filter(|_| inputs.is_metadata_leader())
        else {
            return self.runs.clear();
        };
        let due_ids = metadata.iterate_live_epochs();
        let due_ids = Vec::from_iter(due_ids.filter_map(|(epoch, record)| {
            // The shards may lack the reports of such a gap, so a close before their upload loses them.
            let awaits_uploads =
                record.has_uncovered_gap() && inputs.has_pending_uploads(epoch, context.now_ms());
            select_replay(metadata, epoch, record).filter(|id| !(id.is_final && awaits_uploads))
        }));
        self.runs.retain(|_, run| due_ids.contains(&run.id));
        for id in due_ids {
            if self.runs.values().all(|run| run.id != id) {
                let run = Run::new(id, metadata.clone(), context.now_ms());
                self.runs.insert(context.calls.allocate_id(), run);
            }
        }
        self.backoffs_ms
            .retain(|_, end_ms| context.now_ms() < *end_ms);
        for run_id in Vec::from_iter(self.runs.keys().copied()) {
            self.advance_run(context, inputs, run_id);
        }
    }

    /// Yields the epoch and the error of each object that a replay waits for.
    pub fn iterate_unreadable_objects(&self) -> impl Iterator<Item = (Epoch, &str)> {
        self.runs.values().flat_map(|run| {
            (run.unreadable_objects.values()).map(|error| (run.id.epoch, error.as_str()))
        })
    }

    pub fn list_causes(&self, metadata: &Metadata) -> Vec<Cause> {
        let causes = self.runs.values().filter_map(|run| {
            let record = metadata.epochs.get(&run.id.epoch)?;
            let error = run.unreadable_objects.values().next()?;
            let message = format!(
                "A replay waits for {} of the report log's objects, which the store fails to \
                 return while it answers other requests. The first error is {error}",
                run.unreadable_objects.len()
            );
            let cause = Cause::new(CauseCode::ReportLogUnreadable, message);
            (!record.may_skip_unreadable_objects()).then(|| cause.with_epochs([run.id.epoch]))
        });
        causes.collect()
    }

    pub fn has_run(&self, run_id: u64) -> bool {
        self.runs.contains_key(&run_id)
    }

    pub fn handle_scan_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        run_id: u64,
        response: StoreResponse,
    ) {
        let (Some(run), now_ms) = (self.runs.get_mut(&run_id), context.now_ms()) else {
            return;
        };
        run.scanner.handle_response(response);
        run.next_request_ms = Some(now_ms);
        self.advance_run(context, inputs, run_id);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        run_id: u64,
        call: RunCall,
        response: Response,
    ) {
        let now_ms = context.now_ms();
        let Some(run) = self.runs.get_mut(&run_id) else {
            return;
        };
        let (node, range) = match call {
            RunCall::Barrier(shard) => {
                run.record_check(context, shard, &response);
                return run.record_barrier_read(shard, response, now_ms);
            }
            RunCall::Assignment(node, range) => (node, range),
        };
        let mut attempts = run.attempts.iter();
        let Some(index) = attempts.position(|own| (own.0, &own.1) == (node, &range)) else {
            return;
        };
        let plan = run.plan.as_mut().expect("an assignment follows the scan");
        match response {
            Response::Replayed(report) => {
                run.attempts.retain(|own| own.1 != range);
                plan.positions.merge(&report.positions);
                plan.has_damage |= report.has_damage;
                plan.has_unopened_object |= report.has_unopened_object;
                plan.finish_range(&range);
                plan.record_intake_size(&range, report.intake_bytes);
                if !report.unreadable_objects.is_empty() {
                    // Another node may be able to read them.
                    self.backoffs_ms.insert(node, now_ms + RETRY_DELAY_MS);
                }
                let record = (inputs.sync.metadata()).and_then(|own| own.epochs.get(&run.id.epoch));
                let may_skip = record.is_some_and(EpochRecord::may_skip_unreadable_objects);
                run.record_unreadable_objects(&range, report.unreadable_objects, may_skip);
            }
            // The node continues the assignment that it has.
            Response::Failed(Unavailable::Timeout) if inputs.peers.can_reach(node, now_ms) => {
                return run.send_assignment(context, run_id, node, range);
            }
            _ => {
                run.attempts.remove(index);
                if run.attempts.iter().all(|own| own.1 != range) {
                    plan.return_range(range);
                }
                self.backoffs_ms.insert(node, now_ms + RETRY_DELAY_MS);
            }
        }
        self.advance_run(context, inputs, run_id);
    }

    fn advance_run(&mut self, context: &mut Context, inputs: &RebuildInputs, run_id: u64) {
        let (run, now_ms) = (self.runs.get_mut(&run_id), context.now_ms());
        let (Some(run), Some(metadata)) = (run, inputs.sync.metadata()) else {
            return;
        };
        run.advance_scan(context, run_id);
        let nodes = metadata.members.keys().copied();
        let nodes = nodes.filter(|node| {
            inputs.peers.can_reach(*node, now_ms) && !self.backoffs_ms.contains_key(node)
        });
        let nodes = Vec::from_iter(nodes);
        for max_count in 0..ASSIGNMENTS_PER_NODE {
            for &node in &nodes {
                let count = run.attempts.iter().filter(|own| own.0 == node).count();
                if count <= max_count
                    && let Some(range) = (run.plan.as_mut().and_then(ReplayPlan::assign_range))
                        .or_else(|| run.find_straggler(now_ms).filter(|_| count == 0))
                {
                    run.attempts.push((node, range.clone(), now_ms));
                    run.send_assignment(context, run_id, node, range);
                }
            }
        }
        run.advance_barrier(context, run_id);
        run.commit_progress(context, metadata);
    }
}

/// Returns the replay that `record` needs, once no writer can add an object that its scan misses.
fn select_replay(metadata: &Metadata, epoch: Epoch, record: &EpochRecord) -> Option<ReplayId> {
    let is_final = record.state == EpochState::Closing && metadata.is_close_marked(epoch);
    let is_fenced = !record.is_rebuilding() || metadata.is_generation_logged();
    record.get_replay_id(epoch, is_final).filter(|_| is_fenced)
}

impl Run {
    fn new(id: ReplayId, metadata: Arc<Metadata>, now_ms: u64) -> Self {
        let record = &metadata.epochs[&id.epoch];
        let depths = metadata
            .metrics
            .iter()
            .map(|metric| metric.attributes().len());
        Self {
            id,
            scanner: LogScanner::new(id.epoch),
            plan: None,
            attempts: Vec::new(),
            unreadable_objects: BTreeMap::new(),
            // The close has a barrier of its own.
            barrier: (record.may_lack_commits())
                .then(|| Barrier::new(record.shards.len(), depths.max().unwrap_or(0))),
            checked_shards: BTreeSet::new(),
            shards: BTreeMap::new(),
            next_request_ms: Some(now_ms),
            next_progress_ms: now_ms + PROGRESS_INTERVAL_MS,
            metadata,
        }
    }

    fn get_record(&self) -> &EpochRecord {
        &self.metadata.epochs[&self.id.epoch]
    }

    /// Returns the oldest range whose attempts are all older than [`STRAGGLER_AGE_MS`].
    fn find_straggler(&self, now_ms: u64) -> Option<ObjectRange> {
        let mut ranges = self.attempts.iter().map(|own| &own.1);
        let is_late = |range: &&ObjectRange| {
            (self.attempts.iter()).all(|own| own.1 != **range || now_ms >= own.2 + STRAGGLER_AGE_MS)
        };
        ranges.find(is_late).cloned()
    }

    /// Takes the `errors` of the assignment `range`. An object is skipped only after a second one.
    fn record_unreadable_objects(
        &mut self,
        (stream, sequences): &ObjectRange,
        errors: BTreeMap<u64, String>,
        may_skip: bool,
    ) {
        let plan = self.plan.as_mut().expect("an assignment follows the scan");
        let range = (*stream, sequences.start)..(*stream, sequences.end);
        let earlier = BTreeMap::from_iter(self.unreadable_objects.extract_if(range, |_, _| true));
        for (sequence, error) in errors {
            if may_skip && earlier.contains_key(&(*stream, sequence)) {
                tracing::error!(epoch = %self.id.epoch, error, "skipping an unreadable object");
                plan.has_damage = true;
            } else {
                plan.defer_object(*stream, sequence);
                self.unreadable_objects.insert((*stream, sequence), error);
            }
        }
    }

    fn take_due_request(&mut self, now_ms: u64) -> bool {
        (self.next_request_ms.take_if(|due_ms| now_ms >= *due_ms)).is_some()
    }

    fn advance_scan(&mut self, context: &mut Context, run_id: u64) {
        if self.plan.is_some() || !self.take_due_request(context.now_ms()) {
            return;
        }
        if let Some(request) = self.scanner.create_request() {
            let call = RebuildCall::Scan { run_id };
            return context.call_store(request, StoreContinuation::Rebuild(call));
        }
        let scanner = std::mem::replace(&mut self.scanner, LogScanner::new(self.id.epoch));
        let plan = (self.plan).insert(ReplayPlan::new(
            &self.metadata.epochs[&self.id.epoch],
            &scanner.into_streams(),
        ));
        if plan.compute_unreplayed_bytes() >= MIN_URGENT_CLAIM_BYTES {
            self.next_progress_ms = context.now_ms();
        }
        self.next_request_ms = Some(context.now_ms());
    }

    fn send_assignment(
        &self,
        context: &mut Context,
        run_id: u64,
        node: NodeId,
        range: ObjectRange,
    ) {
        let assignment = Assignment {
            epoch: self.id.epoch,
            generation: self.id.generation,
            stream: range.0,
            sequences: range.1.clone(),
        };
        let call = RebuildCall::Run(run_id, RunCall::Assignment(node, range));
        context.call_node(
            node,
            Request::Replay(assignment),
            Continuation::Rebuild(call),
        );
    }

    fn advance_barrier(&mut self, context: &mut Context, run_id: u64) {
        if self.plan.as_ref().is_some_and(ReplayPlan::is_finished)
            && self.barrier.is_some()
            && self.take_due_request(context.now_ms())
        {
            for (shard, _) in self.get_record().iterate_shards() {
                let request = self.create_barrier_request(shard);
                let call = RebuildCall::Run(run_id, RunCall::Barrier(shard));
                context.call_with_retries(request, Continuation::Rebuild(call));
            }
        }
    }

    /// A report is counted in other shards than the one that commits it. So no shard may serve reads
    /// before all have shown their positions.
    fn create_barrier_request(&self, shard: ShardId) -> Request {
        let epoch = self.id.epoch;
        let positions = (self.plan.iter()).flat_map(|plan| plan.positions.iterate_positions(shard));
        let positions =
            Vec::from_iter(positions.chain(self.get_record().iterate_logged_positions(shard)));
        if positions.is_empty() || self.checked_shards.contains(&shard) {
            return Request::ReadShard(epoch, shard, ShardQuery::BarrierProgress);
        }
        Request::CheckHistory(CheckRequest {
            epoch,
            shard,
            positions,
            source: None,
        })
    }

    fn record_check(&mut self, context: &mut Context, shard: ShardId, response: &Response) {
        let Response::History(result) = response else {
            return;
        };
        if result.is_contained {
            self.checked_shards.insert(shard);
            return;
        }
        tracing::error!(epoch = %self.id.epoch, %shard, "a shard lacks a commit that the report log names");
        context.report_loss(Loss {
            epoch: self.id.epoch,
            generation: self.id.generation,
            is_inconsistent: false,
        });
    }

    fn record_barrier_read(&mut self, shard: ShardId, response: Response, now_ms: u64) {
        let progress = match response {
            Response::Shard(ShardResponse::BarrierProgress {
                channels,
                has_reveals,
                pending_secrets,
            }) => Some((channels, has_reveals, pending_secrets)),
            _ => None,
        };
        self.shards.insert(shard, progress);
        if self.shards.len() == self.get_record().shards.len() {
            self.next_request_ms = Some(now_ms);
            let shards = std::mem::take(&mut self.shards).into_values();
            if let Some(shards) = shards.collect::<Option<Vec<_>>>() {
                self.barrier
                    .take_if(|barrier| barrier.record_progress(&shards));
            }
        }
    }

    /// Repeats the last change until the metadata ends the run.
    fn commit_progress(&mut self, context: &mut Context, metadata: &Metadata) {
        let (plan, now_ms) = (self.plan.as_ref(), context.now_ms());
        let is_finished = plan.is_some_and(ReplayPlan::is_finished) && self.barrier.is_none();
        // The first change at the end is due at once.
        if !(is_finished && self.next_request_ms.take().is_some()) && now_ms < self.next_progress_ms
        {
            return;
        }
        self.next_progress_ms = now_ms + PROGRESS_INTERVAL_MS;
        let progress = ReplayProgress {
            id: self.id,
            replayed_counts: plan
                .map(ReplayPlan::list_replayed_counts)
                .unwrap_or_default(),
            positions: plan.map(|plan| plan.positions.clone()).unwrap_or_default(),
            percent: plan.map_or(0, ReplayPlan::compute_percent),
            has_damage: plan.is_some_and(|plan| plan.has_damage),
            has_scanned: plan.is_some(),
            is_stalled: false,
            is_finished,
            has_unopened_object: metadata.supports_v6()
                && plan.is_some_and(|plan| plan.has_unopened_object),
            unreplayed_bytes: (plan.filter(|_| metadata.supports_v6()))
                .map(ReplayPlan::compute_unreplayed_bytes),
        };
        if metadata.is_changed_by(&progress) {
            context.commit_rebuild_change(RebuildChange::RecordProgress(Box::new(progress)));
        }
    }
}
