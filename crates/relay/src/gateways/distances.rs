//! Selects the nearest collectors that keep up, because traffic between regions is slow and costs money.

use std::collections::{BTreeMap, VecDeque};

/// A busy machine answers some health checks late, so the fastest of this many is the round trip.
const SAMPLE_COUNT: usize = 16;
/// By how much the first check may exceed the round trip, because it also opens the connection and
/// may be late. Each further sample halves this.
const FIRST_SAMPLE_ERROR_MS: u64 = 250;
/// Collectors whose round trips differ by at most this, such as those of one region, share the load.
const TOLERANCE_MS: u64 = 10;
/// A collector holds a batch for up to 2 s to share its commit. Any longer wait shows a queue.
const MAX_SERVICE_TIME_MS: u64 = 2500;
const BUSY_DURATION_MS: u64 = 5000;

/// What a relay has measured of each collector, by URL.
#[derive(Default)]
pub(super) struct Distances(BTreeMap<String, Distance>);

#[derive(Default)]
struct Distance {
    round_trips_ms: VecDeque<u64>,
    busy_until_ms: u64,
}

impl Distances {
    pub fn record_round_trip(&mut self, url: &str, duration_ms: u64) {
        let samples = &mut self.0.entry(url.into()).or_default().round_trips_ms;
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(duration_ms);
    }

    /// A collector that fails a request or answers it late counts as busy for a while.
    pub fn record_request(&mut self, url: &str, has_failed: bool, sent_ms: u64, now_ms: u64) {
        if let Some(distance) = self.0.get_mut(url)
            && (has_failed || now_ms - sent_ms > MAX_SERVICE_TIME_MS + 2 * distance.round_trip_ms())
        {
            distance.busy_until_ms = now_ms + BUSY_DURATION_MS;
        }
    }

    /// Keeps the collectors that are at most as far as the nearest one that is not busy. A busy one thus
    /// keeps a share of the requests, and all share them if all are busy.
    pub fn filter_collectors(&self, urls: &mut Vec<&String>, now_ms: u64) {
        let distances = urls.iter().filter_map(|&url| self.0.get(url));
        let available = distances.filter(|distance| now_ms >= distance.busy_until_ms);
        if let Some(nearest_ms) = available.map(Distance::round_trip_ms).min() {
            urls.retain(|&url| {
                (self.0.get(url)).is_some_and(|each| {
                    each.round_trip_ms() <= nearest_ms + TOLERANCE_MS + each.estimate_error_ms()
                })
            });
        }
    }
}

impl Distance {
    fn round_trip_ms(&self) -> u64 {
        self.round_trips_ms.iter().copied().min().unwrap_or(0)
    }

    fn estimate_error_ms(&self) -> u64 {
        (2 * FIRST_SAMPLE_ERROR_MS) >> self.round_trips_ms.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_collectors(distances: &Distances, now_ms: u64) -> String {
        let all_urls = ["a", "b", "c", "d"].map(String::from);
        let mut urls = Vec::from_iter(&all_urls);
        distances.filter_collectors(&mut urls, now_ms);
        urls.into_iter().cloned().collect()
    }

    fn create_distances() -> Distances {
        let mut distances = Distances::default();
        assert_eq!(select_collectors(&distances, 0), "abcd");
        for (url, duration_ms) in [("a", 1), ("b", 11), ("c", 80), ("d", 150)] {
            (0..SAMPLE_COUNT).for_each(|_| distances.record_round_trip(url, duration_ms));
        }
        distances
    }

    #[test]
    fn farther_collectors_share_the_load_while_the_nearer_ones_are_busy() {
        let mut distances = create_distances();
        distances.record_request("a", false, 0, 2502);
        distances.record_request("b", false, 0, 2522);
        assert_eq!(select_collectors(&distances, 3000), "ab");
        for (url, expected) in [("a", "ab"), ("b", "abc"), ("c", "abcd"), ("d", "abcd")] {
            distances.record_request(url, url == "b", if url == "b" { 3000 } else { 0 }, 3000);
            assert_eq!(select_collectors(&distances, 7999), expected);
        }
        assert_eq!(select_collectors(&distances, 8000), "ab");
    }

    #[test]
    fn first_checks_exclude_a_collector_only_by_a_large_difference() {
        let mut distances = Distances::default();
        for expected in ["abc", "abc", "ab", "ab", "a"] {
            for (url, duration_ms) in [("a", 1), ("b", 40), ("c", 80), ("d", 262)] {
                distances.record_round_trip(url, duration_ms);
            }
            assert_eq!(select_collectors(&distances, 0), expected);
        }
    }

    #[test]
    fn collector_is_far_only_after_all_of_its_recent_checks_were_slow() {
        let mut distances = create_distances();
        (1..SAMPLE_COUNT).for_each(|_| distances.record_round_trip("a", 40));
        assert_eq!(select_collectors(&distances, 0), "ab");
        distances.record_round_trip("a", 40);
        assert_eq!(select_collectors(&distances, 0), "b");
    }
}
