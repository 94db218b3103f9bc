//! The client half of requests between nodes: their timeouts and retries, and who gets the response.

use std::collections::BTreeMap;

use asterism_cluster_api::{
    AdminError, ClusterStatus, Health, NodeId, RELAY_COMMIT_TIMEOUT, ReadError, Unavailable,
};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardResponse};

use crate::event::Reply;
use crate::history::CheckStep;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::message::{Request, Response};
use crate::rebuild::RebuildCall;

pub(crate) const CALL_TIMEOUT_MS: u64 = 5000;
/// Retries end after this time, which covers an election.
const RETRY_TIMEOUT_MS: u64 = 6000;
const RETRY_DELAY_MS: u64 = 50;
const MAX_METADATA_TIMEOUT_MS: u64 = 64 * CALL_TIMEOUT_MS;

/// The component that gets a response, and what it needs to continue.
pub(crate) enum Continuation {
    Intake(IntakeAttempt),
    Download {
        download_id: u64,
    },
    /// The request at `index` of one step of a recovery.
    Recovery {
        run_id: u64,
        index: usize,
    },
    /// A read of the metadata, after a peer has shown `known_version`.
    MetadataSync {
        known_version: u64,
    },
    Revision,
    Rebuild(RebuildCall),
    /// A read of a result file for the report log, with the ID of the upload.
    ResultUpload(u64),
    /// An attempt of [`crate::store_calls`] that a peer executes, with the ID of its call.
    StoreCall(u64),
    HistoryCheck(Box<CheckStep>),
    ReadShard(Epoch, ShardId, Reply<Result<ShardResponse, ReadError>>),
    Status(Reply<Result<ClusterStatus, Health>>),
    Command(Reply<Result<(), AdminError>>),
    /// The status that decides whether this replica is rebuilt.
    UnreadableReplica(RaftGroupId, ReplicaId),
    NodeCommand(Reply<Result<(), AdminError>>),
    /// The read of the metadata that makes a committed command visible on this node.
    CommandResult(Reply<Result<(), AdminError>>),
    /// The same read, after which the command waits for the report log.
    CommandVersion(Reply<Result<(), AdminError>>),
    CommandSnapshot(Reply<Result<(), AdminError>>),
    None,
}

pub(crate) struct IntakeAttempt {
    pub task_id: u64,
    pub target: NodeId,
    pub start_ms: u64,
    /// The deadline of the intake. An earlier timeout would repeat a slow commit without end.
    pub deadline_ms: u64,
}

pub(crate) struct Call {
    continuation: Continuation,
    /// The request to repeat after a failure, and the deadline of the retries.
    retry: Option<(Box<Request>, u64)>,
}

impl Call {
    pub fn new(continuation: Continuation) -> Self {
        Self {
            continuation,
            retry: None,
        }
    }
}

pub(crate) struct CallTable {
    /// Starts at a random value, so that a response to an earlier process matches no call.
    next_id: u64,
    attempts: BTreeMap<u64, Attempt>,
    /// The calls that need a target now.
    unrouted: Vec<(Request, Call)>,
    /// The failed calls, each with the time of its next attempt.
    delayed: Vec<(u64, Request, Call)>,
    /// The timeout of the next fetch of the metadata, whose size has no fixed limit. It doubles with
    /// each fetch that exceeds it, so that one succeeds on any link.
    metadata_timeout_ms: u64,
}

struct Attempt {
    call: Call,
    target: NodeId,
    deadline_ms: u64,
    /// The response at the deadline.
    failure: Unavailable,
}

impl CallTable {
    pub fn new(seed: u64) -> Self {
        Self {
            next_id: seed >> 1,
            attempts: BTreeMap::new(),
            unrouted: Vec::new(),
            delayed: Vec::new(),
            metadata_timeout_ms: CALL_TIMEOUT_MS,
        }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn queue_call(&mut self, request: Request, continuation: Continuation, now_ms: u64) {
        let call = Call {
            continuation,
            retry: Some((Box::new(request.clone()), now_ms + RETRY_TIMEOUT_MS)),
        };
        self.unrouted.push((request, call));
    }

    pub fn take_unrouted(&mut self) -> Vec<(Request, Call)> {
        std::mem::take(&mut self.unrouted)
    }

    pub fn has_unrouted(&self) -> bool {
        !self.unrouted.is_empty()
    }

    /// Returns the ID that the response must have.
    pub fn insert_attempt(&mut self, target: NodeId, call: Call, now_ms: u64) -> u64 {
        let deadline_ms = match &call.continuation {
            Continuation::Intake(attempt) => attempt.deadline_ms,
            Continuation::Rebuild(RebuildCall::Input { .. }) => {
                now_ms + RELAY_COMMIT_TIMEOUT.as_millis() as u64
            }
            Continuation::MetadataSync { .. } => now_ms + self.metadata_timeout_ms,
            _ => now_ms + CALL_TIMEOUT_MS,
        };
        let attempt = Attempt {
            call,
            target,
            deadline_ms,
            failure: Unavailable::Timeout,
        };
        let call_id = self.allocate_id();
        self.attempts.insert(call_id, attempt);
        call_id
    }

    /// Makes an attempt that was never sent fail with `failure` in the next tick.
    pub fn fail_attempt(&mut self, call_id: u64, failure: Unavailable) {
        if let Some(attempt) = self.attempts.get_mut(&call_id) {
            (attempt.deadline_ms, attempt.failure) = (0, failure);
        }
    }

    pub fn take_attempt(&mut self, call_id: u64) -> Option<Call> {
        Some(self.attempts.remove(&call_id)?.call)
    }

    /// Takes the attempts that have timed out or whose target is down.
    pub fn take_expired(
        &mut self,
        now_ms: u64,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Vec<(Call, Unavailable)> {
        let attempts = (self.attempts).extract_if(.., |_, attempt| {
            now_ms >= attempt.deadline_ms || !is_up(attempt.target)
        });
        let mut expired = Vec::new();
        for (_, attempt) in attempts {
            if matches!(attempt.call.continuation, Continuation::MetadataSync { .. })
                && attempt.failure == Unavailable::Timeout
                && is_up(attempt.target)
            {
                self.metadata_timeout_ms =
                    MAX_METADATA_TIMEOUT_MS.min(2 * self.metadata_timeout_ms);
            }
            expired.push((attempt.call, attempt.failure));
        }
        expired
    }

    /// Returns who gets `response`, unless the call is repeated.
    pub fn resolve_call(
        &mut self,
        call: Call,
        response: &Response,
        now_ms: u64,
    ) -> Option<Continuation> {
        if let (Continuation::MetadataSync { .. }, Response::Metadata(_)) =
            (&call.continuation, response)
        {
            self.metadata_timeout_ms = CALL_TIMEOUT_MS.max(self.metadata_timeout_ms / 2);
        }
        match (&call.retry, response) {
            (Some((request, deadline_ms)), Response::Failed(_)) if now_ms < *deadline_ms => {
                self.delayed
                    .push((now_ms + RETRY_DELAY_MS, Request::clone(request), call));
                None
            }
            _ => Some(call.continuation),
        }
    }

    pub fn tick_retries(&mut self, now_ms: u64) {
        let due = self
            .delayed
            .extract_if(.., |(due_ms, ..)| now_ms >= *due_ms);
        self.unrouted
            .extend(due.map(|(_, request, call)| (request, call)));
    }
}
