//! Why an upload or the request of a peer failed.

use std::io;

use asterism_protocol::Epoch;

/// Why an upload was not confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadFailure {
    /// Nothing was written, so another relay can take the upload without causing duplicates.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A write had begun, so the envelopes may still be delivered.
    #[error("the relay could not store the upload on two disks, and may still deliver it")]
    Unknown,
}

/// Why a spool takes no upload or copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The envelopes might not reach the cluster before the epoch closes.
    #[error("epoch {0} is closed, or closes before the relay could deliver the upload")]
    EpochClosing(Epoch),
    /// The epoch is in the future.
    #[error("epoch {0} has not started")]
    EpochNotStarted(Epoch),
    /// The last directive does not list the epoch.
    #[error("the cluster has not announced epoch {0} to the relay")]
    UnknownEpoch(Epoch),
    /// A recovery of the cluster has replaced the key that clients use.
    #[error("the cluster no longer has the envelope key of epoch {0}")]
    UnknownKey(Epoch),
    /// The epoch's shards cannot continue without wrong counts.
    #[error("a recovery of the cluster has stopped the intake of epoch {0}")]
    EpochStopped(Epoch),
    /// The disk is new or possibly restored, and no directive has arrived since.
    #[error("the relay has not reached a collector yet")]
    NoClusterState,
    /// The relay is joining, leaving or removed.
    #[error("the relay is not a member of the cluster")]
    NotMember,
    /// The spool or its disk is at its limit.
    #[error("the spool has reached max_spool_mib or disk_reserve_mib")]
    Full,
    /// No successor takes a copy.
    #[error("no peer relay can store a second copy")]
    NoPeer,
    /// The loss of an upload would not show.
    #[error(
        "neither a majority of the collectors nor one of the randomness replicas stores the relay's disk versions"
    )]
    NoWitness,
    /// A local write has failed or hangs.
    #[error("the relay's disk is failing: {0}")]
    Disk(io::ErrorKind),
    /// Other relays would confirm the upload much sooner.
    #[error("the relay's disk is much slower than those of its peers")]
    SlowDisk,
    /// Too many uploads wait for the disk.
    #[error("the relay is overloaded")]
    Overloaded,
    /// Two neighbors confirm their uploads much sooner.
    #[error("uploads wait much longer at this relay than at its neighbors")]
    SlowerThanNeighbors,
}

impl Refusal {
    /// Returns the value of the label `reason` in the relay's metrics.
    pub fn to_label(self) -> &'static str {
        match self {
            Self::EpochClosing(_)
            | Self::EpochNotStarted(_)
            | Self::UnknownEpoch(_)
            | Self::UnknownKey(_)
            | Self::EpochStopped(_) => "epoch",
            Self::NoClusterState | Self::NotMember => "membership",
            Self::Full => "full",
            Self::NoPeer => "no_peer",
            Self::NoWitness => "no_witness",
            Self::Disk(_) => "disk",
            Self::SlowDisk => "slow_disk",
            Self::Overloaded => "queue",
            Self::SlowerThanNeighbors => "slower_than_neighbors",
        }
    }
}

/// Why a relay refused the request of a peer.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// The peer runs another protocol version.
    #[error("peer protocol version is {0:?}, expected {expected}", expected = crate::message::VERSION)]
    Version(Option<u8>),
    /// The request does not parse.
    #[error("the request is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// The request is addressed to another relay.
    #[error("the request is for relay {receiver:?}, but this is {name:?}")]
    Receiver {
        /// The name in the request.
        receiver: String,
        /// The name of this relay.
        name: String,
    },
    /// The relay takes no copy of that epoch now.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The file was not stored.
    #[error("cannot store the copy: {0}")]
    Write(#[source] Box<dyn std::error::Error + Send + Sync>),
}
