//! The file with everything besides envelopes that a spool remembers across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use asterism_envelope::{DiskVersion, EnvelopeKey, RelayEpochState, RelayRole};
use asterism_protocol::{Epoch, EpochSchedule, Schedule, ScheduleId};
use asterism_storage::{Disk, StorageError, read_atomic, write_atomic};
use asterism_witness::{DiskKey, History};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use super::directory::ignore_missing_directory;
use super::format::is_media_error;
use super::{FileId, FilePrefix};
use crate::WitnessId;

const FILE_NAME: &str = "spool-state";
/// An empty file that exists while the saved [`Progress::stored`] and the last version's journals are valid.
const LIST_MARKER_NAME: &str = "spool-listed";
const FORMAT_VERSION: u32 = 1;
/// An empty file that is never changed, so that only a copy has other attributes.
const ANCHOR_FILE_NAME: &str = "spool-anchor";
/// Release 0.2 recorded in it how many envelopes of each epoch it had deleted undelivered.
const LOSSES_FILE_NAME: &str = "losses";
const LOSSES_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub disk: DiskVersion,
    pub peer_disks: BTreeMap<String, DiskVersion>,
    pub origin: Option<Origin>,
    /// Whether every peer has restored its copies since the disk was new or has lost data.
    pub is_synchronized: bool,
    /// Only releases up to 0.4.0-dev use it.
    outage_ids: BTreeMap<String, u32>,
    /// `None` until a new or possibly restored disk has read the cluster's state.
    pub membership: Option<Membership>,
    pub schedule: Option<EpochSchedule>,
    pub revision: u32,
    pub epochs: BTreeMap<Epoch, EpochRecord>,
    /// The number of starts since a process last ran for some seconds.
    #[serde(skip)]
    pub recent_start_count: u8,
    /// The schedules besides `schedule`.
    #[serde(skip)]
    pub named_schedules: BTreeMap<ScheduleId, Schedule>,
    /// See [`asterism_envelope::ClusterIdentity::id`].
    #[serde(skip)]
    pub cluster_id: Option<u64>,
    /// The last IDs that losses of data have replaced, the latest first.
    #[serde(skip)]
    pub former_disk_ids: Vec<u64>,
    #[serde(skip)]
    pub witnesses: WitnessRecord,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessRecord {
    pub history: History,
    /// Random for each disk ID, and secret, because anyone can send a report to a randomness replica.
    pub replica_key: DiskKey,
    /// The witnesses that may have versions of confirmed uploads. During a change, the new set follows the old.
    pub sets: Vec<BTreeSet<WitnessId>>,
    /// See [`asterism_envelope::WitnessDirective::replica_ca_certificate`].
    pub replica_ca_certificate: Option<String>,
    /// The version with which the directory was copied, until the disk is verified.
    pub copied_version: Option<u64>,
}

/// The fields of [`Record`] that follow [`Progress`], so that release 0.3.0 ignores them.
#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    #[serde(deserialize_with = "deserialize_or_default")]
    unused_fields: UnusedFields,
    #[serde(deserialize_with = "deserialize_or_default")]
    recent_start_count: u8,
    #[serde(deserialize_with = "deserialize_or_default")]
    named_schedules: BTreeMap<ScheduleId, Schedule>,
    #[serde(deserialize_with = "deserialize_or_default")]
    cluster_id: Option<u64>,
    #[serde(deserialize_with = "deserialize_or_default")]
    former_disk_ids: Vec<u64>,
    #[serde(deserialize_with = "deserialize_or_default")]
    witnesses: WitnessRecord,
    #[serde(deserialize_with = "deserialize_or_default")]
    version: u64,
}

/// With these, releases up to 0.4.0-dev have detected some rollbacks.
type UnusedFields = (
    BTreeMap<String, u64>,
    Option<u64>,
    BTreeMap<FileId, (u32, u64)>,
    Option<u64>,
);

/// The counts that change too often to be saved at once.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub released: Vec<FilePrefix>,
    /// The directory has at least these envelopes, unless something else has removed some.
    pub stored: Vec<FilePrefix>,
    /// One for each of `stored`. The file of release 0.3.0 ends before it, and that release ignores it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub details: Vec<FileDetails>,
    /// The last [`SavedVersion::version`](super::version::SavedVersion::version) that precedes these counts.
    #[serde(skip)]
    pub version: u64,
    /// False if a failed save has voided `stored`.
    #[serde(skip)]
    pub is_listed: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FileDetails {
    /// For how long this relay has held the file, by its monotonic clock.
    pub age_ms: i64,
    /// The size at which a journal had the saved number of envelopes. `None` for a segment.
    pub journal_bytes: Option<u64>,
}

fn deserialize_or_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

/// The fields of the last directive.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub version: u64,
    pub role: RelayRole,
    pub is_synchronized: bool,
    pub successors: Vec<String>,
    pub peers: BTreeSet<String>,
    /// Only releases up to 0.4.0-dev use it.
    pub outage_ids: BTreeMap<String, u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochRecord {
    /// `None` if the last directive does not list the epoch.
    pub cluster_state: Option<RelayEpochState>,
    /// The key to which clients have encrypted.
    pub key: Option<EnvelopeKey>,
    /// Whether uploads and copies are refused for good.
    pub is_refused: bool,
    pub is_closed: bool,
    /// Whether the cluster has recorded that both copies of an envelope may be lost.
    pub is_incomplete: bool,
    /// Whether the close has deleted envelopes of release 0.2, until the cluster acknowledges that. The
    /// cluster did not know their relay, so it did not wait for them.
    #[serde(deserialize_with = "deserialize_flag")]
    pub has_unacknowledged_loss: bool,
}

/// Releases up to 0.4.0-dev have stored a count in this byte.
fn deserialize_flag<'de, D: Deserializer<'de>>(input: D) -> Result<bool, D::Error> {
    u8::deserialize(input).map(|count| count > 0)
}

/// The attributes of a data directory that a restore from a backup or a snapshot changes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub anchor_inode: u64,
    anchor_change_time_ns: i128,
    mount_id: String,
}

impl Origin {
    /// Creates the anchor file if it is missing.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let path = Path::new(ANCHOR_FILE_NAME);
        let status = match disk.get_file_status(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                disk.create_file(path)?.sync()?;
                disk.get_file_status(path)?
            }
            result => result?,
        };
        Ok(Self {
            anchor_inode: status.inode,
            anchor_change_time_ns: status.change_time_ns,
            mount_id: disk.get_mount_id(),
        })
    }

    /// Returns whether this present origin of `disk` is the `recorded` one, in either form of its ID.
    pub fn is_same_as(&self, recorded: &Self, disk: &dyn Disk) -> bool {
        let to_legacy_origin = |mount_id| Self {
            mount_id,
            ..self.clone()
        };
        self == recorded
            || disk.get_legacy_mount_id().map(to_legacy_origin).as_ref() == Some(recorded)
    }
}

impl Record {
    /// Returns the record and the progress. A damaged file is like that of a new disk,
    /// because the cluster and the peers can replace its content.
    pub fn load(disk: &dyn Disk) -> Result<(Self, Progress), StorageError> {
        let (mut record, mut progress, trailer): (Self, Progress, Trailer) =
            read_or_default(disk, FILE_NAME, FORMAT_VERSION)?;
        record.named_schedules = trailer.named_schedules;
        record.cluster_id = trailer.cluster_id;
        record.former_disk_ids = trailer.former_disk_ids;
        (record.witnesses, progress.version) = (trailer.witnesses, trailer.version);
        record.outage_ids.clear();
        record.recent_start_count = trailer.recent_start_count;
        progress.is_listed = disk.get_file_status(Path::new(LIST_MARKER_NAME)).is_ok();
        if !progress.is_listed {
            progress.stored.clear();
        }
        Ok((record, progress))
    }

    /// Adopts the losses that release 0.2 may not have reported before its upgrade.
    pub fn import_losses(&mut self, disk: &dyn Disk) -> Result<(), StorageError> {
        let (_total_count, counts): (u64, BTreeMap<Epoch, u64>) =
            read_or_default(disk, LOSSES_FILE_NAME, LOSSES_FORMAT_VERSION)?;
        for epoch in counts.into_keys() {
            self.epochs
                .entry(epoch)
                .or_default()
                .has_unacknowledged_loss = true;
        }
        Ok(())
    }

    /// Returns whether a program such as `cp -a` or `tar` has created the file.
    pub fn is_copied(disk: &dyn Disk) -> bool {
        (disk.get_file_status(Path::new(FILE_NAME))).is_ok_and(|status| status.is_backdated)
    }

    pub fn save(&self, disk: &dyn Disk, progress: &Progress) -> io::Result<()> {
        let trailer = Trailer {
            unused_fields: UnusedFields::default(),
            named_schedules: self.named_schedules.clone(),
            cluster_id: self.cluster_id,
            former_disk_ids: self.former_disk_ids.clone(),
            witnesses: self.witnesses.clone(),
            version: progress.version,
            recent_start_count: self.recent_start_count,
        };
        let payload =
            postcard::to_stdvec(&(self, progress, trailer)).expect("a record has an encoding");
        write_atomic(disk, Path::new(FILE_NAME), FORMAT_VERSION, &payload).map_err(|error| {
            match &error {
                StorageError::Io { source, .. } => io::Error::new(source.kind(), error),
                _ => io::Error::other(error),
            }
        })?;
        let path = Path::new(LIST_MARKER_NAME);
        if disk.get_file_status(path).is_err() {
            disk.create_file(path)?;
        }
        Ok(())
    }

    /// Voids the saved [`Progress::stored`] until the next save. Unlike a save, it needs no free space.
    pub fn invalidate_file_list(disk: &dyn Disk) -> io::Result<()> {
        disk.remove_file(Path::new(LIST_MARKER_NAME))?;
        ignore_missing_directory(disk.sync_directory(Path::new("")))
    }
}

/// Returns the default if the file is missing or damaged.
fn read_or_default<T: Default + DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    version: u32,
) -> Result<T, StorageError> {
    let bytes = match read_atomic(disk, Path::new(name), version) {
        Err(error) if error.is_corrupt() => None,
        Err(StorageError::Io { source, .. }) if is_media_error(&source) => None,
        result => result?,
    };
    let content = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
    Ok(content.unwrap_or_default())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use asterism_storage::OsDisk;

    use super::*;

    #[test]
    fn loss_that_release_0_4_0_dev_has_counted_is_unacknowledged() {
        for (count, expected) in [(0, false), (1, true), (u8::MAX, true)] {
            let record: EpochRecord = postcard::from_bytes(&[0, 0, 0, 1, 0, count]).unwrap();
            assert_eq!(record.has_unacknowledged_loss, expected);
        }
    }

    #[test]
    fn mount_that_release_0_3_has_recorded_is_the_same_origin() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::new(directory.path()).unwrap();
        let origin = Origin::read(&disk).unwrap();
        let mount_ids = [disk.get_legacy_mount_id().unwrap(), "other/1".into()];
        let results = mount_ids.map(|mount_id| {
            let recorded = Origin {
                mount_id,
                ..origin.clone()
            };
            origin.is_same_as(&recorded, &disk)
        });
        assert_eq!(results, [true, false]);
    }
}
