//! The sizes and encodings of a layer's share field and value field, which follow from the metric.
//!
//! Only this module knows that a report may carry an index. Everywhere else, including the OPRF
//! input and the tag, a value is its label. `journal/compact-reports.md` justifies each size.

use std::sync::Arc;

use crate::attribute::intern_labels;
use crate::report::GCM_TAG_SIZE_BYTES;
use crate::{Attribute, SHARE_SIZE_BYTES, Share, TAG_SIZE_BYTES};

const Y_SIZE_BYTES: usize = 16;

/// Size of the smallest layer: a compact one with a 1-byte index and no inner layer.
pub(crate) const MIN_LAYER_SIZE_BYTES: usize =
    TAG_SIZE_BYTES + Layout::Compact.share_size_bytes() + 1 + GCM_TAG_SIZE_BYTES;

/// How the layers of a metric are encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// `x` has 16 bytes, and every value is padded text with a 2-byte length.
    Standard,
    /// `x` has 6 bytes, a label is sent as its index, and an index or a length has 1 byte if that
    /// suffices.
    Compact,
}

impl Layout {
    /// Returns the size of a layer's share field, which holds the last bytes of a [`Share`].
    #[inline]
    pub const fn share_size_bytes(self) -> usize {
        self.x_size_bytes() + Y_SIZE_BYTES
    }

    /// Returns whether `layer` carries a share.
    #[inline]
    pub fn has_share(self, layer: &[u8]) -> bool {
        self.read_share(layer).is_some()
    }

    /// Returns the share field at the start of `bytes`, or `None` if they are too short.
    #[inline]
    pub fn parse_share(self, bytes: &[u8]) -> Option<Share> {
        let mut share = Share::ABSENT;
        let field = bytes.get(..self.share_size_bytes())?;
        share.0[SHARE_SIZE_BYTES - field.len()..].copy_from_slice(field);
        Some(share)
    }

    /// Returns the share field that holds `share`.
    #[inline]
    pub fn encode_share(self, share: &Share) -> &[u8] {
        &share.0[SHARE_SIZE_BYTES - self.share_size_bytes()..]
    }

    #[inline]
    pub(crate) fn read_share(self, layer: &[u8]) -> Option<Share> {
        (self.parse_share(layer.get(TAG_SIZE_BYTES..)?)).filter(Share::is_present)
    }

    #[inline]
    pub(crate) const fn x_size_bytes(self) -> usize {
        match self {
            Self::Standard => 16,
            Self::Compact => 6,
        }
    }

    #[inline]
    pub(crate) const fn ciphertext_offset(self) -> usize {
        TAG_SIZE_BYTES + self.share_size_bytes()
    }
}

/// The encoding of the layers of one attribute.
///
/// The value field is a big-endian integer followed by padded text. With `labels`, the integer is an
/// index and there is no text. Otherwise it is the length of the text.
#[derive(Clone, Debug)]
pub struct LayerFormat {
    layout: Layout,
    integer_size_bytes: u8,
    text_size_bytes: u16,
    labels: Option<Arc<[String]>>,
}

impl LayerFormat {
    /// `attribute` must be valid.
    pub(crate) fn new(layout: Layout, attribute: &Attribute) -> Self {
        let is_compact = layout == Layout::Compact;
        let labels = is_compact
            .then(|| attribute.list_labels())
            .flatten()
            .map(intern_labels);
        let (max_integer, text_size_bytes) = match &labels {
            Some(labels) => (labels.len() - 1, 0),
            None => (attribute.max_bytes.into(), attribute.max_bytes),
        };
        let fits_in_byte = is_compact && max_integer <= u8::MAX.into();
        Self {
            layout,
            integer_size_bytes: if fits_in_byte { 1 } else { 2 },
            text_size_bytes,
            labels,
        }
    }

    /// Returns the layout of the attribute's metric.
    #[inline]
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Returns the number of possible values, unless the value field holds text.
    #[inline]
    pub fn label_count(&self) -> Option<usize> {
        self.labels.as_deref().map(<[String]>::len)
    }

    /// Returns the size of a layer without its inner layers.
    #[inline]
    pub(crate) fn own_size_bytes(&self) -> usize {
        self.layout.ciphertext_offset() + self.value_size_bytes() + GCM_TAG_SIZE_BYTES
    }

    #[inline]
    pub(crate) fn value_size_bytes(&self) -> usize {
        usize::from(self.integer_size_bytes) + usize::from(self.text_size_bytes)
    }

    /// Returns the integer and the text that encode `value`, or `None` if the field cannot hold it.
    pub(crate) fn find_encoding<'a>(&self, value: &'a str) -> Option<(usize, &'a str)> {
        match &self.labels {
            Some(labels) => Some((labels.iter().position(|label| label == value)?, "")),
            None => (value.len() <= self.text_size_bytes.into()).then_some((value.len(), value)),
        }
    }

    /// Returns the value field that holds `value`, or `None` if there is none.
    pub(crate) fn encode_value(&self, value: &str) -> Option<Box<[u8]>> {
        let (integer, text) = self.find_encoding(value)?;
        let mut field = vec![0; self.value_size_bytes()].into_boxed_slice();
        let (prefix, padded_text) = field.split_at_mut(self.integer_size_bytes.into());
        prefix.copy_from_slice(&integer.to_be_bytes()[size_of::<usize>() - prefix.len()..]);
        padded_text[..text.len()].copy_from_slice(text.as_bytes());
        Some(field)
    }

    /// Returns the value in `field`, or `None` if the integer is out of range or the padding not zero.
    #[inline]
    pub(crate) fn decode_value<'a>(&'a self, field: &'a [u8]) -> Option<&'a [u8]> {
        let (prefix, padded_text) = field.split_at(self.integer_size_bytes.into());
        let integer = (prefix.iter()).fold(0, |integer, &byte| integer << 8 | usize::from(byte));
        if let Some(labels) = &self.labels {
            return labels.get(integer).map(String::as_bytes);
        }
        let (text, padding) = padded_text.split_at_checked(integer)?;
        (padding.iter().fold(0, |bits, byte| bits | byte) == 0).then_some(text)
    }
}
