//! Sums of rows, with a lower bound of their distinct clients.
//!
//! Rows that differ in a constant attribute have no client in common, so their clients add up. Other
//! rows may have the same clients, so only the largest counts. Rows arrive in key order, which allows
//! three levels in constant memory: the sum over the leading constant attributes, of the maximum over
//! the attributes in between, of the sum over the trailing constant ones.

use asterism_shard::row_key::RowValues;

use super::Selection;
use crate::documents::Counts;

/// The sum of one or more rows.
#[derive(Clone, Copy, Default)]
pub struct RowSum {
    pub counts: Counts,
    /// A lower bound of the distinct clients.
    pub min_clients: u64,
}

/// A set of attributes, as a bit for each depth.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct DepthSet(u32);

impl DepthSet {
    pub fn contains(self, depth: usize) -> bool {
        self.0 >> depth & 1 == 1
    }

    pub fn add_depth(self, depth: usize) -> Self {
        Self(self.0 | 1 << depth)
    }
}

impl FromIterator<usize> for DepthSet {
    fn from_iter<I: IntoIterator<Item = usize>>(depths: I) -> Self {
        depths.into_iter().fold(Self::default(), Self::add_depth)
    }
}

/// The numbers of the outer and the inner group of a row.
pub type GroupIds = [u64; 2];

/// Numbers the groups of consecutive rows. In an outer group the leading constant attributes are equal,
/// and in an inner one all but the trailing constant ones.
pub struct Grouper {
    depths: [usize; 2],
    row_depth: usize,
    previous_values: Vec<Vec<u8>>,
    ids: GroupIds,
}

impl Grouper {
    /// `constants` are the attributes that no client varies within one sum.
    pub fn new(selection: &Selection, row_depth: usize, constants: DepthSet) -> Self {
        let is_varying = |depth: &usize| {
            let is_fixed = (selection.filters.get(depth)).is_some_and(|values| values.len() == 1);
            !is_fixed && !constants.contains(*depth)
        };
        let depths = (selection.prefix.len() + 1..=row_depth).filter(is_varying);
        let outer_depth = depths.clone().min().map_or(0, |depth| depth - 1);
        let inner_depth = depths.max().unwrap_or(0);
        Self {
            depths: [outer_depth, inner_depth],
            row_depth,
            // Each row is an inner group if the last attribute varies, which needs no comparison.
            previous_values: match inner_depth == row_depth {
                true => vec![Vec::new(); outer_depth],
                false => vec![Vec::new(); inner_depth],
            },
            ids: [0; 2],
        }
    }

    /// Rows must arrive in key order.
    #[inline]
    pub fn assign_groups(&mut self, values: &RowValues<'_>) -> GroupIds {
        let mut changed_depth = self.row_depth;
        for ((depth, previous), value) in (1..).zip(&mut self.previous_values).zip(values.clone()) {
            if previous != value {
                changed_depth = changed_depth.min(depth);
                value.clone_into(previous);
            }
        }
        for (id, depth) in self.ids.iter_mut().zip(self.depths) {
            *id += u64::from(changed_depth <= depth);
        }
        self.ids
    }
}

/// Builds a [`RowSum`].
#[derive(Default)]
pub struct RowAccumulator {
    pub sum: RowSum,
    ids: GroupIds,
    /// The clients of the largest inner group of the current outer group.
    max_inner_clients: u64,
    inner_clients: u64,
}

impl RowAccumulator {
    #[inline]
    pub fn add_row(&mut self, ids: GroupIds, counts: Counts) {
        if ids[0] != self.ids[0] {
            self.max_inner_clients = 0;
        }
        if ids != self.ids {
            self.inner_clients = 0;
        }
        self.ids = ids;
        self.inner_clients += counts.clients;
        let increase = self.inner_clients.saturating_sub(self.max_inner_clients);
        self.max_inner_clients += increase;
        self.sum.min_clients += increase;
        self.sum.counts += counts;
    }
}
