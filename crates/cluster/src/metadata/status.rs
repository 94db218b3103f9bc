//! Combines the metadata with observations into the operator's status.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{
    Availability, ClusterStatus, Deletion, EpochState, EpochStatus, GroupStatus, Health, NodeId,
    NodeStatus,
};
use asterism_protocol::Epoch;

use super::causes::compute_health;
use super::relays::{can_upload, describe_relays, may_unknown_relays_store};
use super::{EpochRecord, MemberRecord, Metadata, NodeReport, Observations, Placement};
use crate::ids::RaftGroupId;

/// What the status needs from the node that computes it, besides its [`Observations`].
pub(crate) struct ObserverState {
    pub observer: NodeId,
    pub unix_ms: u64,
    /// The age of the last report of each node, up or down.
    pub report_ages_ms: BTreeMap<NodeId, u64>,
    /// The epochs that were created or closed moments ago.
    pub settling_epochs: BTreeSet<Epoch>,
    /// The groups that lost or changed their leader moments ago.
    pub electing_groups: BTreeSet<RaftGroupId>,
}

pub(crate) fn compute_status(
    metadata: &Metadata,
    observations: &Observations,
    observer_state: &ObserverState,
) -> ClusterStatus {
    let time = observations
        .time
        .unwrap_or_default()
        .raise_to(metadata.time_ms);
    let known_time_ms = observations.time.map(|_| time.wall_ms);
    let current_epochs = metadata.settings.get_epochs_at(time.wall_ms);
    let members = metadata.members.values();
    let nodes: Vec<_> = members
        .map(|record| describe_node(record, observations, observer_state, known_time_ms))
        .collect();
    let epochs = metadata.epochs.iter().map(|(&epoch, record)| {
        let mut entry = describe_epoch(metadata, observations, observer_state, epoch, record);
        if epoch > current_epochs {
            entry.availability = Availability::Preparing;
        }
        entry
    });
    let up_nodes = nodes.iter().filter(|node| node.is_up);
    let ages_ms = up_nodes.filter_map(|node| node.last_seen_age_ms);
    let relays = describe_relays(metadata, observations);
    let mut status = ClusterStatus {
        health: Health::default(),
        observer: Some(observer_state.observer),
        age_ms: ages_ms.max().unwrap_or(0),
        is_time_known: known_time_ms.is_some(),
        settings: metadata.settings.clone(),
        cluster_time_ms: known_time_ms.unwrap_or(observer_state.unix_ms),
        confirmed_time_ms: time.confirmed_ms,
        current_epoch: current_epochs.get_default(),
        next_node_id: metadata.next_node_id,
        metadata: describe_group(
            metadata,
            observations,
            RaftGroupId::Metadata,
            &metadata.placement,
        ),
        epochs: epochs.collect(),
        nodes,
        can_upload: can_upload(observations, &relays),
        relays,
    };
    status.settings.drain_timeout_s = Some(metadata.settings.get_drain_timeout_s());
    status.health = compute_health(metadata, observations, observer_state, &status);
    status
}

fn describe_node(
    record: &MemberRecord,
    observations: &Observations,
    observer_state: &ObserverState,
    time_ms: Option<u64>,
) -> NodeStatus {
    let id = record.member.id;
    let observed = observations.nodes.get(&id);
    let empty_report = NodeReport::default();
    let report = observations.get_report(id).unwrap_or(&empty_report);
    NodeStatus {
        member: record.member.clone(),
        is_up: observed.is_some(),
        is_draining: record.is_draining,
        is_disk_failing: report.disk_failure_ms.is_some(),
        last_seen_age_ms: observer_state.report_ages_ms.get(&id).copied(),
        clock_offset_ms: observed
            .zip(time_ms)
            .map(|(node, time_ms)| node.unix_ms as i64 - time_ms as i64),
        available_disk_bytes: report.available_disk_bytes,
        backlog_bytes: report.backlog_bytes,
        replica_count: report.replica_count,
        leader_count: report
            .led_groups
            .keys()
            .filter_map(|group| group.epoch())
            .count() as u32,
        is_stop_announced: report.health.is_stop_announced,
        has_never_started: record.disk_id.is_none(),
        scrub: report.health.scrub.clone(),
    }
}

fn describe_epoch(
    metadata: &Metadata,
    observations: &Observations,
    observer_state: &ObserverState,
    epoch: Epoch,
    record: &EpochRecord,
) -> EpochStatus {
    let is_closed = record.state == EpochState::Closed;
    let (shards, availabilities): (Vec<_>, Vec<_>) = record
        .iterate_shards()
        .map(|(shard, record)| {
            let group = RaftGroupId::Shard(epoch, shard);
            let status = describe_group(metadata, observations, group, &record.placement);
            let availability = if is_closed && record.digest.is_none() {
                Availability::Lost
            } else {
                compute_availability(metadata, observations, observer_state, group, &status)
            };
            (status, availability)
        })
        .unzip();
    let mut pending_deletions = record.pending_deletions.clone();
    if is_closed {
        pending_deletions.extend(metadata.iterate_unerased_nodes(epoch));
        // A node may have returned from a copy that is older than its confirmation.
        pending_deletions.extend(observations.nodes.iter().filter_map(|(&node, observed)| {
            let erased_epochs = observed.report?.erased_epochs.as_ref()?;
            (!erased_epochs.contains(epoch)).then_some(node)
        }));
    }
    let mut pending_relays = metadata.list_pending_relays(epoch);
    if is_closed && may_unknown_relays_store(metadata, observations, epoch) {
        pending_relays.push("(unknown relays)".into());
    }
    let tolerated_counts = shards.iter().map(|shard| shard.tolerated_failure_count);
    EpochStatus {
        epoch,
        state: record.state,
        is_incomplete: record.may_lack_reports(),
        availability: availabilities.into_iter().max().unwrap_or_default(),
        deletion: match (
            is_closed,
            pending_deletions.is_empty() && pending_relays.is_empty(),
        ) {
            (false, _) => Deletion::NotDue,
            (true, false) => Deletion::Pending,
            (true, true) => Deletion::Confirmed,
        },
        tolerated_failure_count: tolerated_counts.min().unwrap_or(0),
        shards,
        pending_deletions: pending_deletions.into_iter().collect(),
        is_draining: metadata.is_draining(epoch),
        pending_relays,
        rebuild_percent: record.get_rebuild_percent(),
    }
}

/// Judges `status` without the gaps of a few seconds that an election, a creation or a close causes.
pub(super) fn compute_availability(
    metadata: &Metadata,
    observations: &Observations,
    observer_state: &ObserverState,
    group: RaftGroupId,
    status: &GroupStatus,
) -> Availability {
    let is_live = metadata.is_live(group);
    // The reports follow the metadata leader, so during its election the observer may lack some.
    let may_lack_reports = observer_state
        .electing_groups
        .contains(&RaftGroupId::Metadata);
    let is_electing =
        is_live && (may_lack_reports || observer_state.electing_groups.contains(&group));
    let is_presumed_healthy = |node: &NodeId| {
        let observed = observations.nodes.get(node);
        status.healthy_replicas.contains(node)
            || observed.is_some_and(|observed| {
                observed.report.map_or(may_lack_reports, |report| {
                    is_electing && can_replicate(report, group) && !report.health.is_starting
                })
            })
    };
    let is_settling = group
        .epoch()
        .is_some_and(|epoch| observer_state.settling_epochs.contains(&epoch));
    let is_present = |node: &NodeId| {
        is_presumed_healthy(node) || is_settling && observations.nodes.contains_key(node)
    };
    let replicas = status.replicas.iter();
    let presumed_count = replicas.filter(|node| is_presumed_healthy(node)).count();
    let required_count = if is_live {
        raft::majority(status.replicas.len())
    } else {
        1
    };
    if status.tolerated_failure_count < 0 && presumed_count < required_count {
        Availability::Unavailable
    } else if status.replicas.iter().all(is_present)
        // During a move, the former holder stands in for the new one.
        || status.healthy_replicas.len() >= status.replicas.len()
    {
        Availability::Available
    } else {
        Availability::Degraded
    }
}

fn can_replicate(report: &NodeReport, group: RaftGroupId) -> bool {
    report.disk_failure_ms.is_none()
        && (!report.has_paused_shards || group == RaftGroupId::Metadata)
}

pub(super) fn describe_group(
    metadata: &Metadata,
    observations: &Observations,
    group: RaftGroupId,
    placement: &Placement,
) -> GroupStatus {
    let mut status = GroupStatus {
        leader: None,
        replicas: placement.replicas.clone(),
        healthy_replicas: Vec::new(),
        tolerated_failure_count: -1,
        possible_holders: Vec::new(),
    };
    if let Some(result) = metadata.get_result(group) {
        let replicas = placement.replicas.iter().copied();
        status.healthy_replicas = replicas
            .filter(|&node| {
                // A node that has not heard of the close yet lists the file as new.
                let report = observations.get_report(node);
                report.is_some_and(|report| report.new_results.contains(&result))
                    || observations.has_result(node, &result, placement.version)
            })
            .collect();
        status.tolerated_failure_count = status.healthy_replicas.len() as i32 - 1;
    } else if let Some((leader, report)) = observations.find_leader(group) {
        status.leader = Some(leader);
        status.healthy_replicas = report.healthy_replicas.clone();
        // The leader cannot tell a replica that is paused from one that is slow.
        status.healthy_replicas.retain(|&node| {
            observations
                .get_report(node)
                .is_none_or(|report| can_replicate(report, group))
        });
        status.tolerated_failure_count =
            status.healthy_replicas.len() as i32 - raft::majority(report.voter_count) as i32;
    }
    let may_have_data = |node: &NodeId| match metadata.get_result(group) {
        Some(result) => (observations.get_report(*node))
            .is_none_or(|report| !report.missing_results.contains(&result)),
        None => metadata.is_live(group),
    };
    let holders = placement
        .replicas
        .iter()
        .chain(&placement.retiring)
        .copied();
    status.possible_holders = holders
        .filter(|node| !status.healthy_replicas.contains(node) && may_have_data(node))
        .collect();
    status
}
