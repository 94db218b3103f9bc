//! The implementation of [`Cluster`] that other threads use to reach the node's thread.

use std::sync::Arc;
use std::thread::Thread;

use asterism_cluster_api::{
    AdminCommand, AdminError, Cause, CauseCode, Cluster, ClusterStatus, ClusterView, Health,
    IntakeOutcome, REQUEST_TIMEOUT, ReadError, RelayDirective, RelaySync, ReplayBatch,
    ReplayOutput, ScarceResource, Submission, TimeReading, Unavailable, VerificationKey,
};
use asterism_protocol::{Epoch, KeysDocument};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use crossbeam_utils::atomic::AtomicCell;
use tokio::sync::{mpsc, oneshot, watch};

use crate::event::{Event, Reply};
use crate::latency_demand::is_background_query;
use crate::node::Node;

/// Creates an event on the node's thread, because a [`Reply`] cannot be sent there. The queue is
/// bounded by the collector's admission control, the listeners' connection limits and the number
/// of running jobs.
pub(super) type Input = Box<dyn FnOnce() -> Event + Send>;

/// What the collector's threads read for each request.
#[derive(Default)]
pub(super) struct Backpressure {
    cause: AtomicCell<Option<Unavailable>>,
    scarce_resource: AtomicCell<Option<ScarceResource>>,
    disk_pressure_percent: AtomicCell<u8>,
}

impl Backpressure {
    /// Holds until the next update.
    pub fn refuse_reports(&self) {
        self.cause.store(Some(Unavailable::NotReady));
    }

    pub fn update_from(&self, node: &Node) {
        self.cause.store(node.get_backpressure());
        self.scarce_resource.store(node.get_scarce_resource());
        (self.disk_pressure_percent).store(node.get_disk_pressure_percent());
    }
}

/// When a node that batches its events handles a call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Latency {
    Immediate,
    NextTick,
}

pub(super) struct ClusterHandle {
    inputs: mpsc::UnboundedSender<Input>,
    view: watch::Receiver<Arc<ClusterView>>,
    backpressure: Arc<Backpressure>,
    node_thread: Thread,
}

impl ClusterHandle {
    /// Call it on the node's thread.
    pub fn new(
        inputs: mpsc::UnboundedSender<Input>,
        view: watch::Receiver<Arc<ClusterView>>,
        backpressure: Arc<Backpressure>,
    ) -> Self {
        Self {
            inputs,
            view,
            backpressure,
            node_thread: std::thread::current(),
        }
    }

    /// Sends an event to the node. Returns `None` if the node stops before it replies.
    async fn call_node<T: Send + 'static>(
        &self,
        latency: Latency,
        create_event: impl FnOnce(Reply<T>) -> Event + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let input = move || create_event(Box::new(|reply| drop(sender.send(reply))));
        self.inputs.send(Box::new(input)).ok()?;
        if latency == Latency::Immediate {
            self.node_thread.unpark();
        }
        receiver.await.ok()
    }
}

#[async_trait::async_trait]
impl Cluster for ClusterHandle {
    fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.view.clone()
    }

    fn get_backpressure(&self) -> Option<Unavailable> {
        self.backpressure.cause.load()
    }

    fn get_scarce_resource(&self) -> Option<ScarceResource> {
        self.backpressure.scarce_resource.load()
    }

    fn get_disk_pressure_percent(&self) -> u8 {
        self.backpressure.disk_pressure_percent.load()
    }

    async fn submit_intake(&self, submission: Submission) -> IntakeOutcome {
        let latency = match submission.timeout > REQUEST_TIMEOUT {
            true => Latency::NextTick,
            false => Latency::Immediate,
        };
        let outcome = self.call_node(latency, move |reply| Event::SubmitIntake(submission, reply));
        outcome
            .await
            .unwrap_or(IntakeOutcome::Unavailable(Unavailable::Timeout))
    }

    async fn take_replay_batch(&self) -> Option<ReplayBatch> {
        self.call_node(Latency::NextTick, Event::TakeReplayBatch)
            .await
    }

    fn finish_replay_batch(&self, id: u64, output: Option<ReplayOutput>) {
        let input = move || Event::FinishReplayBatch(id, output);
        // Another node continues the replay of one that has stopped.
        let _ = self.inputs.send(Box::new(input));
    }

    async fn read_shard(
        &self,
        epoch: Epoch,
        shard: ShardId,
        query: ShardQuery,
    ) -> Result<ShardResponse, ReadError> {
        let latency = match is_background_query(&query) {
            true => Latency::NextTick,
            false => Latency::Immediate,
        };
        let result = self.call_node(latency, move |reply| Event::ReadShard {
            epoch,
            shard,
            query,
            reply,
        });
        result.await.unwrap_or(Err(ReadError::Unavailable {
            epoch,
            shard,
            cause: Unavailable::NotReady,
        }))
    }

    async fn execute_command(&self, command: AdminCommand) -> Result<(), AdminError> {
        let result = self.call_node(Latency::Immediate, move |reply| {
            Event::ExecuteCommand(command, reply)
        });
        result.await.unwrap_or(Err(Unavailable::Timeout.into()))
    }

    async fn fetch_revision(&self) -> Option<u32> {
        self.call_node(Latency::NextTick, Event::FetchRevision)
            .await?
    }

    async fn fetch_view(&self) -> Option<Arc<ClusterView>> {
        self.call_node(Latency::Immediate, Event::FetchView).await?
    }

    async fn fetch_time(&self) -> Option<TimeReading> {
        self.call_node(Latency::NextTick, Event::FetchTime).await
    }

    async fn fetch_status(&self) -> Result<ClusterStatus, Health> {
        let status = self.call_node(Latency::Immediate, Event::FetchStatus);
        status.await.unwrap_or_else(|| {
            Err(Cause::new(CauseCode::StatusUnavailable, "This node is stopping").into())
        })
    }

    fn report_causes(&self, service: &'static str, causes: Vec<Cause>) {
        let input = move || Event::ReportCauses(service, causes);
        // A node that has stopped has no health status.
        let _ = self.inputs.send(Box::new(input));
    }

    fn report_verification_keys(&self, keys: Vec<VerificationKey>) {
        let input = move || Event::ReportVerificationKeys(keys);
        // A node that has stopped has no health status.
        let _ = self.inputs.send(Box::new(input));
    }

    async fn sync_relay(&self, sync: RelaySync) -> Option<RelayDirective> {
        self.call_node(Latency::NextTick, move |reply| {
            Event::SyncRelay(Box::new(sync), reply)
        })
        .await?
    }

    fn report_randomness(&self, documents: Vec<Option<KeysDocument>>) {
        let input = move || Event::ReportRandomness(documents);
        // A node that has stopped publishes no keys.
        let _ = self.inputs.send(Box::new(input));
    }
}
