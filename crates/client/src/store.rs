//! Persistence of the client's state.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;

use asterism_storage::{OsDisk, read_atomic, write_atomic};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::{ClientError, Result};

const STATE_VERSION: u8 = 1;
const FILE_VERSION: u32 = 1;
const FILE_NAME: &str = "state";

/// Holds one byte string for one client. It contains secrets and plaintext measurements.
pub trait StateStore: Send {
    /// Returns the last saved state, or `None` if there never was one. Damage must be reported as
    /// [`io::ErrorKind::InvalidData`], never as `None`: a second secret would be a second share.
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>>;

    /// Replaces the state atomically, and returns once the new state is durable.
    fn save_state(&mut self, state: &[u8]) -> io::Result<()>;
}

/// A checksummed file of mode 0600, in a directory that one process at a time can open.
#[derive(Debug)]
pub struct FileStore {
    disk: OsDisk,
    _lock: File,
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
        let lock = File::create(directory.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { disk, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(io::Error::other("another client is using it")),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl StateStore for FileStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        read_atomic(&self.disk, FILE_NAME.as_ref(), FILE_VERSION).map_err(|error| {
            let kind = if error.is_corrupt() {
                io::ErrorKind::InvalidData
            } else {
                io::ErrorKind::Other
            };
            io::Error::new(kind, error)
        })
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        write_atomic(&self.disk, FILE_NAME.as_ref(), FILE_VERSION, state).map_err(io::Error::other)
    }
}

/// A store for tests and simulations. Clones share their content.
///
/// A real application must not use it: after each restart it would count as another client.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Option<Zeroizing<Vec<u8>>>>>);

impl StateStore for MemoryStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().as_deref().cloned())
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        *self.0.lock() = Some(Zeroizing::new(state.to_vec()));
        Ok(())
    }
}

pub(crate) fn read_state<T: DeserializeOwned>(store: &mut dyn StateStore) -> io::Result<Option<T>> {
    let Some(bytes) = store.load_state()?.map(Zeroizing::new) else {
        return Ok(None);
    };
    let convert_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
    match postcard::take_from_bytes(&bytes).map_err(convert_error)? {
        (STATE_VERSION, payload) => postcard::from_bytes(payload)
            .map(Some)
            .map_err(convert_error),
        (version, _) => Err(io::Error::other(format!(
            "state version is {version}, expected {STATE_VERSION}"
        ))),
    }
}

pub(crate) fn write_state(store: &mut dyn StateStore, state: &impl Serialize) -> Result<()> {
    let bytes =
        postcard::to_stdvec(&(STATE_VERSION, state)).expect("all collections have a known length");
    store
        .save_state(&Zeroizing::new(bytes))
        .map_err(ClientError::Store)
}
