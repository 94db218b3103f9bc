//! The threads that evaluate the requests of all connections, merged into full SIMD lanes.

use std::sync::Arc;
use std::time::Instant;

use asterism_oprf::{ELEMENT_SIZE_BYTES, OprfError, ServerKey, count_elements};
use asterism_protocol::Epoch;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::erase_stack;
use crate::queue::Queue;
use crate::replica::KeyError;
use crate::server::SharedReplica;

/// Dropping it stops the threads.
pub(crate) struct Evaluator(Arc<Shared>);

pub(crate) struct Evaluation {
    pub epoch: Epoch,
    pub elements: Bytes,
    /// Without a proof, the answer to an invalid element is the identity, not an error.
    pub has_proof: bool,
    /// A relay has already merged the elements of many clients, so they wait for no others.
    pub is_merged: bool,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum EvaluationError {
    #[error("the replica is overloaded")]
    Overloaded,
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Request(#[from] OprfError),
}

type JobResult = Result<Bytes, EvaluationError>;
type Job = (Evaluation, oneshot::Sender<JobResult>);

struct Shared {
    /// `None` once the threads must stop.
    queue: Mutex<Option<Queue<Job>>>,
    queue_changed: Condvar,
}

impl Evaluator {
    pub fn start(replica: &Arc<SharedReplica>) -> Self {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let shared = Arc::new(Shared {
            queue: Mutex::new(Some(Queue::new(thread_count, Instant::now()))),
            queue_changed: Condvar::new(),
        });
        for index in 0..thread_count {
            let (shared, replica) = (shared.clone(), replica.clone());
            let builder = std::thread::Builder::new().name(format!("evaluator-{index}"));
            (builder.spawn(move || shared.run_thread(&replica)))
                .expect("a starting process can create one thread per core");
        }
        Self(shared)
    }

    /// Refuses a growing share as the queue fills, so that few requests are refused after their
    /// handshake. It never refuses all, because established connections could keep the queue full.
    pub fn should_refuse_connection(&self) -> bool {
        let occupancy = self
            .0
            .queue
            .lock()
            .as_ref()
            .map_or(0.0, Queue::get_occupancy);
        rand::random_bool((2.0 * occupancy - 1.0).clamp(0.0, 0.9))
    }

    pub async fn evaluate_request(&self, request: Evaluation) -> Result<Bytes, EvaluationError> {
        let mut parts = Vec::new();
        for receiver in self.0.push_jobs(request)? {
            parts.push((receiver.await).expect("the threads answer every awaited job")?);
        }
        Ok(parts.concat().into())
    }
}

impl Drop for Evaluator {
    fn drop(&mut self) {
        *self.0.queue.lock() = None;
        self.0.queue_changed.notify_all();
    }
}

impl Shared {
    /// Returns a receiver for each consecutive part of `request`.
    fn push_jobs(
        &self,
        request: Evaluation,
    ) -> Result<Vec<oneshot::Receiver<JobResult>>, EvaluationError> {
        let (element_count, now) = (count_elements(&request.elements)?, Instant::now());
        let mut guard = self.queue.lock();
        let queue = guard.as_mut().filter(|queue| queue.get_occupancy() <= 1.0);
        let queue = queue.ok_or(EvaluationError::Overloaded)?;
        let previous_delay = queue.get_batch_delay(now);
        let part_size = match request.is_merged {
            true => element_count
                .div_ceil(queue.count_parts(element_count))
                .next_multiple_of(8),
            false => element_count,
        };
        let parts = request.elements.chunks(part_size * ELEMENT_SIZE_BYTES);
        let receivers = Vec::from_iter(parts.map(|part| {
            let (sender, receiver) = oneshot::channel();
            let elements = request.elements.slice_ref(part);
            let job = (
                Evaluation {
                    elements,
                    ..request
                },
                sender,
            );
            queue.push_request(job, part.len() / ELEMENT_SIZE_BYTES, request.is_merged);
            receiver
        }));
        if queue.get_batch_delay(now) != previous_delay {
            self.queue_changed.notify_one();
        }
        Ok(receivers)
    }

    fn run_thread(&self, replica: &SharedReplica) -> Option<()> {
        loop {
            let mut jobs = self.wait_for_batch()?;
            jobs.retain(|(_, sender)| !sender.is_closed());
            let size_bytes: usize = jobs.iter().map(|(request, _)| request.elements.len()).sum();
            let start_time = Instant::now();
            while let Some(epoch) = jobs.first().map(|(request, _)| request.epoch) {
                let jobs = jobs.extract_if(.., |(request, _)| request.epoch == epoch);
                // Queued requests hold no key, so they do not delay its destruction.
                let key = replica.get_key(epoch);
                match key {
                    Ok(key) => answer_jobs(&key, jobs),
                    Err(error) => jobs.for_each(|(_, sender)| _ = sender.send(Err(error.into()))),
                }
            }
            erase_stack();
            let element_count = size_bytes / ELEMENT_SIZE_BYTES;
            (self.queue.lock().as_mut()?).finish_batch(element_count, start_time.elapsed());
        }
    }

    fn wait_for_batch(&self) -> Option<Vec<Job>> {
        let mut guard = self.queue.lock();
        loop {
            let (queue, now) = (guard.as_mut()?, Instant::now());
            match queue.get_batch_delay(now) {
                None => self.queue_changed.wait(&mut guard),
                Some(delay) if !delay.is_zero() => {
                    _ = self.queue_changed.wait_for(&mut guard, delay)
                }
                Some(_) => {
                    let jobs = queue.pop_batch(now);
                    if queue.get_batch_delay(now).is_some() {
                        self.queue_changed.notify_one();
                    }
                    return Some(jobs);
                }
            }
        }
    }
}

#[inline(never)]
fn answer_jobs(key: &ServerKey, jobs: impl Iterator<Item = Job>) {
    let (backend, rng) = (asterism_lanes::get_backend(), &mut rand::rng());
    let (mut elements, mut senders) = (Vec::new(), Vec::new());
    for (request, sender) in jobs {
        if request.has_proof {
            let result = key.evaluate_batch_with(&backend, &request.elements, rng);
            let _ = sender.send(result.map(Bytes::from).map_err(Into::into));
        } else {
            elements.extend_from_slice(request.elements.as_chunks().0);
            senders.push((sender, request.elements.len()));
        }
    }
    let products = key.multiply_elements_with(&backend, &elements);
    let mut products = Bytes::from(products.into_flattened());
    for (sender, size_bytes) in senders {
        let _ = sender.send(Ok(products.split_to(size_bytes)));
    }
}

#[cfg(test)]
mod tests {
    use asterism_http::{ListenerConfig, Problem};
    use asterism_storage::MemoryDisk;
    use futures::FutureExt;
    use futures::executor::block_on;

    use super::*;
    use crate::replica::{Replica, StoredState};
    use crate::{Clock, RandomnessConfig, SystemClock};

    #[test]
    fn divided_request_has_the_response_of_the_whole() {
        let (listener, time) = (ListenerConfig::new(""), SystemClock.read_time());
        let config = RandomnessConfig::new(listener.clone(), listener, Default::default());
        let disk = Arc::new(MemoryDisk::new(0));
        StoredState::generate(config.epochs, time.wall_ms)
            .save(&*disk)
            .unwrap();
        let replica = Replica::open(&config, config.epochs.into(), disk, time).unwrap();
        let epoch = replica.get_keys_document().unwrap().current_epoch;
        let key = replica.get_key(epoch).unwrap();
        let mut queue = Queue::new(3, Instant::now());
        queue.pop_batch(Instant::now());
        queue.finish_batch(1000, std::time::Duration::from_millis(250));
        let evaluator = Evaluator(Arc::new(Shared {
            queue: Mutex::new(Some(queue)),
            queue_changed: Condvar::new(),
        }));
        let inputs = (0..500).map(|index| index.to_string());
        let batch = asterism_oprf::BlindedBatch::new(inputs, &mut rand::rng()).unwrap();
        let mut response = Box::pin(evaluator.evaluate_request(Evaluation {
            epoch,
            elements: Bytes::copy_from_slice(batch.request()),
            has_proof: false,
            is_merged: true,
        }));
        assert!((&mut response).now_or_never().is_none());
        let parts = [(); 3]
            .map(|()| (evaluator.0.queue.lock().as_mut().unwrap()).pop_batch(Instant::now()));
        for jobs in parts.into_iter().rev() {
            assert_eq!(jobs.len(), 1);
            answer_jobs(&key, jobs.into_iter());
        }
        let expected = key.multiply_elements(batch.request().as_chunks().0);
        assert_eq!(block_on(response).unwrap(), expected.into_flattened());
    }

    #[test]
    fn full_queue_refuses_at_once_answers_what_it_admitted_and_recovers() {
        let listener = ListenerConfig::new("");
        let mut config = RandomnessConfig::new(listener.clone(), listener, Default::default());
        config.peer_urls.push(String::new());
        let replica = Replica::open(
            &config,
            config.epochs.into(),
            Arc::new(MemoryDisk::new(0)),
            SystemClock.read_time(),
        );
        let replica = SharedReplica::new([replica.unwrap()], Arc::new(SystemClock));
        let evaluator = Evaluator::start(&replica);
        let start_request = || {
            Box::pin(evaluator.evaluate_request(Evaluation {
                epoch: Epoch::new(0),
                elements: Bytes::from_static(&[0; 1024 * 32]),
                has_proof: false,
                is_merged: false,
            }))
        };
        // Each thread takes one request and then waits for this lock.
        let guard = replica.lock();
        let mut admitted = Vec::new();
        let refusal = (0..100_000).find_map(|_| admitted.push_mut(start_request()).now_or_never());
        let response = Problem::from(refusal.unwrap().unwrap_err()).to_response();
        assert_eq!(response.status(), 503);
        assert_eq!(response.headers()["retry-after"], "1");
        admitted.pop();
        let count_refusals = || {
            (0..1000)
                .filter(|_| evaluator.should_refuse_connection())
                .count()
        };
        assert!((500..1000).contains(&count_refusals()));

        drop(guard);
        for request in admitted.into_iter().chain([start_request()]) {
            assert!(matches!(
                block_on(request),
                Err(EvaluationError::Key(KeyError::MissingState))
            ));
        }
        assert_eq!(count_refusals(), 0);
    }
}
