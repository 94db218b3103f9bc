//! A deterministic in-memory [`Disk`] with fault injection.

mod inode;
mod namespace;
mod path_map;

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::namespace::{Entry, Namespace, SharedInode, Transaction};
use crate::descriptor_budget::{DescriptorBudget, DescriptorPermit};
use crate::disk::{Disk, File, FileStatus, get_parent};

/// The free space that a disk without a capacity reports.
const DEFAULT_AVAILABLE_BYTES: u64 = 1 << 40;

/// A simulated disk whose faults depend only on its seed. Clones refer to the same disk.
#[derive(Clone)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

struct DiskState {
    namespace: Namespace,
    rng: Xoshiro256PlusPlus,
    capacity_bytes: Option<u64>,
    is_sync_failing: bool,
    remaining_operation_count: Option<u64>,
    power_loss_count: u64,
    /// How often the files were copied one by one.
    copy_count: u64,
    mount_count: u64,
    /// Each open file holds a clone.
    handle_token: Arc<()>,
    open_file_limit: usize,
    descriptor_budget: DescriptorBudget,
}

impl MemoryDisk {
    /// Creates an empty disk without faults.
    pub fn new(seed: u64) -> Self {
        Self::from_namespace(
            Namespace::default(),
            Xoshiro256PlusPlus::seed_from_u64(seed),
        )
    }

    /// Returns an independent disk with the same synced and unsynced content, and without faults.
    /// Like a snapshot of a mounted file system, it has the same [`FileStatus`] and mount ID.
    pub fn create_deep_copy(&self) -> Self {
        let state = self.state.lock();
        let copy = Self::from_namespace(state.namespace.create_deep_copy(), state.rng.clone());
        copy.state.lock().copy_count = state.copy_count;
        copy.state.lock().mount_count = state.mount_count;
        copy
    }

    /// Changes the [`FileStatus`] of every file, as replacing it by its copy does.
    pub fn renew_inodes(&self) {
        self.state.lock().copy_count += 1;
    }

    /// Changes the mount ID.
    pub fn remount(&self) {
        self.state.lock().mount_count += 1;
    }

    /// Drops, keeps or tears each unsynced write and directory entry, and removes the operation
    /// limit. The mount ID changes, and every handle that was opened before fails from now on.
    pub fn lose_power(&self) {
        let state = &mut *self.state.lock();
        state.namespace.lose_power(&mut state.rng);
        state.remaining_operation_count = None;
        state.power_loss_count += 1;
        state.mount_count += 1;
    }

    /// Inverts bit `bit_index % 8` of byte `bit_index / 8` of a file.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) -> io::Result<()> {
        let state = self.state.lock();
        let mut inode = state.namespace.get_file(path)?.lock();
        inode
            .flip_bit(bit_index as usize)
            .ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    /// Makes every read of a file fail with `EIO`, until another file replaces it.
    pub fn fail_reads(&self, path: &Path) -> io::Result<()> {
        self.set_unreadable(path, true)
    }

    /// Reverses [`Self::fail_reads`].
    pub fn restore_reads(&self, path: &Path) -> io::Result<()> {
        self.set_unreadable(path, false)
    }

    fn set_unreadable(&self, path: &Path, is_unreadable: bool) -> io::Result<()> {
        let state = self.state.lock();
        state.namespace.get_file(path)?.lock().is_unreadable = is_unreadable;
        Ok(())
    }

    /// Sets whether every removal of a file fails.
    pub fn set_removal_failure(&self, path: &Path, is_failing: bool) -> io::Result<()> {
        let state = self.state.lock();
        state.namespace.get_file(path)?.lock().is_unremovable = is_failing;
        Ok(())
    }

    /// Inverts a random bit of a random non-empty file at or below `path`, and returns that file.
    pub fn flip_random_bit(&self, path: &Path) -> Option<PathBuf> {
        let state = &mut *self.state.lock();
        let mut files: Vec<_> = state.namespace.list_files(path).collect();
        files.retain(|(_, inode)| !inode.lock().content().is_empty());
        let (file_path, inode) = *files.get(state.rng.random_range(0..files.len().max(1)))?;
        let mut inode = inode.lock();
        let bit_index = state.rng.random_range(0..inode.content().len() * 8);
        inode.flip_bit(bit_index).map(|()| file_path.clone())
    }

    /// Sets whether every fsync of a file or directory fails. A later fsync of the file makes only
    /// the sectors durable that were written again.
    pub fn set_sync_failure(&self, is_failing: bool) {
        self.state.lock().is_sync_failing = is_failing;
    }

    /// Limits the total size of all files. Growth beyond it fails with `StorageFull`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Lets `operation_count` more modifying operations succeed and fails all later ones, which
    /// places a crash in the middle of a synchronous call.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.state.lock().remaining_operation_count = operation_count;
    }

    /// Returns the total size of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Limits the open file handles, and the [`DescriptorPermit`]s to a quarter of that. Beyond it,
    /// opening a file fails with `EMFILE`.
    pub fn set_open_file_limit(&self, file_count: Option<usize>) {
        self.state.lock().open_file_limit = file_count.unwrap_or(usize::MAX);
    }

    /// Returns the number of open file handles.
    pub fn count_open_files(&self) -> usize {
        Arc::strong_count(&self.state.lock().handle_token) - 1
    }

    fn from_namespace(namespace: Namespace, rng: Xoshiro256PlusPlus) -> Self {
        let state = DiskState {
            namespace,
            rng,
            capacity_bytes: None,
            is_sync_failing: false,
            remaining_operation_count: None,
            power_loss_count: 0,
            copy_count: 0,
            mount_count: 0,
            handle_token: Arc::default(),
            open_file_limit: usize::MAX,
            descriptor_budget: DescriptorBudget::default(),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
        }
    }

    fn check_open_file_limit(&self) -> io::Result<()> {
        let open_count = self.count_open_files();
        match open_count < self.state.lock().open_file_limit {
            true => Ok(()),
            false => Err(rustix::io::Errno::MFILE.into()),
        }
    }

    fn begin_modification(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.state.lock();
        if let Some(count) = &mut state.remaining_operation_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("injected I/O failure"))?;
        }
        Ok(state)
    }

    fn begin_sync(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.begin_modification()?;
        if state.is_sync_failing {
            return Err(io::Error::other("injected fsync failure"));
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_open_file_limit()?;
        {
            let namespace = &mut self.begin_modification()?.namespace;
            namespace.check_directory(get_parent(path))?;
            namespace.check_not_directory(path)?;
            namespace.apply_unsynced([(path.into(), Some(Entry::File(Arc::default())))].into());
        }
        self.open_file(path)
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_open_file_limit()?;
        let state = self.state.lock();
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode: Arc::clone(state.namespace.get_file(path)?),
            power_loss_count: state.power_loss_count,
            _handle_token: state.handle_token.clone(),
        }))
    }

    fn acquire_descriptor_permit(&self) -> Option<DescriptorPermit> {
        let state = self.state.lock();
        (state.descriptor_budget).acquire_permit(state.open_file_limit / 4)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let namespace = &mut self.begin_sync()?.namespace;
        let mut directory = PathBuf::new();
        for component in path.components() {
            directory.push(component);
            if namespace.get_entry(&directory).is_none() {
                namespace.apply_unsynced([(directory.clone(), Some(Entry::Directory))].into());
            }
            namespace.check_directory(&directory)?;
            namespace.sync_directory(get_parent(&directory));
        }
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        Ok(self.state.lock().namespace.list_names(path))
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(self
            .state
            .lock()
            .namespace
            .list_files(path)
            .map(|(path, _)| path.clone())
            .collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let namespace = &mut self.begin_modification()?.namespace;
        namespace.get_entry(from).ok_or(io::ErrorKind::NotFound)?;
        namespace.check_directory(get_parent(to))?;
        if namespace.list_tree(to).count() > 1 {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let mut transaction = Transaction::new();
        for (path, entry) in namespace.list_tree(from) {
            let suffix = path.components().skip(from.components().count());
            transaction.insert(path.clone(), None);
            transaction.insert(to.components().chain(suffix).collect(), Some(entry.clone()));
        }
        namespace.apply_unsynced(transaction);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let namespace = &mut self.begin_modification()?.namespace;
        namespace.check_not_directory(path)?;
        if (namespace.get_file(path)).is_ok_and(|inode| inode.lock().is_unremovable) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        if namespace.get_entry(path).is_some() {
            namespace.apply_unsynced([(path.into(), None)].into());
        }
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        // One operation per file, so that a crash can leave the directory partly removed.
        self.list_files(path)?
            .iter()
            .try_for_each(|file_path| self.remove_file(file_path))?;
        self.begin_sync()?.namespace.remove_tree(path);
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let namespace = &mut self.begin_sync()?.namespace;
        namespace.check_directory(path)?;
        namespace.sync_directory(path);
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.state.lock().get_available_bytes())
    }

    fn get_file_status(&self, path: &Path) -> io::Result<FileStatus> {
        let state = self.state.lock();
        state.namespace.get_file(path).map(|_| FileStatus {
            inode: state.copy_count,
            change_time_ns: 0,
            is_backdated: false,
        })
    }

    fn get_mount_id(&self) -> String {
        self.state.lock().mount_count.to_string()
    }
}

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MemoryDisk").finish_non_exhaustive()
    }
}

impl DiskState {
    fn get_used_bytes(&self) -> u64 {
        let files = self.namespace.list_files(Path::new(""));
        files
            .map(|(_, inode)| inode.lock().content().len() as u64)
            .sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes
            .map_or(DEFAULT_AVAILABLE_BYTES, |capacity_bytes| {
                capacity_bytes.saturating_sub(self.get_used_bytes())
            })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
    power_loss_count: u64,
    _handle_token: Arc<()>,
}

impl MemoryFile {
    fn check_handle(&self) -> io::Result<()> {
        if self.disk.state.lock().power_loss_count != self.power_loss_count {
            return Err(io::Error::other("the file was opened before a power loss"));
        }
        Ok(())
    }

    /// Checks that the file may be modified and may grow to `size_bytes`.
    fn begin_write(&self, size_bytes: u64) -> io::Result<()> {
        let growth_bytes = size_bytes.saturating_sub(self.get_size()?);
        if growth_bytes > self.disk.begin_modification()?.get_available_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_handle()?;
        let inode = self.inode.lock();
        if inode.is_unreadable {
            return Err(io::Error::from_raw_os_error(5));
        }
        let mut source = inode.content().get(offset as usize..).unwrap_or_default();
        io::Read::read_exact(&mut source, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.begin_write(offset + data.len() as u64)?;
        self.inode.lock().write_at(offset as usize, data);
        Ok(())
    }

    fn get_size(&self) -> io::Result<u64> {
        self.check_handle()?;
        Ok(self.inode.lock().content().len() as u64)
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.begin_write(size_bytes)?;
        self.inode.lock().set_size(size_bytes as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.check_handle()?;
        let result = self.disk.begin_sync();
        let _state = result.inspect_err(|_| self.inode.lock().fail_sync())?;
        self.inode.lock().sync();
        Ok(())
    }
}

impl fmt::Debug for MemoryFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MemoryFile").finish_non_exhaustive()
    }
}
