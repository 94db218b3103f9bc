//! The collector's part of the data flow: follows the key feeds and encodes intakes.

use std::collections::HashMap;

use asterism_protocol::{Header, LayerCipher, Metric, Tag, read_tag, split_report};
use asterism_shard::{IntakeBuilder, ReportIdHasher, RowNumber, Shard, ShardQuery, ShardResponse};

pub const HASH_KEY: [u8; 32] = [7; 32];

/// Metric index, parent tag and tag.
type TagGroupId = (u32, Tag, Tag);

pub struct Collector {
    pub intake: IntakeBuilder,
    metrics: Vec<Metric>,
    hasher: ReportIdHasher,
    keys: HashMap<TagGroupId, (LayerCipher, Vec<u8>, RowNumber)>,
    cursors: HashMap<usize, u64>,
}

impl Collector {
    pub fn new(metrics: &[Metric]) -> Self {
        Self {
            intake: IntakeBuilder::new(),
            metrics: metrics.to_vec(),
            hasher: ReportIdHasher::new(&HASH_KEY),
            keys: HashMap::new(),
            cursors: HashMap::new(),
        }
    }

    /// Reads one page of the key feed of `shard`.
    pub fn poll_keys(&mut self, shard_index: usize, shard: &mut Shard, max_bytes: u32) {
        let cursor = self.cursors.entry(shard_index).or_default();
        let Ok(ShardResponse::KeyFeed(page)) = shard.execute_query(&ShardQuery::KeyFeed {
            cursor: *cursor,
            max_bytes,
        }) else {
            panic!("expected a key feed page");
        };
        *cursor = page.next_cursor;
        for key in page.iter() {
            let entry = (LayerCipher::new(&key.key), key.value.to_vec(), key.row);
            let previous = self
                .keys
                .insert((key.metric_index, key.parent_tag, key.tag), entry);
            assert!(previous.is_none(), "the key feed repeats a group");
        }
    }

    /// Opens the layers whose keys are known and appends the result to the intake.
    pub fn append_report(&mut self, report: &[u8]) {
        let header = Header::parse(report).unwrap();
        let metric_index = self
            .metrics
            .iter()
            .position(|metric| metric.id() == header.metric_id)
            .unwrap();
        let mut encoder = self
            .intake
            .begin_report(self.hasher.hash_report(report), header.slot);
        let mut report = report.to_vec();
        let (mut context, mut layer) = split_report(&mut report).unwrap();
        for format in self.metrics[metric_index].layer_formats() {
            let group = (
                metric_index as u32,
                context.parent_tag(),
                read_tag(layer).unwrap(),
            );
            let Some((cipher, value, row)) = self.keys.get(&group) else {
                return encoder.finish_sealed(
                    metric_index as u32,
                    format.layout(),
                    &context,
                    layer,
                );
            };
            let has_share = format.layout().has_share(layer);
            match cipher.open_layer(&mut context, layer, value, format) {
                Ok(inner_layer) => layer = inner_layer,
                Err(_) => return encoder.finish_invalid(metric_index as u32),
            }
            encoder.push_opened_layer(*row, has_share, value);
        }
        encoder.finish_opened();
    }
}
