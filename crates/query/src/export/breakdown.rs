//! The rows of a `breakdown`, on all of its pages, as the rows of an export.

use std::sync::Arc;

use asterism_shard::row_key;

use super::RowEncoder;
use crate::error::QueryError;
use crate::figures::FigureContext;
use crate::ranking::{Cursor, Search, Selection, Snapshot};
use crate::source::MetricSource;

/// Each page costs one pass over the counts of the ranking.
const PAGE_VALUE_COUNT: usize = 100_000;

pub struct Breakdown {
    pub selection: Selection,
    pub snapshot: Arc<Snapshot>,
    pub context: FigureContext,
    pub search: Option<Search>,
}

impl Breakdown {
    /// Keeps the elements of `columns` that belong to the prefix and to the listed attribute.
    pub fn remove_unused_columns(&self, columns: &mut Vec<String>) {
        let Selection { prefix, depth, .. } = &self.selection;
        columns.truncate(*depth);
        columns.drain(prefix.len()..depth - 1);
    }

    /// Returns, for example, `channel=beta&channel=nightly`. The encoding is that of a URL's query,
    /// whose characters need no escaping in any format.
    pub fn format_filters(&self, source: &MetricSource) -> String {
        let mut query = form_urlencoded::Serializer::new(String::new());
        for (depth, values) in &self.selection.filters {
            let name = &source.metric().attributes()[depth - 1].name;
            query.extend_pairs(values.iter().map(|value| (name, value)));
        }
        query.finish()
    }

    /// Writes one row per value, by descending `clients`. Its `depth` is that of the summed rows.
    pub(super) fn encode_rows(&self, encoder: &mut impl RowEncoder) -> Result<(), QueryError> {
        let (ranking, search) = (&self.snapshot.ranking, self.search.as_ref());
        let mut cursor = None;
        loop {
            let mut page = ranking.select_page(cursor.as_ref(), search, 0, PAGE_VALUE_COUNT)?;
            for (value, sum) in &page.values {
                let values = [&self.selection.prefix, std::slice::from_ref(value)].concat();
                let key = row_key::build_descendant_range(0, values.len(), &values).start;
                let mut parts =
                    row_key::split_key(&key).expect("the range of one row starts at its key");
                parts.depth = self.selection.depth as u8;
                encoder.write_row(parts, self.context.compute_sum_figures(*sum))?;
            }
            let Some((value, sum)) = page.values.pop().filter(|_| page.has_more) else {
                return Ok(());
            };
            cursor = Some(Cursor {
                query_digest: [0; 4],
                snapshot_version: self.snapshot.version(),
                clients: sum.counts.clients,
                value,
            });
        }
    }
}
