//! The rows that an administrator has hidden. A scan skips them and their descendants, so their
//! reports count as sealed in every figure.

use std::collections::BTreeMap;

use asterism_shard::row_key::RowValues;

/// A trie of the hidden rows' values.
#[derive(Default)]
pub struct HiddenRows<'a> {
    is_hidden: bool,
    children: BTreeMap<&'a [u8], Self>,
}

impl<'a> HiddenRows<'a> {
    pub fn new(rows: impl IntoIterator<Item = &'a Vec<String>>) -> Self {
        let mut root = Self::default();
        for row in rows {
            let values = row.iter().map(String::as_bytes);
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
        let (mut node, mut values) = (self, values.clone());
        while !node.is_hidden && !node.children.is_empty() {
            match values.next().and_then(|value| node.children.get(value)) {
                Some(child) => node = child,
                None => return false,
            }
        }
        node.is_hidden
    }
}
