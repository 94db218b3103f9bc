//! The revealed secrets of an epoch, in a form that does not depend on its shards.
//!
//! Whether a group opens can depend on the order of its shares. So the report log keeps these, and a
//! rebuilt shard starts with the rows that its predecessor had.
//!
//! ```text
//! secrets = secret*
//! secret  = metric ID || u8(layer index) || parent tag || tag || key || prefixed(prefix) || prefixed(value)
//! ```

use std::collections::BTreeMap;

use asterism_protocol::{LayerKey, Metric, MetricId, Tag};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, write_prefixed};
use crate::routing::{Router, TagGroupId};
use crate::{ShardId, ShardIdentity};

/// Consecutive revealed secrets of one shard.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretPage {
    /// The input of [`split_secrets`].
    pub secrets: Bytes,
    /// The cursor of the next page.
    pub next_cursor: u64,
}

impl std::fmt::Debug for SecretPage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretPage({} bytes)", self.secrets.len())
    }
}

pub(crate) struct Secret<'a> {
    pub group: TagGroupId,
    pub key: LayerKey,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: &'a [u8],
    pub value: &'a [u8],
}

/// The index of each metric.
pub(crate) struct MetricIndexes(BTreeMap<MetricId, u32>);

impl MetricIndexes {
    pub fn new(metrics: &[Metric]) -> Self {
        Self(metrics.iter().map(Metric::id).zip(0..).collect())
    }
}

impl<'a> Secret<'a> {
    pub fn write(&self, metrics: &[Metric], output: &mut Vec<u8>) {
        output.extend_from_slice(&metrics[self.group.metric_index as usize].id().0);
        output.push(self.group.layer_index);
        output.extend_from_slice(&self.group.parent_tag.0);
        output.extend_from_slice(&self.group.tag.0);
        output.extend_from_slice(&self.key.0);
        write_prefixed(output, self.prefix);
        write_prefixed(output, self.value);
    }

    /// Returns `None` if the secret is truncated, or its metric is unknown.
    pub fn read(reader: &mut Reader<'a>, indexes: &MetricIndexes) -> Option<Self> {
        Some(Self {
            group: TagGroupId {
                metric_index: *indexes.0.get(&MetricId(*reader.read_array()?))?,
                layer_index: reader.read_u8()?,
                parent_tag: Tag(*reader.read_array()?),
                tag: Tag(*reader.read_array()?),
            },
            key: LayerKey(*reader.read_array()?),
            prefix: reader.read_prefixed()?,
            value: reader.read_prefixed()?,
        })
    }
}

/// Returns the payload of a [`Command::Secrets`](crate::Command::Secrets) for each shard that owns
/// one of `secrets`. Returns `None` if one is malformed or belongs to none of `metrics`. `identity` is
/// that of any shard of the epoch.
pub fn split_secrets(
    secrets: &[u8],
    identity: &ShardIdentity,
    metrics: &[Metric],
) -> Option<Vec<(ShardId, Bytes)>> {
    let (router, indexes) = (Router::new(identity), MetricIndexes::new(metrics));
    let mut parts = BTreeMap::<_, Vec<u8>>::new();
    let mut reader = Reader(secrets);
    while !reader.is_empty() {
        let secret = Secret::read(&mut reader, &indexes)?;
        let owner = router.select_group_shard(&secret.group, secret.prefix, metrics);
        secret.write(metrics, parts.entry(owner).or_default());
    }
    let parts = parts.into_iter();
    Some(parts.map(|(shard, part)| (shard, part.into())).collect())
}
