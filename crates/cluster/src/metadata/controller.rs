//! The decisions of the metadata leader, as a function of the metadata and its observations.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::{Epoch, Schedule, ScheduleId};
use asterism_shard::ShardId;
use rand::{RngExt, rngs::StdRng};

use super::incidents::{plan_incidents, plan_skipped_epochs, plan_unerased_removal};
use super::lost_history::{plan_lost_history, plan_restored_results};
use super::placement::Planner;
use super::public_keys::plan_public_keys;
use super::rebuild::{plan_lost_majorities, plan_restarts};
use super::relays::{plan_old_relay_counts, plan_relay_changes};
use super::upgrade::plan_upgrade;
use super::{
    Change, ClusterTime, Digest, EpochRecord, Metadata, Observations, Placement, ShardRecord,
};
use crate::ids::{DiskId, RaftGroupId};

/// An epoch is created half its length before it starts, within these bounds.
const CREATION_LEAD_MS: (u64, u64) = (3000, 3_600_000);
/// After an outage, at most this many past epochs are created for their late reports.
const MAX_PAST_EPOCH_COUNT: u32 = 8;

/// Returns the changes to commit next. Each step sees the committed effect of the previous one.
pub(crate) fn plan_changes(
    metadata: &Metadata,
    observations: &Observations,
    rng: &mut StdRng,
) -> Vec<Change> {
    if let Some(change) = plan_upgrade(metadata, observations) {
        return vec![change];
    }
    if let Some(change) = metadata.plan_gap_check_end() {
        return vec![change];
    }
    let mut changes = plan_lost_history(metadata, observations, rng);
    if !changes.is_empty() {
        return changes;
    }
    changes.extend(plan_disk_changes(metadata, observations));
    // A generation can only start on the current disks.
    if changes.is_empty() {
        changes = plan_restarts(metadata, observations, rng);
        changes.extend(plan_lost_majorities(metadata, observations));
    }
    changes.extend(plan_restored_results(metadata, observations));
    // A close removes the replicas that report an incident, so both commit together.
    changes.extend(plan_incidents(metadata, observations));
    changes.extend(plan_skipped_epochs(metadata, observations, rng));
    let mut closes = plan_closes(metadata, observations);
    // A close that waits for the report log's store must delay no other change.
    if !metadata.facts.is_enabled {
        changes.append(&mut closes);
    }
    changes.extend(plan_public_keys(metadata, observations));
    // Closing is irreversible, so time advances only on fresh readings from a majority.
    if changes.is_empty()
        && let Some(time) = observations.time
    {
        changes = plan_epochs(metadata, observations, time.raise_to(metadata.time_ms), rng);
    }
    if changes.is_empty() {
        changes = plan_placements(metadata, observations);
        changes.extend(plan_deletion_confirmations(metadata, observations));
        changes.extend(plan_removals(metadata, observations));
        changes.extend(plan_relay_changes(metadata, observations));
        changes.extend(plan_old_relay_counts(metadata, observations));
    }
    changes.append(&mut closes);
    changes
}

fn plan_disk_changes(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let changes = metadata.members.iter().filter_map(|(&node, record)| {
        let disk_id = observations.nodes.get(&node)?.disk_id;
        // A copy of a former disk takes a new ID when it reads this version.
        let has_read_version = observations.get_report(node)?.metadata_version == metadata.version;
        (has_read_version && record.disk_id != Some(disk_id))
            .then_some(Change::SetDiskId(node, disk_id))
    });
    changes.collect()
}

fn plan_epochs(
    metadata: &Metadata,
    observations: &Observations,
    time: ClusterTime,
    rng: &mut StdRng,
) -> Vec<Change> {
    let schedules = metadata.settings.schedules();
    // While the two times differ, either may be the clients'.
    let due_epochs: BTreeSet<_> = [time.confirmed_ms, time.wall_ms]
        .into_iter()
        .flat_map(|time_ms| {
            schedules.iter().flat_map(move |schedule| {
                iterate_due_epochs(metadata, schedule, time_ms, schedule.grace_period_s)
            })
        })
        .filter(|epoch| !metadata.epochs.contains_key(epoch))
        .collect();
    let (logged_epochs, waiting_epochs): (Vec<_>, Vec<_>) = (due_epochs.into_iter())
        .partition(|&epoch| metadata.is_key_logged(epoch, observations.logged_metadata));
    let mut changes: Vec<_> = logged_epochs
        .into_iter()
        .map(|epoch| Change::CreateEpoch(epoch, create_epoch(metadata, observations, epoch, rng)))
        .collect();
    // An outage of the store reserves one set of keys, however many epochs it lasts.
    let may_reserve_keys = metadata.facts.unlogged_keys.is_empty();
    let unkeyed_epochs =
        (waiting_epochs.iter()).filter(|&&epoch| may_reserve_keys && !metadata.has_hash_key(epoch));
    changes.extend(unkeyed_epochs.map(|&epoch| Change::ReserveKey(epoch, rng.random())));
    // An epoch can no longer be created once the confirmed time has reached it.
    let max_time_ms =
        (waiting_epochs.iter()).map(|&epoch| schedules.start_ms(epoch).saturating_sub(1));
    let time = ClusterTime {
        confirmed_ms: max_time_ms.fold(time.confirmed_ms, u64::min),
        ..time
    }
    .raise_to(metadata.time_ms);
    let mut live_epochs = metadata.iterate_live_epochs();
    let is_time_due = !changes.is_empty()
        || (schedules.iter())
            .any(|schedule| schedule.epoch_at(time.confirmed_ms) >= metadata.next_epoch)
        || live_epochs.any(|(epoch, record)| {
            let state = metadata.compute_state(epoch, time);
            record.state != state
                || state < EpochState::Closing
                    && record.drain.is_none()
                    && metadata.is_past_close(epoch, time)
        });
    // The first time of a schedule decides its first epoch, so it waits for that epoch's key.
    let awaits_first_key =
        (waiting_epochs.iter()).any(|epoch| is_new_schedule(metadata, epoch.schedule_id()));
    if is_time_due && !awaits_first_key {
        changes.push(Change::AdvanceTime(time));
    }
    changes.extend(metadata.plan_retirements(time.confirmed_ms));
    // With the next epoch's key, relays serve it even if the cluster is down from now on. The
    // report log has it even if its store is.
    if changes.is_empty()
        && may_reserve_keys
        && (!metadata.relays.is_empty() || metadata.facts.is_enabled)
    {
        let next_epochs = (schedules
            .iter()
            .map(|schedule| schedule.epoch_at(time.wall_ms).next()))
        .filter(|&epoch| epoch >= metadata.next_epoch && !metadata.has_hash_key(epoch));
        changes.extend(next_epochs.map(|epoch| Change::ReserveKey(epoch, rng.random())));
    }
    changes
}

/// Iterates over the epochs of `schedule` that should exist at `time_ms` and may still be created,
/// except those without a reserved key that ended over `max_age_s` ago. An epoch may occur twice.
pub(super) fn iterate_due_epochs(
    metadata: &Metadata,
    schedule: Schedule,
    time_ms: u64,
    max_age_s: u64,
) -> impl Iterator<Item = Epoch> {
    let current = schedule.epoch_at(time_ms);
    let oldest = schedule.epoch_at(time_ms.saturating_sub(max_age_s.saturating_mul(1000)));
    let past_epoch_count = if is_new_schedule(metadata, schedule.id) {
        0
    } else {
        MAX_PAST_EPOCH_COUNT
    };
    let first = (oldest.max(metadata.next_epoch.get(schedule.id)))
        .max(current.saturating_sub(past_epoch_count));
    let lead_ms = (schedule.get_min_length_ms() / 2).clamp(CREATION_LEAD_MS.0, CREATION_LEAD_MS.1);
    let reserved_keys = (metadata.reserved_keys).range(schedule.id.get_first_epoch()..current);
    (first.iterate_through(schedule.epoch_at(time_ms + lead_ms)))
        .chain(reserved_keys.map(|(&epoch, _)| epoch))
}

/// Returns whether the schedule `id` has yet to get its first epoch.
fn is_new_schedule(metadata: &Metadata, id: ScheduleId) -> bool {
    match id.is_default() {
        true => metadata.time_ms == 0,
        false => !metadata.has_started_schedule(id),
    }
}

/// Returns a closed, incomplete record without results.
pub(super) fn create_lost_epoch(
    metadata: &Metadata,
    observations: &Observations,
    epoch: Epoch,
    rng: &mut StdRng,
) -> EpochRecord {
    let mut record = create_epoch(metadata, observations, epoch, rng);
    (record.state, record.is_incomplete) = (EpochState::Closed, true);
    (record.hash_key, record.has_lost_reports) = ([0; 32], true);
    record.initial_disks.clear();
    (record.shards.iter_mut()).for_each(|shard| shard.initial_voters.clear());
    record
}

pub(super) fn create_epoch(
    metadata: &Metadata,
    observations: &Observations,
    epoch: Epoch,
    rng: &mut StdRng,
) -> EpochRecord {
    let replica_count = metadata.get_replica_count(RaftGroupId::Shard(epoch, ShardId(0)));
    let mut initial_disks: BTreeMap<_, _> = metadata
        .iterate_storage_nodes()
        .filter_map(|record| Some((record.member.id, record.disk_id?)))
        .collect();
    // A node that only restarts keeps its share, unless enough are down to take a shard's majority.
    // At the first start of a cluster, most nodes have yet to report.
    let is_down = |node: &NodeId| metadata.time_ms > 0 && !observations.nodes.contains_key(node);
    let avoids_down_nodes =
        initial_disks.keys().filter(|node| is_down(node)).count() > replica_count / 2;
    let is_lost = |node: &NodeId| {
        observations.lost_nodes.contains(node) || avoids_down_nodes && is_down(node)
    };
    // Lost nodes only fill up the replicas, so that each shard has all of the others.
    let (lost_nodes, other_nodes): (Vec<_>, Vec<_>) =
        initial_disks.keys().copied().partition(is_lost);
    let missing_count = replica_count.saturating_sub(other_nodes.len());
    let unused_nodes = lost_nodes.get(missing_count..).unwrap_or_default();
    let mut planner = Planner::new(metadata, |node| !unused_nodes.contains(&node));
    let shards = planner
        .plan_epoch(replica_count)
        .into_iter()
        .map(|replicas| {
            let retiring = select_draining_voters(metadata, &replicas, is_down);
            let initial_voters = Vec::from_iter(replicas.iter().chain(retiring.keys()).copied());
            initial_disks.extend(&retiring);
            ShardRecord {
                initial_voters,
                placement: Placement {
                    replicas,
                    retiring: retiring.into_keys().collect(),
                    version: metadata.version + 1,
                },
                digest: None,
            }
        });
    EpochRecord {
        state: EpochState::Open,
        created_version: metadata.version + 1,
        hash_key: *metadata.reserved_keys.get(&epoch).unwrap_or(&rng.random()),
        is_incomplete: false,
        has_lost_reports: metadata.has_loss_incident(epoch),
        shards: shards.collect(),
        initial_disks,
        pending_deletions: Default::default(),
        public_key: None,
        old_relay_count: 0,
        drain: None,
        has_metric_counters: true,
        has_retry_queue: true,
        has_v4_rules: true,
        lost_close: None,
        has_v5_rules: metadata.supports_v5(),
        has_v6_rules: metadata.supports_v6(),
        has_log: metadata.facts.is_enabled,
        generation: 0,
        rebuild: Default::default(),
        log: Default::default(),
        shard_weights: Vec::new(),
    }
}

/// Returns the draining nodes and their disks if `replicas` has a majority only with them. Their
/// removal then waits for the new shard too.
fn select_draining_voters(
    metadata: &Metadata,
    replicas: &[NodeId],
    is_down: impl Fn(&NodeId) -> bool,
) -> BTreeMap<NodeId, DiskId> {
    let members = (metadata.members.iter())
        .filter(|(node, record)| record.member.is_storage && record.is_draining && !is_down(node));
    let mut disks =
        BTreeMap::from_iter(members.filter_map(|(&node, record)| Some((node, record.disk_id?))));
    let down_count = replicas.iter().filter(|node| is_down(node)).count();
    if !(replicas.len()..replicas.len() + disks.len()).contains(&(2 * down_count)) {
        disks.clear();
    }
    disks
}

fn plan_closes(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let epochs = metadata.iterate_live_epochs();
    let closing =
        epochs.filter(|(_, record)| record.state == EpochState::Closing && !record.is_replaying());
    let closes = closing.filter_map(|(epoch, record)| {
        let digests = record
            .iterate_shards()
            .map(|(shard, ShardRecord { placement, .. })| {
                let (digest, copy_count) =
                    count_result_copies(metadata, observations, epoch, shard, placement);
                // A stopped epoch is marked, and a cluster has no timelines before its upgrade.
                let is_checked = record.is_incomplete
                    || !metadata.supports_v5()
                    || (observations.find_leader(RaftGroupId::Shard(epoch, shard)))
                        .is_some_and(|(_, report)| !report.is_check_pending);
                (is_checked && copy_count > placement.replicas.len() / 2).then_some(digest)
            });
        Some(Change::CloseEpoch(epoch, digests.collect::<Option<_>>()?))
    });
    closes.collect()
}

/// Returns the digest that most replicas of a shard have fsynced, and their number. Retiring ones
/// count, because they keep their files until the assigned ones have them.
pub(super) fn count_result_copies(
    metadata: &Metadata,
    observations: &Observations,
    epoch: Epoch,
    shard: ShardId,
    placement: &Placement,
) -> (Option<Digest>, usize) {
    let nodes = placement.replicas.iter().chain(&placement.retiring);
    let reports = nodes.filter_map(|&node| observations.get_report(node));
    // An older report may list the files of an earlier generation.
    let record = &metadata.epochs[&epoch];
    let digests: Vec<_> = reports
        .filter(|report| {
            record.generation == 0 || report.metadata_version >= record.get_start_version()
        })
        .flat_map(|report| &report.new_results)
        .filter(|result| (result.epoch, result.shard) == (epoch, shard))
        .map(|result| result.digest)
        .collect();
    let count_copies = |digest| digests.iter().filter(|&&other| other == digest).count();
    let counts = digests
        .iter()
        .map(|&digest| (Some(digest), count_copies(digest)));
    counts.max_by_key(|&(_, count)| count).unwrap_or((None, 0))
}

fn plan_placements(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let mut planner = Planner::new(metadata, |node| !observations.lost_nodes.contains(&node));
    for (_, placement) in metadata
        .iterate_placements()
        .filter(|(group, _)| metadata.is_live(*group))
    {
        planner.add_load(&placement.replicas);
    }
    let changes = metadata
        .iterate_placements()
        .filter_map(|(group, placement)| {
            if !can_move_replicas(metadata, observations, group, placement) {
                return None;
            }
            let mut replicas =
                planner.select_replicas(&placement.replicas, metadata.get_replica_count(group));
            if replicas == placement.replicas && placement.retiring.is_empty() {
                planner.spread_over_zones(&mut replicas, |node| {
                    observations.get_report(node).is_some_and(|report| {
                        report.disk_failure_ms.is_none() && !report.has_paused_shards
                    })
                });
            }
            if replicas != placement.replicas && !replicas.is_empty() {
                return Some(Change::SetReplicas(group, replicas));
            }
            (!placement.retiring.is_empty() && is_settled(metadata, observations, group, placement))
                .then_some(Change::ClearRetiring(group))
        });
    changes.collect()
}

/// Returns false for a group that has lost its majority. Its placement keeps naming the nodes that
/// have its data.
fn can_move_replicas(
    metadata: &Metadata,
    observations: &Observations,
    group: RaftGroupId,
    placement: &Placement,
) -> bool {
    let replicas = placement.replicas.iter();
    let lost_count = replicas
        .filter(|node| observations.lost_nodes.contains(node))
        .count();
    2 * lost_count < placement.replicas.len()
        || !metadata.is_live(group)
        || observations.find_leader(group).is_some()
}

/// Returns whether the replicas of `placement` hold all of the group's data.
pub(super) fn is_settled(
    metadata: &Metadata,
    observations: &Observations,
    group: RaftGroupId,
    placement: &Placement,
) -> bool {
    if metadata.is_live(group) {
        return observations
            .find_leader(group)
            .is_some_and(|(leader, report)| {
                let version = observations
                    .get_report(leader)
                    .map(|report| report.metadata_version);
                report.is_settled && version >= Some(placement.version)
            });
    }
    metadata.get_result(group).is_none_or(|result| {
        let mut replicas = placement.replicas.iter();
        replicas.all(|&node| observations.has_result(node, &result, placement.version))
    })
}

fn plan_deletion_confirmations(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let confirmed = metadata
        .iterate_pending_deletions()
        .filter(|(epoch, _)| !metadata.facts.pending_deletions.contains(epoch))
        .filter(|(epoch, node)| {
            observations.get_report(*node).is_some_and(|report| {
                report.tombstone.contains(*epoch) && !report.stored_epochs.contains(epoch)
            })
        });
    confirmed
        .map(|(epoch, node)| Change::ConfirmDeletion(epoch, node))
        .collect()
}

/// Removes each draining node that holds nothing. One that is up deletes its sealed data first.
fn plan_removals(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let drained = metadata.members.iter().filter(|&(&node, record)| {
        record.is_draining
            && metadata
                .iterate_placements()
                .all(|(_, placement)| !placement.contains(node))
            && observations
                .get_report(node)
                .is_none_or(|report| report.stored_epochs.is_empty())
    });
    drained
        .flat_map(|(&node, _)| {
            let incident = plan_unerased_removal(metadata, observations, node);
            incident.into_iter().chain([Change::RemoveMember(node)])
        })
        .collect()
}
