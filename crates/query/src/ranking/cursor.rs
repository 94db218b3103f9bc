//! The opaque position between two pages of a ranking.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::Selection;
use crate::source::MetricSource;

/// Names the last value of a page rather than its index, so that any node can continue after it.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Detects a cursor of another epoch, metric, prefix, filter or attribute.
    pub query_digest: [u8; 4],
    pub snapshot_version: SnapshotVersion,
    pub clients: u64,
    pub value: String,
}

/// Equal on all nodes for scans with equal results. It is encoded as one integer, like the sum of
/// `clients` in the cursors of release 0.3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotVersion(u64);

impl SnapshotVersion {
    /// `totals` has every other count of the snapshot.
    pub fn new(client_count: u64, totals: &impl Serialize) -> Self {
        let digest = u32::from_le_bytes(compute_digest(totals));
        Self(u64::from(digest) << 32 | u64::from(client_count as u32))
    }

    /// Counts only increase, so an equal sum of `clients` implies the same values in the same order.
    pub fn has_same_order(self, other: Self) -> bool {
        self.0 as u32 == other.0 as u32
    }
}

/// Returns the first `N` bytes of a SHA-256 hash.
pub(super) fn compute_digest<const N: usize>(value: &impl Serialize) -> [u8; N] {
    let encoded = postcard::to_stdvec(value).expect("integers and strings are serializable");
    *digest(&SHA256, &encoded)
        .as_ref()
        .first_chunk()
        .expect("SHA-256 has 32 bytes")
}

impl Cursor {
    pub fn digest_query(source: &MetricSource, selection: &Selection) -> [u8; 4] {
        let query = (
            source.epoch.summary.epoch,
            source.metric_index,
            selection.depth,
            &selection.prefix,
        );
        match selection.filters.is_empty() {
            true => compute_digest(&query),
            false => compute_digest(&(query, &selection.filters)),
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(
            postcard::to_stdvec(self).map_err(|_| fmt::Error)?,
        ))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::decode(text)
            .ok()
            .and_then(|bytes| postcard::from_bytes(&bytes).ok())
            .ok_or("expected the next_cursor of the previous page")
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::{Cursor, SnapshotVersion};

    #[test]
    fn truncated_cursors_are_refused_and_mutated_cursors_stay_bounded() {
        let cursor = Cursor {
            query_digest: [1, 2, 3, 4],
            snapshot_version: SnapshotVersion(1 << 40),
            clients: 50,
            value: "español".to_owned(),
        };
        let text = cursor.to_string();
        assert_eq!(text.parse(), Ok(cursor));
        for length in 0..text.len() {
            assert!(text[..length].parse::<Cursor>().is_err(), "length={length}");
        }
        for seed in 0..10_000 {
            let mut generator = StdRng::seed_from_u64(seed);
            let mut bytes = hex::decode(&text).unwrap();
            for _ in 0..3 {
                let index = generator.random_range(0..bytes.len());
                bytes[index] = generator.random();
            }
            if let Ok(mutated) = hex::encode(&bytes).parse::<Cursor>() {
                assert!(mutated.value.len() < bytes.len(), "seed={seed}");
            }
        }
    }
}
