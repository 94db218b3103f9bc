//! The k-way merge of the row pages of all shards.
//!
//! A scan runs on a blocking thread, so that it never delays the tasks that acknowledge reports.
//! It holds two pages per shard: the one being merged and the one being prefetched.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use asterism_shard::row_key::{self, RowKeyParts};
use asterism_shard::{RowPage, ShardId};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use crate::documents::Counts;
use crate::error::QueryError;
use crate::source::EpochSource;

/// The size of one page of every shard together.
const TOTAL_PAGE_BYTES: u32 = 8 << 20;
const MIN_PAGE_BYTES: u32 = 8 << 10;
/// A shard of an open epoch applies no command while it builds a page.
const MAX_PAGE_BYTES: u32 = 256 << 10;
const MAX_CONCURRENT_SCAN_COUNT: usize = 8;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs a bounded number of scans at a time.
pub struct ScanPool(Arc<Semaphore>);

impl Default for ScanPool {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CONCURRENT_SCAN_COUNT)))
    }
}

impl ScanPool {
    pub async fn spawn_scan<T: Send + 'static>(
        &self,
        scan: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
    ) -> Result<JoinHandle<Result<T, QueryError>>, QueryError> {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, self.0.clone().acquire_owned())
            .await
            .map_err(|_| QueryError::TooManyScans(MAX_CONCURRENT_SCAN_COUNT))?;
        Ok(tokio::task::spawn_blocking(move || {
            let _permit = permit;
            scan()
        }))
    }
}

/// Calls `visit_row` once per distinct key in `keys`, ascending, with its counts summed over all
/// shards. Must run inside [`ScanPool::spawn_scan`].
pub fn scan_rows(
    source: &EpochSource,
    keys: Range<Vec<u8>>,
    mut visit_row: impl FnMut(RowKeyParts<'_>, Counts) -> Result<(), QueryError>,
) -> Result<(), QueryError> {
    // Every first page is requested before any is awaited.
    let cursors: Vec<_> = (0..source.shard_count)
        .map(|shard| Box::new(ShardCursor::new(source, ShardId(shard), &keys)))
        .collect();
    let mut heap = BinaryHeap::with_capacity(cursors.len());
    for mut cursor in cursors {
        if cursor.advance_row()? {
            heap.push(cursor);
        }
    }
    let mut key = Vec::new();
    while let Some(first) = heap.peek() {
        key.clone_from(&first.key);
        let mut counts = Counts::default();
        while let Some(mut cursor) = heap.peek_mut().filter(|cursor| cursor.key == key) {
            counts += cursor.counts;
            if !cursor.advance_row()? {
                PeekMut::pop(cursor);
            }
        }
        let Some(parts) = row_key::split_key(&key) else {
            return Err(QueryError::MalformedResponse("an invalid row key"));
        };
        visit_row(parts, counts)?;
    }
    Ok(())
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

/// The current row of one shard. The cursor with the lowest key compares greatest.
struct ShardCursor<'a> {
    key: Vec<u8>,
    counts: Counts,
    page: RowPage,
    next_page: Option<AbortOnDropHandle<Result<RowPage, QueryError>>>,
    source: &'a EpochSource,
    shard: ShardId,
    end_key: &'a [u8],
}

impl<'a> ShardCursor<'a> {
    fn new(source: &'a EpochSource, shard: ShardId, keys: &'a Range<Vec<u8>>) -> Self {
        let mut cursor = Self {
            key: Vec::new(),
            counts: Counts::default(),
            page: RowPage::default(),
            next_page: None,
            source,
            shard,
            end_key: &keys.end,
        };
        cursor.prefetch_page(keys.start.clone());
        cursor
    }

    /// Moves to the next row. Returns false at the end of the range.
    fn advance_row(&mut self) -> Result<bool, QueryError> {
        loop {
            if let Some((key, clients, reports)) = self.page.iter().next() {
                key.clone_into(&mut self.key);
                self.counts = Counts { clients, reports };
                self.page.remove_first_row();
                return Ok(true);
            }
            let Some(next_page) = self.next_page.take() else {
                return Ok(false);
            };
            self.page = futures::executor::block_on(next_page)??;
            if let Some(next_key) = self.page.next_key.take() {
                self.prefetch_page(next_key);
            }
        }
    }

    fn prefetch_page(&mut self, start_key: Vec<u8>) {
        let (source, shard) = (self.source.clone(), self.shard);
        let keys = start_key..self.end_key.to_vec();
        let max_bytes = (TOTAL_PAGE_BYTES / u32::from(source.shard_count))
            .clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        let task = tokio::spawn(async move { source.read_rows(shard, keys, max_bytes).await });
        self.next_page = Some(AbortOnDropHandle::new(task));
    }
}

impl Ord for ShardCursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl PartialOrd for ShardCursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ShardCursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for ShardCursor<'_> {}
