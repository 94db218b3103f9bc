//! Turns the due envelopes of many segments into shuffled batches.

use asterism_protocol::append_to_batch;
use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::format::split_batch;
use super::segment::{SegmentReader, SkipPolicy};
use super::{FileDecoder, FileRange, PooledBuffer, ReadError};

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
    let mut runs = Vec::new();
    for read in reads.iter_mut() {
        let length = runs.len();
        if let Err(error) = read.append_envelopes(disk, &mut runs) {
            runs.truncate(length);
            read.error = Some(error);
        }
    }
    let mut envelopes = Vec::with_capacity(reads.iter().map(|read| read.range.indexes.len()).sum());
    envelopes.extend(runs.iter().flat_map(split_batch));
    envelopes.shuffle(rng);
    let mut remaining_bytes: usize = envelopes.iter().map(|envelope| 2 + envelope.len()).sum();
    let mut batches: Vec<PooledBuffer> = Vec::new();
    for envelope in envelopes {
        let mut batch = batches
            .pop_if(|batch| batch.as_ref().len() + 2 + envelope.len() <= BATCH_SIZE_BYTES)
            .unwrap_or_else(|| PooledBuffer::new(remaining_bytes.min(BATCH_SIZE_BYTES), 0));
        append_to_batch(&mut batch.memory, envelope);
        remaining_bytes -= 2 + envelope.len();
        batches.push(batch);
    }
    batches.into_iter().map(Bytes::from).collect()
}

/// Removes and returns the leading envelopes of `batch` that fit in `max_bytes`, and at least one.
pub(crate) fn split_off_envelopes(batch: &mut Bytes, max_bytes: usize) -> Bytes {
    let mut size_bytes = 0;
    for envelope in split_batch(batch) {
        let end_offset = size_bytes + 2 + envelope.len();
        if size_bytes > 0 && end_offset > max_bytes {
            break;
        }
        size_bytes = end_offset;
    }
    batch.split_to(size_bytes)
}

impl SegmentRead {
    fn append_envelopes(
        &mut self,
        disk: &dyn Disk,
        output: &mut Vec<Bytes>,
    ) -> Result<(), ReadError> {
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
