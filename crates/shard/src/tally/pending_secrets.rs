//! The secrets that are recovered, and that the report log may still lack.
//!
//! Whether a group opens can depend on the order of its shares, so a rebuild may not recover a secret
//! again. The group therefore stays sealed until the leader has logged the secret, and has committed
//! it as a [`Command::Secrets`](crate::Command::Secrets). See `journal/secret-before-its-row.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::schedule::GroupKeyBytes;
use crate::SecretPage;
use crate::query::clamp_page_bytes;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingSecrets {
    /// The encoded secret of each group, after its number in the order of the recoveries.
    secrets: BTreeMap<GroupKeyBytes, (u64, Vec<u8>)>,
    next_number: u64,
    size_bytes: usize,
}

impl PendingSecrets {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.secrets.is_empty()
    }

    /// Returns the range from the number of the oldest pending secret to that of the next recovery.
    pub fn get_number_range(&self) -> Range<u64> {
        let numbers = self.secrets.values().map(|&(number, _)| number);
        numbers.min().unwrap_or(self.next_number)..self.next_number
    }

    pub fn read_page(&self, max_bytes: u32) -> SecretPage {
        let mut secrets = Vec::new();
        for (_, secret) in self.secrets.values() {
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
        self.secrets.insert(key, (self.next_number, secret));
        self.next_number = self.next_number.saturating_add(1);
    }

    /// Returns whether the group has had a pending secret.
    pub(super) fn remove_secret(&mut self, key: GroupKeyBytes) -> bool {
        let secret = self.secrets.remove(&key).map(|(_, secret)| secret);
        self.size_bytes = (self.size_bytes).saturating_sub(secret.as_ref().map_or(0, Vec::len));
        secret.is_some()
    }
}
