//! The k-way merge of the row pages of all shards.
//!
//! A scan runs on a blocking thread, so that it never delays the tasks that acknowledge reports.
//! It holds two pages per shard: the one being merged and the one being prefetched.

mod cursor;
mod hidden;
mod loser_tree;
mod pool;
mod private;

use std::ops::Range;

use asterism_shard::ShardId;
use asterism_shard::row_key::{self, RowKeyParts};

use self::cursor::ShardCursor;
use self::hidden::HiddenRows;
pub use self::hidden::count_hidden_reports;
use self::loser_tree::LoserTree;
pub use self::pool::ScanPool;
use crate::documents::Counts;
use crate::error::QueryError;
use crate::source::EpochSource;

const INVALID_ROW_KEY: QueryError = QueryError::MalformedResponse("an invalid row key");

/// Calls `visit_row` once per distinct key in `keys`, ascending, with its counts summed over all
/// shards, unless it is hidden. Every such key must start with `keys.start`, as in each range of [`row_key`]. Must run
/// inside [`ScanPool::spawn_scan`].
pub fn scan_rows(
    source: &EpochSource,
    keys: Range<Vec<u8>>,
    mut visit_row: impl FnMut(RowKeyParts<'_>, Counts) -> Result<(), QueryError>,
) -> Result<(), QueryError> {
    // Every key starts with the index of its metric.
    let metric_index = keys.start.first_chunk().ok_or(INVALID_ROW_KEY)?;
    let patterns = source.list_hidden_patterns(u32::from_be_bytes(*metric_index));
    let hidden_rows = HiddenRows::new(&patterns);
    let visit_row = |key: RowKeyParts<'_>, counts| match hidden_rows.covers_row(&key.values) {
        true => Ok(()),
        false => visit_row(key, counts),
    };
    match private::Rollup::find(source, &keys) {
        Some(rollup) => rollup.scan_rows(source, visit_row),
        None => merge_rows(source, keys, visit_row),
    }
}

/// Like [`scan_rows`], but visits the rows as they are stored, hidden ones included.
pub fn merge_rows(
    source: &EpochSource,
    keys: Range<Vec<u8>>,
    mut visit_row: impl FnMut(RowKeyParts<'_>, Counts) -> Result<(), QueryError>,
) -> Result<(), QueryError> {
    let mut rows = RowMerger::open(source, &keys, &keys.start)?;
    while let Some(counts) = rows.advance_row()? {
        let Some(parts) = row_key::split_key(&rows.key) else {
            return Err(INVALID_ROW_KEY);
        };
        visit_row(parts, counts)?;
    }
    Ok(())
}

/// A position in the stored rows of all shards. Blocks like [`scan_rows`].
pub struct RowMerger<'a> {
    tree: LoserTree<'a>,
    /// The length of the part that all keys share.
    prefix_size_bytes: usize,
    key: Vec<u8>,
    /// Those of `key`. `None` before the first row.
    counts: Option<Counts>,
}

impl<'a> RowMerger<'a> {
    /// Starts before `start_key`, which must be in `keys`.
    pub fn open(
        source: &'a EpochSource,
        keys: &Range<Vec<u8>>,
        start_key: &[u8],
    ) -> Result<Self, QueryError> {
        // Every first page is requested before any is awaited.
        let mut cursors: Vec<_> = (0..source.shard_count)
            .map(|shard| ShardCursor::new(source, ShardId(shard), keys, start_key))
            .collect();
        cursors.iter_mut().try_for_each(ShardCursor::advance_row)?;
        Ok(Self {
            tree: LoserTree::new(cursors),
            prefix_size_bytes: keys.start.len(),
            key: keys.start.clone(),
            counts: None,
        })
    }

    /// Returns the counts of `key`, which must not be below that of an earlier call.
    pub fn seek_row(&mut self, key: &[u8]) -> Result<Option<Counts>, QueryError> {
        while (self.counts.is_none() || *self.key < *key) && self.advance_row()?.is_some() {}
        Ok(self.counts.filter(|_| self.key == key))
    }

    #[inline]
    fn advance_row(&mut self) -> Result<Option<Counts>, QueryError> {
        let Some(first) = self.tree.get_winner() else {
            return Ok(None);
        };
        self.key.truncate(self.prefix_size_bytes);
        self.key.extend_from_slice(first.rows.key());
        let (abbreviated_key, mut counts) = (first.abbreviated_key, first.counts);
        self.tree.advance_winner()?;
        while let Some(next) = self.tree.get_winner()
            && next.abbreviated_key == abbreviated_key
            && next.rows.key() == &self.key[self.prefix_size_bytes..]
        {
            counts += next.counts;
            self.tree.advance_winner()?;
        }
        self.counts = Some(counts);
        Ok(self.counts)
    }
}

/// Returns the sum of the rows in `keys`, or `None` if there is no row. Blocks like [`scan_rows`].
pub fn sum_rows(source: &EpochSource, keys: Range<Vec<u8>>) -> Result<Option<Counts>, QueryError> {
    let mut total: Option<Counts> = None;
    scan_rows(source, keys, |_, counts| {
        *total.get_or_insert_default() += counts;
        Ok(())
    })?;
    Ok(total)
}

pub fn decode_value(value: &[u8]) -> Result<&str, QueryError> {
    str::from_utf8(value).map_err(|_| QueryError::MalformedResponse("a value that is not UTF-8"))
}
