//! From an admitted request body to the status of each of its reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use asterism_protocol::{Epoch, ReportStatus, parse_batch};

use crate::Collector;
use crate::admission::AdmittedBody;
use crate::catalog::{Catalog, ValidReport};
use crate::intake_queue::{FULL_INTAKE_BYTES, PendingOutcome};
use crate::metrics::CollectorMetrics;
use crate::opening::enqueue_reports;
use crate::rejection::Rejection;

/// A waiting key feed blocks new readers of the cache, so a batch releases its lock this often.
const REPORTS_PER_LOCK: usize = 64;

impl Collector {
    /// Returns once the report in `body` is durable.
    pub async fn ingest_report(&self, body: AdmittedBody) -> Result<(), Rejection> {
        let pending = enqueue_report(&self.catalog.get_snapshot(), &body.bytes);
        // The connection reuses its read buffer only if no slice of it is alive.
        drop(body);
        let result = async { pending?.wait_for_commit().await }.await;
        result.inspect_err(|rejection| {
            self.context
                .metrics
                .count_rejected_reports(rejection.reason(), 1)
        })
    }

    /// Returns the status of each report in `body`, or the cause if every status would be 503.
    pub async fn ingest_batch(&self, body: AdmittedBody) -> Result<Vec<ReportStatus>, Rejection> {
        let (context, catalog) = (self.context.clone(), self.catalog.clone());
        let process = move |body: AdmittedBody| {
            enqueue_batch(
                &Arc::clone(&catalog.get_snapshot()),
                &body.bytes,
                &context.metrics,
            )
        };
        let PendingBatch {
            mut statuses,
            parts,
        } = self.context.process_body(body, process).await??;
        let _reservation = self
            .context
            .admission
            .memory
            .reserve_bytes(size_of_val(&*statuses));
        let mut unavailable_cause = None;
        for (pending, report_indexes) in parts {
            let result = pending.wait_for_commit().await;
            if let Err(rejection) = result {
                self.context
                    .metrics
                    .count_rejected_reports(rejection.reason(), report_indexes.len());
                unavailable_cause = Some(rejection);
            }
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
}

struct PendingBatch {
    /// A valid report has the status `Unavailable` until its outcome is known.
    statuses: Vec<ReportStatus>,
    /// Each intake that has reports of the batch, with their indexes.
    parts: Vec<(PendingOutcome, Vec<u32>)>,
}

fn enqueue_report(catalog: &Catalog, bytes: &[u8]) -> Result<PendingOutcome, Rejection> {
    let report = catalog.validate_report(bytes)?;
    Ok(enqueue_reports(
        report.epoch,
        catalog.metric_count(),
        |opener| {
            opener.encode_report(&report, &report.epoch.keys.read());
        },
    ))
}

fn enqueue_batch(
    catalog: &Catalog,
    body: &[u8],
    metrics: &CollectorMetrics,
) -> Result<PendingBatch, Rejection> {
    let frames = parse_batch(body)?;
    let mut statuses = vec![ReportStatus::Unavailable; frames.len()];
    let mut reports_by_epoch = BTreeMap::<Epoch, Vec<(u32, ValidReport<'_>)>>::new();
    let mut counts_by_reason = BTreeMap::new();
    for (index, bytes) in frames.enumerate() {
        match catalog.validate_report(bytes) {
            Ok(report) => reports_by_epoch
                .entry(report.epoch.number)
                .or_default()
                .push((index as u32, report)),
            Err(rejection) => {
                statuses[index] = rejection.status();
                *counts_by_reason.entry(rejection.reason()).or_default() += 1;
            }
        }
    }
    for (reason, report_count) in counts_by_reason {
        metrics.count_rejected_reports(reason, report_count);
    }

    let mut parts = Vec::new();
    for reports in reports_by_epoch.values() {
        let epoch = reports[0].1.epoch;
        let mut chunks = reports.chunks(REPORTS_PER_LOCK);
        while chunks.len() > 0 {
            let mut report_indexes = Vec::new();
            let pending = enqueue_reports(epoch, catalog.metric_count(), |opener| {
                while opener.size_bytes() < FULL_INTAKE_BYTES
                    && let Some(chunk) = chunks.next()
                {
                    let keys = epoch.keys.read();
                    for (index, report) in chunk {
                        opener.encode_report(report, &keys);
                        report_indexes.push(*index);
                    }
                }
            });
            parts.push((pending, report_indexes));
        }
    }
    Ok(PendingBatch { statuses, parts })
}
