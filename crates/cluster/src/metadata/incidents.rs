//! Past events that stay in the health verdict until an operator acknowledges them.
//!
//! A node reports an incident like any other cause, for as long as it has the evidence. The
//! metadata leader commits it, so that it outlives the evidence, the node and the epoch.

use std::collections::BTreeSet;

use asterism_cluster_api::{Acknowledgement, Cause, CauseCode, NodeId};
use asterism_protocol::Epoch;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::controller::create_lost_epoch;
use super::{Change, Metadata, Observations};

/// Further incidents are listed only while a node reports them.
const MAX_INCIDENT_COUNT: usize = 256;
/// Bounds the size of a log entry.
const MAX_LOST_EPOCHS_PER_ENTRY: usize = 64;
/// The incidents whose epochs may lack acknowledged reports.
const LOSS_CODES: [CauseCode; 3] = [
    CauseCode::OldDiskVoted,
    CauseCode::RelayEnvelopesLost,
    CauseCode::UndecodableData,
];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incident {
    cause: Cause,
    /// An acknowledged incident is kept, because a node may still report it.
    is_acknowledged: bool,
}

impl Metadata {
    /// Returns whether `cause` is committed, whether or not it is acknowledged.
    pub fn has_incident(&self, cause: &Cause) -> bool {
        let mut known = self.incidents.iter().map(|incident| &incident.cause);
        known.any(|known| {
            (&known.code, &known.nodes, &known.epochs) == (&cause.code, &cause.nodes, &cause.epochs)
        })
    }

    /// Returns whether any incident has `code`, whether or not it is acknowledged.
    pub(super) fn has_incident_code(&self, code: CauseCode) -> bool {
        self.incidents
            .iter()
            .any(|incident| incident.cause.has_code(code))
    }

    /// Returns whether a replica has skipped committed data of `epoch`.
    pub fn has_undecodable_data(&self, epoch: Epoch) -> bool {
        let mut causes = self.incidents.iter().map(|incident| &incident.cause);
        causes.any(|cause| {
            cause.has_code(CauseCode::UndecodableData) && cause.epochs.contains(&epoch)
        })
    }

    /// Returns whether an incident says that `epoch` may lack reports. It can precede the epoch's record.
    pub(super) fn has_loss_incident(&self, epoch: Epoch) -> bool {
        let causes = self.incidents.iter().map(|incident| &incident.cause);
        iterate_lossy_epochs(causes).any(|other| other == epoch)
    }

    pub fn iterate_open_incidents(&self) -> impl Iterator<Item = &Cause> {
        let incidents = self.incidents.iter();
        incidents
            .filter(|incident| !incident.is_acknowledged)
            .map(|incident| &incident.cause)
    }

    /// Iterates over the removed nodes that may still have sealed data of `epoch`.
    pub(super) fn iterate_unerased_nodes(&self, epoch: Epoch) -> impl Iterator<Item = NodeId> {
        self.iterate_open_incidents()
            .filter(|cause| cause.has_code(CauseCode::RemovedNodeNotErased))
            .flat_map(move |cause| {
                cause.nodes.iter().copied().filter(move |&node| {
                    cause.epochs.contains(&epoch) || self.may_lost_node_store(node, epoch)
                })
            })
    }

    pub(super) fn record_incident(&mut self, cause: Cause) {
        if self.has_incident(&cause) {
            return;
        }
        if self.incidents.len() >= MAX_INCIDENT_COUNT
            && let Some(index) = self.incidents.iter().position(|old| old.is_acknowledged)
        {
            self.incidents.remove(index);
        }
        self.incidents.push(Incident {
            cause,
            is_acknowledged: false,
        });
    }

    pub(super) fn acknowledge_incidents(
        &mut self,
        Acknowledgement { code, node }: Acknowledgement,
    ) -> Result<(), String> {
        let mut match_count = 0;
        for incident in &mut self.incidents {
            let cause = &incident.cause;
            if cause.code == code && node.is_none_or(|node| cause.nodes.contains(&node)) {
                incident.is_acknowledged = true;
                match_count += 1;
            }
        }
        if match_count == 0 {
            let suffix = node.map_or(String::new(), |node| format!(" and node {node}"));
            return Err(format!(
                "no incident has code {code:?}{suffix}; any other cause clears with its remedy"
            ));
        }
        Ok(())
    }
}

/// Commits the incidents that nodes report, and marks the epochs that have lost reports in them.
pub(super) fn plan_incidents(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let lossy_epochs =
        iterate_lossy_epochs(iterate_reported_causes(observations)).filter(|epoch| {
            (metadata.epochs.get(epoch)).is_some_and(|record| !record.has_lost_reports)
        });
    iterate_reported_causes(observations)
        .filter(|cause| cause.is_incident && !metadata.has_incident(cause))
        .take(MAX_INCIDENT_COUNT.saturating_sub(metadata.iterate_open_incidents().count()))
        .map(|cause| Change::RecordIncident(cause.clone()))
        .chain(lossy_epochs.map(Change::MarkLostReports))
        .collect()
}

/// Adds a record for each epoch that has lost reports in an incident, but was skipped because its
/// grace period had ended. The incident may be committed before or after that skip.
pub(super) fn plan_skipped_epochs(
    metadata: &Metadata,
    observations: &Observations,
    rng: &mut StdRng,
) -> Vec<Change> {
    // A disk that is accepted at the first start names epochs from before the cluster existed.
    let follows_first_epoch = |epoch: Epoch| {
        let id = epoch.schedule_id();
        let first_recorded = metadata.epochs.range(id.get_epochs()).next();
        (metadata
            .expired_below
            .get(id)
            .previous()
            .or(first_recorded.map(|(&first, _)| first)))
        .is_some_and(|first| first < epoch)
    };
    let committed_causes = metadata.incidents.iter().map(|incident| &incident.cause);
    let causes = committed_causes.chain(iterate_reported_causes(observations));
    let epochs = iterate_lossy_epochs(causes).filter(|&epoch| {
        follows_first_epoch(epoch)
            && epoch < metadata.next_epoch
            && !metadata.epochs.contains_key(&epoch)
    });
    let changes = BTreeSet::from_iter(epochs).into_iter().map(|epoch| {
        Change::RecordLostEpoch(epoch, create_lost_epoch(metadata, observations, epoch, rng))
    });
    changes.take(MAX_LOST_EPOCHS_PER_ENTRY).collect()
}

fn iterate_reported_causes<'a>(observations: &'a Observations) -> impl Iterator<Item = &'a Cause> {
    let reports = observations.nodes.values().filter_map(|node| node.report);
    reports.flat_map(|report| &report.health.causes)
}

fn iterate_lossy_epochs<'a>(
    causes: impl Iterator<Item = &'a Cause>,
) -> impl Iterator<Item = Epoch> {
    causes
        .filter(|cause| LOSS_CODES.iter().any(|&code| cause.has_code(code)))
        .flat_map(|cause| cause.epochs.iter().copied())
}

/// Returns the incident that must be committed with the removal of `node`, if the node is down and
/// so cannot delete its sealed data.
pub(super) fn plan_unerased_removal(
    metadata: &Metadata,
    observations: &Observations,
    node: NodeId,
) -> Option<Change> {
    let record = metadata.members.get(&node)?;
    let has_stored_data = record.member.is_storage && record.disk_id.is_some();
    if !has_stored_data || observations.get_report(node).is_some() {
        return None;
    }
    // The placements no longer name the node, so any epoch that is not closed may be on its disk.
    let epochs = (metadata.iterate_pending_deletions())
        .filter_map(|(epoch, other)| (other == node).then_some(epoch))
        .chain(metadata.iterate_live_epochs().map(|(epoch, _)| epoch))
        .chain(metadata.reserved_keys.keys().copied());
    let message = "A node was removed while it was down, so its disk may still hold sealed reports";
    let cause = Cause::new(CauseCode::RemovedNodeNotErased, message);
    Some(Change::RecordIncident(
        cause.with_nodes([node]).with_epochs(epochs),
    ))
}
