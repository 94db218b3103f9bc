//! Pinning the current epoch, and obtaining the randomness of the recorded measurements.

use std::collections::BTreeSet;

use asterism_oprf::BlindedBatch;
use asterism_protocol::{
    CollectorConfigDocument, Epoch, EpochSchedule, KeysDocument, Metric, MetricId, Slot,
};
use zeroize::Zeroizing;

use super::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::Failure;
use crate::services::{
    CONFIG_PATH, Destination, Endpoints, EpochKey, KEY_DESTROYED_STATUS, KEYS_PATH, OK_STATUS,
    RequestResult, decode_document,
};
use crate::state::Announcement;
use crate::{
    ClientError, HttpRequest, MAX_CLOCK_OFFSET_MS, MAX_UNVERIFIED_AGE_MS, Result, Service,
};

/// What the services have announced in this process.
#[derive(Default)]
pub(super) struct Preparation {
    /// The randomness service's document, until a collector's or a relay's is compared with it.
    pub keys: Option<KeysDocument>,
    /// The local time at which `keys` arrived.
    keys_ms: u64,
    /// An evaluation has failed under the pinned key since the latest flush.
    pub is_key_suspect: bool,
    /// The metrics that the collector lists. No other is assigned to an epoch.
    registered_ids: BTreeSet<MetricId>,
    /// They are not stored, so that one wrong announcement cannot end a metric for good.
    retired_ids: BTreeSet<MetricId>,
}

impl Preparation {
    pub fn is_registered(&self, metric: &Metric) -> bool {
        self.registered_ids.contains(&metric.id())
    }

    pub fn is_retired(&self, metric: &Metric) -> bool {
        self.retired_ids.contains(&metric.id())
    }
}

pub(super) enum Plan {
    Keys,
    Config,
    /// With the service and the index of the server, if a session has selected one.
    Evaluation(EpochKey, Zeroizing<Vec<Vec<u8>>>, Option<(Service, usize)>),
}

pub(super) enum PreparationStep {
    Keys,
    Config(KeysDocument),
    Evaluation(EpochKey, Zeroizing<Vec<Vec<u8>>>, BlindedBatch),
}

impl ClientCore {
    pub(super) fn plan_epoch_request(&self, now_ms: u64) -> Option<PlannedRequest> {
        let is_due = self.timers.get_preparation_due_ms() <= now_ms
            && !self.timers.is_epoch_valid(now_ms)
            && self.state.active.needs_current_epoch(&self.config, now_ms);
        let plan = (self.preparation.keys.as_ref()).map_or(Plan::Keys, |_| Plan::Config);
        is_due.then_some(PlannedRequest::Preparation(plan))
    }

    /// Assigns the measurements that have their randomness, and plans to fetch that of the others.
    pub(super) fn plan_evaluation(
        &mut self,
        server: Option<(Service, usize)>,
        now_ms: u64,
    ) -> Option<PlannedRequest> {
        if !self.timers.is_epoch_valid(now_ms) {
            return None;
        }
        let is_registered = |metric: &&Metric| self.preparation.is_registered(metric);
        let metrics = self.config.metrics.iter().filter(is_registered);
        let inputs =
            Zeroizing::new((self.state.active).assign_measurements(metrics, &mut self.drops));
        // A session has a backoff for each replica instead.
        let is_due = !inputs.is_empty()
            && (server.is_some() || self.timers.get_preparation_due_ms() <= now_ms);
        let plan = Plan::Evaluation(self.state.active.get_pinned_key()?, inputs, server);
        is_due.then_some(PlannedRequest::Preparation(plan))
    }

    pub(super) fn start_preparation(&mut self, plan: Plan) -> (Step, (HttpRequest, Destination)) {
        let (step, request) = match (plan, self.preparation.keys.take()) {
            (Plan::Config, Some(keys)) => (
                PreparationStep::Config(keys),
                self.collector.build_request(CONFIG_PATH, None),
            ),
            (Plan::Keys | Plan::Config, _) => (
                PreparationStep::Keys,
                self.randomness.build_request(KEYS_PATH, None),
            ),
            (Plan::Evaluation(key, inputs, server), _) => {
                let batch = BlindedBatch::new(inputs.iter(), &mut *self.generator)
                    .expect("the number and the size of the inputs are within the limits");
                let body = Some(batch.request().to_vec());
                let path = key.build_evaluation_path();
                let request = match server {
                    Some((service, index)) => self
                        .get_endpoints(service)
                        .build_request_to(index, &path, body),
                    None => self.randomness.build_request(&path, body),
                };
                (PreparationStep::Evaluation(key, inputs, batch), request)
            }
        };
        (Step::Preparation(step), request)
    }

    pub(super) fn finish_preparation(
        &mut self,
        step: PreparationStep,
        destination: Destination,
        result: RequestResult,
        failure: Failure,
        now_ms: u64,
    ) {
        let is_epoch_request = !matches!(step, PreparationStep::Evaluation(..));
        let server = (destination.service, destination.index);
        let result = match step {
            PreparationStep::Keys => (self.randomness)
                .decode_response(destination, result, OK_STATUS, decode_document)
                .map(|keys| {
                    (self.preparation.keys, self.preparation.keys_ms) = (Some(keys), now_ms)
                }),
            PreparationStep::Config(keys) => (self.collector)
                .decode_response(destination, result, OK_STATUS, decode_document)
                .inspect_err(|error| self.timers.pause_collector(error, now_ms))
                .and_then(|config| self.apply_documents(&keys, &config, now_ms)),
            PreparationStep::Evaluation(key, inputs, batch) => (self
                .get_endpoints(destination.service))
            .decode_response(destination, result, OK_STATUS, Ok)
            .and_then(|body| self.apply_evaluation(key, &inputs, batch, &body)),
        };
        let is_session_evaluation = !is_epoch_request && self.config.has_relays();
        if is_session_evaluation {
            let failure = result.is_err().then_some(failure);
            self.finish_session_evaluation(server, failure, now_ms);
        }
        let Err(error) = result else {
            return;
        };
        if is_epoch_request {
            self.expire_by_local_clock(now_ms);
        } else if server.0 == Service::Randomness {
            // The key may be outdated. Only a replica's failure has a backoff, which bounds this loop.
            if error.has_status(KEY_DESTROYED_STATUS) {
                self.timers.invalidate_epoch();
                self.mixing.end_session();
            } else if matches!(error, ClientError::Oprf(_)) {
                self.preparation.is_key_suspect = true;
                self.timers.invalidate_epoch();
            }
        }
        if !is_session_evaluation {
            (self.timers).delay_preparation(&error, now_ms, &mut *self.generator);
        }
        self.events.push_back(Event::Failed(error));
    }

    fn get_endpoints(&self, service: Service) -> &Endpoints {
        match service {
            Service::Collector => &self.collector,
            Service::Randomness => &self.randomness,
        }
    }

    fn apply_documents(
        &mut self,
        keys: &KeysDocument,
        config: &CollectorConfigDocument,
        now_ms: u64,
    ) -> Result<()> {
        let (schedule, generator) = (&self.config.schedule, &mut *self.generator);
        let key = EpochKey::from_documents(schedule, keys, config).inspect_err(|_| {
            // The faulty side is unknown, and advancing both in step could skip every good pair.
            self.collector.select_random_url(generator);
            self.randomness.advance_url();
        })?;
        let (keys_ms, start_ms) = (self.preparation.keys_ms, schedule.start_ms(key.epoch));
        let time_ms = match read_service_time_ms(keys, schedule, key.epoch, keys_ms) {
            Some(time_ms) => time_ms.saturating_add(now_ms.saturating_sub(keys_ms)),
            None if schedule.epoch_at(now_ms) == key.epoch => now_ms,
            None => start_ms.saturating_add(MAX_UNVERIFIED_AGE_MS),
        };
        let is_distant = |time_s: u64| time_s.abs_diff(now_ms / 1000) > MAX_CLOCK_OFFSET_MS / 1000;
        let announcement = Announcement {
            key,
            envelope_key: None,
            slot: Slot(0),
            time_ms: time_ms..=time_ms,
            has_clock_offset: keys.unix_time_s.is_some_and(is_distant),
        };
        let registered_ids = config.metrics.iter().map(Metric::id).collect();
        self.apply_announcement(
            &announcement,
            registered_ids,
            config.retired_metric_ids.clone(),
            now_ms,
        )
    }

    /// Without the services, the local clock decides what is erased.
    pub(super) fn expire_by_local_clock(&mut self, now_ms: u64) {
        let (partition, schedule) = (&mut self.state.active, &self.config.schedule);
        partition.expire_secrets(now_ms);
        partition.expire_measurements(
            schedule.into(),
            self.config.has_session_budget(),
            None,
            now_ms,
            &mut self.drops,
        );
    }

    pub(super) fn apply_announcement(
        &mut self,
        announcement: &Announcement,
        registered_ids: BTreeSet<MetricId>,
        retired_ids: BTreeSet<MetricId>,
        now_ms: u64,
    ) -> Result<()> {
        let (partition, schedule) = (&mut self.state.active, &self.config.schedule);
        let (epoch, is_pinned) = (
            announcement.key.epoch,
            partition.get_pinned_key() == Some(announcement.key),
        );
        partition.pin_epoch(announcement, schedule, now_ms, &mut *self.generator)?;
        partition.drop_retired_metrics(&retired_ids, &mut self.drops);
        partition.retire_ended_epochs(announcement, &self.config, now_ms, &mut self.drops);
        partition.expire_single_values(
            &announcement.time_ms,
            &self.config,
            self.uptime_ms,
            now_ms,
            &mut self.drops,
        );
        partition.expire_measurements(
            schedule.into(),
            self.config.has_session_budget(),
            Some(epoch),
            now_ms,
            &mut self.drops,
        );
        self.timers.validate_epoch(schedule.end_ms(epoch), now_ms);
        let latest_ms = (announcement.time_ms.end()).saturating_add(MAX_CLOCK_OFFSET_MS);
        self.timers.earliest_rollover_ms =
            now_ms.saturating_add(schedule.end_ms(epoch).saturating_sub(latest_ms));
        if !is_pinned {
            self.timers.reset_preparation();
            self.mixing.replicas.clear_backoffs();
        }

        self.preparation.registered_ids = registered_ids;
        self.preparation.retired_ids = retired_ids;
        if let Some(metric) = self.find_unregistered_metric() {
            let error = ClientError::MetricNotRegistered(metric.name().into());
            self.events.push_back(Event::Failed(error));
        }
        Ok(())
    }

    /// Returns a metric that has pending measurements, and that the latest announcement lacks.
    pub(super) fn find_unregistered_metric(&self) -> Option<&Metric> {
        self.config.metrics.iter().find(|metric| {
            self.state.active.count_pending(metric) > 0 && !self.preparation.is_registered(metric)
        })
    }

    fn apply_evaluation(
        &mut self,
        key: EpochKey,
        inputs: &[Vec<u8>],
        batch: BlindedBatch,
        response: &[u8],
    ) -> Result<()> {
        let outputs = (batch.finalize(&key.decode_public_key()?, response))
            .inspect_err(|_| self.randomness.advance_url())?;
        self.state
            .active
            .insert_outputs(key.epoch, inputs, &outputs);
        self.timers.reset_preparation();
        self.preparation.is_key_suspect = false;
        self.queues.clear_evaluation();
        Ok(())
    }
}

/// Returns the time of the replica whose `keys` arrived at `now_ms`, unless it is far from `epoch`.
/// The local clock supplies the fraction of a second.
pub(super) fn read_service_time_ms(
    keys: &KeysDocument,
    schedule: &EpochSchedule,
    epoch: Epoch,
    now_ms: u64,
) -> Option<u64> {
    let second_ms = keys.unix_time_s?.saturating_mul(1000);
    let epoch_ms = second_ms.clamp(schedule.start_ms(epoch), schedule.end_ms(epoch));
    (epoch_ms.abs_diff(second_ms) <= MAX_CLOCK_OFFSET_MS)
        .then(|| now_ms.clamp(second_ms, second_ms.saturating_add(999)))
}
