//! Encodes reports for an intake, opening each layer whose key is cached.

use std::ops::AddAssign;
use std::sync::Arc;

use asterism_protocol::{InvalidLayer, LayerContext, read_tag, split_report};
use asterism_shard::IntakeBuilder;
use bytes::Bytes;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::ingest::catalog::{OpenEpoch, ValidReport};
use crate::ingest::intake_queue::{IntakeQueue, PendingOutcome, is_intake_full};
use crate::revealed_keys::cache::{CachedKey, KeyCache, KeyLookup};
use crate::revealed_keys::pending::CacheMiss;

/// A key schedule is prefetched this many layers, or about 0.5 µs, before its use.
const PREFETCH_DISTANCE: usize = 2;
const INLINE_REPORT_COUNT: usize = 64;

/// Who opens the revealed layers of a report.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Opening {
    /// The report is committed whole, so the work before its response is the same for every value.
    AtShards,
    /// The collector uses its cached keys, which is several times cheaper.
    AtCollector,
}

/// Reusable buffers for the reports of one epoch.
#[derive(Default)]
pub(crate) struct ReportOpener {
    builder: IntakeBuilder,
    /// The size of the reports of `builder` as received.
    received_bytes: usize,
    plaintext: Vec<u8>,
    counts: OpeningCounts,
    /// The metric index and the size of each sealed layer in `builder`.
    sealed_layers: Vec<(u32, u32)>,
    /// The cache misses of the last call of `encode_reports`.
    pub misses: Vec<CacheMiss>,
}

impl ReportOpener {
    pub fn is_full(&self) -> bool {
        is_intake_full(self.builder.size_bytes(), self.received_bytes)
    }

    /// Moves the reports that were encoded since the last call to the next intake of `queue`.
    /// `received_batch` has the same reports as received.
    pub fn enqueue_reports(
        &mut self,
        received_batch: Bytes,
        queue: &Arc<IntakeQueue>,
        metric_count: u32,
        deadline: Option<Instant>,
    ) -> PendingOutcome {
        let counts = std::mem::take(&mut self.counts);
        let pending = queue.append_reports(
            self.builder.as_bytes(),
            received_batch,
            counts,
            &self.sealed_layers,
            metric_count,
            deadline,
        );
        self.sealed_layers.clear();
        self.received_bytes = 0;
        self.builder.clear();
        pending
    }

    /// Returns the output of [`Self::encode_reports`].
    pub fn take_intake(mut self) -> Bytes {
        self.builder.take_payload()
    }

    /// Appends `reports`, which belong to `epoch`, to the pending intake.
    pub fn encode_reports(
        &mut self,
        reports: &[ValidReport<'_>],
        epoch: &OpenEpoch,
        opening: Opening,
    ) {
        let keys = (opening == Opening::AtCollector).then(|| epoch.keys.read());
        self.plaintext.clear();
        for report in reports {
            self.plaintext.extend_from_slice(report.bytes);
        }
        self.received_bytes += self.plaintext.len();
        let mut remainder = &mut self.plaintext[..];
        let mut states = SmallVec::<[OpeningState<'_>; 1]>::with_capacity(reports.len());
        for report in reports {
            let copy = remainder.split_off_mut(..report.bytes.len());
            let (context, layer) = copy
                .and_then(split_report)
                .expect("the length was validated");
            states.push(OpeningState {
                report,
                context,
                layer,
                opened_layers: SmallVec::new(),
                is_invalid: false,
            });
        }
        self.misses.clear();
        if let Some(keys) = &keys {
            open_layers(&mut states, keys);
            self.misses
                .extend(states.iter().filter_map(OpeningState::get_miss));
            self.counts.misses += self.misses.len() as u64;
        } else {
            self.counts.unopened_reports += reports.len() as u64;
        }
        for state in &states {
            state.write_report(&mut self.builder, &mut self.counts);
            if !state.layer.is_empty() {
                let layer = (state.report.metric_index, state.layer.len() as u32);
                self.sealed_layers.push(layer);
            }
        }
    }
}

/// Opens the layers of `states` one depth at a time. The lookups of one depth are independent of
/// each other, so the processor overlaps their cache misses.
fn open_layers<'a>(states: &mut [OpeningState<'a>], keys: &'a KeyCache) {
    // Both hold an index into `states`.
    let mut hits = SmallVec::<[(usize, &CachedKey); INLINE_REPORT_COUNT]>::new();
    let mut lookups: SmallVec<[_; INLINE_REPORT_COUNT]> = (0..states.len())
        .filter_map(|index| Some((index, states[index].begin_lookup(keys)?)))
        .collect();
    while !lookups.is_empty() {
        lookups
            .iter()
            .for_each(|(_, lookup)| lookup.prefetch_slot());
        lookups.iter().for_each(|(_, lookup)| lookup.prefetch_key());
        hits.clear();
        hits.extend(
            lookups
                .drain(..)
                .filter_map(|(index, lookup)| Some((index, states[index].find_key(lookup)?))),
        );
        hits.iter()
            .for_each(|(_, key)| key.prefetch_key_schedule_page());
        let mut upcoming = hits.iter().map(|(_, key)| key.prefetch_key_schedule());
        upcoming.by_ref().take(PREFETCH_DISTANCE).for_each(drop);
        for &(index, key) in &hits {
            upcoming.next();
            states[index].open_layer(key, keys);
            lookups.extend(
                states[index]
                    .begin_lookup(keys)
                    .map(|lookup| (index, lookup)),
            );
        }
    }
}

/// A report whose outer layers are opened.
struct OpeningState<'a> {
    report: &'a ValidReport<'a>,
    /// The key of each opened layer, and whether the layer carries a share.
    opened_layers: SmallVec<[(&'a CachedKey, bool); 8]>,
    /// The outermost unopened layer, which is empty if there is none or it is invalid.
    layer: &'a mut [u8],
    context: LayerContext,
    is_invalid: bool,
}

impl<'a> OpeningState<'a> {
    fn begin_lookup(&self, keys: &'a KeyCache) -> Option<KeyLookup<'a>> {
        let tag = read_tag(self.layer)?;
        keys.begin_lookup(self.report.metric_index, self.opened_layers.len(), tag)
    }

    fn find_key(&self, lookup: KeyLookup<'a>) -> Option<&'a CachedKey> {
        lookup.find_key(self.context.parent_tag(), read_tag(self.layer)?)
    }

    fn open_layer(&mut self, key: &'a CachedKey, keys: &KeyCache) {
        let layer = std::mem::take(&mut self.layer);
        let format = &self.report.metric.layer_formats()[self.opened_layers.len()];
        let has_share = format.layout().has_share(layer);
        match keys.open_layer(key, &mut self.context, layer, format) {
            Ok(inner_layer) => {
                self.opened_layers.push((key, has_share));
                self.layer = inner_layer;
            }
            Err(InvalidLayer) => self.is_invalid = true,
        }
    }

    fn get_miss(&self) -> Option<CacheMiss> {
        read_tag(self.layer).map(|tag| CacheMiss {
            tag,
            has_share: self.report.metric.layout().has_share(self.layer),
            threshold: self.report.metric.threshold(),
        })
    }

    fn write_report(&self, builder: &mut IntakeBuilder, counts: &mut OpeningCounts) {
        let report = self.report;
        let mut encoder = builder.begin_report(
            report.epoch.id_hasher.hash_report(report.bytes),
            report.slot,
        );
        for (key, has_share) in &self.opened_layers {
            encoder.push_opened_layer(key.row, *has_share, &key.value);
        }
        counts.reports += 1;
        counts.opened_layers += self.opened_layers.len() as u64;
        if self.is_invalid {
            counts.invalid_layers += 1;
            encoder.finish_invalid(report.metric_index);
        } else if self.layer.is_empty() {
            encoder.finish_opened();
        } else {
            let layout = report.metric.layout();
            encoder.finish_sealed(report.metric_index, layout, &self.context, self.layer);
        }
    }
}

/// Counts that travel with an intake, so that shared counters are updated once per intake.
#[derive(Clone, Copy, Default)]
pub(crate) struct OpeningCounts {
    pub reports: u64,
    pub opened_layers: u64,
    pub invalid_layers: u64,
    pub misses: u64,
    /// Reports whose keys were not looked up.
    pub unopened_reports: u64,
}

impl AddAssign for OpeningCounts {
    fn add_assign(&mut self, other: Self) {
        self.reports += other.reports;
        self.opened_layers += other.opened_layers;
        self.invalid_layers += other.invalid_layers;
        self.misses += other.misses;
        self.unopened_reports += other.unopened_reports;
    }
}
