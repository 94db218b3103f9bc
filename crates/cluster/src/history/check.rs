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

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

    fn create_position(id: u64, index: u64) -> Position {
        Position {
            generation: 0,
            timeline_id: TimelineId(id),
            index,
        }
    }

    /// The timeline with `id` has that term.
    fn add_timeline(history: &mut History, id: u64, indexes: std::ops::RangeInclusive<u64>) {
        (history.timelines).start_timeline(0, TimelineId(id), id, *indexes.start());
        history.timelines.extend_timeline(id, *indexes.end());
    }

    /// Shard 0 has timeline 1, and shard 1 timeline 2. Each ends at 100, and led until 200 in a
    /// branch that is lost.
    fn create_histories() -> [History; 2] {
        [1, 2].map(|id| {
            let mut history = History::default();
            add_timeline(&mut history, id, 2..=100);
            add_timeline(&mut history, id + 2, 102..=300);
            history
        })
    }

    /// Runs the due checks of shard 0. Returns their number, and whether all have passed.
    fn run_checks(
        check: &mut HistoryCheck,
        histories: &[History; 2],
        now_ms: u64,
    ) -> (usize, bool) {
        let (group, leader) = ((Epoch::new(0), SHARDS[0], 2), create_position(3, 300));
        let mut requests = check.poll_requests(&histories[0], group, leader, false, now_ms);
        let (check_count, mut has_passed) = (requests.len(), true);
        while let Some((request, step)) = requests.pop() {
            let index = request.shard.0;
            let result = request.evaluate(&histories[usize::from(index)], u64::from(index) + 3);
            has_passed &= result.is_contained;
            requests.extend(check.handle_result(&histories[0], step, Some(result), now_ms));
        }
        (check_count, has_passed)
    }

    #[test]
    fn new_leader_answers_no_read_if_either_shard_depends_on_a_lost_entry() {
        for (holder, source) in [(0, 1), (1, 0), (0, 0)] {
            for (index, expected) in [(100, true), (101, false)] {
                let (mut histories, mut check) = (create_histories(), HistoryCheck::default());
                let position = create_position(source as u64 + 1, index);
                histories[holder]
                    .dependencies
                    .insert(SHARDS[source], position);
                assert!(!check.permits_reads(&histories[0]));
                assert_eq!(run_checks(&mut check, &histories, 0), (2, expected));
                assert_eq!(check.permits_reads(&histories[0]), expected);
                assert_eq!(check.is_complete(&histories[0]), expected);
            }
        }
    }

    #[test]
    fn input_from_the_leading_timeline_delays_only_the_close_and_other_input_the_reads() {
        let (mut histories, mut check) = (create_histories(), HistoryCheck::default());
        assert_eq!(run_checks(&mut check, &histories, 0), (2, true));
        for (index, now_ms, expected_count) in [(200, 0, 1), (300, 999, 0), (300, 1000, 1)] {
            histories[0]
                .dependencies
                .insert(SHARDS[1], create_position(4, index));
            assert!(check.permits_reads(&histories[0]) && !check.is_complete(&histories[0]));
            assert_eq!(
                run_checks(&mut check, &histories, now_ms),
                (expected_count, true)
            );
        }
        assert_eq!(run_checks(&mut check, &histories, 5000), (0, true));
        histories[0]
            .dependencies
            .insert(SHARDS[1], create_position(2, 200));
        assert!(!check.permits_reads(&histories[0]));
        assert_eq!(run_checks(&mut check, &histories, 5000), (1, false));
    }
}
