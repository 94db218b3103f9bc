//! The uploads of the last two days in epochs that are not closed, so that the relay can drop an
//! upload that is sent again.
//!
//! Forwarding both would show the collector a set of duplicates that belong to one client.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use asterism_envelope::Receipt;
use asterism_protocol::Epoch;
use asterism_storage::Disk;

use crate::Now;
use crate::data::receipts::{
    Fingerprint, HOUR_MS, LIFETIME_HOURS, ReceiptFile, ReceiptKind, ReceiptUpdate,
    has_upgrade_marker,
};

/// With 65,536 buckets, the limit of an epoch is 67 million receipts in 512 MiB, half of which are those
/// of peers. Beyond it the oldest go early.
const MAX_BUCKET_LENGTH: usize = 1024;
pub(crate) const LIFETIME_MS: i64 = LIFETIME_HOURS as i64 * HOUR_MS as i64;
/// The files expire by the relay's own clock, so they may go this much early.
pub(crate) const MAX_CLOCK_ERROR_MS: i64 = 6 * HOUR_MS as i64;

/// Two bytes of a receipt select its bucket, and the next seven are its entry. So a new upload is
/// mistaken for a confirmed one with a probability of at most 2^-46.
#[derive(Default)]
pub(crate) struct Receipts {
    /// The low byte of each entry is the hour of its insertion. Those of release 0.3 have no epoch.
    /// A tree of this size would cost each upload several cache misses. No result depends on the order.
    buckets: HashMap<(ReceiptKind, Option<Epoch>, u16), VecDeque<u64>>,
    hour: u8,
    unsaved_fingerprints: BTreeMap<(ReceiptKind, Epoch), Vec<Fingerprint>>,
    /// The epochs that may have a file.
    pub stored_epochs: BTreeSet<Epoch>,
    /// When the running update was taken.
    update_ms: i64,
    /// The files have all fingerprints from before this time, except those before `lost_ms`.
    pub saved_ms: i64,
    /// When a read or write of the files last failed.
    pub lost_ms: Option<i64>,
    /// Whether all neighbors have once run a release that sends fingerprints with its commits.
    pub are_peers_upgraded: bool,
    has_upgrade_marker: bool,
}

impl Receipts {
    pub fn load(disk: &dyn Disk, now: Now) -> Self {
        let (mut receipts, hour) = (Self::default(), (now.monotonic_ms / HOUR_MS) as u8);
        // A file that is not listed here must not return after its epoch's deletion is confirmed.
        if let Err(error) = ReceiptFile::sync_removals(disk) {
            tracing::warn!(%error, "cannot sync the directory of the receipts");
        }
        let files = ReceiptFile::list_files(disk);
        let mut has_failed = files.is_err();
        for file in files.unwrap_or_default() {
            receipts.stored_epochs.extend(file.epoch);
            // A file of a later hour shows only that a clock is wrong, or was.
            let age_hours = (now.unix_ms / HOUR_MS).saturating_sub(file.hour);
            if age_hours > LIFETIME_HOURS.into() {
                continue;
            }
            receipts.hour = hour.wrapping_sub(age_hours as u8);
            let fingerprints = file.read_fingerprints(disk);
            has_failed |= fingerprints.is_err();
            let mut fingerprints = fingerprints.unwrap_or_default();
            // In random order, each insertion misses the cache, and the start waits for all of them.
            fingerprints.sort_unstable_by_key(|&fingerprint| split_fingerprint(fingerprint).0);
            for fingerprint in fingerprints {
                receipts.insert_entry(file.kind, file.epoch, fingerprint);
            }
        }
        let (now_ms, has_upgrade_marker) = (now.monotonic_ms as i64, has_upgrade_marker(disk));
        Self {
            hour,
            saved_ms: now_ms,
            lost_ms: has_failed.then_some(now_ms),
            are_peers_upgraded: has_upgrade_marker,
            has_upgrade_marker,
            ..receipts
        }
    }

    /// Returns whether some relay has given `receipt`.
    pub fn contains(&self, receipt: Receipt) -> bool {
        self.has_fingerprint(ReceiptKind::Confirmed, truncate_receipt(receipt))
    }

    pub fn has_fingerprint(&self, kind: ReceiptKind, fingerprint: Fingerprint) -> bool {
        let (bucket_index, fingerprint) = split_fingerprint(fingerprint);
        let epochs = self.stored_epochs.iter().copied().map(Some).chain([None]);
        let buckets = epochs.filter_map(|epoch| self.buckets.get(&(kind, epoch, bucket_index)));
        buckets.flatten().any(|entry| entry & !0xff == fingerprint)
    }

    /// Returns whether `fingerprint` would still be known if it had been inserted after `time_ms`.
    pub fn can_deny(&self, fingerprint: Fingerprint, time_ms: i64, now_ms: i64) -> bool {
        let (bucket_index, _) = split_fingerprint(fingerprint);
        let kinds = [
            ReceiptKind::Confirmed,
            ReceiptKind::Copied,
            ReceiptKind::Offered,
        ];
        let keys = (self.stored_epochs.iter())
            .flat_map(|&epoch| kinds.map(|kind| (kind, Some(epoch), bucket_index)));
        // A full bucket has forgotten receipts up to the hour of its oldest entry.
        let may_have_forgotten = |bucket: &VecDeque<u64>| {
            bucket.len() == MAX_BUCKET_LENGTH
                && now_ms - time_ms
                    >= (i64::from(self.hour.wrapping_sub(bucket[0] as u8)) - 1) * HOUR_MS as i64
        };
        time_ms > now_ms - LIFETIME_MS + MAX_CLOCK_ERROR_MS
            && !(keys.filter_map(|key| self.buckets.get(&key))).any(may_have_forgotten)
    }

    /// Records that this relay gives `receipt`.
    pub fn insert(&mut self, epoch: Epoch, receipt: Receipt) {
        self.insert_fingerprint(ReceiptKind::Confirmed, epoch, truncate_receipt(receipt));
    }

    /// The next update saves it, except a denial, whose caller does.
    pub fn insert_fingerprint(
        &mut self,
        kind: ReceiptKind,
        epoch: Epoch,
        fingerprint: Fingerprint,
    ) {
        if kind != ReceiptKind::Denied {
            (self.unsaved_fingerprints.entry((kind, epoch)).or_default()).push(fingerprint);
        }
        self.stored_epochs.insert(epoch);
        self.insert_entry(kind, Some(epoch), fingerprint);
    }

    /// Forgets the receipts of the closed epochs, and returns the changes that the files need.
    pub fn take_update(&mut self, now: Now, is_closed: impl Fn(Epoch) -> bool) -> ReceiptUpdate {
        let epochs = self.stored_epochs.iter().copied();
        let closed_epochs = BTreeSet::from_iter(epochs.filter(|&epoch| is_closed(epoch)));
        for &epoch in &closed_epochs {
            self.unsaved_fingerprints.retain(|key, _| key.1 != epoch);
            self.buckets.retain(|key, _| key.1 != Some(epoch));
        }
        self.update_ms = now.monotonic_ms as i64;
        let creates_upgrade_marker = self.are_peers_upgraded && !self.has_upgrade_marker;
        self.has_upgrade_marker |= creates_upgrade_marker;
        ReceiptUpdate {
            hour: now.unix_ms / HOUR_MS,
            fingerprints: std::mem::take(&mut self.unsaved_fingerprints),
            closed_epochs,
            creates_upgrade_marker,
        }
    }

    /// Records the result of the last update, which has removed the files of `erased_epochs`.
    pub fn finish_update(&mut self, is_saved: bool, erased_epochs: &BTreeSet<Epoch>) {
        self.stored_epochs
            .retain(|epoch| !erased_epochs.contains(epoch));
        self.saved_ms = self.update_ms;
        if !is_saved {
            self.lost_ms = Some(self.update_ms);
        }
    }

    fn insert_entry(&mut self, kind: ReceiptKind, epoch: Option<Epoch>, fingerprint: Fingerprint) {
        let (bucket_index, fingerprint) = split_fingerprint(fingerprint);
        let bucket = self.buckets.entry((kind, epoch, bucket_index)).or_default();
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

pub(crate) fn truncate_receipt(receipt: Receipt) -> Fingerprint {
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
        assert!(!receipts.can_deny(truncate_receipt(create_receipt(0)), 1, 2));
        assert_eq!(
            receipts.buckets[&(ReceiptKind::Confirmed, Some(EPOCH), 0)].capacity(),
            MAX_BUCKET_LENGTH
        );
    }
}
