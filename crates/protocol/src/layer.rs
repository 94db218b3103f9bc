//! Layout and authenticated encryption of one layer: `tag || share || ciphertext || GCM tag`.
//!
//! A *record* is a layer detached from its report: its [`LayerContext`] followed by the layer.

use std::fmt;
use std::sync::LazyLock;

use sha2::{Digest, Sha256};

use crate::gcm::{GcmTag, KeySchedule, Nonce};
use crate::layout::MIN_LAYER_SIZE_BYTES;
use crate::report::copy_prefix;
use crate::{
    HEADER_SIZE_BYTES, LayerFormat, LayerKey, Layout, MAX_ATTRIBUTE_COUNT, NONCE_SIZE_BYTES, Share,
    TAG_SIZE_BYTES, Tag,
};

/// Size of a [`LayerContext`].
pub const LAYER_CONTEXT_SIZE_BYTES: usize = SHARE_DIGEST_OFFSET + SHARE_DIGEST_SIZE_BYTES;

const SHARE_DIGEST_SIZE_BYTES: usize = 16;
const SHARE_DIGEST_OFFSET: usize = HEADER_SIZE_BYTES + TAG_SIZE_BYTES;
const AAD_SIZE_BYTES: usize = LAYER_CONTEXT_SIZE_BYTES + TAG_SIZE_BYTES;

/// Splits `report` into the context of its first layer and that layer. Returns `None` if it is too
/// short to contain a layer.
#[inline]
pub fn split_report(report: &mut [u8]) -> Option<(LayerContext, &mut [u8])> {
    let (header, layer) = report.split_first_chunk_mut()?;
    (layer.len() >= MIN_LAYER_SIZE_BYTES).then_some((LayerContext::from_header(header), layer))
}

/// Splits `record` into its context and its layer. Returns `None` if it is too short to contain a
/// layer.
#[inline]
pub fn split_record(record: &mut [u8]) -> Option<(LayerContext, &mut [u8])> {
    let (context, layer) = record.split_first_chunk_mut()?;
    (layer.len() >= MIN_LAYER_SIZE_BYTES).then_some((LayerContext(*context), layer))
}

/// Returns the tag of `layer`, or `None` if it is too short, like the empty remainder of an
/// innermost layer.
#[inline]
pub fn read_tag(layer: &[u8]) -> Option<Tag> {
    layer.first_chunk().copied().map(Tag)
}

#[inline]
fn extend_share_digest(parent_digest: &[u8], share: &[u8]) -> [u8; SHARE_DIGEST_SIZE_BYTES] {
    copy_prefix(
        &Sha256::new_with_prefix(parent_digest)
            .chain_update(share)
            .finalize(),
    )
}

type ShareDigest = [u8; SHARE_DIGEST_SIZE_BYTES];

/// Returns the digest of each number of enclosing layers that have no share.
#[inline]
fn get_shareless_digests(layout: Layout) -> &'static [ShareDigest; MAX_ATTRIBUTE_COUNT + 1] {
    static DIGESTS: LazyLock<[[ShareDigest; MAX_ATTRIBUTE_COUNT + 1]; 2]> = LazyLock::new(|| {
        [Layout::Standard, Layout::Compact].map(|layout| {
            let mut digest = [0; SHARE_DIGEST_SIZE_BYTES];
            std::array::from_fn(|_| {
                let next = extend_share_digest(&digest, layout.encode_share(&Share::ABSENT));
                std::mem::replace(&mut digest, next)
            })
        })
    });
    &DIGESTS[usize::from(layout == Layout::Compact)]
}

/// The data outside a layer that it authenticates: `header || parent_tag || parent_share_digest`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LayerContext(pub [u8; LAYER_CONTEXT_SIZE_BYTES]);

impl LayerContext {
    /// Returns the context of the first layer of a report with the encoded `header`.
    #[inline]
    pub fn from_header(header: &[u8; HEADER_SIZE_BYTES]) -> Self {
        let mut bytes = [0; LAYER_CONTEXT_SIZE_BYTES];
        bytes[..HEADER_SIZE_BYTES].copy_from_slice(header);
        Self(bytes)
    }

    /// Returns the `parent_share_digest` of a compact layer at `layer_index` whose enclosing layers have
    /// no share, as in most of a client's later reports.
    #[inline]
    pub fn get_shareless_digest(layer_index: usize) -> &'static [u8; SHARE_DIGEST_SIZE_BYTES] {
        &get_shareless_digests(Layout::Compact)[layer_index]
    }

    /// Returns the tag of the enclosing layer, or [`Tag::ROOT`] at depth 1.
    #[inline]
    pub fn parent_tag(&self) -> Tag {
        Tag(copy_prefix(&self.0[HEADER_SIZE_BYTES..]))
    }

    #[inline]
    pub(crate) fn build_aad(&self, layer: &[u8], layout: Layout) -> LayerAad {
        let share = &layer[TAG_SIZE_BYTES..layout.ciphertext_offset()];
        let parent_digest = &self.0[SHARE_DIGEST_OFFSET..];
        // Most layers of a client's later reports need no hash.
        let known_pair = (share.iter().fold(0, |bits, byte| bits | byte) == 0)
            .then(|| {
                (get_shareless_digests(layout).windows(2)).find(|pair| pair[0] == parent_digest)
            })
            .flatten();
        let share_digest =
            known_pair.map_or_else(|| extend_share_digest(parent_digest, share), |pair| pair[1]);

        let mut aad = [0; AAD_SIZE_BYTES];
        aad[..SHARE_DIGEST_OFFSET].copy_from_slice(&self.0[..SHARE_DIGEST_OFFSET]);
        aad[SHARE_DIGEST_OFFSET..][..TAG_SIZE_BYTES].copy_from_slice(&layer[..TAG_SIZE_BYTES]);
        aad[SHARE_DIGEST_OFFSET + TAG_SIZE_BYTES..].copy_from_slice(&share_digest);
        LayerAad(aad)
    }

    /// Changes this context to that of the layer inside the layer with `aad`.
    #[inline]
    pub(crate) fn enter_layer(&mut self, aad: &LayerAad) {
        self.0[HEADER_SIZE_BYTES..].copy_from_slice(&aad.0[SHARE_DIGEST_OFFSET..]);
    }
}

impl fmt::Debug for LayerContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LayerContext(..)")
    }
}

/// Associated data of a layer: `header || parent_tag || tag || share_digest`.
pub(crate) struct LayerAad([u8; AAD_SIZE_BYTES]);

impl LayerAad {
    #[inline]
    fn nonce(&self) -> Nonce {
        copy_prefix(&self.0[HEADER_SIZE_BYTES - NONCE_SIZE_BYTES..])
    }
}

/// Key schedule of a [`LayerKey`]. It owns about 0.6 KiB of heap, which is zeroized on drop.
#[derive(Debug)]
pub struct LayerCipher(KeySchedule);

/// The layer fails authentication, or its plaintext does not start with the group's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("layer fails authentication or does not contain its group's value")]
pub struct InvalidLayer;

impl LayerCipher {
    /// Expands `key`.
    pub fn new(key: &LayerKey) -> Self {
        Self(KeySchedule::new(&key.0))
    }

    /// Returns the heap memory that opening a layer reads, so that a caller can prefetch it.
    #[cfg(feature = "aws-lc")]
    #[inline]
    pub fn as_memory(&self) -> &[std::mem::MaybeUninit<u8>] {
        self.0.as_memory()
    }

    /// Decrypts `layer` in place and checks that it contains `value`, encoded in `format`.
    ///
    /// On success, returns the inner layer, which is empty at the last depth, and sets `context` to
    /// the inner layer's context. On failure, `context` is unchanged and the ciphertext is lost.
    #[inline]
    pub fn open_layer<'a>(
        &self,
        context: &mut LayerContext,
        layer: &'a mut [u8],
        value: &[u8],
        format: &LayerFormat,
    ) -> Result<&'a mut [u8], InvalidLayer> {
        self.open_layer_if(context, layer, format, |actual_value| actual_value == value)
    }

    /// Like [`Self::open_layer`], with a predicate instead of a known value.
    #[inline]
    pub(crate) fn open_layer_if<'a>(
        &self,
        context: &mut LayerContext,
        layer: &'a mut [u8],
        format: &LayerFormat,
        is_expected_value: impl FnOnce(&[u8]) -> bool,
    ) -> Result<&'a mut [u8], InvalidLayer> {
        if layer.len() < format.own_size_bytes() {
            return Err(InvalidLayer);
        }
        let aad = context.build_aad(layer, format.layout());
        let (payload, gcm_tag) = split_payload(layer, format.layout());
        if !self
            .0
            .decrypt_payload(&aad.nonce(), &aad.0, payload, gcm_tag)
        {
            return Err(InvalidLayer);
        }
        let (field, inner_layer) = payload.split_at_mut(format.value_size_bytes());
        if !format.decode_value(field).is_some_and(is_expected_value) {
            return Err(InvalidLayer);
        }
        context.enter_layer(&aad);
        Ok(inner_layer)
    }

    /// Encrypts the plaintext in `layer` and overwrites its last bytes with the GCM tag.
    #[inline]
    pub(crate) fn encrypt_layer(&self, aad: &LayerAad, layer: &mut [u8], layout: Layout) {
        let (payload, gcm_tag) = split_payload(layer, layout);
        *gcm_tag = self.0.encrypt_payload(&aad.nonce(), &aad.0, payload);
    }
}

/// Returns the encrypted part of `layer` and its GCM tag.
#[inline]
fn split_payload(layer: &mut [u8], layout: Layout) -> (&mut [u8], &mut GcmTag) {
    layer[layout.ciphertext_offset()..]
        .split_last_chunk_mut()
        .expect("the caller checked the layer's size")
}
