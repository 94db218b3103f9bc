//! Loads, creates and erases the files of the spool directory.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use asterism_protocol::Epoch;
use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk, File, StorageError, erase_file};

use super::format::{DIRECTORY, KEY_END_OFFSET, Source};
use super::journal::{Tail, classify_tail, read_journal};
use super::segment::{SegmentReader, read_trim_mark};
use super::{Batches, FileDecoder, FileId, Header, Layout, ReadError};

const TEMPORARY_EXTENSION: &str = "tmp";

/// A file of an earlier process.
pub(crate) struct LoadedFile {
    pub id: FileId,
    pub header: Header,
    pub envelope_count: u32,
    pub trimmed_count: u32,
    pub size_bytes: u64,
    pub tail: Tail,
    /// Whether it is a segment, and has the size that its header and its trim mark require.
    pub is_whole_segment: bool,
}

/// The files that could not be loaded.
#[derive(Default)]
pub(crate) struct FailedFiles {
    /// Their headers are damaged.
    pub damaged_paths: Vec<PathBuf>,
    /// A later read may succeed.
    pub unreadable_ids: Vec<FileId>,
}

/// Passes each file to `add_file`, and returns the others. It reads only the header of a segment,
/// because the spool may hold the uploads of a whole outage.
pub(crate) fn load_files(
    disk: &dyn Disk,
    mut add_file: impl FnMut(LoadedFile),
) -> Result<FailedFiles, StorageError> {
    let directory = Path::new(DIRECTORY);
    let to_error = |error| StorageError::io(directory, error);
    disk.create_directory(directory).map_err(to_error)?;
    let mut failed = FailedFiles::default();
    for name in disk.list_directory(directory).map_err(to_error)? {
        let path = directory.join(name);
        match load_file(disk, &path) {
            Ok(file) => file.into_iter().for_each(&mut add_file),
            Err(ReadError::Damaged) => failed.damaged_paths.push(path),
            Err(ReadError::Unreadable(error)) => match parse_file_id(&path) {
                Some(id) => failed.unreadable_ids.push(id),
                // Only the header of format version 1 has the epoch.
                None => {
                    tracing::warn!(path = %path.display(), %error, "cannot read a spool file");
                    failed.damaged_paths.push(path)
                }
            },
            Err(ReadError::Io(error)) => return Err(StorageError::io(path, error)),
            Err(ReadError::Version(version)) => {
                return Err(StorageError::UnsupportedVersion { path, version });
            }
        }
    }
    // A crash may have left files that are not durable yet, and peers are about to rely on them.
    sync_directory(disk).map_err(to_error)?;
    Ok(failed)
}

/// Loads a file for which [`load_files`] has failed.
pub(crate) fn reload_file(disk: &dyn Disk, id: FileId) -> Result<LoadedFile, ReadError> {
    (load_file(disk, &id.to_path())?)
        .filter(|file| file.id == id && file.tail != Tail::Damaged)
        .ok_or(ReadError::Damaged)
}

/// Returns `None` for a foreign file, and for one whose creation or erasure a crash interrupted.
fn load_file(disk: &dyn Disk, path: &Path) -> Result<Option<LoadedFile>, ReadError> {
    let Some(suffix) = parse_suffix(path) else {
        return Ok(None);
    };
    let file = disk.open_file(path)?;
    if path.extension().is_some() || *file.read_range(0, KEY_END_OFFSET)? == [0; KEY_END_OFFSET] {
        erase_path(disk, path)?;
        return Ok(None);
    }
    let (decoder, size_bytes) = (FileDecoder::open(&*file)?, file.get_size()?);
    let id = FileId {
        epoch: decoder.header.pool.epoch,
        suffix,
    };
    // A name of format version 1 has no epoch.
    if path != id.to_path() {
        disk.rename(path, &id.to_path())?;
    }
    let trimmed_count = match decoder.header.layout {
        Layout::Segment { .. } => read_trim_mark(&decoder, &*file)?,
        _ => 0,
    };
    let (envelope_count, end_offset) = match decoder.header.count_envelopes() {
        Some(count) => (count, size_bytes),
        None => {
            let mut batches = Batches::default();
            let end_offset = read_journal(&decoder, &*file, decoder.body_offset, &mut batches)?;
            rewrite_commits(&*file, decoder.body_offset..end_offset.min(size_bytes))?;
            (batches.count_envelopes() as u32, end_offset)
        }
    };
    let header = decoder.header.clone();
    Ok(Some(LoadedFile {
        id,
        is_whole_segment: matches!(header.layout, Layout::Segment { .. })
            && size_bytes >= SegmentReader::new(decoder).get_trimmed_size(trimmed_count),
        header,
        envelope_count,
        trimmed_count,
        size_bytes,
        tail: classify_tail(&*file, end_offset..size_bytes)?,
    }))
}

/// Makes the commits at `offsets` of a journal durable. After a failed fsync, their pages may be only in
/// the cache, and no later fsync writes them unless they are written again.
fn rewrite_commits(file: &(dyn File + 'static), offsets: Range<u64>) -> Result<(), ReadError> {
    // The page with the key was durable before the file had its name.
    let start_offset = (offsets.start).next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES as u64);
    if start_offset < offsets.end {
        let pages = file.read_range(start_offset, (offsets.end - start_offset) as usize)?;
        match file.write_at(start_offset, &pages) {
            // A full copy-on-write file system must not prevent the deliveries that free its space.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            result => result?,
        }
    }
    Ok(file.sync()?)
}

pub(crate) fn parse_file_id(path: &Path) -> Option<FileId> {
    let (digits, _) = path.file_name()?.to_str()?.split_once('-')?;
    Some(FileId {
        epoch: Epoch::new(digits.parse().ok()?),
        suffix: parse_suffix(path)?,
    })
}

fn parse_suffix(path: &Path) -> Option<[u8; 16]> {
    let digits = path.file_stem()?.to_str()?.rsplit('-').next()?;
    let is_spool_file = digits.len() == 32
        && path
            .extension()
            .is_none_or(|name| name == TEMPORARY_EXTENSION);
    is_spool_file.then_some(u128::from_str_radix(digits, 16).ok()?.to_be_bytes())
}

/// Replaces any damaged file `id`. A file appears under its name only when `pages` are durable, so
/// that a damaged header or a short segment is never the result of a crash.
pub(crate) fn create_file(disk: &dyn Disk, id: FileId, pages: &[u8]) -> io::Result<()> {
    let path = id.to_path();
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    erase_path(disk, &temporary_path)?;
    let file = disk.create_erasable_file(&temporary_path)?;
    write_uncached(&*file, 0, pages)?;
    file.sync()?;
    erase_path(disk, &path)?;
    disk.rename(&temporary_path, &path)?;
    sync_directory(disk)
}

/// Bypasses the page cache if `pages` are aligned. Three quarters of them are never read, and
/// allocating cache pages costs more than encrypting and sending them.
pub(super) fn write_uncached(file: &dyn File, offset: u64, pages: &[u8]) -> io::Result<()> {
    if pages.as_ptr().align_offset(DIRECT_IO_ALIGNMENT_BYTES) == 0 {
        file.enable_direct_io();
    }
    file.write_at(offset, pages)
}

/// Destroys the key of the file `id` and removes it, also if its creation has failed.
pub(crate) fn erase_spool_file(disk: &dyn Disk, id: FileId) -> io::Result<()> {
    let path = id.to_path();
    erase_path(disk, &path).and(erase_path(disk, &path.with_extension(TEMPORARY_EXTENSION)))
}

pub(crate) fn erase_path(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    erase_file(disk, path, KEY_END_OFFSET as u64)
}

/// Destroys the key of the damaged file at `path`, which [`load_files`] then still reports.
pub(crate) fn overwrite_key(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let file = disk.open_file(path)?;
    file.write_at(0, &[u8::MAX; KEY_END_OFFSET])?;
    file.sync()
}

pub(crate) fn sync_directory(disk: &dyn Disk) -> io::Result<()> {
    disk.sync_directory(Path::new(DIRECTORY))
}

/// For the fsync after a removal: a directory that no longer exists has none of its files.
pub(crate) fn ignore_missing_directory(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
