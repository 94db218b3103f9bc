//! What each Linux file system needs so that a write replaces the old bytes on the device.

use std::fs::{self, File};
use std::io;

use rustix::fs::{
    FallocateFlags, IFlags, fallocate, fstat, fstatfs, ioctl_getflags, ioctl_setflags, major, minor,
};
use rustix::io::Errno;

// The values of `f_type` in statfs(2).
pub(crate) const BTRFS: u32 = 0x9123_683e;
pub(crate) const EXT4: u32 = 0xef53;
pub(crate) const TMPFS: u32 = 0x0102_1994;
pub(crate) const XFS: u32 = 0x5846_5342;

/// Prepares the empty `file`, as far as its file system permits.
pub(crate) fn enable_overwrite_in_place(file: &File) -> io::Result<()> {
    if fstatfs(file)?.f_type as u32 == BTRFS {
        match ioctl_setflags(file, ioctl_getflags(file)? | IFlags::NOCOW) {
            // A zoned device or the attribute `c`, which `check_overwrite_in_place` reports.
            Err(Errno::PERM | Errno::INVAL) => {}
            result => result?,
        }
    }
    // Without a data block, btrfs and ext4 may store a small file in metadata, which they copy.
    match fallocate(file, FallocateFlags::KEEP_SIZE, 0, 4096) {
        Err(Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

pub(crate) fn check_overwrite_in_place(file: &File) -> io::Result<()> {
    let reason = match fstatfs(file)?.f_type as u32 {
        BTRFS if !ioctl_getflags(file)?.contains(IFlags::NOCOW) => {
            "btrfs does not disable copy-on-write for the file".into()
        }
        EXT4 if is_data_journaled(file)? => {
            "ext4 copies file contents to its journal (data=journal, or the attribute j)".into()
        }
        BTRFS | EXT4 | TMPFS | XFS => return Ok(()),
        other => format!("the file system type is {other:#x}, expected ext4, XFS, btrfs or tmpfs"),
    };
    Err(io::Error::new(io::ErrorKind::Unsupported, reason))
}

fn is_data_journaled(file: &File) -> io::Result<bool> {
    let device = fstat(file)?.st_dev;
    let options = read_ext4_options(&format!("{}:{}", major(device), minor(device)))?;
    Ok(options.contains("data=journal") || ioctl_getflags(file)?.contains(IFlags::JOURNALING))
}

/// Returns the kernel's name for the block device whose `device_number` is `MAJOR:MINOR`.
pub(crate) fn read_device_name(device_number: &str) -> io::Result<String> {
    let path = fs::read_link(format!("/sys/dev/block/{device_number}"))?;
    Ok(path.file_name().unwrap_or_default().display().to_string())
}

fn read_ext4_options(device_number: &str) -> io::Result<String> {
    let all_options = read_device_name(device_number)
        .and_then(|name| fs::read_to_string(format!("/proc/fs/ext4/{name}/options")));
    // A sandbox may hide those paths. The mount table omits only the superblock's default options.
    all_options.or_else(|_| {
        let mounts = fs::read("/proc/self/mountinfo")?;
        Ok(String::from_utf8_lossy(&mounts)
            .lines()
            .filter(|line| line.split(' ').nth(2) == Some(device_number))
            .collect())
    })
}
