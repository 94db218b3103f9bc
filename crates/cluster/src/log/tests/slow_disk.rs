//! A disk that polls a log during each operation that may fsync, as the node's thread does.

use std::fmt;
use std::io::Result;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use asterism_storage::{Disk, File, FileStatus, MemoryDisk};

use crate::log::SharedLog;

#[derive(Clone)]
pub(super) struct SlowDisk {
    disk: MemoryDisk,
    delay_ms: u64,
    log: Arc<Mutex<SharedLog>>,
    /// The names of the delayed operations so far.
    operations: Arc<Mutex<Vec<&'static str>>>,
}

impl SlowDisk {
    /// Executes the next write of `log` with `delay_ms` per operation that may fsync. Panics unless
    /// `log` stays writable.
    pub fn execute_write(disk: MemoryDisk, mut log: SharedLog, delay_ms: u64) -> Self {
        let mut write = log.poll_write(0).unwrap();
        let slow_disk = Self {
            disk,
            delay_ms,
            log: Arc::new(Mutex::new(log)),
            operations: Arc::default(),
        };
        write.execute(&slow_disk).unwrap();
        slow_disk
    }

    pub fn count_operations(&self, name: &str) -> usize {
        let operations = self.operations.lock().unwrap();
        operations.iter().filter(|&&other| other == name).count()
    }

    fn delay_operation(&self, name: &'static str) {
        let (mut log, mut operations) = (self.log.lock().unwrap(), self.operations.lock().unwrap());
        let start_ms = operations.len() as u64 * self.delay_ms;
        operations.push(name);
        assert!(log.poll_write(start_ms).is_none());
        assert!(
            log.is_writable(start_ms + self.delay_ms),
            "no progress before the last of {operations:?}"
        );
    }
}

impl fmt::Debug for SlowDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SlowDisk").finish_non_exhaustive()
    }
}

impl Disk for SlowDisk {
    fn create_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        let file = self.disk.create_file(path)?;
        Ok(Arc::new(SlowFile(self.clone(), file)))
    }

    fn open_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(Arc::new(SlowFile(self.clone(), self.disk.open_file(path)?)))
    }

    fn create_directory(&self, path: &Path) -> Result<()> {
        self.delay_operation("create_directory");
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn list_files(&self, path: &Path) -> Result<Vec<PathBuf>> {
        self.disk.list_files(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.disk.rename(from, to)
    }

    /// [`crate::erasing_disk::ErasingDisk`] may create a directory for the file.
    fn remove_file(&self, path: &Path) -> Result<()> {
        self.delay_operation("remove_file");
        self.disk.remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> Result<()> {
        self.delay_operation("remove_directory");
        self.disk.remove_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> Result<()> {
        self.delay_operation("sync_directory");
        self.disk.sync_directory(path)
    }

    fn get_available_bytes(&self) -> Result<u64> {
        self.disk.get_available_bytes()
    }

    fn get_file_status(&self, path: &Path) -> Result<FileStatus> {
        self.disk.get_file_status(path)
    }

    fn get_mount_id(&self) -> String {
        self.disk.get_mount_id()
    }
}

#[derive(Debug)]
struct SlowFile(SlowDisk, Arc<dyn File>);

impl File for SlowFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.1.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.1.write_at(offset, data)
    }

    fn get_size(&self) -> Result<u64> {
        self.1.get_size()
    }

    fn set_size(&self, size_bytes: u64) -> Result<()> {
        self.1.set_size(size_bytes)
    }

    fn sync(&self) -> Result<()> {
        self.0.delay_operation("sync");
        self.1.sync()
    }
}
