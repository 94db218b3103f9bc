//! Files and directories that only their owner can read: atomic writes, and exclusive locks.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, TempDir};

pub use crate::input::read_file;

/// Creates `directory` and its missing parents with mode 0700.
pub fn create_private_directory(directory: &Path) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .with_context(|| format!("cannot create the directory {}", directory.display()))
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    write_private_bytes(path, contents.as_bytes())
}

/// Like [`write_private_file`], for binary `contents`.
pub fn write_private_bytes(path: &Path, contents: &[u8]) -> Result<()> {
    let write_file = || {
        let directory = get_parent_directory(path);
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json_file(path: &Path, document: &impl Serialize) -> Result<()> {
    write_private_file(path, &(serde_json::to_string_pretty(document)? + "\n"))
}

/// `usual_name` tells in an error which document was expected.
pub fn read_json_file<T: DeserializeOwned>(path: &Path, usual_name: &str) -> Result<T> {
    serde_json::from_str(&read_file(path)?)
        .with_context(|| format!("{} is not a valid {usual_name}", path.display()))
}

/// Returns the directory of `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Lets `write_entries` fill a staging directory, then moves its entries into `directory`. An
/// error, or an entry that exists already, leaves the contents of `directory` unchanged.
pub fn populate_directory<T>(
    directory: &Path,
    write_entries: impl FnOnce(&Path) -> Result<T>,
) -> Result<T> {
    create_private_directory(directory)?;
    let staging = TempDir::with_prefix_in(".init-", directory)
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    let output = write_entries(staging.path())?;
    let entries = staging.path().read_dir()?;
    let mut names = entries
        .map(|entry| Ok(entry?.file_name()))
        .collect::<Result<Vec<_>>>()?;
    names.sort();
    if let Some(path) = names
        .iter()
        .map(|name| directory.join(name))
        .find(|path| path.exists())
    {
        bail!(
            "{} already exists; init never overwrites, so choose another --directory",
            path.display()
        );
    }
    for name in names {
        fs::rename(staging.path().join(&name), directory.join(name))?;
    }
    File::open(directory)?.sync_all()?;
    Ok(output)
}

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
