//! Selects the stream of an intake.
//!
//! A stream writes one object at a time, so the store's round trip limits its throughput. A writer
//! therefore adds streams while all are busy. It prefers the earlier ones, so that the later ones
//! write no objects once the load has fallen.

/// The most streams that take the intakes of one epoch in one process.
pub(super) const MAX_STREAM_COUNT: usize = 8;
/// A stream is busy once the shard's credit divided by this waits behind its running write. That is
/// 1 MiB in production, which fills an object.
pub(super) const BUSY_STREAM_DIVISOR: u64 = 32;

/// `loads` has the index and the waiting bytes of each usable stream. Returns `None` if the intake
/// needs a new stream.
pub(super) fn select_stream(
    loads: impl Iterator<Item = (usize, u64)>,
    busy_bytes: u64,
) -> Option<usize> {
    let mut busy_streams = Vec::new();
    for (index, waiting_bytes) in loads {
        if waiting_bytes < busy_bytes {
            return Some(index);
        }
        busy_streams.push((waiting_bytes, index));
    }
    let (_, index) = busy_streams.iter().min()?;
    (busy_streams.len() >= MAX_STREAM_COUNT).then_some(*index)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select(waiting_bytes: &[u64]) -> Option<usize> {
        select_stream(waiting_bytes.iter().copied().enumerate(), 100)
    }

    #[test]
    fn first_stream_that_is_not_busy_takes_the_intake() {
        assert_eq!(select(&[99, 0]), Some(0));
        assert_eq!(select(&[100, 99, 0]), Some(1));
    }

    #[test]
    fn streams_are_added_up_to_the_limit_and_then_share_the_load() {
        assert_eq!(select(&[]), None);
        let mut waiting_bytes = [200; MAX_STREAM_COUNT];
        waiting_bytes[3] = 100;
        assert_eq!(select(&waiting_bytes[..MAX_STREAM_COUNT - 1]), None);
        assert_eq!(select(&waiting_bytes), Some(3));
    }
}
