//! The state of release 0.1.0, which had one schedule and no recording times.

use std::collections::BTreeMap;

use asterism_protocol::{Epoch, MetricId};
use serde::Deserialize;
use zeroize::Zeroizing;

use super::Partition;
use crate::sealing::{RandomnessCache, SealedReport, SecretBytes, ShareSet};
use crate::services::{EpochKey, Numbering};

#[derive(Deserialize)]
pub(super) struct State {
    numbering: Option<Numbering>,
    epochs: BTreeMap<Epoch, EpochState>,
    queues: BTreeMap<MetricId, Vec<Entry>>,
    has_lost_secret: bool,
}

#[derive(Deserialize)]
struct EpochState {
    key: EpochKey,
    local_close_ms: u64,
    secret: Option<Box<SecretBytes>>,
    randomness: RandomnessCache,
    shares: ShareSet,
}

#[derive(Deserialize)]
struct Entry {
    values: Zeroizing<Vec<String>>,
    epoch: Option<Epoch>,
    report: Option<SealedReport>,
}

impl State {
    pub fn migrate(self, configured_numbering: Numbering) -> super::State {
        let convert_epoch = |(epoch, state): (Epoch, EpochState)| {
            let state = super::EpochState {
                local_close_ms: state.local_close_ms,
                randomness: state.randomness,
                shares: state.shares,
                ..super::EpochState::new(state.key, state.secret)
            };
            (epoch, state)
        };
        let convert_entry = |entry: Entry| {
            // An assigned measurement is older than its epoch's close. Any other has no known age.
            let epoch_state = entry.epoch.and_then(|epoch| self.epochs.get(&epoch));
            super::Entry {
                values: entry.values,
                sealed_values: Default::default(),
                recorded_ms: epoch_state.map(|state| state.local_close_ms),
                uptime_ms: None,
                is_restored_single_value: false,
                is_redundant: false,
                earliest_epoch: None,
                epoch: entry.epoch,
                report: entry.report,
                due_ms: None,
                missed_count: 0,
            }
        };
        let queues = (self.queues.into_iter())
            .map(|(id, queue)| (id, queue.into_iter().map(convert_entry).collect()))
            .collect();
        let numbering = self.numbering.unwrap_or(configured_numbering);
        super::State {
            active: Partition {
                epochs: self.epochs.into_iter().map(convert_epoch).collect(),
                queues,
                ..Partition::new(self.has_lost_secret)
            },
            ..super::State::new(numbering, self.has_lost_secret)
        }
    }
}
