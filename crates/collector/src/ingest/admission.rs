//! Bounds on the memory and the CPU backlog of requests.
//!
//! A request waits and is refused on its head alone, before its body is buffered, hashed or decrypted.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_cluster_api::{REQUEST_TIMEOUT, Unavailable};
use asterism_http::{BodyLayout, buffer_body, discard_body};
use bytes::Bytes;
use hyper::body::Body;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::ingest::catalog::ReportSource;
use crate::ingest::pause_detector::PauseDetector;
use crate::rejection::Rejection;
use crate::{CollectorConfig, Context};

/// Larger bodies go to the compute queue. Smaller ones take less than one time slice.
const MAX_SMALL_BODY_BYTES: usize = 32 << 10;
/// The part of the deadline for which a batch may wait unread.
const QUEUE_TIMEOUT: Duration = REQUEST_TIMEOUT.checked_div(3).unwrap();
/// Direct batches wait unread while this much awaits its commit, so that admitted ones meet their deadline.
const INTAKE_CREDIT_BYTES_PER_THREAD: usize = 4 << 20;
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Limits a client that ignores `Retry-After` to 20 refusals per second and connection.
pub(super) const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(50);
/// About 2% of a core, because a thread shares its core with storage and often with other processes.
const DISCARDED_BYTES_PER_SECOND_PER_THREAD: usize = 16 << 20;

thread_local! {
    /// Held by the first of the batches whose bodies are still unread.
    static QUEUE_LOCK: Arc<Mutex<()>> = Arc::default();
    /// Held by the batch that is being opened.
    static COMPUTE_LOCK: Arc<Mutex<()>> = Arc::default();
}

pub(crate) struct Admission {
    pub memory: ByteCounter,
    memory_limit_bytes: usize,
    pub uncommitted_intakes: ByteCounter,
    intake_credit_bytes: usize,
    pub pause_detector: Arc<PauseDetector>,
    discarded_bytes_per_second: usize,
    /// When the bodies refused so far would have been discarded at that rate.
    discard_deadline: parking_lot::Mutex<Instant>,
}

impl Admission {
    pub fn new(config: &CollectorConfig) -> Self {
        let thread_count = config.get_thread_count();
        Self {
            memory: ByteCounter::default(),
            memory_limit_bytes: config.request_memory_mib << 20,
            uncommitted_intakes: ByteCounter::default(),
            intake_credit_bytes: thread_count * INTAKE_CREDIT_BYTES_PER_THREAD,
            pause_detector: Arc::default(),
            discarded_bytes_per_second: thread_count * DISCARDED_BYTES_PER_SECOND_PER_THREAD,
            discard_deadline: Instant::now().into(),
        }
    }

    /// Returns when to refuse a body of `size_bytes` whose head arrived at `start`. A connection sends
    /// nothing until it has its response, so the delays bound the CPU that refused bodies take.
    pub fn schedule_refusal(&self, size_bytes: usize, start: Instant) -> Instant {
        if self.pause_detector.was_paused() {
            return start;
        }
        let duration =
            Duration::from_secs_f64(size_bytes as f64 / self.discarded_bytes_per_second as f64);
        let now = Instant::now();
        let mut deadline = self.discard_deadline.lock();
        *deadline = (now.max(*deadline) + duration).min(now + REQUEST_TIMEOUT);
        (*deadline).clamp(start + MIN_REFUSAL_DELAY, start + REQUEST_TIMEOUT)
    }

    /// Waits, in the order of arrival, until the collector has credit and this thread has opened the
    /// batches that it has read. No lock is held during an upload, so a slow sender delays nobody.
    async fn wait_for_capacity(&self, start: Instant) -> Result<(), Rejection> {
        let has_credit = || self.uncommitted_intakes.get_bytes() < self.intake_credit_bytes;
        let wait = async {
            let _guard = QUEUE_LOCK.with(Arc::clone).lock_owned().await;
            COMPUTE_LOCK.with(Arc::clone).lock_owned().await;
            while !has_credit() {
                sleep(CREDIT_POLL_INTERVAL).await;
            }
        };
        (timeout_at(start + QUEUE_TIMEOUT, wait).await).map_err(|_| match has_credit() {
            true => Rejection::ComputeQueueFull,
            false => Unavailable::Overloaded.into(),
        })
    }

    /// Checks that a body buffer may grow from `old_bytes` to `new_bytes`.
    fn check_memory(&self, old_bytes: usize, new_bytes: usize) -> Result<(), Rejection> {
        // Large batches leave a quarter of the memory to single reports. Slow uploads leave an
        // eighth to reports that arrive in one piece, which need no buffer.
        let limit_bytes = match new_bytes {
            0 => self.memory_limit_bytes,
            1..=MAX_SMALL_BODY_BYTES => self.memory_limit_bytes / 8 * 7,
            _ => self.memory_limit_bytes / 4 * 3,
        };
        if self.memory.get_bytes() + new_bytes > limit_bytes + old_bytes {
            return Err(Rejection::MemoryExhausted);
        }
        Ok(())
    }
}

/// A body whose memory is counted until it is dropped.
pub(crate) struct AdmittedBody {
    pub bytes: Bytes,
    /// When the request must be answered.
    pub deadline: Instant,
    /// True if its thread is saturated, so that throughput matters more than latency.
    pub is_backlogged: bool,
    _reservation: Reservation,
    compute_permit: Option<OwnedMutexGuard<()>>,
}

impl AdmittedBody {
    /// Waits until no earlier batch of this thread is being opened. Otherwise a single report would
    /// wait for one time slice of each of them. The body keeps the permit from its envelopes to its
    /// layers, so it stays in the core's cache.
    pub async fn acquire_compute_permit(&mut self) {
        if self.compute_permit.is_none() && self.bytes.len() > MAX_SMALL_BODY_BYTES {
            self.compute_permit = Some(COMPUTE_LOCK.with(Arc::clone).lock_owned().await);
        }
    }

    pub fn release_compute_permit(&mut self) {
        self.compute_permit = None;
    }

    /// Keeps the reservation for `bytes`, which are derived from the body and no larger.
    pub fn replace_bytes(self, bytes: Bytes) -> Self {
        assert!(bytes.len() <= self.bytes.len());
        Self { bytes, ..self }
    }
}

impl Context {
    /// Reads `body`, unless `precondition` is an error or the node or the cluster cannot take it now.
    pub async fn admit_body(
        &self,
        body: impl Body<Data = Bytes>,
        max_bytes: usize,
        source: ReportSource,
        precondition: Result<(), Rejection>,
    ) -> Result<AdmittedBody, Rejection> {
        let mut body = pin!(body);
        let expected_bytes = body
            .size_hint()
            .upper()
            .unwrap_or(u64::MAX)
            .min(max_bytes as u64) as usize;
        let start = Instant::now();
        let result = async {
            precondition?;
            // A relay's batch is confirmed already, so it precedes direct reports and waits for credit.
            if source == ReportSource::Envelope {
                self.check_request_memory(expected_bytes)?;
            } else {
                self.check_admission(expected_bytes)?;
                if expected_bytes > MAX_SMALL_BODY_BYTES {
                    Box::pin(self.admission.wait_for_capacity(start)).await?;
                    self.check_admission(expected_bytes)?;
                }
            }
            let is_backlogged = start.elapsed() >= QUEUE_TIMEOUT / 2;
            let bytes = self.read_body(body.as_mut(), max_bytes, source).await?;
            let timeout = source.get_timeout();
            Ok(AdmittedBody {
                _reservation: self.admission.memory.reserve_bytes(bytes.len()),
                // A slow upload must leave time for its commit.
                deadline: (start + timeout).max(Instant::now() + timeout / 2),
                is_backlogged,
                compute_permit: None,
                bytes,
            })
        }
        .await;
        if !matches!(result, Ok(_) | Err(Rejection::Body(_))) {
            // Discarding the body costs less than the client's next connection and handshake.
            discard_body(body, max_bytes).await?;
            let refusal_time = self.admission.schedule_refusal(expected_bytes, start);
            Box::pin(sleep_until(refusal_time)).await;
        }
        result
    }

    /// Checks that the node and the cluster can take `expected_bytes` of direct reports now.
    pub fn check_admission(&self, expected_bytes: usize) -> Result<(), Rejection> {
        match self.cluster.get_backpressure() {
            _ if self.admission.pause_detector.was_paused() => Err(Rejection::Paused),
            Some(cause) => Err(cause.into()),
            None => self.check_request_memory(expected_bytes),
        }
    }

    fn check_request_memory(&self, expected_bytes: usize) -> Result<(), Rejection> {
        match expected_bytes {
            ..=MAX_SMALL_BODY_BYTES => self.admission.check_memory(0, 0),
            _ => self.admission.check_memory(0, expected_bytes),
        }
    }

    async fn read_body(
        &self,
        body: impl Body<Data = Bytes>,
        max_bytes: usize,
        source: ReportSource,
    ) -> Result<Bytes, Rejection> {
        let layout = match source {
            ReportSource::Direct => BodyLayout::Blocks,
            ReportSource::Envelope => BodyLayout::Contiguous,
        };
        let mut reservation = self.admission.memory.reserve_bytes(0);
        let reserve_memory = |body_bytes, memory_bytes| {
            (self.admission).check_memory(reservation.size_bytes, body_bytes)?;
            reservation.grow_to(memory_bytes);
            Ok(())
        };
        buffer_body(body, max_bytes, layout, reserve_memory).await
    }
}

/// The sum of all live [`Reservation`]s.
#[derive(Default)]
pub(crate) struct ByteCounter(Arc<AtomicUsize>);

impl ByteCounter {
    pub fn reserve_bytes(&self, size_bytes: usize) -> Reservation {
        let mut reservation = Reservation {
            total_bytes: self.0.clone(),
            size_bytes: 0,
        };
        reservation.grow_to(size_bytes);
        reservation
    }

    fn get_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Reservation {
    total_bytes: Arc<AtomicUsize>,
    size_bytes: usize,
}

impl Reservation {
    fn grow_to(&mut self, size_bytes: usize) {
        if size_bytes > self.size_bytes {
            self.total_bytes
                .fetch_add(size_bytes - self.size_bytes, Relaxed);
            self.size_bytes = size_bytes;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_leave_memory_to_reports_that_need_none() {
        let admission = Admission::new(&CollectorConfig::default());
        for (used_eighths, expected) in [
            (5, [true, true, true]),
            (6, [true, true, false]),
            (7, [true, false, false]),
            (8, [false, false, false]),
        ] {
            let used_bytes = admission.memory_limit_bytes / 8 * used_eighths + 1;
            let _reservation = admission.memory.reserve_bytes(used_bytes);
            let is_admitted = [0, MAX_SMALL_BODY_BYTES, MAX_SMALL_BODY_BYTES + 1]
                .map(|buffer_bytes| admission.check_memory(0, buffer_bytes).is_ok());
            assert_eq!(is_admitted, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batch_waits_for_its_thread_and_for_credit_until_the_timeout() {
        let admission = Admission::new(&CollectorConfig::default());
        let guard = COMPUTE_LOCK.with(Arc::clone).lock_owned().await;
        let result = admission.wait_for_capacity(Instant::now()).await;
        assert_eq!(result, Err(Rejection::ComputeQueueFull));
        drop(guard);
        let intake = (admission.uncommitted_intakes).reserve_bytes(admission.intake_credit_bytes);
        let result = admission.wait_for_capacity(Instant::now()).await;
        assert_eq!(result, Err(Unavailable::Overloaded.into()));
        tokio::spawn(async move { drop(intake) });
        assert_eq!(admission.wait_for_capacity(Instant::now()).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_delay_grows_with_the_refused_bytes_up_to_the_deadline() {
        let admission = Admission::new(&CollectorConfig::default());
        let bytes_per_second = admission.discarded_bytes_per_second;
        let start = Instant::now();
        let get_delay = |size_bytes| admission.schedule_refusal(size_bytes, start) - start;
        assert_eq!(get_delay(315), MIN_REFUSAL_DELAY);
        assert_eq!(get_delay(bytes_per_second).as_secs(), 1);
        assert_eq!(get_delay(6 * bytes_per_second), REQUEST_TIMEOUT);
    }
}
