//! The plaintext of a journal in memory.

use bytes::Bytes;

use super::format::split_batch;

/// The size of the length prefix of an envelope.
const PREFIX_BYTES: usize = 2;

/// Batches with the lengths of their envelopes. A batch leaves the processor's caches before it is
/// mixed, and reading each length from it would then cost a cache miss.
#[derive(Clone, Default)]
pub(crate) struct Batches {
    buffers: Vec<Bytes>,
    lengths: Vec<u16>,
}

impl Batches {
    /// `batch` must have a valid framing.
    pub fn push_batch(&mut self, batch: Bytes) {
        (self.lengths).extend(split_batch(&batch).map(|envelope| envelope.len() as u16));
        self.buffers.push(batch);
    }

    pub fn append_batches(&mut self, other: Self) {
        self.buffers.extend(other.buffers);
        self.lengths.extend(other.lengths);
    }

    pub fn count_envelopes(&self) -> usize {
        self.lengths.len()
    }

    /// Keeps the first `envelope_count` envelopes.
    pub fn truncate_envelopes(&mut self, envelope_count: usize) {
        self.lengths.truncate(envelope_count);
    }

    pub fn iterate_envelopes(&self) -> impl Iterator<Item = &[u8]> {
        let (mut buffers, mut rest) = (self.buffers.iter(), &[][..]);
        self.lengths.iter().map(move |&length| {
            while rest.is_empty() {
                rest = buffers.next().expect("each length is from a buffer");
            }
            let envelope;
            (envelope, rest) = rest[PREFIX_BYTES..].split_at(length.into());
            envelope
        })
    }
}
