//! Keeps a node with an old copy of its disk from undoing its votes and acknowledgements.
//!
//! A *witness* is a peer that may have received one of those. It stores the node's log positions,
//! and rejects a start with lower ones (`check`). A witness may be down, so each start first waits
//! for the witnesses that matter, and catches up before it votes (`quarantine`). The report log can
//! take their place (`store_scan`, `log_proof`).
//!
//! No timeout ends that wait, only `recover`. If the witnesses may have forgotten too, an epoch without
//! a log is marked (`unlogged_marks`). A disk that lacks only entries of which the log knows nothing
//! does vote. If a witness later proves that rollback, the history has forked (`fork`, `comparison`).
//!
//! See `journal/rollback-detection.md`, `journal/timelines.md` and `journal/votes-without-a-timeout.md`.

mod abandoned;
mod check;
mod comparison;
mod deferred_marks;
mod fork;
mod identity;
mod log_proof;
mod logged_epochs;
mod quarantine;
mod store_scan;
mod unlogged_marks;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use asterism_cluster_api::{Cause, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::FormatVersion;
use rand::RngExt;

pub(crate) use self::identity::ClusterIdentity;
use self::quarantine::{PeerRun, Quarantine};
use crate::context::{Context, Signal};
use crate::control::RandomnessObserver;
use crate::files::ResultStore;
use crate::ids::{DiskId, LogPositions, RaftGroupId};
use crate::log::{LogSummary, LogTail};
use crate::message::{RollbackPing, RollbackRisk};
use crate::metadata::Tombstone;
use crate::metadata_sync::MetadataSync;
use crate::node_state::NodeState;
use crate::peers::PeerTable;
use crate::recovery::Generation;
use crate::replica::ReplicaSet;
use crate::state_file::StateFile;
use crate::tuning::TICK_INTERVAL_MS;

/// How long a starting node waits for the checks of peers that do not answer.
const CHECK_TIMEOUT_TICKS: u64 = 2000 / TICK_INTERVAL_MS;

/// The components that the detector reads, and changes when it finds a rollback.
pub(crate) struct RollbackScope<'a> {
    pub context: &'a mut Context,
    pub state: &'a mut StateFile,
    pub sync: &'a mut MetadataSync,
    pub peers: &'a mut PeerTable,
    pub replicas: &'a mut ReplicaSet,
    pub results: &'a ResultStore,
    pub randomness: &'a RandomnessObserver,
}

/// The state of one start.
#[derive(Default)]
pub(crate) struct RollbackDetector {
    boot_id: u64,
    boot_positions: LogPositions,
    tick_count: u64,
    is_verified: bool,
    /// Orders this start among those of the disk. `None` until a peer has shown its clock.
    start_ms: Option<u64>,
    /// The logs of the replicas as the node found them, with the closed epochs at that time.
    boot_logs: BTreeMap<RaftGroupId, LogSummary>,
    boot_tombstone: Tombstone,
    /// The last version of the metadata that the disk had seen then.
    boot_version: u64,
    /// True if the files are those of `init`, or release 0.3 has left them in place. Each node of a new
    /// cluster, and the only node of an upgraded one, starts so without a witness.
    is_first_start: bool,
    /// True if the disk has everything that its last run has acknowledged.
    has_stop_record: bool,
    /// True if running peers have shown that the replica of the metadata has forgotten no commit, or
    /// `recover` has combined it with the report log.
    is_metadata_vouched: bool,
    /// When the first mark needed the time of the randomness service.
    service_wait_start_ms: Option<u64>,
    quarantine: Quarantine,
    scan: store_scan::StoreScan,
    replay_requests: BTreeMap<Epoch, log_proof::ReplayRequest>,
    /// The groups in which this node may take part without restriction.
    admitted_groups: BTreeSet<RaftGroupId>,
    /// The nodes that have sent a Raft message to a replica before it was admitted.
    raft_senders: BTreeSet<(RaftGroupId, NodeId)>,
    peer_runs: BTreeMap<NodeId, PeerRun>,
    /// The starts of each peer that this node has admitted, the latest first.
    admitted_boot_ids: BTreeMap<NodeId, VecDeque<u64>>,
    has_resolved_fork: bool,
    /// The peers whose last ping came from a disk of another cluster.
    foreign_peers: BTreeSet<NodeId>,
    /// The groups in which a candidate has lacked a committed entry of this node's replica.
    forked_groups: BTreeSet<RaftGroupId>,
    /// When the mark of each unverified epoch may be requested again.
    mark_requests_ms: BTreeMap<Epoch, u64>,
    /// For each found fork and logged epoch, its first `replay_count` and when the next request is due.
    fork_replays: BTreeMap<(NodeId, asterism_protocol::Epoch), (u64, u64)>,
}

impl RollbackDetector {
    pub fn new(
        boot_id: u64,
        boot_positions: LogPositions,
        boot_logs: BTreeMap<RaftGroupId, LogSummary>,
        state: &NodeState,
        has_stop_record: bool,
    ) -> Self {
        Self {
            boot_id,
            has_stop_record,
            boot_positions,
            boot_logs,
            boot_tombstone: state.tombstone.clone(),
            boot_version: state.bootstrapped_version,
            // Release 0.1 has recorded no origin, so its files look like copies.
            is_first_start: state.clock.is_none()
                || state.cluster_version == FormatVersion::V1
                || state.cluster_version < FormatVersion::V5
                    && state.rollback.risk != RollbackRisk::Copied,
            ..Self::default()
        }
    }

    pub fn boot_id(&self) -> u64 {
        self.boot_id
    }

    /// The log positions that this start has found.
    pub fn boot_positions(&self) -> &LogPositions {
        &self.boot_positions
    }

    /// True once the peers have had the chance to object to the disk. No replica runs before.
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Returns false if this node's metadata may be older than the report log's.
    pub fn is_metadata_vouched(&self) -> bool {
        self.is_metadata_vouched
    }

    pub fn handle_tick(&mut self, scope: &mut RollbackScope) {
        self.tick_count += 1;
        self.is_verified = self.is_verified
            || self.tick_count > CHECK_TIMEOUT_TICKS
            || scope.peers.have_all_verified(self.boot_id);
        (scope.state.current)
            .record_own_positions(self.boot_id, scope.replicas.get_log_positions());
        self.tick_quarantine(scope);
        self.is_metadata_vouched |= self.is_recovered(scope, RaftGroupId::Metadata);
        self.tick_deferred_marks(scope);
        self.prune_rollback_record(scope);
    }

    /// Discards every Raft identity of this disk, because it may have lost a vote or an entry. The
    /// node rejoins every group with a new disk ID, and the old files stay until it has caught up.
    fn abandon_disk(&mut self, scope: &mut RollbackScope, cause: &str) {
        tracing::error!(
            cause,
            "the data directory is old or damaged; rebuilding all replicas from peers"
        );
        let (context, state) = (&mut *scope.context, &mut scope.state.current);
        context.counters.repair_count += 1;
        scope.replicas.remove_all(context);
        state.disk_id = DiskId::new_random(&mut context.rng);
        state.replicas.clear();
        state.computed_results.clear();
        state.rollback.risk = RollbackRisk::None;
        state.rollback.unwitnessed_starts.clear();
        scope.state.request_save();
        self.peer_runs
            .values_mut()
            .for_each(PeerRun::forget_trusted_ping);
        *self = Self {
            boot_id: context.rng.random(),
            peer_runs: std::mem::take(&mut self.peer_runs),
            admitted_boot_ids: std::mem::take(&mut self.admitted_boot_ids),
            ..Self::default()
        };
        context.send_signal(Signal::DiskAbandoned);
        scope.sync.revoke_readiness(context);
        scope.peers.request_pings();
        scope
            .replicas
            .reconcile_replicas(context, scope.state, scope.sync);
    }

    pub fn list_causes(
        &self,
        state: &NodeState,
        sync: &MetadataSync,
    ) -> impl Iterator<Item = Cause> {
        let forks = state
            .rollback
            .found_forks
            .iter()
            .filter_map(|(&node, epochs)| {
                let epochs =
                    logged_epochs::select_marked_epochs(state, sync.metadata()?, node, epochs);
                Some(fork::create_fork_cause(node, &epochs))
            });
        let members = Vec::from_iter(state.addresses.keys().copied());
        (forks.chain(self.describe_witness_wait(state)))
            .chain(self.describe_foreign_peers(&members))
    }

    pub fn create_rollback_ping(
        &mut self,
        scope: &mut RollbackScope,
        receiver: NodeId,
    ) -> RollbackPing {
        let peer_disk = scope
            .peers
            .get_rollback_check(receiver)
            .and_then(|(disk_id, _)| {
                let mut disks = scope.state.current.peer_disks.get(&receiver)?.iter();
                disks.find(|disk| disk.disk_id == disk_id)
            });
        RollbackPing {
            admitted_start_ms: peer_disk.and_then(|disk| disk.starts.admitted_start_ms),
            is_quarantined: scope.is_quarantined(),
            abandoned_epochs: scope.list_abandoned_epochs(),
            evidence: self.collect_evidence(scope, receiver),
            unwitnessed_starts: scope.list_unwitnessed_starts(receiver),
            start_ms: self.start_ms,
            has_gap_quorum: false,
            identity: (scope
                .get_known_metadata()
                .filter(|_| scope.context.config.id.is_none()))
            .map(ClusterIdentity::from_metadata)
            .unwrap_or_default(),
        }
    }

    /// A restore may also set this node's clock back, so the first call takes that of a peer too.
    fn get_start_ms(&mut self, scope: &RollbackScope, peer_unix_ms: u64) -> u64 {
        let last_start_ms = scope.state.current.rollback.last_unwitnessed_start_ms;
        let unix_ms = scope.context.now.unix_ms.max(peer_unix_ms);
        *self.start_ms.get_or_insert(unix_ms.max(last_start_ms + 1))
    }

    /// Returns the end of the log of this node's replica of `group`, whether or not it runs.
    fn get_log_tail(&self, scope: &RollbackScope, group: RaftGroupId) -> LogTail {
        let boot_tail = || Some(self.boot_logs.get(&group)?.tail);
        let replica = scope.replicas.get(&group);
        replica
            .map(|replica| replica.get_log_tail())
            .or_else(boot_tail)
            .unwrap_or_default()
    }

    /// Returns whether `recover` has continued `group` since this start.
    fn is_recovered(&self, scope: &RollbackScope, group: RaftGroupId) -> bool {
        let boot_term = self.boot_logs.get(&group).map_or(0, |log| log.tail.term);
        let generation = (scope.replicas.get(&group)).and_then(|replica| replica.get_generation());
        generation > Some(Generation::from_counter(boot_term))
    }

    /// Must follow each removal of a replica.
    pub fn forget_replica_log(&mut self, group: RaftGroupId) {
        self.boot_logs.remove(&group);
        self.admitted_groups.remove(&group);
        self.forked_groups.remove(&group);
        self.raft_senders.retain(|&(other, _)| other != group);
    }
}
