//! Carries channel batches between shard leaders, and proposes the entries that drive a shard.
//!
//! The state machine makes channels exactly-once; this module only has to deliver each batch at
//! least once and in order. It uses go-back-N with cumulative acknowledgements. Only applied
//! batches are sent, and only applied batches are acknowledged.

use std::collections::VecDeque;

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Metric;
use asterism_shard::{ChannelBatch, Command, Position, ShardId, ShardProgress};
use bytes::Bytes;

use super::Replica;
use super::channel_ends::{Inbox, Outbox};
use super::consensus::Consensus;
use super::exchange_schedule::{ExchangeSchedule, Urgency};
use crate::checkpoint::Phase;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::log::EntryKind;
use crate::message::Message;
use crate::metadata::EpochRecord;
use crate::tuning::MIB;

const MAX_EXCHANGE_BYTES: usize = 2 * MIB as usize;
/// For how long the shards of a stopped epoch exchange their backlog before they freeze.
const DRAIN_DURATION_MS: u64 = 5000;

pub(crate) struct Channels {
    /// By destination.
    outboxes: Vec<Outbox>,
    /// By source.
    inboxes: Vec<Inbox>,
    /// Received batches that are not proposed yet.
    deliveries: VecDeque<ChannelBatch>,
    pub(super) schedule: ExchangeSchedule,
    /// What this leader has proposed in its term.
    proposed: Proposed,
    has_pending_messages: bool,
    /// The position of the state machine, which has cut the batches and applied the deliveries.
    applied_position: Option<Position>,
}

#[derive(Default)]
struct Proposed {
    metric_count: u32,
    phase: Phase,
    exchange_index: u64,
    /// When the entry at `exchange_index` was proposed.
    exchange_time_ms: Option<u64>,
    has_unflushed_intake: bool,
    freeze_deadline_ms: Option<u64>,
}

impl Channels {
    pub fn new(shard_count: u16) -> Self {
        Self {
            outboxes: (0..shard_count).map(|_| Outbox::default()).collect(),
            inboxes: vec![Inbox::default(); usize::from(shard_count)],
            deliveries: VecDeque::new(),
            schedule: ExchangeSchedule::new(shard_count),
            proposed: Proposed::default(),
            has_pending_messages: false,
            applied_position: None,
        }
    }

    /// Forgets what depends on the leadership, because uncommitted proposals may be lost.
    pub fn reset(&mut self) {
        self.inboxes.fill(Inbox::default());
        self.deliveries.clear();
        self.proposed = Proposed::default();
        for outbox in &mut self.outboxes {
            outbox.target = None;
            outbox.acknowledged_sequence = 0;
            outbox.proposed_trim_sequence = 0;
        }
    }

    pub fn has_deliveries(&self) -> bool {
        !self.deliveries.is_empty()
    }

    /// Returns whether `progress` includes every batch and acknowledgement that came from `peer`.
    pub fn has_applied_input(&self, peer: ShardId, progress: &ShardProgress) -> bool {
        let index = usize::from(peer.0);
        let accepted = self
            .inboxes
            .get(index)
            .map(|inbox| &inbox.accepted_sequence);
        let acknowledged = (self.outboxes.get(index)).map(|outbox| &outbox.acknowledged_sequence);
        accepted <= progress.received_sequences.get(index)
            && acknowledged <= progress.trimmed_sequences.get(index)
    }

    pub fn record_intake(&mut self) {
        self.proposed.has_unflushed_intake = true;
    }

    /// Mirrors the outboxes of the state machine.
    pub fn record_output(
        &mut self,
        batches: Vec<ChannelBatch>,
        trimmed_sequences: &[u64],
        applied_position: Option<Position>,
        now_ms: u64,
    ) {
        self.applied_position = applied_position;
        // Otherwise the next tick sends the batches of all shards in one frame.
        self.has_pending_messages |= self.schedule.has_token(now_ms);
        for batch in batches {
            let outbox = &mut self.outboxes[usize::from(batch.destination.0)];
            outbox.size_bytes += batch.payload.len();
            outbox.batches.push_back((batch, now_ms));
        }
        for (outbox, &trimmed) in self.outboxes.iter_mut().zip(trimmed_sequences) {
            while let Some((batch, _)) = outbox
                .batches
                .pop_front_if(|(batch, _)| batch.sequence <= trimmed)
            {
                outbox.size_bytes -= batch.payload.len();
            }
        }
    }

    /// Ensures that the log defines the first `metric_count` metrics before the next proposal.
    pub fn define_metrics(
        &mut self,
        consensus: &mut Consensus,
        progress: &ShardProgress,
        metrics: &[Metric],
        metric_count: u32,
    ) -> Option<()> {
        let first_index = self.proposed.metric_count.max(progress.metric_count);
        if first_index < metric_count {
            let metrics = metrics
                .get(first_index as usize..metric_count as usize)?
                .to_vec();
            consensus.propose_entry(
                EntryKind::Command,
                Command::DefineMetrics {
                    first_index,
                    metrics,
                }
                .encode(),
            )?;
            self.proposed.metric_count = metric_count;
        }
        Some(())
    }

    pub fn handle_batch(
        &mut self,
        consensus: &mut Consensus,
        progress: &ShardProgress,
        metrics: &[Metric],
        metric_count: u32,
        batch: ChannelBatch,
        position: Option<Position>,
    ) {
        let source = usize::from(batch.source.0);
        if !consensus.is_established_leader()
            || consensus.state.phase == Phase::Frozen
            || self
                .define_metrics(consensus, progress, metrics, metric_count)
                .is_none()
        {
            return;
        }
        let Some(inbox) = self.inboxes.get_mut(source) else {
            return;
        };
        inbox.accepted_sequence = inbox
            .accepted_sequence
            .max(progress.received_sequences[source]);
        if batch.sequence == inbox.accepted_sequence + 1 {
            inbox.accepted_sequence = batch.sequence;
            if let Some(position) = position {
                consensus.record_dependency(batch.source, position);
            }
            self.deliveries.push_back(batch);
        } else {
            // The sender may have missed an acknowledgement, so repeat it.
            inbox.acknowledged_sequence = 0;
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        consensus: &mut Consensus,
        destination: ShardId,
        sequence: u64,
        is_next_queued: bool,
        position: Option<Position>,
        now_ms: u64,
    ) {
        let Some(outbox) = self.outboxes.get_mut(usize::from(destination.0)) else {
            return;
        };
        // A later batch is one that another leader cut. An uncommitted entry of this replica may cut
        // other content with its sequence, which a recovery must find in the outbox.
        let sequence = sequence.min(outbox.batches.back().map_or(0, |(batch, _)| batch.sequence));
        if is_next_queued && sequence == outbox.acknowledged_sequence {
            outbox.last_progress_ms = now_ms;
        }
        if sequence > outbox.acknowledged_sequence {
            if let Some(position) = position {
                consensus.record_dependency(destination, position);
            }
            outbox.acknowledged_sequence = sequence;
            outbox.last_progress_ms = now_ms;
            self.has_pending_messages |= outbox
                .batches
                .back()
                .is_some_and(|(batch, _)| batch.sequence > outbox.sent_sequence);
        }
    }

    fn propose_exchange(
        &mut self,
        consensus: &mut Consensus,
        progress: &ShardProgress,
        applied_index: u64,
        now_ms: u64,
    ) -> Option<()> {
        let mut size_bytes = 0;
        let fits_entry = |batch: &&ChannelBatch| {
            let fits = size_bytes < MAX_EXCHANGE_BYTES;
            size_bytes += batch.payload.len();
            fits
        };
        let deliveries: Vec<_> = self
            .deliveries
            .iter()
            .take_while(fits_entry)
            .cloned()
            .collect();
        let acknowledgements: Vec<_> = (0..)
            .zip(&self.outboxes)
            .filter(|(_, outbox)| outbox.acknowledged_sequence > outbox.proposed_trim_sequence)
            .map(|(destination, outbox)| (ShardId(destination), outbox.acknowledged_sequence))
            .collect();
        let has_local_work = self.proposed.has_unflushed_intake
            || progress.needs_exchange && applied_index >= self.proposed.exchange_index;
        if deliveries.is_empty() && acknowledgements.is_empty() && !has_local_work {
            return None;
        }
        consensus.propose_dependencies()?;
        let delivery_count = deliveries.len();
        let previous_ms = self.proposed.exchange_time_ms;
        let entry = Command::Exchange {
            elapsed_ms: previous_ms
                .map(|time_ms| (now_ms - time_ms).try_into().unwrap_or(u32::MAX)),
            deliveries,
            acknowledgements,
        }
        .encode();
        self.proposed.exchange_index = consensus.propose_entry(EntryKind::Command, entry)?;
        self.proposed.exchange_time_ms = Some(now_ms);
        self.schedule.record_exchange(now_ms);
        self.proposed.has_unflushed_intake = false;
        self.deliveries.drain(..delivery_count);
        for outbox in &mut self.outboxes {
            outbox.proposed_trim_sequence = outbox.acknowledged_sequence;
        }
        Some(())
    }

    /// Sends due batches and acknowledgements to the leaders that `find_leader` returns.
    pub fn poll_messages(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        progress: &ShardProgress,
        total_window_bytes: usize,
        find_leader: impl Fn(RaftGroupId) -> Option<NodeId>,
    ) {
        let RaftGroupId::Shard(epoch, shard) = consensus.group else {
            return;
        };
        // The outbox of a frozen shard may contradict what its peers have applied.
        if !std::mem::take(&mut self.has_pending_messages)
            || !consensus.raft.is_leader()
            || consensus.state.phase == Phase::Frozen
        {
            return;
        }
        let Self {
            outboxes, inboxes, ..
        } = self;
        let shard_count = outboxes.len();
        let (metric_count, position) = (progress.metric_count, self.applied_position);
        for (index, (outbox, inbox)) in outboxes.iter_mut().zip(inboxes).enumerate() {
            let other = ShardId(index as u16);
            let sequence = progress.received_sequences[index];
            let is_next_queued = inbox.accepted_sequence > sequence;
            if outbox.batches.is_empty()
                && sequence == inbox.acknowledged_sequence
                && !is_next_queued
            {
                continue;
            }
            let Some(leader) = find_leader(RaftGroupId::Shard(epoch, other)) else {
                continue;
            };
            let window_bytes = outbox.get_window_bytes(total_window_bytes, shard_count);
            for batch in outbox.poll_batches(leader, window_bytes, context.now_ms()) {
                let payload_id = Some(context.calls.allocate_id());
                context.send_message(
                    leader,
                    Message::Batch {
                        epoch,
                        metric_count,
                        batch,
                        position,
                        payload_id,
                    },
                );
            }
            if inbox.poll_acknowledgement(sequence, context.now_ms()) {
                let message = Message::BatchAcknowledgement {
                    epoch,
                    source: other,
                    destination: shard,
                    sequence,
                    is_next_queued,
                    position,
                };
                context.send_message(leader, message);
            }
        }
    }
}

impl Replica {
    /// Proposes the close and the periodic exchange of a shard that this replica leads.
    pub fn tick_shard(&mut self, context: &mut Context, epoch: &EpochRecord) {
        self.channels.has_pending_messages = true;
        let is_closing = epoch.is_incomplete
            || epoch.state == EpochState::Closing
                && !epoch.is_replaying()
                && self.has_logged_positions(epoch);
        let deadline_ms = &mut self.channels.proposed.freeze_deadline_ms;
        let is_freeze_due = epoch.is_incomplete
            && context.now_ms() >= *deadline_ms.get_or_insert(context.now_ms() + DRAIN_DURATION_MS);
        let close = match self.channels.proposed.phase.max(self.consensus.state.phase) {
            Phase::Open if is_closing => Some((
                Phase::IntakeClosed,
                EntryKind::CloseIntake,
                Command::CloseIntake.encode(),
            )),
            Phase::IntakeClosed if is_freeze_due => {
                Some((Phase::Frozen, EntryKind::Freeze, Bytes::new()))
            }
            Phase::Frozen => return self.propose_deferred_intakes(context),
            _ => None,
        };
        if let Some((phase, kind, entry)) = close
            && self.consensus.propose_entry(kind, entry).is_some()
        {
            self.channels.proposed.phase = phase;
        }
        let urgency = match self.get_exchange_urgency(context) {
            Urgency::Low if epoch.drain.is_some() => Urgency::Medium,
            urgency => urgency,
        };
        if urgency == Urgency::High || epoch.drain.is_some() {
            (context.latency_demand).record_step(context.now.monotonic_ms);
        }
        if (self.channels.schedule).is_due(context.now_ms(), urgency, context.tick_count) {
            self.propose_deferred_intakes(context);
            while self.get_credit().permits_delivery
                && self
                    .channels
                    .propose_exchange(
                        &mut self.consensus,
                        &self.progress,
                        self.apply_queue.applied_index,
                        context.now_ms(),
                    )
                    .is_some()
                && !self.channels.deliveries.is_empty()
            {}
        }
    }

    pub(super) fn get_exchange_urgency(&self, context: &Context) -> Urgency {
        let sizes = self
            .channels
            .deliveries
            .iter()
            .map(|batch| batch.payload.len() as u64);
        let queued_bytes = sizes.sum::<u64>() + self.deferred_intakes.size_bytes();
        let pending_bytes = self.get_backlog_bytes() + queued_bytes;
        let full_bytes = self.backlog_limit.get_full_exchange_bytes();
        // The backlog holds the output of several exchanges, so longer intervals enlarge it.
        let max_pending_bytes = match self.channels.schedule.has_token(context.now_ms()) {
            true => full_bytes,
            false => 4 * full_bytes,
        };
        if self.channels.proposed.phase.max(self.consensus.state.phase) != Phase::Open
            || queued_bytes >= full_bytes
            || pending_bytes >= max_pending_bytes
        {
            Urgency::High
        } else if pending_bytes >= max_pending_bytes / 2 {
            Urgency::Medium
        } else {
            Urgency::Low
        }
    }

    /// Returns the age of the oldest batch that its destination is not known to have applied. A
    /// frozen shard delivers nothing.
    pub fn get_channel_lag_ms(&self, now_ms: u64) -> u64 {
        let oldest = self
            .channels
            .outboxes
            .iter()
            .filter_map(|outbox| outbox.batches.front());
        oldest
            .filter(|_| self.consensus.state.phase != Phase::Frozen)
            .map(|(_, created_ms)| now_ms - created_ms)
            .max()
            .unwrap_or(0)
    }
}
