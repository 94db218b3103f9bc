//! Divides a large intake among the shards that own its reports.
//!
//! Any shard accepts any report, so the division affects only cost: a layer that enters at the shard
//! of its group is logged once instead of twice. See `journal/sealed-layer-routing.md`.

use asterism_protocol::Metric;
use bytes::Bytes;

use crate::codec::Reader;
use crate::intake::IntakeReport;
use crate::routing::Router;
use crate::{ShardId, ShardIdentity};

/// Returns the non-empty parts of `intake`, each with the shard that should log it. Returns `None`
/// if `intake` is malformed or has at most `min_part_bytes` per shard. `identity` is that of any
/// shard of the epoch.
pub fn split_intake(
    intake: &[u8],
    identity: &ShardIdentity,
    metrics: &[Metric],
    min_part_bytes: usize,
) -> Option<Vec<(ShardId, Bytes)>> {
    let shard_count = usize::from(identity.shard_count);
    if shard_count < 2 || intake.len() <= shard_count * min_part_bytes {
        return None;
    }
    let router = Router::new(identity);
    let mut parts = vec![Vec::new(); shard_count];
    let mut reader = Reader(intake);
    while !reader.is_empty() {
        let unread = reader.0;
        let owner = match IntakeReport::read_with_layer(&mut reader)? {
            (_, Some(message)) => {
                router.select_group_shard(&message.group, message.prefix, metrics)
            }
            (report, None) => router.select_shard(&report.id()),
        };
        parts[usize::from(owner.0)].push(&unread[..unread.len() - reader.0.len()]);
    }
    let parts = (0..identity.shard_count)
        .zip(parts)
        .filter(|(_, reports)| !reports.is_empty())
        .map(|(shard, reports)| (ShardId(shard), reports.concat().into()));
    Some(parts.collect())
}
