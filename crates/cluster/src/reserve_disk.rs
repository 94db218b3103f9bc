//! Hands the released part of the reserve file to this node's writes, and to no other program.
//!
//! A file system gives freed blocks to whoever writes first. So on a full volume, a release only counts
//! those blocks as free space, and leaves them in the file. A write that fails for lack of space truncates
//! the file by its own size, and is repeated at once. What a job frees goes back into the file when it ends.

use std::io::{Error, ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, DescriptorPermit, Disk, File, FileStatus};

use crate::layout::RESERVE_FILE;
use crate::tuning::MIB;

const BLOCK_BYTES: u64 = DIRECT_IO_ALIGNMENT_BYTES as u64;
/// Another thread or program can take the blocks between a truncation and the write.
const MAX_ATTEMPT_COUNT: usize = 4;
/// One job delays its result by at most this write.
const MAX_REFILL_BYTES: u64 = 4 * MIB;

/// The blocks of the reserve file. All jobs of a node share them.
#[derive(Debug, Default)]
pub(crate) struct ReserveBlocks {
    /// Serializes the changes of the file's size, and of the fields below.
    resize_lock: Mutex<()>,
    /// The part of the file that is not released.
    held_bytes: AtomicU64,
    /// The rest of the file.
    released_bytes: AtomicU64,
    /// What writes have taken from the file, and it has yet to get back.
    drawn_bytes: AtomicU64,
    /// The size that the file keeps even while the volume has space.
    base_bytes: u64,
    /// With this much free space, the volume gets the other released blocks.
    min_free_bytes: u64,
}

impl ReserveBlocks {
    pub fn new(base_bytes: u64, disk_reserve_bytes: u64) -> Self {
        Self {
            base_bytes,
            min_free_bytes: disk_reserve_bytes / 2,
            ..Self::default()
        }
    }
}

/// A disk whose free space includes the released blocks.
#[derive(Clone, Debug)]
pub(crate) struct ReserveDisk {
    pub inner: Arc<dyn Disk>,
    pub blocks: Arc<ReserveBlocks>,
}

impl ReserveDisk {
    /// Allocates the file up to `size_bytes`, and releases what it has beyond that. Returns the held size,
    /// which is lower after a release if an operator has removed the file.
    pub fn set_held_size(&self, size_bytes: u64) -> Result<u64> {
        let blocks = &self.blocks;
        let _guard = (blocks.resize_lock.lock()).unwrap_or_else(PoisonError::into_inner);
        let path = Path::new(RESERVE_FILE);
        let file = (self.inner.open_file(path)).or_else(|_| self.inner.create_file(path))?;
        let file_bytes = file.get_size()?;
        let size_bytes = match size_bytes < blocks.held_bytes.load(Relaxed) {
            true => size_bytes.min(file_bytes),
            false => size_bytes,
        };
        if size_bytes > file_bytes {
            extend_file(&*file, size_bytes)?;
            file.sync()?;
            blocks.drawn_bytes.store(0, Relaxed);
        }
        blocks.held_bytes.store(size_bytes, Relaxed);
        (blocks.released_bytes).store(file_bytes.saturating_sub(size_bytes), Relaxed);
        Ok(size_bytes)
    }

    /// Takes back what the writes have drawn if the volume is full, and otherwise frees the released
    /// blocks. Must follow each job. A failure only leaves that to the next one.
    pub fn settle_blocks(&self) -> Result<()> {
        let blocks = &self.blocks;
        let get_kept_bytes = || (blocks.base_bytes).saturating_sub(blocks.held_bytes.load(Relaxed));
        if blocks.drawn_bytes.load(Relaxed) == 0
            && blocks.released_bytes.load(Relaxed) <= get_kept_bytes()
        {
            return Ok(());
        }
        let Ok(_guard) = blocks.resize_lock.try_lock() else {
            return Ok(());
        };
        let (free_bytes, released_bytes) = (
            self.inner.get_available_bytes()?,
            blocks.released_bytes.load(Relaxed),
        );
        let mut target_bytes = released_bytes + blocks.drawn_bytes.load(Relaxed);
        if free_bytes >= blocks.min_free_bytes {
            target_bytes = target_bytes.min(get_kept_bytes());
        }
        let next_bytes = target_bytes.min(released_bytes + free_bytes.min(MAX_REFILL_BYTES));
        if next_bytes != released_bytes {
            let file = self.inner.open_file(Path::new(RESERVE_FILE))?;
            let size_bytes = blocks.held_bytes.load(Relaxed) + next_bytes;
            match next_bytes > released_bytes {
                true => extend_file(&*file, size_bytes)?,
                false => file.set_size(size_bytes)?,
            }
        }
        blocks.released_bytes.store(next_bytes, Relaxed);
        (blocks.drawn_bytes).store(target_bytes - next_bytes, Relaxed);
        Ok(())
    }

    /// Runs `operation`, which is idempotent and allocates about `size_bytes`.
    fn run_with_blocks<T>(&self, size_bytes: u64, operation: impl Fn() -> Result<T>) -> Result<T> {
        let (mut result, blocks) = (operation(), &self.blocks);
        let lacks_space = |result: &Result<T>| result.as_ref().is_err_and(is_space_exhaustion);
        if !lacks_space(&result) || blocks.released_bytes.load(Relaxed) == 0 {
            return result;
        }
        let _guard = (blocks.resize_lock.lock()).unwrap_or_else(PoisonError::into_inner);
        let Ok(file) = self.inner.open_file(Path::new(RESERVE_FILE)) else {
            return result;
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            let released_bytes = blocks.released_bytes.load(Relaxed);
            let drawn_bytes = released_bytes.min(size_bytes.max(1).next_multiple_of(BLOCK_BYTES));
            let remaining_bytes = released_bytes - drawn_bytes;
            if !lacks_space(&result)
                || drawn_bytes == 0
                || (file.set_size(blocks.held_bytes.load(Relaxed) + remaining_bytes)).is_err()
            {
                break;
            }
            result = operation();
            blocks.released_bytes.store(remaining_bytes, Relaxed);
            blocks.drawn_bytes.fetch_add(drawn_bytes, Relaxed);
        }
        result
    }

    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        let disk = self.clone();
        Arc::new(DrawingFile { inner, disk })
    }
}

pub(crate) fn is_space_exhaustion(error: &Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}

/// Extending a file allocates no blocks, so this writes the zeros.
fn extend_file(file: &dyn File, size_bytes: u64) -> Result<()> {
    let previous_bytes = file.get_size()?;
    for offset in (previous_bytes..size_bytes).step_by(MIB as usize) {
        let zeros = vec![0; (size_bytes - offset).min(MIB) as usize];
        // The caller would never release the blocks of a partial growth.
        (file.write_at(offset, &zeros)).inspect_err(|_| _ = file.set_size(previous_bytes))?;
    }
    Ok(())
}

impl Disk for ReserveDisk {
    fn create_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.run_with_blocks(0, || self.inner.create_file(path))?))
    }

    fn create_erasable_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.run_with_blocks(0, || self.inner.create_erasable_file(path))?))
    }

    fn open_file(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_file(path)?))
    }

    fn create_directory(&self, path: &Path) -> Result<()> {
        self.run_with_blocks(0, || self.inner.create_directory(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.run_with_blocks(0, || self.inner.rename(from, to))
    }

    fn get_available_bytes(&self) -> Result<u64> {
        let released_bytes = self.blocks.released_bytes.load(Relaxed);
        Ok(self
            .inner
            .get_available_bytes()?
            .saturating_add(released_bytes))
    }

    fn acquire_descriptor_permit(&self) -> Option<DescriptorPermit> {
        self.inner.acquire_descriptor_permit()
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn list_files(&self, path: &Path) -> Result<Vec<PathBuf>> {
        self.inner.list_files(path)
    }

    fn remove_file(&self, path: &Path) -> Result<()> {
        self.inner.remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> Result<()> {
        self.inner.remove_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> Result<()> {
        self.inner.sync_directory(path)
    }

    fn get_free_inode_count(&self) -> Result<Option<u64>> {
        self.inner.get_free_inode_count()
    }

    fn get_file_status(&self, path: &Path) -> Result<FileStatus> {
        self.inner.get_file_status(path)
    }

    fn get_mount_id(&self) -> String {
        self.inner.get_mount_id()
    }

    fn get_legacy_mount_id(&self) -> Option<String> {
        self.inner.get_legacy_mount_id()
    }
}

#[derive(Debug)]
struct DrawingFile {
    inner: Arc<dyn File>,
    disk: ReserveDisk,
}

impl File for DrawingFile {
    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        (self.disk).run_with_blocks(data.len() as u64, || self.inner.write_at(offset, data))
    }

    fn set_size(&self, size_bytes: u64) -> Result<()> {
        (self.disk).run_with_blocks(0, || self.inner.set_size(size_bytes))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn get_size(&self) -> Result<u64> {
        self.inner.get_size()
    }

    fn sync(&self) -> Result<()> {
        self.inner.sync()
    }

    fn check_overwrite_in_place(&self) -> Result<()> {
        self.inner.check_overwrite_in_place()
    }

    fn enable_direct_io(&self) {
        self.inner.enable_direct_io();
    }

    fn prefetch_range(&self, offset: u64, size_bytes: u64) {
        self.inner.prefetch_range(offset, size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use asterism_storage::MemoryDisk;

    use super::*;

    #[test]
    fn released_blocks_go_to_own_writes_and_return_to_the_file() {
        let volume = MemoryDisk::new(0);
        let disk = ReserveDisk {
            inner: Arc::new(volume.clone()),
            blocks: Arc::new(ReserveBlocks::new(MIB, 32 * MIB)),
        };
        let take_free_space = || {
            disk.settle_blocks().unwrap();
            volume.set_capacity(Some(volume.get_used_bytes()));
        };
        let write_file = |size_bytes| {
            let file = disk.create_file(Path::new("file"))?;
            file.write_at(0, &vec![1; size_bytes as usize])
        };
        disk.set_held_size(3 * MIB).unwrap();
        take_free_space();
        assert_eq!(write_file(1).unwrap_err().kind(), ErrorKind::StorageFull);

        disk.set_held_size(MIB / 2).unwrap();
        for _ in 0..10 {
            take_free_space();
            assert_eq!(disk.get_available_bytes().unwrap(), 5 * MIB / 2);
            write_file(2 * MIB).unwrap();
            disk.remove_file(Path::new("file")).unwrap();
        }
        assert!(
            write_file(3 * MIB).is_err(),
            "a write has taken held blocks"
        );

        volume.set_capacity(None);
        disk.settle_blocks().unwrap();
        assert_eq!(volume.get_used_bytes(), MIB);

        volume.remove_file(Path::new(RESERVE_FILE)).unwrap();
        assert_eq!(disk.set_held_size(MIB / 4).unwrap(), 0);
        assert_eq!(
            disk.get_available_bytes().unwrap(),
            volume.get_available_bytes().unwrap()
        );
    }
}
