//! The shares of many clients, stored so that each is written a bounded number of times.
//!
//! A share is stored with its report in the outbox until the report is acknowledged, and in a
//! segment from then on. Segments name their epoch, which exposes a state that is older than they are.

use asterism_client_core::StoredState;
use asterism_client_core::encoding::{decode_state, encode_state, read_version};
use asterism_client_core::sealing::{SealedReport, ShareId, ShareSet};
use asterism_protocol::Epoch;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::STORE_VERSION;
use crate::{ClientError, Result, SegmentStore};

/// Keeps the sealing threads from waiting for one lock.
const PARTITION_COUNT: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct SegmentedShareSet {
    segment_count: u32,
    #[serde(skip)]
    partitions: [Mutex<ShareSet>; PARTITION_COUNT],
}

#[derive(Serialize, Deserialize)]
struct Segment {
    /// `None` in version 1.
    epoch: Option<Epoch>,
    share_ids: Vec<ShareId>,
}

/// Whether the segments belong to the state.
#[derive(PartialEq, Eq)]
pub enum Consistency {
    Complete,
    /// A segment of the state's epoch is missing or damaged.
    SegmentLost,
    /// A segment has a later epoch, so the state is an old copy.
    StateOutdated,
}

impl SegmentedShareSet {
    /// Completes a deserialized set with the shares of its segments and of `outbox`.
    pub fn load_shares(
        &mut self,
        store: &mut dyn SegmentStore,
        epoch: Option<Epoch>,
        outbox: &[SealedReport],
    ) -> Result<Consistency> {
        for &share_id in outbox.iter().flat_map(|report| &report.share_ids) {
            self.mark_share(share_id);
        }
        // Segments beyond `segment_count` are those of a crash, or are newer than the state.
        for index in 0.. {
            let is_required = index < self.segment_count;
            match read_segment(store, index)? {
                Some(segment) if segment.epoch > epoch => return Ok(Consistency::StateOutdated),
                Some(segment) if is_required || (segment.epoch == epoch && epoch.is_some()) => {
                    self.segment_count = self.segment_count.max(index + 1);
                    for share_id in segment.share_ids {
                        self.mark_share(share_id);
                    }
                }
                _ if is_required => return Ok(Consistency::SegmentLost),
                _ => break,
            }
        }
        Ok(Consistency::Complete)
    }

    /// Adds `share_id`, and returns whether it is new.
    pub fn mark_share(&self, share_id: ShareId) -> bool {
        self.lock_partition(&share_id).mark_share(share_id)
    }

    pub fn contains_share(&self, share_id: &ShareId) -> bool {
        self.lock_partition(share_id).contains_share(share_id)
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
        epoch: Option<Epoch>,
        outbox: &[SealedReport],
    ) -> Result<()> {
        let share_ids: Vec<_> = outbox
            .iter()
            .flat_map(|report| &report.share_ids)
            .filter(|share_id| self.contains_share(share_id))
            .copied()
            .collect();
        self.write_segment(store, epoch, share_ids)
    }

    /// Saves and adds `marks`, which belong to no report.
    pub fn append_marks(
        &mut self,
        store: &mut dyn SegmentStore,
        epoch: Epoch,
        marks: Vec<ShareId>,
    ) -> Result<()> {
        self.write_segment(store, Some(epoch), marks.clone())?;
        for mark in marks {
            self.mark_share(mark);
        }
        Ok(())
    }

    fn write_segment(
        &mut self,
        store: &mut dyn SegmentStore,
        epoch: Option<Epoch>,
        share_ids: Vec<ShareId>,
    ) -> Result<()> {
        if !share_ids.is_empty() {
            let segment = encode_state(STORE_VERSION, &Segment { epoch, share_ids });
            (store.save_segment(self.segment_count, &segment)).map_err(ClientError::Store)?;
            self.segment_count += 1;
        }
        Ok(())
    }

    fn lock_partition(&self, share_id: &ShareId) -> MutexGuard<'_, ShareSet> {
        self.partitions[usize::from(share_id[0]) % PARTITION_COUNT].lock()
    }
}

/// Returns `None` if the segment is missing or damaged.
fn read_segment(store: &mut dyn SegmentStore, index: u32) -> Result<Option<Segment>> {
    let result = (store.load_segment(index)).map(|bytes| bytes.map(Zeroizing::new));
    let StoredState::Saved(bytes) = StoredState::from_read_result(&result)? else {
        return Ok(None);
    };
    Ok(match read_version(bytes, STORE_VERSION)? {
        Some(1) => decode_state(bytes).map(|share_ids| Segment {
            epoch: None,
            share_ids,
        }),
        _ => decode_state(bytes),
    })
}
