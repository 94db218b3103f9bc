//! Reads rows in key order and keys in reveal order.

use asterism_protocol::{LayerKey, Metric};
use asterism_storage::Result;

use super::RowTable;
use super::definition::StoredDefinition;
use crate::message::Counts;
use crate::query::clamp_page_bytes;
use crate::row_key::truncate_values;
use crate::secrets::{Secret, SecretPage};
use crate::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey, RowPage, RowPageBuilder};

/// A scan prefetches the keys of the next batch of rows, and the offsets of the batch after it.
const PREFETCH_BATCH_SIZE: usize = 16;

/// The sum of the rows with one key.
pub(crate) struct PublishedRow<'a> {
    /// The index of one of those rows.
    pub row_index: usize,
    pub definition: StoredDefinition<'a>,
    pub counts: Counts,
}

impl RowTable {
    pub fn read_row_page(
        &mut self,
        start_key: &[u8],
        end_key: &[u8],
        omitted_key_bytes: usize,
        max_bytes: u32,
    ) -> Result<RowPage> {
        let mut page = RowPageBuilder::new(omitted_key_bytes);
        for row in self.scan_key_range(start_key, Some(end_key))? {
            let row = row?;
            let key = row.definition.row_key();
            if page.size_bytes() >= clamp_page_bytes(max_bytes) {
                return Ok(page.finish(Some(key.to_vec())));
            }
            page.push_row(key, row.counts.clients, row.counts.reports);
        }
        Ok(page.finish(None))
    }

    pub fn read_key_page(&self, cursor: u64, max_bytes: u32) -> Result<KeyFeedPage> {
        let mut page = KeyFeedPageBuilder::new();
        let mut row_index = cursor as usize;
        while row_index < self.len() && page.size_bytes() < clamp_page_bytes(max_bytes) {
            let definition = self.read_definition(row_index)?;
            let row = definition.parse();
            page.push_key(&RevealedKey {
                metric_index: row.group.metric_index,
                depth: row.group.layer_index + 1,
                parent_tag: row.group.parent_tag,
                tag: row.group.tag,
                key: LayerKey(*row.key),
                value: row.value,
                row: self.router.build_row_number(row_index),
            });
            row_index += 1;
        }
        Ok(page.finish(row_index as u64, row_index < self.len()))
    }

    pub fn read_secrets(
        &self,
        metrics: &[Metric],
        cursor: u64,
        max_bytes: u32,
    ) -> Result<SecretPage> {
        let (mut secrets, mut row_index) = (Vec::new(), cursor as usize);
        while row_index < self.len() && secrets.len() < clamp_page_bytes(max_bytes) {
            let definition = self.read_definition(row_index)?;
            let row = definition.parse();
            let secret = Secret {
                group: row.group,
                key: LayerKey(*row.key),
                prefix: truncate_values(row.encoded_values, row.group.layer_index),
                value: row.value,
            };
            secret.write(metrics, &mut secrets);
            row_index += 1;
        }
        Ok(SecretPage {
            secrets: secrets.into(),
            next_cursor: row_index as u64,
        })
    }

    /// Returns the published rows from `start_key` up to `end_key`, ascending. It omits a row whose
    /// reveal is still in progress and has counted fewer clients than the threshold.
    pub fn scan_key_range(
        &mut self,
        start_key: &[u8],
        end_key: Option<&[u8]>,
    ) -> Result<impl Iterator<Item = Result<PublishedRow<'_>>> + use<'_>> {
        let mut positions = self.sort_key_range(start_key, end_key)?;
        let (table, mut pending) = (&*self, None::<PublishedRow<'_>>);
        Ok(std::iter::from_fn(
            #[inline(always)]
            move || {
                for position in &mut positions {
                    let row_index = table.prefetch_after(position);
                    let (definition, counts) = match (
                        table.read_definition(row_index),
                        table.read_counts(row_index),
                    ) {
                        (Ok(definition), Ok(counts)) => (definition, counts),
                        (Err(error), _) | (_, Err(error)) => return Some(Err(error)),
                    };
                    let key = definition.row_key();
                    if counts.clients < definition.parse_threshold() {
                        continue;
                    }
                    // Adjacent keys rarely have the same last byte, which spares most comparisons.
                    if let Some(pending) = &mut pending
                        && let pending_key = pending.definition.row_key()
                        && key.last() == pending_key.last()
                        && key == pending_key
                    {
                        pending.counts += counts;
                    } else if let Some(row) = pending.replace(PublishedRow {
                        row_index,
                        definition,
                        counts,
                    }) {
                        return Some(Ok(row));
                    }
                }
                pending.take().map(Ok)
            },
        ))
    }

    /// Returns the row index at `position` in the key order, and prefetches the rows after it.
    #[inline(always)]
    fn prefetch_after(&self, position: usize) -> usize {
        let order = &self.key_order.sorted_rows[position..];
        if position.is_multiple_of(PREFETCH_BATCH_SIZE)
            && let ([_, next_batch, later_batch, ..], _) = order.as_chunks::<PREFETCH_BATCH_SIZE>()
        {
            self.prefetch_rows(later_batch);
            self.prefetch_keys(next_batch);
        }
        order[0] as usize
    }
}
