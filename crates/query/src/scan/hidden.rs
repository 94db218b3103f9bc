//! The rows that an administrator has hidden. A scan skips them and their descendants, so their
//! reports count as sealed in every figure.
//!
//! A hidden row's last value is hidden in each attribute order of its metric, in the rows whose earlier
//! values do not contradict the hidden row.

use std::collections::{BTreeMap, BTreeSet};

use asterism_shard::row_key::RowValues;

use crate::source::EpochSource;

/// The values of the hidden rows of one order. `None` matches any value.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct HiddenPatterns(BTreeSet<Vec<Option<String>>>);

impl HiddenPatterns {
    pub fn collect(source: &EpochSource, metric_index: u32) -> Self {
        let Some(metric) = source.get_metric(metric_index) else {
            return Self::default();
        };
        let metrics = &source.view.metrics;
        let first_order = metric.find_first_order(metrics).unwrap_or(metric);
        let orders = first_order.iterate_orders(metrics).map(|own| own.metric);
        let mut patterns = BTreeSet::new();
        for order in orders.chain([first_order]) {
            let record = source.view.metric_records.get(&order.id());
            for row in record.into_iter().flat_map(|record| &record.hidden_rows) {
                let names = order.attributes().iter().map(|attribute| &attribute.name);
                let values = Vec::from_iter(names.zip(row));
                let find_value = |name| values.iter().find(|entry| entry.0 == name);
                let names = metric.attributes().iter().map(|attribute| &attribute.name);
                let last_name = values.last().map(|entry| entry.0);
                if let Some(index) = names.clone().position(|name| Some(name) == last_name) {
                    let pattern =
                        (names.take(index + 1)).map(|name| Some(find_value(name)?.1.clone()));
                    patterns.insert(pattern.collect());
                }
            }
        }
        Self(patterns)
    }

    /// Returns whether a row at `depth` or above that leads to a prefix or continues it may be hidden.
    ///
    /// `shown_prefix` is `None` if the prefix has no visible row. The result then does not depend on its
    /// values, or a reader could confirm a guess of a hidden row.
    pub fn may_hide_rows(&self, shown_prefix: Option<&[String]>, depth: usize) -> bool {
        self.0.iter().any(|pattern| {
            let is_match =
                |(own, value): (&Option<_>, _)| own.as_ref().is_none_or(|own| own == value);
            pattern.len() <= depth
                && (pattern.iter().zip(shown_prefix.unwrap_or_default())).all(is_match)
        })
    }
}

/// A trie of [`HiddenPatterns`].
#[derive(Default)]
pub struct HiddenRows<'a> {
    is_hidden: bool,
    children: BTreeMap<Option<&'a [u8]>, Self>,
}

impl<'a> HiddenRows<'a> {
    pub fn new(patterns: &'a HiddenPatterns) -> Self {
        let mut root = Self::default();
        for pattern in &patterns.0 {
            let values = pattern
                .iter()
                .map(|value| value.as_deref().map(str::as_bytes));
            let node = values.fold(&mut root, |node, value| {
                node.children.entry(value).or_default()
            });
            node.is_hidden = true;
        }
        root
    }

    /// Returns whether the row with `values`, or one of its ancestors, is hidden.
    #[inline]
    pub fn covers_row(&self, values: &RowValues<'_>) -> bool {
        self.is_hidden || (!self.children.is_empty() && self.has_covering_child(values.clone()))
    }

    fn has_covering_child(&self, mut values: RowValues<'_>) -> bool {
        let Some(value) = values.next() else {
            return false;
        };
        let mut children = [None, Some(value)].into_iter();
        children.any(|key| (self.children.get(&key)).is_some_and(|child| child.covers_row(&values)))
    }
}
