//! The size of the intakes that a stream's objects have caused, from which a rebuild claims its disk space.
//!
//! An intake is smaller if its values are revealed, which the store must not learn. So the size is
//! masked with a pad that is derived from the epoch's key and is used for one object only.

use aws_lc_rs::hkdf;

use crate::stream::ObjectId;

/// The total size of the intakes of one object and of all earlier ones of its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MaskedSize {
    pub(crate) id: ObjectId,
    pub(crate) bytes: [u8; 8],
}

impl MaskedSize {
    /// Masks `size_bytes` for the object `id`.
    pub fn new(id: ObjectId, epoch_key: &[u8; 32], size_bytes: u64) -> Self {
        let bytes = (size_bytes ^ derive_pad(id, epoch_key)).to_be_bytes();
        Self { id, bytes }
    }

    /// Returns the size in bytes, or `None` if `epoch_key` is not the key of the object.
    pub fn unmask_size(&self, epoch_key: &[u8; 32]) -> Option<u64> {
        let size_bytes = u64::from_be_bytes(self.bytes) ^ derive_pad(self.id, epoch_key);
        // Another key gives a random number, which passes with a probability of 2^-16.
        (size_bytes < 1 << 48).then_some(size_bytes)
    }
}

fn derive_pad(id: ObjectId, epoch_key: &[u8; 32]) -> u64 {
    let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, b"asterism intake size").extract(epoch_key);
    let (stream, sequence) = (id.stream.0.to_be_bytes(), id.sequence.to_be_bytes());
    let mut pad = [0; 32];
    (secret.expand(&[&stream, &sequence], hkdf::HKDF_SHA256))
        .and_then(|material| material.fill(&mut pad))
        .expect("the pad is one hash long");
    u64::from_be_bytes(*pad.first_chunk().expect("the pad has 32 bytes"))
}
