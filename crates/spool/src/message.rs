//! The messages between relays. Each is `u8(version) || postcard(content) || file bytes`.

use std::collections::BTreeSet;

use asterism_envelope::DiskVersion;
use asterism_protocol::Epoch;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::PeerError;
use crate::data::mix::Recipe;
use crate::data::receipts::Fingerprint;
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
    /// Releases up to 0.4.0-dev send it to the successor without a copy of a commit. It has no effect.
    RecordCommit(CommitNotice),
    /// Like [`Self::WriteSegment`] for a new segment, with only its header as the file bytes. The peer
    /// builds the rest from its own files, or answers [`NEEDS_PAGES`].
    BuildSegment { id: FileId, recipe: Recipe },
    /// Like [`Self::Poll`]. The answer has [`ListChanges`] instead of its `files`, or is [`NEEDS_LIST`].
    PollChanges(FileChanges),
    /// Asks any relay for a [`ReceiptStatus`] of each upload. With a [`LookupExtension`] as the file bytes,
    /// a message with an [`UploadStatus`] of each follows, except from release 0.4.0-dev.
    LookUpReceipts(Vec<ReceiptQuery>),
    /// Asks for the `Option<u32>` of envelopes in a file that is too damaged to show them.
    CountEnvelopes { id: FileId, size_bytes: u64 },
    /// Like [`Self::AppendJournal`], for a receiver that sends a [`FingerprintStatus`].
    AppendCommits {
        prefix: FilePrefix,
        offset: u64,
        uploads: AppendedUploads,
    },
    /// Asks for [`RecoveredCommits`], and ends the appends of the sender's earlier processes.
    RecoverCommits { process_id: u64 },
    /// Is answered once the witnesses have a version of the peer's disk that has this part of a journal.
    AwaitWitnesses(FilePrefix),
    /// Ends the appends to a journal, and asks for those of `fingerprints` that the peer may have stored.
    /// None was sent before `age_ms`.
    AbortJournal {
        id: FileId,
        age_ms: u64,
        fingerprints: Vec<Fingerprint>,
    },
}

/// Orders the lookups of an upload. A first attempt has 0.
pub(crate) type Ballot = u64;

/// The uploads in the file bytes of an append.
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendedUploads {
    /// The sender's own, and the last [`FingerprintStatus::sender_process_id`] that it has received.
    pub process_ids: [u64; 2],
    pub commits: Vec<CommitUploads>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitUploads {
    /// The number of envelopes in the journal after this commit.
    pub envelope_count: u32,
    pub uploads: Vec<(Fingerprint, Ballot)>,
    /// Whether no denial applies: it has the long delay, or the other successor has stored it.
    pub is_unconditional: bool,
}

/// A commit that one relay has sent to another.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SharedCommit {
    pub prefix: FilePrefix,
    pub fingerprints: Vec<Fingerprint>,
    /// Whether the relay that has this entry wrote the commit. Otherwise it has stored a copy.
    pub is_writer: bool,
    /// Whether the writer has given the receipts.
    pub is_confirmed: bool,
}

/// What a relay keeps in memory for a neighbor that restarts.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecoveredCommits {
    pub commits: Vec<SharedCommit>,
    /// The neighbor's last one. `None` if `commits` may lack any that it had not saved.
    pub coverage: Option<Coverage>,
    /// Its recent denials, which a neighbor lacks if it was down, is new or has a new disk.
    pub denials: Vec<(Fingerprint, Ballot)>,
}

/// The period of which a relay knows all its uploads and copies. The times are in milliseconds. A message
/// has them relative to its sender's present.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub start_ms: i64,
    /// When a relay was last removed. Any earlier removal precedes `start_ms`.
    pub removal_ms: i64,
    /// A hash of its disk ID and of the names of its neighbors.
    pub context_hash: u32,
}

/// The part of a poll's answer that release 0.4.0-dev ignores and does not send.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FingerprintStatus {
    /// That of the sender's last [`Operation::RecoverCommits`].
    pub sender_process_id: u64,
    /// Whether it has saved all fingerprints but those of the last seconds.
    pub is_saved: bool,
    /// `None` until it has recovered the commits of its earlier processes.
    pub coverage: Option<Coverage>,
    /// Its recent commits for which it has given the receipts.
    pub confirmed_prefixes: Vec<FilePrefix>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LookupExtension {
    pub ballot: Ballot,
    /// One for each [`ReceiptQuery`].
    pub epochs: Vec<Epoch>,
}

/// What a relay knows of an upload. The default says nothing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UploadStatus {
    pub is_confirmed: bool,
    /// It has stored a copy, which it or the writer delivers.
    pub is_copied: bool,
    /// It has not sent the upload to a successor, and will not without a lookup of its own.
    pub denies_write: bool,
    /// It has stored no copy, and durably refuses one with a lower ballot.
    pub denies_copy: bool,
    /// A relay was removed after the first attempt.
    pub follows_removal: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReceiptQuery {
    pub receipt: [u8; 32],
    /// No attempt of the upload is older. `None` if that is unknown.
    pub age_ms: Option<u64>,
}

/// The form of an [`UploadStatus`] in release 0.4.0-dev.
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

/// A message with a list of [`CommitNotice`] follows it, which is empty since release 0.4.0. Then come a
/// [`PollExtension`], and each of its skipped fields.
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
    /// `None` from release 0.4.0-dev.
    #[serde(skip)]
    pub fingerprints: Option<FingerprintStatus>,
    /// Release 0.4.0-dev ignores it and does not send it.
    #[serde(skip)]
    pub witness_status: Option<WitnessStatus>,
}

/// How far another relay can rely on a relay's disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct WitnessStatus {
    /// Whether its start cannot have hidden a loss.
    pub is_verified: bool,
    /// Whether its peers have restored their copies since it last lost data.
    pub is_synchronized: bool,
    /// The age of the last version that its witnesses have. `None` while they take none.
    pub lag_ms: Option<u32>,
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

pub(crate) fn encode_poll_response(response: &PollResponse, extension: &PollExtension) -> Bytes {
    let messages = [
        encode_message(response),
        encode_message(&Vec::<CommitNotice>::new()),
        encode_message(extension),
        encode_message(&extension.cluster_id),
        encode_message(&extension.fingerprints),
        encode_message(&extension.witness_status),
    ];
    messages.concat().into()
}

pub(crate) fn decode_poll_response(bytes: &Bytes) -> Option<(PollResponse, Option<PollExtension>)> {
    let (response, rest) = decode_message(bytes).ok()?;
    let (_, rest) = decode_message::<Vec<CommitNotice>>(&rest).ok()?;
    let extension = decode_message(&rest).ok().map(|(extension, rest)| {
        let (cluster_id, rest) = decode_message(&rest).unwrap_or_default();
        let (fingerprints, rest) = decode_message(&rest).unwrap_or_default();
        let (witness_status, _) = decode_message(&rest).unwrap_or_default();
        PollExtension {
            cluster_id,
            fingerprints,
            witness_status,
            ..extension
        }
    });
    Some((response, extension))
}
