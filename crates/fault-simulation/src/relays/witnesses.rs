//! Recognizes the two limits of `docs/fault-model.md` in which no server can witness a relay's disk.
//!
//! It decides from the faults and the messages alone, never from a relay's own verdict.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use asterism_envelope::SpoolReport;
use asterism_protocol::Epoch;

use super::{Address, RelayId};
use crate::simulation::{ProcessId, Simulation};

/// A restored relay has polled its neighbors this soon.
const FIRST_POLL_DELAY_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Witnesses {
    disk_losses: Vec<DiskLoss>,
    stop_times_ms: Vec<(RelayId, u64)>,
    /// The highest disk version that each collector has received, by relay and disk ID.
    reported_versions: BTreeMap<(RelayId, u64), Vec<(ProcessId, u64)>>,
}

struct DiskLoss {
    relay: RelayId,
    lost_ms: RangeInclusive<u64>,
    /// Whether the disk is new, or a collector has received a later version than it has.
    is_evident: bool,
}

/// One receipt, with the relays that can have its upload or its commit notice.
pub(crate) struct Confirmation {
    time_ms: u64,
    /// The writer, and the successors that it reached at that time.
    relays: Vec<RelayId>,
}

impl Witnesses {
    pub fn record_stop(&mut self, relay: RelayId, now_ms: u64) {
        self.stop_times_ms.push((relay, now_ms));
    }

    pub fn record_report(&mut self, relay: RelayId, collector: ProcessId, report: &SpoolReport) {
        let versions = (self.reported_versions.entry((relay, report.disk_id))).or_default();
        match versions.iter_mut().find(|(other, _)| *other == collector) {
            Some((_, version)) => *version = report.disk_version.max(*version),
            None => versions.push((collector, report.disk_version)),
        }
    }

    /// `snapshot` is the report of the disk when it was copied, unless the copy is recognizable as one.
    pub fn record_disk_loss(
        &mut self,
        relay: RelayId,
        lost_ms: RangeInclusive<u64>,
        snapshot: Option<SpoolReport>,
    ) {
        let is_evident = snapshot.is_none_or(|report| {
            (self.iterate_versions(relay, report.disk_id))
                .any(|(_, version)| version > report.disk_version)
        });
        self.disk_losses.push(DiskLoss {
            relay,
            lost_ms,
            is_evident,
        });
    }

    fn iterate_versions(
        &self,
        relay: RelayId,
        disk_id: u64,
    ) -> impl Iterator<Item = (ProcessId, u64)> {
        let versions = self.reported_versions.get(&(relay, disk_id));
        versions.into_iter().flatten().copied()
    }

    /// Returns whether two relays have lost the upload, and no server has evidence against both disks.
    fn is_loss_unwitnessed(&self, Confirmation { time_ms, relays }: &Confirmation) -> bool {
        let losses = (self.disk_losses.iter())
            .filter(|loss| relays.contains(&loss.relay) && loss.lost_ms.contains(time_ms));
        let has_lost_upload = |relay| losses.clone().any(|loss| loss.relay == relay);
        let is_unwitnessed = |loss: &DiskLoss| {
            // A relay keeps a notice only in memory.
            let forgotten_ms = *time_ms..=loss.lost_ms.end() + FIRST_POLL_DELAY_MS;
            let has_stopped = |&relay: &RelayId| {
                (self.stop_times_ms.iter())
                    .any(|(other, stop_ms)| *other == relay && forgotten_ms.contains(stop_ms))
            };
            !loss.is_evident && relays.iter().all(has_stopped)
        };
        has_lost_upload(relays[0])
            && relays[1..].iter().copied().any(has_lost_upload)
            && losses.clone().any(is_unwitnessed)
    }
}

impl Simulation {
    pub(super) fn create_confirmation(&mut self, writer: RelayId) -> Confirmation {
        let mut relays = self.get_relay(writer).0.gateways.successors.clone();
        relays.retain(|&relay| {
            let link = (Address::Relay(writer), Address::Relay(relay));
            (self.relays.hosts.get(&relay)).is_some_and(|host| host.process.is_some())
                && self.relays.links.blocked_until_ms.get(&link) <= Some(&self.now_ms)
        });
        relays.insert(0, writer);
        let time_ms = self.now_ms;
        Confirmation { time_ms, relays }
    }

    /// Takes back the receipts of the uploads of `epoch` that were lost without any witness.
    pub(super) fn revoke_unwitnessed_receipts(&mut self, epoch: Epoch) {
        let (witnesses, reports) = (&self.relays.witnesses, &mut self.model.reports);
        for upload in self.relays.ledger.uploads.values_mut() {
            let mut indexes = upload.report_indexes.iter();
            if upload.confirmed_ms.is_some()
                && indexes.any(|&index| {
                    reports[index].report.epoch == epoch && reports[index].committed_ms.is_none()
                })
                && (upload.confirmations.iter()).all(|each| witnesses.is_loss_unwitnessed(each))
            {
                upload.confirmed_ms = None;
                self.summary.unwitnessed_loss_count += 1;
                for &index in &upload.report_indexes {
                    reports[index].acknowledged_ms = reports[index].committed_ms;
                }
            }
        }
    }

    /// Returns whether the start of relay `id` with `disk_id` looks like one from a snapshot: another
    /// relay has lost its disk, and no running collector has received the last version.
    pub(super) fn is_start_unwitnessed(&self, id: RelayId, disk_id: u64) -> bool {
        let (witnesses, hosts) = (&self.relays.witnesses, &self.relays.hosts);
        let is_running = |collector: ProcessId| {
            let mut processes = self.hosts.values().flat_map(|host| &host.process);
            processes.any(|process| process.id == collector)
        };
        let mut versions = witnesses.iterate_versions(id, disk_id);
        let last_version = hosts[&id].published_version;
        witnesses
            .stop_times_ms
            .iter()
            .any(|&(relay, _)| relay == id)
            && (hosts.iter()).any(|(&other, host)| other != id && host.has_lost_data)
            && versions.all(|(collector, version)| {
                !is_running(collector) || version == 0 || version < last_version
            })
    }
}
