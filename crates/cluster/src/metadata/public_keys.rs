//! Commits one public key of the randomness service per epoch.
//!
//! A second key would split each value's clients into two groups, so a committed key never changes.
//! It is committed once its epoch has started, because a reseed may replace it until then.

use asterism_protocol::{Epoch, PublicKeyBytes, ScheduleId};
use serde::{Deserialize, Serialize};

use super::{Change, Metadata, Observations};

/// What a node's collector last heard from the randomness replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RandomnessReport {
    /// The current epoch and its key.
    pub key: Option<(Epoch, PublicKeyBytes)>,
    /// The highest number of reseeds that a replica knows. Replicas of 0.1 do not show it.
    pub seed_generation: Option<u32>,
    /// True if no unreachable replica can have a later seed.
    pub has_all_replicas: bool,
    /// The service's time, while the reading is fresh.
    pub unix_ms: Option<u64>,
}

impl RandomnessReport {
    /// Returns whether the replicas lack a reseed that an unreachable one may have. When that one
    /// returns they copy its seed, and no replica would have their key any more.
    pub fn is_outdated(&self, known_generation: u32) -> bool {
        !self.has_all_replicas
            && self
                .seed_generation
                .is_some_and(|generation| generation < known_generation)
    }
}

pub(super) fn plan_public_keys(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let schedules = metadata.settings.schedules().iter();
    Vec::from_iter(
        schedules.filter_map(|schedule| plan_public_key(metadata, observations, schedule.id)),
    )
}

fn plan_public_key(
    metadata: &Metadata,
    observations: &Observations,
    id: ScheduleId,
) -> Option<Change> {
    let reports = observations
        .nodes
        .values()
        .filter_map(|node| match id.is_default() {
            true => Some(node.report?.randomness),
            false => node.report?.named_randomness.get(&id).copied(),
        });
    let reports = Vec::from_iter(reports);
    let generations = reports.iter().map(|report| report.seed_generation);
    let known_generation = metadata.get_seed_generation(id);
    let is_outdated = |report: &RandomnessReport| report.is_outdated(known_generation);
    // The generation falls only for a service that has lost the later seed on every replica.
    if let Some(generation) = generations.max().flatten()
        && (generation > known_generation
            || generation < known_generation && !reports.iter().any(is_outdated))
    {
        return Some(match id.is_default() {
            true => Change::SetSeedGeneration(generation),
            false => Change::SetNamedSeedGeneration(id, generation),
        });
    }
    reports.iter().find_map(|report| {
        let is_latest = report.seed_generation.unwrap_or(u32::MAX) >= known_generation;
        let (epoch, key) = report.key.filter(|_| is_latest)?;
        let is_new = metadata.epochs.get(&epoch)?.public_key.is_none();
        is_new.then_some(Change::CommitPublicKey(epoch, key))
    })
}

impl Metadata {
    pub(super) fn commit_public_key(
        &mut self,
        epoch: Epoch,
        key: PublicKeyBytes,
    ) -> Result<(), String> {
        self.get_epoch_mut(epoch)?.public_key.get_or_insert(key);
        Ok(())
    }
}
