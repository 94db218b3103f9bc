//! The cryptography of a session, which precedes the timed part of a run.
//!
//! The reports cannot wait for the session's own evaluation, so their secrets come from the keyed
//! hash, which a cluster cannot tell from the OPRF. The evaluation has one element for each prefix
//! that is new to the client. A blinded element is a uniformly random point, so most sessions send
//! random points, and a sample blinds its real inputs and verifies the answer.

use anyhow::Result;
use asterism_client_core::{HttpRequest, ObliviousRelay, ResponseKey, Service};
use asterism_oprf::BlindedBatch;
use asterism_protocol::Epoch;
use curve25519_dalek::RistrettoPoint;
use rand::RngExt;

use super::SessionSlot;
use super::fleet::{Fleet, FleetEpoch, FleetPeriod, Route};
use crate::generator::{KeyedHashSecrets, encode_oprf_input, seal_measurement};
use crate::workload::{Measurement, Prefix};

const PROOF_SAMPLE_INTERVAL: u64 = 101;

/// One client's day.
pub(super) struct Session {
    pub position: u64,
    pub client: u64,
    pub is_first: bool,
    /// In the fleet's periods.
    pub period_index: usize,
    pub report_count: u64,
    pub requests: Requests,
}

/// A session has one evaluation for each of the schema's schedules, or none.
pub(super) enum Requests {
    Upload(Vec<Evaluation>, Vec<u8>),
    /// The request for the collector's configuration, and one for each report.
    Oblivious(Vec<Evaluation>, ObliviousRequest, Vec<ObliviousRequest>),
    /// A real client does its cryptography in the session.
    Real(Vec<Measurement>),
}

pub(super) enum Evaluation {
    RandomPoints(Vec<u8>),
    Sampled(BlindedBatch),
}

impl Evaluation {
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::RandomPoints(bytes) => bytes,
            Self::Sampled(batch) => batch.request(),
        }
    }
}

/// A request to a collector through a standard relay.
pub(super) struct ObliviousRequest {
    inner: HttpRequest,
    first_attempt: Option<(Vec<u8>, ResponseKey)>,
}

impl ObliviousRequest {
    fn new(relay: &ObliviousRelay, path: &str, body: Option<Vec<u8>>) -> Result<Self> {
        let mut request = Self {
            inner: HttpRequest {
                service: Service::Collector,
                url: format!("https://collector.invalid{path}"),
                body,
            },
            first_attempt: None,
        };
        request.first_attempt = Some(request.start_attempt(relay)?);
        Ok(request)
    }

    /// Returns the outer body and the key of its response. Each attempt has its own encapsulation.
    pub fn start_attempt(&mut self, relay: &ObliviousRelay) -> Result<(Vec<u8>, ResponseKey)> {
        if let Some(attempt) = self.first_attempt.take() {
            return Ok(attempt);
        }
        let (request, key) = relay.encapsulate_request(&self.inner)?;
        Ok((request.body.unwrap_or_default(), key))
    }
}

/// The state of one generator thread.
pub(super) struct Preparer<'a> {
    fleet: &'a Fleet,
    /// For each epoch of each of the fleet's periods.
    secrets: Vec<Vec<KeyedHashSecrets>>,
    /// Each blinded element is the previous one plus `point_step`, which is 100 times cheaper than
    /// blinding, and never repeats.
    point: RistrettoPoint,
    point_step: RistrettoPoint,
}

impl<'a> Preparer<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let generate_point = || RistrettoPoint::from_uniform_bytes(&rand::rng().random());
        let create_secrets =
            |entry: &FleetEpoch| KeyedHashSecrets::new(fleet.workload.schema, entry.epoch);
        Self {
            fleet,
            secrets: (fleet.periods.iter())
                .map(|period| period.epochs.iter().map(create_secrets).collect())
                .collect(),
            point: generate_point(),
            point_step: generate_point(),
        }
    }

    pub fn prepare_session(&mut self, slot: SessionSlot) -> Result<Session> {
        let (fleet, workload) = (self.fleet, &self.fleet.workload);
        let first_index = workload.list_session_reports(slot.client, slot.day).next();
        let period_index = (fleet.periods)
            .partition_point(|period| Some(period.report_indexes.end) <= first_index);
        let period = &fleet.periods[period_index];
        let start_index = period.report_indexes.start;
        let measurements: Vec<_> = (workload.list_session_reports(slot.client, slot.day))
            .map(|report_index| workload.get_measurement(report_index, start_index))
            .collect();
        let report_count = measurements.len() as u64;
        let requests = match &fleet.route {
            Route::Mixing(keys, layout) => {
                let reports = self.seal_reports(period_index, &measurements);
                let envelopes = layout.seal_envelopes(
                    &keys[period_index],
                    period.carrier,
                    &reports,
                    &mut rand::rng(),
                )?;
                Requests::Upload(
                    self.prepare_evaluations(period, slot, &measurements)?,
                    envelopes,
                )
            }
            Route::Oblivious(relay) => {
                let reports = self.seal_reports(period_index, &measurements).into_iter();
                let encapsulate = |body| ObliviousRequest::new(relay, "/v1/reports", Some(body));
                Requests::Oblivious(
                    self.prepare_evaluations(period, slot, &measurements)?,
                    ObliviousRequest::new(relay, "/v1/config", None)?,
                    reports.map(encapsulate).collect::<Result<_>>()?,
                )
            }
            Route::Real(_) => Requests::Real(measurements),
        };
        Ok(Session {
            position: slot.position,
            client: slot.client,
            is_first: slot.day == 0,
            period_index,
            report_count,
            requests,
        })
    }

    fn seal_reports(&mut self, period_index: usize, measurements: &[Measurement]) -> Vec<Vec<u8>> {
        let (fleet, workload) = (self.fleet, &self.fleet.workload);
        let seal_report = |measurement: &Measurement| {
            let schedule_index = workload.schema.get_schedule_index(measurement.metric_index);
            let layers = self.secrets[period_index][schedule_index]
                .derive_layers(workload.list_prefixes(measurement));
            let (&FleetEpoch { epoch, slot, .. }, mut report) = (
                &fleet.periods[period_index].epochs[schedule_index],
                Vec::new(),
            );
            seal_measurement(workload, epoch, slot, measurement, layers, &mut report);
            report
        };
        measurements.iter().map(seal_report).collect()
    }

    /// Returns none if the client has the randomness of every prefix from earlier sessions. Otherwise
    /// all have the same size, so that a relay does not learn which schedules have values.
    fn prepare_evaluations(
        &mut self,
        period: &FleetPeriod,
        slot: SessionSlot,
        measurements: &[Measurement],
    ) -> Result<Vec<Evaluation>> {
        let workload = &self.fleet.workload;
        let mut prefix_lists = vec![Vec::new(); period.epochs.len()];
        for measurement in measurements {
            prefix_lists[workload.schema.get_schedule_index(measurement.metric_index)]
                .extend(workload.list_new_prefixes(measurement));
        }
        let Some(input_count @ 1..) = prefix_lists.iter().map(Vec::len).max() else {
            return Ok(Vec::new());
        };
        (period.epochs.iter().zip(prefix_lists))
            .map(|(entry, prefixes)| self.blind_prefixes(entry.epoch, slot, &prefixes, input_count))
            .collect()
    }

    /// Pads `prefixes` to `input_count` inputs.
    fn blind_prefixes(
        &mut self,
        epoch: Epoch,
        slot: SessionSlot,
        prefixes: &[Prefix],
        input_count: usize,
    ) -> Result<Evaluation> {
        if slot.position.is_multiple_of(PROOF_SAMPLE_INTERVAL) {
            let encode_input =
                |&prefix| encode_oprf_input(self.fleet.workload.schema, epoch, prefix);
            let mut inputs = Vec::from_iter(prefixes.iter().map(encode_input));
            inputs.resize(input_count, b"padding".into());
            return Ok(Evaluation::Sampled(BlindedBatch::new(
                inputs,
                &mut rand::rng(),
            )?));
        }
        // The last one stands for the check element.
        let points = (0..=input_count).map(|_| {
            self.point += self.point_step;
            self.point
        });
        let encodings = RistrettoPoint::double_and_compress_batch(&points.collect::<Vec<_>>());
        let bytes = encodings.iter().flat_map(|encoding| encoding.to_bytes());
        Ok(Evaluation::RandomPoints(bytes.collect()))
    }
}
