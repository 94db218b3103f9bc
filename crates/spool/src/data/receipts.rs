//! One file per hour and epoch with the fingerprints of the confirmed receipts.
//!
//! The files have no checksum: a damaged fingerprint matches no upload, so it costs only a duplicate.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use asterism_protocol::Epoch;
use asterism_storage::Disk;

use super::directory::ignore_missing_directory;

pub(crate) const LIFETIME_HOURS: u8 = 48;
pub(crate) const HOUR_MS: u64 = 3_600_000;
/// Its suffix is the format version.
const DIRECTORY: &str = "receipts-v1";

/// The first bytes of a receipt.
pub(crate) type Fingerprint = [u8; 9];

/// A file with the name `HOUR-EPOCH`. Release 0.3 wrote one file `HOUR` for all epochs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReceiptFile {
    /// Since the start of Unix time.
    pub hour: u64,
    pub epoch: Option<Epoch>,
}

/// The changes that one job makes to the files.
pub(crate) struct ReceiptUpdate {
    pub hour: u64,
    pub fingerprints: BTreeMap<Epoch, Vec<Fingerprint>>,
    pub closed_epochs: BTreeSet<Epoch>,
}

impl ReceiptFile {
    /// Returns the files, the oldest first.
    pub fn list_files(disk: &dyn Disk) -> io::Result<BTreeSet<Self>> {
        let names = disk.list_directory(Path::new(DIRECTORY))?;
        Ok(names.iter().filter_map(|name| Self::parse(name)).collect())
    }

    pub fn sync_removals(disk: &dyn Disk) -> io::Result<()> {
        ignore_missing_directory(disk.sync_directory(Path::new(DIRECTORY)))
    }

    pub fn read_fingerprints(self, disk: &dyn Disk) -> io::Result<Vec<Fingerprint>> {
        let file = disk.open_file(&self.to_path())?;
        let count = file.get_size()? as usize / size_of::<Fingerprint>();
        let mut fingerprints = vec![Fingerprint::default(); count];
        file.read_at(0, fingerprints.as_flattened_mut())?;
        Ok(fingerprints)
    }

    fn append_fingerprints(self, disk: &dyn Disk, fingerprints: &[Fingerprint]) -> io::Result<()> {
        let directory = Path::new(DIRECTORY);
        let file = disk.open_file(&self.to_path()).or_else(|_| {
            disk.create_directory(directory)?;
            let file = disk.create_file(&self.to_path())?;
            disk.sync_directory(directory).map(|()| file)
        })?;
        let offset = file
            .get_size()?
            .next_multiple_of(size_of::<Fingerprint>() as u64);
        file.write_at(offset, fingerprints.as_flattened())?;
        file.sync()
    }

    fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.splitn(2, '-');
        Some(Self {
            hour: numbers.next()?.parse().ok()?,
            epoch: numbers
                .next()
                .map(str::parse)
                .transpose()
                .ok()?
                .map(Epoch::new),
        })
    }

    fn to_path(self) -> PathBuf {
        Path::new(DIRECTORY).join(match self.epoch {
            Some(epoch) => format!("{}-{epoch}", self.hour),
            None => self.hour.to_string(),
        })
    }
}

impl ReceiptUpdate {
    pub fn append_fingerprints(&self, disk: &dyn Disk) -> io::Result<()> {
        (self.fingerprints.iter()).try_for_each(|(&epoch, fingerprints)| {
            let (hour, epoch) = (self.hour, Some(epoch));
            ReceiptFile { hour, epoch }.append_fingerprints(disk, fingerprints)
        })
    }

    /// Removes the expired files, and durably those of `closed_epochs`.
    pub fn remove_files(&self, disk: &dyn Disk) -> io::Result<()> {
        for file in ReceiptFile::list_files(disk)? {
            if self.hour.abs_diff(file.hour) > LIFETIME_HOURS.into()
                || (file.epoch).is_some_and(|epoch| self.closed_epochs.contains(&epoch))
            {
                disk.remove_file(&file.to_path())?;
            }
        }
        match self.closed_epochs.is_empty() {
            true => Ok(()),
            false => ReceiptFile::sync_removals(disk),
        }
    }
}
