//! Encodes reports for an intake, opening each layer whose key is cached.

use std::cell::RefCell;
use std::ops::AddAssign;

use asterism_protocol::{has_share, read_tag, split_report};
use asterism_shard::IntakeBuilder;

use crate::catalog::{OpenEpoch, ValidReport};
use crate::intake_queue::PendingOutcome;
use crate::key_cache::KeyCache;

thread_local! {
    static OPENER: RefCell<ReportOpener> = RefCell::default();
}

/// Reusable buffers for the reports of one epoch.
#[derive(Default)]
pub(crate) struct ReportOpener {
    builder: IntakeBuilder,
    plaintext: Vec<u8>,
    counts: OpeningCounts,
}

/// Adds the reports that `encode_reports` passes to the opener to the next intake of `epoch`.
pub(crate) fn enqueue_reports(
    epoch: &OpenEpoch,
    metric_count: u32,
    encode_reports: impl FnOnce(&mut ReportOpener),
) -> PendingOutcome {
    OPENER.with_borrow_mut(|opener| {
        opener.builder.clear();
        opener.counts = OpeningCounts::default();
        encode_reports(opener);
        epoch
            .queue
            .append_reports(opener.builder.as_bytes(), opener.counts, metric_count)
    })
}

impl ReportOpener {
    pub fn size_bytes(&self) -> usize {
        self.builder.size_bytes()
    }

    pub fn encode_report(&mut self, report: &ValidReport<'_>, keys: &KeyCache) {
        self.counts.reports += 1;
        let id = report.epoch.id_hasher.hash_report(report.bytes);
        let mut encoder = self.builder.begin_report(id, report.slot);
        report.bytes.clone_into(&mut self.plaintext);
        let (mut context, mut layer) =
            split_report(&mut self.plaintext).expect("the length was validated");
        for (layer_index, attribute) in report.metric.attributes().iter().enumerate() {
            let tag = read_tag(layer).expect("the length was validated");
            let Some(key) =
                keys.get_key(report.metric_index, layer_index, context.parent_tag(), tag)
            else {
                self.counts.misses += 1;
                return encoder.finish_sealed(report.metric_index, &context, layer);
            };
            let has_share = has_share(layer);
            let Ok(inner_layer) = keys.open_layer(key, &mut context, layer, attribute.max_bytes)
            else {
                self.counts.invalid_layers += 1;
                return encoder.finish_invalid();
            };
            self.counts.opened_layers += 1;
            encoder.push_opened_layer(key.row, has_share, &key.value);
            layer = inner_layer;
        }
        encoder.finish_opened();
    }
}

/// Counts that travel with an intake, so that shared counters are updated once per intake.
#[derive(Clone, Copy, Default)]
pub(crate) struct OpeningCounts {
    pub reports: u64,
    pub opened_layers: u64,
    pub invalid_layers: u64,
    pub misses: u64,
}

impl AddAssign for OpeningCounts {
    fn add_assign(&mut self, other: Self) {
        self.reports += other.reports;
        self.opened_layers += other.opened_layers;
        self.invalid_layers += other.invalid_layers;
        self.misses += other.misses;
    }
}
