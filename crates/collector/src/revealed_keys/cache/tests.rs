use asterism_protocol::{
    Attribute, Epoch, Header, LayerSecrets, Metric, Share, Slot, seal_report, split_report,
};
use asterism_shard::RowNumber;

use super::*;

const CAPACITY_BYTES: usize = 64 << 10;

fn create_cache() -> KeyCache {
    KeyCache::new(
        CAPACITY_BYTES,
        &CollectorMetrics::new(&mut Default::default()),
    )
}

/// Inserts the key of `value`, opens `use_count` layers with it, and returns its tag.
fn insert_value(cache: &mut KeyCache, depth: u8, value: &str, use_count: u8) -> Tag {
    let metric = Metric::new("metric", 2, vec![Attribute::new("value", 500)]).unwrap();
    let secrets =
        LayerSecrets::derive(&metric, Epoch::new(0), 0, Tag::ROOT, value, &[0; 64]).unwrap();
    let tag = secrets.tag();
    cache.insert_key(RevealedKey {
        metric_index: 0,
        depth,
        parent_tag: Tag::ROOT,
        tag,
        key: secrets.derive_key(),
        value: value.as_bytes(),
        row: RowNumber(0),
    });
    for _ in 0..use_count {
        let header = Header {
            metric_id: metric.id(),
            epoch: Epoch::new(0),
            slot: Slot(0),
            nonce: [0; 12],
        };
        let mut report = Vec::new();
        seal_report(&header, [(&secrets, Share::ABSENT)], &mut report);
        let (mut context, layer) = split_report(&mut report).unwrap();
        cache
            .open_layer(
                find_key(cache, depth, tag).unwrap(),
                &mut context,
                layer,
                &metric.layer_formats()[0],
            )
            .unwrap();
    }
    assert!(
        cache.size_bytes + cache.hot_count.load(Relaxed) * KEY_SCHEDULE_BYTES <= CAPACITY_BYTES
    );
    tag
}

fn find_key(cache: &KeyCache, depth: u8, tag: Tag) -> Option<&CachedKey> {
    cache
        .begin_lookup(0, usize::from(depth) - 1, tag)?
        .find_key(Tag::ROOT, tag)
}

#[test]
fn full_cache_keeps_shallow_early_and_hot_keys() {
    for value_length in [4, 500] {
        let mut cache = create_cache();
        let hot_tag = insert_value(&mut cache, 3, "hot", HOT_USE_COUNT + 1);
        let [deep_tags, shallow_tags, middle_tags] =
            [3, 1, 2].map(|depth| {
                Vec::from_iter((0..1000).map(|index| {
                    insert_value(&mut cache, depth, &format!("{index:value_length$}"), 0)
                }))
            });
        assert!(find_key(&cache, 3, hot_tag).is_some());
        assert!(find_key(&cache, 3, deep_tags[0]).is_none());
        assert!(
            shallow_tags[..50]
                .iter()
                .all(|&tag| find_key(&cache, 1, tag).is_some())
        );
        assert!(find_key(&cache, 2, middle_tags[999]).is_none());
    }
}

#[test]
fn hot_set_is_bounded_and_refills_after_a_reset() {
    let mut cache = create_cache();
    let becomes_hot = |cache: &mut KeyCache, value: &str, use_count| {
        let tag = insert_value(cache, 1, value, use_count);
        find_key(cache, 1, tag).unwrap().cipher.get().is_some()
    };
    assert!(!becomes_hot(&mut cache, "cold", HOT_USE_COUNT));
    for index in 0..cache.max_hot_count {
        assert!(becomes_hot(
            &mut cache,
            &index.to_string(),
            HOT_USE_COUNT + 1
        ));
    }
    assert!(!becomes_hot(&mut cache, "before", HOT_USE_COUNT + 1));
    cache.reset_hot_keys(0);
    assert!(becomes_hot(&mut cache, "after", HOT_USE_COUNT + 1));
}
