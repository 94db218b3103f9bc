//! What the bulk submitter persists. It creates one secret per epoch, and never a second.

use std::collections::BTreeMap;

use asterism_client_core::StoredState;
use asterism_client_core::encoding::{decode_state, encode_state, read_version};
use asterism_client_core::sealing::{SealedReport, SecretBytes};
use asterism_client_core::services::{EpochKey, Numbering};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::STORE_VERSION;
use super::imports::{ContentDigest, ImportV1, Imports};
use super::requests::get_metric_id;
use super::shares::{Consistency, SegmentedShareSet};
use crate::store::read_state;
use crate::{ClientError, Result, SegmentStore, create_generator};

#[derive(Default, Serialize, Deserialize)]
pub struct BulkState {
    pub numbering: Option<Numbering>,
    pub key: Option<EpochKey>,
    /// Each client's secret derives from this one and its ID. `None` if it is lost or erased.
    pub root_secret: Option<SecretBytes>,
    /// A lost state may have held a secret for the next epoch to be pinned.
    has_lost_secret: bool,
    pub shares: SegmentedShareSet,
    /// Not persisted, so that restoring the segment ends the refusal.
    #[serde(skip)]
    has_lost_segment: bool,
    pub outbox: Vec<SealedReport>,
    pub imports: Imports,
    /// Whether `007` is the client `7`. It is fixed for an epoch, and follows the state from version 5.
    #[serde(skip)]
    pub ignores_leading_zeros: bool,
}

/// The state of releases 0.2.0 and 0.3.0.
#[derive(Deserialize)]
struct Version2 {
    numbering: Option<Numbering>,
    key: Option<EpochKey>,
    root_secret: Option<SecretBytes>,
    has_lost_secret: bool,
    shares: SegmentedShareSet,
    outbox: Vec<SealedReport>,
    import: Option<ImportV1>,
    suspended_imports: BTreeMap<ContentDigest, usize>,
}

/// The state of release 0.1.0.
#[derive(Deserialize)]
struct Version1 {
    key: Option<EpochKey>,
    root_secret: SecretBytes,
    shares: SegmentedShareSet,
    outbox: Vec<SealedReport>,
    import: Option<ImportV1>,
    suspended_imports: BTreeMap<ContentDigest, usize>,
}

impl BulkState {
    /// Saves a first state if `store` is empty. If `has_existed`, that state has lost its secret.
    pub fn initialize_store(store: &mut dyn SegmentStore, has_existed: bool) -> Result<()> {
        if !matches!(read_state(store), Ok(None)) {
            return Ok(());
        }
        let mut state = Self::load(store)?;
        state.has_lost_secret |= has_existed;
        state.save(store)
    }

    pub fn load(store: &mut dyn SegmentStore) -> Result<Self> {
        let state = match StoredState::from_read_result(&read_state(store))? {
            StoredState::New => {
                // A segment without a state, even a damaged one, shows that there was a state.
                matches!(store.load_segment(0), Ok(None)).then(Self::default)
            }
            StoredState::Saved(bytes) => match read_version(bytes, STORE_VERSION)? {
                Some(1) => decode_state(bytes).map(Self::from_version_1),
                Some(2) => decode_state(bytes).map(Self::from_version_2),
                Some(3) => decode_state(bytes).map(Self::from_version_3),
                Some(4) => decode_state(bytes).map(Self::from_version_4),
                _ => decode_state(bytes).map(|(mut state, epochs, ignores_zeros): (Self, _, _)| {
                    (state.imports.first_epochs, state.ignores_leading_zeros) =
                        (epochs, ignores_zeros);
                    state
                }),
            },
            StoredState::Lost => None,
        };
        let Some(mut state) = state else {
            return Ok(Self {
                has_lost_secret: true,
                ..Self::default()
            });
        };
        let epoch = state.key.map(|key| key.epoch);
        let consistency = state.shares.load_shares(store, epoch, &state.outbox)?;
        state.has_lost_secret |= consistency == Consistency::StateOutdated;
        state.has_lost_segment = consistency != Consistency::Complete;
        Ok(state)
    }

    pub fn save(&self, store: &mut dyn SegmentStore) -> Result<()> {
        let value = (self, &self.imports.first_epochs, self.ignores_leading_zeros);
        (store.save_state(&encode_state(STORE_VERSION, &value))).map_err(ClientError::Store)
    }

    /// Returns whether `key` starts a new epoch, or an error if no report may be sealed under it.
    pub fn pin_epoch(
        &mut self,
        key: EpochKey,
        numbering: Numbering,
        store: &mut dyn SegmentStore,
    ) -> Result<bool> {
        let is_new_epoch = (self.key).map_or(Ok(true), |pinned| pinned.check_successor(key))?;
        self.numbering = Some(numbering);
        if is_new_epoch {
            (self.key, self.ignores_leading_zeros) = (Some(key), true);
            self.root_secret = (!std::mem::take(&mut self.has_lost_secret))
                .then(|| Zeroizing::new(create_generator().random()));
            (self.shares, self.has_lost_segment) = Default::default();
            // The stored state must stop referring to the segments before they are removed.
            self.save(store)?;
            // After a loss they stay, so that restoring the state from a backup repairs the store.
            if self.root_secret.is_some() {
                store.remove_segments().map_err(ClientError::Store)?;
            }
        }
        if self.root_secret.is_none() || self.has_lost_segment {
            return Err(ClientError::SecretLost(key.epoch));
        }
        Ok(is_new_epoch)
    }

    /// Moves the shares of the outbox to a segment, and keeps only `remaining_reports`.
    pub fn replace_outbox(
        &mut self,
        remaining_reports: Vec<SealedReport>,
        store: &mut dyn SegmentStore,
    ) -> Result<()> {
        if remaining_reports.len() < self.outbox.len() {
            let epoch = self.key.map(|key| key.epoch);
            self.shares.append_segment(store, epoch, &self.outbox)?;
        }
        self.outbox = remaining_reports;
        self.save(store)
    }

    pub fn erase_content(self, store: &mut dyn SegmentStore) -> Result<()> {
        let tombstone = Self {
            numbering: self.numbering,
            key: self.key,
            has_lost_secret: self.has_lost_secret,
            ..Self::default()
        };
        tombstone.save(store)?;
        store.remove_segments().map_err(ClientError::Store)
    }

    fn from_version_1(state: Version1) -> Self {
        Self::from_version_2(Version2 {
            numbering: None,
            key: state.key,
            root_secret: state.key.map(|_| state.root_secret),
            has_lost_secret: false,
            shares: state.shares,
            outbox: state.outbox,
            import: state.import,
            suspended_imports: state.suspended_imports,
        })
    }

    fn from_version_2(state: Version2) -> Self {
        let pending_id = state.outbox.last().and_then(get_metric_id);
        Self::from_version_4(Self {
            ignores_leading_zeros: false,
            numbering: state.numbering,
            key: state.key,
            root_secret: state.root_secret,
            has_lost_secret: state.has_lost_secret,
            shares: state.shares,
            has_lost_segment: false,
            outbox: state.outbox,
            imports: Imports::from_version_1(state.import, state.suspended_imports, pending_id),
        })
    }

    /// Release 0.3.1 stored the same fields, but `submit` now refuses some files that it accepted.
    fn from_version_3(mut state: Self) -> Self {
        state.imports.mark_all_migrated();
        Self::from_version_4(state)
    }

    /// No unfinished import has sealed a report after the last pinned epoch.
    fn from_version_4(mut state: Self) -> Self {
        if let Some(key) = state.key {
            state.imports.assign_first_epochs(key.epoch);
        }
        state
    }
}
