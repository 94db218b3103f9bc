//! One replica's index into the shared log, and its implementation of raft-rs's `Storage`.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;

use asterism_storage::{Disk, Result, StorageError};
use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState};

use super::record::{EntryHeader, EntryKind, LogEntry, RecordHeader, Segment, VoteState};
use super::{LogSummary, LogTail, SharedLog};
use crate::history::History;
use crate::ids::{RaftGroupId, ReplicaId};

/// What an entry counts for beyond its payload, so that tiny entries also lead to a checkpoint.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

/// One range for each follower that may lag at once.
const MAX_FETCHED_RANGE_COUNT: usize = 3;

#[derive(Clone)]
pub(crate) struct StoredEntry {
    header: EntryHeader,
    segment: Arc<Segment>,
    position: u64,
    /// The sum of the sizes of this entry and all before it, from an arbitrary origin.
    cumulative_bytes: u64,
    cached_data: Option<Bytes>,
}

impl StoredEntry {
    pub fn kind(&self) -> EntryKind {
        self.header.kind
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn size_bytes(&self) -> u64 {
        u64::from(self.header.size_bytes) + ENTRY_OVERHEAD_BYTES
    }

    pub fn read_data(&self, disk: &dyn Disk) -> Result<Bytes> {
        if let Some(data) = &self.cached_data {
            return Ok(data.clone());
        }
        let (path, offset) = (
            &self.segment.path,
            self.position - self.segment.start_position,
        );
        let mut data = vec![0; self.header.size_bytes as usize];
        match disk
            .open_file(path)
            .and_then(|file| file.read_at(offset, &mut data))
        {
            Ok(()) if crc32fast::hash(&data) == self.header.checksum => Ok(data.into()),
            Err(error)
                if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                let range = offset..offset + data.len() as u64;
                Err(StorageError::read(path, range, error))
            }
            _ => Err(StorageError::corrupt(
                path,
                format!("entry at offset {offset} is damaged"),
            )),
        }
    }
}

pub(crate) struct RaftLog {
    group: RaftGroupId,
    replica: ReplicaId,
    state: VoteState,
    initial_configuration: ConfState,
    first_index: u64,
    /// The term of the entry before `first_index`.
    previous_term: u64,
    entries: VecDeque<StoredEntry>,
    /// Entries below this index have no cached data.
    first_cached_index: u64,
    is_reset_pending: bool,
    /// The segment with the newest record, which holds the vote.
    last_record_segment: Option<u64>,
    /// Payloads that were read for followers that catch up, by position.
    fetched: VecDeque<BTreeMap<u64, Bytes>>,
    /// The first index that replication waits for, and the token that resumes it.
    fetch_request: RefCell<Option<(u64, GetEntriesContext)>>,
}

impl RaftLog {
    pub fn new(group: RaftGroupId, replica: ReplicaId) -> Self {
        Self {
            group,
            replica,
            state: VoteState::default(),
            initial_configuration: ConfState::default(),
            first_index: 1,
            previous_term: 0,
            entries: VecDeque::new(),
            first_cached_index: 0,
            is_reset_pending: false,
            last_record_segment: None,
            fetched: VecDeque::new(),
            fetch_request: RefCell::new(None),
        }
    }

    /// Makes the log start after a checkpoint. Returns false if entries between them are missing.
    #[must_use]
    pub fn attach_checkpoint(&mut self, index: u64, term: u64, configuration: ConfState) -> bool {
        if self.first_index > index + 1 {
            return false;
        }
        if self
            .get_entry(index)
            .is_some_and(|entry| entry.header.term == term)
        {
            self.compact_through(index);
        } else if self.first_index <= index {
            // The log ends before the snapshot or conflicts with it (Raft, figure 13).
            self.entries.clear();
            self.first_index = index + 1;
            self.is_reset_pending = true;
        }
        if self.state.term < term {
            (self.state.term, self.state.vote) = (term, raft::INVALID_ID);
        }
        self.state.commit_index = self.state.commit_index.max(index);
        self.previous_term = term;
        self.initial_configuration = configuration;
        true
    }

    /// Queues `state` and `entries` as one record of `log`.
    pub fn append_entries(&mut self, log: &mut SharedLog, state: &HardState, entries: &[Entry]) {
        let create_header = |entry: &Entry| EntryHeader {
            term: entry.term,
            kind: EntryKind::from_raft(entry),
            size_bytes: entry.data.len() as u32,
            checksum: crc32fast::hash(&entry.data),
        };
        let header = RecordHeader {
            group: self.group,
            replica: self.replica,
            state: VoteState {
                term: state.term,
                vote: state.vote,
                commit_index: state.commit,
            },
            is_reset: std::mem::take(&mut self.is_reset_pending),
            first_index: entries
                .first()
                .map_or(self.next_index(), |entry| entry.index),
            entries: entries.iter().map(create_header).collect(),
        };
        let payloads = entries.iter().map(|entry| entry.data.clone());
        let (segment, position) = log.append_record(header.encode(), payloads.clone());
        // A slice would keep its whole frame in memory.
        let payloads = (header.entries.iter().zip(payloads)).map(|(entry, data)| {
            Some(match entry.kind.is_resident() {
                true => Bytes::copy_from_slice(&data),
                false => data,
            })
        });
        self.index_record(&header, &segment, position, payloads);
    }

    /// Applies a record whose payloads start at `position`.
    pub(super) fn index_record(
        &mut self,
        record: &RecordHeader,
        segment: &Arc<Segment>,
        mut position: u64,
        payloads: impl Iterator<Item = Option<Bytes>>,
    ) {
        self.state = record.state;
        self.last_record_segment = Some(segment.start_position);
        // A record is out of range when the segments with its predecessors were purged.
        if record.is_reset || !(self.first_index..=self.next_index()).contains(&record.first_index)
        {
            self.first_index = record.first_index;
        }
        self.entries
            .truncate((record.first_index - self.first_index) as usize);
        self.first_cached_index = self.first_cached_index.min(record.first_index);
        for (&header, cached_data) in record.entries.iter().zip(payloads) {
            let cumulative_bytes = self.entries.back().map_or(0, |last| last.cumulative_bytes);
            let segment = segment.clone();
            let mut entry = StoredEntry {
                header,
                segment,
                position,
                cumulative_bytes,
                cached_data,
            };
            entry.cumulative_bytes += entry.size_bytes();
            position += u64::from(header.size_bytes);
            self.entries.push_back(entry);
        }
    }

    fn next_index(&self) -> u64 {
        self.first_index + self.entries.len() as u64
    }

    pub fn get_entry(&self, index: u64) -> Option<&StoredEntry> {
        self.entries
            .get(index.checked_sub(self.first_index)? as usize)
    }

    /// Describes the stored entries. A checkpoint may be ahead of them.
    pub fn summarize(&self) -> LogSummary {
        let find_last = |is_match: fn(&StoredEntry) -> bool| {
            let offset = self.entries.iter().rposition(is_match);
            offset.map_or_else(LogTail::default, |offset| LogTail {
                term: self.entries[offset].header.term,
                index: self.first_index + offset as u64,
            })
        };
        LogSummary {
            tail: find_last(|_| true),
            last_intake: find_last(|entry| entry.kind() == EntryKind::Intake),
            commit_index: self.state.commit_index,
            timelines: Default::default(),
        }
    }

    /// Adds the entries that continue the checkpoint at `tail` to its `history`.
    pub fn extend_history(&self, history: &mut History, tail: LogTail) {
        // The entries of a log that conflicts with a snapshot are discarded.
        if (self.get_entry(tail.index)).is_some_and(|entry| entry.header.term != tail.term) {
            return;
        }
        let (first_index, context) = (tail.index + 1, GetEntriesContext::empty(false));
        let entries = raft::Storage::entries(self, first_index, self.next_index(), None, context);
        for entry in entries.iter().flatten() {
            history.record_entry(entry);
        }
    }

    /// Returns the total size of the entries above `index`.
    pub fn get_bytes_after(&self, index: u64) -> u64 {
        match (self.get_entry(index + 1), self.entries.back()) {
            (Some(first), Some(last)) => {
                last.cumulative_bytes - first.cumulative_bytes + first.size_bytes()
            }
            _ => 0,
        }
    }

    /// Iterates over `indexes`, and stops after the entry that reaches `max_bytes`.
    pub fn iterate_entries(
        &self,
        indexes: std::ops::Range<u64>,
        max_bytes: u64,
    ) -> impl Iterator<Item = &StoredEntry> {
        let mut total_bytes = 0;
        indexes
            .map_while(|index| self.get_entry(index))
            .take_while(move |entry| {
                let is_included = total_bytes < max_bytes.max(1);
                total_bytes += entry.size_bytes();
                is_included
            })
    }

    /// Returns the start of the oldest segment that this replica needs.
    pub fn get_needed_position(&self) -> Option<u64> {
        self.entries
            .front()
            .map(|entry| entry.segment.start_position)
            .or(self.last_record_segment)
    }

    /// Returns whether a reset is not logged yet, or the vote alone keeps an old segment alive.
    pub fn needs_record(&self, log: &SharedLog) -> bool {
        self.is_reset_pending
            || self.entries.is_empty()
                && self
                    .last_record_segment
                    .is_some_and(|start| start < log.current_segment_position())
    }

    /// Forgets the entries through `index`, which a durable checkpoint must cover.
    pub fn compact_through(&mut self, index: u64) {
        while self.first_index <= index {
            let entry = self
                .entries
                .pop_front()
                .expect("a checkpoint covers only stored entries");
            self.previous_term = entry.header.term;
            self.first_index += 1;
        }
    }

    /// Drops cached data beyond the newest `cache_bytes`, as far as it is on disk.
    pub fn evict_entries(&mut self, persisted_index: u64, cache_bytes: u64) {
        let mut index = self.first_cached_index.max(self.first_index);
        while index <= persisted_index && self.get_bytes_after(index - 1) > cache_bytes {
            let entry = &mut self.entries[(index - self.first_index) as usize];
            if !entry.kind().is_resident() {
                entry.cached_data = None;
            }
            index += 1;
        }
        self.first_cached_index = index;
    }

    pub fn take_fetch_request(&self) -> Option<(u64, GetEntriesContext)> {
        self.fetch_request.take()
    }

    pub fn add_fetched(&mut self, payloads: BTreeMap<u64, Bytes>) {
        self.fetched.push_front(payloads);
        self.fetched.truncate(MAX_FETCHED_RANGE_COUNT);
    }

    pub fn clear_fetched(&mut self) {
        self.fetched.clear();
    }
}

impl raft::Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let VoteState {
            term,
            vote,
            commit_index: commit,
        } = self.state;
        let state = HardState {
            term,
            vote,
            commit,
            ..HardState::default()
        };
        Ok(RaftState::new(state, self.initial_configuration.clone()))
    }

    /// Never reads the disk. Replication waits for a fetch of the payloads that are not in memory.
    /// The other callers need only the kinds and the resident payloads.
    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low < self.first_index {
            return Err(raft::StorageError::Compacted.into());
        }
        let convert_entry = |(entry, index): (&StoredEntry, u64)| {
            let find_fetched = || {
                self.fetched
                    .iter()
                    .find_map(|range| range.get(&entry.position))
            };
            let data = entry.cached_data.as_ref().or_else(find_fetched).cloned();
            let data = if context.can_async() {
                data?
            } else {
                data.unwrap_or_default()
            };
            Some(
                LogEntry {
                    term: entry.header.term,
                    kind: entry.kind(),
                    data,
                }
                .into_raft(index),
            )
        };
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let entries: Vec<_> = self
            .iterate_entries(low..high, max_bytes)
            .zip(low..)
            .map_while(convert_entry)
            .collect();
        if entries.is_empty() && context.can_async() {
            self.fetch_request.replace(Some((low, context)));
            return Err(raft::StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get_entry(index) {
            Some(entry) => Ok(entry.header.term),
            None if index + 1 == self.first_index => Ok(self.previous_term),
            None if index < self.first_index => Err(raft::StorageError::Compacted.into()),
            None => Err(raft::StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.first_index)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.next_index() - 1)
    }

    /// Returns only the last compacted index. A follower below it downloads the checkpoint outside
    /// Raft. With the checkpoint's index, a download that outlasts one checkpoint would repeat.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.first_index - 1;
        Ok(snapshot)
    }
}
