//! The exact set of report IDs that one shard has accepted in an epoch.
//!
//! New IDs enter an in-memory table per slot. A flush writes each table as a sorted, immutable
//! *run* of the slot's *partition*. Small tables are combined into one run of a shared partition, so
//! late reports do not create a file per slot.
//!
//! A partition with enough traffic gets a Bloom filter, which is built from its runs and never
//! stored. A lookup that passes the filter, or has none, reads about one page per run. Runs need no
//! index in memory, so an idle slot uses no memory and opening reads no IDs.

mod filter;
mod index;
mod key;
mod memory;
mod merge;
mod partition;
mod run;
mod state;
mod table;

pub use index::DedupIndex;
pub use key::REPORT_ID_SIZE_BYTES;
