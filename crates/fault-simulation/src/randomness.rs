//! A model of two randomness replicas, which every collector polls, and the check of their keys.

use std::collections::BTreeMap;

use asterism_cluster::Event;
use asterism_cluster_api::{ClusterView, NodeId};
use asterism_protocol::{Epoch, KeysDocument, PublicKeyBytes};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::scenario::Profile;
use crate::simulation::{ProcessId, Simulation};

const POLL_INTERVAL_MS: u64 = 1000;
const WEEK_MS: i64 = 7 * 24 * 3_600_000;

#[derive(Default)]
pub(crate) struct RandomnessService {
    pub replicas: [RandomnessReplica; 2],
    /// The first key of each epoch that any node published.
    pub published_keys: BTreeMap<Epoch, PublicKeyBytes>,
    has_faults: bool,
}

impl RandomnessService {
    /// Returns `None` while a fault may still change the key of `epoch`.
    pub fn get_final_key(&mut self, epoch: Epoch) -> Option<PublicKeyBytes> {
        if !self.has_faults {
            (self.published_keys.entry(epoch)).or_insert(self.replicas[0].derive_key(epoch));
        }
        self.published_keys.get(&epoch).copied()
    }
}

#[derive(Default)]
pub(crate) struct RandomnessReplica {
    pub is_down: bool,
    pub clock_offset_ms: i64,
    /// The first epoch of each reseed that the replica knows.
    pub reseeds: Vec<Epoch>,
}

impl RandomnessReplica {
    /// Iterates over the reseeds of the schedule of `epoch`.
    fn iterate_reseeds(&self, epoch: Epoch) -> impl Iterator<Item = &Epoch> {
        (self.reseeds.iter()).filter(move |first| first.schedule_id() == epoch.schedule_id())
    }

    pub fn derive_key(&self, epoch: Epoch) -> PublicKeyBytes {
        let started = self.iterate_reseeds(epoch).filter(|&&first| first <= epoch);
        let mut key = [started.count() as u8; 32];
        key[..4].copy_from_slice(&epoch.number().to_le_bytes());
        PublicKeyBytes(key)
    }
}

impl Simulation {
    pub fn poll_randomness(&mut self) {
        let documents = self.randomness.replicas.each_ref().map(|replica| {
            let unix_ms = self.now_ms.saturating_add_signed(replica.clock_offset_ms);
            let mut documents = self.scenario.schedules().iter().map(|schedule| {
                let epoch = schedule.epoch_at(self.now_ms);
                KeysDocument {
                    current_epoch: epoch,
                    oldest_key_epoch: Some(epoch),
                    public_keys: [epoch, epoch.next()]
                        .map(|each| (each, replica.derive_key(each)))
                        .into(),
                    unix_time_s: Some(unix_ms / 1000),
                    seed_generation: Some(replica.iterate_reseeds(epoch).count() as u32),
                    named_schedules: Vec::new(),
                }
            });
            let default_document = documents.next().filter(|_| !replica.is_down)?;
            Some(KeysDocument {
                named_schedules: documents.collect(),
                ..default_document
            })
        });
        let processes = (self.hosts.keys()).filter_map(|&node| self.find_collector(node));
        for id in processes.collect::<Vec<_>>() {
            let documents = documents.to_vec();
            self.schedule_input(id, 2, Event::ReportRandomness(documents));
        }
        self.schedule_event(POLL_INTERVAL_MS, Self::poll_randomness);
    }

    /// The storage nodes with an odd ID have no collector, and depend on the others.
    fn find_collector(&self, node: NodeId) -> Option<ProcessId> {
        let host = self.hosts.get(&node).filter(|_| node.0.is_multiple_of(2))?;
        Some(host.process.as_ref()?.id)
    }

    /// Stops, restores and reseeds replicas and moves their clocks, beside the faults of the nodes.
    pub fn start_randomness_faults(&mut self) {
        if self.scenario.profile != Profile::Healthy {
            self.randomness.has_faults = true;
            self.inject_randomness_fault(StdRng::seed_from_u64(self.scenario.seed));
        }
    }

    fn inject_randomness_fault(&mut self, mut rng: StdRng) {
        let schedules = self.scenario.schedules().iter();
        let next_epochs =
            Vec::from_iter(schedules.map(|schedule| schedule.epoch_at(self.now_ms).next()));
        let replicas = &mut self.randomness.replicas;
        let reseeds = replicas.iter().map(|replica| &replica.reseeds);
        let mut reseeds = reseeds
            .max_by_key(|known| known.len())
            .cloned()
            .unwrap_or_default();
        let (index, kind) = (rng.random_range(0..2), rng.random_range(0..6));
        match kind {
            _ if self.faults.has_stopped || kind < 2 => {
                reseeds.extend(next_epochs.into_iter().filter(|_| kind == 0));
                replicas.fill_with(|| RandomnessReplica {
                    reseeds: reseeds.clone(),
                    ..RandomnessReplica::default()
                });
            }
            2 => replicas[index].is_down = true,
            3 => replicas[index].clock_offset_ms = rng.random_range(-WEEK_MS..WEEK_MS),
            _ => {
                replicas[index] = RandomnessReplica::default();
                replicas[1 - index].is_down = true;
            }
        }
        let are_down = replicas.each_ref().map(|replica| replica.is_down);
        let time_ms = self.get_log_time_ms();
        tracing::warn!(time_ms, ?are_down, "changing the randomness replicas");
        if !self.faults.has_stopped {
            self.schedule_event(rng.random_range(1000..8000), |simulation| {
                simulation.inject_randomness_fault(rng)
            });
        }
    }

    pub fn check_public_keys(&mut self, view: &ClusterView) {
        for (&epoch, key) in
            (view.public_keys.iter()).filter(|&(&epoch, _)| epoch <= view.current_epoch)
        {
            let first_key = self.randomness.published_keys.entry(epoch).or_insert(*key);
            assert_eq!(
                first_key, key,
                "node {} has a second key of epoch {epoch}",
                view.node_id
            );
        }
    }
}
