//! Refuses uploads while they wait much longer here than at other relays.
//!
//! A refused client tries another relay at once, but one that three relays refuse waits for a minute. So
//! a long queue alone is no reason to refuse: the neighbors must report that theirs are short.

use super::links::Links;
use crate::state::peers::Peers;

/// A shorter wait, apart from the round trips, is never refused.
const MIN_AGE_LIMIT_MS: i64 = 100;
/// A commit takes two round trips, and a refused client needs four to reach a relay in another region.
const ROUND_TRIP_COUNT: i64 = 6;
/// A queue that is too old for less time has met a single slow write or a lost packet.
const SUSTAINED_DELAY_MS: i64 = 750;
/// The uploads that find out whether a link has recovered are slow. So the period doubles each time.
const MIN_REFUSAL_PERIOD_MS: i64 = 2000;
const MAX_REFUSAL_PERIOD_MS: i64 = 8000;
/// A queue that is too old again this soon after a refusal period starts the next one at once.
const PROBATION_MS: i64 = 3000;
/// An older confirmation says nothing about the present.
const SAMPLE_LIFETIME_MS: i64 = 2000;
const SMOOTHING_DIVISOR: i64 = 4;

#[derive(Default)]
pub(super) struct LoadShedder {
    /// `None` unless enough neighbors take uploads.
    age_limit_ms: Option<i64>,
    /// The limit that follows from each neighbor's last answer, and when that poll was sent.
    neighbor_limits_ms: Vec<(Option<i64>, i64)>,
    /// The smoothed wait of the oldest upload of each commit, and the time of the last commit.
    mean_wait_ms: Option<(i64, i64)>,
    /// Since when the age of the queue has exceeded the limit.
    slow_since_ms: Option<i64>,
    refusal_end_ms: Option<i64>,
    refusal_period_ms: i64,
}

impl LoadShedder {
    pub fn is_refusing(&self, now_ms: i64) -> bool {
        self.age_limit_ms.is_some() && self.refusal_end_ms > Some(now_ms)
    }

    /// Derives the limit from the second fastest neighbor, because two must be able to take the load.
    pub fn update_limit(&mut self, peers: &Peers, links: &Links) {
        let distance_ms = ROUND_TRIP_COUNT * links.find_max_round_trip_ms(peers.successors());
        let reachable_peers = peers.iterate_neighbors().filter(|peer| peer.is_reachable());
        let mut limits_ms = Vec::from_iter(reachable_peers.map(|peer| {
            let wait_ms = (peer.extension.as_ref()).and_then(|each| each.confirmation_ms);
            let to_limit_ms = |wait_ms| MIN_AGE_LIMIT_MS.max(2 * i64::from(wait_ms)) + distance_ms;
            (wait_ms.map(to_limit_ms), peer.answered_ms)
        }));
        limits_ms.sort_by_key(|(limit_ms, _)| limit_ms.unwrap_or(i64::MAX));
        self.age_limit_ms = limits_ms
            .get(1)
            .or(limits_ms.first())
            .and_then(|each| each.0);
        self.neighbor_limits_ms = limits_ms;
    }

    /// Records a commit whose oldest upload has waited for `wait_ms`.
    pub fn record_confirmation(&mut self, wait_ms: i64, now_ms: i64) {
        let previous_ms = self.get_mean_wait_ms(now_ms);
        let mean_ms = previous_ms.map_or(wait_ms, |mean_ms| {
            mean_ms + (wait_ms - mean_ms) / SMOOTHING_DIVISOR
        });
        self.mean_wait_ms = Some((mean_ms, now_ms));
    }

    /// `age_ms` is that of the oldest unanswered upload.
    pub fn observe_queue(&mut self, age_ms: i64, now_ms: i64) {
        if self.age_limit_ms.is_none_or(|limit_ms| age_ms <= limit_ms) {
            self.slow_since_ms = None;
            return;
        }
        let since_ms = *self.slow_since_ms.get_or_insert(now_ms);
        // Only a later poll shows that the neighbors do not share the stall.
        let limits_ms = &self.neighbor_limits_ms;
        let faster_neighbors = limits_ms.iter().filter(|&&(limit_ms, polled_ms)| {
            polled_ms > since_ms && limit_ms.is_some_and(|limit_ms| age_ms > limit_ms)
        });
        let is_confirmed = now_ms - since_ms >= SUSTAINED_DELAY_MS
            && faster_neighbors.count() >= limits_ms.len().min(2);
        self.refusal_period_ms = match self.is_on_probation(now_ms) {
            true if self.is_refusing(now_ms) => self.refusal_period_ms,
            true => MAX_REFUSAL_PERIOD_MS.min(2 * self.refusal_period_ms),
            false if is_confirmed => MIN_REFUSAL_PERIOD_MS,
            false => return,
        };
        self.refusal_end_ms = Some(now_ms + self.refusal_period_ms);
    }

    /// Returns [`crate::message::PollExtension::confirmation_ms`].
    pub fn report_wait_ms(&self, queue_age_ms: i64, now_ms: i64) -> Option<u32> {
        let mean_ms = self
            .get_mean_wait_ms(now_ms)
            .filter(|_| !self.is_on_probation(now_ms))?;
        mean_ms.max(queue_age_ms).try_into().ok()
    }

    fn get_mean_wait_ms(&self, now_ms: i64) -> Option<i64> {
        let (mean_ms, time_ms) = self.mean_wait_ms?;
        (now_ms - time_ms < SAMPLE_LIFETIME_MS).then_some(mean_ms)
    }

    fn is_on_probation(&self, now_ms: i64) -> bool {
        self.refusal_end_ms > Some(now_ms - PROBATION_MS)
    }
}
