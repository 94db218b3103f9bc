//! The claims that one server has accepted: in memory, and in one file per epoch.
//!
//! A claim counts at once. Its answer waits until a thread has appended it to its file, so that it
//! survives a crash of the process, but not for the fsync or for a slow disk. The files have no checksum:
//! a damaged record forgets one claim, or refuses the repeat of one request.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use asterism_protocol::Epoch;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::EnrollmentError;

/// Its suffix is the format version.
const DIRECTORY: &str = "claims-v1";
/// The claims that arrive within this time share a write.
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
/// The longest delay of an answer by the disk.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const RECORD_SIZE_BYTES: usize = 12;

/// Says that the request with `digest` uses what `key` names: a token, or an enrollment's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub epoch: Epoch,
    pub key: [u8; 8],
    pub digest: [u8; 4],
}

pub(crate) struct Ledger {
    pub directory: PathBuf,
    state: Mutex<State>,
    has_work: Condvar,
    written_round: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// Two bytes of a key select its table, so that no table's growth pauses the server.
    tables: BTreeMap<(Epoch, u16), Table>,
    unwritten: Vec<Claim>,
    /// How often the thread has taken `unwritten`.
    round: u64,
    waiters: Vec<oneshot::Sender<()>>,
}

type Table = HashMap<[u8; 8], [u8; 4]>;

/// The state of the thread that has the files.
struct Writer {
    files: BTreeMap<Epoch, File>,
    has_unsynced_data: bool,
    sync_time: Instant,
}

impl Ledger {
    /// Loads the claims, and starts the thread. That deletes the epochs before `get_first_epoch()`.
    pub fn open(
        data_directory: &Path,
        get_first_epoch: impl Fn() -> Epoch + Send + 'static,
    ) -> Result<Arc<Self>, EnrollmentError> {
        let directory = data_directory.join(DIRECTORY);
        let mut state = State::default();
        let files = (load_files(&directory, &mut state))
            .map_err(|error| EnrollmentError::File(directory.clone(), error.into()))?;
        let ledger = Arc::new(Self {
            directory,
            state: Mutex::new(state),
            has_work: Condvar::new(),
            written_round: watch::Sender::new(0),
        });
        let writer = Writer {
            files,
            has_unsynced_data: false,
            sync_time: Instant::now(),
        };
        let weak = Arc::downgrade(&ledger);
        std::thread::spawn(move || writer.run_rounds(&weak, get_first_epoch));
        Ok(ledger)
    }

    /// Returns false for each claim whose key another request has claimed.
    pub async fn record_claims(&self, claims: impl IntoIterator<Item = Claim>) -> Vec<bool> {
        let (answers, round) = {
            let mut state = self.state.lock();
            let answers = Vec::from_iter(claims.into_iter().map(|claim| {
                let previous_digest = state.insert_claim(claim);
                state
                    .unwritten
                    .extend(previous_digest.is_none().then_some(claim));
                previous_digest.is_none_or(|digest| digest == claim.digest)
            }));
            // A repeated claim may be in the round that is being written.
            (
                answers,
                state.round + u64::from(!state.unwritten.is_empty()),
            )
        };
        if answers.contains(&true) {
            self.has_work.notify_one();
            let mut written_round = self.written_round.subscribe();
            _ = timeout(
                WRITE_TIMEOUT,
                written_round.wait_for(|&written| written >= round),
            )
            .await;
        }
        answers
    }

    /// [`Self::record_claims`] for one claim.
    pub async fn record_claim(&self, claim: Claim) -> bool {
        self.record_claims([claim]).await[0]
    }

    /// Returns whether all earlier claims have become durable.
    pub async fn wait_until_durable(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().waiters.push(sender);
        self.has_work.notify_one();
        receiver.await.is_ok()
    }
}

impl State {
    /// Returns the digest that the key already has.
    fn insert_claim(&mut self, Claim { epoch, key, digest }: Claim) -> Option<[u8; 4]> {
        let index = u16::from_le_bytes([key[0], key[1] & 0xf]);
        let table = self.tables.entry((epoch, index)).or_default();
        table
            .get(&key)
            .copied()
            .or_else(|| table.insert(key, digest))
    }
}

impl Writer {
    fn run_rounds(mut self, ledger: &Weak<Ledger>, get_first_epoch: impl Fn() -> Epoch) {
        let mut is_failing = false;
        while let Some(ledger) = ledger.upgrade() {
            let result = self.write_round(&ledger, get_first_epoch());
            if let (Err(error), false) = (&result, is_failing) {
                tracing::warn!(%error, "cannot write {DIRECTORY}; a restart would forget claims");
            }
            is_failing = result.is_err();
            std::thread::sleep(if is_failing {
                SYNC_INTERVAL
            } else {
                WRITE_INTERVAL
            });
            let mut state = ledger.state.lock();
            if state.unwritten.is_empty() && state.waiters.is_empty() {
                ledger.has_work.wait_for(&mut state, SYNC_INTERVAL);
            }
        }
    }

    fn write_round(&mut self, ledger: &Ledger, first_epoch: Epoch) -> io::Result<()> {
        let mut state = ledger.state.lock();
        state.round += 1;
        let round = state.round;
        let (claims, waiters) = (
            std::mem::take(&mut state.unwritten),
            std::mem::take(&mut state.waiters),
        );
        let expired_tables =
            Vec::from_iter(state.tables.extract_if(..(first_epoch, 0), |_, _| true));
        drop(state);
        let result = self.append_claims(&ledger.directory, &claims);
        ledger.written_round.send_replace(round);
        drop(expired_tables);
        if let Err(error) = result {
            let valid_claims = claims.iter().filter(|claim| claim.epoch >= first_epoch);
            ledger.state.lock().unwritten.extend(valid_claims);
            return Err(error);
        }
        if self.has_unsynced_data
            && (!waiters.is_empty() || self.sync_time.elapsed() >= SYNC_INTERVAL)
        {
            self.files.values().try_for_each(File::sync_data)?;
            (self.has_unsynced_data, self.sync_time) = (false, Instant::now());
        }
        // A request may have been cancelled.
        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        (self.files.extract_if(..first_epoch, |_, _| true))
            .try_for_each(|(epoch, _)| fs::remove_file(ledger.directory.join(epoch.to_string())))
    }

    fn append_claims(&mut self, directory: &Path, claims: &[Claim]) -> io::Result<()> {
        let mut records = BTreeMap::<Epoch, Vec<u8>>::new();
        for claim in claims {
            (records.entry(claim.epoch).or_default()).extend(claim.key.iter().chain(&claim.digest));
        }
        for (epoch, bytes) in records {
            if let Entry::Vacant(vacancy) = self.files.entry(epoch) {
                let file = open_file(&directory.join(epoch.to_string()))?;
                File::open(directory)?.sync_all()?;
                vacancy.insert(file);
            }
            // A crash or a full disk can leave a part of a record.
            let offset =
                (self.files[&epoch].metadata()?.len()).next_multiple_of(RECORD_SIZE_BYTES as u64);
            self.has_unsynced_data = true;
            self.files[&epoch].write_all_at(&bytes, offset)?;
        }
        Ok(())
    }
}

fn load_files(directory: &Path, state: &mut State) -> io::Result<BTreeMap<Epoch, File>> {
    fs::create_dir_all(directory)?;
    File::open(directory.join(".."))?.sync_all()?;
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Some(epoch) = entry
            .file_name()
            .to_str()
            .and_then(|name| name.parse().ok())
            .map(Epoch::new)
        else {
            continue;
        };
        let file = open_file(&entry.path())?;
        // The previous process may have written claims that it had not synced.
        file.sync_data()?;
        let mut reader = BufReader::new(&file);
        for _ in 0..file.metadata()?.len() / RECORD_SIZE_BYTES as u64 {
            let (mut key, mut digest) = ([0; 8], [0; 4]);
            if let Err(error) = reader
                .read_exact(&mut key)
                .and_then(|()| reader.read_exact(&mut digest))
            {
                tracing::warn!(%error, %epoch, "cannot read all claims of the epoch");
                break;
            }
            state.insert_claim(Claim { epoch, key, digest });
        }
        files.insert(epoch, file);
    }
    Ok(files)
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_claim(epoch: u32, key: u8, digest: u8) -> Claim {
        Claim {
            epoch: Epoch::new(epoch),
            key: [key; 8],
            digest: [digest; 4],
        }
    }

    async fn open_ledger(directory: &Path, first_epoch: u32) -> Arc<Ledger> {
        let ledger = Ledger::open(directory, move || Epoch::new(first_epoch)).unwrap();
        assert!(ledger.wait_until_durable().await);
        ledger
    }

    #[tokio::test]
    async fn first_request_keeps_its_key_across_a_restart_and_a_torn_record() {
        let directory = tempfile::tempdir().unwrap();
        for key in 1..=2 {
            let ledger = open_ledger(directory.path(), 7).await;
            assert!(ledger.record_claim(build_claim(7, key, 1)).await);
            assert!(ledger.wait_until_durable().await);
            let file = open_file(&ledger.directory.join("7")).unwrap();
            file.set_len(file.metadata().unwrap().len() + 5).unwrap();
        }
        let ledger = open_ledger(directory.path(), 7).await;
        for key in 1..=2 {
            assert!(!ledger.record_claim(build_claim(7, key, 2)).await);
            assert!(ledger.record_claim(build_claim(7, key, 1)).await);
        }
    }

    #[tokio::test]
    async fn ended_epoch_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = open_ledger(directory.path(), 7).await;
        assert!(
            ledger.record_claim(build_claim(7, 1, 1)).await
                && ledger.record_claim(build_claim(8, 1, 1)).await
        );
        assert!(ledger.wait_until_durable().await);
        let ledger = open_ledger(directory.path(), 8).await;
        assert!(ledger.wait_until_durable().await);
        assert!(!ledger.directory.join("7").exists());
        assert!(
            ledger.record_claim(build_claim(7, 1, 2)).await
                && !ledger.record_claim(build_claim(8, 1, 2)).await
        );
    }
}
