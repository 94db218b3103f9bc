//! The wall clocks by which a relay schedules envelopes.
//!
//! A clock that is wrongly ahead would make all envelopes overdue at once, so that those of one upload
//! arrive together, and a clock that is behind would make them late. So the times in a file's header
//! are by the median of the relay, each neighbor and the collectors. The collectors together have one
//! vote, because they must not be able to shorten a wait.
//!
//! Every offset here is a Unix time minus the relay's monotonic time.

use std::collections::BTreeMap;

use crate::Now;
use crate::state::peers::Peers;

/// A smaller difference can be the time that an answer has taken.
const TOLERANCE_MS: u64 = 2000;
/// The clock of the deadlines follows a step at this fraction of the elapsed time.
const SLEW_DIVISOR: i64 = 10;

pub(crate) struct Clock {
    /// By peer index.
    peer_offsets_ms: BTreeMap<usize, i64>,
    collector_offset_ms: Option<i64>,
    /// The median at the last update, until a collector has voted and each neighbor was asked.
    start_offset_ms: Option<i64>,
    slewed_offset_ms: i64,
    updated_ms: i64,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self {
            peer_offsets_ms: BTreeMap::new(),
            collector_offset_ms: None,
            start_offset_ms: Some(now.get_offset_ms()),
            slewed_offset_ms: now.get_offset_ms(),
            updated_ms: now.monotonic_ms as i64,
        }
    }

    pub fn record_peer_time(&mut self, peer_index: usize, unix_ms: u64, now: Now) {
        (self.peer_offsets_ms).insert(peer_index, measure_offset_ms(unix_ms, now));
    }

    pub fn record_collector_time(&mut self, unix_ms: u64, now: Now) {
        self.collector_offset_ms = Some(measure_offset_ms(unix_ms, now));
    }

    /// Between two middle votes, it takes the time that is nearest to the relay's own.
    pub fn get_median_offset_ms(&self, now: Now) -> i64 {
        let votes_ms = self.peer_offsets_ms.values().copied();
        let mut votes_ms = Vec::from_iter(votes_ms.chain(self.collector_offset_ms));
        votes_ms.push(now.get_offset_ms());
        votes_ms.sort_unstable();
        let vote_count = votes_ms.len();
        (now.get_offset_ms()).clamp(votes_ms[(vote_count - 1) / 2], votes_ms[vote_count / 2])
    }

    /// Returns the offset of a clock that follows a step forward slowly, and a step back at once.
    pub fn get_slewed_offset_ms(&self, now: Now) -> i64 {
        self.slewed_offset_ms.min(now.get_offset_ms())
    }

    /// Returns whether the first votes have corrected the time at which the process has started.
    pub fn update_offsets(&mut self, peers: &Peers, now: Now) -> bool {
        (self.peer_offsets_ms).retain(|index, _| peers.neighbors().contains(index));
        let max_change_ms = (now.monotonic_ms as i64 - self.updated_ms) / SLEW_DIVISOR;
        self.updated_ms = now.monotonic_ms as i64;
        self.slewed_offset_ms +=
            (now.get_offset_ms() - self.slewed_offset_ms).clamp(-max_change_ms, max_change_ms);

        let median_ms = self.get_median_offset_ms(now);
        let is_corrected = (self.start_offset_ms)
            .is_some_and(|offset_ms| offset_ms.abs_diff(median_ms) > TOLERANCE_MS);
        if is_corrected {
            (self.start_offset_ms, self.slewed_offset_ms) = (Some(median_ms), median_ms);
        }
        let has_asked_peers = !peers.neighbors().is_empty()
            && (peers.iterate_neighbors()).all(|peer| peer.is_responsive.is_some());
        if has_asked_peers && self.collector_offset_ms.is_some() {
            self.start_offset_ms = None;
        }
        is_corrected
    }
}

/// Returns the offset of another server's clock, whose reading `unix_ms` has arrived `now`.
fn measure_offset_ms(unix_ms: u64, now: Now) -> i64 {
    // The limit keeps every difference of two offsets within range.
    let unix_ms = unix_ms.min(1 << 60);
    match unix_ms.abs_diff(now.unix_ms) <= TOLERANCE_MS {
        true => now.get_offset_ms(),
        false => Now { unix_ms, ..now }.get_offset_ms(),
    }
}
