//! Selects the connections that a listener closes when it runs out of connections or memory.
//!
//! Only a connection that waits for its client is evicted, so no request in a handler is lost.
//! `journal/connection-limits.md` has the reasons for the order.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;

/// A connection that will probably be used again counts as this much younger than one that will not.
const EXPECTED_REQUEST_DELAY: Duration = Duration::from_secs(10);
/// Without a minimum age, a flood of new connections would leave none the time for a request.
const MIN_ACTIVE_AGE: Duration = Duration::from_secs(1);
const MIN_FINISHED_AGE: Duration = Duration::from_millis(100);
/// A browser's session has at most two requests per connection. More indicate a relay or a proxy.
const MAX_SESSION_REQUEST_COUNT: u8 = 2;

/// What a connection waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitState {
    /// Another request, which is unlikely.
    Finished,
    /// A handshake or a request that is likely.
    ExpectingRequest,
    /// The rest of a request, or the client's reading of a response. An HTTP/2 connection that holds
    /// much memory always has this state.
    IncompleteRequest,
}

impl WaitState {
    /// Returns the state between requests. A client follows a `GET` with a `POST`.
    pub fn for_idle_connection(request_count: u8, was_last_request_get: bool) -> Self {
        if was_last_request_get || !(1..=MAX_SESSION_REQUEST_COUNT).contains(&request_count) {
            Self::ExpectingRequest
        } else {
            Self::Finished
        }
    }
}

/// The connections of one listener.
#[derive(Debug)]
pub(crate) struct EvictionQueue {
    max_memory_bytes: usize,
    table: Mutex<Table>,
}

/// `waiting`, `connection_count` and `memory_bytes` omit evicted connections.
#[derive(Debug, Default)]
struct Table {
    entries: Slab<Entry>,
    /// The start of the wait and the key, for each [`WaitState`].
    waiting: [BTreeSet<(Instant, usize)>; 3],
    connection_count: usize,
    memory_bytes: usize,
    /// The memory of the evicted connections that are still open.
    closing_bytes: usize,
}

#[derive(Debug)]
struct Entry {
    wait: Option<(WaitState, Instant)>,
    buffer_bytes: usize,
    body_bytes: usize,
    signal: Arc<Signal>,
}

impl Entry {
    fn get_memory_bytes(&self) -> usize {
        self.buffer_bytes + self.body_bytes
    }
}

#[derive(Debug, Default)]
struct Signal {
    reason: OnceLock<&'static str>,
    waker: AtomicWaker,
}

impl EvictionQueue {
    pub fn new(max_memory_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            max_memory_bytes,
            table: Mutex::default(),
        })
    }

    pub fn register_connection(self: &Arc<Self>, now: Instant) -> Registration {
        let signal = Arc::<Signal>::default();
        let mut table = self.table.lock();
        let key = table.entries.insert(Entry {
            wait: None,
            buffer_bytes: 0,
            body_bytes: 0,
            signal: signal.clone(),
        });
        table.connection_count += 1;
        table.set_wait(key, Some((WaitState::ExpectingRequest, now)));
        Registration {
            queue: self.clone(),
            key,
            signal,
        }
    }

    /// Evicts connections until fewer than `limit` remain or none qualifies. Returns how many remain.
    pub fn evict_connections(&self, limit: usize, now: Instant) -> usize {
        let mut table = self.table.lock();
        while table.connection_count >= limit
            && let Some(key) = table.select_oldest_connection(now)
        {
            table.evict_connection(key, "evicted");
        }
        table.connection_count
    }
}

impl Table {
    fn select_oldest_connection(&self, now: Instant) -> Option<usize> {
        let (likely, unlikely) = (
            (MIN_ACTIVE_AGE, EXPECTED_REQUEST_DELAY),
            (MIN_FINISHED_AGE, Duration::ZERO),
        );
        [
            (WaitState::Finished, unlikely),
            (WaitState::ExpectingRequest, likely),
            (WaitState::IncompleteRequest, likely),
        ]
        .into_iter()
        .filter_map(|(state, (min_age, delay))| {
            let &(start_time, key) = self.waiting[state as usize].first()?;
            (start_time + min_age <= now).then_some((start_time + delay, key))
        })
        .min()
        .map(|(_, key)| key)
    }

    /// Evicts the oldest incomplete requests while `memory_bytes` exceeds `max_memory_bytes`.
    ///
    /// Their memory is free only once their tasks run, which can be after thousands of new requests.
    /// So while much of it is outstanding, the request of the running task is evicted instead.
    /// That connection may always displace its own size, or a large one would evict itself.
    fn evict_requests(&mut self, running_key: usize, max_memory_bytes: usize) {
        let max_closing_bytes = max_memory_bytes / 8 + self.entries[running_key].get_memory_bytes();
        while self.memory_bytes > max_memory_bytes {
            let key = if self.closing_bytes < max_closing_bytes {
                let oldest = self.waiting[WaitState::IncompleteRequest as usize].first();
                oldest.map(|&(_, key)| key)
            } else {
                let wait = self.entries[running_key].wait;
                matches!(wait, Some((WaitState::IncompleteRequest, _))).then_some(running_key)
            };
            let Some(key) = key else { return };
            self.evict_connection(key, "memory_limit");
        }
    }

    fn evict_connection(&mut self, key: usize, reason: &'static str) {
        self.subtract_connection(key);
        self.closing_bytes += self.entries[key].get_memory_bytes();
        let signal = &self.entries[key].signal;
        (signal.reason.set(reason)).expect("an evicted connection is not in `waiting`");
        signal.waker.wake();
    }

    fn subtract_connection(&mut self, key: usize) {
        self.set_wait(key, None);
        self.connection_count -= 1;
        self.memory_bytes -= self.entries[key].get_memory_bytes();
    }

    fn set_wait(&mut self, key: usize, wait: Option<(WaitState, Instant)>) {
        if let Some((state, start_time)) = std::mem::replace(&mut self.entries[key].wait, wait) {
            self.waiting[state as usize].remove(&(start_time, key));
        }
        if let Some((state, start_time)) = wait {
            self.waiting[state as usize].insert((start_time, key));
        }
    }
}

/// One connection's entry in an [`EvictionQueue`].
#[derive(Debug)]
pub(crate) struct Registration {
    queue: Arc<EvictionQueue>,
    key: usize,
    signal: Arc<Signal>,
}

impl Registration {
    /// Records a wait and its start, or with `None` that a handler runs. `buffer_bytes` is the
    /// memory of an incomplete request, apart from its reserved body.
    pub fn set_wait(&self, wait: Option<(WaitState, Instant)>, buffer_bytes: usize) {
        self.update_table(|table| {
            table.set_wait(self.key, wait);
            let old_bytes =
                std::mem::replace(&mut table.entries[self.key].buffer_bytes, buffer_bytes);
            table.memory_bytes = table.memory_bytes - old_bytes + buffer_bytes;
            table.evict_requests(self.key, self.queue.max_memory_bytes);
        });
    }

    /// Adds `size_bytes`, evicts slower requests if necessary, and returns whether the listener is
    /// within its limit. The caller must release the bytes in either case.
    pub fn reserve_body_memory(&self, size_bytes: usize) -> bool {
        let is_within_limit = self.update_table(|table| {
            table.entries[self.key].body_bytes += size_bytes;
            table.memory_bytes += size_bytes;
            table.evict_requests(self.key, self.queue.max_memory_bytes);
            table.memory_bytes <= self.queue.max_memory_bytes
        });
        is_within_limit == Some(true) && self.get_eviction_reason().is_none()
    }

    /// Returns whether the connection's bodies take less than half of the limit.
    pub fn can_hold_response(&self) -> bool {
        let body_bytes = self.update_table(|table| table.entries[self.key].body_bytes);
        body_bytes.is_some_and(|size_bytes| size_bytes < self.get_max_response_bytes())
    }

    /// Returns the most that one response counts, so that none evicts its own connection.
    pub fn get_max_response_bytes(&self) -> usize {
        self.queue.max_memory_bytes / 2
    }

    pub fn release_body_memory(&self, size_bytes: usize) {
        self.update_table(|table| {
            table.entries[self.key].body_bytes -= size_bytes;
            table.memory_bytes -= size_bytes;
        });
    }

    pub fn get_eviction_reason(&self) -> Option<&'static str> {
        self.signal.reason.get().copied()
    }

    /// Returns the reason of the eviction, or arranges that an eviction wakes `waker`.
    pub fn poll_eviction(&self, waker: &Waker) -> Poll<&'static str> {
        self.signal.waker.register(waker);
        self.get_eviction_reason()
            .map_or(Poll::Pending, Poll::Ready)
    }

    pub async fn wait_for_eviction(&self) -> &'static str {
        std::future::poll_fn(|context| self.poll_eviction(context.waker())).await
    }

    fn update_table<T>(&self, update: impl FnOnce(&mut Table) -> T) -> Option<T> {
        let mut table = self.queue.table.lock();
        (self.get_eviction_reason().is_none()).then(|| update(&mut table))
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.queue.table.lock();
        if self.get_eviction_reason().is_none() {
            table.subtract_connection(self.key);
        } else {
            table.closing_bytes -= table.entries[self.key].get_memory_bytes();
        }
        let entry = table.entries.remove(self.key);
        drop(table);
        drop(entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_between_two_requests_outlives_younger_finished_ones() {
        let (queue, start) = (EvictionQueue::new(usize::MAX), Instant::now());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let waits = [
            Some((WaitState::IncompleteRequest, 0)),
            Some((WaitState::for_idle_connection(2, false), 19_000)),
            Some((WaitState::for_idle_connection(1, true), 15_000)),
            Some((WaitState::for_idle_connection(200, false), 16_000)),
            Some((WaitState::ExpectingRequest, 19_001)),
            Some((WaitState::Finished, 19_901)),
            None,
        ];
        let connections = waits.map(|wait| {
            let connection = queue.register_connection(start);
            connection.set_wait(wait.map(|(state, time_ms)| (state, get_time(time_ms))), 0);
            connection
        });
        for (index, connection) in connections[..4].iter().enumerate() {
            assert_eq!(connection.get_eviction_reason(), None);
            let limit = waits.len() - index;
            assert_eq!(queue.evict_connections(limit, get_time(20_000)), limit - 1);
            assert_eq!(connection.get_eviction_reason(), Some("evicted"));
        }
        assert_eq!(queue.evict_connections(1, get_time(20_000)), 3);
        assert_eq!(queue.evict_connections(1, get_time(99_000)), 1);
        drop(connections);
        assert_eq!(queue.evict_connections(1, start), 0);
    }

    #[test]
    fn memory_is_taken_from_incomplete_requests_but_not_from_handlers() {
        let (queue, start) = (EvictionQueue::new(100), Instant::now());
        let [slow, handled, new] = [(); 3].map(|()| queue.register_connection(start));
        slow.set_wait(Some((WaitState::IncompleteRequest, start)), 10);
        assert!(slow.reserve_body_memory(30) && handled.reserve_body_memory(60));
        handled.set_wait(None, 0);
        assert!(new.reserve_body_memory(40));
        assert_eq!(slow.get_eviction_reason(), Some("memory_limit"));
        assert!(!new.reserve_body_memory(1));
        assert_eq!(handled.get_eviction_reason(), None);
        handled.release_body_memory(60);
        assert!(new.reserve_body_memory(59));
    }

    #[test]
    fn burst_of_one_connection_displaces_idle_ones() {
        let (queue, start) = (EvictionQueue::new(1000), Instant::now());
        let connections = [(); 101].map(|()| queue.register_connection(start));
        let (active, idle_connections) = connections.split_last().unwrap();
        for connection in idle_connections {
            connection.set_wait(Some((WaitState::IncompleteRequest, start)), 10);
        }
        let wait = (WaitState::IncompleteRequest, start + Duration::from_secs(1));
        for size_bytes in [200, 500] {
            active.set_wait(Some(wait), size_bytes);
        }
        assert_eq!(active.get_eviction_reason(), None);
        let reasons = idle_connections
            .iter()
            .filter_map(Registration::get_eviction_reason);
        assert_eq!(reasons.count(), 50);
    }

    #[test]
    fn evicted_requests_hold_memory_until_they_close() {
        let (queue, start) = (EvictionQueue::new(80), Instant::now());
        let start_request = |elapsed_ms| {
            let connection = queue.register_connection(start);
            let time = start + Duration::from_millis(elapsed_ms);
            connection.set_wait(Some((WaitState::IncompleteRequest, time)), 10);
            // Only the running task can close its connection.
            connection
                .get_eviction_reason()
                .is_none()
                .then_some(connection)
        };
        let mut connections: Vec<_> = (0..100).filter_map(start_request).collect();
        assert_eq!(connections.len(), 10);
        connections.retain(|connection| connection.get_eviction_reason().is_none());
        assert!(start_request(100).is_some());
        assert_eq!(connections[0].get_eviction_reason(), Some("memory_limit"));
    }
}
