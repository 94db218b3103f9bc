//! Tells the node's files from *stray* entries, which another program or a person has created.
//!
//! The node never opens a stray entry. It deletes one only together with a directory of its own,
//! where it may be a copy of sealed data, and logs its path then.

use std::io::{Error, ErrorKind, Result};
use std::path::{Path, PathBuf};

use asterism_storage::{Disk, StorageError};

use crate::layout::{EntryType, get_entry_type};

/// Everything below a directory.
#[derive(Default)]
pub(crate) struct Inventory {
    pub files: Vec<PathBuf>,
    strays: Vec<PathBuf>,
}

impl Inventory {
    pub fn read_directory(disk: &dyn Disk, directory: &Path) -> Result<Self> {
        let mut inventory = Self::default();
        inventory
            .add_entry(disk, directory)
            .map_err(|(_, error)| error)?;
        Ok(inventory)
    }

    /// Reads the whole disk. The error names the directory that cannot be listed.
    pub fn read_disk(disk: &dyn Disk) -> std::result::Result<Self, StorageError> {
        let mut inventory = Self::default();
        let result = inventory.add_entry(disk, Path::new(""));
        result.map_err(|(path, error)| StorageError::io(path, error))?;
        Ok(inventory)
    }

    fn add_entry(
        &mut self,
        disk: &dyn Disk,
        entry: &Path,
    ) -> std::result::Result<(), (PathBuf, Error)> {
        if get_entry_type(entry) == Some(EntryType::File) {
            self.files.push(entry.into());
            return Ok(());
        }
        let names = disk.list_directory(entry);
        for name in names.map_err(|error| (entry.to_owned(), error))? {
            let path = entry.join(name);
            if get_entry_type(&path).is_some_and(|expected| may_have_type(disk, &path, expected)) {
                self.add_entry(disk, &path)?;
            } else {
                self.strays.push(path);
            }
        }
        Ok(())
    }

    /// Logs each stray entry, and renames those whose names the node needs.
    pub fn isolate_strays(&self, disk: &dyn Disk) -> std::result::Result<(), StorageError> {
        for path in &self.strays {
            if get_entry_type(path).is_none() {
                tracing::warn!(path = %path.display(), "ignoring a stray entry in the data directory");
                continue;
            }
            let mut new_path = path.clone();
            while self.strays.contains(&new_path) {
                new_path.add_extension("stray");
            }
            tracing::warn!(new_path = %new_path.display(), "renaming a stray entry whose name the node needs");
            (disk.rename(path, &new_path)).map_err(|error| StorageError::io(path, error))?;
        }
        Ok(())
    }
}

/// An entry that cannot be opened counts as the node's, so that its user reports the error.
fn may_have_type(disk: &dyn Disk, path: &Path, expected: EntryType) -> bool {
    match disk.open_file(path) {
        Ok(_) => expected == EntryType::File,
        Err(error) => error.kind() != ErrorKind::IsADirectory || expected == EntryType::Directory,
    }
}

/// Returns the entries of `parent` that have one of the node's names.
pub(crate) fn list_children(disk: &dyn Disk, parent: &Path) -> Result<Vec<PathBuf>> {
    let paths = disk
        .list_directory(parent)?
        .into_iter()
        .map(|name| parent.join(name));
    Ok(paths
        .filter(|path| get_entry_type(path).is_some())
        .collect())
}

/// Durably removes `directory`. A stray entry that the node may not remove stays, with its parents.
pub(crate) fn remove_directory(disk: &dyn Disk, directory: &Path) -> Result<()> {
    let Inventory { files, strays } = Inventory::read_directory(disk, directory)?;
    files.iter().try_for_each(|path| disk.remove_file(path))?;
    for path in &strays {
        tracing::warn!(path = %path.display(), "deleting a stray entry with its directory");
    }
    match disk.remove_directory(directory) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !strays.is_empty() => {
            tracing::warn!(directory = %directory.display(), %error, "cannot delete a stray entry");
            Ok(())
        }
        result => result,
    }
}
