//! Concurrent requests, with retries for a limited time.

use std::time::Duration;

use asterism_protocol::ReportStatus;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::sealing::SealedReport;
use crate::services::{KEY_DESTROYED_STATUS, Services};
use crate::{ClientError, Result};

const MAX_CONCURRENT_REQUESTS: usize = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RATE_LIMITED_STATUS: u16 = 429;

type Refusal<'a> = (&'a SealedReport, ReportStatus);

/// Sends `reports` until each is acknowledged or permanently refused, and returns the latter.
pub async fn deliver_batch<'a>(
    services: &Services,
    reports: &'a [SealedReport],
) -> Result<Vec<Refusal<'a>>> {
    let mut pending: Vec<_> = reports.iter().collect();
    let mut permanent_refusals = Vec::new();
    let mut retries = Retries::new();
    loop {
        let statuses = retry_request(|| services.send_batch(&pending)).await?;
        let mut temporary_refusals = Vec::new();
        for (report, status) in pending.into_iter().zip(statuses) {
            match status {
                ReportStatus::Accepted => {}
                ReportStatus::Malformed | ReportStatus::EpochClosed | ReportStatus::TooLarge => {
                    permanent_refusals.push((report, status))
                }
                _ => temporary_refusals.push((report, status)),
            }
        }
        match describe_refusals(&temporary_refusals) {
            Some(error) => retries.wait_after(error).await?,
            None => return Ok(permanent_refusals),
        }
        pending = temporary_refusals
            .into_iter()
            .map(|(report, _)| report)
            .collect();
    }
}

pub fn describe_refusals(refusals: &[Refusal]) -> Option<ClientError> {
    let &(_, status) = refusals.last()?;
    Some(ClientError::ReportsRefused {
        report_count: refusals.len(),
        status: status as u16,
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
    let mut retries = Retries::new();
    loop {
        match send_request().await {
            Err(error)
                if !error.has_status(KEY_DESTROYED_STATUS)
                    && !matches!(error, ClientError::Config(_)) =>
            {
                retries.wait_after(error).await?;
            }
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
        tokio::time::sleep(error.draw_retry_delay(self.failure_count, MAX_RETRY_DELAY)).await;
        self.failure_count += 1;
        Ok(())
    }
}
