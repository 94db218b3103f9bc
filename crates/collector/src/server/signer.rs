//! Signs the configuration with the keys of `collector.signing_key_path`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_envelope::{EpochConfiguration, MAX_SIGNATURE_COUNT, SigningKey, VerificationKey};
use asterism_protocol::Epoch;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::CollectorError;
use crate::key_file::{KeyEntry, read_seed_file};

/// The current and the next epoch of each schedule.
const MAX_DOCUMENT_COUNT: usize = 16;

/// The key file, and the signer of its last content.
pub(crate) struct SignerFile {
    path: PathBuf,
    last_signer: Mutex<Option<Arc<Signer>>>,
}

pub(crate) struct Signer {
    entries: Vec<KeyEntry>,
    keys: Vec<SigningKey>,
    /// Each relay requests the same documents once per second.
    documents: Mutex<BTreeMap<Epoch, (EpochConfiguration, Bytes)>>,
}

impl SignerFile {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            last_signer: Mutex::default(),
        }
    }

    /// Reads the file, which blocks, so that a rotation takes effect at once.
    pub fn load_signer(&self) -> Result<Arc<Signer>, CollectorError> {
        let entries = read_entries(&self.path)?;
        let mut last_signer = self.last_signer.lock();
        let seeds = entries.iter().map(|entry| &entry.seed);
        last_signer.take_if(|signer| !seeds.eq(signer.entries.iter().map(|entry| &entry.seed)));
        let create_signer = || {
            Arc::new(Signer {
                keys: Vec::from_iter(
                    entries
                        .iter()
                        .map(|entry| SigningKey::from_seed(&entry.seed)),
                ),
                entries,
                documents: Mutex::default(),
            })
        };
        Ok(last_signer.get_or_insert_with(create_signer).clone())
    }
}

impl Signer {
    pub fn list_verification_keys(&self) -> Vec<VerificationKey> {
        Vec::from_iter(self.keys.iter().map(SigningKey::to_verification_key))
    }

    pub fn sign_configuration(&self, configuration: EpochConfiguration) -> Bytes {
        let mut documents = self.documents.lock();
        if let Some((signed, document)) = documents.get(&configuration.epoch)
            && *signed == configuration
        {
            return document.clone();
        }
        if documents.len() > MAX_DOCUMENT_COUNT {
            documents.clear();
        }
        let document = Bytes::from(configuration.sign(&self.keys));
        documents.insert(configuration.epoch, (configuration, document.clone()));
        document
    }
}

fn read_entries(path: &Path) -> Result<Vec<KeyEntry>, CollectorError> {
    let entries = read_seed_file(path).and_then(|entries| match entries.len() {
        count if count > MAX_SIGNATURE_COUNT => Err(format!(
            "it has {count} keys, expected at most {MAX_SIGNATURE_COUNT}"
        )),
        _ => Ok(entries),
    });
    entries.map_err(|reason| CollectorError::SigningKey {
        path: path.to_owned(),
        reason,
    })
}

/// Returns the public key of the first key in a file for [`signing_key_path`](crate::CollectorConfig).
pub fn read_verification_key(path: &Path) -> Result<VerificationKey, CollectorError> {
    Ok(SigningKey::from_seed(&read_entries(path)?[0].seed).to_verification_key())
}
