//! Turns the due envelopes of many segments into shuffled batches.

use asterism_protocol::append_to_batch;
use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::format::split_batch;
use super::segment::{SegmentReader, SkipPolicy};
use super::{Batches, FileDecoder, FileRange, PooledBuffer, ReadError};

/// With the padding for its alignment, a batch fills a buffer of 1 MiB.
const BATCH_SIZE_BYTES: usize = (1 << 20) - DIRECT_IO_ALIGNMENT_BYTES;

/// The due envelopes of one segment.
pub(crate) struct SegmentRead {
    pub range: FileRange,
    /// The reader of the preceding range, and afterwards that of this one.
    pub reader: Option<SegmentReader>,
    /// Why the batches have no envelope of `range`.
    pub error: Option<ReadError>,
}

pub(crate) fn read_batches(
    disk: &dyn Disk,
    reads: &mut [SegmentRead],
    rng: &mut StdRng,
) -> Vec<Bytes> {
    let mut due_batches = Batches::default();
    for read in reads.iter_mut() {
        let mut runs = Batches::default();
        match read.append_envelopes(disk, &mut runs) {
            Ok(()) => due_batches.append_batches(runs),
            Err(error) => read.error = Some(error),
        }
    }
    let mut envelopes = Vec::from_iter(due_batches.iterate_envelopes());
    envelopes.shuffle(rng);
    let (mut remaining_envelopes, mut batches) = (&envelopes[..], Vec::new());
    while !remaining_envelopes.is_empty() {
        let (count, size_bytes) =
            measure_prefix(remaining_envelopes.iter().copied(), BATCH_SIZE_BYTES);
        let mut batch = PooledBuffer::new(size_bytes, 0);
        for envelope in &remaining_envelopes[..count] {
            append_to_batch(&mut batch.memory, envelope);
        }
        remaining_envelopes = &remaining_envelopes[count..];
        batches.push(batch.into());
    }
    batches
}

/// Removes and returns the leading envelopes of `batch` that fit in `max_bytes`, and at least one.
pub(crate) fn split_off_envelopes(batch: &mut Bytes, max_bytes: usize) -> Bytes {
    let (_, size_bytes) = measure_prefix(split_batch(batch), max_bytes);
    batch.split_to(size_bytes)
}

/// Returns the number and the framed size of the leading `envelopes` that fit in `max_bytes`, and at
/// least of one.
fn measure_prefix<'a>(
    envelopes: impl Iterator<Item = &'a [u8]>,
    max_bytes: usize,
) -> (usize, usize) {
    let (mut count, mut size_bytes) = (0, 0);
    for envelope in envelopes {
        let end_offset = size_bytes + 2 + envelope.len();
        if count > 0 && end_offset > max_bytes {
            break;
        }
        (count, size_bytes) = (count + 1, end_offset);
    }
    (count, size_bytes)
}

impl SegmentRead {
    fn append_envelopes(&mut self, disk: &dyn Disk, output: &mut Batches) -> Result<(), ReadError> {
        let open_file = || disk.open_file(&self.range.id.to_path());
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => (self.reader).insert(SegmentReader::new(FileDecoder::open(&*open_file()?)?)),
        };
        reader.read_envelopes(
            open_file,
            self.range.indexes.clone(),
            SkipPolicy::Never,
            output,
        )
    }
}
