//! Exclusive use of a directory by one process.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};

/// Takes an advisory lock on `directory` itself, which leaves an empty directory empty.
pub fn lock_directory(directory: &Path) -> Result<File> {
    // A killed predecessor keeps its lock until the kernel has released its memory.
    const ATTEMPT_COUNT: u32 = 40;
    const RETRY_DELAY: Duration = Duration::from_millis(50);
    let describe_failure = || format!("cannot lock {}", directory.display());
    let file = File::open(directory).with_context(describe_failure)?;
    for _ in 0..ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => std::thread::sleep(RETRY_DELAY),
            Err(TryLockError::Error(error)) => return Err(error).with_context(describe_failure),
        }
    }
    bail!(
        "the directory {} is in use by another process",
        directory.display()
    )
}
