//! Routes a collector's reports to any shard that commits them soon.
//!
//! An intake waits here for a shard with credit, and is answered by its deadline.
//! A slow attempt is hedged on a shard of another node; the dedup stage removes the duplicate.
//! A large intake is split, and each part first tries the shard that owns its reports.
//! The outcome is `Closed` only if no attempt can have saved anything.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use asterism_cluster_api::{EpochState, IntakeOutcome, NodeId, REQUEST_TIMEOUT, Unavailable};
use asterism_protocol::Epoch;
use asterism_shard::{Position, ShardId, split_intake};
use bytes::Bytes;

use super::hedge_delay::HedgeDelay;
use crate::calls::{Continuation, IntakeAttempt};
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::event::Reply;
use crate::history::{KeyPositions, StreamLength};
use crate::ids::{LogId, RaftGroupId};
use crate::message::{Request, Response};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::ReplicaSet;
use crate::tuning::{DEFERRAL_INTERVAL_MS, TICK_INTERVAL_MS};

const MAX_CONCURRENT_ATTEMPT_COUNT: usize = 2;
/// An intake adds 1 to `hedge_credit`, and a hedge subtracts this. A hedge that commits first adds it
/// again, so a frozen node causes any number of hedges, and an evenly slow cluster few.
const HEDGE_COST: u32 = 20;
const MAX_HEDGE_CREDIT: u32 = 32 * HEDGE_COST;
/// No client waits for a relay's batch, so its hedge only has to precede the relay's timeout.
const DEFERRED_HEDGE_DELAY_MS: u64 = DEFERRAL_INTERVAL_MS + 2000;
/// How long the parts of split intakes avoid a stalled node.
const STALLED_NODE_BACKOFF_MS: u64 = 1000;
/// Only an attempt shows the credit of another node. The delay between attempts grows to this.
const MAX_RETRY_DELAY_MS: u64 = 200;
/// An intake that has waited this long makes the collector refuse new ones before it opens them, so
/// that the queue drains within its deadlines.
pub(crate) const BACKPRESSURE_DELAY_MS: u64 = REQUEST_TIMEOUT.as_millis() as u64 / 4;

#[derive(Default)]
pub(crate) struct IntakeRouter {
    tasks: BTreeMap<u64, Task>,
    next_shard_offset: usize,
    hedge_credit: u32,
    hedge_delay: HedgeDelay,
    /// When an attempt on each node was last hedged, unless the node has committed one since.
    last_stall_ms: BTreeMap<NodeId, u64>,
    backpressure: Option<Unavailable>,
    is_credit_scarce: bool,
    pub key_positions: KeyPositions,
}

/// What decides where an intake goes.
pub(crate) struct RoutingInputs<'a> {
    pub sync: &'a MetadataSync,
    pub peers: &'a PeerTable,
    pub replicas: &'a ReplicaSet,
    pub disk: &'a DiskMonitor,
}

impl RoutingInputs<'_> {
    fn supports_v6(&self) -> bool {
        self.sync.metadata().is_some_and(|own| own.supports_v6())
    }

    pub fn is_intake_closed(&self, epoch: Epoch) -> bool {
        self.sync
            .metadata()
            .is_some_and(|metadata| match metadata.epochs.get(&epoch) {
                Some(record) => record.state >= EpochState::Closing,
                None => epoch < metadata.next_epoch,
            })
    }
}

pub(crate) struct Intake {
    pub epoch: Epoch,
    /// The row numbers in `payload` are valid only in this generation of the epoch.
    pub generation: u32,
    pub metric_count: u32,
    pub payload: Bytes,
    pub deadline_ms: u64,
    /// Ends with the object of the report log that has the reports.
    pub source: Option<StreamLength>,
}

/// The answer to an [`Intake`].
#[derive(Debug, PartialEq)]
pub(crate) struct IntakeResult {
    pub outcome: IntakeOutcome,
    /// The entry of each part of an accepted intake. Before the upgrade there are none.
    pub positions: Vec<(ShardId, Position)>,
}

impl From<IntakeOutcome> for IntakeResult {
    fn from(outcome: IntakeOutcome) -> Self {
        Self {
            outcome,
            positions: Vec::new(),
        }
    }
}

struct Task {
    intake: Intake,
    /// The shard of the first attempt, if it is available.
    preferred_shard: Option<ShardId>,
    reply: Reply<IntakeResult>,
    start_ms: u64,
    /// Whether a leader may hold an attempt before it proposes it.
    is_deferrable: bool,
    last_attempt_ms: u64,
    attempt_count: u64,
    /// The nodes with an attempt in progress.
    targets: Vec<NodeId>,
    last_failure: Unavailable,
    is_outcome_unknown: bool,
    is_epoch_closed: bool,
}

impl IntakeRouter {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Why the collector must refuse new reports, if it must.
    pub fn backpressure(&self) -> Option<Unavailable> {
        self.backpressure
    }

    /// True while a leader on this node has under half of its credit, or an intake waits for credit.
    pub fn is_credit_scarce(&self) -> bool {
        self.is_credit_scarce
    }

    /// See [`asterism_cluster_api::Cluster::submit_intake`].
    pub fn submit_intake(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        intake: Intake,
        reply: Reply<IntakeResult>,
    ) {
        if inputs.sync.metadata().is_none() {
            return reply(IntakeOutcome::Unavailable(Unavailable::NotReady).into());
        }
        if intake.epoch > inputs.sync.current_epoch() {
            return reply(IntakeOutcome::NotStarted.into());
        }
        // Only a relay's batch has more time than a client's request.
        let is_deferrable =
            intake.deadline_ms > context.now_ms() + REQUEST_TIMEOUT.as_millis() as u64;
        let min_part_bytes = match is_deferrable {
            true => context.tuning.get_deferred_part_bytes(),
            false => context.tuning.intake_part_bytes,
        };
        let parts = Self::divide_intake(inputs, intake.epoch, intake.payload, min_part_bytes);
        let replies = split_reply(parts.len(), reply);
        for ((preferred_shard, payload), reply) in parts.into_iter().zip(replies) {
            let task = Task {
                intake: Intake { payload, ..intake },
                preferred_shard,
                reply: Box::new(reply),
                start_ms: context.now_ms(),
                is_deferrable,
                last_attempt_ms: context.now_ms(),
                attempt_count: 0,
                targets: Vec::new(),
                last_failure: Unavailable::NoQuorum,
                is_outcome_unknown: false,
                is_epoch_closed: false,
            };
            self.hedge_credit = MAX_HEDGE_CREDIT.min(self.hedge_credit + 1);
            let task_id = context.calls.allocate_id();
            self.advance_intake(context, inputs, task_id, task);
        }
    }

    /// Returns the parts of `intake` with their preferred shards.
    fn divide_intake(
        inputs: &RoutingInputs,
        epoch: Epoch,
        intake: Bytes,
        min_part_bytes: u64,
    ) -> Vec<(Option<ShardId>, Bytes)> {
        let parts = inputs.sync.metadata().and_then(|metadata| {
            let identity = metadata.get_shard_identity(epoch, ShardId(0))?;
            split_intake(
                &intake,
                &identity,
                &metadata.metrics,
                min_part_bytes as usize,
            )
        });
        match parts {
            Some(parts) => parts
                .into_iter()
                .map(|(shard, part)| (Some(shard), part))
                .collect(),
            None => vec![(None, intake)],
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RoutingInputs) {
        for (task_id, task) in std::mem::take(&mut self.tasks) {
            self.advance_intake(context, inputs, task_id, task);
        }
        // A replay uses the collector's keys until the shards close.
        let is_replaying = |epoch| {
            let record = inputs
                .sync
                .metadata()
                .and_then(|own| own.epochs.get(&epoch));
            record.is_some_and(|record| record.is_replaying())
        };
        (self.key_positions)
            .retain_epochs(|epoch| !inputs.is_intake_closed(epoch) || is_replaying(epoch));
        let mut waiting = self.tasks.values().filter(|task| task.targets.is_empty());
        let mut leaders = inputs
            .replicas
            .values()
            .filter(|replica| replica.is_leader());
        self.is_credit_scarce = leaders.any(|replica| replica.get_credit().is_scarce)
            || (waiting.clone()).any(|task| task.last_failure == Unavailable::Overloaded);
        let stalled =
            waiting.find(|task| context.now_ms() >= task.start_ms + BACKPRESSURE_DELAY_MS);
        self.backpressure = stalled.map(|task| task.last_failure);
    }

    /// Finishes `task`, or starts an attempt if one is due and keeps it.
    fn advance_intake(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        task_id: u64,
        mut task: Task,
    ) {
        let now_ms = context.now_ms();
        task.is_epoch_closed |= inputs.is_intake_closed(task.intake.epoch);
        if inputs.disk.is_cluster_full() {
            task.last_failure = Unavailable::DiskFull;
        }
        let record = (inputs.sync.metadata()).and_then(|own| own.epochs.get(&task.intake.epoch));
        let is_rebuilt = record.is_some_and(|record| record.generation != task.intake.generation);
        let is_over = task.is_epoch_closed || inputs.disk.is_cluster_full() || is_rebuilt;
        if is_over && task.targets.is_empty() || now_ms >= task.intake.deadline_ms {
            let is_outcome_unknown = task.is_outcome_unknown || !task.targets.is_empty();
            let outcome = match (is_outcome_unknown, task.is_epoch_closed) {
                (true, _) => IntakeOutcome::Unavailable(Unavailable::Timeout),
                (false, true) if inputs.is_intake_closed(task.intake.epoch) => {
                    IntakeOutcome::Closed
                }
                // A shard that a recovery has stopped answers like a closed one.
                (false, true) => IntakeOutcome::Unavailable(Unavailable::NotReady),
                (false, false) => IntakeOutcome::Unavailable(task.last_failure),
            };
            return (task.reply)(outcome.into());
        }
        let retry_delay_ms = task.attempt_count.saturating_sub(1) * TICK_INTERVAL_MS;
        if !is_over
            && now_ms >= task.last_attempt_ms + retry_delay_ms.min(MAX_RETRY_DELAY_MS)
            && (task.targets.is_empty() || self.is_hedge_due(context, &task))
            && let Some((group, target)) = self
                .take_preferred_shard(context, inputs, &mut task)
                .or_else(|| self.select_shard(context, inputs, &mut task))
        {
            if let Some(&slow_node) = task.targets.first() {
                self.last_stall_ms.insert(slow_node, now_ms);
                self.hedge_credit = self.hedge_credit.saturating_sub(HEDGE_COST);
                context.counters.hedge_count += 1;
            }
            task.targets.push(target);
            task.attempt_count += 1;
            task.last_attempt_ms = now_ms;
            let request = Request::Intake {
                group,
                metric_count: task.intake.metric_count,
                intake: task.intake.payload.clone(),
                is_deferrable: task.is_deferrable,
                key_positions: (self.key_positions).get_dependencies(task.intake.epoch),
                source: (task.intake.source).filter(|_| inputs.supports_v6()),
            };
            let attempt = IntakeAttempt {
                task_id,
                target,
                start_ms: now_ms,
                deadline_ms: task.intake.deadline_ms,
            };
            context.call_node(target, request, Continuation::Intake(attempt));
        }
        self.tasks.insert(task_id, task);
    }

    fn is_hedge_due(&self, context: &Context, task: &Task) -> bool {
        let delay_ms = match task.is_deferrable {
            true => DEFERRED_HEDGE_DELAY_MS,
            false => self.hedge_delay.get_delay_ms(),
        };
        task.targets.len() < MAX_CONCURRENT_ATTEMPT_COUNT
            && context.now_ms() >= task.last_attempt_ms + delay_ms
            && self.hedge_credit >= HEDGE_COST
    }

    /// Returns the preferred shard of `task` once, unless its leader is unknown or slow.
    fn take_preferred_shard(
        &self,
        context: &Context,
        inputs: &RoutingInputs,
        task: &mut Task,
    ) -> Option<(RaftGroupId, NodeId)> {
        let group = RaftGroupId::Shard(task.intake.epoch, task.preferred_shard.take()?);
        let leader = inputs.peers.find_leader(group, context.now_ms())?;
        let stall_ms = self.last_stall_ms.get(&leader);
        stall_ms
            .is_none_or(|&time_ms| context.now_ms() >= time_ms + STALLED_NODE_BACKOFF_MS)
            .then_some((group, leader))
    }

    /// Selects a shard in rotation, preferably one that this node leads.
    fn select_shard(
        &mut self,
        context: &Context,
        inputs: &RoutingInputs,
        task: &mut Task,
    ) -> Option<(RaftGroupId, NodeId)> {
        self.next_shard_offset += 1;
        let offset = self.next_shard_offset;
        if !task.targets.contains(&context.node_id) && !context.is_stopping {
            let local = inputs
                .replicas
                .range(LogId::Epoch(task.intake.epoch).groups())
                .filter(|(_, replica)| replica.consensus.can_propose());
            let (available, overloaded): (Vec<_>, Vec<_>) =
                local.partition(|(_, replica)| replica.has_intake_credit());
            if !available.is_empty() {
                return Some((*available[offset % available.len()].0, context.node_id));
            }
            if !overloaded.is_empty() {
                task.last_failure = Unavailable::Overloaded;
            }
        }
        let shard_count = inputs
            .sync
            .metadata()?
            .epochs
            .get(&task.intake.epoch)?
            .shards
            .len();
        (offset..offset + shard_count).find_map(|index| {
            let group =
                RaftGroupId::Shard(task.intake.epoch, ShardId((index % shard_count) as u16));
            let leader = inputs.peers.find_leader(group, context.now_ms())?;
            (leader != context.node_id && !task.targets.contains(&leader))
                .then_some((group, leader))
        })
    }

    pub fn finish_attempt(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        attempt: IntakeAttempt,
        response: Response,
    ) {
        let IntakeAttempt {
            task_id,
            target,
            start_ms,
            ..
        } = attempt;
        if response.is_committed() {
            self.last_stall_ms.remove(&target);
        }
        let Some(mut task) = self.tasks.remove(&task_id) else {
            return;
        };
        if response.is_committed() && task.targets.first() != Some(&target) {
            self.hedge_credit = MAX_HEDGE_CREDIT.min(self.hedge_credit + HEDGE_COST);
        }
        task.targets.retain(|&node| node != target);
        match response {
            Response::Committed | Response::IntakeCommitted(..) => {
                if !task.is_deferrable {
                    self.hedge_delay.record_latency(context.now_ms() - start_ms);
                }
                let positions = match response {
                    Response::IntakeCommitted(shard, position) => vec![(shard, position)],
                    _ => Vec::new(),
                };
                return (task.reply)(IntakeResult {
                    outcome: IntakeOutcome::Accepted,
                    positions,
                });
            }
            Response::IntakeClosed => task.is_epoch_closed = true,
            other => {
                task.last_failure = other.get_failure();
                task.is_outcome_unknown |= task.last_failure == Unavailable::Timeout;
            }
        }
        self.advance_intake(context, inputs, task_id, task);
    }
}

/// Returns one callback per part. The last to be called passes their common outcome to `reply`.
/// Different outcomes give an unknown one, because some reports may be saved.
fn split_reply(
    part_count: usize,
    reply: impl FnOnce(IntakeResult),
) -> impl Iterator<Item = impl FnOnce(IntakeResult)> {
    let shared = Rc::new((RefCell::new(Vec::new()), reply));
    std::iter::repeat_n(shared, part_count).map(move |shared| {
        move |result: IntakeResult| {
            let outcome = result.outcome;
            shared.0.borrow_mut().push(result);
            if let Some((results, reply)) = Rc::into_inner(shared) {
                let results = results.into_inner();
                reply(if results.iter().all(|result| result.outcome == outcome) {
                    let positions = results.into_iter().flat_map(|result| result.positions);
                    IntakeResult {
                        outcome,
                        positions: positions.collect(),
                    }
                } else {
                    IntakeOutcome::Unavailable(Unavailable::Timeout).into()
                });
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn split_intake_has_a_definite_outcome_only_if_all_parts_agree() {
        use IntakeOutcome::{Accepted, Closed};
        let unknown = IntakeOutcome::Unavailable(Unavailable::Timeout);
        let overloaded = IntakeOutcome::Unavailable(Unavailable::Overloaded);
        for (outcomes, expected) in [
            ([Accepted, Accepted], Accepted),
            ([Closed, Closed], Closed),
            ([Accepted, Closed], unknown),
            ([overloaded, Accepted], unknown),
        ] {
            let actual = Cell::new(None);
            let replies = split_reply(2, |result| actual.set(Some(result.outcome)));
            for (reply, outcome) in replies.zip(outcomes) {
                assert_eq!(actual.get(), None);
                reply(outcome.into());
            }
            assert_eq!(actual.get(), Some(expected));
        }
    }
}
