//! A majority that was declared lost, and has continued without hearing of the recovery.
//!
//! Its nodes cannot tell that from a return after a power loss, so they acknowledge reports. Each
//! names the affected epochs when it first reads the recovered metadata, which makes it delete them.

use std::collections::BTreeSet;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;
use asterism_storage::FormatVersion;

use super::RollbackScope;
use crate::ids::{LogId, RaftGroupId};
use crate::message::{Frame, Ping};
use crate::metadata::Metadata;
use crate::node_state::PeerDisk;
use crate::recovery::Generation;

impl RollbackScope<'_> {
    /// Must precede every effect of `metadata` on the node state.
    pub fn record_abandoned_epochs(
        &mut self,
        metadata: &Metadata,
        stored_epochs: &BTreeSet<Epoch>,
    ) {
        let state = &self.state.current;
        let (node, version) = (state.node_id, state.bootstrapped_version);
        if Generation::from_counter(version) >= Generation::from_counter(metadata.version) {
            return;
        }
        let has_started = |epoch: Epoch| {
            let mut replicas = self.replicas.range(LogId::Epoch(epoch).groups());
            state.tombstone.has_started(epoch) || replicas.any(|(_, own)| own.has_reports())
        };
        let is_abandoned = |epoch: Epoch| {
            let record = metadata.epochs.get(&epoch);
            self.sync.is_removed(node) || record.is_none_or(|new| new.created_version > version)
        };
        let closed_epochs = self.results.iterate_stored().map(|result| result.epoch);
        let epochs = (stored_epochs.iter().copied().chain(closed_epochs))
            .filter(|&epoch| has_started(epoch) && is_abandoned(epoch));
        self.record_unmarked_epochs(metadata, node, epochs.collect());
    }

    pub(super) fn list_abandoned_epochs(&self) -> BTreeSet<Epoch> {
        let found_forks = &self.state.current.rollback.found_forks;
        (found_forks.get(&self.context.node_id).cloned()).unwrap_or_default()
    }

    /// Takes the abandoned epochs in a `ping` of `frame`. The leader reads no report of a removed node.
    pub fn record_lost_node_epochs(&mut self, sender: NodeId, frame: &Frame, ping: &Ping) {
        let sync = &self.sync;
        if let Some(metadata) = sync
            .metadata()
            .filter(|own| own.is_lost_node(sender))
            .cloned()
        {
            let mut epochs = ping.rollback.abandoned_epochs.clone();
            // An earlier release names none, but only a majority starts an epoch or elects a leader.
            if frame.version < FormatVersion::V4 {
                let known_epochs = metadata.epochs.keys().copied();
                epochs.extend(known_epochs.filter(|&epoch| ping.tombstone.has_started(epoch)));
                let mut lost_peers = Vec::from_iter((1..metadata.next_node_id.0).map(NodeId));
                lost_peers.retain(|&node| node != sender && metadata.is_lost_node(node));
                let known_disks = self.state.current.peer_disks.get(&sender);
                epochs.extend(list_led_epochs(
                    &ping.led_groups,
                    &ping.unreachable_peers,
                    &lost_peers,
                    frame,
                    known_disks.map_or(&[], Vec::as_slice),
                ));
            }
            let epochs = epochs.range(..=sync.current_epoch()).copied().collect();
            self.record_unmarked_epochs(&metadata, sender, epochs);
        }
    }

    fn record_unmarked_epochs(
        &mut self,
        metadata: &Metadata,
        node: NodeId,
        mut epochs: BTreeSet<Epoch>,
    ) {
        let found_forks = &mut self.state.current.rollback.found_forks;
        epochs.retain(|&epoch| {
            metadata.may_hide_loss(epoch)
                && !(found_forks.get(&node)).is_some_and(|known| known.contains(&epoch))
        });
        if !epochs.is_empty() {
            tracing::error!(%node, ?epochs, "a node has served epochs outside the recovered cluster");
            found_forks.entry(node).or_default().extend(epochs);
            self.state.request_save();
        }
    }
}

/// Returns the epochs of a lost node's `led_groups`, unless it hears none of `lost_peers`. A node
/// that resumes from a pause still leads until its election timeout, but commits nothing alone.
///
/// Buffered frames can make it hear a peer that has died. So an epoch is also left out if `frame` has
/// the start and the log position that `known_disks` had before the recovery.
fn list_led_epochs(
    led_groups: &[(RaftGroupId, u64)],
    unreachable_peers: &[NodeId],
    lost_peers: &[NodeId],
    frame: &Frame,
    known_disks: &[PeerDisk],
) -> Vec<Epoch> {
    if lost_peers
        .iter()
        .all(|node| unreachable_peers.contains(node))
    {
        return Vec::new();
    }
    let known_disk = (known_disks.iter()).find(|disk| disk.boot_id == frame.boot_id);
    let may_have_new_records = |epoch: &Epoch| {
        let log = LogId::Epoch(*epoch);
        let known_position = known_disk.and_then(|disk| disk.log_positions.get(&log));
        known_position.is_none() || known_position != frame.log_positions.get(&log)
    };
    let epochs = led_groups.iter().filter_map(|(group, _)| group.epoch());
    epochs.filter(may_have_new_records).collect()
}

#[cfg(test)]
mod tests {
    use asterism_shard::ShardId;

    use super::*;
    use crate::ids::DiskId;

    const EPOCH: Epoch = Epoch(1);
    const LOST_PEERS: [NodeId; 2] = [NodeId(2), NodeId(3)];
    const KNOWN_BOOT_ID: u64 = 7;
    const KNOWN_POSITION: u64 = 4096;

    /// Returns whether the ping of a lost leader, whose log of `EPOCH` ends at `position`, marks it.
    fn is_marked(unreachable_peers: &[NodeId], boot_id: u64, position: u64) -> bool {
        let known_disk = PeerDisk {
            disk_id: DiskId(1),
            boot_id: KNOWN_BOOT_ID,
            log_positions: [(LogId::Epoch(EPOCH), KNOWN_POSITION)].into(),
            starts: Default::default(),
        };
        let frame = Frame {
            version: FormatVersion::V3,
            boot_id,
            log_positions: [(LogId::Epoch(EPOCH), position)].into(),
            metadata_version: 1,
            messages: Vec::new(),
        };
        let led_groups = [(RaftGroupId::Shard(EPOCH, ShardId(0)), 2)];
        let known_disks = [known_disk];
        list_led_epochs(
            &led_groups,
            unreachable_peers,
            &LOST_PEERS,
            &frame,
            &known_disks,
        ) == [EPOCH]
    }

    #[test]
    fn lost_leader_marks_its_epoch_only_if_it_hears_another_lost_node() {
        assert!(!is_marked(&LOST_PEERS, KNOWN_BOOT_ID, 2 * KNOWN_POSITION));
        assert!(is_marked(
            &LOST_PEERS[..1],
            KNOWN_BOOT_ID,
            2 * KNOWN_POSITION
        ));
    }

    #[test]
    fn resumed_lost_leader_does_not_mark_an_epoch_whose_log_is_unchanged() {
        assert!(!is_marked(&[], KNOWN_BOOT_ID, KNOWN_POSITION));
        assert!(is_marked(&[], KNOWN_BOOT_ID + 1, KNOWN_POSITION));
    }

    /// The new record is a vote. A ping of release 0.3 does not tell it from an acknowledged report.
    #[test]
    #[should_panic(expected = "a complete epoch is marked")]
    fn known_issue_vote_of_a_resumed_lost_node_of_0_3_marks_the_epoch() {
        let position = 2 * KNOWN_POSITION;
        assert!(
            !is_marked(&[], KNOWN_BOOT_ID, position),
            "a complete epoch is marked"
        );
    }
}
