//! The collectors and the randomness replicas as witnesses of the relays' disks.

use std::collections::BTreeMap;

use asterism_cluster_api::NodeId;
use asterism_spool::{Event, WitnessId};
use asterism_storage::MemoryDisk;
use asterism_witness::{Verdict, VersionReport, VersionTable};
use rand::RngExt;

use super::{Address, RelayId};
use crate::simulation::{Host, Simulation};

const TIMEOUT_MS: u64 = 2000;
/// By index in `RandomnessService::replicas`.
pub(super) const REPLICA_URLS: [&str; 2] = ["replica-0", "replica-1"];

#[derive(Default)]
pub(crate) struct Witnesses {
    /// Each with the start number of its process.
    tables: BTreeMap<Address, (Option<u64>, VersionTable)>,
    replica_disks: BTreeMap<usize, MemoryDisk>,
    /// Until then, every save of a collector's table fails.
    pub node_failure_until_ms: u64,
    /// The size of each report that has arrived, while this is `Some`.
    pub arrivals: Option<Vec<usize>>,
}

impl Simulation {
    pub(super) fn call_witness(
        &mut self,
        relay: RelayId,
        id: u64,
        witness: WitnessId,
        report: VersionReport,
    ) {
        let address = match witness {
            WitnessId::Node(id) => Address::Node(NodeId(id)),
            WitnessId::Replica(url) => {
                let index = REPLICA_URLS.iter().position(|&other| other == url);
                Address::Replica(index.expect("a directive has named the replica"))
            }
        };
        self.send_request(
            (Address::Relay(relay), address),
            TIMEOUT_MS,
            move |simulation, respond| {
                let limit_ms = match address {
                    Address::Node(id) => simulation.hosts[&id].job_duration_ms,
                    _ => Host::JOB_DURATION_MS,
                };
                let delay_ms = simulation.rng.random_range(0..=limit_ms);
                let save_report = move |simulation: &mut Self| {
                    let verdict = simulation.save_report(address, &report);
                    respond(simulation, verdict)
                };
                simulation.schedule_at(address, delay_ms, Box::new(save_report));
            },
            move |simulation, verdict| {
                simulation.drive_spool(relay, Event::WitnessResponse { id, verdict })
            },
        );
    }

    fn save_report(&mut self, address: Address, report: &VersionReport) -> Option<Verdict> {
        let (start_number, witnesses) =
            (self.get_start_number(address), &mut self.relays.witnesses);
        if let Some(arrivals) = &mut witnesses.arrivals {
            arrivals.push(report.encode().len());
        }
        let disk = match address {
            Address::Node(_) if self.now_ms < witnesses.node_failure_until_ms => return None,
            Address::Node(id) => &self.hosts[&id].disk,
            Address::Replica(index) => {
                &*(witnesses.replica_disks.entry(index)).or_insert_with(|| MemoryDisk::new(0))
            }
            _ => unreachable!("{address:?} is no witness"),
        };
        let (table_number, table) = witnesses.tables.entry(address).or_default();
        if std::mem::replace(table_number, start_number) != start_number {
            *table = VersionTable::load(disk);
        }
        let verdict = table.apply_report(report, None, self.now_ms / 1000);
        table.save(disk).and(verdict).ok()
    }
}
