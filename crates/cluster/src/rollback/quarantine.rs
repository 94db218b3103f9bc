//! Restricts the replicas of a disk that may be old, until they have caught up.
//!
//! A forgotten entry was committed by this node and other voters of its group. So a replica waits
//! while the voters that have not answered are a majority together with it. Otherwise one of those
//! that have answered has the entry, and the replica supports only a leader whose log is as recent
//! as all of theirs. Once its own log is, it is an ordinary voter again.
//!
//! The wait also ends once the report log shows that nothing is missing, or when `recover` removes
//! the absent voters. It has no timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{Cause, CauseCode, NodeId};
use asterism_protocol::Epoch;

use super::{RollbackDetector, RollbackScope};
use crate::history::Timelines;
use crate::ids::{DiskId, LogId, RaftGroupId, ReplicaId};
use crate::log::LogTail;
use crate::message::{Evidence, Ping, RaftMessage, RollbackRisk};
use crate::metadata::Metadata;
use crate::node_state::NodeState;
use crate::recovery::Generation;

/// Bounds the size of a ping. The replay checks the positions of earlier timelines.
const MAX_EVIDENCE_TIMELINE_COUNT: usize = 8;
/// Lets a node that was paused read the pings that arrived meanwhile.
const MAX_DOWN_TICKS: u64 = 10;

#[derive(Default)]
pub(super) struct Quarantine {
    evidence: BTreeMap<NodeId, Evidence>,
    /// The peers that were quarantined at their first answer, so that their disks may be old too.
    unverified_peers: BTreeSet<NodeId>,
    /// The first nonempty log that each peer has reported. Its later entries were not forgotten.
    first_tails: BTreeMap<(NodeId, RaftGroupId), LogTail>,
    /// The metadata version at the last tick, if [`RollbackDetector::is_store_covered`] held then. A
    /// later version may assign other replicas.
    covered_version: Option<u64>,
    /// True once a message has come for a replica of this disk. A replica that was replaced gets
    /// none, so it cannot vote, and must not tell its witnesses that it did.
    has_received_message: bool,
    /// The witnesses for which each replica waits.
    awaited_nodes: BTreeMap<RaftGroupId, BTreeSet<NodeId>>,
    /// The voters of each group when it first needed a proof. One that joins later has no replica at
    /// its first answer, although it has lost none.
    first_voters: BTreeMap<RaftGroupId, BTreeSet<NodeId>>,
    /// The first metadata that this process has read from its group.
    initial_metadata: Option<Arc<Metadata>>,
}

impl Quarantine {
    /// Returns whether a gap of `epoch` is open that may be older than this start. The disk cannot have
    /// forgotten a report of a later one.
    fn has_initial_gap(&self, scope: &RollbackScope, epoch: Epoch) -> bool {
        (self.initial_metadata.as_ref().zip(scope.sync.metadata())).is_none_or(
            |(initial, current)| {
                let records = initial.epochs.get(&epoch).zip(current.epochs.get(&epoch));
                records.is_some_and(|(initial, current)| current.log.shares_gap_with(&initial.log))
            },
        )
    }

    /// Returns whether the epoch of `group` was created after this start, or after a recovery that
    /// follows `boot_version`, the last version of the metadata on the disk.
    fn is_later_group(&self, group: RaftGroupId, boot_version: u64) -> bool {
        (self.initial_metadata.as_ref().zip(group.epoch())).is_some_and(|(initial, epoch)| {
            initial.epochs.get(&epoch).is_none_or(|record| {
                Generation::from_counter(record.created_version)
                    > Generation::from_counter(boot_version)
            })
        })
    }

    /// Iterates over the timelines of the voters of `group` that have answered.
    pub fn iterate_timelines(&self, group: RaftGroupId) -> impl Iterator<Item = &Timelines> {
        (self.evidence.values()).filter_map(move |evidence| evidence.timelines.get(&group))
    }

    /// Returns whether a peer that has answered has a replica of `epoch`.
    pub fn has_peer_replica(&self, epoch: Epoch) -> bool {
        let mut evidence = self.evidence.values();
        evidence.any(|each| each.log_tails.range(LogId::Epoch(epoch).groups()).count() > 0)
    }
}

/// What this process has heard of a peer.
#[derive(Default)]
pub(super) struct PeerRun {
    boot_id: u64,
    /// When the first ping with `boot_id` arrived.
    first_ping_ms: u64,
    /// The ticks since its last ping in which it counted as down.
    down_tick_count: u64,
    /// The disk and the time of its last ping outside a quarantine, and the nodes that were down then.
    last_trusted_ping: Option<(DiskId, u64, BTreeSet<NodeId>)>,
}

impl PeerRun {
    /// Must follow the loss of the peer's recorded log positions.
    pub fn forget_trusted_ping(&mut self) {
        self.last_trusted_ping = None;
    }
}

/// How far a replica may take part in its group.
enum Participation {
    /// The voters that have answered are no majority.
    None,
    /// The replica waits for these witnesses, or without any until a record or a mark is saved.
    Waiting(BTreeSet<NodeId>),
    /// The replica must not lead, or support a leader whose log ends before this.
    CatchingUp(LogTail),
    Full,
}

/// The other members of a group, as this node's replica knows them.
#[derive(Default)]
struct Members {
    voters: BTreeSet<NodeId>,
    /// The nodes that may have the group's data. A learner may have been promoted since.
    holders: BTreeSet<NodeId>,
    /// The number of other voters that a majority needs.
    required_count: usize,
    is_sole_voter: bool,
}

impl Members {
    /// Returns whether this node can have committed an entry with `nodes` alone.
    fn is_quorum(&self, nodes: &BTreeSet<NodeId>) -> bool {
        !nodes.is_empty() && nodes.len() >= self.required_count
    }

    fn can_commit_with(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.is_sole_voter || self.is_quorum(nodes)
    }

    fn has_quorum_without(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let voters = self.voters.iter().filter(|voter| !nodes.contains(voter));
        voters.count() >= self.required_count
    }
}

impl RollbackDetector {
    /// Returns whether the replica of `group` may process `message`.
    pub fn admit_raft_message(
        &mut self,
        scope: &mut RollbackScope,
        sender: NodeId,
        group: RaftGroupId,
        message: &RaftMessage,
    ) -> bool {
        // After a timeout, the sender's next ping may prove that its history is another one.
        let run = self.peer_runs.get(&sender);
        if run.is_none_or(|run| run.down_tick_count > MAX_DOWN_TICKS) {
            return false;
        }
        if scope.state.current.has_replica(group, message.receiver()) {
            self.quarantine.has_received_message = true;
            if !self.admitted_groups.contains(&group) {
                self.raft_senders.insert((group, sender));
            }
        }
        match self.update_participation(scope, group) {
            Participation::None | Participation::Waiting(_) => false,
            Participation::CatchingUp(required_tail) => message.preserves_log(required_tail),
            Participation::Full => true,
        }
    }

    /// Returns false while the replica of `group` must not answer. A sole voter leads without any
    /// message, so its reads need this check.
    pub fn is_admitted(&self, state: &NodeState, group: RaftGroupId) -> bool {
        state.rollback.risk == RollbackRisk::None || self.admitted_groups.contains(&group)
    }

    pub fn awaited_nodes(&self) -> &BTreeMap<RaftGroupId, BTreeSet<NodeId>> {
        &self.quarantine.awaited_nodes
    }

    pub fn list_witnesses(&self) -> BTreeSet<NodeId> {
        (self.quarantine.awaited_nodes.values().flatten().copied()).collect()
    }

    pub(super) fn describe_witness_wait(&self, state: &NodeState) -> Option<Cause> {
        let (nodes, node_id) = (self.list_witnesses(), state.node_id);
        let message = format!(
            "Node {node_id} does not vote, because only nodes that are down can show \
             whether its disk is an old copy"
        );
        (!nodes.is_empty())
            .then(|| Cause::new(CauseCode::WitnessMissing, message).with_nodes(nodes))
    }

    pub(super) fn tick_quarantine(&mut self, scope: &mut RollbackScope) {
        let now_ms = scope.context.now_ms();
        for (&node, run) in &mut self.peer_runs {
            run.down_tick_count += u64::from(!scope.peers.is_up(node, now_ms));
        }
        if !scope.is_quarantined() {
            return;
        }
        if self.quarantine.initial_metadata.is_none() {
            self.quarantine.initial_metadata = scope.sync.metadata().cloned();
        }
        if scope.context.has_report_log && !self.quarantine.awaited_nodes.is_empty() {
            self.scan.poll_request(scope.context, self.boot_id);
        }
        self.quarantine.covered_version = self
            .is_store_covered(scope)
            .then(|| scope.sync.get_version());
        let mut awaited_nodes = BTreeMap::new();
        for group in scope.replicas.keys().copied().collect::<Vec<_>>() {
            if let Participation::Waiting(nodes) = self.update_participation(scope, group)
                && !nodes.is_empty()
            {
                awaited_nodes.insert(group, nodes);
            }
        }
        let earlier_nodes = std::mem::replace(&mut self.quarantine.awaited_nodes, awaited_nodes);
        if earlier_nodes.is_empty() && !self.quarantine.awaited_nodes.is_empty() {
            tracing::warn!(
                nodes = ?self.list_witnesses(),
                risk = ?scope.state.current.rollback.risk,
                "only nodes that are down can show whether this disk is an old copy; waiting for them"
            );
        }
        // Without the metadata, the node may not know all groups in which it has voted.
        let mut groups = scope.state.current.replicas.keys();
        if scope.sync.metadata().is_some()
            && groups.all(|group| self.admitted_groups.contains(group))
        {
            scope.state.current.rollback.risk = RollbackRisk::None;
            scope.state.request_save();
            self.quarantine = Quarantine::default();
        }
    }

    /// Admits the replica of `group` for good once it may take part fully.
    fn update_participation(
        &mut self,
        scope: &mut RollbackScope,
        group: RaftGroupId,
    ) -> Participation {
        if self.admitted_groups.contains(&group) {
            return Participation::Full;
        }
        let Some(members) = self.list_other_members(scope, group) else {
            return Participation::None;
        };
        let mut missing_nodes = members.holders.clone();
        missing_nodes.retain(|&node| !scope.peers.has_verified(node, self.boot_id));
        if !members.has_quorum_without(&missing_nodes) {
            return Participation::None;
        }
        let is_logged = scope.is_fully_logged(group);
        let own_tail = self.get_log_tail(scope, group);
        let highest_tail = self.get_highest_tail(group).max(own_tail);
        // The voters' first answers can be older than the log of a peer that is no voter.
        let latest_evidence =
            (self.quarantine.evidence.keys()).filter_map(|&node| scope.get_evidence(node));
        let voter_tail = find_highest_tail(latest_evidence, group).max(highest_tail);
        // A former voter is never elected, so a leader must have its entries, if any voter does.
        let required_tail = (members.voters.iter())
            .filter_map(|&node| self.get_non_voter_tail(scope, node, group))
            .map(|tail| tail.min(voter_tail))
            .fold(self.get_required_tail(group), LogTail::max);
        let mut participation = Participation::Full;
        let mut partners = self.list_possible_partners(scope, group, &members);
        let needs_proof = scope.is_quarantined() && members.can_commit_with(&partners);
        if needs_proof {
            (self.quarantine.first_voters.entry(group)).or_insert_with(|| members.voters.clone());
        }
        // No peer can show what such a majority has forgotten.
        partners.retain(|&node| self.may_have_forgotten(scope, node, group, &members, voter_tail));
        let is_unverifiable = needs_proof && members.can_commit_with(&partners);
        if scope.is_quarantined() && !members.holders.is_empty() {
            let mut witnesses = missing_nodes.clone();
            witnesses.retain(|&node| !self.is_witness_excluded(scope, node));
            let avoids_mark =
                !is_logged && !is_unverifiable && members.is_quorum(&(&witnesses | &partners));
            let required_tail = match members.is_quorum(&witnesses) || avoids_mark {
                false => required_tail,
                // The log of any voter may be the one that covers the store.
                true if is_logged
                    && self.quarantine.covered_version == Some(scope.sync.get_version()) =>
                {
                    required_tail.max(highest_tail)
                }
                true => return Participation::Waiting(witnesses),
            };
            if own_tail < required_tail {
                participation = Participation::CatchingUp(required_tail);
            }
        }
        if let Some(epoch) = group.epoch() {
            let has_gap = is_unverifiable && self.quarantine.has_initial_gap(scope, epoch);
            if needs_proof && !self.poll_replay(scope, epoch)
                || has_gap && !self.poll_unverified_record(scope, epoch)
            {
                return Participation::Waiting(BTreeSet::new());
            }
        }
        let have_partners_replicas = partners.iter().all(|node| {
            let first = self.quarantine.evidence.get(node);
            first.and_then(|first| first.log_tails.get(&group)) > Some(&LogTail::default())
        });
        // A group without a majority gets no message, and `recover` chooses its marks.
        let has_sender = self.raft_senders.iter().any(|&(other, _)| other == group);
        if is_unverifiable
            && !self.quarantine.is_later_group(group, self.boot_version)
            && self.needs_unlogged_marks(scope, group, &partners, have_partners_replicas)
            && !((has_sender || members.is_sole_voter)
                && self.poll_unlogged_marks(scope, group, members.is_sole_voter))
        {
            return Participation::Waiting(BTreeSet::new());
        }
        let can_vote = self.quarantine.has_received_message || !scope.is_quarantined();
        if members.is_quorum(&missing_nodes)
            && !(can_vote && self.record_unwitnessed_group(scope, group))
        {
            return Participation::Waiting(BTreeSet::new());
        }
        if group == RaftGroupId::Metadata {
            self.is_metadata_vouched = scope.is_quarantined() && !needs_proof;
        }
        if matches!(participation, Participation::Full) {
            self.admitted_groups.insert(group);
        }
        participation
    }

    /// Returns the peers with which this node can have committed an entry that no check has covered.
    /// If all nodes have restarted, those are all peers.
    fn list_possible_partners(
        &self,
        scope: &RollbackScope,
        group: RaftGroupId,
        members: &Members,
    ) -> BTreeSet<NodeId> {
        let mut nodes = members.holders.clone();
        // `recover` removes a voter although the others may lack its entries. A leader shows that
        // the group has a majority without that voter and this replica.
        if (scope.peers.find_leader(group, scope.context.now_ms())).is_none() {
            nodes.extend((members.voters.iter()).filter(|&&node| scope.sync.is_removed(node)));
        }
        nodes.retain(|&node| {
            let evidence = self.quarantine.evidence.get(&node);
            !evidence.is_some_and(|evidence| evidence.is_check_exact)
                && !self.is_witness_excluded(scope, node)
        });
        nodes
    }

    /// Returns whether the voter `node` is removed, or has answered from a disk that may be old, or
    /// without its replica. `voter_tail` is the most recent log of any voter.
    fn may_have_forgotten(
        &self,
        scope: &RollbackScope,
        node: NodeId,
        group: RaftGroupId,
        members: &Members,
        voter_tail: LogTail,
    ) -> bool {
        let Quarantine {
            unverified_peers,
            evidence,
            first_voters,
            ..
        } = &self.quarantine;
        // Such a peer has applied the same rule, and knows better which gaps are older than its start.
        // Or it has got its replica since its first answer, from a leader that did not need this node.
        let is_admitted_voter = scope.peers.get_last_ping(node).is_some_and(|(ping, _)| {
            let tail = (ping.rollback.evidence.as_ref()).and_then(|own| own.log_tails.get(&group));
            !ping.rollback.is_quarantined && tail > Some(&LogTail::default())
        });
        // A peer that has missed its promotion is never elected, so only a voter's log saves its entries.
        let is_covered_learner = |first: &Evidence| {
            let replica = scope.replicas.get(&group);
            first.non_voter_logs.get(&group).is_some_and(|(id, tail)| {
                replica.is_some_and(|own| own.voters().contains(id))
                    && LogTail::default() < *tail
                    && *tail <= voter_tail
            })
        };
        let lacks_replica = |first: &Evidence| match first.log_tails.get(&group) {
            Some(&tail) => tail == LogTail::default() && tail < voter_tail,
            None => !is_covered_learner(first),
        };
        let was_voter = (first_voters.get(&group)).is_some_and(|voters| voters.contains(&node));
        members.voters.contains(&node)
            && (scope.sync.is_removed(node)
                || !is_admitted_voter
                    && (unverified_peers.contains(&node)
                        || was_voter && evidence.get(&node).is_some_and(lacks_replica)))
    }

    /// Returns `None` until the replica of `group` has replayed its changes of membership.
    fn list_other_members(&self, scope: &RollbackScope, group: RaftGroupId) -> Option<Members> {
        let replica = scope
            .replicas
            .get(&group)
            .filter(|replica| replica.is_active())?;
        let is_other = |node: &NodeId| *node != scope.context.node_id;
        let metadata = scope.sync.metadata();
        let placement = metadata.and_then(|metadata| metadata.get_placement(group));
        // An old disk creates a reserved identity again, without knowing the voters that it had.
        if let Some(placement) = placement
            && replica.voters().is_empty()
            && replica.id.is_reserved()
        {
            let voters = BTreeSet::from_iter(placement.replicas.iter().copied().filter(is_other));
            return Some(Members {
                required_count: raft::majority(placement.replicas.len()) - 1,
                is_sole_voter: false,
                holders: voters.clone(),
                voters,
            });
        }
        // It also creates the initial voters of later epochs again. Any other new replica has a
        // new identity, which has never voted.
        if !self.boot_logs.contains_key(&group)
            && replica.id != ReplicaId::new_initial(scope.context.node_id)
            && scope.state.current.replicas[&group]
                .initial_voters
                .is_empty()
            && !replica.id.is_reserved()
        {
            return Some(Members::default());
        }
        let voters = replica.voters().iter().map(|voter| voter.node());
        // A node leaves a placement only after the others have all of the group's data.
        let is_placed = |node: &NodeId| placement.is_none_or(|placement| placement.contains(*node));
        // Only a voter addresses a replica that has been silent. This one may have missed its addition.
        let senders = (self.raft_senders).range((group, NodeId(0))..=(group, NodeId(u16::MAX)));
        Some(Members {
            required_count: raft::majority(voters.len()) - 1,
            is_sole_voter: replica.voters() == [replica.id],
            voters: (voters.chain(senders.map(|&(_, node)| node)))
                .filter(is_other)
                .collect(),
            holders: replica
                .iterate_member_nodes()
                .filter(is_other)
                .filter(is_placed)
                .collect(),
        })
    }

    /// A copy is so likely to be old that no third node can speak for its witnesses.
    fn is_witness_excluded(&self, scope: &RollbackScope, node: NodeId) -> bool {
        let mut evidence = self.quarantine.evidence.values();
        scope.state.current.rollback.risk != RollbackRisk::Copied
            && evidence.any(|evidence| evidence.excluded_witnesses.contains(&node))
    }

    /// Returns the most recent log among the peers whose checks may have missed a rollback.
    fn get_required_tail(&self, group: RaftGroupId) -> LogTail {
        let evidence = self.quarantine.evidence.values();
        find_highest_tail(evidence.filter(|evidence| !evidence.is_check_exact), group)
    }

    fn get_highest_tail(&self, group: RaftGroupId) -> LogTail {
        find_highest_tail(self.quarantine.evidence.values(), group)
    }

    /// Bounds the forgotten entries in a replica of `node` that is removed or no voter.
    fn get_non_voter_tail(
        &self,
        scope: &RollbackScope,
        node: NodeId,
        group: RaftGroupId,
    ) -> Option<LogTail> {
        let &(_, tail) = scope.get_evidence(node)?.non_voter_logs.get(&group)?;
        let first_tail = self.quarantine.first_tails.get(&(node, group));
        Some(first_tail.map_or(tail, |&first_tail| first_tail.min(tail)))
    }

    /// Takes the ping of an admitted start of `sender`.
    pub(super) fn record_evidence(
        &mut self,
        scope: &mut RollbackScope,
        sender: NodeId,
        boot_id: u64,
        ping: &Ping,
        is_forwarded: bool,
    ) {
        let now_ms = scope.context.now_ms();
        let run = self.peer_runs.entry(sender).or_default();
        run.down_tick_count = 0;
        if run.boot_id != boot_id {
            (run.boot_id, run.first_ping_ms) = (boot_id, now_ms);
        }
        // A paused forwarder may have held the ping since before this process started.
        let is_current = !is_forwarded
            || (ping.rollback_check).is_some_and(|check| check.boot_id == self.boot_id);
        if is_current
            && !ping.rollback.is_quarantined
            && scope.get_peer_disk_mut(sender, ping.disk_id).is_some()
        {
            let peers = scope.peers.addresses().keys().copied();
            let down_nodes = peers.filter(|&node| !scope.peers.is_up(node, now_ms));
            run.last_trusted_ping = Some((ping.disk_id, now_ms, down_nodes.collect()));
        }
        if let Some(latest) = &ping.rollback.evidence
            && scope.peers.has_verified(sender, self.boot_id)
            && scope.is_quarantined()
        {
            if ping.rollback.is_quarantined && !self.quarantine.evidence.contains_key(&sender) {
                self.quarantine.unverified_peers.insert(sender);
            }
            // Every forgotten entry is older than the first answer. A log shrinks only by entries
            // that were not committed.
            let evidence = self.quarantine.evidence.entry(sender);
            for (group, tail) in &mut evidence.or_insert_with(|| latest.clone()).log_tails {
                *tail = (*tail).min(latest.log_tails.get(group).copied().unwrap_or_default());
            }
            for &group in (latest.log_tails.keys()).chain(latest.non_voter_logs.keys()) {
                let non_voter_tail = latest.non_voter_logs.get(&group).map(|(_, tail)| tail);
                if let Some(&tail) = latest.log_tails.get(&group).max(non_voter_tail)
                    && tail > LogTail::default()
                {
                    let first_tails = &mut self.quarantine.first_tails;
                    first_tails.entry((sender, group)).or_insert(tail);
                }
            }
        }
    }

    /// Returns what this node knows about `receiver`, if that is quarantined.
    pub(super) fn collect_evidence(
        &self,
        scope: &RollbackScope,
        receiver: NodeId,
    ) -> Option<Evidence> {
        let (ping, _) = scope.peers.get_last_ping(receiver)?;
        ping.rollback.is_quarantined.then_some(())?;
        let mut evidence = Evidence {
            non_voter_logs: scope.replicas.removed_logs().clone(),
            ..Evidence::default()
        };
        for &group in scope.state.current.replicas.keys() {
            let tail = self.get_log_tail(scope, group);
            match scope.replicas.get(&group) {
                // A learner can be ahead of every voter, and is never elected.
                Some(replica) if replica.is_active() && !replica.voters().contains(&replica.id) => {
                    let entry = evidence.non_voter_logs.entry(group);
                    let (_, highest_tail) = entry.or_insert((replica.id, tail));
                    *highest_tail = tail.max(*highest_tail);
                }
                _ => {
                    let mut timelines = self.get_log_timelines(scope, group);
                    timelines.keep_latest(MAX_EVIDENCE_TIMELINE_COUNT);
                    evidence.log_tails.insert(group, tail);
                    evidence.timelines.insert(group, timelines);
                }
            }
        }
        let runs = &self.peer_runs;
        // A ping of another disk does not show how the last run of this one ended.
        if let Some((disk_id, end_ms, down_nodes)) = &runs.get(&receiver)?.last_trusted_ping
            && *disk_id == ping.disk_id
        {
            // Nodes that timed out together may have continued without this one.
            let was_heard_later = |&(&node, run): &(&NodeId, &PeerRun)| {
                run.first_ping_ms <= *end_ms
                    && !scope
                        .peers
                        .is_recent(*end_ms, scope.peers.get_last_ping_ms(node))
            };
            let later_nodes = runs.iter().filter(was_heard_later).map(|(&node, _)| node);
            evidence.excluded_witnesses = later_nodes.chain(down_nodes.iter().copied()).collect();
            evidence.is_check_exact = true;
        }
        Some(evidence)
    }
}

fn find_highest_tail<'a>(
    evidence: impl Iterator<Item = &'a Evidence>,
    group: RaftGroupId,
) -> LogTail {
    let tails = evidence.filter_map(|evidence| evidence.log_tails.get(&group));
    tails.copied().max().unwrap_or_default()
}

impl RollbackScope<'_> {
    pub(super) fn is_quarantined(&self) -> bool {
        self.state.current.rollback.risk != RollbackRisk::None
    }

    pub(super) fn get_evidence(&self, node: NodeId) -> Option<&Evidence> {
        self.peers.get_last_ping(node)?.0.rollback.evidence.as_ref()
    }
}
