//! Which rows a ranking sums.

use std::collections::{BTreeMap, BTreeSet};

use asterism_shard::row_key::RowValues;

/// Selects the reports that start with `prefix` and match `filters`, grouped by their value at `depth`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Selection {
    pub prefix: Vec<String>,
    pub depth: usize,
    /// The permitted values, by the depth of their attribute. Each depth is beyond the prefix.
    pub filters: BTreeMap<usize, BTreeSet<String>>,
}

impl Selection {
    /// Returns whether the values are all children of the prefix, each a single row.
    pub fn selects_children(&self) -> bool {
        self.depth == self.prefix.len() + 1 && self.filters.is_empty()
    }

    /// Returns the depth of the summed rows, which have the listed and all filtered attributes.
    pub fn get_row_depth(&self) -> usize {
        self.filters.keys().copied().fold(self.depth, usize::max)
    }

    /// Returns the first depth at which a row's value is not permitted.
    #[inline]
    pub fn find_mismatch(&self, values: &RowValues<'_>) -> Option<usize> {
        self.filters.iter().find_map(|(&depth, permitted)| {
            let value = values.clone().nth(depth - 1)?;
            (permitted.iter().all(|other| other.as_bytes() != value)).then_some(depth)
        })
    }

    /// Returns the selection of only those reports that have `value` at `depth`.
    pub fn add_filter(&self, depth: usize, value: &str) -> Self {
        let mut selection = self.clone();
        selection.filters.insert(depth, [value.to_owned()].into());
        selection.extend_prefix();
        selection
    }

    /// Moves the filters that continue the prefix into it, because a prefix has a row with exact counts.
    pub fn extend_prefix(&mut self) {
        while self.prefix.len() + 1 < self.depth
            && let Some(entry) = self.filters.first_entry()
            && (*entry.key(), entry.get().len()) == (self.prefix.len() + 1, 1)
        {
            self.prefix.extend(entry.remove());
        }
    }
}
