//! What the file system shows about a data directory since the node last used it.
//!
//! A copy gives the anchor file a new inode number or change time. A program that skips unchanged
//! files, such as `rsync -a`, leaves the anchor alone but backdates the files that it replaces. A
//! snapshot of a block device preserves all of that, but restoring one needs a new mount.

use std::path::{Path, PathBuf};

use asterism_storage::Disk;
use serde::{Deserialize, Serialize};

use crate::layout::ANCHOR_FILE;
use crate::message::RollbackRisk;

/// The identity of the files and of their mount.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    anchor_inode: u64,
    anchor_change_time_ns: i128,
    mount_id: String,
}

/// Replaces `recorded` by the present origin, and returns what the difference indicates.
/// `changing_files` are files that the node rewrites in every run.
pub(crate) fn update_origin(
    disk: &dyn Disk,
    recorded: &mut Option<Origin>,
    changing_files: &[PathBuf],
) -> RollbackRisk {
    // Without a record, nothing shows that the files are the node's latest.
    let Some(previous) = std::mem::replace(recorded, read_origin(disk).ok()) else {
        return RollbackRisk::Copied;
    };
    let is_backdated =
        |path: &PathBuf| (disk.get_file_status(path)).is_ok_and(|status| status.is_backdated);
    let get_anchor = |origin: &Origin| (origin.anchor_inode, origin.anchor_change_time_ns);
    if recorded.as_ref().map(get_anchor) != Some(get_anchor(&previous))
        || changing_files.iter().any(is_backdated)
    {
        RollbackRisk::Copied
    } else if recorded.as_ref() != Some(&previous)
        && disk.get_legacy_mount_id() != Some(previous.mount_id)
    {
        RollbackRisk::Restarted
    } else {
        RollbackRisk::None
    }
}

fn read_origin(disk: &dyn Disk) -> std::io::Result<Origin> {
    let path = Path::new(ANCHOR_FILE);
    let status = match disk.get_file_status(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
            // The save of the node state, which records the origin, syncs their common directory.
            // An anchor that a failed fsync loses only looks like a copy.
            _ = disk.create_file(path)?.sync();
            disk.get_file_status(path)?
        }
        result => result?,
    };
    Ok(Origin {
        anchor_inode: status.inode,
        anchor_change_time_ns: status.change_time_ns,
        mount_id: disk.get_mount_id(),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, SystemTime};

    use asterism_storage::{MemoryDisk, OsDisk};

    use super::*;

    /// Returns the risk after `change`, which gets the paths of `data` and of a free name.
    fn inspect_after(change: impl FnOnce(&Path, &Path)) -> RollbackRisk {
        let parent = tempfile::tempdir().unwrap();
        let (data, other) = (parent.path().join("data"), parent.path().join("other"));
        let disk = OsDisk::new(&data).unwrap();
        fs::write(data.join("state"), "1").unwrap();
        let (mut origin, files) = (None, [PathBuf::from("state")]);
        update_origin(&disk, &mut origin, &files);
        // File times have the resolution of a kernel tick.
        std::thread::sleep(Duration::from_millis(20));
        change(&data, &other);
        update_origin(&disk, &mut origin, &files)
    }

    #[test]
    fn own_writes_and_a_rename_are_no_risk() {
        let risk = inspect_after(|data, other| {
            fs::write(data.join("state"), "2").unwrap();
            fs::rename(data, other).unwrap();
            fs::rename(other, data).unwrap();
        });
        assert_eq!(risk, RollbackRisk::None);
    }

    #[test]
    fn copy_is_detected_as_a_new_file_and_over_the_old_one() {
        let replace_anchor = |data: &Path, other: &Path| {
            fs::copy(data.join(ANCHOR_FILE), other).unwrap();
            fs::rename(other, data.join(ANCHOR_FILE)).unwrap();
        };
        let overwrite_anchor = |data: &Path, other: &Path| {
            fs::copy(data.join(ANCHOR_FILE), other).unwrap();
            fs::copy(other, data.join(ANCHOR_FILE)).unwrap();
        };
        assert_eq!(inspect_after(replace_anchor), RollbackRisk::Copied);
        assert_eq!(inspect_after(overwrite_anchor), RollbackRisk::Copied);
    }

    #[test]
    fn copy_of_only_the_changed_files_is_detected_by_their_birth_time() {
        let mut has_birth_time = false;
        let risk = inspect_after(|data, other| {
            let file = fs::File::create(other).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(60))
                .unwrap();
            has_birth_time = file.metadata().unwrap().created().is_ok();
            fs::rename(other, data.join("state")).unwrap();
        });
        assert_eq!(risk == RollbackRisk::Copied, has_birth_time);
    }

    #[test]
    fn directory_without_a_recorded_origin_counts_as_a_copy_once() {
        let (disk, mut origin) = (MemoryDisk::new(0), None);
        disk.set_sync_failure(true);
        assert_eq!(update_origin(&disk, &mut origin, &[]), RollbackRisk::Copied);
        assert_eq!(update_origin(&disk, &mut origin, &[]), RollbackRisk::None);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn mount_that_release_0_3_has_recorded_is_no_new_mount() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::new(directory.path()).unwrap();
        let mut origin = Some(Origin {
            mount_id: disk.get_legacy_mount_id().unwrap(),
            ..read_origin(&disk).unwrap()
        });
        assert_eq!(update_origin(&disk, &mut origin, &[]), RollbackRisk::None);
    }

    #[test]
    fn new_mount_is_reported_once() {
        let (disk, mut origin) = (MemoryDisk::new(0), None);
        update_origin(&disk, &mut origin, &[]);
        disk.remount();
        assert_eq!(
            update_origin(&disk, &mut origin, &[]),
            RollbackRisk::Restarted
        );
        assert_eq!(update_origin(&disk, &mut origin, &[]), RollbackRisk::None);
    }
}
