//! One replica's keys of one schedule, and the rules for destroying them. Synchronous, without network
//! access.

mod clock;
mod keyring;
mod keys;
mod lineage;
mod seed_marker;
mod state_file;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::DerefMut;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use asterism_oprf::ServerKey;
use asterism_protocol::{Epoch, KeysDocument, Schedule, ScheduleId};
use asterism_storage::{Disk, StorageError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::clock::{Clock, ClockReading, SystemClock};
use self::clock::{ConfirmedClock, PeerTime};
use self::keyring::{Chain, Keyring};
pub(crate) use self::keyring::{ChainId, SecretBytes, generate_secret_bytes};
use self::keys::Keys;
use self::lineage::{Lineage, adopt_service_id, remove_foreign_updates};
pub(crate) use self::seed_marker::create_seed_marker;
use self::seed_marker::{has_seed_marker, remove_seed_marker};
pub(crate) use self::state_file::{STATE_FILE_NAME, StoredState};
use crate::{RandomnessConfig, RandomnessError, ReplicaStatus, Result, erase_stack};

/// Number of future epochs whose public keys are published.
const FUTURE_KEY_COUNT: u32 = 4;
/// A relay whose clock is ahead announces an epoch that much earlier.
const MAX_RELAY_CLOCK_OFFSET_MS: u64 = 1000;
const MAX_SAVE_INTERVAL_MS: u64 = 10_000;
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
const OPERATOR_CLOCK_TOLERANCE_MS: u64 = 60_000;
/// Time for peers and collectors to learn a new key before its epoch starts.
const MAX_RESEED_LEAD_MS: u64 = 60_000;

pub(crate) struct Replica {
    schedule: Schedule,
    /// Locked before a state is encoded, so that an earlier seed never overwrites a later one.
    disk: Arc<Mutex<Arc<dyn Disk>>>,
    clock: ConfirmedClock,
    /// `None` until a replica that started without state has generated it or copied it from a peer.
    keys: Option<Keys>,
    /// The file holds an ended seed, or lacks a chain.
    has_unsaved_keys: bool,
    has_seed_marker: bool,
    /// Since the start, a peer has answered with another service's state, and none with this one's.
    may_be_foreign: bool,
    /// A write that has timed out. No other starts until it has ended.
    running_save: Option<RunningSave>,
    /// A write has failed or timed out, and none has succeeded since. No request waits for a retry.
    has_save_failed: bool,
    /// `None` at the start and the shutdown, when no request waits.
    pub save_timeout: Option<Duration>,
}

struct RunningSave {
    result: mpsc::Receiver<Result<()>>,
    start_time: Instant,
    /// Whether the keys have changed since it started.
    is_outdated: bool,
}

/// What one replica tells another. Release 0.3.0 omits the flags, which then decode as false.
#[derive(Serialize, Deserialize)]
pub(crate) struct PeerUpdate {
    time: PeerTime,
    chains: Vec<Chain>,
    has_time_gap: bool,
    lacks_keys: bool,
    /// The sender may lack a reseed.
    is_unverified: bool,
    lineage: Lineage,
}

/// Why a replica does not provide a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum KeyError {
    #[error("the key of epoch {0} is destroyed")]
    Destroyed(Epoch),
    #[error("epoch {0} has ended, and its key is destroyed once the time is confirmed")]
    Ended(Epoch),
    #[error("epoch {0} has not started")]
    NotStarted(Epoch),
    #[error(
        "this replica has not yet copied the key state from a peer; a service that has never run needs `asterism bootstrap`"
    )]
    MissingState,
    #[error("this replica generates the first seed once every peer answers")]
    Unseeded,
    #[error("this replica cannot write its state file")]
    Unsaved,
    #[error(
        "this replica and a peer have the key states of different services; stop the one with the \
         wrong data directory, and delete that directory"
    )]
    ForeignState,
    #[error(
        "this replica has reached no peer with a state since its start, so its keys after epoch {0} \
         may lack a reseed; it waits for a peer or for `randomness confirm-epoch`"
    )]
    Unverified(Epoch),
    #[error(
        "the wall clock indicates epoch {wall_epoch}, but neither monotonic time, a peer nor the \
         operator has confirmed the end of epoch {key_epoch}"
    )]
    Unconfirmed { key_epoch: Epoch, wall_epoch: Epoch },
}

/// Why a replica refuses an operator's command.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum CommandError {
    #[error(transparent)]
    Unavailable(#[from] KeyError),
    #[error("cannot confirm epoch {epoch}: the replica's wall clock indicates epoch {wall_epoch}")]
    EpochMismatch { epoch: Epoch, wall_epoch: Epoch },
    #[error(
        "the clocks of the operator and the replica differ by more than {OPERATOR_CLOCK_TOLERANCE_MS} ms"
    )]
    ClockMismatch,
    #[error("named_schedules of this replica lacks id {0}, or has other parameters for it")]
    UnknownSchedule(ScheduleId),
    #[error("first_epoch is {first_epoch}, expected {earliest} to {latest}")]
    ReseedEpoch {
        first_epoch: Epoch,
        earliest: Epoch,
        latest: Epoch,
    },
}

impl Replica {
    pub fn open(
        config: &RandomnessConfig,
        schedule: Schedule,
        disk: Arc<dyn Disk>,
        reading: ClockReading,
    ) -> Result<Self> {
        let has_peers = !config.peer_urls.is_empty();
        // A named schedule can be added while the service runs, when no command can write a marker.
        let has_seed_marker = match schedule.id.is_default() {
            true => has_seed_marker(&*disk)?,
            false => config.generates_seeds || !has_peers,
        };
        let can_obtain_state = has_peers || has_seed_marker;
        // Without a marker file, a damaged state is no interrupted first write. A new seed would change the keys.
        let can_replace_state = has_peers || (has_seed_marker && schedule.id.is_default());
        let mut state = match StoredState::load(&*disk) {
            Ok(None) if !can_obtain_state => return Err(RandomnessError::MissingState),
            Err(error) if error.is_corrupt() && can_replace_state => {
                tracing::warn!(%error, "the key state will be replaced");
                None
            }
            result => result?,
        };
        let mut clock = ConfirmedClock::new(
            state.as_ref().map_or(0, |state| state.confirmed_ms),
            state.as_ref().map_or(0, |state| state.peer_drift_ms),
            reading,
            config.max_restart_gap_s.saturating_mul(1000),
            schedule.get_min_length_ms(),
        );
        if let Some(state) = &mut state {
            check_schedule(state, &schedule)?;
            // A peer may have been reseeded during any downtime, however short.
            let verified_epoch = state.last_verified_epoch.unwrap_or(state.keyring.epoch());
            state.last_verified_epoch = has_peers.then_some(verified_epoch);
        }
        if !has_peers {
            // Before the first start no client has used a key, so a wrong clock destroys none.
            let max_gap_s = match &state {
                Some(state) if state.has_started => config.max_restart_gap_s,
                _ => u64::MAX,
            };
            clock.confirm_wall_clock(
                clock.get_time().confirmed_ms,
                max_gap_s.saturating_mul(1000),
            );
        }
        let mut replica = Self {
            schedule,
            disk: Arc::new(Mutex::new(disk)),
            clock,
            keys: None,
            has_unsaved_keys: false,
            has_seed_marker,
            may_be_foreign: false,
            running_save: None,
            has_save_failed: false,
            save_timeout: None,
        };
        if let Some(state) = state {
            replica.install_state(state)?;
        }
        replica.save_timeout = Some(SAVE_TIMEOUT);
        Ok(replica)
    }

    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// Advances the time, and destroys the keys of the epochs that have ended.
    pub fn handle_time(&mut self, reading: ClockReading) {
        self.clock.advance_to(reading);
        self.refresh_keys(false);
    }

    /// The next epoch's key is available shortly before its start, when relays announce it.
    pub fn get_key(&self, epoch: Epoch) -> Result<Arc<ServerKey>, KeyError> {
        // Clients that hold their reports rely on `Destroyed`, so it must be true of the file too.
        if epoch < self.get_saved_keys()?.state.keyring.epoch() {
            return Err(KeyError::Destroyed(epoch));
        }
        let keys = self.get_current_keys()?;
        let index = epoch
            .count_since(keys.get_epoch())
            .ok_or(KeyError::Ended(epoch))?;
        let lead_ms = self.schedule.get_lead_ms()
            + MAX_RELAY_CLOCK_OFFSET_MS.min(self.get_epoch_length_ms() / 10);
        let first_ms = self.schedule.start_ms(epoch).saturating_sub(lead_ms);
        let key = (keys.server_keys.get(index as usize))
            .filter(|_| self.clock.compute_published_ms() >= first_ms)
            .ok_or(KeyError::NotStarted(epoch))?;
        keys.check_verified(epoch)?;
        Ok(key.clone())
    }

    /// Fails unless it serves the current epoch's key.
    pub fn check_keys(&self) -> Result<(), KeyError> {
        self.get_current_keys().map(drop)
    }

    pub fn get_keys_document(&self) -> Result<KeysDocument, KeyError> {
        let keys = self.get_current_keys()?;
        let mut document = keys.document.clone();
        document.unix_time_s = Some(self.clock.compute_published_ms() / 1000);
        // Relays prefetch the next epoch's key, and serve it for the first slot.
        (document.public_keys).retain(|&epoch, _| keys.check_verified(epoch).is_ok());
        Ok(document)
    }

    pub fn get_status(&self) -> ReplicaStatus {
        ReplicaStatus {
            unavailable_reason: self.get_current_keys().err().map(|error| error.to_string()),
            clock_offset_ms: self.clock.compute_offset_ms(),
            seed_generation: self.get_keyring().map_or(0, Keyring::generation),
            // `reseed` takes a listed key as the proof that its seed is stored.
            public_keys: (self.get_saved_keys().iter())
                .flat_map(|keys| keys.document.public_keys.clone())
                .collect(),
        }
    }

    pub fn list_chain_ids(&self) -> Vec<ChainId> {
        self.list_chains().map(|chain| chain.id).collect()
    }

    /// A seed leaves the process only for a peer that does not list it in `known_ids`.
    pub fn build_update(&self, known_ids: &[ChainId]) -> PeerUpdate {
        let chains = self
            .list_chains()
            .filter(|chain| !known_ids.contains(&chain.id));
        PeerUpdate {
            time: self.clock.get_time(),
            chains: chains.cloned().collect(),
            has_time_gap: self.clock.has_gap(),
            lacks_keys: self.keys.is_none(),
            is_unverified: (self.keys.as_ref())
                .is_some_and(|keys| keys.state.last_verified_epoch.is_some()),
            lineage: (self.keys.as_ref())
                .map_or_else(Lineage::default, |keys| Lineage::new(&keys.state)),
        }
    }

    /// Takes the time of an update as soon as it arrives.
    pub fn observe_peer_time(&mut self, peer_index: usize, update: &PeerUpdate) {
        (self.clock).observe_peer(peer_index, update.time, update.has_time_gap);
        self.refresh_keys(false);
    }

    /// Takes the seeds of one poll of all peers, with `None` for each that is unreachable.
    pub fn merge_updates(&mut self, updates: Vec<Option<PeerUpdate>>) {
        let has_all_answers = updates.iter().all(Option::is_some);
        let updates = updates.into_iter().flatten();
        let mut updates = Vec::from_iter(updates.filter(|update| !update.lacks_keys));
        let state = self.keys.as_ref().map(|keys| &keys.state);
        let has_foreign_peer = remove_foreign_updates(state, &mut updates);
        // Such a peer counts as down. A replica that a peer has verified since its start is not the wrong one.
        let is_complete = has_all_answers && !has_foreign_peer;
        self.may_be_foreign |=
            has_foreign_peer && state.is_some_and(|state| state.last_verified_epoch.is_some());
        // A reseed skips one replica at most, so any two states together have every reseed. An empty
        // replica copies nothing less, because its copy would count as the second state.
        let has_every_reseed = is_complete
            || updates.len() + usize::from(self.keys.is_some()) >= 2
            || updates.iter().any(|update| !update.is_unverified);
        if !has_every_reseed {
            return;
        }
        let (chains, lineages): (Vec<_>, Vec<_>) = (updates
            .into_iter()
            .map(|update| (update.chains, update.lineage)))
        .unzip();
        self.insert_chains(chains.into_iter().flatten().collect());
        if let Some(keys) = &mut self.keys {
            adopt_service_id(&mut keys.state, &lineages, is_complete);
        }
        self.mark_keys_verified();
        if is_complete && self.has_seed_marker && self.keys.is_none() {
            tracing::info!("generating the first seed, because no replica has one");
            self.clock.confirm_agreed_time();
            let state = StoredState::generate(self.schedule, self.clock.get_time().confirmed_ms);
            log_save_error(self.install_state(state));
        }
    }

    /// Adopts the wall clock, if it agrees with the operator's `epoch` and `operator_ms`.
    pub fn confirm_epoch(&mut self, epoch: Epoch, operator_ms: u64) -> Result<(), CommandError> {
        let wall_epoch = self.schedule.epoch_at(self.clock.get_time().wall_ms);
        if epoch != wall_epoch {
            return Err(CommandError::EpochMismatch { epoch, wall_epoch });
        }
        if !self
            .clock
            .confirm_wall_clock(operator_ms, OPERATOR_CLOCK_TOLERANCE_MS)
        {
            return Err(CommandError::ClockMismatch);
        }
        self.refresh_keys(false);
        self.mark_keys_verified();
        Ok(())
    }

    /// Derives the keys from `first_epoch` on from a new seed. A repeated `id` changes nothing.
    pub fn reseed(&mut self, first_epoch: Epoch, id: ChainId) -> Result<(), CommandError> {
        let key_epoch = self.get_current_keys()?.get_epoch();
        let lead_ms = MAX_RESEED_LEAD_MS.min(self.get_epoch_length_ms() / 2);
        let imminent_epoch =
            (self.schedule).epoch_at(self.compute_latest_ms().saturating_add(lead_ms));
        let earliest = imminent_epoch.max(key_epoch).next();
        let latest = key_epoch.saturating_add(FUTURE_KEY_COUNT);
        if !(earliest..=latest).contains(&first_epoch) {
            return Err(CommandError::ReseedEpoch {
                first_epoch,
                earliest,
                latest,
            });
        }
        self.insert_chains(vec![Chain::generate(id, first_epoch)]);
        self.get_saved_keys()?;
        Ok(())
    }

    /// Repeats a failed write, and limits the confirmed time that a crash loses. No request depends on
    /// the latter, so the guard `replica` is dropped before that write.
    pub fn save_state_if_due(mut replica: impl DerefMut<Target = Self>) {
        if replica.has_unsaved_keys {
            return log_save_error(replica.save_state());
        }
        let interval_ms = MAX_SAVE_INTERVAL_MS.min(replica.get_epoch_length_ms() / 20);
        let (confirmed_ms, disk) = (replica.clock.get_time().confirmed_ms, replica.disk.clone());
        let peer_drift_ms = replica.clock.get_peer_drift_ms();
        if let Some(Keys { state, .. }) = &mut replica.keys
            && state.confirmed_ms.abs_diff(confirmed_ms) >= interval_ms
        {
            (state.confirmed_ms, state.peer_drift_ms) = (confirmed_ms, peer_drift_ms);
            let (disk, save) = (disk.lock(), state.prepare_save());
            drop(replica);
            log_save_error(save(&**disk).map_err(Into::into));
            erase_stack();
        }
    }

    /// Fails after `save_timeout`, because every request waits for it. The write continues, and a
    /// later call takes its result.
    pub fn save_state(&mut self) -> Result<()> {
        let save = match self.running_save.take() {
            Some(save) => save,
            None => match self.start_save() {
                Some(save) => save,
                None => return Ok(()),
            },
        };
        let timeout = match self.save_timeout {
            None => Duration::MAX,
            Some(_) if self.has_save_failed => Duration::ZERO,
            Some(timeout) => timeout.saturating_sub(save.start_time.elapsed()),
        };
        let Ok(result) = save.result.recv_timeout(timeout) else {
            self.running_save = Some(save);
            self.has_save_failed = true;
            return Err(StorageError::io(STATE_FILE_NAME, io::ErrorKind::TimedOut.into()).into());
        };
        if save.is_outdated {
            return self.save_state();
        }
        self.has_save_failed = result.is_err();
        result?;
        (self.has_seed_marker, self.has_unsaved_keys) = (false, false);
        Ok(())
    }

    fn start_save(&mut self) -> Option<RunningSave> {
        let state = &mut self.keys.as_mut()?.state;
        state.confirmed_ms = self.clock.get_time().confirmed_ms;
        state.peer_drift_ms = self.clock.get_peer_drift_ms();
        state.has_started = true;
        let (save, disk, has_seed_marker) = (
            state.prepare_save(),
            self.disk.clone(),
            self.has_seed_marker,
        );
        erase_stack();
        let (sender, result) = mpsc::channel();
        std::thread::spawn(move || {
            let disk = disk.lock();
            let result = save(&**disk).map_err(RandomnessError::from);
            erase_stack();
            _ = sender.send(result.and_then(|()| match has_seed_marker {
                true => Ok(remove_seed_marker(&**disk)?),
                false => Ok(()),
            }));
        });
        Some(RunningSave {
            result,
            start_time: Instant::now(),
            is_outdated: false,
        })
    }

    /// A crash before the next save only repeats the verification.
    fn mark_keys_verified(&mut self) {
        self.may_be_foreign = false;
        if let Some(keys) = &mut self.keys {
            keys.state.last_verified_epoch = None;
        }
    }

    fn insert_chains(&mut self, chains: Vec<Chain>) {
        let mut has_new_chain = false;
        for chain in chains {
            has_new_chain |= match &mut self.keys {
                Some(keys) => keys.state.keyring.insert_chain(chain),
                None => {
                    let state = StoredState::new(&self.schedule, 0, chain);
                    self.keys = Some(Keys::new(state, self.schedule.id.get_first_epoch()));
                    true
                }
            };
        }
        self.refresh_keys(has_new_chain);
    }

    fn refresh_keys(&mut self, has_new_chain: bool) {
        let epoch = self.get_confirmed_epoch();
        if let Some(keys) = self
            .keys
            .take_if(|keys| has_new_chain || keys.state.keyring.epoch() < epoch)
        {
            log_save_error(self.install_state(keys.state));
        }
        let agreed_epoch = self.get_agreed_epoch();
        let is_outdated =
            |keys: &mut Keys| keys.get_epoch() != agreed_epoch.max(keys.state.keyring.epoch());
        if let Some(keys) = self.keys.take_if(is_outdated) {
            self.keys = Some(Keys::new(keys.state, agreed_epoch));
            erase_stack();
        }
    }

    fn install_state(&mut self, mut state: StoredState) -> Result<()> {
        let first_chain = (state.keyring.chains()).find(|chain| chain.id.generation == 0);
        state.service_id = state.service_id.or(first_chain.map(|chain| chain.id));
        state.keyring.advance_to(self.get_confirmed_epoch());
        tracing::info!(epoch = %state.keyring.epoch(), seed_generation = state.keyring.generation(), "derived epoch key");
        self.keys = Some(Keys::new(state, self.get_agreed_epoch()));
        self.has_unsaved_keys = true;
        if let Some(save) = &mut self.running_save {
            save.is_outdated = true;
        }
        self.save_state()
    }

    fn get_current_keys(&self) -> Result<&Keys, KeyError> {
        let keys = self.get_saved_keys()?;
        let key_epoch = keys.get_epoch();
        let wall_epoch = self.schedule.epoch_at(self.clock.get_time().wall_ms);
        if wall_epoch > key_epoch {
            return Err(KeyError::Unconfirmed {
                key_epoch,
                wall_epoch,
            });
        }
        keys.check_verified(key_epoch)?;
        Ok(keys)
    }

    fn get_saved_keys(&self) -> Result<&Keys, KeyError> {
        if self.may_be_foreign {
            return Err(KeyError::ForeignState);
        }
        if self.has_unsaved_keys {
            return Err(KeyError::Unsaved);
        }
        match &self.keys {
            Some(keys) => Ok(keys),
            None if self.has_seed_marker => Err(KeyError::Unseeded),
            None => Err(KeyError::MissingState),
        }
    }

    fn get_keyring(&self) -> Option<&Keyring> {
        self.keys.as_ref().map(|keys| &keys.state.keyring)
    }

    fn list_chains(&self) -> impl Iterator<Item = &Chain> {
        self.get_keyring().into_iter().flat_map(Keyring::chains)
    }

    fn get_confirmed_epoch(&self) -> Epoch {
        self.schedule.epoch_at(self.clock.get_time().confirmed_ms)
    }

    fn get_agreed_epoch(&self) -> Epoch {
        self.schedule.epoch_at(self.clock.compute_agreed_ms())
    }

    fn compute_latest_ms(&self) -> u64 {
        (self.clock.compute_agreed_ms()).max(self.clock.get_time().wall_ms)
    }

    fn get_epoch_length_ms(&self) -> u64 {
        self.schedule.get_min_length_ms()
    }
}

/// An edited schedule would renumber the epochs, and so destroy the current key.
fn check_schedule(state: &StoredState, schedule: &Schedule) -> Result<()> {
    if (state.epoch_origin_s, state.epoch_length_s) == (schedule.origin_s, schedule.length_s) {
        return Ok(());
    }
    let table = if schedule.id.is_default() {
        "epochs"
    } else {
        "named_schedules"
    };
    Err(RandomnessError::Config(format!(
        "{table}.origin_s and {table}.length_s are {} and {}, but the key state was created with {} and {}",
        schedule.origin_s, schedule.length_s, state.epoch_origin_s, state.epoch_length_s
    )))
}

/// The write is repeated by [`Replica::save_state_if_due`].
fn log_save_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::error!(%error, "cannot write the key state");
    }
}
