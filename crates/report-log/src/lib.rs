//! The report log: a record outside the nodes, from which a cluster can be rebuilt.
//!
//! The logic has no I/O. It issues a [`StoreRequest`] and takes the [`StoreResponse`], so the fault
//! simulation runs it unchanged.

mod store;

pub use store::{ObjectEntry, StoreError, StoreRequest, StoreResponse};
