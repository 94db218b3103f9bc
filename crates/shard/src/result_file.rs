//! The immutable results of one shard: published rows and counters, without any key, tag or share.
//!
//! ```text
//! file = u32le(version) || block* || postcard(index) || postcard(metric counters), in version 2
//!        || u64le(offset of the index)
//! index = counters || list of (last key, offset, size) of each block
//! row  = varint(key bytes shared with the block's previous row) || prefixed(rest of the key)
//!        || varint(clients) || varint(reports)
//! ```

use std::collections::BTreeMap;

use asterism_storage::{BlockReader, BlockWriter, Result, StorageError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::checkpoint::{detect_metric_counters, select_version};
use crate::codec::{Reader, write_prefixed, write_varint};
use crate::message::Counts;
use crate::query::clamp_page_bytes;
use crate::row_key::{count_shared_bytes, find_partition_point};
use crate::rows::RowTable;
use crate::{
    KeyFeedPageBuilder, MetricCounters, RowPage, RowPageBuilder, ShardCounters, ShardQuery,
    ShardResponse,
};

const BLOCK_BYTES: usize = 32 << 10;
const FOOTER_BYTES: usize = 8;
/// Covers the largest field of the index apart from a key, which is the counters.
const MAX_FIELD_BYTES: u64 = 256;

/// Reads the output of [`Shard::write_results`](crate::Shard::write_results). The index's keys stay on
/// disk, because each can be as large as its block.
#[derive(Debug)]
pub struct ResultFile {
    reader: BlockReader,
    counters: ShardCounters,
    blocks: Vec<BlockLocation>,
    metric_counters: Option<BTreeMap<u32, MetricCounters>>,
}

#[derive(Debug)]
struct BlockLocation {
    last_key_offset: u64,
    last_key_bytes: u32,
    offset: u64,
    size_bytes: u32,
}

impl ResultFile {
    /// Reads the file's index.
    pub fn open(reader: BlockReader) -> Result<Self> {
        let has_metric_counters = detect_metric_counters(&reader)?;
        let footer_offset = reader.size_bytes().saturating_sub(FOOTER_BYTES as u64);
        let mut footer = [0; FOOTER_BYTES];
        reader.read_at(footer_offset, &mut footer)?;
        let cursor = &mut u64::from_le_bytes(footer);
        let (counters, block_count): (_, u64) = read_field(&reader, cursor, MAX_FIELD_BYTES)?;
        let mut blocks = Vec::new();
        for _ in 0..block_count {
            let last_key_bytes = read_field(&reader, cursor, MAX_FIELD_BYTES)?;
            let last_key_offset = *cursor;
            *cursor += u64::from(last_key_bytes);
            let (offset, size_bytes) = read_field(&reader, cursor, MAX_FIELD_BYTES)?;
            blocks.push(BlockLocation {
                last_key_offset,
                last_key_bytes,
                offset,
                size_bytes,
            });
        }
        let metric_counters = has_metric_counters
            .then(|| read_field(&reader, cursor, u64::MAX))
            .transpose()?;
        Ok(Self {
            reader,
            counters,
            blocks,
            metric_counters,
        })
    }

    /// Answers `query` as the shard did when it wrote the file, except that the key feed is empty.
    pub fn execute_query(&self, query: &ShardQuery) -> Result<ShardResponse> {
        Ok(match query {
            ShardQuery::Counters => ShardResponse::Counters(self.counters.clone()),
            ShardQuery::Rows {
                start_key,
                end_key,
                omitted_key_bytes,
                max_bytes,
            } => ShardResponse::Rows(self.read_row_page(
                start_key,
                end_key,
                *omitted_key_bytes,
                *max_bytes,
            )?),
            ShardQuery::KeyFeed { cursor, .. } => {
                ShardResponse::KeyFeed(KeyFeedPageBuilder::new().finish(*cursor, false))
            }
            ShardQuery::DeltaProgress => ShardResponse::DeltaProgress(Default::default()),
            ShardQuery::Secrets { .. } | ShardQuery::PendingSecrets { .. } => {
                ShardResponse::Secrets(Default::default())
            }
            ShardQuery::SealedSizes => ShardResponse::SealedSizes(Vec::new()),
            ShardQuery::BarrierProgress => ShardResponse::BarrierProgress {
                channels: Default::default(),
                has_reveals: false,
                pending_secrets: 0..0,
            },
            ShardQuery::MetricCounters(metric_index) => ShardResponse::MetricCounters(
                (self.metric_counters.as_ref())
                    .map(|counters| counters.get(metric_index).copied().unwrap_or_default()),
            ),
        })
    }

    fn read_row_page(
        &self,
        start_key: &[u8],
        end_key: &[u8],
        omitted_key_bytes: usize,
        max_bytes: u32,
    ) -> Result<RowPage> {
        let ends_below = |block: &BlockLocation, key: &[u8]| {
            let (mut last_key, size_bytes) = (Vec::new(), block.last_key_bytes.into());
            (self.reader).read_into_vec(block.last_key_offset, size_bytes, &mut last_key)?;
            Ok(&last_key[..] < key)
        };
        let blocks = &self.blocks;
        let first_block_index = find_partition_point(blocks, |block| ends_below(block, start_key))?;
        let mut page = RowPageBuilder::new(omitted_key_bytes);
        let (mut encoded, mut key) = (Vec::new(), Vec::new());
        for (index, block) in blocks[first_block_index..].iter().enumerate() {
            let (is_first_block, is_last_block) = (index == 0, !ends_below(block, end_key)?);
            encoded.clear();
            self.reader
                .read_into_vec(block.offset, block.size_bytes.into(), &mut encoded)?;
            let mut reader = Reader(&encoded);
            while !reader.is_empty() {
                let counts = read_row(&mut reader, &mut key).ok_or_else(|| {
                    let reason = format!("undecodable row in the block at offset {}", block.offset);
                    StorageError::corrupt(self.reader.path(), reason)
                })?;
                if is_first_block && &key[..] < start_key {
                    continue;
                }
                if is_last_block && &key[..] >= end_key {
                    return Ok(page.finish(None));
                }
                if page.size_bytes() >= clamp_page_bytes(max_bytes) {
                    return Ok(page.finish(Some(key)));
                }
                page.push_row(&key, counts.clients, counts.reports);
            }
        }
        Ok(page.finish(None))
    }
}

/// Changes `key` from the previous row's key to the next row's.
fn read_row(reader: &mut Reader<'_>, key: &mut Vec<u8>) -> Option<Counts> {
    let shared_bytes = reader
        .read_varint()
        .filter(|&shared_bytes| shared_bytes <= key.len())?;
    key.truncate(shared_bytes);
    key.extend_from_slice(reader.read_prefixed()?);
    Counts::read(reader)
}

/// Decodes the value of at most `max_bytes` at `offset`, and advances `offset` past it.
fn read_field<T: DeserializeOwned>(
    reader: &BlockReader,
    offset: &mut u64,
    max_bytes: u64,
) -> Result<T> {
    let (mut encoded, size_bytes) = (Vec::new(), reader.size_bytes().saturating_sub(*offset));
    reader.read_into_vec(*offset, size_bytes.min(max_bytes), &mut encoded)?;
    let (value, unread) = postcard::take_from_bytes(&encoded).map_err(|error| {
        StorageError::corrupt(reader.path(), format!("undecodable result index: {error}"))
    })?;
    *offset += (encoded.len() - unread.len()) as u64;
    Ok(value)
}

/// Writes a result file to the empty `writer`. It holds one block in memory at a time.
pub(crate) fn write_result_file(
    writer: &mut BlockWriter,
    rows: &mut RowTable,
    counters: &ShardCounters,
    metric_counters: Option<BTreeMap<u32, MetricCounters>>,
) -> Result<()> {
    writer.append(&select_version(metric_counters.is_some()).to_le_bytes())?;
    let blocks = write_blocks(writer, rows)?;
    let index_offset = writer.size_bytes();
    write_field(writer, &(counters, blocks.len()))?;
    for (last_row_index, offset, size_bytes) in blocks {
        let definition = rows.read_definition(last_row_index)?;
        write_field(writer, &definition.row_key().len())?;
        writer.append(definition.row_key())?;
        write_field(writer, &(offset, size_bytes))?;
    }
    if let Some(metric_counters) = &metric_counters {
        write_field(writer, metric_counters)?;
    }
    writer.append(&index_offset.to_le_bytes())
}

/// Returns the index of the last row, the offset and the size of each block.
fn write_blocks(writer: &mut BlockWriter, rows: &mut RowTable) -> Result<Vec<(usize, u64, usize)>> {
    let (mut blocks, mut block, mut previous_key) = (Vec::new(), Vec::new(), Vec::new());
    let mut rows = rows.scan_key_range(&[], None)?.peekable();
    while let Some(row) = rows.next().transpose()? {
        let key = row.definition.row_key();
        let shared_bytes = count_shared_bytes(key, &previous_key);
        write_varint(&mut block, shared_bytes as u64);
        write_prefixed(&mut block, &key[shared_bytes..]);
        row.counts.write(&mut block);
        key.clone_into(&mut previous_key);
        if block.len() >= BLOCK_BYTES || rows.peek().is_none() {
            blocks.push((row.row_index, writer.size_bytes(), block.len()));
            writer.append(&block)?;
            block.clear();
            previous_key.clear();
        }
    }
    Ok(blocks)
}

fn write_field(writer: &mut BlockWriter, value: &impl Serialize) -> Result<()> {
    writer.append(
        &postcard::to_stdvec(value).expect("the index serializes into a vector without error"),
    )
}
