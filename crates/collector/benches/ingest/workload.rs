//! The end of a `girasol` epoch: 500,000 revealed values, and about 4.5% of reports sealed.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::LazyLock;

use asterism_protocol::{Attribute, Header, LayerSecrets, Metric, Share, Slot, Tag, seal_report};
use asterism_shard::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey, RowNumber};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::mock_cluster::EPOCH;

const REPORT_COUNT: usize = 500_000;
const REVEALED_RANK_COUNT: u64 = 20_000;

pub static METRICS: LazyLock<Vec<Metric>> = LazyLock::new(|| {
    let attributes = ["install_age", "locale", "rank"].map(|name| Attribute::new(name, 30));
    (0..25)
        .map(|index| Metric::new(format!("metric_{index}"), 50, attributes.to_vec()).unwrap())
        .collect()
});

pub fn generate_reports() -> Vec<Vec<u8>> {
    let mut random = SmallRng::seed_from_u64(1);
    let ranks = Zipf::new(2_f64.powi(40), 1.3).unwrap();
    let mut layers = LayerCache::default();
    let generate_report = |index| {
        let metric_index = index % METRICS.len();
        let path = layers.get_path(metric_index, random.sample(ranks) as u64, |_| {});
        let header = Header {
            metric_id: METRICS[metric_index].id(),
            epoch: EPOCH,
            slot: Slot(0),
            nonce: random.random(),
        };
        let mut report = Vec::new();
        seal_report(
            &header,
            path.iter().map(|layer| (&**layer, Share::ABSENT)),
            &mut report,
        );
        report
    };
    (0..REPORT_COUNT).map(generate_report).collect()
}

/// Returns one page per metric. A cursor is a page index.
pub fn generate_key_pages() -> Vec<KeyFeedPage> {
    let generate_page = |metric_index| {
        let (mut layers, mut page) = (LayerCache::default(), KeyFeedPageBuilder::new());
        for rank in 1..=REVEALED_RANK_COUNT {
            layers.get_path(metric_index, rank, |key| page.push_key(&key));
        }
        page.finish(metric_index as u64 + 1, true)
    };
    (0..METRICS.len()).map(generate_page).collect()
}

#[derive(Default)]
struct LayerCache(HashMap<(usize, Tag, u64), Rc<LayerSecrets>>);

impl LayerCache {
    fn get_path(
        &mut self,
        metric_index: usize,
        rank: u64,
        mut handle_new_key: impl FnMut(RevealedKey<'_>),
    ) -> [Rc<LayerSecrets>; 3] {
        let mut random = SmallRng::seed_from_u64(rank << 8 | metric_index as u64);
        let values = [
            random.random_range(0..8),
            random.sample(Zipf::new(200.0, 1.1).unwrap()) as u64,
            rank,
        ];
        let mut parent_tag = Tag::ROOT;
        std::array::from_fn(|layer_index| {
            let row = RowNumber((self.0.len() * METRICS.len() + metric_index) as u64);
            let layer = self
                .0
                .entry((metric_index, parent_tag, values[layer_index]))
                .or_insert_with(|| {
                    let value = values[layer_index].to_string();
                    let randomness = SmallRng::seed_from_u64(values[layer_index]).random();
                    let layer = LayerSecrets::derive(
                        &METRICS[metric_index],
                        EPOCH,
                        layer_index,
                        parent_tag,
                        &value,
                        &randomness,
                    )
                    .unwrap();
                    handle_new_key(RevealedKey {
                        metric_index: metric_index as u32,
                        depth: layer_index as u8 + 1,
                        parent_tag,
                        tag: layer.tag(),
                        key: layer.derive_key(),
                        value: value.as_bytes(),
                        row,
                    });
                    Rc::new(layer)
                });
            parent_tag = layer.tag();
            layer.clone()
        })
    }
}
