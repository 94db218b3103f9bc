//! The assignment of reports, groups and rows to shards.

use std::hash::Hasher;

use asterism_protocol::{Metric, Tag};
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
    max_subtree_depth: u8,
    /// Subtrees start at the first depth with this many prefixes. It grows faster than the shard
    /// count, because labels are not equally common, and a large cluster has each shard on few nodes.
    min_prefix_count: usize,
    group_hasher: SipHasher13,
}

impl Router {
    pub fn new(identity: &ShardIdentity) -> Self {
        let shard_count = usize::from(identity.shard_count);
        Self {
            local_shard: identity.shard,
            shard_count: identity.shard_count.into(),
            max_subtree_depth: (u16::BITS - identity.shard_count.leading_zeros()) as u8,
            min_prefix_count: match identity.has_subtrees_by_labels() {
                true => shard_count.max(shard_count * shard_count / 8),
                false => usize::MAX,
            },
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
    /// the subtree depth share a shard, so that their reveals log no inner layer again. See
    /// `journal/subtree-routing.md`.
    #[inline]
    pub fn select_group_shard(
        &self,
        group: &TagGroupId,
        prefix: &[u8],
        metrics: &[Metric],
    ) -> ShardId {
        let subtree_depth = self.find_subtree_depth(metrics.get(group.metric_index as usize));
        if group.layer_index < subtree_depth {
            return self.select_shard(&self.hash_group(group).0);
        }
        let mut hasher = self.group_hasher;
        hasher.write_u64(group.metric_index.into());
        hasher.write(row_key::truncate_values(prefix, subtree_depth));
        self.select_shard(&hasher.finish().to_le_bytes())
    }

    #[inline]
    fn find_subtree_depth(&self, metric: Option<&Metric>) -> u8 {
        /// Nothing is known of the values of text.
        const TEXT_VALUE_COUNT: usize = 2;
        let mut prefix_count = 1_usize;
        let mut depths =
            (1..self.max_subtree_depth).zip(metric.map_or(&[][..], Metric::layer_formats));
        let found = depths.find(|(_, format)| {
            let value_count = format.label_count().unwrap_or(TEXT_VALUE_COUNT);
            prefix_count = prefix_count.saturating_mul(value_count);
            prefix_count > self.min_prefix_count
        });
        found.map_or(self.max_subtree_depth, |(depth, _)| depth)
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

    use asterism_protocol::{Attribute, Epoch};
    use asterism_storage::FormatVersion;

    use super::*;

    fn create_metric(create_attribute: impl Fn(&str) -> Attribute) -> Metric {
        let names = ["a", "b", "c", "d", "e", "f"];
        Metric::new("m", 2, names.map(create_attribute).into()).unwrap()
    }

    /// Returns the number of shards that own 200 groups at `layer_index` with distinct tags, whose
    /// values differ from index `first_distinct_index` on.
    fn count_owners(
        (version, metric): (FormatVersion, &Metric),
        shard_count: u16,
        layer_index: u8,
        first_distinct_index: u8,
    ) -> usize {
        let router = Router::new(&ShardIdentity {
            has_report_log: false,
            version,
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
            router.select_group_shard(&group, &prefix, std::slice::from_ref(metric))
        };
        BTreeSet::from_iter((0..200).map(select_owner)).len()
    }

    #[test]
    fn only_groups_under_one_long_prefix_share_a_shard() {
        let rules = (
            FormatVersion::CURRENT,
            &create_metric(|name| Attribute::new(name, 3)),
        );
        assert_eq!(count_owners(rules, 6, 2, 2), 6);
        assert_eq!(count_owners(rules, 6, 5, 2), 6);
        assert_eq!(count_owners(rules, 6, 3, 3), 1);
        assert_eq!(count_owners(rules, 6, 5, 3), 1);
        assert_eq!(count_owners(rules, 12, 5, 3), 12);
    }

    #[test]
    fn subtrees_of_many_labels_start_earlier_except_in_an_epoch_of_an_earlier_release() {
        let labels = ["0", "1", "2", "3", "4", "5", "6", "7"];
        let metric = &create_metric(|name| Attribute::from_values(name, labels));
        let rules = (FormatVersion::CURRENT, metric);
        assert_eq!(count_owners(rules, 6, 0, 0), 6);
        assert_eq!(count_owners(rules, 6, 1, 0), 6);
        assert_eq!(count_owners(rules, 6, 1, 1), 1);
        assert_eq!(count_owners(rules, 12, 5, 1), 12);
        assert_eq!(count_owners(rules, 12, 5, 2), 1);
        assert_eq!(count_owners((FormatVersion::V4, metric), 6, 5, 2), 6);
    }
}
