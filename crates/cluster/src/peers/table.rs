//! What this node knows of the others: liveness, routes, leaderships and clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use asterism_cluster_api::NodeId;
use asterism_storage::FormatVersion;
use rand::{rngs::StdRng, seq::IteratorRandom};

use crate::context::Context;
use crate::event::Action;
use crate::ids::{DiskId, LogId, RaftGroupId, ReplicaId};
use crate::message::{Message, Ping, ReplicaProgress, RollbackCheck};
use crate::metadata::{Metadata, Placement};
use crate::store_calls::StorePing;
use crate::time::Interval;
use crate::version::OLDEST_PEER_VERSION;

/// Covers the dial of a node that has sent only a downgraded ping, and its next ping.
const DOWNGRADED_ADDRESS_LIFETIME_MS: u64 = 10_000;
/// Each node sends about this many pings a second, within the bounds on the interval.
const PING_RATE_PER_S: u64 = 100;
const PING_INTERVAL_MS: (u64, u64) = (250, 2000);
/// A peer is down after two ping intervals and this margin.
const PING_TIMEOUT_MARGIN_MS: u64 = 1000;
const LINK_PROBE_INTERVAL_MS: u64 = 5000;
const LINK_PROBE_TIMEOUT_MS: u64 = 10_000;
/// A link is slow after this many probes without a reply in time.
const MAX_UNANSWERED_PROBE_COUNT: u32 = 6;
const SLOW_LINK_PENALTY: u16 = 1;
const MISSING_ROUTE_PENALTY: u16 = 2;
/// The bounds of the time in which a node requests no leadership after it was too slow for one.
const LEADERSHIP_BACKOFF_MS: (u64, u64) = (600_000, 9_600_000);

pub(crate) struct PeerTable {
    node_id: NodeId,
    /// A copy of the one in the node state.
    cluster_version: FormatVersion,
    nodes: BTreeMap<NodeId, Peer>,
    /// The addresses that the driver was last given.
    addresses: BTreeMap<NodeId, String>,
    /// The leader of each group with its term, this node included.
    leaders: BTreeMap<RaftGroupId, (u64, NodeId)>,
    ping_interval: Interval,
    min_ping_interval_ms: u64,
    due_pings: BTreeSet<NodeId>,
    link_probe_interval: Interval,
    link_penalty: u16,
    leadership_backoff_ms: Range<u64>,
}

#[derive(Default)]
struct Peer {
    /// The last accepted ping, and when it arrived.
    ping: Option<(Box<Ping>, u64)>,
    /// When a frame last arrived without a forwarder.
    last_direct_ms: Option<u64>,
    /// Set by a broken connection and cleared by the next frame.
    is_disconnected: bool,
    /// The disk in the last ping, whether or not that was accepted, and the conclusion about it.
    check: Option<(DiskId, RollbackCheck)>,
    /// The last start of this node that the peer has admitted.
    verified_boot_id: Option<u64>,
    /// The protocol version that the peer's last frame showed.
    version: Option<FormatVersion>,
    /// The address in the last ping that was too old to be accepted, and when that arrived.
    downgraded_ping: Option<(String, u64)>,
    /// True if a recovery had removed the peer at its last frame.
    is_lost: bool,
    /// The link probes since the last reply in time, or since the peer was down.
    unanswered_probe_count: u32,
    /// This peer's part of [`PeerTable::link_penalty`].
    link_penalty: u16,
}

impl PeerTable {
    pub fn new(node_id: NodeId, cluster_version: FormatVersion) -> Self {
        Self {
            node_id,
            cluster_version: cluster_version.max(OLDEST_PEER_VERSION),
            nodes: BTreeMap::new(),
            addresses: BTreeMap::new(),
            leaders: BTreeMap::new(),
            ping_interval: Interval::default(),
            min_ping_interval_ms: 0,
            due_pings: BTreeSet::new(),
            link_probe_interval: Interval::default(),
            link_penalty: 0,
            leadership_backoff_ms: 0..0,
        }
    }

    pub fn addresses(&self) -> &BTreeMap<NodeId, String> {
        &self.addresses
    }

    /// Returns every node that this process has heard of.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    pub fn get_ping_interval_ms(&self) -> u64 {
        (self.addresses.len() as u64 * 1000 / PING_RATE_PER_S)
            .clamp(PING_INTERVAL_MS.0, PING_INTERVAL_MS.1)
            .max(self.min_ping_interval_ms)
    }

    pub fn is_recent(&self, time_ms: u64, now_ms: u64) -> bool {
        now_ms < time_ms + 2 * self.get_ping_interval_ms() + PING_TIMEOUT_MARGIN_MS
    }

    /// Pings every peer now, because something that they act on has changed.
    pub fn request_pings(&mut self) {
        self.due_pings.extend(self.addresses.keys());
    }

    /// Returns the last ping of `node` and its age, if `node` is up.
    pub fn get_ping(&self, node: NodeId, now_ms: u64) -> Option<(&Ping, u64)> {
        let peer = self.nodes.get(&node).filter(|peer| !peer.is_disconnected)?;
        let (ping, received_ms) = peer.ping.as_ref()?;
        self.is_recent(*received_ms, now_ms)
            .then(|| (&**ping, now_ms - received_ms))
    }

    pub fn get_replica_progress(
        &self,
        node: NodeId,
        group: RaftGroupId,
        now_ms: u64,
    ) -> Option<ReplicaProgress> {
        let (ping, _) = self.get_ping(node, now_ms)?;
        ping.replica_progress.get(&group).copied()
    }

    /// Returns the rate at which `node` downloads and applies all shards of `log_id` together.
    pub fn sum_replica_rates(&self, node: NodeId, log_id: LogId, now_ms: u64) -> u64 {
        let pings = self.get_ping(node, now_ms).into_iter();
        let replicas = pings.flat_map(|(ping, _)| ping.replica_progress.range(log_id.groups()));
        replicas.map(|(_, own)| own.rate_bytes_per_s).sum()
    }

    /// Yields what each peer that is up has last reported of the store, with the age of that ping.
    pub fn iterate_store_pings(&self, now_ms: u64) -> impl Iterator<Item = (StorePing, u64)> {
        let pings = (self.iterate_nodes()).filter_map(move |node| self.get_ping(node, now_ms));
        pings.map(|(ping, age_ms)| (ping.store, age_ms))
    }

    pub fn has_store_access(&self, node: NodeId, now_ms: u64) -> bool {
        (self.get_ping(node, now_ms)).is_some_and(|(ping, _)| ping.store.has_access())
    }

    pub fn is_up(&self, node: NodeId, now_ms: u64) -> bool {
        node == self.node_id || self.get_ping(node, now_ms).is_some()
    }

    /// Returns the last ping of `node` and when it arrived, even if `node` is down.
    pub fn get_last_ping(&self, node: NodeId) -> Option<(&Ping, u64)> {
        let (ping, time_ms) = self.nodes.get(&node)?.ping.as_ref()?;
        Some((ping, *time_ms))
    }

    /// Returns when `node` last sent a ping, or 0.
    pub fn get_last_ping_ms(&self, node: NodeId) -> u64 {
        self.get_last_ping(node).map_or(0, |(_, time_ms)| time_ms)
    }

    pub fn have_all_verified(&self, boot_id: u64) -> bool {
        let mut nodes = self.addresses.keys();
        nodes.all(|&node| self.has_verified(node, boot_id))
    }

    /// Returns whether `node` has admitted this node's start `boot_id`, even if it is down now.
    pub fn has_verified(&self, node: NodeId, boot_id: u64) -> bool {
        let peer = self.nodes.get(&node);
        peer.is_some_and(|peer| peer.verified_boot_id == Some(boot_id))
    }

    /// Returns the peers from which no frame arrives directly.
    pub fn list_unreachable_peers(&self, now_ms: u64) -> Vec<NodeId> {
        let is_unreachable = |node: &NodeId| {
            let last_ms = self.nodes.get(node).and_then(|peer| peer.last_direct_ms);
            !self.is_recent(last_ms.unwrap_or(0), now_ms)
        };
        self.addresses
            .keys()
            .copied()
            .filter(is_unreachable)
            .collect()
    }

    /// Returns a node that can forward frames to `destination`, if the direct link may be broken.
    /// Without it, two shard leaders that each reach a majority but not each other would stall.
    pub fn find_forwarder(&self, destination: NodeId, now_ms: u64) -> Option<NodeId> {
        let get_unreachable_peers = |node| {
            self.get_ping(node, now_ms)
                .map(|(ping, _)| &ping.unreachable_peers)
        };
        let unheard_by_destination = get_unreachable_peers(destination);
        if unheard_by_destination.is_some_and(|unreachable| !unreachable.contains(&self.node_id)) {
            return None;
        }
        self.addresses
            .keys()
            .copied()
            .filter(|&forwarder| forwarder != destination)
            .find(|&forwarder| {
                get_unreachable_peers(forwarder).is_some_and(|unheard_by_forwarder| {
                    !unheard_by_forwarder.contains(&self.node_id)
                        && match unheard_by_destination {
                            Some(unreachable) => !unreachable.contains(&forwarder),
                            None => !unheard_by_forwarder.contains(&destination),
                        }
                })
            })
    }

    /// Returns whether `node` is up and also receives this node's frames, directly or through another.
    pub fn can_reach(&self, node: NodeId, now_ms: u64) -> bool {
        node == self.node_id
            || self.get_ping(node, now_ms).is_some_and(|(ping, _)| {
                !ping.unreachable_peers.contains(&self.node_id)
                    || self.find_forwarder(node, now_ms).is_some()
            })
    }

    /// Replaces the claims of `node` to lead groups.
    pub fn record_leaderships(
        &mut self,
        node: NodeId,
        led_groups: &[(RaftGroupId, u64)],
        now_ms: u64,
    ) {
        self.leaders.retain(|_, (_, leader)| *leader != node);
        for &(group, term) in led_groups {
            let known = self.leaders.get(&group);
            if known.is_none_or(|&(known_term, leader)| {
                known_term <= term || !self.is_up(leader, now_ms)
            }) {
                self.leaders.insert(group, (term, node));
            }
        }
    }

    /// Selects a random other node of `placement` that is up.
    pub fn select_holder(
        &self,
        placement: &Placement,
        now_ms: u64,
        rng: &mut StdRng,
    ) -> Option<NodeId> {
        let holders = placement
            .replicas
            .iter()
            .chain(&placement.retiring)
            .copied();
        holders
            .filter(|&node| self.get_ping(node, now_ms).is_some())
            .choose(rng)
    }

    pub fn find_leader(&self, group: RaftGroupId, now_ms: u64) -> Option<NodeId> {
        self.leaders
            .get(&group)
            .map(|&(_, node)| node)
            .filter(|&node| self.is_up(node, now_ms))
    }
}

/// What the frames and the pings of the peers change.
impl PeerTable {
    pub fn record_direct_frame(&mut self, sender: NodeId, now_ms: u64) {
        self.nodes.entry(sender).or_default().last_direct_ms = Some(now_ms);
    }

    pub fn record_admitted_frame(&mut self, sender: NodeId) {
        self.nodes.entry(sender).or_default().is_disconnected = false;
    }

    /// Returns false if `peer` is behind a forwarder, so its direct link was known to be broken.
    pub fn record_disconnect(&mut self, peer: NodeId, now_ms: u64) -> bool {
        let is_forwarded = self.is_up(peer, now_ms) && self.find_forwarder(peer, now_ms).is_some();
        self.nodes.entry(peer).or_default().is_disconnected |= !is_forwarded;
        !is_forwarded
    }

    /// Records that `sender` has admitted this node's start `boot_id`.
    pub fn record_verification(&mut self, sender: NodeId, boot_id: u64) {
        self.nodes.entry(sender).or_default().verified_boot_id = Some(boot_id);
    }

    /// Keeps `ping`, unless `check` says that the disk of `sender` is old.
    pub fn record_ping(
        &mut self,
        sender: NodeId,
        ping: Box<Ping>,
        check: RollbackCheck,
        now_ms: u64,
    ) {
        let peer = self.nodes.entry(sender).or_default();
        if peer
            .check
            .replace((ping.disk_id, check))
            .map(|(_, check)| check)
            != Some(check)
        {
            self.due_pings.insert(sender);
        }
        if !check.is_rolled_back {
            let led_groups = ping.led_groups.clone();
            peer.ping = Some((ping, now_ms));
            self.record_leaderships(sender, &led_groups, now_ms);
        }
    }

    pub fn forget_rollback_checks(&mut self) {
        self.nodes.values_mut().for_each(|peer| peer.check = None);
    }

    /// Returns the disk in the last ping of `node`, and this node's conclusion about it.
    pub fn get_rollback_check(&self, node: NodeId) -> Option<(DiskId, RollbackCheck)> {
        self.nodes.get(&node)?.check
    }

    /// Gives the driver the addresses of the members, and of other nodes that send pings: this
    /// node may have missed their addition, or they their removal.
    pub fn publish_addresses(&mut self, context: &mut Context, members: &BTreeMap<NodeId, String>) {
        let mut addresses = members.clone();
        if addresses.is_empty() {
            addresses.extend(context.config.seed_peers.iter().cloned());
        }
        for node in self.iterate_nodes() {
            if let Some((ping, _)) = self.get_ping(node, context.now_ms())
                && let Some(address) = &ping.address
            {
                addresses.entry(node).or_insert_with(|| address.clone());
            }
        }
        for (&node, peer) in &self.nodes {
            if let Some((address, time_ms)) = &peer.downgraded_ping
                && context.now_ms() < time_ms + DOWNGRADED_ADDRESS_LIFETIME_MS
            {
                addresses.entry(node).or_insert_with(|| address.clone());
            }
        }
        addresses.remove(&self.node_id);
        if addresses != self.addresses {
            self.addresses = addresses.clone();
            context.actions.push_back(Action::SetPeers(addresses));
        }
    }

    /// The sender raises its version only after an answer, and an empty disk may lack its address.
    pub fn record_downgraded_ping(&mut self, sender: NodeId, address: Option<String>, now_ms: u64) {
        if let Some(address) = address {
            self.nodes.entry(sender).or_default().downgraded_ping = Some((address, now_ms));
        }
    }

    /// Returns true once per ping interval.
    pub fn poll_ping_interval(&mut self, now_ms: u64) -> bool {
        self.ping_interval
            .poll_due(now_ms, self.get_ping_interval_ms())
    }

    pub fn set_min_ping_interval(&mut self, interval_ms: u64) {
        self.min_ping_interval_ms = interval_ms;
    }

    pub fn request_ping(&mut self, node: NodeId) {
        if node != self.node_id {
            self.due_pings.insert(node);
        }
    }

    pub fn take_due_pings(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.due_pings)
    }
}

/// Pings have their own connection, so only probes show that a link delays the bulk data.
impl PeerTable {
    pub fn poll_link_probes(&mut self, context: &mut Context, metadata: &Metadata) {
        let now_ms = context.now_ms();
        if !(self.link_probe_interval).poll_due(now_ms, LINK_PROBE_INTERVAL_MS) {
            return;
        }
        self.link_penalty = 0;
        (self.nodes.values_mut()).for_each(|peer| peer.link_penalty = 0);
        for node in metadata
            .iterate_storage_nodes()
            .map(|record| record.member.id)
        {
            // Another node hears it, but no single forwarder connects the two.
            let is_unroutable = !self.is_up(node, now_ms)
                && (self
                    .iterate_nodes()
                    .filter_map(|other| self.get_ping(other, now_ms)))
                .any(|(ping, _)| !ping.unreachable_peers.contains(&node));
            let can_reply = self.get_ping(node, now_ms).is_some();
            let Some(peer) = self.nodes.get_mut(&node) else {
                continue;
            };
            let count = &mut peer.unanswered_probe_count;
            *count = if can_reply || is_unroutable {
                count.saturating_add(1)
            } else {
                0
            };
            if *count > MAX_UNANSWERED_PROBE_COUNT {
                peer.link_penalty = match is_unroutable {
                    true => MISSING_ROUTE_PENALTY,
                    false => SLOW_LINK_PENALTY,
                };
                self.link_penalty += peer.link_penalty;
            }
            if can_reply {
                let (sent_ms, is_reply) = (now_ms, false);
                context.send_message(node, Message::LinkProbe { sent_ms, is_reply });
            }
        }
    }

    pub fn handle_link_probe(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        sent_ms: u64,
        is_reply: bool,
    ) {
        if !is_reply {
            let is_reply = true;
            context.send_message(sender, Message::LinkProbe { sent_ms, is_reply });
        } else if context.now_ms().saturating_sub(sent_ms) < LINK_PROBE_TIMEOUT_MS {
            self.nodes.entry(sender).or_default().unanswered_probe_count = 0;
        }
    }

    /// Counts 1 for each storage node whose replies to probes are late, and 2 for each without a route.
    pub fn link_penalty(&self) -> u16 {
        self.link_penalty
    }

    /// Returns whether a majority of `voters` is up and has a lower penalty than this node. One
    /// slow link may be the fault of its other end, and a congestion of all links is nobody's.
    pub fn has_faster_majority(&self, voters: &[ReplicaId], now_ms: u64) -> bool {
        let pings = (voters.iter()).filter_map(|voter| self.get_ping(voter.node(), now_ms));
        let faster = pings.filter(|(ping, _)| ping.link_penalty < self.link_penalty);
        self.link_penalty > 1 && faster.count() >= raft::majority(voters.len())
    }

    /// Returns whether this node must give way, so that no link without progress has a leader at both
    /// ends. That is the end with the higher penalty or ID, and both ends of a missing route.
    pub fn is_worse_link_end(&self, now_ms: u64) -> bool {
        let is_better_end = |node| {
            self.get_ping(node, now_ms).is_some_and(|(ping, _)| {
                // The other end may not have noticed the link yet.
                ping.link_penalty > 0
                    && (ping.link_penalty, node) < (self.link_penalty, self.node_id)
            })
        };
        self.link_penalty > 0
            && self.nodes.iter().any(|(&node, peer)| {
                peer.link_penalty == MISSING_ROUTE_PENALTY
                    || peer.link_penalty == SLOW_LINK_PENALTY && is_better_end(node)
            })
    }

    /// Returns the penalty of `node`, if it is lower than this node's and their link is fast.
    pub fn get_successor_penalty(&self, node: NodeId, now_ms: u64) -> Option<u16> {
        let (ping, _) = self.get_ping(node, now_ms)?;
        (self.nodes[&node].link_penalty == 0
            && ping.link_penalty < self.link_penalty
            && !ping.is_disk_low)
            .then_some(ping.link_penalty)
    }

    pub fn has_slow_link(&self) -> bool {
        (self.nodes.values()).any(|peer| peer.link_penalty == SLOW_LINK_PENALTY)
    }

    /// Records that this node gives up a leadership for slow links or a slow disk. Without that load
    /// they can look fast, so only leading again shows whether they have recovered. The time until
    /// that attempt doubles after each one that fails.
    pub fn start_leadership_backoff(&mut self, now_ms: u64) {
        let Range { start, end } = self.leadership_backoff_ms;
        let (min_ms, max_ms) = LEADERSHIP_BACKOFF_MS;
        let duration_ms = match now_ms.checked_sub(end) {
            None => end - start,
            Some(attempt_ms) if attempt_ms < min_ms => (2 * (end - start)).clamp(min_ms, max_ms),
            Some(_) => min_ms,
        };
        self.leadership_backoff_ms = now_ms..now_ms + duration_ms;
    }

    pub fn may_request_leadership(&self, now_ms: u64) -> bool {
        now_ms >= self.leadership_backoff_ms.end
    }
}

/// The protocol version of each peer.
///
/// A node sends the cluster version to a peer that has not shown a later one, followed by its own
/// version. It accepts no earlier one, except from a node that a recovery has removed, which must
/// learn of the new generation.
impl PeerTable {
    pub fn set_cluster_version(&mut self, version: FormatVersion) {
        self.cluster_version = version.max(OLDEST_PEER_VERSION);
    }

    /// Returns the version of the frames to `node`.
    pub fn get_version(&self, node: NodeId) -> FormatVersion {
        if node == self.node_id {
            return FormatVersion::CURRENT;
        }
        let peer = self.nodes.get(&node);
        let version = peer.and_then(|peer| peer.version).unwrap_or_default();
        match peer.is_some_and(|peer| peer.is_lost) {
            true => version.max(OLDEST_PEER_VERSION),
            false => version.max(self.cluster_version),
        }
    }

    /// Records the version that `sender` supports. Returns false if the cluster needs a later one.
    pub fn admit_version(&mut self, sender: NodeId, version: FormatVersion, is_lost: bool) -> bool {
        let cluster_version = self.cluster_version;
        let is_admitted = version >= cluster_version || is_lost && version >= OLDEST_PEER_VERSION;
        let peer = self.nodes.entry(sender).or_default();
        peer.is_lost = is_lost;
        if peer.version.replace(version) != Some(version) {
            self.due_pings.insert(sender);
            if !is_admitted {
                tracing::error!(
                    "node {sender} has protocol version {version}, expected the cluster version \
                     {cluster_version}; it is ignored until its binary is upgraded. A rolling \
                     upgrade must start from release 0.3.1."
                );
            }
        }
        is_admitted
    }
}
