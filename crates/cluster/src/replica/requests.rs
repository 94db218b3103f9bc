//! Requests that wait at a replica: proposals for their commit, reads for their read index.

use std::collections::{BTreeMap, VecDeque};

use asterism_cluster_api::Unavailable;
use asterism_protocol::Metric;
use asterism_shard::{Command, Position, ShardQuery};

use super::Replica;
use crate::checkpoint::Phase;
use crate::context::Context;
use crate::history::{CheckRequest, StreamLength};
use crate::ids::RaftGroupId;
use crate::job::{Read, ReadQuery};
use crate::log::EntryKind;
use crate::message::{Caller, Response};
use crate::metadata::Change;
use crate::stored::encode_replicated;

const MAX_PENDING_READ_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct PendingRequests {
    /// By log index.
    proposals: BTreeMap<u64, Caller>,
    next_read_id: u64,
    /// Reads that wait for a majority to confirm the leadership, by read ID.
    unconfirmed_reads: BTreeMap<u64, Read>,
    /// Reads that wait for the state machine to reach an index.
    confirmed_reads: VecDeque<(u64, Read)>,
    /// Checks of the history by read ID, each with its read index once that is confirmed. They wait
    /// only for the commit, so a backlog of the state machine delays no other shard's reads.
    checks: BTreeMap<u64, (Option<u64>, Caller, CheckRequest)>,
}

impl Replica {
    /// Proposes reports or secrets that use the first `metric_count` of `metrics`. `source` ends with
    /// the object of the report log that has them, unless the metadata has its length.
    pub fn propose_intake(
        &mut self,
        context: &mut Context,
        caller: Caller,
        metrics: &[Metric],
        metric_count: u32,
        (command, source): (Command, Option<StreamLength>),
    ) -> Result<(), Unavailable> {
        if self.consensus.state.phase != Phase::Open {
            context.send_response(caller, Response::IntakeClosed);
            return Ok(());
        }
        if !self.has_intake_credit() {
            return Err(Unavailable::Overloaded);
        }
        self.channels
            .define_metrics(&mut self.consensus, &self.progress, metrics, metric_count)
            .ok_or(Unavailable::NoQuorum)?;
        if let Some(length) = source {
            (self.consensus.propose_stream_length(length)).ok_or(Unavailable::NoQuorum)?;
        }
        let entry = command.encode();
        let index = self
            .consensus
            .propose_entry(EntryKind::Intake, entry)
            .ok_or(Unavailable::NoQuorum)?;
        self.requests.proposals.insert(index, caller);
        self.channels.record_intake();
        Ok(())
    }

    /// Proposes pending secrets. They need neither credit nor an open intake, because the backlog and
    /// the close wait for them.
    pub fn propose_secrets(
        &mut self,
        caller: Caller,
        secrets: bytes::Bytes,
    ) -> Result<(), Unavailable> {
        let entry = Command::Secrets(secrets).encode();
        let index = (self.consensus.propose_entry(EntryKind::Command, entry))
            .ok_or(Unavailable::NoQuorum)?;
        self.requests.proposals.insert(index, caller);
        Ok(())
    }

    pub fn has_intake_credit(&self) -> bool {
        self.get_credit().permits_intake
    }

    /// Proposes metadata changes. `caller` is answered when they are applied.
    pub fn propose_changes(
        &mut self,
        caller: Option<Caller>,
        changes: &[Change],
    ) -> Result<(), Unavailable> {
        let metadata = self.metadata.as_ref().ok_or(Unavailable::NotReady)?;
        let version = metadata
            .select_entry_version(changes)
            .ok_or(Unavailable::NotReady)?;
        let entry = encode_replicated(version, &changes).into();
        let index = self
            .consensus
            .propose_entry(EntryKind::Command, entry)
            .ok_or(Unavailable::NoQuorum)?;
        self.requests
            .proposals
            .extend(caller.map(|caller| (index, caller)));
        Ok(())
    }

    /// Like [`Self::start_read`]. The reader may wait for new counts, so it causes an exchange.
    pub fn start_query(
        &mut self,
        now_ms: u64,
        caller: Caller,
        query: ShardQuery,
    ) -> Result<(), Unavailable> {
        if let ShardQuery::Rows { .. } | ShardQuery::DeltaProgress | ShardQuery::BarrierProgress =
            query
        {
            self.channels.schedule.add_token(now_ms);
        }
        self.start_read(caller, ReadQuery::Shard(query))
    }

    /// Starts a read. All but those that may lag go through the leader's read index.
    pub fn start_read(&mut self, caller: Caller, query: ReadQuery) -> Result<(), Unavailable> {
        let is_leader =
            self.consensus.is_established_leader() && self.consensus.raft.has_committed_in_term();
        let requests = &mut self.requests;
        if requests.unconfirmed_reads.len() + requests.confirmed_reads.len()
            >= MAX_PENDING_READ_COUNT
        {
            return Err(Unavailable::Overloaded);
        }
        if self.consensus.is_active
            && matches!(&query, ReadQuery::Shard(query) if query.permits_stale_read())
        {
            requests
                .confirmed_reads
                .push_front((0, Read { caller, query }));
        } else if is_leader {
            requests.next_read_id += 1;
            requests
                .unconfirmed_reads
                .insert(requests.next_read_id, Read { caller, query });
            self.consensus
                .raft
                .request_read_index(requests.next_read_id);
        } else {
            return Err(Unavailable::NoQuorum);
        }
        Ok(())
    }

    /// Starts a check of the history, which goes through the leader's read index.
    pub fn start_history_check(
        &mut self,
        caller: Caller,
        mut check: CheckRequest,
    ) -> Result<(), Unavailable> {
        let leader = (self.consensus.get_leader_position()).ok_or(Unavailable::NoQuorum)?;
        let (positions, requests) = (&mut check.positions, &mut self.requests);
        // The rebuild that ended an earlier generation has replayed its reports.
        positions.retain(|position| position.generation >= leader.generation);
        // A position can be later than the entry that a shard depends on. The recovery has compared
        // the content, and would have stopped the epoch if a lost entry mattered.
        if self.is_audited {
            positions.clear();
        }
        if (positions.iter()).any(|position| position.generation > leader.generation) {
            return Err(Unavailable::NotReady);
        } else if requests.checks.len() >= MAX_PENDING_READ_COUNT {
            return Err(Unavailable::Overloaded);
        }
        requests.next_read_id += 1;
        (requests.checks).insert(requests.next_read_id, (None, caller, check));
        (self.consensus.raft).request_read_index(requests.next_read_id);
        Ok(())
    }

    pub(super) fn answer_history_checks(&mut self, context: &mut Context) {
        let (committed_index, term) = (self.apply_queue.committed_index, self.term());
        let checks = (self.requests.checks).extract_if(.., |_, (read_index, ..)| {
            read_index.is_some_and(|index| index <= committed_index)
        });
        for (_, (_, caller, check)) in checks {
            let result = check.evaluate(&self.consensus.history, term);
            context.send_response(caller, Response::History(result));
        }
    }
}

impl PendingRequests {
    /// Answers the intake or the secrets at `index`. Log order decides whether an intake precedes the
    /// close, so that it `is_applied`.
    pub fn complete_intake(
        &mut self,
        context: &mut Context,
        group: RaftGroupId,
        index: u64,
        is_applied: bool,
        position: Option<Position>,
    ) {
        let response = match (group, position) {
            _ if !is_applied => Response::IntakeClosed,
            (RaftGroupId::Shard(_, shard), Some(position)) if position.index == index => {
                Response::IntakeCommitted(shard, position)
            }
            _ => Response::Committed,
        };
        self.complete_proposal(context, index, response);
    }

    pub fn complete_proposal(&mut self, context: &mut Context, index: u64, response: Response) {
        if let Some(caller) = self.proposals.remove(&index) {
            context.send_response(caller, response);
        }
    }

    pub fn confirm_read(&mut self, read_id: &[u8], index: u64) {
        let Ok(read_id) = read_id.try_into().map(u64::from_le_bytes) else {
            return;
        };
        if let Some((read_index, ..)) = self.checks.get_mut(&read_id) {
            *read_index = Some(index);
        }
        let read = self.unconfirmed_reads.remove(&read_id);
        self.confirmed_reads.extend(read.map(|read| (index, read)));
    }

    pub fn has_read(&self, applied_index: u64) -> bool {
        self.confirmed_reads
            .front()
            .is_some_and(|(index, _)| *index <= applied_index)
    }

    /// Takes the reads that a state machine at `applied_index` may answer.
    pub fn take_reads(&mut self, applied_index: u64) -> Vec<Read> {
        let pop_read = || {
            self.confirmed_reads
                .pop_front_if(|(index, _)| *index <= applied_index)
        };
        std::iter::from_fn(pop_read).map(|(_, read)| read).collect()
    }

    pub fn fail_all(&mut self, context: &mut Context) {
        for caller in std::mem::take(&mut self.proposals).into_values() {
            context.send_response(caller, Response::Failed(Unavailable::Timeout));
        }
        for (_, caller, _) in std::mem::take(&mut self.checks).into_values() {
            context.send_response(caller, Response::Failed(Unavailable::NoQuorum));
        }
        let confirmed_reads = self.take_reads(u64::MAX);
        for read in std::mem::take(&mut self.unconfirmed_reads)
            .into_values()
            .chain(confirmed_reads)
        {
            context.send_response(read.caller, Response::Failed(Unavailable::NoQuorum));
        }
    }
}
