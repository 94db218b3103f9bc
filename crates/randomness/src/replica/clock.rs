//! The time that starts an epoch, and the time that may destroy its key.
//!
//! Serving a later epoch can be undone, so it follows any two clocks that agree. Destruction cannot,
//! so it follows them only once they have agreed for a while. See `journal/replica-clocks-ahead.md`.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Two wall clocks that differ by at most this much confirm each other.
const AGREEMENT_TOLERANCE_MS: u64 = 1000;
/// Covers the rounding of two clocks that are read one after the other.
const READ_ERROR_MS: u64 = 2;
/// The wall clock may drift from the monotonic clock by one part in this many, twice NTP's limit.
const DRIFT_DIVISOR: u64 = 1000;
/// A lead of the agreed time over the confirmed time is adopted after this many times its size.
const LEAD_DELAY_FACTOR: u64 = 10;
/// Bounds that delay, for which an ended key exists without being served.
const MAX_LEAD_DELAY_MS: u64 = 6 * 3_600_000;

/// A time daemon changes the rate of both clocks by less than one part in this many.
const SLEW_DIVISOR: u64 = 8;

/// Unlike the clock of `Instant`, this one advances while the machine is suspended.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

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
    /// Time since an arbitrary instant.
    pub monotonic_ms: u64,
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn read_time(&self) -> ClockReading {
        let time = clock_gettime(MONOTONIC_CLOCK);
        ClockReading {
            monotonic_ms: (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64,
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

struct PeerReading {
    time: PeerTime,
    has_gap: bool,
    monotonic_ms: u64,
    /// By how much its confirmed time is ahead of this replica's.
    offset_ms: u64,
    /// The part of `offset_ms` that has grown gradually, as by a slew. The rest has appeared at once,
    /// so this replica's clocks have stood still for that long.
    drift_ms: u64,
}

impl PeerReading {
    fn extrapolate_time(&self, monotonic_ms: u64) -> PeerTime {
        let age_ms = monotonic_ms.saturating_sub(self.monotonic_ms);
        PeerTime {
            wall_ms: self.time.wall_ms.saturating_add(age_ms),
            confirmed_ms: self.time.confirmed_ms.saturating_add(age_ms),
        }
    }
}

/// A difference by which the agreed time has been ahead of the confirmed time.
#[derive(Clone, Copy)]
struct Lead {
    size_ms: u64,
    start_monotonic_ms: u64,
}

/// Unix time that is backed by more than this machine's wall clock.
///
/// It runs on the monotonic clock and stops while the process is down, so without further evidence
/// it can be late, which delays the destruction of a key, but not early.
pub(super) struct ConfirmedClock {
    confirmed_ms: u64,
    reading: ClockReading,
    /// True while `confirmed_ms` may lack the last downtime.
    has_gap: bool,
    /// The longest downtime that is adopted without a delay.
    max_gap_ms: u64,
    max_delay_ms: u64,
    /// By index in `peer_urls`.
    peers: BTreeMap<usize, PeerReading>,
    /// The result of [`Self::get_peer_drift_ms`] before the start.
    stored_drift_ms: u64,
    start_monotonic_ms: u64,
    lead: Option<Lead>,
}

impl ConfirmedClock {
    pub fn new(
        confirmed_ms: u64,
        stored_drift_ms: u64,
        reading: ClockReading,
        max_gap_ms: u64,
        epoch_length_ms: u64,
    ) -> Self {
        Self {
            confirmed_ms,
            reading,
            has_gap: true,
            max_gap_ms,
            max_delay_ms: MAX_LEAD_DELAY_MS.min(epoch_length_ms),
            peers: BTreeMap::new(),
            stored_drift_ms,
            start_monotonic_ms: reading.monotonic_ms,
            lead: None,
        }
    }

    pub fn get_time(&self) -> PeerTime {
        PeerTime {
            wall_ms: self.reading.wall_ms,
            confirmed_ms: self.confirmed_ms,
        }
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Returns the latest time that this replica and one peer support, or else the confirmed time.
    pub fn compute_agreed_ms(&self) -> u64 {
        let times_ms = self.iterate_peers().map(|peer| self.combine_times(peer));
        times_ms.max().unwrap_or(self.confirmed_ms)
    }

    /// Returns the time for clients and the cluster. It is the wall clock alone only if nothing else
    /// can measure the last downtime.
    pub fn compute_published_ms(&self) -> u64 {
        match self.has_gap && self.iterate_peers().next().is_none() {
            true => self.confirmed_ms.max(self.reading.wall_ms),
            false => self.compute_agreed_ms(),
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
        self.follow_agreed_time();
    }

    pub fn observe_peer(&mut self, peer_index: usize, time: PeerTime, has_gap: bool) {
        let (previous, now_ms) = (self.peers.get(&peer_index), self.reading.monotonic_ms);
        let offset_ms = time.confirmed_ms.saturating_sub(self.confirmed_ms);
        let (old_offset_ms, old_drift_ms, old_monotonic_ms) = previous.map_or(
            (
                self.stored_drift_ms,
                self.stored_drift_ms,
                self.start_monotonic_ms,
            ),
            |previous| (previous.offset_ms, previous.drift_ms, previous.monotonic_ms),
        );
        let max_change_ms =
            AGREEMENT_TOLERANCE_MS + now_ms.saturating_sub(old_monotonic_ms) / SLEW_DIVISOR;
        let drift_ms = match offset_ms.abs_diff(old_offset_ms) <= max_change_ms {
            true => (old_drift_ms + offset_ms).saturating_sub(old_offset_ms),
            false => old_drift_ms,
        };
        let mut peer = PeerReading {
            time,
            has_gap,
            monotonic_ms: now_ms,
            offset_ms,
            drift_ms: drift_ms.min(offset_ms),
        };
        // The peer has measured that time, or has waited for it. Unless that explains a downtime, it
        // also needs this replica's wall clock, or else the delay.
        let supported_ms = self.combine_times(&peer).min(time.confirmed_ms);
        let mut adopted_ms = supported_ms;
        if previous.is_some() && !self.has_gap {
            adopted_ms = adopted_ms.min(self.reading.wall_ms);
        }
        self.confirmed_ms = self.confirmed_ms.max(adopted_ms);
        peer.offset_ms = time.confirmed_ms.saturating_sub(self.confirmed_ms);
        peer.drift_ms = peer.offset_ms.min(time.confirmed_ms - supported_ms);
        self.peers.insert(peer_index, peer);
        self.follow_agreed_time();
        self.has_gap &= has_gap || self.lead.is_some();
    }

    /// Returns how far a peer has drifted ahead, which a restart must not mistake for downtime.
    pub fn get_peer_drift_ms(&self) -> u64 {
        let drifts_ms = self.peers.values().map(|peer| peer.drift_ms);
        drifts_ms.max().unwrap_or(self.stored_drift_ms)
    }

    /// Returns the wall clock minus the confirmed time, or minus a peer's if that differs more. A peer
    /// counts only if its own two clocks agree.
    pub fn compute_offset_ms(&self) -> i64 {
        let times =
            (self.iterate_peers()).map(|peer| peer.extrapolate_time(self.reading.monotonic_ms));
        let consistent =
            times.filter(|time| time.wall_ms.abs_diff(time.confirmed_ms) <= AGREEMENT_TOLERANCE_MS);
        let wall_ms = self.reading.wall_ms;
        let times_ms = consistent
            .map(|time| time.confirmed_ms)
            .filter(|time_ms| time_ms.abs_diff(wall_ms) > AGREEMENT_TOLERANCE_MS);
        let time_ms = times_ms
            .chain([self.confirmed_ms])
            .max_by_key(|time_ms| time_ms.abs_diff(wall_ms));
        wall_ms
            .wrapping_sub(time_ms.unwrap_or(wall_ms))
            .cast_signed()
    }

    /// Adopts the wall clock if it is within `tolerance_ms` of `reference_ms`.
    pub fn confirm_wall_clock(&mut self, reference_ms: u64, tolerance_ms: u64) -> bool {
        let is_confirmed = self.reading.wall_ms.abs_diff(reference_ms) <= tolerance_ms;
        if is_confirmed {
            (self.confirmed_ms, self.has_gap) = (self.reading.wall_ms, false);
        }
        is_confirmed
    }

    /// Only for a service that has no key yet.
    pub fn confirm_agreed_time(&mut self) {
        self.confirmed_ms = self.compute_agreed_ms();
    }

    /// A peer that has stopped counts for long enough to have its lead adopted.
    fn iterate_peers(&self) -> impl Iterator<Item = &PeerReading> {
        let min_ms = (self.reading.monotonic_ms).saturating_sub(2 * self.max_delay_ms);
        self.peers
            .values()
            .filter(move |peer| peer.monotonic_ms >= min_ms)
    }

    /// Takes the median of three independent sources: both wall clocks and the monotonic estimate.
    /// The median lies between the two correct ones, whichever single source is wrong.
    fn combine_times(&self, peer: &PeerReading) -> u64 {
        let (wall_ms, time) = (
            self.reading.wall_ms,
            peer.extrapolate_time(self.reading.monotonic_ms),
        );
        let peer_wall_ms = time.wall_ms;
        if wall_ms.abs_diff(peer_wall_ms) <= AGREEMENT_TOLERANCE_MS {
            return wall_ms;
        }
        // A slew moves both clocks of the peer, so its estimate only measures what this replica's lacks.
        let missed_ms =
            (time.confirmed_ms).saturating_sub(self.confirmed_ms.saturating_add(peer.drift_ms));
        let mut estimate_ms = self.confirmed_ms + missed_ms;
        // A peer that drifts may also have done so meanwhile.
        if peer.drift_ms > AGREEMENT_TOLERANCE_MS
            && estimate_ms.abs_diff(wall_ms) <= missed_ms / SLEW_DIVISOR + AGREEMENT_TOLERANCE_MS
        {
            estimate_ms = estimate_ms.min(wall_ms);
        }
        let (earlier_ms, later_ms) = (wall_ms.min(peer_wall_ms), wall_ms.max(peer_wall_ms));
        // After an outage of both, the estimate is only a lower bound. It refutes a wall clock
        // below it, which leaves one source.
        let is_refuted = earlier_ms.saturating_add(AGREEMENT_TOLERANCE_MS) < estimate_ms;
        match self.has_gap && peer.has_gap && is_refuted {
            true => later_ms,
            false => estimate_ms.clamp(earlier_ms, later_ms),
        }
    }

    /// Adopts an earlier agreed time at once, and a later one once its lead has lasted.
    fn follow_agreed_time(&mut self) {
        let (agreed_ms, now_ms) = (self.compute_agreed_ms(), self.reading.monotonic_ms);
        let size_ms = agreed_ms.saturating_sub(self.confirmed_ms);
        let lead = (self.lead.take())
            .filter(|lead| size_ms <= lead.size_ms.saturating_add(AGREEMENT_TOLERANCE_MS))
            .unwrap_or(Lead {
                size_ms,
                start_monotonic_ms: now_ms,
            });
        let delay_ms = match self.has_gap && size_ms <= self.max_gap_ms {
            true => 0,
            false => (self.max_delay_ms).min(size_ms.saturating_mul(LEAD_DELAY_FACTOR)),
        };
        if now_ms < lead.start_monotonic_ms + delay_ms {
            self.lead = Some(lead);
        } else {
            self.confirmed_ms = agreed_ms;
            self.has_gap &= self.reading.wall_ms.abs_diff(agreed_ms) > AGREEMENT_TOLERANCE_MS;
        }
    }
}
