//! Everything that the client persists, and its transitions. No I/O.
//!
//! A measurement is recorded, then assigned to an epoch once that epoch's randomness is cached, then
//! sealed. Until it is sealed it can move to a later epoch. Afterwards its bytes never change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use asterism_protocol::{Epoch, EpochSchedule, Metric, MetricId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::sealing::{RandomnessCache, SealedReport, SecretBytes, ShareSet, generate_header};
use crate::services::EpochKey;
use crate::{ClientConfig, Result};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct State {
    /// The origin and length of the epochs below.
    numbering_s: Option<(u64, u64)>,
    /// The last entry is the current epoch. It stays until a later one is pinned.
    epochs: BTreeMap<Epoch, EpochState>,
    /// Only the first entry of a queue is ever sealed. No queue is empty.
    queues: BTreeMap<MetricId, VecDeque<Entry>>,
    /// The previous state was damaged, and may have held a secret for the next epoch to be pinned.
    has_lost_secret: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct EpochState {
    key: EpochKey,
    /// The close on the local clock, as estimated when the services last announced this epoch.
    local_close_ms: u64,
    /// `None` if the client must not report in this epoch. It is boxed, because the map moves its
    /// entries without erasing them.
    secret: Option<Box<SecretBytes>>,
    randomness: RandomnessCache,
    shares: ShareSet,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// Empty once the entry is sealed.
    values: Zeroizing<Vec<String>>,
    epoch: Option<Epoch>,
    report: Option<SealedReport>,
}

impl State {
    pub fn with_lost_secret() -> Self {
        Self {
            has_lost_secret: true,
            ..Self::default()
        }
    }

    /// Discards what a new version of the application can no longer send.
    pub fn apply_config(&mut self, config: &ClientConfig) {
        for id in Vec::from_iter(self.queues.keys().copied()) {
            let metric = config.metrics.iter().find(|metric| metric.id() == id);
            if metric.is_none() {
                self.remove_report(id, false);
            }
            self.queues.entry(id).or_default().retain(|entry| {
                metric.is_some_and(|metric| {
                    entry.report.is_some() || metric.validate_values(&entry.values).is_ok()
                })
            });
        }
        self.erase_unused_state();
    }

    pub fn count_pending(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub fn push_measurement(&mut self, metric: &Metric, values: Vec<String>) {
        let entry = Entry {
            values: values.into(),
            epoch: None,
            report: None,
        };
        self.queues.entry(metric.id()).or_default().push_back(entry);
    }

    /// Whether a measurement, or secrets that are due for erasure, depend on the current epoch.
    pub fn needs_current_epoch(&self, local_epoch: Epoch, now_ms: u64) -> bool {
        let is_outdated = |(&epoch, state): (&Epoch, &EpochState)| {
            (epoch != local_epoch || state.local_close_ms <= now_ms) && state.randomness.len() > 0
        };
        !self.queues.is_empty() || self.epochs.iter().any(is_outdated)
    }

    /// Pins the current epoch, and retires the epochs that have closed.
    pub fn pin_epoch(&mut self, key: EpochKey, config: &ClientConfig, now_ms: u64) -> Result<()> {
        self.adopt_numbering(&config.schedule);
        let local_close_ms = estimate_local_close_ms(&config.schedule, key.epoch, now_ms);
        let pinned = self.epochs.values().next_back();
        if pinned.map_or(Ok(true), |state| state.key.check_successor(key))? {
            let secret = (!std::mem::take(&mut self.has_lost_secret))
                .then(|| Box::new(Zeroizing::new(rand::random())));
            let state = EpochState {
                key,
                local_close_ms,
                secret,
                randomness: RandomnessCache::default(),
                shares: ShareSet::default(),
            };
            self.epochs.insert(key.epoch, state);
        } else if let Some(state) = self.epochs.get_mut(&key.epoch) {
            state.local_close_ms = local_close_ms;
        }
        let ended_epochs: Vec<_> = self
            .epochs
            .range(..key.epoch)
            .map(|(&epoch, _)| epoch)
            .collect();
        for epoch in ended_epochs {
            let close_ms = config.schedule.close_ms(epoch);
            if close_ms <= config.schedule.start_ms(key.epoch) {
                self.close_epoch(epoch);
            } else if close_ms <= now_ms && !config.hold_until_key_destroyed {
                // The local clock may be wrong, so it only moves measurements and never drops one.
                // A held measurement stays, or a clock that is ahead would postpone it forever.
                self.erase_secrets(epoch);
            }
        }
        self.erase_unused_state();
        Ok(())
    }

    /// Returns an epoch that still has a secret although the local clock has passed its close.
    pub fn find_expired_epoch(&self, now_ms: u64) -> Option<Epoch> {
        let mut epochs = self.epochs.iter();
        epochs.find_map(|(&epoch, state)| {
            (state.secret.is_some() && state.local_close_ms <= now_ms).then_some(epoch)
        })
    }

    pub fn has_ended(&self, epoch: Epoch) -> bool {
        self.epochs
            .keys()
            .next_back()
            .is_some_and(|&current| epoch < current)
    }

    /// Returns the current key and the OPRF inputs that unassigned measurements lack, or `None` if
    /// no measurement can be assigned.
    pub fn list_missing_inputs(
        &self,
        metrics: &[Metric],
    ) -> Result<Option<(EpochKey, Vec<Vec<u8>>)>> {
        let Some(current) = self
            .epochs
            .values()
            .next_back()
            .filter(|state| state.secret.is_some())
        else {
            return Ok(None);
        };
        let mut inputs = None;
        for metric in metrics {
            let entries = self.queues.get(&metric.id()).into_iter().flatten();
            for entry in entries.filter(|entry| entry.epoch.is_none()) {
                let inputs: &mut BTreeSet<_> = inputs.get_or_insert_default();
                current.randomness.collect_missing_inputs(
                    metric,
                    current.key.epoch,
                    &entry.values,
                    inputs,
                )?;
            }
        }
        Ok(inputs.map(|inputs| (current.key, Vec::from_iter(inputs))))
    }

    pub fn get_cache(&mut self, epoch: Epoch) -> &mut RandomnessCache {
        &mut self
            .epochs
            .get_mut(&epoch)
            .expect("the current epoch is never erased")
            .randomness
    }

    /// Assigns all unassigned measurements to `epoch`, whose cache must lack none of their inputs.
    pub fn assign_measurements(&mut self, epoch: Epoch) {
        for entry in self.queues.values_mut().flatten() {
            entry.epoch.get_or_insert(epoch);
        }
    }

    /// Whether the first measurement of `metric` only waits for its random delay.
    pub fn is_sendable(&self, metric: &Metric, hold_until_key_destroyed: bool) -> bool {
        let epoch = self
            .queues
            .get(&metric.id())
            .and_then(|queue| queue.front()?.epoch);
        epoch.is_some_and(|epoch| !hold_until_key_destroyed || self.has_ended(epoch))
    }

    pub fn get_sealed_report(&self, metric: &Metric) -> Option<(Epoch, Vec<u8>)> {
        let entry = self.queues.get(&metric.id())?.front()?;
        Some((entry.epoch?, entry.report.as_ref()?.bytes.to_vec()))
    }

    /// Seals the first measurement of `metric`. If its randomness is missing, unassigns it.
    pub fn seal_measurement(
        &mut self,
        metric: &Metric,
        schedule: &EpochSchedule,
        now_ms: u64,
    ) -> Option<(Epoch, Vec<u8>)> {
        let entry = self.queues.get_mut(&metric.id())?.front_mut()?;
        let epoch = entry.epoch.take()?;
        assert!(entry.report.is_none(), "a measurement is sealed only once");
        let state = self.epochs.get_mut(&epoch)?;
        let mut layers = Vec::new();
        state
            .randomness
            .derive_layers(metric, epoch, &entry.values, &mut layers)?;
        let header = generate_header(metric, epoch, schedule, now_ms);
        let secret = state.secret.as_ref()?;
        let mark_share = |share_id| state.shares.mark_share(share_id);
        entry.report = Some(SealedReport::new(&header, &layers, secret, mark_share));
        entry.epoch = Some(epoch);
        entry.values = Zeroizing::default();
        self.get_sealed_report(metric)
    }

    /// Removes the first entry of a metric, which is its sealed report if it has one.
    pub fn remove_report(&mut self, metric_id: MetricId, is_acknowledged: bool) {
        let entry = self
            .queues
            .get_mut(&metric_id)
            .and_then(VecDeque::pop_front);
        if let Some(Entry {
            epoch: Some(epoch),
            report: Some(report),
            ..
        }) = entry
            && let Some(state) = self.epochs.get_mut(&epoch)
            && !is_acknowledged
        {
            for share_id in &report.share_ids {
                state.shares.release_share(share_id);
            }
        }
        self.erase_unused_state();
    }

    /// Drops the sealed reports of `epoch`, erases its secrets, and never seals in it again.
    pub fn close_epoch(&mut self, epoch: Epoch) {
        self.erase_secrets(epoch);
        for queue in self.queues.values_mut() {
            queue.retain(|entry| entry.epoch != Some(epoch));
        }
        self.erase_unused_state();
    }

    /// Moves the unsealed measurements of `epoch` to a later one. It stays pinned, and gets no new secret.
    pub fn erase_secrets(&mut self, epoch: Epoch) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            (state.secret, state.randomness, state.shares) = Default::default();
        }
        for entry in self
            .queues
            .values_mut()
            .flatten()
            .filter(|entry| entry.report.is_none())
        {
            entry.epoch.take_if(|assigned| *assigned == epoch);
        }
    }

    /// Runs only once a collector confirms `schedule`, so a misconfigured release erases nothing.
    fn adopt_numbering(&mut self, schedule: &EpochSchedule) {
        let numbering_s = (schedule.origin_s, schedule.length_s);
        if self.numbering_s.replace(numbering_s) != Some(numbering_s) {
            while let Some((epoch, _)) = self.epochs.pop_first() {
                self.close_epoch(epoch);
            }
        }
    }

    fn erase_unused_state(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
        let assigned_epochs = self
            .queues
            .values()
            .flatten()
            .filter_map(|entry| entry.epoch);
        let used_epochs: BTreeSet<_> = assigned_epochs
            .chain(self.epochs.keys().next_back().copied())
            .collect();
        self.epochs.retain(|epoch, _| used_epochs.contains(epoch));
    }
}

/// A clock that disagrees with the announced `epoch` is wrong, so the epoch may have just started.
fn estimate_local_close_ms(schedule: &EpochSchedule, epoch: Epoch, now_ms: u64) -> u64 {
    if schedule.epoch_at(now_ms) == epoch {
        return schedule.close_ms(epoch);
    }
    now_ms.saturating_add(schedule.close_ms(epoch) - schedule.start_ms(epoch))
}
