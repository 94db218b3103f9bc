//! The identity of a report: a keyed 96-bit hash of all its bytes.
//!
//! The ID is `AES-128(k2, POLYVAL(k1, zero-padded report || length))`, truncated. A universal hash
//! followed by a block cipher is a pseudorandom function; AES-GCM-SIV (RFC 8452) computes its tag
//! this way. It is collision-resistant only against parties without the key, such as clients.

use std::fmt;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use polyval::Polyval;
use polyval::universal_hash::UniversalHash;

use crate::identity::derive_subkey;

/// The identity of a report within its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReportId(pub [u8; 12]);

/// Computes the report IDs of one epoch.
#[derive(Clone)]
pub struct ReportIdHasher {
    universal_hash: Polyval,
    cipher: Aes128Enc,
}

impl ReportIdHasher {
    /// Expands the epoch's `hash_key`.
    pub fn new(hash_key: &[u8; 32]) -> Self {
        Self {
            universal_hash: Polyval::new(&derive_subkey(hash_key, "report ID POLYVAL").into()),
            cipher: Aes128Enc::new(&derive_subkey(hash_key, "report ID AES").into()),
        }
    }

    /// Returns the ID of `report`. Call it before any layer is decrypted in place.
    #[inline]
    pub fn hash_report(&self, report: &[u8]) -> ReportId {
        let mut universal_hash = self.universal_hash.clone();
        universal_hash.update_padded(report);
        universal_hash.update(&[(report.len() as u128).to_le_bytes().into()]);
        let mut block = universal_hash.finalize();
        self.cipher.encrypt_block(&mut block);
        ReportId(*block.first_chunk().expect("an AES block has 16 bytes"))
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
