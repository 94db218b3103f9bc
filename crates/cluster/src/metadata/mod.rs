//! The state of the metadata group: members, metrics, epochs and placements.

mod admin;
mod balance;
mod causes;
mod change;
mod controller;
mod facts;
mod gap_check;
mod incidents;
mod lost_history;
mod metric_prefix;
mod metrics;
mod observation;
mod placement;
mod public_keys;
mod rebuild;
mod recovery;
mod relays;
mod report_log;
mod schedules;
mod status;
#[cfg(test)]
mod tests;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{
    ClusterSettings, EpochState, EpochVector, Genesis, MAX_FULL_REPLICA_COUNT, Member,
    MetricRecord, NodeId, find_zone_tolerant_count,
};
use asterism_protocol::{Epoch, Metric, MetricId, PublicKeyBytes, ScheduleId};
use asterism_shard::{ShardId, ShardIdentity};
use asterism_storage::FormatVersion;
pub(crate) use balance::{BalanceLimits, Balancer, ShardLoad};
pub(crate) use causes::create_no_quorum_cause;
pub(crate) use change::Change;
pub(crate) use controller::plan_changes;
pub(crate) use facts::{FactChange, MergeError, compute_fingerprint};
pub(crate) use gap_check::{Gap, GapCheck, GapCheckState};
pub(crate) use metric_prefix::{MetadataSuffix, MetricPrefix};
pub(crate) use observation::{
    ClusterTime, GroupReport, HealthReport, NodeObservation, NodeReport, Observations,
};
pub(crate) use public_keys::RandomnessReport;
pub(crate) use rebuild::{Loss, RebuildChange, ReplayId, ReplayProgress};
pub(crate) use recovery::RecoveryChanges;
pub(crate) use relays::{RelayChange, RelayObservations, RelayTracker};
pub(crate) use report_log::{LogChange, LogRecord, StreamRecord};
use serde::{Deserialize, Serialize};
pub(crate) use status::{ObserverState, compute_status};

use crate::ids::{DiskId, RaftGroupId, ReplicaId};

/// The SHA-256 of a result file's content.
pub(crate) type Digest = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ResultId {
    pub epoch: Epoch,
    pub shard: ShardId,
    pub digest: Digest,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Metadata {
    /// Grows with every change.
    pub version: u64,
    pub settings: ClusterSettings,
    /// A time that a majority or the operator has confirmed. It advances with the epochs' states.
    pub time_ms: u64,
    pub members: BTreeMap<NodeId, MemberRecord>,
    pub next_node_id: NodeId,
    /// The placement of the metadata group itself.
    pub placement: Placement,
    pub metrics: Vec<Metric>,
    /// The last epoch that accepts the reports of each retired metric.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub retired_metrics: BTreeMap<MetricId, Epoch>,
    pub epochs: BTreeMap<Epoch, EpochRecord>,
    /// No epoch below these is ever opened. They follow `time_ms`, so later epochs may exist.
    pub next_epoch: EpochVector,
    /// Nodes delete the result files of unlisted epochs below these.
    #[serde(with = "schedules::expired_epochs")]
    pub expired_below: EpochVector,
    /// The protocol version that every member supports. Fields of later ones keep their defaults.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub cluster_version: FormatVersion,
    /// The number of reseeds of the randomness service that a collector has seen.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub seed_generation: u32,
    /// Oldest first.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub incidents: Vec<incidents::Incident>,
    /// By name, which is also the order of their ring.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub relays: BTreeMap<String, relays::RelayRecord>,
    /// The length of `metrics` before a recovery that shortened it.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub expected_metric_count: u32,
    #[serde(default, with = "asterism_storage::since_v3")]
    pub metric_records: Arc<BTreeMap<MetricId, MetricRecord>>,
    /// The `hash_key` of each epoch that relays may serve although it is not created yet.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub reserved_keys: BTreeMap<Epoch, [u8; 32]>,
    /// The `pending_deletions` of the epochs whose results have expired.
    #[serde(default, with = "asterism_storage::since_v4")]
    expired_deletions: BTreeSet<(Epoch, NodeId)>,
    #[serde(default, with = "asterism_storage::since_v4")]
    lost_history: Option<lost_history::LostHistory>,
    /// The highest generation that any epoch has had.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub generation: u32,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub facts: facts::FactsRecord,
    /// Like `seed_generation`, for the key chain of each named schedule.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub named_seed_generations: BTreeMap<ScheduleId, u32>,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub gap_check: GapCheck,
    /// See [`asterism_envelope::RelayDirective::cluster_id`].
    #[serde(default, with = "asterism_storage::since_v6")]
    relay_cluster_id: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub member: Member,
    /// `None` until an added node first reports.
    pub disk_id: Option<DiskId>,
    pub is_draining: bool,
}

/// The nodes that should hold a group. Its leader changes the Raft configuration to match.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The first is the preferred leader.
    pub replicas: Vec<NodeId>,
    /// Former replicas, which keep their data until `replicas` have all of it.
    pub retiring: Vec<NodeId>,
    /// The metadata version that set `replicas`.
    pub version: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochRecord {
    pub state: EpochState,
    /// The metadata version that created the epoch.
    pub created_version: u64,
    pub hash_key: [u8; 32],
    /// Once set, the shards refuse reports and freeze with the counts that they have.
    pub is_incomplete: bool,
    /// Acknowledged reports may be missing. The epoch still runs and closes normally.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub has_lost_reports: bool,
    /// The disks at the epoch's creation. Only these may create its initial voters.
    pub initial_disks: BTreeMap<NodeId, DiskId>,
    pub shards: Vec<ShardRecord>,
    /// After the close, the storage nodes that have not confirmed the deletion of sealed data.
    pub pending_deletions: BTreeSet<NodeId>,
    /// The only randomness key that clients may use.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub public_key: Option<PublicKeyBytes>,
    /// Whether the shards count reports per metric. It is fixed at the creation, so replicas agree.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub has_metric_counters: bool,
    /// Whether the shards limit the work of failed recoveries. It is fixed at the creation too.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub has_retry_queue: bool,
    /// The number of relays according to those of release 0.2, until all of them have drained.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub old_relay_count: u8,
    /// Set while the grace period is over and the close waits for relays.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub drain: Option<relays::Drain>,
    /// Whether the shards apply the rules of version 4. It is fixed at the creation.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub has_v4_rules: bool,
    /// Set if a recovery ran after the grace period, so that it may have lost the epoch's close.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub lost_close: Option<lost_history::LostClose>,
    /// Whether the shards apply the rules of version 5. It is fixed at the creation.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub has_v5_rules: bool,
    /// Whether the shards apply the rules of version 6. It is fixed at the creation.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub has_v6_rules: bool,
    /// Whether the collectors write the epoch's reports to the report log. It is fixed at the creation.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub has_log: bool,
    /// Grows with each rebuild, which replaces the shards by empty ones. The first is 0.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub generation: u32,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub rebuild: rebuild::RebuildRecord,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub log: LogRecord,
    /// The load of each shard, in percent of the mean. It is empty until they are found to differ.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub shard_weights: Vec<u32>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardRecord {
    pub initial_voters: Vec<NodeId>,
    /// The holders of the replicas, and after the close of the result file.
    pub placement: Placement,
    /// Set at the close, except for a lost shard.
    pub digest: Option<Digest>,
}

/// The set of closed epochs. A node stores it before it deletes an epoch.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    closed_below: EpochVector,
    /// The epochs below `closed_below` that are not in the set, and the others that are.
    exceptions: BTreeSet<Epoch>,
}

impl Tombstone {
    pub fn insert(&mut self, epoch: Epoch) {
        if epoch < self.closed_below {
            self.exceptions.remove(&epoch);
        } else {
            self.exceptions.insert(epoch);
        }
    }

    pub fn remove(&mut self, epoch: Epoch) {
        if epoch < self.closed_below {
            self.exceptions.insert(epoch);
        } else {
            self.exceptions.remove(&epoch);
        }
    }

    /// Returns whether the confirmed time of the metadata had reached `epoch`.
    pub fn has_started(&self, epoch: Epoch) -> bool {
        epoch < self.closed_below
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        (epoch < self.closed_below) != self.exceptions.contains(&epoch)
    }
}

impl Placement {
    pub fn contains(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.retiring.contains(&node)
    }
}

impl EpochRecord {
    pub fn iterate_shards(&self) -> impl Iterator<Item = (ShardId, &ShardRecord)> {
        (0..).map(ShardId).zip(&self.shards)
    }
}

impl Metadata {
    /// Validates `genesis` with the rules of the operator commands.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, String> {
        let mut metadata = Self {
            version: 1,
            settings: genesis.settings.clone(),
            time_ms: 0,
            members: BTreeMap::new(),
            next_node_id: NodeId(1),
            placement: Placement::default(),
            metrics: Vec::new(),
            retired_metrics: BTreeMap::new(),
            epochs: BTreeMap::new(),
            next_epoch: EpochVector::default(),
            expired_below: EpochVector::default(),
            named_seed_generations: BTreeMap::new(),
            gap_check: GapCheck::default(),
            relay_cluster_id: None,
            cluster_version: FormatVersion::CURRENT,
            seed_generation: 0,
            incidents: Vec::new(),
            relays: BTreeMap::new(),
            expected_metric_count: 0,
            metric_records: Arc::default(),
            reserved_keys: BTreeMap::new(),
            expired_deletions: BTreeSet::new(),
            lost_history: None,
            facts: facts::FactsRecord::default(),
            generation: 0,
        };
        metadata.apply_genesis(genesis)?;
        for record in metadata.members.values_mut() {
            record.disk_id = Some(DiskId::INITIAL);
        }
        metadata.placement.replicas = placement::Planner::new(&metadata, |_| true)
            .select_replicas(&[], metadata.get_replica_count(RaftGroupId::Metadata));
        Ok(metadata)
    }

    /// Iterates over the nodes that may receive replicas.
    pub fn iterate_storage_nodes(&self) -> impl Iterator<Item = &MemberRecord> {
        self.members
            .values()
            .filter(|record| record.member.is_storage && !record.is_draining)
    }

    /// Returns whether `node` may store the epochs' keys outside a replica. The confirmation of a
    /// deletion and the node's removal then wait for their erasure.
    pub fn may_store_keys(&self, node: NodeId) -> bool {
        self.iterate_storage_nodes()
            .any(|record| record.member.id == node && record.disk_id.is_some())
    }

    /// Returns this state for the disk of `node`: without the keys, unless [`Self::may_store_keys`].
    pub fn create_stored_copy(self: &Arc<Self>, node: NodeId) -> Arc<Self> {
        let mut copy = self.clone();
        if !self.may_store_keys(node) {
            let copy = Arc::make_mut(&mut copy);
            copy.epochs.clear();
            copy.reserved_keys.clear();
        }
        copy
    }

    /// Returns the random IDs by which the report log and the relays know this cluster.
    pub fn list_cluster_ids(&self) -> [Option<u64>; 2] {
        let log_id = self.facts.is_enabled.then_some(self.facts.cluster_id);
        [log_id, self.relay_cluster_id]
    }

    pub fn is_current_disk(&self, node: NodeId, disk_id: DiskId) -> bool {
        self.members.get(&node).and_then(|record| record.disk_id) == Some(disk_id)
    }

    /// Iterates over the epochs that have shards.
    pub fn iterate_live_epochs(&self) -> impl Iterator<Item = (Epoch, &EpochRecord)> {
        let epochs = self.epochs.iter().map(|(&epoch, record)| (epoch, record));
        epochs.filter(|(_, record)| record.state != EpochState::Closed)
    }

    /// Iterates over the deletions that nodes have not confirmed, those of expired epochs included.
    pub fn iterate_pending_deletions(&self) -> impl Iterator<Item = (Epoch, NodeId)> {
        let deletions = self.epochs.iter().flat_map(|(&epoch, record)| {
            (record.pending_deletions.iter()).map(move |&node| (epoch, node))
        });
        self.expired_deletions.iter().copied().chain(deletions)
    }

    /// Iterates over the metadata group and the shards of all epochs, closed ones included.
    pub fn iterate_placements(&self) -> impl Iterator<Item = (RaftGroupId, &Placement)> {
        let shards = self.epochs.iter().flat_map(|(&epoch, record)| {
            let shards = record.iterate_shards();
            shards.map(move |(shard, record)| (RaftGroupId::Shard(epoch, shard), &record.placement))
        });
        std::iter::once((RaftGroupId::Metadata, &self.placement)).chain(shards)
    }

    pub fn get_shard(&self, epoch: Epoch, shard: ShardId) -> Option<&ShardRecord> {
        self.epochs.get(&epoch)?.shards.get(usize::from(shard.0))
    }

    pub fn get_placement(&self, group: RaftGroupId) -> Option<&Placement> {
        match group {
            RaftGroupId::Metadata => Some(&self.placement),
            RaftGroupId::Shard(epoch, shard) => Some(&self.get_shard(epoch, shard)?.placement),
        }
    }

    /// Returns the identity of a new replica on `node`, if `group` is a shard that may have grown to
    /// an odd size. A disk creates it only when it first sees the placement, like an initial voter.
    pub fn get_reserved_id(&self, group: RaftGroupId, node: NodeId) -> Option<ReplicaId> {
        let (record, placement) = (
            self.epochs.get(&group.epoch()?)?,
            self.get_placement(group)?,
        );
        let disk_id = self.members.get(&node)?.disk_id?;
        let is_reserved = self.supports_v4()
            && placement.version > record.get_start_version()
            && placement.replicas.len() % 2 == 1
            && placement.replicas.contains(&node)
            && placement.retiring.is_empty();
        is_reserved.then(|| ReplicaId::new_reserved(node, disk_id, placement.version))
    }

    /// Returns the result file of `group`, once its epoch is closed.
    pub fn get_result(&self, group: RaftGroupId) -> Option<ResultId> {
        let RaftGroupId::Shard(epoch, shard) = group else {
            return None;
        };
        Some(ResultId {
            epoch,
            shard,
            digest: self.get_shard(epoch, shard)?.digest?,
        })
    }

    /// Returns whether `group` has replicas, as opposed to results or nothing.
    pub fn is_live(&self, group: RaftGroupId) -> bool {
        group.epoch().is_none_or(|epoch| {
            self.epochs
                .get(&epoch)
                .is_some_and(|record| record.state != EpochState::Closed)
        })
    }

    /// Returns how many replicas `group` has if there are enough nodes.
    pub fn get_replica_count(&self, group: RaftGroupId) -> usize {
        let factor = self.settings.replication_factor.map(usize::from);
        if let (RaftGroupId::Shard(..), Some(factor)) = (group, factor) {
            return factor;
        }
        let max_count = MAX_FULL_REPLICA_COUNT.max(factor.unwrap_or(0));
        let zones = (self.iterate_storage_nodes())
            .filter(|record| record.disk_id.is_some())
            .map(|record| record.member.zone.as_str());
        // The metadata group tolerates at least as many failed nodes as a shard.
        let count = find_zone_tolerant_count(zones, max_count)
            .filter(|&count| count >= factor.unwrap_or(0))
            .unwrap_or(max_count);
        let takes_reports = group.epoch().is_some_and(|epoch| {
            (self.epochs.get(&epoch)).is_none_or(|record| record.state != EpochState::Closed)
        });
        // Four replicas tolerate one failure, as three do. So a fourth node adds capacity instead.
        match count.min(self.count_started_storage_nodes()) {
            4 if takes_reports && self.supports_v5() => 3,
            _ => count,
        }
    }

    pub fn get_shard_identity(&self, epoch: Epoch, shard: ShardId) -> Option<ShardIdentity> {
        let record = self.epochs.get(&epoch)?;
        Some(ShardIdentity {
            epoch,
            shard,
            shard_count: record.shards.len() as u16,
            hash_key: record.hash_key,
            version: match (record.has_retry_queue, record.has_metric_counters) {
                _ if record.has_v6_rules => FormatVersion::V6,
                _ if record.has_v5_rules => FormatVersion::V5,
                _ if record.has_v4_rules => FormatVersion::V4,
                (true, _) => FormatVersion::V3,
                (false, true) => FormatVersion::V2,
                (false, false) => FormatVersion::V1,
            },
            has_report_log: record.has_log,
        })
    }

    pub fn get_addresses(&self) -> BTreeMap<NodeId, String> {
        self.members
            .iter()
            .map(|(&node, record)| (node, record.member.peer_address.clone()))
            .collect()
    }

    pub fn get_tombstone(&self) -> Tombstone {
        let live_epochs = self.iterate_live_epochs().map(|(epoch, _)| epoch);
        Tombstone {
            closed_below: self.next_epoch,
            exceptions: live_epochs
                .filter(|&epoch| epoch < self.next_epoch)
                .collect(),
        }
    }

    /// Returns whether `time_ms` is a reading of the clocks. Until then it is 0, or the age of a ping,
    /// which a leader of 0.3.0 adds to the 0 that a new disk reports as its confirmed time.
    pub fn has_time(&self) -> bool {
        const MIN_TIME_MS: u64 = 60_000;
        self.time_ms >= MIN_TIME_MS
    }

    fn is_past_close(&self, epoch: Epoch, time: ClusterTime) -> bool {
        time.confirmed_ms >= self.settings.schedules().close_ms(epoch)
    }

    /// Returns the state of an epoch that is not closed. Only the confirmed time can close it.
    fn compute_state(&self, epoch: Epoch, time: ClusterTime) -> EpochState {
        let end_ms = self.settings.schedules().end_ms(epoch);
        if self.is_past_close(epoch, time) && !self.awaits_carriers(epoch) {
            EpochState::Closing
        } else if time.wall_ms >= end_ms || self.is_past_close(epoch, time) {
            EpochState::Grace
        } else {
            EpochState::Open
        }
    }
}
