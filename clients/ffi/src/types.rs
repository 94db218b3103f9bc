//! The values that cross the language boundary.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::{self as native, Clock, SystemClock};

/// A duration that crosses the boundary in seconds. UniFFI's own aborts a Swift application if it is
/// negative or very large.
pub struct Timeout(pub Duration);

uniffi::custom_type!(Timeout, f64, {
    lower: |timeout| timeout.0.as_secs_f64(),
    try_lift: |seconds| Ok(Timeout(Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX))),
});

/// A measured value. `uniffi.toml` gives Kotlin a check for unpaired surrogates.
pub struct ValueText(pub String);

uniffi::custom_newtype!(ValueText, String);

/// Why a call failed. No message contains a measured value.
#[derive(Clone, Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum ClientError {
    /// The configuration or the definitions are invalid.
    #[error("{0}")]
    Config(String),
    /// The client has no definition of this metric.
    #[error("{0}")]
    UnknownMetric(String),
    /// The metric does not take these values or this amount.
    #[error("{0}")]
    Value(String),
    /// The metric takes another one of `record`, `add` and `set`.
    #[error("{0}")]
    WrongMethod(String),
    /// Too many calls or measurements are waiting.
    #[error("{0}")]
    QueueFull(String),
    /// The directory cannot be opened or written.
    #[error("{0}")]
    Store(String),
    /// The client is shut down, belongs to another process, or cannot wait on this thread.
    #[error("{0}")]
    Unavailable(String),
}

impl From<native::ClientError> for ClientError {
    fn from(error: native::ClientError) -> Self {
        use native::ClientError::*;
        let message = error.to_string();
        let cause = match &error {
            QueuedCall(cause) => cause,
            error => error,
        };
        match cause {
            Config(_) => Self::Config(message),
            UnknownMetric(_) => Self::UnknownMetric(message),
            Value(_) | NegativeAmount(_) => Self::Value(message),
            WrongMethod { .. } => Self::WrongMethod(message),
            QueueFull(_) => Self::QueueFull(message),
            Store(_) => Self::Store(message),
            _ => Self::Unavailable(message),
        }
    }
}

/// What happened in the background.
#[derive(Clone, Debug, uniffi::Record)]
pub struct ClientEvent {
    /// The category.
    pub kind: EventKind,
    /// A description for a log. It contains no measured value.
    pub message: String,
    /// The metric of a dropped measurement.
    pub metric_name: Option<String>,
    /// Why a measurement was dropped.
    pub drop_reason: Option<DropReason>,
}

/// The category of an event.
#[derive(Clone, Copy, Debug, PartialEq, uniffi::Enum)]
pub enum EventKind {
    /// A measurement will not count.
    Dropped,
    /// The stored state was damaged or missing. Reporting resumes in the next epoch.
    StateLost,
    /// A request, a write or a queued call failed. The client retries requests and writes.
    Failed,
}

impl From<&native::ClientError> for ClientEvent {
    fn from(error: &native::ClientError) -> Self {
        Self {
            kind: match error {
                native::ClientError::StateLost => EventKind::StateLost,
                _ => EventKind::Failed,
            },
            message: error.to_string(),
            metric_name: None,
            drop_reason: None,
        }
    }
}

impl From<native::DroppedMeasurement> for ClientEvent {
    fn from(measurement: native::DroppedMeasurement) -> Self {
        use native::DropReason::*;
        let reason = match measurement.reason {
            Expired => DropReason::Expired,
            EpochClosed => DropReason::EpochClosed,
            Refused => DropReason::Refused,
            MetricRetired => DropReason::MetricRetired,
            MetricRemoved => DropReason::MetricRemoved,
            AlreadyRecorded => DropReason::AlreadyRecorded,
            Unconfirmed => DropReason::Unconfirmed,
            _ => DropReason::Other,
        };
        let metric_name = measurement.metric_name;
        Self {
            kind: EventKind::Dropped,
            message: format!("a measurement of {metric_name} was dropped: {reason:?}"),
            metric_name: Some(metric_name),
            drop_reason: Some(reason),
        }
    }
}

/// Why a measurement was dropped.
#[derive(Clone, Copy, Debug, PartialEq, uniffi::Enum)]
pub enum DropReason {
    /// It was too old before it could be sealed.
    Expired,
    /// The epoch of its report closed, and the relays had refused every upload of it.
    EpochClosed,
    /// The collector can never accept its report.
    Refused,
    /// The cluster no longer collects its metric.
    MetricRetired,
    /// The client no longer has its metric's definition.
    MetricRemoved,
    /// Its metric takes one value per epoch, and an earlier measurement is that value.
    AlreadyRecorded,
    /// Its epoch closed before an acknowledgement arrived. It may have counted.
    Unconfirmed,
    /// A cause that this package has no name for.
    Other,
}

/// What a transparency page shows.
#[derive(Clone, Debug, uniffi::Record)]
pub struct ClientStatus {
    /// False after an opt-out.
    pub is_enabled: bool,
    /// The number of measurements that `flush` would deliver.
    pub pending_count: i64,
    /// What the client has not delivered yet, including the running aggregates.
    pub pending: Vec<ListedMeasurement>,
    /// What the client has delivered in this epoch.
    pub sent: Vec<ListedMeasurement>,
}

/// Equal measurements that are pending or sent.
#[derive(Clone, Debug, uniffi::Record)]
pub struct ListedMeasurement {
    /// The name of their metric.
    pub metric_name: String,
    /// As they are reported, so a number is the label of its bucket.
    pub values: Vec<String>,
    /// The number of measurements.
    pub count: i64,
    /// The exact count, sum or maximum, until its epoch has ended. It never leaves the device.
    pub aggregate_value: Option<f64>,
}

impl From<native::ListedMeasurement> for ListedMeasurement {
    fn from(measurement: native::ListedMeasurement) -> Self {
        Self {
            metric_name: measurement.metric_name,
            values: measurement.values,
            count: measurement.count.into(),
            aggregate_value: measurement.aggregate_value,
        }
    }
}

/// Receives the events of a client, on its worker thread.
#[uniffi::export(foreign)]
pub trait ClientListener: Send + Sync {
    /// Must return soon, because later calls are saved only after it. An exception is ignored.
    fn on_event(&self, event: ClientEvent) -> Result<(), CallbackError>;
}

/// Replaces the system clock, for tests. It never selects the epoch.
#[uniffi::export(foreign)]
pub trait WallClock: Send + Sync {
    /// Returns the Unix time in milliseconds. After an exception the client reads the system clock.
    fn read_unix_ms(&self) -> Result<i64, CallbackError>;
}

/// An exception of a listener or a clock. Without this type, UniFFI would turn it into a panic.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum CallbackError {
    /// Any exception.
    #[error("a callback failed")]
    Failed,
}

impl From<uniffi::UnexpectedUniFFICallbackError> for CallbackError {
    fn from(_: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed
    }
}

pub(crate) struct ForeignClock(pub Arc<dyn WallClock>);

impl Clock for ForeignClock {
    fn read_unix_ms(&self) -> u64 {
        let result = self.0.read_unix_ms();
        result.map_or_else(
            |_| SystemClock.read_unix_ms(),
            |now_ms| now_ms.max(0) as u64,
        )
    }
}
