//! The messages between relays. Each is `u8(version) || postcard(content) || file bytes`.

use std::collections::BTreeSet;

use asterism_envelope::DiskVersion;
use asterism_protocol::Epoch;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::PeerError;
use crate::data::mix::Recipe;
use crate::data::{FileId, FilePrefix};

/// Limit on a request: a segment that was nearly complete, with a journal that exceeded its size.
pub const MAX_PEER_REQUEST_BYTES: usize = 32 << 20;

pub(crate) const VERSION: u8 = 2;
/// The answer to an [`Operation::BuildSegment`] whose receiver cannot build the same bytes.
pub(crate) const NEEDS_PAGES: Bytes = Bytes::from_static(&[VERSION, 1]);
/// The answer to an [`Operation::PollChanges`] whose list its receiver does not have.
pub(crate) const NEEDS_LIST: Bytes = Bytes::from_static(&[VERSION, 2]);

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub sender: String,
    pub receiver: String,
    /// See [`asterism_envelope::SpoolReport::is_forwarding`].
    pub is_forwarding: bool,
    pub operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Asks for a [`PollResponse`] about the sender's files.
    Poll(Vec<FileId>),
    /// The file bytes start at `offset`, and end with the last envelope of `prefix`.
    AppendJournal { prefix: FilePrefix, offset: u64 },
    /// The file bytes are a whole segment. The sender of a new one has not stored it yet.
    WriteSegment { id: FileId, is_new: bool },
    /// The cluster has committed these envelopes.
    Release(Vec<FilePrefix>),
    /// The file bytes start at `offset` of a stored segment of `size_bytes`. Only the answer to the last
    /// part confirms a copy.
    WriteSegmentPart {
        id: FileId,
        offset: usize,
        size_bytes: usize,
    },
    /// For the successor without a copy of the commit.
    RecordCommit(CommitNotice),
    /// Like [`Self::WriteSegment`] for a new segment, with only its header as the file bytes. The peer
    /// builds the rest from its own files, or answers [`NEEDS_PAGES`].
    BuildSegment { id: FileId, recipe: Recipe },
    /// Like [`Self::Poll`]. The answer has [`ListChanges`] instead of its `files`, or is [`NEEDS_LIST`].
    PollChanges(FileChanges),
    /// Asks any relay for a [`ReceiptStatus`] of each upload.
    LookUpReceipts(Vec<ReceiptQuery>),
    /// Asks for the `Option<u32>` of envelopes in a file that is too damaged to show them.
    CountEnvelopes { id: FileId, size_bytes: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReceiptQuery {
    pub receipt: [u8; 32],
    /// No attempt of the upload is older. `None` if that is unknown.
    pub age_ms: Option<u64>,
}

/// What a relay knows of an upload. The highest answer of all relays counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ReceiptStatus {
    /// It has not stored the upload, and will not without a lookup of its own.
    Absent,
    Possible,
    Confirmed,
}

/// How the sender's files differ from those of the answer `list_id`. The IDs are sorted.
#[derive(Serialize, Deserialize)]
pub(crate) struct FileChanges {
    pub list_id: u64,
    pub added: Vec<FileId>,
    pub removed: Vec<FileId>,
}

/// Says that `prefix` of a journal was durable on two disks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CommitNotice {
    pub prefix: FilePrefix,
    /// Each version is from before the creation of the journal.
    pub disks: [DiskVersion; 2],
}

/// A message with a list of [`CommitNotice`] follows it, then a [`PollExtension`], and then its
/// [`PollExtension::cluster_id`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PollResponse {
    pub status: PeerStatus,
    /// The sender's instance, if all that the peer held when it first saw it ready has a copy.
    pub replicated_instance_id: Option<u64>,
    /// The latest version of the sender's disk that the peer has seen.
    pub sender_disk: Option<DiskVersion>,
    pub files: Vec<FileStatus>,
}

/// The part of a poll's answer that release 0.3 ignores and does not send.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PollExtension {
    /// How long its uploads wait for their confirmation. `None` while it takes none.
    pub confirmation_ms: Option<u32>,
    /// The reading of its system clock.
    pub unix_ms: u64,
    /// `None` if it keeps no list for the sender.
    pub list_changes: Option<ListChanges>,
    /// The cluster that its spool belongs to. Release 0.4.0-dev ignores it and does not send it.
    #[serde(skip)]
    pub cluster_id: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListChanges {
    pub list_id: u64,
    /// The statuses that differ from the previous answer, with their indexes in the sorted list.
    pub statuses: Vec<(usize, FileStatus)>,
}

/// What a relay tells another about itself.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    /// Random for each start, and for each loss of data.
    pub instance_id: u64,
    pub disk: DiskVersion,
    /// Whether the cluster has committed its disk, and it has read the files of earlier processes.
    pub is_ready: bool,
    pub is_leaving: bool,
    /// Whether collectors and its disk work, and it keeps to its schedule.
    pub can_deliver: bool,
    pub has_space: bool,
    pub is_disk_slow: bool,
    pub reaches_all_peers: bool,
    /// The epochs of which it takes copies.
    pub accepted_epochs: BTreeSet<Epoch>,
}

/// What a relay tells another about a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileStatus {
    pub held_count: u32,
    pub released_count: u32,
    /// Whether it forwards the envelopes or is about to, from this file or from its replacement.
    pub is_claimed: bool,
}

pub(crate) fn encode_message(message: &impl Serialize) -> Bytes {
    let bytes = postcard::to_extend(message, vec![VERSION]);
    bytes.expect("messages have an encoding").into()
}

/// Returns the content and the file bytes.
pub(crate) fn decode_message<T: DeserializeOwned>(bytes: &Bytes) -> Result<(T, Bytes), PeerError> {
    let Some((&VERSION, rest)) = bytes.split_first() else {
        return Err(PeerError::Version(bytes.first().copied()));
    };
    let (content, payload) = postcard::take_from_bytes(rest)?;
    Ok((content, bytes.slice_ref(payload)))
}

pub(crate) fn encode_poll_response(
    response: &PollResponse,
    notices: &[CommitNotice],
    extension: &PollExtension,
) -> Bytes {
    let messages = [
        encode_message(response),
        encode_message(&notices),
        encode_message(extension),
        encode_message(&extension.cluster_id),
    ];
    messages.concat().into()
}

pub(crate) fn decode_poll_response(
    bytes: &Bytes,
) -> Option<(PollResponse, Vec<CommitNotice>, Option<PollExtension>)> {
    let (response, rest) = decode_message(bytes).ok()?;
    let (notices, rest) = decode_message(&rest).ok()?;
    let extension = decode_message(&rest)
        .ok()
        .map(|(extension, rest)| PollExtension {
            cluster_id: decode_message(&rest).ok().and_then(|(id, _)| id),
            ..extension
        });
    Some((response, notices, extension))
}
