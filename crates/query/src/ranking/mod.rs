//! The values of one attribute under a prefix, sorted by descending `clients`.
//!
//! Ties are in row key order: shorter values first, then by bytes.

mod cache;
mod cursor;

use std::cmp::Reverse;
use std::collections::HashMap;

use asterism_shard::row_key;
pub use cache::{Freshness, RankingCache, Snapshot};
pub use cursor::Cursor;
use regex::bytes::Regex;

use crate::documents::{Counts, ValueCount};
use crate::error::QueryError;
use crate::scan::{decode_value, scan_rows};
use crate::source::MetricSource;

/// Follows each value in [`Ranking::text`]. It is not UTF-8, so no search matches across it.
const VALUE_TERMINATOR: u8 = 0xff;
/// The approximate memory of one entry of a breakdown's hash map, without its value.
const MAP_ENTRY_BYTES: usize = 80;

/// Selects the rows at `depth` that start with `prefix`, grouped by their last value.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Selection {
    pub prefix: Vec<String>,
    pub depth: usize,
}

impl Selection {
    /// Returns whether each value is a single row, a child of the prefix.
    pub fn selects_children(&self) -> bool {
        self.depth == self.prefix.len() + 1
    }
}

#[derive(Default)]
pub struct Ranking {
    /// The terminated values in the order of `entries`, so that a search is one sequential pass.
    text: Vec<u8>,
    entries: Vec<Entry>,
    pub total: Counts,
}

#[derive(Clone, Copy)]
struct Entry {
    counts: Counts,
    start_offset: u32,
    end_offset: u32,
}

pub struct Page {
    pub values: Vec<ValueCount>,
    pub match_count: usize,
    pub has_more: bool,
}

impl Ranking {
    /// Scans and sorts the selection. `max_bytes` must be below 4 GiB.
    fn build(
        source: &MetricSource,
        selection: &Selection,
        max_bytes: usize,
    ) -> Result<Self, QueryError> {
        let keys = row_key::build_descendant_range(
            source.metric_index,
            selection.depth,
            &selection.prefix,
        );
        let mut ranking = Self::default();
        let mut sums: HashMap<Box<[u8]>, Counts> = HashMap::new();
        let mut sum_bytes = 0;
        scan_rows(&source.epoch, keys, |key, counts| {
            let value = key.values.last().unwrap_or_default();
            if selection.selects_children() {
                ranking.push_value(value, counts);
            } else if let Some(sum) = sums.get_mut(value) {
                *sum += counts;
            } else {
                sums.insert(value.into(), counts);
                sum_bytes += MAP_ENTRY_BYTES + value.len();
            }
            if ranking.size_bytes() + sum_bytes > max_bytes {
                return Err(QueryError::RankingTooLarge(max_bytes >> 20));
            }
            Ok(())
        })?;
        let mut sums = Vec::from_iter(sums);
        sums.sort_unstable_by(|(left, _), (right, _)| {
            (left.len(), left).cmp(&(right.len(), right))
        });
        for (value, counts) in sums {
            ranking.push_value(&value, counts);
        }
        ranking.sort_by_clients();
        Ok(ranking)
    }

    pub fn value_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns up to `limit` values that follow `cursor` and match `search`.
    pub fn select_page(
        &self,
        cursor: Option<&Cursor>,
        search: Option<&Regex>,
        limit: usize,
    ) -> Result<Page, QueryError> {
        let first_index = cursor.map_or(0, |cursor| self.count_entries_through(cursor));
        // One index beyond `limit` shows whether there is another page.
        let mut indexes = Vec::new();
        let mut match_count = 0;
        if let Some(search) = search {
            for index in self.find_matches(search) {
                match_count += 1;
                if index >= first_index && indexes.len() <= limit {
                    indexes.push(index);
                }
            }
        } else {
            match_count = self.entries.len();
            indexes.extend((first_index..match_count).take(limit + 1));
        }
        let values = indexes.iter().take(limit).map(|&index| {
            let entry = &self.entries[index];
            let Counts { clients, reports } = entry.counts;
            Ok(ValueCount {
                value: decode_value(self.get_value(entry))?.to_owned(),
                clients,
                reports,
            })
        });
        let values = values.collect::<Result<_, QueryError>>()?;
        Ok(Page {
            values,
            match_count,
            has_more: indexes.len() > limit,
        })
    }

    pub fn find_counts(&self, value: &str) -> Option<Counts> {
        let mut entries = self.entries.iter();
        entries
            .find(|entry| self.get_value(entry) == value.as_bytes())
            .map(|entry| entry.counts)
    }

    fn size_bytes(&self) -> usize {
        self.text.len() + size_of_val(self.entries.as_slice())
    }

    /// Values must arrive in row key order.
    fn push_value(&mut self, value: &[u8], counts: Counts) {
        let start_offset = self.text.len() as u32;
        self.text.extend_from_slice(value);
        self.entries.push(Entry {
            counts,
            start_offset,
            end_offset: self.text.len() as u32,
        });
        self.text.push(VALUE_TERMINATOR);
        self.total += counts;
    }

    fn sort_by_clients(&mut self) {
        self.entries.shrink_to_fit();
        self.entries
            .sort_by_key(|entry| Reverse(entry.counts.clients));
        let mut text = Vec::with_capacity(self.text.len());
        for entry in &mut self.entries {
            let terminated_value =
                &self.text[entry.start_offset as usize..=entry.end_offset as usize];
            entry.start_offset = text.len() as u32;
            text.extend_from_slice(terminated_value);
            entry.end_offset = text.len() as u32 - 1;
        }
        self.text = text;
    }

    fn get_value(&self, entry: &Entry) -> &[u8] {
        &self.text[entry.start_offset as usize..entry.end_offset as usize]
    }

    fn count_entries_through(&self, cursor: &Cursor) -> usize {
        let position = (
            Reverse(cursor.clients),
            cursor.value.len(),
            cursor.value.as_bytes(),
        );
        self.entries.partition_point(|entry| {
            let value = self.get_value(entry);
            (Reverse(entry.counts.clients), value.len(), value) <= position
        })
    }

    /// Returns the index of each entry that matches `search`, ascending.
    fn find_matches(&self, search: &Regex) -> impl Iterator<Item = usize> {
        let mut next_index = 0;
        std::iter::from_fn(move || {
            let entries = &self.entries[next_index..];
            let start_offset = entries.first()?.start_offset as usize;
            let match_end = search.shortest_match_at(&self.text, start_offset)?;
            next_index += 1 + entries
                .iter()
                .position(|entry| entry.end_offset as usize >= match_end)?;
            Some(next_index - 1)
        })
    }
}
