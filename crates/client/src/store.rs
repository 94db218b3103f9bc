//! Persistence of the client's state.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_storage::{Disk, FileLock, OsDisk, read_atomic, write_atomic};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::{ClientError, Result};

const FILE_VERSION: u32 = 1;
const FILE_NAME: &str = "state";
const LOCK_NAME: &str = "lock";
const SEGMENT_DIRECTORY: &str = "segments";
/// An empty file that precedes the lock file, and exists until the first state is saved. Without it,
/// a missing state is lost. Releases up to 0.3.0 marked a new store with content in the lock file.
const NEW_STORE_MARKER_NAME: &str = "new";
/// The TypeScript client has files of its own, and one user must not report with both. So a client that
/// finds the other's files takes the directory over with a marker, and treats a missing state of its own
/// as lost. The other client then refuses the directory.
const FOREIGN_NAME: &str = "initialized";
const OWN_TAKEOVER_NAME: &str = "taken-over-by-rust";
const FOREIGN_TAKEOVER_NAME: &str = "taken-over-by-typescript";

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
    lock: FileLock,
    directory: PathBuf,
    /// The digests of the states that the file may have by this store's own reads and writes. `None`
    /// stands for no state. There are two after a failed write.
    known_digests: Vec<Option<[u8; 32]>>,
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
        if is_new {
            open_private_file(&directory.join(NEW_STORE_MARKER_NAME))?;
            disk.sync_directory("".as_ref())?;
        }
        Ok(Self {
            disk,
            lock: FileLock::acquire(open_private_file(&directory.join(LOCK_NAME))?)?,
            directory: std::path::absolute(directory)?,
            known_digests: Vec::new(),
        })
    }

    fn has_file(&self, name: &str) -> io::Result<bool> {
        self.directory.join(name).try_exists()
    }

    /// Fails if another client has the directory. A forked child inherits no lock, so it takes its own.
    fn claim_directory(&mut self) -> io::Result<()> {
        if !self.lock.is_held() {
            let lock = FileLock::acquire(open_private_file(&self.directory.join(LOCK_NAME))?)?;
            let state = self.read_file(FILE_NAME.as_ref())?.map(Zeroizing::new);
            let digest = state.map(|state| compute_digest(&state));
            if !self.known_digests.is_empty() && !self.known_digests.contains(&digest) {
                let message = "another client has used the directory since the fork; open it again";
                return Err(io::Error::other(message));
            }
            self.lock = lock;
        }
        if self.has_file(FOREIGN_TAKEOVER_NAME)? {
            return Err(io::Error::other(format!(
                "the TypeScript client has taken over {}, and a user must report with only one client",
                self.directory.display()
            )));
        }
        Ok(())
    }

    fn needs_takeover(&self) -> io::Result<bool> {
        Ok(self.has_file(FOREIGN_NAME)? && !self.has_file(OWN_TAKEOVER_NAME)?)
    }

    /// No opt-out could erase their values and secrets.
    fn remove_foreign_states(&self) -> io::Result<()> {
        for entry in std::fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let suffix = (path.file_name()).and_then(|name| name.to_str()?.strip_prefix("state."));
            if suffix.is_some_and(|own| own.starts_with("temporary-") || own.parse::<u64>().is_ok())
            {
                std::fs::remove_file(path)?;
                self.disk.sync_directory("".as_ref())?;
            }
        }
        Ok(())
    }

    fn has_lock_content(&self) -> io::Result<bool> {
        Ok(self.has_file(LOCK_NAME)?
            && std::fs::metadata(self.directory.join(LOCK_NAME))?.len() > 0)
    }

    fn is_marked_new(&self) -> io::Result<bool> {
        let has_marker = self.has_file(NEW_STORE_MARKER_NAME)? || self.has_lock_content()?;
        Ok(has_marker && !self.has_file(OWN_TAKEOVER_NAME)?)
    }

    fn remove_new_store_marker(&self) -> io::Result<()> {
        if self.has_file(NEW_STORE_MARKER_NAME)? {
            std::fs::remove_file(self.directory.join(NEW_STORE_MARKER_NAME))?;
            self.disk.sync_directory("".as_ref())?;
        }
        if self.has_lock_content()? {
            let lock = open_private_file(&self.directory.join(LOCK_NAME))?;
            lock.set_len(0)?;
            lock.sync_all()?;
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

fn compute_digest(state: &[u8]) -> [u8; 32] {
    Sha256::digest(state).into()
}

fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create(true).truncate(false);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.open(path)
}

impl StateStore for FileStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.claim_directory()?;
        if self.needs_takeover()? {
            open_private_file(&self.directory.join(OWN_TAKEOVER_NAME))?;
            self.disk.sync_directory("".as_ref())?;
        }
        if self.has_file(OWN_TAKEOVER_NAME)? {
            self.remove_foreign_states()?;
        }
        let state = self.read_file(FILE_NAME.as_ref())?;
        self.known_digests = vec![state.as_deref().map(compute_digest)];
        if state.is_some() {
            self.remove_new_store_marker()?;
        } else if !self.is_marked_new()? {
            let message = "the state file is missing, but other files of the store exist";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(state)
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.claim_directory()?;
        if self.needs_takeover()? {
            let message = "the TypeScript client has used the directory since it was opened";
            return Err(io::Error::other(message));
        }
        let digest = Some(compute_digest(state));
        self.known_digests.truncate(1);
        self.known_digests.push(digest);
        self.write_file(FILE_NAME.as_ref(), state)?;
        self.known_digests = vec![digest];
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
    fn directory_of_the_typescript_client_is_a_lost_state_and_is_taken_over() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["initialized", "state.7"] {
            std::fs::write(directory.path().join(name), "").unwrap();
        }
        let mut store = FileStore::open(&directory).unwrap();
        let error = store.load_state().unwrap_err();
        assert!(!directory.path().join("state.7").exists());
        assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
        assert!(directory.path().join("taken-over-by-rust").exists());
        store.save_state(b"state").unwrap();
        assert_eq!(store.load_state().unwrap().unwrap(), b"state");
    }

    #[test]
    fn directory_that_the_typescript_client_has_taken_over_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = FileStore::open(&directory).unwrap();
        store.save_state(b"state").unwrap();
        std::fs::write(directory.path().join("taken-over-by-typescript"), "").unwrap();
        store.save_state(b"later state").unwrap_err();
        let error = store.load_state().unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::Other);
    }

    #[test]
    fn new_store_saves_nothing_once_the_typescript_client_has_used_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = FileStore::open(&directory).unwrap();
        assert_eq!(store.load_state().unwrap(), None);
        std::fs::write(directory.path().join("initialized"), "").unwrap();
        store.save_state(b"state").unwrap_err();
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
