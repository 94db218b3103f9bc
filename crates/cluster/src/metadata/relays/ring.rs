//! The ring of relays, the pairs that remain from earlier rings, and the zones of both.
//!
//! Two peers that are both missing delay a close, and two that both lose their disks mark it. So a
//! pair of an earlier ring is dropped as soon as both relays confirm that they share no file.

use std::collections::BTreeSet;

use asterism_cluster_api::{Cause, CauseCode, MIN_RELAY_ZONE_COUNT, RelayRing};
use asterism_envelope::RelayRole;

use super::{RelayChange, RelayRecord};
use crate::metadata::{Change, Metadata, Observations};

pub(super) fn plan_peer_removals(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    // A relay's claim holds only for the directive that it has answered.
    let reports = observations.nodes.values().filter_map(|node| node.report);
    let claims = BTreeSet::from_iter(
        (reports.filter(|report| report.metadata_version == metadata.version))
            .flat_map(|report| &report.health.relays.unused_pairs)
            .map(|(name, peer)| (name.as_str(), peer.as_str())),
    );
    let pairs = metadata.list_former_pairs().into_iter();
    let unused_pairs = pairs.filter(|&(name, peer)| {
        name < peer && claims.contains(&(name, peer)) && claims.contains(&(peer, name))
    });
    (unused_pairs
        .map(|(name, peer)| Change::Relay(name.into(), RelayChange::RemovePeer(peer.into()))))
    .collect()
}

/// Returns why the loss of one zone could destroy both copies of an envelope, or delay a close.
pub(super) fn find_zone_cause(metadata: &Metadata) -> Option<Cause> {
    let members = Vec::from_iter(metadata.iterate_ring_members());
    let zones = BTreeSet::from_iter(members.iter().map(|(_, record)| record.zone.as_str()));
    if zones.iter().all(|zone| zone.is_empty()) {
        let node_zones = metadata
            .iterate_storage_nodes()
            .map(|node| &node.member.zone);
        let message = "The nodes have zones but the relays have none, so both copies of an upload \
                       may be in one zone";
        return (members.len() > MIN_RELAY_ZONE_COUNT && BTreeSet::from_iter(node_zones).len() > 1)
            .then(|| Cause::new(CauseCode::RelayZonesMissing, message));
    }
    let message = if let Some((name, _)) = members.iter().find(|(_, record)| record.zone.is_empty())
    {
        format!("Relay {name:?} has no zone, so it may share one with its peers")
    } else if zones.len() < MIN_RELAY_ZONE_COUNT {
        format!("The relays are in the zones {zones:?}, expected at least {MIN_RELAY_ZONE_COUNT}")
    } else {
        metadata.iterate_relays().find_map(|(name, record)| {
            let peer = record.peers.keys().find(|&peer| {
                metadata.relays[peer].is_peer() && metadata.relays[peer].zone == record.zone
            })?;
            Some(format!(
                "The relays {name:?} and {peer:?} in zone {:?} may still share copies from an earlier ring",
                record.zone
            ))
        })?
    };
    Some(Cause::new(CauseCode::RelayZoneDependency, message))
}

impl Metadata {
    pub(super) fn build_ring(&self) -> RelayRing<'_> {
        let members = self.iterate_ring_members();
        RelayRing::new(members.map(|(name, record)| (name.as_str(), record.zone.as_str())))
    }

    /// Lists, in both orders, the peers that are no pair of the current ring, and whose disks are
    /// known to lack no file.
    pub(super) fn list_former_pairs(&self) -> Vec<(&str, &str)> {
        if !self.supports_v5() {
            return Vec::new();
        }
        let current_pairs = self.build_ring().list_pairs();
        let is_intact = |name: &str| {
            let record = &self.relays[name];
            record.role == RelayRole::Member && record.is_synchronized && !record.has_former_disk
        };
        let pairs = self.relays.iter().flat_map(|(name, record)| {
            (record.peers.keys()).map(move |peer| (name.as_str(), peer.as_str()))
        });
        (pairs
            .filter(|pair| !current_pairs.contains(pair) && is_intact(pair.0) && is_intact(pair.1)))
        .collect()
    }

    fn iterate_ring_members(&self) -> impl Iterator<Item = (&String, &RelayRecord)> {
        (self.relays.iter())
            .filter(|(_, record)| record.role == RelayRole::Member && !record.is_new())
    }
}
