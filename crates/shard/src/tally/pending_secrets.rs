//! The secrets that are recovered, and that the report log may still lack.
//!
//! Whether a group opens can depend on the order of its shares, so a rebuild may not recover a secret
//! again. The group therefore stays sealed until the leader has logged the secret, and has committed
//! it as a [`Command::Secrets`](crate::Command::Secrets). See `journal/secret-before-its-row.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::schedule::GroupKeyBytes;
use crate::SecretPage;
use crate::query::clamp_page_bytes;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingSecrets {
    /// The encoded secret of each group.
    secrets: BTreeMap<GroupKeyBytes, Vec<u8>>,
    size_bytes: usize,
}

impl PendingSecrets {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.secrets.is_empty()
    }

    pub fn read_page(&self, max_bytes: u32) -> SecretPage {
        let mut secrets = Vec::new();
        for secret in self.secrets.values() {
            if secrets.len() >= clamp_page_bytes(max_bytes) {
                break;
            }
            secrets.extend_from_slice(secret);
        }
        SecretPage {
            secrets: secrets.into(),
            next_cursor: 0,
        }
    }

    pub(super) fn contains(&self, key: GroupKeyBytes) -> bool {
        self.secrets.contains_key(&key)
    }

    pub(super) fn insert_secret(&mut self, key: GroupKeyBytes, secret: Vec<u8>) {
        self.remove_secret(key);
        self.size_bytes = self.size_bytes.saturating_add(secret.len());
        self.secrets.insert(key, secret);
    }

    /// Returns whether the group has had a pending secret.
    pub(super) fn remove_secret(&mut self, key: GroupKeyBytes) -> bool {
        let secret = self.secrets.remove(&key);
        self.size_bytes = (self.size_bytes).saturating_sub(secret.as_ref().map_or(0, Vec::len));
        secret.is_some()
    }
}
