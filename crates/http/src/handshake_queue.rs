//! Gives established connections priority over TLS handshakes.
//!
//! A thread computes a few handshakes and then serves all other ready connections. Handshakes beyond
//! a short queue wait in the kernel's backlog, where they hold no descriptor and evict nobody.
//! A listener can refuse a backlog that does not drain, whose handshakes would complete after their
//! clients' timeouts (`journal/load-shedding.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

/// About 15 ms of one thread.
const MAX_QUEUE_LENGTH: usize = 128;
/// Absorbs a burst, and is well below the delay after which a client hedges.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The handshakes of one listener that wait for the CPU.
#[derive(Debug, Default)]
pub(crate) struct HandshakeQueue {
    length: Arc<AtomicUsize>,
}

impl HandshakeQueue {
    pub fn is_full(&self) -> bool {
        self.length.load(Relaxed) >= MAX_QUEUE_LENGTH
    }

    /// Returns false if the queue is still full `MAX_BACKLOG_DELAY` after `backlog_start`, if given.
    pub async fn wait_for_capacity(&self, backlog_start: Option<Instant>) -> bool {
        while self.is_full() {
            if backlog_start.is_some_and(|start| start.elapsed() >= MAX_BACKLOG_DELAY) {
                return false;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        true
    }

    /// Counts a handshake until the result is dropped.
    pub fn add_entry(&self) -> QueueEntry {
        self.length.fetch_add(1, Relaxed);
        QueueEntry(self.length.clone())
    }

    /// Completes after the earlier handshakes of this thread and one poll of its sockets.
    pub async fn wait_for_cpu(&self) {
        thread_local! {
            static THREAD_LOCK: Arc<Mutex<()>> = Arc::default();
        }
        let _entry = self.add_entry();
        let _guard = THREAD_LOCK.with(Arc::clone).lock_owned().await;
        tokio::task::yield_now().await;
    }
}

pub(crate) struct QueueEntry(Arc<AtomicUsize>);

impl Drop for QueueEntry {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_a_full_queue_with_an_old_backlog_refuses() {
        let (queue, backlog_start) = (HandshakeQueue::default(), Instant::now());
        queue.length.store(MAX_QUEUE_LENGTH, Relaxed);
        assert!(!queue.wait_for_capacity(Some(backlog_start)).await);
        assert!(backlog_start.elapsed() >= MAX_BACKLOG_DELAY);
        let poll_capacity = || queue.wait_for_capacity(Some(backlog_start)).now_or_never();
        assert_eq!(poll_capacity(), Some(false));
        assert_eq!(queue.wait_for_capacity(None).now_or_never(), None);
        queue.length.fetch_sub(1, Relaxed);
        assert_eq!(poll_capacity(), Some(true));
    }
}
