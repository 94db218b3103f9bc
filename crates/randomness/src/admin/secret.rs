//! The file `replica.key`.

use std::path::Path;

use asterism_credentials::{read_text_file, watch_files};
use asterism_storage::{Disk, StorageError};
use sha2::{Digest, Sha512};
use tokio::sync::watch;
use zeroize::Zeroizing;

use crate::replica::{SecretBytes, generate_secret_bytes};
use crate::setup::open_disk;

/// Returns the bearer token with which a relay sends merged requests to the service whose
/// `replica.key` is at `secret_path`. Its holder has no quota, so the cluster must never have it.
pub fn derive_forwarding_token(secret_path: &Path) -> crate::Result<Zeroizing<String>> {
    Ok(ReplicaSecret::load(secret_path)?.derive_forwarding_token())
}

/// The current content of `replica.key`, or `None` while the file is unreadable or invalid.
pub(crate) type WatchedSecret = watch::Receiver<Option<ReplicaSecret>>;

/// The secret that all replicas and their operator share. The cluster never has it.
pub(crate) struct ReplicaSecret(pub(super) SecretBytes);

impl ReplicaSecret {
    pub fn generate() -> Self {
        Self(generate_secret_bytes())
    }

    /// Reloads `path` in the background, so that replacing the file revokes the earlier secret.
    pub fn watch(path: &Path) -> Result<WatchedSecret, StorageError> {
        let path = path.to_owned();
        watch_files(vec![path.clone()], move || Self::load(&path).map(Some))
    }

    pub fn derive_forwarding_token(&self) -> Zeroizing<String> {
        let hasher = Sha512::new_with_prefix("asterism forwarding token");
        let digest = hasher.chain_update(self.0.as_slice()).finalize();
        Zeroizing::new(hex::encode(&digest[..32]))
    }

    pub fn save(&self, path: &Path) -> Result<(), StorageError> {
        let convert_error = |error| StorageError::io(path, error);
        let absolute_path = std::path::absolute(path).map_err(convert_error)?;
        let (Some(directory), Some(name)) = (absolute_path.parent(), absolute_path.file_name())
        else {
            return Err(convert_error(std::io::ErrorKind::InvalidFilename.into()));
        };
        let disk = open_disk(directory)?;
        let file = disk.create_file(name.as_ref()).map_err(convert_error)?;
        file.write_at(0, Zeroizing::new(hex::encode(self.0.as_slice())).as_bytes())
            .and_then(|()| file.sync())
            .and_then(|()| disk.sync_directory(Path::new("")))
            .map_err(convert_error)
    }

    fn load(path: &Path) -> Result<Self, StorageError> {
        let text = read_text_file(path).map_err(|error| StorageError::io(path, error))?;
        let mut bytes = SecretBytes::default();
        hex::decode_to_slice(text.trim(), bytes.as_mut_slice())
            .map_err(|_| StorageError::corrupt(path, "expected 64 hexadecimal digits"))?;
        Ok(Self(bytes))
    }
}
