//! The blocking half of a log: writes, fsyncs and segment removal.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use asterism_storage::{Disk, File, Result};
use bytes::Bytes;

use super::record::{BLOCK_BYTES, SYNC_MARKER_FILE, Segment, encode_sync_marker};
use super::recovery::{SyncMarker, read_sync_marker};
use crate::stored::WithPath;

/// The largest single write.
const BUFFER_BYTES: usize = 1 << 20;
/// The limit on the zeros that are written ahead of the records.
const MAX_PREALLOCATION_BYTES: u64 = 1 << 20;
/// A segment grows by at most its size divided by this, so a quiet log stays small.
const PREALLOCATION_DIVISOR: u64 = 4;
/// Preallocation writes each block twice, so it must spare at least this many metadata updates.
const MIN_WRITES_PER_PREALLOCATION: u64 = 8;

thread_local! {
    /// Not per log, because most open epochs are idle.
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Consecutive bytes of one segment.
pub(super) struct Extent {
    pub segment: Arc<Segment>,
    pub start_position: u64,
    pub end_position: u64,
    pub chunks: Vec<Bytes>,
}

pub(super) struct LogWriter {
    directory: PathBuf,
    /// The open segment and its start position.
    current: Option<(u64, Arc<dyn File>)>,
    /// The offset in the open segment at which its preallocated zeros end.
    preallocated_offset: u64,
    marker: Option<Arc<dyn File>>,
    has_progress: Arc<AtomicBool>,
}

impl LogWriter {
    pub fn new(directory: PathBuf, has_progress: Arc<AtomicBool>) -> Self {
        Self {
            directory,
            current: None,
            preallocated_offset: 0,
            marker: None,
            has_progress,
        }
    }

    /// Makes `extent` durable. After an error, call it again with the same extent: a failed fsync
    /// may have dropped the dirty pages, so the retry truncates the file and writes them again.
    pub fn write_extent(&mut self, disk: &dyn Disk, extent: &Extent) -> Result<()> {
        let segment = &extent.segment;
        let offset = extent.start_position - segment.start_position;
        let file = match self.current.take() {
            Some((start_position, file)) if start_position == segment.start_position => file,
            _ => {
                let file = self
                    .open_segment(disk, segment, offset)
                    .with_path(&segment.path)?;
                self.report_progress();
                file.enable_direct_io();
                self.preallocated_offset = 0;
                file
            }
        };
        write_chunks(&*file, offset, &extent.chunks).with_path(&segment.path)?;
        self.preallocate_blocks(&*file, extent);
        file.sync().with_path(&segment.path)?;
        self.report_progress();
        self.current = Some((segment.start_position, file));
        Ok(())
    }

    /// Durably records that the log is fsynced up to `position`. Until then, damage of the latest
    /// records would look like a torn write, so they must not be acknowledged.
    pub fn save_marker(&mut self, disk: &dyn Disk, position: u64) -> Result<()> {
        let marker = match self.marker.take() {
            Some(marker) => marker,
            None => self.open_marker(disk).with_path(&self.directory)?,
        };
        (marker.write_at(0, &encode_sync_marker(position)))
            .and_then(|()| marker.sync())
            .with_path(&self.directory)?;
        self.report_progress();
        self.marker = Some(marker);
        Ok(())
    }

    /// Removes the oldest segment. Each removal is durable, so the rest stay contiguous.
    pub fn remove_segment(&self, disk: &dyn Disk, segment: &Segment) -> Result<()> {
        disk.remove_file(&segment.path).with_path(&segment.path)?;
        self.report_progress();
        disk.sync_directory(&self.directory)
            .with_path(&self.directory)
    }

    /// Must follow each operation that may fsync, so that a slow write does not count as hanging.
    fn report_progress(&self) {
        self.has_progress.store(true, Ordering::Relaxed);
    }

    fn open_segment(
        &self,
        disk: &dyn Disk,
        segment: &Segment,
        size_bytes: u64,
    ) -> std::io::Result<Arc<dyn File>> {
        if size_bytes > 0 {
            let file = disk.open_file(&segment.path)?;
            file.set_size(size_bytes)?;
            return Ok(file);
        }
        // This fsyncs every ancestor. A directory with a file is durable already.
        if disk.list_directory(&self.directory)?.is_empty() {
            disk.create_directory(&self.directory)?;
            self.report_progress();
        }
        let file = disk.create_file(&segment.path)?;
        disk.sync_directory(&self.directory)?;
        Ok(file)
    }

    /// Writes zeros after a small `extent` that has grown `file`. The next writes then change no
    /// metadata, which halves the cost of their fsyncs. Recovery treats zeros as a torn write.
    fn preallocate_blocks(&mut self, file: &dyn File, extent: &Extent) {
        let end_offset = extent.end_position - extent.segment.start_position;
        let extent_bytes = extent.end_position - extent.start_position;
        let size_bytes = (end_offset / PREALLOCATION_DIVISOR)
            .min(MAX_PREALLOCATION_BYTES)
            .next_multiple_of(BLOCK_BYTES as u64);
        if end_offset > self.preallocated_offset
            && size_bytes >= MIN_WRITES_PER_PREALLOCATION * extent_bytes
        {
            self.preallocated_offset = end_offset + size_bytes;
            let zeros =
                vec![Bytes::from_static(&[0; BLOCK_BYTES]); size_bytes as usize / BLOCK_BYTES];
            // No record depends on these blocks, so a full disk must not fail `extent`.
            let _ = write_chunks(file, end_offset, &zeros);
        }
    }

    /// Never truncates a valid marker, because a crash would then lose its position.
    fn open_marker(&self, disk: &dyn Disk) -> std::io::Result<Arc<dyn File>> {
        let path = self.directory.join(SYNC_MARKER_FILE);
        let marker = match read_sync_marker(disk, &self.directory) {
            SyncMarker::Valid(_) => disk.open_file(&path)?,
            SyncMarker::Missing | SyncMarker::Damaged => disk.create_file(&path)?,
        };
        disk.sync_directory(&self.directory)?;
        self.report_progress();
        Ok(marker)
    }
}

fn write_chunks(file: &dyn File, mut offset: u64, chunks: &[Bytes]) -> std::io::Result<()> {
    let capacity = chunks
        .iter()
        .map(Bytes::len)
        .sum::<usize>()
        .min(BUFFER_BYTES);
    WRITE_BUFFER.with_borrow_mut(|buffer| {
        // One allocation of the final size, whose pages are touched only as they are needed.
        buffer.reserve_exact(BUFFER_BYTES + BLOCK_BYTES - buffer.len());
        buffer.resize(buffer.len().max(capacity + BLOCK_BYTES), 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let buffer = &mut buffer[start..start + capacity];
        let mut filled = 0;
        for mut chunk in chunks.iter().map(|chunk| &chunk[..]) {
            while !chunk.is_empty() {
                if filled == capacity {
                    file.write_at(offset, buffer)?;
                    (offset, filled) = (offset + capacity as u64, 0);
                }
                filled += std::io::Read::read(&mut chunk, &mut buffer[filled..])?;
            }
        }
        file.write_at(offset, &buffer[..filled])
    })
}
