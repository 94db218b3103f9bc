//! Nested STAR wire protocol, version 1, without I/O. `docs/protocol.md` specifies the bytes.

mod batch;
mod documents;
mod epoch;
mod metric;
mod report;

pub use batch::{
    BatchError, BatchReports, MAX_BATCH_SIZE_BYTES, ReportStatus, append_to_batch, decode_statuses,
    encode_statuses, parse_batch,
};
pub use documents::{CollectorConfigDocument, KeysDocument, PublicKeyBytes};
pub use epoch::{Epoch, EpochSchedule, SLOTS_PER_EPOCH, Slot};
pub use metric::{
    Attribute, DEFAULT_MAX_BYTES, DEFAULT_THRESHOLD, MAX_ATTRIBUTE_COUNT, MAX_REPORT_SIZE_BYTES,
    MAX_THRESHOLD, MAX_VALUE_SIZE_BYTES, MIN_THRESHOLD, Metric, MetricError, MetricId, ValueError,
};
pub use report::{
    HEADER_SIZE_BYTES, Header, HeaderError, LAYER_OVERHEAD_BYTES, NONCE_SIZE_BYTES,
    PROTOCOL_VERSION, SHARE_SIZE_BYTES, TAG_SIZE_BYTES, Tag,
};
