//! The writer's requests to the store, and what a close must clean up.

use std::collections::BTreeMap;

use asterism_cluster_api::REQUEST_TIMEOUT;
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StoreRequest, StreamId, format_stream_prefix};
use bytes::Bytes;

use super::fence::Marker;
use crate::context::Context;
use crate::metadata::Metadata;
use crate::store_calls::StoreContinuation;

/// Writes must be too slow for this long to raise a cause, which ends this long after the last one.
const SLOW_STORE_DELAY_MS: u64 = 10_000;

/// The continuation of a request. A write has the size of its object.
#[derive(Clone, Copy)]
pub(crate) enum LogCall {
    /// Has the epoch, the generation and the key that identify the writer.
    FindKey(Epoch, u32, [u8; 32]),
    Write(ObjectId, usize),
    Upload(ObjectId, usize),
    CheckMarker(ObjectId, Marker),
    CheckKey(ObjectId),
    Cleanup(Epoch, StreamId),
}

impl LogCall {
    pub fn get_epoch(self) -> Epoch {
        match self {
            Self::FindKey(epoch, ..) | Self::Cleanup(epoch, _) => epoch,
            Self::Write(id, _) | Self::Upload(id, _) => id.epoch,
            Self::CheckMarker(id, _) | Self::CheckKey(id) => id.epoch,
        }
    }
}

#[derive(Default)]
pub(super) struct StoreClient {
    /// The running writes and cleanups of each stream that this process has written to. A write
    /// that ends after the leader has deleted the log leaves an object, so the writer deletes again.
    running_counts: BTreeMap<(Epoch, StreamId), usize>,
    /// When the first and the last write ended that have outlasted a caller since the last fast one.
    slow_writes_ms: Option<(u64, u64)>,
    pub written_bytes: u64,
}

impl StoreClient {
    /// `call` is a write or an upload.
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

    /// The epochs in whose log this process may have left an object.
    pub fn iterate_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.running_counts.keys().map(|&(epoch, _)| epoch)
    }

    pub fn handle_tick(&mut self, context: &mut Context, metadata: &Metadata) {
        for (&(epoch, stream), running_count) in &mut self.running_counts {
            if *running_count == 0 && metadata.is_log_deleted(epoch) {
                *running_count = 1;
                let prefix = format_stream_prefix(epoch, stream);
                let continuation = StoreContinuation::Log(LogCall::Cleanup(epoch, stream));
                context.call_store(StoreRequest::DeleteAll { prefix }, continuation);
            }
        }
        // A node that cannot reach the store leaves its objects to the leader's periodic deletion.
        let is_obsolete = |continuation: &StoreContinuation| matches!(continuation, StoreContinuation::Log(call) if metadata.is_log_deleted(call.get_epoch()));
        if context.store_calls.find_failure(is_obsolete).is_some() {
            context.store_calls.cancel_calls(is_obsolete);
            (self.running_counts).retain(|&(epoch, _), _| !metadata.is_log_deleted(epoch));
        }
    }

    /// Takes the duration of a write with its check, and whether a caller has timed out meanwhile.
    pub fn record_duration(&mut self, duration_ms: u64, has_timeout: bool, now_ms: u64) {
        if duration_ms < REQUEST_TIMEOUT.as_millis() as u64 / 2 {
            self.slow_writes_ms = None;
        } else if has_timeout {
            let recent = (self.slow_writes_ms).filter(|own| now_ms < own.1 + SLOW_STORE_DELAY_MS);
            self.slow_writes_ms = Some((recent.map_or(now_ms, |own| own.0), now_ms));
        }
    }

    /// Returns whether the store answers, but too late for the callers.
    pub fn is_too_slow(&self, now_ms: u64) -> bool {
        self.slow_writes_ms.is_some_and(|(first_ms, last_ms)| {
            last_ms >= first_ms + SLOW_STORE_DELAY_MS && now_ms < last_ms + SLOW_STORE_DELAY_MS
        })
    }

    pub fn record_response(&mut self, call: LogCall) {
        match call {
            LogCall::Write(id, size_bytes) | LogCall::Upload(id, size_bytes) => {
                self.written_bytes += size_bytes as u64;
                (self.running_counts.entry((id.epoch, id.stream))).and_modify(|count| *count -= 1);
            }
            LogCall::Cleanup(epoch, stream) => _ = self.running_counts.remove(&(epoch, stream)),
            LogCall::FindKey(..) | LogCall::CheckMarker(..) | LogCall::CheckKey(_) => {}
        }
    }
}
