//! A run: an immutable file with the records of one key range, sorted by group.
//!
//! | Section | Content |
//! |---|---|
//! | extents | per group, an [`ExtentHeader`] and then `u16le(size) || record` in insertion order |
//! | share table | the share count of each group that has a share |
//! | tombstone table | removed groups that may have records in older runs |
//! | directory | maps a key to a short range of extents |
//! | trailer | [`Trailer`] in postcard, then `u16le(its size)` |
//!
//! The format's version is that of the checkpoint state that lists the run.

mod cursor;
mod directory;
mod extent;
mod key_table;
mod writer;

use asterism_storage::{BlockReader, FileId, FileSet, Result, StorageError};
use serde::{Deserialize, Serialize};

pub(crate) use self::cursor::Cursor;
use self::directory::Directory;
pub(crate) use self::extent::ExtentHeader;
use self::key_table::KeyTable;
pub(crate) use self::writer::RunWriter;
use crate::group_key::{Key, KeyRange};

/// Far above the mean size of a bucket, so only a large group makes one this large.
pub(crate) const LARGE_GROUP_BYTES: u64 = 256 << 10;

/// What a checkpoint stores about a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub file_id: FileId,
    pub range: KeyRange,
    /// Of two runs whose ranges overlap, the one with the lower sequence has the older records.
    pub sequence: u64,
    /// The size of the extents of removed groups.
    pub garbage_bytes: u64,
}

pub(crate) struct Run {
    pub descriptor: RunDescriptor,
    pub directory: Directory,
    file: BlockReader,
    trailer: Trailer,
    /// The size of the buckets of at least [`LARGE_GROUP_BYTES`], including removed groups.
    large_group_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    extents_bytes: u64,
    shares: KeyTable,
    tombstones: KeyTable,
    directory_offset: u64,
    bucket_count: u32,
}

impl Run {
    pub fn open(files: &FileSet, descriptor: RunDescriptor) -> Result<Self> {
        let file = files.open_file(descriptor.file_id)?;
        let trailer_end = file.size_bytes().saturating_sub(2);
        let mut encoded_size = [0; 2];
        file.read_at(trailer_end, &mut encoded_size)?;
        let mut encoded = vec![0; usize::from(u16::from_le_bytes(encoded_size))];
        file.read_at(
            trailer_end.saturating_sub(encoded.len() as u64),
            &mut encoded,
        )?;
        let trailer = postcard::from_bytes(&encoded)
            .ok()
            .filter(|trailer: &Trailer| {
                trailer.bucket_count > 0 && trailer.extents_bytes <= trailer_end
            })
            .ok_or_else(|| StorageError::corrupt(file.path(), "invalid run trailer"))?;
        let directory = Directory::read_from(
            &file,
            trailer.directory_offset,
            trailer.bucket_count,
            descriptor.range,
        )?;
        Ok(Self {
            descriptor,
            large_group_bytes: directory.sum_large_buckets(LARGE_GROUP_BYTES),
            directory,
            file,
            trailer,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.trailer.directory_offset == 0
    }

    /// Returns the size of the extents of groups that are not removed.
    pub fn get_live_bytes(&self) -> u64 {
        self.trailer
            .extents_bytes
            .saturating_sub(self.descriptor.garbage_bytes)
    }

    /// Returns an upper bound on the size of the large extents that are not removed.
    pub fn get_large_group_bytes(&self) -> u64 {
        self.large_group_bytes.min(self.get_live_bytes())
    }

    /// Returns a cursor over all extents.
    pub fn open_extents(&self, read_bytes: usize) -> Cursor {
        Cursor::new(self.file.clone(), 0..self.trailer.extents_bytes, read_bytes)
    }

    /// Returns a cursor over the bucket of `key`, unless the group is certainly absent. Does no I/O.
    #[inline]
    pub fn open_bucket(&self, key: Key, read_bytes: usize) -> Option<Cursor> {
        let offsets = self.directory.find_bucket(key)?;
        Some(Cursor::new(self.file.clone(), offsets, read_bytes))
    }

    /// Visits the keys and saturated share counts of a partition in key order.
    pub fn visit_share_counts(&self, partition: usize, visit: impl FnMut(Key, u16)) -> Result<()> {
        self.trailer
            .shares
            .visit_partition(&self.file, partition, visit)
    }

    /// Appends the tombstones of a partition to `output`.
    pub fn read_tombstones(&self, partition: usize, output: &mut Vec<Key>) -> Result<()> {
        self.trailer
            .tombstones
            .visit_partition(&self.file, partition, |key, _| output.push(key))
    }
}
