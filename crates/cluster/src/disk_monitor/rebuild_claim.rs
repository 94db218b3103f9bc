//! The space that the running rebuilds still need on this node. A rebuild empties the disks, so
//! without this claim new reports would take the space of those that it has yet to replay.

use asterism_cluster_api::NodeId;

use crate::metadata::{EpochRecord, Metadata};

/// Until the scan of the log has found its size, new reports may take the reserve divided by this.
const UNSCANNED_DIVISOR: u64 = 8;

#[derive(Default)]
pub(super) struct RebuildClaim {
    /// The size of the intakes that the scanned rebuilds will submit to this node's shards.
    intake_bytes: u64,
    /// The space that this node has used while some rebuild has had no size, if one has none.
    unscanned_use_bytes: Option<u64>,
}

impl RebuildClaim {
    pub fn update_from(&mut self, metadata: &Metadata, node: NodeId) {
        let records = metadata.iterate_live_epochs().map(|(_, record)| record);
        // An earlier release would drop the size from the metadata.
        let records = records.filter(|record| record.is_rebuilding() && metadata.supports_v6());
        let sizes_bytes = Vec::from_iter(records.map(|record| compute_node_bytes(record, node)));
        self.intake_bytes = sizes_bytes.iter().flatten().sum();
        self.unscanned_use_bytes =
            (sizes_bytes.contains(&None)).then(|| self.unscanned_use_bytes.unwrap_or(0));
    }

    pub fn record_write(&mut self, size_bytes: u64) {
        if let Some(use_bytes) = &mut self.unscanned_use_bytes {
            *use_bytes += size_bytes;
        }
    }

    pub fn get_claimed_bytes(&self, reserve_bytes: u64) -> u64 {
        match self.unscanned_use_bytes > Some(reserve_bytes / UNSCANNED_DIVISOR) {
            true => u64::MAX,
            false => super::LOG_AMPLIFICATION * self.intake_bytes,
        }
    }
}

/// Returns the part of the remaining intakes that goes to the shards of `node`, once it is known.
fn compute_node_bytes(record: &EpochRecord, node: NodeId) -> Option<u64> {
    let shards = record.shards.iter();
    let own_count = shards
        .filter(|shard| shard.placement.contains(node))
        .count();
    Some(record.get_unreplayed_bytes()? / record.shards.len() as u64 * own_count as u64)
}
