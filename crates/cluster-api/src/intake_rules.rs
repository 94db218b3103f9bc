//! What a collector accepts and announces, as a function of its view.

use asterism_envelope::{BatchQuery, DeliveryResult, EpochConfiguration};
use asterism_protocol::{Epoch, Metric, Slot};

use crate::{ClusterView, EpochState, EpochView, TimeReading};

/// Why the view does not permit a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The view may be empty.
    #[error("the node is starting or stopping")]
    NotReady,
    /// The sender discards its reports, so only committed metadata may cause this.
    #[error("epoch {0} is closed")]
    EpochClosed(Epoch),
    /// Only clocks say so, and they may be wrong.
    #[error("the grace period of epoch {0} has ended, but its close is not committed yet")]
    ClosePending(Epoch),
    /// The epoch is after the current one.
    #[error("epoch {0} has not started")]
    EpochNotStarted(Epoch),
    /// The epoch has started, but the view lacks it.
    #[error("the shards of epoch {0} are not created yet")]
    EpochNotCreated(Epoch),
    /// The configuration would be incomplete.
    #[error("the randomness key of epoch {0} is not committed yet")]
    NoRandomnessKey(Epoch),
    /// The collector would discard the reports of the newest metrics.
    #[error("this collector has revision {actual} of the metrics, expected at least {expected}")]
    StaleMetrics {
        /// The revision of the view.
        actual: u32,
        /// The revision of the batch, or of the committed metadata.
        expected: u32,
    },
    /// A recovery has created the epoch anew.
    #[error("the envelope key of epoch {0} differs from the key of the batch")]
    UnknownKey(Epoch),
    /// Its shards cannot continue without wrong counts, or the lost majority may have closed it.
    #[error("a recovery has stopped the intake of epoch {0}")]
    EpochStopped(Epoch),
}

impl Refusal {
    /// Returns `None` if the relay must send its batch again. Without the `current_revision` it must,
    /// because the view may lack a recovery.
    pub fn to_delivery_result(self, current_revision: Option<u32>) -> Option<DeliveryResult> {
        current_revision?;
        match self {
            Self::EpochClosed(_) => Some(DeliveryResult::Closed),
            Self::UnknownKey(_) => Some(DeliveryResult::UnknownKey),
            _ => None,
        }
    }
}

impl ClusterView {
    /// Returns `epoch` if it takes the reports that relays have confirmed.
    pub fn check_epoch(&self, epoch: Epoch) -> Result<&EpochView, Refusal> {
        match self.epochs.get(&epoch) {
            _ if !self.is_ready => Err(Refusal::NotReady),
            _ if epoch > self.current_epoch => Err(Refusal::EpochNotStarted(epoch)),
            Some(view) if view.state <= EpochState::Grace => Ok(view),
            _ if epoch < self.next_epoch => Err(Refusal::EpochClosed(epoch)),
            _ => Err(Refusal::EpochNotCreated(epoch)),
        }
    }

    /// Checks that `epoch` takes reports that no relay has confirmed.
    pub fn check_direct_report(&self, epoch: Epoch) -> Result<(), Refusal> {
        let view = self.check_epoch(epoch)?;
        // A report after a lost close could reveal a value that was sealed for good.
        let may_be_closed = view.state == EpochState::Grace && view.restored_shard_count.is_some();
        match (view.is_draining, view.is_stopped || may_be_closed) {
            (true, _) => Err(Refusal::EpochClosed(epoch)),
            (false, true) => Err(Refusal::EpochStopped(epoch)),
            (false, false) if epoch < self.min_direct_epoch => Err(Refusal::ClosePending(epoch)),
            (false, false) => Ok(()),
        }
    }

    /// Checks that this view has the metrics and the recoveries of the revision `expected`.
    pub fn check_revision(&self, expected: u32) -> Result<(), Refusal> {
        match self.revision {
            _ if !self.is_ready => Err(Refusal::NotReady),
            actual if actual < expected => Err(Refusal::StaleMetrics { actual, expected }),
            _ => Ok(()),
        }
    }

    /// Returns the epoch of a relay's batch, if this view can open and validate all of it. A stale view
    /// gives no final verdict. The batch may have metrics that its relay has not seen, so
    /// `current_revision` must have been fetched after its arrival.
    pub fn check_batch(
        &self,
        query: &BatchQuery,
        current_revision: u32,
    ) -> Result<&EpochView, Refusal> {
        self.check_revision(query.revision.max(current_revision))?;
        let view = self.check_epoch(query.epoch)?;
        if view.is_stopped {
            return Err(Refusal::EpochStopped(query.epoch));
        }
        if (query.key).is_some_and(|key| key != crate::get_envelope_key(&view.hash_key)) {
            return Err(Refusal::UnknownKey(query.epoch));
        }
        Ok(view)
    }

    /// Returns the verdict for a batch that this view validates, once its reports are committed.
    pub fn select_verdict(
        &self,
        query: &BatchQuery,
        current_revision: Option<u32>,
    ) -> DeliveryResult {
        match current_revision {
            None => DeliveryResult::Provisional(self.revision),
            Some(revision) if query.accepts_provisional => DeliveryResult::CommittedAt(revision),
            Some(_) => DeliveryResult::Committed,
        }
    }

    /// Lists the epochs whose reports a batch of `carrier` may deliver. An epoch that has closed or
    /// stopped is left out, so that it delays no other: it has had its reports, or is marked.
    pub fn list_carried_epochs(&self, carrier: Epoch) -> Vec<Epoch> {
        let schedules = self.settings.schedules();
        let has_intake = |epoch| match self.check_epoch(epoch) {
            Ok(view) => !view.is_stopped,
            Err(refusal) => refusal != Refusal::EpochClosed(epoch),
        };
        let epochs =
            (schedules.iter()).map(|schedule| schedule.epoch_at(schedules.start_ms(carrier)));
        let others = epochs.filter(|&epoch| {
            epoch != carrier && schedules.can_carry(carrier, epoch) && has_intake(epoch)
        });
        Vec::from_iter([carrier].into_iter().chain(others))
    }

    /// Returns whether the current epoch of every schedule has its randomness key.
    pub fn has_current_public_keys(&self) -> bool {
        (self.settings.iterate_entries(self.current_epoch))
            .all(|epoch| self.public_keys.contains_key(&epoch))
    }

    /// Returns what clients of a mixing relay need at `time`, or from the next epoch's start if that
    /// is the `requested_epoch`. A reseed may still replace the next epoch's key, so its slot is always 0.
    /// `requested_epoch` also selects the schedule.
    pub fn build_configuration(
        &self,
        time: TimeReading,
        requested_epoch: Option<Epoch>,
        max_slot: Option<Slot>,
    ) -> Result<EpochConfiguration, Refusal> {
        let schedule =
            requested_epoch.and_then(|epoch| self.settings.schedules().get(epoch.schedule_id()));
        let schedule = schedule.unwrap_or(self.settings.schedule.into());
        let current_epoch = self.current_epoch.get(schedule.id);
        let next_epoch = current_epoch.next();
        let (epoch, view, max_slot) = match self.get_keyed_epoch(next_epoch) {
            Some(view) if self.is_ready && requested_epoch == Some(next_epoch) => {
                (next_epoch, view, Some(Slot(0)))
            }
            _ => (current_epoch, self.check_epoch(current_epoch)?, max_slot),
        };
        let envelope_key = crate::get_envelope_key(&view.hash_key);
        let randomness_key = self.public_keys.get(&epoch);
        // Relays never return to an earlier slot, and clients drop reports on its evidence.
        let slot = schedule.slot_at(epoch, time.confirmed_ms.min(schedule.end_ms(epoch) - 1));
        let is_listed = |_: &_| schedule.id.is_default();
        Ok(EpochConfiguration {
            schedule,
            epoch,
            slot: Slot(slot.0.min(max_slot.unwrap_or(slot).0)),
            revision: self.revision,
            randomness_key: *randomness_key.ok_or(Refusal::NoRandomnessKey(epoch))?,
            envelope_key,
            metric_ids: (self.iterate_active_metrics().map(Metric::id))
                .filter(is_listed)
                .collect(),
            retired_metric_ids: (self.retired_metrics.keys().copied())
                .filter(is_listed)
                .collect(),
        })
    }

    /// Returns `epoch` if it is created or reserved.
    pub fn get_keyed_epoch(&self, epoch: Epoch) -> Option<&EpochView> {
        (self.epochs.get(&epoch)).or(self.reserved_epochs.get(&epoch))
    }

    /// Iterates over the metrics that are not retired.
    pub fn iterate_active_metrics(&self) -> impl Iterator<Item = &Metric> {
        let is_active = |metric: &&Metric| !self.retired_metrics.contains_key(&metric.id());
        self.metrics.iter().filter(is_active)
    }
}
