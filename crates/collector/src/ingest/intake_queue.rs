//! Joins the reports of many requests into one intake per flush interval.
//!
//! The thread of a request submits the intake and waits for its outcome, so a commit wakes no thread
//! in between.

use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

use asterism_cluster_api::{IntakeOutcome, REQUEST_TIMEOUT, Submission};
use asterism_http::run_without_wake_delay;
use asterism_protocol::Epoch;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use crate::Context;
use crate::ingest::opening::OpeningCounts;
use crate::rejection::Rejection;

/// An intake of this size amortizes its commit, so it is submitted without delay.
const FULL_INTAKE_BYTES: usize = 512 << 10;
/// The same for its reports as received, which are many times larger if their layers are opened.
const FULL_REPORTS_BYTES: usize = 4 << 20;

pub(crate) fn is_intake_full(payload_bytes: usize, received_bytes: usize) -> bool {
    payload_bytes >= FULL_INTAKE_BYTES || received_bytes >= FULL_REPORTS_BYTES
}

pub(crate) struct IntakeQueue {
    context: Arc<Context>,
    epoch: Epoch,
    generation: u32,
    flush_interval: Duration,
    miss_count: watch::Sender<u64>,
    state: Mutex<QueueState>,
}

struct QueueState {
    intake: Option<Intake>,
    is_flush_scheduled: bool,
    next_flush_at: Instant,
    /// The size of the last intake's `payload`. Growing it from zero would copy it, and touch fresh
    /// pages in every size class of the allocator.
    last_payload_bytes: usize,
}

struct Intake {
    payload: Vec<u8>,
    received_batches: Vec<Bytes>,
    received_bytes: usize,
    counts: OpeningCounts,
    /// The metric index and the size in bytes of each sealed layer.
    sealed_layers: Vec<(u32, u32)>,
    metric_count: u32,
    created_at: Instant,
    /// The earliest deadline of its requests.
    deadline: Instant,
    /// One cell per runtime with waiting requests. Waking a task from another thread costs a system
    /// call, so each cell is set on its own runtime.
    outcomes: Vec<(Handle, Thread, Arc<SetOnce<IntakeOutcome>>)>,
}

/// The future outcome of an intake. Dropping it does not withdraw the reports.
pub(crate) struct PendingOutcome {
    epoch: Epoch,
    outcome: Arc<SetOnce<IntakeOutcome>>,
}

impl PendingOutcome {
    pub async fn wait_for_commit(&self) -> Result<(), Rejection> {
        Rejection::check_outcome(*self.outcome.wait().await, self.epoch)
    }
}

impl IntakeQueue {
    pub fn new(
        context: Arc<Context>,
        epoch: Epoch,
        generation: u32,
        flush_interval: Duration,
        miss_count: watch::Sender<u64>,
    ) -> Self {
        let state = QueueState {
            intake: None,
            is_flush_scheduled: false,
            next_flush_at: Instant::now(),
            last_payload_bytes: 0,
        };
        Self {
            context,
            epoch,
            generation,
            flush_interval,
            miss_count,
            state: Mutex::new(state),
        }
    }

    /// Appends `payload`, the output of an `IntakeBuilder`, to the next intake. `received_batch` has
    /// the same reports as received. Without a `deadline`, the request's time starts with that
    /// intake.
    pub fn append_reports(
        self: &Arc<Self>,
        payload: &[u8],
        received_batch: Bytes,
        counts: OpeningCounts,
        sealed_layers: &[(u32, u32)],
        metric_count: u32,
        deadline: Option<Instant>,
    ) -> PendingOutcome {
        let runtime = Handle::current();
        (self.context.credit_accounts).charge_layers(self.epoch, sealed_layers);
        let mut state = self.state.lock();
        let payload_bytes = state.last_payload_bytes.max(payload.len());
        let intake = state
            .intake
            .get_or_insert_with(|| Intake::new(payload_bytes, deadline));
        intake.payload.extend_from_slice(payload);
        intake.received_bytes += received_batch.len();
        intake.received_batches.push(received_batch);
        intake.counts += counts;
        intake.sealed_layers.extend_from_slice(sealed_layers);
        intake.metric_count = intake.metric_count.max(metric_count);
        intake.deadline = intake.deadline.min(deadline.unwrap_or(intake.deadline));
        let outcome = intake.get_outcome_cell(&runtime);
        state.last_payload_bytes = intake.payload.len();
        if let Some(intake) = state
            .intake
            .take_if(|intake| is_intake_full(intake.payload.len(), intake.received_bytes))
        {
            drop(state);
            runtime.spawn(self.clone().submit_intake(intake));
        } else if !std::mem::replace(&mut state.is_flush_scheduled, true) {
            let flush_at = state.next_flush_at;
            drop(state);
            runtime.spawn(self.clone().flush_intake(flush_at));
        }
        PendingOutcome {
            epoch: self.epoch,
            outcome,
        }
    }

    /// Tells the key feed that `report_count` more reports lack a key.
    pub fn record_misses(&self, report_count: u64) {
        self.miss_count.send_modify(|total| *total += report_count);
    }

    async fn flush_intake(self: Arc<Self>, flush_at: Instant) {
        if flush_at > Instant::now() {
            tokio::time::sleep_until(flush_at).await;
        }
        let intake = {
            let mut state = self.state.lock();
            state.is_flush_scheduled = false;
            state.next_flush_at = Instant::now() + self.flush_interval;
            state.intake.take()
        };
        if let Some(intake) = intake {
            self.submit_intake(intake).await;
        }
    }

    fn submit_intake(self: Arc<Self>, intake: Intake) -> impl Future<Output = ()> {
        // Reserved before the first poll, so that intakes waiting for a busy runtime count too.
        let admission = &self.context.admission;
        let reservations = [
            (admission.memory).reserve_bytes(intake.payload.capacity() + intake.received_bytes),
            (admission.uncommitted_intakes).reserve_bytes(intake.payload.len()),
        ];
        async move {
            let Context {
                cluster, metrics, ..
            } = &*self.context;
            let counts = intake.counts;
            metrics.opened_layers.inc_by(counts.opened_layers);
            metrics.invalid_layers.inc_by(counts.invalid_layers);
            metrics.key_cache_misses.inc_by(counts.misses);
            metrics.unopened_reports.inc_by(counts.unopened_reports);
            metrics.intake_bytes.inc_by(intake.payload.len() as u64);
            if counts.misses > 0 {
                self.record_misses(counts.misses);
            }
            let commit = cluster.submit_intake(Submission {
                epoch: self.epoch,
                generation: self.generation,
                metric_count: intake.metric_count,
                intake: intake.payload.into(),
                reports: intake.received_batches,
                timeout: intake.deadline - Instant::now(),
            });
            let outcome = run_without_wake_delay(commit).await;
            drop(reservations);
            metrics
                .intake_duration_seconds
                .observe(intake.created_at.elapsed().as_secs_f64());
            if outcome == IntakeOutcome::Accepted {
                metrics.acknowledged_reports.inc_by(counts.reports);
                (self.context.disk_accounts).charge_layers(self.epoch, &intake.sealed_layers);
            }
            for (runtime, thread, cell) in intake.outcomes {
                runtime.spawn(async move { cell.set(outcome) });
                if runtime.id() != Handle::current().id() {
                    thread.unpark();
                }
            }
        }
    }
}

impl Intake {
    fn new(payload_bytes: usize, deadline: Option<Instant>) -> Self {
        Self {
            payload: Vec::with_capacity(payload_bytes.next_power_of_two()),
            received_batches: Vec::new(),
            received_bytes: 0,
            counts: OpeningCounts::default(),
            sealed_layers: Vec::new(),
            metric_count: 0,
            created_at: Instant::now(),
            deadline: deadline.unwrap_or_else(|| Instant::now() + REQUEST_TIMEOUT),
            outcomes: Vec::new(),
        }
    }

    fn get_outcome_cell(&mut self, runtime: &Handle) -> Arc<SetOnce<IntakeOutcome>> {
        if let Some((.., cell)) = self
            .outcomes
            .iter()
            .find(|(other, ..)| other.id() == runtime.id())
        {
            return cell.clone();
        }
        let cell = Arc::new(SetOnce::new());
        self.outcomes
            .push((runtime.clone(), std::thread::current(), cell.clone()));
        cell
    }
}
