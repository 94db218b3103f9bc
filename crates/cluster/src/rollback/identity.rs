//! Tells this cluster's disks from those of another, if `init` has given neither a `cluster.id`.
//!
//! The initial disks and replicas of all clusters have the same IDs, so a foreign disk would pass as
//! a witness of a rollback. Each ping therefore has the random values that its disk's metadata has.

use asterism_cluster_api::{Cause, CauseCode, NodeId};
use asterism_protocol::{Epoch, PublicKeyBytes};
use serde::{Deserialize, Serialize};

use super::{RollbackDetector, RollbackScope};
use crate::metadata::Metadata;

/// All fields are `None` for an empty disk, and for the files of `init`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClusterIdentity {
    /// The IDs for the report log and for the relays. Release 0.3 has neither.
    ids: [Option<u64>; 2],
    /// The last randomness key, if the disk lacks an ID.
    public_key: Option<(Epoch, PublicKeyBytes)>,
}

impl ClusterIdentity {
    pub(super) fn from_metadata(metadata: &Metadata) -> Self {
        let ids = metadata.list_cluster_ids();
        let mut records = metadata.epochs.iter().rev();
        let public_key = records.find_map(|(&epoch, record)| Some((epoch, record.public_key?)));
        Self {
            ids,
            public_key: public_key.filter(|_| ids.contains(&None)),
        }
    }

    /// Returns whether the disk of this identity is no state of the cluster that has `metadata`.
    fn is_foreign_to(&self, metadata: &Metadata) -> bool {
        let own_ids = metadata.list_cluster_ids();
        let mut pairs = (own_ids.iter().zip(self.ids)).filter_map(|(own, other)| own.zip(other));
        // A restore from before an ID draws another, so one equal ID suffices.
        if pairs.clone().next().is_some() {
            return pairs.all(|(own, other)| own != other);
        }
        // A disk of this cluster that lacks the ID is the earlier one, so `metadata` has its key.
        let has_epochs = !metadata.epochs.is_empty();
        self.public_key.is_some_and(|(epoch, key)| {
            own_ids != [None; 2]
                && has_epochs
                && (metadata.epochs.get(&epoch)).and_then(|record| record.public_key) != Some(key)
        })
    }
}

impl RollbackDetector {
    /// Returns false if nothing in the ping of `sender` may be used.
    pub(super) fn admit_identity(
        &mut self,
        scope: &RollbackScope,
        sender: NodeId,
        identity: &ClusterIdentity,
    ) -> bool {
        let is_foreign = scope.context.config.id.is_none()
            && (scope.get_known_metadata()).is_some_and(|own| identity.is_foreign_to(own));
        if !is_foreign {
            self.foreign_peers.remove(&sender);
        } else if self.foreign_peers.insert(sender) {
            tracing::error!(node = %sender, "ignoring a node whose data directory belongs to another cluster");
        }
        !is_foreign
    }

    pub(super) fn describe_foreign_peers(&self, members: &[NodeId]) -> Option<Cause> {
        let nodes = (self.foreign_peers.iter().copied()).filter(|node| members.contains(node));
        let message = "A node is ignored, because its data directory belongs to another cluster than \
                       that of the node which reports this";
        (nodes.clone().next())
            .map(|_| Cause::new(CauseCode::DiskForeign, message).with_nodes(nodes))
    }
}
