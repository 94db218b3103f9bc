//! The revealed keys of one epoch, in bounded memory. A miss costs only speed.
//!
//! There is one table per metric and depth, keyed by `(parent_tag, tag)`, so a real tag under
//! another parent or metric finds no key. A key that is used often becomes *hot*: it keeps its
//! expanded key schedule, which is five times its size, and it is never evicted. A full cache makes
//! space for a key by evicting cold keys of greater depth, which are useless without their parents.

mod table;

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use asterism_protocol::{
    InvalidLayer, LayerCipher, LayerContext, LayerFormat, MAX_ATTRIBUTE_COUNT, Tag,
};
use asterism_shard::RevealedKey;
use prometheus_client::metrics::gauge::Gauge;

use self::table::KeyTable;
pub(crate) use self::table::{CachedKey, KeyLookup};
use crate::metrics::CollectorMetrics;

const HOT_USE_COUNT: u8 = 16;
const KEY_SCHEDULE_BYTES: usize = 640;
/// Key schedules get one part in this many of the memory.
const KEY_SCHEDULE_MEMORY_DIVISOR: usize = 16;

pub(crate) struct KeyCache {
    /// Indexed by layer, then by metric.
    tables: [Vec<KeyTable>; MAX_ATTRIBUTE_COUNT],
    /// For each layer, the metrics whose tables may have cold keys.
    evictable_tables: [Vec<usize>; MAX_ATTRIBUTE_COUNT],
    hasher: foldhash::fast::RandomState,
    size_bytes: usize,
    max_size_bytes: usize,
    hot_count: AtomicUsize,
    max_hot_count: usize,
    key_gauge: Gauge,
    size_gauge: Gauge,
}

impl KeyCache {
    pub fn new(capacity_bytes: usize, metrics: &CollectorMetrics) -> Self {
        let key_schedule_bytes = capacity_bytes / KEY_SCHEDULE_MEMORY_DIVISOR;
        Self {
            tables: Default::default(),
            evictable_tables: Default::default(),
            hasher: Default::default(),
            size_bytes: 0,
            max_size_bytes: capacity_bytes - key_schedule_bytes,
            hot_count: AtomicUsize::new(0),
            max_hot_count: key_schedule_bytes / KEY_SCHEDULE_BYTES,
            key_gauge: metrics.key_cache_keys.clone(),
            size_gauge: metrics.key_cache_bytes.clone(),
        }
    }

    /// Returns `None` if the metric has no table at `layer_index`.
    #[inline]
    pub fn begin_lookup(
        &self,
        metric_index: u32,
        layer_index: usize,
        tag: Tag,
    ) -> Option<KeyLookup<'_>> {
        Some(KeyLookup {
            table: self.tables[layer_index].get(metric_index as usize)?,
            hash: self.hash_tag(tag),
        })
    }

    /// Opens `layer` in place, as [`LayerCipher::open_layer`] does, and counts the use of `key`.
    #[inline]
    pub fn open_layer<'a>(
        &self,
        key: &CachedKey,
        context: &mut LayerContext,
        layer: &'a mut [u8],
        format: &LayerFormat,
    ) -> Result<&'a mut [u8], InvalidLayer> {
        if let Some(cipher) = key.cipher.get() {
            return cipher.open_layer(context, layer, &key.value, format);
        }
        let cipher = LayerCipher::new(&key.key);
        let inner_layer = cipher.open_layer(context, layer, &key.value, format)?;
        if !self.is_hot_set_full()
            && key.use_count.fetch_add(1, Relaxed) >= HOT_USE_COUNT
            && key.cipher.set(cipher).is_ok()
        {
            self.hot_count.fetch_add(1, Relaxed);
        }
        Ok(inner_layer)
    }

    /// Adds `revealed`, unless the cache is full of hot keys and keys of at most its depth.
    pub fn insert_key(&mut self, revealed: RevealedKey<'_>) {
        let (layer_index, metric_index) = (
            usize::from(revealed.depth) - 1,
            revealed.metric_index as usize,
        );
        if self.tables[layer_index].len() <= metric_index {
            self.tables[layer_index].resize_with(metric_index + 1, KeyTable::default);
        }
        let hash = self.hash_tag(revealed.tag);
        let key = CachedKey::new(revealed, hash);
        let required_bytes = self.tables[layer_index][metric_index].get_growth_bytes(&key);
        while self.size_bytes + required_bytes > self.max_size_bytes {
            if !self.evict_deeper_keys(layer_index) {
                return;
            }
        }
        self.update_table(layer_index, metric_index, |table| table.insert_key(key));
        self.mark_evictable(layer_index, metric_index);
    }

    pub fn is_hot_set_full(&self) -> bool {
        self.hot_count.load(Relaxed) >= self.max_hot_count
    }

    /// Makes every key of one metric cold, so that the hot set can follow a change in traffic.
    pub fn reset_hot_keys(&mut self, metric_index: usize) {
        for layer_index in 0..MAX_ATTRIBUTE_COUNT {
            let Some(table) = self.tables[layer_index].get_mut(metric_index) else {
                continue;
            };
            *self.hot_count.get_mut() -= table.reset_hot_keys();
            self.mark_evictable(layer_index, metric_index);
        }
    }

    #[inline]
    fn hash_tag(&self, tag: Tag) -> u32 {
        self.hasher.hash_one(u128::from_le_bytes(tag.0)) as u32
    }

    fn mark_evictable(&mut self, layer_index: usize, metric_index: usize) {
        if !std::mem::replace(
            &mut self.tables[layer_index][metric_index].is_evictable,
            true,
        ) {
            self.evictable_tables[layer_index].push(metric_index);
        }
    }

    /// Evicts the cold keys of the deepest table beyond `layer_index`. Returns false if none exists.
    fn evict_deeper_keys(&mut self, layer_index: usize) -> bool {
        let Some((layer_index, metric_index)) = (layer_index + 1..MAX_ATTRIBUTE_COUNT)
            .rev()
            .find_map(|index| Some((index, self.evictable_tables[index].pop()?)))
        else {
            return false;
        };
        self.update_table(layer_index, metric_index, KeyTable::evict_cold_keys);
        true
    }

    fn update_table(
        &mut self,
        layer_index: usize,
        metric_index: usize,
        update: impl FnOnce(&mut KeyTable),
    ) {
        let table = &mut self.tables[layer_index][metric_index];
        let (old_count, old_bytes) = (table.get_key_count(), table.get_size_bytes());
        update(table);
        self.size_bytes = self.size_bytes + table.get_size_bytes() - old_bytes;
        self.key_gauge
            .inc_by(table.get_key_count() as i64 - old_count as i64);
        self.size_gauge
            .inc_by(table.get_size_bytes() as i64 - old_bytes as i64);
    }
}

impl Drop for KeyCache {
    fn drop(&mut self) {
        let key_count: usize = self
            .tables
            .iter()
            .flatten()
            .map(KeyTable::get_key_count)
            .sum();
        self.key_gauge.dec_by(key_count as i64);
        self.size_gauge.dec_by(self.size_bytes as i64);
        // Erasing a million keys would stall the connections or the intakes of the calling thread.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let tables = std::mem::take(&mut self.tables);
            runtime.spawn_blocking(move || drop(tables));
        }
    }
}

#[cfg(test)]
mod tests;
