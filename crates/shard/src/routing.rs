//! The assignment of reports, groups and rows to shards.

use std::hash::Hasher;

use asterism_protocol::Tag;
use asterism_sealed_store::GroupKey;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;

use crate::identity::derive_subkey;
use crate::{RowNumber, ShardId, ShardIdentity, row_key};

/// Identifies a group within its epoch. `parent_tag` determines `layer_index`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TagGroupId {
    pub metric_index: u32,
    pub layer_index: u8,
    pub parent_tag: Tag,
    pub tag: Tag,
}

#[derive(Clone, Copy)]
pub(crate) struct Router {
    pub local_shard: ShardId,
    shard_count: u64,
    /// At this depth, even attributes of two values each give more prefixes than there are shards.
    subtree_depth: u8,
    group_hasher: SipHasher13,
}

impl Router {
    pub fn new(identity: &ShardIdentity) -> Self {
        Self {
            local_shard: identity.shard,
            shard_count: identity.shard_count.into(),
            subtree_depth: (u16::BITS - identity.shard_count.leading_zeros()) as u8,
            group_hasher: SipHasher13::new_with_key(&derive_subkey(
                &identity.hash_key,
                "group key",
            )),
        }
    }

    /// Clients choose tags, so the hash is keyed: they cannot aim many groups at one shard or bucket.
    #[inline]
    pub fn hash_group(&self, group: &TagGroupId) -> GroupKey {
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

    /// Returns the owner of `group`, whose enclosing values are `prefix`. All groups under a prefix of
    /// `subtree_depth` values share a shard, so that their reveals log no inner layer again. See
    /// `journal/subtree-routing.md`.
    #[inline]
    pub fn select_group_shard(&self, group: &TagGroupId, prefix: &[u8]) -> ShardId {
        if group.layer_index < self.subtree_depth {
            return self.select_shard(&self.hash_group(group).0);
        }
        let mut hasher = self.group_hasher;
        hasher.write_u64(group.metric_index.into());
        hasher.write(row_key::truncate_values(prefix, self.subtree_depth));
        self.select_shard(&hasher.finish().to_le_bytes())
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use asterism_protocol::Epoch;

    use super::*;

    /// Returns the number of shards that own 200 groups at `layer_index` with distinct tags, whose
    /// values differ from index `first_distinct_index` on.
    fn count_owners(shard_count: u16, layer_index: u8, first_distinct_index: u8) -> usize {
        let router = Router::new(&ShardIdentity {
            version: asterism_storage::FormatVersion::CURRENT,
            epoch: Epoch::new(0),
            shard: ShardId(0),
            shard_count,
            hash_key: [7; 32],
        });
        let select_owner = |number: u8| {
            let mut prefix = Vec::new();
            for index in 0..layer_index {
                let value = if index < first_distinct_index {
                    0
                } else {
                    number
                };
                row_key::append_value(&mut prefix, value.to_string().as_bytes());
            }
            let group = TagGroupId {
                layer_index,
                tag: Tag([number; 16]),
                ..TagGroupId::default()
            };
            router.select_group_shard(&group, &prefix)
        };
        BTreeSet::from_iter((0..200).map(select_owner)).len()
    }

    #[test]
    fn only_groups_under_one_long_prefix_share_a_shard() {
        assert_eq!(count_owners(6, 2, 2), 6);
        assert_eq!(count_owners(6, 5, 2), 6);
        assert_eq!(count_owners(6, 3, 3), 1);
        assert_eq!(count_owners(6, 5, 3), 1);
        assert_eq!(count_owners(12, 5, 3), 12);
    }
}
