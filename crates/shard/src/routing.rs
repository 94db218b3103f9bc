//! The assignment of reports, groups and rows to shards.

use asterism_protocol::Tag;
use asterism_sealed_store::GroupKey;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;

use crate::identity::derive_subkey;
use crate::{RowNumber, ShardId, ShardIdentity};

/// Identifies a group within its epoch. `parent_tag` determines `layer_index`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupId {
    pub metric_index: u32,
    pub layer_index: u8,
    pub parent_tag: Tag,
    pub tag: Tag,
}

#[derive(Clone, Copy)]
pub(crate) struct Router {
    pub local_shard: ShardId,
    shard_count: u64,
    group_hasher: SipHasher13,
}

impl Router {
    pub fn new(identity: &ShardIdentity) -> Self {
        Self {
            local_shard: identity.shard,
            shard_count: identity.shard_count.into(),
            group_hasher: SipHasher13::new_with_key(&derive_subkey(
                &identity.hash_key,
                "group key",
            )),
        }
    }

    /// Clients choose tags, so the hash is keyed: they cannot aim many groups at one shard or bucket.
    #[inline]
    pub fn hash_group(&self, group: &GroupId) -> GroupKey {
        let mut input = [group.layer_index; 37];
        input[..16].copy_from_slice(&group.parent_tag.0);
        input[16..32].copy_from_slice(&group.tag.0);
        input[32..36].copy_from_slice(&group.metric_index.to_le_bytes());
        GroupKey(self.group_hasher.hash(&input).as_u128().to_le_bytes())
    }

    /// Returns the owner of a report ID or group key. Indexes use the other end of `hash`.
    #[inline]
    pub fn select_shard<const N: usize>(&self, hash: &[u8; N]) -> ShardId {
        let fraction = u32::from_le_bytes(*hash.last_chunk().expect("a hash has at least 4 bytes"));
        ShardId(((u64::from(fraction) * self.shard_count) >> 32) as u16)
    }

    #[inline]
    pub fn select_group_shard(&self, group: &GroupId) -> ShardId {
        self.select_shard(&self.hash_group(group).0)
    }

    /// Returns the number of the local row at `row_index`.
    pub fn build_row_number(&self, row_index: usize) -> RowNumber {
        RowNumber(row_index as u64 * self.shard_count + u64::from(self.local_shard.0))
    }

    /// Returns the owner of `row` and its index there.
    #[inline]
    pub fn locate_row(&self, row: RowNumber) -> (ShardId, usize) {
        (
            ShardId((row.0 % self.shard_count) as u16),
            (row.0 / self.shard_count) as usize,
        )
    }
}
