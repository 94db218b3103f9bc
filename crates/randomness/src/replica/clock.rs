//! The time that may end an epoch.

use std::sync::LazyLock;
use std::time::{Instant, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Two wall clocks that differ by at most this much confirm each other.
const AGREEMENT_TOLERANCE_MS: u64 = 1000;
/// Covers the rounding of two clocks that are read one after the other.
const READ_ERROR_MS: u64 = 2;
/// The wall clock may drift from the monotonic clock by one part in this many, twice NTP's limit.
const DRIFT_DIVISOR: u64 = 1000;

/// A source of time.
pub trait Clock: Send + Sync {
    /// Reads the wall clock and the monotonic clock.
    fn read_time(&self) -> ClockReading;
}

/// Both clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// Unix time. It may be wrong, and may jump in either direction.
    pub wall_ms: u64,
    /// Time since an arbitrary instant in the life of the process.
    pub monotonic_ms: u64,
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn read_time(&self) -> ClockReading {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ClockReading {
            monotonic_ms: ORIGIN.elapsed().as_millis() as u64,
            wall_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }
    }
}

/// A replica's view of the time, as sent to its peers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PeerTime {
    pub wall_ms: u64,
    pub confirmed_ms: u64,
}

/// Unix time that is backed by more than this machine's wall clock.
///
/// It runs on the monotonic clock and stops while the process is down, so without further evidence
/// it can be late, which delays the destruction of a key, but not early.
#[derive(Debug)]
pub(super) struct ConfirmedClock {
    confirmed_ms: u64,
    reading: ClockReading,
}

impl ConfirmedClock {
    pub fn new(confirmed_ms: u64, reading: ClockReading) -> Self {
        Self {
            confirmed_ms,
            reading,
        }
    }

    pub fn get_time(&self) -> PeerTime {
        PeerTime {
            wall_ms: self.reading.wall_ms,
            confirmed_ms: self.confirmed_ms,
        }
    }

    pub fn advance_to(&mut self, reading: ClockReading) {
        let elapsed_ms = reading
            .monotonic_ms
            .saturating_sub(self.reading.monotonic_ms);
        self.reading = reading;
        self.confirmed_ms = self.confirmed_ms.saturating_add(elapsed_ms);
        self.confirm_wall_clock(
            self.confirmed_ms,
            READ_ERROR_MS + elapsed_ms / DRIFT_DIVISOR,
        );
    }

    /// Takes the median of three independent sources: both wall clocks and the monotonic estimate.
    /// The median lies between the two correct ones, whichever single source is wrong.
    pub fn observe_peer(&mut self, peer: PeerTime) {
        if !self.confirm_wall_clock(peer.wall_ms, AGREEMENT_TOLERANCE_MS) {
            let estimate_ms = self.confirmed_ms.max(peer.confirmed_ms);
            let mut sources = [estimate_ms, self.reading.wall_ms, peer.wall_ms];
            sources.sort_unstable();
            self.confirmed_ms = sources[1];
        }
    }

    /// Adopts the wall clock if it is within `tolerance_ms` of `reference_ms`.
    pub fn confirm_wall_clock(&mut self, reference_ms: u64, tolerance_ms: u64) -> bool {
        let is_confirmed = self.reading.wall_ms.abs_diff(reference_ms) <= tolerance_ms;
        if is_confirmed {
            self.confirmed_ms = self.reading.wall_ms;
        }
        is_confirmed
    }
}
