//! The promises that start at a relay's receipt.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{
    CauseCode, ClusterStatus, ClusterView, Deletion, EpochState, EpochVector,
};
use asterism_envelope::SpoolReport;
use asterism_protocol::Epoch;
use asterism_spool::SpoolSettings;

use super::RelayId;
use super::gateways::DELIVERY_TIMEOUT_MS;
use super::host::RelayHost;
use super::ledger::TrackedUpload;
use crate::scenario::{DataLoss, Profile};
use crate::simulation::Simulation;

const STATUS_INTERVAL_MS: u64 = 1000;
/// Without faults, an envelope is committed this soon after `max_delay`.
const HEALTHY_DELIVERY_MARGIN_MS: u64 = 1000;
/// The same with one fault of a relay at a time. It is less than the longest faults.
const TAKEOVER_MARGIN_MS: u64 = 20_000;
/// What a lookup adds to the age of a retry, if `max_delay` is at most 64 s.
const AGE_MARGIN_MS: u64 = 9000;
/// Without faults, an epoch's results are final this soon after its grace period.
const CLOSE_MARGIN_MS: u64 = 10_000;
/// Without faults, a relay erases the restored files of a closed epoch this soon.
const ERASURE_MARGIN_MS: u64 = 3000;
const DELETION_TIMEOUT_MS: u64 = 30_000;

impl Simulation {
    /// Checks an epoch that `view` is the first to show as closed.
    pub fn check_relay_close(&self, view: &ClusterView, epoch: Epoch) {
        let delay_ms = (self.now_ms).saturating_sub(self.scenario.schedules().close_ms(epoch));
        let has_uploads = (self.relays.ledger.uploads.values())
            .any(|upload| self.scenario.schedules().can_carry(upload.epoch, epoch));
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

    /// Returns whether the faults can destroy every copy of a report of `epoch`.
    pub fn may_mark_epoch(&self, epoch: Epoch) -> bool {
        match self.scenario.get_data_loss() {
            Some(DataLoss::RelayDisks) => self.relays.faults.double_loss_epochs.contains(&epoch),
            Some(DataLoss::NodeMajority) if !self.model.is_log_complete => true,
            _ => false,
        }
    }

    pub(super) fn poll_relay_status(&mut self) {
        self.schedule_event(STATUS_INTERVAL_MS, Self::poll_relay_status);
        self.sample_faults();
        self.request_status(|simulation, status| simulation.check_relay_status(&status));
    }

    fn sample_faults(&mut self) {
        self.record_double_losses();
        let are_healthy = [
            self.faults.is_idle() && self.are_all_ready(),
            self.relays.faults.is_idle() && self.are_relays_healthy(),
        ];
        if are_healthy[1] {
            self.end_fault_periods();
        }
        let down_hosts = self.hosts.values().filter(|host| host.process.is_none());
        let lacks_majority = down_hosts.count() > self.scenario.get_minority_size();
        let [node_profile, relay_profile] = self.get_profiles();
        if ((self.count_impaired_relays() > 1 || lacks_majority)
            && relay_profile == Profile::Overlapping)
            || (!are_healthy[0] && node_profile == Profile::Overlapping)
            || self.store.outage.is_some()
        {
            self.relays.overlap_times_ms.push(self.now_ms);
        }
        if are_healthy != [true; 2] {
            self.relays.unhealthy_ms = self.now_ms;
        } else if self.now_ms - self.relays.unhealthy_ms >= ERASURE_MARGIN_MS {
            (self.relays.hosts.values_mut()).for_each(|host| host.restored_epochs.clear());
            self.clear_repaired_losses();
        }
    }

    /// Runs after every epoch up to `last_epoch` has closed.
    pub fn verify_relays(&mut self, last_epoch: EpochVector) {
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
                marks
                    .extend((status.epochs.iter()).map(|entry| (entry.epoch, entry.is_incomplete)));
                let mut stored = simulation
                    .relays
                    .hosts
                    .values()
                    .flat_map(RelayHost::list_stored_epochs);
                ended.all(|entry| entry.pending_relays.is_empty())
                    && stored.all(|epoch| epoch > last_epoch)
            },
        );
        for epoch in self.list_served_epochs(last_epoch) {
            let is_marked = marks.get(&epoch) == Some(&true);
            if !(is_marked && self.may_mark_epoch(epoch)) {
                self.check_commits(epoch);
            }
            if is_marked {
                self.model.stopped_epochs.insert(epoch);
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
        // The last step of a fault may come after `last_epoch`.
        let later_marks = marks
            .iter()
            .filter(|&(&epoch, &is_marked)| is_marked && epoch > last_epoch);
        self.summary.incomplete_epoch_count = self.model.stopped_epochs.len() + later_marks.count();
        // The lookup of receipts also recognizes a retry at another relay.
        let repeated_envelopes =
            (ledger.envelopes.iter()).filter(|envelope| envelope.commit_times_ms.len() > 1);
        let repeated_count = repeated_envelopes.count();
        assert!(
            repeated_count == 0 || self.get_profiles() != [Profile::Healthy; 2],
            "{repeated_count} envelopes are delivered twice without a fault",
        );
    }

    /// Two needless changes of the ID would mark an epoch as incomplete.
    pub(super) fn check_disk_id(&mut self, id: RelayId, report: &SpoolReport) {
        let host = self.get_relay_host(id);
        host.disk_id = host
            .disk_id
            .or(report.is_synchronized.then_some(report.disk_id));
        assert!(
            host.has_lost_data
                || host.has_repaired_data
                || host.disk_id.is_none_or(|disk_id| disk_id == report.disk_id),
            "{id} reports a loss of data, but its disk is intact"
        );
    }

    fn check_relay_status(&mut self, status: &ClusterStatus) {
        self.record_double_losses();
        self.relays.is_zone_tolerant = !self.relays.faults.is_replacing
            && (status.health.find_cause(CauseCode::RelayZoneDependency)).is_none();
        let is_unexpected = |&epoch: &Epoch| !self.may_mark_epoch(epoch);
        let incident = status.health.causes.iter().find(|cause| {
            cause.has_code(CauseCode::RelayEnvelopesLost) && cause.epochs.iter().any(is_unexpected)
        });
        let is_marked =
            (status.epochs.iter()).any(|entry| entry.is_incomplete && is_unexpected(&entry.epoch));
        assert!(
            !is_marked && incident.is_none(),
            "a loss is reported although the faults are within the tolerance: {incident:?}"
        );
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
        for upload in uploads.filter(|upload| upload.confirmed_ms.is_some()) {
            let indexes = upload.report_indexes.iter();
            for &index in indexes.filter(|&&index| self.model.reports[index].report.epoch == epoch)
            {
                assert!(
                    self.model.reports[index].committed_ms.is_some(),
                    "P1: epoch {epoch} is not marked incomplete, but lacks report {index}, which {:?} confirmed at {:?}",
                    upload.relays,
                    upload.confirmed_ms
                );
            }
        }
    }

    /// The readers check the rest of P3, from the commit to the reveal. Faults of two relays at once,
    /// overlapping faults of the nodes, and an outage of the store postpone a deadline until they have ended.
    fn check_delays(&self) {
        let margin_ms = match self.get_profiles() {
            [Profile::Healthy, Profile::Healthy] => HEALTHY_DELIVERY_MARGIN_MS,
            [Profile::Healthy, _] => TAKEOVER_MARGIN_MS,
            // A batch may wait for its timeout at each faulty collector.
            _ => {
                TAKEOVER_MARGIN_MS + self.scenario.get_minority_size() as u64 * DELIVERY_TIMEOUT_MS
            }
        };
        for upload in self.relays.ledger.uploads.values() {
            let Some(confirmed_ms) = upload.confirmed_ms else {
                continue;
            };
            let may_be_duplicate = upload.is_encrypted_again
                || (upload.is_repeat && self.may_lack_two_denials(upload, confirmed_ms));
            let factor = match may_be_duplicate {
                true => SpoolSettings::MIN_REPEAT_DELAY_FACTOR.into(),
                false => 1,
            };
            let mut deadline_ms =
                confirmed_ms + factor * self.get_relay_scenario().max_delay_ms + margin_ms;
            for &time_ms in &self.relays.overlap_times_ms {
                if time_ms <= deadline_ms {
                    deadline_ms = deadline_ms.max(time_ms + margin_ms);
                }
            }
            for &index in &upload.report_indexes {
                // `check_commits` covers a report that is never committed.
                let committed_ms = self.model.reports[index].committed_ms;
                assert!(
                    committed_ms.is_none_or(|time_ms| time_ms <= deadline_ms),
                    "P3: report {index} at {:?} is confirmed at {confirmed_ms} and committed at {committed_ms:?}, expected by {deadline_ms}",
                    upload.relays
                );
            }
        }
    }

    /// Returns whether two relays have failed in the period that the lookup of a retry asks about.
    fn may_lack_two_denials(&self, upload: &TrackedUpload, confirmed_ms: u64) -> bool {
        // The client rounds its age up to a power of two, and the relays add a margin.
        let age_ms = 2 * (confirmed_ms - upload.first_attempt_ms).max(1000);
        let start_ms = confirmed_ms.saturating_sub(age_ms + AGE_MARGIN_MS);
        let periods_ms = self.relays.faults.periods_ms.iter();
        let faults =
            periods_ms.filter(|(_, period)| period.start <= confirmed_ms && period.end >= start_ms);
        self.get_profiles()[1] == Profile::Overlapping
            || BTreeSet::from_iter(faults.map(|(id, _)| id)).len() >= 2
    }

    /// Returns the profiles of the nodes and of the relays.
    fn get_profiles(&self) -> [Profile; 2] {
        [self.scenario.profile, self.get_relay_scenario().profile]
    }
}
