//! Routes each result of the report log's store to the component that has requested it.

use super::Node;
use crate::event::Action;
use crate::facts::OwnerStep;
use crate::rebuild::RebuildCall;
use crate::store_calls::{StoreContinuation, StoreResult};

impl Node {
    pub(super) fn handle_store_result(&mut self, call_id: u64, result: StoreResult) {
        let continuation = self.context.store_calls.take_call(call_id);
        if result.is_ok() && !matches!(continuation, StoreContinuation::OwnerCheck) {
            self.replayer.record_store_success(self.context.now_ms());
        }
        match continuation {
            StoreContinuation::OwnerCheck => self.continue_owner_check(result),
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

    fn continue_owner_check(&mut self, result: StoreResult) {
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        let cluster_id = metadata.map(|metadata| metadata.facts.cluster_id);
        let (key, context) = (self.context.config.recovery_public_key, &mut self.context);
        let check = &mut context.store_calls.owner_check;
        match check.handle_result(result, |snapshot| snapshot.is_foreign(cluster_id, key)) {
            OwnerStep::Continue(request) => {
                context.call_store(request, StoreContinuation::OwnerCheck)
            }
            OwnerStep::Release(calls) => context
                .actions
                .extend(calls.into_iter().map(Action::CallStore)),
            OwnerStep::Fail(calls, error) => {
                for call in calls {
                    self.handle_store_result(call.call_id, Err(error.clone()));
                }
            }
        }
    }
}
