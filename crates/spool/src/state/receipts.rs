//! The receipts of the last two days in epochs that are not closed, so that the relay can drop an
//! upload that is sent again.
//!
//! Forwarding both would show the collector a set of duplicates that belong to one client.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use asterism_envelope::Receipt;
use asterism_protocol::Epoch;
use asterism_storage::Disk;

use crate::Now;
use crate::data::receipts::{Fingerprint, HOUR_MS, LIFETIME_HOURS, ReceiptFile, ReceiptUpdate};

/// With 65,536 buckets, the limit of an epoch is 33 million receipts in 256 MiB. Beyond it the
/// oldest go early.
const MAX_BUCKET_LENGTH: usize = 512;
const MAX_RECENT_COUNT: usize = 1 << 18;
const LIFETIME_MS: i64 = LIFETIME_HOURS as i64 * HOUR_MS as i64;

/// Two bytes of a receipt select its bucket, and the next seven are its entry. So a new upload is
/// mistaken for a confirmed one with a probability of at most 2^-47.
#[derive(Default)]
pub(crate) struct Receipts {
    /// The low byte of each entry is the hour of its insertion. Those of release 0.3 have no epoch.
    /// A tree of this size would cost each upload several cache misses. No result depends on the order.
    buckets: HashMap<(Option<Epoch>, u16), VecDeque<u64>>,
    hour: u8,
    unsaved_fingerprints: BTreeMap<Epoch, Vec<Fingerprint>>,
    /// The epochs that may have a file.
    pub stored_epochs: BTreeSet<Epoch>,
    /// The uploads that may be stored although their commit has failed.
    unknown_outcomes: RecentReceipts,
    /// It knows every upload that may have been stored after this time. The files lack the last second
    /// of an earlier process.
    complete_since_ms: i64,
}

/// A bounded set of receipts, with the time of each insertion.
#[derive(Default)]
pub(crate) struct RecentReceipts {
    receipts: BTreeSet<Receipt>,
    by_time: VecDeque<(i64, Receipt)>,
}

impl RecentReceipts {
    pub fn contains(&self, receipt: Receipt) -> bool {
        self.receipts.contains(&receipt)
    }

    /// Returns false if the set is full.
    pub fn insert(&mut self, receipt: Receipt, now_ms: i64) -> bool {
        if self.receipts.len() < MAX_RECENT_COUNT && self.receipts.insert(receipt) {
            self.by_time.push_back((now_ms, receipt));
        }
        self.contains(receipt)
    }

    /// Forgets the receipts that were inserted before `time_ms`.
    pub fn expire_receipts(&mut self, time_ms: i64) {
        while let Some((_, receipt)) = self.by_time.pop_front_if(|entry| entry.0 < time_ms) {
            self.receipts.remove(&receipt);
        }
    }
}

impl Receipts {
    pub fn load(disk: &dyn Disk, now: Now) -> Self {
        let (mut receipts, hour) = (Self::default(), (now.monotonic_ms / HOUR_MS) as u8);
        // A file that is not listed here must not return after its epoch's deletion is confirmed.
        if let Err(error) = ReceiptFile::sync_removals(disk) {
            tracing::warn!(%error, "cannot sync the directory of the receipts");
        }
        for file in ReceiptFile::list_files(disk).unwrap_or_default() {
            receipts.stored_epochs.extend(file.epoch);
            let age_hours = (now.unix_ms / HOUR_MS).wrapping_sub(file.hour);
            if age_hours > LIFETIME_HOURS.into() {
                continue;
            }
            receipts.hour = hour.wrapping_sub(age_hours as u8);
            let mut fingerprints = file.read_fingerprints(disk).unwrap_or_default();
            // In random order, each insertion misses the cache, and the start waits for all of them.
            fingerprints.sort_unstable_by_key(|&fingerprint| split_fingerprint(fingerprint).0);
            for fingerprint in fingerprints {
                receipts.insert_fingerprint(file.epoch, fingerprint);
            }
        }
        Self {
            hour,
            complete_since_ms: now.monotonic_ms as i64,
            ..receipts
        }
    }

    pub fn contains(&self, receipt: Receipt) -> bool {
        let (bucket_index, fingerprint) = split_fingerprint(truncate_receipt(receipt));
        let epochs = self.stored_epochs.iter().copied().map(Some).chain([None]);
        let buckets = epochs.filter_map(|epoch| self.buckets.get(&(epoch, bucket_index)));
        buckets.flatten().any(|entry| entry & !0xff == fingerprint)
    }

    /// Returns whether this relay cannot have stored an upload that it has not confirmed, and whose
    /// attempts were all after `time_ms`.
    pub fn can_deny(&self, receipt: Receipt, time_ms: i64, now_ms: i64) -> bool {
        let (bucket_index, _) = split_fingerprint(truncate_receipt(receipt));
        let mut buckets = (self.stored_epochs.iter())
            .filter_map(|&epoch| self.buckets.get(&(Some(epoch), bucket_index)));
        // A full bucket has forgotten receipts up to the hour of its oldest entry.
        let may_have_forgotten = |bucket: &VecDeque<u64>| {
            bucket.len() == MAX_BUCKET_LENGTH
                && now_ms - time_ms
                    >= (i64::from(self.hour.wrapping_sub(bucket[0] as u8)) - 1) * HOUR_MS as i64
        };
        time_ms > self.complete_since_ms.max(now_ms - LIFETIME_MS)
            && !self.unknown_outcomes.contains(receipt)
            && !buckets.any(may_have_forgotten)
    }

    pub fn record_unknown_outcome(&mut self, receipt: Receipt, now_ms: i64) {
        if !self.unknown_outcomes.insert(receipt, now_ms) {
            (self.unknown_outcomes, self.complete_since_ms) = (RecentReceipts::default(), now_ms);
        }
    }

    pub fn insert(&mut self, epoch: Epoch, receipt: Receipt) {
        let fingerprint = truncate_receipt(receipt);
        (self.unsaved_fingerprints.entry(epoch).or_default()).push(fingerprint);
        self.stored_epochs.insert(epoch);
        self.insert_fingerprint(Some(epoch), fingerprint);
    }

    /// Forgets the receipts of the closed epochs, and returns the changes that the files need.
    pub fn take_update(&mut self, now: Now, is_closed: impl Fn(Epoch) -> bool) -> ReceiptUpdate {
        let epochs = self.stored_epochs.iter().copied();
        let closed_epochs = BTreeSet::from_iter(epochs.filter(|&epoch| is_closed(epoch)));
        for &epoch in &closed_epochs {
            self.unsaved_fingerprints.remove(&epoch);
            self.buckets.retain(|key, _| key.0 != Some(epoch));
        }
        ReceiptUpdate {
            hour: now.unix_ms / HOUR_MS,
            fingerprints: std::mem::take(&mut self.unsaved_fingerprints),
            closed_epochs,
        }
    }

    fn insert_fingerprint(&mut self, epoch: Option<Epoch>, fingerprint: Fingerprint) {
        let (bucket_index, fingerprint) = split_fingerprint(fingerprint);
        let bucket = self.buckets.entry((epoch, bucket_index)).or_default();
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
        self.unknown_outcomes.expire_receipts(now_ms - LIFETIME_MS);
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
    use asterism_storage::MemoryDisk;

    use super::*;

    const EPOCH: Epoch = Epoch::new(1);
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
        receipts.insert(EPOCH, create_receipt(1));
        receipts.expire_receipts(start_ms + 48 * HOUR_MS);
        assert!(receipts.contains(create_receipt(1)) && !receipts.contains(create_receipt(2)));
        receipts.expire_receipts(start_ms + 49 * HOUR_MS);
        assert!(receipts.buckets.is_empty());
    }

    #[test]
    fn file_that_expired_before_a_restart_does_not_return_after_a_power_loss() {
        let get_time = |hour: u64| Now {
            unix_ms: hour * HOUR_MS as u64,
            monotonic_ms: 0,
        };
        for seed in 0..16 {
            let (disk, mut receipts) = (MemoryDisk::new(seed), Receipts::default());
            receipts.insert(EPOCH, create_receipt(1));
            let update = receipts.take_update(get_time(0), |_| false);
            update.append_fingerprints(&disk).unwrap();
            let update = receipts.take_update(get_time(100), |_| false);
            update.remove_files(&disk).unwrap();
            let restarted = Receipts::load(&disk, get_time(100));
            assert!(restarted.stored_epochs.is_empty());
            disk.lose_power();
            assert_eq!(ReceiptFile::list_files(&disk).unwrap().len(), 0);
        }
    }

    #[test]
    fn full_bucket_forgets_its_oldest_receipt() {
        let mut receipts = Receipts::default();
        (0..=MAX_BUCKET_LENGTH as u32)
            .for_each(|number| receipts.insert(EPOCH, create_receipt(number)));
        assert!(!receipts.contains(create_receipt(0)) && receipts.contains(create_receipt(1)));
        assert!(!receipts.can_deny(create_receipt(0), 1, 2));
        assert_eq!(
            receipts.buckets[&(Some(EPOCH), 0)].capacity(),
            MAX_BUCKET_LENGTH
        );
    }
}
