//! Applications that embed the production client, and are online for a few seconds at a time.

use std::collections::BTreeMap;

use asterism_client_core::{
    Action, ClientConfig, ClientCore, HttpRequest, HttpResponse, Service, StoredState,
};
use asterism_envelope::{FULL_LIST_QUERY, RelayFeatures, RetryQuery, ServedDocuments, Upload};
use asterism_protocol::ProblemType;
use asterism_spool::{Refusal, UploadFailure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::collector::create_signing_key;
use super::host::UploadResult;
use super::network::Responder;
use super::{Address, RelayId};
use crate::simulation::Simulation;
use crate::workload::{DEEPEST_METRIC_INDEX, Report, RowKey};

/// They differ from the values of direct reports, whose tags come from no randomness key.
pub(super) const VALUES: [&str; 3] = ["x", "y", "z"];
const CLIENT_COUNT: usize = 100;
const REQUEST_TIMEOUT_MS: u64 = 5000;
const RELAY_URL_PREFIX: &str = "https://relay.invalid/";

#[derive(Default)]
pub(crate) struct Browsers {
    clients: BTreeMap<usize, Browser>,
}

#[derive(Default)]
struct Browser {
    stored_state: Option<Vec<u8>>,
    /// Present while the application runs.
    core: Option<ClientCore>,
    session_count: u64,
    next_poll_ms: u64,
    /// The measurements that no upload has contained yet.
    measurements: Vec<RowKey>,
}

/// A client, and the number of its session.
#[derive(Clone, Copy)]
struct SessionId(usize, u64);

impl Browsers {
    pub(super) fn remove_measurement(&mut self, client: usize, report: &Report) {
        let measurements = &mut self.clients.entry(client).or_default().measurements;
        let key = (report.metric_index, report.values.clone());
        let index = measurements.iter().position(|other| *other == key);
        measurements.remove(index.expect("P1: a client makes two reports of one measurement"));
    }

    fn get_session(&mut self, SessionId(client, number): SessionId) -> Option<&mut Browser> {
        let browser = self.clients.get_mut(&client);
        browser.filter(|browser| browser.session_count == number)
    }
}

impl Simulation {
    /// Starts sessions of random clients until the faults stop.
    pub fn start_browsers(&mut self) {
        if self.faults.has_stopped {
            return;
        }
        let mut measurements = Vec::new();
        for _ in 0..self.rng.random_range(1..=4) {
            let metric_index = self.rng.random_range(0..DEEPEST_METRIC_INDEX);
            let attributes = self.workload.metrics[metric_index].attributes().iter();
            let indexes = attributes.map(|_| (self.rng.random::<u8>() | 4).trailing_zeros());
            let values = indexes.map(|index| VALUES[index as usize].to_owned());
            measurements.push((metric_index, values.collect()));
        }
        let client = self.rng.random_range(0..CLIENT_COUNT);
        let duration_ms = 1 << self.rng.random_range(5..16);
        self.start_session(client, measurements, duration_ms);
        let interval_ms = self.rng.random_range(0..400);
        self.schedule_event(interval_ms, Self::start_browsers);
    }

    /// Restarts the application of `client`, which records `measurements` and flushes them.
    pub fn start_session(&mut self, client: usize, measurements: Vec<RowKey>, duration_ms: u64) {
        let config = self.create_client_config(client);
        let browser = self.relays.browsers.clients.entry(client).or_default();
        let state = (browser.stored_state.as_deref()).map_or(StoredState::New, StoredState::Saved);
        let generator = Box::new(StdRng::from_rng(&mut self.rng));
        let mut core = ClientCore::open(config, state, generator).expect("the state is intact");
        for (metric_index, values) in &measurements {
            let name = self.workload.metrics[*metric_index].name();
            (core.record(name, values, self.now_ms)).expect("the measurement is valid");
        }
        core.request_flush();
        browser.measurements.extend(measurements);
        browser.core = Some(core);
        browser.session_count += 1;
        let session = SessionId(client, browser.session_count);
        self.schedule_event(duration_ms, move |simulation| {
            if let Some(browser) = simulation.relays.browsers.get_session(session) {
                browser.core = None;
            }
        });
        self.poll_browser(session);
    }

    fn create_client_config(&self, client: usize) -> ClientConfig {
        let indexes = 0..self.get_relay_scenario().relay_count;
        ClientConfig {
            minimum_threshold: 2,
            // These upload only in the grace period, so they race the close.
            hold_until_key_destroyed: client < CLIENT_COUNT / 3
                && self.scenario.named_schedules.is_empty(),
            named_schedules: self.scenario.named_schedules.clone(),
            ..ClientConfig::with_relays(
                Vec::from_iter(indexes.map(|index| format!("{RELAY_URL_PREFIX}{index}"))),
                create_signing_key().to_verification_key(),
                vec!["https://randomness.invalid".into()],
                self.scenario.schedule,
                self.workload.metrics[..DEEPEST_METRIC_INDEX].to_vec(),
            )
        }
    }

    fn poll_browser(&mut self, session: SessionId) -> Option<()> {
        loop {
            let browser = self.relays.browsers.get_session(session)?;
            let core = browser.core.as_mut()?;
            match core.poll_action(self.now_ms) {
                Action::SaveState(state) => {
                    browser.stored_state = Some(state.to_vec());
                    core.handle_save_result(true, self.now_ms);
                }
                Action::SendRequest(id, request) => {
                    self.send_client_request(session.0, request, move |simulation, response| {
                        let browser = simulation.relays.browsers.get_session(session);
                        if let Some(core) = browser.and_then(|browser| browser.core.as_mut()) {
                            let result = response.ok_or_else(|| "no response".to_owned());
                            core.handle_response(id, result, simulation.now_ms);
                            simulation.poll_browser(session);
                        }
                    })
                }
                Action::Notify(_) => {}
                Action::Wait(delay) => {
                    let delay_ms = (delay.as_millis() as u64).max(1);
                    browser.next_poll_ms = self.now_ms + delay_ms;
                    self.schedule_event(delay_ms, move |simulation| {
                        let browser = simulation.relays.browsers.get_session(session);
                        if browser.is_some_and(|browser| browser.next_poll_ms == simulation.now_ms)
                        {
                            simulation.poll_browser(session);
                        }
                    });
                    return Some(());
                }
            }
        }
    }

    fn send_client_request(
        &mut self,
        client: usize,
        request: HttpRequest,
        complete: impl FnOnce(&mut Self, Option<HttpResponse>) + 'static,
    ) {
        if request.service == Service::Randomness {
            let response = match request.body {
                Some(_) => self.evaluate_elements(&request),
                None => Some(self.serve_keys_document()),
            };
            return self.schedule_event(5, |simulation| complete(simulation, response));
        }
        // Like a DNS name, a URL follows the relays that join and leave.
        let url_index = usize::from(request.url.as_bytes()[RELAY_URL_PREFIX.len()] - b'0');
        let relay = self.list_relays()[url_index % self.relays.hosts.len()];
        let retry = (request.url.split_once('?')).and_then(|(_, query)| RetryQuery::parse(query));
        let serve_request = move |simulation: &mut Self, respond: Responder<_>| match request.body {
            Some(body) => simulation.receive_upload(client, relay, &body, retry, respond),
            None => {
                let response = match simulation.serve_relay_configuration(relay) {
                    Some(documents) => build_response(200, encode_documents(&documents)),
                    None => build_response(503, []),
                };
                respond(simulation, Some(response));
            }
        };
        let link = (Address::Client, Address::Relay(relay));
        self.send_request(link, REQUEST_TIMEOUT_MS, serve_request, complete);
    }

    /// Clients ask for it only to confirm that an epoch has ended.
    fn serve_keys_document(&self) -> HttpResponse {
        let epochs = self.scenario.iterate_epochs(self.now_ms..=self.now_ms);
        let mut members =
            epochs.map(|epoch| format!(r#""current_epoch": {epoch}, "public_keys": {{}}"#));
        let default_members = members.next().expect("the default schedule exists");
        let named = Vec::from_iter(members.map(|members| format!("{{{members}}}"))).join(",");
        build_response(
            200,
            format!(r#"{{{default_members}, "named_schedules": [{named}]}}"#),
        )
    }

    fn evaluate_elements(&mut self, request: &HttpRequest) -> Option<HttpResponse> {
        let epochs = Vec::from_iter(self.scenario.schedules().iter().flat_map(|schedule| {
            [0, schedule.get_lead_ms()].map(|ms| schedule.epoch_at(self.now_ms + ms))
        }));
        let is_requested = |epoch: &_| request.url.contains(&format!("/epochs/{epoch}/evaluate"));
        let Some(epoch) = epochs.into_iter().find(is_requested) else {
            return Some(build_response(410, []));
        };
        let model_key = self.randomness.get_final_key(epoch)?;
        let key = self.relays.ledger.get_randomness_key(model_key);
        let body = key.evaluate_without_proof(request.body.as_ref()?);
        Some(build_response(200, body.expect("the elements are valid")))
    }

    fn receive_upload(
        &mut self,
        client: usize,
        relay: RelayId,
        body: &[u8],
        retry: Option<RetryQuery>,
        respond: Responder<HttpResponse>,
    ) {
        let upload = Upload::parse(body).expect("a client's upload is well-formed");
        let receipt = upload.compute_receipt();
        self.record_upload(client, relay, upload, retry.is_some());
        let finish_upload = move |simulation: &mut Self, result: Option<UploadResult>| {
            let result = result.expect("the spool has answered");
            simulation.record_upload_result(receipt, relay, result);
            let probability = simulation.get_relay_scenario().receipt_loss_probability;
            let is_lost = simulation.rng.random_bool(probability);
            respond(
                simulation,
                (!is_lost).then(|| build_upload_response(result)),
            );
        };
        self.serve_upload(relay, upload, retry, client as u64, Box::new(finish_upload));
    }
}

fn encode_documents(documents: &[bytes::Bytes]) -> Vec<u8> {
    let documents = ServedDocuments::new(documents).expect("a collector has signed them");
    documents.encode_response(Some(FULL_LIST_QUERY), RelayFeatures::default())
}

fn build_upload_response(result: UploadResult) -> HttpResponse {
    let (status, problem_type) = match result {
        Ok(receipt) => return build_response(200, receipt.0),
        Err(UploadFailure::Unknown) => return build_response(500, []),
        Err(UploadFailure::Refused(refusal)) => match refusal {
            Refusal::EpochClosing(_) => (410, ProblemType::EpochClosed),
            Refusal::EpochNotStarted(_) => (425, ProblemType::EpochNotStarted),
            _ => (503, ProblemType::UploadRefused),
        },
    };
    let uri = problem_type.as_uri();
    build_response(
        status,
        format!(r#"{{"type": "{uri}", "status": {status}}}"#),
    )
}

fn build_response(status: u16, body: impl Into<Vec<u8>>) -> HttpResponse {
    HttpResponse {
        status,
        retry_after: None,
        body: body.into(),
    }
}
