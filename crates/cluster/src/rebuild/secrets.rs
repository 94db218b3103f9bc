//! The objects that hold secrets, and their writer for the epochs that release 0.4.0-dev has created.
//!
//! They form streams like the reports, so a replay finds, orders and checks them in the same way.
//! The shards of those epochs create a row at once, and this writer logs its secret afterwards. Later
//! epochs use [`super::pending_secrets`].

use std::collections::BTreeMap;

use asterism_cluster_api::EpochState;
use asterism_protocol::{Epoch, append_to_batch, parse_batch};
use asterism_report_log::{
    ObjectHeader, ObjectId, StoreRequest, StreamId, StreamSummary, UnsealedObject, open_object,
};
use asterism_shard::{SecretPage, ShardId, ShardQuery, ShardResponse};
use bytes::Bytes;
use rand::RngExt;

use super::{RebuildCall, RebuildInputs};
use crate::calls::Continuation;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::message::{Request, Response};
use crate::metadata::{EpochRecord, RebuildChange};
use crate::store_calls::StoreContinuation;

const PAGE_BYTES: u32 = 256 << 10;
/// An object has frames of at most this size, like one with reports.
const FRAME_BYTES: usize = 16 << 10;
/// The interval between the rounds over the shards. A shard with a full page does not wait for it.
const ROUND_INTERVAL_MS: u64 = 2000;
/// A new leader writes the secrets after the committed count again.
const COMMIT_INTERVAL_MS: u64 = 60_000;

/// Every report needs a metric, so an object without metrics is free to hold secrets.
pub(super) fn has_secrets(header: &ObjectHeader) -> bool {
    header.metric_count == 0
}

/// Returns the input of [`asterism_shard::split_secrets`], unless the object is damaged.
pub(super) fn open_secrets(id: ObjectId, epoch_key: &[u8; 32], object: Bytes) -> Option<Vec<u8>> {
    let (_, frames) = open_object(id, epoch_key, object).ok()?;
    Some(Vec::from_iter(parse_batch(&frames).ok()?).concat())
}

pub(super) fn create_secret_object(
    id: ObjectId,
    summary: StreamSummary,
    epoch_key: [u8; 32],
    pages: &[Bytes],
) -> StoreRequest {
    let mut frames = Vec::new();
    for frame in pages.concat().chunks(FRAME_BYTES) {
        append_to_batch(&mut frames, frame);
    }
    let header = ObjectHeader {
        id,
        metric_count: 0,
        intake_size: None,
        summary,
    };
    StoreRequest::Create {
        key: id.format_key(),
        content: UnsealedObject {
            header,
            epoch_key,
            batches: vec![frames.into()],
        }
        .seal(),
    }
}

#[derive(Default)]
pub(super) struct SecretWriter {
    streams: BTreeMap<Epoch, SecretStream>,
    next_round_ms: u64,
}

struct SecretStream {
    generation: u32,
    next_id: ObjectId,
    /// By shard, the number of secrets that are in the log.
    logged_counts: BTreeMap<ShardId, u64>,
    next_commit_ms: u64,
    /// The shards that are left in this round. The last is being read.
    due_shards: Vec<ShardId>,
    /// The content of `next_id`.
    pages: BTreeMap<ShardId, SecretPage>,
    is_busy: bool,
}

impl SecretWriter {
    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let now_ms = context.now_ms();
        if now_ms < self.next_round_ms {
            return;
        }
        self.next_round_ms = now_ms + ROUND_INTERVAL_MS;
        (self.streams).retain(|_, stream| stream.get_record(inputs).is_some());
        for (&group, replica) in inputs.replicas.iter().filter(|(_, own)| own.is_leader()) {
            let row_count = replica.progress.counters.row_count;
            if let RaftGroupId::Shard(epoch, shard) = group
                && let Some(record) = get_writable_record(inputs, epoch)
                && row_count > record.get_secret_count(shard)
            {
                let stream = (self.streams.entry(epoch))
                    .or_insert_with(|| SecretStream::new(context, epoch, record.generation));
                let count = stream.logged_counts.entry(shard).or_default();
                *count = record.get_secret_count(shard).max(*count);
                if row_count > *count
                    && !stream.due_shards.contains(&shard)
                    && !stream.pages.contains_key(&shard)
                {
                    stream.due_shards.insert(0, shard);
                }
            }
        }
        for stream in self.streams.values_mut() {
            stream.advance(context, inputs);
            stream.commit_counts(context, inputs);
        }
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        inputs: &RebuildInputs,
        id: ObjectId,
        response: Response,
    ) {
        let Some(stream) = self.finish_call(id) else {
            return;
        };
        if let Some(shard) = stream.due_shards.pop()
            && let Response::Shard(ShardResponse::Secrets(page)) = response
            && !page.secrets.is_empty()
        {
            stream.pages.insert(shard, page);
        }
        stream.advance(context, inputs);
    }

    pub fn handle_write(&mut self, context: &mut Context, inputs: &RebuildInputs, id: ObjectId) {
        if let Some(stream) = self.finish_call(id) {
            for (shard, page) in std::mem::take(&mut stream.pages) {
                stream.logged_counts.insert(shard, page.next_cursor);
                if page.secrets.len() >= PAGE_BYTES as usize {
                    stream.due_shards.push(shard);
                }
            }
            stream.next_id.sequence += 1;
            stream.advance(context, inputs);
        }
    }

    pub fn has_stream(&self, id: ObjectId) -> bool {
        (self.streams.get(&id.epoch)).is_some_and(|stream| stream.next_id == id)
    }

    fn finish_call(&mut self, id: ObjectId) -> Option<&mut SecretStream> {
        let stream = (self.streams.get_mut(&id.epoch)).filter(|stream| stream.next_id == id)?;
        stream.is_busy = false;
        Some(stream)
    }
}

fn get_writable_record<'a>(inputs: &RebuildInputs<'a>, epoch: Epoch) -> Option<&'a EpochRecord> {
    let record = inputs.sync.metadata()?.epochs.get(&epoch)?;
    (record.is_logged() && !record.has_v6_rules && record.state < EpochState::Closing)
        .then_some(record)
}

impl SecretStream {
    fn new(context: &mut Context, epoch: Epoch, generation: u32) -> Self {
        Self {
            generation,
            next_id: ObjectId {
                epoch,
                stream: StreamId(context.rng.random()),
                sequence: 0,
            },
            logged_counts: BTreeMap::new(),
            next_commit_ms: context.now_ms() + COMMIT_INTERVAL_MS,
            due_shards: Vec::new(),
            pages: BTreeMap::new(),
            is_busy: false,
        }
    }

    fn get_record<'a>(&self, inputs: &RebuildInputs<'a>) -> Option<&'a EpochRecord> {
        get_writable_record(inputs, self.next_id.epoch)
            .filter(|record| record.generation == self.generation)
    }

    fn advance(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let has_work = !self.due_shards.is_empty() || !self.pages.is_empty();
        let Some(record) = self
            .get_record(inputs)
            .filter(|_| has_work && !self.is_busy)
        else {
            return;
        };
        self.is_busy = true;
        let (id, epoch_key) = (self.next_id, record.hash_key);
        let secrets = Vec::from_iter(self.pages.values().map(|page| page.secrets.clone()));
        // The shards share an object, which costs far more than a few secrets.
        if let Some(&shard) = self.due_shards.last()
            && secrets.iter().map(Bytes::len).sum::<usize>() < PAGE_BYTES as usize
        {
            let query = ShardQuery::Secrets {
                cursor: self.logged_counts[&shard],
                max_bytes: PAGE_BYTES,
            };
            let continuation = Continuation::Rebuild(RebuildCall::Secrets(id));
            return context.call_node(
                context.node_id,
                Request::ReadShard(id.epoch, shard, query),
                continuation,
            );
        }
        let summary = StreamSummary::new(self.generation);
        context.call_store_with(
            move || create_secret_object(id, summary, epoch_key, &secrets),
            StoreContinuation::Rebuild(RebuildCall::Secrets(id)),
        );
    }

    fn commit_counts(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let mut counts = self.logged_counts.iter();
        if let Some(record) = self.get_record(inputs)
            && context.now_ms() >= self.next_commit_ms
            && counts.any(|(&shard, &count)| count > record.get_secret_count(shard))
        {
            self.next_commit_ms = context.now_ms() + COMMIT_INTERVAL_MS;
            context.commit_rebuild_change(RebuildChange::RecordSecrets {
                epoch: self.next_id.epoch,
                generation: self.generation,
                counts: self.logged_counts.clone(),
            });
        }
    }
}
