//! Faults of most or all disks, and an operator who does what `status` says.

use std::collections::BTreeMap;

use asterism_cluster::Event;
use asterism_cluster_api::{CauseCode, NodeId};
use asterism_storage::MemoryDisk;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::recovery::{OUTAGE_MS, create_recover_command};
use super::restore::RestoreMethod::{BlockSnapshot, FileCopy, MountedSnapshot};
use crate::scenario::ClusterFault;
use crate::simulation::Simulation;

/// Exceeds the timeout of the automatic rebuild, and of several commands.
const REPAIR_TIMEOUT_MS: u64 = 180_000;

impl Simulation {
    /// Runs the scenario's load with `fault` in its first half, and random faults in the second.
    pub fn run_with_cluster_fault(&mut self, fault: ClusterFault) {
        let half_duration_ms = self.scenario.duration_ms / 2;
        let nodes = Vec::from_iter(self.hosts.keys().copied());
        let mut copies = BTreeMap::new();
        let delay_ms = self.rng.random_range(1000..half_duration_ms / 2);
        self.run_for(delay_ms);
        for &id in &nodes {
            let method = [FileCopy, BlockSnapshot, MountedSnapshot].choose(&mut self.rng);
            copies.insert(
                id,
                self.copy_disk(id, *method.expect("the list is not empty")),
            );
            if fault == ClusterFault::MixedDisks {
                let delay_ms = self.rng.random_range(0..2) * self.rng.random_range(0..3000);
                self.run_for(delay_ms);
            }
        }
        let age_ms = self.rng.random_range(100..1 << 15) >> self.rng.random_range(0..6);
        if self.rng.random() {
            let delay_ms = self.rng.random_range(0..=age_ms);
            self.schedule_event(delay_ms, Self::inject_store_outage);
        }
        self.run_for(age_ms);
        tracing::warn!(
            time_ms = self.get_log_time_ms(),
            ?fault,
            age_ms,
            "injecting a fault"
        );
        self.replace_disks(fault, copies);
        self.repair_cluster();
        self.start_faults();
        self.start_randomness_faults();
        self.run_for(half_duration_ms);
    }

    fn replace_disks(&mut self, fault: ClusterFault, copies: BTreeMap<NodeId, MemoryDisk>) {
        let storage_count = self.scenario.storage_node_count;
        let majority =
            (1..=storage_count).sample(&mut self.rng, usize::from(storage_count / 2 + 1));
        for (id, copy) in copies {
            let downtime_ms = self.rng.random_range(100..3000);
            match (fault, self.rng.random_range(0..4)) {
                (ClusterFault::LostMajority, _) if !majority.contains(&id.0) => {}
                (ClusterFault::OldCopies, _) | (ClusterFault::MixedDisks, 0 | 1) => {
                    self.replace_disk(id, copy, downtime_ms)
                }
                // An intact disk may have to leave a history that the others continue.
                (ClusterFault::MixedDisks, 2) => {
                    self.record_damage(id);
                    self.faults.may_have_forked = true;
                    self.inject_power_loss(id, downtime_ms)
                }
                _ => self.inject_empty_disk(id, downtime_ms),
            }
        }
    }

    /// Runs `recover` while a node lists a cause whose remedy it is, until the cluster serves again.
    fn repair_cluster(&mut self) {
        self.run_outage();
        self.run_until("the cluster is repaired", REPAIR_TIMEOUT_MS, |simulation| {
            let nodes = Vec::from_iter(simulation.hosts.keys().copied());
            let mut nodes = nodes.into_iter();
            if let Some(id) = nodes.find(|&id| simulation.is_recovery_advised(id)) {
                simulation.workload.revealed_keys.clear();
                let outcome = simulation.send_command(id, create_recover_command(Vec::new()));
                tracing::warn!(%id, ?outcome, "the operator has run recover");
                simulation.run_for(OUTAGE_MS / 4);
                return false;
            }
            simulation.faults.is_idle() && simulation.are_all_ready()
        });
    }

    fn is_recovery_advised(&mut self, id: NodeId) -> bool {
        let Some(process) = self.hosts[&id].process.as_ref().map(|own| own.id) else {
            return false;
        };
        let result = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::FetchStatus(reply))
        });
        result.is_some_and(|result| {
            use CauseCode::{NoQuorum, RecoveryNeeded, ShardUnavailable};
            let health = result.map_or_else(|health| health, |status| status.health);
            let mut codes = [NoQuorum, RecoveryNeeded, ShardUnavailable].into_iter();
            codes.any(|code| health.find_cause(code).is_some())
        })
    }
}
