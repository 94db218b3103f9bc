//! Asks the other relays about an upload that its client may have sent before.
//!
//! A duplicate links the reports of an upload, so a possible one waits for hours. The lookup avoids both:
//! if any relay has confirmed the upload, this one confirms it too and stores nothing. If no relay can
//! have stored it, it is a first copy with the normal delay. Only its client knows that no report of it
//! was ever sent in other bytes, and says so by stating its age.
//!
//! Invariant: at most one commit of an upload has the normal delay. A commit is on a disk only if its
//! writer has sent it and a successor has accepted it, and [both remember that](shared_commits). So it is
//! enough that all relays deny the one step, or all deny the other, or all but one deny both.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use asterism_envelope::{Receipt, RelayRole};
use asterism_protocol::Epoch;
use bytes::Bytes;

use crate::message::{
    Ballot, LookupExtension, Operation, ReceiptQuery, ReceiptStatus, UploadStatus, decode_message,
    encode_message,
};
use crate::replication::Replication;
use crate::state::context::{Context, Purpose};
use crate::state::peers::{OWN_INDEX, Peer};
use crate::state::receipts::truncate_receipt;
use crate::state::{denials, shared_commits, unconfirmed_copies};
use crate::{Action, PreparedUpload, Refusal};

pub(crate) const LOOKUP_TIMEOUT_MS: i64 = 1000;
/// A relay that has not answered is not asked for this long, so that it delays few confirmations.
const BACKOFF_MS: i64 = 5000;
/// A relay that has just started or lost a connection soon answers, and one with a copy soon confirms it. So a
/// lookup without a result is repeated for this long, before its upload gets the long delay.
const REPETITION_PERIOD_MS: i64 = 2500;
/// Further uploads are refused.
const MAX_WAITING_BYTES: usize = 8 << 20;
/// An upload's age is from before its transfer, for which this many takeover delays are added.
const AGE_MARGIN_FACTOR: i64 = 2;
/// After this long without a tick, the process was paused, and requests have aged in its sockets.
const MIN_PAUSE_MS: i64 = 1000;

#[derive(Default)]
pub(crate) struct ReceiptLookup {
    /// The peer indexes of all other relays.
    peer_indexes: BTreeSet<usize>,
    tick_ms: Option<i64>,
    /// From the start of the last pause of this process to its end. Pauses in quick succession count as one.
    pause_ms: Range<i64>,
    /// The position of this relay's name among all.
    relay_number: u8,
    /// By peer index.
    backoff_ends_ms: BTreeMap<usize, i64>,
    /// The uploads of the next round.
    waiting: Vec<Lookup>,
    /// The uploads that join `waiting` at the next tick, for a further round.
    deferred: Vec<Lookup>,
    /// The size of both.
    waiting_bytes: usize,
    /// The uploads of the current round, which has one request to each relay.
    running: Vec<Lookup>,
    /// That of the current round.
    ballot: Ballot,
    round_start_ms: i64,
    /// The number of relays that the current round lacks an answer of, this one included.
    call_count: usize,
    /// Whether this relay is among those.
    awaits_own_answer: bool,
    /// Whether it has shown that this relay is not cut off.
    has_successor_answer: bool,
    /// The answers that wait for the next save of the denials, and for the running one.
    unsaved_answers: Vec<PendingAnswer>,
    saving_answers: Vec<PendingAnswer>,
}

struct Lookup {
    request_id: u64,
    upload: PreparedUpload,
    /// Its first attempt was after this monotonic time. `None` if its client has stated no age.
    first_attempt_ms: Option<i64>,
    arrival_ms: i64,
    /// Whether an earlier round had no result.
    is_repeated: bool,
    /// One for each relay that has answered, or that will not.
    statuses: Vec<UploadStatus>,
}

struct PendingAnswer {
    receiver: Receiver,
    statuses: Vec<UploadStatus>,
}

enum Receiver {
    Peer { request_id: u64 },
    OwnRound { ballot: Ballot },
}

/// One upload of a round.
struct Query {
    receipt: Receipt,
    /// `None` from release 0.4.0-dev.
    epoch: Option<Epoch>,
    first_attempt_ms: Option<i64>,
}

impl ReceiptLookup {
    pub fn set_relays(&mut self, context: &mut Context, names: &BTreeSet<String>) {
        let mut indexes =
            BTreeSet::from_iter(names.iter().map(|name| context.peers.intern_name(name)));
        indexes.remove(&OWN_INDEX);
        for _ in self.peer_indexes.difference(&indexes) {
            context.shared_commits.record_removal(context.now_ms());
        }
        self.peer_indexes = indexes;
        let earlier_names = names.iter().filter(|&name| *name < context.settings.name);
        self.relay_number = earlier_names.count() as u8;
    }

    pub fn handle_upload(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        request_id: u64,
        mut upload: PreparedUpload,
    ) {
        upload.pool.is_repeat |= denials::is_denied(context, truncate_receipt(upload.receipt), 0);
        if !upload.pool.is_repeat
            || context.receipts.contains(upload.receipt)
            || replication.is_storing(upload.receipt)
        {
            return replication.handle_upload(context, request_id, upload);
        }
        if self.waiting_bytes + upload.batch.len() > MAX_WAITING_BYTES {
            return answer_upload(context, request_id, Err(Refusal::Overloaded));
        }
        let margin_ms = AGE_MARGIN_FACTOR * context.settings.get_takeover_delay_ms();
        let sent_ms = self.find_earliest_arrival_ms(context) - margin_ms;
        let first_attempt_ms = (upload.age_s).map(|age_s| sent_ms - 1000 * i64::from(age_s));
        self.waiting_bytes += upload.batch.len();
        self.waiting.push(Lookup {
            request_id,
            upload,
            first_attempt_ms,
            arrival_ms: context.now_ms(),
            is_repeated: false,
            statuses: Vec::new(),
        });
        self.advance_rounds(context, replication);
    }

    /// Answers another relay's [`Operation::LookUpReceipts`], once its denials are durable.
    pub fn answer_queries(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        request_id: u64,
        queries: Vec<ReceiptQuery>,
        extension: Option<LookupExtension>,
    ) {
        let LookupExtension { ballot, epochs } = extension.unwrap_or_else(|| LookupExtension {
            ballot: context.denials.create_ballot(0, self.relay_number),
            epochs: Vec::new(),
        });
        let sent_ms = self.find_earliest_arrival_ms(context);
        let queries = queries.iter().enumerate().map(|(index, query)| Query {
            receipt: Receipt(query.receipt),
            epoch: epochs.get(index).copied(),
            first_attempt_ms: (query.age_ms).map(|age_ms| sent_ms.saturating_sub_unsigned(age_ms)),
        });
        let statuses = self.deny_uploads(context, replication, queries, ballot);
        let receiver = Receiver::Peer { request_id };
        self.queue_answer(context, PendingAnswer { receiver, statuses });
    }

    pub fn finish_call(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        peer_index: usize,
        response: Option<Bytes>,
    ) {
        let statuses = response.and_then(|bytes| decode_statuses(&bytes));
        match statuses {
            Some(_) => self.backoff_ends_ms.remove(&peer_index),
            None => (self.backoff_ends_ms).insert(peer_index, context.now_ms() + BACKOFF_MS),
        };
        self.has_successor_answer |=
            statuses.is_some() && context.peers.successors().contains(&peer_index);
        self.record_statuses(&statuses.unwrap_or_default());
        self.call_count -= 1;
        self.advance_rounds(context, replication);
    }

    /// Sends the answers whose denials the job has saved, or has failed to save.
    pub fn finish_save(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        result: io::Result<()>,
    ) {
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot save the denials of a lookup");
        }
        context.denials.finish_save();
        for mut answer in std::mem::take(&mut self.saving_answers) {
            (answer.statuses.iter_mut()).for_each(|status| status.denies_copy &= result.is_ok());
            self.send_answer(context, answer);
        }
        self.start_save(context);
        self.advance_rounds(context, replication);
    }

    /// Repeats the lookups without a result, and ends the wait for this relay's own disk.
    pub fn handle_tick(&mut self, context: &mut Context, replication: &mut Replication) {
        if self.awaits_own_answer && context.now_ms() - self.round_start_ms >= LOOKUP_TIMEOUT_MS {
            self.finish_own_answer(&[]);
        }
        self.observe_time(context);
        self.waiting.append(&mut self.deferred);
        self.advance_rounds(context, replication);
    }

    /// Returns since when a request that is read now can have waited in a socket.
    fn find_earliest_arrival_ms(&mut self, context: &Context) -> i64 {
        self.observe_time(context);
        let is_recent =
            context.now_ms() - self.pause_ms.end < context.settings.get_takeover_delay_ms();
        match is_recent && !self.pause_ms.is_empty() {
            true => self.pause_ms.start,
            false => context.now_ms(),
        }
    }

    fn observe_time(&mut self, context: &Context) {
        let now_ms = context.now_ms();
        if let Some(tick_ms) = self.tick_ms.replace(now_ms)
            && now_ms - tick_ms >= MIN_PAUSE_MS
        {
            if self.pause_ms.is_empty()
                || tick_ms - self.pause_ms.end >= context.settings.get_takeover_delay_ms()
            {
                self.pause_ms.start = tick_ms;
            }
            self.pause_ms.end = now_ms;
        }
    }

    /// Ends the current round if it has all answers, and starts the next.
    fn advance_rounds(&mut self, context: &mut Context, replication: &mut Replication) {
        while self.call_count == 0 {
            for lookup in std::mem::take(&mut self.running) {
                self.finish_lookup(context, replication, lookup);
            }
            if self.waiting.is_empty() {
                return;
            }
            self.start_round(context, replication);
        }
    }

    fn finish_lookup(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        mut lookup: Lookup,
    ) {
        let (id, upload_bytes) = (lookup.request_id, lookup.upload.batch.len());
        if lookup.statuses.iter().any(|status| status.is_confirmed) {
            return answer_upload(context, id, Ok(lookup.upload.receipt));
        }
        let is_copied = lookup.statuses.iter().any(|status| status.is_copied);
        let is_first_copy = !is_copied && lookup.is_denied(context);
        if is_copied || (!is_first_copy && lookup.first_attempt_ms.is_some()) {
            let is_overdue = context.now_ms() - lookup.arrival_ms >= REPETITION_PERIOD_MS;
            if !is_overdue && self.waiting_bytes + upload_bytes <= MAX_WAITING_BYTES / 2 {
                (lookup.statuses, lookup.is_repeated) = (Vec::new(), true);
                self.waiting_bytes += upload_bytes;
                return self.deferred.push(lookup);
            }
            // Another relay may get the answers that this one lacks.
            if !self.has_successor_answer {
                return answer_upload(context, id, Err(Refusal::NoPeer));
            }
            let reaches_cluster = |peer: &Peer| peer.is_reachable() && peer.status.can_deliver;
            if context.directive.is_none() && context.peers.iterate_neighbors().any(reaches_cluster)
            {
                return answer_upload(context, id, Err(Refusal::NoClusterState));
            }
        }
        (lookup.upload.pool.is_repeat, lookup.upload.ballot) = (!is_first_copy, self.ballot);
        replication.handle_upload(context, id, lookup.upload);
    }

    fn start_round(&mut self, context: &mut Context, replication: &Replication) {
        let ballot = context
            .denials
            .create_ballot(context.now.unix_ms, self.relay_number);
        let lookups = std::mem::take(&mut self.waiting);
        let queries = lookups.iter().map(|lookup| Query {
            receipt: lookup.upload.receipt,
            epoch: Some(lookup.upload.pool.epoch),
            first_attempt_ms: lookup.first_attempt_ms,
        });
        let statuses = self.deny_uploads(context, replication, queries, ballot);
        self.waiting_bytes -=
            (lookups.iter().map(|lookup| lookup.upload.batch.len())).sum::<usize>();
        self.running = lookups;
        (self.ballot, self.round_start_ms) = (ballot, context.now_ms());
        (self.call_count, self.awaits_own_answer) = (1, true);
        self.send_queries(context);
        let receiver = Receiver::OwnRound { ballot };
        self.queue_answer(context, PendingAnswer { receiver, statuses });
    }

    fn send_queries(&mut self, context: &mut Context) {
        let now_ms = context.now_ms();
        self.backoff_ends_ms.retain(|_, end_ms| now_ms < *end_ms);
        let queries = Vec::from_iter(self.running.iter().map(|lookup| {
            ReceiptQuery {
                receipt: lookup.upload.receipt.0,
                age_ms: (lookup.first_attempt_ms)
                    .map(|time_ms| (now_ms + LOOKUP_TIMEOUT_MS - time_ms) as u64),
            }
        }));
        let extension = [encode_message(&LookupExtension {
            ballot: self.ballot,
            epochs: (self.running.iter().map(|lookup| lookup.upload.pool.epoch)).collect(),
        })];
        let is_repeated = self.running.iter().any(|lookup| lookup.is_repeated);
        self.has_successor_answer = false;
        // Before the first directive, only the neighbors are known.
        let mut indexes = self.peer_indexes.clone();
        indexes.extend(context.peers.neighbors());
        for index in indexes {
            let peer = &context.peers[index];
            // A neighbor's polls show whether it is down, or of release 0.3, which has no lookup.
            let lacks_lookup = peer.is_reachable() && peer.extension.is_none();
            self.has_successor_answer |= lacks_lookup;
            let is_silent = self.backoff_ends_ms.contains_key(&index)
                || (context.peers.neighbors().contains(&index) && !peer.is_reachable());
            if lacks_lookup || (is_silent && !is_repeated) {
                self.record_statuses(&[]);
            } else {
                let operation = Operation::LookUpReceipts(queries.clone());
                context.call_peer(index, Purpose::Lookup, operation, &extension);
                self.call_count += 1;
            }
        }
    }

    /// Returns what this relay knows of each upload, and denies those that it can.
    fn deny_uploads(
        &self,
        context: &mut Context,
        replication: &Replication,
        queries: impl Iterator<Item = Query>,
        ballot: Ballot,
    ) -> Vec<UploadStatus> {
        let running_receipts =
            BTreeSet::from_iter(self.running.iter().map(|lookup| lookup.upload.receipt));
        Vec::from_iter(queries.map(|query| {
            let mut status = deny_upload(context, &query, ballot);
            status.denies_write &= !replication.is_storing(query.receipt)
                && !running_receipts.contains(&query.receipt);
            status
        }))
    }

    fn queue_answer(&mut self, context: &mut Context, answer: PendingAnswer) {
        if !answer.statuses.iter().any(|status| status.denies_copy) {
            return self.send_answer(context, answer);
        }
        self.unsaved_answers.push(answer);
        self.start_save(context);
    }

    fn start_save(&mut self, context: &mut Context) {
        if self.saving_answers.is_empty() && !self.unsaved_answers.is_empty() {
            self.saving_answers = std::mem::take(&mut self.unsaved_answers);
            denials::start_save(context);
        }
    }

    fn send_answer(&mut self, context: &mut Context, answer: PendingAnswer) {
        match answer.receiver {
            Receiver::Peer { request_id: id } => {
                let result = Ok(encode_statuses(&answer.statuses));
                context.actions.push_back(Action::AnswerPeer { id, result });
            }
            Receiver::OwnRound { ballot } if ballot == self.ballot && self.awaits_own_answer => {
                self.finish_own_answer(&answer.statuses)
            }
            Receiver::OwnRound { .. } => {}
        }
    }

    fn finish_own_answer(&mut self, statuses: &[UploadStatus]) {
        self.record_statuses(statuses);
        (self.call_count, self.awaits_own_answer) = (self.call_count - 1, false);
    }

    /// Adds one relay's answer to the current round. A missing status says nothing.
    fn record_statuses(&mut self, statuses: &[UploadStatus]) {
        for (index, lookup) in self.running.iter_mut().enumerate() {
            (lookup.statuses).push(statuses.get(index).copied().unwrap_or_default());
        }
    }
}

impl Lookup {
    /// Returns whether the answers exclude every other commit with the normal delay, now and later.
    fn is_denied(&self, context: &Context) -> bool {
        let count_statuses = |is_counted: fn(&&UploadStatus) -> bool| {
            self.statuses.iter().filter(is_counted).count()
        };
        // A collector could otherwise hide the relays that have the first copy. A removed relay may still
        // be in the configuration.
        let min_count = 1 + context.settings.configured_peer_count.max(1);
        let hidden_count = min_count.saturating_sub(self.statuses.len());
        let removed_count = count_statuses(|status| status.follows_removal).min(1);
        let relay_count = self.statuses.len() + hidden_count.max(removed_count);
        let denial_count = count_statuses(|status| status.denies_write && status.denies_copy);
        // The configuration may lack relays that have joined.
        context.directive.is_some()
            && (count_statuses(|status| status.denies_write) == relay_count
                || count_statuses(|status| status.denies_copy) == relay_count
                || denial_count + 1 >= relay_count)
    }
}

fn answer_upload(context: &mut Context, id: u64, result: Result<Receipt, Refusal>) {
    let result = result.map_err(Into::into);
    (context.actions).push_back(Action::AnswerUpload { id, result });
}

/// Returns what this relay knows of an upload, apart from the attempts that it is still handling.
fn deny_upload(context: &mut Context, query: &Query, ballot: Ballot) -> UploadStatus {
    let (fingerprint, now_ms) = (truncate_receipt(query.receipt), context.now_ms());
    let mut status = UploadStatus {
        is_confirmed: context.receipts.contains(query.receipt),
        is_copied: shared_commits::has_copy(context, fingerprint),
        ..UploadStatus::default()
    };
    if status.is_copied && !status.is_confirmed {
        unconfirmed_copies::start_transfer(context, fingerprint);
    }
    let Some(time_ms) = query.first_attempt_ms else {
        return status;
    };
    status.follows_removal = context.shared_commits.has_removal_since(time_ms);
    if status.is_confirmed || status.is_copied {
        return status;
    }
    let is_latest = (context.denials).try_raise_ballot(fingerprint, ballot, now_ms);
    if context.record.get_role() != RelayRole::Member
        || !context.receipts.can_deny(fingerprint, time_ms, now_ms)
    {
        return status;
    }
    status.denies_write = shared_commits::knows_writes_since(context, time_ms)
        && !shared_commits::has_offer(context, fingerprint);
    if let Some(epoch) = query
        .epoch
        .filter(|&epoch| context.record.check_copy(epoch).is_ok())
        && is_latest
        && shared_commits::knows_copies_since(context, time_ms)
        && context.disk.find_failure(now_ms).is_none()
    {
        denials::record_denial(context, epoch, fingerprint);
        status.denies_copy = true;
    }
    status
}

fn encode_statuses(statuses: &[UploadStatus]) -> Bytes {
    let former_statuses = Vec::from_iter(statuses.iter().map(|status| match status {
        _ if status.is_confirmed => ReceiptStatus::Confirmed,
        _ if status.denies_write && !status.follows_removal => ReceiptStatus::Absent,
        _ => ReceiptStatus::Possible,
    }));
    [encode_message(&former_statuses), encode_message(&statuses)]
        .concat()
        .into()
}

fn decode_statuses(bytes: &Bytes) -> Option<Vec<UploadStatus>> {
    let (former_statuses, rest) = decode_message::<Vec<ReceiptStatus>>(bytes).ok()?;
    if let Ok((statuses, _)) = decode_message(&rest) {
        return Some(statuses);
    }
    let statuses = former_statuses.into_iter().map(|status| UploadStatus {
        is_confirmed: status == ReceiptStatus::Confirmed,
        denies_write: status == ReceiptStatus::Absent,
        ..UploadStatus::default()
    });
    Some(statuses.collect())
}
