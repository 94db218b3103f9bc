//! Logs the secrets that this node's shard leaders have recovered, and then commits them, which
//! creates their rows. So a rebuild has the secret of every row that anyone has seen.
//!
//! ```text
//! read a shard's page ─► write an object ─► check the fence ─► commit to the shard
//! ```
//!
//! The objects form streams like those of the reports, with the same summaries. A secret whose commit
//! has failed is still pending, so the shard's next leader logs it again.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use asterism_report_log::{
    ObjectId, StoreRequest, StoreResponse, StreamId, StreamSummary, format_generation_key,
};
use asterism_shard::{Position, ShardId, ShardQuery, ShardResponse};
use bytes::Bytes;
use rand::RngExt;

use super::secrets::create_secret_object;
use super::{RebuildCall, RebuildInputs};
use crate::calls::Continuation;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::message::{Request, Response};
use crate::metadata::EpochRecord;
use crate::store_calls::StoreContinuation;

/// The secrets of one page take about as long to reveal as one exchange may take.
const PAGE_BYTES: u32 = 64 << 10;
/// Objects are written at once, until the stream is this far ahead of one per
/// [`SUSTAINED_INTERVAL_MS`]. A full page, a replay and a close never wait.
const MAX_BURST_MS: u64 = 120_000;
const SUSTAINED_INTERVAL_MS: u64 = 500;
/// The delay after the store has shown a generation that this node's metadata lacks.
const FENCE_RETRY_DELAY_MS: u64 = 500;
/// With more ranges and positions in its summary, a stream is replaced by a new one.
const MAX_SUMMARY_ENTRY_COUNT: usize = 1024;

/// A request for the stream of the object that it names.
#[derive(Clone, Copy)]
pub(crate) enum SecretCall {
    Read(ShardId),
    Write,
    CheckFence,
    Commit(ShardId),
}

#[derive(Default)]
pub(super) struct PendingSecretWriter {
    streams: BTreeMap<Epoch, SecretStream>,
}

struct SecretStream {
    next_id: ObjectId,
    summary: StreamSummary,
    /// The shards whose page is being read, logged or committed.
    busy_shards: BTreeSet<ShardId>,
    read_count: usize,
    /// The pages for the next object.
    pages: BTreeMap<ShardId, Bytes>,
    write: Option<Write>,
    /// By sequence, the number of an object's pages and the positions of those that are committed.
    commits: BTreeMap<u64, (usize, Vec<(ShardId, Position)>)>,
    /// When the objects so far would have been written at [`SUSTAINED_INTERVAL_MS`].
    paced_time_ms: u64,
}

/// The object `next_id`, until it has passed the fence.
struct Write {
    pages: BTreeMap<ShardId, Bytes>,
    /// When to read the next generation's marker. `None` during a request to the store.
    check_due_ms: Option<u64>,
}

impl PendingSecretWriter {
    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        self.streams.retain(|_, stream| {
            let is_exhausted = stream.summary.count_entries() > MAX_SUMMARY_ENTRY_COUNT;
            stream.get_record(inputs).is_some() && !(is_exhausted && stream.busy_shards.is_empty())
        });
        // A shard that is slow to answer does not delay the pages of the others by more than a tick.
        (self.streams.values_mut()).for_each(|stream| stream.advance_write(context, inputs));
        for (&group, replica) in inputs.replicas.iter() {
            let pending_bytes = replica.progress.pending_secret_bytes;
            if let RaftGroupId::Shard(epoch, shard) = group
                && pending_bytes > 0
                && replica.consensus.can_propose()
                && let Some(record) = get_writable_record(inputs, epoch)
            {
                let stream = (self.streams.entry(epoch))
                    .or_insert_with(|| SecretStream::new(context, epoch, record.generation));
                let is_urgent = pending_bytes >= PAGE_BYTES.into()
                    || record.is_replaying()
                    || record.state == EpochState::Closing;
                if is_urgent || stream.paced_time_ms <= context.now_ms() + MAX_BURST_MS {
                    stream.start_read(context, shard);
                }
            }
        }
    }

    pub fn has_stream(&self, id: ObjectId) -> bool {
        (self.streams.get(&id.epoch)).is_some_and(|stream| stream.next_id.stream == id.stream)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        (id, call): (ObjectId, SecretCall),
        response: Response,
    ) {
        let Some(stream) = self.find_stream(id) else {
            return;
        };
        match call {
            SecretCall::Read(shard) => {
                stream.finish_read(shard, response);
                if stream.read_count == 0 {
                    stream.advance_write(context, inputs);
                }
            }
            SecretCall::Commit(shard) => stream.finish_commit(id.sequence, shard, response),
            SecretCall::Write | SecretCall::CheckFence => unreachable!("a call to the store"),
        }
    }

    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        (id, call): (ObjectId, SecretCall),
        response: StoreResponse,
    ) {
        let Some(stream) = self.find_stream(id) else {
            return;
        };
        let delay_ms = match (call, response) {
            (SecretCall::CheckFence, StoreResponse::Object(None)) => {
                return stream.start_commits(context, inputs);
            }
            (SecretCall::CheckFence, _) => FENCE_RETRY_DELAY_MS,
            _ => 0,
        };
        let write = (stream.write.as_mut()).expect("only a write calls the store");
        write.check_due_ms = Some(context.now_ms() + delay_ms);
        stream.advance_write(context, inputs);
    }

    fn find_stream(&mut self, id: ObjectId) -> Option<&mut SecretStream> {
        (self.streams.get_mut(&id.epoch)).filter(|stream| stream.next_id.stream == id.stream)
    }
}

fn get_writable_record<'a>(inputs: &RebuildInputs<'a>, epoch: Epoch) -> Option<&'a EpochRecord> {
    let record = inputs.sync.metadata()?.epochs.get(&epoch)?;
    (record.state != EpochState::Closed && !record.is_incomplete).then_some(record)
}

impl SecretStream {
    fn new(context: &mut Context, epoch: Epoch, generation: u32) -> Self {
        Self {
            next_id: ObjectId {
                epoch,
                stream: StreamId(context.rng.random()),
                sequence: 0,
            },
            summary: StreamSummary::new(generation),
            busy_shards: BTreeSet::new(),
            read_count: 0,
            pages: BTreeMap::new(),
            write: None,
            commits: BTreeMap::new(),
            paced_time_ms: 0,
        }
    }

    fn get_record<'a>(&self, inputs: &RebuildInputs<'a>) -> Option<&'a EpochRecord> {
        get_writable_record(inputs, self.next_id.epoch)
            .filter(|record| record.generation == self.summary.generation)
    }

    fn create_call(&self, call: SecretCall) -> RebuildCall {
        RebuildCall::PendingSecrets(self.next_id, call)
    }

    /// The read is linearizable, so it returns no secret of an earlier commit.
    fn start_read(&mut self, context: &mut Context, shard: ShardId) {
        if self.write.is_none()
            && self.summary.count_entries() <= MAX_SUMMARY_ENTRY_COUNT
            && self.busy_shards.insert(shard)
        {
            self.read_count += 1;
            let query = ShardQuery::PendingSecrets {
                max_bytes: PAGE_BYTES,
            };
            context.call_node(
                context.node_id,
                Request::ReadShard(self.next_id.epoch, shard, query),
                Continuation::Rebuild(self.create_call(SecretCall::Read(shard))),
            );
        }
    }

    fn finish_read(&mut self, shard: ShardId, response: Response) {
        self.read_count -= 1;
        match response {
            Response::Shard(ShardResponse::Secrets(page)) if !page.secrets.is_empty() => {
                self.pages.insert(shard, page.secrets);
            }
            _ => _ = self.busy_shards.remove(&shard),
        }
    }

    fn advance_write(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let (Some(metadata), Some(record)) = (inputs.sync.metadata(), self.get_record(inputs))
        else {
            return;
        };
        let now_ms = context.now_ms();
        if let Some(write) = &mut self.write {
            // Either the scan of the next rebuild finds the object, or this read finds its marker.
            if (write.check_due_ms.take_if(|due_ms| now_ms >= *due_ms)).is_some() {
                let key = format_generation_key(metadata.logged_generation() + 1);
                let call = self.create_call(SecretCall::CheckFence);
                context.call_store(StoreRequest::Read { key }, StoreContinuation::Rebuild(call));
            }
        } else if !self.pages.is_empty() {
            let pages = std::mem::take(&mut self.pages);
            self.summary.append_object(self.next_id.sequence);
            let (id, summary, epoch_key) = (self.next_id, self.summary.clone(), record.hash_key);
            let secrets = Vec::from_iter(pages.values().cloned());
            context.call_store_with(
                move || create_secret_object(id, summary, epoch_key, &secrets),
                StoreContinuation::Rebuild(self.create_call(SecretCall::Write)),
            );
            self.write = Some(Write {
                pages,
                check_due_ms: None,
            });
            self.paced_time_ms = (self.paced_time_ms.max(now_ms) + SUSTAINED_INTERVAL_MS)
                .min(now_ms + MAX_BURST_MS + SUSTAINED_INTERVAL_MS);
        }
    }

    fn start_commits(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        // The shards of a later generation have replaced those that have recovered the secrets.
        if self.get_record(inputs).is_none() {
            return;
        }
        let pages = (self.write.take()).map_or_else(BTreeMap::new, |write| write.pages);
        (self.commits).insert(self.next_id.sequence, (pages.len(), Vec::new()));
        for (shard, secrets) in pages {
            let request = Request::CommitSecrets {
                group: RaftGroupId::Shard(self.next_id.epoch, shard),
                secrets,
            };
            let continuation = Continuation::Rebuild(self.create_call(SecretCall::Commit(shard)));
            context.call_node(context.node_id, request, continuation);
        }
        self.next_id.sequence += 1;
    }

    /// After a failure, the summary lists the object as uncommitted for good.
    fn finish_commit(&mut self, sequence: u64, shard: ShardId, response: Response) {
        self.busy_shards.remove(&shard);
        let Some((page_count, mut positions)) = self.commits.remove(&sequence) else {
            return;
        };
        if let Response::IntakeCommitted(_, position) = response
            && position.generation == self.summary.generation
        {
            positions.push((shard, position));
            match positions.len() == page_count {
                true => self.summary.record_commit(sequence, &positions),
                false => _ = self.commits.insert(sequence, (page_count, positions)),
            }
        }
    }
}
