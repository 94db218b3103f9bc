//! The inputs and outputs of a [`SpoolState`](crate::SpoolState).

use asterism_envelope::{
    BatchQuery, DeliveryResult, EpochConfiguration, Receipt, RelayDirective, RetryQuery, Upload,
};
use asterism_protocol::append_to_batch;
use bytes::Bytes;

use crate::data::Pool;
use crate::message::Ballot;
use crate::{Job, JobOutput, PeerError, UploadFailure};

/// The readings of a relay's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Never decreases within a process.
    pub monotonic_ms: u64,
    /// May be wrong, or jump.
    pub unix_ms: u64,
}

impl Now {
    /// Returns the Unix time minus the monotonic time.
    pub(crate) fn get_offset_ms(self) -> i64 {
        self.unix_ms as i64 - self.monotonic_ms as i64
    }
}

/// An input. The caller chooses the `id` of a request, and repeats that of an [`Action`].
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Event {
    /// The time of [`SpoolState::get_timeout_ms`](crate::SpoolState::get_timeout_ms) has come.
    Timeout,
    /// The relay has fetched this configuration, or starts to give it to its clients.
    Configuration(EpochConfiguration),
    /// A collector has answered the report that was sent at the monotonic time `requested_ms`.
    Directive {
        directive: Box<RelayDirective>,
        requested_ms: u64,
    },
    /// A collector's answer has just arrived with this reading of its clock.
    CollectorTime { unix_ms: u64 },
    /// A client asks to store `upload`.
    Upload { id: u64, upload: PreparedUpload },
    /// The [`Action::CallPeer`] of another relay has arrived.
    PeerRequest { id: u64, request: Bytes },
    /// An [`Action::CallPeer`] has ended, with `None` after any error. A call without this event
    /// times out.
    PeerResponse { id: u64, response: Option<Bytes> },
    /// An [`Action::Deliver`] has ended, with `None` after any error or a timeout.
    DeliveryResponse {
        id: u64,
        result: Option<DeliveryResult>,
    },
    /// An [`Action::RunJob`] has ended.
    JobCompleted(JobOutput),
}

/// An output. Actions may complete in any order.
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Action {
    /// Answers an [`Event::Upload`].
    AnswerUpload {
        id: u64,
        result: Result<Receipt, UploadFailure>,
    },
    /// Answers an [`Event::PeerRequest`].
    AnswerPeer {
        id: u64,
        result: Result<Bytes, PeerError>,
    },
    /// Sends the concatenation of `request` to the relay named `peer`, confidentially.
    CallPeer {
        id: u64,
        peer: String,
        request: Vec<Bytes>,
    },
    /// Posts a `batch` of length-prefixed envelopes to a collector.
    Deliver {
        id: u64,
        query: BatchQuery,
        batch: Bytes,
    },
    /// Executes a job where it may block.
    RunJob(Job),
}

/// An upload in the spool's own framing, which allows any count and any sizes of envelopes.
pub struct PreparedUpload {
    pub(crate) pool: Pool,
    pub(crate) receipt: Receipt,
    pub(crate) source: u64,
    /// See [`RetryQuery::age_s`].
    pub(crate) age_s: Option<u32>,
    /// That of the lookup which has found no earlier copy.
    pub(crate) ballot: Ballot,
    pub(crate) envelope_count: u32,
    /// The envelopes, each with its length prefix.
    pub(crate) batch: Bytes,
}

impl PreparedUpload {
    /// Hashes and copies `upload`. `source` is equal for the uploads of one network, and stays in
    /// memory.
    pub fn new(upload: Upload<'_>, retry: Option<RetryQuery>, source: u64) -> Self {
        let envelope_count = upload.split_envelopes().count();
        let mut batch = Vec::with_capacity(upload.envelopes.len() + 2 * envelope_count);
        for envelope in upload.split_envelopes() {
            append_to_batch(&mut batch, envelope);
        }
        Self {
            pool: Pool {
                epoch: upload.epoch,
                is_repeat: upload.is_repeat,
            },
            receipt: upload.compute_receipt(),
            source,
            age_s: retry.map(|retry| retry.age_s),
            ballot: 0,
            envelope_count: envelope_count as u32,
            batch: batch.into(),
        }
    }
}
