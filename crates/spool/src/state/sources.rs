//! Tells whether enough distinct sources have uploaded recently.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;

use crate::SpoolSettings;

/// Each epoch counts by itself, because a collector sees the epoch of an envelope.
#[derive(Default)]
pub(crate) struct Sources(BTreeMap<Epoch, RecentSources>);

/// The latest `min_source_count` sources, with the times of their last uploads.
#[derive(Default)]
struct RecentSources {
    times_ms: BTreeMap<u64, i64>,
    by_time: BTreeSet<(i64, u64)>,
}

impl Sources {
    pub fn record_upload(
        &mut self,
        settings: &SpoolSettings,
        epoch: Epoch,
        source: u64,
        now_ms: i64,
    ) {
        let recent = self.0.entry(epoch).or_default();
        if let Some(time_ms) = recent.times_ms.insert(source, now_ms) {
            recent.by_time.remove(&(time_ms, source));
        }
        recent.by_time.insert((now_ms, source));
        if recent.by_time.len() > settings.min_source_count {
            recent.remove_oldest();
        }
    }

    /// Forgets the sources whose last upload was before `time_ms`.
    pub fn expire_sources(&mut self, time_ms: i64) {
        self.0.retain(|_, recent| {
            while recent
                .by_time
                .first()
                .is_some_and(|oldest| oldest.0 < time_ms)
            {
                recent.remove_oldest();
            }
            !recent.by_time.is_empty()
        });
    }

    pub fn are_sufficient(&self, settings: &SpoolSettings, epoch: Epoch) -> bool {
        // Any stored envelope has had one source.
        self.0.get(&epoch).map_or(1, |recent| recent.by_time.len()) >= settings.min_source_count
    }
}

impl RecentSources {
    fn remove_oldest(&mut self) {
        if let Some((_, source)) = self.by_time.pop_first() {
            self.times_ms.remove(&source);
        }
    }
}
