//! The report log: a record outside the nodes, from which a cluster can be rebuilt.
//!
//! The logic has no I/O. It issues a [`StoreRequest`] and takes the [`StoreResponse`], so the fault
//! simulation runs it unchanged.

#[cfg(feature = "backends")]
mod backends;
mod keys;
mod masked_size;
mod memory_store;
mod object;
mod scanner;
mod sealed_bytes;
mod store;
mod stream;

#[cfg(feature = "backends")]
pub use backends::{DEFAULT_REGION, ReportLogConfig, S3Config, UnsuitableBucket};
pub use keys::is_epoch_object_key;
pub use masked_size::MaskedSize;
pub use memory_store::MemoryStore;
pub use object::{ObjectError, ObjectHeader, UnsealedObject, decode_header, open_object};
pub use scanner::{LogScanner, StreamEnd};
pub use sealed_bytes::{open_bytes, seal_bytes};
pub use store::{CREATE_CHECK_KEY, ObjectEntry, Store, StoreError, StoreRequest, StoreResponse};
pub use stream::{
    ObjectId, StreamId, StreamSummary, format_close_marker_key, format_epoch_prefix,
    format_generation_key, format_log_prefix, format_stream_prefix,
};
