//! Building uploads, and handling a relay's answer.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use asterism_envelope::{Receipt, RetryQuery, UPLOAD_PATH, Upload, UploadLayout};
use asterism_protocol::{Metric, MetricId, SLOTS_PER_EPOCH, Schedule, Slot};
use bytes::Bytes;

use crate::HttpRequest;
use crate::client::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::{Failure, UploadAttempts};
use crate::sealing::hash_parts;
use crate::services::{Destination, OK_STATUS, RequestResult};
use crate::state::{Carrier, UnansweredUpload};

/// A smaller upload is never split, because a relay recognizes only a repeat with the same envelopes.
const MIN_SPLIT_BYTES: usize = 16_384;
/// A slot of the default week.
const MIN_SLOT_DURATION_MS: u64 = 3_600_000;

/// An upload without a receipt. Its envelopes stay the same for the rest of the session.
pub(super) struct PendingUpload {
    /// Sorted. An empty one, from outside a private metric's sample, becomes a padding envelope.
    reports: Arc<[(Vec<u8>, MetricId)]>,
    content_digest: [u8; 32],
    envelopes: Bytes,
    /// `None` if one of its reports may have been sent in other envelopes.
    first_attempt_ms: Option<u64>,
    attempts: UploadAttempts,
}

pub(in crate::client) struct UploadStep {
    carrier: Carrier,
    reports: Arc<[(Vec<u8>, MetricId)]>,
    receipt: Receipt,
    is_repeat: bool,
    /// The count of attempts before this one, if the upload is large enough to be split.
    previous_attempt_count: Option<u8>,
}

impl ClientCore {
    /// Prepares the upload of the oldest epoch that is due, or returns when one will be.
    pub(super) fn plan_upload(&mut self, now_ms: u64) -> Result<PlannedRequest, u64> {
        let mut next_due_ms = u64::MAX;
        for carrier in self.state.list_carriers(self.config.schedules()) {
            let epoch = carrier.epoch;
            let mut attempt = (self.mixing.relays).plan_upload(&UploadAttempts::new(epoch), now_ms);
            if attempt.start_ms <= now_ms {
                self.prepare_upload(&carrier, now_ms);
                let session = self.mixing.session.as_ref();
                let Some(pending) = session.and_then(|session| session.uploads.get(&epoch)) else {
                    continue;
                };
                attempt = self.mixing.relays.plan_upload(&pending.attempts, now_ms);
                let upload = UnansweredUpload {
                    relay_url: self.collector.urls[attempt.index].clone(),
                    content_digest: pending.content_digest,
                    envelopes: pending.envelopes.clone(),
                    first_attempt_ms: pending.first_attempt_ms,
                };
                self.state
                    .get_partition_mut(epoch.schedule_id())
                    .set_unanswered_upload(epoch, Some(upload));
            }
            if attempt.start_ms <= now_ms {
                return Ok(PlannedRequest::Upload(attempt.index, carrier));
            }
            next_due_ms = next_due_ms.min(attempt.start_ms);
        }
        Err(next_due_ms)
    }

    /// Seals and encrypts the next reports of `carrier`, unless the session already has its upload.
    fn prepare_upload(&mut self, carrier: &Carrier, now_ms: u64) -> Option<()> {
        let (epoch, id) = (carrier.epoch, carrier.epoch.schedule_id());
        if self
            .get_first_held_epoch()
            .is_some_and(|held| held <= epoch)
        {
            return None;
        }
        let (state, config) = (&mut self.state, &self.config);
        let has_ended = state.get_partition(id).has_ended(epoch);
        let session = self.mixing.session.as_mut()?;
        let Entry::Vacant(vacancy) = session.uploads.entry(epoch) else {
            return Some(());
        };
        let envelope_key = state.get_partition(id).get_envelope_key(epoch)?;
        let is_accepted = |metric: &&Metric| has_ended || self.preparation.is_registered(metric);
        // It depends on the application's metrics, and not on those that a client has recorded.
        let layout = UploadLayout::for_metrics(&config.metrics);

        let mut assigned = state.list_assigned(config.metrics.iter().filter(is_accepted), carrier);
        let report_sizes = assigned
            .iter()
            .map(|measurement| measurement.metric.report_size_bytes());
        let fitting_count = layout.count_fitting_reports(report_sizes);
        assigned.truncate(fitting_count.min(state.get_upload_limit(carrier)));
        let is_repeat = assigned.iter().any(|measurement| measurement.is_sealed)
            && !state.are_all_reports_refused(carrier);
        // A new report would share the long delay of a possible duplicate.
        if is_repeat {
            assigned.retain(|measurement| measurement.is_sealed);
        }
        let generator = &mut *self.generator;
        let sealed_reports = assigned.into_iter().filter_map(|measurement| {
            let (metric, index) = (measurement.metric, measurement.index);
            let partition = state.get_partition_mut(measurement.epoch.schedule_id());
            let slot = match has_ended {
                true => Slot(SLOTS_PER_EPOCH),
                false => round_slot(&partition.schedule, session.slots[&partition.schedule.id]),
            };
            let (_, report) = partition.seal_measurement(metric, index, slot, generator)?;
            Some((metric.report_size_bytes(), (report, metric.id())))
        });
        let (sizes_bytes, mut reports): (Vec<_>, Vec<_>) = sealed_reports.unzip();
        reports.sort();
        if reports.is_empty() {
            return None;
        }
        let plaintexts = Vec::from_iter(reports.iter().map(|(report, _)| report.as_slice()));
        // The prefix is part of the digests that release 0.3.1 has stored.
        let content_digest = hash_parts(&[&[0; 8], &hash_parts(&plaintexts)]);
        let unanswered = state
            .get_partition_mut(id)
            .resume_upload(epoch, content_digest);
        let first_attempt_ms = match &unanswered {
            Some(upload) => upload.first_attempt_ms,
            None => (!is_repeat).then_some(now_ms),
        };
        let (envelopes, retry_index) = if let Some(upload) = unanswered {
            (
                upload.envelopes,
                self.collector.find_index(&upload.relay_url),
            )
        } else {
            let generator = &mut self.generator;
            let (key, sizes_bytes) = (&envelope_key, sizes_bytes.into_iter());
            match layout.seal_padded_envelopes(key, epoch, &plaintexts, sizes_bytes, generator) {
                Ok(envelopes) => (envelopes.into(), None),
                Err(error) => {
                    self.mixing.relays.delay_epoch(epoch, now_ms, generator);
                    self.events.push_back(Event::Failed(error.into()));
                    return None;
                }
            }
        };
        vacancy.insert(PendingUpload {
            reports: reports.into(),
            content_digest,
            envelopes,
            first_attempt_ms,
            attempts: match is_repeat {
                true => UploadAttempts::resume(epoch, retry_index),
                false => UploadAttempts::new(epoch),
            },
        });
        Some(())
    }

    pub(in crate::client) fn start_upload(
        &mut self,
        relay_index: usize,
        carrier: Carrier,
        now_ms: u64,
    ) -> (Step, (HttpRequest, Destination)) {
        let epoch = carrier.epoch;
        let pending = (self.mixing.session.as_mut())
            .and_then(|session| session.uploads.get_mut(&epoch))
            .expect("the upload was planned");
        let upload = Upload {
            epoch,
            is_repeat: pending.attempts.start_attempt(relay_index),
            envelopes: &pending.envelopes,
        };
        let step = UploadStep {
            reports: pending.reports.clone(),
            receipt: upload.compute_receipt(),
            is_repeat: upload.is_repeat,
            previous_attempt_count: (pending.envelopes.len() > MIN_SPLIT_BYTES).then(|| {
                self.state
                    .count_upload_attempt(&carrier, pending.reports.len())
            }),
            carrier,
        };
        let body = Some(upload.encode());
        let first_attempt_ms = pending.first_attempt_ms.filter(|_| upload.is_repeat);
        let path = match first_attempt_ms.and_then(|time_ms| RetryQuery::new(time_ms, now_ms)) {
            Some(query) => format!("{UPLOAD_PATH}?{query}"),
            None => UPLOAD_PATH.to_owned(),
        };
        let request = (self.collector).build_request_to(relay_index, &path, body);
        (Step::Upload(step), request)
    }

    pub(in crate::client) fn finish_upload(
        &mut self,
        step: UploadStep,
        destination: Destination,
        result: RequestResult,
        failure: Failure,
        now_ms: u64,
    ) {
        let (index, epoch) = (destination.index, step.carrier.epoch);
        let check_receipt = |body: Vec<u8>| {
            let is_valid = body == step.receipt.0;
            (is_valid.then_some(()))
                .ok_or_else(|| "the body is not the upload's receipt".to_owned())
        };
        let result =
            (self.collector).decode_response(destination, result, OK_STATUS, check_receipt);
        if let Some(count) = step.previous_attempt_count
            && (result.is_ok() || failure.is_refusal())
        {
            // A receipt shows that the current limit suffices.
            let count = if result.is_ok() { count & !1 } else { count };
            self.state.set_attempt_count(&step.carrier, count);
        }
        let Err(error) = result else {
            return self.apply_receipt(&step, index, now_ms);
        };
        self.events.push_back(Event::Failed(error));
        // The relays recognize an earlier attempt only by its envelopes.
        if failure.is_refusal() && !step.is_repeat {
            self.state
                .get_partition_mut(epoch.schedule_id())
                .set_unanswered_upload(epoch, None);
        }
        if let Some(session) = &mut self.mixing.session
            && let Some(PendingUpload { attempts, .. }) = session.uploads.get_mut(&epoch)
        {
            let (relays, generator) = (&mut self.mixing.relays, &mut *self.generator);
            relays.handle_upload_failure(attempts, index, failure, now_ms, generator);
            if !attempts.may_be_stored() {
                self.state
                    .get_partition_mut(epoch.schedule_id())
                    .set_refused_count(epoch, step.reports.len());
            }
            if step.reports.len() > self.state.get_upload_limit(&step.carrier) {
                session.uploads.remove(&epoch);
            }
        }
    }

    fn apply_receipt(&mut self, step: &UploadStep, relay_index: usize, now_ms: u64) {
        let epoch = step.carrier.epoch;
        self.state
            .get_partition_mut(epoch.schedule_id())
            .set_unanswered_upload(epoch, None);
        let report_count = self.state.remove_reports(&step.carrier, &step.reports);
        self.events.push_back(Event::Acknowledged(report_count));
        self.mixing.schedule.observe_receipt();
        self.schedule_next_session(now_ms);
        let mixing = &mut self.mixing;
        mixing.relays.prefer_server(relay_index);
        mixing.relays.reset_backoff(relay_index);
        mixing.schedule.count_delivered(report_count);
        if !mixing.schedule.has_measurements() {
            mixing.set_flushing(false);
        }
        if let Some(session) = &mut mixing.session {
            session.uploads.remove(&epoch);
        }
    }
}

/// A day's slot lasts about as long as a relay's delay, so it would narrow down the time of the upload.
fn round_slot(schedule: &Schedule, slot: Slot) -> Slot {
    if schedule.id.is_default() {
        return slot;
    }
    let step =
        (MIN_SLOT_DURATION_MS * u64::from(SLOTS_PER_EPOCH)).div_ceil(schedule.get_min_length_ms());
    Slot(slot.0 - (u64::from(slot.0) % step) as u16)
}
