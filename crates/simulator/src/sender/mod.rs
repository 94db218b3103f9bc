//! Sends request bodies to the collectors, and retries the same bytes until they are acknowledged.
//!
//! With a rate, report `n` is due `n / rate` seconds after the start, whatever happened to earlier
//! reports, and its latency is measured from then. A stall therefore counts against every report
//! that it delays (no coordinated omission).

mod connection;
mod outcome;
mod pool;
mod statistics;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind, StatusError};
use tokio::sync::{Barrier, Semaphore};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::generator::{Chunk, Request};
use crate::pipeline_size::PipelineSize;
use crate::reveal_lag::ThresholdTracker;
use crate::{Progress, SimulationOptions};
pub use connection::{Connection, Endpoint, Response};
use outcome::apply_response;
use pool::ConnectionPool;
pub(crate) use statistics::Statistics;

const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// The state that all sender threads share.
pub(crate) struct Sender {
    options: SimulationOptions,
    urls: Vec<String>,
    endpoints: Vec<Endpoint>,
    pipeline: PipelineSize,
    start_barrier: Barrier,
    start_time: OnceLock<Instant>,
    scheduled_count: AtomicU64,
    progress: Arc<Progress>,
    tracker: ThresholdTracker,
    shutdown: CancellationToken,
}

impl Sender {
    pub fn new(
        cluster: &ClusterFile,
        options: &SimulationOptions,
        pipeline: PipelineSize,
        progress: Arc<Progress>,
        tracker: ThresholdTracker,
        shutdown: CancellationToken,
    ) -> Result<Self> {
        let path = if options.batch_size == 1 {
            "/v1/reports"
        } else {
            "/v1/reports/batch"
        };
        let urls = cluster.collector_urls.clone();
        let endpoints = urls
            .iter()
            .map(|url| Endpoint::new(cluster, ListenerKind::Collector, &format!("{url}{path}")));
        let endpoints = endpoints.collect::<Result<_>>()?;
        Ok(Self {
            options: options.clone(),
            urls,
            endpoints,
            pipeline,
            start_barrier: Barrier::new(pipeline.sender_count),
            start_time: OnceLock::new(),
            scheduled_count: AtomicU64::new(0),
            progress,
            tracker,
            shutdown,
        })
    }

    /// Returns the start of the schedule, which is the time of the first call.
    pub fn get_start_time(&self) -> Instant {
        *self.start_time.get_or_init(Instant::now)
    }

    /// Sends chunks on the calling thread until `queue` is closed and every report is settled.
    pub fn send_chunks(self: Arc<Self>, queue: &flume::Receiver<Chunk>) -> Result<Statistics> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let thread = Rc::new(SenderThread {
            pool: ConnectionPool::new(
                self.urls.len(),
                self.pipeline.connection_count,
                !self.options.no_keep_alive,
            ),
            statistics: RefCell::new(Statistics::new(self.urls.len())),
            stall_start_time: Cell::new(None),
            error: Cell::new(None),
            shared: self,
        });
        let dispatch = thread
            .shared
            .shutdown
            .run_until_cancelled(thread.dispatch_requests(queue));
        LocalSet::new().block_on(&runtime, dispatch);
        thread
            .error
            .take()
            .map_or_else(|| Ok(thread.statistics.take()), Err)
    }
}

struct SenderThread {
    shared: Arc<Sender>,
    pool: ConnectionPool,
    statistics: RefCell<Statistics>,
    /// The time of the first failed attempt since the last acknowledgement.
    stall_start_time: Cell<Option<Instant>>,
    error: Cell<Option<anyhow::Error>>,
}

impl SenderThread {
    async fn dispatch_requests(self: &Rc<Self>, queue: &flume::Receiver<Chunk>) {
        let Sender {
            pipeline,
            endpoints,
            start_barrier,
            ..
        } = &*self.shared;
        self.pool
            .open_connections(endpoints, pipeline.initial_connection_count)
            .await;
        start_barrier.wait().await;
        self.shared.get_start_time();
        // A request keeps its permit during a backoff, which bounds memory in an outage.
        let permit_count = pipeline.connection_count * endpoints.len();
        let permits = Arc::new(Semaphore::new(permit_count));
        while let Ok(chunk) = queue.recv_async().await {
            for request in chunk.requests {
                let due_time = self.wait_until_due(&request, chunk.sealed_time).await;
                let permit = permits.clone().acquire_owned().await;
                let thread = self.clone();
                spawn_local(async move {
                    if let Err(error) = thread.deliver_request(request, due_time).await {
                        thread.error.set(Some(error));
                        thread.shared.shutdown.cancel();
                    }
                    drop(permit);
                });
            }
        }
        drop(permits.acquire_many(permit_count as u32).await);
    }

    /// Returns the request's time in the open-loop schedule, or `None` in a closed loop.
    async fn wait_until_due(&self, request: &Request, sealed_time: Instant) -> Option<Instant> {
        let rate = self.shared.options.rate?;
        let earlier_count = self
            .shared
            .scheduled_count
            .fetch_add(request.report_count, Ordering::Relaxed);
        let due_time =
            self.shared.get_start_time() + Duration::from_secs_f64(earlier_count as f64 / rate);
        if sealed_time > due_time {
            self.statistics.borrow_mut().sealed_late_count += request.report_count;
        } else if due_time > Instant::now() {
            sleep_until(due_time).await;
        }
        Some(due_time)
    }

    async fn deliver_request(&self, mut request: Request, due_time: Option<Instant>) -> Result<()> {
        let mut index = self.pool.reserve_collector(None).await;
        let send_time = Instant::now();
        let due_time = due_time.unwrap_or(send_time);
        self.statistics
            .borrow_mut()
            .send_delay
            .record(send_time - due_time, 1);
        let (mut attempt_time, mut backoff) = (due_time, MIN_BACKOFF);
        loop {
            let result = self
                .pool
                .send_attempt(index, &self.shared.endpoints[index], &request.body)
                .await;
            if let Ok(response) = &result {
                self.record_response(index, &mut request, response, due_time, attempt_time)?;
                if request.report_count == 0 {
                    self.shared
                        .tracker
                        .record_shares(request.epoch, &request.sampled_prefixes);
                    return Ok(());
                }
            }
            self.record_retry(index, request.report_count, result)?;
            sleep(backoff.mul_f64(rand::random_range(0.5..1.5))).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
            index = self.pool.reserve_collector(Some(index)).await;
            attempt_time = Instant::now();
        }
    }

    fn record_response(
        &self,
        index: usize,
        request: &mut Request,
        response: &Response,
        due_time: Instant,
        attempt_time: Instant,
    ) -> Result<()> {
        let now = Instant::now();
        let outcome = apply_response(request, response, self.shared.options.batch_size > 1)
            .with_context(|| format!("{} rejected a valid request", self.shared.urls[index]))?;
        let mut statistics = self.statistics.borrow_mut();
        if outcome.dropped_count > 0 {
            statistics.dropped_count += outcome.dropped_count;
            request.sampled_prefixes.clear();
        }
        let count = outcome.acknowledged_count;
        if count > 0 {
            self.stall_start_time.set(None);
            self.shared.progress.add_acknowledged(count);
            statistics.collectors[index].acknowledged_count += count;
            statistics.collectors[index]
                .latency
                .record(now - attempt_time, count);
            statistics.latency.record(now - due_time, count);
            let elapsed = now - self.shared.get_start_time();
            let window = statistics.latency_by_10_s.entry(elapsed.as_secs() / 10);
            window.or_default().record(now - due_time, count);
            let second = statistics.get_second_mut(elapsed);
            second.acknowledged_count += count;
            second.max_latency_ms = second
                .max_latency_ms
                .max((now - due_time).as_millis() as u64);
        }
        Ok(())
    }

    /// Returns an error once attempts have failed for the stall timeout.
    fn record_retry(
        &self,
        index: usize,
        report_count: u64,
        result: Result<Response>,
    ) -> Result<()> {
        let now = Instant::now();
        let mut statistics = self.statistics.borrow_mut();
        statistics
            .get_second_mut(now - self.shared.get_start_time())
            .retried_count += report_count;
        let collector = &mut statistics.collectors[index];
        let cause = match result {
            Ok(response) => {
                collector.refused_count += report_count;
                match response.status {
                    200 => "retryable statuses in a batch response".to_owned(),
                    status => StatusError::new(status, &response.body).to_string(),
                }
            }
            Err(error) => {
                collector.unanswered_count += report_count;
                format!("{error:#}")
            }
        };
        let stall_start_time = self.stall_start_time.get().unwrap_or(now);
        self.stall_start_time.set(Some(stall_start_time));
        let stall_timeout = self.shared.options.stall_timeout();
        ensure!(
            now - stall_start_time < stall_timeout,
            "no collector has acknowledged a report for {stall_timeout:?}; last attempt, on {}: {cause}",
            self.shared.urls[index]
        );
        collector.last_error = Some(cause);
        Ok(())
    }
}
