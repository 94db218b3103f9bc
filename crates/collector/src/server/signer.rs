//! Signs the configuration with the keys of `collector.signing_key_path`.

use std::collections::BTreeMap;
use std::path::Path;

use asterism_credentials::watch_files;
use asterism_envelope::{EpochConfiguration, MAX_SIGNATURE_COUNT, SigningKey, VerificationKey};
use asterism_protocol::Epoch;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::CollectorError;
use crate::key_file::read_seed_file;

/// The current and the next epoch of each schedule.
const MAX_DOCUMENT_COUNT: usize = 16;

pub(crate) struct Signer {
    /// Empty while the file is missing or unusable.
    keys: watch::Receiver<Vec<SigningKey>>,
    /// Each relay requests the same documents once per second.
    documents: Mutex<BTreeMap<Epoch, SignedDocument>>,
}

struct SignedDocument {
    configuration: EpochConfiguration,
    verification_keys: Vec<VerificationKey>,
    bytes: Bytes,
}

impl Signer {
    /// Follows the file at `path`, so that a rotation needs no restart.
    pub fn watch_keys(path: &Path) -> Result<Self, CollectorError> {
        let path = path.to_owned();
        let keys = watch_files(vec![path.clone()], move || match path.exists() {
            true => load_signing_keys(&path),
            false => Ok(Vec::new()),
        })?;
        Ok(Self {
            keys,
            documents: Mutex::default(),
        })
    }

    pub fn list_verification_keys(&self) -> Vec<VerificationKey> {
        list_verification_keys(&self.keys.borrow())
    }

    /// Returns `None` without a key.
    pub fn sign_configuration(&self, configuration: EpochConfiguration) -> Option<Bytes> {
        let (keys, mut documents) = (self.keys.borrow(), self.documents.lock());
        keys.first()?;
        let verification_keys = list_verification_keys(&keys);
        if let Some(document) = documents.get(&configuration.epoch)
            && document.configuration == configuration
            && document.verification_keys == verification_keys
        {
            return Some(document.bytes.clone());
        }
        if documents.len() > MAX_DOCUMENT_COUNT {
            documents.clear();
        }
        let bytes = Bytes::from(configuration.sign(&keys));
        let document = SignedDocument {
            configuration,
            verification_keys,
            bytes: bytes.clone(),
        };
        documents.insert(document.configuration.epoch, document);
        Some(bytes)
    }
}

fn list_verification_keys(keys: &[SigningKey]) -> Vec<VerificationKey> {
    keys.iter().map(SigningKey::to_verification_key).collect()
}

/// Returns the keys that sign the configuration.
fn load_signing_keys(path: &Path) -> Result<Vec<SigningKey>, CollectorError> {
    let seeds = read_seed_file(path).and_then(|seeds| match seeds.len() {
        count if count > MAX_SIGNATURE_COUNT => Err(format!(
            "it has {count} keys, expected at most {MAX_SIGNATURE_COUNT}"
        )),
        _ => Ok(seeds),
    });
    let seeds = seeds.map_err(|reason| CollectorError::SigningKey {
        path: path.to_owned(),
        reason,
    })?;
    Ok(seeds
        .iter()
        .map(|entry| SigningKey::from_seed(&entry.seed))
        .collect())
}

/// Returns the public key of the first key in a file for [`signing_key_path`](crate::CollectorConfig).
pub fn read_verification_key(path: &Path) -> Result<VerificationKey, CollectorError> {
    Ok(load_signing_keys(path)?[0].to_verification_key())
}
