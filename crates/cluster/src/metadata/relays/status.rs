//! The relays in the status and in the health verdict.

use std::collections::BTreeSet;

use asterism_cluster_api::{Cause, CauseCode, ClusterStatus, RelayReport, RelayStatus};
use asterism_envelope::RelayRole;
use asterism_protocol::Epoch;

use super::ring::find_zone_cause;
use crate::metadata::{Metadata, Observations};

const SPOOL_WARNING_PERCENT: u8 = 75;

/// Returns the members, and the other relays that report, each with its newest report.
pub(crate) fn describe_relays(
    metadata: &Metadata,
    observations: &Observations,
) -> Vec<RelayStatus> {
    let mut relays = Vec::from_iter(observations.iterate_relays().cloned());
    relays.sort_by_key(|relay| relay.last_seen_age_ms);
    relays.extend(metadata.iterate_relays().map(|(name, _)| RelayStatus {
        report: RelayReport {
            name: name.clone(),
            ..RelayReport::default()
        },
        ..RelayStatus::default()
    }));
    relays.sort_by(|left, right| left.report.name.cmp(&right.report.name));
    relays.dedup_by(|left, right| left.report.name == right.report.name);
    for relay in &mut relays {
        let record = metadata.relays.get(&relay.report.name);
        relay.role = record.map_or(RelayRole::Joining, |record| record.role);
        if let Some(record) = record {
            relay.zone.clone_from(&record.zone);
        }
    }
    let is_any_up = relays.iter().any(|relay| relay.is_up);
    relays.retain(|relay| match relay.role {
        RelayRole::Member | RelayRole::Leaving => true,
        RelayRole::Joining => {
            let has_record = metadata.relays.contains_key(&relay.report.name);
            has_record || relay.is_up || !is_any_up
        }
        RelayRole::Removed => false,
    });
    relays
}

fn expects_relays(observations: &Observations) -> bool {
    let mut reports = observations.nodes.values().filter_map(|node| node.report);
    reports.any(|report| report.health.relays.expects_relays)
}

/// Returns whether relays may store `epoch`, although a recovery has lost the names of all of them.
pub(crate) fn may_unknown_relays_store(
    metadata: &Metadata,
    observations: &Observations,
    epoch: Epoch,
) -> bool {
    metadata.relays.is_empty()
        && metadata.may_lost_history_store(epoch)
        && expects_relays(observations)
}

/// Returns `None` for a cluster without relays.
pub(crate) fn can_upload(observations: &Observations, relays: &[RelayStatus]) -> Option<bool> {
    let is_expected = !relays.is_empty() || expects_relays(observations);
    let accepts_uploads =
        |relay: &RelayStatus| (relay.spool.as_ref()).is_some_and(|spool| spool.accepts_uploads);
    is_expected.then(|| {
        relays
            .iter()
            .filter(|relay| relay.is_up)
            .any(accepts_uploads)
    })
}

pub(crate) fn list_relay_causes(
    metadata: &Metadata,
    observations: &Observations,
    status: &ClusterStatus,
) -> Vec<Cause> {
    let complete_nodes = Vec::from_iter(observations.nodes.iter().filter_map(|(&id, node)| {
        let known = &node.report?.health.relays;
        known.is_complete.then_some((id, known))
    }));
    let up_relays = status.relays.iter().filter(|relay| relay.is_up);
    let mut causes = Vec::from_iter(up_relays.clone().flat_map(list_faults));
    for (name, _) in (metadata.relays.iter()).filter(|(_, record)| record.awaits_handover()) {
        let message = format!(
            "Relay {name:?} was removed by force, and its neighbors have yet to replace its copies"
        );
        causes.push(Cause::new(CauseCode::RelaySingleCopy, message));
    }
    causes.extend(find_zone_cause(metadata));
    if complete_nodes.is_empty() {
        return causes;
    }
    if status.can_upload == Some(false) {
        let message =
            "No relay that reaches a collector is able to confirm, so clients cannot upload";
        causes.push(Cause::new(CauseCode::NoRelay, message));
    }
    let (up_count, expected_count) = (up_relays.count(), status.relays.len());
    if up_count < expected_count {
        let message = format!("Only {up_count} of {expected_count} relays report to a collector");
        causes.push(Cause::new(CauseCode::RelaySilent, message));
    }
    for (id, known) in complete_nodes {
        let heard = known.relays.iter().filter(|relay| relay.is_up);
        if BTreeSet::from_iter(heard.map(|relay| &relay.report.name)).len() < up_count {
            let message = "A collector does not hear from a relay that reports to others";
            causes.push(Cause::new(CauseCode::CollectorUnused, message).with_nodes([id]));
        }
    }
    causes
}

fn list_faults(RelayStatus { report, spool, .. }: &RelayStatus) -> impl Iterator<Item = Cause> {
    let usage_percent = report.spool_usage_percent;
    let is_untrusted = (report.fault.as_ref()).is_some_and(|fault| {
        fault.starts_with(asterism_cluster_api::RelayReport::UNTRUSTED_CERTIFICATE_PREFIX)
    });
    let faults = [
        (
            match is_untrusted {
                true => CauseCode::CertificateUntrusted,
                false => CauseCode::RelayUnhealthy,
            },
            (report.fault.as_ref()).map(|fault| format!("is unhealthy: {fault}")),
        ),
        (
            CauseCode::RelaySingleCopy,
            (report.has_single_copy).then(|| "has the only copy of confirmed envelopes".to_owned()),
        ),
        (
            CauseCode::RelayBacklog,
            (report.has_backlog).then(|| "cannot deliver its envelopes on time".to_owned()),
        ),
        (
            CauseCode::RelaySpoolFilling,
            (usage_percent >= SPOOL_WARNING_PERCENT)
                .then(|| format!("has used {usage_percent}% of the space for its spool")),
        ),
        (
            CauseCode::RelayFewSources,
            (spool.as_ref().filter(|spool| spool.is_below_min_sources)).map(|_| {
                "delays envelopes, because it has fewer than min_sources sources".to_owned()
            }),
        ),
    ];
    faults.into_iter().filter_map(|(code, text)| {
        Some(Cause::new(
            code,
            format!("Relay {:?} {}", report.name, text?),
        ))
    })
}
