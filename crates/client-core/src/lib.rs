//! The Asterism client as a state machine without I/O.
//!
//! The application supplies the time, the random generator, HTTP and storage. It calls
//! [`ClientCore::poll_action`] after every other call, and performs each [`Action`] until it gets
//! [`Action::Wait`]. `asterism-client` does that on Tokio.
//!
//! ```no_run
//! # use asterism_client_core::*;
//! # fn read_unix_ms() -> u64 { 0 }
//! # fn save_state(_: &[u8]) -> std::io::Result<()> { Ok(()) }
//! # fn send_request(_: HttpRequest) -> Result<HttpResponse, String> { Err(String::new()) }
//! # fn run_client(mut core: ClientCore) -> Result<(), ClientError> {
//! core.record("language", &["es-MX"], read_unix_ms())?;
//! loop {
//!     match core.poll_action(read_unix_ms()) {
//!         Action::SaveState(state) => {
//!             core.handle_save_result(save_state(&state).is_ok(), read_unix_ms())
//!         }
//!         Action::SendRequest(id, request) => {
//!             core.handle_response(id, send_request(request), read_unix_ms())
//!         }
//!         Action::Notify(event) => println!("{event:?}"),
//!         Action::Wait(delay) => std::thread::sleep(delay),
//!     }
//! }
//! # }
//! ```
//!
//! The public modules hold the steps that a submitter for many clients shares with it.

#![forbid(unsafe_code)]

mod client;
mod config;
mod config_document;
mod content_coding;
pub mod encoding;
mod error;
pub mod failover;
mod http;
mod oblivious;
mod recording;
pub mod sealing;
pub mod services;
mod state;

pub use asterism_envelope::VerificationKey;
pub use asterism_protocol::{
    Aggregate, Attribute, Buckets, Epoch, EpochSchedule, Metric, Mode, NamedSchedule, Scale,
};
pub use client::{
    Action, AppliedBatch, ClientCore, DropReason, DroppedMeasurement, Event, RequestId,
};
pub use config::ClientConfig;
pub use content_coding::{ACCEPTED_ENCODING, MAX_RESPONSE_BYTES, decode_content};
pub use encoding::StoredState;
pub use error::ClientError;
pub use http::{HttpRequest, HttpResponse, Service, parse_retry_after};
pub use oblivious::{OBLIVIOUS_REQUEST_MEDIA_TYPE, ObliviousError, ObliviousRelay, ResponseKey};
pub use recording::{ListedMeasurement, Operation, Recording, parse_metrics};

/// A cryptographically secure random generator.
pub type Generator = dyn rand::CryptoRng + Send;

/// Clock readings may be this much out of order or late, as those of several threads are. A larger
/// difference is a step of the clock or a suspension.
const CLOCK_TOLERANCE_MS: u64 = 5000;
/// A clock that differs more from that of the services counts as wrong.
const MAX_CLOCK_OFFSET_MS: u64 = 300_000;
/// A response that states the time or the epoch is discarded after this delay, which is twice the usual
/// timeout. The application was probably suspended, or the clock was set.
const MAX_RESPONSE_AGE_MS: u64 = 60_000;
/// If no service tells the time, a single value of this age still counts in the announced epoch. It
/// covers the delay from a recording to its session.
const MAX_UNVERIFIED_AGE_MS: u64 = 10_000;

type Result<T, E = ClientError> = std::result::Result<T, E>;
