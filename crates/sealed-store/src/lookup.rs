//! Finds and reads the records that one group has in the runs.
//!
//! A shard counts, reads and removes a group in consecutive calls. The extents of the last group
//! stay buffered, so the three calls together read each run at most once.

use std::collections::BTreeMap;

use asterism_storage::{FileId, Result};

use crate::group_key::Key;
use crate::record_buffer::RecordBuffer;
use crate::run::{Cursor, ExtentHeader, Run};

/// Covers a whole bucket unless the bucket holds a very large group.
const READ_BYTES: usize = 128 << 10;
/// A larger store is assumed not to fit the page cache, and starts a lookup's reads together. That
/// is about 4 times faster from the device, and 20% slower from the cache; see
/// `journal/sealed-store-layout.md`.
const MAX_CACHED_STORE_BYTES: u64 = 384 << 20;
const MAX_RESUME_POINT_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct GroupLookup {
    key: Option<Key>,
    /// The extents of `key`, oldest first.
    extents: Vec<Extent>,
    /// Where partial reads ended. Without them, paging through a large extent takes quadratic time.
    resume_points: BTreeMap<(Key, FileId), RecordPosition>,
}

pub(crate) struct Extent {
    pub run_index: usize,
    pub header: ExtentHeader,
    payload_offset: u64,
    cursor: Cursor,
}

struct RecordPosition {
    /// Counted from the start of the extent.
    record_index: u64,
    offset: u64,
}

impl GroupLookup {
    /// Must be called whenever the list of runs changes.
    pub fn invalidate(&mut self) {
        self.key = None;
        self.extents.clear();
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self
            .extents
            .iter()
            .map(|extent| extent.cursor.get_memory_bytes()))
        .sum()
    }

    /// Returns the extents of `key`, oldest first.
    pub fn find_extents(&mut self, runs: &[Run], key: Key) -> Result<&[Extent]> {
        if self.key == Some(key) {
            return Ok(&self.extents);
        }
        self.invalidate();
        runs.iter()
            .for_each(|run| run.directory.prefetch_group(key));
        if runs.iter().map(Run::get_live_bytes).sum::<u64>() > MAX_CACHED_STORE_BYTES {
            let cursors = runs
                .iter()
                .filter_map(|run| run.open_bucket(key, READ_BYTES));
            cursors.for_each(|cursor| cursor.prefetch_buffer());
        }
        for (run_index, run) in runs.iter().enumerate() {
            if let Some(mut cursor) = run.open_bucket(key, READ_BYTES)
                && let Some(header) = seek_group(&mut cursor, key)?
            {
                self.extents.push(Extent {
                    run_index,
                    header,
                    payload_offset: cursor.offset,
                    cursor,
                });
            }
        }
        self.key = Some(key);
        Ok(&self.extents)
    }

    /// Returns the totals of all extents of `key`.
    pub fn compute_totals(&mut self, runs: &[Run], key: Key) -> Result<ExtentHeader> {
        let headers = self
            .find_extents(runs, key)?
            .iter()
            .map(|extent| &extent.header);
        Ok(headers.fold(ExtentHeader::default(), ExtentHeader::concatenate))
    }

    /// Appends records from `first_record_index` on, and returns whether one did not fit.
    pub fn read_records(
        &mut self,
        runs: &[Run],
        key: Key,
        mut first_record_index: u64,
        max_bytes: usize,
        output: &mut RecordBuffer,
    ) -> Result<bool> {
        self.find_extents(runs, key)?;
        for Extent {
            run_index,
            header,
            payload_offset,
            cursor,
        } in &mut self.extents
        {
            if first_record_index >= header.record_count {
                first_record_index -= header.record_count;
                continue;
            }
            let extent_id = (key, runs[*run_index].descriptor.file_id);
            let start = (self.resume_points.remove(&extent_id))
                .filter(|position| position.record_index <= first_record_index)
                .unwrap_or(RecordPosition {
                    record_index: 0,
                    offset: *payload_offset,
                });
            cursor.offset = start.offset;
            for record_index in start.record_index..header.record_count {
                let offset = cursor.offset;
                let record = cursor.read_record()?;
                if record_index >= first_record_index && !output.try_push(record, max_bytes) {
                    if self.resume_points.len() == MAX_RESUME_POINT_COUNT {
                        self.resume_points.clear();
                    }
                    self.resume_points.insert(
                        extent_id,
                        RecordPosition {
                            record_index,
                            offset,
                        },
                    );
                    return Ok(true);
                }
            }
            first_record_index = 0;
        }
        Ok(false)
    }
}

/// Advances `cursor` to the payload of `key`, if the group is in its range.
fn seek_group(cursor: &mut Cursor, key: Key) -> Result<Option<ExtentHeader>> {
    while let Some(header) = cursor.read_header()? {
        if header.key >= key {
            return Ok((header.key == key).then_some(header));
        }
        cursor.offset += header.payload_bytes;
    }
    Ok(None)
}
