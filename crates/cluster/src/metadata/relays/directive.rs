//! The answer to a relay's report.

use asterism_cluster_api::{Cause, CauseCode, NodeId, get_envelope_key};
use asterism_envelope::{RelayDirective, RelayEpochState, RelayRole, RelaySync, WitnessDirective};
use asterism_protocol::Epoch;

use super::RelayTracker;
use crate::metadata::Metadata;

/// The low bits of a revision are the number of metrics.
pub(super) const METRIC_COUNT_BITS: u32 = 16;

impl Metadata {
    /// Returns a number that grows with the metric list. A recovery can shorten that list, so the
    /// number of recoveries is its upper half: a relay's revision then blocks no batch for good.
    pub fn get_revision(&self) -> u32 {
        let generation = (self.version >> u32::BITS) as u32 * u32::from(self.supports_v3());
        (generation << METRIC_COUNT_BITS) + self.metrics.len() as u32
    }

    pub fn create_relay_directive(
        &self,
        sync: &RelaySync,
        tracker: &RelayTracker,
        now_ms: u64,
    ) -> RelayDirective {
        if self.is_foreign_relay(sync) {
            return RelayDirective {
                is_foreign: Some(true),
                ..RelayDirective::default()
            };
        }
        let RelaySync {
            report,
            spool,
            directive_version,
            directive_peers,
            ..
        } = sync;
        let record = self.relays.get(&report.name);
        // The close of any other epoch does not wait for a silent relay.
        let known_keys = self.iterate_open_keys().filter(|(epoch, _)| {
            record.is_none_or(|record| !record.is_silent || record.stored_epochs.contains(epoch))
                && (self.epochs.contains_key(epoch) || !self.facts.unlogged_keys.contains(epoch))
        });
        let open_epochs = known_keys.map(|(epoch, hash_key)| {
            let key = get_envelope_key(hash_key);
            match self.is_draining(epoch) {
                true => (epoch, RelayEpochState::Draining(key)),
                false => (epoch, RelayEpochState::Open(key)),
            }
        });
        let closed_epochs =
            (spool.stored_epochs.iter()).filter(|&&epoch| self.is_closed_to_relays(epoch));
        let closed_epochs = closed_epochs.map(|&epoch| (epoch, RelayEpochState::Closed));
        let peers = record.iter().filter(|record| !record.is_new());
        let peers = peers.flat_map(|record| record.peers.keys());
        let removed_peers = peers
            .clone()
            .filter(|&name| self.relays[name].awaits_handover());
        // A relay that restarts would wait in vain to synchronize with a removed one.
        let peers = peers.filter(|&name| self.relays[name].is_peer());
        let get_idle_ms = |name| tracker.get_idle_ms(name, self.relays[name].disk_id, now_ms);
        // The relay may have the only record of these, so it keeps them until they are committed.
        let lost_peers = self.select_lost_relays(directive_peers, *directive_version);
        let successors = self.build_ring().list_successors(&report.name);
        let former_pairs = self.list_former_pairs().into_iter();
        let mut disk = tracker.get_disk_version(&report.name, spool.disk_id);
        if record.is_some_and(|record| record.has_former_disk && record.disk_id == spool.disk_id) {
            disk.version = u64::MAX;
        }
        RelayDirective {
            cluster_id: self.relay_cluster_id,
            is_foreign: Some(false),
            acknowledged_losses: (spool.lost_epochs.iter().copied())
                .filter(|&epoch| self.is_relay_loss_acknowledged(epoch))
                .collect(),
            // The node adds them, because they include its own ID.
            witnesses: None,
            version: self.version,
            role: match self.get_relay_role(&report.name, spool.disk_id) {
                // After a recovery, the relay may have the only record of its removal.
                RelayRole::Joining if spool.is_removed => RelayRole::Removed,
                role => role,
            },
            disk: Some(disk),
            checked_disk_version: 0,
            committed_disk_version: (record.filter(|record| record.disk_id == spool.disk_id))
                .map_or(0, |record| record.disk_version),
            incomplete_epochs: (self.epochs.iter())
                .filter(|&(&epoch, record)| {
                    (record.has_lost_reports || record.is_incomplete)
                        && !self.is_closed_to_relays(epoch)
                })
                .map(|(&epoch, _)| epoch)
                .collect(),
            is_synchronized: record.is_some_and(|record| record.is_synchronized),
            has_unrestored_epochs: record
                .is_some_and(|record| !record.unrestored_epochs.is_empty()),
            outage_ids: record.map_or_else(Default::default, |record| record.outage_ids.clone()),
            successors: successors.into_iter().map(str::to_owned).collect(),
            relays: (self.relays.iter())
                .filter(|(_, record)| record.is_peer())
                .map(|(name, _)| name.clone())
                .collect(),
            former_peers: (former_pairs.filter(|&(name, _)| name == report.name))
                .map(|(_, peer)| peer.to_owned())
                .collect(),
            peers: peers.clone().chain(lost_peers).cloned().collect(),
            intact_peer_disk_ids: (peers.clone())
                .filter(|&name| {
                    let peer = &self.relays[name];
                    peer.role != RelayRole::Joining && peer.unrestored_epochs.is_empty()
                })
                .map(|name| (name.clone(), self.relays[name].disk_id))
                .collect(),
            removed_peers: removed_peers.cloned().collect(),
            peer_idle_ms: peers
                .filter_map(|name| Some((name.clone(), get_idle_ms(name)?)))
                .collect(),
            epochs: open_epochs.chain(closed_epochs).collect(),
        }
    }

    /// Returns the witnesses without the randomness replicas, which only the collector knows. The voters of
    /// the metadata come first, because they are spread over the zones.
    pub fn create_witness_directive(&self, own_id: NodeId) -> WitnessDirective {
        let mut ids = Vec::from_iter(self.members.keys().copied());
        ids.sort_by_key(|id| !self.placement.replicas.contains(id));
        WitnessDirective {
            node_id: own_id.0,
            node_ids: ids.into_iter().map(|id| id.0).collect(),
            ..WitnessDirective::default()
        }
    }

    /// A commit of the incident would not suffice, because a recovery can lose that.
    fn is_relay_loss_acknowledged(&self, epoch: Epoch) -> bool {
        let is_same = |cause: &Cause| {
            cause.has_code(CauseCode::RelayEnvelopesLost) && cause.epochs == [epoch]
        };
        self.has_relay_loss(epoch) && !self.iterate_open_incidents().any(is_same)
    }

    pub(super) fn get_relay_role(&self, name: &str, disk_id: u64) -> RelayRole {
        let record = (self.relays.get(name)).filter(|record| record.disk_id == disk_id);
        record.map_or(RelayRole::Joining, |record| record.role)
    }
}
