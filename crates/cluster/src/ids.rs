//! Identities of Raft groups, replicas, logs and disks.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;
use asterism_shard::ShardId;
use rand::{RngExt, rngs::StdRng};
use serde::{Deserialize, Serialize};

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RaftGroupId {
    /// The group that holds membership, metrics and epochs.
    Metadata,
    /// One shard of one epoch.
    Shard(Epoch, ShardId),
}

impl RaftGroupId {
    pub(crate) fn log_id(self) -> LogId {
        self.epoch().map_or(LogId::Metadata, LogId::Epoch)
    }

    pub(crate) fn epoch(self) -> Option<Epoch> {
        match self {
            Self::Metadata => None,
            Self::Shard(epoch, _) => Some(epoch),
        }
    }
}

impl fmt::Display for RaftGroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Metadata => formatter.write_str("metadata"),
            Self::Shard(epoch, shard) => write!(formatter, "{epoch}/{shard}"),
        }
    }
}

/// A write-ahead log. The shards of an epoch share one, so that one fsync serves them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogId {
    /// The log of the metadata group.
    Metadata,
    /// The log of an epoch's shards.
    Epoch(Epoch),
}

impl LogId {
    /// Returns the range of the groups that use this log.
    pub(crate) fn groups(self) -> RangeInclusive<RaftGroupId> {
        match self {
            Self::Metadata => RaftGroupId::Metadata..=RaftGroupId::Metadata,
            Self::Epoch(epoch) => {
                RaftGroupId::Shard(epoch, ShardId(0))..=RaftGroupId::Shard(epoch, ShardId(u16::MAX))
            }
        }
    }
}

/// The fsynced size of each log. It grows with every vote and entry, so it serves as
/// the generation counter of the disk.
pub(crate) type LogPositions = BTreeMap<LogId, u64>;

/// A Raft identity: the node in the upper 16 bits and a nonce in the rest. A replica that loses
/// its state continues under a new nonce, so it can never contradict its earlier votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ReplicaId(pub u64);

impl ReplicaId {
    const NONCE_BITS: u32 = 48;
    const FIRST_RESERVED_NONCE: u64 = 0xff << 40;

    /// Returns the identity of `node` in a group's initial configuration.
    pub fn new_initial(node: NodeId) -> Self {
        Self(u64::from(node.0) << Self::NONCE_BITS)
    }

    /// Returns the same for a shard of a rebuilt epoch, whose disks may have records of earlier replicas.
    pub fn new_restarted(node: NodeId, generation_id: GenerationId) -> Self {
        let nonce = 1 + generation_id.0 % (Self::FIRST_RESERVED_NONCE - 1);
        Self(Self::new_initial(node).0 | nonce)
    }

    /// Returns the identity of `node` in the initial configuration that contains this one.
    pub fn with_node(self, node: NodeId) -> Self {
        Self(Self::new_initial(node).0 | (self.0 % (1 << Self::NONCE_BITS)))
    }

    /// Returns the identity under which a leader may add `node` before it has a replica.
    pub fn new_reserved(node: NodeId, disk_id: DiskId, placement_version: u64) -> Self {
        let nonce_count = (1 << Self::NONCE_BITS) - Self::FIRST_RESERVED_NONCE;
        let offset = disk_id.0.wrapping_add(placement_version) % nonce_count;
        Self(Self::new_initial(node).0 | (Self::FIRST_RESERVED_NONCE + offset))
    }

    pub fn is_reserved(self) -> bool {
        self.0 >= Self::new_initial(self.node()).0 | Self::FIRST_RESERVED_NONCE
    }

    pub fn new_random(node: NodeId, rng: &mut StdRng) -> Self {
        Self(Self::new_initial(node).0 | rng.random_range(1..Self::FIRST_RESERVED_NONCE))
    }

    pub fn node(self) -> NodeId {
        NodeId((self.0 >> Self::NONCE_BITS) as u16)
    }
}

/// One generation of a rebuilt epoch. It is random, because two forks of the metadata may give their
/// generations the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GenerationId(u64);

impl GenerationId {
    pub fn new_random(rng: &mut StdRng) -> Self {
        Self(rng.random())
    }
}

/// One unbroken history of a node's disk. It changes when the disk is found empty, old or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskId(pub u64);

impl DiskId {
    /// Only `init` writes this value.
    pub const INITIAL: Self = Self(0);

    pub fn new_random(rng: &mut StdRng) -> Self {
        Self(rng.random_range(1..=u64::MAX))
    }
}
