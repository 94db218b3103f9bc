//! The receipts of the last two days, so that the relay can drop an upload that is sent again.
//!
//! Forwarding both would show the collector a set of duplicates that belong to one client.

use std::collections::{BTreeMap, VecDeque};

use asterism_envelope::Receipt;
use asterism_storage::Disk;

use crate::Now;
use crate::data::receipts::{Fingerprint, HOUR_MS, LIFETIME_HOURS, read_fingerprints};

/// With 65,536 buckets, the limit is 33 million receipts in 256 MiB. Beyond it the oldest go early.
const MAX_BUCKET_LENGTH: usize = 512;

/// Two bytes of a receipt select its bucket, and the next seven are its entry. So a new upload is
/// mistaken for a confirmed one with a probability of at most 2^-47.
#[derive(Default)]
pub(super) struct Receipts {
    /// The low byte of each entry is the hour of its insertion.
    buckets: BTreeMap<u16, VecDeque<u64>>,
    hour: u8,
    pub unsaved_fingerprints: Vec<Fingerprint>,
}

impl Receipts {
    pub fn load(disk: &dyn Disk, now: Now) -> Self {
        let mut receipts = Self::default();
        for age_hours in (0..=LIFETIME_HOURS).rev() {
            receipts.hour = ((now.monotonic_ms / HOUR_MS) as u8).wrapping_sub(age_hours);
            let unix_ms = now.unix_ms.wrapping_sub(u64::from(age_hours) * HOUR_MS);
            let mut fingerprints = read_fingerprints(disk, unix_ms).unwrap_or_default();
            // In random order, each insertion misses the cache, and the start waits for all of them.
            fingerprints.sort_unstable_by_key(|&fingerprint| split_fingerprint(fingerprint).0);
            for fingerprint in fingerprints {
                receipts.insert_fingerprint(fingerprint);
            }
        }
        receipts
    }

    pub fn contains(&self, receipt: Receipt) -> bool {
        let (bucket_index, fingerprint) = split_fingerprint(truncate_receipt(receipt));
        let bucket = self.buckets.get(&bucket_index);
        bucket.is_some_and(|bucket| bucket.iter().any(|entry| entry & !0xff == fingerprint))
    }

    pub fn insert(&mut self, receipt: Receipt) {
        self.unsaved_fingerprints.push(truncate_receipt(receipt));
        self.insert_fingerprint(truncate_receipt(receipt));
    }

    fn insert_fingerprint(&mut self, fingerprint: Fingerprint) {
        let (bucket_index, fingerprint) = split_fingerprint(fingerprint);
        let bucket = self.buckets.entry(bucket_index).or_default();
        if bucket.len() == MAX_BUCKET_LENGTH {
            bucket.pop_front();
        }
        bucket.push_back(fingerprint | u64::from(self.hour));
    }

    pub fn expire_receipts(&mut self, now_ms: i64) {
        let hour = (now_ms / HOUR_MS as i64) as u8;
        if std::mem::replace(&mut self.hour, hour) == hour {
            return;
        }
        self.buckets.retain(|_, bucket| {
            let is_expired = |entry: &mut u64| hour.wrapping_sub(*entry as u8) > LIFETIME_HOURS;
            while bucket.pop_front_if(is_expired).is_some() {}
            !bucket.is_empty()
        });
    }
}

fn truncate_receipt(receipt: Receipt) -> Fingerprint {
    *receipt.0.first_chunk().expect("a receipt has 32 bytes")
}

fn split_fingerprint([low, rest @ ..]: Fingerprint) -> (u16, u64) {
    (
        u16::from_le_bytes([low, rest[0]]),
        u64::from_le_bytes(rest) & !0xff,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    fn create_receipt(number: u32) -> Receipt {
        let mut receipt = Receipt([0; 32]);
        receipt.0[2..6].copy_from_slice(&number.to_le_bytes());
        receipt
    }

    #[test]
    fn receipt_is_remembered_for_two_days_and_no_longer() {
        let (mut receipts, start_ms) = (Receipts::default(), 251 * HOUR_MS - 1);
        receipts.expire_receipts(start_ms);
        receipts.insert(create_receipt(1));
        receipts.expire_receipts(start_ms + 48 * HOUR_MS);
        assert!(receipts.contains(create_receipt(1)) && !receipts.contains(create_receipt(2)));
        receipts.expire_receipts(start_ms + 49 * HOUR_MS);
        assert!(receipts.buckets.is_empty());
    }

    #[test]
    fn full_bucket_forgets_its_oldest_receipt() {
        let mut receipts = Receipts::default();
        (0..=MAX_BUCKET_LENGTH as u32).for_each(|number| receipts.insert(create_receipt(number)));
        assert!(!receipts.contains(create_receipt(0)) && receipts.contains(create_receipt(1)));
        assert_eq!(receipts.buckets[&0].capacity(), MAX_BUCKET_LENGTH);
    }
}
