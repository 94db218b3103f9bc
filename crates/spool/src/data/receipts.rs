//! One file per hour, epoch and [`ReceiptKind`] with the fingerprints of uploads.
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
/// An empty file, which exists once all neighbors have run a release that sends fingerprints.
const UPGRADE_MARKER: &str = "peers-send-fingerprints";

/// The first bytes of a receipt.
pub(crate) type Fingerprint = [u8; 9];

/// What a relay knows of an upload. One upload can have several kinds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum ReceiptKind {
    /// Some relay has given its receipt.
    Confirmed,
    /// This relay has stored it for a peer, which has not told of a receipt.
    Copied,
    /// A successor may have stored it for this relay, which has given no receipt.
    Offered,
    /// This relay has told a lookup that it does not have it.
    Denied,
}

impl ReceiptKind {
    const ALL: [Self; 4] = [Self::Confirmed, Self::Copied, Self::Offered, Self::Denied];

    fn get_suffix(self) -> &'static str {
        match self {
            Self::Confirmed => "",
            Self::Copied => "-copied",
            Self::Offered => "-offered",
            Self::Denied => "-denied",
        }
    }
}

/// A file with the name `HOUR-EPOCH` and the suffix of its kind. Release 0.3 wrote one file `HOUR` for
/// all epochs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReceiptFile {
    /// Since the start of Unix time.
    pub hour: u64,
    pub epoch: Option<Epoch>,
    pub kind: ReceiptKind,
}

/// The changes that one job makes to the files.
#[derive(Default)]
pub(crate) struct ReceiptUpdate {
    pub hour: u64,
    pub fingerprints: BTreeMap<(ReceiptKind, Epoch), Vec<Fingerprint>>,
    pub closed_epochs: BTreeSet<Epoch>,
    pub creates_upgrade_marker: bool,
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
        let file = disk.open_file(&self.to_path()).or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                return Err(error);
            }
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
        let mut kinds = ReceiptKind::ALL.into_iter().rev();
        let (kind, name) =
            kinds.find_map(|kind| Some((kind, name.strip_suffix(kind.get_suffix())?)))?;
        let mut numbers = name.splitn(2, '-');
        Some(Self {
            kind,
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
            Some(epoch) => format!("{}-{epoch}{}", self.hour, self.kind.get_suffix()),
            None => self.hour.to_string(),
        })
    }
}

pub(crate) fn has_upgrade_marker(disk: &dyn Disk) -> bool {
    disk.open_file(Path::new(UPGRADE_MARKER)).is_ok()
}

impl ReceiptUpdate {
    pub fn append_fingerprints(&self, disk: &dyn Disk) -> io::Result<()> {
        for (&(kind, epoch), fingerprints) in &self.fingerprints {
            let (hour, epoch) = (self.hour, Some(epoch));
            ReceiptFile { hour, epoch, kind }.append_fingerprints(disk, fingerprints)?;
        }
        if self.creates_upgrade_marker {
            disk.create_file(Path::new(UPGRADE_MARKER))?;
            disk.sync_directory(Path::new(""))?;
        }
        Ok(())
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
