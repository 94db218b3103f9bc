//! Small checksummed files that are replaced as a whole.
//!
//! Layout: `magic || u32le(version) || payload || u32le(CRC-32 of all preceding bytes)`.
//! A payload can hold secrets, so buffers never grow and are zeroized.

use std::io;
use std::path::Path;

use zeroize::Zeroizing;

use crate::disk::{Disk, get_parent};
use crate::error::{Result, StorageError};

const MAGIC: &[u8] = b"ASTA";

/// Durably replaces the file at `path`. A crash leaves either the old or the new content.
pub fn write_atomic(disk: &dyn Disk, path: &Path, version: u32, payload: &[u8]) -> Result<()> {
    let mut content = Zeroizing::new([MAGIC, &version.to_le_bytes(), payload, &[0; 4]].concat());
    let (body, checksum) = content
        .split_last_chunk_mut()
        .expect("content ends with space for the checksum");
    *checksum = crc32fast::hash(body).to_le_bytes();
    replace_file(disk, path, &content).map_err(|error| StorageError::io(path, error))
}

/// Returns the payload that [`write_atomic`] stored, or `None` if the file does not exist.
pub fn read_atomic(disk: &dyn Disk, path: &Path, version: u32) -> Result<Option<Vec<u8>>> {
    let content = match read_file(disk, path) {
        Ok(content) => content,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(StorageError::read(path, 0..u64::MAX, error)),
    };
    let (stored_version, payload) = decode_content(&content)
        .ok_or_else(|| StorageError::corrupt(path, "checksum or magic number mismatch"))?;
    if stored_version != version {
        return Err(StorageError::UnsupportedVersion {
            path: path.into(),
            version: stored_version,
        });
    }
    Ok(Some(payload.to_vec()))
}

fn decode_content(content: &[u8]) -> Option<(u32, &[u8])> {
    let (body, checksum) = content.split_last_chunk()?;
    let (version, payload) = body.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), payload))
}

fn replace_file(disk: &dyn Disk, path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let file = disk.create_file(&temporary_path)?;
    file.write_at(0, content)?;
    file.sync()?;
    disk.rename(&temporary_path, path)?;
    disk.sync_directory(get_parent(path))
}

fn read_file(disk: &dyn Disk, path: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    let file = disk.open_file(path)?;
    let mut content = Zeroizing::new(vec![0; file.get_size()? as usize]);
    file.read_at(0, &mut content)?;
    Ok(content)
}
