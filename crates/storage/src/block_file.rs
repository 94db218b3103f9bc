//! The format of every immutable file: a byte sequence with verified random access.
//!
//! The logical bytes are cut into pages, each followed by a CRC-32 that starts from the page's
//! index, so a page at the wrong offset fails like a damaged one. Only the last page may be short.
//! The footer `u64le(logical size) || magic || u32le(version) || u32le(CRC-32)` detects truncation.

use std::cell::RefCell;
use std::fmt;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crate::descriptor_budget::{ReopenableFile, reopen_file};
use crate::disk::{Disk, File};
use crate::error::{Result, StorageError};

/// The logical bytes per page. A read costs every page that it overlaps.
pub const PAGE_PAYLOAD_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const FOOTER_BYTES: usize = 20;
const MAGIC: &[u8] = b"ASTB";
const FORMAT_VERSION: u32 = 1;
/// The largest read or write: it amortizes the system call and still fits the L2 cache.
const TRANSFER_BYTES: usize = 64 * PAGE_BYTES;

thread_local! {
    /// Holds physical pages during a read, so that reads neither allocate nor zero memory.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; TRANSFER_BYTES]);
}

/// Writes an immutable file sequentially. The file is unreadable until it is finished.
pub struct BlockWriter {
    /// With a `reopening_disk`, it is open only from a write to the next fsync.
    file: Option<Arc<dyn File>>,
    path: Arc<Path>,
    /// Complete pages, followed by the payload of the incomplete page.
    buffer: Vec<u8>,
    buffer_offset: u64,
    size_bytes: u64,
    /// Present if this writer and the reader of the finished file may reopen it there.
    reopening_disk: Option<Arc<dyn Disk>>,
}

impl BlockWriter {
    /// Creates the file, replacing any file at `path`.
    pub fn create(disk: &dyn Disk, path: &Path) -> Result<Self> {
        let file = disk
            .create_file(path)
            .map_err(|error| StorageError::io(path, error))?;
        Ok(Self {
            file: Some(file),
            path: path.into(),
            buffer: Vec::new(),
            buffer_offset: 0,
            size_bytes: 0,
            reopening_disk: None,
        })
    }

    /// Closes the empty file until the first write, and makes [`Self::finish`] apply
    /// [`BlockReader::into_reopenable`].
    pub(crate) fn into_reopenable(mut self, disk: Arc<dyn Disk>) -> Self {
        (self.file, self.reopening_disk) = (None, Some(disk));
        self
    }

    /// Appends `data`. Small appends are buffered.
    #[inline]
    pub fn append(&mut self, mut data: &[u8]) -> Result<()> {
        self.size_bytes += data.len() as u64;
        while let Some((head, tail)) =
            data.split_at_checked(PAGE_PAYLOAD_BYTES - self.buffer.len() % PAGE_BYTES)
        {
            self.buffer.extend_from_slice(head);
            self.append_checksum();
            if self.buffer.len() >= TRANSFER_BYTES {
                self.write_buffer()?;
            }
            data = tail;
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    /// The number of bytes appended, which is the logical offset of the next append.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Fsyncs the pages written so far. Periodic calls bound the duration of [`Self::finish`].
    ///
    /// A file of a [`FileSet`](crate::FileSet) then takes no descriptor until its next write. It
    /// cannot be closed earlier, because a later descriptor may not report a failed writeback.
    pub fn sync(&mut self) -> Result<()> {
        if let Some(file) = &self.file {
            (file.sync()).map_err(|error| StorageError::io(&*self.path, error))?;
        }
        self.file.take_if(|_| self.reopening_disk.is_some());
        Ok(())
    }

    /// Completes and fsyncs the file. The caller fsyncs the directory.
    pub fn finish(self) -> Result<BlockReader> {
        let reopening_disk = self.reopening_disk.clone();
        let reader = self.finish_unsynced()?;
        // Only the descriptor that has written the file is certain to report a failed writeback.
        reader.sync()?;
        Ok(match reopening_disk {
            Some(disk) => reader.into_reopenable(disk),
            None => reader,
        })
    }

    /// Completes the file without an fsync. Call [`BlockReader::sync`] before a checkpoint lists it.
    pub fn finish_unsynced(mut self) -> Result<BlockReader> {
        if !self.buffer.len().is_multiple_of(PAGE_BYTES) {
            self.append_checksum();
        }
        self.buffer
            .extend(encode_footer(self.size_bytes, FORMAT_VERSION));
        self.write_buffer()?;
        Ok(BlockReader {
            handle: FileHandle::Open(self.file.expect("write_buffer has opened the file")),
            path: self.path,
            size_bytes: self.size_bytes,
        })
    }

    fn append_checksum(&mut self) {
        let page_start = self.buffer.len() / PAGE_BYTES * PAGE_BYTES;
        let page_index = (self.buffer_offset + page_start as u64) / PAGE_BYTES as u64;
        let checksum = compute_page_checksum(page_index, &self.buffer[page_start..]);
        self.buffer.extend(checksum);
    }

    fn write_buffer(&mut self) -> Result<()> {
        let convert_error = |error| StorageError::io(&*self.path, error);
        if let (None, Some(disk)) = (&self.file, &self.reopening_disk) {
            let file = reopen_file(&**disk, &self.path, self.buffer_offset);
            self.file = Some(file.map_err(convert_error)?);
        }
        let file = self
            .file
            .as_ref()
            .expect("only a reopenable file is closed");
        (file.write_at(self.buffer_offset, &self.buffer)).map_err(convert_error)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

impl fmt::Debug for BlockWriter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The buffer is omitted because it may hold shares.
        formatter
            .debug_struct("BlockWriter")
            .field("path", &self.path)
            .field("size_bytes", &self.size_bytes)
            .finish_non_exhaustive()
    }
}

/// Reads an immutable file and verifies every page that it reads. Clones share one handle.
#[derive(Clone, Debug)]
pub struct BlockReader {
    handle: FileHandle,
    path: Arc<Path>,
    size_bytes: u64,
}

#[derive(Clone, Debug)]
enum FileHandle {
    Open(Arc<dyn File>),
    Reopenable(Arc<ReopenableFile>),
}

impl BlockReader {
    /// Opens a file and verifies its footer. A missing or truncated file is corrupt.
    pub fn open(disk: &dyn Disk, path: &Path) -> Result<Self> {
        let convert_error = |error| convert_read_error(path, 0..0, error);
        let file = disk.open_file(path).map_err(convert_error)?;
        let footer_offset = file
            .get_size()
            .map_err(convert_error)?
            .saturating_sub(FOOTER_BYTES as u64);
        let mut footer = [0; FOOTER_BYTES];
        file.read_at(footer_offset, &mut footer)
            .map_err(|error| convert_read_error(path, footer_offset..u64::MAX, error))?;
        let (size_bytes, version) = decode_footer(&footer)
            .ok_or_else(|| StorageError::corrupt(path, "the footer is missing or damaged"))?;
        if version != FORMAT_VERSION {
            return Err(StorageError::UnsupportedVersion {
                path: path.into(),
                version,
            });
        }
        if size_bytes > footer_offset || compute_physical_size(size_bytes) != footer_offset {
            let reason =
                format!("logical size {size_bytes} does not match footer offset {footer_offset}");
            return Err(StorageError::corrupt(path, reason));
        }
        Ok(Self {
            handle: FileHandle::Open(file),
            path: path.into(),
            size_bytes,
        })
    }

    /// Closes the file unless `disk` has a permit for it. Reads then open it again by its path.
    pub(crate) fn into_reopenable(mut self, disk: Arc<dyn Disk>) -> Self {
        if let FileHandle::Open(file) = &self.handle {
            let size_bytes = compute_physical_size(self.size_bytes) + FOOTER_BYTES as u64;
            let file = ReopenableFile::new(disk, self.path.clone(), size_bytes, file);
            self.handle = FileHandle::Reopenable(Arc::new(file));
        }
        self
    }

    /// The logical size.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The path at which the file was created or opened, for error messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fills `buffer` from the logical `offset`. A range past the end is reported as corruption,
    /// because offsets come from stored data.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let mut filled_bytes = 0;
        self.visit_range(offset, buffer.len() as u64, |chunk| {
            buffer[filled_bytes..][..chunk.len()].copy_from_slice(chunk);
            filled_bytes += chunk.len();
        })
    }

    /// Appends `size_bytes` bytes from the logical `offset` to `output`. The range is checked
    /// before any allocation, so both numbers may come from stored data.
    pub fn read_into_vec(&self, offset: u64, size_bytes: u64, output: &mut Vec<u8>) -> Result<()> {
        self.check_range(offset, size_bytes)?;
        output.reserve(size_bytes as usize);
        self.visit_range(offset, size_bytes, |chunk| output.extend_from_slice(chunk))
    }

    /// Hints that a logical range will be read soon, so that several device reads can overlap.
    pub fn prefetch_range(&self, offset: u64, size_bytes: u64) {
        if self.check_range(offset, size_bytes).is_ok()
            && let Ok(file) = self.get_file()
        {
            let start = offset / PAGE_PAYLOAD_BYTES as u64 * PAGE_BYTES as u64;
            file.prefetch_range(start, self.compute_page_end(offset + size_bytes) - start);
        }
    }

    /// Fsyncs a file that was completed with [`BlockWriter::finish_unsynced`].
    pub fn sync(&self) -> Result<()> {
        self.get_file()?
            .sync()
            .map_err(|error| StorageError::io(self.path(), error))
    }

    /// A failure to reopen the file is never reported as damage: only [`Self::open`] decides that.
    fn get_file(&self) -> Result<Arc<dyn File>> {
        match &self.handle {
            FileHandle::Open(file) => Ok(file.clone()),
            FileHandle::Reopenable(file) => file
                .get_or_open_file()
                .map_err(|error| StorageError::io(self.path(), error)),
        }
    }

    fn check_range(&self, offset: u64, size_bytes: u64) -> Result<()> {
        if offset.saturating_add(size_bytes) <= self.size_bytes {
            return Ok(());
        }
        let reason = format!(
            "{size_bytes} bytes at offset {offset} exceed the size {}",
            self.size_bytes
        );
        Err(StorageError::corrupt(self.path(), reason))
    }

    fn visit_range(
        &self,
        offset: u64,
        size_bytes: u64,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        self.check_range(offset, size_bytes)?;
        let physical_end = self.compute_page_end(offset + size_bytes);
        let mut page_index = offset / PAGE_PAYLOAD_BYTES as u64;
        let mut skipped_bytes = (offset % PAGE_PAYLOAD_BYTES as u64) as usize;
        let mut remaining_bytes = size_bytes as usize;
        READ_BUFFER.with_borrow_mut(|buffer| {
            while remaining_bytes > 0 {
                let physical_offset = page_index * PAGE_BYTES as u64;
                let pages =
                    &mut buffer[..TRANSFER_BYTES.min((physical_end - physical_offset) as usize)];
                self.read_physical(physical_offset, pages)?;
                for page in pages.chunks(PAGE_BYTES) {
                    let (payload, checksum) = page.split_at(page.len() - CHECKSUM_BYTES);
                    if checksum != compute_page_checksum(page_index, payload) {
                        let reason = format!("checksum mismatch in page {page_index}");
                        return Err(StorageError::corrupt(self.path(), reason));
                    }
                    let chunk_bytes = remaining_bytes.min(payload.len() - skipped_bytes);
                    visit(&payload[skipped_bytes..][..chunk_bytes]);
                    remaining_bytes -= chunk_bytes;
                    skipped_bytes = 0;
                    page_index += 1;
                }
            }
            Ok(())
        })
    }

    /// Returns the physical end of the pages that hold the logical bytes before `end_offset`.
    fn compute_page_end(&self, end_offset: u64) -> u64 {
        compute_physical_size(
            end_offset
                .next_multiple_of(PAGE_PAYLOAD_BYTES as u64)
                .min(self.size_bytes),
        )
    }

    fn read_physical(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let range = offset..offset + buffer.len() as u64;
        self.get_file()?
            .read_at(offset, buffer)
            .map_err(|error| convert_read_error(self.path(), range, error))
    }
}

fn convert_read_error(path: &Path, range: Range<u64>, error: io::Error) -> StorageError {
    match error.kind() {
        io::ErrorKind::NotFound => StorageError::corrupt(path, "the file is missing"),
        io::ErrorKind::UnexpectedEof => StorageError::corrupt(path, "the file is truncated"),
        _ => StorageError::read(path, range, error),
    }
}

/// Returns the size of the pages that hold `size_bytes` logical bytes.
fn compute_physical_size(size_bytes: u64) -> u64 {
    size_bytes + size_bytes.div_ceil(PAGE_PAYLOAD_BYTES as u64) * CHECKSUM_BYTES as u64
}

fn compute_page_checksum(page_index: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(page_index as u32);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

fn encode_footer(size_bytes: u64, version: u32) -> Vec<u8> {
    let mut footer = [&size_bytes.to_le_bytes(), MAGIC, &version.to_le_bytes()].concat();
    footer.extend(crc32fast::hash(&footer).to_le_bytes());
    footer
}

/// Returns the logical size and the version.
fn decode_footer(footer: &[u8]) -> Option<(u64, u32)> {
    let (size_bytes, rest) = footer.split_first_chunk()?;
    let size_bytes = u64::from_le_bytes(*size_bytes);
    let version = u32::from_le_bytes(*rest.strip_prefix(MAGIC)?.first_chunk()?);
    (footer == encode_footer(size_bytes, version)).then_some((size_bytes, version))
}
