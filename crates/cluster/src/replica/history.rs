//! A replica's part in the check of [`crate::history`].

use asterism_cluster_api::Unavailable;
use asterism_shard::{Position, ShardResponse};

use super::Replica;
use crate::calls::Continuation;
use crate::checkpoint::Phase;
use crate::context::Context;
use crate::history::{CheckRequest, CheckStep, Dependencies, Timelines};
use crate::ids::RaftGroupId;
use crate::message::{Request, Response};
use crate::metadata::{EpochRecord, Loss};

impl Replica {
    /// Returns whether the committed entries of this replica include `position`.
    pub fn contains_position(&self, position: &Position) -> bool {
        self.consensus.history.timelines.contains(position)
    }

    /// Returns the timelines of the whole log, including the entries that are not committed.
    pub fn compute_log_timelines(&self) -> Timelines {
        self.consensus.compute_log_history().timelines
    }

    /// Returns the position from which the output of the state machine comes.
    pub fn get_applied_position(&self) -> Option<Position> {
        (self.consensus.history.timelines).find_position(self.apply_queue.applied_index)
    }

    /// Proposes the positions of the keys with which a collector has opened its next intake.
    pub fn propose_key_positions(&mut self, positions: &Dependencies) -> Result<(), Unavailable> {
        let known = &self.consensus.history.dependencies;
        if self.consensus.state.phase != Phase::Open
            || (positions.iterate_all()).all(|(shard, position)| known.contains(shard, &position))
        {
            return Ok(());
        }
        for (shard, position) in positions.iterate_all() {
            self.consensus.record_dependency(shard, position);
        }
        (self.consensus.propose_dependencies()).ok_or(Unavailable::NoQuorum)
    }

    /// Starts the due checks of a shard that this replica leads.
    pub(super) fn tick_history(&mut self, context: &mut Context, record: &EpochRecord) {
        self.is_epoch_stopped = record.is_incomplete;
        self.is_audited = !record.is_logged() && self.get_generation() > Some(Default::default());
        if let RaftGroupId::Shard(epoch, shard) = self.group
            && let Some(leader) = self.consensus.get_leader_position()
            && self.needs_history_check()
        {
            for (request, step) in self.history_check.poll_requests(
                &self.consensus.history,
                (epoch, shard, record.shards.len()),
                leader,
                self.progress.is_final,
                context.now_ms(),
            ) {
                start_check_step(context, request, step);
            }
        }
    }

    /// Takes the `response` to a step of this shard's check.
    pub fn finish_check_step(
        &mut self,
        context: &mut Context,
        step: CheckStep,
        response: Response,
    ) {
        let leader = self.consensus.get_leader_position();
        if leader.is_none_or(|leader| leader.timeline_id != step.leader.timeline_id) {
            return;
        }
        let result = match response {
            Response::History(result) => Some(result),
            _ => None,
        };
        if result.as_ref().is_some_and(|result| !result.is_contained) {
            tracing::error!(group = %self.group, "a shard depends on entries that another has lost");
            let loss = Loss {
                epoch: step.epoch,
                generation: step.leader.generation,
                is_inconsistent: true,
            };
            context.call_with_retries(loss.into(), Continuation::None);
        }
        let (history, now_ms) = (&self.consensus.history, context.now_ms());
        if let Some((request, step)) =
            (self.history_check).handle_result(history, step, result, now_ms)
        {
            start_check_step(context, request, step);
        }
    }

    /// Returns whether the close must wait, because this leader has not checked its final state.
    pub fn is_history_check_pending(&self) -> bool {
        self.needs_history_check()
            && !(self.progress.is_final && self.history_check.is_complete(&self.consensus.history))
    }

    /// Returns whether a check that is still due may find that this state comes from a fork, and
    /// replace it. Only a leader knows the result of the checks, so a follower waits for the end.
    pub fn may_be_rebuilt(&self, record: &EpochRecord) -> bool {
        record.is_rebuildable()
            && (record.is_replaying()
                || !self.has_logged_positions(record)
                || !self.progress.is_final
                    && !self.history_check.permits_reads(&self.consensus.history))
    }

    /// Adds the position to revealed keys, and withholds counts until the check has passed.
    pub(super) fn finish_read(&self, response: Response) -> Response {
        match (response, self.get_applied_position()) {
            (Response::Shard(ShardResponse::KeyFeed(page)), Some(position)) if !page.is_empty() => {
                Response::KeyPage(page, position)
            }
            (response @ Response::Shard(ShardResponse::KeyFeed(_)), _) => response,
            (Response::Shard(_), _)
                if self.needs_history_check()
                    && !self.history_check.permits_reads(&self.consensus.history) =>
            {
                Response::Failed(Unavailable::NoQuorum)
            }
            (response, _) => response,
        }
    }

    /// A stopped epoch is marked incomplete, and its shards may contradict each other.
    fn needs_history_check(&self) -> bool {
        self.consensus.get_timeline_generation().is_some()
            && self.group != RaftGroupId::Metadata
            && !self.is_epoch_stopped
            && self.consensus.state.phase != Phase::Frozen
    }
}

fn start_check_step(context: &mut Context, request: CheckRequest, step: CheckStep) {
    let continuation = Continuation::HistoryCheck(Box::new(step));
    context.call_with_retries(Request::CheckHistory(request), continuation);
}
