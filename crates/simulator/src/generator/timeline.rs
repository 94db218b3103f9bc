//! Assigns chunks of the stream to generator threads and to epochs.
//!
//! Each epoch must cover a contiguous range of the stream, because whether a layer carries a share
//! depends on which earlier reports are in its epoch. An epoch's key can be destroyed while one
//! chunk waits for randomness and a later chunk already has its own. So threads fetch randomness
//! concurrently, and then commit their chunks to an epoch in stream order.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use asterism_protocol::{Epoch, EpochSchedule};
use parking_lot::{Condvar, Mutex};
use tokio_util::sync::CancellationToken;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the epoch that the local clock is in.
pub(crate) fn get_current_epoch(schedule: &EpochSchedule) -> Epoch {
    schedule.epoch_at(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// An epoch, and the position in the stream at which it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub epoch: Epoch,
    pub start_position: u64,
}

pub(super) enum CommitOutcome {
    Committed,
    /// The chunk must be prepared again for this segment.
    Moved(Segment),
    Cancelled,
}

pub(crate) struct Timeline {
    /// `None` if the run stays in its first epoch.
    rollover_schedule: Option<EpochSchedule>,
    position_count: u64,
    chunk_size: u64,
    state: Mutex<State>,
    chunk_committed: Condvar,
}

struct State {
    claimed_position: u64,
    committed_position: u64,
    current_segment: Segment,
    ended_segments: Vec<Segment>,
}

impl Timeline {
    pub fn new(
        epoch: Epoch,
        rollover_schedule: Option<EpochSchedule>,
        position_count: u64,
        chunk_size: u64,
    ) -> Self {
        let state = Mutex::new(State {
            claimed_position: 0,
            committed_position: 0,
            current_segment: Segment {
                epoch,
                start_position: 0,
            },
            ended_segments: Vec::new(),
        });
        Self {
            rollover_schedule,
            position_count,
            chunk_size,
            state,
            chunk_committed: Condvar::new(),
        }
    }

    pub fn list_segments(&self) -> Vec<Segment> {
        let state = self.state.lock();
        [&state.ended_segments[..], &[state.current_segment]].concat()
    }

    /// Returns the positions of the next chunk and its provisional segment.
    pub(super) fn claim_chunk(&self) -> Option<(Range<u64>, Segment)> {
        let mut state = self.state.lock();
        let start = state.claimed_position;
        state.claimed_position = self.position_count.min(start + self.chunk_size);
        (start < self.position_count)
            .then(|| (start..state.claimed_position, state.current_segment))
    }

    /// Waits for all earlier chunks, then decides whether this chunk is in `segment`.
    pub(super) fn commit_chunk(
        &self,
        positions: &Range<u64>,
        segment: Segment,
        has_randomness: bool,
        shutdown: &CancellationToken,
    ) -> Result<CommitOutcome> {
        let Some(schedule) = &self.rollover_schedule else {
            ensure!(
                has_randomness,
                "epoch {} has ended, so its randomness key is destroyed; a run with --partition or --epoch can continue in the grace period only with --randomness keyed-hash",
                segment.epoch
            );
            return Ok(CommitOutcome::Committed);
        };
        let mut state = self.state.lock();
        while state.committed_position < positions.start {
            if shutdown.is_cancelled() {
                return Ok(CommitOutcome::Cancelled);
            }
            self.chunk_committed
                .wait_for(&mut state, CANCELLATION_POLL_INTERVAL);
        }
        let epoch = get_current_epoch(schedule).max(Epoch::new(
            segment.epoch.number() + u32::from(!has_randomness),
        ));
        if epoch > state.current_segment.epoch {
            let next_segment = Segment {
                epoch,
                start_position: positions.start,
            };
            let ended_segment = std::mem::replace(&mut state.current_segment, next_segment);
            state.ended_segments.push(ended_segment);
        }
        if state.current_segment != segment {
            return Ok(CommitOutcome::Moved(state.current_segment));
        }
        state.committed_position = positions.end;
        self.chunk_committed.notify_all();
        Ok(CommitOutcome::Committed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunk_without_randomness_moves_all_later_chunks_to_the_next_epoch() {
        let schedule = EpochSchedule {
            origin_s: 0,
            length_s: u64::MAX,
            grace_period_s: 0,
        };
        let timeline = Timeline::new(Epoch::new(0), Some(schedule), 25, 10);
        let chunks: Vec<_> = std::iter::from_fn(|| timeline.claim_chunk()).collect();
        assert_eq!(chunks.last().unwrap().0, 20..25);
        let commit = |index: usize, segment, has_randomness| {
            timeline
                .commit_chunk(
                    &chunks[index].0,
                    segment,
                    has_randomness,
                    &CancellationToken::new(),
                )
                .unwrap()
        };
        let (first, second) = (
            chunks[0].1,
            Segment {
                epoch: Epoch::new(1),
                start_position: 10,
            },
        );
        assert!(matches!(commit(0, first, true), CommitOutcome::Committed));
        assert!(matches!(commit(1, first, false), CommitOutcome::Moved(next) if next == second));
        assert!(matches!(commit(1, second, true), CommitOutcome::Committed));
        assert!(matches!(commit(2, first, true), CommitOutcome::Moved(next) if next == second));
        assert_eq!(timeline.list_segments(), [first, second]);
    }
}
