//! Keeps the messages of two generations of an epoch apart.
//!
//! A rebuild reuses the epoch's groups, so a node that has not read of it still sends Raft messages
//! and batches with the same addresses. Each frame therefore names its sender's generations.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;

use super::{Message, Request};
use crate::ids::{GenerationId, LogId, RaftGroupId};

/// The generation of each epoch that has been rebuilt, and is not closed.
pub(crate) type GenerationIds = BTreeMap<Epoch, GenerationId>;

impl Message {
    /// Returns false if the message belongs to an epoch on whose generation `own` and `other`
    /// disagree. A ping only loses its parts about the groups of such epochs.
    pub fn retain_common_generations(
        &mut self,
        own: &GenerationIds,
        other: &GenerationIds,
    ) -> bool {
        let is_common = |log: LogId| match log {
            LogId::Metadata => true,
            LogId::Epoch(epoch) => own.get(&epoch) == other.get(&epoch),
        };
        let is_common_group = |group: &RaftGroupId| is_common(group.log_id());
        match self {
            Self::Ping(ping) => {
                ping.replica_progress
                    .retain(|group, _| is_common_group(group));
                ping.led_groups.retain(|(group, _)| is_common_group(group));
                ping.generations.retain(|(group, _)| is_common_group(group));
                true
            }
            Self::Request(_, Request::OpenSnapshot(group)) => is_common_group(group),
            _ => self.get_log_id().is_none_or(is_common),
        }
    }
}
