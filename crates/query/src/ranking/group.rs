//! Selections that one scan answers together, such as the groups of a comparison or of a series.

use std::collections::BTreeSet;

use asterism_shard::row_key::RowValues;

use super::Selection;

/// Selections that differ only in the one permitted value of one filter.
pub struct SelectionGroup<'a> {
    pub selections: &'a [Selection],
    /// Each of `selections` without that filter.
    pub common: Selection,
    /// The depth of that filter. `None` if there is only one selection.
    pub depth: Option<usize>,
    /// Its value in each of `selections`.
    values: Vec<&'a [u8]>,
}

impl<'a> SelectionGroup<'a> {
    /// Returns one group if `selections` form one, and otherwise a group for each.
    pub fn partition(selections: &'a [Selection]) -> Vec<Self> {
        let create_single = |selection: &'a Selection| Self {
            selections: std::slice::from_ref(selection),
            common: selection.clone(),
            depth: None,
            values: Vec::new(),
        };
        match Self::combine(selections) {
            Some(group) => vec![group],
            None => selections.iter().map(create_single).collect(),
        }
    }

    fn combine(selections: &'a [Selection]) -> Option<Self> {
        let [first, second, ..] = selections else {
            return None;
        };
        let mut filters = first.filters.iter();
        let (&depth, _) = filters.find(|&(depth, own)| second.filters.get(depth) != Some(own))?;
        let remove_filter = |selection: &Selection| {
            let mut common = selection.clone();
            common.filters.remove(&depth);
            common
        };
        let common = remove_filter(first);
        let get_value = |selection: &'a Selection| {
            let values = selection.filters.get(&depth)?;
            (values.len() == 1 && remove_filter(selection) == common).then_some(())?;
            values.first().map(String::as_bytes)
        };
        let values: Vec<_> = selections.iter().map(get_value).collect::<Option<_>>()?;
        (BTreeSet::from_iter(&values).len() == values.len()).then_some(Self {
            selections,
            common,
            depth: Some(depth),
            values,
        })
    }

    /// Returns the index of the selection that permits a row's value at [`Self::depth`].
    #[inline]
    pub fn find_index(&self, row_values: &RowValues<'_>) -> Option<usize> {
        let Some(depth) = self.depth else {
            return Some(0);
        };
        let value = row_values.clone().nth(depth - 1)?;
        self.values.iter().position(|&other| other == value)
    }
}
