//! The address by which a client is limited, with or without proxies in front of the listener.
//!
//! Each proxy appends an entry to a header, after any entries that the client made up. The first
//! appended entry is the client's address. Only the operator knows how many the proxies append.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU8;
use std::sync::Once;

use hyper::HeaderMap;
use hyper::header::{FORWARDED, HeaderName};

/// Providers commonly delegate a /56 to one subscriber.
const IPV6_PREFIX_BITS: u32 = 56;

/// What a rate limit applies to: an IPv4 address or an IPv6 /56. It must not be stored or logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClientAddress(pub IpAddr);

impl ClientAddress {
    /// Logs one warning per process if a refused address is probably that of a proxy.
    pub(crate) fn check_refused_address(self) {
        static WARNING: Once = Once::new();
        let is_private = match self.0 {
            IpAddr::V4(address) => address.is_private() || address.is_loopback(),
            IpAddr::V6(address) => address.is_unique_local(),
        };
        if is_private {
            WARNING.call_once(|| {
                tracing::warn!("a private address exceeded its rate limit; if it is a proxy, set rate_limit.client_address_header and rate_limit.proxy_entry_count, or listener.proxy_protocol");
            });
        }
    }
}

impl From<IpAddr> for ClientAddress {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            // A translator to IPv6 puts the client's IPv4 address last, under 64:ff9b::/96 (RFC 6052)
            // or a /96 of 64:ff9b:1::/48 (RFC 8215). With a shorter prefix the last 16 bits are zero.
            IpAddr::V6(address) if matches!(address.segments(), [0x64, 0xff9b, 0 | 1, ..]) => {
                match address.segments() {
                    [_, _, 1, .., 0] => address.into(),
                    _ => Ipv4Addr::from_bits(address.to_bits() as u32).into(),
                }
            }
            IpAddr::V6(address) => {
                IpAddr::V6((address.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into())
            }
            address => address,
        })
    }
}

/// Finds the [`ClientAddress`] of requests. It has no state, so no request affects another.
pub struct AddressResolver {
    /// The header, and the number of entries that the proxies append to it.
    proxy_header: Option<(HeaderName, NonZeroU8)>,
}

/// An invalid proxy setting in a `rate_limit` section.
#[derive(Debug, thiserror::Error)]
pub enum ProxyConfigError {
    /// The name is malformed, or names a header whose entries are not bare addresses.
    #[error(
        "rate_limit.client_address_header is {0:?}, expected the name of a header that lists IP addresses, such as \"x-forwarded-for\""
    )]
    InvalidHeader(String),
    /// Only the header is set.
    #[error(
        "rate_limit.client_address_header requires rate_limit.proxy_entry_count, the number of entries that the proxies append to that header (1 if the last entry is the client's address)"
    )]
    MissingEntryCount,
    /// Only the count is set.
    #[error("rate_limit.proxy_entry_count requires rate_limit.client_address_header")]
    MissingHeader,
}

impl AddressResolver {
    /// Validates the settings `client_address_header` and `proxy_entry_count`.
    pub fn new(
        header_name: Option<&str>,
        entry_count: Option<NonZeroU8>,
    ) -> Result<Self, ProxyConfigError> {
        let parse_name = |name: &str| match HeaderName::try_from(name) {
            Ok(name) if name != FORWARDED => Ok(name),
            _ => Err(ProxyConfigError::InvalidHeader(name.into())),
        };
        match (header_name.map(parse_name).transpose()?, entry_count) {
            (Some(_), None) => Err(ProxyConfigError::MissingEntryCount),
            (None, Some(_)) => Err(ProxyConfigError::MissingHeader),
            (header_name, _) => Ok(Self {
                proxy_header: header_name.zip(entry_count),
            }),
        }
    }

    /// Call this only for a request that spends tokens: a proxy's health check would log a warning.
    pub fn resolve_address(&self, headers: &HeaderMap, peer_address: SocketAddr) -> ClientAddress {
        let Some((header_name, entry_count)) = &self.proxy_header else {
            return peer_address.ip().into();
        };
        let entry = (headers.get_all(header_name).iter())
            .flat_map(|value| value.as_bytes().split(|&byte| byte == b','))
            .nth_back(usize::from(entry_count.get()) - 1);
        if let Some(address) = entry.and_then(parse_entry) {
            return address.into();
        }
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(%header_name, entry_count, "a request has no address at rate_limit.proxy_entry_count in rate_limit.client_address_header; such requests share the quota of the address that they come from");
        });
        peer_address.ip().into()
    }
}

fn parse_entry(entry: &[u8]) -> Option<IpAddr> {
    let entry = str::from_utf8(entry).ok()?.trim();
    let parse_with_port = |_| entry.parse().map(|address: SocketAddr| address.ip());
    entry.parse().or_else(parse_with_port).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: &str = "10.0.0.1:5000";

    fn create_resolver(entry_count: u8) -> AddressResolver {
        AddressResolver::new(Some("X-Forwarded-For"), NonZeroU8::new(entry_count)).unwrap()
    }

    fn resolve_lines(resolver: &AddressResolver, lines: &[&str]) -> ClientAddress {
        let mut headers = HeaderMap::new();
        for line in lines {
            headers.append("x-forwarded-for", line.parse().unwrap());
        }
        resolver.resolve_address(&headers, PEER.parse().unwrap())
    }

    fn parse_subscriber(address: &str) -> ClientAddress {
        address.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn client_is_the_first_entry_that_the_proxies_append() {
        for (entry_count, suffix) in (1..).zip(["", ", 203.0.113.1", ",203.0.113.1, 10.0.0.2"]) {
            let resolver = create_resolver(entry_count);
            let (honest, forged) = (
                format!("192.0.2.1:80{suffix}"),
                format!("a, 192.0.2.2{suffix}"),
            );
            for (lines, expected) in [
                (&[&*honest][..], "192.0.2.1"),
                (&[&*forged], "192.0.2.2"),
                (&["192.0.2.9", &honest], "192.0.2.1"),
            ] {
                assert_eq!(resolve_lines(&resolver, lines), parse_subscriber(expected));
            }
        }
    }

    #[test]
    fn request_without_the_entry_spends_the_quota_of_its_peer_address() {
        let resolver = create_resolver(2);
        for lines in [&[][..], &["192.0.2.1"], &["unknown, 203.0.113.1"]] {
            let expected = parse_subscriber("10.0.0.1");
            assert_eq!(resolve_lines(&resolver, lines), expected);
            let address = resolve_lines(&resolver, &["192.0.2.1, 203.0.113.1"]);
            assert_eq!(address, parse_subscriber("192.0.2.1"));
        }
    }

    #[test]
    fn header_is_ignored_unless_configured() {
        let resolver = AddressResolver::new(None, None).unwrap();
        let address = resolve_lines(&resolver, &["192.0.2.1"]);
        assert_eq!(address, parse_subscriber("10.0.0.1"));
    }

    #[test]
    fn invalid_settings_are_named() {
        for (header_name, entry_count, expected) in [
            (
                Some("x-real-ip"),
                0,
                "requires rate_limit.proxy_entry_count",
            ),
            (None, 1, "requires rate_limit.client_address_header"),
            (Some("x-real-ip:"), 1, "is \"x-real-ip:\", expected"),
            (Some(""), 1, "is \"\", expected"),
            (Some("Forwarded"), 1, "is \"Forwarded\", expected"),
        ] {
            let result = AddressResolver::new(header_name, NonZeroU8::new(entry_count));
            let message = result.err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn addresses_of_one_subscriber_are_equal() {
        for addresses in [
            ["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2"],
            ["192.0.2.1", "64:ff9b::192.0.2.1", "64:ff9b::192.0.2.2"],
            [
                "192.0.2.1",
                "64:ff9b:1:5::192.0.2.1",
                "64:ff9b:1:5::192.0.2.2",
            ],
            [
                "64:ff9b:1:0:c0:2:100:0",
                "64:ff9b:1:0:c0:2:100:0",
                "64:ff9b:1:0:c0:2:200:0",
            ],
            [
                "2001:db8:0:100::1",
                "2001:db8:0:1ff::2",
                "2001:db8:0:200::1",
            ],
        ] {
            let [address, same_subscriber, other_subscriber] = addresses.map(parse_subscriber);
            assert_eq!(address, same_subscriber);
            assert_ne!(address, other_subscriber);
        }
    }
}
