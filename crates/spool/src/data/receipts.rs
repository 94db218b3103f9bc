//! One file per hour with the fingerprints of the confirmed receipts.
//!
//! The files have no checksum: a damaged fingerprint matches no upload, so it costs only a duplicate.

use std::io;
use std::path::{Path, PathBuf};

use asterism_storage::Disk;

pub(crate) const LIFETIME_HOURS: u8 = 48;
pub(crate) const HOUR_MS: u64 = 3_600_000;
/// Its suffix is the format version.
const DIRECTORY: &str = "receipts-v1";

/// The first bytes of a receipt.
pub(crate) type Fingerprint = [u8; 9];

/// Returns the fingerprints of the hour that contains `unix_ms`.
pub(crate) fn read_fingerprints(disk: &dyn Disk, unix_ms: u64) -> io::Result<Vec<Fingerprint>> {
    let file = disk.open_file(&build_path(unix_ms / HOUR_MS))?;
    let count = file.get_size()? as usize / size_of::<Fingerprint>();
    let mut fingerprints = vec![Fingerprint::default(); count];
    file.read_at(0, fingerprints.as_flattened_mut())?;
    Ok(fingerprints)
}

/// The first call in each hour also removes the expired files.
pub(crate) fn append_fingerprints(
    disk: &dyn Disk,
    unix_ms: u64,
    fingerprints: &[Fingerprint],
) -> io::Result<()> {
    let (directory, hour) = (Path::new(DIRECTORY), unix_ms / HOUR_MS);
    let file = disk.open_file(&build_path(hour)).or_else(|_| {
        disk.create_directory(directory)?;
        for other_hour in disk
            .list_directory(directory)?
            .iter()
            .flat_map(|name| name.parse())
        {
            if hour.abs_diff(other_hour) > LIFETIME_HOURS.into() {
                disk.remove_file(&build_path(other_hour))?;
            }
        }
        let file = disk.create_file(&build_path(hour))?;
        disk.sync_directory(directory).map(|()| file)
    })?;
    if fingerprints.is_empty() {
        return Ok(());
    }
    let offset = file
        .get_size()?
        .next_multiple_of(size_of::<Fingerprint>() as u64);
    file.write_at(offset, fingerprints.as_flattened())?;
    file.sync()
}

fn build_path(hour: u64) -> PathBuf {
    Path::new(DIRECTORY).join(hour.to_string())
}
