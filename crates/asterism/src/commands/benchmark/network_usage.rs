//! The bytes that a benchmark's clients and servers send to each other.

/// The IPv4 and TCP headers of a segment, with the timestamp option.
const HEADER_SIZE_BYTES: u64 = 52;

/// Returns the TCP payload that has crossed the loopback interface of this network namespace, or
/// `None` except on Linux. The kernel's counter misses no hop of any release, but it includes other
/// programs' loopback traffic.
pub fn read_loopback_payload_bytes() -> Option<u64> {
    parse_payload_bytes(&std::fs::read_to_string("/proc/net/dev").ok()?)
}

fn parse_payload_bytes(interfaces: &str) -> Option<u64> {
    let mut lines = interfaces.lines();
    let counters = lines.find_map(|line| line.trim_start().strip_prefix("lo:"))?;
    let mut counters = counters.split_whitespace().map(str::parse::<u64>);
    let (size_bytes, packet_count) = (counters.next()?.ok()?, counters.next()?.ok()?);
    Some(size_bytes.saturating_sub(packet_count * HEADER_SIZE_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_excludes_headers_and_other_interfaces() {
        let interfaces = "Inter-| Receive\n  eth0: 900 1 0\n    lo:10520 10 0 0\n";
        assert_eq!(parse_payload_bytes(interfaces), Some(10_000));
        assert_eq!(parse_payload_bytes("  eth0: 900 1 0\n"), None);
    }
}
