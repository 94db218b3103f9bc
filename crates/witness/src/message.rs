//! The request to a witness, and its answer. Each is `u8(format version) || postcard(content)`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const FORMAT_VERSION: u8 = 1;
/// The starts that a verified disk keeps, and the most that a report can hold.
const KEPT_START_COUNT: usize = 16;
const MAX_START_COUNT: usize = 192;

/// Names one disk at a witness. Whoever knows it can make that witness report a conflict.
pub type DiskKey = [u8; 16];

/// Which process has written each version of a disk. After a rollback, another process writes the lost
/// version numbers again, so a number alone would soon hide it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The last starts, the oldest first.
    starts: Vec<Start>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Start {
    first_version: u64,
    /// Random.
    token: u64,
}

/// What a relay sends to a witness. No field depends on the uploads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// The disk.
    pub key: DiskKey,
    /// A durable version that the last process of `history` has written. 0 only asks for a verdict.
    pub version: u64,
    /// The starts of the disk.
    pub history: History,
}

/// A witness's answer to a [`VersionReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The disk has every version that the witness has seen, and the reported one is durable there.
    Accepted {
        /// The first version that the witness has stored. It knows nothing of earlier ones.
        first_version: Option<u64>,
    },
    /// The witness has a version that the disk has lost. It keeps that one for good.
    Conflict,
}

impl History {
    /// Adds the start of a process that has found `loaded_version` on the disk.
    pub fn record_start(&mut self, loaded_version: u64, token: u64) {
        // No witness knows a process that has saved no version.
        (self.starts).retain(|start| start.first_version <= loaded_version);
        let first_version = match self.starts.is_empty() {
            true => 1,
            false => loaded_version + 1,
        };
        self.starts.push(Start {
            first_version,
            token,
        });
    }

    /// Only for a disk that is verified, or has a new key. A witness cannot compare a version from before
    /// the first start, so this would otherwise hide a rollback.
    pub fn drop_old_starts(&mut self) {
        (self.starts).drain(..self.starts.len().saturating_sub(KEPT_START_COUNT));
    }

    /// Returns whether a witness would refuse a report with it.
    pub fn is_too_long(&self) -> bool {
        self.starts.len() > MAX_START_COUNT
    }

    /// Returns the token of the process that has written `version`, or `None` if that is too old.
    pub(crate) fn find_token(&self, version: u64) -> Option<u64> {
        let start = (self.starts.iter()).rfind(|start| start.first_version <= version);
        start.map(|start| start.token)
    }
}

impl VersionReport {
    /// A witness refuses a longer body.
    pub const MAX_SIZE_BYTES: usize = 4096;

    /// Returns the body of the request.
    pub fn encode(&self) -> Vec<u8> {
        encode_message(self)
    }

    /// Returns `None` unless `bytes` is the result of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode_message(bytes)
    }
}

impl Verdict {
    /// Returns the body of the response.
    pub fn encode(self) -> Vec<u8> {
        encode_message(&self)
    }

    /// Returns `None` unless `bytes` is the result of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode_message(bytes)
    }
}

fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![FORMAT_VERSION]).expect("messages have an encoding")
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (message, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()?;
    rest.is_empty().then_some(message)
}
