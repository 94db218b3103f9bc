//! Routes each result of the report log's store to the component that has requested it.

use super::Node;
use crate::rebuild::RebuildCall;
use crate::store_calls::{StoreContinuation, StoreResult};

impl Node {
    pub(super) fn handle_store_result(&mut self, call_id: u64, result: StoreResult) {
        if result.is_ok() {
            self.replayer.record_store_success(self.context.now_ms());
        }
        match self.context.store_calls.take_call(call_id) {
            StoreContinuation::DiskCheck { boot_id } => {
                (self.rollback).handle_store_result(
                    super::borrow_rollback_scope!(self),
                    boot_id,
                    result,
                );
            }
            StoreContinuation::Facts(id) => {
                let (context, replicas) = (&mut self.context, &mut self.replicas);
                self.facts
                    .handle_store_response(context, replicas, id, result);
                self.facts
                    .poll_steps(context, &self.sync, &self.peers, replicas);
            }
            StoreContinuation::Recovery { run_id } => {
                let addresses = &mut self.state.current.addresses;
                (self.recovery).handle_store_response(&mut self.context, addresses, run_id, result);
            }
            StoreContinuation::Download { download_id } => {
                let targets = super::borrow_download_targets!(self);
                (self.downloader).handle_store_response(
                    &mut self.context,
                    targets,
                    download_id,
                    result,
                );
            }
            StoreContinuation::Rebuild(call) => {
                if let RebuildCall::Secrets(id) = call {
                    self.log_writer.record_stream(id);
                }
                let inputs = super::borrow_rebuild_inputs!(self);
                (self.replayer).handle_store_result(&mut self.context, inputs, call, result)
            }
            StoreContinuation::Log(call) => {
                (self.log_writer).handle_store_result(&mut self.context, call, result)
            }
        }
    }
}
