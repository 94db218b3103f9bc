//! Asks the other relays about an upload that its client may have sent before.
//!
//! A duplicate links the reports of an upload, so a possible one waits for hours. The lookup avoids both:
//! if any relay has confirmed the upload, this one confirms it too and stores nothing. If no relay can
//! have stored it, it is a first copy with the normal delay. Only its client knows that no report of it
//! was ever sent in other bytes, and says so by stating its age.
//!
//! If exactly one relay cannot answer, a second round asks the others whether they have had a copy from it.
//! See [`crate::state::copied_uploads`].

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::{Receipt, RelayRole};
use bytes::Bytes;

use crate::message::{
    Operation, ReceiptDoubt, ReceiptQuery, ReceiptStatus, decode_message, encode_message,
};
use crate::replication::Replication;
use crate::state::context::{Context, Purpose};
use crate::state::peers::OWN_INDEX;
use crate::state::receipts::RecentReceipts;
use crate::{Action, PreparedUpload};

pub(crate) const LOOKUP_TIMEOUT_MS: i64 = 1000;
/// A relay that has not answered is not asked for this long, so that it delays few confirmations.
const BACKOFF_MS: i64 = 5000;
/// Further uploads are stored as repeats without a lookup.
const MAX_WAITING_BYTES: usize = 8 << 20;
/// An earlier attempt that is still on its way arrives within this time.
const PROMISE_LIFETIME_MS: i64 = 600_000;
/// An upload's age is from before its transfer, for which this many takeover delays are added.
const AGE_MARGIN_FACTOR: i64 = 2;

#[derive(Default)]
pub(crate) struct ReceiptLookup {
    /// The peer indexes of all other relays.
    peer_indexes: BTreeSet<usize>,
    /// When the last two relays left `peer_indexes`, together with their receipts.
    removal_times_ms: [Option<i64>; 2],
    /// By peer index.
    backoff_ends_ms: BTreeMap<usize, i64>,
    /// The uploads of the next round.
    waiting: Vec<Lookup>,
    waiting_bytes: usize,
    /// The uploads of the current round, which has one request to each relay.
    running: Vec<Lookup>,
    call_count: usize,
    /// Whether the current round is the second one of `running`.
    is_claiming: bool,
    /// The relays that have answered the first round.
    answered_indexes: Vec<usize>,
    /// The receipts that this relay has denied. Such an upload needs a lookup even without its flag.
    promises: RecentReceipts,
}

struct Lookup {
    request_id: u64,
    upload: PreparedUpload,
    /// Its first attempt was after this monotonic time. `None` if its client has stated no age.
    first_attempt_ms: Option<i64>,
    /// The highest answer so far.
    status: ReceiptStatus,
    /// Whether a relay is about to store it, or has given no reason for its doubt.
    is_pending: bool,
    /// The peer indexes of the relays that have answered, but cannot remember it.
    gap_indexes: Vec<usize>,
    removal_count: u8,
}

impl ReceiptLookup {
    pub fn set_relays(&mut self, context: &mut Context, names: &BTreeSet<String>) {
        let mut indexes =
            BTreeSet::from_iter(names.iter().map(|name| context.peers.intern_name(name)));
        indexes.remove(&OWN_INDEX);
        for _ in self.peer_indexes.difference(&indexes) {
            self.removal_times_ms = [Some(context.now_ms()), self.removal_times_ms[0]];
        }
        self.peer_indexes = indexes;
    }

    pub fn expire_promises(&mut self, now_ms: i64) {
        self.promises.expire_receipts(now_ms - PROMISE_LIFETIME_MS);
    }

    pub fn handle_upload(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        request_id: u64,
        mut upload: PreparedUpload,
    ) {
        upload.pool.is_repeat |= self.promises.contains(upload.receipt);
        if !upload.pool.is_repeat
            || context.receipts.contains(upload.receipt)
            || replication.is_storing(upload.receipt)
            || self.waiting_bytes + upload.batch.len() > MAX_WAITING_BYTES
        {
            return replication.handle_upload(context, request_id, upload);
        }
        let margin_ms = AGE_MARGIN_FACTOR * context.settings.get_takeover_delay_ms();
        let first_attempt_ms =
            (upload.age_s).map(|age_s| context.now_ms() - 1000 * i64::from(age_s) - margin_ms);
        let answer = self.find_answer(context, replication, upload.receipt, first_attempt_ms);
        self.waiting_bytes += upload.batch.len();
        let mut lookup = Lookup {
            request_id,
            upload,
            first_attempt_ms,
            status: ReceiptStatus::Absent,
            is_pending: false,
            gap_indexes: Vec::new(),
            removal_count: 0,
        };
        lookup.record_answer(OWN_INDEX, answer);
        self.waiting.push(lookup);
        self.advance_rounds(context, replication);
    }

    /// Answers another relay's [`Operation::LookUpReceipts`].
    pub fn answer_queries(
        &mut self,
        context: &Context,
        replication: &Replication,
        queries: Vec<ReceiptQuery>,
    ) -> Bytes {
        let now_ms = context.now_ms();
        let answers = queries.into_iter().map(|query| {
            let receipt = Receipt(query.receipt);
            match self.find_answer(
                context,
                replication,
                receipt,
                query.get_first_attempt_ms(now_ms),
            ) {
                (ReceiptStatus::Absent, doubt) if !self.promises.insert(receipt, now_ms) => (
                    ReceiptStatus::Possible,
                    ReceiptDoubt {
                        has_gap: true,
                        ..doubt
                    },
                ),
                answer => answer,
            }
        });
        let (statuses, doubts): (Vec<_>, Vec<_>) = answers.unzip();
        [encode_message(&statuses), encode_message(&doubts)]
            .concat()
            .into()
    }

    pub fn finish_call(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        peer_index: usize,
        response: Option<Bytes>,
    ) {
        match self.is_claiming {
            true => self.record_grants(peer_index, response),
            false => self.record_answers(context, peer_index, response),
        }
        self.call_count -= 1;
        self.advance_rounds(context, replication);
    }

    fn record_answers(&mut self, context: &Context, peer_index: usize, response: Option<Bytes>) {
        let answer = response.and_then(|bytes| decode_message::<Vec<ReceiptStatus>>(&bytes).ok());
        let answer = answer.filter(|(statuses, _)| statuses.len() == self.running.len());
        let Some((statuses, rest)) = answer else {
            (self.backoff_ends_ms).insert(peer_index, context.now_ms() + BACKOFF_MS);
            return;
        };
        self.answered_indexes.push(peer_index);
        let doubts = decode_message::<Vec<ReceiptDoubt>>(&rest).map_or(Vec::new(), |each| each.0);
        for (index, (lookup, status)) in self.running.iter_mut().zip(statuses).enumerate() {
            lookup.record_answer(
                peer_index,
                (status, doubts.get(index).copied().unwrap_or_default()),
            );
        }
    }

    fn record_grants(&mut self, peer_index: usize, response: Option<Bytes>) {
        let grants = response.and_then(|bytes| decode_message::<Vec<bool>>(&bytes).ok());
        let grants = grants.map_or(Vec::new(), |each| each.0);
        for (index, lookup) in self.running.iter_mut().enumerate() {
            lookup.record_grant(peer_index, grants.get(index) == Some(&true));
        }
    }

    /// Ends the current round if it has all answers, and starts the next.
    fn advance_rounds(&mut self, context: &mut Context, replication: &mut Replication) {
        while self.call_count == 0 {
            if !self.is_claiming {
                self.is_claiming = true;
                self.send_claims(context, replication);
                continue;
            }
            for lookup in std::mem::take(&mut self.running) {
                lookup.finish(context, replication);
            }
            if self.waiting.is_empty() {
                return;
            }
            (self.running, self.waiting_bytes) = (std::mem::take(&mut self.waiting), 0);
            self.send_queries(context);
        }
    }

    fn send_queries(&mut self, context: &mut Context) {
        let now_ms = context.now_ms();
        self.backoff_ends_ms.retain(|_, end_ms| now_ms < *end_ms);
        (self.is_claiming, self.answered_indexes) = (false, Vec::new());
        let queries = self.list_queries(now_ms);
        for &index in &self.peer_indexes {
            let peer = &context.peers[index];
            // A neighbor's polls show whether it is down, or of release 0.3.
            let is_unusable = context.peers.neighbors().contains(&index)
                && (!peer.is_reachable() || peer.extension.is_none());
            if !is_unusable && !self.backoff_ends_ms.contains_key(&index) {
                let operation = Operation::LookUpReceipts(queries.clone());
                context.call_peer(index, Purpose::Lookup, operation, &[]);
                self.call_count += 1;
            }
        }
    }

    /// Finishes the uploads that the first round has decided, and claims those that lack one answer.
    fn send_claims(&mut self, context: &mut Context, replication: &mut Replication) {
        // A collector could otherwise hide the relays that have the first copy.
        let min_count = context.settings.configured_peer_count.max(1);
        for mut lookup in std::mem::take(&mut self.running) {
            let peer_count = self.peer_indexes.len() + usize::from(lookup.removal_count);
            let answered_count = (self.answered_indexes.iter())
                .filter(|index| self.peer_indexes.contains(index))
                .count();
            let missing_count =
                peer_count.max(min_count) - answered_count + lookup.gap_indexes.len();
            match lookup.first_attempt_ms {
                Some(time_ms) if missing_count == 1 && lookup.may_be_absent() => {
                    let (receipt, now_ms) = (lookup.upload.receipt, context.now_ms());
                    lookup.status = ReceiptStatus::Absent;
                    let is_granted =
                        (context.copied_uploads).try_claim_upload(receipt, time_ms, now_ms);
                    lookup.record_grant(OWN_INDEX, is_granted);
                    if lookup.status == ReceiptStatus::Absent {
                        self.running.push(lookup);
                        continue;
                    }
                }
                _ if missing_count > 0 => {
                    lookup.status = lookup.status.max(ReceiptStatus::Possible)
                }
                _ => {}
            }
            lookup.finish(context, replication);
        }
        let queries = self.list_queries(context.now_ms());
        for &index in self.answered_indexes.iter().filter(|_| !queries.is_empty()) {
            context.call_peer(
                index,
                Purpose::Lookup,
                Operation::ClaimUploads(queries.clone()),
                &[],
            );
            self.call_count += 1;
        }
    }

    fn list_queries(&self, now_ms: i64) -> Vec<ReceiptQuery> {
        Vec::from_iter(self.running.iter().map(|lookup| {
            ReceiptQuery {
                receipt: lookup.upload.receipt.0,
                age_ms: (lookup.first_attempt_ms)
                    .map(|time_ms| (now_ms + LOOKUP_TIMEOUT_MS - time_ms) as u64),
            }
        }))
    }

    /// Returns what this relay knows of an upload whose attempts were all after `first_attempt_ms`.
    fn find_answer(
        &self,
        context: &Context,
        replication: &Replication,
        receipt: Receipt,
        first_attempt_ms: Option<i64>,
    ) -> (ReceiptStatus, ReceiptDoubt) {
        let Some(time_ms) = first_attempt_ms.filter(|_| !context.receipts.contains(receipt)) else {
            let status = match context.receipts.contains(receipt) {
                true => ReceiptStatus::Confirmed,
                false => ReceiptStatus::Possible,
            };
            return (status, ReceiptDoubt::default());
        };
        let mut lookups = self.waiting.iter().chain(&self.running);
        let removals =
            (self.removal_times_ms.iter()).filter(|&&removal_ms| removal_ms >= Some(time_ms));
        let doubt = ReceiptDoubt {
            is_pending: replication.is_storing(receipt)
                || lookups.any(|lookup| lookup.upload.receipt == receipt),
            has_gap: !(context.receipts).can_deny(receipt, time_ms, context.now_ms())
                || context.record.get_role() != RelayRole::Member,
            removal_count: removals.count() as u8,
        };
        match doubt == ReceiptDoubt::default() {
            true => (ReceiptStatus::Absent, doubt),
            false => (ReceiptStatus::Possible, doubt),
        }
    }
}

/// Answers another relay's [`Operation::ClaimUploads`].
pub(crate) fn answer_claims(context: &mut Context, queries: Vec<ReceiptQuery>) -> Bytes {
    let now_ms = context.now_ms();
    encode_message(&Vec::from_iter(queries.into_iter().map(|query| {
        query.get_first_attempt_ms(now_ms).is_some_and(|time_ms| {
            (context.copied_uploads).try_claim_upload(Receipt(query.receipt), time_ms, now_ms)
        })
    })))
}

impl ReceiptQuery {
    fn get_first_attempt_ms(&self, now_ms: i64) -> Option<i64> {
        self.age_ms
            .map(|age_ms| now_ms.saturating_sub_unsigned(age_ms))
    }
}

impl Lookup {
    fn record_answer(&mut self, peer_index: usize, (status, doubt): (ReceiptStatus, ReceiptDoubt)) {
        self.status = self.status.max(status);
        self.is_pending |= doubt.is_pending
            || (status == ReceiptStatus::Possible && doubt == ReceiptDoubt::default());
        self.gap_indexes.extend(doubt.has_gap.then_some(peer_index));
        self.removal_count = self.removal_count.max(doubt.removal_count);
    }

    fn may_be_absent(&self) -> bool {
        self.status != ReceiptStatus::Confirmed && !self.is_pending
    }

    /// The relay with a gap need not grant a claim, because each other relay has denied the upload itself.
    fn record_grant(&mut self, peer_index: usize, is_granted: bool) {
        if !is_granted && !self.gap_indexes.contains(&peer_index) {
            self.status = ReceiptStatus::Possible;
        }
    }

    fn finish(mut self, context: &mut Context, replication: &mut Replication) {
        let id = self.request_id;
        if self.status == ReceiptStatus::Confirmed {
            let result = Ok(self.upload.receipt);
            return (context.actions).push_back(Action::AnswerUpload { id, result });
        }
        self.upload.is_first_copy = self.status == ReceiptStatus::Absent;
        self.upload.pool.is_repeat = !self.upload.is_first_copy;
        replication.handle_upload(context, id, self.upload);
    }
}
