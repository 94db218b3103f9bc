//! Derivation of a layer's key and tag from its secret.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::field::FieldElement;
use crate::report::{copy_prefix, encode_length};
use crate::{Epoch, Metric, Tag};

/// Size of a [`LayerKey`].
pub const KEY_SIZE_BYTES: usize = 16;

/// AES-128-GCM key of all layers of one group.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct LayerKey(pub [u8; KEY_SIZE_BYTES]);

impl fmt::Debug for LayerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LayerKey(..)")
    }
}

pub(crate) fn derive_key(secret: FieldElement) -> LayerKey {
    let mut hasher = Sha256::new_with_prefix(b"asterism-v1 key");
    hasher.update(secret.to_bytes());
    let digest = Zeroizing::new(<[u8; 32]>::from(hasher.finalize()));
    LayerKey(copy_prefix(&*digest))
}

pub(crate) fn derive_tag(
    metric: &Metric,
    epoch: Epoch,
    parent_tag: Tag,
    secret: FieldElement,
    value: &[u8],
) -> Tag {
    let mut hasher = Sha256::new_with_prefix(b"asterism-v1 tag");
    hasher.update(metric.digest());
    hasher.update(epoch.number().to_be_bytes());
    hasher.update(parent_tag.0);
    hasher.update(secret.to_bytes());
    hasher.update(encode_length(value));
    hasher.update(value);
    Tag(copy_prefix(&hasher.finalize()))
}
