//! What every component may use: the time, the settings, random numbers, and queues for its effects.
//!
//! It has no disk. A component that needs one starts a job, and the node routes the result back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use asterism_cluster_api::{ClusterConfig, NodeId};
use asterism_report_log::StoreRequest;
use asterism_storage::StorageError;
use rand::{RngExt, rngs::StdRng};

use crate::calls::{Call, CallTable, Continuation};
use crate::event::Action;
use crate::ids::RaftGroupId;
use crate::job::{Job, JobQueue, Task};
use crate::latency_demand::LatencyDemand;
use crate::message::{Caller, Message, Request, Response};
use crate::metadata::{Loss, RebuildChange};
use crate::reserve_disk::ReserveBlocks;
use crate::reserve_file::ReserveFile;
use crate::resource_budget::ResourceBudget;
use crate::store_calls::{StoreCallTable, StoreContinuation};
use crate::time::Timestamp;
use crate::tuning::{HEARTBEAT_TICKS, MIB, TICK_INTERVAL_MS, Tuning};

pub(crate) struct Context {
    pub node_id: NodeId,
    pub now: Timestamp,
    pub config: ClusterConfig,
    pub tuning: Tuning,
    pub budget: ResourceBudget,
    pub rng: StdRng,
    pub tick_count: u64,
    /// True during a graceful shutdown.
    pub is_stopping: bool,
    /// Whether the driver has a store. Without one, each request to it fails.
    pub has_report_log: bool,
    pub counters: Counters,
    pub latency_demand: LatencyDemand,
    pub calls: CallTable,
    pub store_calls: StoreCallTable,
    pub actions: VecDeque<Action>,
    pub messages: Vec<(NodeId, Message)>,
    pub signals: VecDeque<Signal>,
    next_job_id: u64,
    reserve_blocks: Arc<ReserveBlocks>,
    /// The queue of each job, and `tick_count` at its start.
    running_jobs: BTreeMap<u64, (JobQueue, u64)>,
}

/// An event from a component to one that it may not import. The node dispatches it before the
/// next event or message.
pub(crate) enum Signal {
    /// A disk operation has failed, and its component retries it.
    IoFailed(StorageError),
    /// This node has discarded its identity in the group.
    ReplicaRemoved(RaftGroupId),
    /// This node has discarded all its identities.
    DiskAbandoned,
    ReadinessRevoked,
    /// The leader on this node no longer has the entries that the replica lacks.
    SnapshotNeeded(RaftGroupId, NodeId),
}

#[derive(Default)]
pub(crate) struct Counters {
    pub hedge_count: u64,
    pub repair_count: u64,
    pub io_error_count: u64,
}

impl Context {
    pub fn new(node_id: NodeId, config: ClusterConfig, tuning: Tuning, mut rng: StdRng) -> Self {
        let reserve_bytes = config.disk_reserve_mib.saturating_mul(MIB);
        let base_bytes = ReserveFile::compute_base_bytes(reserve_bytes);
        Self {
            reserve_blocks: Arc::new(ReserveBlocks::new(base_bytes, reserve_bytes)),
            node_id,
            now: Timestamp::default(),
            budget: ResourceBudget::new(&config),
            config,
            tuning,
            calls: CallTable::new(rng.random()),
            rng,
            tick_count: 0,
            is_stopping: false,
            has_report_log: false,
            counters: Counters::default(),
            latency_demand: LatencyDemand::default(),
            store_calls: StoreCallTable::default(),
            actions: VecDeque::new(),
            messages: Vec::new(),
            signals: VecDeque::new(),
            next_job_id: 0,
            running_jobs: BTreeMap::new(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.now.monotonic_ms
    }

    pub fn is_heartbeat_tick(&self) -> bool {
        self.tick_count.is_multiple_of(HEARTBEAT_TICKS)
    }

    pub fn send_signal(&mut self, signal: Signal) {
        self.signals.push_back(signal);
    }

    /// Sends `message` at most once. `destination` may be this node.
    pub fn send_message(&mut self, destination: NodeId, message: Message) {
        (self.latency_demand).record_message(&message, self.now.monotonic_ms);
        self.messages.push((destination, message));
    }

    pub fn send_response(&mut self, caller: Caller, response: Response) {
        self.send_message(caller.node, Message::Response(caller.call_id, response));
    }

    /// Sends `request` once. `continuation` gets exactly one response.
    pub fn call_node(&mut self, target: NodeId, request: Request, continuation: Continuation) {
        self.start_attempt(target, request, Call::new(continuation));
    }

    /// Sends an idempotent `request` to the node that can serve it, until it succeeds or times out.
    pub fn call_with_retries(&mut self, request: Request, continuation: Continuation) {
        self.calls.queue_call(request, continuation, self.now_ms());
    }

    /// Sends `change` to the metadata leader. Repeat it until the metadata shows its effect.
    pub fn commit_rebuild_change(&mut self, change: RebuildChange) {
        self.call_with_retries(Request::CommitRebuild(change), Continuation::None);
    }

    /// Rebuilds a logged epoch, and marks or stops any other. Repeat it while the evidence remains.
    pub fn report_loss(&mut self, loss: Loss) {
        self.call_with_retries(loss.into(), Continuation::None);
    }

    pub fn start_attempt(&mut self, target: NodeId, request: Request, call: Call) {
        let call_id = self.calls.insert_attempt(target, call, self.now_ms());
        self.send_message(target, Message::Request(call_id, request));
    }

    /// Sends `request` to the report log's store until it succeeds. `continuation` gets exactly one
    /// response, unless the call is cancelled. See [`crate::store_calls`].
    pub fn call_store(&mut self, request: StoreRequest, continuation: StoreContinuation) {
        self.call_store_with(move || request, continuation);
    }

    /// Like [`Self::call_store`], for a request that is built outside the node's thread.
    pub fn call_store_with(
        &mut self,
        create_request: impl FnOnce() -> StoreRequest + Send + 'static,
        continuation: StoreContinuation,
    ) {
        (self.store_calls).insert_call(Box::new(create_request), continuation);
        (self.store_calls).start_due_calls(self.now.monotonic_ms, &mut self.actions);
    }

    pub fn start_job(&mut self, task: Task) {
        let job_id = self.next_job_id;
        self.next_job_id += 1;
        let job = Job::new(job_id, task, self.reserve_blocks.clone());
        self.running_jobs
            .insert(job_id, (job.queue, self.tick_count));
        self.actions.push_back(Action::RunJob(job));
    }

    pub fn finish_job(&mut self, job_id: u64) {
        assert!(
            self.running_jobs.remove(&job_id).is_some(),
            "job {job_id} is not running"
        );
    }

    /// Counts ticks, so a pause of the whole process makes no job overdue.
    pub fn has_overdue_job(&self, queue: JobQueue, timeout_ms: u64) -> bool {
        let jobs = self.running_jobs.values();
        jobs.take_while(|(_, start)| (self.tick_count - start) * TICK_INTERVAL_MS >= timeout_ms)
            .any(|&(other, _)| other == queue)
    }

    pub fn next_job_id(&self) -> u64 {
        self.next_job_id
    }

    pub fn has_finished_jobs_before(&self, job_id: u64) -> bool {
        self.running_jobs.range(..job_id).next().is_none()
    }
}
