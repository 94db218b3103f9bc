//! The time from the end of an epoch's grace period until the relays have delivered it.

use asterism_cluster_api::EpochState;
use asterism_envelope::RelayRole;
use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::{MAX_REPORT_AGE_MS, RelayRecord};
use crate::metadata::{Change, Metadata, Observations};

/// Release 0.3.0 counted the drain timeout in this many commits.
const STEP_COUNT: u64 = 1000;
const MIN_STEP_MS: u64 = 1000;

/// Only [`Change::CountDrainTime`] uses the fields.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drain {
    /// For how long the cluster has been able to take the epoch's batches.
    pub available_ms: u64,
    /// The cluster time of the last step.
    pub step_time_ms: u64,
}

/// An epoch that an earlier release has created may have been served by relays of release 0.2, which
/// were no members. It waits for them until each is upgraded or is removed by force.
pub(crate) fn plan_old_relay_counts(
    metadata: &Metadata,
    observations: &Observations,
) -> Vec<Change> {
    let relays = observations.iterate_relays();
    let fleet_size = (relays.filter(|relay| relay.last_seen_age_ms < MAX_REPORT_AGE_MS))
        .fold(0, |size, relay| relay.report.relay_count.max(size));
    let old_relay_epochs = metadata.list_old_relay_epochs();
    let changes = metadata
        .iterate_live_epochs()
        .filter_map(|(epoch, record)| {
            // A relay that is added names a larger fleet, so it does not count as an upgraded one.
            let count = match old_relay_epochs.contains(&epoch) {
                true => record.old_relay_count.max(fleet_size),
                false => 0,
            };
            (count != record.old_relay_count && metadata.takes_batches(epoch))
                .then_some(Change::SetOldRelayCount(epoch, count))
        });
    changes.collect()
}

impl Metadata {
    /// Iterates over the epochs whose uploads relays may confirm, with their hash keys.
    pub fn iterate_open_keys(&self) -> impl Iterator<Item = (Epoch, &[u8; 32])> {
        let records = (self.epochs.iter()).filter(|&(&epoch, _)| self.takes_batches(epoch));
        let keys = records.map(|(epoch, record)| (epoch, &record.hash_key));
        (keys.chain(&self.reserved_keys)).map(|(&epoch, key)| (epoch, key))
    }

    /// Returns whether the relays must delete `epoch`.
    pub(super) fn is_closed_to_relays(&self, epoch: Epoch) -> bool {
        let record = self.epochs.get(&epoch);
        record.map_or(epoch < self.next_epoch, |record| {
            record.state >= EpochState::Closing
        })
    }

    /// Returns whether `epoch` refuses direct reports, and still takes the relays' batches.
    pub fn is_draining(&self, epoch: Epoch) -> bool {
        self.takes_batches(epoch) && self.epochs[&epoch].drain.is_some()
    }

    pub fn takes_batches(&self, epoch: Epoch) -> bool {
        let record = self.epochs.get(&epoch);
        record.is_some_and(|record| record.state < EpochState::Closing && !record.is_incomplete)
    }

    /// Returns whether both copies of an envelope may be on relays that have not drained `epoch`.
    pub(crate) fn awaits_relays(&self, epoch: Epoch) -> bool {
        // Two removed relays can deliver nothing more, and their removal has recorded the loss.
        let records = self.iterate_relays().map(|(_, record)| record);
        let mut missing = records.filter(|record| record.is_missing(epoch));
        let lacks_drained_peer = |record| {
            let mut peers = self.iterate_peers(record, epoch).peekable();
            peers.peek().is_none() || peers.any(|name| self.relays[name].is_missing(epoch))
        };
        // The first upgraded relay has no peer, but may have envelopes from release 0.2.
        self.takes_batches(epoch)
            && (self.epochs[&epoch].old_relay_count > 0 || missing.any(lacks_drained_peer))
    }

    /// Iterates over the relays that need not report as one of `old_relay_count` of release 0.2. A
    /// lower count than at a relay's removal already excludes that relay.
    fn iterate_known_names(&self, old_relay_count: u8) -> impl Iterator<Item = &String> {
        let records = self.relays.iter();
        (records.filter(move |(_, record)| record.old_relay_count <= old_relay_count))
            .map(|(name, _)| name)
    }

    /// Lists the epochs that a relay of release 0.2 may hold which is neither upgraded nor removed.
    pub(super) fn list_old_relay_epochs(&self) -> Vec<Epoch> {
        let epochs = self.iterate_live_epochs().filter(|&(epoch, record)| {
            let count = record.old_relay_count;
            self.takes_batches(epoch) && self.iterate_known_names(count).count() < count.into()
        });
        epochs.map(|(epoch, _)| epoch).collect()
    }

    /// Records that the disk of a relay of release 0.2 is destroyed. Returns false if no epoch waits
    /// for one.
    pub(super) fn remove_old_relay(&mut self, name: &str) -> bool {
        let epochs = self.list_old_relay_epochs();
        let counts = epochs
            .iter()
            .map(|epoch| self.epochs[epoch].old_relay_count);
        let Some(old_relay_count) = counts.max() else {
            return false;
        };
        // Any two relays of release 0.2 may share copies.
        if (self.relays.values()).any(|record| record.old_relay_count > 0) {
            for epoch in epochs {
                self.record_relay_loss(epoch, "Two relays of release 0.2 were removed by force");
            }
        }
        let record = RelayRecord {
            role: RelayRole::Removed,
            old_relay_count,
            ..RelayRecord::default()
        };
        self.relays.insert(name.to_owned(), record);
        true
    }

    pub(crate) fn count_drain_time(&mut self, epoch: Epoch, wall_ms: u64) -> Result<(), String> {
        // A longer gap was an outage, or a step of the clocks.
        let max_step_ms = 2 * self.get_drain_step_ms();
        if let Some(drain) = &mut self.get_epoch_mut(epoch)?.drain {
            drain.available_ms += wall_ms.saturating_sub(drain.step_time_ms).min(max_step_ms);
            drain.step_time_ms = wall_ms;
            if drain.available_ms / 1000 >= self.settings.get_drain_timeout_s() {
                self.abort_drain(epoch)?;
            }
        }
        Ok(())
    }

    /// Starts the close without the missing relays.
    pub(crate) fn abort_drain(&mut self, epoch: Epoch) -> Result<(), String> {
        if self.is_draining(epoch) && self.awaits_carriers(epoch) {
            let names = self.list_pending_relays(epoch);
            let reason = format!("The epoch closed before the relays {names:?} had delivered it");
            self.record_relay_loss(epoch, &reason);
            let record = self.get_epoch_mut(epoch)?;
            (record.state, record.drain) = (EpochState::Closing, None);
        }
        Ok(())
    }

    fn get_drain_step_ms(&self) -> u64 {
        (self.settings.get_drain_timeout_s().saturating_mul(1000) / STEP_COUNT).max(MIN_STEP_MS)
    }
}
