//! Takes an upload from its arrival until it is in a segment on two relays, and keeps it on two.

mod confirmations;
mod copies;
mod flight_window;
mod incoming;
mod intake;
mod journal;
mod links;
mod mixer;
mod parts;
mod repair;
mod shedding;
mod successors;

use asterism_envelope::Receipt;
use asterism_protocol::Epoch;
use bytes::Bytes;

pub(crate) use self::copies::Answer;
use self::incoming::Append;
pub(crate) use self::journal::COMMIT_TIMEOUT_MS;
use crate::data::{FileId, ReplicationOutput};
use crate::message::{NEEDS_PAGES, Operation, encode_message};
use crate::state::context::{Context, Purpose};
use crate::state::peers::Peer;
use crate::{Action, Now, PreparedUpload, Refusal, SpoolSettings};

#[derive(Default)]
pub(crate) struct Replication {
    intake: intake::Intake,
    incoming: incoming::IncomingJournals,
    links: links::Links,
    mixer: mixer::Mixer,
    repair: repair::Repair,
    parts: parts::PartialSegments,
}

/// The purpose of a request to a peer.
#[derive(Clone, Copy)]
pub(crate) enum ReplicationCall {
    Append(successors::AppendCall),
    NewSegment(FileId),
    Repair(FileId),
    Witness(confirmations::WitnessCall),
}

impl Replication {
    pub fn get_stored_envelope_total(&self) -> u64 {
        self.intake.get_stored_envelope_total()
    }

    pub fn check_admission(
        &self,
        context: &Context,
        epoch: Epoch,
        now: Now,
    ) -> Result<(), Refusal> {
        self.intake.check_admission(context, epoch, now)
    }

    /// Returns whether an upload with `receipt` waits for its commit.
    pub fn is_storing(&self, receipt: Receipt) -> bool {
        self.intake.is_storing(receipt)
    }

    pub fn handle_upload(&mut self, context: &mut Context, id: u64, upload: PreparedUpload) {
        self.intake.handle_upload(context, id, upload);
    }

    /// Runs after every event.
    pub fn advance_commits(&mut self, context: &mut Context) {
        self.intake
            .advance_writers(context, &mut self.links, &mut self.mixer);
    }

    /// Returns the next time after `now_ms` at which [`Self::advance_commits`] has work.
    pub fn find_timeout_ms(&self, now_ms: i64) -> Option<i64> {
        self.intake.find_timeout_ms(now_ms)
    }

    /// Returns [`crate::message::PollExtension::confirmation_ms`].
    pub fn report_wait_ms(&self, now_ms: i64) -> Option<u32> {
        self.intake.report_wait_ms(now_ms)
    }

    /// Runs after the end of the poll that was sent at `sent_ms` has been applied to `context`.
    pub fn finish_poll(&mut self, context: &Context, peer_index: usize, sent_ms: i64) {
        let now_ms = context.now_ms();
        if context.peers[peer_index].is_reachable() {
            (self.links).record_round_trip(peer_index, now_ms - sent_ms, now_ms);
        }
        self.intake.update_age_limit(context, &self.links);
    }

    /// Drops what peers have sent of files that they will not complete.
    pub fn expire_requests(&mut self, context: &mut Context) {
        self.incoming.expire_journals(context);
        self.parts.expire_segments(context);
    }

    pub fn advance_mixes(&mut self, context: &mut Context) {
        self.mixer.resume_mixes(context);
        self.mixer.start_mixes(context, &self.links);
    }

    pub fn plan_repairs(&mut self, context: &mut Context) {
        self.repair.plan_repairs(context);
    }

    /// Handles a peer's `operation` that stores a copy.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        request_id: u64,
        sender_index: Option<usize>,
        operation: Operation,
        payload: Bytes,
    ) -> Answer {
        match operation {
            Operation::AppendJournal { prefix, offset } => {
                let index = copies::check_sender(context, sender_index, prefix.id)?;
                let append = Append::new(context, request_id, index, prefix, offset, payload);
                self.incoming.receive_commits(context, append)
            }
            Operation::AppendCommits {
                prefix,
                offset,
                uploads,
            } => {
                let index = copies::check_sender(context, sender_index, prefix.id)?;
                let mut append = Append::new(context, request_id, index, prefix, offset, payload);
                append.uploads = Some(uploads);
                self.incoming.receive_commits(context, append)
            }
            Operation::BuildSegment { id, recipe } => {
                copies::check_sender(context, sender_index, id)?;
                copies::build_copy(context, &self.incoming, request_id, id, recipe, payload)
            }
            Operation::WriteSegment { id, is_new } => {
                copies::check_sender(context, sender_index, id)?;
                copies::receive_segment(context, request_id, id, is_new, payload)
            }
            Operation::WriteSegmentPart {
                id,
                offset,
                size_bytes,
            } => {
                let key = (copies::check_sender(context, sender_index, id)?, id);
                match (self.parts).add_part(key, offset, size_bytes, &payload, context.now_ms())? {
                    Some(pages) => copies::receive_segment(context, request_id, id, false, pages),
                    None => Ok(Some(encode_message(&()))),
                }
            }
            _ => unreachable!("the caller handles the other operations"),
        }
    }

    pub fn finish_call(
        &mut self,
        context: &mut Context,
        peer_index: usize,
        call: ReplicationCall,
        response: Option<Bytes>,
    ) {
        let (now_ms, is_stored) = (context.now_ms(), response == Some(encode_message(&())));
        match call {
            ReplicationCall::Append(call) => {
                let prefix = call.prefix;
                if let Some(journal) = self.intake.find_journal(prefix.id) {
                    journal.handle_peer_write(context, peer_index, call, is_stored);
                } else if let Some(file) = context.files.get_mut(prefix.id)
                    && is_stored
                    && prefix.envelope_count >= file.envelope_count
                {
                    file.record_copy(peer_index, prefix.envelope_count, now_ms);
                }
            }
            ReplicationCall::NewSegment(id) if response == Some(NEEDS_PAGES) => {
                self.mixer.handle_page_request(context, id, peer_index)
            }
            ReplicationCall::NewSegment(id) => {
                (context.files).record_transfer(id, peer_index, is_stored, now_ms);
                self.mixer.handle_peer_write(context, id, is_stored);
            }
            ReplicationCall::Repair(id) => {
                self.repair
                    .handle_peer_write(context, &self.links, id, is_stored)
            }
            ReplicationCall::Witness(call) => {
                if let Some(journal) = self.intake.find_journal(call.id) {
                    (journal.confirmations).finish_call(peer_index, call, is_stored, now_ms);
                }
            }
        }
    }

    pub fn finish_job(&mut self, context: &mut Context, output: ReplicationOutput) {
        match output {
            ReplicationOutput::JournalAppended { prefix, result } => {
                let journal = self.intake.find_journal(prefix.id);
                (journal.expect("a journal outlives its write"))
                    .handle_local_write(context, result);
            }
            ReplicationOutput::SegmentBuilt { id, result } => {
                self.mixer.handle_segment_built(context, id, result)
            }
            ReplicationOutput::SegmentWritten { id, result } => {
                self.mixer.handle_local_write(context, id, result);
                self.mixer.start_mixes(context, &self.links);
            }
            ReplicationOutput::CopyRead {
                id,
                peer_index,
                result,
            } => (self.repair).handle_copy_read(context, id, peer_index, result),
            ReplicationOutput::JournalCopied {
                prefix,
                added_bytes,
                batches,
                result,
            } => self
                .incoming
                .finish_append(context, prefix, added_bytes, batches, result),
            ReplicationOutput::CopyBuilt {
                request_id,
                id,
                result,
            } => {
                if let Some(result) =
                    copies::finish_build(context, request_id, id, result).transpose()
                {
                    (context.actions).push_back(Action::AnswerPeer {
                        id: request_id,
                        result,
                    });
                }
            }
            ReplicationOutput::CopyWritten {
                request_id: id,
                prefix,
                size_bytes,
                result,
            } => {
                let result = copies::finish_write(context, prefix, size_bytes, result);
                context.actions.push_back(Action::AnswerPeer { id, result });
            }
        }
    }
}

impl ReplicationCall {
    pub fn get_timeout_ms(self, settings: &SpoolSettings, peer: &Peer) -> i64 {
        match self {
            Self::Append(_) | Self::Witness(_) => COMMIT_TIMEOUT_MS,
            _ if peer.is_reachable() => settings.get_copy_timeout_ms(),
            _ => 0,
        }
    }
}

impl From<ReplicationCall> for Purpose {
    fn from(call: ReplicationCall) -> Self {
        Self::Replication(call)
    }
}
