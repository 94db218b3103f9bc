//! The keys and the formats of the objects. Each content starts with its version and a checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use asterism_cluster_api::{NodeId, RecoveryKey};
use asterism_envelope::{EnvelopeKey, EnvelopeSize};
use asterism_protocol::Epoch;
use asterism_report_log::format_epoch_prefix;
use bytes::Bytes;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::metadata::{Metadata, ResultId, compute_fingerprint};
use crate::stored::{decode_replicated, encode_replicated};

pub(super) const SNAPSHOTS_PREFIX: &str = "facts";
/// A result file is stored in parts of this size, and a shorter last one.
pub(crate) const RESULT_PART_BYTES: u64 = 4 << 20;
/// The size of the object of a full part: the version, the checksum, the file's size and the part.
pub(super) const FULL_RESULT_OBJECT_BYTES: u64 = 1 + 4 + 8 + RESULT_PART_BYTES;
const OBJECT_VERSION: u8 = 1;

/// The content of `facts/SEQUENCE`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub sequence: u64,
    /// Each key that `metadata` names is logged, wrapped to this one and to each of `other_keys`.
    pub recovery_public_key: Option<EnvelopeKey>,
    /// See [`Metadata::create_snapshot`].
    pub metadata: Arc<Metadata>,
    /// The result files of which the log has every part.
    pub results: BTreeSet<ResultId>,
    /// The recovery keys of the members that have another one.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub other_keys: BTreeMap<NodeId, EnvelopeKey>,
    /// The entry of the metadata group that `metadata` follows. A disk without it is old, or lags.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub position: Option<asterism_shard::Position>,
}

pub(super) fn format_snapshot_key(sequence: u64) -> String {
    format!("{SNAPSHOTS_PREFIX}/{sequence:020}")
}

pub(super) fn parse_snapshot_key(key: &str) -> Option<u64> {
    let name = key.strip_prefix(SNAPSHOTS_PREFIX)?.strip_prefix('/')?;
    name.parse().ok()
}

pub(crate) fn format_keys_prefix(epoch: Epoch) -> String {
    format!("{}/keys", format_epoch_prefix(epoch))
}

/// A fork can give an epoch a second key, and the operator can replace the recovery key.
pub(super) fn format_wrapped_key(
    epoch: Epoch,
    fingerprint: &[u8; 32],
    recipient: &EnvelopeKey,
) -> String {
    let [fingerprint, recipient] = [fingerprint, &recipient.0].map(|id| hex::encode(&id[..8]));
    format!("{}/{fingerprint}-{recipient}", format_keys_prefix(epoch))
}

/// Returns whether the object `name` has `epoch_key`, wrapped to any recovery key.
pub(crate) fn is_wrapped_key_of(name: &str, epoch: Epoch, epoch_key: &[u8; 32]) -> bool {
    let fingerprint = hex::encode(&compute_fingerprint(epoch_key)[..8]);
    name.starts_with(&format!("{}/{fingerprint}-", format_keys_prefix(epoch)))
}

pub(super) fn format_results_prefix(epoch: Epoch) -> String {
    format!("results/{}", epoch.number())
}

pub(crate) fn format_result_part_key(result: &ResultId, offset: u64) -> String {
    let (prefix, digest) = (
        format_results_prefix(result.epoch),
        hex::encode(result.digest),
    );
    format!(
        "{prefix}/{}-{digest}/{}",
        result.shard,
        offset / RESULT_PART_BYTES
    )
}

impl Snapshot {
    /// Both must differ: the operator can replace the recovery key, and a copy from before the first
    /// snapshot has no `cluster_id`.
    pub fn is_foreign(
        &self,
        cluster_id: Option<u64>,
        recovery_public_key: Option<EnvelopeKey>,
    ) -> bool {
        Some(self.metadata.facts.cluster_id) != cluster_id
            && !self.has_recipient(recovery_public_key)
    }

    /// Returns whether the keys of this snapshot are wrapped to `key`.
    pub fn has_recipient(&self, key: Option<EnvelopeKey>) -> bool {
        self.recovery_public_key == key || self.other_keys.values().any(|&other| Some(other) == key)
    }

    pub fn encode(&self) -> Bytes {
        encode_object(&[&encode_replicated(self.metadata.cluster_version, self)])
    }

    pub fn decode(key: &str, object: &Bytes) -> Result<Self, String> {
        let content = decode_object(key, object)?;
        decode_replicated(Path::new(key), &content).map_err(|error| error.to_string())
    }
}

/// Returns `None` if `recipient` is no valid public key.
pub(super) fn wrap_key(
    recipient: &EnvelopeKey,
    epoch: Epoch,
    key: &[u8; 32],
    rng: &mut StdRng,
) -> Option<Bytes> {
    let mut envelope = Vec::new();
    let size = EnvelopeSize::for_report_size(key.len());
    recipient
        .seal_envelope(epoch, key, size, rng, &mut envelope)
        .ok()?;
    Some(encode_object(&[&envelope]))
}

pub(super) fn unwrap_key(
    recovery_key: &RecoveryKey,
    epoch: Epoch,
    object: &Bytes,
) -> Option<[u8; 32]> {
    let envelope = decode_object("", object).ok()?;
    let key = recovery_key.derive_secret().open_envelope(epoch, &envelope);
    key.ok()?.try_into().ok()
}

pub(super) fn encode_result_part(file_size_bytes: u64, part: &[u8]) -> Bytes {
    encode_object(&[&file_size_bytes.to_le_bytes(), part])
}

/// Returns the size of the whole file, and the part.
pub(crate) fn decode_result_part(object: &Bytes) -> Option<(u64, Bytes)> {
    let content = decode_object("", object).ok()?;
    let (size, part) = content.split_first_chunk()?;
    Some((u64::from_le_bytes(*size), content.slice_ref(part)))
}

fn encode_object(parts: &[&[u8]]) -> Bytes {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    let header: [&[u8]; 2] = [&[OBJECT_VERSION], &hasher.finalize().to_le_bytes()];
    [&header, parts].concat().concat().into()
}

fn decode_object(key: &str, object: &Bytes) -> Result<Bytes, String> {
    match object.split_first_chunk::<5>() {
        Some(([OBJECT_VERSION, checksum @ ..], content))
            if *checksum == crc32fast::hash(content).to_le_bytes() =>
        {
            Ok(object.slice_ref(content))
        }
        Some(([version, ..], _)) if *version != OBJECT_VERSION => Err(format!(
            "the object {key} has version {version}, expected {OBJECT_VERSION}"
        )),
        _ => Err(format!("the object {key} is damaged")),
    }
}
