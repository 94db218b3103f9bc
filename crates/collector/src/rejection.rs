//! Every cause for which a request or a report is not accepted.

use asterism_cluster_api::{IntakeOutcome, Refusal, ScarceResource, Unavailable};
use asterism_http::{BodyError, Problem, StatusCode};
use asterism_protocol::{BatchError, Epoch, HeaderError, MetricId, ProblemType, ReportStatus};
use hyper::header::{HeaderValue, WWW_AUTHENTICATE};

/// The value of every `Retry-After` header. Clients add jitter and backoff.
pub(crate) const RETRY_AFTER_S: u64 = 1;

/// Clients up to 0.2.0 match the start of the messages for the statuses 400, 410 and 422.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Rejection {
    #[error(
        "this collector accepts reports only from relays and submitters: expected the header \
         Authorization: Bearer <token> with a valid sender token"
    )]
    Unauthenticated,
    #[error(transparent)]
    Body(#[from] BodyError),
    #[error(transparent)]
    Framing(#[from] BatchError),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("report length is {actual_bytes} bytes, expected {expected_bytes} for its metric")]
    Length {
        actual_bytes: usize,
        expected_bytes: usize,
    },
    /// Final only once `revision`, that of the view, is known to be current.
    #[error("no registered metric has metric_id {metric_id}")]
    UnknownMetric { metric_id: MetricId, revision: u32 },
    #[error("no majority of the metadata group confirms that this collector's metrics are current")]
    UnconfirmedRevision,
    #[error("no registered metric has metric_id {0} in this epoch: it was retired after epoch {1}")]
    RetiredMetric(MetricId, Epoch),
    #[error("no registered metric has metric_id {0} on the schedule of epoch {1}")]
    WrongSchedule(MetricId, Epoch),
    #[error(transparent)]
    View(#[from] Refusal),
    #[error("the file of collector.signing_key_path is missing or invalid")]
    NoSigningKey,
    #[error("the node is starting, or a node of the cluster runs an earlier release")]
    NoDirective,
    #[error("only a part of the batch was committed")]
    PartialCommit,
    #[error("the collector is overloaded: request_memory_mib is exhausted")]
    MemoryExhausted,
    #[error("the collector is overloaded: its compute queue is full")]
    ComputeQueueFull,
    #[error("the collector's process was paused, so it cannot meet the request's deadline")]
    Paused,
    #[error("a metric of epoch {0} exceeds its share while {resource}", resource = ScarceResource::CriticalDiskSpace)]
    EpochShareExceeded(Epoch),
    #[error("metric_id {0} exceeds its share in epoch {1} while {2}")]
    ShareExceeded(MetricId, Epoch, ScarceResource),
    #[error(transparent)]
    Cluster(#[from] Unavailable),
}

impl Rejection {
    pub fn check_outcome(outcome: IntakeOutcome, epoch: Epoch) -> Result<(), Self> {
        match outcome {
            IntakeOutcome::Accepted => Ok(()),
            IntakeOutcome::Closed => Err(Refusal::EpochClosed(epoch).into()),
            IntakeOutcome::NotStarted => Err(Refusal::EpochNotStarted(epoch).into()),
            IntakeOutcome::Unavailable(cause) => Err(cause.into()),
        }
    }

    pub fn status(self) -> ReportStatus {
        self.get_class().0
    }

    /// The `reason` label of the rejection counters.
    pub fn reason(self) -> &'static str {
        self.get_class().1
    }

    pub fn to_problem(self) -> Problem {
        if self == Self::Unauthenticated {
            return Problem::new(StatusCode::UNAUTHORIZED, self.to_string())
                .with_header(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        let code = StatusCode::from_u16(self.status().code()).expect("each status is an HTTP code");
        let mut problem = Problem::new(code, self.to_string());
        if let Self::View(Refusal::EpochClosed(epoch)) = self {
            problem = problem.with_member("epoch", &epoch);
        }
        let problem_type = match self.status() {
            ReportStatus::Malformed => ProblemType::MalformedReport,
            ReportStatus::EpochClosed => ProblemType::EpochClosed,
            ReportStatus::UnknownMetric => ProblemType::UnknownMetric,
            ReportStatus::EpochNotStarted => ProblemType::EpochNotStarted,
            ReportStatus::Unavailable => return problem.with_retry_after(RETRY_AFTER_S),
            ReportStatus::Accepted | ReportStatus::TooLarge => return problem,
        };
        problem.with_type(problem_type.as_uri())
    }

    fn get_class(self) -> (ReportStatus, &'static str) {
        use ReportStatus as Status;
        match self {
            // It refuses a whole request, and says nothing about its reports.
            Self::Unauthenticated => (Status::Unavailable, "unauthenticated"),
            Self::Body(BodyError::TooLarge { .. }) => (Status::TooLarge, "body_too_large"),
            // Only the transfer failed, and a 400 would make the client drop its report.
            Self::Body(BodyError::Incomplete) => (Status::Unavailable, "body_incomplete"),
            Self::Framing(_) => (Status::Malformed, "batch_framing"),
            Self::Header(HeaderError::UnsupportedVersion(_)) => (Status::Malformed, "version"),
            Self::Header(HeaderError::Truncated(_)) | Self::Length { .. } => {
                (Status::Malformed, "length")
            }
            Self::UnknownMetric { .. } | Self::WrongSchedule(..) => {
                (Status::UnknownMetric, "unknown_metric")
            }
            Self::RetiredMetric(..) => (Status::UnknownMetric, "retired_metric"),
            Self::View(Refusal::EpochClosed(_)) => (Status::EpochClosed, "epoch_closed"),
            Self::View(Refusal::EpochNotStarted(_)) => {
                (Status::EpochNotStarted, "epoch_not_started")
            }
            Self::View(Refusal::ClosePending(_)) => (Status::Unavailable, "close_pending"),
            Self::View(Refusal::EpochNotCreated(_)) => (Status::Unavailable, "epoch_not_created"),
            Self::View(Refusal::NoRandomnessKey(_)) => (Status::Unavailable, "no_randomness_key"),
            Self::NoSigningKey => (Status::Unavailable, "no_signing_key"),
            Self::View(Refusal::StaleMetrics { .. }) | Self::UnconfirmedRevision => {
                (Status::Unavailable, "stale_metrics")
            }
            Self::PartialCommit => (Status::Unavailable, "partial_commit"),
            Self::MemoryExhausted | Self::Body(BodyError::MemoryExhausted) => {
                (Status::Unavailable, "memory_exhausted")
            }
            Self::ComputeQueueFull => (Status::Unavailable, "compute_queue_full"),
            Self::Paused => (Status::Unavailable, "paused"),
            Self::ShareExceeded(..) => (Status::Unavailable, "share_exceeded"),
            Self::View(Refusal::EpochStopped(_)) => (Status::Unavailable, "epoch_stopped"),
            Self::View(Refusal::UnknownKey(_)) => (Status::Unavailable, "unknown_key"),
            Self::Cluster(Unavailable::NotReady)
            | Self::View(Refusal::NotReady)
            | Self::NoDirective => (Status::Unavailable, "not_ready"),
            Self::Cluster(Unavailable::NoQuorum) => (Status::Unavailable, "no_quorum"),
            Self::Cluster(Unavailable::Overloaded) => (Status::Unavailable, "cluster_overloaded"),
            Self::Cluster(Unavailable::DiskFull) | Self::EpochShareExceeded(_) => {
                (Status::Unavailable, "disk_full")
            }
            Self::Cluster(Unavailable::ReportLog | Unavailable::UnloggedCommand) => {
                (Status::Unavailable, "report_log")
            }
            Self::Cluster(Unavailable::Timeout) => (Status::Unavailable, "commit_timeout"),
            // Only reads and downloads have these causes.
            Self::Cluster(
                Unavailable::ResultMissing
                | Unavailable::DiskError
                | Unavailable::UnknownTransfer
                | Unavailable::Replaying(_),
            ) => (Status::Unavailable, "cluster_error"),
        }
    }
}
