//! What the health verdict needs to remember: the reports of this node's services, and when each
//! epoch and leader changed.

use std::collections::BTreeMap;

use asterism_cluster_api::{COLLECTOR_SERVICE, Cause, EpochState, NodeCommand, NodeId};
use asterism_envelope::{RelaySync, VerificationKey};
use asterism_protocol::Epoch;

use crate::ids::RaftGroupId;
use crate::metadata::{Metadata, RelayTracker};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::time::Interval;

/// After an epoch is created or closed, its replicas have this long to start or to copy a result.
const SETTLING_TIME_MS: u64 = 5000;
/// A group whose leader has changed within this time is electing one, not unavailable.
const ELECTION_TIME_MS: u64 = 4000;
/// No election takes this long while a majority of the voters is up.
const LEADERLESS_TIMEOUT_MS: u64 = 20_000;
const LEADER_SCAN_INTERVAL_MS: u64 = 250;
/// A collector reads its keys only for a request, which each of its relays sends every second.
const KEY_REPORT_LIFETIME_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct HealthTracker {
    service_causes: BTreeMap<&'static str, Vec<Cause>>,
    /// Whether each epoch is closed, and since when this node has known that.
    epoch_changes: BTreeMap<Epoch, (bool, u64)>,
    /// The leader of each live group, and when this node saw it change.
    leader_changes: BTreeMap<RaftGroupId, (Option<NodeId>, u64)>,
    scan_interval: Interval,
    relays: RelayTracker,
    /// When each announcement of this node's stop ends, by its ID.
    stop_deadlines_ms: BTreeMap<u64, u64>,
    /// The first digits of the collector's verification keys, and when it reported them.
    key_prefixes: Option<(String, u64)>,
}

impl HealthTracker {
    pub fn record_epoch_changes(&mut self, metadata: &Metadata, now_ms: u64) {
        let changes = metadata.epochs.iter().map(|(&epoch, record)| {
            let is_closed = record.state == EpochState::Closed;
            let known = self.epoch_changes.get(&epoch).copied();
            let unchanged = known.filter(|&(was_closed, _)| was_closed == is_closed);
            (epoch, unchanged.unwrap_or((is_closed, now_ms)))
        });
        self.epoch_changes = changes.collect();
    }

    pub fn service_causes(&self) -> &BTreeMap<&'static str, Vec<Cause>> {
        &self.service_causes
    }

    pub fn relays(&self) -> &RelayTracker {
        &self.relays
    }

    pub fn iterate_settling_epochs(&self, now_ms: u64) -> impl Iterator<Item = Epoch> {
        self.epoch_changes
            .iter()
            .filter(move |(_, (_, time_ms))| now_ms < time_ms + SETTLING_TIME_MS)
            .map(|(&epoch, _)| epoch)
    }

    pub fn iterate_electing_groups(
        &self,
        metadata: &Metadata,
        peers: &PeerTable,
        now_ms: u64,
    ) -> impl Iterator<Item = RaftGroupId> {
        self.iterate_leader_changes(metadata, peers, now_ms)
            .filter(move |(_, (_, time_ms))| now_ms < time_ms + ELECTION_TIME_MS)
            .map(|(group, _)| group)
    }

    pub fn iterate_leaderless_groups(&self, now_ms: u64) -> impl Iterator<Item = RaftGroupId> {
        (self.leader_changes.iter())
            .filter(move |(_, (leader, time_ms))| {
                leader.is_none() && now_ms >= time_ms + LEADERLESS_TIMEOUT_MS
            })
            .map(|(&group, _)| group)
    }

    /// See [`asterism_cluster_api::Cluster::report_causes`].
    pub fn report_causes(&mut self, service: &'static str, causes: Vec<Cause>, now_ms: u64) {
        if service == COLLECTOR_SERVICE {
            self.relays.record_collector_start(now_ms);
        }
        self.service_causes.insert(service, causes);
    }

    /// See [`asterism_cluster_api::Cluster::report_verification_keys`].
    pub fn report_verification_keys(&mut self, keys: &[VerificationKey], now_ms: u64) {
        let prefixes = keys.iter().map(|key| format!("{:.8}", key.to_string()));
        self.key_prefixes = Some((Vec::from_iter(prefixes).join(", "), now_ms));
    }

    pub fn get_key_prefixes(&self, now_ms: u64) -> Option<String> {
        let (prefixes, time_ms) = self.key_prefixes.as_ref()?;
        (now_ms < time_ms + KEY_REPORT_LIFETIME_MS).then(|| prefixes.clone())
    }

    /// See [`asterism_cluster_api::Cluster::sync_relay`].
    pub fn report_relay_sync(&mut self, sync: RelaySync, now_ms: u64) {
        self.relays.record_sync(sync, now_ms);
    }

    /// See [`NodeCommand::AnnounceStop`].
    pub fn announce_stop(&mut self, id: u64, now_ms: u64) {
        self.stop_deadlines_ms
            .retain(|_, deadline_ms| now_ms < *deadline_ms);
        self.stop_deadlines_ms.insert(
            id,
            now_ms + NodeCommand::STOP_ANNOUNCEMENT_DURATION_S * 1000,
        );
    }

    pub fn withdraw_stop(&mut self, id: u64) {
        self.stop_deadlines_ms.remove(&id);
    }

    pub fn is_stop_announced(&self, now_ms: u64) -> bool {
        (self.stop_deadlines_ms.values()).any(|&deadline_ms| now_ms < deadline_ms)
    }

    pub fn handle_tick(
        &mut self,
        sync: &MetadataSync,
        peers: &PeerTable,
        scan_interval_ms: u64,
        now_ms: u64,
    ) {
        let interval_ms = LEADER_SCAN_INTERVAL_MS.max(scan_interval_ms);
        if self.scan_interval.poll_due(now_ms, interval_ms)
            && let Some(metadata) = sync.metadata()
        {
            self.leader_changes = self
                .iterate_leader_changes(metadata, peers, now_ms)
                .collect();
        }
    }

    fn iterate_leader_changes(
        &self,
        metadata: &Metadata,
        peers: &PeerTable,
        now_ms: u64,
    ) -> impl Iterator<Item = (RaftGroupId, (Option<NodeId>, u64))> {
        let shards = metadata.iterate_live_epochs().flat_map(|(epoch, record)| {
            let shards = record.iterate_shards();
            shards.map(move |(shard, _)| RaftGroupId::Shard(epoch, shard))
        });
        shards.chain([RaftGroupId::Metadata]).map(move |group| {
            let leader = peers.find_leader(group, now_ms);
            let known = self.leader_changes.get(&group).copied();
            let unchanged = known.filter(|&(known_leader, _)| known_leader == leader);
            (group, unchanged.unwrap_or((leader, now_ms)))
        })
    }
}
