//! The source addresses of the simulated clients.

use std::net::Ipv4Addr;

/// The number of regions that `asterism benchmark --regions` emulates.
pub const REGION_COUNT: usize = 3;
/// The first byte of each client's address in those regions.
pub const REGION_CLIENT_NETWORK: u8 = 10;

/// Linux accepts every address of 127.0.0.0/8 as a source, so on loopback each client has its own.
/// Consecutive clients are in different /24 networks, which a relay counts as different sources.
pub(super) fn get_source_address(client: u64, has_regions: bool) -> Ipv4Addr {
    let first_byte = if has_regions {
        REGION_CLIENT_NETWORK
    } else {
        127
    };
    let [network, host, ..] = (client / 250).to_le_bytes();
    Ipv4Addr::new(first_byte, 1 + (client % 250) as u8, network, host)
}

/// Returns `None` unless `address` is that of a client in the emulated regions. Client `i` is in
/// region `i` for each region.
pub fn find_client_region(address: Ipv4Addr) -> Option<usize> {
    let [REGION_CLIENT_NETWORK, number @ 1..=255, _, _] = address.octets() else {
        return None;
    };
    Some(usize::from(number - 1) % REGION_COUNT)
}
