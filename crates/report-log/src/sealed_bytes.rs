//! The encryption of an epoch's other objects, which end with its key as the streams do.
//!
//! The format is a version byte, a random nonce, and the content under AES-256-GCM with a key for
//! this object alone.

use aws_lc_rs::aead;
use bytes::Bytes;

use crate::object::{ObjectError, derive_key};

const VERSION: u8 = 1;

/// Encrypts `content` for the object at `key`. `nonce` must be random.
pub fn seal_bytes(
    key: &str,
    epoch_key: &[u8; 32],
    nonce: [u8; aead::NONCE_LEN],
    mut content: Vec<u8>,
) -> Bytes {
    let unique_nonce = aead::Nonce::assume_unique_for_key(nonce);
    derive_key(epoch_key, key.as_bytes())
        .seal_in_place_append_tag(unique_nonce, aead::Aad::empty(), &mut content)
        .expect("an object is far below the limit of AES-GCM");
    [&[VERSION], &nonce[..], &content].concat().into()
}

/// The inverse of [`seal_bytes`].
pub fn open_bytes(key: &str, epoch_key: &[u8; 32], object: &[u8]) -> Result<Vec<u8>, ObjectError> {
    let ([version, nonce @ ..], ciphertext) = (object
        .split_first_chunk::<{ 1 + aead::NONCE_LEN }>())
    .ok_or(ObjectError::DamagedHeader)?;
    if *version != VERSION {
        return Err(ObjectError::UnknownVersion(*version));
    }
    let (nonce, mut content) = (aead::Nonce::from(nonce), ciphertext.to_vec());
    let size_bytes = derive_key(epoch_key, key.as_bytes())
        .open_in_place(nonce, aead::Aad::empty(), &mut content)
        .map_err(|_| ObjectError::DamagedReports)?
        .len();
    content.truncate(size_bytes);
    Ok(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_open_only_with_their_key_and_epoch_key() {
        let object = seal_bytes("epochs/1/a", &[1; 32], [2; 12], b"content".into());
        let open_object = |key, byte| open_bytes(key, &[byte; 32], &object);
        assert_eq!(open_object("epochs/1/a", 1), Ok(b"content".into()));
        assert!(open_object("epochs/1/b", 1).is_err());
        assert!(open_object("epochs/1/a", 0).is_err());
    }
}
