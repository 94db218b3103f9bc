//! Persistence of the client's state.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_storage::{Disk, OsDisk, read_atomic, write_atomic};
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use zeroize::Zeroizing;

use crate::{ClientError, Result};

const FILE_VERSION: u32 = 1;
const FILE_NAME: &str = "state";
const LOCK_NAME: &str = "lock";
const SEGMENT_DIRECTORY: &str = "segments";
/// An empty file that precedes the lock file, and exists until the first state is saved. Without it,
/// a missing state is lost. Releases up to 0.3.0 marked a new store with content in the lock file.
const NEW_STORE_MARKER_NAME: &str = "new";

/// Holds one byte string for one client. It contains secrets and plaintext measurements.
pub trait StateStore: Send {
    /// Returns the last saved state, or `None` if there never was one. Damage or loss must be reported
    /// as [`io::ErrorKind::InvalidData`], never as `None`: a second secret would be a second share.
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>>;

    /// Replaces the state atomically, and returns once the new state is durable.
    fn save_state(&mut self, state: &[u8]) -> io::Result<()>;
}

/// A store that also holds numbered byte strings, so that a large state can grow without being
/// rewritten. Only [`crate::BulkSubmitter`] needs it.
pub trait SegmentStore: StateStore {
    /// Returns the segment `index`, or `None` if it does not exist.
    fn load_segment(&mut self, index: u32) -> io::Result<Option<Vec<u8>>>;

    /// Creates or replaces the segment `index`, and returns once it is durable.
    fn save_segment(&mut self, index: u32, segment: &[u8]) -> io::Result<()>;

    /// Removes every segment.
    fn remove_segments(&mut self) -> io::Result<()>;
}

/// Checksummed files of mode 0600, in a directory that one process at a time can open.
#[derive(Debug)]
pub struct FileStore {
    disk: OsDisk,
    lock: File,
    marker_path: PathBuf,
}

impl FileStore {
    /// Creates `directory` if needed, and locks it until the store is dropped.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        Self::lock_directory(directory).map_err(|error| {
            ClientError::Store(io::Error::new(
                error.kind(),
                format!("cannot open {}: {error}", directory.display()),
            ))
        })
    }

    fn lock_directory(directory: &Path) -> io::Result<Self> {
        let disk = OsDisk::new(directory)?;
        let has_part = |name| directory.join(name).try_exists();
        let is_new =
            !(has_part(LOCK_NAME)? || has_part(FILE_NAME)? || has_part(SEGMENT_DIRECTORY)?);
        let marker_path = std::path::absolute(directory.join(NEW_STORE_MARKER_NAME))?;
        let mut options = File::options();
        options.write(true).create(true).truncate(false);
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        if is_new {
            options.open(&marker_path)?;
            disk.sync_directory("".as_ref())?;
        }
        let lock = options.open(directory.join(LOCK_NAME))?;
        // On Android, `File::try_lock` always fails as unsupported.
        match flock(&lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => {}
            Err(Errno::WOULDBLOCK) => {
                return Err(io::Error::other("another client is using it"));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(Self {
            disk,
            lock,
            marker_path,
        })
    }

    fn is_marked_new(&self) -> io::Result<bool> {
        Ok(self.marker_path.try_exists()? || self.lock.metadata()?.len() > 0)
    }

    fn remove_new_store_marker(&self) -> io::Result<()> {
        if self.marker_path.try_exists()? {
            std::fs::remove_file(&self.marker_path)?;
            self.disk.sync_directory("".as_ref())?;
        }
        if self.lock.metadata()?.len() > 0 {
            self.lock.set_len(0)?;
            self.lock.sync_all()?;
        }
        Ok(())
    }

    fn read_file(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        read_atomic(&self.disk, path, FILE_VERSION).map_err(|error| {
            let kind = if error.is_corrupt() {
                io::ErrorKind::InvalidData
            } else {
                io::ErrorKind::Other
            };
            io::Error::new(kind, error)
        })
    }

    fn write_file(&self, path: &Path, payload: &[u8]) -> io::Result<()> {
        write_atomic(&self.disk, path, FILE_VERSION, payload).map_err(io::Error::other)
    }
}

impl Drop for FileStore {
    /// Closing is not enough: a child process shares the lock between its fork and its exec.
    fn drop(&mut self) {
        _ = flock(&self.lock, FlockOperation::Unlock);
    }
}

impl StateStore for FileStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        let state = self.read_file(FILE_NAME.as_ref())?;
        if state.is_some() {
            self.remove_new_store_marker()?;
        } else if !self.is_marked_new()? {
            let message = "the state file is missing, but other files of the store exist";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(state)
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.write_file(FILE_NAME.as_ref(), state)?;
        self.remove_new_store_marker()
    }
}

impl SegmentStore for FileStore {
    fn load_segment(&mut self, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.read_file(&build_segment_path(index))
    }

    fn save_segment(&mut self, index: u32, segment: &[u8]) -> io::Result<()> {
        self.disk.create_directory(SEGMENT_DIRECTORY.as_ref())?;
        self.write_file(&build_segment_path(index), segment)
    }

    fn remove_segments(&mut self) -> io::Result<()> {
        self.disk.remove_directory(SEGMENT_DIRECTORY.as_ref())
    }
}

fn build_segment_path(index: u32) -> PathBuf {
    Path::new(SEGMENT_DIRECTORY).join(index.to_string())
}

/// A store for tests and simulations. Clones share their content.
///
/// A real application must not use it: after each restart it would count as another client.
#[derive(Clone, Default)]
pub struct MemoryStore {
    state: Arc<Mutex<Option<Zeroizing<Vec<u8>>>>>,
    segments: Arc<Mutex<BTreeMap<u32, Vec<u8>>>>,
}

impl StateStore for MemoryStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state.lock().as_deref().cloned())
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        *self.state.lock() = Some(Zeroizing::new(state.to_vec()));
        Ok(())
    }
}

impl SegmentStore for MemoryStore {
    fn load_segment(&mut self, index: u32) -> io::Result<Option<Vec<u8>>> {
        Ok(self.segments.lock().get(&index).cloned())
    }

    fn save_segment(&mut self, index: u32, segment: &[u8]) -> io::Result<()> {
        self.segments.lock().insert(index, segment.to_vec());
        Ok(())
    }

    fn remove_segments(&mut self) -> io::Result<()> {
        self.segments.lock().clear();
        Ok(())
    }
}

pub(crate) fn read_state(store: &mut dyn StateStore) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
    Ok(store.load_state()?.map(Zeroizing::new))
}

#[cfg(test)]
mod tests {
    use super::{FileStore, StateStore};

    #[test]
    fn store_reopens_while_another_descriptor_shares_its_lock_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = FileStore::open(&directory).unwrap();
        let _inherited_descriptor = store.lock.try_clone().unwrap();
        assert!(FileStore::open(&directory).is_err());
        drop(store);
        FileStore::open(&directory).unwrap();
    }

    #[test]
    fn unused_store_of_release_0_3_is_new_until_its_first_save() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("lock"), "new\n").unwrap();
        let mut store = FileStore::open(&directory).unwrap();
        assert_eq!(store.load_state().unwrap(), None);
        store.save_state(b"state").unwrap();
        std::fs::remove_file(directory.path().join("state")).unwrap();
        store.load_state().unwrap_err();
    }
}
