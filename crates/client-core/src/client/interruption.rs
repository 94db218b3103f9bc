//! Aborting a slow request to the randomness service, so that short sessions deliver their sealed reports.
//!
//! The request is repeated after the report or the upload. A pending single value prevents the
//! interruption, because it could expire behind a slow report.

use super::preparation::PreparationStep;
use super::{ClientCore, PlannedRequest, Step};

/// How long a sealed report waits for a request to the randomness service.
const MAX_REPLICA_WAIT_MS: u64 = 5000;

impl ClientCore {
    /// Returns when a sealed report replaces the requests in flight.
    pub(super) fn get_interruption_ms(&mut self) -> Option<u64> {
        let request = self.in_flight.first()?;
        let is_allowed = matches!(
            request.step,
            Step::Preparation(PreparationStep::Keys | PreparationStep::Evaluation(..))
        ) && !self.has_interrupted
            && !self.state.active.has_unassigned_single_value(&self.config);
        let deadline_ms =
            is_allowed.then(|| request.start_ms.saturating_add(MAX_REPLICA_WAIT_MS))?;
        let (due_ms, _) = self.find_sealed_report()?;
        Some(deadline_ms.max(due_ms))
    }

    pub(super) fn plan_interruption(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        self.get_interruption_ms().filter(|&ms| ms <= now_ms)?;
        if self.config.has_relays() {
            return self.plan_interrupting_upload(now_ms);
        }
        let (_, metric_index) = self.find_sealed_report()?;
        self.plan_first_report(metric_index, now_ms)
    }

    /// Aborts the requests in flight if `request` delivers reports.
    pub(super) fn apply_interruption(&mut self, request: &PlannedRequest) {
        if let PlannedRequest::Report(..) | PlannedRequest::Upload(..) = request {
            for id in self.list_requests() {
                self.cancel_request(id);
                self.has_interrupted = true;
            }
        }
    }

    /// Returns the earliest due time of a sealed report, and the index of its metric.
    fn find_sealed_report(&mut self) -> Option<(u64, usize)> {
        let (held_epoch, has_relays) = (self.get_first_held_epoch(), self.config.has_relays());
        let metrics = self.config.metrics.iter().enumerate();
        let due_times = metrics.filter_map(|(index, metric)| {
            let entry = self.state.active.list_sendable(metric, held_epoch).next()?;
            let due_ms = if has_relays { 0 } else { entry.due_ms? };
            entry.is_sealed().then_some((due_ms, index))
        });
        due_times.min()
    }
}
