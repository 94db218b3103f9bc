//! The write path of the report log: admit, log, commit, acknowledge.
//!
//! [`LogWriter`] is in front of the intake router. It keeps two invariants for an epoch with a log:
//!
//! - An intake reaches the router only after its object is in the store and has passed the fence,
//!   or after the metadata has committed a gap that covers it.
//! - An intake whose object may exist is never refused for good, because a replay would count it.
//!
//! See `docs/report-log.md`.

mod admission;
mod backlog;
mod commits;
mod fence;
mod selection;
mod store_client;
mod stream;
mod stream_record;
mod writer;

pub(crate) use store_client::LogCall;
pub use writer::LogGauges;
pub(crate) use writer::LogWriter;
