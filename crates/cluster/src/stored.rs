//! Small values that are stored as atomically replaced files.

use std::path::Path;

use asterism_storage::{Disk, Result, StorageError, read_atomic, write_atomic};
use serde::{Serialize, de::DeserializeOwned};

/// Encodes a value of this crate for a file, a log entry or a frame.
pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence in this crate has a known length")
}

pub(crate) fn decode_value<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| StorageError::corrupt(path, error.to_string()))
}

pub(crate) fn write_value(
    disk: &dyn Disk,
    path: &Path,
    version: u32,
    value: &impl Serialize,
) -> Result<()> {
    write_atomic(disk, path, version, &encode_value(value))
}

pub(crate) fn read_value<T: DeserializeOwned>(
    disk: &dyn Disk,
    path: &Path,
    version: u32,
) -> Result<Option<T>> {
    read_atomic(disk, path, version)?
        .map(|bytes| decode_value(path, &bytes))
        .transpose()
}

/// Adds the path to an operating system error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for std::io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::io(path, error))
    }
}
