//! The tally stage: stores the layers of sealed groups and counts those of revealed groups.
//!
//! Invariant: a layer is counted once, either on arrival if its group has a row, or when the reveal
//! reads it back from the store. No layer is stored after its group's row exists.

mod opener;
mod pending_secrets;
mod retry_queue;
mod reveal;
mod schedule;
mod search;
mod search_queue;

use asterism_protocol::{Epoch, Layout, MAX_ATTRIBUTE_COUNT, Metric};
use asterism_sealed_store::{GroupKey, RecordBuffer, SealedStore};
use asterism_storage::Result;

use self::opener::LayerOpener;
pub(crate) use self::pending_secrets::PendingSecrets;
pub(crate) use self::retry_queue::RetryQueue;
pub(crate) use self::schedule::RevealSchedule;
pub(crate) use self::search_queue::SearchQueue;
use crate::ShardIdentity;
use crate::codec::Reader;
use crate::layer_message::{LayerMessage, RecordUnpacker};
use crate::message::RowCounts;
use crate::routing::Router;
use crate::rows::RowTable;
use crate::shard::ShardState;

/// The number of messages whose cache misses overlap.
const PREFETCH_BATCH_COUNT: usize = 32;

pub(crate) struct Tally {
    pub rows: RowTable,
    pub store: SealedStore,
    /// One more than the highest row index in the deltas that were applied since the shard was opened.
    pub referenced_row_count: usize,
    epoch: Epoch,
    has_bounded_reveals: bool,
    has_pending_secrets: bool,
    router: Router,
    opener: LayerOpener,
    /// By metric index.
    summaries: Vec<MetricSummary>,
    /// The chunk of stored records that a reveal is processing.
    stored_records: RecordBuffer,
    /// Scratch space for one record.
    record: Vec<u8>,
}

/// What every layer needs of its [`Metric`], which takes three dependent cache misses to read.
struct MetricSummary {
    threshold: u16,
    layout: Layout,
    /// By layer index. It is 0 past the last layer, which matches no message.
    layer_bytes: [u16; MAX_ATTRIBUTE_COUNT],
}

impl MetricSummary {
    fn new(metric: &Metric) -> Self {
        let mut layer_bytes = [0; MAX_ATTRIBUTE_COUNT];
        for (index, size_bytes) in layer_bytes[..metric.attributes().len()]
            .iter_mut()
            .enumerate()
        {
            *size_bytes = metric
                .layer_size_bytes(index)
                .try_into()
                .expect("a report has at most 32 KiB");
        }
        Self {
            threshold: metric.threshold(),
            layout: metric.layout(),
            layer_bytes,
        }
    }
}

impl Tally {
    pub fn new(
        identity: &ShardIdentity,
        router: Router,
        rows: RowTable,
        store: SealedStore,
    ) -> Self {
        Self {
            rows,
            store,
            referenced_row_count: 0,
            epoch: identity.epoch,
            has_bounded_reveals: identity.has_bounded_reveals(),
            has_pending_secrets: identity.has_pending_secrets(),
            router,
            opener: LayerOpener::new(router),
            summaries: Vec::new(),
            stored_records: RecordBuffer::default(),
            record: Vec::new(),
        }
    }

    pub fn get_spare_bytes(&self) -> usize {
        self.stored_records.get_memory_bytes() + self.store.get_lookup_bytes()
    }

    /// Each step of a reveal reads its records again.
    pub fn free_spare_capacity(&mut self) {
        self.stored_records = RecordBuffer::default();
        self.store.free_lookup();
    }

    /// Counts or stores each layer message of `sections`.
    pub fn process_layers<'a>(
        &mut self,
        sections: impl Iterator<Item = &'a [u8]>,
        state: &mut ShardState,
    ) -> Result<()> {
        let new_metrics = &state.metrics[self.summaries.len()..];
        self.summaries
            .extend(new_metrics.iter().map(MetricSummary::new));
        let malformed_count = process_in_batches(sections, LayerMessage::read, |messages| {
            let mut keys = [GroupKey([0; 16]); PREFETCH_BATCH_COUNT];
            let keys = &mut keys[..messages.len()];
            for (message, key) in messages.iter().zip(&mut *keys) {
                *key = self.router.hash_group(&message.group);
            }
            keys.iter().for_each(|&key| self.store.prefetch_group(key));
            let (candidate_bits, row_count) = (self.rows.prefetch_groups(keys), self.rows.len());
            for (index, (message, &mut key)) in messages.iter().zip(keys).enumerate() {
                // An earlier message of this batch may have revealed the group.
                let may_have_row = candidate_bits >> index & 1 == 1 || self.rows.len() > row_count;
                let row_index = may_have_row
                    .then(|| self.rows.find_row(key, &message.group))
                    .transpose()?
                    .flatten();
                self.process_layer(message, key, row_index, state)?;
            }
            Ok(())
        })?;
        state.counters.malformed_messages += malformed_count;
        Ok(())
    }

    /// Adds the layers that collectors opened to their rows.
    pub fn apply_deltas<'a>(
        &mut self,
        sections: impl Iterator<Item = &'a [u8]>,
        state: &mut ShardState,
    ) -> Result<()> {
        let malformed_count = process_in_batches(sections, RowCounts::read, |deltas| {
            deltas
                .iter()
                .for_each(|delta| self.rows.prefetch_counts(delta.row_index));
            for delta in deltas {
                self.referenced_row_count = self
                    .referenced_row_count
                    .max(delta.row_index.saturating_add(1));
                if delta.row_index < self.rows.len() {
                    self.rows.add_counts(delta.row_index, delta.counts)?;
                } else {
                    state.counters.malformed_messages += 1;
                }
            }
            Ok(())
        })?;
        state.counters.malformed_messages += malformed_count;
        Ok(())
    }

    #[inline]
    fn process_layer(
        &mut self,
        message: &LayerMessage<'_>,
        key: GroupKey,
        row_index: Option<usize>,
        state: &mut ShardState,
    ) -> Result<()> {
        let layer_index = usize::from(message.group.layer_index);
        let summary = self.summaries.get(message.group.metric_index as usize);
        let share = summary.and_then(|summary| {
            message.read_share(
                summary.layout,
                (*summary.layer_bytes.get(layer_index)?).into(),
            )
        });
        let Some((&MetricSummary { threshold, .. }, share)) = summary.zip(share) else {
            state.counters.malformed_messages += 1;
            return Ok(());
        };
        if let Some(row_index) = row_index {
            RecordUnpacker::new(&self.describe_group(&message.group, &state.metrics))
                .unpack_record(message.packed, &mut self.record)
                .expect("read_share has checked the size");
            return (self.opener).count_record(
                &mut self.record,
                None,
                row_index,
                &mut self.rows,
                state,
            );
        }
        state.counters.sealed_layers += 1;
        state.sealed_sizes_bytes[message.group.metric_index as usize] +=
            message.packed.len() as u64;
        if layer_index == 0 {
            state.counters.sealed += 1;
            state
                .uncounted_reports
                .add_sealed(message.group.metric_index);
        }
        state.reveals.credit_stored_layer();
        match self
            .store
            .insert_layer(key, share.is_present(), message.packed, threshold)?
        {
            Some(share_count) => {
                self.request_reveal(key, message, share_count - u32::from(threshold), state)
            }
            None => Ok(()),
        }
    }
}

/// Passes the messages of all `sections` to `process_batch`, at most [`PREFETCH_BATCH_COUNT`] at a
/// time. Returns the number of sections that end with undecodable bytes.
#[inline]
fn process_in_batches<'a, T>(
    sections: impl Iterator<Item = &'a [u8]>,
    read_message: impl Fn(&mut Reader<'a>) -> Option<T>,
    mut process_batch: impl FnMut(&[T]) -> Result<()>,
) -> Result<u64> {
    let mut batch = Vec::with_capacity(PREFETCH_BATCH_COUNT);
    let mut malformed_count = 0;
    for mut reader in sections.filter(|section| !section.is_empty()).map(Reader) {
        for message in reader.read_entries(&read_message) {
            batch.push(message);
            if batch.len() == PREFETCH_BATCH_COUNT {
                process_batch(&batch)?;
                batch.clear();
            }
        }
        malformed_count += u64::from(!reader.is_empty());
    }
    process_batch(&batch)?;
    Ok(malformed_count)
}
