//! The file with a replica's seeds and confirmed time.
//!
//! Replacing a file by renaming leaves the old seed in a freed block. So this file is overwritten in
//! place, and holds two copies to survive a torn write: the second is written only after the first
//! is durable. Each copy is `u32le(version) || postcard(state) || zeros || u32le(CRC-32)`.

use std::io;
use std::path::Path;

use asterism_protocol::{Epoch, Schedule};
use asterism_storage::{Disk, File, StorageError, check_erasure, erase_file};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::keyring::{Chain, ChainId, Keyring};

pub(crate) const STATE_FILE_NAME: &str = "ratchet";
const FORMAT_VERSION: u32 = 1;
const COPY_SIZE_BYTES: usize = 4096;
const CHECKSUM_OFFSET: usize = COPY_SIZE_BYTES - size_of::<u32>();
const COPY_OFFSETS: [u64; 2] = [0, COPY_SIZE_BYTES as u64];

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredState {
    pub(super) epoch_origin_s: u64,
    pub(super) epoch_length_s: u64,
    pub(super) confirmed_ms: u64,
    /// False between initialization and the replica's first start.
    pub(super) has_started: bool,
    pub(super) keyring: Keyring,
    /// Set while the file may lack a reseed, which changes only the keys after this epoch. Version
    /// 0.1 wrote zeros here, which decode as `None`.
    pub(super) last_verified_epoch: Option<Epoch>,
    /// How far a peer's clocks have drifted ahead. Releases up to 0.3.0 wrote zeros here.
    pub(super) peer_drift_ms: u64,
    /// The ID of the earliest known chain, which outlasts the reseeds. Releases up to 0.4.0-dev wrote zeros here.
    pub(super) service_id: Option<ChainId>,
}

impl StoredState {
    pub fn generate(schedule: impl Into<Schedule>, unix_ms: u64) -> Self {
        let schedule = schedule.into();
        let id = ChainId {
            generation: 0,
            nonce: rand::random(),
        };
        Self::new(
            &schedule,
            unix_ms,
            Chain::generate(id, schedule.epoch_at(unix_ms)),
        )
    }

    pub(super) fn new(schedule: &Schedule, confirmed_ms: u64, chain: Chain) -> Self {
        Self {
            epoch_origin_s: schedule.origin_s,
            epoch_length_s: schedule.length_s,
            confirmed_ms,
            has_started: false,
            keyring: Keyring::new(chain),
            last_verified_epoch: None,
            peer_drift_ms: 0,
            service_id: None,
        }
    }

    /// Returns the first intact copy, or `None` if the file does not exist.
    pub(super) fn load(disk: &dyn Disk) -> Result<Option<Self>, StorageError> {
        let path = Path::new(STATE_FILE_NAME);
        let convert_error = |error| StorageError::io(path, error);
        let file = match disk.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(convert_error)?,
        };
        let mut copy = Zeroizing::new(vec![0; COPY_SIZE_BYTES]);
        for (offset, other_offset) in COPY_OFFSETS.into_iter().zip(COPY_OFFSETS.into_iter().rev()) {
            if file.read_at(offset, &mut copy).is_ok()
                && let Some(state) = Self::decode_copy(&copy)?
            {
                // The other copy may be torn or hold an ended seed, and `save` needs it intact.
                file.write_at(other_offset, &copy)
                    .and_then(|()| file.sync())
                    .map_err(convert_error)?;
                if file.check_overwrite_in_place().is_err() && check_erasure(disk).is_ok() {
                    replace_with_erasable_file(disk, &copy).map_err(convert_error)?;
                }
                return Ok(Some(state));
            }
        }
        Err(StorageError::corrupt(
            path,
            "both copies of the key state are damaged",
        ))
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        self.prepare_save()(disk)
    }

    /// Encodes the state now, and returns the function that writes it.
    pub fn prepare_save(&self) -> impl FnOnce(&dyn Disk) -> Result<(), StorageError> + use<> {
        let copy = self.encode_copy();
        |disk| {
            copy.and_then(|copy| Self::write_copies(disk, &copy))
                .map_err(|error| StorageError::io(Path::new(STATE_FILE_NAME), error))
        }
    }

    fn encode_copy(&self) -> io::Result<Zeroizing<Vec<u8>>> {
        let mut copy = Zeroizing::new(vec![0; COPY_SIZE_BYTES]);
        let (body, checksum) = copy.split_at_mut(CHECKSUM_OFFSET);
        postcard::to_slice(&(FORMAT_VERSION.to_le_bytes(), self), body)
            .map_err(io::Error::other)?;
        checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        Ok(copy)
    }

    fn write_copies(disk: &dyn Disk, copy: &[u8]) -> io::Result<()> {
        let path = Path::new(STATE_FILE_NAME);
        let file = match disk.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let file = disk.create_erasable_file(path)?;
                disk.sync_directory(Path::new(""))?;
                file
            }
            result => result?,
        };
        overwrite_copies(&*file, copy)
    }

    fn decode_copy(copy: &[u8]) -> Result<Option<Self>, StorageError> {
        let (body, checksum) = copy.split_at(CHECKSUM_OFFSET);
        if checksum != crc32fast::hash(body).to_le_bytes() {
            return Ok(None);
        }
        let (version, payload) = body
            .split_first_chunk()
            .expect("a copy is longer than its version");
        match u32::from_le_bytes(*version) {
            FORMAT_VERSION => Ok(postcard::from_bytes(payload).ok()),
            version => Err(StorageError::UnsupportedVersion {
                path: STATE_FILE_NAME.into(),
                version,
            }),
        }
    }
}

/// For a copy-on-write file, as version 0.2 or a copying program creates it on btrfs.
fn replace_with_erasable_file(disk: &dyn Disk, copy: &[u8]) -> io::Result<()> {
    let path = Path::new(STATE_FILE_NAME);
    let temporary_path = path.with_extension("tmp");
    erase_file(disk, &temporary_path, u64::MAX)?;
    overwrite_copies(&*disk.create_erasable_file(&temporary_path)?, copy)?;
    disk.rename(&temporary_path, path)?;
    tracing::warn!(
        "freed blocks of data_directory may hold earlier seeds, which yield every key until the next `asterism randomness reseed`"
    );
    disk.sync_directory(Path::new(""))
}

fn overwrite_copies(file: &dyn File, copy: &[u8]) -> io::Result<()> {
    COPY_OFFSETS.into_iter().try_for_each(|offset| {
        file.write_at(offset, copy)?;
        file.sync()
    })
}

#[cfg(test)]
mod tests {
    use asterism_protocol::EpochSchedule;
    use asterism_storage::MemoryDisk;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn state_survives_a_crash_while_its_file_is_replaced() {
        let state = StoredState::generate(EpochSchedule::default(), 1 << 40);
        for seed in 0..100 {
            let disk = MemoryDisk::new(seed);
            state.save(&disk).unwrap();
            let mut copy = [0; COPY_SIZE_BYTES];
            let file = disk.open_file(STATE_FILE_NAME.as_ref()).unwrap();
            file.read_at(0, &mut copy).unwrap();
            disk.set_operation_limit(Some(seed % 8));
            let result = replace_with_erasable_file(&disk, &copy);
            assert_eq!(result.is_ok(), seed % 8 == 7, "seed={seed}");
            disk.lose_power();
            let loaded = StoredState::load(&disk).unwrap().unwrap();
            assert_eq!(
                postcard::to_stdvec(&loaded),
                postcard::to_stdvec(&state),
                "seed={seed}"
            );
        }
    }

    #[test]
    fn mutated_copy_with_valid_checksum_is_decoded_or_rejected() {
        let state = StoredState::generate(EpochSchedule::default(), 1 << 40);
        let original = postcard::to_stdvec(&(FORMAT_VERSION.to_le_bytes(), state)).unwrap();
        let mut rng = StdRng::seed_from_u64(1);
        for iteration in 0..5000 {
            let mut copy = original.clone();
            copy[rng.random_range(0..original.len())] = rng.random();
            copy.truncate(rng.random_range(4..=2 * original.len()));
            copy.resize(CHECKSUM_OFFSET, rng.random());
            copy.extend(crc32fast::hash(&copy).to_le_bytes());
            let is_supported = copy.starts_with(&FORMAT_VERSION.to_le_bytes());
            assert_eq!(
                StoredState::decode_copy(&copy).is_ok(),
                is_supported,
                "iteration={iteration}"
            );
        }
    }
}
