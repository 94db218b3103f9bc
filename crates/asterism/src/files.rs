//! Files and directories that only their owner can read: atomic writes, and exclusive locks.
//!
//! The writes, removals and renames here are a part of the thread's [`Transaction`], if it has one.

#[cfg(test)]
pub mod faults;
mod transaction;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, TempDir};
use walkdir::WalkDir;

#[cfg(test)]
use self::faults::inject_fault;
pub use self::transaction::{Transaction, revert_interrupted_command, run_transaction};
pub use crate::input::read_file;

const TEMPORARY_PREFIX: &str = ".asterism-tmp-";

/// Precedes each change on the disk, so that a test can make it fail.
#[cfg(not(test))]
fn inject_fault() -> io::Result<()> {
    Ok(())
}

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
    transaction::record_file(path, Some(contents))?;
    replace_file(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    inject_fault()?;
    let mut file = NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, get_parent_directory(path))?;
    file.write_all(contents)?;
    sync_file(file.as_file())?;
    file.persist(path)?;
    sync_parent_directory(path)
}

/// Removes `path` durably.
pub fn remove_file(path: &Path) -> Result<()> {
    transaction::record_file(path, None)?;
    transaction::delete_file(path).with_context(|| format!("cannot remove {}", path.display()))
}

/// Renames the file `path` durably.
pub fn rename_file(path: &Path, new_path: &Path) -> Result<()> {
    let describe_failure = || format!("cannot rename {}", path.display());
    let contents = fs::read(path).with_context(describe_failure)?;
    transaction::record_file(new_path, Some(&contents))?;
    transaction::record_file(path, None)?;
    rename_entry(path, new_path).with_context(describe_failure)
}

fn rename_entry(path: &Path, new_path: &Path) -> io::Result<()> {
    inject_fault()?;
    fs::rename(path, new_path)?;
    sync_parent_directory(new_path)
}

fn sync_parent_directory(path: &Path) -> io::Result<()> {
    sync_file(&File::open(get_parent_directory(path))?)
}

/// The unit tests write thousands of files, and lose no power.
fn sync_file(file: &File) -> io::Result<()> {
    if cfg!(test) { Ok(()) } else { file.sync_all() }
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
    let transaction = Transaction::begin(directory)?;
    let staging = TempDir::with_prefix_in(".init-", directory)
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    transaction::record_staging(staging.path())?;
    let output = transaction::suspend_records(|| write_entries(staging.path()))?;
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
    for entry in WalkDir::new(staging.path()).min_depth(1) {
        let entry = entry?;
        let path = directory.join(entry.path().strip_prefix(staging.path())?);
        match entry.file_type().is_dir() {
            true => transaction::record_directory(&path)?,
            false => transaction::record_file(&path, Some(&fs::read(entry.path())?))?,
        }
    }
    for name in names {
        let path = directory.join(&name);
        rename_entry(&staging.path().join(name), &path)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    drop(staging);
    transaction.commit().map(|()| output)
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
