//! A *witness* is a server outside the relays that stores the latest version of each relay's disk.
//! Every collector and every randomness replica is one. `docs/relay.md` describes their role.
//!
//! A relay saves a new version at a fixed interval, whether or not it has uploads, and sends it in a
//! [`VersionReport`]. It confirms an upload only once witnesses have a version from after its write. So a
//! disk that has lost that write also lacks a version which they have, and gets [`Verdict::Conflict`].
//!
//! [`VersionTable`] makes every decision, and [`Witness`] runs one on a thread.

#![forbid(unsafe_code)]

mod message;
mod service;
mod table;

pub use crate::message::{DiskKey, History, Verdict, VersionReport};
pub use crate::service::Witness;
pub use crate::table::{FILE_NAME, VersionTable};

/// Path to which a relay posts a [`VersionReport`], on a collector and on a randomness replica.
pub const WITNESS_PATH: &str = "/v1/relay-versions";

/// Why a witness gives no verdict.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    /// The body is not an encoded [`VersionReport`].
    #[error(
        "the body is not a relay's version report of format {}",
        message::FORMAT_VERSION
    )]
    Malformed,
    /// The report is of a new disk, and the table or the sender's share of it is full.
    #[error("the witness has no space for the versions of a further disk")]
    Full,
    /// Too many reports wait for the disk.
    #[error("the witness is overloaded")]
    Overloaded,
    /// The version is not durable.
    #[error("the witness cannot save {FILE_NAME}: {0}")]
    Write(std::io::ErrorKind),
}
