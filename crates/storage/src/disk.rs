//! The file system interface.

use std::fmt::Debug;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::descriptor_budget::DescriptorPermit;

/// The alignment that [`File::enable_direct_io`] requires.
pub const DIRECT_IO_ALIGNMENT_BYTES: usize = 4096;

/// A directory tree. Every path is relative to its root; the empty path is the root.
///
/// The creation, renaming or removal of a file is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync + Debug {
    /// Creates an empty file for reading and writing, after unlinking any file at `path`.
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Like [`Disk::create_file`], for a secret that [`erase_file`](crate::erase_file) or another
    /// overwrite will destroy.
    fn create_erasable_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.create_file(path)
    }
    /// Opens a file for reading and writing. The handle stays usable after the file is removed.
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Returns a permit to keep a file of a [`FileSet`](crate::FileSet) open between reads, unless
    /// too many exist.
    fn acquire_descriptor_permit(&self) -> Option<DescriptorPermit> {
        Some(DescriptorPermit::default())
    }
    /// Durably creates a directory and its missing parents.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the sorted names in a directory, or none if it does not exist.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Returns the sorted root-relative paths of all files below a directory, if it exists.
    fn list_files(&self, path: &Path) -> io::Result<Vec<PathBuf>>;
    /// Atomically renames a file or directory, replacing any file at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a file if it exists.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Durably removes a directory and its contents if it exists.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Makes the entries of a directory durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the free space that this process may use, which is 0 without a free inode.
    fn get_available_bytes(&self) -> io::Result<u64>;
    /// Returns the number of files that this process can still create, or `None` without a limit.
    fn get_free_inode_count(&self) -> io::Result<Option<u64>> {
        Ok(None)
    }
    /// Returns the attributes that tell a file from its copy.
    fn get_file_status(&self, path: &Path) -> io::Result<FileStatus>;
    /// Returns a value that changes when the machine boots or the volume is mounted again, as far
    /// as the operating system shows that. A bind mount or a new mount namespace does not change it.
    fn get_mount_id(&self) -> String;
    /// Returns the value that release 0.3 would record for this mount, if it has another form.
    fn get_legacy_mount_id(&self) -> Option<String> {
        None
    }
}

/// The attributes of a file that no copying program can preserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileStatus {
    /// The inode number.
    pub inode: u64,
    /// The time of the last change to the content or the attributes (`ctime`).
    pub change_time_ns: i128,
    /// True if the file was created after its last modification, as by `cp -a`, `rsync -a` or `tar`.
    pub is_backdated: bool,
}

/// An open file. Its content and size are durable only after [`File::sync`].
pub trait File: Send + Sync + Debug {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data` at `offset`, extending the file if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Returns the size in bytes.
    fn get_size(&self) -> io::Result<u64>;
    /// Truncates the file or extends it with zeros.
    fn set_size(&self, size_bytes: u64) -> io::Result<()>;
    /// Makes the content and size durable. After a failure, unsynced writes may be lost even if a
    /// later call succeeds.
    fn sync(&self) -> io::Result<()>;

    /// Fails with [`io::ErrorKind::Unsupported`] and the reason if a write may leave the old bytes
    /// on the device.
    fn check_overwrite_in_place(&self) -> io::Result<()> {
        Ok(())
    }
    /// Makes this handle bypass the page cache, where the file system supports that. Afterwards the
    /// address, size and offset of each access must be multiples of [`DIRECT_IO_ALIGNMENT_BYTES`].
    fn enable_direct_io(&self) {}
    /// Hints that a range will be read soon, so that several device reads can overlap.
    fn prefetch_range(&self, _offset: u64, _size_bytes: u64) {}
}

/// Returns the directory that contains `path`. The root is its own parent.
pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
