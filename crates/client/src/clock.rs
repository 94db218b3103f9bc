//! The client's source of time.

use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

/// A wall clock. It may be wrong or jump: it schedules work, but never selects the epoch.
pub trait Clock: Send + Sync {
    /// Returns the Unix time in milliseconds.
    fn read_unix_ms(&self) -> u64;

    /// Returns the time on a clock that is never set and that keeps running during a suspension, if
    /// there is one. It tells a step of the Unix time from time that has passed.
    fn read_uptime_ms(&self) -> Option<u64> {
        None
    }

    /// Returns a number that two processes share only if they have the same [`Self::read_uptime_ms`],
    /// if there is one. The uptime then also shows a step of the Unix time between two runs.
    fn read_boot_id(&self) -> Option<u64> {
        None
    }
}

/// The operating system's wall clock.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn read_unix_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn read_uptime_ms(&self) -> Option<u64> {
        let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Some(uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000)
    }

    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    fn read_uptime_ms(&self) -> Option<u64> {
        static START_TIME: LazyLock<boot_time::Instant> = LazyLock::new(boot_time::Instant::now);
        Some(START_TIME.elapsed().as_millis() as u64)
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn read_boot_id(&self) -> Option<u64> {
        static BOOT_ID: LazyLock<Option<u64>> = LazyLock::new(|| {
            let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            u64::from_str_radix(uuid.replace('-', "").get(..16)?, 16).ok()
        });
        *BOOT_ID
    }
}
