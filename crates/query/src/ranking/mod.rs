//! The values of one attribute under a prefix, in pages of descending `clients`.
//!
//! Ties are in row key order: shorter values first, then by bytes. The values are stored in that
//! order and never sorted, because selecting one page takes a single pass over their counts.

mod block;
mod builder;
mod cache;
mod constancy;
mod cursor;
mod group;
mod population;
mod return_rate;
mod row_sum;
mod search;
mod selection;
mod snapshot;
mod snapshot_store;

use std::cmp::Reverse;

pub use cache::{Freshness, RankingCache};
pub use cursor::{Cursor, SnapshotVersion};
pub use return_rate::read_return_rate;
pub use row_sum::RowSum;
pub use search::Search;
pub use selection::Selection;
pub use snapshot::Snapshot;

use self::block::{BLOCK_VALUE_COUNT, Block};
use crate::documents::Counts;
use crate::error::QueryError;
use crate::scan::decode_value;

#[derive(Default)]
pub struct Ranking {
    /// In row key order. All but the last are full.
    blocks: Vec<Block>,
    value_count: usize,
    /// The memory of all blocks but the last.
    full_block_bytes: usize,
    /// [`RowSum::min_clients`] by value index. It is empty if each value is a single row.
    min_clients: Vec<u64>,
    pub total: RowSum,
}

/// A value's position in the order of pages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    clients: Reverse<u64>,
    /// The value's index in row key order.
    index: usize,
}

pub struct Page {
    pub values: Vec<(String, RowSum)>,
    pub match_count: usize,
    pub has_more: bool,
}

impl Ranking {
    pub fn value_count(&self) -> usize {
        self.value_count
    }

    /// Returns up to `limit` values that follow `cursor` and match `search`, after skipping
    /// `offset` of them.
    pub fn select_page(
        &self,
        cursor: Option<&Cursor>,
        search: Option<&Search>,
        offset: usize,
        limit: usize,
    ) -> Result<Page, QueryError> {
        let first_rank = cursor.map(|cursor| Rank {
            clients: Reverse(cursor.clients),
            index: self.count_values_through(cursor.value.as_bytes()),
        });
        // One rank beyond `limit` shows whether there is another page.
        let mut selector = RankSelector::new(offset + limit + 1);
        let mut match_count = 0;
        for (block_index, block) in self.blocks.iter().enumerate() {
            let mut mask = search.map_or(u128::MAX, |search| block.find_matches(search));
            for (index, counts) in (block_index * BLOCK_VALUE_COUNT..).zip(block.list_counts()) {
                if mask & 1 == 1 {
                    match_count += 1;
                    let rank = Rank {
                        clients: Reverse(counts.clients),
                        index,
                    };
                    if selector.is_candidate(rank) && Some(rank) >= first_rank {
                        selector.insert_rank(rank);
                    }
                }
                mask >>= 1;
            }
        }
        let ranks = selector.into_sorted_ranks();
        let values = ranks.iter().skip(offset).take(limit).map(|rank| {
            let (value, sum) = self.get_entry(rank.index);
            Ok((decode_value(value)?.to_owned(), sum))
        });
        Ok(Page {
            values: values.collect::<Result<_, QueryError>>()?,
            match_count,
            has_more: ranks.len() > offset + limit,
        })
    }

    pub fn find_sum(&self, value: &str) -> Option<RowSum> {
        let index = self.count_values_through(value.as_bytes()).checked_sub(1)?;
        let (nearest_value, sum) = self.get_entry(index);
        (nearest_value == value.as_bytes()).then_some(sum)
    }

    fn size_bytes(&self) -> usize {
        self.full_block_bytes
            + self.blocks.last().map_or(0, Block::size_bytes)
            + size_of_val(&self.min_clients[..])
    }

    /// Values must arrive in row key order.
    fn push_value(&mut self, value: &[u8], counts: Counts) {
        if self.value_count.is_multiple_of(BLOCK_VALUE_COUNT) {
            let block = self.blocks.last_mut().map(|full_block| {
                full_block.shrink_to_fit();
                self.full_block_bytes += full_block.size_bytes();
                Block::with_capacity_of(full_block)
            });
            self.blocks.push(block.unwrap_or_default());
        }
        self.blocks[self.value_count / BLOCK_VALUE_COUNT].push_value(value, counts);
        self.value_count += 1;
    }

    fn get_entry(&self, index: usize) -> (&[u8], RowSum) {
        let block = &self.blocks[index / BLOCK_VALUE_COUNT];
        let (value, counts) = block
            .list_values()
            .zip(block.list_counts())
            .nth(index % BLOCK_VALUE_COUNT)
            .expect("index is below value_count");
        let min_clients = *self.min_clients.get(index).unwrap_or(&counts.clients);
        (
            value,
            RowSum {
                counts,
                min_clients,
            },
        )
    }

    /// Returns the number of values up to and including `value`, in row key order.
    fn count_values_through(&self, value: &[u8]) -> usize {
        let count_in_block = |block: &Block| {
            block
                .list_values()
                .take_while(|&other| (other.len(), other) <= (value.len(), value))
                .count()
        };
        let block_index = self
            .blocks
            .partition_point(|block| count_in_block(block) == BLOCK_VALUE_COUNT);
        block_index * BLOCK_VALUE_COUNT + self.blocks.get(block_index).map_or(0, count_in_block)
    }
}

/// Keeps the lowest `rank_count` of the inserted ranks, in linear time for any insertion order.
struct RankSelector {
    rank_count: usize,
    ranks: Vec<Rank>,
    /// The lowest rank that was discarded.
    bound: Option<Rank>,
}

impl RankSelector {
    fn new(rank_count: usize) -> Self {
        Self {
            rank_count,
            ranks: Vec::new(),
            bound: None,
        }
    }

    fn is_candidate(&self, rank: Rank) -> bool {
        self.bound.is_none_or(|bound| rank < bound)
    }

    fn insert_rank(&mut self, rank: Rank) {
        self.ranks.push(rank);
        if self.ranks.len() > 2 * self.rank_count {
            self.bound = Some(*self.ranks.select_nth_unstable(self.rank_count).1);
            self.ranks.truncate(self.rank_count);
        }
    }

    fn into_sorted_ranks(mut self) -> Vec<Rank> {
        self.ranks.sort_unstable();
        self.ranks.truncate(self.rank_count);
        self.ranks
    }
}
