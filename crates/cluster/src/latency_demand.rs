//! Decides whether the driver may handle events once per tick, instead of as they arrive.
//!
//! A wake-up costs far more than the event that causes it, and nobody waits for a relay's batch. So
//! while those are a cluster's only work, each node wakes once per tick. To the protocol that is a
//! network delay. See `journal/event-batching.md`.

use std::collections::BTreeMap;

use asterism_cluster_api::NodeId;
use asterism_shard::ShardQuery;

use crate::message::{Message, Request};

/// A client that has sent a direct report is likely to send another.
const DIRECT_REPORT_DEMAND_MS: u64 = 60_000;
/// Covers the time between the steps of a query, an election or a transfer.
const STEP_DEMAND_MS: u64 = 1000;
/// Exceeds the longest interval of the pings, which repeat a peer's demand.
const PEER_DEMAND_MS: u64 = 2500;
/// An idle cluster has few events, and answers at once.
const RELAY_TRAFFIC_TIMEOUT_MS: u64 = 5000;

/// When each reason for or against batching ends.
#[derive(Default)]
pub(crate) struct LatencyDemand {
    own_end_ms: u64,
    peer_ends_ms: BTreeMap<NodeId, u64>,
    relay_traffic_end_ms: u64,
}

impl LatencyDemand {
    pub fn permits_batching(&self, now_ms: u64) -> bool {
        (self.own_end_ms..self.relay_traffic_end_ms).contains(&now_ms)
            && self.peer_ends_ms.values().all(|&end_ms| now_ms >= end_ms)
    }

    /// Each frame carries this, because a follower cannot tell who waits for an append. It excludes
    /// the peers' demands, which two nodes would otherwise prolong forever.
    pub fn has_own_demand(&self, now_ms: u64) -> bool {
        now_ms < self.own_end_ms
    }

    pub fn record_frame(&mut self, peer: NodeId, has_demand: bool, now_ms: u64) {
        let end_ms = if has_demand {
            now_ms + PEER_DEMAND_MS
        } else {
            0
        };
        self.peer_ends_ms.insert(peer, end_ms);
    }

    /// Records a step of work whose duration depends on the latency of messages and jobs.
    pub fn record_step(&mut self, now_ms: u64) {
        self.own_end_ms = self.own_end_ms.max(now_ms + STEP_DEMAND_MS);
    }

    /// Takes each message that this node sends or receives.
    pub fn record_message(&mut self, message: &Message, now_ms: u64) {
        match message {
            Message::Request(_, request) => self.record_request(request, now_ms),
            Message::Raft(_, message) if message.is_election() => self.record_step(now_ms),
            _ => {}
        }
    }

    pub fn record_intake(&mut self, is_deferrable: bool, now_ms: u64) {
        match is_deferrable {
            true => self.relay_traffic_end_ms = now_ms + RELAY_TRAFFIC_TIMEOUT_MS,
            false => self.own_end_ms = now_ms + DIRECT_REPORT_DEMAND_MS,
        }
    }

    fn record_request(&mut self, request: &Request, now_ms: u64) {
        match *request {
            Request::Intake { is_deferrable, .. } => self.record_intake(is_deferrable, now_ms),
            Request::ReadShard(.., ref query) if is_background_query(query) => {}
            // The batches of relays and periodic health checks cause these.
            Request::ReadRevision
            | Request::ReadMetadata
            | Request::ReadMetadataSuffix(_)
            | Request::ReadStatus
            | Request::CheckHistory(_)
            | Request::CommitRebuild(_)
            | Request::CommitLog(_) => {}
            _ => self.record_step(now_ms),
        }
    }
}

/// Returns whether collectors, the report log or the metrics endpoint send `query` periodically.
pub(crate) fn is_background_query(query: &ShardQuery) -> bool {
    matches!(
        query,
        ShardQuery::KeyFeed { .. }
            | ShardQuery::Secrets { .. }
            | ShardQuery::Counters
            | ShardQuery::SealedSizes
    )
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;
    use asterism_shard::ShardId;

    use super::*;

    /// Returns the time from which batching is permitted, while relays deliver each second.
    fn find_batching_start_ms(record_demand: impl FnOnce(&mut LatencyDemand)) -> u64 {
        let mut demand = LatencyDemand::default();
        record_demand(&mut demand);
        let start_ms = (0..).step_by(500).find(|&now_ms| {
            demand.record_intake(true, now_ms);
            demand.permits_batching(now_ms)
        });
        start_ms.unwrap()
    }

    #[test]
    fn only_the_traffic_of_relays_is_batched() {
        let read_shard = |query| {
            let request = Request::ReadShard(Epoch::new(0), ShardId(0), query);
            find_batching_start_ms(|demand| demand.record_message(&Message::Request(0, request), 0))
        };
        let key_feed = ShardQuery::KeyFeed {
            cursor: 0,
            max_bytes: 1,
        };
        assert_eq!(read_shard(key_feed), 0);
        assert_eq!(read_shard(ShardQuery::DeltaProgress), 1000);
        let start_ms = find_batching_start_ms(|demand| demand.record_intake(false, 0));
        assert_eq!(start_ms, 60_000);
        let start_ms = find_batching_start_ms(|demand| demand.record_frame(NodeId(2), true, 0));
        assert_eq!(start_ms, 2500);
    }

    #[test]
    fn idle_node_does_not_batch_and_does_not_repeat_the_demand_of_a_peer() {
        let mut demand = LatencyDemand::default();
        assert!(!demand.permits_batching(0));
        demand.record_intake(true, 0);
        assert!(demand.permits_batching(4999) && !demand.permits_batching(5000));
        demand.record_frame(NodeId(2), true, 0);
        demand.record_frame(NodeId(3), false, 0);
        assert!(!demand.has_own_demand(0) && !demand.permits_batching(0));
        demand.record_frame(NodeId(2), false, 0);
        assert!(demand.permits_batching(0));
    }
}
