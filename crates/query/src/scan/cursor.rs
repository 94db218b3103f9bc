//! Reads the rows of one shard page by page, and prefetches the next page.

use std::ops::Range;

use asterism_shard::{RowCursor, RowPage, ShardId};
use tokio_util::task::AbortOnDropHandle;

use super::INVALID_ROW_KEY;
use crate::documents::Counts;
use crate::error::QueryError;
use crate::source::EpochSource;

/// The size of one page of every shard together.
const TOTAL_PAGE_BYTES: u32 = 8 << 20;
const MIN_PAGE_BYTES: u32 = 8 << 10;
/// A shard of an open epoch applies no command while it builds a page.
const MAX_PAGE_BYTES: u32 = 256 << 10;
/// Above the abbreviation of every row key, whose first byte is a depth or the high byte of a length.
pub const END_OF_RANGE: u128 = u128::MAX;

/// The current row of one shard. Its key omits `keys.start`.
pub struct ShardCursor<'a> {
    /// See [`RowCursor::abbreviate_key`]. [`END_OF_RANGE`] after the last row.
    pub abbreviated_key: u128,
    pub counts: Counts,
    pub rows: RowCursor,
    next_page: Option<AbortOnDropHandle<Result<RowPage, QueryError>>>,
    source: &'a EpochSource,
    shard: ShardId,
    keys: Range<Vec<u8>>,
}

impl<'a> ShardCursor<'a> {
    pub fn new(
        source: &'a EpochSource,
        shard: ShardId,
        keys: &Range<Vec<u8>>,
        start_key: &[u8],
    ) -> Self {
        let mut cursor = Self {
            abbreviated_key: 0,
            counts: Counts::default(),
            rows: RowCursor::default(),
            next_page: None,
            source,
            shard,
            keys: keys.clone(),
        };
        cursor.prefetch_page(start_key.to_vec());
        cursor
    }

    #[inline(always)]
    pub fn advance_row(&mut self) -> Result<(), QueryError> {
        loop {
            if let Some((clients, reports)) = self.rows.advance_row() {
                self.abbreviated_key = self.rows.abbreviate_key();
                self.counts = Counts { clients, reports };
                if self.abbreviated_key == END_OF_RANGE {
                    return Err(INVALID_ROW_KEY);
                }
                return Ok(());
            }
            if !self.advance_page()? {
                self.abbreviated_key = END_OF_RANGE;
                return Ok(());
            }
        }
    }

    /// Waits for the prefetched page. Returns false at the end of the range.
    #[cold]
    fn advance_page(&mut self) -> Result<bool, QueryError> {
        let Some(next_page) = self.next_page.take() else {
            return Ok(false);
        };
        let mut page = futures::executor::block_on(next_page)??;
        if let Some(next_key) = page.next_key.take() {
            self.prefetch_page(next_key);
        }
        self.rows = page.into_cursor();
        Ok(true)
    }

    fn prefetch_page(&mut self, start_key: Vec<u8>) {
        let (source, shard) = (self.source.clone(), self.shard);
        let (keys, omitted_key_bytes) = (start_key..self.keys.end.clone(), self.keys.start.len());
        let max_bytes = (TOTAL_PAGE_BYTES / u32::from(source.shard_count))
            .clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        let task = tokio::spawn(async move {
            source
                .read_rows(shard, keys, omitted_key_bytes, max_bytes)
                .await
        });
        self.next_page = Some(AbortOnDropHandle::new(task));
    }
}
