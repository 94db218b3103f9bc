//! The deterministic core of a node. It holds the components, and only dispatches to them.
//!
//! This file has the events and the order of the periodic work, `messages` routes what the peers
//! send, and `jobs` the results of jobs. No component imports this module.

mod jobs;
mod messages;
mod store;

use std::sync::Arc;

use asterism_cluster_api::{ClusterView, REQUEST_TIMEOUT, ScarceResource, Unavailable};
use asterism_protocol::Epoch;
use rand::{SeedableRng, rngs::StdRng};

use crate::boot::{NodeError, NodeOptions, StoredNode};
use crate::context::{Context, Signal};
use crate::control::{ConfirmedClock, Controller, HealthTracker, RandomnessObserver};
use crate::disk_monitor::DiskMonitor;
use crate::erasing_disk::ErasingDisk;
use crate::event::{Action, Event};
use crate::facts::FactLogger;
use crate::files::{Deleter, Downloader, ReadProber, ResultStore, Scrubber, Uploader};
use crate::ingest::IntakeRouter;
use crate::metadata::Metadata;
use crate::metadata_sync::MetadataSync;
use crate::node_state::write_stop_record;
use crate::peers::{EchoFilter, PeerTable};
use crate::rebuild::Replayer;
use crate::recovery::Scope;
use crate::replica::{Replica, ReplicaSet};
use crate::report_log::LogWriter;
use crate::requests::{self, RecoveryCoordinator};
use crate::resource_budget::MemoryUse;
use crate::revision_reader::RevisionReader;
use crate::rollback::RollbackDetector;
use crate::state_file::StateFile;
use crate::status::{HealthMonitor, Inspector, NodeGauges};
use crate::time::Timestamp;

/// One node of the cluster, without threads, sockets, clocks or a disk.
///
/// A driver passes any number of events to [`Self::handle_event`], and then calls
/// [`Self::poll_action`] until it returns `None`. The events of one round share frames and fsyncs.
pub struct Node {
    context: Context,
    state: StateFile,
    sync: MetadataSync,
    peers: PeerTable,
    echoes: EchoFilter,
    disk: DiskMonitor,
    replicas: ReplicaSet,
    results: ResultStore,
    uploader: Uploader,
    downloader: Downloader,
    deleter: Deleter,
    scrubber: Scrubber,
    read_prober: ReadProber,
    rollback: RollbackDetector,
    log_writer: LogWriter,
    intakes: IntakeRouter,
    replayer: Replayer,
    revisions: RevisionReader,
    recovery: RecoveryCoordinator,
    clock: ConfirmedClock,
    randomness: RandomnessObserver,
    controller: Controller,
    facts: FactLogger,
    health: HealthTracker,
    health_monitor: HealthMonitor,
    /// True if an event has come since the components were polled.
    needs_poll: bool,
}

// A method would borrow the whole node, and these borrow only the fields that they name.

macro_rules! borrow_routing_inputs {
    ($node:ident) => {
        &crate::ingest::RoutingInputs {
            sync: &$node.sync,
            peers: &$node.peers,
            replicas: &$node.replicas,
            disk: &$node.disk,
        }
    };
}

macro_rules! borrow_rebuild_inputs {
    ($node:ident) => {
        &crate::rebuild::RebuildInputs {
            sync: &$node.sync,
            peers: &$node.peers,
            replicas: &$node.replicas,
            key_positions: &$node.intakes.key_positions,
            log_writer: &$node.log_writer,
            disk: &$node.disk,
        }
    };
}

macro_rules! borrow_recovery_inputs {
    ($node:ident) => {
        &crate::requests::RecoveryInputs {
            sync: &$node.sync,
            peers: &$node.peers,
            is_verified: $node.rollback.is_verified(),
            has_found_fork: !$node.state.current.rollback.found_forks.is_empty(),
        }
    };
}

macro_rules! borrow_download_targets {
    ($node:ident) => {
        &mut crate::files::DownloadTargets {
            replicas: &mut $node.replicas,
            results: &mut $node.results,
        }
    };
}

macro_rules! borrow_rollback_scope {
    ($node:ident) => {
        &mut crate::rollback::RollbackScope {
            context: &mut $node.context,
            state: &mut $node.state,
            sync: &mut $node.sync,
            peers: &mut $node.peers,
            replicas: &mut $node.replicas,
            results: &$node.results,
            randomness: &$node.randomness,
        }
    };
}

use {
    borrow_download_targets, borrow_rebuild_inputs, borrow_rollback_scope, borrow_routing_inputs,
};

impl Node {
    /// Reads the data directory, which blocks. The node does not keep `options.disk`.
    pub fn open(options: NodeOptions) -> Result<Self, NodeError> {
        let rng = StdRng::from_seed(options.seed);
        let mut context = Context::new(options.node_id, options.config, options.tuning, rng);
        context.has_report_log = options.has_report_log;
        let disk = ErasingDisk(options.disk);
        let stored = StoredNode::read_directory(&disk, &mut context, options.sleep)?;
        let state = stored.state;
        let mut peers = PeerTable::new(context.node_id, state.cluster_version);
        peers.publish_addresses(&mut context, &state.addresses);
        let replicas = ReplicaSet::new(stored.logs, stored.recovered_logs, stored.stream_lengths);
        let positions = replicas.get_log_positions();
        Ok(Self {
            rollback: RollbackDetector::new(
                stored.boot_id,
                positions,
                stored.log_summaries,
                &state,
                stored.has_stop_record,
            ),
            clock: ConfirmedClock::new(state.clock),
            state: StateFile::new(state, stored.metadata_copy),
            sync: MetadataSync::new(),
            disk: DiskMonitor::new(&context, stored.available_bytes, stored.reserve_file_bytes),
            results: ResultStore::new(stored.results),
            deleter: Deleter::new(stored.epochs),
            echoes: EchoFilter::new(context.budget.get_memory_limit_bytes(MemoryUse::Echoes)),
            uploader: Uploader::default(),
            downloader: Downloader::default(),
            scrubber: Scrubber::default(),
            read_prober: ReadProber::default(),
            log_writer: LogWriter::new(stored.backlog),
            intakes: IntakeRouter::default(),
            replayer: Replayer::default(),
            revisions: RevisionReader::default(),
            recovery: RecoveryCoordinator::default(),
            randomness: RandomnessObserver::default(),
            controller: Controller::default(),
            facts: FactLogger::default(),
            health: HealthTracker::default(),
            health_monitor: HealthMonitor::default(),
            needs_poll: false,
            context,
            peers,
            replicas,
        })
    }

    /// Takes one input. `now.monotonic_ms` must never decrease.
    pub fn handle_event(&mut self, event: Event, now: Timestamp) {
        self.clock
            .advance_to(now, self.sync.metadata().map(|metadata| &**metadata));
        (self.context.now, self.needs_poll) = (now, true);
        let context = &mut self.context;
        match event {
            Event::Tick => self.handle_tick(),
            Event::Frame(peer, frame) => {
                self.peers.record_direct_frame(peer, now.monotonic_ms);
                self.handle_frame(peer, &frame, None);
            }
            Event::Disconnect(peer) => {
                if self.peers.record_disconnect(peer, now.monotonic_ms) {
                    self.replicas.report_unreachable(peer);
                    self.expire_calls();
                }
            }
            Event::JobResult(result) => {
                context.finish_job(result.job_id);
                self.handle_outcome(result.outcome);
            }
            Event::StoreResult(call_id, result) => self.handle_store_result(call_id, result),
            Event::SubmitIntake(submission, reply) => {
                (context.latency_demand)
                    .record_intake(submission.timeout > REQUEST_TIMEOUT, now.monotonic_ms);
                let inputs = borrow_routing_inputs!(self);
                self.log_writer
                    .submit_intake(context, inputs, submission, reply);
            }
            Event::ReadShard {
                epoch,
                shard,
                query,
                reply,
            } => {
                requests::start_read(context, &self.sync, epoch, shard, query, reply);
            }
            Event::ExecuteCommand(command, reply) => match Scope::from_command(&command) {
                Some(scope) => {
                    self.recovery
                        .start_run(context, borrow_recovery_inputs!(self), scope, reply)
                }
                None => requests::start_command(context, command, reply),
            },
            Event::FetchRevision(reply) => self.revisions.queue_reply(reply),
            Event::FetchView(reply) => self.revisions.queue_view_reply(reply),
            Event::FetchTime(reply) => reply(self.create_inspector().read_time()),
            Event::FetchStatus(reply) => {
                requests::start_status_read(context, &self.sync, &self.peers, reply)
            }
            Event::ReportCauses(service, causes) => {
                self.health.report_causes(service, causes, now.monotonic_ms);
            }
            Event::ReportVerificationKeys(keys) => {
                self.health
                    .report_verification_keys(&keys, now.monotonic_ms);
            }
            Event::SyncRelay(sync, reply) => {
                reply(self.create_inspector().create_relay_directive(&sync));
                let metadata = self.sync.metadata();
                if metadata.is_none_or(|metadata| !metadata.is_foreign_relay(&sync)) {
                    self.health.report_relay_sync(*sync, now.monotonic_ms);
                }
            }
            Event::ReportRandomness(documents) => {
                if self
                    .randomness
                    .record_documents(context, &self.sync, &mut self.peers, documents)
                {
                    self.publish_view();
                }
            }
            Event::TakeReplayBatch(reply) => self.replayer.queue_reply(reply, now.monotonic_ms),
            Event::FinishReplayBatch(id, output) => {
                (self.replayer).finish_batch(context, borrow_rebuild_inputs!(self), id, output);
            }
            Event::Shutdown => context.is_stopping = true,
        }
        self.dispatch_signals();
    }

    /// Returns the next effect of the events so far.
    pub fn poll_action(&mut self) -> Option<Action> {
        if std::mem::take(&mut self.needs_poll) {
            self.poll_components();
        }
        self.context.actions.pop_front()
    }

    /// Returns the view that the node last published or is about to publish.
    pub fn create_view(&self) -> ClusterView {
        self.create_inspector().create_view()
    }

    /// Returns the current measurements.
    pub fn collect_gauges(&self) -> NodeGauges {
        self.create_inspector().collect_gauges()
    }

    /// See [`asterism_cluster_api::Cluster::get_backpressure`]. A full disk is refused later,
    /// per intake, so that the reports of a closed epoch still get 410.
    pub fn get_backpressure(&self) -> Option<Unavailable> {
        match self.sync.is_ready() {
            true => self.create_inspector().get_backpressure(),
            false => Some(Unavailable::NotReady),
        }
    }

    /// See [`asterism_cluster_api::Cluster::get_scarce_resource`].
    pub fn get_scarce_resource(&self) -> Option<ScarceResource> {
        let credit = (self.intakes.is_credit_scarce()).then_some(ScarceResource::Credit);
        self.disk.cluster_scarcity().or(credit)
    }

    /// See [`asterism_cluster_api::Cluster::get_disk_pressure_percent`].
    pub fn get_disk_pressure_percent(&self) -> u8 {
        self.disk.get_pressure_percent()
    }

    /// Returns false once this node confirms that it has no sealed data or secret of `epoch`.
    pub fn may_store_epoch(&self, epoch: Epoch) -> bool {
        let mut logged_epochs = self.log_writer.iterate_stored_epochs(&self.sync);
        self.deleter.may_store_epoch(&self.state, epoch)
            || logged_epochs.any(|other| other == epoch)
    }

    /// Returns the time of the randomness service, if a collector has read it recently.
    pub fn read_service_time(&self) -> Option<u64> {
        (self.randomness).read_service_time(&self.peers, self.context.now_ms())
    }

    /// Returns whether nobody would notice if events waited for the next tick.
    pub fn permits_event_batching(&self) -> bool {
        let context = &self.context;
        context.latency_demand.permits_batching(context.now_ms()) && !context.is_stopping
    }

    /// Returns whether stopping now would delay no request of another node.
    pub fn is_drained(&self) -> bool {
        self.intakes.is_empty()
            && !self.log_writer.has_intakes()
            && !self.replicas.values().any(Replica::is_leader)
    }

    /// Records on `disk` that the node has ended in order, which blocks. No action may follow.
    pub fn record_stop(&self, disk: &dyn asterism_storage::Disk) {
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        if (self.rollback).needs_stop_record(&self.state.current, metadata.map(AsRef::as_ref))
            && let Err(error) = write_stop_record(disk, self.rollback.boot_id())
        {
            tracing::warn!(%error, "cannot record the stop; it counts as a crash");
        }
    }

    fn handle_tick(&mut self) {
        let witness_ms = self.read_service_time();
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        context.tick_count += 1;
        self.echoes.remove_expired(now_ms);
        self.clock
            .handle_tick(context.now, &mut self.state, witness_ms);
        if self.disk.poll_check(now_ms) {
            let demand = (self.replicas).describe_demand(context, &self.peers, &self.disk);
            self.disk
                .check_space(context, &self.sync, &mut self.peers, &demand);
            (self.replicas).reclaim_space(
                context,
                &mut self.state,
                &self.sync,
                &self.peers,
                &self.disk,
            );
        }
        if self.peers.poll_ping_interval(now_ms) {
            self.peers
                .publish_addresses(context, &self.state.current.addresses);
            self.announce_leaderships();
        }
        if let Some(metadata) = self.sync.metadata().filter(|_| !self.replicas.is_empty()) {
            self.peers.poll_link_probes(&mut self.context, metadata);
        }
        self.rollback.handle_tick(borrow_rollback_scope!(self));
        self.start_replicas();
        let context = &mut self.context;
        self.replicas.handle_tick(
            context,
            &mut self.state,
            &self.sync,
            &mut self.peers,
            &mut self.disk,
        );
        self.dispatch_signals();
        self.tick_control();
        self.expire_calls();
        let context = &mut self.context;
        context.calls.tick_retries(now_ms);
        self.recovery
            .handle_tick(context, borrow_recovery_inputs!(self));
        self.intakes
            .handle_tick(context, borrow_routing_inputs!(self));
        if let Some(metadata) = self.sync.metadata() {
            self.log_writer.handle_tick(context, metadata);
        }
        (self.replayer).handle_tick(&mut self.context, borrow_rebuild_inputs!(self));
        self.tick_files();
        self.tick_store_calls();
    }

    fn tick_control(&mut self) {
        let now_ms = self.context.now_ms();
        self.observe_metadata_version(0);
        (self.facts).set_missing_keys(self.log_writer.list_missing_keys(&self.peers, now_ms));
        (self.facts).poll_steps(
            &mut self.context,
            &self.sync,
            &self.peers,
            &mut self.replicas,
            self.rollback.is_metadata_vouched(),
        );
        if let Some(metadata) = self.controller.poll_metadata(&self.replicas, now_ms) {
            let mut rng = StdRng::from_rng(&mut self.context.rng);
            let mut balancer = std::mem::take(&mut self.controller.balancer);
            let changes =
                (self.create_inspector()).plan_changes(&metadata, &mut balancer, &mut rng);
            self.controller.balancer = balancer;
            let changes = self.facts.filter_changes(&self.context, &metadata, changes);
            Controller::propose_changes(&mut self.replicas, &changes);
        }
        if let Some(metadata) = self.sync.metadata().filter(|metadata| metadata.has_time())
            && let Some(time) = self.create_inspector().compute_cluster_time(metadata)
        {
            self.clock.observe_majority(time.confirmed_ms);
        }
        let inspector = self.create_inspector();
        let (epoch, is_ready) = (
            inspector.compute_current_epoch(),
            inspector.compute_readiness(),
        );
        let min_direct_epoch = inspector.compute_min_direct_epoch();
        let has_state_changed = self.sync.update_state(epoch, is_ready)
            | self.sync.update_min_direct_epoch(min_direct_epoch);
        let mut monitor = self.health_monitor.clone();
        let has_health_changed = monitor.update_health(&self.create_inspector());
        self.health_monitor = monitor;
        if has_state_changed || has_health_changed {
            self.publish_view();
        }
        let interval_ms = self.replicas.scan_interval_ms();
        self.health
            .handle_tick(&self.sync, &self.peers, interval_ms, now_ms);
    }

    fn tick_files(&mut self) {
        let (context, is_ready) = (&mut self.context, self.sync.is_ready());
        self.uploader.handle_tick(context, &self.replicas);
        self.read_prober.handle_tick(context, &self.state);
        for (group, size_bytes) in self.downloader.take_redundant_offers() {
            if self.disk.is_snapshot_too_large(size_bytes) {
                (self.replicas).discard_outdated_files(context, &mut self.state, &self.sync, group);
            }
        }
        self.downloader
            .handle_tick(context, borrow_download_targets!(self));
        if !self.downloader.is_downloading_result()
            && let Some((result, source)) =
                self.results
                    .select_download(context, &self.sync, &self.peers)
        {
            self.downloader.download_result(context, result, source);
        }
        if context.is_heartbeat_tick() {
            self.results
                .remove_unassigned_results(context, &self.state, &self.sync, &self.peers);
        }
        self.deleter.handle_tick(
            context,
            &mut self.state,
            &self.sync,
            &self.peers,
            &mut self.replicas,
            &self.disk,
        );
        if is_ready {
            self.scrubber.handle_tick(
                context,
                &self.replicas,
                &self.results,
                &self.state,
                &mut self.disk,
            );
        }
    }

    /// Messages to this node are handled at once, so that their effects share the round.
    fn poll_components(&mut self) {
        let mut remote_messages = Vec::new();
        loop {
            self.revisions.poll_read(&mut self.context, &self.sync);
            let inputs = borrow_routing_inputs!(self);
            (self.log_writer).poll_writer(&mut self.context, inputs, &mut self.intakes);
            (self.replayer).poll_worker(&mut self.context, borrow_rebuild_inputs!(self));
            self.route_calls();
            if self
                .replicas
                .poll_replicas(&mut self.context, &self.peers, &mut self.disk)
            {
                self.announce_leaderships();
            }
            self.send_pings();
            if !self.deliver_local_messages(&mut remote_messages)
                && !self.context.calls.has_unrouted()
            {
                break;
            }
        }
        self.replicas.poll_logs(
            &mut self.context,
            &mut self.disk,
            self.state.current.disk_id,
        );
        self.state.poll_save(&mut self.context);
        self.send_frames(remote_messages);
        self.replicas
            .poll_activity(&self.context, &self.sync, &self.peers);
    }

    fn dispatch_signals(&mut self) {
        while let Some(signal) = self.context.signals.pop_front() {
            match signal {
                Signal::IoFailed(error) => self.disk.record_error(&mut self.context, &error),
                Signal::ReplicaRemoved(group) => {
                    self.rollback.forget_replica_log(group);
                    self.results
                        .record_replica_removal(&mut self.state, &self.sync, group);
                    self.deleter.request_sweep();
                }
                Signal::DiskAbandoned => self.deleter.request_sweep(),
                Signal::ReadinessRevoked => {
                    self.health_monitor = HealthMonitor::default();
                    self.publish_view();
                }
                Signal::SnapshotNeeded(group, source) => {
                    if let Some(replica) = self.replicas.get_mut(&group) {
                        self.downloader
                            .download_snapshot(&mut self.context, replica, source);
                    }
                }
            }
        }
    }

    /// Passes `metadata` to each component that depends on it, if it is newer than this node's.
    fn adopt_metadata(&mut self, metadata: &Arc<Metadata>) {
        let now_ms = self.context.now_ms();
        if !self.sync.adopt_metadata(&mut self.state, metadata, now_ms) {
            return;
        }
        borrow_rollback_scope!(self)
            .record_abandoned_epochs(metadata, self.deleter.stored_epochs());
        self.rollback
            .check_current_disk(borrow_rollback_scope!(self), metadata);
        let context = &mut self.context;
        self.health.record_epoch_changes(metadata, now_ms);
        self.replicas
            .set_epoch_count(metadata.iterate_live_epochs().count());
        self.replicas
            .reconcile_replicas(context, &mut self.state, &self.sync);
        self.results
            .reconcile_results(context, &self.state, &self.sync);
        self.peers
            .set_min_ping_interval(self.replicas.scan_interval_ms());
        self.peers
            .set_cluster_version(self.state.current.cluster_version);
        self.peers
            .publish_addresses(context, &self.state.current.addresses);
        self.peers.request_pings();
        self.controller.request_run();
        self.start_replicas();
        let epoch = self.create_inspector().compute_current_epoch();
        self.sync.update_state(epoch, self.sync.is_ready());
        self.publish_view();
    }

    fn observe_metadata_version(&mut self, version: u64) {
        self.sync.observe_version(version);
        if self.rollback.is_verified() {
            self.sync.poll_fetch(&mut self.context);
        }
    }

    fn start_replicas(&mut self) {
        if self.rollback.is_verified() {
            self.replicas
                .start_replicas(&mut self.context, &self.state, &self.sync);
        }
    }

    fn announce_leaderships(&mut self) {
        let (context, groups) = (&self.context, self.replicas.list_led_groups());
        self.peers
            .record_leaderships(context.node_id, &groups, context.now_ms());
        self.peers.request_pings();
    }

    fn publish_view(&mut self) {
        let view = Arc::new(self.create_view());
        self.context.actions.push_back(Action::PublishView(view));
    }

    fn create_inspector(&self) -> Inspector<'_> {
        Inspector {
            context: &self.context,
            state: &self.state,
            sync: &self.sync,
            peers: &self.peers,
            disk: &self.disk,
            replicas: &self.replicas,
            results: &self.results,
            deleter: &self.deleter,
            scrubber: &self.scrubber,
            rollback: &self.rollback,
            log_writer: &self.log_writer,
            replayer: &self.replayer,
            intakes: &self.intakes,
            clock: &self.clock,
            randomness: &self.randomness,
            controller: &self.controller,
            facts: &self.facts,
            health: &self.health,
            node_health: self.health_monitor.published(),
        }
    }
}
