//! The durable state of an epoch's rebuilds and replays, which `crate::rebuild` carries out.
//!
//! When the shards of a logged epoch provably lack something, it starts a new generation, whose
//! empty shards replay the report log. Any other epoch is marked or stopped.

use std::collections::BTreeMap;

use asterism_cluster_api::{EpochState, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::StreamId;
use asterism_shard::{Position, ShardId, ShardQuery};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::controller::create_epoch;
use super::{
    Change, EpochRecord, Gap, GapCheck, GapCheckState, LogChange, Metadata, Observations,
    ShardRecord,
};
use crate::history::{Dependencies, StreamLength};
use crate::ids::{GenerationId, RaftGroupId};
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

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RebuildRecord {
    /// The ID of the current generation and the metadata version that started it, unless it is the first.
    restart: Option<(GenerationId, u64)>,
    state: ReplayState,
    /// Grows with each restart and each request of a replay.
    replay_count: u64,
    percent: u8,
    /// See [`RebuildChange::RecordUnverified`].
    is_unverified: bool,
    /// See [`Metadata::propagate_gap_check`].
    pub gap_check: GapCheckState,
    /// By stream, the number of leading objects that this generation has committed.
    replayed_counts: BTreeMap<StreamId, u64>,
    /// The commits of those objects.
    positions: Dependencies,
    /// By shard, the number of this generation's secrets that the log has.
    secret_counts: BTreeMap<ShardId, u64>,
    /// True once the operator has given up the unreadable objects that this generation lacks.
    #[serde(default, with = "asterism_storage::since_v6")]
    skips_unreadable_objects: bool,
    /// See [`EpochRecord::get_unreplayed_bytes`].
    #[serde(default, with = "asterism_storage::since_v6")]
    unreplayed_bytes: Option<u64>,
    /// The state before [`ReplayState::RestartDue`], while only a lost majority is the reason for it.
    #[serde(default, with = "asterism_storage::since_v6")]
    state_before_loss: Option<ReplayState>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum ReplayState {
    #[default]
    Idle,
    /// The leader has yet to place the next generation.
    RestartDue,
    /// The shards have restarted empty.
    Rebuilding,
    /// The shards may lack the last objects.
    Checking,
    /// The same. Only release 0.4.0-dev sets it, and then serves reads.
    Stalled,
    /// A replay has begun after the last object, and has ended. The shards may close.
    Complete,
}

/// Identifies one scan of the log. Another is needed whenever a field changes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplayId {
    pub epoch: Epoch,
    pub generation: u32,
    replay_count: u64,
    /// True if the close marker precedes the scan.
    pub is_final: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplayProgress {
    pub id: ReplayId,
    pub replayed_counts: BTreeMap<StreamId, u64>,
    pub positions: Dependencies,
    pub percent: u8,
    pub has_damage: bool,
    pub has_scanned: bool,
    /// Only release 0.4.0-dev sets it.
    pub is_stalled: bool,
    pub is_finished: bool,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub has_unopened_object: bool,
    #[serde(default, with = "asterism_storage::since_v6")]
    pub unreplayed_bytes: Option<u64>,
}

/// Any node may propose these from an earlier version, so each applies to any state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RebuildChange {
    RecordLoss(Loss),
    /// Starts a generation with the shards and the initial disks of the record.
    Restart(Epoch, GenerationId, Box<EpochRecord>),
    /// Submits every object without a position again. Reads and the close wait for that.
    RequestReplay(Epoch),
    RecordProgress(Box<ReplayProgress>),
    /// A shard has refused replayed reports. That is a loss unless the replay has ended since.
    RecordClosedIntake(Loss),
    RecordSecrets {
        epoch: Epoch,
        generation: u32,
        counts: BTreeMap<ShardId, u64>,
    },
    /// Disks that nothing has verified vote in the epoch, and its log has a gap. The shards probably have
    /// more than the log, so nothing is rebuilt. The epoch is marked until a replay ends without a gap.
    RecordUnverified(Epoch),
    /// Only release 0.4.0-dev proposes this and the next one. See [`super::gap_check`].
    RestoreGaps(Vec<Gap>),
    RequestChecks(Epoch),
    UpdateGapCheck(GapCheck),
    /// Like `RecordLoss`, if the remaining replicas are intact. They stay if the log turns out to have
    /// a gap before the restart, and `recover` then continues from them.
    RecordLostMajority(Loss),
}

impl EpochRecord {
    /// Returns whether the report log has the epoch's key and reports, so that it can be rebuilt.
    pub fn is_logged(&self) -> bool {
        self.has_log
    }

    /// Returns whether a loss leads to a rebuild.
    pub fn is_rebuildable(&self) -> bool {
        self.is_logged() && !self.is_incomplete && self.state != EpochState::Closed
    }

    /// Returns whether users see the epoch as incomplete. For a gap whose reports the shards may lack,
    /// that ends if the writer uploads its objects.
    pub fn may_lack_reports(&self) -> bool {
        self.is_incomplete || self.has_lost_reports || self.has_uncovered_gap()
    }

    /// Returns whether neither the log nor the shards are known to have the reports of a gap.
    pub fn has_uncovered_gap(&self) -> bool {
        self.log.has_gap_before(self.generation)
            || self.is_unverified() && self.log.has_gap()
            || self.rebuild.gap_check == GapCheckState::Overdue
    }

    /// Returns whether the epoch is logged, and its last replay has not ended.
    pub(super) fn awaits_final_replay(&self) -> bool {
        self.get_replay_state() != ReplayState::Complete
    }

    pub(super) fn record_unverified(&mut self) {
        match self.get_replay_state() {
            ReplayState::Complete => self.has_lost_reports = true,
            _ => self.rebuild.is_unverified = true,
        }
    }

    pub fn get_generation_id(&self) -> Option<GenerationId> {
        self.rebuild.restart.map(|(id, _)| id)
    }

    /// Returns the metadata version that created the current shards.
    pub fn get_start_version(&self) -> u64 {
        (self.rebuild.restart).map_or(self.created_version, |(_, version)| version)
    }

    pub fn is_unverified(&self) -> bool {
        self.rebuild.is_unverified
    }

    /// Grows with each committed [`RebuildChange::RequestReplay`].
    pub fn replay_count(&self) -> u64 {
        self.rebuild.replay_count
    }

    /// Returns whether the shards may lack reports that the report log has, so that the close waits.
    pub fn is_replaying(&self) -> bool {
        match self.get_replay_state() {
            ReplayState::Idle => self.state == EpochState::Closing,
            state => state != ReplayState::Complete,
        }
    }

    pub fn is_restart_due(&self) -> bool {
        self.get_replay_state() == ReplayState::RestartDue
    }

    /// Returns whether a gap would cancel the restart that is due.
    pub fn may_cancel_restart(&self) -> bool {
        self.rebuild.state_before_loss.is_some()
    }

    /// Returns whether [`Self::may_cancel_restart`] has held.
    pub(super) fn cancel_restart(&mut self) -> bool {
        let state = self.rebuild.state_before_loss.take();
        state.map(|state| self.rebuild.state = state).is_some()
    }

    pub fn is_rebuilding(&self) -> bool {
        self.is_restart_due() || self.get_replay_state() == ReplayState::Rebuilding
    }

    /// Returns the progress of a rebuild.
    pub fn get_rebuild_percent(&self) -> Option<u8> {
        self.is_rebuilding().then_some(self.rebuild.percent)
    }

    /// Returns the size of the intakes that a rebuild has yet to commit, once it has scanned the log.
    pub fn get_unreplayed_bytes(&self) -> Option<u64> {
        (self.rebuild.unreplayed_bytes).filter(|_| !self.is_restart_due())
    }

    /// Returns whether a replay is due for another reason than the close.
    pub fn may_lack_commits(&self) -> bool {
        self.blocks_reads()
    }

    /// Returns whether a replay may end without an object that no node can read. The replay of a
    /// close may, because the shards have every acknowledged report.
    pub fn may_skip_unreadable_objects(&self) -> bool {
        self.rebuild.skips_unreadable_objects || !self.may_lack_commits()
    }

    /// Has no effect unless a replay needs those objects.
    pub(super) fn give_up_unreadable_objects(&mut self) {
        if self.may_lack_commits() {
            (self.rebuild.skips_unreadable_objects, self.has_lost_reports) = (true, true);
        }
    }

    pub fn blocks_reads(&self) -> bool {
        self.is_rebuilding()
            || matches!(
                self.get_replay_state(),
                ReplayState::Checking | ReplayState::Stalled
            )
            || self.rebuild.gap_check == GapCheckState::Due
    }

    /// Fails if `query` must wait for a replay.
    pub fn check_read(&self, query: &ShardQuery) -> Result<(), Unavailable> {
        match query.is_published() && self.blocks_reads() {
            true => Err(Unavailable::Replaying(self.rebuild.percent)),
            false => Ok(()),
        }
    }

    /// Returns the scan that is due, if any. `is_final` says that the close marker is in the store.
    pub fn get_replay_id(&self, epoch: Epoch, is_final: bool) -> Option<ReplayId> {
        let is_due = match self.get_replay_state() {
            ReplayState::Idle => is_final,
            ReplayState::RestartDue | ReplayState::Complete => false,
            ReplayState::Rebuilding | ReplayState::Checking | ReplayState::Stalled => true,
        };
        is_due.then_some(ReplayId {
            epoch,
            generation: self.generation,
            replay_count: self.replay_count(),
            is_final,
        })
    }

    pub fn get_replayed_count(&self, stream: StreamId) -> u64 {
        let count = self.rebuild.replayed_counts.get(&stream);
        count.copied().unwrap_or(0)
    }

    pub fn get_secret_count(&self, shard: ShardId) -> u64 {
        self.rebuild.secret_counts.get(&shard).copied().unwrap_or(0)
    }

    /// Iterates over the commits of `shard` that the replays have found in the log or made.
    pub fn iterate_logged_positions(&self, shard: ShardId) -> impl Iterator<Item = Position> {
        self.rebuild.positions.iterate_positions(shard)
    }

    /// Drops what only an open epoch needs.
    pub(super) fn close_rebuild_record(&mut self) {
        self.rebuild = RebuildRecord {
            restart: self.rebuild.restart,
            ..RebuildRecord::default()
        };
    }

    fn get_replay_state(&self) -> ReplayState {
        match self.is_rebuildable() {
            true => self.rebuild.state,
            false => ReplayState::Complete,
        }
    }

    fn record_progress(&mut self, progress: &ReplayProgress) {
        let id = progress.id;
        if id.generation != self.generation || self.get_replay_id(id.epoch, true).is_none() {
            return;
        }
        let rebuild = &mut self.rebuild;
        merge_counts(&mut rebuild.replayed_counts, &progress.replayed_counts);
        rebuild.positions.merge(&progress.positions);
        if rebuild.state == ReplayState::Rebuilding {
            rebuild.unreplayed_bytes = progress.unreplayed_bytes.or(rebuild.unreplayed_bytes);
        }
        // Only a rebuild or a suspected rollback needs the objects. Otherwise the shards have them.
        self.has_lost_reports |= progress.has_damage && rebuild.state != ReplayState::Idle;
        // But nothing shows that for one that cannot be opened. A lost history may have had another key.
        self.has_lost_reports |= progress.has_unopened_object;
        if id.replay_count != rebuild.replay_count {
            return;
        }
        rebuild.percent = rebuild.percent.max(progress.percent);
        if progress.is_finished && id.is_final {
            if rebuild.gap_check == GapCheckState::Due {
                return;
            }
            rebuild.state = ReplayState::Complete;
            // Until now, the writer could have uploaded what it has on its disk.
            self.has_lost_reports |= self.has_uncovered_gap();
        } else if progress.is_finished {
            rebuild.state = ReplayState::Idle;
            rebuild.is_unverified &= self.log.has_gap();
            self.has_lost_reports |= self.log.has_permanent_gap_before(self.generation);
        } else if progress.is_stalled && rebuild.state == ReplayState::Checking {
            rebuild.state = ReplayState::Stalled;
        } else if !progress.is_stalled
            && progress.has_scanned
            && rebuild.state == ReplayState::Stalled
        {
            rebuild.state = ReplayState::Checking;
        }
    }
}

fn merge_counts<K: Ord + Copy>(counts: &mut BTreeMap<K, u64>, others: &BTreeMap<K, u64>) {
    for (&key, &other) in others {
        let count = counts.entry(key).or_default();
        *count = other.max(*count);
    }
}

impl Metadata {
    pub fn list_generation_ids(&self) -> GenerationIds {
        self.iterate_live_epochs()
            .filter_map(|(epoch, record)| Some((epoch, record.get_generation_id()?)))
            .collect()
    }

    pub fn is_changed_by(&self, progress: &ReplayProgress) -> bool {
        self.epochs.get(&progress.id.epoch).is_some_and(|record| {
            let mut changed = record.clone();
            changed.record_progress(progress);
            changed != *record
        })
    }

    pub(super) fn apply_rebuild_change(&mut self, change: RebuildChange) -> Result<(), String> {
        match change {
            RebuildChange::RecordLoss(loss) => self.record_loss(loss),
            RebuildChange::RecordLostMajority(loss) => self.record_lost_majority(loss),
            RebuildChange::Restart(epoch, id, planned) => {
                self.generation += 1;
                let (generation, version) = (self.generation, self.version);
                let record = self.get_epoch_mut(epoch)?;
                record.generation = generation;
                (record.shards, record.initial_disks) = (planned.shards, planned.initial_disks);
                record.rebuild = RebuildRecord {
                    restart: Some((id, version)),
                    state: ReplayState::Rebuilding,
                    replay_count: record.replay_count() + 1,
                    gap_check: record.rebuild.gap_check,
                    ..RebuildRecord::default()
                };
            }
            RebuildChange::RequestReplay(epoch) => self.request_replay(epoch),
            RebuildChange::RequestChecks(epoch) => {
                self.request_replay(epoch);
                self.request_gap_check();
            }
            RebuildChange::UpdateGapCheck(update) => self.update_gap_check(update),
            RebuildChange::RecordUnverified(epoch) => {
                self.get_epoch_mut(epoch)?.record_unverified()
            }
            RebuildChange::RestoreGaps(gaps) => gaps.iter().for_each(|gap| self.restore_gap(gap)),
            RebuildChange::RecordProgress(progress) => {
                let supports_v6 = self.supports_v6();
                let record = self.get_epoch_mut(progress.id.epoch)?;
                record.record_progress(&progress);
                // The next rebuild must find these objects too, and no entry of a shard names them.
                for (&stream, &object_count) in &record.rebuild.replayed_counts {
                    if supports_v6 && object_count > 0 {
                        record
                            .log
                            .apply_change(LogChange::RaiseLength(StreamLength {
                                stream,
                                generation: record.generation,
                                object_count,
                            }));
                    }
                }
            }
            RebuildChange::RecordClosedIntake(loss) => {
                if self.get_epoch_mut(loss.epoch)?.is_replaying() {
                    self.record_loss(loss);
                }
            }
            RebuildChange::RecordSecrets {
                epoch,
                generation,
                counts,
            } => {
                let record = self.get_epoch_mut(epoch)?;
                if record.generation == generation && record.is_rebuildable() {
                    merge_counts(&mut record.rebuild.secret_counts, &counts);
                }
            }
        }
        Ok(())
    }

    pub(super) fn request_replay(&mut self, epoch: Epoch) {
        if let Some(EpochRecord { rebuild, .. }) = self.epochs.get_mut(&epoch) {
            rebuild.replay_count += 1;
            if matches!(rebuild.state, ReplayState::Idle | ReplayState::Stalled) {
                (rebuild.state, rebuild.percent) = (ReplayState::Checking, 0);
            }
        }
    }

    /// Returns the change for a `loss` of a shard's majority.
    pub fn plan_lost_majority(&self, loss: Loss) -> RebuildChange {
        match self.supports_v6() {
            true => RebuildChange::RecordLostMajority(loss),
            false => RebuildChange::RecordLoss(loss),
        }
    }

    pub(super) fn record_lost_majority(&mut self, loss: Loss) {
        let record = self.epochs.get(&loss.epoch);
        let Some(record) = record.filter(|record| record.generation == loss.generation) else {
            return;
        };
        // With a gap, the caller has found no replica that is worth keeping.
        let state_before_loss = match record.is_restart_due() {
            true => record.rebuild.state_before_loss,
            false => (record.is_rebuildable() && record.is_fully_logged())
                .then_some(record.rebuild.state),
        };
        self.record_loss(loss);
        (self.epochs.entry(loss.epoch))
            .and_modify(|record| record.rebuild.state_before_loss = state_before_loss);
    }

    pub(super) fn record_loss(&mut self, loss: Loss) {
        let record = self.epochs.get_mut(&loss.epoch);
        let Some(record) = record.filter(|record| record.generation == loss.generation) else {
            return;
        };
        if record.is_rebuildable() {
            (record.rebuild.state, record.rebuild.percent) = (ReplayState::RestartDue, 0);
            record.rebuild.state_before_loss = None;
        } else {
            record.has_lost_reports = true;
            record.is_incomplete |= record.state != EpochState::Closed && loss.is_inconsistent;
        }
    }
}

/// Rebuilds each epoch whose log is complete, if one of its shards can never elect a leader again.
/// With a gap, the remaining replica may have more than the log, so the operator decides. A store
/// that is down or empty may be lost, so the rebuild, which deletes that replica, waits for it.
pub(super) fn plan_lost_majorities(
    metadata: &Metadata,
    observations: &Observations,
) -> Vec<Change> {
    let losses = metadata.iterate_live_epochs().filter(|&(epoch, record)| {
        let has_lost_majority = |(shard, own): (ShardId, &ShardRecord)| {
            let group = RaftGroupId::Shard(epoch, shard);
            // A node that is down may still have its replica.
            let nodes = own.placement.replicas.iter().chain(&own.placement.retiring);
            let answers = nodes.map(|&node| {
                let report = (observations.get_report(node))
                    .filter(|report| report.metadata_version >= record.get_start_version())?;
                report.leaderless_shards.get(&group).copied()
            });
            answers.collect::<Option<Vec<_>>>().is_some_and(|answers| {
                let voters = Vec::from_iter(answers.into_iter().flatten());
                (voters.iter()).all(|&known_count| voters.len() < raft::majority(known_count))
            })
        };
        record.is_rebuildable()
            && record.is_fully_logged()
            && !observations.is_log_unproven
            && !record.is_restart_due()
            && record.iterate_shards().any(has_lost_majority)
    });
    let changes = losses.map(|(epoch, record)| {
        tracing::error!(%epoch, "a shard has lost most of its replicas; rebuilding the epoch");
        Change::Rebuild(metadata.plan_lost_majority(Loss {
            epoch,
            generation: record.generation,
            is_inconsistent: true,
        }))
    });
    changes.collect()
}

/// Places the next generation of each epoch that has had a loss.
pub(super) fn plan_restarts(
    metadata: &Metadata,
    observations: &Observations,
    rng: &mut StdRng,
) -> Vec<Change> {
    // Only a disk that the metadata names creates initial voters.
    let mut nodes =
        (observations.nodes.iter()).filter(|(node, _)| metadata.members.contains_key(node));
    let are_disks_known = nodes.all(|(&node, own)| metadata.is_current_disk(node, own.disk_id));
    let epochs = metadata.iterate_live_epochs();
    let epochs = epochs.filter(|&(epoch, record)| {
        let is_checked = (observations.checked_generations).contains(&(epoch, record.generation));
        record.is_restart_due() && are_disks_known && (is_checked || !metadata.supports_v6())
    });
    let changes = epochs.map(|(epoch, record)| {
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
