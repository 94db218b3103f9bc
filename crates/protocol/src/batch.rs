//! Request and response bodies of `POST /v1/reports/batch`.

use crate::report::encode_length;

/// Maximum size of a batch request body.
pub const MAX_BATCH_SIZE_BYTES: usize = 4 << 20;

/// Appends `report` and its length prefix to `batch`.
///
/// # Panics
///
/// If `report` is longer than 65,535 bytes, which no metric allows.
pub fn append_to_batch(batch: &mut Vec<u8>, report: &[u8]) {
    batch.extend_from_slice(&encode_length(report));
    batch.extend_from_slice(report);
}

/// Validates the framing of the whole `body`, then returns an iterator over its reports.
pub fn parse_batch(body: &[u8]) -> Result<BatchReports<'_>, BatchError> {
    let mut remainder = body;
    let mut report_count = 0;
    while !remainder.is_empty() {
        (_, remainder) = split_frame(remainder).ok_or(BatchError::TruncatedReport {
            report_index: report_count,
            offset: body.len() - remainder.len(),
        })?;
        report_count += 1;
    }
    Ok(BatchReports {
        remainder: body,
        report_count,
    })
}

/// Iterator over the reports of a batch with valid framing.
#[derive(Clone)]
pub struct BatchReports<'a> {
    remainder: &'a [u8],
    report_count: usize,
}

impl<'a> Iterator for BatchReports<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let report;
        (report, self.remainder) = split_frame(self.remainder)?;
        self.report_count -= 1;
        Some(report)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.report_count, Some(self.report_count))
    }
}

impl ExactSizeIterator for BatchReports<'_> {}

/// Splits a length-prefixed field from the start of `bytes`.
#[inline]
pub(crate) fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, remainder) = bytes.split_first_chunk()?;
    remainder.split_at_checked(u16::from_be_bytes(*length).into())
}

/// The collector's result for one report. The discriminant is the HTTP status code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u16)]
pub enum ReportStatus {
    /// The report is durable on a majority of replicas. A replay gets this status too.
    Accepted = 204,
    /// The version or the length is wrong.
    Malformed = 400,
    /// The epoch is closed, and this request saved nothing.
    EpochClosed = 410,
    /// The request body exceeds the limit.
    TooLarge = 413,
    /// The metric is not registered.
    UnknownMetric = 422,
    /// The epoch has not started.
    EpochNotStarted = 425,
    /// Overload, no quorum or an unknown outcome. The client retries with the same bytes.
    Unavailable = 503,
}

impl ReportStatus {
    /// Every status, in ascending order of code.
    pub const ALL: [Self; 7] = [
        Self::Accepted,
        Self::Malformed,
        Self::EpochClosed,
        Self::TooLarge,
        Self::UnknownMetric,
        Self::EpochNotStarted,
        Self::Unavailable,
    ];

    /// Returns the HTTP status code.
    pub const fn code(self) -> u16 {
        self as u16
    }

    /// Returns the status with the HTTP status code `code`, if the protocol defines one.
    pub fn from_code(code: u16) -> Option<Self> {
        Self::ALL.into_iter().find(|status| status.code() == code)
    }
}

/// Encodes the response body of a batch.
pub fn encode_statuses(statuses: &[ReportStatus]) -> Vec<u8> {
    statuses
        .iter()
        .flat_map(|status| status.code().to_be_bytes())
        .collect()
}

/// Decodes the response body of a batch of `report_count` reports.
pub fn decode_statuses(body: &[u8], report_count: usize) -> Result<Vec<ReportStatus>, BatchError> {
    let (codes, remainder) = body.as_chunks();
    if codes.len() != report_count || !remainder.is_empty() {
        return Err(BatchError::ResponseLength {
            size_bytes: body.len(),
            report_count,
        });
    }
    codes
        .iter()
        .map(|&code| u16::from_be_bytes(code))
        .map(|code| ReportStatus::from_code(code).ok_or(BatchError::UnknownStatus(code)))
        .collect()
}

/// Reason why a batch request or response cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The request ends inside a report or its length prefix.
    #[error("batch ends inside report {report_index}, which starts at byte offset {offset}")]
    TruncatedReport {
        /// Index of the incomplete report, from 0.
        report_index: usize,
        /// Offset of its length prefix.
        offset: usize,
    },
    /// The response does not have one status per report.
    #[error("batch response has {size_bytes} bytes, expected 2 for each of {report_count} reports")]
    ResponseLength {
        /// Size of the response body.
        size_bytes: usize,
        /// Number of reports in the request.
        report_count: usize,
    },
    /// The response contains a code that the protocol does not define.
    #[error("batch response contains the unknown status {0}")]
    UnknownStatus(u16),
}
