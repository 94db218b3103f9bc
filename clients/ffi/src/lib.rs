//! The Rust client behind UniFFI, for the Kotlin, Swift and Python packages.
//!
//! [`Client`] validates a call and queues it. A worker thread owns the store and applies the calls
//! in order, and a Tokio runtime sends the reports. The comments of exported items become the
//! documentation of the packages, so they use no Rust links.

mod blocking;
mod client;
mod types;
mod waking;
mod worker;

pub use client::Client;
pub use types::{
    CallbackError, ClientError, ClientEvent, ClientListener, ClientStatus, DropReason, EventKind,
    ListedMeasurement, Timeout, ValueText, WallClock,
};

uniffi::setup_scaffolding!();

type Result<T, E = ClientError> = std::result::Result<T, E>;
