//! A limit per client address that stores no address.
//!
//! A keyed hash maps each address to one of a fixed number of buckets. A bucket has the time at
//! which it is full again (the generic cell rate algorithm). 4,096 IPv4 addresses share each
//! bucket, so even the table and its key together identify no client.
//!
//! Small requests would take each token as it arrives, and a large request would never find enough.
//! So a request may leave a negative balance if it is of a larger size class than the last one
//! admitted. The balance stays above minus twice the largest request, and the sustained rate holds.

use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::iter::repeat_n;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::ClientAddress;

const BUCKET_COUNT: usize = 1 << 20;

/// A token bucket for each client address.
pub struct RateLimiter<S = RandomState> {
    full_at_ns: Box<[AtomicU64]>,
    /// The binary logarithm of the last admitted token count, rounded up.
    last_size_classes: Box<[AtomicU8]>,
    hasher: S,
    token_cost_ns: u64,
    burst_ns: u64,
}

impl<S: BuildHasher + Default> RateLimiter<S> {
    /// `tokens_per_s` is at least 1.
    pub fn new(tokens_per_s: u32, burst_tokens: u32) -> Self {
        // A cost of 0 would also make the burst 0.
        let token_cost_ns = (1_000_000_000 / u64::from(tokens_per_s)).max(1);
        Self {
            // `black_box` forces a write to each page. Otherwise its first request would fault twice.
            full_at_ns: repeat_n(black_box(0), BUCKET_COUNT)
                .map(AtomicU64::new)
                .collect(),
            last_size_classes: repeat_n(black_box(0), BUCKET_COUNT)
                .map(AtomicU8::new)
                .collect(),
            hasher: S::default(),
            token_cost_ns,
            burst_ns: token_cost_ns * u64::from(burst_tokens),
        }
    }

    /// Returns a keyed hash of `address`.
    pub fn hash_address(&self, address: ClientAddress) -> u64 {
        self.hasher.hash_one(address)
    }

    /// Takes `token_count` tokens, or takes none and returns the time until they are available.
    pub fn acquire_tokens(
        &self,
        address: ClientAddress,
        token_count: usize,
        uptime: Duration,
    ) -> Result<(), Duration> {
        let index = self.get_bucket_index(address);
        let (now_ns, cost_ns) = (uptime.as_nanos() as u64, self.get_cost_ns(token_count));
        let size_class = token_count.next_power_of_two().ilog2() as u8;
        let last_size_class = self.last_size_classes[index].load(Relaxed);
        let mut limit_ns = now_ns + self.burst_ns;
        if size_class > last_size_class {
            limit_ns += cost_ns + self.get_cost_ns((1 << last_size_class) - 1);
        }
        let add_cost = |full_at_ns: u64| full_at_ns.max(now_ns) + cost_ns;
        self.full_at_ns[index]
            .fetch_update(Relaxed, Relaxed, |full_at_ns| {
                Some(add_cost(full_at_ns)).filter(|&time_ns| time_ns <= limit_ns)
            })
            .map(|_| self.last_size_classes[index].store(size_class, Relaxed))
            .map_err(|full_at_ns| Duration::from_nanos(add_cost(full_at_ns) - limit_ns))
            .inspect_err(|_| address.check_refused_address())
    }

    /// Returns the tokens of a request that the server refused after [`Self::acquire_tokens`].
    ///
    /// This is no destructor, because a client that disconnects may still have had its effect.
    pub fn release_tokens(&self, address: ClientAddress, token_count: usize) {
        self.full_at_ns[self.get_bucket_index(address)]
            .fetch_sub(self.get_cost_ns(token_count), Relaxed);
    }

    fn get_bucket_index(&self, address: ClientAddress) -> usize {
        self.hash_address(address) as usize % BUCKET_COUNT
    }

    fn get_cost_ns(&self, token_count: usize) -> u64 {
        token_count as u64 * self.token_cost_ns
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use super::*;

    const ADDRESS: ClientAddress = ClientAddress(IpAddr::V4(Ipv4Addr::LOCALHOST));

    #[test]
    fn bucket_refills_at_the_sustained_rate_up_to_the_burst() {
        let limiter: RateLimiter = RateLimiter::new(10, 4096);
        let acquire_tokens =
            |count, uptime_s| limiter.acquire_tokens(ADDRESS, count, Duration::from_secs(uptime_s));
        assert_eq!(acquire_tokens(4096, 0), Ok(()));
        assert_eq!(acquire_tokens(20, 0), Err(Duration::from_secs(2)));
        assert!(acquire_tokens(21, 2).is_err());
        assert_eq!(acquire_tokens(20, 2), Ok(()));
        assert_eq!(acquire_tokens(4096, 1_000_000), Ok(()));
        assert!(acquire_tokens(1, 1_000_000).is_err());
        limiter.release_tokens(ADDRESS, 4096);
        assert_eq!(acquire_tokens(4096, 1_000_000), Ok(()));
    }

    #[test]
    fn highest_limit_admits_requests_whose_clock_readings_are_reordered() {
        let limiter: RateLimiter = RateLimiter::new(u32::MAX, u32::MAX);
        for uptime in [2, 1].map(Duration::from_millis) {
            assert_eq!(limiter.acquire_tokens(ADDRESS, 256, uptime), Ok(()));
        }
    }

    #[test]
    fn every_request_size_is_served_within_the_sustained_rate() {
        let limiter: RateLimiter = RateLimiter::new(10, 1024);
        // The smaller requests repeat far more often than the bucket allows.
        let mut clients = [(1, 10, 0), (25, 100, 0), (200, 5000, 0)];
        for uptime_ms in (0..1_000_000).step_by(10) {
            for (token_count, interval_ms, served_count) in &mut clients {
                let uptime = Duration::from_millis(uptime_ms);
                if uptime_ms % *interval_ms == 0 {
                    let is_served = limiter
                        .acquire_tokens(ADDRESS, *token_count, uptime)
                        .is_ok();
                    // The first seconds are the burst.
                    *served_count += usize::from(is_served && uptime_ms > 10_000);
                }
            }
        }
        assert!(clients.iter().all(|client| client.2 >= 20), "{clients:?}");
        let token_count: usize = clients.iter().map(|client| client.0 * client.2).sum();
        assert!(token_count <= 10 * 990 + 2 * 200, "{clients:?}");
    }
}
