//! The client's errors.

use std::time::Duration;

use asterism_envelope::{ConfigurationError, UploadError};
use asterism_oprf::OprfError;
use asterism_protocol::{Epoch, ScheduleId, ValueError};

/// Why an operation failed. No variant contains a measured value or a secret.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// The configuration is unusable, or contradicts the collector's.
    #[error("invalid client configuration: {0}")]
    Config(String),
    /// The configuration has no metric of this name.
    #[error("metric {0:?} is not in the client's configuration")]
    UnknownMetric(String),
    /// A value is too long, or the number of values is wrong.
    #[error(transparent)]
    Value(#[from] ValueError),
    /// The metric's `aggregate` requires another one of `record`, `add` and `set`.
    #[error("metric {metric_name} takes its values from the method {expected_method}")]
    WrongMethod {
        /// The name of the metric.
        metric_name: String,
        /// The method that it takes.
        expected_method: &'static str,
    },
    /// A `count` cannot decrease.
    #[error("amount for the count {0} is negative, expected at least 0")]
    NegativeAmount(String),
    /// The collector does not list this metric. Its measurements wait until it does, or expire.
    #[error("the collector has no metric {0} with this definition")]
    MetricNotRegistered(String),
    /// The cluster no longer collects this metric.
    #[error("metric {0} is retired")]
    MetricRetired(String),
    /// The store has lost or erased what it needs to report again in this epoch.
    #[error(
        "the store was erased, or part of it is missing or damaged; reporting resumes after epoch {0}, because a client could get a second share in it"
    )]
    SecretLost(Epoch),
    /// The stored state was missing or damaged, and the client has started anew.
    #[error(
        "the stored state is missing or damaged; its measurements are lost, and reporting resumes in the next epoch"
    )]
    StateLost,
    /// The totals of an import describe one period, so they count only in the epoch that it began in.
    #[error(
        "the import began in epoch {0}, which has ended, so its further totals would count for the wrong period"
    )]
    ImportEpochEnded(Epoch),
    /// A call of a recorder was refused after it had returned.
    #[error("an earlier call was refused: {0}")]
    QueuedCall(std::sync::Arc<Self>),
    /// This many measurements of the metric already wait for delivery.
    #[error("max_pending_count of {0} measurements is reached for this metric")]
    QueueFull(usize),
    /// The state could not be read or written.
    #[error("client state store: {0}")]
    Store(std::io::Error),
    /// A request got no response, or a malformed one.
    #[error("request to {url} failed: {reason}")]
    Transport {
        /// The request's URL.
        url: String,
        /// The cause.
        reason: String,
    },
    /// A server refused a request.
    #[error("{url} answered {status}: {detail}")]
    Status {
        /// The request's URL.
        url: String,
        /// The HTTP status.
        status: u16,
        /// The `detail` of the problem document, without control characters.
        detail: String,
        /// The `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The services name different current epochs, as they may for a moment at a boundary.
    #[error(
        "current epoch is {randomness} at the randomness service, but {collector} at the collector"
    )]
    EpochDisagreement {
        /// The epoch according to the randomness service.
        randomness: Epoch,
        /// The epoch according to the collector.
        collector: Epoch,
    },
    /// One service lacks the public key of this epoch, or they have different ones.
    #[error("the randomness service and the collector do not agree on the public key of epoch {0}")]
    KeyDisagreement(Epoch),
    /// A relay or the randomness service does not serve one of the client's schedules.
    #[error("a server has no current epoch of the schedule with id {0}")]
    ScheduleUnavailable(ScheduleId),
    /// With `hold_until_key_destroyed`, a randomness replica may still have the key of this epoch.
    #[error(
        "reports of epoch {0} are held, because not every randomness replica has confirmed that its key is destroyed"
    )]
    KeyNotDestroyed(Epoch),
    /// The services changed the key of this epoch, or returned to it from a later epoch.
    #[error("the services announce a key for epoch {0} that contradicts the pinned epoch and key")]
    PinViolation(Epoch),
    /// A relay served the first slot of this epoch while the local clock is in the previous one.
    #[error("a relay announces epoch {0} more than 300 s before its start on the local clock")]
    EarlyConfiguration(Epoch),
    /// A relay answered the request for the metric list without it, or with an older one than it
    /// had announced.
    #[error("a relay does not serve the metric list whose summary it has announced")]
    OutdatedMetricList,
    /// The randomness service sent an invalid key, element or proof.
    #[error("randomness: {0}")]
    Oprf(#[from] OprfError),
    /// A relay served a configuration that is malformed, or not signed by `verification_key`.
    #[error("relay: {0}")]
    SignedConfiguration(#[from] ConfigurationError),
    /// The signed configuration has an unusable envelope key.
    #[error("upload: {0}")]
    Upload(#[from] UploadError),
    /// The collector refused reports of a batch.
    #[error("the collector refused {report_count} reports, the last with status {status}")]
    ReportsRefused {
        /// Number of refused reports.
        report_count: usize,
        /// The status of the last one.
        status: u16,
    },
    /// An import has sent the measurements with these indexes, and not all are acknowledged.
    #[error("measurements {} to {} of the import were sent, but not all are acknowledged", .0.start + 1, .0.end)]
    Unconfirmed(std::ops::Range<usize>),
}

impl ClientError {
    /// Returns whether a server answered with `expected_status`.
    pub fn has_status(&self, expected_status: u16) -> bool {
        matches!(self, Self::Status { status, .. } if *status == expected_status)
    }

    /// Returns the server's `Retry-After`, up to `max_delay`, or zero if there was none.
    pub fn get_retry_after(&self, max_delay: Duration) -> Duration {
        match self {
            Self::Status { retry_after, .. } => retry_after.unwrap_or_default().min(max_delay),
            _ => Duration::ZERO,
        }
    }
}
