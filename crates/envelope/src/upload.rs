//! The request in which a client gives a relay all of its envelopes.

use asterism_protocol::Epoch;
use sha2::{Digest, Sha256};

use crate::EnvelopeSize;
use crate::reader::take_array;

/// The size of the largest upload.
pub const MAX_UPLOAD_SIZE_BYTES: usize = HEADER_SIZE_BYTES + MAX_ENVELOPE_BYTES;
/// The largest number of envelopes in an upload.
pub const MAX_ENVELOPE_COUNT: usize = 256;

const VERSION: u8 = 2;
const HEADER_SIZE_BYTES: usize = 6;
pub(crate) const MIN_ENVELOPE_COUNT: usize = 8;
pub(crate) const MAX_ENVELOPE_BYTES: usize = 512 << 10;

/// The body of a request to [`UPLOAD_PATH`](crate::UPLOAD_PATH).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upload<'a> {
    /// The epoch of all its reports.
    pub epoch: Epoch,
    /// Whether one of its reports may have been stored before. The relay then spreads the envelopes
    /// over a longer time, because a burst of duplicates would link them.
    pub is_repeat: bool,
    /// The output of [`UploadLayout::seal_envelopes`](crate::UploadLayout::seal_envelopes): each
    /// envelope with its length prefix.
    pub envelopes: &'a [u8],
}

impl<'a> Upload<'a> {
    /// Validates the version and the shape of `body`.
    pub fn parse(body: &'a [u8]) -> Result<Self, UploadError> {
        let mut envelopes = body;
        let truncation = UploadError::Truncated(body.len());
        let [version, flag, epoch @ ..] =
            take_array::<HEADER_SIZE_BYTES>(&mut envelopes).ok_or(truncation)?;
        if version != VERSION {
            return Err(UploadError::Version(version));
        }
        if flag > 1 {
            return Err(UploadError::RepeatFlag(flag));
        }
        let upload = Self {
            epoch: Epoch::new(u32::from_be_bytes(epoch)),
            is_repeat: flag == 1,
            envelopes,
        };
        let mut count = 0_usize;
        while !envelopes.is_empty() {
            take_envelope(&mut envelopes).ok_or(truncation)??;
            count += 1;
        }
        (MIN_ENVELOPE_COUNT..=MAX_ENVELOPE_COUNT)
            .contains(&count)
            .then_some(upload)
            .ok_or(UploadError::EnvelopeCount(count))
    }

    /// Returns the request body.
    pub fn encode(&self) -> Vec<u8> {
        [
            &[VERSION, self.is_repeat.into()],
            &self.epoch.number().to_be_bytes()[..],
            self.envelopes,
        ]
        .concat()
    }

    /// Iterates over the envelopes.
    pub fn split_envelopes(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut bytes = self.envelopes;
        std::iter::from_fn(move || take_envelope(&mut bytes)?.ok())
    }

    /// Returns the response body with which a relay confirms this upload.
    pub fn compute_receipt(&self) -> Receipt {
        let hasher = Sha256::new_with_prefix(self.epoch.number().to_be_bytes());
        Receipt(hasher.chain_update(self.envelopes).finalize().into())
    }
}

/// The query of a repeated upload, none of whose reports was ever sent in other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryQuery {
    /// An upper bound on the time since its first attempt.
    pub age_s: u32,
}

impl RetryQuery {
    /// Rounds the age up to a power of two, so that it does not identify the session of that attempt.
    /// Returns `None` if the clock has stepped back.
    pub fn new(first_attempt_ms: u64, now_ms: u64) -> Option<Self> {
        let age_s = u32::try_from(now_ms.checked_sub(first_attempt_ms)?.div_ceil(1000)).ok()?;
        let age_s = age_s.checked_next_power_of_two()?;
        Some(Self { age_s })
    }

    /// Parses the form that `Display` writes.
    pub fn parse(query: &str) -> Option<Self> {
        let age_s = query.strip_prefix("age_s=")?.parse().ok()?;
        Some(Self { age_s })
    }
}

impl std::fmt::Display for RetryQuery {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "age_s={}", self.age_s)
    }
}

/// A relay's confirmation. A proxy that answers 200 by itself cannot be mistaken for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Receipt(pub [u8; 32]);

/// Returns `None` if `bytes` ends before the envelope does.
fn take_envelope<'a>(bytes: &mut &'a [u8]) -> Option<Result<&'a [u8], UploadError>> {
    let size = EnvelopeSize::parse(u16::from_be_bytes(take_array(bytes)?));
    size.map(|size| bytes.split_off(..size.as_bytes()))
        .transpose()
}

/// Why an upload cannot be built or parsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// The body ends inside the header or an envelope.
    #[error("upload of {0} bytes ends inside its header or an envelope")]
    Truncated(usize),
    /// The upload is of another protocol version.
    #[error("upload version is {0}, expected {VERSION}; upgrade a client of release 0.2")]
    Version(u8),
    /// The second byte is invalid.
    #[error("repeat flag is {0}, expected 0 or 1")]
    RepeatFlag(u8),
    /// An envelope has an invalid size.
    #[error(
        "envelope size is {0} bytes, expected a multiple of 8 from 128 to {max_bytes}",
        max_bytes = EnvelopeSize::MAX.as_bytes()
    )]
    EnvelopeSize(u16),
    /// The upload has too few or too many envelopes.
    #[error("envelope count is {0}, expected {MIN_ENVELOPE_COUNT} to {MAX_ENVELOPE_COUNT}")]
    EnvelopeCount(usize),
    /// The reports are too many or too large for one upload.
    #[error("report count is {count}, but only the first {max_count} fit into the upload")]
    ReportCount {
        /// The number of reports.
        count: usize,
        /// The number that fit.
        max_count: usize,
    },
    /// The envelope key is a point of low order.
    #[error("the envelope key is not a valid X25519 public key")]
    EnvelopeKey,
}
