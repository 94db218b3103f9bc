//! What all tests share: a cluster directory, its processes, and clients that report to it.

mod cluster;
mod directory;
mod fleet;
mod raw_sender;
mod relays;
mod traffic;

use std::fmt::Debug;
use std::time::{Duration, Instant, UNIX_EPOCH};

pub use cluster::{Rows, TestCluster, build_rows};
pub use directory::{METRIC_NAME, TestDirectory, list_files};
pub use fleet::Fleet;
pub use raw_sender::{RawSender, Route, build_random_report, create_header};
pub use relays::ClientRelease;
pub use traffic::{Traffic, TrafficCounts};

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Polls `get_actual` until it returns `expected`.
pub async fn wait_until_equal<T: PartialEq<E> + Debug, E: Debug>(
    description: &str,
    mut get_actual: impl AsyncFnMut() -> T,
    expected: E,
) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let actual = get_actual().await;
        if actual == expected {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "{description} is {actual:?}, expected {expected:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn read_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Sends the signal `name` to a process that this test started.
pub fn send_signal(process_id: u32, name: &str) {
    let script = format!("kill -{name} {process_id}");
    assert!(
        std::process::Command::new("sh")
            .args(["-c", &script])
            .status()
            .unwrap()
            .success()
    );
}
