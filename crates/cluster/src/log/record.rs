//! The format of log segments.
//!
//! A segment is [`SEGMENT_HEADER`] followed by records. A record is
//! `u32le(header size) || u32le(CRC-32 of header) || header || entry payloads`. It holds all that a
//! replica persists in one step, so a torn write never separates entries from their term. Each
//! write is padded to whole blocks, so it never touches a block that is already durable. Zeros may
//! follow the last record.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};

use crate::ids::{RaftGroupId, ReplicaId};
use crate::layout::parse_hex_name;
use crate::stored::encode_value;

/// The magic number, then the format version.
pub(super) const SEGMENT_HEADER: &[u8; 8] = b"ASLG\x01\0\0\0";

/// Returns the format version of a segment that a later release wrote.
///
/// The header has no checksum, so no release uses a version that one flipped bit makes of an
/// earlier one (such as 3 and 5), or 0, which a torn write leaves. Those are damage.
pub(super) fn find_later_version(content: &[u8]) -> Option<u32> {
    let (magic, own_version) = SEGMENT_HEADER.split_last_chunk()?;
    let version = u32::from_le_bytes(*content.strip_prefix(magic)?.first_chunk()?);
    ((version ^ u32::from_le_bytes(*own_version)).count_ones() > 1).then_some(version)
}

pub(super) const BLOCK_BYTES: usize = asterism_storage::DIRECT_IO_ALIGNMENT_BYTES;

/// Not zero, which is what the unwritten part of a torn write reads as.
static PADDING: [u8; BLOCK_BYTES] = [0xff; BLOCK_BYTES];

/// Returns the padding from `position` to the next block boundary.
pub(super) fn get_padding(position: u64) -> &'static [u8] {
    &PADDING[..(position.next_multiple_of(BLOCK_BYTES as u64) - position) as usize]
}

/// Holds the position of the last fsync, which tells damage from a torn write.
pub(crate) const SYNC_MARKER_FILE: &str = "synced";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    /// The first entry of a leader's term.
    Empty,
    Membership,
    /// A command of the state machine, other than the next two.
    Command,
    Intake,
    CloseIntake,
    /// Ends a shard in a forced close: it writes its results and ignores later entries.
    Freeze,
    /// A [`crate::history::HistoryEntry`]. It needs format version 5 on every member.
    History,
    /// A [`crate::history::StreamLength`]. It needs format version 6 on every member.
    StreamLength,
}

/// An entry without its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    pub kind: EntryKind,
    pub data: Bytes,
}

impl EntryKind {
    /// Returns the value that marks this kind in the `context` field of a raft-rs entry.
    pub fn to_context(self) -> &'static [u8] {
        match self {
            Self::Empty | Self::Membership => b"",
            Self::Command => b"c",
            Self::Intake => b"i",
            Self::CloseIntake => b"x",
            Self::Freeze => b"f",
            Self::History => b"h",
            Self::StreamLength => b"s",
        }
    }

    /// Returns whether the commit of the entry needs its payload, which then stays in memory.
    pub fn is_resident(self) -> bool {
        matches!(self, Self::Membership | Self::History | Self::StreamLength)
    }

    pub fn from_raft(entry: &Entry) -> Self {
        if entry.entry_type != EntryType::EntryNormal {
            return Self::Membership;
        }
        [
            Self::Intake,
            Self::Command,
            Self::CloseIntake,
            Self::Freeze,
            Self::History,
            Self::StreamLength,
        ]
        .into_iter()
        .find(|kind| entry.context == kind.to_context())
        .unwrap_or(Self::Empty)
    }
}

impl LogEntry {
    pub fn from_raft(entry: Entry) -> Self {
        Self {
            term: entry.term,
            kind: EntryKind::from_raft(&entry),
            data: entry.data,
        }
    }

    pub fn into_raft(self, index: u64) -> Entry {
        Entry {
            entry_type: match self.kind {
                EntryKind::Membership => EntryType::EntryConfChange,
                _ => EntryType::EntryNormal,
            },
            term: self.term,
            index,
            data: self.data,
            context: Bytes::from_static(self.kind.to_context()),
            ..Entry::default()
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteState {
    pub term: u64,
    pub vote: u64,
    pub commit_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecordHeader {
    pub group: RaftGroupId,
    pub replica: ReplicaId,
    pub state: VoteState,
    /// Discards all earlier entries, because a snapshot replaced them.
    pub is_reset: bool,
    /// Earlier entries at or above this index are replaced.
    pub first_index: u64,
    pub entries: Vec<EntryHeader>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct EntryHeader {
    pub term: u64,
    pub kind: EntryKind,
    pub size_bytes: u32,
    pub checksum: u32,
}

impl RecordHeader {
    /// Returns the bytes that precede the payloads.
    pub fn encode(&self) -> Bytes {
        let header = encode_value(self);
        let size = (header.len() as u32).to_le_bytes();
        [&size, &crc32fast::hash(&header).to_le_bytes(), &header[..]]
            .concat()
            .into()
    }

    /// Verifies the record at the start of `bytes`, and returns its header and the range of its
    /// payloads. Returns `None` for an incomplete or damaged record.
    pub fn decode_record(bytes: &[u8]) -> Option<(Self, std::ops::Range<usize>)> {
        let (size, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (encoded, mut rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        if crc32fast::hash(encoded) != u32::from_le_bytes(*checksum) {
            return None;
        }
        let header: Self = postcard::from_bytes(encoded).ok()?;
        let payload_start = bytes.len() - rest.len();
        for entry in &header.entries {
            let payload = rest.split_off(..entry.size_bytes as usize)?;
            if crc32fast::hash(payload) != entry.checksum {
                return None;
            }
        }
        Some((header, payload_start..bytes.len() - rest.len()))
    }
}

/// One file of a log, named by the position of its first byte.
#[derive(Debug)]
pub(super) struct Segment {
    pub path: PathBuf,
    pub start_position: u64,
}

impl Segment {
    pub fn new(directory: &Path, start_position: u64) -> Self {
        Self {
            path: directory.join(format!("{start_position:016x}")),
            start_position,
        }
    }

    pub fn from_name(directory: &Path, name: &str) -> Option<Self> {
        Some(Self::new(directory, parse_hex_name(name)?))
    }
}

pub(super) fn encode_sync_marker(position: u64) -> [u8; 12] {
    let mut marker = [0; 12];
    marker[..8].copy_from_slice(&position.to_le_bytes());
    marker[8..].copy_from_slice(&crc32fast::hash(&position.to_le_bytes()).to_le_bytes());
    marker
}

pub(super) fn decode_sync_marker(marker: &[u8; 12]) -> Option<u64> {
    let position = u64::from_le_bytes(*marker.first_chunk()?);
    (encode_sync_marker(position) == *marker).then_some(position)
}
