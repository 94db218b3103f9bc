//! A packed run of consecutive values of a ranking.

use super::Search;
use crate::documents::Counts;

/// One value per bit of the result of [`Block::find_matches`].
pub const BLOCK_VALUE_COUNT: usize = u128::BITS as usize;
/// Follows each value. It is not UTF-8, so no value contains it.
const VALUE_TERMINATOR: u8 = 0xff;
/// Stands for the next entry of [`Block::large_counts`]. Few values of a long list need one.
const LARGE_COUNTS: [u16; 2] = [u16::MAX; 2];

/// Up to [`BLOCK_VALUE_COUNT`] values. Selecting a page reads only `counts`, and a search only `text`.
#[derive(Default)]
pub struct Block {
    text: Vec<u8>,
    /// `[clients, reports]` of each value, or [`LARGE_COUNTS`].
    counts: Vec<[u16; 2]>,
    large_counts: Vec<Counts>,
}

impl Block {
    /// Creates an empty block with enough capacity for the content of `other`.
    pub fn with_capacity_of(other: &Self) -> Self {
        Self {
            text: Vec::with_capacity(other.text.len()),
            counts: Vec::with_capacity(other.counts.len()),
            large_counts: Vec::new(),
        }
    }

    #[inline]
    pub fn push_value(&mut self, value: &[u8], counts: Counts) {
        self.text.extend_from_slice(value);
        self.text.push(VALUE_TERMINATOR);
        if counts.clients.max(counts.reports) < u16::MAX.into() {
            self.counts
                .push([counts.clients as u16, counts.reports as u16]);
        } else {
            self.counts.push(LARGE_COUNTS);
            self.large_counts.push(counts);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.text.shrink_to_fit();
        self.large_counts.shrink_to_fit();
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.text.len()
            + size_of_val(&self.counts[..])
            + size_of_val(&self.large_counts[..])
    }

    pub fn list_values(&self) -> impl Iterator<Item = &[u8]> {
        let mut start_offset = 0;
        memchr::memchr_iter(VALUE_TERMINATOR, &self.text).map(move |end_offset| {
            &self.text[std::mem::replace(&mut start_offset, end_offset + 1)..end_offset]
        })
    }

    pub fn list_counts(&self) -> impl Iterator<Item = Counts> {
        let mut large_counts = self.large_counts.iter();
        self.counts.iter().map(move |&counts| match counts {
            LARGE_COUNTS => *large_counts.next().expect("each marker has an entry"),
            [clients, reports] => Counts {
                clients: clients.into(),
                reports: reports.into(),
            },
        })
    }

    /// Returns a mask in which bit `index` is set if the value at `index` matches `search`.
    pub fn find_matches(&self, search: &Search) -> u128 {
        let mut buffer = Vec::new();
        (self.list_values().enumerate())
            .filter(|(_, value)| search.matches_value(value, &mut buffer))
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }
}
