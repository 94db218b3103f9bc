//! Stores the layers of groups that are still below their threshold.
//!
//! The store is a log-structured merge tree specialized for one access pattern: many appends to
//! uniformly hashed keys, and one read per group when its share count reaches the threshold.
//!
//! - An insert touches only memory. It appends to the `memtable` and increments an upper bound on
//!   the group's share count (`share_bounds`).
//! - When that bound reaches the threshold, a `lookup` in the sorted files (`run`) gives the exact
//!   count. So no answer depends on the memory budget or on the timing of maintenance.
//! - `compaction` limits the number of runs per lookup and reclaims the space of removed groups.

mod checkpoint;
mod compaction;
mod group_key;
mod lookup;
mod memory_limits;
mod memtable;
mod record_buffer;
mod run;
mod share_bounds;
mod store;
mod tombstones;

pub use group_key::GroupKey;
pub use record_buffer::RecordBuffer;
pub use store::{MAX_RECORD_BYTES, SealedStore};
