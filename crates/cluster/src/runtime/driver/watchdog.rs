//! Reports a node's thread that has stopped making progress, which that thread cannot do itself.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use asterism_cluster_api::{ClusterView, NodeFault, NodeHealth};
use tokio::sync::watch;

use super::Backpressure;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Checks are counted instead of time, so a pause of the whole process is no fault.
const MAX_MISSED_CHECK_COUNT: u32 = 10;

const UNRESPONSIVE: NodeHealth = NodeHealth {
    collector_fault: Some(NodeFault::Unresponsive),
    operator_fault: Some(NodeFault::Unresponsive),
};

/// Dropping it ends its thread.
pub(super) struct Watchdog {
    missed_check_count: Arc<AtomicU32>,
}

impl Watchdog {
    /// Publishes the fault in `view` and `backpressure`, until the node's thread updates them.
    pub fn start(
        view: watch::Sender<Arc<ClusterView>>,
        backpressure: Arc<Backpressure>,
    ) -> std::io::Result<Self> {
        let missed_check_count = Arc::new(AtomicU32::new(0));
        let counter = Arc::downgrade(&missed_check_count);
        std::thread::Builder::new()
            .name("watchdog".into())
            .spawn(move || run_checks(&counter, &view, &backpressure))?;
        Ok(Self { missed_check_count })
    }

    /// Returns true if the fault may have been published since the last call.
    pub fn record_progress(&self) -> bool {
        self.missed_check_count.swap(0, Ordering::Relaxed) >= MAX_MISSED_CHECK_COUNT
    }
}

fn run_checks(
    counter: &Weak<AtomicU32>,
    view: &watch::Sender<Arc<ClusterView>>,
    backpressure: &Backpressure,
) {
    while let Some(counter) = counter.upgrade() {
        // Under the view's lock, so that the fault never overwrites the view that clears it.
        let is_reported = view.send_if_modified(|view| {
            let is_due = counter.fetch_add(1, Ordering::Relaxed) + 1 >= MAX_MISSED_CHECK_COUNT
                && view.health != UNRESPONSIVE;
            if is_due {
                backpressure.refuse_reports();
                Arc::make_mut(view).health = UNRESPONSIVE;
            }
            is_due
        });
        if is_reported {
            let duration = CHECK_INTERVAL * MAX_MISSED_CHECK_COUNT;
            tracing::error!("the consensus thread has made no progress for {duration:?}");
        }
        std::thread::sleep(CHECK_INTERVAL);
    }
}
