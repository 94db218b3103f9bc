//! The lifetime of a replica's immutable files.
//!
//! Invariant: no file of the committed checkpoint is removed before the next one is committed.
//! A checkpoint takes these steps, and no file is retired between the first and the last:
//!
//! 1. Fsync its files.
//! 2. Call [`FileSet::sync`].
//! 3. Durably write a manifest, outside this directory, that lists the files.
//! 4. Call [`FileSet::commit`].
//!
//! A reader of a set's file may hold no descriptor, so its reads can fail once the file is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::block_file::{BlockReader, BlockWriter};
use crate::disk::Disk;
use crate::error::{Result, StorageError};

/// Identifies a file within a [`FileSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// The immutable files of one replica, in a directory of their own. Clones share their state.
#[derive(Clone, Debug)]
pub struct FileSet {
    disk: Arc<dyn Disk>,
    directory: Arc<Path>,
    state: Arc<Mutex<FileSetState>>,
}

#[derive(Debug)]
struct FileSetState {
    last_id: FileId,
    committed: BTreeSet<FileId>,
    /// Committed or pinned files that their owner no longer uses.
    retired: BTreeSet<FileId>,
    /// Each count is positive.
    pin_counts: BTreeMap<FileId, usize>,
}

impl FileSetState {
    fn is_needed(&self, id: FileId) -> bool {
        self.committed.contains(&id) || self.pin_counts.contains_key(&id)
    }
}

impl FileSet {
    /// Creates `directory` if necessary and durably removes each file of the set that is not in
    /// `committed`. Entries with other names stay.
    pub fn open(disk: Arc<dyn Disk>, directory: PathBuf, committed: &[FileId]) -> Result<Self> {
        let convert_error = |error| StorageError::io(&directory, error);
        disk.create_directory(&directory).map_err(convert_error)?;
        for name in disk.list_directory(&directory).map_err(convert_error)? {
            if Self::parse_name(&name).is_some_and(|id| !committed.contains(&id)) {
                let path = directory.join(name);
                disk.remove_file(&path)
                    .map_err(|error| StorageError::io(path, error))?;
            }
        }
        disk.sync_directory(&directory).map_err(convert_error)?;
        let state = FileSetState {
            last_id: committed.iter().copied().max().unwrap_or(FileId(0)),
            committed: committed.iter().copied().collect(),
            retired: BTreeSet::new(),
            pin_counts: BTreeMap::new(),
        };
        Ok(Self {
            disk,
            directory: directory.into(),
            state: Arc::new(Mutex::new(state)),
        })
    }

    /// Returns the path of file `id` in the set stored in `directory`.
    pub fn get_path(directory: &Path, id: FileId) -> PathBuf {
        directory.join(format!("{:012}.block", id.0))
    }

    /// Returns the ID of the file with `name`, if a set can have that name.
    pub fn parse_name(name: &str) -> Option<FileId> {
        let id = FileId(name.strip_suffix(".block")?.parse().ok()?);
        (Self::get_path(Path::new(""), id) == Path::new(name)).then_some(id)
    }

    /// The directory of the set, for error messages.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub(crate) fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Returns whether a table of `size_bytes` must be written to a file. While that would take over
    /// half of the free space, which the close of the epoch may need, it may reach twice `limit_bytes`.
    pub fn is_spill_due(&self, size_bytes: usize, limit_bytes: usize) -> bool {
        size_bytes > limit_bytes
            && (size_bytes > 2 * limit_bytes || !self.is_disk_short(size_bytes as u64))
    }

    /// Returns whether `size_bytes` exceeds half of the free space.
    pub fn is_disk_short(&self, size_bytes: u64) -> bool {
        (self.disk.get_available_bytes()).is_ok_and(|bytes| size_bytes > bytes / 2)
    }

    /// Creates a file with an ID above that of every existing file. To pause the writer across jobs,
    /// call [`BlockWriter::sync`], which releases its descriptor.
    pub fn create_file(&self) -> Result<(FileId, BlockWriter)> {
        let id = {
            let mut state = self.state.lock();
            state.last_id.0 += 1;
            state.last_id
        };
        let writer = BlockWriter::create(&*self.disk, &Self::get_path(&self.directory, id))?;
        Ok((id, writer.into_reopenable(self.disk.clone())))
    }

    /// Opens a finished file.
    pub fn open_file(&self, id: FileId) -> Result<BlockReader> {
        let reader = BlockReader::open(&*self.disk, &Self::get_path(&self.directory, id))?;
        Ok(reader.into_reopenable(self.disk.clone()))
    }

    /// Removes a file as soon as it is neither committed nor pinned.
    pub fn retire_file(&self, id: FileId) -> Result<()> {
        let mut state = self.state.lock();
        if state.is_needed(id) {
            state.retired.insert(id);
            return Ok(());
        }
        self.remove_file(id)
    }

    /// Makes the names of all files durable.
    pub fn sync(&self) -> Result<()> {
        self.disk
            .sync_directory(&self.directory)
            .map_err(|error| StorageError::io(self.directory(), error))
    }

    /// Records that the durable manifest lists `files`, and removes the other retired files.
    pub fn commit(&self, files: &[FileId]) -> Result<()> {
        self.state.lock().committed = files.iter().copied().collect();
        self.remove_retired_files()
    }

    /// Defers the removal of the committed `files` until [`Self::unpin_files`] or [`Self::open`].
    pub fn pin_files(&self, files: &[FileId]) {
        let mut state = self.state.lock();
        for &id in files {
            *state.pin_counts.entry(id).or_default() += 1;
        }
    }

    /// Reverses one call of [`Self::pin_files`].
    pub fn unpin_files(&self, files: &[FileId]) -> Result<()> {
        {
            let pin_counts = &mut self.state.lock().pin_counts;
            for &id in files {
                pin_counts.entry(id).and_modify(|count| *count -= 1);
            }
            pin_counts.retain(|_, count| *count > 0);
        }
        self.remove_retired_files()
    }

    /// A file whose removal fails stays retired, so the next call retries.
    fn remove_retired_files(&self) -> Result<()> {
        let unneeded = {
            let state = self.state.lock();
            Vec::from_iter((state.retired.iter().copied()).filter(|&id| !state.is_needed(id)))
        };
        for id in unneeded {
            self.remove_file(id)?;
            self.state.lock().retired.remove(&id);
        }
        Ok(())
    }

    fn remove_file(&self, id: FileId) -> Result<()> {
        let path = Self::get_path(&self.directory, id);
        self.disk
            .remove_file(&path)
            .map_err(|error| StorageError::io(path, error))
    }
}
