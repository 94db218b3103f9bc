//! The node's own durable state.  [`crate::state_file`] saves it.

mod origin;
mod stop_record;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;
use asterism_storage::{Disk, FormatVersion, Result, StorageError};
pub(crate) use origin::update_origin;
use serde::{Deserialize, Serialize};
pub(crate) use stop_record::{has_stop_record, write_stop_record};

use self::origin::Origin;
use crate::ids::{DiskId, LogId, LogPositions, RaftGroupId, ReplicaId};
use crate::layout::NODE_STATE_FILE;
use crate::message::{GenerationIds, RollbackRisk, UnwitnessedStart};
use crate::metadata::{LogRecord, Metadata, ResultId, Tombstone};
use crate::stored::{read_value, write_value};

/// Also the version of the directory layout.
const STATE_VERSION: u32 = 7;
/// Each earlier file version with `computed_results`, and the version whose fields it has.
const MERGED_STATE_VERSIONS: [(u32, FormatVersion); 2] =
    [(6, FormatVersion::V5), (5, FormatVersion::V4)];
/// Each file version before those, and the version whose fields it has.
const EARLIER_STATE_VERSIONS: [(u32, FormatVersion); 3] = [
    (4, FormatVersion::V4),
    (3, FormatVersion::V3),
    (2, FormatVersion::V1),
];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub node_id: NodeId,
    pub disk_id: DiskId,
    pub tombstone: Tombstone,
    pub clock: Option<ClockRecord>,
    /// The last metadata version whose initial voters this disk has had the chance to create.
    /// Creating one a second time would give an empty replica the identity of a voter.
    pub bootstrapped_version: u64,
    pub replicas: BTreeMap<RaftGroupId, ReplicaRecord>,
    /// The addresses of all members, this node included.
    pub addresses: BTreeMap<NodeId, String>,
    /// What this node has seen of the disks of the others, newest last, and of its own.
    pub peer_disks: BTreeMap<NodeId, Vec<PeerDisk>>,
    /// The last known `Metadata::cluster_version`.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub cluster_version: FormatVersion,
    #[serde(default, with = "asterism_storage::since_v2")]
    pub rollback: RollbackRecord,
    /// The generations to which `replicas` belong.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub generation_ids: GenerationIds,
    /// The last record of each report log with a gap, until one follows that has closed the gap.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub known_gaps: BTreeMap<Epoch, LogRecord>,
    /// The closed epochs whose data and key this disk has erased. An old copy has fewer than the
    /// node has confirmed. `None` until the node first reads the metadata.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub erased_epochs: Option<Tombstone>,
    /// See [`asterism_cluster_api::ClusterConfig::id`].
    #[serde(default, with = "asterism_storage::since_v6")]
    pub cluster_id: Option<String>,
    /// The recent result files that replicas wrote from logs that are not known to be lost. It follows
    /// the other fields from file version 5.
    #[serde(skip)]
    pub computed_results: BTreeSet<ResultId>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub id: ReplicaId,
    /// Empty for a replica that joins an existing group.
    pub initial_voters: Vec<NodeId>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerDisk {
    pub disk_id: DiskId,
    /// The last start of the peer that had lost nothing of `log_positions`.
    pub boot_id: u64,
    pub log_positions: LogPositions,
    #[serde(default, with = "asterism_storage::since_v2")]
    pub starts: PeerStarts,
}

/// The part of the node state that concerns this node's own disk.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RollbackRecord {
    /// `None` if the anchor was unreadable, or an earlier release has recorded nothing.
    pub origin: Option<Origin>,
    /// Stays until the quarantine ends, so that a restart does not end it.
    pub risk: RollbackRisk,
    /// Oldest first. Each stays until its witnesses have checked it.
    pub unwitnessed_starts: Vec<UnwitnessedStart>,
    /// The highest `start_ms` that was ever in `unwitnessed_starts`.
    pub last_unwitnessed_start_ms: u64,
    /// By node with an old disk, the epochs that have lost reports, until the metadata says so.
    pub found_forks: BTreeMap<NodeId, BTreeSet<Epoch>>,
}

/// The part of the node state that concerns the starts on one disk of a peer.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerStarts {
    /// When this node last admitted a start, or its `start_ms` if that is later. `None` until a ping has that.
    pub admitted_start_ms: Option<u64>,
    /// The peer's own list, which this node forwards to the witnesses.
    pub unwitnessed_starts: Vec<UnwitnessedStart>,
    /// The latest unwitnessed start that this node has inspected, and its own boot ID at that time.
    pub inspected_start: (u64, u64),
    /// From a proven fork until the peer has resolved it: the groups that this node has discarded.
    pub forked_groups: Option<BTreeSet<RaftGroupId>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockRecord {
    pub estimate_ms: u64,
    /// The sum of the steps of the wall clock since the estimate last adopted it.
    pub step_ms: i64,
    /// True once the node has heard the randomness service, so that the next start waits for it.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub has_witness: bool,
}

impl NodeState {
    pub fn new(cluster_id: Option<String>, node_id: NodeId, disk_id: DiskId) -> Self {
        Self {
            node_id,
            disk_id,
            tombstone: Tombstone::default(),
            clock: None,
            bootstrapped_version: 0,
            replicas: BTreeMap::new(),
            addresses: BTreeMap::new(),
            peer_disks: BTreeMap::new(),
            cluster_version: FormatVersion::V1,
            rollback: RollbackRecord::default(),
            generation_ids: GenerationIds::new(),
            known_gaps: BTreeMap::new(),
            erased_epochs: None,
            cluster_id,
            computed_results: BTreeSet::new(),
        }
    }

    pub fn has_replica(&self, group: RaftGroupId, id: ReplicaId) -> bool {
        self.replicas
            .get(&group)
            .is_some_and(|record| record.id == id)
    }

    /// Remembers the log positions in a frame. Returns false if the sender's start is not admitted.
    pub fn record_log_positions(
        &mut self,
        sender: NodeId,
        boot_id: u64,
        positions: LogPositions,
    ) -> bool {
        let disks = self.peer_disks.get_mut(&sender);
        let mut disks = disks.into_iter().flatten();
        let Some(disk) = disks.find(|disk| disk.boot_id == boot_id) else {
            return false;
        };
        for (log, position) in positions {
            let seen = disk.log_positions.entry(log).or_default();
            *seen = position.max(*seen);
        }
        true
    }

    /// A gap that `metadata` has forgotten stays, because the metadata may be from a fork.
    pub fn record_gaps(&mut self, metadata: &Metadata) {
        self.known_gaps
            .retain(|epoch, known| match metadata.epochs.get(epoch) {
                Some(record) => !record.log.has_gaps_of(known),
                None => *epoch >= metadata.expired_below,
            });
        for (epoch, record) in metadata
            .iterate_live_epochs()
            .filter(|(_, own)| own.log.has_gap())
        {
            self.known_gaps
                .entry(epoch)
                .or_insert_with(|| record.log.clone());
        }
    }

    pub fn record_own_positions(&mut self, boot_id: u64, log_positions: LogPositions) {
        let disk = PeerDisk {
            disk_id: self.disk_id,
            boot_id,
            log_positions,
            starts: PeerStarts::default(),
        };
        self.peer_disks.insert(self.node_id, vec![disk]);
    }

    /// Returns a position that `log` has reached on this disk, or 0 if no replica depends on it.
    pub fn get_own_position(&self, log: LogId) -> u64 {
        let has_replicas = self.replicas.range(log.groups()).next().is_some();
        let mut disks = self.peer_disks.get(&self.node_id).into_iter().flatten();
        let disk = disks.find(|disk| disk.disk_id == self.disk_id && has_replicas);
        disk.and_then(|disk| disk.log_positions.get(&log).copied())
            .unwrap_or(0)
    }

    pub fn read_file(disk: &dyn Disk) -> Result<Option<Self>> {
        let path = Path::new(NODE_STATE_FILE);
        let merge_fields = |(state, computed_results)| Self {
            computed_results,
            ..state
        };
        let read_merged =
            |file_version| Ok(read_value(disk, path, file_version)?.map(merge_fields));
        let mut result = read_merged(STATE_VERSION);
        for (file_version, field_version) in MERGED_STATE_VERSIONS {
            if let Err(StorageError::UnsupportedVersion { .. }) = result {
                result = field_version.run_codec(|| read_merged(file_version));
            }
        }
        for (file_version, field_version) in EARLIER_STATE_VERSIONS {
            if let Err(StorageError::UnsupportedVersion { .. }) = result {
                result = field_version.run_codec(|| read_value(disk, path, file_version));
            }
        }
        result
    }

    pub fn write_file(&self, disk: &dyn Disk) -> Result<()> {
        let value = (self, &self.computed_results);
        write_value(disk, Path::new(NODE_STATE_FILE), STATE_VERSION, &value)
    }
}
