//! Detects that the process was not running, for example because of a signal or a CPU quota.
//!
//! Requests wait in the kernel meanwhile, and timers fire late, so no deadline can be met.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use asterism_cluster_api::REQUEST_TIMEOUT;
use tokio::time::Instant;

const TICK_INTERVAL_MS: u64 = 100;
const TOLERANCE_MS: u64 = REQUEST_TIMEOUT.as_millis() as u64 * 2 / 3;

/// A lease that each tick extends by twice its interval. It expires after one long pause, or once
/// the process runs for less than half of the time.
pub(crate) struct PauseDetector {
    origin: Instant,
    lease_end_ms: AtomicU64,
}

impl Default for PauseDetector {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            lease_end_ms: TOLERANCE_MS.into(),
        }
    }
}

impl PauseDetector {
    pub fn was_paused(&self) -> bool {
        self.read_clock_ms() > self.lease_end_ms.load(Relaxed)
    }

    /// Ticks until `self` is dropped. A task on a busy runtime would mistake load for a pause.
    pub fn start_thread(self: &Arc<Self>) -> io::Result<()> {
        let detector = Arc::downgrade(self);
        let run_ticks = move || {
            while let Some(detector) = detector.upgrade() {
                detector.record_tick();
                thread::sleep(Duration::from_millis(TICK_INTERVAL_MS));
            }
        };
        let builder = thread::Builder::new().name("pause-detector".into());
        builder.spawn(run_ticks).map(drop)
    }

    fn record_tick(&self) {
        let now_ms = self.read_clock_ms();
        let end_ms = self.lease_end_ms.load(Relaxed) + 2 * TICK_INTERVAL_MS;
        let min_end_ms = now_ms.saturating_sub(2 * TICK_INTERVAL_MS);
        (self.lease_end_ms).store(end_ms.clamp(min_end_ms, now_ms + TOLERANCE_MS), Relaxed);
    }

    fn read_clock_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_or_repeated_pauses_are_detected_until_the_process_runs_again() {
        for (tick_intervals_ms, expected) in [
            (&[1000][..], false),
            (&[190; 100], false),
            (&[1000, 100, 900], true),
            (&[60_000], true),
            (&[60_000, 100, 100], false),
        ] {
            let detector = PauseDetector::default();
            for &interval_ms in tick_intervals_ms {
                tokio::time::advance(Duration::from_millis(interval_ms)).await;
                detector.record_tick();
            }
            assert_eq!(detector.was_paused(), expected, "{tick_intervals_ms:?}");
        }
    }
}
