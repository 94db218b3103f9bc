//! The keys that a replica serves.

use std::sync::Arc;

use asterism_oprf::ServerKey;
use asterism_protocol::{Epoch, KeysDocument, PublicKeyBytes};

use super::{FUTURE_KEY_COUNT, KeyError, StoredState};

/// The stored state and what is derived from it.
pub(super) struct Keys {
    pub state: StoredState,
    /// Of the current epoch and the next one.
    pub server_keys: [Arc<ServerKey>; 2],
    pub document: KeysDocument,
}

impl Keys {
    /// Serves `agreed_epoch` unless its key is destroyed. `state` keeps the earlier seeds.
    pub fn new(state: StoredState, agreed_epoch: Epoch) -> Self {
        let mut keyring = state.keyring.clone();
        keyring.advance_to(agreed_epoch);
        let current_epoch = keyring.epoch();
        let public_keys = current_epoch
            .iterate_through(current_epoch.saturating_add(FUTURE_KEY_COUNT))
            .map(|epoch| {
                (
                    epoch,
                    PublicKeyBytes(*keyring.derive_key(epoch).public_key().as_bytes()),
                )
            })
            .collect();
        Self {
            server_keys: [current_epoch, current_epoch.next()]
                .map(|epoch| Arc::new(keyring.derive_key(epoch))),
            document: KeysDocument {
                current_epoch,
                oldest_key_epoch: Some(state.keyring.epoch()),
                public_keys,
                unix_time_s: None,
                seed_generation: Some(keyring.generation()),
                named_schedules: Vec::new(),
            },
            state,
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.document.current_epoch
    }

    pub fn check_verified(&self, epoch: Epoch) -> Result<(), KeyError> {
        match self.state.last_verified_epoch {
            Some(last_epoch) if last_epoch < epoch => Err(KeyError::Unverified(last_epoch)),
            _ => Ok(()),
        }
    }
}
