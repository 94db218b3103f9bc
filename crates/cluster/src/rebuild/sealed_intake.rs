//! Encodes replayed reports on a node without a collector. It opens no layer, so the shards do.
//!
//! That is several times dearer, and runs on the node's thread. So it serves only a check or a close,
//! which replay a few objects, and a rebuild waits for a collector.

use std::collections::BTreeMap;

use asterism_cluster_api::{ReplayBatch, ReplayOutput};
use asterism_protocol::{Header, Metric, parse_batch, split_report};
use asterism_shard::{IntakeBuilder, ReportIdHasher};

pub(super) fn encode_batch(
    batch: ReplayBatch,
    metrics: &[Metric],
    hash_key: &[u8; 32],
) -> ReplayOutput {
    let metrics_by_id = BTreeMap::from_iter(
        (0..)
            .zip(metrics)
            .map(|(index, own)| (own.id(), (index, own))),
    );
    let (hasher, mut builder) = (ReportIdHasher::new(hash_key), IntakeBuilder::new());
    let mut encode_report = |report: &[u8]| {
        let header = Header::parse(report).ok()?;
        let &(metric_index, metric) = metrics_by_id.get(&header.metric_id)?;
        if header.epoch != batch.epoch || report.len() != metric.report_size_bytes() {
            return None;
        }
        let mut copy = report.to_vec();
        let (context, layer) = split_report(&mut copy)?;
        let encoder = builder.begin_report(hasher.hash_report(report), header.slot);
        encoder.finish_sealed(metric_index, metric.layout(), &context, layer);
        Some(())
    };
    let mut has_damage = false;
    for object in batch.objects {
        match object.as_ref().and_then(|object| parse_batch(object).ok()) {
            Some(reports) => reports.for_each(|own| has_damage |= encode_report(own).is_none()),
            None => has_damage = true,
        }
    }
    ReplayOutput {
        intake: builder.take_payload(),
        metric_count: metrics.len() as u32,
        has_damage,
    }
}
