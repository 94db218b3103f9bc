//! Identifies one period in which Linux has a volume mounted.
//!
//! The kernel's mount ID is not suitable: systemd and container runtimes create a mount namespace
//! at each start of a process, and all mounts in it have new IDs. These mounts share one superblock.
//! Its directory in `/sys/fs` exists from the first mount until the last unmount, and sysfs does not
//! reuse inode numbers.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, stat, statfs, statvfs, statx};

use crate::overwrite_in_place::{BTRFS, EXT4, TMPFS, XFS, read_device_name};

/// See [`crate::Disk::get_mount_id`].
pub(crate) fn read_mount_id(directory: &Path) -> String {
    read_superblock_id(directory).map_or_else(|_| read_legacy_mount_id(directory), prepend_boot_id)
}

/// See [`crate::Disk::get_legacy_mount_id`].
pub(crate) fn read_legacy_mount_id(directory: &Path) -> String {
    prepend_boot_id(read_kernel_mount_id(directory))
}

fn prepend_boot_id(id: String) -> String {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!("{}/{id}", boot_id.trim())
}

fn read_superblock_id(directory: &Path) -> io::Result<String> {
    let device = stat(directory)?.st_dev;
    let device_number = format!("{}:{}", major(device), minor(device));
    // On btrfs it also identifies the subvolume, which a snapshot may have replaced.
    let file_system_id = statvfs(directory)?.f_fsid;
    let path = match statfs(directory)?.f_type as u32 {
        EXT4 => Path::new("/sys/fs/ext4").join(read_device_name(&device_number)?),
        XFS => Path::new("/sys/fs/xfs").join(read_device_name(&device_number)?),
        BTRFS => find_btrfs_directory(file_system_id)?,
        // No file survives its last unmount.
        TMPFS => return Ok(device_number),
        _ => return Err(io::ErrorKind::Unsupported.into()),
    };
    Ok(format!("{file_system_id:x}/{}", stat(path)?.st_ino))
}

/// The directory is named by the volume's UUID. The XOR of its first and third 32-bit words is the
/// low half of `file_system_id`.
fn find_btrfs_directory(file_system_id: u64) -> io::Result<PathBuf> {
    for entry in fs::read_dir("/sys/fs/btrfs")? {
        let entry = entry?;
        let digits = entry.file_name().to_string_lossy().replace('-', "");
        if u128::from_str_radix(&digits, 16)
            .is_ok_and(|uuid| ((uuid >> 96) ^ (uuid >> 32)) as u32 == file_system_id as u32)
        {
            return Ok(entry.path());
        }
    }
    Err(io::ErrorKind::NotFound.into())
}

/// The fallback for another file system, or without `/sys`. It misses no new mount, but also
/// changes with the mount namespace.
fn read_kernel_mount_id(directory: &Path) -> String {
    // Linux before 6.8 ignores `STATX_MNT_ID_UNIQUE`, and returns an ID that it may reuse.
    const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
    let mask = StatxFlags::MNT_ID | MNT_ID_UNIQUE;
    let status = statx(CWD, directory, AtFlags::empty(), mask);
    status.map_or(0, |status| status.stx_mnt_id).to_string()
}
