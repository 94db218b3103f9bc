//! Keeps the epochs' keys out of freed disk blocks.
//!
//! The log segments, checkpoints and copies of the metadata hold those keys. Zeros in such a file would
//! be damage after a crash, so its removal only moves it to a directory whose files are overwritten later.

use std::io::{ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_storage::{DescriptorPermit, Disk, File, FileStatus};

use crate::inventory::Inventory;
use crate::layout::{OBSOLETE_DIRECTORY, may_hold_key};

/// A disk that frees no block of a file with keys before it is overwritten.
#[derive(Debug)]
pub(crate) struct ErasingDisk(pub Arc<dyn Disk>);

/// Durably overwrites and removes the files that an [`ErasingDisk`] has removed so far.
pub(crate) fn erase_obsolete_files(disk: &dyn Disk) -> Result<()> {
    let directory = Path::new(OBSOLETE_DIRECTORY);
    let paths = Inventory::read_directory(disk, directory)?.files;
    if paths.is_empty() {
        return Ok(());
    }
    // A power loss must not return a file to its former name once it is overwritten.
    disk.sync_directory(directory)?;
    // Unlike `erase_file`, this keeps a file whose overwrite has failed, for the next attempt.
    let results = paths.iter().map(|path| {
        ErasingFile(disk.open_file(path)?).set_size(0)?;
        disk.remove_file(path)
    });
    let result = results.fold(Ok(()), Result::and);
    disk.sync_directory(directory).and(result)
}

impl ErasingDisk {
    /// Jobs that run at the same time never remove the same `path`, so they select different names.
    fn select_obsolete_path(&self, path: &Path) -> PathBuf {
        let prefix = crc32fast::hash(path.as_os_str().as_encoded_bytes());
        let mut paths = (0..u32::MAX)
            .map(|index| Path::new(OBSOLETE_DIRECTORY).join(format!("{prefix:08x}{index:08x}")));
        paths
            .find(|path| self.0.get_file_status(path).is_err())
            .expect("a directory has fewer than 2^32 files")
    }
}

impl Disk for ErasingDisk {
    fn create_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        if !may_hold_key(path) {
            return self.0.create_file(path);
        }
        self.remove_file(path)?;
        Ok(Arc::new(ErasingFile(self.0.create_erasable_file(path)?)))
    }

    fn open_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        let file = self.0.open_file(path)?;
        Ok(match may_hold_key(path) {
            true => Arc::new(ErasingFile(file)),
            false => file,
        })
    }

    fn remove_file(&self, path: &Path) -> Result<()> {
        if !may_hold_key(path) {
            return self.0.remove_file(path);
        }
        if (self.0.get_file_status(path)).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return Ok(());
        }
        let obsolete_path = self.select_obsolete_path(path);
        self.0.rename(path, &obsolete_path).or_else(|_| {
            self.0.create_directory(Path::new(OBSOLETE_DIRECTORY))?;
            self.0.rename(path, &obsolete_path)
        })
    }

    fn acquire_descriptor_permit(&self) -> Option<DescriptorPermit> {
        self.0.acquire_descriptor_permit()
    }

    fn create_directory(&self, path: &Path) -> Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn list_files(&self, path: &Path) -> Result<Vec<PathBuf>> {
        self.0.list_files(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.0.rename(from, to)
    }

    /// [`crate::inventory::remove_directory`] has removed the node's files one by one.
    fn remove_directory(&self, path: &Path) -> Result<()> {
        self.0.remove_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> Result<()> {
        self.0.sync_directory(path)
    }

    fn get_free_inode_count(&self) -> Result<Option<u64>> {
        self.0.get_free_inode_count()
    }

    fn get_available_bytes(&self) -> Result<u64> {
        self.0.get_available_bytes()
    }

    fn get_file_status(&self, path: &Path) -> Result<FileStatus> {
        self.0.get_file_status(path)
    }

    fn get_mount_id(&self) -> String {
        self.0.get_mount_id()
    }

    fn get_legacy_mount_id(&self) -> Option<String> {
        self.0.get_legacy_mount_id()
    }
}

/// Overwrites what a truncation frees. A log takes those zeros for a torn write.
#[derive(Debug)]
struct ErasingFile(Arc<dyn File>);

impl File for ErasingFile {
    fn set_size(&self, size_bytes: u64) -> Result<()> {
        let freed_bytes = self.0.get_size()?.saturating_sub(size_bytes);
        if freed_bytes > 0 {
            self.0
                .write_at(size_bytes, &vec![0; freed_bytes as usize])?;
            self.0.sync()?;
        }
        self.0.set_size(size_bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.0.write_at(offset, data)
    }

    fn get_size(&self) -> Result<u64> {
        self.0.get_size()
    }

    fn sync(&self) -> Result<()> {
        self.0.sync()
    }

    fn enable_direct_io(&self) {
        self.0.enable_direct_io();
    }
}
