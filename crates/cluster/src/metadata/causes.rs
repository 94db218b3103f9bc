//! The health verdict: the causes that follow from the metadata and the status, and those that the
//! nodes report.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{
    Availability, Cause, CauseCode, ClusterStatus, EpochState, EpochStatus, Health, NodeId,
    NodeStatus, find_zone_tolerant_count,
};

use super::controller::count_result_copies;
use super::relays::list_relay_causes;
use super::status::compute_availability;
use super::{Metadata, Observations, ObserverState};
use crate::ids::RaftGroupId;

const MAX_CLOCK_OFFSET_MS: u64 = 30_000;
/// A smaller lag of the confirmed time ends by itself within a minute.
const MAX_UNREPORTED_LAG_MS: u64 = 5000;
/// The times after the end of the grace period by which the close and the deletion are overdue.
const CLOSE_DEADLINE_MS: u64 = 600_000;
const DELETION_DEADLINE_MS: u64 = 900_000;

/// Judges `status`, whose own `health` is ignored.
pub(super) fn compute_health(
    metadata: &Metadata,
    observations: &Observations,
    observer_state: &ObserverState,
    status: &ClusterStatus,
) -> Health {
    let group = RaftGroupId::Metadata;
    let availability = compute_availability(
        metadata,
        observations,
        observer_state,
        group,
        &status.metadata,
    );
    let mut causes = Vec::new();
    if availability != Availability::Unavailable && status.is_time_known {
        causes.extend(find_missing_collector(metadata, observations));
        causes.extend(compare_signing_keys(observations));
        causes.extend(list_cluster_causes(metadata, status, availability));
    } else {
        let up_count = status.nodes.iter().filter(|node| node.is_up).count();
        causes.push(create_no_quorum_cause(up_count, status.nodes.len()));
    }
    causes.extend(find_zone_dependency(metadata));
    causes.extend(metadata.find_expiry_notice(status.cluster_time_ms));
    causes.extend((status.nodes.iter()).flat_map(|node| list_node_causes(node, observations)));
    for entry in &status.epochs {
        causes.extend(list_epoch_causes(metadata, status, entry));
    }
    causes.extend(list_deletion_causes(metadata, status));
    causes.extend(list_disputed_results(metadata, observations));
    causes.extend(list_relay_causes(metadata, observations, status));
    causes.extend(metadata.iterate_open_incidents().cloned());
    let reports = observations.nodes.values().filter_map(|node| node.report);
    let reported = reports.flat_map(|report| &report.health.causes);
    causes.extend(
        reported
            .filter(|cause| !metadata.has_incident(cause))
            .cloned(),
    );
    Health::from_epoch_causes(causes, metadata.settings.schedules())
}

/// `up_count` includes the node that reports the cause.
pub(crate) fn create_no_quorum_cause(up_count: usize, node_count: usize) -> Cause {
    let message = format!(
        "The metadata group has no leader with a majority: this node reaches {up_count} of \
         {node_count} nodes, itself included"
    );
    Cause::new(CauseCode::NoQuorum, message)
}

/// Returns the causes whose condition holds.
fn select_causes<const N: usize>(
    candidates: [(bool, CauseCode, &str); N],
) -> impl Iterator<Item = Cause> + use<N> {
    let causes = candidates.map(|(holds, code, message)| holds.then(|| Cause::new(code, message)));
    causes.into_iter().flatten()
}

fn list_cluster_causes(
    metadata: &Metadata,
    status: &ClusterStatus,
    metadata_availability: Availability,
) -> impl Iterator<Item = Cause> {
    select_causes([
        (
            !metadata.epochs.contains_key(&status.current_epoch),
            CauseCode::ShardUnavailable,
            "The current epoch has no shards yet, so its reports are refused",
        ),
        (
            metadata_availability == Availability::Degraded,
            CauseCode::RedundancyReduced,
            "The metadata group lacks a replica",
        ),
        (
            is_time_unconfirmed(status),
            CauseCode::TimeUnconfirmed,
            "The clocks have jumped ahead, or all nodes were down, so epochs close by an earlier, \
             confirmed time",
        ),
        (
            metadata.metrics.len() < metadata.expected_metric_count as usize,
            CauseCode::MetricsLost,
            &format!(
                "The cluster has kept {} of {} registered metrics, and cannot count the reports \
                 of the others",
                metadata.metrics.len(),
                metadata.expected_metric_count
            ),
        ),
        (
            metadata.lacks_storage_nodes(),
            CauseCode::RedundancyReduced,
            "A recovery has left too few storage nodes for every replica; `asterism node add` replaces the lost ones",
        ),
        (
            !metadata.is_upgraded(),
            CauseCode::UpgradePending,
            "A node runs an earlier release, so the cluster does not use all rules of this one yet",
        ),
    ])
}

/// A cluster within one zone, named or not, is not meant to survive its loss.
pub(super) fn find_zone_dependency(metadata: &Metadata) -> Option<Cause> {
    let nodes = metadata.iterate_storage_nodes();
    let zone_count = BTreeSet::from_iter(nodes.map(|record| &record.member.zone)).len();
    let has_dependency = zone_count > 1
        && metadata.iterate_placements().any(|(group, placement)| {
            let replica_count = placement.replicas.len();
            let zones = (placement.replicas.iter())
                .filter_map(|node| Some(metadata.members.get(node)?.member.zone.as_str()));
            metadata.is_live(group)
                && find_zone_tolerant_count(zones, replica_count) != Some(replica_count)
        });
    let message = "One zone holds at least half of a group's replicas, so its loss stops the group";
    has_dependency.then(|| Cause::new(CauseCode::ZoneDependency, message))
}

fn is_time_unconfirmed(status: &ClusterStatus) -> bool {
    status.is_time_known
        && status.cluster_time_ms > status.confirmed_time_ms + MAX_UNREPORTED_LAG_MS
}

fn find_missing_collector(metadata: &Metadata, observations: &Observations) -> Option<Cause> {
    let takes_reports = |node: &NodeId| {
        // A node that is up lacks a report only for a moment.
        let observed = observations.nodes.get(node);
        observed.is_some_and(|observed| {
            observed.report.is_none_or(|report| {
                !report.health.is_starting
                    && (report.health.has_collector || !metadata.members[node].member.is_storage)
            })
        })
    };
    let message = "No collector is up and ready, so no report is accepted";
    (!metadata.members.keys().any(takes_reports))
        .then(|| Cause::new(CauseCode::NoCollector, message))
}

/// Returns a cause for each collector, unless all sign with the same keys.
fn compare_signing_keys(observations: &Observations) -> Vec<Cause> {
    let mut causes = Vec::from_iter(observations.nodes.iter().filter_map(|(&node, observed)| {
        let prefixes = observed.report?.health.key_prefixes.as_ref()?;
        let message =
            format!("Only some collectors have the verification keys that start with {prefixes}");
        Some(Cause::new(CauseCode::SigningKeysDiffer, message).with_nodes([node]))
    }));
    if causes
        .iter()
        .all(|cause| cause.message == causes[0].message)
    {
        causes.clear();
    }
    causes
}

fn list_node_causes(node: &NodeStatus, observations: &Observations) -> impl Iterator<Item = Cause> {
    let report = (observations.nodes.get(&node.member.id)).and_then(|observed| observed.report);
    let mut reported_causes = report.iter().flat_map(|report| &report.health.causes);
    let lacks_descriptors = reported_causes.any(|cause| cause.has_code(CauseCode::OpenFileLimit));
    let offset_ms = node.clock_offset_ms.map_or(0, i64::unsigned_abs);
    select_causes([
        (!node.is_up, CauseCode::NodeDown, "A node does not answer"),
        (
            node.is_disk_failing && !lacks_descriptors,
            CauseCode::DiskFailing,
            "Disk operations keep failing or hang",
        ),
        (
            offset_ms > MAX_CLOCK_OFFSET_MS,
            CauseCode::ClockOffset,
            "A clock differs from the cluster time by more than 30 s",
        ),
        (
            node.is_draining,
            CauseCode::NodeDraining,
            "A node is being removed",
        ),
    ])
    .map(|cause| cause.with_nodes([node.member.id]))
}

fn list_epoch_causes(
    metadata: &Metadata,
    status: &ClusterStatus,
    entry: &EpochStatus,
) -> impl Iterator<Item = Cause> {
    let close_ms = status.settings.schedules().close_ms(entry.epoch);
    let overdue_ms = status.confirmed_time_ms.saturating_sub(close_ms);
    let drain_timeout_ms = status.settings.get_drain_timeout_s().saturating_mul(1000);
    let is_closed = entry.state == EpochState::Closed;
    let relays = &entry.pending_relays;
    let is_unavailable = entry.availability == Availability::Unavailable;
    let causes = select_causes([
        (
            is_unavailable && !is_closed,
            CauseCode::ShardUnavailable,
            "A shard has no majority of healthy replicas, so its epoch cannot be read or counted",
        ),
        (
            is_unavailable && is_closed,
            CauseCode::ResultsUnavailable,
            "No node that is up has a copy of a result file",
        ),
        (
            entry.availability == Availability::Degraded,
            CauseCode::RedundancyReduced,
            "A shard or result file lacks a replica",
        ),
        (
            entry.is_draining && overdue_ms > CLOSE_DEADLINE_MS,
            CauseCode::DrainOverdue,
            &format!("The close waits for the relays {relays:?} 10 minutes after the grace period"),
        ),
        (
            entry.is_draining && overdue_ms > drain_timeout_ms,
            CauseCode::DrainTimedOut,
            &format!(
                "The close still waits for the relays {relays:?} after the drain timeout, so \
                 sealed reports are not deleted"
            ),
        ),
        (
            !is_closed && !entry.is_draining && overdue_ms > CLOSE_DEADLINE_MS,
            CauseCode::CloseOverdue,
            "An epoch is not closed 10 minutes after its grace period",
        ),
        (
            entry.state == EpochState::Grace
                && is_time_unconfirmed(status)
                && close_ms <= status.cluster_time_ms,
            CauseCode::CloseAwaitsTime,
            "The grace period is over by the nodes' clocks, but the close waits until that time \
             is confirmed",
        ),
        (
            !is_closed && metadata.epochs[&entry.epoch].is_incomplete,
            CauseCode::EpochStopped,
            "A recovery has ended the epoch early, because its shards cannot continue without \
             wrong counts; it refuses all reports",
        ),
        (
            entry.rebuild_percent.is_some(),
            CauseCode::EpochRebuilding,
            &format!(
                "An epoch is being rebuilt from the report log, and {}% is done; it takes reports, \
                 but cannot be read",
                entry.rebuild_percent.unwrap_or(0)
            ),
        ),
        (
            entry.is_incomplete,
            CauseCode::ResultsIncomplete,
            "The results may lack reports that were acknowledged",
        ),
    ]);
    causes.map(|cause| cause.with_epochs([entry.epoch]))
}

/// Lists the deletions that are overdue, and those that `status` lacks because their epoch has
/// expired. A removed node has an incident instead.
fn list_deletion_causes(metadata: &Metadata, status: &ClusterStatus) -> Vec<Cause> {
    let mut holders = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (epoch, node) in metadata.iterate_pending_deletions() {
        holders.entry(epoch).or_default().0.push(node);
    }
    for (epoch, name) in metadata.iterate_relay_deletions() {
        holders.entry(epoch).or_default().1.push(name);
    }
    let causes = holders.into_iter().flat_map(|(epoch, (nodes, relays))| {
        let close_ms = status.settings.schedules().close_ms(epoch);
        let is_overdue = status.confirmed_time_ms.saturating_sub(close_ms) > DELETION_DEADLINE_MS;
        let is_expired = !is_overdue && !metadata.epochs.contains_key(&epoch);
        let node_causes = select_causes([
            (
                !nodes.is_empty() && is_overdue,
                CauseCode::DeletionOverdue,
                "Sealed reports may remain 15 minutes after the grace period",
            ),
            (
                !nodes.is_empty() && is_expired,
                CauseCode::DeletionPending,
                "Sealed reports of an expired epoch may remain",
            ),
        ]);
        let relay_causes = select_causes([
            (
                !relays.is_empty() && is_overdue,
                CauseCode::RelayDeletionOverdue,
                &format!(
                    "Envelopes may remain on the relays {relays:?} 15 minutes after the grace period"
                ),
            ),
            (
                !relays.is_empty() && is_expired,
                CauseCode::DeletionPending,
                &format!("Envelopes of an expired epoch may remain on the relays {relays:?}"),
            ),
        ]);
        (node_causes.map(move |cause| cause.with_nodes(nodes.iter().copied())))
            .chain(relay_causes)
            .map(move |cause| cause.with_epochs([epoch]))
    });
    causes.collect()
}

/// Lists the shards that cannot close because their replicas have written different results.
fn list_disputed_results(metadata: &Metadata, observations: &Observations) -> Vec<Cause> {
    let mut writers = BTreeMap::<_, Vec<NodeId>>::new();
    for (&node, observed) in &observations.nodes {
        for result in observed.report.iter().flat_map(|own| &own.new_results) {
            let shard = (result.epoch, result.shard);
            writers.entry(shard).or_default().push(node);
        }
    }
    let causes = writers
        .into_iter()
        .filter_map(|((epoch, shard), mut nodes)| {
            let record = metadata.get_shard(epoch, shard)?;
            let placement = &record.placement;
            nodes.retain(|&node| placement.contains(node));
            let (_, copy_count) =
                count_result_copies(metadata, observations, epoch, shard, placement);
            let is_disputed = record.digest.is_none()
                && copy_count < nodes.len()
                && copy_count < raft::majority(placement.replicas.len());
            let message = "Replicas have written different results, and none has a majority";
            is_disputed.then(|| {
                Cause::new(CauseCode::ResultsDisputed, message)
                    .with_nodes(nodes)
                    .with_epochs([epoch])
            })
        });
    causes.collect()
}
