//! The operating system's file system.

use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

use crate::descriptor_budget::{DescriptorBudget, DescriptorPermit};
use crate::disk::{Disk, File, FileStatus, get_parent};

/// Shared by all disks, because the open-file limit applies to the process.
static DESCRIPTOR_BUDGET: LazyLock<DescriptorBudget> = LazyLock::new(DescriptorBudget::default);
static MAX_PERMIT_COUNT: AtomicUsize = AtomicUsize::new(usize::MAX);

/// A directory of the real file system. New files have mode 0600 and new directories 0700.
#[derive(Debug)]
pub struct OsDisk {
    root: PathBuf,
}

impl OsDisk {
    /// Opens the directory `root`, and durably creates it if it does not exist.
    pub fn new(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        if !root.is_dir() {
            create_durable_directory(&root)?;
        }
        Ok(Self { root })
    }

    /// Limits the [`DescriptorPermit`]s of this process to `max_count`. By default there is no limit.
    pub fn limit_descriptor_permits(max_count: usize) {
        MAX_PERMIT_COUNT.store(max_count, Ordering::Relaxed);
    }

    fn create_empty_file(&self, path: &Path) -> io::Result<fs::File> {
        // Truncation would change the content that existing handles read.
        self.remove_file(path)?;
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        options.open(self.root.join(path))
    }

    /// Returns whether the creation of an unnamed file fails with `ENOSPC`.
    #[cfg(target_os = "linux")]
    fn is_creation_refused(&self) -> bool {
        use rustix::fs::{Mode, OFlags, open};
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        open(&self.root, flags, Mode::empty()).err() == Some(rustix::io::Errno::NOSPC)
    }

    #[cfg(not(target_os = "linux"))]
    fn is_creation_refused(&self) -> bool {
        false
    }

    fn count_free_inodes(&self, statistics: &rustix::fs::StatVfs) -> Option<u64> {
        // Some file systems without a limit report no free inodes either.
        (statistics.f_files > 0 && (statistics.f_favail > 0 || self.is_creation_refused()))
            .then_some(statistics.f_favail)
    }

    fn read_entries(&self, path: &Path) -> io::Result<Vec<fs::DirEntry>> {
        ignore_not_found(fs::read_dir(self.root.join(path)).and_then(Iterator::collect))
    }
}

impl Disk for OsDisk {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OsFile(self.create_empty_file(path)?)))
    }

    #[cfg(target_os = "linux")]
    fn create_erasable_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = self.create_empty_file(path)?;
        crate::overwrite_in_place::enable_overwrite_in_place(&file)?;
        Ok(Arc::new(OsFile(file)))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true);
        Ok(Arc::new(OsFile(options.open(self.root.join(path))?)))
    }

    fn acquire_descriptor_permit(&self) -> Option<DescriptorPermit> {
        DESCRIPTOR_BUDGET.acquire_permit(MAX_PERMIT_COUNT.load(Ordering::Relaxed))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        // Existing components are synced too: their creator may have crashed before its fsync.
        let mut directory = self.root.clone();
        for component in path.components() {
            directory.push(component);
            create_durable_directory(&directory)?;
        }
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = self.read_entries(path)?;
        let mut names: Vec<String> = entries
            .iter()
            .map(|entry| entry.file_name().to_string_lossy().into_owned())
            .collect();
        names.sort();
        Ok(names)
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in self.read_entries(path)? {
            let entry_path = path.join(entry.file_name());
            if entry.file_type()?.is_dir() {
                paths.extend(self.list_files(&entry_path)?);
            } else {
                paths.push(entry_path);
            }
        }
        paths.sort();
        Ok(paths)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.root.join(path)))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        ignore_not_found(fs::remove_dir_all(self.root.join(path)))?;
        ignore_not_found(self.sync_directory(get_parent(path)))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(self.root.join(path))?.sync_all()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.root)?;
        if self.count_free_inodes(&statistics) == Some(0) {
            return Ok(0);
        }
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn get_free_inode_count(&self) -> io::Result<Option<u64>> {
        Ok(self.count_free_inodes(&rustix::fs::statvfs(&self.root)?))
    }

    fn get_file_status(&self, path: &Path) -> io::Result<FileStatus> {
        let path = self.root.join(path);
        // A direct system call, because libfaketime shifts the times that the C library returns.
        let status = rustix::fs::stat(&path)?;
        let metadata = fs::metadata(&path)?;
        let modification_time = metadata.modified()?;
        Ok(FileStatus {
            inode: status.st_ino,
            change_time_ns: i128::from(status.st_ctime) * 1_000_000_000
                + i128::from(status.st_ctime_nsec),
            is_backdated: metadata
                .created()
                .is_ok_and(|birth_time| birth_time > modification_time),
        })
    }

    #[cfg(target_os = "linux")]
    fn get_mount_id(&self) -> String {
        crate::mount_identity::read_mount_id(&self.root)
    }

    #[cfg(target_os = "linux")]
    fn get_legacy_mount_id(&self) -> Option<String> {
        Some(crate::mount_identity::read_legacy_mount_id(&self.root))
    }

    #[cfg(not(target_os = "linux"))]
    fn get_mount_id(&self) -> String {
        String::new()
    }
}

#[derive(Debug)]
struct OsFile(fs::File);

impl File for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn check_overwrite_in_place(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        return crate::overwrite_in_place::check_overwrite_in_place(&self.0);
        #[cfg(not(target_os = "linux"))]
        Err(io::Error::new(
            io::ErrorKind::Unsupported,
            "the operating system is not Linux",
        ))
    }

    #[cfg(target_os = "linux")]
    fn enable_direct_io(&self) {
        // A file system without direct I/O refuses the flag, and the handle stays buffered.
        _ = rustix::fs::fcntl_setfl(&self.0, rustix::fs::OFlags::DIRECT);
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, offset: u64, size_bytes: u64) {
        // A length of zero would select the rest of the file.
        if let Ok(size_bytes) = size_bytes.try_into() {
            // The read that follows reports any error.
            _ = rustix::fs::fadvise(
                &self.0,
                offset,
                Some(size_bytes),
                rustix::fs::Advice::WillNeed,
            );
        }
    }
}

fn create_durable_directory(absolute_path: &Path) -> io::Result<()> {
    let parent = get_parent(absolute_path);
    if parent != absolute_path && !parent.is_dir() {
        create_durable_directory(parent)?;
    }
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(absolute_path)?;
    fs::File::open(parent)?.sync_all()
}

fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}
