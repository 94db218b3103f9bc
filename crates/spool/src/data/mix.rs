//! Shuffles the envelopes of journals and small segments into a new segment.
//!
//! A peer that holds the same inputs builds the same bytes from the header and a [`Recipe`].

use std::sync::Arc;

use asterism_protocol::append_to_batch;
use asterism_storage::Disk;
use aws_lc_rs::aead::LessSafeKey;
use aws_lc_rs::digest::{Context as Hasher, SHA256};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::format::{BlockSize, PageEncoder, Source, create_cipher, derive_departure_seed};
use super::journal::read_journal;
use super::segment::{
    BLOCK_SIZE_BYTES, SegmentReader, SkipPolicy, encode_trim_mark, get_stored_bytes,
};
use super::{Batches, FileDecoder, FileId, FileRange, Header, Layout, ReadError};

pub(crate) struct MixInput {
    pub range: FileRange,
    pub location: InputLocation,
    /// An input that may skip envelopes is not released.
    pub skip_policy: SkipPolicy,
}

pub(crate) enum InputLocation {
    Disk,
    /// The plaintext of a journal. It may end before the range does.
    Memory(Arc<Batches>),
}

pub(crate) struct Segment {
    pub header: Header,
    pub pages: Bytes,
    /// The start of `pages`, up to the first block.
    pub header_bytes: Bytes,
    /// `None` if an input may have skipped envelopes.
    pub recipe: Option<Recipe>,
}

/// It must never be stored or logged, because it restores the order in which the envelopes arrived.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recipe {
    /// The envelopes before the shuffle.
    pub sources: Vec<FileRange>,
    shuffle_seed: [u8; 32],
    /// SHA-256 of the header and of the tag of each block. No client knows the key of those tags.
    digest: [u8; 32],
}

/// Shuffles `inputs` into a segment with `header`, whose layout it sets. An error names its input.
pub(crate) fn build_segment(
    disk: &dyn Disk,
    mut header: Header,
    inputs: &[MixInput],
    rng: &mut StdRng,
) -> Result<Segment, (FileId, ReadError)> {
    let (key, shuffle_seed): ([u8; 16], _) = rng.random();
    let loaded_inputs = load_inputs(disk, inputs)?;
    let (envelopes, sources) = shuffle_envelopes(&loaded_inputs, shuffle_seed);
    let complete_inputs = (inputs.iter()).filter(|input| input.skip_policy == SkipPolicy::Never);
    let complete_ranges = Vec::from_iter(complete_inputs.map(|input| input.range.clone()));
    let has_recipe = complete_ranges.len() == inputs.len();
    let blocks = plan_blocks(&envelopes);
    header.layout = Layout::Segment {
        blocks: blocks.clone(),
        inputs: complete_ranges,
    };
    header.departure_seed = derive_departure_seed(&key);
    let header_bytes = [header.encode(&key), encode_trim_mark(0)].concat();
    let (pages, digest) = encode_pages(&create_cipher(&key), &header_bytes, &blocks, &envelopes);
    Ok(Segment {
        header,
        header_bytes: pages.slice(..header_bytes.len()),
        pages,
        recipe: has_recipe.then_some(Recipe {
            sources,
            shuffle_seed,
            digest,
        }),
    })
}

/// Returns the pages of a peer's segment, if `inputs`, which are the sources of `recipe`, yield its digest.
pub(crate) fn rebuild_segment(
    disk: &dyn Disk,
    header_bytes: &[u8],
    inputs: &[MixInput],
    recipe: &Recipe,
) -> Result<Bytes, ReadError> {
    let cipher = FileDecoder::open(header_bytes)?.cipher;
    let loaded_inputs = load_inputs(disk, inputs).map_err(|(_, error)| error)?;
    let (envelopes, _) = shuffle_envelopes(&loaded_inputs, recipe.shuffle_seed);
    let (pages, digest) = encode_pages(&cipher, header_bytes, &plan_blocks(&envelopes), &envelopes);
    (digest == recipe.digest)
        .then_some(pages)
        .ok_or(ReadError::Damaged)
}

/// Checks that a journal has the envelopes of `range`.
pub(crate) fn verify_journal(disk: &dyn Disk, range: FileRange) -> Result<(), ReadError> {
    let input = MixInput {
        range,
        location: InputLocation::Disk,
        skip_policy: SkipPolicy::Never,
    };
    load_inputs(disk, &[input])
        .map(drop)
        .map_err(|(_, error)| error)
}

/// The plaintext of an input, up to any damage.
struct LoadedInput {
    range: FileRange,
    batches: Arc<Batches>,
    /// The index of the first envelope of `batches`.
    first_index: u32,
}

impl LoadedInput {
    fn iterate_envelopes(&self) -> impl Iterator<Item = &[u8]> {
        let indexes = &self.range.indexes;
        (self.batches.iterate_envelopes())
            .skip((indexes.start - self.first_index) as usize)
            .take(indexes.len())
    }

    fn read_file(&mut self, disk: &dyn Disk, skip_policy: SkipPolicy) -> Result<(), ReadError> {
        let file = disk.open_file(&self.range.id.to_path())?;
        let decoder = FileDecoder::open(&*file)?;
        let Layout::Segment { .. } = decoder.header.layout else {
            return self.read_batches(&decoder, &*file);
        };
        let indexes = self.range.indexes.clone();
        self.first_index = indexes.start;
        let open_file = || Ok(file.clone());
        let batches = Arc::make_mut(&mut self.batches);
        SegmentReader::new(decoder).read_envelopes(open_file, indexes, skip_policy, batches)
    }

    fn read_batches(
        &mut self,
        decoder: &FileDecoder,
        journal: &(impl Source + ?Sized),
    ) -> Result<(), ReadError> {
        let batches = Arc::make_mut(&mut self.batches);
        let result = read_journal(decoder, journal, decoder.body_offset, batches);
        match self.iterate_envelopes().count() == self.range.indexes.len() {
            true => Ok(()),
            false => result.and(Err(ReadError::Damaged)),
        }
    }
}

fn load_inputs(
    disk: &dyn Disk,
    inputs: &[MixInput],
) -> Result<Vec<LoadedInput>, (FileId, ReadError)> {
    let load_input = |input: &MixInput| {
        let mut loaded = LoadedInput {
            range: input.range.clone(),
            batches: Arc::default(),
            first_index: 0,
        };
        let result = match &input.location {
            InputLocation::Disk => loaded.read_file(disk, input.skip_policy),
            InputLocation::Memory(batches) => {
                loaded.batches.clone_from(batches);
                Ok(())
            }
        };
        match result {
            Err(error) if !input.skip_policy.skips_error(&error) => Err((input.range.id, error)),
            _ => Ok(loaded),
        }
    };
    inputs.iter().map(load_input).collect()
}

/// Also returns the part of each input's range that has envelopes.
fn shuffle_envelopes(inputs: &[LoadedInput], seed: [u8; 32]) -> (Vec<&[u8]>, Vec<FileRange>) {
    let (mut envelopes, mut sources) = (Vec::new(), Vec::new());
    for input in inputs {
        let (previous_count, mut range) = (envelopes.len(), input.range.clone());
        envelopes.extend(input.iterate_envelopes());
        range.indexes.end = range.indexes.start + (envelopes.len() - previous_count) as u32;
        sources.push(range);
    }
    // If a release of `rand` changes this order, the digests differ and the peer takes a full copy.
    envelopes.shuffle(&mut StdRng::from_seed(seed));
    (envelopes, sources)
}

fn plan_blocks(envelopes: &[&[u8]]) -> Vec<BlockSize> {
    let mut blocks: Vec<BlockSize> = Vec::new();
    for envelope in envelopes {
        let open_block = blocks.pop_if(|block| block.plaintext_bytes < BLOCK_SIZE_BYTES);
        let mut block = open_block.unwrap_or_default();
        block.envelope_count += 1;
        block.plaintext_bytes += 2 + envelope.len() as u32;
        blocks.push(block);
    }
    blocks
}

/// Returns the pages of a segment, and their [`Recipe::digest`].
fn encode_pages(
    cipher: &LessSafeKey,
    header_bytes: &[u8],
    blocks: &[BlockSize],
    mut envelopes: &[&[u8]],
) -> (Bytes, [u8; 32]) {
    let capacity_bytes = blocks.iter().map(get_stored_bytes).sum();
    let mut encoder = PageEncoder::new(cipher, 0, header_bytes, capacity_bytes);
    let mut hasher = Hasher::new(&SHA256);
    hasher.update(header_bytes);
    for block in blocks.iter().rev() {
        let block_envelopes;
        (envelopes, block_envelopes) =
            envelopes.split_at(envelopes.len() - usize::from(block.envelope_count));
        let tag = encoder.append_block(|batch| {
            block_envelopes
                .iter()
                .for_each(|bytes| append_to_batch(batch, bytes))
        });
        hasher.update(tag.as_ref());
    }
    let digest = hasher.finish().as_ref().try_into();
    (
        encoder.into_pages(0, &[]),
        digest.expect("SHA-256 has 32 bytes"),
    )
}
