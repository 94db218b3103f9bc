//! The promises that start at a relay's receipt.

use std::collections::BTreeMap;

use asterism_cluster_api::{CauseCode, ClusterStatus, ClusterView, Deletion, EpochState};
use asterism_envelope::SpoolReport;
use asterism_protocol::Epoch;

use super::RelayId;
use super::host::RelayHost;
use crate::scenario::Profile;
use crate::simulation::Simulation;

const STATUS_INTERVAL_MS: u64 = 1000;
/// Without faults, an envelope is committed this soon after `max_delay`.
const HEALTHY_DELIVERY_MARGIN_MS: u64 = 1000;
/// The same with one fault of a relay at a time. It is less than the longest faults.
const TAKEOVER_MARGIN_MS: u64 = 20_000;
/// Without faults, an epoch's results are final this soon after its grace period.
const CLOSE_MARGIN_MS: u64 = 10_000;
const DELETION_TIMEOUT_MS: u64 = 30_000;

impl Simulation {
    /// Checks an epoch that `view` is the first to show as closed.
    pub fn check_relay_close(&self, view: &ClusterView, epoch: Epoch) {
        let delay_ms = (self.now_ms).saturating_sub(self.scenario.schedule.close_ms(epoch));
        let has_uploads = (self.relays.ledger.uploads.values()).any(|upload| upload.epoch == epoch);
        assert!(
            !has_uploads
                || self.get_profiles() != [Profile::Healthy; 2]
                || delay_ms <= CLOSE_MARGIN_MS,
            "P4: epoch {epoch} closes {delay_ms} ms late without a fault"
        );
        if !view.epochs[&epoch].is_incomplete {
            self.check_commits(epoch);
        }
    }

    pub(super) fn poll_relay_status(&mut self) {
        self.schedule_event(STATUS_INTERVAL_MS, Self::poll_relay_status);
        self.request_status(|simulation, status| simulation.check_relay_status(&status));
    }

    /// Runs after every epoch up to `last_epoch` has closed.
    pub fn verify_relays(&mut self, last_epoch: Epoch) {
        self.wait_for_healthy_relays();
        let mut marks = BTreeMap::new();
        self.run_until(
            "the relays' deletion is confirmed",
            DELETION_TIMEOUT_MS,
            |simulation| {
                let Some(status) = simulation.fetch_status() else {
                    return false;
                };
                simulation.check_relay_status(&status);
                let mut ended = (status.epochs.iter()).filter(|entry| entry.epoch <= last_epoch);
                marks.extend(
                    ended
                        .clone()
                        .map(|entry| (entry.epoch, entry.is_incomplete)),
                );
                let mut stored = simulation
                    .relays
                    .hosts
                    .values()
                    .flat_map(RelayHost::list_stored_epochs);
                ended.all(|entry| entry.pending_relays.is_empty())
                    && stored.all(|epoch| epoch > last_epoch)
            },
        );
        for epoch in (self.model.reports[0].report.epoch.0..=last_epoch.0).map(Epoch) {
            match marks.get(&epoch).unwrap_or(&false) {
                true => drop(self.model.stopped_epochs.insert(epoch)),
                false => self.check_commits(epoch),
            }
        }
        self.check_delays();
        let ledger = &self.relays.ledger;
        let redeliveries =
            (ledger.envelopes.iter()).map(|envelope| ledger.count_redeliveries(envelope));
        self.summary.redelivery_count = redeliveries.sum();
        self.summary.envelope_count = ledger.envelopes.len();
        self.summary.receipt_count = (ledger.uploads.values())
            .filter_map(|upload| upload.confirmed_ms)
            .count();
        self.summary.incomplete_epoch_count = self.model.stopped_epochs.len();
        assert!(
            self.summary.redelivery_count == 0 || self.get_profiles() != [Profile::Healthy; 2],
            "{} envelopes are delivered twice without a fault",
            self.summary.redelivery_count
        );
    }

    /// Two needless changes of the ID would mark an epoch as incomplete.
    pub(super) fn check_disk_id(&mut self, id: RelayId, report: &SpoolReport) {
        let host = self.get_relay_host(id);
        host.disk_id = host
            .disk_id
            .or(report.is_synchronized.then_some(report.disk_id));
        assert!(
            host.has_lost_data || host.disk_id.is_none_or(|disk_id| disk_id == report.disk_id),
            "{id} reports a loss of data, but its disk is intact"
        );
    }

    fn check_relay_status(&mut self, status: &ClusterStatus) {
        if self.get_relay_scenario().data_loss.is_none() && !self.relays.faults.is_loss_undecidable
        {
            let mut causes = status.health.causes.iter();
            let incident = causes.find(|cause| cause.has_code(CauseCode::RelayEnvelopesLost));
            let is_marked = status.epochs.iter().any(|entry| entry.is_incomplete);
            assert!(
                !is_marked && incident.is_none(),
                "a loss is reported although the faults are within the tolerance: {incident:?}"
            );
        }
        let deleted = status.epochs.iter().filter(|entry| {
            entry.state == EpochState::Closed && entry.deletion == Deletion::Confirmed
        });
        let deleted_epochs = &mut self.relays.ledger.deleted_epochs;
        deleted_epochs.extend(deleted.map(|entry| entry.epoch));
        for (id, host) in &self.relays.hosts {
            let epochs = &(&host.list_stored_epochs() - &host.restored_epochs) & deleted_epochs;
            assert!(
                epochs.is_empty(),
                "P4: {id} has files of {epochs:?}, whose deletion is confirmed"
            );
        }
    }

    /// Asserts that the cluster has committed every confirmed report of `epoch`.
    fn check_commits(&self, epoch: Epoch) {
        let uploads = self.relays.ledger.uploads.values();
        for upload in
            uploads.filter(|upload| upload.epoch == epoch && upload.confirmed_ms.is_some())
        {
            for &index in &upload.report_indexes {
                assert!(
                    self.model.reports[index].committed_ms.is_some(),
                    "P1: epoch {epoch} is not marked incomplete, but lacks report {index}, which {:?} confirmed at {:?}",
                    upload.relays,
                    upload.confirmed_ms
                );
            }
        }
    }

    /// The readers check the rest of P3, from the commit to the reveal.
    fn check_delays(&self) {
        let margin_ms = match self.get_profiles() {
            [Profile::Healthy, Profile::Healthy] => HEALTHY_DELIVERY_MARGIN_MS,
            [Profile::Healthy, Profile::Minority] => TAKEOVER_MARGIN_MS,
            _ => return,
        };
        let limit_ms = self.get_relay_scenario().max_delay_ms + margin_ms;
        for upload in (self.relays.ledger.uploads.values()).filter(|upload| !upload.is_repeat) {
            for &index in &upload.report_indexes {
                let times_ms = upload
                    .confirmed_ms
                    .zip(self.model.reports[index].committed_ms);
                assert!(
                    times_ms.is_none_or(
                        |(confirmed_ms, committed_ms)| committed_ms <= confirmed_ms + limit_ms
                    ),
                    "P3: report {index} at {:?} is confirmed and committed at {times_ms:?}, expected at most {limit_ms} ms apart",
                    upload.relays
                );
            }
        }
    }

    /// Returns the profiles of the nodes and of the relays.
    fn get_profiles(&self) -> [Profile; 2] {
        [self.scenario.profile, self.get_relay_scenario().profile]
    }
}
