//! Group commit: records of many replicas accumulate while the previous write is in progress.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use asterism_storage::{Disk, Result};
use bytes::Bytes;

use super::record::{SEGMENT_HEADER, Segment, get_padding};
use super::writer::{Extent, LogWriter};
use crate::time::Interval;

const RETRY_DELAY_MS: u64 = 500;
const MARKER_SYNC_INTERVAL_MS: u64 = 1000;
/// A write that takes longer counts as a failure of the disk. One that completes no fsync for this
/// long suspends the replicas too.
const WRITE_TIMEOUT_MS: u64 = 10_000;

pub(crate) struct SharedLog {
    directory: PathBuf,
    segment_bytes: u64,
    segments: VecDeque<Arc<Segment>>,
    end_position: u64,
    /// Both the records and the sync marker are fsynced up to this position.
    durable_position: u64,
    /// The end of the log at the last periodic save of the marker.
    marked_position: u64,
    marker_interval: Interval,
    /// Whether the start has found no valid marker, so that a lost tail has passed for a torn write.
    pub(super) was_marker_invalid: bool,
    /// The replicas release every record below this position as soon as they have applied it.
    erasure_position: u64,
    pending: VecDeque<Extent>,
    obsolete: VecDeque<Arc<Segment>>,
    /// `None` while a write is in progress.
    writer: Option<LogWriter>,
    write_start_ms: u64,
    /// The flag that the writer sets after each fsync.
    has_progress: Arc<AtomicBool>,
    /// When the write in progress has started or last completed an fsync.
    last_progress_ms: u64,
    has_failed: bool,
}

/// One batch of work for the log's job queue.
pub(crate) struct LogWrite {
    writer: LogWriter,
    extents: VecDeque<Extent>,
    obsolete: VecDeque<Arc<Segment>>,
    should_sync_marker: bool,
    end_position: u64,
    durable_position: u64,
}

impl SharedLog {
    pub fn new(directory: PathBuf, segment_bytes: u64) -> Self {
        Self::from_segments(directory, segment_bytes, VecDeque::new(), 0)
    }

    pub(super) fn from_segments(
        directory: PathBuf,
        segment_bytes: u64,
        segments: VecDeque<Arc<Segment>>,
        end_position: u64,
    ) -> Self {
        let has_progress = Arc::new(AtomicBool::new(false));
        Self {
            writer: Some(LogWriter::new(directory.clone(), has_progress.clone())),
            has_progress,
            last_progress_ms: 0,
            directory,
            segment_bytes,
            segments,
            end_position,
            durable_position: end_position,
            marked_position: end_position,
            marker_interval: Interval::default(),
            was_marker_invalid: false,
            erasure_position: 0,
            pending: VecDeque::new(),
            obsolete: VecDeque::new(),
            write_start_ms: 0,
            has_failed: false,
        }
    }

    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    pub fn end_position(&self) -> u64 {
        self.end_position
    }

    pub fn durable_position(&self) -> u64 {
        self.durable_position
    }

    pub fn was_marker_invalid(&self) -> bool {
        self.was_marker_invalid
    }

    /// Writes the marker of a log that was just recovered. This blocks.
    pub fn create_marker(&mut self, disk: &dyn Disk) -> Result<()> {
        let writer = self.writer.as_mut().expect("no write has started");
        writer.save_marker(disk, self.durable_position)
    }

    /// The start of the segment that receives new records.
    pub fn current_segment_position(&self) -> u64 {
        self.segments
            .back()
            .map_or(0, |segment| segment.start_position)
    }

    /// Returns false while writes fail or hang.
    pub fn is_writable(&self, now_ms: u64) -> bool {
        !self.has_failed
            && (self.writer.is_some() || now_ms < self.last_progress_ms + WRITE_TIMEOUT_MS)
    }

    /// Returns whether the write in progress has exceeded its timeout.
    pub fn has_write_timed_out(&self, now_ms: u64) -> bool {
        self.writer.is_none() && now_ms >= self.write_start_ms + WRITE_TIMEOUT_MS
    }

    /// Queues a record, and returns its segment and the position of its first payload.
    pub(super) fn append_record(
        &mut self,
        header: Bytes,
        payloads: impl Iterator<Item = Bytes>,
    ) -> (Arc<Segment>, u64) {
        let segment = match self.segments.back() {
            Some(last) if self.end_position - last.start_position < self.segment_bytes => {
                last.clone()
            }
            _ => self.start_segment(),
        };
        self.append_chunk(&segment, header);
        let payload_position = self.end_position;
        payloads.for_each(|payload| self.append_chunk(&segment, payload));
        (segment, payload_position)
    }

    fn start_segment(&mut self) -> Arc<Segment> {
        self.append_padding();
        let segment = Arc::new(Segment::new(&self.directory, self.end_position));
        self.segments.push_back(segment.clone());
        self.append_chunk(&segment, Bytes::from_static(SEGMENT_HEADER));
        segment
    }

    /// Starts to remove all records so far. Later ones go to a new segment.
    pub fn start_erasure(&mut self) {
        if !self.segments.is_empty() {
            self.erasure_position = self.start_segment().start_position;
        }
    }

    /// Iterates over the path and the durable size of each segment that is not being erased.
    pub fn iterate_durable_segments(&self) -> impl Iterator<Item = (&Path, u64)> {
        let next_positions = self.segments.iter().skip(1).map(|next| next.start_position);
        let segments = self.segments.iter().zip(next_positions.chain([u64::MAX]));
        segments.filter_map(|(segment, next_position)| {
            let end_position = self.durable_position.min(next_position);
            (self.erasure_position..end_position)
                .contains(&segment.start_position)
                .then(|| (&*segment.path, end_position - segment.start_position))
        })
    }

    pub fn erasure_position(&self) -> u64 {
        self.erasure_position
    }

    /// Returns whether a replica still needs a segment below [`Self::erasure_position`].
    pub fn has_segments_to_erase(&self) -> bool {
        (self.segments.front()).is_some_and(|first| first.start_position < self.erasure_position)
    }

    /// Returns whether the segments below [`Self::erasure_position`] are durably removed.
    pub fn is_erasure_complete(&self) -> bool {
        let mut segments = self.obsolete.iter().chain(&self.segments);
        self.writer.is_some()
            && segments.all(|segment| segment.start_position >= self.erasure_position)
    }

    fn append_padding(&mut self) {
        let padding = get_padding(self.end_position);
        if let Some(segment) = self
            .segments
            .back()
            .filter(|_| !padding.is_empty())
            .cloned()
        {
            self.append_chunk(&segment, Bytes::from_static(padding));
        }
    }

    fn append_chunk(&mut self, segment: &Arc<Segment>, chunk: Bytes) {
        let start_position = self.end_position;
        self.end_position += chunk.len() as u64;
        match self.pending.back_mut() {
            Some(extent) if Arc::ptr_eq(&extent.segment, segment) => {
                extent.end_position = self.end_position;
                extent.chunks.push(chunk);
            }
            _ => self.pending.push_back(Extent {
                segment: segment.clone(),
                start_position,
                end_position: self.end_position,
                chunks: vec![chunk],
            }),
        }
    }

    /// Removes the segments that end at or before `position`, after all queued records are durable.
    pub fn purge_segments(&mut self, position: u64) {
        while self
            .segments
            .get(1)
            .is_some_and(|next| next.start_position <= position)
        {
            self.obsolete.extend(self.segments.pop_front());
        }
    }

    /// Treats the next write as failed, because the disk has no space for it.
    pub fn postpone_write(&mut self, now_ms: u64) {
        if self.writer.is_some() {
            (self.has_failed, self.write_start_ms) = (true, now_ms);
        }
    }

    /// Returns the next write, if there is work and no write is in progress.
    pub fn poll_write(&mut self, now_ms: u64) -> Option<LogWrite> {
        // Suspended replicas resume only at the end of the write.
        if self.has_progress.swap(false, Ordering::Relaxed) && self.is_writable(now_ms) {
            self.last_progress_ms = now_ms;
        }
        if self.writer.is_none() || self.has_failed && now_ms < self.write_start_ms + RETRY_DELAY_MS
        {
            return None;
        }
        self.append_padding();
        let should_sync_marker = self.marked_position < self.end_position
            && self
                .marker_interval
                .poll_due(now_ms, MARKER_SYNC_INTERVAL_MS);
        if should_sync_marker {
            self.marked_position = self.end_position;
        } else if self.pending.is_empty() && self.obsolete.is_empty() && !self.has_failed {
            return None;
        }
        (self.write_start_ms, self.last_progress_ms) = (now_ms, now_ms);
        Some(LogWrite {
            writer: self.writer.take()?,
            extents: std::mem::take(&mut self.pending),
            obsolete: std::mem::take(&mut self.obsolete),
            should_sync_marker,
            end_position: self.end_position,
            durable_position: self.durable_position,
        })
    }

    /// Takes back a write after [`LogWrite::execute`], and queues whatever it left undone.
    pub fn finish_write(&mut self, mut write: LogWrite, has_failed: bool) {
        write.extents.append(&mut self.pending);
        write.obsolete.append(&mut self.obsolete);
        self.pending = write.extents;
        self.obsolete = write.obsolete;
        self.writer = Some(write.writer);
        self.durable_position = write.durable_position;
        self.has_failed = has_failed;
    }
}

impl LogWrite {
    pub fn execute(&mut self, disk: &dyn Disk) -> Result<()> {
        while let Some(extent) = self.extents.front() {
            self.writer.write_extent(disk, extent)?;
            self.extents.pop_front();
        }
        // A retry truncates the remaining extents, so the marker must not cover one of them.
        if self.should_sync_marker || self.durable_position < self.end_position {
            self.writer.save_marker(disk, self.end_position)?;
            self.durable_position = self.end_position;
        }
        // One removal per write bounds the delay of the acknowledgements that wait for it.
        if let Some(segment) = self.obsolete.front() {
            self.writer.remove_segment(disk, segment)?;
            self.obsolete.pop_front();
        }
        Ok(())
    }
}
