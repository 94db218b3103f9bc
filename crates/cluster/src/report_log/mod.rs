//! The write path of the report log: admit, log, check, commit, acknowledge.
//!
//! [`LogWriter`] is in front of the intake router. It keeps two invariants for an epoch with a log:
//!
//! - An intake reaches the router only after its object is in the store that has the epoch's key,
//!   and has passed the fence. While the store is down, intakes are therefore refused.
//! - An intake whose object may exist is never refused for good, because a replay would count it.
//!
//! See `docs/report-log.md`.

mod admission;
mod backlog;
mod commits;
mod epoch_writer;
mod fence;
mod key_object;
mod store_client;
mod stream;
mod writer;

pub(crate) use store_client::LogCall;
pub use writer::LogGauges;
pub(crate) use writer::LogWriter;
