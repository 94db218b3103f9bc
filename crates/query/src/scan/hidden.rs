//! The rows that an administrator has hidden. A scan skips them and their descendants, so their
//! reports count as sealed in every figure.

use std::collections::{BTreeMap, BTreeSet};

use asterism_shard::ShardId;
use asterism_shard::row_key::{self, RowValues};
use futures::future::try_join_all;

use crate::error::QueryError;
use crate::hidden_rows::RowPattern;
use crate::source::MetricSource;

/// A page starts at a hidden row. It is small, because the next hidden row may be millions further.
const PAGE_SIZE_BYTES: u32 = 16 << 10;

/// Returns the reports of the hidden rows at depth 1.
pub async fn count_hidden_reports(source: &MetricSource) -> Result<u64, QueryError> {
    let patterns = source.epoch.list_hidden_patterns(source.metric_index);
    let keys = &BTreeSet::from_iter(patterns.iter().filter_map(|pattern| match &pattern[..] {
        [Some(value)] => Some(row_key::build_key(source.metric_index, &[value])),
        _ => None,
    }));
    let Some(end_key) = &keys.last().map(|key| [key, &[0][..]].concat()) else {
        return Ok(0);
    };
    let reads = (0..source.epoch.shard_count).map(|shard| async move {
        let (mut report_count, mut next_key) = (0, keys.first());
        while let Some(start_key) = next_key {
            let range = start_key.clone()..end_key.clone();
            let page = (source
                .epoch
                .read_rows(ShardId(shard), range, 0, PAGE_SIZE_BYTES))
            .await?;
            let hidden_rows = page.iter().filter(|(key, ..)| keys.contains(*key));
            report_count += hidden_rows.map(|(.., reports)| reports).sum::<u64>();
            next_key = page.next_key.and_then(|key| keys.range(key..).next());
        }
        Ok::<u64, QueryError>(report_count)
    });
    Ok(try_join_all(reads).await?.into_iter().sum())
}

/// A trie of the hidden rows' values.
#[derive(Default)]
pub struct HiddenRows<'a> {
    is_hidden: bool,
    children: BTreeMap<&'a [u8], Self>,
    /// Applies to every value.
    wildcard_child: Option<Box<Self>>,
}

impl<'a> HiddenRows<'a> {
    pub fn new(patterns: impl IntoIterator<Item = &'a RowPattern>) -> Self {
        let mut root = Self::default();
        for pattern in patterns {
            let node = pattern.iter().fold(&mut root, |node, value| match value {
                Some(value) => node.children.entry(value.as_bytes()).or_default(),
                None => node.wildcard_child.get_or_insert_default(),
            });
            node.is_hidden = true;
        }
        root
    }

    /// Returns whether the row with `values`, or one of its ancestors, is hidden.
    #[inline]
    pub fn covers_row(&self, values: &RowValues<'_>) -> bool {
        let has_children = !self.children.is_empty() || self.wildcard_child.is_some();
        self.is_hidden || (has_children && self.covers_descendant(values.clone()))
    }

    fn covers_descendant(&self, mut values: RowValues<'_>) -> bool {
        let Some(value) = values.next() else {
            return false;
        };
        let children = [self.children.get(value), self.wildcard_child.as_deref()];
        (children.into_iter().flatten()).any(|child| child.covers_row(&values))
    }
}
