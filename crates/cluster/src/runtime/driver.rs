//! The event loop of the node's thread.

mod watchdog;

use std::iter::from_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_cluster_api::{ClusterView, NodeId};
use asterism_report_log::{Store, StoreError};
use asterism_storage::Disk;
use asterism_transport::{Transport, TransportEvent, TransportOptions};
use bytes::Bytes;
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use self::watchdog::Watchdog;
use super::clock::SystemClock;
use super::handle::{Backpressure, ClusterHandle, Input};
use super::job_threads::JobThreads;
use super::metrics::SharedGauges;
use super::store::StoreThreads;
use super::wake_delay::set_wake_time;
use crate::boot::NodeError;
use crate::event::{Action, Event};
use crate::job::{Job, execute_job};
use crate::node::Node;
use crate::time::{Interval, Timestamp};
use crate::tuning::TICK_INTERVAL_MS;

const EVENT_QUEUE_LENGTH: usize = 64;
/// Inputs that are already queued share one poll, and so one frame and one fsync.
const MAX_INPUT_COUNT_PER_POLL: usize = 128;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(1500);
const GAUGE_INTERVAL_MS: u64 = 1000;
const TICK_INTERVAL: Duration = Duration::from_millis(TICK_INTERVAL_MS);
/// More frames in one tick may fill a socket's buffer, so that a sleep would limit the throughput.
const MAX_BATCHED_FRAME_BYTES: usize = 4 << 20;

pub(super) struct Driver {
    node: Node,
    clock: SystemClock,
    transport: Transport,
    events: mpsc::Receiver<TransportEvent>,
    inputs: mpsc::UnboundedReceiver<Input>,
    disk: Arc<dyn Disk>,
    jobs: JobThreads,
    completions: mpsc::UnboundedSender<Input>,
    store: Option<StoreThreads>,
    view: watch::Sender<Arc<ClusterView>>,
    watchdog: Watchdog,
    backpressure: Arc<Backpressure>,
    gauges: SharedGauges,
    gauge_interval: Interval,
    /// The size of the frames that were sent and received since the last tick.
    frame_bytes: usize,
}

impl Driver {
    pub async fn start(
        node: Node,
        disk: Arc<dyn Disk>,
        report_log: Option<Arc<dyn Store>>,
        options: TransportOptions,
        gauges: SharedGauges,
        shard_job_limit: usize,
    ) -> Result<(Self, ClusterHandle), NodeError> {
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let (input_sender, inputs) = mpsc::unbounded_channel();
        let (view, view_receiver) = watch::channel(Arc::new(node.create_view()));
        let backpressure = Arc::new(Backpressure::default());
        let handle = ClusterHandle::new(input_sender.clone(), view_receiver, backpressure.clone());
        let store = report_log.map(|store| StoreThreads::start(store, input_sender.clone()));
        let driver = Self {
            node,
            clock: SystemClock::new(),
            transport: Transport::start(options, event_sender).await?,
            events,
            inputs,
            disk,
            jobs: JobThreads::new(shard_job_limit),
            completions: input_sender,
            store: store.transpose().map_err(NodeError::Thread)?,
            watchdog: Watchdog::start(view.clone(), backpressure.clone())
                .map_err(NodeError::Thread)?,
            view,
            backpressure,
            gauges,
            gauge_interval: Interval::default(),
            frame_bytes: 0,
        };
        Ok((driver, handle))
    }

    pub async fn run_until_stopped(mut self, shutdown: CancellationToken) -> Result<(), NodeError> {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut drain_deadline, mut next_tick_time) = (None, Instant::now());
        let mut is_batching = false;
        loop {
            let event = tokio::select! {
                biased;
                time = ticks.tick() => {
                    (next_tick_time, self.frame_bytes) = (time.into_std() + TICK_INTERVAL, 0);
                    Event::Tick
                }
                Some(input) = self.inputs.recv() => input(),
                Some(event) = self.events.recv() => convert_event(event, &mut self.frame_bytes),
            };
            if is_batching {
                // The connections read what has arrived during the sleep, which then shares the poll.
                tokio::task::yield_now().await;
            }
            let (now, is_tick) = (self.clock.read_time(), matches!(event, Event::Tick));
            if is_tick && shutdown.is_cancelled() {
                self.node.handle_event(Event::Shutdown, now);
                let deadline = *drain_deadline.get_or_insert(Instant::now() + DRAIN_TIMEOUT);
                if self.node.is_drained() || Instant::now() >= deadline {
                    self.node.record_stop(&*self.disk);
                    return Ok(());
                }
            }
            if is_tick {
                // A job that has waited since the last poll is behind a long one.
                self.jobs.start_ready_jobs(false);
                self.drain_queues(now);
                self.node.handle_event(event, now);
                self.publish_measurements(now.monotonic_ms);
            } else {
                self.node.handle_event(event, now);
                self.drain_queues(now);
            }
            self.execute_actions()?;
            is_batching =
                self.node.permits_event_batching() && self.frame_bytes < MAX_BATCHED_FRAME_BYTES;
            self.jobs.start_ready_jobs(is_batching);
            set_wake_time(is_batching.then_some(next_tick_time));
        }
    }

    fn publish_measurements(&mut self, now_ms: u64) {
        if self.watchdog.record_progress() {
            self.view.send_replace(Arc::new(self.node.create_view()));
        }
        self.backpressure.update_from(&self.node);
        if self.gauge_interval.poll_due(now_ms, GAUGE_INTERVAL_MS) {
            *self.gauges.lock() = self.node.collect_gauges();
        }
    }

    fn drain_queues(&mut self, now: Timestamp) {
        let frames = from_fn(|| self.events.try_recv().ok())
            .map(|event| convert_event(event, &mut self.frame_bytes));
        let inputs = from_fn(|| self.inputs.try_recv().ok().map(|input| input()));
        for event in frames
            .take(MAX_INPUT_COUNT_PER_POLL)
            .chain(inputs.take(MAX_INPUT_COUNT_PER_POLL))
        {
            self.node.handle_event(event, now);
        }
    }

    fn execute_actions(&mut self) -> Result<(), NodeError> {
        while let Some(action) = self.node.poll_action() {
            match action {
                Action::Stop(error) => return Err(error.into()),
                // Raft, the channels and the calls each recover from a dropped frame.
                Action::SendFrame { peer, class, frame } => {
                    self.frame_bytes += frame.iter().map(Bytes::len).sum::<usize>();
                    self.transport.send_frame(peer.0, class, frame);
                }
                Action::RunJob(job) => self.queue_job(job),
                Action::CallStore(call) => match &self.store {
                    Some(store) => store.start_call(call),
                    None => {
                        let error = StoreError("the configuration has no [report_log]".into());
                        let event = Event::StoreResult(call.call_id, Err(error));
                        self.node.handle_event(event, self.clock.read_time());
                    }
                },
                Action::PublishView(view) => {
                    self.backpressure.update_from(&self.node);
                    self.view.send_replace(view);
                }
                Action::SetPeers(peers) => {
                    self.transport.set_peers(
                        peers
                            .into_iter()
                            .map(|(node, address)| (node.0, address))
                            .collect(),
                    );
                }
            }
        }
        Ok(())
    }

    fn queue_job(&self, job: Job) {
        let (queue, disk, completions) = (job.queue, self.disk.clone(), self.completions.clone());
        let run_job = move || {
            let result = execute_job(job, &disk);
            // A node that has stopped awaits no result.
            let _ = completions.send(Box::new(|| Event::JobResult(result)));
        };
        self.jobs.queue_job(queue, Box::new(run_job));
    }
}

/// Adds the size of a frame to `frame_bytes`.
fn convert_event(event: TransportEvent, frame_bytes: &mut usize) -> Event {
    match event {
        TransportEvent::Frame { peer, frame } => {
            *frame_bytes += frame.len();
            Event::Frame(NodeId(peer), frame)
        }
        TransportEvent::Disconnected { peer } => Event::Disconnect(NodeId(peer)),
    }
}
