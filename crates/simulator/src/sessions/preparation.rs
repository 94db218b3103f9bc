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
use super::fleet::{Fleet, FleetEpoch, Route};
use crate::generator::{KeyedHashSecrets, encode_oprf_input, seal_measurement};
use crate::workload::Measurement;

const PROOF_SAMPLE_INTERVAL: u64 = 101;

/// One client's day.
pub(super) struct Session {
    pub position: u64,
    pub client: u64,
    pub is_first: bool,
    /// In the fleet's epochs.
    pub epoch_index: usize,
    pub report_count: u64,
    pub requests: Requests,
}

pub(super) enum Requests {
    Upload(Option<Evaluation>, Vec<u8>),
    /// The request for the collector's configuration, and one for each report.
    Oblivious(Option<Evaluation>, ObliviousRequest, Vec<ObliviousRequest>),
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
    /// For each of the fleet's epochs.
    secrets: Vec<KeyedHashSecrets>,
    /// Each blinded element is the previous one plus `point_step`, which is 100 times cheaper than
    /// blinding, and never repeats.
    point: RistrettoPoint,
    point_step: RistrettoPoint,
}

impl<'a> Preparer<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let generate_point = || RistrettoPoint::from_uniform_bytes(&rand::rng().random());
        Self {
            fleet,
            secrets: (fleet.epochs.iter())
                .map(|keys| KeyedHashSecrets::new(fleet.workload.schema, keys.epoch))
                .collect(),
            point: generate_point(),
            point_step: generate_point(),
        }
    }

    pub fn prepare_session(&mut self, slot: SessionSlot) -> Result<Session> {
        let (fleet, workload) = (self.fleet, &self.fleet.workload);
        let first_index = workload.list_session_reports(slot.client, slot.day).next();
        let epoch_index =
            (fleet.epochs).partition_point(|epoch| Some(epoch.report_indexes.end) <= first_index);
        let (epoch, start_index) = (
            fleet.epochs[epoch_index].epoch,
            fleet.epochs[epoch_index].report_indexes.start,
        );
        let measurements: Vec<_> = (workload.list_session_reports(slot.client, slot.day))
            .map(|report_index| workload.get_measurement(report_index, start_index))
            .collect();
        let report_count = measurements.len() as u64;
        let requests = match &fleet.route {
            Route::Mixing(keys, layout) => {
                let reports = self.seal_reports(epoch_index, &measurements);
                let envelopes =
                    layout.seal_envelopes(&keys[epoch_index], epoch, &reports, &mut rand::rng())?;
                Requests::Upload(self.blind_prefixes(epoch, slot, &measurements)?, envelopes)
            }
            Route::Oblivious(relay) => {
                let reports = self.seal_reports(epoch_index, &measurements).into_iter();
                let encapsulate = |body| ObliviousRequest::new(relay, "/v1/reports", Some(body));
                Requests::Oblivious(
                    self.blind_prefixes(epoch, slot, &measurements)?,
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
            epoch_index,
            report_count,
            requests,
        })
    }

    fn seal_reports(&mut self, epoch_index: usize, measurements: &[Measurement]) -> Vec<Vec<u8>> {
        let (fleet, workload) = (self.fleet, &self.fleet.workload);
        let seal_report = |measurement| {
            let layers =
                self.secrets[epoch_index].derive_layers(workload.list_prefixes(measurement));
            let (&FleetEpoch { epoch, slot, .. }, mut report) =
                (&fleet.epochs[epoch_index], Vec::new());
            seal_measurement(workload, epoch, slot, measurement, layers, &mut report);
            report
        };
        measurements.iter().map(seal_report).collect()
    }

    /// Returns `None` if the client has the randomness of every prefix from earlier sessions.
    fn blind_prefixes(
        &mut self,
        epoch: Epoch,
        slot: SessionSlot,
        measurements: &[Measurement],
    ) -> Result<Option<Evaluation>> {
        let workload = &self.fleet.workload;
        let prefixes = (measurements.iter()).flat_map(|each| workload.list_new_prefixes(each));
        let prefixes: Vec<_> = prefixes.collect();
        if prefixes.is_empty() {
            return Ok(None);
        }
        if slot.position.is_multiple_of(PROOF_SAMPLE_INTERVAL) {
            let inputs =
                (prefixes.iter()).map(|&prefix| encode_oprf_input(workload.schema, epoch, prefix));
            let batch = BlindedBatch::new(inputs, &mut rand::rng())?;
            return Ok(Some(Evaluation::Sampled(batch)));
        }
        // The last one stands for the check element.
        let points = (0..=prefixes.len()).map(|_| {
            self.point += self.point_step;
            self.point
        });
        let encodings = RistrettoPoint::double_and_compress_batch(&points.collect::<Vec<_>>());
        let bytes = encodings.iter().flat_map(|encoding| encoding.to_bytes());
        Ok(Some(Evaluation::RandomPoints(bytes.collect())))
    }
}
