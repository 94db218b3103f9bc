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
/// A relay's request that would take one thread longer is divided among the idle threads.
const MAX_PART_DURATION: Duration = Duration::from_millis(6);
/// Bounds the share of the fixed cost when a slow machine makes many parts.
const MIN_PART_SIZE: usize = 64;

/// Requests in order of arrival, each with its number of elements and whether a relay merged it.
pub(crate) struct Queue<T> {
    requests: VecDeque<(T, usize, bool)>,
    element_count: usize,
    thread_count: usize,
    busy_thread_count: usize,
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
            busy_thread_count: 0,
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

    /// Returns the number of parts into which to divide a relay's request.
    pub fn count_parts(&self, element_count: usize) -> usize {
        let duration = self.element_cost * element_count as u32;
        let part_count = duration.div_duration_f64(MAX_PART_DURATION).ceil() as usize;
        let idle_count = self
            .thread_count
            .saturating_sub(self.busy_thread_count + self.requests.len());
        part_count
            .min(idle_count)
            .min(element_count / MIN_PART_SIZE)
            .max(1)
    }

    pub fn push_request(&mut self, request: T, element_count: usize, is_merged: bool) {
        self.requests.push_back((request, element_count, is_merged));
        self.element_count += element_count;
    }

    /// Returns the time until the next batch is due, or `None` if the queue is empty.
    pub fn get_batch_delay(&self, now: Instant) -> Option<Duration> {
        match self.element_count {
            0 => None,
            1..FULL_BATCH_SIZE if !self.requests.iter().any(|(.., is_merged)| *is_merged) => {
                Some(self.merge_deadline.saturating_duration_since(now))
            }
            _ => Some(Duration::ZERO),
        }
    }

    /// Removes the oldest requests, with at most [`MAX_BATCH_SIZE`] elements in all.
    pub fn pop_batch(&mut self, now: Instant) -> Vec<T> {
        let (mut batch, mut batch_size) = (Vec::new(), 0);
        self.busy_thread_count += 1;
        while let Some((request, element_count, is_merged)) =
            (self.requests).pop_front_if(|(_, count, _)| batch_size + *count <= MAX_BATCH_SIZE)
        {
            batch.push(request);
            batch_size += element_count;
            if is_merged && self.busy_thread_count < self.thread_count {
                break;
            }
        }
        self.element_count -= batch_size;
        self.merge_deadline = now + MERGE_INTERVAL;
        batch
    }

    pub fn finish_batch(&mut self, element_count: usize, duration: Duration) {
        self.busy_thread_count -= 1;
        self.record_cost(element_count, duration);
    }

    fn record_cost(&mut self, element_count: usize, duration: Duration) {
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
        queue.push_request('a', 1, false);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
        assert_eq!(queue.pop_batch(now), ['a']);

        queue.push_request('b', FULL_BATCH_SIZE - 1, false);
        assert_eq!(queue.get_batch_delay(now), Some(MERGE_INTERVAL));
        queue.push_request('c', 1, false);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
        queue.push_request('d', MAX_BATCH_SIZE - FULL_BATCH_SIZE, false);
        queue.push_request('e', 1, false);
        assert_eq!(queue.pop_batch(now), ['b', 'c', 'd']);
        assert_eq!(queue.get_batch_delay(now), Some(MERGE_INTERVAL));
        queue.push_request('f', 1, true);
        assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
    }

    #[test]
    fn slow_request_is_divided_among_the_idle_threads() {
        let now = Instant::now();
        let mut queue = Queue::new(3, now);
        assert_eq!(queue.count_parts(800), 1);
        (0..100).for_each(|_| queue.record_cost(1000, Duration::from_millis(25)));
        assert_eq!([100, 800].map(|count| queue.count_parts(count)), [1, 3]);
        "abcd"
            .chars()
            .for_each(|part| queue.push_request(part, 200, true));
        for expected_parts in [&['a'][..], &['b'], &['c', 'd']] {
            assert_eq!(queue.get_batch_delay(now), Some(Duration::ZERO));
            assert_eq!(queue.pop_batch(now), expected_parts);
            assert_eq!(queue.count_parts(800), 1);
        }
        (0..2).for_each(|_| queue.finish_batch(200, Duration::from_millis(5)));
        assert_eq!(queue.count_parts(800), 2);
    }

    #[test]
    fn queue_admits_the_work_of_its_maximum_delay_at_the_measured_cost() {
        let now = Instant::now();
        for (cost_us, expected_count) in [(0, 166), (4, 125), (50, 10), (10_000, 3)] {
            let mut queue = Queue::new(2, now);
            (0..100).for_each(|_| queue.record_cost(1000, Duration::from_millis(cost_us)));
            while queue.get_occupancy() <= 1.0 {
                queue.push_request((), 1010, false);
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
