//! Routes each response of the report log's store to the component that has requested it.

use std::collections::BTreeMap;

use asterism_cluster_api::{NodeId, Unavailable};
use asterism_report_log::{StoreError, StoreRequest, StoreResponse};

use super::Node;
use crate::calls::Continuation;
use crate::facts::objects::Snapshot;
use crate::message::{Caller, Request, Response};
use crate::rebuild::RebuildCall;
use crate::store_calls::{StoreContinuation, StoreResult};

impl Node {
    pub(super) fn handle_store_result(&mut self, call_id: u64, result: StoreResult) {
        let now_ms = self.context.now_ms();
        let finished = (self.context.store_calls).finish_attempt(call_id, result, now_ms);
        if let Some((continuation, response)) = finished {
            self.route_store_response(continuation, response);
        }
        self.poll_store_calls();
    }

    pub(super) fn tick_store_calls(&mut self) {
        let context = &mut self.context;
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        (context.store_calls.owner_check)
            .set_expected_sequence(metadata.map_or(0, |metadata| metadata.get_expected_sequence()));
        // The check of the owner needs the ID of the cluster.
        if context.has_report_log
            && metadata.is_some()
            && let Some(request) = (context.store_calls.access).poll_probe(context.now.monotonic_ms)
        {
            context.call_store(request, StoreContinuation::Probe);
        }
        let is_enabled = self.sync.metadata().is_some_and(|own| own.facts.is_enabled);
        let now_ms = context.now_ms();
        let pings = self.peers.iterate_store_pings(now_ms);
        let pings = Vec::from_iter(pings.filter(|_| context.has_report_log || is_enabled));
        (context.store_calls.access).observe_peers(&pings, !context.has_report_log, now_ms);
        context.store_calls.is_unconfigured = !context.has_report_log;
        self.context.store_calls.proxy = self.select_store_proxy();
        self.poll_location_check();
        self.poll_store_calls();
    }

    pub(super) fn start_forwarded_call(
        &mut self,
        caller: Caller,
        request: StoreRequest,
    ) -> Result<(), Unavailable> {
        if !self.context.has_report_log {
            return Err(Unavailable::ReportLog);
        }
        (self.context).call_store(request, StoreContinuation::Forwarded(caller));
        Ok(())
    }

    pub(super) fn finish_forwarded_call(&mut self, call_id: u64, response: Response) {
        let result = match response {
            Response::Store(result) => result,
            other => Err(other.get_failure().to_string()),
        };
        let result = result.map_err(|error| StoreError(format!("through a peer: {error}")));
        self.handle_store_result(call_id, result);
    }

    fn select_store_proxy(&self) -> Option<NodeId> {
        let now_ms = self.context.now_ms();
        let has_access = |&node: &NodeId| {
            let ping = self.peers.get_ping(node, now_ms);
            ping.is_some_and(|(ping, _)| ping.store.has_access())
                && self.peers.can_reach(node, now_ms)
                && !self.sync.is_removed(node)
        };
        let needs_proxy = self.context.store_calls.access.needs_proxy(now_ms);
        needs_proxy.then(|| self.peers.iterate_nodes().find(has_access))?
    }

    fn poll_location_check(&mut self) {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        let Some(metadata) = metadata.filter(|_| context.has_report_log) else {
            return;
        };
        let nodes = (metadata.members.keys().copied()).filter(|&node| node != context.node_id);
        let pings = BTreeMap::from_iter(nodes.map(|node| {
            let ping = self.peers.get_ping(node, now_ms);
            (node, ping.and_then(|(ping, _)| ping.store_location))
        }));
        let (own_marker, calls) = (
            (context.node_id, self.rollback.boot_id()),
            &mut context.store_calls,
        );
        (calls.location_check).observe_peers(
            own_marker,
            calls.owner_check.has_passed(),
            &pings,
            now_ms,
        );
        while let Some((call, request)) = context.store_calls.location_check.poll_request(now_ms) {
            context.call_store(request, StoreContinuation::Location(call));
        }
    }

    fn poll_store_calls(&mut self) {
        let now_ms = self.context.now_ms();
        while let Some((continuation, error)) = self.context.store_calls.take_expired_call(now_ms) {
            self.route_store_error(continuation, error);
        }
        while let Some((continuation, response)) =
            self.context.store_calls.take_unreadable_call(now_ms)
        {
            self.route_store_response(continuation, response);
        }
        let context = &mut self.context;
        (context.store_calls).start_due_calls(now_ms, &mut context.actions);
        for (proxy, call_id, request) in context.store_calls.take_forwarded_attempts() {
            context.call_node(
                proxy,
                Request::CallStore(request),
                Continuation::StoreCall(call_id),
            );
        }
    }

    fn route_store_response(&mut self, continuation: StoreContinuation, response: StoreResponse) {
        let now_ms = self.context.now_ms();
        match continuation {
            StoreContinuation::OwnerCheck => self.continue_owner_check(response),
            StoreContinuation::Location(call) => {
                let check = &mut self.context.store_calls.location_check;
                if let Some(request) = check.handle_response(call, response, now_ms) {
                    (self.context).call_store(request, StoreContinuation::Location(call));
                }
                self.poll_location_check();
                self.peers.request_pings();
            }
            StoreContinuation::Forwarded(caller) => {
                (self.context).send_response(caller, Response::Store(Ok(response)))
            }
            StoreContinuation::Probe => {
                (self.context.store_calls.access).finish_probe(Ok(()), now_ms);
            }
            StoreContinuation::DiskCheck { boot_id } => {
                let scope = super::borrow_rollback_scope!(self);
                (self.rollback).handle_store_response(scope, boot_id, response);
            }
            StoreContinuation::Facts(id) => {
                let (context, replicas) = (&mut self.context, &mut self.replicas);
                self.facts
                    .handle_store_response(context, replicas, id, response);
                let is_vouched = self.rollback.is_metadata_vouched();
                (self.facts).poll_steps(context, &self.sync, &self.peers, replicas, is_vouched);
            }
            StoreContinuation::Recovery { run_id } => self.continue_recovery(run_id, Ok(response)),
            StoreContinuation::Download { download_id } => {
                self.continue_download(download_id, Some(response));
            }
            StoreContinuation::Rebuild(call) => {
                if let RebuildCall::Secrets(id) | RebuildCall::PendingSecrets(id, _) = call {
                    self.log_writer.record_stream(id);
                }
                let inputs = super::borrow_rebuild_inputs!(self);
                (self.replayer).handle_store_response(&mut self.context, inputs, call, response)
            }
            StoreContinuation::Log(call) => {
                (self.log_writer).handle_store_response(&mut self.context, call, response)
            }
        }
    }

    /// Only a call with a limit on its retries gets an error.
    fn route_store_error(&mut self, continuation: StoreContinuation, error: String) {
        match continuation {
            StoreContinuation::Probe => {
                let now_ms = self.context.now_ms();
                (self.context.store_calls.access).finish_probe(Err(error), now_ms);
            }
            StoreContinuation::Recovery { run_id } => self.continue_recovery(run_id, Err(error)),
            StoreContinuation::Download { download_id } => {
                self.continue_download(download_id, None);
            }
            StoreContinuation::Forwarded(caller) => {
                (self.context).send_response(caller, Response::Store(Err(error)))
            }
            _ => unreachable!("the call is repeated until it succeeds"),
        }
    }

    fn continue_recovery(&mut self, run_id: u64, result: Result<StoreResponse, String>) {
        let addresses = &mut self.state.current.addresses;
        (self.recovery).handle_store_response(&mut self.context, addresses, run_id, result);
    }

    fn continue_download(&mut self, download_id: u64, response: Option<StoreResponse>) {
        let targets = super::borrow_download_targets!(self);
        (self.downloader).handle_store_response(&mut self.context, targets, download_id, response);
    }

    fn continue_owner_check(&mut self, response: StoreResponse) {
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        let cluster_id = metadata.map(|metadata| metadata.facts.cluster_id);
        let (key, context) = (self.context.config.recovery_public_key, &mut self.context);
        let (check, now_ms) = (
            &mut context.store_calls.owner_check,
            context.now.monotonic_ms,
        );
        let is_foreign = |snapshot: &Snapshot| snapshot.is_foreign(cluster_id, key);
        if let Some(request) = check.handle_response(response, now_ms, is_foreign) {
            context.call_store(request, StoreContinuation::OwnerCheck);
        }
    }
}
