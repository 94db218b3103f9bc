//! The results of the jobs that write journals, segments and copies.

use std::io;

use bytes::Bytes;

use super::{FileId, FilePrefix, Output, ReadError, segment};

pub(crate) enum ReplicationOutput {
    JournalAppended {
        prefix: FilePrefix,
        result: io::Result<()>,
    },
    SegmentBuilt {
        id: FileId,
        result: Result<segment::Segment, (FileId, ReadError)>,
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
