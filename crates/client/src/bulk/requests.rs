//! Concurrent requests, with retries for a limited time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use asterism_client_core::sealing::SealedReport;
use asterism_client_core::services::{KEY_DESTROYED_STATUS, draw_backoff};
use asterism_protocol::{Header, MetricId, ReportStatus};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::services::Services;
use crate::{ClientError, Result, create_generator};

const MAX_CONCURRENT_REQUESTS: usize = 8;
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RATE_LIMITED_STATUS: u16 = 429;

pub struct Refusal<'a> {
    pub report: &'a SealedReport,
    pub status: ReportStatus,
    /// Whether an earlier request had the report too, and may have stored it.
    pub is_repeat: bool,
}

pub fn get_metric_id(report: &SealedReport) -> Option<MetricId> {
    Some(Header::parse(&report.bytes).ok()?.metric_id)
}

/// Sends `reports` until each is acknowledged or permanently refused, and returns the latter.
/// An unknown metric counts as a permanent refusal, unless it is `awaited_id`.
pub async fn deliver_batch<'a>(
    services: &Services,
    reports: &'a [SealedReport],
    awaited_id: Option<MetricId>,
) -> Result<Vec<Refusal<'a>>> {
    let mut pending: Vec<_> = reports.iter().collect();
    let mut permanent_refusals = Vec::new();
    // Starts at the first temporary refusal, because a slow link may need longer for one round.
    let mut retries = None;
    let has_failed = AtomicBool::new(false);
    loop {
        let mut statuses = Vec::new();
        while statuses.len() < pending.len() {
            let unsent = &pending[statuses.len()..];
            let send_batch = || {
                (services.send_batch(unsent))
                    .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
            };
            statuses.extend(retry_request(send_batch).await?);
        }
        let mut temporary_refusals = Vec::new();
        for (report, status) in pending.into_iter().zip(statuses) {
            let refusal = Refusal {
                report,
                status,
                is_repeat: retries.is_some() || has_failed.load(Ordering::Relaxed),
            };
            match status {
                ReportStatus::Accepted => {}
                ReportStatus::Malformed | ReportStatus::EpochClosed | ReportStatus::TooLarge => {
                    permanent_refusals.push(refusal)
                }
                ReportStatus::UnknownMetric if get_metric_id(report) != awaited_id => {
                    permanent_refusals.push(refusal)
                }
                _ => temporary_refusals.push(refusal),
            }
        }
        match describe_refusals(&temporary_refusals) {
            Some(error) => {
                retries
                    .get_or_insert_with(Retries::new)
                    .wait_after(error)
                    .await?
            }
            None => return Ok(permanent_refusals),
        }
        pending = Vec::from_iter(temporary_refusals.iter().map(|refusal| refusal.report));
    }
}

pub fn describe_refusals(refusals: &[Refusal]) -> Option<ClientError> {
    Some(ClientError::ReportsRefused {
        report_count: refusals.len(),
        status: refusals.last()?.status as u16,
    })
}

/// Concatenates the results of `requests` in order.
pub async fn run_concurrently<T>(
    requests: Vec<impl Future<Output = Result<Vec<T>>>>,
) -> Result<Vec<T>> {
    stream::iter(requests)
        .buffered(MAX_CONCURRENT_REQUESTS)
        .try_concat()
        .await
}

pub async fn retry_request<T, F: Future<Output = Result<T>>>(
    send_request: impl Fn() -> F,
) -> Result<T> {
    retry_until(send_request, |error| {
        matches!(error, ClientError::Config(_))
    })
    .await
}

/// Like [`retry_request`], but returns at once if the epoch's key is destroyed.
pub async fn retry_evaluation<T, F: Future<Output = Result<T>>>(
    send_request: impl Fn() -> F,
) -> Result<T> {
    retry_until(send_request, |error| error.has_status(KEY_DESTROYED_STATUS)).await
}

async fn retry_until<T, F: Future<Output = Result<T>>>(
    send_request: impl Fn() -> F,
    is_final: impl Fn(&ClientError) -> bool,
) -> Result<T> {
    let mut retries = Retries::new();
    loop {
        match send_request().await {
            Err(error) if !is_final(&error) => retries.wait_after(error).await?,
            result => return result,
        }
    }
}

pub struct Retries {
    deadline: Instant,
    failure_count: u32,
}

impl Retries {
    pub fn new() -> Self {
        Self {
            deadline: Instant::now() + RETRY_TIMEOUT,
            failure_count: 0,
        }
    }

    /// Sleeps until the next attempt, or returns `error` if the deadline has passed.
    pub async fn wait_after(&mut self, error: ClientError) -> Result<()> {
        if error.has_status(RATE_LIMITED_STATUS) {
            // The service works, and a full batch can take minutes to fit within its limit.
            self.deadline = Instant::now() + RETRY_TIMEOUT;
        } else if Instant::now() >= self.deadline {
            return Err(error);
        }
        if self.failure_count == 0 {
            tracing::warn!(%error, "request will be retried");
        }
        let backoff = draw_backoff(self.failure_count, MAX_BACKOFF, &mut create_generator());
        tokio::time::sleep(error.get_retry_after(RETRY_TIMEOUT) + backoff).await;
        self.failure_count += 1;
        Ok(())
    }
}
