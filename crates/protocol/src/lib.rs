//! Nested STAR wire protocol, version 1, without I/O. `docs/protocol.md` specifies the bytes.

#![cfg_attr(not(feature = "aws-lc"), forbid(unsafe_code))]

mod aggregate;
mod attribute;
mod batch;
mod buckets;
mod calendar;
mod documents;
mod epoch;
mod field;
mod gcm;
mod hop;
mod layer;
mod layout;
mod metric;
mod mode;
mod problem;
mod recovery;
mod report;
mod schedule;
mod schedule_set;
mod seal;
mod secret;
mod share;

pub use aggregate::Aggregate;
pub use attribute::{
    Attribute, DEFAULT_MAX_BYTES, LabelsError, MAX_LABEL_COUNT, MAX_VALUE_SIZE_BYTES,
};
pub use batch::{
    BatchError, BatchReports, MAX_BATCH_SIZE_BYTES, ReportStatus, append_to_batch, decode_statuses,
    encode_statuses, parse_batch,
};
pub use buckets::{Boundaries, Buckets, BucketsError, Scale};
pub use documents::{CollectorConfigDocument, KeysDocument, PublicKeyBytes};
pub use epoch::{Epoch, InvalidScheduleId, SLOTS_PER_EPOCH, ScheduleId, Slot};
pub use hop::is_confidential_hop;
pub use layer::{
    InvalidLayer, LAYER_CONTEXT_SIZE_BYTES, LayerCipher, LayerContext, read_tag, split_record,
    split_report,
};
pub use layout::{LayerFormat, Layout};
pub use metric::{
    DEFAULT_THRESHOLD, MAX_ATTRIBUTE_COUNT, MAX_REPORT_SIZE_BYTES, MAX_THRESHOLD, MIN_THRESHOLD,
    Metric, MetricError, MetricId, ValueError,
};
pub use mode::{Estimate, MIN_PRIVATE_THRESHOLD, Mode, SAMPLING_RATE};
pub use problem::ProblemType;
pub use recovery::{
    DeepSearch, GroupDescriptor, MAX_INVALID_SHARE_COUNT, OpenedLayers, RecoveredGroup,
    RecoveryAttempt, RecoveryHint, RecoveryRetry, RepeatedAttempt, SearchOutcome,
};
pub use report::{
    HEADER_SIZE_BYTES, Header, HeaderError, NONCE_SIZE_BYTES, PROTOCOL_VERSION, SHARE_SIZE_BYTES,
    TAG_SIZE_BYTES, Tag,
};
pub use schedule::{EpochSchedule, Schedule};
pub use schedule_set::{NamedSchedule, ScheduleError, Schedules};
pub use seal::{LayerSecrets, RANDOMNESS_SIZE_BYTES, build_oprf_input, seal_report};
pub use secret::{KEY_SIZE_BYTES, LayerKey};
pub use share::{ClientSecret, Share};
