//! Writes a run, for a flush or a compaction.

use asterism_storage::{BlockWriter, FileSet, Result};

use super::key_table::KeyTableBuilder;
use super::{Directory, ExtentHeader, LARGE_GROUP_BYTES, Run, RunDescriptor, Trailer};
use crate::group_key::{Key, KeyRange, MAX_LEVEL};

/// The mean size of a directory bucket, by level. New runs are usually in the page cache, where a
/// lookup costs its bytes. Old runs hold most data, and a lookup costs a device read of any size.
const BUCKET_BYTES: [u64; MAX_LEVEL as usize + 1] = [1 << 10, 2 << 10, 8 << 10, 16 << 10, 16 << 10];

pub(crate) struct RunWriter {
    pub descriptor: RunDescriptor,
    file: BlockWriter,
    directory: Directory,
    shares: KeyTableBuilder,
    tombstones: KeyTableBuilder,
}

impl RunWriter {
    /// Creates a run. `estimated_bytes` only sizes the directory.
    pub fn create(
        files: &FileSet,
        range: KeyRange,
        sequence: u64,
        estimated_bytes: u64,
    ) -> Result<Self> {
        let (file_id, file) = files.create_file()?;
        let bucket_count = estimated_bytes / BUCKET_BYTES[usize::from(range.level)] + 1;
        Ok(Self {
            descriptor: RunDescriptor {
                file_id,
                range,
                sequence,
                garbage_bytes: 0,
            },
            file,
            directory: Directory::new(range, bucket_count as u32),
            shares: KeyTableBuilder::default(),
            tombstones: KeyTableBuilder::default(),
        })
    }

    /// Starts an extent, whose payload the caller appends next. Calls come in key order.
    #[inline]
    pub fn begin_extent(&mut self, header: &ExtentHeader) -> Result<()> {
        self.directory
            .append_extent(header.key, self.file.size_bytes());
        if header.share_count > 0 {
            self.shares.append_entry(
                header.key,
                header.share_count.try_into().unwrap_or(u16::MAX),
            );
        }
        self.file.append(header.encode(&mut [0; _]))
    }

    #[inline]
    pub fn append_payload(&mut self, payload: &[u8]) -> Result<()> {
        self.file.append(payload)
    }

    /// Appends a tombstone. Calls come in key order.
    pub fn append_tombstone(&mut self, key: Key) {
        self.tombstones.append_entry(key, 0);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.directory.get_memory_bytes()
            + self.shares.get_memory_bytes()
            + self.tombstones.get_memory_bytes()
    }

    pub fn sync(&mut self) -> Result<()> {
        self.file.sync()
    }

    /// Completes and fsyncs the run.
    pub fn finish(mut self) -> Result<Run> {
        let extents_bytes = self.file.size_bytes();
        let trailer = Trailer {
            extents_bytes,
            shares: self.shares.finish(&mut self.file)?,
            tombstones: self.tombstones.finish(&mut self.file)?,
            directory_offset: self.file.size_bytes(),
            bucket_count: self.directory.finish(extents_bytes, &mut self.file)?,
        };
        let encoded = postcard::to_stdvec(&trailer).expect("integers and vectors always serialize");
        self.file.append(&encoded)?;
        self.file.append(&(encoded.len() as u16).to_le_bytes())?;
        Ok(Run {
            descriptor: self.descriptor,
            large_group_bytes: self.directory.sum_large_buckets(LARGE_GROUP_BYTES),
            directory: self.directory,
            file: self.file.finish()?,
            trailer,
        })
    }
}
