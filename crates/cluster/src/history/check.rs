//! A shard leader's check that it and each other shard have what the other depends on.
//!
//! Every fork starts a timeline, so a new leader checks both directions with each shard. It checks
//! a shard again when input arrives from another timeline than the one that it has seen lead.
//! Reads wait for these two checks. All other input is checked periodically and before the close,
//! because a delayed message can come from a branch that was lost before the last check.

use asterism_protocol::Epoch;
use asterism_shard::{Position, ShardId, TimelineId};
use serde::{Deserialize, Serialize};

use super::{Dependencies, History};

/// A leader starts one periodic check in this interval, and repeats a failed check after it.
const CHECK_INTERVAL_MS: u64 = 1000;

/// Asks the leader of a shard whether its history contains `positions`. The answer is linearizable.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckRequest {
    pub epoch: Epoch,
    pub shard: ShardId,
    pub positions: Vec<Position>,
    /// Selects [`CheckResult::dependencies`].
    pub source: Option<ShardId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckResult {
    /// False proves that the shard has lost a committed entry.
    pub is_contained: bool,
    /// The timeline of the leader that has answered.
    pub timeline_id: Option<TimelineId>,
    /// The positions of [`CheckRequest::source`] on which the shard depends.
    pub dependencies: Vec<Position>,
}

impl CheckRequest {
    /// `history` must include every entry that was committed when the request was created.
    pub fn evaluate(&self, history: &History, term: u64) -> CheckResult {
        let sources = self.source.iter();
        let dependencies =
            sources.flat_map(|&source| history.dependencies.iterate_positions(source));
        CheckResult {
            is_contained: (self.positions.iter())
                .all(|position| history.timelines.contains(position)),
            timeline_id: history.timelines.get_term_timeline(term),
            dependencies: dependencies.collect(),
        }
    }
}

/// One request of the check between `shard` and `peer`.
pub(crate) struct CheckStep {
    pub epoch: Epoch,
    pub shard: ShardId,
    /// The position of the leader that runs the check.
    pub leader: Position,
    peer: ShardId,
    /// The positions of `peer` that this check covers.
    positions: Vec<Position>,
    /// From the answer of `peer`.
    peer_timeline_id: Option<TimelineId>,
}

/// The state of one leader's checks.
#[derive(Default)]
pub(crate) struct HistoryCheck {
    /// By shard, the own one included.
    peers: Vec<PeerCheck>,
    /// The dependencies that have passed.
    verified: Dependencies,
    next_periodic_ms: u64,
    next_periodic_index: usize,
}

#[derive(Clone, Default)]
struct PeerCheck {
    /// True if the last check in this term has passed.
    has_passed: bool,
    /// The timeline that led the peer at that check.
    timeline_id: Option<TimelineId>,
    /// No check starts before this time. It is `u64::MAX` while one runs.
    next_start_ms: u64,
}

impl HistoryCheck {
    /// Returns whether no state of `history` can come from timelines that were not checked.
    pub fn permits_reads(&self, history: &History) -> bool {
        self.test_peers(|peer| self.has_checked_timelines(history, peer))
    }

    /// Returns whether every dependency in `history` has passed.
    pub fn is_complete(&self, history: &History) -> bool {
        self.test_peers(|peer| self.has_checked_positions(history, peer))
    }

    /// Returns the checks to start. With `is_urgent`, none waits for the periodic interval.
    pub fn poll_requests(
        &mut self,
        history: &History,
        (epoch, shard, shard_count): (Epoch, ShardId, usize),
        leader: Position,
        is_urgent: bool,
        now_ms: u64,
    ) -> Vec<(CheckRequest, CheckStep)> {
        self.peers.resize(shard_count, PeerCheck::default());
        let mut requests = Vec::new();
        let first_index = self.next_periodic_index;
        for index in (first_index..first_index + shard_count).map(|index| index % shard_count) {
            let peer = ShardId(index as u16);
            if now_ms < self.peers[index].next_start_ms || self.has_checked_positions(history, peer)
            {
                continue;
            }
            if !is_urgent && self.has_checked_timelines(history, peer) {
                if now_ms < self.next_periodic_ms {
                    continue;
                }
                self.next_periodic_ms = now_ms + CHECK_INTERVAL_MS;
                self.next_periodic_index = index + 1;
            }
            self.peers[index].next_start_ms = u64::MAX;
            let positions = Vec::from_iter(history.dependencies.iterate_positions(peer));
            let request = CheckRequest {
                epoch,
                shard: peer,
                positions: positions.clone(),
                source: Some(shard),
            };
            let step = CheckStep {
                epoch,
                shard,
                leader,
                peer,
                positions,
                peer_timeline_id: None,
            };
            requests.push((request, step));
        }
        requests
    }

    /// Takes the answer to `step`, which is `None` if it has none. Returns the next request.
    pub fn handle_result(
        &mut self,
        history: &History,
        mut step: CheckStep,
        result: Option<CheckResult>,
        now_ms: u64,
    ) -> Option<(CheckRequest, CheckStep)> {
        let peer = &mut self.peers[usize::from(step.peer.0)];
        let Some(mut result) = result else {
            peer.next_start_ms = 0;
            return None;
        };
        if !result.is_contained {
            (peer.has_passed, peer.next_start_ms) = (false, now_ms + CHECK_INTERVAL_MS);
            return None;
        }
        step.peer_timeline_id = step.peer_timeline_id.or(result.timeline_id);
        (result.dependencies).retain(|position| !history.timelines.contains(position));
        if !result.dependencies.is_empty() {
            // This leader may be deposed, so only a linearizable answer proves a loss.
            let request = CheckRequest {
                epoch: step.epoch,
                shard: step.shard,
                positions: result.dependencies,
                source: None,
            };
            return Some((request, step));
        }
        *peer = PeerCheck {
            has_passed: true,
            timeline_id: step.peer_timeline_id,
            next_start_ms: 0,
        };
        for position in step.positions {
            self.verified.insert(step.peer, position);
        }
        None
    }

    fn test_peers(&self, test: impl Fn(ShardId) -> bool) -> bool {
        !self.peers.is_empty() && (0..self.peers.len() as u16).map(ShardId).all(test)
    }

    fn has_checked_timelines(&self, history: &History, peer: ShardId) -> bool {
        let check = &self.peers[usize::from(peer.0)];
        check.has_passed
            && history
                .dependencies
                .iterate_positions(peer)
                .all(|position| {
                    Some(position.timeline_id) == check.timeline_id
                        || self.verified.contains(peer, &position)
                })
    }

    fn has_checked_positions(&self, history: &History, peer: ShardId) -> bool {
        let mut positions = history.dependencies.iterate_positions(peer);
        self.peers[usize::from(peer.0)].has_passed
            && positions.all(|position| self.verified.contains(peer, &position))
    }
}
