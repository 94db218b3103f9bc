//! The shares of many clients, stored so that each is written a bounded number of times.
//!
//! A share is stored with its report in the outbox until the report is acknowledged, and in a
//! segment from then on. A segment counts only once the stored state's `segment_count` includes it.

use std::io;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::SegmentStore;
use crate::sealing::{SealedReport, ShareId, ShareSet};
use crate::store::{decode_state, encode_state};

/// Keeps the sealing threads from waiting for one lock.
const PARTITION_COUNT: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct SegmentedShareSet {
    segment_count: u32,
    #[serde(skip)]
    partitions: [Mutex<ShareSet>; PARTITION_COUNT],
}

impl SegmentedShareSet {
    /// Completes a deserialized set with the shares of its segments and of `outbox`.
    pub fn load_shares(
        &self,
        store: &mut dyn SegmentStore,
        outbox: &[SealedReport],
    ) -> io::Result<()> {
        for index in 0..self.segment_count {
            let segment = store.load_segment(index)?.ok_or_else(|| {
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("segment {index} is missing"),
                )
            })?;
            for share_id in decode_state::<Vec<ShareId>>(&segment)? {
                self.mark_share(share_id);
            }
        }
        for &share_id in outbox.iter().flat_map(|report| &report.share_ids) {
            self.mark_share(share_id);
        }
        Ok(())
    }

    /// Adds `share_id`, and returns whether it is new.
    pub fn mark_share(&self, share_id: ShareId) -> bool {
        self.lock_partition(&share_id).mark_share(share_id)
    }

    /// Lets later reports carry the shares of a dropped one.
    pub fn release_shares(&self, report: &SealedReport) {
        for share_id in &report.share_ids {
            self.lock_partition(share_id).release_share(share_id);
        }
    }

    /// Saves the shares of `outbox` that were not released, before the outbox is cleared.
    pub fn append_segment(
        &mut self,
        store: &mut dyn SegmentStore,
        outbox: &[SealedReport],
    ) -> io::Result<()> {
        let share_ids: Vec<_> = outbox
            .iter()
            .flat_map(|report| &report.share_ids)
            .filter(|share_id| self.lock_partition(share_id).contains_share(share_id))
            .collect();
        if !share_ids.is_empty() {
            store.save_segment(self.segment_count, &encode_state(&share_ids))?;
            self.segment_count += 1;
        }
        Ok(())
    }

    fn lock_partition(&self, share_id: &ShareId) -> MutexGuard<'_, ShareSet> {
        self.partitions[usize::from(share_id[0]) % PARTITION_COUNT].lock()
    }
}
