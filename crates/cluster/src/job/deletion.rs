//! Frees disk space.

use std::path::{Path, PathBuf};

use asterism_storage::{Disk, Result};

use crate::inventory::{self, Inventory};
use crate::layout;
use crate::log::SYNC_MARKER_FILE;
use crate::metadata::ResultId;
use crate::stored::WithPath;
use crate::tuning::{MIB, TICK_INTERVAL_MS};

/// One step runs per tick. Freeing cached pages quickly can pause a virtual machine, so an epoch is
/// spread over this many steps under load (`journal/deletion-rate.md`).
const MAX_STEP_COUNT: u64 = 150_000 / TICK_INTERVAL_MS;
const MIN_STEP_BYTES: u64 = MIB;

pub(crate) struct DeletionStep {
    pub directory: PathBuf,
    /// A file in `directory` that is durably created first, and kept.
    pub marker: Option<PathBuf>,
    /// `None` in the first step, which derives it from the size of `directory`.
    pub step_bytes: Option<u64>,
    pub min_step_bytes: u64,
}

pub(crate) struct DeletionProgress {
    pub step_bytes: u64,
    pub is_complete: bool,
}

impl DeletionStep {
    pub(super) fn execute(&self, disk: &dyn Disk) -> Result<DeletionProgress> {
        let directory = &self.directory;
        let step_bytes = (self.step_bytes)
            .map_or_else(|| compute_step_bytes(disk, directory), Ok)
            .with_path(directory)?
            .max(self.min_step_bytes);
        let is_complete = delete_part(disk, directory, self.marker.as_deref(), step_bytes)
            .with_path(directory)?;
        Ok(DeletionProgress {
            step_bytes,
            is_complete,
        })
    }
}

fn compute_step_bytes(disk: &dyn Disk, directory: &Path) -> std::io::Result<u64> {
    let mut size_bytes = 0;
    for path in Inventory::read_directory(disk, directory)?.files {
        let file = disk.open_file(&path);
        size_bytes += file.and_then(|file| file.get_size()).unwrap_or(0);
    }
    Ok(MIN_STEP_BYTES.max(size_bytes / MAX_STEP_COUNT))
}

/// If a creation fails, as without a free inode, renames the sync marker among `paths` instead. It has
/// no sealed data, and its log opens without it.
fn create_marker(disk: &dyn Disk, marker: &Path, paths: &[PathBuf]) -> std::io::Result<()> {
    let Err(error) = disk.open_file(marker).or_else(|_| disk.create_file(marker)) else {
        return Ok(());
    };
    match paths.iter().find(|path| path.ends_with(SYNC_MARKER_FILE)) {
        Some(path) => disk.rename(path, marker).or(Err(error)),
        None => Err(error),
    }
}

/// Frees up to `step_bytes` below `directory`, and returns whether it is gone. `marker` is
/// durably created first, and kept. A file that cannot be removed fails only the last step.
fn delete_part(
    disk: &dyn Disk,
    directory: &Path,
    marker: Option<&Path>,
    step_bytes: u64,
) -> std::io::Result<bool> {
    let mut paths = Inventory::read_directory(disk, directory)?.files;
    paths.retain(|path| Some(path.as_path()) != marker);
    if let Some(marker) = marker.filter(|_| !paths.is_empty()) {
        create_marker(disk, marker, &paths)?;
        disk.sync_directory(directory)?;
    }
    let (mut remaining_bytes, mut result) = (step_bytes, Ok(()));
    for path in paths {
        // The removal of a file needs no permission to open it.
        let file = disk.open_file(&path).ok();
        let size_bytes = (file.as_ref()).map_or(0, |file| file.get_size().unwrap_or(0));
        let truncate_file =
            |size_bytes| (file.as_ref()).is_some_and(|file| file.set_size(size_bytes).is_ok());
        if size_bytes > remaining_bytes && truncate_file(size_bytes - remaining_bytes) {
            return Ok(false);
        }
        match disk.remove_file(&path) {
            Ok(()) => remaining_bytes = remaining_bytes.saturating_sub(size_bytes),
            Err(error) => {
                truncate_file(0);
                let message = format!("cannot remove {}: {error}", path.display());
                result = result.and(Err(std::io::Error::new(error.kind(), message)));
            }
        }
    }
    result?;
    if marker.is_none() {
        inventory::remove_directory(disk, directory)?;
    }
    Ok(marker.is_none())
}

pub(super) fn list_children(disk: &dyn Disk, parents: &[PathBuf]) -> std::io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for parent in parents {
        paths.extend(inventory::list_children(disk, parent)?);
    }
    Ok(paths)
}

/// Also removes the empty directory of an epoch that `is_closed`.
pub(super) fn remove_result(
    disk: &dyn Disk,
    result: ResultId,
    is_closed: bool,
) -> std::io::Result<()> {
    let directory = layout::get_results_directory(result.epoch);
    disk.remove_file(&layout::get_result_path(&result))?;
    if is_closed && disk.list_directory(&directory)?.is_empty() {
        disk.remove_directory(&directory)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use asterism_storage::MemoryDisk;

    use super::*;

    #[test]
    fn each_step_frees_at_most_its_size() {
        let (disk, directory) = (
            MemoryDisk::new(0),
            Path::new("epochs/1/0000000000000000/log"),
        );
        disk.create_directory(directory).unwrap();
        for name in ["0000000000000000", "0000000000180000"] {
            let file = disk.create_file(&directory.join(name)).unwrap();
            file.set_size(MIN_STEP_BYTES * 3 / 2).unwrap();
        }
        let step_bytes = compute_step_bytes(&disk, directory).unwrap();
        for expected in [false, false, true] {
            let is_complete = delete_part(&disk, directory, None, step_bytes).unwrap();
            assert_eq!(is_complete, expected);
        }
    }
}
