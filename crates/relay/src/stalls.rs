//! The collectors to avoid because a request stalled there, although their health checks may pass.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// An earlier failure is a refusal, which delays nothing.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
const MIN_BACKOFF: Duration = Duration::from_secs(30);
const MAX_BACKOFF: Duration = Duration::from_secs(480);

/// By URL, the start and the duration of the last backoff.
#[derive(Default)]
pub(crate) struct StallBackoffs(BTreeMap<String, (Instant, Duration)>);

impl StallBackoffs {
    pub fn is_avoided(&self, url: &str, now: Instant) -> bool {
        (self.0.get(url)).is_some_and(|&(start_time, backoff)| now < start_time + backoff)
    }

    /// Records a failed request. The backoff doubles if the collector stalls again soon after one.
    pub fn record_failure(&mut self, url: &str, sent_time: Instant, now: Instant) {
        if now - sent_time < MIN_STALL_DURATION {
            return;
        }
        let backoff = match self.0.get(url) {
            Some(&(start_time, backoff)) if sent_time < start_time + backoff => return,
            Some(&(start_time, backoff)) if sent_time < start_time + 2 * backoff => {
                MAX_BACKOFF.min(2 * backoff)
            }
            _ => MIN_BACKOFF,
        };
        tracing::warn!(
            url,
            ?backoff,
            "avoiding a collector at which a request stalled"
        );
        self.0.insert(url.to_owned(), (now, backoff));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_doubles_only_for_a_stall_soon_after_the_previous_backoff() {
        let (mut backoffs, start_time) = (StallBackoffs::default(), Instant::now());
        let to_time = |time_s| start_time + Duration::from_secs(time_s);
        // When a request is sent, when it fails, and until when the collector is then avoided.
        for (sent_s, failed_s, end_s) in [(0, 15, 45), (5, 20, 45), (50, 65, 125), (200, 215, 245)]
        {
            backoffs.record_failure("a", to_time(sent_s), to_time(failed_s));
            let results =
                [end_s - 1, end_s].map(|time_s| backoffs.is_avoided("a", to_time(time_s)));
            assert_eq!(results, [true, false], "sent_s={sent_s}");
        }
        backoffs.record_failure("b", start_time, start_time);
        assert!(!backoffs.is_avoided("b", start_time));
    }
}
