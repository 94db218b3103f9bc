//! A model of the DNS names that lead a client to the relays of the nearest regions.
//!
//! With `n` relays, the names `0..n` lead to the nearest region that has a healthy relay, and the
//! fallback names `n..2n` to the next one. The regions follow from the time to connect to each relay.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::addresses::{REGION_COUNT, find_client_region, get_source_address};
use crate::Endpoint;

/// How long the names keep leading to a failed relay: two checks at an interval of 10 s, and a TTL of 10 s.
const FAILOVER_DELAY: Duration = Duration::from_secs(30);
/// The model checks more often than a DNS service, so that every failover takes `FAILOVER_DELAY`.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_SAMPLE_COUNT: usize = 4;
/// A larger gap between the connect times of two relays separates two regions.
const MAX_GAP_IN_REGION: Duration = Duration::from_millis(20);

pub(super) struct GeographicDns {
    /// For each region of this process's clients: the relays of each region, nearest region first.
    views: Vec<Vec<Vec<usize>>>,
    /// When each relay last passed a health check.
    health_times: Arc<[Mutex<Instant>]>,
    _checks: JoinSet<()>,
}

impl GeographicDns {
    /// Measures the distance to each of `relays`, and checks their health until it is dropped.
    pub async fn start(relays: &Arc<[Endpoint]>, has_regions: bool) -> Self {
        let region_count = if has_regions { REGION_COUNT } else { 1 };
        let views = join_all((0..region_count as u64).map(async |client| {
            let source = has_regions.then(|| get_source_address(client, true));
            let times = relays
                .iter()
                .map(|relay| measure_connect_time(relay, source));
            group_by_distance(&join_all(times).await)
        }));
        let views = views.await;
        let health_times = Arc::from_iter(relays.iter().map(|_| Mutex::new(Instant::now())));
        let checks = (0..relays.len()).map(|index| {
            let (relays, health_times): (_, Arc<[Mutex<_>]>) =
                (relays.clone(), Arc::clone(&health_times));
            async move {
                loop {
                    if timeout(CHECK_TIMEOUT, is_healthy(&relays[index])).await == Ok(true) {
                        *health_times[index].lock() = Instant::now();
                    }
                    sleep(CHECK_INTERVAL).await;
                }
            }
        });
        Self {
            views,
            _checks: checks.collect(),
            health_times,
        }
    }

    /// Returns the index of the relay to which the name `name_index` leads the client at `source`.
    pub fn resolve_name(&self, name_index: usize, source: Ipv4Addr) -> usize {
        let (relay_count, now) = (self.health_times.len(), Instant::now());
        let is_listed = |&index: &usize| now - *self.health_times[index].lock() < FAILOVER_DELAY;
        let regions = self.views[find_client_region(source).unwrap_or(0)].iter();
        let relays = regions
            .map(|indexes| Vec::from_iter(indexes.iter().copied().filter(is_listed)))
            .filter(|indexes| !indexes.is_empty())
            .take(1 + name_index / relay_count)
            .last();
        let number = name_index % relay_count;
        relays.map_or(number, |indexes| indexes[number % indexes.len()])
    }
}

async fn measure_connect_time(relay: &Endpoint, source: Option<Ipv4Addr>) -> Duration {
    let mut min_duration = CHECK_TIMEOUT;
    for _ in 0..CONNECT_SAMPLE_COUNT {
        let start_time = Instant::now();
        if let Ok(Ok(connection)) = timeout(CHECK_TIMEOUT, relay.connect_from(source)).await {
            min_duration = min_duration.min(start_time.elapsed());
            connection.close().await;
        }
    }
    min_duration
}

async fn is_healthy(relay: &Endpoint) -> bool {
    let Ok(mut connection) = relay.connect().await else {
        return false;
    };
    let response = connection.send_request(relay, "/healthz", "", None).await;
    connection.close().await;
    response.is_ok_and(|response| response.status == 200)
}

/// Returns the indexes of `connect_times` by region, nearest region first.
fn group_by_distance(connect_times: &[Duration]) -> Vec<Vec<usize>> {
    let mut indexes = Vec::from_iter(0..connect_times.len());
    indexes.sort_by_key(|&index| connect_times[index]);
    let groups = indexes
        .chunk_by_mut(|&near, &far| connect_times[far] - connect_times[near] <= MAX_GAP_IN_REGION);
    // All processes must agree on the relay of each name.
    Vec::from_iter(groups.map(|group| {
        group.sort_unstable();
        group.to_vec()
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn names_lead_to_the_two_nearest_regions_with_a_healthy_relay() {
        let connect_times = [160, 21, 240, 170, 1, 245].map(Duration::from_millis);
        let dns = GeographicDns {
            views: vec![group_by_distance(&connect_times)],
            health_times: [(); 6].map(|()| Mutex::new(Instant::now())).into(),
            _checks: JoinSet::new(),
        };
        let resolve_names =
            || [0, 1, 2, 6, 7].map(|name| dns.resolve_name(name, Ipv4Addr::LOCALHOST));
        assert_eq!(resolve_names(), [1, 4, 1, 0, 3]);
        for (failed_index, expected) in [
            (1, [4, 4, 4, 0, 3]),
            (4, [0, 3, 0, 2, 5]),
            (0, [3, 3, 3, 2, 5]),
            (3, [2, 5, 2, 2, 5]),
        ] {
            *dns.health_times[failed_index].lock() -= FAILOVER_DELAY;
            assert_eq!(resolve_names(), expected);
        }
    }
}
