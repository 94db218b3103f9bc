//! The format of a stream's object.
//!
//! | Bytes | Content |
//! |---|---|
//! | 4 | `ASRL` |
//! | 1 | The version, 1 |
//! | 4 | The length of the header, big-endian |
//! | | The [`ObjectHeader`], in postcard, and then the 8 bytes of its [`MaskedSize`] if it has one |
//! | 4 | The CRC-32 of the bytes so far, so that the header is checked without the key |
//! | | The reports, framed as in a batch, under AES-256-GCM with all earlier bytes as associated data |
//! | 16 | The authentication tag |
//!
//! Each stream has its own key, derived from the epoch's. The nonce is the sequence.

use asterism_protocol::parse_batch;
use asterism_storage::DIRECT_IO_ALIGNMENT_BYTES;
use aws_lc_rs::{aead, hkdf};
use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::masked_size::MaskedSize;
use crate::stream::{ObjectId, StreamSummary};

const MAGIC: &[u8; 4] = b"ASRL";
const VERSION: u8 = 1;
const HEADER_OFFSET: usize = 9;
const CHECKSUM_SIZE_BYTES: usize = 4;

/// The unencrypted part of an object. It shows nothing of a report's content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectHeader {
    /// Binds the object to its key.
    pub id: ObjectId,
    /// The length of the metric list that the reports were validated with.
    pub metric_count: u32,
    /// The commits of the stream so far.
    pub summary: StreamSummary,
    /// Absent from objects with secrets, and from those of release 0.4.0-dev, which ignores it.
    #[serde(skip)]
    pub intake_size: Option<MaskedSize>,
}

/// Why an object cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    /// The header is truncated, or fails its checksum.
    #[error("the header of the object is damaged")]
    DamagedHeader,
    /// A later release has written the object.
    #[error("the object has version {0}, expected {VERSION}")]
    UnknownVersion(u8),
    /// The object was copied or renamed.
    #[error("the object was written as {}", .0.format_key())]
    WrongKey(ObjectId),
    /// The authentication has failed.
    #[error("the reports of the object are damaged, or encrypted with another epoch key")]
    DamagedReports,
}

/// The content of an object. Two values with one ID must be equal.
pub struct UnsealedObject {
    /// The unencrypted part.
    pub header: ObjectHeader,
    /// The `hash_key` of the epoch.
    pub epoch_key: [u8; 32],
    /// The reports. Each batch is framed as [`parse_batch`] expects.
    pub batches: Vec<Bytes>,
}

impl UnsealedObject {
    /// Returns the size of the framed reports.
    pub fn get_reports_bytes(&self) -> usize {
        self.batches.iter().map(Bytes::len).sum()
    }

    /// Returns the object.
    pub fn seal(&self) -> Bytes {
        let Self {
            header,
            epoch_key,
            batches,
        } = self;
        let mut encoded = postcard::to_stdvec(header).expect("every sequence has a known length");
        encoded.extend(header.intake_size.iter().flat_map(|size| size.bytes));
        let reports_offset = HEADER_OFFSET + encoded.len() + CHECKSUM_SIZE_BYTES;
        let reports_bytes = self.get_reports_bytes();
        let size_bytes = reports_offset + reports_bytes + aead::MAX_TAG_LEN;
        let mut object = allocate_aligned_buffer(size_bytes);
        object.extend_from_slice(MAGIC);
        object.extend_from_slice(&[VERSION]);
        object.extend_from_slice(&(encoded.len() as u32).to_be_bytes());
        object.extend_from_slice(&encoded);
        object.extend_from_slice(&crc32fast::hash(&object).to_be_bytes());
        for batch in batches {
            object.extend_from_slice(batch);
        }
        let (associated_data, reports) = object.split_at_mut(reports_offset);
        let (key, nonce) = derive_cipher(epoch_key, header.id);
        let tag = key
            .seal_in_place_separate_tag(nonce, aead::Aad::from(associated_data), reports)
            .expect("an object is far below the limit of AES-GCM");
        object.extend_from_slice(tag.as_ref());
        object.into()
    }
}

/// Returns an empty buffer that a directory can read or write past the page cache.
pub(crate) fn allocate_aligned_buffer(capacity_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity_bytes + DIRECT_IO_ALIGNMENT_BYTES);
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % DIRECT_IO_ALIGNMENT_BYTES;
    buffer.resize(padding_bytes, 0);
    buffer.advance(padding_bytes);
    buffer
}

/// Returns the header of the object that was read from the key of `id`, without decrypting it.
pub fn decode_header(id: ObjectId, object: &[u8]) -> Result<ObjectHeader, ObjectError> {
    Ok(split_header(id, object)?.0)
}

/// Returns the header and the reports of the object that was read from the key of `id`.
/// [`parse_batch`] accepts the reports.
pub fn open_object(
    id: ObjectId,
    epoch_key: &[u8; 32],
    object: Bytes,
) -> Result<(ObjectHeader, Bytes), ObjectError> {
    let (header, reports_offset) = split_header(id, &object)?;
    let mut object = BytesMut::from(object);
    let (associated_data, ciphertext) = object.split_at_mut(reports_offset);
    let (key, nonce) = derive_cipher(epoch_key, id);
    let reports = key
        .open_in_place(nonce, aead::Aad::from(associated_data), ciphertext)
        .map_err(|_| ObjectError::DamagedReports)?;
    parse_batch(reports).map_err(|_| ObjectError::DamagedReports)?;
    let range = reports_offset..reports_offset + reports.len();
    Ok((header, object.freeze().slice(range)))
}

/// Returns the header, and the offset of the reports.
fn split_header(id: ObjectId, object: &[u8]) -> Result<(ObjectHeader, usize), ObjectError> {
    let split_object = || {
        let (&version, remainder) = object.strip_prefix(MAGIC)?.split_first()?;
        let length = u32::from_be_bytes(*remainder.first_chunk()?) as usize;
        let (checked, remainder) = object.split_at_checked(length.checked_add(HEADER_OFFSET)?)?;
        let checksum = u32::from_be_bytes(*remainder.first_chunk()?);
        (checksum == crc32fast::hash(checked)).then_some((version, checked))
    };
    let (version, checked) = split_object().ok_or(ObjectError::DamagedHeader)?;
    if version != VERSION {
        return Err(ObjectError::UnknownVersion(version));
    }
    let (mut header, trailer): (ObjectHeader, _) =
        postcard::take_from_bytes(&checked[HEADER_OFFSET..])
            .map_err(|_| ObjectError::DamagedHeader)?;
    header.intake_size = (trailer.first_chunk()).map(|&bytes| MaskedSize { id, bytes });
    if header.id != id {
        return Err(ObjectError::WrongKey(header.id));
    }
    Ok((header, checked.len() + CHECKSUM_SIZE_BYTES))
}

fn derive_cipher(epoch_key: &[u8; 32], id: ObjectId) -> (aead::LessSafeKey, aead::Nonce) {
    let mut nonce = [0; aead::NONCE_LEN];
    nonce[4..].copy_from_slice(&id.sequence.to_be_bytes());
    (
        derive_key(epoch_key, &id.stream.0.to_be_bytes()),
        aead::Nonce::assume_unique_for_key(nonce),
    )
}

/// `label` is the 8 bytes of a stream's ID, or the longer key of another object.
pub(crate) fn derive_key(epoch_key: &[u8; 32], label: &[u8]) -> aead::LessSafeKey {
    let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, b"asterism report log").extract(epoch_key);
    let info = [label];
    let material = (secret.expand(&info, &aead::AES_256_GCM)).expect("the key is one hash long");
    aead::LessSafeKey::new(material.into())
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;
    use asterism_shard::{Position, ShardId, TimelineId};

    use super::*;
    use crate::stream::StreamId;

    const EPOCH_KEY: [u8; 32] = [7; 32];
    const ID: ObjectId = ObjectId {
        epoch: Epoch::new(3),
        stream: StreamId(9),
        sequence: 1,
    };

    fn create_object() -> (ObjectHeader, Bytes) {
        let mut summary = StreamSummary::new(2);
        (0..2).for_each(|sequence| summary.append_object(sequence));
        let position = Position {
            generation: 2,
            timeline_id: TimelineId(5),
            index: 6,
        };
        summary.record_commit(0, &[(ShardId(4), position)]);
        let header = ObjectHeader {
            id: ID,
            metric_count: 8,
            intake_size: None,
            summary,
        };
        let batches = [&b"\0\x05first"[..], b"\0\x06second"].map(Bytes::from);
        let object = UnsealedObject {
            header: header.clone(),
            epoch_key: EPOCH_KEY,
            batches: batches.into(),
        };
        (header, object.seal())
    }

    #[test]
    fn object_of_version_1_has_a_fixed_encoding_and_opens() {
        let (header, object) = create_object();
        assert_eq!(
            hex::encode(&object),
            concat!(
                "4153524c010000000c030901080201010201040506e798d08a",
                "ef6b2c46773fd34129f5a6d0045c098aeaf2cf0bf38cbf4d805b93354c74db"
            )
        );
        assert_eq!(decode_header(ID, &object).as_ref(), Ok(&header));
        let expected_reports = Bytes::from_static(b"\0\x05first\0\x06second");
        assert_eq!(
            open_object(ID, &EPOCH_KEY, object),
            Ok((header, expected_reports))
        );
    }

    #[test]
    fn intake_size_follows_the_header_and_needs_the_epoch_key() {
        let (mut header, _) = create_object();
        header.intake_size = Some(MaskedSize::new(ID, &EPOCH_KEY, 1000));
        let object = UnsealedObject {
            header,
            epoch_key: EPOCH_KEY,
            batches: Vec::new(),
        };
        let object = object.seal();
        assert_eq!(
            hex::encode(&object[..29]),
            "4153524c01000000140309010802010102010405060d785fb741d8cfb3"
        );
        let size = decode_header(ID, &object).unwrap().intake_size.unwrap();
        assert_eq!(size.unmask_size(&EPOCH_KEY), Some(1000));
        assert_eq!(size.unmask_size(&[0; 32]), None);
        let next_size = MaskedSize::new(ObjectId { sequence: 2, ..ID }, &EPOCH_KEY, 1000);
        assert_ne!(next_size.bytes, size.bytes);
    }

    #[test]
    fn changed_or_truncated_object_does_not_open() {
        let (_, object) = create_object();
        for index in 0..object.len() {
            let mut changed = object.to_vec();
            changed[index] ^= 1;
            for damaged in [changed.into(), object.slice(..index)] {
                assert!(open_object(ID, &EPOCH_KEY, damaged).is_err(), "{index}");
            }
        }
    }

    #[test]
    fn object_opens_only_with_its_id_and_epoch_key() {
        let (_, object) = create_object();
        let other_id = ObjectId { sequence: 0, ..ID };
        assert_eq!(
            open_object(other_id, &EPOCH_KEY, object.clone()),
            Err(ObjectError::WrongKey(ID))
        );
        assert_eq!(
            open_object(ID, &[0; 32], object),
            Err(ObjectError::DamagedReports)
        );
    }
}
