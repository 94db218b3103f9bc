//! The collectors to avoid because a request stalled there, although their health checks may pass.

use std::borrow::Borrow;
use std::collections::BTreeMap;

/// An earlier failure is a refusal, which delays nothing.
const MIN_STALL_DURATION_MS: u64 = 1000;
const MIN_BACKOFF_MS: u64 = 30_000;
const MAX_BACKOFF_MS: u64 = 480_000;

/// The monotonic start time and the duration of each collector's last backoff.
pub struct StallBackoffs<Id>(BTreeMap<Id, (u64, u64)>);

impl<Id> Default for StallBackoffs<Id> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Id: Clone + Ord> StallBackoffs<Id> {
    /// Removes the collectors that are in a backoff from `ids`, unless all are.
    pub fn filter_collectors<T: Borrow<Id>>(&self, ids: &mut Vec<T>, now_ms: u64) {
        let is_usable = |id: &T| {
            (self.0.get(id.borrow()))
                .is_none_or(|&(start_ms, backoff_ms)| now_ms >= start_ms + backoff_ms)
        };
        if ids.iter().any(is_usable) {
            ids.retain(is_usable);
        }
    }

    /// Records a failed request. The backoff doubles if the collector stalls again soon after one.
    pub fn record_failure(&mut self, id: &Id, sent_ms: u64, now_ms: u64) {
        if now_ms - sent_ms < MIN_STALL_DURATION_MS {
            return;
        }
        let backoff_ms = match self.0.get(id) {
            Some(&(start_ms, backoff_ms)) if sent_ms < start_ms + backoff_ms => return,
            Some(&(start_ms, backoff_ms)) if sent_ms < start_ms + 2 * backoff_ms => {
                MAX_BACKOFF_MS.min(2 * backoff_ms)
            }
            _ => MIN_BACKOFF_MS,
        };
        self.0.insert(id.clone(), (now_ms, backoff_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_doubles_only_for_a_stall_soon_after_the_previous_backoff() {
        let mut backoffs = StallBackoffs::<u8>::default();
        // Collector 1 only refuses.
        backoffs.record_failure(&1, 0, 999);
        // When a request is sent, when it fails, and until when the collector is then avoided.
        for (sent_s, failed_s, end_s) in [(0, 15, 45), (5, 20, 45), (50, 65, 125), (200, 215, 245)]
        {
            backoffs.record_failure(&0, 1000 * sent_s, 1000 * failed_s);
            for (time_s, expected) in [(failed_s, &[1][..]), (end_s - 1, &[1]), (end_s, &[0, 1])] {
                let mut ids = vec![0, 1];
                backoffs.filter_collectors(&mut ids, 1000 * time_s);
                assert_eq!(ids, expected, "sent_s={sent_s}, time_s={time_s}");
            }
        }
    }
}
