//! The disk's latest version, which the witnesses store too.
//!
//! It is saved ten times per second, so two small files take turns, and each is overwritten in place.
//! A file is `u32le(size) || u32le(CRC-32) || u8(format version) || postcard(content) || padding`.

use std::io;
use std::path::Path;

use asterism_storage::{Disk, StorageError};
use serde::{Deserialize, Serialize};

use super::FilePrefix;
use super::format::is_media_error;

const FILE_NAMES: [&str; 2] = ["spool-version-0", "spool-version-1"];
const FORMAT_VERSION: u8 = 1;
/// A file grows in these steps, so that a save hardly ever needs free space.
const SIZE_STEP_BYTES: usize = 512;
const MAX_SIZE_BYTES: u64 = 16 << 20;

/// The content of a file. A disk that has it also has all that it lists, or has lost data.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedVersion {
    pub version: u64,
    /// The [`Progress::version`](super::record::Progress::version) of the last durable record.
    pub record_version: u64,
    /// The journals that have grown recently. They count only until a later record is saved.
    pub journals: Vec<FilePrefix>,
}

/// The file that the next save overwrites. The other one has the last durable version.
#[derive(Clone, Copy, Default)]
pub(crate) struct VersionSlot(usize);

impl VersionSlot {
    pub fn get_other(self) -> Self {
        Self(1 - self.0)
    }

    fn to_path(self) -> &'static Path {
        Path::new(FILE_NAMES[self.0])
    }
}

impl SavedVersion {
    /// Returns the latest intact version. The witnesses show whether a damaged file had a later one.
    pub fn load(disk: &dyn Disk) -> Result<(Self, VersionSlot), StorageError> {
        let mut latest = (Self::default(), VersionSlot(0));
        for slot in [VersionSlot(0), VersionSlot(1)] {
            match read_file(disk, slot.to_path()).map(|bytes| Self::decode(&bytes)) {
                Ok(Some(saved)) if saved.version > latest.0.version => {
                    latest = (saved, slot.get_other())
                }
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                // A failed removal leaves a file that the next start cannot read either.
                Err(error) if is_media_error(&error) => _ = disk.remove_file(slot.to_path()),
                Err(error) => return Err(StorageError::io(slot.to_path(), error)),
            }
        }
        Ok(latest)
    }

    /// `is_linked` tells whether this process has made the file's name durable.
    pub fn save(&self, disk: &dyn Disk, slot: VersionSlot, is_linked: bool) -> io::Result<()> {
        let content = postcard::to_extend(self, vec![FORMAT_VERSION]).expect("it has an encoding");
        let header = [content.len() as u32, crc32fast::hash(&content)].map(u32::to_le_bytes);
        let mut bytes = [header.as_flattened(), &content].concat();
        bytes.resize(bytes.len().next_multiple_of(SIZE_STEP_BYTES), 0);
        let (file, is_linked) = match disk.open_file(slot.to_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                (disk.create_file(slot.to_path())?, false)
            }
            result => (result?, is_linked),
        };
        file.write_at(0, &bytes)?;
        file.sync()?;
        match is_linked {
            true => Ok(()),
            false => disk.sync_directory(Path::new("")),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (size_bytes, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let content = rest.get(..u32::from_le_bytes(*size_bytes) as usize)?;
        let is_intact = crc32fast::hash(content) == u32::from_le_bytes(*checksum);
        let payload = content.strip_prefix(&[FORMAT_VERSION]);
        postcard::from_bytes(payload.filter(|_| is_intact)?).ok()
    }
}

fn read_file(disk: &dyn Disk, path: &Path) -> io::Result<Vec<u8>> {
    let file = disk.open_file(path)?;
    let mut bytes = vec![0; file.get_size()?.min(MAX_SIZE_BYTES) as usize];
    file.read_at(0, &mut bytes)?;
    // The last process may have ended before its fsync, and the next save overwrites the other file.
    // A disk that fails here also fails that save.
    _ = file.sync();
    Ok(bytes)
}
