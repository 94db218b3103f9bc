//! What a relay has measured of its links to the peers.

use std::collections::BTreeMap;

use super::journal::COMMIT_TIMEOUT_MS;
use crate::state::disk_health::SLOW_WRITE_MS;

/// A round trip counts for between one and two of these periods.
const SAMPLE_PERIOD_MS: i64 = 30_000;
/// Pacing and a lost packet make a commit take this many round trips, at any rate of its link.
pub(super) const COMMIT_ROUND_TRIP_COUNT: i64 = 4;
/// For this long after a slow commit, new files go to the other successor.
const SLOW_LINK_MS: i64 = 30_000;

#[derive(Default)]
pub(super) struct Links {
    /// By peer index.
    links: BTreeMap<usize, Link>,
    last_commit_duration_ms: Option<i64>,
    last_commit_end_ms: i64,
}

#[derive(Default)]
struct Link {
    /// The shortest polls of the current and of the previous period.
    round_trips_ms: [Option<i64>; 2],
    period_end_ms: i64,
    slow_until_ms: i64,
}

impl Links {
    pub fn record_round_trip(&mut self, peer_index: usize, duration_ms: i64, now_ms: i64) {
        let link = self.links.entry(peer_index).or_default();
        if now_ms >= link.period_end_ms {
            link.round_trips_ms = [None, link.round_trips_ms[0]];
            link.period_end_ms = now_ms + SAMPLE_PERIOD_MS;
        }
        let shortest_ms = link.round_trips_ms[0].get_or_insert(duration_ms);
        *shortest_ms = duration_ms.min(*shortest_ms);
    }

    /// Returns the round trip without any queue, or 0 before the first answer.
    pub fn get_round_trip_ms(&self, peer_index: usize) -> i64 {
        let link = self.links.get(&peer_index);
        (link.and_then(|link| link.round_trips_ms.into_iter().flatten().min())).unwrap_or(0)
    }

    /// Returns the longest round trip to one of `peer_indexes`.
    pub fn find_max_round_trip_ms(&self, peer_indexes: &[usize]) -> i64 {
        let round_trips_ms = peer_indexes
            .iter()
            .map(|&index| self.get_round_trip_ms(index));
        round_trips_ms.max().unwrap_or(0)
    }

    /// Returns the age of a commit from which new files go to the other successor.
    pub fn get_slow_age_ms(&self, peer_index: usize) -> i64 {
        SLOW_WRITE_MS + COMMIT_ROUND_TRIP_COUNT * self.get_round_trip_ms(peer_index)
    }

    /// Returns the time without an answer from which a commit is overdue. A new connection needs two
    /// round trips to open, and up to seven more to send a commit.
    pub fn get_overdue_age_ms(&self, peer_index: usize) -> i64 {
        SLOW_WRITE_MS + 10 * self.get_round_trip_ms(peer_index)
    }

    pub fn record_commit(&mut self, duration_ms: i64, now_ms: i64) {
        (self.last_commit_duration_ms, self.last_commit_end_ms) = (Some(duration_ms), now_ms);
    }

    /// Returns when a commit of any journal last became durable.
    pub fn get_last_commit_end_ms(&self) -> i64 {
        self.last_commit_end_ms
    }

    /// Returns the time without an answer after which a successor may have failed.
    pub fn get_stall_timeout_ms(&self, peer_index: usize) -> i64 {
        let timeout_ms = match self.last_commit_duration_ms {
            Some(duration_ms) => self.get_slow_age_ms(peer_index).max(3 * duration_ms),
            None => self.get_overdue_age_ms(peer_index),
        };
        timeout_ms.min(COMMIT_TIMEOUT_MS / 2)
    }

    pub fn mark_slow(&mut self, peer_index: usize, now_ms: i64) {
        self.links.entry(peer_index).or_default().slow_until_ms = now_ms + SLOW_LINK_MS;
    }

    pub fn is_slow(&self, peer_index: usize, now_ms: i64) -> bool {
        self.get_slow_until_ms(peer_index, now_ms).is_some()
    }

    /// Returns `None` unless the link counts as slow. Of two slow links, the lower value is better.
    pub fn get_slow_until_ms(&self, peer_index: usize, now_ms: i64) -> Option<i64> {
        Some(self.links.get(&peer_index)?.slow_until_ms).filter(|&time_ms| now_ms < time_ms)
    }
}
