//! Every decision of a spool, as a function of events, times and a seed.

mod checkpoint;
mod cleanup;
pub(crate) mod context;
pub(crate) mod denials;
pub(crate) mod disk_health;
pub(crate) mod epochs;
mod failed_offers;
pub(crate) mod files;
pub(crate) mod lease;
pub(crate) mod merge;
pub(crate) mod peers;
mod poll_lists;
mod polls;
mod quorums;
pub(crate) mod receipts;
mod report;
pub(crate) mod shared_commits;
mod sources;
mod startup;
pub(crate) mod unconfirmed_copies;
mod verification;
pub(crate) mod versions;
mod witnesses;

use asterism_envelope::{RelayDirective, RelayRole};
use asterism_storage::{Disk, StorageError};
use bytes::Bytes;

use self::context::{Call, Context, Purpose};
use self::files::FileState;
use self::lease::{Arbiter, ClusterLease, Ownership};
use self::peers::OWN_INDEX;
pub use self::report::SpoolStatus;
use crate::data::Output;
use crate::delivery::{lag, schedule, sender};
use crate::lookup::{LOOKUP_TIMEOUT_MS, ReceiptLookup};
use crate::message::{NEEDS_LIST, Operation, Request, decode_message, encode_message};
use crate::replication::{Answer, COMMIT_TIMEOUT_MS, Replication};
use crate::{Action, Event, Now, PeerError, PreparedUpload, SpoolSettings};

pub(crate) const POLL_TIMEOUT_MS: i64 = 2000;

/// The state machine of one relay's spool. After [`Self::open`] it does no I/O.
pub struct SpoolState {
    context: Context,
    lookup: ReceiptLookup,
    replication: Replication,
    polls: polls::Polls,
    sender: sender::Sender,
    verifier: verification::Verifier,
    cleanup: cleanup::Cleanup,
    checkpoint: checkpoint::Checkpoint,
    summary: report::Summary,
    lag: lag::LagMonitor,
    start_ms: i64,
    next_tick_ms: i64,
    next_repair_ms: i64,
}

impl SpoolState {
    /// Loads the files of `disk`. `seed` must be secret, and differ at each start.
    pub fn open(
        settings: SpoolSettings,
        disk: &dyn Disk,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Self, StorageError> {
        assert!(settings.segment_size_bytes <= SpoolSettings::MAX_SEGMENT_SIZE_BYTES);
        let (context, checkpoint) = startup::load_context(settings, disk, seed, now)?;
        Ok(Self {
            checkpoint,
            verifier: verification::Verifier::new(&context.files),
            context,
            lookup: Default::default(),
            replication: Default::default(),
            polls: Default::default(),
            sender: Default::default(),
            cleanup: Default::default(),
            summary: Default::default(),
            lag: Default::default(),
            start_ms: now.monotonic_ms as i64,
            next_tick_ms: now.monotonic_ms as i64,
            next_repair_ms: 0,
        })
    }

    /// Applies `event`. The caller then takes all actions, and reads the timeout again.
    pub fn handle_event(&mut self, event: Event, now: Now) {
        let context = &mut self.context;
        context.now = now;
        match event {
            Event::Timeout => {}
            Event::Configuration(configuration) => context
                .record
                .apply_configuration(&configuration, now.unix_ms),
            Event::Directive {
                directive,
                requested_ms,
            } => self.handle_directive(*directive, requested_ms as i64),
            Event::CollectorTime { unix_ms } => context.clock.record_collector_time(unix_ms, now),
            Event::Upload { id, upload } => {
                (self.lookup).handle_upload(context, &mut self.replication, id, upload)
            }
            Event::PeerRequest { id, request } => {
                let result = self.handle_peer_request(id, &request).transpose();
                self.context
                    .actions
                    .extend(result.map(|result| Action::AnswerPeer { id, result }));
            }
            Event::PeerResponse { id, response } => {
                if let Some(call) = context.calls.remove(&id) {
                    self.finish_call(call, response);
                }
            }
            Event::DeliveryResponse { id, result } => {
                self.sender.handle_response(context, id, result)
            }
            Event::WitnessResponse { id, verdict } => {
                witnesses::handle_verdict(context, &self.checkpoint.saved_record, id, verdict);
                // The first uploads wait for the first set.
                if context.record.witnesses.sets.is_empty() && witnesses::update_sets(context) {
                    self.checkpoint.start_save(context);
                }
            }
            Event::JobCompleted(job) => {
                context.disk.finish_job(job.id, context.now_ms());
                self.finish_job(job.output);
            }
        }
        if self.context.now_ms() >= self.next_tick_ms {
            self.handle_tick();
        }
        versions::advance_versions(&mut self.context, &self.checkpoint);
        self.replication.advance_commits(&mut self.context);
    }

    /// Like an [`Event::Upload`] for each of `uploads`, but starts no commit. The caller then applies
    /// an event, so that all of them share one.
    pub fn queue_uploads(
        &mut self,
        uploads: impl IntoIterator<Item = (u64, PreparedUpload)>,
        now: Now,
    ) {
        self.context.now = now;
        for (id, upload) in uploads {
            (self.lookup).handle_upload(&mut self.context, &mut self.replication, id, upload);
        }
    }

    /// Replaces [`SpoolSettings::configured_peer_count`].
    pub fn set_configured_peer_count(&mut self, peer_count: usize) {
        self.context.settings.configured_peer_count = peer_count;
    }

    /// Takes the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns the monotonic time at which [`Event::Timeout`] is due.
    pub fn get_timeout_ms(&self) -> u64 {
        let intake_ms = self.replication.find_timeout_ms(self.context.now_ms());
        let times_ms = [intake_ms, self.context.versions.find_timeout_ms()];
        (times_ms.into_iter().flatten()).fold(self.next_tick_ms, i64::min) as u64
    }

    /// Does all work whose cost grows with the number of files.
    fn handle_tick(&mut self) {
        self.expire_calls();
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let is_in_restart_loop = startup::detect_restart_loop(context, self.start_ms);
        let settings = &context.settings;
        self.next_tick_ms = now_ms + settings.get_tick_interval_ms();
        let lease = (context.lease).filter(|lease| lease.is_valid(settings, now_ms));
        let is_stalled = lease.is_some_and(|lease| {
            (self.sender).detect_stall(settings.get_takeover_delay_ms(), lease.start_ms, now_ms)
        });
        context.can_deliver = lease.is_some()
            && context.disk.find_failure(now_ms).is_none()
            // Reclaiming files between two retries would keep a peer from ever owning them.
            && !context.disk.has_error_since(now_ms - settings.get_takeover_delay_ms())
            && !is_stalled
            && !is_in_restart_loop;
        let lag = match context.can_deliver {
            true => self.sender.measure_lag(now_ms),
            false => Default::default(),
        };
        let is_lagging = (self.lag).detect_lag(lag, settings.get_takeover_delay_ms(), now_ms);
        context.peers[OWN_INDEX].status.can_deliver = context.can_deliver && !is_lagging;
        context.is_forwarding = context.create_arbiter().is_forwarding();
        context
            .sources
            .expire_sources(now_ms - settings.get_max_delay_ms());
        context
            .record
            .advance_epochs(settings, context.now.unix_ms, |epoch| {
                context.files.has_files(epoch) || context.receipts.stored_epochs.contains(&epoch)
            });
        context.receipts.expire_receipts(now_ms);
        context.denials.expire_ballots(now_ms);
        shared_commits::advance_logs(context);
        failed_offers::send_requests(context);
        unconfirmed_copies::advance_copies(context);
        self.lookup.handle_tick(context, &mut self.replication);
        self.replication.expire_requests(context);
        versions::expire_entries(context, &self.checkpoint);
        witnesses::verify_disk(context);
        witnesses::update_sets(context);
        cleanup::discard_finished_files(context);
        schedule::update_windows(context);
        // A joining relay does not know yet which peers share its files.
        if self.context.record.get_role() != RelayRole::Joining {
            self.update_ownership();
            let Context {
                files,
                peers,
                versions,
                ..
            } = &mut self.context;
            files.expire_tombstones(peers);
            files.expire_inputs(peers, versions, now_ms);
        }
        self.update_summary();

        let context = &mut self.context;
        self.polls.send_polls(context);
        self.replication.advance_mixes(context);
        self.sender.advance_steps(context);
        if now_ms >= self.next_repair_ms {
            self.next_repair_ms = now_ms + context.settings.get_poll_interval_ms();
            self.replication.plan_repairs(context);
            self.verifier.plan_verifications(context);
        }
        self.checkpoint.start_save(context);
        self.cleanup.start_job(context, &self.checkpoint);
    }

    fn expire_calls(&mut self) {
        let (now_ms, peers) = (self.context.now_ms(), &self.context.peers);
        let expired_calls = self.context.calls.extract_if(.., |_, call| {
            let timeout_ms = match call.purpose {
                Purpose::Poll(_) | Purpose::Release | Purpose::EnvelopeCount(_) => POLL_TIMEOUT_MS,
                Purpose::Lookup => LOOKUP_TIMEOUT_MS,
                Purpose::Abort(_) | Purpose::Transfer(_) => COMMIT_TIMEOUT_MS,
                Purpose::Recovery => self.context.settings.get_copy_timeout_ms(),
                Purpose::Replication(purpose) => {
                    purpose.get_timeout_ms(&self.context.settings, &peers[call.peer_index])
                }
            };
            now_ms - call.sent_ms >= timeout_ms
        });
        for (_, call) in Vec::from_iter(expired_calls) {
            self.finish_call(call, None);
        }
    }

    /// A file stays claimed while a batch or a job uses it, unless the disk hangs.
    fn update_ownership(&mut self) {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let is_disk_hung = context.is_disk_hung();
        let arbiter = Arbiter::new(
            &context.settings,
            &context.peers,
            context.lease,
            context.can_deliver,
            now_ms,
        );
        let step_files = self.sender.list_step_files();
        for (id, file) in context.files.iter_mut() {
            // The successor has the segment or the commit, and must not wait for a write that hangs.
            if (file.state == FileState::Creating && context.disk.find_failure(now_ms).is_some())
                || (file.count_pending() == 0 && is_disk_hung)
            {
                file.ownership = Ownership::Backup;
            }
            let is_sent = step_files.get(&id);
            if file.count_pending() == 0 || is_sent == Some(&true) {
                continue;
            }
            let ownership = arbiter.decide_ownership(file, is_sent.is_some());
            if file.is_locked
                && !file.is_transferring
                && !(is_disk_hung && ownership == Ownership::Backup)
            {
                continue;
            }
            if ownership == Ownership::Owner && file.ownership != ownership {
                let (settings, delivery) = (&context.settings, arbiter.find_unseen_delivery(file));
                let offset_ms = context.clock.get_slewed_offset_ms(context.now);
                let deadline_ms =
                    schedule::find_deadline_ms(settings, &context.record, id.epoch, offset_ms);
                schedule::adopt_window(settings, file, delivery, deadline_ms, now_ms);
                if file.state == FileState::Open {
                    file.state = FileState::Complete;
                }
            }
            if std::mem::replace(&mut file.ownership, ownership) != ownership {
                tracing::debug!(file = %id, ?ownership, file.is_segment, ?file.state, "the ownership of a file changes");
            }
        }
    }

    fn handle_directive(&mut self, mut directive: RelayDirective, requested_ms: i64) {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        if context.record.describe_cluster().is_foreign(&directive) {
            return;
        }
        let idle_times_ms = std::mem::take(&mut directive.peer_idle_ms);
        let witness_directive = directive.witnesses.take();
        context.lease = Some(ClusterLease::renew(
            context.lease,
            &context.settings,
            requested_ms,
            now_ms,
        ));
        let known_disk = directive.disk;
        context.check_disk_version(known_disk);
        let is_own_disk = known_disk.is_none_or(|disk| disk.disk_id == context.record.disk.disk_id);
        let is_outdated = (context.record.membership.as_ref())
            .is_some_and(|membership| directive.version < membership.version);
        if is_own_disk && !is_outdated {
            self.lookup.set_relays(context, &directive.relays);
            context.directive = Some(directive.clone());
            context
                .record
                .apply_directive(directive, context.witnesses.is_verified);
        }
        if let Some(membership) = &context.record.membership {
            context.peers.apply_membership(membership, now_ms);
        }
        if let Some(directive) = witness_directive {
            witnesses::handle_directive(context, directive, !is_outdated);
        }
        for (name, idle_ms) in idle_times_ms {
            context.peers.record_activity(
                &context.settings,
                &name,
                now_ms.saturating_sub_unsigned(idle_ms),
            );
        }
    }

    fn handle_peer_request(&mut self, id: u64, request: &Bytes) -> Answer {
        let (now_ms, context) = (self.context.now_ms(), &mut self.context);
        let (
            Request {
                sender,
                receiver,
                is_forwarding,
                operation,
            },
            payload,
        ) = decode_message(request)?;
        if receiver != context.settings.name {
            return Err(PeerError::Receiver {
                receiver,
                name: context.settings.name.clone(),
            });
        }
        let sender_index = context.peers.find_neighbor(&sender);
        if let Some(index) = sender_index {
            context.peers[index].requested_ms = now_ms;
        }
        if is_forwarding {
            context
                .peers
                .record_activity(&context.settings, &sender, now_ms);
        }
        match operation {
            Operation::Poll(ids) => {
                let wait_ms = self.replication.report_wait_ms(now_ms);
                Ok(Some((self.polls).answer_poll(
                    context,
                    sender_index,
                    ids,
                    wait_ms,
                )))
            }
            Operation::PollChanges(changes) => {
                let wait_ms = self.replication.report_wait_ms(now_ms);
                Ok(Some((self.polls).answer_changes(
                    context,
                    sender_index,
                    changes,
                    wait_ms,
                )))
            }
            Operation::LookUpReceipts(queries) => {
                let extension = decode_message(&payload).ok().map(|message| message.0);
                (self.lookup).answer_queries(
                    context,
                    &mut self.replication,
                    id,
                    queries,
                    extension,
                );
                Ok(None)
            }
            Operation::AbortJournal {
                id,
                age_ms,
                fingerprints,
            } => Ok(Some(failed_offers::abort_journal(
                context,
                id,
                age_ms,
                fingerprints,
            ))),
            Operation::RecoverCommits { process_id } => {
                shared_commits::answer_recovery(context, sender_index, process_id)
            }
            Operation::CountEnvelopes { id, size_bytes } => {
                let count = context.files.find_envelope_count(id, size_bytes);
                Ok(Some(encode_message(&count)))
            }
            Operation::AwaitWitnesses(prefix) => {
                versions::add_waiter(context, id, prefix);
                Ok(None)
            }
            Operation::RecordCommit(_) => Ok(Some(encode_message(&()))),
            Operation::Release(prefixes) => {
                for prefix in prefixes {
                    context.files.release_prefix(prefix, now_ms);
                }
                Ok(Some(encode_message(&())))
            }
            operation => {
                (self.replication).handle_request(context, id, sender_index, operation, payload)
            }
        }
    }

    fn finish_call(&mut self, call: Call, response: Option<Bytes>) {
        let context = &mut self.context;
        let Call {
            peer_index,
            sent_ms,
            purpose,
        } = call;
        match purpose {
            Purpose::Poll(_) if response == Some(NEEDS_LIST) => {
                self.polls.send_poll(context, peer_index)
            }
            Purpose::Poll(files) => {
                (self.polls).handle_response(context, peer_index, sent_ms, files, response);
                self.replication.finish_poll(context, peer_index, sent_ms);
            }
            Purpose::Release | Purpose::Transfer(None) => {}
            Purpose::Transfer(Some(prefix)) => {
                unconfirmed_copies::finish_call(context, prefix, response)
            }
            Purpose::Abort(call) => failed_offers::finish_call(context, peer_index, call, response),
            Purpose::Recovery => shared_commits::finish_recovery(context, peer_index, response),
            Purpose::EnvelopeCount(id) => {
                let count = response.and_then(|bytes| decode_message(&bytes).ok()?.0);
                let file = context.files.get_mut(id).filter(|file| file.lacks_count());
                if let Some((file, count)) = file.zip(count) {
                    file.envelope_count = count;
                }
            }
            Purpose::Lookup => {
                (self.lookup).finish_call(context, &mut self.replication, peer_index, response)
            }
            Purpose::Replication(purpose) => self
                .replication
                .finish_call(context, peer_index, purpose, response),
        }
    }

    fn finish_job(&mut self, output: Output) {
        let context = &mut self.context;
        match output {
            Output::Replication(output) => self.replication.finish_job(context, output),
            Output::FileReloaded { id, result } => self.verifier.handle_reload(context, id, result),
            Output::SegmentVerified { id, result } => {
                self.verifier.handle_verification(context, id, result)
            }
            Output::BatchesRead {
                epoch,
                reads,
                batches,
            } => self.sender.handle_batches(context, epoch, reads, batches),
            Output::SpaceReclaimed {
                sizes,
                erased_epochs,
                are_receipts_saved,
                available_bytes,
            } => {
                (context.receipts).finish_update(are_receipts_saved, &erased_epochs);
                context.disk.available_bytes = available_bytes;
                self.cleanup.finish_job(context, &self.checkpoint, sizes);
            }
            Output::JournalRead { prefix, pages } => {
                _ = unconfirmed_copies::send_journal(context, prefix, pages)
            }
            Output::DenialsSaved(result) => {
                (self.lookup).finish_save(context, &mut self.replication, result)
            }
            Output::RecordSaved(result) => self.checkpoint.finish_save(context, result),
            Output::VersionSaved(result) => versions::finish_save(context, result),
        }
    }
}
