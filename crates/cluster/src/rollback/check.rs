//! A witness's check of each start of a peer.
//!
//! Every frame carries the sender's fsynced log positions, and each node stores the highest that
//! it has seen. A peer that starts with lower ones has lost records: its frames are ignored, and
//! it is told to abandon its disk.

use std::sync::Arc;

use asterism_cluster_api::NodeId;

use super::{RollbackDetector, RollbackScope};
use crate::ids::{LogId, LogPositions};
use crate::message::{Ping, RollbackCheck, UnwitnessedStart};
use crate::metadata::{Metadata, Tombstone};
use crate::node_state::PeerDisk;

/// Earlier disks of a peer are remembered too, because a copy of one may come back.
const REMEMBERED_DISK_COUNT: usize = 8;
/// The number of a peer's starts whose delayed pings are recognized.
const REMEMBERED_BOOT_COUNT: usize = 64;

impl RollbackDetector {
    /// Acts on what `ping` says about rollbacks, and returns the check of its sender.
    pub fn exchange_checks(
        &mut self,
        scope: &mut RollbackScope,
        sender: NodeId,
        boot_id: u64,
        ping: &Ping,
        is_forwarded: bool,
    ) -> RollbackCheck {
        if !self.admit_identity(scope, sender, &ping.rollback.identity) {
            return RollbackCheck {
                boot_id,
                is_rolled_back: true,
            };
        }
        if self.start_ms.is_none() {
            self.get_start_ms(scope, ping.unix_ms);
            scope.peers.request_pings();
        }
        if let Some(disk) = scope.get_peer_disk_mut(sender, ping.disk_id) {
            self.remember_admitted_boot(sender, disk.boot_id);
        }
        for (node, start) in &ping.rollback.unwitnessed_starts {
            if *node == sender
                && Some(start.start_ms) == ping.rollback.start_ms
                && !self.is_known_start(scope, sender, boot_id, start)
            {
                scope.order_running_start(sender, boot_id, start);
            }
        }
        self.inspect_unwitnessed_starts(scope, &ping.rollback.unwitnessed_starts);
        let is_rolled_back = !scope.admit_boot(sender, boot_id, ping);
        // An old disk knows only old states of its peers, so its check of this node is ignored.
        if !is_rolled_back {
            match ping
                .rollback_check
                .filter(|check| check.boot_id == self.boot_id)
            {
                Some(check) if check.is_rolled_back => self.handle_rollback(scope, sender, ping),
                Some(_) => scope.peers.record_verification(sender, self.boot_id),
                None => {}
            }
            scope.store_unwitnessed_starts(sender, ping);
            self.record_evidence(scope, sender, boot_id, ping, is_forwarded);
        }
        RollbackCheck {
            boot_id,
            is_rolled_back,
        }
    }

    fn remember_admitted_boot(&mut self, sender: NodeId, boot_id: u64) {
        let boot_ids = self.admitted_boot_ids.entry(sender).or_default();
        if !boot_ids.contains(&boot_id) {
            boot_ids.push_front(boot_id);
            boot_ids.truncate(REMEMBERED_BOOT_COUNT);
        }
    }

    /// Returns whether this node has admitted `start`, which ran as `boot_id`, or a successor that
    /// has its record. A delayed ping of such a start has lower log positions without a rollback.
    fn is_known_start(
        &self,
        scope: &RollbackScope,
        sender: NodeId,
        boot_id: u64,
        start: &UnwitnessedStart,
    ) -> bool {
        let is_same_start = |(_, other): &(NodeId, UnwitnessedStart)| {
            (other.disk_id, other.start_ms) == (start.disk_id, start.start_ms)
                && other.boot_positions == start.boot_positions
        };
        (self.admitted_boot_ids.get(&sender)).is_some_and(|boot_ids| boot_ids.contains(&boot_id))
            || scope.peers.get_last_ping(sender).is_some_and(|(ping, _)| {
                ping.rollback.start_ms != Some(start.start_ms)
                    && ping.rollback.unwitnessed_starts.iter().any(is_same_start)
            })
    }

    /// Takes the claim of `witness` that this disk is old. Each of its pings repeats the claim.
    fn handle_rollback(&mut self, scope: &mut RollbackScope, witness: NodeId, ping: &Ping) {
        let is_current = |metadata: &Arc<Metadata>| metadata.is_current_disk(witness, ping.disk_id);
        if !self.resolve_fork(scope, &ping.rollback) && scope.sync.metadata().is_none_or(is_current)
        {
            let cause = format!("node {witness} has seen a later state of this disk");
            self.abandon_old_disk(scope, &cause);
        }
    }

    /// Finds a copy of a disk that another one has replaced, although all its witnesses may have
    /// been replaced too. Only a current disk gets replicas, so one with replicas was current before.
    /// Call it for each new version of the metadata, before the replicas are reconciled.
    pub fn check_current_disk(&mut self, scope: &mut RollbackScope, metadata: &Metadata) {
        let state = &scope.state.current;
        // An earlier version can only come from a majority of old disks.
        if metadata.version > state.bootstrapped_version
            && metadata.members.contains_key(&state.node_id)
            && !metadata.is_current_disk(state.node_id, state.disk_id)
            && !state.replicas.is_empty()
        {
            self.abandon_old_disk(scope, "this node has had another disk since");
        }
    }

    /// Continues like an empty disk, which is no witness of earlier states.
    fn abandon_old_disk(&mut self, scope: &mut RollbackScope, cause: &str) {
        scope.state.current.peer_disks.clear();
        scope.peers.forget_rollback_checks();
        self.abandon_disk(scope, cause);
    }
}

impl RollbackScope<'_> {
    /// The `start` that runs as `boot_id` is later than any other that this node has admitted,
    /// whatever the clocks showed. While another one is up, the ping may come from its predecessor.
    fn order_running_start(&mut self, sender: NodeId, boot_id: u64, start: &UnwitnessedStart) {
        let is_up = self.peers.is_up(sender, self.context.now_ms());
        let disk = self.get_peer_disk_mut(sender, start.disk_id);
        if let Some(disk) = disk.filter(|disk| disk.boot_id != boot_id && !is_up) {
            let (starts, limit_ms) = (&mut disk.starts, start.start_ms.saturating_sub(1));
            starts.admitted_start_ms = starts.admitted_start_ms.map(|ms| ms.min(limit_ms));
            if starts.inspected_start.0 > start.start_ms {
                starts.inspected_start.0 = limit_ms;
            }
        }
    }

    /// Records the start `boot_id` of `sender`, unless its disk lacks something seen before.
    fn admit_boot(&mut self, sender: NodeId, boot_id: u64, ping: &Ping) -> bool {
        let disks = self.state.current.peer_disks.entry(sender).or_default();
        if disks.iter().all(|disk| disk.disk_id != ping.disk_id) {
            disks.drain(..(disks.len() + 1).saturating_sub(REMEMBERED_DISK_COUNT));
            disks.push(PeerDisk {
                disk_id: ping.disk_id,
                boot_id,
                log_positions: LogPositions::new(),
                starts: Default::default(),
            });
        }
        let disk = disks.iter_mut().find(|disk| disk.disk_id == ping.disk_id);
        let disk = disk.expect("a missing disk was added");
        if disk.starts.forked_groups.is_some() {
            if !ping
                .rollback
                .has_resolved_start(sender, disk.starts.admitted_start_ms)
            {
                return false;
            }
            disk.starts.forked_groups = None;
            disk.log_positions.clear();
        }
        let is_intact = disk.boot_id == boot_id
            || list_shorter_logs(&disk.log_positions, &ping.boot_positions, &ping.tombstone)
                .is_empty();
        if is_intact {
            disk.log_positions
                .retain(|&log, _| !is_closed(log, &ping.tombstone));
            // A start on a clock that is behind must not seem older than the starts before it.
            if disk.boot_id != boot_id || disk.starts.admitted_start_ms.is_none() {
                let unix_ms = self.context.now.unix_ms;
                disk.starts.admitted_start_ms = ping.rollback.start_ms.map(|ms| ms.max(unix_ms));
            }
            disk.boot_id = boot_id;
        }
        is_intact
    }
}

/// Returns the logs that a start found shorter than `earlier_positions`.
pub(super) fn list_shorter_logs(
    earlier_positions: &LogPositions,
    boot_positions: &LogPositions,
    tombstone: &Tombstone,
) -> Vec<LogId> {
    let is_shorter = |&(&log, seen): &(&LogId, &u64)| {
        boot_positions.get(&log).unwrap_or(&0) < seen && !is_closed(log, tombstone)
    };
    let logs = earlier_positions.iter().filter(is_shorter);
    logs.map(|(&log, _)| log).collect()
}

fn is_closed(log: LogId, tombstone: &Tombstone) -> bool {
    matches!(log, LogId::Epoch(epoch) if tombstone.contains(epoch))
}
