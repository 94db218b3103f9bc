//! What the metadata does when an epoch's shards provably lack something.
//!
//! A logged epoch starts a new generation, whose empty shards replay the report log. Any other
//! epoch is marked or stopped. See `journal/rebuild.md`.

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::controller::create_epoch;
use super::{Change, EpochRecord, Metadata, Observations};
use crate::ids::GenerationId;
use crate::message::GenerationIds;

/// Proof that the shards of one generation of an epoch lack a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub epoch: Epoch,
    /// A loss of another generation than the current one has no effect.
    pub generation: u32,
    /// True if another shard depends on the entry, so that an epoch without a log must freeze.
    pub is_inconsistent: bool,
}

/// The state of an epoch's rebuilds and replays.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RebuildRecord {
    /// The ID of the current generation and the metadata version that started it, unless it is the first.
    restart: Option<(GenerationId, u64)>,
    /// True from a loss until the leader has placed the next generation.
    is_restart_due: bool,
}

/// Any node may propose these from an earlier version, so each applies to any state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RebuildChange {
    RecordLoss(Loss),
    /// Starts a generation with the shards and the initial disks of the record.
    Restart(Epoch, GenerationId, Box<EpochRecord>),
}

impl EpochRecord {
    /// Returns whether the report log has the epoch's key and reports, so that it can be rebuilt.
    pub fn is_logged(&self) -> bool {
        self.has_log
    }

    pub fn get_generation_id(&self) -> Option<GenerationId> {
        self.rebuild.restart.map(|(id, _)| id)
    }

    /// Returns the metadata version that created the current shards.
    pub fn get_start_version(&self) -> u64 {
        (self.rebuild.restart).map_or(self.created_version, |(_, version)| version)
    }

    /// Returns whether the shards may lack reports that the report log has.
    pub fn is_replaying(&self) -> bool {
        self.rebuild.is_restart_due
    }
}

impl Metadata {
    pub fn list_generation_ids(&self) -> GenerationIds {
        self.iterate_live_epochs()
            .filter_map(|(epoch, record)| Some((epoch, record.get_generation_id()?)))
            .collect()
    }

    pub(super) fn apply_rebuild_change(&mut self, change: RebuildChange) -> Result<(), String> {
        match change {
            RebuildChange::RecordLoss(loss) => self.record_loss(loss),
            RebuildChange::Restart(epoch, id, planned) => {
                self.generation += 1;
                let (generation, version) = (self.generation, self.version);
                let record = self.get_epoch_mut(epoch)?;
                record.generation = generation;
                (record.shards, record.initial_disks) = (planned.shards, planned.initial_disks);
                record.rebuild = RebuildRecord {
                    restart: Some((id, version)),
                    is_restart_due: false,
                };
            }
        }
        Ok(())
    }

    pub(super) fn record_loss(&mut self, loss: Loss) {
        let record = self.epochs.get_mut(&loss.epoch);
        let Some(record) = record.filter(|record| record.generation == loss.generation) else {
            return;
        };
        let is_live = record.state != EpochState::Closed;
        record.has_lost_reports = true;
        if is_live && record.is_logged() {
            record.rebuild.is_restart_due = true;
        } else {
            record.is_incomplete |= is_live && loss.is_inconsistent;
        }
    }
}

/// Places the next generation of each epoch that has had a loss.
pub(super) fn plan_restarts(
    metadata: &Metadata,
    observations: &Observations,
    rng: &mut StdRng,
) -> Vec<Change> {
    let epochs = metadata.iterate_live_epochs();
    let changes =
        (epochs.filter(|(_, record)| record.rebuild.is_restart_due)).map(|(epoch, record)| {
            // Every group keeps its shard, so a reader's cursor stays valid.
            let mut metadata = metadata.clone();
            metadata.settings.shard_count = Some(record.shards.len() as u16);
            let mut planned = create_epoch(&metadata, observations, epoch, rng);
            planned.hash_key = [0; 32];
            let id = GenerationId::new_random(rng);
            Change::Rebuild(RebuildChange::Restart(epoch, id, Box::new(planned)))
        });
    changes.collect()
}
