//! Sizes and cleartext fields of a report.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, MetricId, Slot};

/// First byte of every report.
pub const PROTOCOL_VERSION: u8 = 1;
/// Size of an encoded [`Header`].
pub const HEADER_SIZE_BYTES: usize = 27;
/// Size of a report's nonce.
pub const NONCE_SIZE_BYTES: usize = 12;
/// Size of a [`Tag`].
pub const TAG_SIZE_BYTES: usize = 16;
/// Size of a [`Share`](crate::Share), and of the share field in the standard layout.
pub const SHARE_SIZE_BYTES: usize = 32;

const LENGTH_PREFIX_SIZE_BYTES: usize = 2;
pub(crate) const GCM_TAG_SIZE_BYTES: usize = 16;

/// Commitment to a layer's secret, value and parent. Equal prefixes have equal tags.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; TAG_SIZE_BYTES]);

impl Tag {
    /// The parent tag of every layer at depth 1.
    pub const ROOT: Self = Self([0; TAG_SIZE_BYTES]);
}

impl fmt::Debug for Tag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Tag({})", hex::encode(self.0))
    }
}

/// The cleartext start of a report. Every layer authenticates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The report's metric.
    pub metric_id: MetricId,
    /// The epoch whose randomness sealed the report.
    pub epoch: Epoch,
    /// Coarse sealing time.
    pub slot: Slot,
    /// AES-GCM nonce of all layers. It must be random for each report.
    pub nonce: [u8; NONCE_SIZE_BYTES],
}

/// Reason why bytes do not start with a [`Header`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    /// The input is shorter than a header.
    #[error("report length is {0} bytes, expected at least {HEADER_SIZE_BYTES}")]
    Truncated(usize),
    /// The version byte is not [`PROTOCOL_VERSION`].
    #[error("report version is {0}, expected {PROTOCOL_VERSION}")]
    UnsupportedVersion(u8),
}

impl Header {
    /// Parses the first [`HEADER_SIZE_BYTES`] of `report`.
    #[inline]
    pub fn parse(report: &[u8]) -> Result<Self, HeaderError> {
        if report.len() < HEADER_SIZE_BYTES {
            return Err(HeaderError::Truncated(report.len()));
        }
        if report[0] != PROTOCOL_VERSION {
            return Err(HeaderError::UnsupportedVersion(report[0]));
        }
        Ok(Self {
            metric_id: MetricId(copy_prefix(&report[1..])),
            epoch: Epoch::new(u32::from_be_bytes(copy_prefix(&report[9..]))),
            slot: Slot(u16::from_be_bytes(copy_prefix(&report[13..]))),
            nonce: copy_prefix(&report[15..]),
        })
    }

    /// Returns the wire encoding.
    #[inline]
    pub fn encode(&self) -> [u8; HEADER_SIZE_BYTES] {
        let mut bytes = [PROTOCOL_VERSION; HEADER_SIZE_BYTES];
        bytes[1..9].copy_from_slice(&self.metric_id.0);
        bytes[9..13].copy_from_slice(&self.epoch.number().to_be_bytes());
        bytes[13..15].copy_from_slice(&self.slot.0.to_be_bytes());
        bytes[15..].copy_from_slice(&self.nonce);
        bytes
    }
}

/// Returns the first `N` bytes of `bytes`, whose length the caller has checked.
#[inline]
pub(crate) fn copy_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the caller checked the length")
}

/// Returns the length prefix of `bytes`, whose length the caller has bounded.
#[inline]
pub(crate) fn encode_length(bytes: &[u8]) -> [u8; LENGTH_PREFIX_SIZE_BYTES] {
    u16::try_from(bytes.len())
        .expect("a length-prefixed field has at most 65535 bytes")
        .to_be_bytes()
}
