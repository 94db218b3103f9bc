//! Why a read fails, and the HTTP status of each cause.

use asterism_cluster_api::{ReadError, Unavailable};
use asterism_http::{Problem, StatusCode};
use asterism_protocol::Epoch;

use crate::scope::AccessError;

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("metric {0:?} is not registered")]
    UnknownMetric(String),
    #[error("metric {0:?} has another schedule than epoch {1}")]
    WrongSchedule(String, Epoch),
    #[error(
        "epoch {0} became incomplete or was rebuilt, or its results were discarded or restored, during the read"
    )]
    ForceClosed(Epoch),
    #[error("this node is running its limit of {0} concurrent scans")]
    TooManyScans(usize),
    #[error(
        "the listed values exceed operator.cache_mib ({0} MiB); use export, or raise the setting"
    )]
    RankingTooLarge(usize),
    #[error("a shard returned {0}")]
    MalformedResponse(&'static str),
    #[error("cannot write the export: {0}")]
    Write(#[from] std::io::Error),
    #[error("cannot encode Parquet: {0}")]
    Parquet(#[from] parquet::errors::ParquetError),
}

impl From<tokio::task::JoinError> for QueryError {
    fn from(error: tokio::task::JoinError) -> Self {
        match error.try_into_panic() {
            Ok(payload) => std::panic::resume_unwind(payload),
            Err(_cancelled) => Unavailable::NotReady.into(),
        }
    }
}

impl From<AccessError> for Problem {
    fn from(error: AccessError) -> Self {
        Self::new(StatusCode::FORBIDDEN, error.to_string())
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        use QueryError::*;
        let detail = error.to_string();
        let status = match error {
            Read(ReadError::UnknownEpoch(_)) | UnknownMetric(_) | WrongSchedule(..) => {
                StatusCode::NOT_FOUND
            }
            RankingTooLarge(_) => StatusCode::UNPROCESSABLE_ENTITY,
            MalformedResponse(_) | Write(_) | Parquet(_) => StatusCode::INTERNAL_SERVER_ERROR,
            Read(_) | Unavailable(_) | ForceClosed(_) | TooManyScans(_) => {
                return Self::new(StatusCode::SERVICE_UNAVAILABLE, detail).with_retry_after(1);
            }
        };
        Self::new(status, detail)
    }
}
