//! Keeps the metadata and the result files in the report log, so that they outlive all nodes.
//!
//! Only the leader of the metadata group writes (`logger`). A recovery reads the same objects
//! (`loader`), and [`crate::metadata`] has the rules of the union. See `journal/logged-facts.md`.

mod cleaner;
mod confirmations;
mod lane;
mod loader;
mod logger;
pub(crate) mod objects;
mod owner_check;
mod recipients;
mod result_audit;
mod result_uploader;

pub use loader::read_recovery_public_key;
pub(crate) use loader::{FactLoader, LoggedFacts};
pub(crate) use logger::FactLogger;
pub(crate) use objects::{format_keys_prefix, is_wrapped_key_of};
pub(crate) use owner_check::OwnerCheck;
