//! One report, padded and encrypted to the collectors with HPKE (RFC 9180).

use asterism_protocol::{Epoch, Layout, MAX_REPORT_SIZE_BYTES, append_to_batch};
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::UploadError;
use crate::reader::take_array;

/// The size of the X25519 public key with which an envelope starts.
pub const ENCAPSULATED_KEY_SIZE_BYTES: usize = 32;

const AEAD_OVERHEAD_BYTES: usize = ENCAPSULATED_KEY_SIZE_BYTES + 16;
pub(crate) const LENGTH_PREFIX_BYTES: usize = 2;
/// Relays of release 0.3.1 accept only its multiples. It is also the smallest size.
const STANDARD_UNIT_BYTES: usize = 128;
const COMPACT_UNIT_BYTES: usize = 8;

/// The size of an envelope: a multiple of 8 bytes, and at least 128.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EnvelopeSize(u16);

impl EnvelopeSize {
    /// The size that holds any report.
    pub const MAX: Self = Self::for_report_size(MAX_REPORT_SIZE_BYTES);

    /// Returns the smallest multiple of 128 that holds a report of `report_size_bytes`.
    ///
    /// # Panics
    ///
    /// If no metric allows such a report.
    pub const fn for_report_size(report_size_bytes: usize) -> Self {
        Self::for_layout(report_size_bytes, Layout::Standard)
    }

    /// Returns the size that a metric with `layout` and `report_size_bytes` needs.
    pub(crate) const fn for_layout(report_size_bytes: usize, layout: Layout) -> Self {
        assert!(report_size_bytes <= MAX_REPORT_SIZE_BYTES);
        let unit_bytes = match layout {
            Layout::Standard => STANDARD_UNIT_BYTES,
            Layout::Compact => COMPACT_UNIT_BYTES,
        };
        let size_bytes = report_size_bytes + LENGTH_PREFIX_BYTES + AEAD_OVERHEAD_BYTES;
        Self(size_bytes.next_multiple_of(unit_bytes) as u16)
    }

    pub(crate) fn holds_report(self, report_size_bytes: usize) -> bool {
        report_size_bytes + LENGTH_PREFIX_BYTES + AEAD_OVERHEAD_BYTES <= self.as_bytes()
    }

    /// The size in bytes.
    pub const fn as_bytes(self) -> usize {
        self.0 as usize
    }

    pub(crate) fn parse(size_bytes: u16) -> Result<Self, UploadError> {
        let size = Self(size_bytes);
        let is_in_range = (STANDARD_UNIT_BYTES..=Self::MAX.as_bytes()).contains(&size.as_bytes());
        (is_in_range && size.as_bytes().is_multiple_of(COMPACT_UNIT_BYTES))
            .then_some(size)
            .ok_or(UploadError::EnvelopeSize(size_bytes))
    }
}

/// The X25519 public key of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EnvelopeKey(#[serde(with = "hex")] pub [u8; 32]);

impl EnvelopeKey {
    /// Appends the envelope of `report` to `output`. An empty `report` makes a padding envelope.
    pub fn seal_envelope(
        &self,
        epoch: Epoch,
        report: &[u8],
        size: EnvelopeSize,
        rng: &mut impl CryptoRng,
        output: &mut Vec<u8>,
    ) -> Result<(), UploadError> {
        let plaintext_size_bytes = size.as_bytes() - AEAD_OVERHEAD_BYTES;
        assert!(size.holds_report(report.len()));
        let mut plaintext = Vec::with_capacity(plaintext_size_bytes);
        append_to_batch(&mut plaintext, report);
        plaintext.resize(plaintext_size_bytes, 0);
        let key = Deserializable::from_bytes(&self.0).map_err(|_| UploadError::EnvelopeKey)?;
        let info = build_envelope_info(epoch);
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal_with_rng::<
            AesGcm128,
            HkdfSha256,
            X25519HkdfSha256,
        >(
            &OpModeS::Base, &key, &info, &plaintext, &[], rng
        )
        .map_err(|_| UploadError::EnvelopeKey)?;
        output.extend_from_slice(&encapsulated_key.to_bytes());
        output.extend(ciphertext);
        Ok(())
    }
}

/// The X25519 private key of one epoch.
#[derive(Clone)]
pub struct EnvelopeSecret(<X25519HkdfSha256 as Kem>::PrivateKey);

impl EnvelopeSecret {
    /// Derives the key with `DeriveKeyPair` of RFC 9180.
    pub fn derive(key_material: &[u8]) -> Self {
        Self(X25519HkdfSha256::derive_keypair(key_material).0)
    }

    /// Returns the scalar, as X25519 takes it.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes().into()
    }

    /// Returns the public key.
    pub fn to_public_key(&self) -> EnvelopeKey {
        EnvelopeKey(X25519HkdfSha256::sk_to_pk(&self.0).to_bytes().into())
    }

    /// Returns the report in `envelope`, which is empty for a padding envelope.
    pub fn open_envelope(&self, epoch: Epoch, envelope: &[u8]) -> Result<Vec<u8>, InvalidEnvelope> {
        let (encapsulated_key, ciphertext) = envelope
            .split_at_checked(ENCAPSULATED_KEY_SIZE_BYTES)
            .ok_or(InvalidEnvelope)?;
        let key = Deserializable::from_bytes(encapsulated_key).map_err(|_| InvalidEnvelope)?;
        let info = build_envelope_info(epoch);
        let plaintext = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &self.0,
            &key,
            &info,
            ciphertext,
            &[],
        );
        parse_plaintext(&plaintext.map_err(|_| InvalidEnvelope)?).map(<[u8]>::to_vec)
    }
}

/// Returns the HPKE `info` of the envelopes of `epoch`.
pub fn build_envelope_info(epoch: Epoch) -> Vec<u8> {
    [
        b"asterism-v1 envelope".as_slice(),
        &epoch.number().to_be_bytes(),
    ]
    .concat()
}

/// Returns the report in the `plaintext` of an envelope.
pub fn parse_plaintext(mut plaintext: &[u8]) -> Result<&[u8], InvalidEnvelope> {
    let length = take_array(&mut plaintext).map(u16::from_be_bytes);
    length
        .and_then(|length| plaintext.get(..usize::from(length)))
        .ok_or(InvalidEnvelope)
}

/// An envelope that does not decrypt, or whose length prefix exceeds its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the envelope does not decrypt to a length-prefixed report under the key of its epoch")]
pub struct InvalidEnvelope;
