//! The results of the jobs that write journals, segments and copies.

use std::io;

use bytes::Bytes;

use super::mix::Segment;
use super::{FileId, FilePrefix, Output, ReadError};

pub(crate) enum ReplicationOutput {
    JournalAppended {
        prefix: FilePrefix,
        result: io::Result<()>,
    },
    SegmentBuilt {
        id: FileId,
        result: Result<Box<Segment>, (FileId, ReadError)>,
    },
    SegmentWritten {
        id: FileId,
        result: io::Result<()>,
    },
    CopyRead {
        id: FileId,
        peer_index: usize,
        result: Result<Bytes, ReadError>,
    },
    CopyBuilt {
        request_id: u64,
        id: FileId,
        result: Result<Bytes, ReadError>,
    },
    JournalCopied {
        prefix: FilePrefix,
        added_bytes: usize,
        /// The plaintext of what it has appended.
        batches: Option<super::Batches>,
        result: io::Result<()>,
    },
    CopyWritten {
        request_id: u64,
        prefix: FilePrefix,
        size_bytes: u64,
        result: io::Result<()>,
    },
}

impl From<ReplicationOutput> for Output {
    fn from(output: ReplicationOutput) -> Self {
        Self::Replication(output)
    }
}
