//! The content of one simulated file, with the state needed to undo unsynced writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

/// The unit that the simulated device writes atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Inode {
    content: Vec<u8>,
    synced_size: usize,
    pub(super) is_unreadable: bool,
    pub(super) is_unremovable: bool,
    /// The durable content of each modified sector, by offset. It ends at `synced_size`.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// Modified sectors that a failed fsync marked clean. No fsync writes them until they change.
    dropped_offsets: BTreeSet<usize>,
}

impl Inode {
    pub(super) fn content(&self) -> &[u8] {
        &self.content
    }

    pub(super) fn write_at(&mut self, offset: usize, data: &[u8]) {
        let end = offset + data.len();
        self.mark_modified(offset..end);
        self.content.resize(self.content.len().max(end), 0);
        self.content[offset..end].copy_from_slice(data);
    }

    pub(super) fn set_size(&mut self, size_bytes: usize) {
        self.mark_modified(size_bytes..self.content.len());
        self.content.resize(size_bytes, 0);
    }

    pub(super) fn sync(&mut self) {
        self.synced_size = self.content.len();
        self.synced_sectors
            .retain(|offset, _| self.dropped_offsets.contains(offset));
    }

    /// Keeps the unsynced writes readable, but excludes them from later fsyncs, as Linux does.
    pub(super) fn fail_sync(&mut self) {
        self.dropped_offsets.extend(self.synced_sectors.keys());
    }

    pub(super) fn flip_bit(&mut self, bit_index: usize) -> Option<()> {
        *self.content.get_mut(bit_index / 8)? ^= 1 << (bit_index % 8);
        Some(())
    }

    /// Keeps none, all, a prefix or a random subset of the sectors modified since the last fsync.
    pub(super) fn lose_power(&mut self, rng: &mut Xoshiro256PlusPlus) {
        let (old_size, new_size) = (self.synced_size, self.content.len());
        let torn_size = rng.random_range(old_size.min(new_size)..=old_size.max(new_size));
        let (size_bytes, loss_probability) = match rng.random_range(0..5) {
            0 | 1 => (old_size, 1.0),
            2 => (new_size, 0.0),
            3 => (torn_size, 0.0),
            _ => (torn_size, 0.5),
        };
        self.content
            .resize(old_size.max(new_size).next_multiple_of(SECTOR_BYTES), 0);
        for (&offset, synced_sector) in self.synced_sectors.range(..self.content.len()) {
            if rng.random_bool(loss_probability) {
                let sector = &mut self.content[offset..][..SECTOR_BYTES];
                sector.fill(0);
                sector[..synced_sector.len()].copy_from_slice(synced_sector);
            }
        }
        self.content.truncate(size_bytes);
        self.dropped_offsets.clear();
        self.sync();
    }

    fn mark_modified(&mut self, range: Range<usize>) {
        for offset in (range.start / SECTOR_BYTES * SECTOR_BYTES..range.end).step_by(SECTOR_BYTES) {
            self.dropped_offsets.remove(&offset);
            self.synced_sectors.entry(offset).or_insert_with(|| {
                let end = self.synced_size.min(offset + SECTOR_BYTES);
                self.content.get(offset..end).unwrap_or_default().to_vec()
            });
        }
    }
}
