//! Asks the other relays about an upload that its client may have sent before.
//!
//! A duplicate links the reports of an upload, so a possible one waits for hours. The lookup avoids both:
//! if any relay has confirmed the upload, this one confirms it too and stores nothing. If no relay can
//! have stored it, it is a first copy with the normal delay. Only its client knows that no report of it
//! was ever sent in other bytes, and says so by stating its age.

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::{Receipt, RelayRole};
use bytes::Bytes;

use crate::message::{Operation, ReceiptQuery, ReceiptStatus, decode_message, encode_message};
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
    /// When a relay last left `peer_indexes`, together with its receipts.
    removal_ms: Option<i64>,
    /// By peer index.
    backoff_ends_ms: BTreeMap<usize, i64>,
    /// The uploads of the next round.
    waiting: Vec<Lookup>,
    waiting_bytes: usize,
    /// The uploads of the current round, which has one request to each relay.
    running: Vec<Lookup>,
    call_count: usize,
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
}

impl ReceiptLookup {
    pub fn set_relays(&mut self, context: &mut Context, names: &BTreeSet<String>) {
        let mut indexes =
            BTreeSet::from_iter(names.iter().map(|name| context.peers.intern_name(name)));
        indexes.remove(&OWN_INDEX);
        if !self.peer_indexes.is_subset(&indexes) {
            self.removal_ms = Some(context.now_ms());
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
        let status = self.find_status(context, replication, upload.receipt, first_attempt_ms);
        self.waiting_bytes += upload.batch.len();
        self.waiting.push(Lookup {
            request_id,
            upload,
            first_attempt_ms,
            status,
        });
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
        let statuses = Vec::from_iter(queries.into_iter().map(|query| {
            let first_attempt_ms = query
                .age_ms
                .map(|age_ms| now_ms.saturating_sub_unsigned(age_ms));
            let receipt = Receipt(query.receipt);
            match self.find_status(context, replication, receipt, first_attempt_ms) {
                ReceiptStatus::Absent if !self.promises.insert(receipt, now_ms) => {
                    ReceiptStatus::Possible
                }
                status => status,
            }
        }));
        encode_message(&statuses)
    }

    pub fn finish_call(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        peer_index: usize,
        response: Option<Bytes>,
    ) {
        let statuses = response.and_then(|bytes| decode_message::<Vec<ReceiptStatus>>(&bytes).ok());
        let statuses = statuses.map(|(statuses, _)| statuses).unwrap_or_default();
        if statuses.is_empty() {
            (self.backoff_ends_ms).insert(peer_index, context.now_ms() + BACKOFF_MS);
        }
        for (index, lookup) in self.running.iter_mut().enumerate() {
            let status = statuses.get(index).copied();
            lookup.status = lookup.status.max(status.unwrap_or(ReceiptStatus::Possible));
        }
        self.call_count -= 1;
        self.advance_rounds(context, replication);
    }

    /// Ends the current round if it has all answers, and starts the next.
    fn advance_rounds(&mut self, context: &mut Context, replication: &mut Replication) {
        while self.call_count == 0 {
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
        let queries = Vec::from_iter(self.running.iter().map(|lookup| {
            ReceiptQuery {
                receipt: lookup.upload.receipt.0,
                age_ms: (lookup.first_attempt_ms)
                    .map(|time_ms| (now_ms + LOOKUP_TIMEOUT_MS - time_ms) as u64),
            }
        }));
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
        // A collector could otherwise hide the relay that has the first copy.
        let min_count = context.settings.configured_peer_count.max(1);
        if self.call_count < self.peer_indexes.len().max(min_count) {
            (self.running.iter_mut()).for_each(|lookup| lookup.status = ReceiptStatus::Possible);
        }
    }

    /// Returns what this relay knows of an upload whose attempts were all after `first_attempt_ms`.
    fn find_status(
        &self,
        context: &Context,
        replication: &Replication,
        receipt: Receipt,
        first_attempt_ms: Option<i64>,
    ) -> ReceiptStatus {
        if context.receipts.contains(receipt) {
            return ReceiptStatus::Confirmed;
        }
        let mut lookups = self.waiting.iter().chain(&self.running);
        let is_absent = first_attempt_ms.is_some_and(|time_ms| {
            context
                .receipts
                .can_deny(receipt, time_ms, context.now_ms())
                && self.removal_ms < Some(time_ms)
                && context.record.get_role() == RelayRole::Member
                && !replication.is_storing(receipt)
                && !lookups.any(|lookup| lookup.upload.receipt == receipt)
        });
        match is_absent {
            true => ReceiptStatus::Absent,
            false => ReceiptStatus::Possible,
        }
    }
}

impl Lookup {
    fn finish(mut self, context: &mut Context, replication: &mut Replication) {
        let id = self.request_id;
        if self.status == ReceiptStatus::Confirmed {
            let result = Ok(self.upload.receipt);
            return (context.actions).push_back(Action::AnswerUpload { id, result });
        }
        self.upload.pool.is_repeat = self.status != ReceiptStatus::Absent;
        replication.handle_upload(context, id, self.upload);
    }
}
