//! The metadata leader's work on the report log: it merges the last snapshot, and logs what is new.
//!
//! Each step is derived from the metadata and the last snapshot, so a new leader continues where its
//! predecessor has stopped. A snapshot is created under the next free number. So its writer has
//! merged all earlier ones, even if the history of the nodes has forked.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use asterism_cluster_api::{AdminCommand, Cause, CauseCode, EpochState, NodeId, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{
    StoreRequest, StoreResponse, format_close_marker_key, format_generation_key,
};
use asterism_shard::Position;
use bytes::Bytes;
use rand::{RngExt, seq::IteratorRandom};

use super::cleaner::{Cleaner, Deletion};
use super::confirmations::Confirmations;
use super::lane::Lane;
use super::loader::{FactLoader, LoggedFacts};
use super::objects::{self, Snapshot};
use super::owner_check::EMPTY_STORE_ERROR;
use super::recipients::{OtherKeys, collect_other_keys, find_key_cause};
use super::result_audit::ResultAudit;
use super::result_uploader::ResultUploader;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::message::{Caller, Response};
use crate::metadata::{
    Change, Digest, FactChange, MergeError, Metadata, ResultId, compute_fingerprint,
};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::{Replica, ReplicaSet};
use crate::store_calls::StoreContinuation;

/// After this time without a response, a leader whose metadata is known to be current plans without the store.
const OUTAGE_TIMEOUT_MS: u64 = 3000;
/// How often the leader looks for a snapshot of another history.
const LOAD_INTERVAL_MS: u64 = 5000;
/// A writer that has loaded within [`LOAD_INTERVAL_MS`] must not find its next number free again.
/// So a snapshot whose write has failed for that long is planned again, after a load.
const RETAINED_SNAPSHOT_COUNT: u64 = 256;
/// How often the streams' lengths are logged. They show a recovery that the store has lost objects.
const LENGTH_INTERVAL_MS: u64 = 30_000;
const MAX_QUEUED_COMMAND_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct FactLogger {
    /// The term in which this node leads the metadata group. The other fields belong to it.
    term: Option<u64>,
    lane: Lane,
    operation: Option<Operation>,
    /// `None` until the first load.
    logged: Option<LoggedFacts>,
    next_load_ms: u64,
    /// True while nothing but keys has followed the last load. Only then is a key or a snapshot written,
    /// because either would make a store that has just become empty look like this cluster's.
    is_load_fresh: bool,
    /// The last snapshot at the last load, or 0.
    loaded_sequence: u64,
    next_lengths_ms: u64,
    /// The last snapshot that this leader has created of a committed state. The next planned
    /// change confirms it, because every version of the metadata is sent to all nodes.
    own_sequence: u64,
    /// The first snapshot of this leader, or 0. It is written and confirmed even without a new fact,
    /// so that a node whose store is a former copy of the log notices that after the log's move.
    first_sequence: u64,
    /// Why this history must neither merge nor write.
    halt: Option<Halt>,
    /// True from a load that lacks a merged snapshot until the proposal that records it.
    has_store_loss: bool,
    /// True once this leader has proposed a replay, and once that is applied.
    is_replay_proposed: bool,
    is_replay_requested: bool,
    /// True while this node may be one of a majority of old copies, and has not requested its check.
    awaits_log: bool,
    /// The objects of the wrapped keys that no snapshot names yet.
    new_keys: BTreeSet<String>,
    /// The epochs whose wrapped key a writer does not find, although a snapshot may name it.
    missing_keys: BTreeSet<Epoch>,
    commands: VecDeque<(Caller, AdminCommand)>,
    confirmations: Confirmations,
    /// The epochs whose result files a majority has, with their digests.
    due_closes: Vec<(Epoch, Vec<Option<Digest>>)>,
    logged_results: BTreeSet<ResultId>,
    other_keys: OtherKeys,
    /// The position of the metadata from which the next step is planned.
    position: Option<Position>,
    uploader: ResultUploader,
    audit: ResultAudit,
    cleaner: Cleaner,
}

enum Halt {
    /// The log belongs to another cluster. This one goes on only if it has never had a log.
    ForeignLog,
    Outdated(MergeError),
}

enum Operation {
    Load(FactLoader),
    CreateKey(String),
    /// Has the changes that the snapshot contains ahead of the metadata, and the caller of a command.
    CreateSnapshot(Snapshot, Vec<Change>, Option<Caller>),
    /// Has the change to propose afterwards.
    CreateMarker(FactChange),
    DeleteSnapshot,
}

impl FactLogger {
    /// Takes the next steps, if this node leads the metadata group. Call it in each tick.
    pub fn poll_steps(
        &mut self,
        context: &mut Context,
        sync: &MetadataSync,
        peers: &PeerTable,
        replicas: &mut ReplicaSet,
        is_vouched: bool,
    ) {
        let replica = replicas.get_mut(&RaftGroupId::Metadata);
        let replica = replica.filter(|replica| context.has_report_log && replica.is_leader());
        let term = replica.as_ref().map(|replica| replica.term());
        if self.term != term {
            (context.store_calls).cancel_calls(|own| matches!(own, StoreContinuation::Facts(_)));
            // Their callers repeat the queued commands after a timeout.
            *self = Self {
                term,
                ..Self::default()
            };
        }
        for lane in [
            &mut self.lane,
            &mut self.uploader.lane,
            &mut self.cleaner.lane,
        ] {
            lane.observe_store(context);
        }
        if matches!(self.operation, Some(Operation::CreateSnapshot(..))) {
            self.lane.cancel_if_failing(context, LOAD_INTERVAL_MS);
        }
        let needs_check = context.has_report_log && sync.metadata().is_none() && !is_vouched;
        self.awaits_log = needs_check && !self.is_replay_requested;
        let Some(replica) = replica.filter(|replica| replica.is_fully_applied()) else {
            return;
        };
        let Some(metadata) = replica.metadata.clone() else {
            return;
        };
        if !metadata.supports_v5() {
            return self.check_before_upgrade(context, &metadata);
        }
        let now_ms = context.now_ms();
        self.is_replay_requested = self.is_replay_proposed || !needs_check;
        self.position = (replica.get_applied_position()).filter(|_| metadata.supports_v6());
        self.halt = self.find_halt(context, &metadata);
        self.other_keys = collect_other_keys(context, peers, &metadata, self.get_snapshot());
        let logged = (self.logged.as_ref().and_then(|own| own.snapshot.as_ref()))
            .filter(|_| self.halt.is_none() && !self.has_store_loss && self.is_merged(&metadata));
        (self.confirmations).answer_callers(context, logged.map(|own| own.metadata.version));
        if let Some(change) = self.plan_change(context, &metadata) {
            return propose_change(replica, change);
        }
        // A leader that has just started may be one of a majority of old copies. Those can lack
        // reports although they lack no fact.
        if needs_check && self.halt.is_none() && self.logged.is_some() && !self.is_replay_proposed {
            let changes = [Change::Fact(FactChange::RequestReplays)];
            self.is_replay_proposed = replica.propose_changes(None, &changes).is_ok();
            return;
        }
        if self.halt.is_some() || self.lane.get_error().is_some() {
            self.fail_commands(context, &metadata);
        }
        if self.lane.is_ready(now_ms) {
            self.start_operation(context, &metadata);
        }
        if self.halt.is_none() && self.logged.is_some() {
            self.audit.poll_listing(context, &self.logged_results);
            self.start_upload(context, peers, &metadata);
            self.start_deletion(context, &metadata);
        }
    }

    /// Release 0.3 has no report log, so a snapshot shows that the disks are copies from before the
    /// upgrade. They can merge it only once every member is up, and has upgraded again.
    fn check_before_upgrade(&mut self, context: &mut Context, metadata: &Metadata) {
        let key = context.config.recovery_public_key;
        self.halt = (self.get_snapshot().filter(|own| own.has_recipient(key)))
            .map(|_| Halt::Outdated(MergeError::UpgradeMissing));
        self.awaits_log &= self.logged.is_none() || self.halt.is_some();
        if self.awaits_log && self.logged.is_none() && self.lane.is_ready(context.now_ms()) {
            self.start_operation(context, metadata);
        }
    }

    /// Takes the leader's plan for `metadata`, and returns the changes that it may propose now.
    pub fn filter_changes(
        &mut self,
        context: &Context,
        metadata: &Metadata,
        mut changes: Vec<Change>,
    ) -> Vec<Change> {
        if !context.has_report_log || !metadata.supports_v5() {
            changes.retain(|own| !self.awaits_log || matches!(own, Change::SetClusterVersion(_)));
            return changes;
        }
        if self.awaits_log && self.logged.is_none() {
            return Vec::new();
        }
        let is_store_up = self.is_store_usable(context.now_ms());
        // The first load shows whose log it is. The files of `init` may have replaced a cluster's
        // state, so no first epoch is created without it. A cluster that has run without a log goes
        // on so, and can still take a wrong `[report_log]` back.
        let may_skip_load = !is_store_up && !metadata.epochs.is_empty();
        let may_plan = metadata.facts.is_enabled || self.halt.is_some() || may_skip_load;
        if !may_plan || metadata.facts.is_suspended || is_store_up && !self.is_merged(metadata) {
            return Vec::new();
        }
        if !metadata.facts.is_enabled {
            return changes;
        }
        // A close commits after a snapshot that has it.
        self.due_closes.clear();
        changes.retain(|change| match change {
            Change::CloseEpoch(epoch, digests) => {
                self.due_closes.push((*epoch, digests.clone()));
                false
            }
            _ => true,
        });
        if !changes.is_empty() {
            changes.extend(self.plan_confirmation(metadata).map(Change::Fact));
        }
        changes
    }

    /// Has the leader write the keys of `epochs` again. Without its key, an epoch takes no reports.
    pub fn set_missing_keys(&mut self, epochs: BTreeSet<Epoch>) {
        self.missing_keys = epochs;
    }

    /// Answers `caller` once `command` is logged and committed.
    pub fn queue_command(
        &mut self,
        caller: Caller,
        command: AdminCommand,
    ) -> Result<(), Unavailable> {
        if self.term.is_none() {
            return Err(Unavailable::NoQuorum);
        }
        if self.commands.len() >= MAX_QUEUED_COMMAND_COUNT {
            return Err(Unavailable::Overloaded);
        }
        self.commands.push_back((caller, command));
        Ok(())
    }

    /// Answers `caller` once a snapshot has the facts of `version`.
    pub fn await_snapshot(
        &mut self,
        caller: Caller,
        version: u64,
        now_ms: u64,
    ) -> Result<(), Unavailable> {
        self.term.ok_or(Unavailable::NoQuorum)?;
        self.confirmations.add_caller(caller, version, now_ms)
    }

    /// Returns whether the leader `replica` may show its metadata to a node that has just started.
    /// If all nodes return from old copies, only the log shows that an epoch has closed since.
    pub fn may_serve_metadata(&self, context: &Context, replica: &Replica) -> bool {
        let metadata = replica.metadata.as_deref();
        let metadata = metadata.filter(|_| context.has_report_log);
        metadata.is_none_or(|metadata| {
            let is_checked = match self.halt {
                _ if !metadata.supports_v5() => !self.awaits_log,
                Some(Halt::ForeignLog) if !metadata.facts.is_enabled => true,
                Some(_) => metadata.facts.is_suspended,
                None => self.is_replay_requested,
            };
            self.term == Some(replica.term()) && is_checked
        })
    }

    /// Returns whether this node leads, and serves no metadata because it fails to read the log.
    pub fn is_log_awaited(&self) -> bool {
        self.awaits_log && self.lane.get_error().is_some()
    }

    /// Returns the metadata of the last snapshot, if this node leads and the log is its history's.
    pub fn get_logged_metadata(&self) -> Option<&Metadata> {
        let snapshot = self.get_snapshot().filter(|_| self.halt.is_none())?;
        Some(&snapshot.metadata)
    }

    /// Returns whether this node leads, and the store has had this history's log at the last look.
    pub fn is_log_proven(&self) -> bool {
        self.get_logged_metadata().is_some()
            && self.lane.get_error().is_none()
            && !self.has_store_loss
    }

    pub fn find_cause(&self) -> Option<Cause> {
        Some(match &self.halt {
            Some(Halt::ForeignLog) => Cause::new(
                CauseCode::ReportLogForeign,
                "The report log belongs to another cluster",
            ),
            Some(Halt::Outdated(error)) => Cause::new(
                CauseCode::RecoveryNeeded,
                format!("The nodes' metadata is old, so they serve nothing: {error}"),
            ),
            None => {
                // An upload whose source fails is repeated with another.
                let error = (self.lane.get_error().or(self.cleaner.lane.get_error()))
                    .or(self.uploader.lane.get_store_error())?;
                let message = format!("The metadata is not logged, and no epoch closes: {error}");
                Cause::new(CauseCode::FactsNotLogged, message)
            }
        })
    }

    /// Lists the closed epochs whose results a loss of the nodes' disks would destroy.
    pub fn find_result_cause(&self) -> Option<Cause> {
        let metadata = self.get_logged_metadata()?;
        let results =
            (metadata.iterate_placements()).filter_map(|(group, _)| metadata.get_result(group));
        let epochs = results
            .filter(|result| self.is_upload_due(result))
            .map(|result| result.epoch);
        let epochs = BTreeSet::from_iter(epochs);
        let message = "The report log lacks results of closed epochs";
        (!epochs.is_empty())
            .then(|| Cause::new(CauseCode::ResultsNotLogged, message).with_epochs(epochs))
    }

    fn is_upload_due(&self, result: &ResultId) -> bool {
        !self.logged_results.contains(result) || self.audit.incomplete_results.contains(result)
    }

    pub fn find_key_cause(&self) -> Option<Cause> {
        find_key_cause(&self.other_keys)
    }

    pub fn handle_node_response(&mut self, context: &mut Context, id: u64, response: Response) {
        self.uploader.handle_node_response(context, id, response);
    }

    /// Call [`Self::poll_steps`] afterwards.
    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaSet,
        id: u64,
        response: StoreResponse,
    ) {
        let replica = replicas.get_mut(&RaftGroupId::Metadata);
        let Some(replica) = replica.filter(|replica| Some(replica.term()) == self.term) else {
            return;
        };
        if self.uploader.lane.is_running(id) {
            if let Some(result) = self.uploader.handle_store_response(context, id, response) {
                self.logged_results.insert(result);
                self.audit.incomplete_results.remove(&result);
            }
        } else if self.audit.lane.is_running(id) {
            self.audit.handle_response(context, id, response);
        } else if self.cleaner.lane.is_running(id) {
            let logged = self.logged.as_ref().and_then(|own| own.snapshot.as_ref());
            let is_deletable = |epoch| {
                self.halt.is_none()
                    && (replica.metadata.as_ref()).is_some_and(|own| own.is_log_deleted(epoch))
                    && logged.is_some_and(|own| {
                        own.metadata.is_closed(epoch) && own.metadata.get_key(epoch).is_none()
                    })
            };
            match (self.cleaner).handle_response(context, id, response, is_deletable) {
                Some(Deletion::Reports(epoch)) => {
                    propose_change(replica, FactChange::ConfirmDeletion(epoch))
                }
                Some(Deletion::Results(epoch)) => {
                    self.logged_results.retain(|result| result.epoch != epoch);
                    self.audit.listed_epochs.remove(&epoch);
                }
                Some(Deletion::Keys(_) | Deletion::Sweep) | None => {}
            }
        } else if self.lane.is_running(id) {
            let operation = self
                .operation
                .take()
                .expect("a running lane has an operation");
            match self.continue_operation(context, replica, operation, response) {
                Ok(Some(request)) => context.call_store(request, StoreContinuation::Facts(id)),
                result => self
                    .lane
                    .finish_operation(result.map(drop), context.now_ms()),
            }
        }
    }

    fn get_merged_sequence(&self, metadata: &Metadata) -> u64 {
        metadata.facts.sequence.max(self.own_sequence)
    }

    /// Confirms this leader's last snapshot, unless the store has lost it.
    fn plan_confirmation(&self, metadata: &Metadata) -> Option<FactChange> {
        let logged_sequence = self.logged.as_ref()?.sequence;
        (metadata.facts.sequence < self.own_sequence && self.own_sequence <= logged_sequence)
            .then_some(FactChange::ConfirmSnapshot(self.own_sequence))
    }

    fn get_snapshot(&self) -> Option<&Snapshot> {
        self.logged.as_ref()?.snapshot.as_deref()
    }

    fn is_store_usable(&self, now_ms: u64) -> bool {
        !self.lane.is_failing(now_ms, OUTAGE_TIMEOUT_MS)
            && !matches!(self.halt, Some(Halt::ForeignLog))
    }

    fn is_merged(&self, metadata: &Metadata) -> bool {
        (self.logged.as_ref())
            .is_some_and(|logged| logged.sequence <= self.get_merged_sequence(metadata))
    }

    fn find_halt(&self, context: &Context, metadata: &Metadata) -> Option<Halt> {
        let snapshot = self.get_snapshot()?;
        if snapshot.is_foreign(
            Some(metadata.facts.cluster_id),
            context.config.recovery_public_key,
        ) {
            return Some(Halt::ForeignLog);
        }
        let result = metadata.check_merge(&snapshot.metadata, context.now.unix_ms);
        result.err().map(Halt::Outdated)
    }

    fn plan_change(&mut self, context: &mut Context, metadata: &Metadata) -> Option<FactChange> {
        if let Some(halt) = &self.halt {
            let is_suspended = metadata.facts.is_enabled || matches!(halt, Halt::Outdated(_));
            return (is_suspended != metadata.facts.is_suspended)
                .then_some(FactChange::SetSuspended(is_suspended));
        }
        if std::mem::take(&mut self.has_store_loss) {
            return Some(FactChange::RecordStoreLoss);
        }
        if !metadata.facts.is_enabled && self.logged.is_some() {
            let logged_id = self.get_snapshot().map(|own| own.metadata.facts.cluster_id);
            let cluster_id = logged_id.unwrap_or_else(|| context.rng.random());
            return Some(FactChange::Enable { cluster_id });
        }
        if let Some(snapshot) = self.get_snapshot().filter(|_| !self.is_merged(metadata)) {
            return Some(FactChange::Merge(
                snapshot.sequence,
                snapshot.metadata.clone(),
            ));
        }
        if metadata.facts.is_suspended && self.logged.is_some() {
            return Some(FactChange::SetSuspended(false));
        }
        // From then on, a store without this snapshot is an error.
        if (!metadata.expects_snapshot() || metadata.facts.sequence < self.first_sequence)
            && let Some(change) = self.plan_confirmation(metadata)
        {
            return Some(change);
        }
        let is_logged = |&epoch: &Epoch| {
            let fingerprint = metadata.get_key(epoch).map(compute_fingerprint);
            (self.get_snapshot())
                .is_some_and(|own| own.metadata.get_key(epoch) == fingerprint.as_ref())
        };
        let epochs = BTreeSet::from_iter(
            metadata
                .facts
                .unlogged_keys
                .iter()
                .copied()
                .filter(is_logged),
        );
        (!epochs.is_empty()).then_some(FactChange::ConfirmKeys(epochs))
    }

    /// A caller repeats its command, and the write of an earlier attempt may still take effect. So
    /// only a log that this history cannot write rejects one.
    fn fail_commands(&mut self, context: &mut Context, metadata: &Metadata) {
        let halt_cause = self.find_cause().filter(|_| self.halt.is_some());
        for (caller, _) in self.commands.drain(..) {
            let response = match &halt_cause {
                Some(cause) => Response::Rejected(format!(
                    "a new metric needs the report log. {}",
                    cause.message
                )),
                None if metadata.supports_v6() => Response::Failed(Unavailable::UnloggedCommand),
                None => Response::Failed(Unavailable::Timeout),
            };
            context.send_response(caller, response);
        }
    }

    fn start_operation(&mut self, context: &mut Context, metadata: &Metadata) {
        let is_load_due = context.now_ms() >= self.next_load_ms || self.lane.get_error().is_some();
        let mut step = None;
        if !is_load_due && self.halt.is_none() {
            step = (self.plan_key(context, metadata))
                .or_else(|| self.plan_snapshot(context, metadata));
        }
        if is_load_due || step.is_some() && !self.is_load_fresh {
            if let Some((Operation::CreateSnapshot(_, mut changes, Some(caller)), _)) = step
                && let Some(Change::Admin(command)) = changes.pop()
            {
                self.commands.push_front((caller, command));
            }
            let known = self.logged.clone().unwrap_or_default();
            let (loader, request) =
                FactLoader::start(known, self.get_merged_sequence(metadata), None);
            step = Some((Operation::Load(loader), request));
        } else if step.is_none() && self.halt.is_none() {
            step = plan_marker(metadata);
        }
        self.is_load_fresh &= matches!(step, Some((Operation::CreateKey(_), _)));
        if let Some((operation, request)) = step {
            let id = self.lane.start_operation(context);
            self.operation = Some(operation);
            context.call_store(request, StoreContinuation::Facts(id));
        }
    }

    /// A key precedes the first snapshot that names it.
    fn plan_key(
        &self,
        context: &mut Context,
        metadata: &Metadata,
    ) -> Option<(Operation, StoreRequest)> {
        let own_key = context.config.recovery_public_key?;
        let recipients = self.other_keys.values().copied().chain([own_key]);
        let mut keys = recipients
            .flat_map(|recipient| metadata.iterate_keys().map(move |key| (recipient, key)));
        keys.find_map(|(recipient, (epoch, epoch_key))| {
            let snapshot = (self.get_snapshot()).filter(|own| own.has_recipient(Some(recipient)));
            let fingerprint = compute_fingerprint(epoch_key);
            if snapshot.and_then(|own| own.metadata.get_key(epoch)) == Some(&fingerprint)
                && !self.missing_keys.contains(&epoch)
            {
                return None;
            }
            let key = Some(objects::format_wrapped_key(epoch, &fingerprint, &recipient))
                .filter(|key| !self.new_keys.contains(key))?;
            let content = objects::wrap_key(&recipient, epoch, epoch_key, &mut context.rng)?;
            Some((
                Operation::CreateKey(key.clone()),
                StoreRequest::Create { key, content },
            ))
        })
    }

    fn plan_snapshot(
        &mut self,
        context: &mut Context,
        metadata: &Metadata,
    ) -> Option<(Operation, StoreRequest)> {
        let command = self.commands.pop_front();
        let closes = self.due_closes.iter().filter(|&&(epoch, ref digests)| {
            let record = metadata.epochs.get(&epoch);
            metadata.is_close_marked(epoch)
                && record.is_some_and(|record| !record.is_replaying())
                && iterate_results(epoch, digests)
                    .all(|result| self.logged_results.contains(&result))
        });
        let list_changes = || {
            let closes = (closes.clone())
                .map(|(epoch, digests)| Change::CloseEpoch(*epoch, digests.clone()));
            Vec::from_iter(
                closes.chain(
                    command
                        .iter()
                        .map(|(_, command)| Change::Admin(command.clone())),
                ),
            )
        };
        let changes = list_changes();
        let recovery_public_key = context.config.recovery_public_key;
        let is_current = self.get_snapshot().is_some_and(|own| {
            let mut results = self.logged_results.symmetric_difference(&own.results);
            (own.sequence, own.recovery_public_key)
                == (self.get_merged_sequence(metadata), recovery_public_key)
                && own.other_keys == self.other_keys
                && results
                    .all(|result| metadata.is_live(RaftGroupId::Shard(result.epoch, result.shard)))
                && metadata.is_covered_by(&own.metadata)
                && !(self.confirmations).needs_snapshot(own.metadata.version, metadata.version)
                && (context.now_ms() < self.next_lengths_ms
                    || !metadata.has_longer_streams(&own.metadata))
        });
        if is_current && changes.is_empty() && self.first_sequence > 0 {
            return None;
        }
        let mut next = match metadata.apply_changes(list_changes()) {
            Ok(next) => next,
            Err(reason) => {
                context.send_response(command?.0, Response::Rejected(reason));
                return self.plan_snapshot(context, metadata);
            }
        };
        // A higher version than the committed one would look like a lost history.
        next.version = metadata.version;
        let snapshot = Snapshot {
            sequence: self.get_merged_sequence(metadata) + 1,
            recovery_public_key,
            metadata: Arc::new(next.create_snapshot()),
            results: self.logged_results.clone(),
            other_keys: self.other_keys.clone(),
            position: self.position,
        };
        let (key, content) = (
            objects::format_snapshot_key(snapshot.sequence),
            snapshot.encode(),
        );
        Some((
            Operation::CreateSnapshot(snapshot, changes, command.map(|(caller, _)| caller)),
            StoreRequest::Create { key, content },
        ))
    }

    /// Returns the next request of the lane's operation, if it has one.
    fn continue_operation(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        operation: Operation,
        response: StoreResponse,
    ) -> Result<Option<StoreRequest>, String> {
        match operation {
            Operation::Load(mut loader) => {
                if let Some(request) = loader.handle_response(response)? {
                    self.operation = Some(Operation::Load(loader));
                    return Ok(Some(request));
                }
                let sequence = loader.facts.sequence;
                // It may be a wrong directory or prefix, so only `recover` can accept it.
                if sequence == 0
                    && (replica.metadata.as_ref()).is_some_and(|own| own.expects_snapshot())
                {
                    self.logged = None;
                    return Err(EMPTY_STORE_ERROR.into());
                }
                let checked_sequence = (std::mem::replace(&mut self.loaded_sequence, sequence))
                    .max((sequence + 1).saturating_sub(RETAINED_SNAPSHOT_COUNT / 2))
                    .max(1);
                // A snapshot that this leader has written since a loss must not hide that loss.
                let is_known = self.logged.as_ref().map(|known| known.sequence) == Some(sequence);
                let mut sequences = checked_sequence..sequence;
                if is_known && sequences.any(|other| !loader.listed_sequences.contains(&other)) {
                    (self.has_store_loss, loader.facts.snapshot) = (true, None);
                    self.logged_results.clear();
                    self.new_keys.clear();
                } else if !is_known {
                    let snapshot = loader.facts.snapshot.as_ref();
                    self.logged_results =
                        snapshot.map(|own| own.results.clone()).unwrap_or_default();
                    self.new_keys.clear();
                    self.has_store_loss = (replica.metadata.as_ref())
                        .is_some_and(|own| loader.facts.sequence < self.get_merged_sequence(own));
                }
                self.logged = Some(loader.facts);
                self.next_load_ms = context.now_ms() + LOAD_INTERVAL_MS;
                self.is_load_fresh = true;
            }
            Operation::CreateKey(key) => _ = self.new_keys.insert(key),
            Operation::CreateSnapshot(_, _, caller) if response == StoreResponse::AlreadyExists => {
                self.next_load_ms = 0;
                // The caller repeats its command, which then follows the merge.
                if let Some(caller) = caller {
                    context.send_response(caller, Response::Failed(Unavailable::NotReady));
                }
            }
            Operation::CreateSnapshot(snapshot, mut changes, caller) => {
                let sequence = snapshot.sequence;
                if self.first_sequence == 0 {
                    self.first_sequence = sequence;
                }
                if changes.is_empty() {
                    self.own_sequence = sequence;
                } else {
                    changes.push(Change::Fact(FactChange::ConfirmSnapshot(sequence)));
                    // After a refusal, this leader or the next one merges the snapshot.
                    _ = replica.propose_changes(caller, &changes);
                }
                self.new_keys.clear();
                self.next_lengths_ms = context.now_ms() + LENGTH_INTERVAL_MS;
                self.logged = Some(LoggedFacts {
                    sequence,
                    snapshot: Some(Arc::new(snapshot)),
                    ..LoggedFacts::default()
                });
                if sequence > RETAINED_SNAPSHOT_COUNT {
                    self.operation = Some(Operation::DeleteSnapshot);
                    let keys = vec![objects::format_snapshot_key(
                        sequence - RETAINED_SNAPSHOT_COUNT,
                    )];
                    return Ok(Some(StoreRequest::Delete { keys }));
                }
            }
            Operation::CreateMarker(change) => propose_change(replica, change),
            Operation::DeleteSnapshot => {}
        }
        Ok(None)
    }

    /// The files of a due close come first. The others are from before the cluster had this log, or
    /// the store has lost them.
    fn start_upload(&mut self, context: &mut Context, peers: &PeerTable, metadata: &Metadata) {
        let now_ms = context.now_ms();
        if !self.uploader.lane.is_ready(now_ms) {
            return;
        }
        let mut select_upload =
            |results: &mut dyn Iterator<Item = ResultId>| -> Option<(ResultId, NodeId)> {
                let results = results.filter(|result| self.is_upload_due(result));
                let uploads = results.flat_map(|result| {
                    let shard = metadata.get_shard(result.epoch, result.shard).into_iter();
                    let holders = shard.flat_map(|own| {
                        own.placement.replicas.iter().chain(&own.placement.retiring)
                    });
                    holders.map(move |&node| (result, node))
                });
                // A random choice keeps a holder that lacks its file from blocking the others.
                uploads
                    .filter(|&(_, node)| peers.is_up(node, now_ms))
                    .choose(&mut context.rng)
            };
        let mut due_results =
            (self.due_closes.iter()).flat_map(|(epoch, digests)| iterate_results(*epoch, digests));
        let mut closed_results =
            (metadata.iterate_placements()).filter_map(|(group, _)| metadata.get_result(group));
        if let Some((result, source)) =
            select_upload(&mut due_results).or_else(|| select_upload(&mut closed_results))
        {
            self.uploader.start_upload(context, result, source);
        }
    }

    /// An object is deleted only once the last snapshot shows that no recovery needs it.
    fn start_deletion(&mut self, context: &mut Context, metadata: &Metadata) {
        let Some(logged) = self.get_snapshot().map(|own| &own.metadata) else {
            return;
        };
        let mut closed_epochs = metadata.facts.pending_deletions.iter().copied();
        let mut result_epochs = (self.logged_results.iter().map(|result| result.epoch))
            .chain(self.audit.listed_epochs.iter().copied());
        let is_expired =
            |epoch: &Epoch| *epoch < logged.expired_below && !logged.epochs.contains_key(epoch);
        let deletion = (closed_epochs
            .find(|&epoch| logged.get_key(epoch).is_none())
            .map(Deletion::Keys))
        .or_else(|| result_epochs.find(is_expired).map(Deletion::Results))
        .or((self.cleaner.is_sweep_due(context.now_ms())).then_some(Deletion::Sweep));
        if let Some(deletion) = deletion.filter(|_| self.cleaner.lane.is_ready(context.now_ms())) {
            self.cleaner.start_deletion(context, deletion);
        }
    }
}

/// A marker follows the snapshot with its generation or its closing epoch. So a history that the
/// marker fences learns the reason from the snapshot.
fn plan_marker(metadata: &Metadata) -> Option<(Operation, StoreRequest)> {
    let (change, key) = if metadata.is_generation_logged() {
        let (epoch, _) = metadata.iterate_live_epochs().find(|&(epoch, record)| {
            record.state == EpochState::Closing && !metadata.is_close_marked(epoch)
        })?;
        (
            FactChange::ConfirmCloseMarker(epoch),
            format_close_marker_key(epoch),
        )
    } else {
        let generation = metadata.logged_generation() + 1;
        (
            FactChange::ConfirmGeneration(generation),
            format_generation_key(generation),
        )
    };
    let content = Bytes::new();
    Some((
        Operation::CreateMarker(change),
        StoreRequest::Create { key, content },
    ))
}

fn propose_change(replica: &mut Replica, change: FactChange) {
    // A refused proposal is planned again.
    _ = replica.propose_changes(None, &[Change::Fact(change)]);
}

fn iterate_results(epoch: Epoch, digests: &[Option<Digest>]) -> impl Iterator<Item = ResultId> {
    let shards = (0..).map(asterism_shard::ShardId).zip(digests);
    shards.filter_map(move |(shard, &digest)| {
        Some(ResultId {
            epoch,
            shard,
            digest: digest?,
        })
    })
}
