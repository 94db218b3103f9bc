//! Pinning the current epoch, and obtaining the randomness of the recorded measurements.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use asterism_oprf::BlindedBatch;
use asterism_protocol::{
    CollectorConfigDocument, Epoch, EpochSchedule, KeysDocument, Metric, MetricId, ScheduleId, Slot,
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
    ClientError, HttpRequest, MAX_CLOCK_OFFSET_MS, MAX_RESPONSE_AGE_MS, MAX_UNVERIFIED_AGE_MS,
    Result, Service,
};

/// Fills a request up to the size of the others of its round. It is blinded like any input.
const PADDING_INPUT: &[u8] = b"padding";

/// What the services have announced in this process.
#[derive(Default)]
pub(super) struct Preparation {
    /// The randomness service's document, until a collector's or a relay's is compared with it.
    pub keys: Option<KeysDocument>,
    /// The local times of the request for `keys` and of its response.
    keys_ms: (u64, u64),
    /// An evaluation has failed under the pinned key since the latest flush.
    pub is_key_suspect: bool,
    /// The metrics that the collector lists. No other is assigned to an epoch.
    registered_ids: BTreeSet<MetricId>,
    /// They are not stored, so that one wrong announcement cannot end a metric for good.
    retired_ids: BTreeSet<MetricId>,
    round: EvaluationRound,
}

/// One request of the same size for each schedule that has metrics. The path names the epoch, so
/// other sizes would show which schedules have new values.
#[derive(Default)]
struct EvaluationRound {
    input_count: usize,
    /// The schedules whose request has not succeeded yet.
    remaining_ids: VecDeque<ScheduleId>,
    has_started: bool,
    has_failed: bool,
    /// Selects the first schedule. It varies with the signed slot, so that an application that always
    /// exits within a round gets the randomness of each schedule in turn.
    rotation: usize,
}

impl Preparation {
    /// Returns whether some requests of a round have succeeded, and others have not.
    pub fn is_in_round(&self) -> bool {
        self.round.has_started && !self.round.remaining_ids.is_empty()
    }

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
        let is_recent = now_ms.abs_diff(self.preparation.keys_ms.1) <= MAX_RESPONSE_AGE_MS;
        let keys = self.preparation.keys.as_ref().filter(|_| is_recent);
        let plan = keys.map_or(Plan::Keys, |_| Plan::Config);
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
        let mut batches = Zeroizing::new(Vec::from_iter(
            (self.state.iterate_partitions_mut())
                .map(|partition| partition.assign_measurements(metrics.clone(), &mut self.drops)),
        ));
        let input_count = batches.iter().map(Vec::len).max()?;
        let is_in_round = self.preparation.is_in_round();
        let round = &mut self.preparation.round;
        if round.remaining_ids.is_empty() {
            round.remaining_ids = self
                .config
                .iterate_used_schedules()
                .map(|schedule| schedule.id)
                .collect();
            let index = round.rotation.checked_rem(round.remaining_ids.len())?;
            round.remaining_ids.rotate_left(index);
        }
        if !is_in_round {
            (round.input_count, round.has_started) = (input_count, false);
        }
        let id = *round.remaining_ids.front()?;
        let mut inputs = Zeroizing::new(std::mem::take(&mut batches[usize::from(id.number())]));
        inputs.resize(round.input_count, PADDING_INPUT.to_vec());
        // A session has a backoff for each replica instead.
        let is_due = !inputs.is_empty()
            && (server.is_some() || self.timers.get_preparation_due_ms() <= now_ms);
        let plan = Plan::Evaluation(
            self.state.get_partition(id).get_pinned_key()?,
            inputs,
            server,
        );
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
        local_ms: RangeInclusive<u64>,
    ) {
        let (start_ms, now_ms) = local_ms.into_inner();
        let is_epoch_request = !matches!(step, PreparationStep::Evaluation(..));
        let server = (destination.service, destination.index);
        let result = match step {
            PreparationStep::Keys => (self.randomness)
                .decode_response(destination, result, OK_STATUS, decode_document)
                .map(|keys| {
                    (self.preparation.keys, self.preparation.keys_ms) =
                        (Some(keys), (start_ms, now_ms))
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
        // A schedule whose key is unavailable must not hold up the others.
        let round = &mut self.preparation.round;
        (round.remaining_ids).rotate_left(round.remaining_ids.len().min(1));
        round.has_failed = true;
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
        let key =
            EpochKey::from_documents(&(*schedule).into(), keys, config).inspect_err(|_| {
                // The faulty side is unknown, and advancing both in step could skip every good pair.
                self.collector.select_random_url(generator);
                self.randomness.advance_url();
            })?;
        let (request_ms, keys_ms) = self.preparation.keys_ms;
        let service_ms = read_service_time_ms(keys, schedule, key.epoch, request_ms..=keys_ms)
            .map(|time_ms| time_ms.saturating_add(now_ms).saturating_sub(keys_ms));
        let time_ms = match service_ms {
            Some(time_ms) => time_ms,
            None if schedule.epoch_at(now_ms) == key.epoch => now_ms,
            None => (schedule.start_ms(key.epoch)).saturating_add(MAX_UNVERIFIED_AGE_MS),
        };
        let is_distant = |time_s: u64| time_s.abs_diff(now_ms / 1000) > MAX_CLOCK_OFFSET_MS / 1000;
        let announcement = Announcement {
            key,
            envelope_key: None,
            slot: Slot(0),
            time_ms: time_ms..=time_ms,
            service_ms,
            has_clock_offset: keys.unix_time_s.is_some_and(is_distant),
        };
        let registered_ids = config.metrics.iter().map(Metric::id).collect();
        self.apply_announcements(
            &[announcement],
            registered_ids,
            config.retired_metric_ids.clone(),
            now_ms,
        )
    }

    /// Without the services, the local clock decides what is erased.
    pub(super) fn expire_by_local_clock(&mut self, now_ms: u64) {
        let has_budget = self.config.has_session_budget();
        for partition in self.state.iterate_partitions_mut() {
            partition.expire_secrets(now_ms);
            partition.expire_measurements(has_budget, None, now_ms, &mut self.drops);
        }
    }

    /// `announcements` has one entry for each schedule.
    pub(super) fn apply_announcements(
        &mut self,
        announcements: &[Announcement],
        registered_ids: BTreeSet<MetricId>,
        retired_ids: BTreeSet<MetricId>,
        now_ms: u64,
    ) -> Result<()> {
        let (config, drops) = (&self.config, &mut self.drops);
        let (mut ends_ms, mut rollover_delay_ms) = (Vec::new(), u64::MAX);
        for (partition, announcement) in self.state.iterate_partitions_mut().zip(announcements) {
            let (epoch, time_ms) = (announcement.key.epoch, &announcement.time_ms);
            let previous_key = partition.get_pinned_key();
            partition.pin_epoch(announcement, now_ms, &mut *self.generator)?;
            partition.apply_announced_time(announcement, &config.metrics, now_ms, drops);
            partition.drop_retired_metrics(&retired_ids, drops);
            partition.retire_ended_epochs(announcement, config, now_ms, drops);
            partition.expire_queued_totals(&config.metrics, drops);
            partition.observe_lags(time_ms, config, self.uptime_ms, now_ms);
            partition.expire_single_values(time_ms, config, self.uptime_ms, now_ms, drops);
            partition.expire_measurements(config.has_session_budget(), Some(epoch), now_ms, drops);
            let end_ms = partition.schedule.end_ms(epoch);
            let latest_ms = time_ms.end().saturating_add(MAX_CLOCK_OFFSET_MS);
            rollover_delay_ms = rollover_delay_ms.min(end_ms.saturating_sub(latest_ms));
            ends_ms.extend((now_ms < end_ms).then_some(end_ms));
            if previous_key != Some(announcement.key) {
                self.timers.reset_preparation();
                self.mixing.replicas.clear_backoffs();
                self.preparation.round = EvaluationRound::default();
            }
        }
        self.timers
            .validate_epoch(ends_ms.into_iter().min(), now_ms);
        self.timers.earliest_rollover_ms = now_ms.saturating_add(rollover_delay_ms);
        // A round may outlast an announcement. One that has failed must not hold up new values.
        if !self.preparation.is_in_round() || self.preparation.round.has_failed {
            let timed = &announcements[usize::from(self.session_schedule.id.number())];
            self.preparation.round = EvaluationRound {
                rotation: timed.key.epoch.index() as usize + usize::from(timed.slot.0),
                ..EvaluationRound::default()
            };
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
            self.state.count_pending(metric) > 0 && !self.preparation.is_registered(metric)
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
        let id = key.epoch.schedule_id();
        // The padding's output is cached too, so every schedule has secrets to erase after its epoch.
        (self.state.get_partition_mut(id)).insert_outputs(key.epoch, inputs, &outputs);
        let round = &mut self.preparation.round;
        round.remaining_ids.retain(|&other| other != id);
        round.has_started = true;
        self.timers.reset_preparation();
        self.preparation.is_key_suspect = false;
        self.queues.clear_evaluation();
        Ok(())
    }
}

/// Returns the time of the replica at the end of `local_ms`, in which the client has requested and
/// received its `keys`, unless it is far from `epoch`. A local clock that this time does not refute is right.
pub(super) fn read_service_time_ms(
    keys: &KeysDocument,
    schedule: &EpochSchedule,
    epoch: Epoch,
    local_ms: RangeInclusive<u64>,
) -> Option<u64> {
    let (start_ms, now_ms) = local_ms.into_inner();
    let second_ms = keys.unix_time_s?.saturating_mul(1000);
    let last_ms = second_ms.saturating_add(999);
    let is_right = start_ms <= last_ms && second_ms <= now_ms;
    let epoch_ms = second_ms.clamp(schedule.start_ms(epoch), schedule.end_ms(epoch));
    (epoch_ms.abs_diff(second_ms) <= MAX_CLOCK_OFFSET_MS).then(|| match is_right {
        true => now_ms,
        false => now_ms.clamp(second_ms, last_ms),
    })
}
