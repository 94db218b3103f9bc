//! An exclusive file lock that ends with its process.
//!
//! `flock` belongs to the open file, which `fork` shares with the child. A worker process would so keep
//! a killed application's directory locked. A handler of `fork` therefore closes the child's descriptors.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

/// Unlike a mutex of `parking_lot`, this one needs no global table that another thread may hold at a `fork`.
static LOCKED_FILES: Mutex<LockedFiles> = Mutex::new(LockedFiles {
    next_id: 0,
    files: Vec::new(),
});

thread_local! {
    /// Keeps other threads from changing the list during this thread's `fork`.
    static FORK_GUARD: Cell<Option<MutexGuard<'static, LockedFiles>>> = const { Cell::new(None) };
}

struct LockedFiles {
    next_id: u64,
    files: Vec<(u64, File)>,
}

/// Holds the lock of a file until it is dropped.
#[derive(Debug)]
pub struct FileLock {
    id: u64,
}

impl FileLock {
    /// Fails at once, with [`io::ErrorKind::ResourceBusy`], if `file` is locked.
    pub fn acquire(file: File) -> io::Result<Self> {
        register_fork_handlers()?;
        let mut list = lock_list();
        // On Android, `File::try_lock` always fails as unsupported.
        flock(&file, FlockOperation::NonBlockingLockExclusive).map_err(|error| match error {
            Errno::WOULDBLOCK => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another client is using it")
            }
            error => error.into(),
        })?;
        let id = list.next_id;
        list.next_id += 1;
        list.files.push((id, file));
        Ok(Self { id })
    }

    /// Returns false in a child process.
    pub fn is_held(&self) -> bool {
        lock_list().files.iter().any(|(id, _)| *id == self.id)
    }
}

impl Drop for FileLock {
    /// Closing is not enough: `posix_spawn` runs no handler, so its child shares the lock until its exec.
    fn drop(&mut self) {
        for (_, file) in lock_list().files.extract_if(.., |(id, _)| *id == self.id) {
            _ = flock(&file, FlockOperation::Unlock);
        }
    }
}

fn lock_list() -> MutexGuard<'static, LockedFiles> {
    LOCKED_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn register_fork_handlers() -> io::Result<()> {
    extern "C" fn prepare_fork() {
        _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_list())));
    }
    extern "C" fn resume_parent() {
        _ = FORK_GUARD.try_with(Cell::take);
    }
    extern "C" fn resume_child() {
        if let Ok(Some(mut list)) = FORK_GUARD.try_with(Cell::take) {
            list.files.clear();
        }
    }
    static STATUS: OnceLock<i32> = OnceLock::new();
    // SAFETY: The handlers do not unwind. That of the child only closes descriptors and unlocks a mutex.
    let register = || unsafe {
        libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(resume_child))
    };
    match *STATUS.get_or_init(register) {
        0 => Ok(()),
        status => Err(io::Error::from_raw_os_error(status)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_ends_while_another_descriptor_shares_its_file() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let file = path.reopen().unwrap();
        let _inherited_descriptor = file.try_clone().unwrap();
        let lock = FileLock::acquire(file).unwrap();
        FileLock::acquire(path.reopen().unwrap()).unwrap_err();
        drop(lock);
        FileLock::acquire(path.reopen().unwrap()).unwrap();
    }
}
