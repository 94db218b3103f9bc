//! Empty files whose inodes the node releases after another program has taken all others.
//!
//! Each stands for an equal part of the reserve file, and so does each of a volume's last free
//! inodes. The rules for a disk that is short of space therefore apply to inodes too.

use std::io::{ErrorKind, Result};
use std::path::Path;

use asterism_storage::Disk;

use crate::context::Context;
use crate::job::Task;
use crate::layout::{SPARE_INODES_DIRECTORY, get_spare_inode_path};

/// The files for the base size of the reserve file. A close and a new epoch need about 10 per replica.
const BASE_FILE_COUNT: u64 = 256;
/// With relays, the reserve file has the base size twice.
const MAX_FILE_COUNT: u64 = 2 * BASE_FILE_COUNT;
/// Fewer free inodes limit the free space. The released files alone stay below it.
const MIN_FREE_COUNT: u64 = MAX_FILE_COUNT + BASE_FILE_COUNT;
/// The inodes that one save of the node state or the metadata may need.
const SAVE_FILE_COUNT: u64 = 4;

pub(crate) struct SpareInodes {
    bytes_per_inode: u64,
    /// `None` until the first job, and after one that has failed.
    file_count: Option<u64>,
    /// The last measurement. `None` if the volume has no limit.
    free_count: Option<u64>,
    is_resizing: bool,
}

impl SpareInodes {
    pub fn new(base_bytes: u64) -> Self {
        Self {
            bytes_per_inode: base_bytes / BASE_FILE_COUNT,
            file_count: None,
            free_count: None,
            is_resizing: false,
        }
    }

    pub fn record_free_count(&mut self, free_count: Option<u64>) {
        self.free_count = free_count;
    }

    /// Returns whether the volume has no free inode, and so reports no free space.
    pub fn is_volume_exhausted(&self) -> bool {
        self.free_count == Some(0)
    }

    /// Returns the free space that the free inodes stand for.
    pub fn get_limit_bytes(&self) -> u64 {
        match self.free_count {
            Some(count @ ..MIN_FREE_COUNT) if self.bytes_per_inode > 0 => {
                count * self.bytes_per_inode
            }
            _ => u64::MAX,
        }
    }

    /// Keeps the files that stand for `held_bytes` of the reserve file.
    pub fn update_count(&mut self, context: &mut Context, held_bytes: u64) {
        let Some(free_count) = self.free_count else {
            return;
        };
        let max_count = held_bytes.checked_div(self.bytes_per_inode).unwrap_or(0);
        let max_count = max_count.min(MAX_FILE_COUNT);
        let may_create = free_count >= MIN_FREE_COUNT + MAX_FILE_COUNT;
        if (self.file_count)
            .is_none_or(|count| count > max_count || count < max_count && may_create)
        {
            self.start_resize(context, max_count, may_create);
        }
    }

    /// Frees inodes for a write that has failed. Returns false if it lacked none, or none is left.
    pub fn release_part(&mut self, context: &mut Context) -> bool {
        let (Some(..SAVE_FILE_COUNT), Some(count @ 1..)) = (self.free_count, self.file_count)
        else {
            return false;
        };
        self.start_resize(context, count.saturating_sub(SAVE_FILE_COUNT), false);
        true
    }

    fn start_resize(&mut self, context: &mut Context, max_count: u64, may_create: bool) {
        if !std::mem::replace(&mut self.is_resizing, true) {
            context.start_job(Task::ResizeSpareInodes {
                max_count,
                may_create,
            });
        }
    }

    pub fn finish_resize(&mut self, result: Result<u64>) {
        self.is_resizing = false;
        self.file_count = result
            .inspect_err(|error| tracing::debug!(%error, "cannot resize the spare inodes"))
            .ok();
    }
}

/// Keeps the files with an index below `max_count`, and returns their number. They need no fsync,
/// because each start counts them again.
pub(crate) fn resize_files(disk: &dyn Disk, max_count: u64, may_create: bool) -> Result<u64> {
    if may_create && max_count > 0 {
        disk.create_directory(Path::new(SPARE_INODES_DIRECTORY))?;
    }
    (max_count..MAX_FILE_COUNT)
        .try_for_each(|index| disk.remove_file(&get_spare_inode_path(index)))?;
    let mut file_count = 0;
    for path in (0..max_count).map(get_spare_inode_path) {
        match disk.open_file(&path) {
            Ok(_) => {}
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            Err(_) if may_create => _ = disk.create_file(&path)?,
            Err(_) => continue,
        }
        file_count += 1;
    }
    Ok(file_count)
}
