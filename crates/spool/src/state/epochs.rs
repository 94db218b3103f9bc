//! The lifecycle of an epoch on one relay: admitted, past the cutoff, refused, and closed.
//!
//! The relay's own clock ends admission and shortens waits, so a collector can do neither. Only the
//! spool's own cluster closes an epoch, so neither a clock nor another cluster can delete an envelope.

use asterism_envelope::{
    BatchQuery, ClusterIdentity, EnvelopeKey, EpochConfiguration, RelayDirective, RelayEpochState,
    RelayRole,
};
use asterism_protocol::{Epoch, EpochSchedule, Schedule};

use crate::data::record::{EpochRecord, Membership, Record};
use crate::{Refusal, SpoolSettings};

/// Unix times before the close of an epoch.
pub(crate) struct Deadlines {
    /// Later uploads are refused.
    pub cutoff_ms: u64,
    /// Every window ends.
    pub delivery_ms: u64,
}

impl Deadlines {
    pub fn new(settings: &SpoolSettings, schedule: &Schedule, epoch: Epoch) -> Self {
        let (end_ms, close_ms) = (schedule.end_ms(epoch), schedule.close_ms(epoch));
        let grace_period_ms = close_ms - end_ms;
        let margin_ms = (grace_period_ms / 8).min(2 * settings.get_takeover_delay_ms() as u64);
        let delivery_ms = close_ms - margin_ms;
        let max_wait_ms =
            settings.get_max_delay_ms() as u64 * u64::from(SpoolSettings::MIN_REPEAT_DELAY_FACTOR);
        Self {
            cutoff_ms: (delivery_ms.saturating_sub(max_wait_ms)).max(end_ms + grace_period_ms / 2),
            delivery_ms,
        }
    }
}

impl Record {
    /// Returns the schedule of `epoch`, once the relay has served a configuration of it.
    pub fn get_schedule(&self, epoch: Epoch) -> Option<Schedule> {
        match epoch.schedule_id() {
            id if id.is_default() => self.schedule.map(Schedule::from),
            id => self.named_schedules.get(&id).copied(),
        }
    }

    pub fn apply_configuration(&mut self, configuration: &EpochConfiguration, unix_ms: u64) {
        let Schedule {
            id,
            origin_s,
            length_s,
            grace_period_s,
        } = configuration.schedule;
        match id.is_default() {
            true => {
                self.schedule = Some(EpochSchedule {
                    origin_s,
                    length_s,
                    grace_period_s,
                })
            }
            false => _ = self.named_schedules.insert(id, configuration.schedule),
        }
        self.revision = self.revision.max(configuration.revision);
        // No client has the key of a future epoch, so a recovery may still replace it.
        if configuration.epoch <= configuration.schedule.get_announced_epoch(unix_ms) {
            let record = self.epochs.entry(configuration.epoch).or_default();
            record.key.get_or_insert(configuration.envelope_key);
        }
    }

    pub fn describe_cluster(&self) -> ClusterIdentity {
        let keys = (self.epochs.values()).filter_map(|record| record.get_cluster_key());
        // A neighbor on an empty disk may have joined another cluster, which then knows its disk ID.
        let peer_disks = (self.peer_disks.values()).filter(|_| self.cluster_id.is_none());
        ClusterIdentity {
            id: self.cluster_id,
            envelope_keys: keys.collect(),
            // An empty disk, and a relay of which the cluster knows only the name, have the ID 0.
            disk_ids: (peer_disks.map(|disk| disk.disk_id))
                .chain(self.former_disk_ids.iter().copied())
                .filter(|&id| id != 0)
                .collect(),
        }
    }

    pub fn apply_directive(&mut self, directive: RelayDirective, is_verified: bool) {
        self.cluster_id = directive.cluster_id.or(self.cluster_id);
        for (epoch, record) in &mut self.epochs {
            record.cluster_state = None;
            record.is_incomplete &= record.is_closed;
            record.has_unacknowledged_loss &= !directive.acknowledged_losses.contains(epoch);
        }
        for (epoch, state) in directive.epochs {
            let record = self.epochs.entry(epoch).or_default();
            record.cluster_state = Some(state);
            record.is_closed |= state == RelayEpochState::Closed;
            // A new or restored disk may have forgotten its refusal.
            record.is_refused |= record.is_draining() && !(self.is_synchronized && is_verified);
        }
        for epoch in directive.incomplete_epochs {
            self.epochs.entry(epoch).or_default().is_incomplete = true;
        }
        self.peer_disks
            .retain(|name, _| directive.peers.contains(name));
        self.membership = Some(Membership {
            is_synchronized: directive.is_synchronized,
            version: directive.version,
            role: directive.role,
            successors: directive.successors,
            peers: directive.peers,
            outage_ids: Default::default(),
        });
    }

    /// Refuses the draining epochs that are past their cutoff, and forgets those that are over.
    pub fn advance_epochs(
        &mut self,
        settings: &SpoolSettings,
        unix_ms: u64,
        has_files: impl Fn(Epoch) -> bool,
    ) {
        let epochs = self.epochs.keys();
        let mut facts = Vec::from_iter(
            epochs.map(|&epoch| (self.get_schedule(epoch), self.precedes_open_epochs(epoch))),
        )
        .into_iter();
        self.epochs.retain(|&epoch, record| {
            let (schedule, is_over) = facts.next().expect("`retain` visits each epoch in order");
            let is_past_cutoff =
                |schedule| unix_ms >= Deadlines::new(settings, &schedule, epoch).cutoff_ms;
            record.is_refused |= record.is_draining() && schedule.is_none_or(is_past_cutoff);
            !is_over || has_files(epoch) || record.has_unacknowledged_loss || record.is_stopped()
        });
    }

    /// Fixes the key of `epoch` when its first file arrives, unless a configuration has.
    pub fn pin_key(&mut self, epoch: Epoch) {
        let record = self.epochs.entry(epoch).or_default();
        record.key = record.key.or(record.get_cluster_key());
    }

    pub fn check_upload(
        &self,
        settings: &SpoolSettings,
        epoch: Epoch,
        unix_ms: u64,
    ) -> Result<(), Refusal> {
        let schedule = (self.get_schedule(epoch)).ok_or(Refusal::NoClusterState)?;
        // A client may know of an epoch's start first.
        let lead_ms = (settings.get_max_delay_ms() as u64).max(schedule.get_lead_ms());
        if epoch > schedule.epoch_at(unix_ms.saturating_add(lead_ms)) {
            return Err(Refusal::EpochNotStarted(epoch));
        }
        if unix_ms >= Deadlines::new(settings, &schedule, epoch).cutoff_ms {
            return Err(Refusal::EpochClosing(epoch));
        }
        self.check_copy(epoch)
    }

    pub fn check_copy(&self, epoch: Epoch) -> Result<(), Refusal> {
        let record = self.get_epoch(epoch);
        if record.is_stopped() {
            return Err(Refusal::EpochStopped(epoch));
        }
        if record.is_refused || record.is_closed || self.precedes_open_epochs(epoch) {
            return Err(Refusal::EpochClosing(epoch));
        }
        self.check_membership()?;
        match record.get_cluster_key() {
            None => Err(Refusal::UnknownEpoch(epoch)),
            Some(_) if record.has_unknown_key() => Err(Refusal::UnknownKey(epoch)),
            Some(_) => Ok(()),
        }
    }

    pub fn check_membership(&self) -> Result<(), Refusal> {
        let membership = self.membership.as_ref().ok_or(Refusal::NoClusterState)?;
        (membership.role == RelayRole::Member)
            .then_some(())
            .ok_or(Refusal::NotMember)
    }

    pub fn get_role(&self) -> RelayRole {
        (self.membership.as_ref()).map_or(RelayRole::Joining, |membership| membership.role)
    }

    pub fn get_epoch(&self, epoch: Epoch) -> EpochRecord {
        self.epochs.get(&epoch).copied().unwrap_or_default()
    }

    /// Returns `None` if no collector would commit a batch of `epoch`.
    pub fn create_batch_query(&self, epoch: Epoch) -> Option<BatchQuery> {
        let record = self.get_epoch(epoch);
        let query = BatchQuery {
            epoch,
            revision: self.revision,
            key: record.key,
            accepts_provisional: true,
        };
        (!record.is_closed && !record.is_undeliverable()).then_some(query)
    }

    /// Returns whether `epoch` is before the first open epoch of its schedule.
    fn precedes_open_epochs(&self, epoch: Epoch) -> bool {
        let mut records = self.epochs.range(epoch.schedule_id().get_epochs());
        let first_open = records.find(|(_, record)| record.get_cluster_key().is_some());
        first_open.is_some_and(|(&first, _)| epoch < first)
    }
}

impl EpochRecord {
    pub fn is_draining(&self) -> bool {
        matches!(self.cluster_state, Some(RelayEpochState::Draining(_)))
    }

    /// Returns whether a recovery has ended the epoch's intake before its close.
    pub fn is_stopped(&self) -> bool {
        self.is_incomplete && self.cluster_state.is_none() && !self.is_closed
    }

    /// Returns whether no collector and no peer takes the envelopes, which stay until the close.
    pub fn is_undeliverable(&self) -> bool {
        self.has_unknown_key() || self.is_stopped()
    }

    pub fn has_unknown_key(&self) -> bool {
        (self.key.zip(self.get_cluster_key())).is_some_and(|(key, cluster_key)| key != cluster_key)
    }

    pub fn get_cluster_key(&self) -> Option<EnvelopeKey> {
        self.cluster_state?.get_key()
    }
}
