//! Decides when the shards have counted every report that they had committed at the start.
//!
//! Live traffic never leaves the channels empty. So each round waits only for the messages that
//! existed at its start, and there are as many rounds as a report has stages.

use std::ops::Range;

use asterism_shard::DeltaProgress;

/// The stages of a report before its first layer: deduplication, and the result of that.
const REPORT_STAGE_COUNT: usize = 2;

/// The fields of [`asterism_shard::ShardResponse::BarrierProgress`].
pub(super) type ShardState = (DeltaProgress, bool, Range<u64>);

pub(super) struct Barrier {
    remaining_round_count: usize,
    /// By shard.
    stages: Vec<Stage>,
}

#[derive(Clone)]
enum Stage {
    Revealing,
    /// The secrets of this round have a lower number than this. Later ones may always be pending.
    Logging(u64),
    /// The shard has processed its input of this round, and had this progress then.
    Flushing(DeltaProgress),
    /// All of its output is in the batches of this progress.
    Flushed(DeltaProgress),
}

impl Barrier {
    pub fn new(shard_count: usize, max_depth: usize) -> Self {
        Self {
            remaining_round_count: REPORT_STAGE_COUNT + max_depth + 1,
            stages: vec![Stage::Revealing; shard_count],
        }
    }

    /// Takes a linearizable read of each shard. Returns true at the end.
    pub fn record_progress(&mut self, shards: &[ShardState]) -> bool {
        while self.remaining_round_count > 0 && self.advance_round(shards) {
            self.remaining_round_count -= 1;
            self.stages.fill(Stage::Revealing);
        }
        self.remaining_round_count == 0
    }

    fn advance_round(&mut self, shards: &[ShardState]) -> bool {
        let mut senders = Vec::new();
        for (stage, (progress, has_reveals, secrets)) in self.stages.iter_mut().zip(shards) {
            if matches!(stage, Stage::Revealing) && !has_reveals {
                *stage = Stage::Logging(secrets.end);
            }
            if matches!(*stage, Stage::Logging(end) if secrets.start >= end) && !has_reveals {
                *stage = Stage::Flushing(progress.clone());
            }
            if matches!(stage, Stage::Flushing(earlier) if !progress.is_unflushed_since(earlier)) {
                *stage = Stage::Flushed(progress.clone());
            }
            if let Stage::Flushed(sent) = stage {
                senders.push(sent.clone());
            }
        }
        let mut receivers = shards.iter().enumerate();
        senders.len() == shards.len()
            && receivers.all(|(index, (progress, ..))| progress.has_received(index, &senders))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the state of two shards, of which the first sends to the second.
    fn create_shards(sent: u64, received: u64) -> [ShardState; 2] {
        [([0, sent], [0, 0]), ([0, 0], [received, 0])].map(|(sent, received)| {
            let progress = DeltaProgress {
                unflushed_since_ms: None,
                sent_sequences: sent.into(),
                received_sequences: received.into(),
            };
            (progress, false, 0..0)
        })
    }

    #[test]
    fn barrier_ends_under_live_traffic_after_one_round_per_stage() {
        let mut barrier = Barrier::new(2, 4);
        let last_sequence = (0..100)
            .find(|&sequence| barrier.record_progress(&create_shards(sequence + 1, sequence)));
        assert_eq!(last_sequence, Some(7));
    }

    #[test]
    fn barrier_waits_only_for_the_secrets_that_were_pending_in_its_round() {
        let mut barrier = Barrier::new(2, 4);
        let mut record_secrets = |secrets| {
            let mut shards = create_shards(5, 5);
            shards[1].2 = secrets;
            barrier.record_progress(&shards)
        };
        assert!((0..100).all(|_| !record_secrets(0..1)));
        assert!((1..100).any(|number| record_secrets(number..number + 1)));
    }

    #[test]
    fn barrier_waits_for_reveals_unflushed_messages_and_batches() {
        let edits: [fn(&mut ShardState); 3] = [
            |shard| shard.1 = true,
            |shard| shard.0.unflushed_since_ms = Some(0),
            |shard| shard.0.received_sequences[0] = 4,
        ];
        for edit in edits {
            let (mut barrier, mut shards) = (Barrier::new(2, 1), create_shards(5, 5));
            edit(&mut shards[1]);
            assert!((0..100).all(|_| !barrier.record_progress(&shards)));
            assert!(barrier.record_progress(&create_shards(5, 5)));
        }
    }
}
