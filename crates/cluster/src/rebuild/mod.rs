//! Replays the report log into an epoch's shards.
//!
//! A replay submits every object that has no position in the current generation. After a rebuild
//! those are all objects, and otherwise the last few of each stream. The metadata says when one is
//! due, and keeps its progress (`metadata::rebuild`). See `journal/rebuild.md`.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `coordinator`, `plan`, `barrier` | The metadata leader | Assigns the objects, and ends the replay |
//! | `worker`, `sealed_intake` | Each node; in a rebuild, each with a collector | Reads objects and commits their reports |
//! | `lengths` | The metadata leader | Records how long each stream is, and checks that before a rebuild |
//! | `pending_secrets`, `secrets` | Each shard's leader | Logs the recovered secrets |
//! | This one | Each shard's leader | Checks the positions that a replay has recorded |

mod barrier;
mod coordinator;
mod lengths;
mod pending_secrets;
mod plan;
mod sealed_intake;
mod secrets;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use asterism_cluster_api::{Cause, ReplayBatch, ReplayOutput, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StoreResponse, StreamId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::lengths::{EpochLengths, list_unrecorded_lengths};
use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::history::{CheckRequest, Dependencies, KeyPositions};
use crate::ids::RaftGroupId;
use crate::message::{Caller, Request, Response};
use crate::metadata::Loss;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::ReplicaSet;
use crate::store_calls::StoreContinuation;
use crate::time::Interval;

const CHECK_INTERVAL_MS: u64 = 500;

/// Asks a node to commit the reports of consecutive objects.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    epoch: Epoch,
    generation: u32,
    stream: StreamId,
    sequences: Range<u64>,
}

/// The answer to an [`Assignment`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReplayReport {
    positions: Dependencies,
    /// True if an object is missing or damaged.
    has_damage: bool,
    /// The sequences that are not replayed, because this node cannot read them, each with its error.
    #[serde(default, with = "asterism_storage::since_v6")]
    unreadable_objects: BTreeMap<u64, String>,
    /// True if an object exists, but cannot be decoded or decrypted.
    #[serde(default, with = "asterism_storage::since_v6")]
    has_unopened_object: bool,
    /// The size of the stream's intakes up to the end of the assignment, or 0 if it is unknown.
    #[serde(default, with = "asterism_storage::since_v6")]
    intake_bytes: u64,
}

/// Asks the leader of a shard to commit an intake or secrets from the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplayInput {
    pub group: RaftGroupId,
    pub metric_count: u32,
    pub has_secrets: bool,
    /// Whether it may use the half of the shard's credit that is kept for live traffic.
    pub is_urgent: bool,
    /// As in [`Request::Intake`].
    pub key_positions: Dependencies,
    pub payload: Bytes,
}

/// What a request to a node or to the store is for.
pub(crate) enum RebuildCall {
    Scan {
        run_id: u64,
    },
    Run(u64, coordinator::RunCall),
    Read {
        task_id: u64,
        id: ObjectId,
    },
    Input {
        task_id: u64,
        input_id: u64,
    },
    /// Reads or writes the content of this object.
    Secrets(ObjectId),
    /// A failed check proves this loss.
    Check(Loss),
    PendingSecrets(ObjectId, pending_secrets::SecretCall),
    CommitLengths,
    /// Looks for the last object of a stream.
    FindEnd {
        search_id: u64,
    },
}

pub(crate) struct RebuildInputs<'a> {
    pub sync: &'a MetadataSync,
    pub peers: &'a PeerTable,
    pub replicas: &'a ReplicaSet,
    pub key_positions: &'a KeyPositions,
    pub log_writer: &'a crate::report_log::LogWriter,
    pub disk: &'a crate::disk_monitor::DiskMonitor,
}

impl RebuildInputs<'_> {
    /// Returns whether a reachable node may still upload objects of `epoch`.
    fn has_pending_uploads(&self, epoch: Epoch, now_ms: u64) -> bool {
        let nodes = (self.peers.iterate_nodes()).filter(|&id| self.peers.can_reach(id, now_ms));
        let mut pings = nodes.filter_map(|id| self.peers.get_ping(id, now_ms));
        (self.log_writer.list_unlogged_epochs()).contains(&epoch)
            || pings.any(|(ping, _)| {
                (ping.report.as_ref()).is_some_and(|report| report.unlogged_epochs.contains(&epoch))
            })
    }

    fn is_metadata_leader(&self) -> bool {
        (self.replicas.get(&RaftGroupId::Metadata)).is_some_and(|replica| replica.is_leader())
    }
}

#[derive(Default)]
pub(crate) struct Replayer {
    coordinator: coordinator::Coordinator,
    worker: worker::Worker,
    secrets: secrets::SecretWriter,
    pending_secrets: pending_secrets::PendingSecretWriter,
    lengths: lengths::LengthRecorder,
    check_interval: Interval,
}

impl Replayer {
    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        self.coordinator.handle_tick(context, inputs);
        self.secrets.handle_tick(context, inputs);
        self.pending_secrets.handle_tick(context, inputs);
        self.lengths.handle_tick(context, inputs);
        context.store_calls.cancel_calls(|own| match *own {
            StoreContinuation::Rebuild(RebuildCall::Scan { run_id }) => {
                !self.coordinator.has_run(run_id)
            }
            StoreContinuation::Rebuild(RebuildCall::Read { task_id, .. }) => {
                !self.worker.has_task(task_id)
            }
            StoreContinuation::Rebuild(RebuildCall::Secrets(id)) => !self.secrets.has_stream(id),
            StoreContinuation::Rebuild(RebuildCall::FindEnd { search_id }) => {
                !self.lengths.has_search(search_id)
            }
            StoreContinuation::Rebuild(RebuildCall::PendingSecrets(id, _)) => {
                !self.pending_secrets.has_stream(id)
            }
            _ => false,
        });
        if (self.check_interval).poll_due(context.now_ms(), CHECK_INTERVAL_MS) {
            check_positions(context, inputs);
        }
    }

    /// Returns the epochs whose replay has met an object that is still unreadable.
    pub fn list_unreadable_epochs(&self) -> BTreeSet<Epoch> {
        let objects = self.coordinator.iterate_unreadable_objects();
        objects.map(|(epoch, _)| epoch).collect()
    }

    /// Lists the epochs, each with its generation, whose replicas a rebuild may delete.
    pub fn list_checked_generations(&self) -> BTreeSet<(Epoch, u32)> {
        self.lengths.list_checked_generations()
    }

    pub fn list_causes(&self, sync: &MetadataSync) -> Vec<Cause> {
        let metadata = sync.metadata();
        metadata.map_or(Vec::new(), |metadata| {
            self.coordinator.list_causes(metadata)
        })
    }

    /// Must follow each round of events.
    pub fn poll_worker(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        self.worker.poll_tasks(context, inputs);
    }

    pub fn start_assignment(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        caller: Caller,
        assignment: Assignment,
    ) -> Result<(), Unavailable> {
        (self.worker).start_assignment(context, inputs, caller, assignment)
    }

    /// See [`asterism_cluster_api::Cluster::take_replay_batch`].
    pub fn queue_reply(&mut self, reply: Reply<ReplayBatch>, now_ms: u64) {
        self.worker.queue_reply(reply, now_ms);
    }

    /// See [`asterism_cluster_api::Cluster::finish_replay_batch`].
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        batch_id: u64,
        output: Option<ReplayOutput>,
    ) {
        self.worker.finish_batch(context, inputs, batch_id, output);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        call: RebuildCall,
        response: Response,
    ) {
        match call {
            RebuildCall::Run(run_id, call) => {
                (self.coordinator).handle_response(context, inputs, run_id, call, response);
            }
            RebuildCall::Input { task_id, input_id } => {
                (self.worker).finish_input(context, task_id, input_id, response);
            }
            RebuildCall::Secrets(id) => self.secrets.handle_page(context, inputs, id, response),
            RebuildCall::Check(loss) => {
                if matches!(response, Response::History(result) if !result.is_contained) {
                    tracing::error!(epoch = %loss.epoch, "a shard lacks a commit that the report log names");
                    context.report_loss(loss);
                }
            }
            RebuildCall::PendingSecrets(id, call) => {
                self.pending_secrets
                    .handle_response(context, inputs, (id, call), response)
            }
            RebuildCall::CommitLengths => self.lengths.finish_commit(),
            RebuildCall::Scan { .. } | RebuildCall::Read { .. } | RebuildCall::FindEnd { .. } => {
                unreachable!("a call to the store")
            }
        }
    }

    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        call: RebuildCall,
        response: StoreResponse,
    ) {
        match call {
            RebuildCall::Scan { run_id } => {
                (self.coordinator).handle_scan_response(context, inputs, run_id, response);
            }
            RebuildCall::Read { task_id, id } => {
                (self.worker).handle_read_response(context, inputs, (task_id, id), response);
            }
            RebuildCall::Secrets(id) => self.secrets.handle_write(context, inputs, id),
            RebuildCall::FindEnd { search_id } => {
                self.lengths.handle_search_response(search_id, &response)
            }
            RebuildCall::PendingSecrets(id, call) => {
                self.pending_secrets
                    .handle_store_response(context, inputs, (id, call), response)
            }
            _ => unreachable!("a call to a node"),
        }
    }
}

/// A leader that lacks a recorded position serves no read and does not close. It may only be
/// deposed, so it asks for a linearizable check.
fn check_positions(context: &mut Context, inputs: &RebuildInputs) {
    for (&group, replica) in inputs.replicas.iter().filter(|(_, own)| own.is_leader()) {
        if let RaftGroupId::Shard(epoch, shard) = group
            && let Some(record) = (inputs.sync.metadata()).and_then(|own| own.epochs.get(&epoch))
            && !replica.has_logged_positions(record)
        {
            let request = CheckRequest {
                epoch,
                shard,
                positions: record.iterate_logged_positions(shard).collect(),
                source: None,
            };
            let call = RebuildCall::Check(Loss {
                epoch,
                generation: record.generation,
                is_inconsistent: false,
            });
            let (request, continuation) =
                (Request::CheckHistory(request), Continuation::Rebuild(call));
            context.call_node(context.node_id, request, continuation);
        }
    }
}
