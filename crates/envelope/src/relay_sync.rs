//! What a relay and the cluster tell each other, so that an epoch closes only after its confirmed
//! envelopes have arrived.
//!
//! A relay posts a [`RelaySync`] as JSON to [`RELAY_SYNC_PATH`](crate::RELAY_SYNC_PATH), and gets a
//! [`RelayDirective`]. The directive names relays, never their addresses: a relay resolves each name
//! among the peers of its own configuration, so a collector cannot direct copies to another host.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::{EnvelopeKey, RelayReport};

/// The number of relays that may receive one relay's copies.
pub const SUCCESSOR_COUNT: usize = 2;

/// The request of a relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySync {
    /// Its health. `report.name` is its identity, and must survive restarts and disk replacements.
    pub report: RelayReport,
    /// The state of its disk.
    pub spool: SpoolReport,
    /// The [`RelayDirective::version`] that it has stored. It ignores every lower one.
    pub directive_version: u64,
    /// The [`RelayDirective::peers`] that it has stored, which a recovery of the cluster may have lost.
    pub directive_peers: Vec<String>,
    /// A durable [`DiskVersion::version`] from a release without witnesses, and otherwise 0.
    pub checked_disk_version: u64,
    /// Its failure domain, or empty.
    #[serde(default)]
    pub zone: String,
    /// Those [`RelayDirective::former_peers`] of `directive_version` with which it shares no file.
    #[serde(default)]
    pub unused_peers: BTreeSet<String>,
    /// Whether it drains the epochs of named schedules. Release 0.3 does not.
    #[serde(default)]
    pub supports_schedules: bool,
    /// The cluster that its spool belongs to.
    #[serde(default)]
    pub cluster: ClusterIdentity,
    /// The time by which it announces epochs. 0 until a collector has answered, and from release 0.4.0-dev.
    #[serde(default)]
    pub unix_ms: u64,
}

/// What a spool knows of its cluster. It is empty until the spool has followed a directive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// The last [`RelayDirective::cluster_id`] that was present.
    pub id: Option<u64>,
    /// The keys of the epochs that the spool knows. They identify a cluster that has no ID yet, or has
    /// lost it in a restore.
    pub envelope_keys: Vec<EnvelopeKey>,
    /// Its disk IDs before each loss of data, and without an `id` its neighbors'. They serve the same purpose
    /// once the epochs of `envelope_keys` have closed.
    #[serde(default)]
    pub disk_ids: Vec<u64>,
}

impl ClusterIdentity {
    /// Returns whether `directive` is from another cluster, so that the relay must ignore all of it.
    pub fn is_foreign(&self, directive: &RelayDirective) -> bool {
        let has_known_key = |state: &RelayEpochState| {
            (state.get_key()).is_some_and(|key| self.envelope_keys.contains(&key))
        };
        // A collector of release 0.4.0-dev answers every relay.
        (directive.is_foreign)
            .unwrap_or_else(|| self.id.is_some() && !directive.epochs.values().any(has_known_key))
    }
}

impl RelaySync {
    /// A collector refuses a longer body.
    pub const MAX_SIZE_BYTES: usize = 64 << 10;
    /// A collector refuses a longer name or zone, and an empty name.
    pub const MAX_NAME_SIZE_BYTES: usize = 400;
}

/// The state of a relay's spool. Each claim is durable before it is reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SpoolReport {
    /// Random. It is replaced when the disk is empty, or is found to be damaged or old.
    pub disk_id: u64,
    /// See [`DiskVersion::version`].
    pub disk_version: u64,
    /// False from the start of a new disk ID until each of [`RelayDirective::peers`] has answered, and has
    /// copied again or delivered every envelope whose other copy was on this relay. The relay counts as
    /// missing meanwhile. For a release without witnesses, it is false after a boot too.
    pub is_synchronized: bool,
    /// For each peer that is down, an ID of this outage. None changes while `is_synchronized` is
    /// false, so a disk that has the committed ID has every copy that it shared with that peer.
    /// Only a release without witnesses sends any.
    pub outage_ids: BTreeMap<String, u32>,
    /// The draining epochs whose uploads and copies it refuses for good, and of which it holds no
    /// undelivered envelope, neither its own nor a copy.
    pub drained_epochs: BTreeSet<Epoch>,
    /// The epochs of which it has a file or may still write one. Leaving out a closed epoch confirms
    /// its deletion.
    pub stored_epochs: BTreeSet<Epoch>,
    /// The stored epochs with confirmed envelopes that no relay can deliver, because the
    /// cluster lacks their key. Envelopes that a close deletes do not count, because a peer
    /// may have delivered them, and the cluster knows whether one has.
    pub lost_epochs: BTreeSet<Epoch>,
    /// True if its role is [`RelayRole::Leaving`] or [`RelayRole::Removed`], which a recovery of the
    /// cluster may have lost.
    pub is_removed: bool,
    /// True if its role is [`RelayRole::Leaving`] and it has no file with envelopes.
    pub has_handed_over: bool,
    /// Its peers, once every envelope that it held when they last changed is delivered or has a copy
    /// on one of them. This completes the handover of a relay that was removed by force.
    pub copy_holders: Option<BTreeSet<String>>,
    /// Whether it can deliver the files that it shares with any peer. Only such a report delays a
    /// takeover, because a relay that gets no answers still sends requests.
    pub is_forwarding: bool,
    /// Whether it would confirm an upload now.
    pub accepts_uploads: bool,
    /// True while envelopes wait because it has fewer than `min_sources` sources.
    pub is_below_min_sources: bool,
    /// Its own undelivered envelopes, padding included. It is sampled once per `max_delay`,
    /// reported one period later, and rounded by [`Self::round_envelope_count`].
    pub waiting_envelope_count: u64,
    /// The revision that its batches name.
    pub revision: u32,
}

impl SpoolReport {
    /// Rounds a nonzero `count` up to a power of two of at least 1,024, which hides single uploads.
    pub fn round_envelope_count(count: u64) -> u64 {
        match count {
            0 => 0,
            _ => count.next_power_of_two().max(1024),
        }
    }
}

/// How far a relay's disk had advanced. A disk that is behind it was restored from a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskVersion {
    /// See [`SpoolReport::disk_id`].
    pub disk_id: u64,
    /// It grows once per second, and not with writes, which would show the times of uploads.
    pub version: u64,
}

impl DiskVersion {
    /// Returns whether it is a later version of the same disk as `other`.
    pub fn is_after(self, other: Self) -> bool {
        self.disk_id == other.disk_id && self.version > other.version
    }
}

/// The cluster's committed state, as far as it concerns one relay. A relay stores and uses it as a
/// unit: `successors` is valid only for the listed `epochs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayDirective {
    /// Identifies the cluster, once all its nodes are upgraded.
    #[serde(default)]
    pub cluster_id: Option<u64>,
    /// Whether the spool belongs to another cluster. All other fields are empty then, and the cluster
    /// has ignored the report. `None` from release 0.4.0-dev.
    #[serde(default)]
    pub is_foreign: Option<bool>,
    /// The version of the cluster's metadata. A lower one comes from a collector that lags.
    pub version: u64,
    /// The reported disk, with its highest version that the answering node has seen.
    pub disk: Option<DiskVersion>,
    /// Always 0. Releases up to 0.4.0-dev require the field.
    pub checked_disk_version: u64,
    /// A [`RelaySync::checked_disk_version`] of the reported disk from after the last change of
    /// `outage_ids`, or 0. A disk that is not behind it knows which peers were down.
    pub committed_disk_version: u64,
    /// The role of the reported name and disk.
    pub role: RelayRole,
    /// The committed value of [`SpoolReport::is_synchronized`].
    pub is_synchronized: bool,
    /// Whether it has lost a disk with envelopes whose other copies its peers have yet to restore.
    pub has_unrestored_epochs: bool,
    /// The committed value of [`SpoolReport::outage_ids`]. The relay need not synchronize with a
    /// peer for which it has the same ID.
    pub outage_ids: BTreeMap<String, u32>,
    /// The only relays that may receive its copies, in order of preference: at most
    /// [`SUCCESSOR_COUNT`] members that follow it in the ring, in different zones if possible.
    pub successors: Vec<String>,
    /// The relays with which it may share copies of an epoch that is not closed: its successors, its
    /// predecessors and their successors, and those of earlier rings unless removed. It takes copies
    /// only from these.
    pub peers: BTreeSet<String>,
    /// Those of `peers` that remain only from earlier rings, until neither side has a shared file.
    #[serde(default)]
    pub former_peers: BTreeSet<String>,
    /// Every relay that may have stored an upload and is not removed, for the lookup of receipts.
    #[serde(default)]
    pub relays: BTreeSet<String>,
    /// The committed disk ID of each of `peers` that lacks no copies of a lost disk.
    pub intact_peer_disk_ids: BTreeMap<String, u64>,
    /// Its former peers that were removed by force, until their copies exist elsewhere.
    pub removed_peers: BTreeSet<String>,
    /// For each of `peers` that has sent the answering process a report with
    /// [`SpoolReport::is_forwarding`], the time since the last one. It is not committed, and changes
    /// within a `version`.
    pub peer_idle_ms: BTreeMap<String, u64>,
    /// Every epoch that takes batches, and each of [`SpoolReport::stored_epochs`] that is closed.
    /// Any other epoch is unknown: the relay neither admits nor deletes it.
    pub epochs: BTreeMap<Epoch, RelayEpochState>,
    /// The epochs that are not closed, and of which both copies of an envelope may be lost. One that
    /// `epochs` lacks was stopped by a recovery.
    pub incomplete_epochs: BTreeSet<Epoch>,
    /// Those of [`SpoolReport::lost_epochs`] whose incident the cluster's operator has acknowledged.
    #[serde(default)]
    pub acknowledged_losses: BTreeSet<Epoch>,
    /// `None` from release 0.4.0-dev, whose collectors are no witnesses.
    #[serde(default)]
    pub witnesses: Option<WitnessDirective>,
}

/// The servers to which a relay may report the versions of its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessDirective {
    /// The answering node.
    pub node_id: u16,
    /// All nodes of the cluster, in order of preference.
    pub node_ids: Vec<u16>,
    /// The base URLs of the randomness replicas. A report tells a server nothing that the collector does not
    /// learn, so the collector may choose them.
    pub replica_urls: Vec<String>,
    /// The replicas' CA as PEM. `None` if they use plain HTTP or publicly trusted certificates.
    pub replica_ca_certificate: Option<String>,
}

/// A relay's membership in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayRole {
    /// The cluster has not committed this name with this disk. The relay takes no uploads or copies,
    /// and takes part in no resynchronization, on either side. It still delivers.
    #[default]
    Joining,
    /// It is in the ring.
    Member,
    /// The operator has removed it. It takes no uploads or copies, and delivers all that it holds.
    Leaving,
    /// It has handed over, or was removed by force. It delivers whatever it still holds.
    Removed,
}

/// What the cluster does with the batches of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayEpochState {
    /// It takes envelopes for this key, from the epoch's start.
    Open(EnvelopeKey),
    /// It still takes them, and waits for the relays to report the epoch as drained.
    Draining(EnvelopeKey),
    /// It will never take one again.
    Closed,
}

impl RelayEpochState {
    /// Returns `None` for a closed epoch.
    pub fn get_key(self) -> Option<EnvelopeKey> {
        match self {
            Self::Open(key) | Self::Draining(key) => Some(key),
            Self::Closed => None,
        }
    }
}

/// A collector's answer to a batch, in [`VERDICT_HEADER`](crate::VERDICT_HEADER). A batch without
/// one must be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryResult {
    /// Every valid report is durable.
    Committed,
    /// As [`Self::Committed`], with the revision that the cluster had after the batch arrived.
    CommittedAt(u32),
    /// Every report that is valid at this revision is durable, but the collector cannot read whether
    /// the cluster has a later one. The relay keeps the envelopes until another batch shows that.
    Provisional(u32),
    /// The collector's cluster has closed the epoch. The verdict does not identify that cluster, so the
    /// relay deletes nothing until a directive says the same.
    Closed,
    /// The collector has another key for the epoch, and saved nothing.
    UnknownKey,
}

impl DeliveryResult {
    /// Parses the value of the header, which `Display` writes.
    pub fn from_header(value: &[u8]) -> Option<Self> {
        let text = str::from_utf8(value).ok()?;
        match (text, text.split_once("; revision=")) {
            ("committed", _) => Some(Self::Committed),
            ("closed", _) => Some(Self::Closed),
            ("unknown-key", _) => Some(Self::UnknownKey),
            (_, Some(("committed", revision))) => revision.parse().ok().map(Self::CommittedAt),
            (_, Some(("provisional", revision))) => revision.parse().ok().map(Self::Provisional),
            _ => None,
        }
    }
}

impl std::fmt::Display for DeliveryResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Committed => write!(formatter, "committed"),
            Self::CommittedAt(revision) => write!(formatter, "committed; revision={revision}"),
            Self::Provisional(revision) => write!(formatter, "provisional; revision={revision}"),
            Self::Closed => write!(formatter, "closed"),
            Self::UnknownKey => write!(formatter, "unknown-key"),
        }
    }
}

/// The query of a request to [`ENVELOPES_PATH`](crate::ENVELOPES_PATH).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchQuery {
    /// The epoch of the envelopes.
    pub epoch: Epoch,
    /// The highest revision of any configuration that the relay has seen.
    pub revision: u32,
    /// The key that the relay gave its clients. It is unknown for a file of release 0.2.
    pub key: Option<EnvelopeKey>,
    /// Whether the relay understands the verdicts with a revision. Release 0.3 does not.
    pub accepts_provisional: bool,
}

impl BatchQuery {
    /// Parses the form that `Display` writes.
    pub fn parse(query: &str) -> Option<Self> {
        let get_parameter = |name| {
            let mut pairs = query.split('&').filter_map(|pair| pair.split_once('='));
            Some(pairs.find(|(key, _)| *key == name)?.1)
        };
        let key = get_parameter("key").map(hex::FromHex::from_hex);
        Some(Self {
            epoch: Epoch::new(get_parameter("epoch")?.parse().ok()?),
            revision: get_parameter("revision")?.parse().ok()?,
            key: key.transpose().ok()?.map(EnvelopeKey),
            accepts_provisional: get_parameter("provisional") == Some("1"),
        })
    }
}

impl std::fmt::Display for BatchQuery {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "epoch={}&revision={}", self.epoch, self.revision)?;
        if self.accepts_provisional {
            write!(formatter, "&provisional=1")?;
        }
        (self.key.iter()).try_for_each(|key| write!(formatter, "&key={}", hex::encode(key.0)))
    }
}
