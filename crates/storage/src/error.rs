//! The error type of all storage operations.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

const EIO: i32 = 5;
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system refused an operation.
    #[error("I/O error on {path}: {source}")]
    Io {
        /// The file or directory, relative to the disk's root.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
        /// The offsets of the failed read, unless the operation was another one.
        read_range: Option<Range<u64>>,
    },
    /// A file is missing, truncated or damaged.
    #[error("{path} is corrupt: {reason}")]
    Corrupt {
        /// The file, relative to the disk's root.
        path: PathBuf,
        /// The check that failed.
        reason: String,
    },
    /// A file is intact, but this build cannot read its format.
    #[error("{path} has format version {version}, which this build does not support")]
    UnsupportedVersion {
        /// The file, relative to the disk's root.
        path: PathBuf,
        /// The version stored in the file.
        version: u32,
    },
}

impl StorageError {
    /// Creates a [`StorageError::Io`].
    pub fn io(path: impl Into<PathBuf>, source: io::Error) -> Self {
        Self::Io {
            path: path.into(),
            source,
            read_range: None,
        }
    }

    /// Creates a [`StorageError::Io`] for a read of the offsets `range`.
    pub fn read(path: impl Into<PathBuf>, range: Range<u64>, source: io::Error) -> Self {
        Self::Io {
            path: path.into(),
            source,
            read_range: Some(range),
        }
    }

    /// Returns the file and the offsets of a read that has failed with `EIO`. That may be a bad
    /// sector or a checksum error of the file system, but also an outage of the volume.
    pub fn get_unreadable_range(&self) -> Option<(&Path, Range<u64>)> {
        match self {
            Self::Io {
                path,
                source,
                read_range: Some(range),
            } if source.raw_os_error() == Some(EIO) => Some((path, range.clone())),
            _ => None,
        }
    }

    /// Returns whether the process or the system has reached its open-file limit.
    pub fn is_descriptor_exhaustion(&self) -> bool {
        matches!(self, Self::Io { source, .. } if matches!(source.raw_os_error(), Some(EMFILE | ENFILE)))
    }

    /// Creates a [`StorageError::Corrupt`].
    pub fn corrupt(path: impl Into<PathBuf>, reason: impl Into<String>) -> Self {
        Self::Corrupt {
            path: path.into(),
            reason: reason.into(),
        }
    }

    /// Returns whether stored data is lost, so that a retry cannot succeed.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }
}
