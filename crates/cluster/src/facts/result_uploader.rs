//! Copies one result file from a node that has it to the report log, part by part.

use asterism_cluster_api::NodeId;
use asterism_report_log::StoreRequest;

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

    /// Returns the file once the log has its last part.
    pub fn handle_store_response(&mut self, context: &mut Context, id: u64) -> Option<ResultId> {
        let mut upload = self.upload.take()?;
        upload.offset += RESULT_PART_BYTES;
        if upload.offset < upload.size_bytes {
            self.upload.insert(upload).continue_part(context, id);
            return None;
        }
        self.lane.finish_operation(Ok(()), context.now_ms());
        Some(upload.result)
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
        let content = objects::encode_result_part(self.size_bytes, &std::mem::take(&mut self.part));
        context.call_store(
            StoreRequest::Create { key, content },
            StoreContinuation::Facts(id),
        );
    }
}
