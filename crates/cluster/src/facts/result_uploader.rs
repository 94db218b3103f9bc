//! Copies one result file from a node that has it to the report log, part by part.
//!
//! A part that the log has with other content is replaced, but only once the digest has shown that
//! the node's file is the intact one.

use asterism_cluster_api::NodeId;
use asterism_report_log::{StoreRequest, StoreResponse};
use aws_lc_rs::digest;

use super::lane::Lane;
use super::objects::{self, RESULT_PART_BYTES};
use crate::calls::Continuation;
use crate::context::Context;
use crate::message::{Request, Response};
use crate::metadata::ResultId;
use crate::store_calls::StoreContinuation;

#[derive(Default)]
pub(super) struct ResultUploader {
    pub lane: Lane,
    upload: Option<Upload>,
}

struct Upload {
    result: ResultId,
    source: NodeId,
    transfer_id: u64,
    size_bytes: u64,
    /// The start of `part` in the file.
    offset: u64,
    part: Vec<u8>,
    /// Has the parts before `part`.
    hasher: digest::Context,
    /// The keys of the parts that the log has with other content.
    conflicting_keys: Vec<String>,
}

impl ResultUploader {
    pub fn start_upload(&mut self, context: &mut Context, result: ResultId, source: NodeId) {
        let id = self.lane.start_operation(context);
        self.upload = Some(Upload {
            result,
            source,
            transfer_id: 0,
            size_bytes: 0,
            offset: 0,
            part: Vec::new(),
            hasher: digest::Context::new(&digest::SHA256),
            conflicting_keys: Vec::new(),
        });
        context.call_node(
            source,
            Request::OpenResult(result),
            Continuation::ResultUpload(id),
        );
    }

    pub fn handle_node_response(&mut self, context: &mut Context, id: u64, response: Response) {
        let Some(upload) = self.upload.as_mut().filter(|_| self.lane.is_running(id)) else {
            return;
        };
        match response {
            Response::Transfer(offer) => {
                (upload.transfer_id, upload.size_bytes) =
                    (offer.transfer_id, offer.file_sizes.iter().sum());
            }
            Response::Chunk(chunk) => upload.part.extend_from_slice(&chunk),
            other => {
                let error = format!(
                    "node {} sends no result file: {}",
                    upload.source,
                    other.get_failure()
                );
                return self.lane.finish_operation(Err(error), context.now_ms());
            }
        }
        upload.continue_part(context, id);
    }

    /// Returns the file once the log has each part of it.
    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        id: u64,
        response: StoreResponse,
    ) -> Option<ResultId> {
        let Some(mut upload) = self.upload.take() else {
            let error = "the report log had a damaged part of a result file".into();
            self.lane.finish_operation(Err(error), context.now_ms());
            return None;
        };
        if response == StoreResponse::AlreadyExists {
            let key = objects::format_result_part_key(&upload.result, upload.offset);
            upload.conflicting_keys.push(key);
        }
        upload.offset += RESULT_PART_BYTES;
        if upload.offset < upload.size_bytes {
            self.upload.insert(upload).continue_part(context, id);
        } else if upload.hasher.finish().as_ref() != upload.result.digest {
            let error = format!("node {} sends a damaged result file", upload.source);
            self.lane.finish_operation(Err(error), context.now_ms());
        } else if upload.conflicting_keys.is_empty() {
            self.lane.finish_operation(Ok(()), context.now_ms());
            return Some(upload.result);
        } else {
            // Its response ends this attempt, and the next one writes those parts.
            let keys = upload.conflicting_keys;
            tracing::warn!(?keys, "replacing damaged parts of a result file");
            context.call_store(StoreRequest::Delete { keys }, StoreContinuation::Facts(id));
        }
        None
    }
}

impl Upload {
    fn continue_part(&mut self, context: &mut Context, id: u64) {
        let read_offset = self.offset + self.part.len() as u64;
        let end_offset = self.size_bytes.min(self.offset + RESULT_PART_BYTES);
        if read_offset < end_offset {
            let request = Request::ReadChunk {
                transfer_id: self.transfer_id,
                file_index: 0,
                offset: read_offset,
                max_bytes: end_offset - read_offset,
            };
            return context.call_node(self.source, request, Continuation::ResultUpload(id));
        }
        let key = objects::format_result_part_key(&self.result, self.offset);
        self.hasher.update(&self.part);
        let content = objects::encode_result_part(self.size_bytes, &std::mem::take(&mut self.part));
        context.call_store(
            StoreRequest::Create { key, content },
            StoreContinuation::Facts(id),
        );
    }
}
