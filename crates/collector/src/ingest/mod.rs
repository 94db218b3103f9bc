//! From an admitted request body to the status of each of its reports.

pub(crate) mod admission;
pub(crate) mod catalog;
pub(crate) mod disk_shares;
pub(crate) mod envelopes;
pub(crate) mod fair_share;
pub(crate) mod intake_queue;
pub(crate) mod opening;
pub(crate) mod pause_detector;
mod received_batch;
pub(crate) mod replay;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::Refusal;
use asterism_protocol::{Epoch, ReportStatus, parse_batch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Collector;
use crate::ingest::admission::{AdmittedBody, MIN_REFUSAL_DELAY};
use crate::ingest::catalog::{Catalog, ReportSource, ValidReport};
use crate::ingest::fair_share::ExcessFlows;
use crate::ingest::intake_queue::PendingOutcome;
use crate::ingest::opening::{Opening, ReportOpener};
use crate::ingest::received_batch::{copy_reports, share_reports};
use crate::rejection::Rejection;
use crate::revealed_keys::pending::PENDING_KEY_TIMEOUT;

/// A waiting key feed blocks new readers of the cache, so a batch releases its lock this often.
const REPORTS_PER_LOCK: usize = 64;
/// A batch yields to the other connections of its thread after about 0.5 ms of either kind of work.
const OPENED_BYTES_PER_TIME_SLICE: usize = 96 << 10;
const VALIDATIONS_PER_TIME_SLICE: usize = 16 << 10;
/// A batch waits while `MIN_PENDING_REPORT_COUNT` of its first this many reports need pending keys.
/// A smaller batch never waits, because it may be one client's.
const SAMPLED_REPORT_COUNT: usize = 64;
const MIN_PENDING_REPORT_COUNT: usize = 8;
const PENDING_KEY_POLL_INTERVAL: Duration = Duration::from_millis(50);

thread_local! {
    static SINGLE_REPORT_OPENER: RefCell<ReportOpener> = RefCell::default();
}

impl Collector {
    /// Returns once the report in `body` is durable.
    pub async fn ingest_report(
        &self,
        body: AdmittedBody,
        opening: Opening,
    ) -> Result<(), Rejection> {
        let catalog = self.catalog.get_snapshot();
        let report = catalog.validate_report(&body.bytes, ReportSource::Direct);
        let report =
            report.and_then(|report| self.context.find_excess_flows().check_report(report));
        let pending = report.map(|report| enqueue_single_reports(&catalog, &[report], opening));
        // The connection reuses its read buffer only if no slice of it is alive.
        drop((catalog, body));
        self.wait_for_outcome(pending, 1).await
    }

    /// Enqueues the report in each of `bodies`. Returns their request indexes by outcome.
    pub fn enqueue_bodies(
        &self,
        bodies: &[(usize, &[u8])],
        opening: Opening,
    ) -> Vec<(Result<PendingOutcome, Rejection>, Vec<usize>)> {
        let catalog = self.catalog.get_snapshot();
        let mut reports_by_epoch = BTreeMap::new();
        let mut parts = Vec::new();
        let excess_flows = self.context.find_excess_flows();
        for (position, &(index, body)) in bodies.iter().enumerate() {
            let report = catalog.validate_report(body, ReportSource::Direct);
            match report.and_then(|report| excess_flows.check_report(report)) {
                Ok(report) => {
                    let count = bodies.len() - position;
                    let (reports, indexes) = reports_by_epoch
                        .entry(report.epoch.number)
                        .or_insert_with(|| (Vec::with_capacity(count), Vec::with_capacity(count)));
                    reports.push(report);
                    indexes.push(index);
                }
                Err(rejection) => parts.push((Err(rejection), vec![index])),
            }
        }
        for (reports, indexes) in reports_by_epoch.into_values() {
            parts.push((
                Ok(enqueue_single_reports(&catalog, &reports, opening)),
                indexes,
            ));
        }
        parts
    }

    /// Returns once `report_count` reports are durable, or counts their rejection.
    pub async fn wait_for_outcome(
        &self,
        pending: Result<PendingOutcome, Rejection>,
        report_count: usize,
    ) -> Result<(), Rejection> {
        let result = async {
            if let Err(Rejection::UnknownMetric { revision, .. }) = pending {
                Box::pin(self.confirm_revision(revision)).await?;
            }
            pending?.wait_for_commit().await
        };
        let result = result.await;
        if let Err(Rejection::ShareExceeded(..)) = result {
            Box::pin(sleep(MIN_REFUSAL_DELAY)).await;
        }
        let metrics = &self.context.metrics;
        result.inspect_err(|rejection| {
            metrics.count_rejected_reports(rejection.reason(), report_count)
        })
    }

    /// Returns the revision of the committed metadata, within a part of the timeout of `source`.
    pub async fn fetch_revision(&self, source: ReportSource) -> Result<u32, Rejection> {
        let revision = self.context.cluster.fetch_revision();
        let revision = timeout(source.get_timeout() / 4, revision).await;
        (revision.ok().flatten()).ok_or(Rejection::UnconfirmedRevision)
    }

    /// Checks that a view with the revision `actual` has every registered metric.
    async fn confirm_revision(&self, actual: u32) -> Result<(), Rejection> {
        match self.fetch_revision(ReportSource::Direct).await? {
            expected if actual < expected => Err(Refusal::StaleMetrics { actual, expected }.into()),
            _ => Ok(()),
        }
    }

    /// Returns the status of each report in `body`, or the cause if every status would be 503. It
    /// validates them against a view of at least `min_revision`.
    pub async fn ingest_batch(
        &self,
        mut body: AdmittedBody,
        opening: Opening,
        source: ReportSource,
        min_revision: u32,
    ) -> Result<Vec<ReportStatus>, Rejection> {
        let (deadline, timeout) = (body.deadline, source.get_timeout());
        Box::pin(self.context.wait_for_sealed_sizes()).await;
        let key_deadline = (Instant::now() + PENDING_KEY_TIMEOUT).min(deadline - timeout / 2);
        loop {
            // The permit comes first, so that the layers of earlier batches are counted.
            (timeout_at(deadline - timeout / 4, body.acquire_compute_permit()).await)
                .map_err(|_| Rejection::ComputeQueueFull)?;
            if opening == Opening::AtShards
                || self.context.config.key_cache_mib == 0
                || Instant::now() >= key_deadline
                || !request_pending_keys(&self.catalog.get_snapshot(), &body.bytes, source)?
            {
                break;
            }
            body.release_compute_permit();
            self.context.metrics.pending_key_waits.inc();
            sleep(PENDING_KEY_POLL_INTERVAL).await;
        }
        let catalog = Arc::clone(&self.catalog.get_snapshot());
        catalog.view().check_revision(min_revision)?;
        let PendingBatch {
            mut statuses,
            parts,
        } = self.enqueue_batch(&catalog, &body, opening, source).await?;
        drop((catalog, body));
        let _reservation = self
            .context
            .admission
            .memory
            .reserve_bytes(size_of_val(&*statuses));
        let mut unavailable_cause = None;
        for (pending, report_indexes) in parts {
            let result = self.wait_for_outcome(pending, report_indexes.len()).await;
            unavailable_cause = result.err().or(unavailable_cause);
            let status = result.map_or_else(Rejection::status, |()| ReportStatus::Accepted);
            for index in report_indexes {
                statuses[index as usize] = status;
            }
        }
        match unavailable_cause {
            Some(cause)
                if statuses
                    .iter()
                    .all(|&status| status == ReportStatus::Unavailable) =>
            {
                Err(cause)
            }
            _ => Ok(statuses),
        }
    }

    async fn enqueue_batch(
        &self,
        catalog: &Catalog,
        body: &AdmittedBody,
        opening: Opening,
        source: ReportSource,
    ) -> Result<PendingBatch, Rejection> {
        let frames = parse_batch(&body.bytes)?;
        let mut statuses = vec![ReportStatus::Unavailable; frames.len()];
        let mut reports_by_epoch = BTreeMap::<Epoch, (Vec<ValidReport<'_>>, Vec<u32>)>::new();
        let (mut counts_by_reason, mut refused_part) = (BTreeMap::new(), None);
        let mut unknown_part = None;
        let excess_flows = match source {
            ReportSource::Direct => self.context.find_excess_flows(),
            ReportSource::Envelope => ExcessFlows::default(),
        };
        for (index, bytes) in frames.enumerate() {
            if (index + 1) % VALIDATIONS_PER_TIME_SLICE == 0 {
                yield_now().await;
            }
            let report = catalog.validate_report(bytes, source);
            match report.and_then(|report| excess_flows.check_report(report)) {
                Ok(report) => {
                    let (reports, indexes) =
                        reports_by_epoch.entry(report.epoch.number).or_default();
                    reports.push(report);
                    indexes.push(index as u32);
                }
                Err(rejection @ Rejection::ShareExceeded(..)) => {
                    let (_, indexes) = refused_part.get_or_insert((Err(rejection), Vec::new()));
                    indexes.push(index as u32);
                }
                // The revision was confirmed before the envelopes were opened.
                Err(rejection @ Rejection::UnknownMetric { .. })
                    if source == ReportSource::Direct =>
                {
                    let (_, indexes) = unknown_part.get_or_insert((Err(rejection), Vec::new()));
                    indexes.push(index as u32);
                }
                Err(rejection) => {
                    statuses[index] = rejection.status();
                    *counts_by_reason.entry(rejection.reason()).or_default() += 1;
                }
            }
        }
        for (reason, report_count) in counts_by_reason {
            self.context
                .metrics
                .count_rejected_reports(reason, report_count);
        }

        // A body that is a slice of a connection's read buffer would keep all of that allocated.
        let owned_body = Some(&body.bytes).filter(|bytes| bytes.is_unique());
        let mut opener = ReportOpener::default();
        let mut parts = Vec::from_iter(unknown_part.into_iter().chain(refused_part));
        let mut time_slice_bytes = 0;
        for (reports, indexes) in reports_by_epoch.values() {
            let epoch = reports[0].epoch;
            let mut encoded_range = 0..0;
            for chunk in reports.chunks(REPORTS_PER_LOCK) {
                opener.encode_reports(chunk, epoch, opening);
                epoch.pending_keys.lock().record_layers(&opener.misses);
                encoded_range.end += chunk.len();
                if encoded_range.end == reports.len() || opener.is_full() {
                    let queue = match body.is_backlogged {
                        true => &epoch.backlog_queue,
                        false => epoch.get_queue(source),
                    };
                    let pending = opener.enqueue_reports(
                        share_reports(&reports[encoded_range.clone()], owned_body),
                        queue,
                        catalog.metric_count(),
                        Some(body.deadline),
                    );
                    parts.push((Ok(pending), indexes[encoded_range.clone()].to_vec()));
                    encoded_range.start = encoded_range.end;
                }
                time_slice_bytes += chunk.iter().map(|report| report.bytes.len()).sum::<usize>();
                if time_slice_bytes >= OPENED_BYTES_PER_TIME_SLICE {
                    time_slice_bytes = 0;
                    yield_now().await;
                }
            }
        }
        Ok(PendingBatch { statuses, parts })
    }
}

struct PendingBatch {
    /// A valid report has the status `Unavailable` until its outcome is known.
    statuses: Vec<ReportStatus>,
    /// The indexes of the valid reports, by outcome.
    parts: Vec<(Result<PendingOutcome, Rejection>, Vec<u32>)>,
}

/// `reports` is not empty, belongs to one epoch, and takes at most one time slice.
fn enqueue_single_reports(
    catalog: &Catalog,
    reports: &[ValidReport<'_>],
    opening: Opening,
) -> PendingOutcome {
    let epoch = reports[0].epoch;
    SINGLE_REPORT_OPENER.with_borrow_mut(|opener| {
        opener.encode_reports(reports, epoch, opening);
        let queue = epoch.get_queue(ReportSource::Direct);
        opener.enqueue_reports(copy_reports(reports), queue, catalog.metric_count(), None)
    })
}

/// Returns whether the batch `body` should wait for pending keys, and if so triggers the key feed.
fn request_pending_keys(
    catalog: &Catalog,
    body: &[u8],
    source: ReportSource,
) -> Result<bool, Rejection> {
    let frames = parse_batch(body)?;
    let report_count = frames.len();
    let mut sample: Vec<_> = frames
        .take(SAMPLED_REPORT_COUNT)
        .filter_map(|bytes| catalog.validate_report(bytes, source).ok())
        .collect();
    let Some(&ValidReport { epoch, .. }) = sample.get(SAMPLED_REPORT_COUNT - 1) else {
        return Ok(false);
    };
    let now = Instant::now();
    if epoch.pending_keys.lock().is_empty(now) {
        return Ok(false);
    }
    sample.retain(|report| report.epoch.number == epoch.number);
    let mut opener = ReportOpener::default();
    opener.encode_reports(&sample, epoch, Opening::AtCollector);
    let pending_count = epoch.pending_keys.lock().count_pending(&opener.misses, now);
    let should_wait = pending_count >= MIN_PENDING_REPORT_COUNT;
    if should_wait {
        epoch.get_queue(source).record_misses(report_count as u64);
    }
    Ok(should_wait)
}
