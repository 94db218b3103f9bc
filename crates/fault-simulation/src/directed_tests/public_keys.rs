//! A randomness replica that is restored from before a reseed while its peer is down.

use asterism_cluster_api::CauseCode;
use asterism_protocol::{Epoch, PublicKeyBytes};

use super::create_scenario;
use crate::randomness::RandomnessReplica;
use crate::simulation::Simulation;
use crate::start_simulation;

const RESEEDED_EPOCH: Epoch = Epoch::new(1);

/// Returns a cluster in epoch 0 that has seen a reseed, and the new key of epoch 1.
fn start_reseeded_cluster() -> (Simulation, PublicKeyBytes) {
    let mut simulation = start_simulation(create_scenario(30, 5));
    simulation.run_for(3000);
    for replica in &mut simulation.randomness.replicas {
        replica.reseeds.push(RESEEDED_EPOCH);
    }
    simulation.run_for(3000);
    let key = simulation.randomness.replicas[0].derive_key(RESEEDED_EPOCH);
    (simulation, key)
}

impl Simulation {
    fn restore_first_replica(&mut self) {
        self.randomness.replicas[0] = RandomnessReplica::default();
        self.randomness.replicas[1].is_down = true;
    }

    fn wait_for_key(&mut self, expected: Option<PublicKeyBytes>) {
        self.run_until("every node has the key", 40_000, |simulation| {
            let mut views = simulation.hosts.values().map(|host| &host.process);
            views.all(|process| {
                process.as_ref().is_some_and(|process| {
                    let view = &process.view;
                    view.current_epoch.get_default() == RESEEDED_EPOCH
                        && view.public_keys.get(&RESEEDED_EPOCH) == expected.as_ref()
                })
            })
        });
    }
}

#[test]
fn committed_key_survives_a_restored_replica_and_a_restart_of_all_nodes() {
    let (mut simulation, key) = start_reseeded_cluster();
    simulation.wait_for_key(Some(key));
    simulation.restore_first_replica();
    simulation.inject_everywhere(Simulation::inject_crash, 1000);
    simulation.wait_for_cause(CauseCode::RandomnessKeysDiffer, 10_000);
    simulation.wait_for_key(Some(key));
    simulation.randomness.replicas[0]
        .reseeds
        .push(RESEEDED_EPOCH);
    simulation.randomness.replicas[1].is_down = false;
    simulation.finish_run();
}

#[test]
fn epoch_waits_for_the_replica_that_has_the_reseed() {
    let (mut simulation, key) = start_reseeded_cluster();
    simulation.restore_first_replica();
    simulation.wait_for_cause(CauseCode::RandomnessSeedOutdated, 40_000);
    simulation.run_for(5000);
    simulation.wait_for_key(None);
    simulation.randomness.replicas[1].is_down = false;
    simulation.wait_for_key(Some(key));
}

#[test]
fn earlier_seed_is_accepted_once_every_replica_has_it() {
    let (mut simulation, _) = start_reseeded_cluster();
    simulation.randomness.replicas = Default::default();
    let key = simulation.randomness.replicas[0].derive_key(RESEEDED_EPOCH);
    simulation.wait_for_key(Some(key));
}
