//! The inputs and outputs of a [`SpoolState`](crate::SpoolState).

use asterism_envelope::{
    BatchQuery, DeliveryResult, EpochConfiguration, Receipt, RelayDirective, RetryQuery, Upload,
};
use asterism_protocol::append_to_batch;
use asterism_witness::{Verdict, VersionReport};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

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
    /// An [`Action::CallWitness`] has ended, with `None` after any error. A call without this event
    /// times out.
    WitnessResponse { id: u64, verdict: Option<Verdict> },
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
    /// Posts `report` to `witness`. A replica's certificate is from `ca_certificate`, or else from the
    /// system's roots.
    CallWitness {
        id: u64,
        witness: WitnessId,
        ca_certificate: Option<String>,
        report: VersionReport,
    },
    /// Executes a job where it may block.
    RunJob(Job),
}

/// A server that stores the versions of the relay's disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WitnessId {
    /// The collector that has sent a directive with this [`asterism_envelope::WitnessDirective::node_id`].
    Node(u16),
    /// The randomness replica with this base URL.
    Replica(String),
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
