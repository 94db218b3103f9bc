//! The error type of all storage operations.

use std::io;
use std::path::PathBuf;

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
        }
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
