//! The writer's requests to the store: whether they succeed, and what a close must clean up.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StoreRequest, StreamId, format_stream_prefix};
use bytes::Bytes;

use super::fence::Marker;
use crate::context::Context;
use crate::metadata::Metadata;
use crate::store_calls::{StoreContinuation, StoreResult};

/// A node without reports reads this often, so that it shows an outage too.
const PROBE_INTERVAL_MS: u64 = 5000;
pub(super) const RETRY_DELAY_MS: u64 = 1000;

/// The continuation of a request. A write has the size of its object.
#[derive(Clone, Copy)]
pub(crate) enum LogCall {
    Write(ObjectId, usize),
    Upload(ObjectId, usize),
    Check(ObjectId, Marker),
    Probe,
    Cleanup(Epoch, StreamId),
}

#[derive(Default)]
pub(super) struct StoreClient {
    /// The running writes and cleanups of each stream that this process has written to. A write
    /// that ends after the leader has deleted the log leaves an object, so the writer deletes again.
    running_counts: BTreeMap<(Epoch, StreamId), usize>,
    next_probe_ms: u64,
    next_cleanup_ms: u64,
    /// The time of the first failure since the last success.
    pub failing_since_ms: Option<u64>,
    pub written_bytes: u64,
    pub error_count: u64,
}

impl StoreClient {
    /// `call` is a write or an upload. An existing object counts as a success: only this stream's
    /// writer has its ID, and each attempt has the same content.
    pub fn create_object(
        &mut self,
        context: &mut Context,
        call: LogCall,
        create_content: impl FnOnce() -> Bytes + Send + 'static,
    ) {
        let (LogCall::Write(id, _) | LogCall::Upload(id, _)) = call else {
            unreachable!("the call names no object to create");
        };
        *self
            .running_counts
            .entry((id.epoch, id.stream))
            .or_default() += 1;
        let create_request = move || StoreRequest::Create {
            key: id.format_key(),
            content: create_content(),
        };
        context.call_store_with(create_request, StoreContinuation::Log(call));
    }

    /// Has the close delete the stream of `id` too, which another component has tried to write.
    pub fn record_stream(&mut self, id: ObjectId) {
        self.running_counts
            .entry((id.epoch, id.stream))
            .or_default();
    }

    pub fn read_marker(&mut self, context: &mut Context, id: ObjectId, marker: Marker) {
        let continuation = StoreContinuation::Log(LogCall::Check(id, marker));
        context.call_store(marker.create_request(), continuation);
    }

    /// The epochs in whose log this process may have left an object.
    pub fn iterate_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.running_counts.keys().map(|&(epoch, _)| epoch)
    }

    pub fn handle_tick(&mut self, context: &mut Context, metadata: &Metadata) {
        let now_ms = context.now_ms();
        if context.has_report_log && now_ms >= self.next_probe_ms {
            self.next_probe_ms = u64::MAX;
            let request = Marker::Generation(0).create_request();
            context.call_store(request, StoreContinuation::Log(LogCall::Probe));
        }
        for (&(epoch, stream), running_count) in &mut self.running_counts {
            if *running_count == 0
                && now_ms >= self.next_cleanup_ms
                && metadata.is_log_deleted(epoch)
            {
                *running_count = 1;
                let prefix = format_stream_prefix(epoch, stream);
                let continuation = StoreContinuation::Log(LogCall::Cleanup(epoch, stream));
                context.call_store(StoreRequest::DeleteAll { prefix }, continuation);
            }
        }
    }

    pub fn record_result(&mut self, call: LogCall, result: &StoreResult, now_ms: u64) {
        match (result, self.failing_since_ms) {
            (Ok(_), Some(_)) => tracing::info!("the store of the report log answers again"),
            (Err(error), None) => tracing::warn!(%error, "a request fails, and is repeated"),
            _ => {}
        }
        self.failing_since_ms = result
            .is_err()
            .then(|| self.failing_since_ms.unwrap_or(now_ms));
        self.error_count += u64::from(result.is_err());
        match call {
            LogCall::Write(id, size_bytes) | LogCall::Upload(id, size_bytes) => {
                self.written_bytes += result.as_ref().map_or(0, |_| size_bytes as u64);
                (self.running_counts.entry((id.epoch, id.stream))).and_modify(|count| *count -= 1);
            }
            LogCall::Check(..) => {}
            LogCall::Probe if result.is_ok() => self.next_probe_ms = now_ms + PROBE_INTERVAL_MS,
            LogCall::Probe => self.next_probe_ms = now_ms + RETRY_DELAY_MS,
            LogCall::Cleanup(epoch, stream) if result.is_ok() => {
                self.running_counts.remove(&(epoch, stream));
            }
            LogCall::Cleanup(epoch, stream) => {
                self.running_counts.insert((epoch, stream), 0);
                self.next_cleanup_ms = now_ms + RETRY_DELAY_MS;
            }
        }
    }
}
