//! The intake and deduplication stages.

use asterism_dedup::DedupIndex;
use asterism_storage::Result;
use bytes::Bytes;

use crate::ShardId;
use crate::channels::Channels;
use crate::codec::Reader;
use crate::combiner::Increment;
use crate::intake::{IntakeReport, ReportEnding};
use crate::message::RowCounts;
use crate::routing::Router;
use crate::shard::ShardState;
use crate::withheld_layers::iterate_with_prefetch;

/// The number of opened layers that are combined together, which fit the L1 cache.
const INCREMENT_BATCH_COUNT: usize = 512;

pub(crate) struct Deduplicator {
    pub index: DedupIndex,
    router: Router,
    entries: Vec<(u8, [u8; 12])>,
    is_new: Vec<bool>,
    increments: Vec<Increment>,
}

impl Deduplicator {
    pub fn new(index: DedupIndex, router: Router) -> Self {
        Self {
            index,
            router,
            entries: Vec::new(),
            is_new: Vec::new(),
            increments: Vec::new(),
        }
    }

    pub fn get_spare_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<(u8, [u8; 12])>()
            + self.is_new.capacity()
            + self.increments.capacity() * size_of::<Increment>()
    }

    /// No command leaves data in the buffers that the next one needs.
    pub fn free_spare_capacity(&mut self) {
        (self.entries, self.is_new, self.increments) = Default::default();
    }

    /// Sends each report of `payload` to the shard of its ID and withholds its unopened layer,
    /// unless the intake is closed.
    pub fn route_reports(&self, payload: &Bytes, state: &mut ShardState) {
        let mut reader = Reader(payload);
        let reports = reader.read_entries(IntakeReport::read_with_layer);
        if state.is_intake_closed {
            state.counters.late_reports += reports.count() as u64;
            return;
        }
        for (report, layer) in reports {
            let destination = self.router.select_shard(&report.id());
            let output = state.channels.get_output(destination);
            output.reports.extend_from_slice(report.as_bytes());
            if let Some(message) = layer {
                state.withheld_layers[usize::from(destination.0)].push_layer(
                    self.router
                        .select_group_shard(&message.group, message.prefix, &state.metrics),
                    payload.slice_ref(message.encoded),
                );
            }
        }
        state.counters.malformed_messages += u64::from(!reader.is_empty());
    }

    /// Accepts the first copy of each report. All `sections` share one index lookup, because with
    /// many shards each has only a few reports.
    pub fn deduplicate_reports<'a>(
        &mut self,
        sections: impl Iterator<Item = (ShardId, &'a [u8])> + Clone,
        state: &mut ShardState,
    ) -> Result<()> {
        self.entries.clear();
        for mut reader in sections.clone().map(|(_, section)| Reader(section)) {
            let reports = reader.read_entries(IntakeReport::read);
            self.entries
                .extend(reports.map(|report| (report.slot(), report.id())));
            state.counters.malformed_messages += u64::from(!reader.is_empty());
        }
        if self.entries.is_empty() {
            return Ok(());
        }
        self.is_new.clear();
        self.index.insert_batch(&self.entries, &mut self.is_new)?;

        let mut is_new = self.is_new.iter();
        for (source, section) in sections {
            let mut reader = Reader(section);
            for (report, &is_new) in reader.read_entries(IntakeReport::read).zip(&mut is_new) {
                if report.is_sealed() {
                    state
                        .channels
                        .get_output(source)
                        .dedup_results
                        .push(is_new.into());
                }
                if !is_new {
                    state.counters.duplicate += 1;
                } else if accept_report(report, &mut self.increments, state).is_none() {
                    state.counters.malformed_messages += 1;
                }
                if self.increments.len() >= INCREMENT_BATCH_COUNT {
                    count_layers(self.router, &mut self.increments, state);
                }
            }
        }
        count_layers(self.router, &mut self.increments, state);
        Ok(())
    }

    /// Takes one withheld layer per dedup result of each source. Discards those of duplicates, forwards
    /// those of other shards' groups, and returns the rest.
    pub fn release_layers<'a>(
        &self,
        sections: impl Iterator<Item = (ShardId, &'a [u8])>,
        state: &mut ShardState,
    ) -> Vec<(ShardId, Bytes)> {
        let (mut local_layers, mut remote_layers) = (Vec::new(), Vec::new());
        for (source, dedup_results) in sections {
            for &dedup_result in dedup_results {
                match state.withheld_layers[usize::from(source.0)].pop_layer() {
                    None => state.counters.malformed_messages += 1,
                    Some(_) if dedup_result == 0 => {}
                    Some(layer) if layer.0 == self.router.local_shard => local_layers.push(layer),
                    Some(layer) => remote_layers.push(layer),
                }
            }
        }
        for (destination, message) in iterate_with_prefetch(&remote_layers) {
            let output = state.channels.get_output(destination);
            output.layers.extend_from_slice(message);
        }
        local_layers
    }

    /// Sends the combined increments to the shards of their rows.
    pub fn flush_combiner(&mut self, state: &mut ShardState) {
        state.combiner.drain_increments(&mut self.increments);
        send_deltas(self.router, &mut self.increments, &mut state.channels);
    }
}

/// Appends the opened layers of `report` to `increments`. Returns `None` if it is malformed.
#[inline]
fn accept_report(
    report: IntakeReport<'_>,
    increments: &mut Vec<Increment>,
    state: &mut ShardState,
) -> Option<()> {
    let ending = report
        .visit_layers(|row, has_share| increments.push(Increment::from_layer(row, has_share)))?;
    let is_first_layer_opened = report.opened_count() > 0;
    let counters = &mut state.counters;
    counters.accepted += 1;
    counters.counted += u64::from(is_first_layer_opened);
    if let ReportEnding::Invalid { metric_index } = ending {
        counters.invalid_layers += 1;
        counters.invalid += u64::from(!is_first_layer_opened);
        if let Some(metric_index) = metric_index.filter(|_| !is_first_layer_opened) {
            state.uncounted_reports.add_invalid(metric_index);
        }
    }
    Some(())
}

fn count_layers(router: Router, increments: &mut Vec<Increment>, state: &mut ShardState) {
    state.combiner.combine_increments(increments);
    send_deltas(router, increments, &mut state.channels);
}

fn send_deltas(router: Router, increments: &mut Vec<Increment>, channels: &mut Channels) {
    for increment in increments.drain(..) {
        let (destination, row_index) = router.locate_row(increment.row);
        let counts = increment.get_counts();
        RowCounts { row_index, counts }.write(&mut channels.get_output(destination).deltas);
    }
}
