//! The messages between shards.
//!
//! ```text
//! payload = u8(version) || u8(barrier round) || prefixed(report*) || prefixed(dedup_result*)
//!           || prefixed(layer message*) || prefixed(delta*)
//! dedup_result = u8(1 for the first copy of a report with a withheld layer, 0 for a duplicate)
//! delta   = varint(row index) || varint(clients) || varint(reports)
//! ```

use std::ops::AddAssign;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, write_prefixed, write_varint};

const FORMAT_VERSION: u8 = 1;
const MAX_FRAMING_BYTES: usize = 32;

/// Encoded messages, grouped by kind so that each stage processes its input in one batch.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sections<T> {
    pub reports: T,
    pub dedup_results: T,
    pub layers: T,
    pub deltas: T,
}

impl Sections<Vec<u8>> {
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.reports.len() + self.dedup_results.len() + self.layers.len() + self.deltas.len()
    }

    pub fn as_slices(&self) -> Sections<&[u8]> {
        Sections {
            reports: &self.reports,
            dedup_results: &self.dedup_results,
            layers: &self.layers,
            deltas: &self.deltas,
        }
    }

    /// Removes all messages, and keeps at most `retained_bytes` of each section's allocation.
    pub fn clear(&mut self, retained_bytes: usize) {
        for section in self.list_sections_mut() {
            section.clear();
            section.shrink_to(retained_bytes);
        }
    }

    /// Returns the capacity beyond what the growth of the sections needs.
    pub fn get_spare_bytes(&self) -> usize {
        [
            &self.reports,
            &self.dedup_results,
            &self.layers,
            &self.deltas,
        ]
        .map(|section| section.capacity().saturating_sub(2 * section.len()))
        .iter()
        .sum()
    }

    pub fn free_spare_capacity(&mut self) {
        for section in self.list_sections_mut() {
            section.shrink_to(2 * section.len());
        }
    }

    fn list_sections_mut(&mut self) -> [&mut Vec<u8>; 4] {
        [
            &mut self.reports,
            &mut self.dedup_results,
            &mut self.layers,
            &mut self.deltas,
        ]
    }

    pub fn encode_payload(&self, barrier_round: u8) -> Bytes {
        let mut payload = Vec::with_capacity(MAX_FRAMING_BYTES + self.size_bytes());
        payload.extend([FORMAT_VERSION, barrier_round]);
        for section in [
            &self.reports,
            &self.dedup_results,
            &self.layers,
            &self.deltas,
        ] {
            write_prefixed(&mut payload, section);
        }
        payload.into()
    }
}

/// Returns the barrier round and the messages of a batch.
pub(crate) fn decode_payload(payload: &[u8]) -> Option<(u8, Sections<&[u8]>)> {
    let mut reader = Reader(payload.strip_prefix(&[FORMAT_VERSION])?);
    let barrier_round = reader.read_u8()?;
    let sections = Sections {
        reports: reader.read_prefixed()?,
        dedup_results: reader.read_prefixed()?,
        layers: reader.read_prefixed()?,
        deltas: reader.read_prefixed()?,
    };
    Some((barrier_round, sections))
}

/// The number of valid layers of a group, and of those with a share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Counts {
    pub clients: u64,
    pub reports: u64,
}

impl Counts {
    #[inline]
    pub fn from_layer(has_share: bool) -> Self {
        Self {
            clients: has_share.into(),
            reports: 1,
        }
    }

    #[inline]
    pub fn read(reader: &mut Reader<'_>) -> Option<Self> {
        Some(Self {
            clients: reader.read_varint()?,
            reports: reader.read_varint()?,
        })
    }

    #[inline]
    pub fn write(&self, output: &mut Vec<u8>) {
        write_varint(output, self.clients);
        write_varint(output, self.reports);
    }
}

impl AddAssign for Counts {
    /// Saturates at the largest varint, which only a malformed message can reach.
    #[inline]
    fn add_assign(&mut self, other: Self) {
        const MAX_COUNT: u64 = (1 << 61) - 1;
        self.clients = (self.clients + other.clients).min(MAX_COUNT);
        self.reports = (self.reports + other.reports).min(MAX_COUNT);
    }
}

/// Counts of one row: an increment in a batch, and a total in a checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct RowCounts {
    pub row_index: usize,
    pub counts: Counts,
}

impl RowCounts {
    #[inline]
    pub fn read(reader: &mut Reader<'_>) -> Option<Self> {
        Some(Self {
            row_index: reader.read_varint()?,
            counts: Counts::read(reader)?,
        })
    }

    #[inline]
    pub fn write(&self, output: &mut Vec<u8>) {
        write_varint(output, self.row_index as u64);
        self.counts.write(output);
    }
}
