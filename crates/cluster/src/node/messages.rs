//! Routes each message to the component that handles it, and each response to its caller.

use asterism_cluster_api::{AdminCommand, NodeCommand, NodeId, Unavailable};
use asterism_storage::FormatVersion;
use bytes::Bytes;

use super::{
    Node, borrow_download_targets, borrow_rebuild_inputs, borrow_rollback_scope,
    borrow_routing_inputs,
};
use crate::calls::{Call, Continuation};
use crate::files::Uploader;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::job::ReadQuery;
use crate::message::{Caller, Frame, FrameError, Message, Ping, Request, Response};
use crate::metadata::Change;
use crate::node_state::ReplicaRecord;
use crate::peers::{self, FrameHeader};
use crate::recovery::{RecoveryRequest, RecoveryResponse};
use crate::replica::IntakeRequest;
use crate::requests;
use crate::resource_budget::DiskUse;

/// What arrives.
impl Node {
    pub(super) fn handle_frame(
        &mut self,
        sender: NodeId,
        frame: &Bytes,
        forwarder: Option<NodeId>,
    ) {
        let (is_forwarded, last_hop) = (forwarder.is_some(), forwarder.unwrap_or(sender));
        let is_lost = (self.sync.metadata()).is_some_and(|metadata| metadata.is_lost_node(sender));
        let mut frame = match Frame::decode(frame) {
            Ok(frame) if self.peers.admit_version(sender, frame.version, is_lost) => frame,
            Ok(_) => return,
            Err(FrameError::Downgraded(version, address)) => {
                // The ping that this node sends next shows its version.
                self.peers.admit_version(sender, version, is_lost);
                (self.peers).record_downgraded_ping(sender, address, self.context.now_ms());
                return;
            }
            Err(error) => return tracing::warn!(%sender, %error, "ignoring a frame"),
        };
        for message in &frame.messages {
            if let Message::Ping(ping) = message {
                borrow_rollback_scope!(self).record_lost_node_epochs(sender, ping);
            }
        }
        // A lost node of an earlier release could not store the metadata, and pings suffice to fence it.
        if frame.version < self.state.current.cluster_version {
            frame.messages.retain(Message::is_ping);
        }
        frame.remove_forbidden(self.sync.is_removed(sender), is_forwarded);
        for mut message in frame.messages.extract_if(.., |message| message.is_ping()) {
            let own_ids = &self.state.current.generation_ids;
            message.retain_common_generations(own_ids, &frame.generation_ids);
            if let Message::Ping(ping) = message {
                self.handle_ping(sender, frame.boot_id, ping, is_forwarded);
            }
        }
        let state = &mut self.state.current;
        if state.record_log_positions(sender, frame.boot_id, frame.log_positions) {
            self.peers.record_admitted_frame(sender);
            let has_demand = frame.demands_low_latency || frame.version < FormatVersion::V5;
            let now_ms = self.context.now_ms();
            (self.context.latency_demand).record_frame(sender, has_demand, now_ms);
            self.observe_metadata_version(frame.metadata_version);
            for mut message in frame.messages {
                let own_ids = &self.state.current.generation_ids;
                if message.retain_common_generations(own_ids, &frame.generation_ids) {
                    let is_member = |group| {
                        (self.replicas.get(&group)).is_some_and(|own| own.has_member(last_hop))
                    };
                    (self.echoes).filter_incoming(
                        (sender, last_hop),
                        &mut message,
                        is_member,
                        now_ms,
                    );
                    self.handle_message(sender, message);
                } else if let Message::Request(call_id, _) = message {
                    let response = Response::Failed(Unavailable::NotReady);
                    (self.context).send_message(sender, Message::Response(call_id, response));
                }
            }
        }
    }

    fn handle_ping(&mut self, sender: NodeId, boot_id: u64, ping: Box<Ping>, is_forwarded: bool) {
        let check = self.rollback.exchange_checks(
            borrow_rollback_scope!(self),
            sender,
            boot_id,
            &ping,
            is_forwarded,
        );
        let context = &mut self.context;
        if !check.is_rolled_back && !self.sync.is_removed(sender) {
            self.replicas
                .fence_replicas(context, &mut self.state, &self.sync, &ping.generations);
        }
        self.peers
            .record_ping(sender, ping, check, context.now_ms());
        self.dispatch_signals();
    }

    fn handle_message(&mut self, sender: NodeId, message: Message) {
        (self.context.latency_demand).record_message(&message, self.context.now.monotonic_ms);
        if let Some(log) = message.get_log_id() {
            self.replicas.wake_log(log);
        }
        match message {
            Message::Ping(_) => {}
            Message::Forward {
                source,
                destination,
                frame,
                ..
            } if destination == self.context.node_id => {
                self.handle_frame(source, &frame, Some(sender));
            }
            Message::Forward { destination, .. } => self.context.send_message(destination, message),
            Message::Raft(group, message) => {
                if self.rollback.admit_raft_message(
                    borrow_rollback_scope!(self),
                    sender,
                    group,
                    &message,
                ) && (!message.is_catch_up()
                    || self
                        .replicas
                        .has_catch_up_space(&self.context, &self.disk, group))
                    && let Some(replica) = self.replicas.get_mut(&group)
                {
                    let is_from_leader = message.is_from_leader();
                    match replica.handle_raft_message(message) {
                        Ok(true) => {}
                        Ok(false) => {
                            let scope = borrow_rollback_scope!(self);
                            (self.rollback).handle_forked_group(scope, group, is_from_leader);
                        }
                        Err(error) => {
                            let (context, state) = (&mut self.context, &mut self.state);
                            (self.replicas)
                                .rebuild_replica(context, state, &self.sync, group, &error);
                        }
                    }
                }
            }
            Message::LinkProbe { sent_ms, is_reply } => {
                (self.peers).handle_link_probe(&mut self.context, sender, sent_ms, is_reply);
            }
            Message::Join(group, id) => {
                if let Some(replica) = self.replicas.get_mut(&group) {
                    replica.membership.handle_join(id);
                }
            }
            Message::Batch {
                epoch,
                metric_count,
                batch,
                position,
                ..
            } => {
                let group = RaftGroupId::Shard(epoch, batch.destination);
                if let Some((replica, metadata)) =
                    self.replicas.get_mut(&group).zip(self.sync.metadata())
                {
                    replica.channels.handle_batch(
                        &mut replica.consensus,
                        &replica.progress,
                        &metadata.metrics,
                        metric_count,
                        batch,
                        position,
                    );
                }
            }
            Message::BatchAcknowledgement {
                epoch,
                source,
                destination,
                sequence,
                is_next_queued,
                position,
            } => {
                if let Some(replica) = self.replicas.get_mut(&RaftGroupId::Shard(epoch, source)) {
                    let now_ms = self.context.now_ms();
                    replica.channels.handle_acknowledgement(
                        &mut replica.consensus,
                        destination,
                        sequence,
                        is_next_queued,
                        position,
                        now_ms,
                    );
                }
            }
            Message::Request(call_id, request) => {
                let caller = Caller {
                    node: sender,
                    call_id,
                };
                let response = self.handle_request(caller, request);
                if let Some(response) =
                    response.unwrap_or_else(|cause| Some(Response::Failed(cause)))
                {
                    self.context.send_response(caller, response);
                }
            }
            Message::Response(call_id, response) => {
                if let Some(call) = self.context.calls.take_attempt(call_id) {
                    self.handle_response(call, response);
                }
            }
        }
        self.dispatch_signals();
    }

    /// Returns `None` if a component answers `caller`, now or later.
    fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Response>, Unavailable> {
        let (context, replicas) = (&mut self.context, &mut self.replicas);
        match request {
            Request::Intake {
                group,
                metric_count,
                intake,
                is_deferrable,
                key_positions,
                source,
            } => {
                replicas.check_intake_space(&self.disk, group, DiskUse::Reports)?;
                let metrics = &self.sync.metadata().ok_or(Unavailable::NotReady)?.metrics;
                let request = IntakeRequest {
                    metric_count,
                    intake,
                    is_deferrable,
                    key_positions,
                    source,
                };
                (replicas.wake_replica(group)?).handle_intake(context, caller, metrics, request)?;
            }
            Request::ReadShard(epoch, shard, query) => {
                let group = RaftGroupId::Shard(epoch, shard);
                let metadata = self.sync.metadata();
                match metadata.and_then(|metadata| Some((metadata, metadata.get_result(group)?))) {
                    // The caller may know that a restored file has replaced this one.
                    Some((metadata, _))
                        if metadata.has_lost_close(epoch) && !self.sync.is_current() =>
                    {
                        return Err(Unavailable::NotReady);
                    }
                    Some((metadata, result)) => {
                        let query = metadata.restrict_query(&result, query);
                        self.results.start_query(context, caller, result, query)?
                    }
                    None if !self.rollback.is_admitted(&self.state.current, group) => {
                        return Err(Unavailable::NotReady);
                    }
                    None => {
                        let replica = replicas.wake_replica(group)?;
                        if let Some(record) = metadata.and_then(|own| own.epochs.get(&epoch)) {
                            replica.check_read(record, &query)?;
                        }
                        replica.start_query(context.now_ms(), caller, query)?
                    }
                }
            }
            Request::ReadMetadata | Request::ReadMetadataSuffix(_) => {
                let replica = replicas.wake_replica(RaftGroupId::Metadata)?;
                // A node that has metadata has compared it with the report log before.
                if self.sync.metadata().is_none()
                    && !self.facts.may_serve_metadata(context, replica)
                {
                    return Err(Unavailable::NotReady);
                }
                let query = match request {
                    Request::ReadMetadataSuffix(prefix) => ReadQuery::MetadataSuffix(prefix),
                    _ => ReadQuery::State,
                };
                replica.start_read(caller, query)?
            }
            Request::ReadRevision => replicas
                .wake_replica(RaftGroupId::Metadata)?
                .start_read(caller, ReadQuery::Revision)?,
            Request::CheckHistory(check) => replicas
                .wake_replica(RaftGroupId::Shard(check.epoch, check.shard))?
                .start_history_check(caller, check)?,
            Request::ReadStatus => {
                let status = self.create_inspector().compute_local_status();
                return Ok(Some(Response::Status(Box::new(
                    status.ok_or(Unavailable::NotReady)?,
                ))));
            }
            Request::Execute(AdminCommand::Node(_, command)) => {
                let result = self.execute_node_command(command);
                return Ok(Some(
                    result.map_or_else(Response::Rejected, |()| Response::Committed),
                ));
            }
            Request::Execute(command) => {
                if let Err(reason) = self.create_inspector().check_command(&command) {
                    return Ok(Some(Response::Rejected(reason)));
                }
                let replica = self.replicas.wake_replica(RaftGroupId::Metadata)?;
                let metadata = replica.metadata.as_ref();
                if metadata.is_some_and(|metadata| metadata.is_logged_first(&command)) {
                    if !self.context.has_report_log && replica.is_leader() {
                        let reason = format!(
                            "a new metric needs the report log, and the configuration of node {}, which \
                             leads the metadata group, has no [report_log]",
                            self.context.node_id
                        );
                        return Ok(Some(Response::Rejected(reason)));
                    }
                    self.facts.queue_command(caller, command)?;
                } else {
                    replica.propose_changes(Some(caller), &[Change::Admin(command)])?;
                }
            }
            Request::AwaitSnapshot(version) => {
                (self.facts).await_snapshot(caller, version, context.now_ms())?
            }
            Request::Recovery(request) => return self.handle_recovery_request(caller, *request),
            Request::Replay(assignment) => {
                let inputs = borrow_rebuild_inputs!(self);
                (self.replayer).start_assignment(context, inputs, caller, assignment)?
            }
            Request::ReplayInput(input) => {
                let metadata = self.sync.metadata().ok_or(Unavailable::NotReady)?;
                let record = (input.group.epoch()).and_then(|epoch| metadata.epochs.get(&epoch));
                // Reads wait for a check, and only the close frees space. Both replay a few objects.
                if record.is_none_or(|own| own.is_rebuilding()) {
                    replicas.check_intake_space(&self.disk, input.group, DiskUse::Replica)?;
                }
                let metrics = &metadata.metrics;
                (replicas.wake_replica(input.group)?)
                    .propose_replay_input(context, caller, metrics, input)?
            }
            Request::CommitSecrets { group, secrets } => replicas
                .wake_replica(group)?
                .propose_secrets(caller, secrets)?,
            Request::CommitRebuild(change) => replicas
                .wake_replica(RaftGroupId::Metadata)?
                .propose_changes(Some(caller), &[Change::Rebuild(change)])?,
            Request::CommitLog(changes) => {
                let changes = changes
                    .into_iter()
                    .map(|(epoch, change)| Change::Log(epoch, change));
                (replicas.wake_replica(RaftGroupId::Metadata)?)
                    .propose_changes(Some(caller), &Vec::from_iter(changes))?
            }
            Request::CallStore(request) => self.start_forwarded_call(caller, request)?,
            Request::OpenSnapshot(group) => {
                Uploader::open_snapshot(context, replicas, caller, group)?
            }
            Request::OpenResult(result) => {
                Uploader::open_result(context, &self.results, caller, result)?
            }
            Request::ReadChunk {
                transfer_id,
                file_index,
                offset,
                max_bytes,
            } => (self.uploader)
                .read_chunk(context, caller, transfer_id, file_index, offset, max_bytes)
                .ok_or(Unavailable::UnknownTransfer)?,
        }
        Ok(None)
    }

    fn execute_node_command(&mut self, command: NodeCommand) -> Result<(), String> {
        match command {
            NodeCommand::AnnounceStop(id) => self.health.announce_stop(id, self.context.now_ms()),
            NodeCommand::WithdrawStop(id) => self.health.withdraw_stop(id),
            NodeCommand::Scrub(id) => {
                if (self.scrubber.requests).add_request(id, self.context.now_ms()) {
                    self.state.request_rewrite();
                }
            }
            NodeCommand::AcceptDisk => {
                return Err(
                    "start the witness, or declare it lost with `asterism recover --lost-node`"
                        .into(),
                );
            }
        }
        self.peers.request_pings();
        Ok(())
    }

    fn handle_recovery_request(
        &mut self,
        caller: Caller,
        request: RecoveryRequest,
    ) -> Result<Option<Response>, Unavailable> {
        let (now_ms, replicas) = (self.context.now_ms(), &mut self.replicas);
        let response = match request {
            RecoveryRequest::Survey => self.rollback.is_verified().then(|| {
                let inspector = self.create_inspector();
                let survey = inspector.create_survey(self.recovery.key_counts());
                RecoveryResponse::Survey(Box::new(survey))
            }),
            RecoveryRequest::Inspect(group) => {
                replicas.wake_replica(group)?.poll_inspection(now_ms)
            }
            RecoveryRequest::Audit(group, lost_shards) => {
                replicas
                    .wake_replica(group)?
                    .start_audit(caller, &lost_shards)?;
                return Ok(None);
            }
            RecoveryRequest::Commit(changes) => {
                let replica = replicas.wake_replica(RaftGroupId::Metadata)?;
                replica.propose_changes(Some(caller), &[Change::Recover(changes)])?;
                return Ok(None);
            }
            RecoveryRequest::CreateMetadataReplica => {
                let record = ReplicaRecord {
                    id: ReplicaId::new_random(self.context.node_id, &mut self.context.rng),
                    initial_voters: Vec::new(),
                };
                (self.state.current.replicas.entry(RaftGroupId::Metadata)).or_insert(record);
                self.state.request_save();
                return Ok(Some(Response::Committed));
            }
            RecoveryRequest::Promote(group, promotion) => {
                replicas.wake_replica(group)?.approve_promotion(promotion)?;
                return Ok(Some(Response::Committed));
            }
        };
        let response = response.ok_or(Unavailable::NotReady)?;
        Ok(Some(Response::Recovery(Box::new(response))))
    }

    fn handle_response(&mut self, call: Call, response: Response) {
        let now_ms = self.context.now_ms();
        let response = self.sync.expand_response(response);
        let Some(continuation) = self.context.calls.resolve_call(call, &response, now_ms) else {
            return;
        };
        // Only a linearizable read has this response.
        let mut metadata_result = Err(response.get_failure());
        if let Response::Metadata(metadata) = &response {
            self.adopt_metadata(metadata);
            metadata_result = Ok(());
        }
        let context = &mut self.context;
        match continuation {
            Continuation::Intake(attempt) => {
                self.intakes.finish_attempt(
                    context,
                    borrow_routing_inputs!(self),
                    attempt,
                    response,
                );
            }
            Continuation::Download { download_id } => {
                let targets = borrow_download_targets!(self);
                self.downloader
                    .handle_response(context, targets, download_id, response);
            }
            Continuation::Recovery { run_id, index } => {
                self.recovery
                    .handle_response(context, run_id, index, response);
            }
            Continuation::MetadataSync { known_version } => {
                self.sync
                    .finish_fetch(known_version, metadata_result.is_ok());
            }
            Continuation::StoreCall(call_id) => self.finish_forwarded_call(call_id, response),
            Continuation::ResultUpload(id) => {
                self.facts.handle_node_response(context, id, response)
            }
            Continuation::Rebuild(call) => {
                (self.replayer).handle_response(
                    context,
                    borrow_rebuild_inputs!(self),
                    call,
                    response,
                );
            }
            Continuation::Revision => {
                let is_confirmed = self.revisions.handle_response(&response, &self.sync);
                for reply in self.revisions.take_view_replies() {
                    reply(is_confirmed.then(|| self.create_view().into()));
                }
            }
            Continuation::HistoryCheck(step) => {
                let group = RaftGroupId::Shard(step.epoch, step.shard);
                if let Some(replica) = self.replicas.get_mut(&group) {
                    replica.finish_check_step(context, *step, response);
                }
            }
            Continuation::ReadShard(epoch, shard, reply) => {
                let response = (self.intakes.key_positions).unwrap_page(epoch, shard, response);
                self.recovery
                    .observe_read(&self.state, epoch, shard, &response);
                reply(requests::finish_read(&self.sync, epoch, shard, response));
            }
            Continuation::Status(reply) => reply(match response {
                Response::Status(status) => Ok(*status),
                _ => {
                    let inspector = self.create_inspector();
                    inspector
                        .compute_local_status()
                        .ok_or_else(|| inspector.explain_missing_status())
                }
            }),
            Continuation::UnreadableReplica(group, id) => {
                if let Response::Status(status) = response
                    && let Some(error) =
                        (self.read_prober).confirm_damage(context.node_id, (group, id), &status)
                {
                    self.handle_replica_error(group, id, error);
                }
            }
            Continuation::Command(reply) => match requests::convert_command_response(response) {
                Ok(()) => context
                    .call_with_retries(Request::ReadMetadata, Continuation::CommandVersion(reply)),
                Err(error) => reply(Err(error)),
            },
            Continuation::CommandVersion(reply) => {
                requests::await_snapshot(context, response, reply)
            }
            Continuation::CommandSnapshot(reply) => reply(match response {
                Response::Committed => Ok(()),
                _ => Err(Unavailable::UnloggedCommand.into()),
            }),
            Continuation::NodeCommand(reply) => reply(requests::convert_command_response(response)),
            Continuation::CommandResult(reply) => reply(metadata_result.map_err(Into::into)),
            Continuation::None => {}
        }
    }

    pub(super) fn expire_calls(&mut self) {
        let now_ms = self.context.now_ms();
        let is_up = |node| self.peers.is_up(node, now_ms);
        for (call, cause) in self.context.calls.take_expired(now_ms, is_up) {
            self.handle_response(call, Response::Failed(cause));
        }
    }
}

/// What leaves.
impl Node {
    pub(super) fn route_calls(&mut self) {
        for (request, call) in self.context.calls.take_unrouted() {
            let (context, replicas) = (&mut self.context, &self.replicas);
            match requests::select_target(
                context,
                &self.sync,
                &self.peers,
                replicas,
                &self.results,
                &request,
            ) {
                Some(target) => {
                    let version = self.peers.get_version(target);
                    let request = self.sync.narrow_request(request, version);
                    context.start_attempt(target, request, call)
                }
                None => self.handle_response(call, Response::Failed(Unavailable::NoQuorum)),
            }
        }
    }

    pub(super) fn send_pings(&mut self) {
        let receivers = self.peers.take_due_pings();
        if receivers.is_empty() {
            return;
        }
        for (receiver, mut ping) in self.create_inspector().create_pings(receivers) {
            ping.rollback = self
                .rollback
                .create_rollback_ping(borrow_rollback_scope!(self), receiver);
            ping.store_location = (self.context.store_calls.location_check).create_ping(receiver);
            self.context.send_message(receiver, Message::Ping(ping));
        }
    }

    /// Handles the queued messages to this node, and moves the others to `remote_messages`.
    /// Returns whether it handled any.
    pub(super) fn deliver_local_messages(
        &mut self,
        remote_messages: &mut Vec<(NodeId, Message)>,
    ) -> bool {
        let mut has_delivered = false;
        let former_ids = self.state.current.generation_ids.clone();
        for (destination, message) in std::mem::take(&mut self.context.messages) {
            if destination == self.context.node_id {
                has_delivered = true;
                self.handle_message(destination, message);
            } else {
                remote_messages.push((destination, message));
            }
        }
        // A local response may have brought the metadata of a rebuild.
        let own_ids = &self.state.current.generation_ids;
        if *own_ids != former_ids {
            remote_messages
                .retain_mut(|(_, message)| message.retain_common_generations(own_ids, &former_ids));
        }
        has_delivered
    }

    pub(super) fn send_frames(&mut self, mut messages: Vec<(NodeId, Message)>) {
        if messages.is_empty() {
            return;
        }
        for (peer, message) in &mut messages {
            if self.peers.get_version(*peer) >= FormatVersion::V5 {
                let is_member = |group| self.replicas.get(&group).is_some();
                (self.echoes).filter_outgoing(*peer, message, is_member, self.context.now_ms());
            }
        }
        let has_ping = messages.iter().any(|(_, message)| message.is_ping());
        let header = FrameHeader {
            boot_id: self.rollback.boot_id(),
            metadata_version: self.sync.get_version(),
            generation_ids: self.state.current.generation_ids.clone(),
            active_positions: self.replicas.get_active_log_positions(),
            all_positions: match has_ping {
                true => self.replicas.get_log_positions(),
                false => Default::default(),
            },
        };
        let metadata = self.sync.metadata().map(|metadata| &**metadata);
        peers::send_frames(&mut self.context, &self.peers, metadata, &header, messages);
    }
}
