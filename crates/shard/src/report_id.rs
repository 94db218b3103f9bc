//! The identity of a report: its AEGIS-128L MAC, truncated to 96 bits.
//!
//! Finding two reports with one ID amounts to forging the truncated MAC. That is infeasible only
//! without the key, so neither the key nor an ID may reach a client.

use std::fmt;

use aegis::aegis128l::Aegis128LMac;

use crate::identity::derive_subkey;

/// The identity of a report within its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReportId(pub [u8; 12]);

/// Computes the report IDs of one epoch.
#[derive(Clone)]
pub struct ReportIdHasher {
    key: [u8; 16],
}

impl ReportIdHasher {
    /// Derives the MAC key from the epoch's `hash_key`.
    pub fn new(hash_key: &[u8; 32]) -> Self {
        Self {
            key: derive_subkey(hash_key, "report ID"),
        }
    }

    /// Returns the ID of `report`. Call it before any layer is decrypted in place.
    #[inline]
    pub fn hash_report(&self, report: &[u8]) -> ReportId {
        let mut mac = Aegis128LMac::<16>::new(&self.key);
        mac.update(report);
        ReportId(*mac.finalize().first_chunk().expect("the MAC has 16 bytes"))
    }
}

impl fmt::Debug for ReportIdHasher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReportIdHasher(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn id_depends_on_key_length_and_every_bit() {
        let hasher = ReportIdHasher::new(&[1; 32]);
        let report = [0; 315];
        let mut ids = BTreeSet::from([ReportIdHasher::new(&[2; 32]).hash_report(&report)]);
        for size_bytes in 0..=report.len() {
            assert!(ids.insert(hasher.hash_report(&report[..size_bytes])));
        }
        for bit_index in 0..8 * report.len() {
            let mut modified = report;
            modified[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(ids.insert(hasher.hash_report(&modified)));
        }
        assert!(ids.contains(&ReportIdHasher::new(&[1; 32]).hash_report(&report)));
    }
}
