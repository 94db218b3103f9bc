//! The limit on concurrent scans.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::error::QueryError;

const MAX_CONCURRENT_SCAN_COUNT: usize = 8;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// A scan whose reader takes nothing for this long ends if another scan needs its permit.
const MAX_STALL_DURATION: Duration = Duration::from_secs(8);
const EVICTION_INTERVAL: Duration = Duration::from_millis(500);

/// Runs a bounded number of scans at a time.
#[derive(Clone)]
pub struct ScanPool {
    permits: Arc<Semaphore>,
    /// Each sender ends one stalled scan. The first has stalled for the longest time.
    evictions: Arc<Mutex<VecDeque<oneshot::Sender<()>>>>,
}

impl Default for ScanPool {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SCAN_COUNT)),
            evictions: Arc::default(),
        }
    }
}

impl ScanPool {
    pub async fn spawn_scan<T: Send + 'static>(
        &self,
        scan: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
    ) -> Result<JoinHandle<Result<T, QueryError>>, QueryError> {
        let deadline = Instant::now() + QUEUE_TIMEOUT;
        let mut acquisition = std::pin::pin!(self.permits.clone().acquire_owned());
        let permit = loop {
            match timeout(EVICTION_INTERVAL, &mut acquisition).await {
                Ok(permit) => break permit,
                Err(_) if Instant::now() < deadline => self.evict_stalled_scan(),
                Err(_) => return Err(QueryError::TooManyScans(MAX_CONCURRENT_SCAN_COUNT)),
            }
        };
        Ok(tokio::task::spawn_blocking(move || {
            let _permit = permit;
            scan()
        }))
    }

    /// A scan awaits this while it waits for its reader, and must end if it returns.
    pub async fn wait_for_eviction(&self) {
        tokio::time::sleep(MAX_STALL_DURATION).await;
        let (sender, receiver) = oneshot::channel();
        {
            let mut evictions = self.evictions.lock();
            evictions.retain(|other| !other.is_closed());
            evictions.push_back(sender);
        }
        receiver
            .await
            .expect("self keeps the sender until it sends");
    }

    fn evict_stalled_scan(&self) {
        let mut evictions = self.evictions.lock();
        while evictions
            .pop_front()
            .is_some_and(|sender| sender.send(()).is_err())
        {}
    }
}
