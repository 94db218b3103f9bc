//! The Asterism client, for embedding in an application.
//!
//! [`Client::record`] stores a measurement. [`Client::run`] obtains verified randomness, seals the
//! measurement and delivers it, through restarts, outages and epoch boundaries. It needs a Tokio
//! runtime. The state store, the HTTP transport and the clock are replaceable.
//!
//! ```no_run
//! use std::sync::Arc;
//!
//! use asterism_client::{
//!     Attribute, Buckets, Scale, Client, ClientConfig, EpochSchedule, FileStore, HttpTransport, Metric,
//! };
//!
//! # async fn start_telemetry() -> Result<(), Box<dyn std::error::Error>> {
//! # let key_text = "";
//! let config = ClientConfig::with_relays(
//!     vec!["https://relay-1.example".into(), "https://relay-2.example".into()],
//!     key_text.parse()?,
//!     vec!["https://randomness.example".into()],
//!     EpochSchedule::default(),
//!     vec![Metric::new("language", 50, vec![Attribute::new("locale", 14)])?],
//! );
//! let transport = Arc::new(HttpTransport::new()?);
//! let client = Arc::new(Client::open(config, transport, FileStore::open("profile/telemetry")?)?);
//! let sender = client.clone();
//! tokio::spawn(async move { sender.run().await });
//!
//! client.record("language", &["es-MX"])?;
//! # Ok(())
//! # }
//! ```
//!
//! [`Client::add`] and [`Client::set`] aggregate over an epoch. A user interface records through a
//! [`Recorder`], and an application's tests use [`Client::open_for_test`].
//!
//! Without mixing relays, use [`ClientConfig::new`] and an [`ObliviousTransport`].
//! [`BulkSubmitter`] reports for many clients at once, to import a table.

#![forbid(unsafe_code)]

#[cfg(any(target_os = "android", test))]
mod android_roots;
mod bulk;
mod client;
mod clock;
mod oblivious;
mod recorder;
mod refused_calls;
mod store;
mod stored_core;
mod transport;

pub use asterism_client_core::{
    Aggregate, Attribute, Buckets, ClientConfig, ClientError, DropReason, DroppedMeasurement,
    Epoch, EpochSchedule, HttpRequest, HttpResponse, ListedMeasurement, Metric, Mode,
    NamedSchedule, Operation, Recording, Scale, Service, VerificationKey, parse_metrics,
};
pub use bulk::{BulkSubmitter, Measurement, UnconfirmedAction};
pub use client::{Client, Progress};
pub use clock::{Clock, SystemClock};
pub use oblivious::ObliviousTransport;
pub use recorder::Recorder;
pub use store::{FileStore, MemoryStore, SegmentStore, StateStore};
pub use transport::{ConnectError, HttpTransport, Transport, TransportError};

type Result<T, E = ClientError> = std::result::Result<T, E>;

/// Returns the operating system's random generator. It keeps no state in the process, which would
/// outlive a secret, and which `fork` would copy.
fn create_generator() -> impl rand::CryptoRng + Send {
    rand::rand_core::UnwrapErr(rand::rngs::SysRng)
}

/// Runs `function` off the application's executor threads, which it would block for too long.
async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future too.
        Err(_) => std::future::pending().await,
    }
}
