//! The quota of each client address, and the networks that count as distinct sources. No I/O.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use asterism_http::{ClientAddress, Problem, RateLimiter, StatusCode};

use crate::RateLimitConfig;

/// A token pays for one envelope, or for holding this many bytes for `max_delay`.
const TOKEN_SIZE_BYTES: usize = 1024;
/// The smallest blocks that a registry allocates to a provider.
const IPV4_NETWORK_BITS: u32 = 24;
const IPV6_NETWORK_BITS: u32 = 32;

pub(crate) struct Quota {
    limiter: RateLimiter,
    burst_token_count: usize,
    network_hasher: RandomState,
}

/// The resources that one request uses.
#[derive(Clone, Copy)]
pub(crate) struct Cost {
    pub envelope_count: usize,
    pub size_bytes: usize,
    /// How long the relay may hold the bytes, as a multiple of `max_delay`.
    pub delay_factor: usize,
}

impl Quota {
    pub fn new(config: &RateLimitConfig) -> Self {
        Self {
            limiter: RateLimiter::new(config.envelopes_per_s, config.burst_envelopes),
            burst_token_count: config.burst_envelopes as usize,
            network_hasher: RandomState::new(),
        }
    }

    /// Charges `cost` to `address`, or returns the 429 problem.
    pub fn charge_cost(
        &self,
        address: ClientAddress,
        cost: Cost,
        uptime: Duration,
    ) -> Result<(), Problem> {
        let result = (self.limiter).acquire_tokens(address, self.count_tokens(cost), uptime);
        result.map_err(build_quota_refusal)
    }

    /// Reverts [`Self::charge_cost`] for a request that had no effect.
    pub fn refund_cost(&self, address: ClientAddress, cost: Cost) {
        (self.limiter).release_tokens(address, self.count_tokens(cost));
    }

    /// Returns a keyed hash that is equal for all addresses of one network.
    pub fn hash_network(&self, ClientAddress(address): ClientAddress) -> u64 {
        let prefix = match address {
            IpAddr::V4(address) => u128::from(address.to_bits() >> (32 - IPV4_NETWORK_BITS)),
            IpAddr::V6(address) => address.to_bits() >> (128 - IPV6_NETWORK_BITS),
        };
        self.network_hasher.hash_one((address.is_ipv4(), prefix))
    }

    /// A full bucket admits any request.
    fn count_tokens(&self, cost: Cost) -> usize {
        (cost.size_bytes * cost.delay_factor / TOKEN_SIZE_BYTES)
            .max(cost.envelope_count)
            .min(self.burst_token_count)
    }
}

pub(crate) fn build_quota_refusal(delay: Duration) -> Problem {
    let detail = "the client's address has used its quota";
    Problem::new(StatusCode::TOO_MANY_REQUESTS, detail).with_retry_after(delay.as_secs() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_address(text: &str) -> ClientAddress {
        text.parse::<IpAddr>().unwrap().into()
    }

    /// Returns how many of `upload_count` uploads, evenly spread over `duration_s`, are admitted.
    fn count_admitted(
        (envelope_count, envelope_size_bytes, delay_factor): (usize, usize, usize),
        upload_count: u32,
        duration_s: u64,
    ) -> usize {
        let (quota, address) = (Quota::new(&Default::default()), parse_address("192.0.2.1"));
        let cost = Cost {
            envelope_count,
            size_bytes: envelope_count * envelope_size_bytes,
            delay_factor,
        };
        let interval = Duration::from_secs(duration_s) / upload_count;
        (0..upload_count)
            .filter(|&index| quota.charge_cost(address, cost, interval * index).is_ok())
            .count()
    }

    #[test]
    fn largest_uploads_are_charged_by_size_and_holding_time() {
        // The burst is 64 MiB, and 38 s add 3.7 MiB.
        assert_eq!(count_admitted((16, 32 << 10, 1), 12_000, 38), 135);
        assert_eq!(count_admitted((16, 32 << 10, 20), 12_000, 38), 6);
    }

    #[test]
    fn address_of_30_000_clients_is_never_refused() {
        // The evening peak is 7.5 times the daily average.
        assert_eq!(count_admitted((32, 1024, 1), 9375, 3600), 9375);
        assert_eq!(count_admitted((32, 384, 20), 30_000, 86_400), 30_000);
    }

    #[test]
    fn addresses_of_one_network_are_one_source() {
        let quota = Quota::new(&Default::default());
        for addresses in [
            ["192.0.2.1", "::ffff:192.0.2.255", "192.0.3.1"],
            ["2001:db8::1", "2001:db8:ffff:ff00::1", "2001:db9::1"],
        ] {
            let [source, same_network, other_network] =
                addresses.map(|address| quota.hash_network(parse_address(address)));
            assert_eq!(source, same_network);
            assert_ne!(source, other_network);
        }
    }
}
