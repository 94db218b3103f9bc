//! Reads a log after a restart, and tells a torn write from damage.
//!
//! Only bytes that were never fsynced may be dropped, because a replica has acknowledged all others to
//! its peers. A log that ends before its sync marker, or has a hole, is corrupt.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_storage::{Disk, File, Result, StorageError};
use bytes::Bytes;

use super::record::{
    BLOCK_BYTES, RecordHeader, SEGMENT_HEADER, SYNC_MARKER_FILE, Segment, decode_sync_marker,
    find_later_version, get_padding,
};
use super::{RaftLog, SharedLog};
use crate::ids::{RaftGroupId, ReplicaId};
use crate::stored::WithPath;

const REPLACED_LOG_GAP_BYTES: u64 = 1 << 40;

pub(crate) type RecoveredLogs = BTreeMap<(RaftGroupId, ReplicaId), RaftLog>;

/// Opens the log in `directory`, and adds the entries of its replicas to `replicas`. Everything
/// that it finds is durable when it returns. The log must reach `minimum_position`, whatever its
/// sync marker holds.
pub(crate) fn recover_log(
    disk: &dyn Disk,
    directory: PathBuf,
    segment_bytes: u64,
    minimum_position: u64,
    replicas: &mut RecoveredLogs,
) -> Result<SharedLog> {
    let mut segments = list_segments(disk, &directory)?;
    let mut end_position = segments.front().map_or(0, |first| first.start_position);
    let mut content = Vec::new();
    let mut valid_bytes = 0;
    for segment in &segments {
        read_file(disk, &segment.path, &mut content)
            .map_err(|error| StorageError::read(&segment.path, 0..u64::MAX, error))?;
        if let Some(version) = find_later_version(&content) {
            let path = segment.path.clone();
            return Err(StorageError::UnsupportedVersion { path, version });
        }
        if segment.start_position != end_position {
            let reason = format!("the valid records before it end at position {end_position}");
            return Err(StorageError::corrupt(&segment.path, reason));
        }
        valid_bytes = index_segment(segment, &content, replicas);
        end_position += valid_bytes as u64;
    }
    let marker = read_sync_marker(disk, &directory);
    let marked_position = match marker {
        SyncMarker::Valid(position) => position,
        SyncMarker::Damaged if content[valid_bytes..].iter().any(|&byte| byte != 0) => {
            let reason = format!("the sync marker and the record at {end_position} are invalid");
            return Err(StorageError::corrupt(directory, reason));
        }
        SyncMarker::Missing | SyncMarker::Damaged => 0,
    };
    let synced_position = marked_position.max(minimum_position);
    if end_position < synced_position {
        let reason = format!("valid records end at {end_position}, expected {synced_position}");
        return Err(StorageError::corrupt(directory, reason));
    }
    if let Some(last) = segments.pop_back() {
        let size_bytes = end_position - last.start_position;
        let synced_bytes = synced_position.saturating_sub(last.start_position);
        let tail = &content[synced_bytes as usize..size_bytes as usize];
        rewrite_tail(disk, &last.path, synced_bytes, tail).with_path(&last.path)?;
        disk.sync_directory(&directory).with_path(&directory)?;
        segments.extend((size_bytes > 0).then_some(last));
        end_position += get_padding(end_position).len() as u64;
    }
    let mut log = SharedLog::from_segments(directory, segment_bytes, segments, end_position);
    log.was_marker_invalid = !matches!(marker, SyncMarker::Valid(_));
    Ok(log)
}

/// Moves the files of a damaged log to a directory with the unique `suffix`, and returns an empty
/// log. Its positions are above all earlier ones, also after a crash at any point, so peers do not
/// take it for a rollback of the whole disk.
pub(crate) fn replace_damaged_log(
    disk: &dyn Disk,
    directory: PathBuf,
    segment_bytes: u64,
    saved_position: u64,
    suffix: u64,
) -> Result<SharedLog> {
    let last_position = list_segments(disk, &directory)?
        .back()
        .map_or(0, |last| last.start_position)
        .max(saved_position);
    let segment = Segment::new(&directory, last_position + REPLACED_LOG_GAP_BYTES);
    let damaged_directory = directory.with_extension(format!("damaged-{suffix:016x}"));
    let replace_files = || {
        disk.create_directory(&directory)?;
        let names = disk.list_directory(&directory)?;
        disk.create_file(&segment.path)?;
        rewrite_tail(disk, &segment.path, 0, SEGMENT_HEADER)?;
        disk.sync_directory(&directory)?;
        disk.create_directory(&damaged_directory)?;
        for name in names {
            disk.rename(&directory.join(&name), &damaged_directory.join(&name))?;
        }
        disk.sync_directory(&damaged_directory)
    };
    replace_files().with_path(&directory)?;
    recover_log(disk, directory, segment_bytes, 0, &mut RecoveredLogs::new())
}

fn list_segments(disk: &dyn Disk, directory: &Path) -> Result<VecDeque<Arc<Segment>>> {
    let names = disk.list_directory(directory).with_path(directory)?;
    Ok(names
        .iter()
        .filter_map(|name| Segment::from_name(directory, name))
        .map(Arc::new)
        .collect())
}

/// Indexes the valid records at the start of `content`, and returns their size.
fn index_segment(segment: &Arc<Segment>, content: &[u8], replicas: &mut RecoveredLogs) -> usize {
    if !content.starts_with(SEGMENT_HEADER) {
        return 0;
    }
    let mut offset = skip_padding(content, 0, SEGMENT_HEADER.len());
    while let Some((record, range)) = RecordHeader::decode_record(&content[offset..]) {
        let mut rest = &content[offset + range.start..];
        let payloads = record.entries.iter().map(|entry| {
            let payload = rest.split_off(..entry.size_bytes as usize)?;
            (entry.kind.is_resident()).then(|| Bytes::copy_from_slice(payload))
        });
        let position = segment.start_position + (offset + range.start) as u64;
        replicas
            .entry((record.group, record.replica))
            .or_insert_with(|| RaftLog::new(record.group, record.replica))
            .index_record(&record, segment, position, payloads);
        offset = skip_padding(content, 0, offset + range.end);
    }
    offset
}

/// Returns the index after any padding at `index` of `content`, which is at `offset` in its segment.
fn skip_padding(content: &[u8], offset: u64, index: usize) -> usize {
    let padding = get_padding(offset + index as u64);
    // A short padding may also be the start of a record's size.
    let rest = &content[index..];
    let is_padding = rest.starts_with(padding)
        && (padding.is_empty() || RecordHeader::decode_record(rest).is_none());
    if is_padding {
        index + padding.len()
    } else {
        index
    }
}

/// Verifies about `step_bytes` of the durable bytes `range` of a segment, as a start would read
/// them. Returns the offset after the last valid record, unless the range is complete.
pub(crate) fn verify_segment_part(
    disk: &dyn Disk,
    path: &Path,
    range: Range<u64>,
    step_bytes: u64,
) -> Result<Option<u64>> {
    let file = disk.open_file(path).with_path(path)?;
    let size_bytes = file.get_size().with_path(path)?;
    if size_bytes < range.end {
        let reason = format!("the file is shorter than its {} durable bytes", range.end);
        return Err(StorageError::corrupt(path, reason));
    }
    let end_offset = range.end.min(range.start + step_bytes);
    thread_local! {
        /// Zeroing a new buffer for each step would cost as much as the checksums.
        static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    let mut buffer = BUFFER.take();
    let content = read_uncached(&*file, range.start..end_offset, size_bytes, &mut buffer);
    let content = content.with_path(path)?;
    let mut valid_bytes = match range.start {
        0 if content.starts_with(SEGMENT_HEADER) => SEGMENT_HEADER.len(),
        0 => return Err(StorageError::corrupt(path, "the header is invalid")),
        _ => 0,
    };
    let mut index = skip_padding(content, range.start, valid_bytes);
    while let Some((_, payloads)) = RecordHeader::decode_record(&content[index..]) {
        valid_bytes = index + payloads.end;
        index = skip_padding(content, range.start, valid_bytes);
    }
    let is_consumed = index == content.len();
    BUFFER.set(buffer);
    let offset = range.start + valid_bytes as u64;
    match (end_offset == range.end, valid_bytes) {
        (true, _) if is_consumed => Ok(None),
        (true, _) => {
            let reason = format!("valid records end at {offset}, expected {end_offset}");
            Err(StorageError::corrupt(path, reason))
        }
        (false, 0) => verify_segment_part(disk, path, range, 2 * step_bytes),
        (false, _) => Ok(Some(offset)),
    }
}

/// Reads `range` of `file`, which has `size_bytes`, from the device. A copy in the page cache would
/// cost more than the check, and hide later damage.
fn read_uncached<'a>(
    file: &dyn File,
    range: Range<u64>,
    size_bytes: u64,
    buffer: &'a mut Vec<u8>,
) -> std::io::Result<&'a [u8]> {
    let start_offset = range.start - range.start % BLOCK_BYTES as u64;
    let end_offset = size_bytes.min(range.end.next_multiple_of(BLOCK_BYTES as u64));
    if end_offset.is_multiple_of(BLOCK_BYTES as u64) {
        file.enable_direct_io();
    }
    let length = (end_offset - start_offset) as usize;
    buffer.resize(buffer.len().max(length + BLOCK_BYTES), 0);
    let index = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    let blocks = &mut buffer[index..index + length];
    file.read_at(start_offset, blocks)?;
    Ok(&blocks[(range.start - start_offset) as usize..(range.end - start_offset) as usize])
}

fn read_file(disk: &dyn Disk, path: &Path, content: &mut Vec<u8>) -> std::io::Result<()> {
    let file = disk.open_file(path)?;
    content.resize(file.get_size()? as usize, 0);
    file.read_at(0, content)
}

pub(super) enum SyncMarker {
    Valid(u64),
    /// Absent, unreadable, short or zeroed, as after a power loss during its creation.
    Missing,
    /// No torn write explains its content, because it lies within one sector.
    Damaged,
}

pub(super) fn read_sync_marker(disk: &dyn Disk, directory: &Path) -> SyncMarker {
    let mut marker = [0; 12];
    let file = disk.open_file(&directory.join(SYNC_MARKER_FILE));
    if file.and_then(|file| file.read_at(0, &mut marker)).is_err() || marker == [0; 12] {
        return SyncMarker::Missing;
    }
    decode_sync_marker(&marker).map_or(SyncMarker::Damaged, SyncMarker::Valid)
}

/// Makes `tail`, which the segment holds at `offset`, its durable end.
fn rewrite_tail(disk: &dyn Disk, path: &Path, offset: u64, tail: &[u8]) -> std::io::Result<()> {
    let size_bytes = offset + tail.len() as u64;
    if size_bytes == 0 {
        return disk.remove_file(path);
    }
    let file = disk.open_file(path)?;
    file.set_size(size_bytes)?;
    if !get_padding(size_bytes).is_empty() {
        // Padding that is durable before the truncation would join `tail` to a later record.
        file.sync()?;
    }
    // After a crash without power loss, valid records may exist in the page cache only. If their
    // fsync failed, their pages are clean, and another fsync alone would not write them.
    file.write_at(offset, tail)?;
    file.write_at(size_bytes, get_padding(size_bytes))?;
    file.sync()
}
