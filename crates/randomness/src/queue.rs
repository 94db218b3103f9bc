//! Decides which requests are admitted, and which are evaluated together.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use asterism_oprf::MAX_BATCH_SIZE;

/// A batch's fixed cost is that of about 20 elements, so this many need not wait for more.
const FULL_BATCH_SIZE: usize = 384;
/// A smaller batch starts no sooner than this after the previous batch.
const MERGE_INTERVAL: Duration = Duration::from_millis(8);
/// A request that would wait longer is refused on arrival, well before its client's timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Requests that fail cost nearly nothing, and must not make the queue unbounded.
const MIN_ELEMENT_COST: Duration = Duration::from_micros(3);
/// The estimate of the cost follows about this many of the latest elements.
const COST_WINDOW_SIZE: u32 = 8 * MAX_BATCH_SIZE as u32;

/// Requests in order of arrival, each with its number of elements.
pub(crate) struct Queue<T> {
    requests: VecDeque<(T, usize)>,
    element_count: usize,
    thread_count: usize,
    merge_deadline: Instant,
    /// In wall time, so that it includes the time in which other threads have the core.
    element_cost: Duration,
}

impl<T> Queue<T> {
    pub fn new(thread_count: usize, now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            element_count: 0,
            thread_count,
            merge_deadline: now,
            element_cost: MIN_ELEMENT_COST,
        }
    }

    /// Returns the used fraction of the capacity, which is at least one batch per thread. A new
    /// request must be refused above 1.
    pub fn get_occupancy(&self) -> f64 {
        let capacity = MAX_QUEUE_DELAY.div_duration_f64(self.element_cost.max(MIN_ELEMENT_COST));
        (self.element_count / self.thread_count) as f64 / capacity.max(MAX_BATCH_SIZE as f64)
    }

    pub fn push_request(&mut self, request: T, element_count: usize) {
        self.requests.push_back((request, element_count));
        self.element_count += element_count;
    }

    pub fn end_merge_interval(&mut self, now: Instant) {
        self.merge_deadline = now;
    }

    /// Returns the time until the next batch is due, or `None` if the queue is empty.
    pub fn get_batch_delay(&self, now: Instant) -> Option<Duration> {
        match self.element_count {
            0 => None,
            1..FULL_BATCH_SIZE => Some(self.merge_deadline.saturating_duration_since(now)),
            _ => Some(Duration::ZERO),
        }
    }

    /// Removes the oldest requests, with at most [`MAX_BATCH_SIZE`] elements in all.
    pub fn pop_batch(&mut self, now: Instant) -> Vec<T> {
        let (mut batch, mut batch_size) = (Vec::new(), 0);
        while let Some((request, element_count)) =
            (self.requests).pop_front_if(|(_, count)| batch_size + *count <= MAX_BATCH_SIZE)
        {
            batch.push(request);
            batch_size += element_count;
        }
        self.element_count -= batch_size;
        self.merge_deadline = now + MERGE_INTERVAL;
        batch
    }

    pub fn record_cost(&mut self, element_count: usize, duration: Duration) {
        let previous_count = COST_WINDOW_SIZE - element_count as u32;
        // A paused process says nothing about the cost.
        let total_cost = self.element_cost * previous_count + duration.min(MAX_QUEUE_DELAY);
        self.element_cost = total_cost / COST_WINDOW_SIZE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_wait_only_for_a_batch_that_is_not_full() {
        let now = Instant::now();
        let mut queue = Queue::new(1, now);
        assert_eq!(queue.get_batch_delay(now), None);
        queue.push_request('a', 1);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
        assert_eq!(queue.pop_batch(now), ['a']);

        queue.push_request('b', FULL_BATCH_SIZE - 1);
        assert_eq!(queue.get_batch_delay(now), Some(MERGE_INTERVAL));
        queue.push_request('c', 1);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
        queue.push_request('d', MAX_BATCH_SIZE - FULL_BATCH_SIZE);
        queue.push_request('e', 1);
        assert_eq!(queue.pop_batch(now), ['b', 'c', 'd']);
        assert_eq!(queue.get_batch_delay(now), Some(MERGE_INTERVAL));
        queue.end_merge_interval(now);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
    }

    #[test]
    fn queue_admits_the_work_of_its_maximum_delay_at_the_measured_cost() {
        let now = Instant::now();
        for (cost_us, expected_count) in [(0, 166), (4, 125), (50, 10), (10_000, 3)] {
            let mut queue = Queue::new(2, now);
            (0..100).for_each(|_| queue.record_cost(1000, Duration::from_millis(cost_us)));
            while queue.get_occupancy() <= 1.0 {
                queue.push_request((), 1010);
            }
            assert!(
                queue.requests.len().abs_diff(expected_count) <= 1,
                "cost_us={cost_us}"
            );
            queue.pop_batch(now);
            assert!(queue.get_occupancy() <= 1.0);
        }
    }
}
