//! The messages between a client, a mixing relay and a collector, without I/O.
//! The section "Delivery through a mixing relay" of `docs/protocol.md` specifies the bytes.

#![forbid(unsafe_code)]

mod configuration;
mod envelope;
mod layout;
mod reader;
mod relay_report;
mod relay_sync;
mod response;
mod upload;

pub use configuration::{
    ConfigurationError, EpochConfiguration, ListSummary, MAX_SIGNATURE_COUNT, SigningKey,
    VerificationKey,
};
pub use envelope::{
    ENCAPSULATED_KEY_SIZE_BYTES, EnvelopeKey, EnvelopeSecret, EnvelopeSize, InvalidEnvelope,
    build_envelope_info, parse_plaintext,
};
pub use layout::UploadLayout;
pub use relay_report::RelayReport;
pub use relay_sync::{
    BatchQuery, ClusterIdentity, DeliveryResult, DiskVersion, RelayDirective, RelayEpochState,
    RelayRole, RelaySync, SUCCESSOR_COUNT, SpoolReport, WitnessDirective,
};
pub use response::{
    ConfigurationResponse, FEATURES_QUERY, FULL_LIST_QUERY, RelayFeatures, SUMMARY_QUERY,
    ServedDocuments, SignedDocument,
};
pub use upload::{
    MAX_ENVELOPE_COUNT, MAX_UPLOAD_SIZE_BYTES, Receipt, RetryQuery, Upload, UploadError,
};

/// Path of the signed configuration, on a relay and on a collector.
pub const CONFIGURATION_PATH: &str = "/v1/configuration";
/// Path to which a client posts an [`Upload`] on a relay.
pub const UPLOAD_PATH: &str = "/v1/uploads";
/// Path to which a relay posts envelopes on a collector, with a [`BatchQuery`].
pub const ENVELOPES_PATH: &str = "/v1/envelopes";
/// Path to which a relay posts a [`RelaySync`] on a collector.
pub const RELAY_SYNC_PATH: &str = "/v1/relay-sync";
/// Header with the collector's Unix time in milliseconds, in responses from [`CONFIGURATION_PATH`].
pub const TIME_HEADER: &str = "asterism-time-ms";
/// Header that marks a response from [`ENVELOPES_PATH`] as the collector's own [`DeliveryResult`].
pub const VERDICT_HEADER: &str = "asterism-verdict";
