//! Decides whether an intake is written to the log. Once it is, it can no longer be refused.

use asterism_cluster_api::{IntakeOutcome, REQUEST_TIMEOUT, Submission, Unavailable};
use asterism_protocol::Epoch;

use crate::context::Context;
use crate::event::Reply;
use crate::history::StreamLength;
use crate::ids::RaftGroupId;
use crate::ingest::{Intake, RoutingInputs};
use crate::metadata::EpochRecord;

/// An intake that has not reached the router.
pub(super) struct PendingIntake {
    pub submission: Submission,
    pub start_ms: u64,
    /// `None` once the caller has its answer.
    reply: Option<Reply<IntakeOutcome>>,
}

impl PendingIntake {
    pub fn new(submission: Submission, reply: Reply<IntakeOutcome>, start_ms: u64) -> Self {
        Self {
            submission,
            start_ms,
            reply: Some(reply),
        }
    }

    pub fn has_caller(&self) -> bool {
        self.reply.is_some()
    }

    /// Only the first call has an effect.
    pub fn answer_caller(&mut self, outcome: IntakeOutcome) {
        if let Some(reply) = self.reply.take() {
            reply(outcome);
        }
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.start_ms + self.submission.timeout.as_millis() as u64
    }

    /// Returns whether less than half of the timeout is left for the commit.
    pub fn is_overdue(&self, now_ms: u64) -> bool {
        now_ms >= self.start_ms.midpoint(self.get_deadline_ms())
    }

    /// No client waits for a relay's batch, which is the only one with a longer timeout.
    pub fn is_deferrable(&self) -> bool {
        self.submission.timeout > REQUEST_TIMEOUT
    }

    pub fn create_intake(&self, deadline_ms: u64, source: Option<StreamLength>) -> Intake {
        Intake {
            deadline_ms,
            source,
            epoch: self.submission.epoch,
            generation: self.submission.generation,
            metric_count: self.submission.metric_count,
            payload: self.submission.intake.clone(),
        }
    }
}

/// Returns the record of `epoch`, or the outcome of its intakes for `generation` if no shard can
/// take them.
pub(super) fn check_epoch<'a>(
    inputs: &RoutingInputs<'a>,
    epoch: Epoch,
    generation: u32,
) -> Result<&'a EpochRecord, IntakeOutcome> {
    let not_ready = IntakeOutcome::Unavailable(Unavailable::NotReady);
    let metadata = inputs.sync.metadata().ok_or(not_ready)?;
    if epoch > inputs.sync.current_epoch() {
        return Err(IntakeOutcome::NotStarted);
    }
    if inputs.is_intake_closed(epoch) {
        return Err(IntakeOutcome::Closed);
    }
    if inputs.disk.is_cluster_full() {
        return Err(IntakeOutcome::Unavailable(Unavailable::DiskFull));
    }
    (metadata.epochs.get(&epoch))
        .filter(|record| record.generation == generation)
        .ok_or(not_ready)
}

/// Without a leader, each retry of a client or a relay would only add a copy to the log.
pub(super) fn has_shard_leader(
    context: &Context,
    inputs: &RoutingInputs,
    epoch: Epoch,
    record: &EpochRecord,
) -> bool {
    record.iterate_shards().any(|(shard, _)| {
        let group = RaftGroupId::Shard(epoch, shard);
        inputs.peers.find_leader(group, context.now_ms()).is_some()
    })
}
