//! The bytes of the spool, and the blocking operations on them. This layer decides nothing.

mod batches;
mod buffer_pool;
pub(crate) mod delivery;
pub(crate) mod directory;
mod format;
pub(crate) mod journal;
pub(crate) mod mix;
mod observer;
pub(crate) mod receipts;
pub(crate) mod record;
mod replication_output;
pub(crate) mod segment;
pub(crate) mod version;

use std::collections::BTreeSet;
use std::io;

use asterism_protocol::Epoch;
use asterism_storage::Disk;
use bytes::Bytes;

pub(crate) use self::batches::Batches;
pub use self::buffer_pool::PooledBuffer;
pub(crate) use self::buffer_pool::free_stale_buffers;
pub(crate) use self::format::{
    FileDecoder, FileId, FilePrefix, FileRange, Header, Layout, Pool, ReadError,
};
pub use self::observer::JournalObserver;
pub(crate) use self::replication_output::ReplicationOutput;

/// Work that blocks on the disk, or takes milliseconds of CPU time.
pub struct Job {
    pub(crate) id: u64,
    pub(crate) work: Work,
}

type Work = Box<dyn FnOnce(&dyn Disk) -> Output + Send>;

impl Job {
    /// Does the work on the relay's data directory.
    pub fn execute(self, disk: &dyn Disk) -> JobOutput {
        JobOutput {
            id: self.id,
            output: (self.work)(disk),
        }
    }
}

/// The result of a [`Job`].
pub struct JobOutput {
    pub(crate) id: u64,
    pub(crate) output: Output,
}

pub(crate) enum Output {
    Replication(ReplicationOutput),
    FileReloaded {
        id: FileId,
        result: Result<directory::LoadedFile, ReadError>,
    },
    SegmentVerified {
        id: FileId,
        result: Result<(), ReadError>,
    },
    BatchesRead {
        epoch: Epoch,
        reads: Vec<delivery::SegmentRead>,
        batches: Vec<Bytes>,
    },
    SpaceReclaimed {
        sizes: Vec<(FileId, io::Result<u64>)>,
        /// The closed epochs whose receipts are removed.
        erased_epochs: BTreeSet<Epoch>,
        are_receipts_saved: bool,
        available_bytes: u64,
    },
    DenialsSaved(io::Result<()>),
    JournalRead {
        prefix: FilePrefix,
        pages: Option<Bytes>,
    },
    RecordSaved(io::Result<Box<record::Record>>),
    VersionSaved(io::Result<()>),
}
