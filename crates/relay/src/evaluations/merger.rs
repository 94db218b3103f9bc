//! Joins the requests of many clients into one, and cuts the response at the same offsets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_http::Problem;
use asterism_oprf::{ELEMENT_SIZE_BYTES, MAX_BATCH_SIZE};
use asterism_protocol::Epoch;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::replicas::Replicas;
use crate::routes::build_unavailable;

/// This many clients share the cost of a request (`journal/client-path.md`).
const FULL_JOB_COUNT: usize = 24;
/// Leaves room for the job that crosses it.
const FULL_REQUEST_BYTES: usize = MAX_REQUEST_BYTES * 3 / 4;
/// A request that is not full is sent this long after the previous one of its epoch, so at once by an
/// idle relay.
const MAX_MERGE_INTERVAL: Duration = Duration::from_millis(40);
/// Clients turn to the replicas themselves after 1 s.
const EVALUATION_TIMEOUT: Duration = Duration::from_millis(900);
const MAX_REQUEST_BYTES: usize = MAX_BATCH_SIZE * ELEMENT_SIZE_BYTES;
/// Limit on the elements that wait for an answer, and so on the connections to the replicas.
const MAX_PENDING_BYTES: usize = 128 * MAX_REQUEST_BYTES;

pub(super) struct Merger {
    /// `capacity_bytes` bounds it.
    queue: mpsc::UnboundedSender<Job>,
    capacity_bytes: Arc<Semaphore>,
}

/// A request has one epoch, so the jobs of each schedule fill their own requests.
#[derive(Default)]
struct EpochQueue {
    jobs: Vec<Job>,
    /// `None` before the first request.
    deadline: Option<Instant>,
}

/// The request of one client.
struct Job {
    epoch: Epoch,
    elements: Bytes,
    deadline: Instant,
    result_sender: oneshot::Sender<Result<Bytes, Problem>>,
    _capacity: OwnedSemaphorePermit,
}

impl Merger {
    /// Its task ends when the merger is dropped.
    pub fn start(replicas: Arc<Replicas>) -> Self {
        let (queue, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut queues = BTreeMap::<Epoch, EpochQueue>::new();
            let mut jobs = Vec::<Job>::new();
            loop {
                let waiting_queues = queues.values().filter(|queue| !queue.jobs.is_empty());
                let deadline = waiting_queues.filter_map(|queue| queue.deadline).min();
                let arrival = receiver.recv_many(&mut jobs, usize::MAX);
                let job_count = match deadline {
                    Some(deadline) => timeout_at(deadline, arrival).await.ok(),
                    None => Some(arrival.await),
                };
                if job_count == Some(0) {
                    return;
                }
                for job in jobs.drain(..) {
                    queues.entry(job.epoch).or_default().jobs.push(job);
                }
                let now = Instant::now();
                for queue in queues.values_mut() {
                    while let Some(batch) = queue.take_batch(now) {
                        tokio::spawn(evaluate_batch(replicas.clone(), batch));
                    }
                }
                queues.retain(|_, queue| queue.deadline > Some(now));
            }
        });
        Self {
            queue,
            capacity_bytes: Semaphore::new(MAX_PENDING_BYTES).into(),
        }
    }

    /// `elements` has a valid length.
    pub async fn submit_elements(&self, epoch: Epoch, elements: Bytes) -> Result<Bytes, Problem> {
        let capacity = (self.capacity_bytes.clone()).try_acquire_many_owned(elements.len() as u32);
        let (result_sender, result) = oneshot::channel();
        _ = self.queue.send(Job {
            epoch,
            elements,
            deadline: Instant::now() + EVALUATION_TIMEOUT,
            result_sender,
            _capacity: capacity.map_err(|_| build_unavailable("too many evaluations wait"))?,
        });
        (result.await).map_err(|_| build_unavailable("the relay is stopping"))?
    }
}

impl EpochQueue {
    /// Removes the first job and the others that fit in the same request, if that is full or due.
    fn take_batch(&mut self, now: Instant) -> Option<Vec<Job>> {
        let size_bytes: usize = self.jobs.iter().map(|job| job.elements.len()).sum();
        let is_full = self.jobs.len() >= FULL_JOB_COUNT || size_bytes >= FULL_REQUEST_BYTES;
        if self.jobs.is_empty() || !is_full && self.deadline > Some(now) {
            return None;
        }
        self.deadline = Some(now + MAX_MERGE_INTERVAL);
        let mut free_bytes = MAX_REQUEST_BYTES;
        let batch = self.jobs.extract_if(.., |job| {
            let is_included = job.elements.len() <= free_bytes;
            free_bytes -= if is_included { job.elements.len() } else { 0 };
            is_included
        });
        Some(batch.collect())
    }
}

async fn evaluate_batch(replicas: Arc<Replicas>, jobs: Vec<Job>) {
    let elements = Vec::from_iter(jobs.iter().map(|job| &job.elements[..])).concat();
    let request = replicas.evaluate_elements(jobs[0].epoch, elements.into(), jobs[0].deadline);
    let mut result = request.await;
    for job in jobs {
        _ = job.result_sender.send(match &mut result {
            Ok(response) => Ok(response.split_to(job.elements.len())),
            Err(problem) => Err(problem.clone()),
        });
    }
}
