//! The latest version of each disk, and its file.
//!
//! The file is an array of slots that are overwritten in place, so that a save needs one fsync and no free
//! space. No slot crosses a sector. A slot is `key || u64le(token) || u64le(version) ||
//! u64le(first version) || u64le(Unix seconds) || zeros || u8(format version) || u32le(CRC-32)`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use asterism_storage::Disk;

use crate::{DiskKey, Verdict, VersionReport, WitnessError};

/// The file in the witness's data directory. Release 0.4.0-dev had other content in it, which fails the
/// checksums.
pub const FILE_NAME: &str = "relay-versions";
const FORMAT_VERSION: u8 = 1;
const SLOT_SIZE_BYTES: usize = 64;
const MAX_SLOT_COUNT: usize = 1 << 16;
/// Four times the largest fleet of relays, which may share one address.
const MAX_SLOTS_PER_SOURCE: usize = 256;
/// A full table reuses the slot of a disk that has sent nothing for this long.
const EXPIRY_S: u64 = 30 * 24 * 3600;

/// The state of a witness.
#[derive(Default)]
pub struct VersionTable {
    slots: Vec<Option<Entry>>,
    indexes: BTreeMap<DiskKey, usize>,
    /// The slots that the next save writes.
    changed_indexes: BTreeSet<usize>,
    /// The number of slots that each source has taken from this process.
    slot_counts: BTreeMap<u64, usize>,
    is_file_linked: bool,
    /// No slot is free or expired before this Unix time.
    full_until_s: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    key: DiskKey,
    token: u64,
    version: u64,
    first_version: u64,
    updated_s: u64,
}

impl VersionTable {
    /// Reads the file. A witness that has lost versions says so in each verdict, so no error stops it.
    pub fn load(disk: &dyn Disk) -> Self {
        let bytes = read_file(disk).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {FILE_NAME}; the other witnesses have its versions");
            }
            Vec::new()
        });
        let slots = Vec::from_iter(bytes.as_chunks().0.iter().map(Entry::decode));
        let entries = slots.iter().enumerate();
        let mut entries =
            Vec::from_iter(entries.filter_map(|(index, slot)| Some((index, (*slot)?))));
        // A process that could not read the file has given a disk a second slot. The last one wins.
        entries.sort_by_key(|(_, entry)| entry.version);
        let indexes = entries.into_iter().map(|(index, entry)| (entry.key, index));
        Self {
            indexes: indexes.collect(),
            slots,
            ..Self::default()
        }
    }

    /// Compares `report` with the stored version, and replaces that if the disk has it. The verdict may be
    /// sent only after a successful [`Self::save`]. `source` identifies a sender without a token.
    pub fn apply_report(
        &mut self,
        report: &VersionReport,
        source: Option<u64>,
        unix_s: u64,
    ) -> Result<Verdict, WitnessError> {
        let index = self.indexes.get(&report.key).copied();
        let stored = index.and_then(|index| self.slots[index]);
        if stored.is_some_and(|entry| {
            (report.history.find_token(entry.version)).is_some_and(|token| token != entry.token)
        }) {
            return Ok(Verdict::Conflict);
        }
        let mut first_version = stored.map(|entry| entry.first_version);
        if report.version > 0 {
            // Reports can overtake each other.
            let version = report.version.max(stored.map_or(0, |entry| entry.version));
            let token = (report.history.find_token(version)).ok_or(WitnessError::Malformed)?;
            let index = index.map_or_else(|| self.allocate_slot(source, unix_s), Ok)?;
            self.slots[index] = Some(Entry {
                key: report.key,
                token,
                version,
                first_version: *first_version.get_or_insert(version),
                updated_s: unix_s,
            });
            self.indexes.insert(report.key, index);
            self.changed_indexes.insert(index);
        }
        Ok(Verdict::Accepted { first_version })
    }

    /// Makes the reports since the last call durable.
    pub fn save(&mut self, disk: &dyn Disk) -> Result<(), WitnessError> {
        (self.write_slots(disk)).map_err(|error| WitnessError::Write(error.kind()))
    }

    fn write_slots(&mut self, disk: &dyn Disk) -> io::Result<()> {
        // After a failure no verdict is sent, and the next report of a disk changes its slot again.
        let (indexes, path) = (
            std::mem::take(&mut self.changed_indexes),
            Path::new(FILE_NAME),
        );
        if indexes.is_empty() {
            return Ok(());
        }
        let file = match disk.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.is_file_linked = false;
                disk.create_file(path)?
            }
            result => result?,
        };
        for index in indexes {
            let entry = self.slots[index].expect("a changed slot has an entry");
            file.write_at((index * SLOT_SIZE_BYTES) as u64, &entry.encode())?;
        }
        file.sync()?;
        if !self.is_file_linked {
            disk.sync_directory(Path::new(""))?;
            self.is_file_linked = true;
        }
        Ok(())
    }

    /// A disk in use is never evicted, so a stranger who fills the table destroys no evidence.
    fn allocate_slot(&mut self, source: Option<u64>, unix_s: u64) -> Result<usize, WitnessError> {
        let slot_count = source.and_then(|source| self.slot_counts.get(&source));
        if slot_count >= Some(&MAX_SLOTS_PER_SOURCE) || unix_s < self.full_until_s {
            return Err(WitnessError::Full);
        }
        let is_reusable = |slot: &Option<Entry>| {
            slot.is_none_or(|entry| unix_s.saturating_sub(entry.updated_s) >= EXPIRY_S)
        };
        let index = if self.slots.len() < MAX_SLOT_COUNT {
            self.slots.push(None);
            self.slots.len() - 1
        } else if let Some(index) = self.slots.iter().position(is_reusable) {
            index
        } else {
            self.full_until_s = unix_s + 60;
            return Err(WitnessError::Full);
        };
        if let Some(entry) = self.slots[index] {
            self.indexes.remove(&entry.key);
        }
        if let Some(source) = source {
            *self.slot_counts.entry(source).or_default() += 1;
        }
        Ok(index)
    }
}

fn read_file(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    let path = Path::new(FILE_NAME);
    // A backup of the witness would vouch for backups of the relays from the same time.
    if disk.get_file_status(path)?.is_backdated {
        disk.remove_file(path)?;
        return Ok(Vec::new());
    }
    let file = disk.open_file(path)?;
    let mut bytes = vec![0; (file.get_size()? as usize).min(MAX_SLOT_COUNT * SLOT_SIZE_BYTES)];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}

impl Entry {
    fn encode(self) -> Vec<u8> {
        let numbers = [self.token, self.version, self.first_version, self.updated_s];
        let mut bytes = [&self.key, numbers.map(u64::to_le_bytes).as_flattened()].concat();
        bytes.resize(SLOT_SIZE_BYTES - 5, 0);
        bytes.push(FORMAT_VERSION);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    fn decode(slot: &[u8; SLOT_SIZE_BYTES]) -> Option<Self> {
        let (body, checksum) = slot.split_last_chunk()?;
        let (&key, numbers) = body.strip_suffix(&[FORMAT_VERSION])?.split_first_chunk()?;
        let numbers: &[[u8; 8]; 4] = numbers.as_chunks().0.first_chunk()?;
        let [token, version, first_version, updated_s] = numbers.map(u64::from_le_bytes);
        (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(Self {
            key,
            token,
            version,
            first_version,
            updated_s,
        })
    }
}
