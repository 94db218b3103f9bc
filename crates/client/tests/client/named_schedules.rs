//! What a relay sees of a client with daily, weekly and monthly metrics.

use std::collections::BTreeSet;

use asterism_client_core::{
    Action, ClientConfig, ClientCore, HttpRequest, HttpResponse, StoredState,
};
use asterism_envelope::{
    EnvelopeSecret, EpochConfiguration, FULL_LIST_QUERY, RelayFeatures, ServedDocuments,
    SigningKey, UPLOAD_PATH, Upload,
};
use asterism_protocol::{
    Attribute, Epoch, Header, Metric, PublicKeyBytes, Schedule, ScheduleId, Slot,
};
use rand::{SeedableRng, rngs::StdRng};

use crate::mock::derive_key;
use crate::mock_relays::create_relay_config;

const DAY_MS: u64 = 86_400_000;
/// Wednesday, 2027-01-27T12:30:00Z. Its week and its month end at the same time.
const START_MS: u64 = 1_801_053_000_000;
const NAMES: [&str; 3] = ["weekly", "daily", "monthly"];

/// Each metric has the name of its schedule.
fn create_config() -> ClientConfig {
    let mut config = create_relay_config();
    let create_metric = |name| Metric::new(name, 50, vec![Attribute::new(name, 8)]).unwrap();
    (config.metrics, config.relay_urls) =
        (vec![create_metric("weekly")], config.relay_urls[..1].into());
    for (name, length_s) in [("daily", 86_400), ("monthly", Schedule::CALENDAR_MONTH)] {
        let schedule = config.schedules().create_named(name, length_s, 86_400);
        config.named_schedules.push(schedule.unwrap());
        config
            .metrics
            .push(create_metric(name).with_schedule(name).unwrap());
    }
    config
}

/// One client and the relay that serves it.
struct Fixture {
    config: ClientConfig,
    state: Option<Vec<u8>>,
    served_schedule_count: usize,
    refuses_uploads: bool,
    /// Evaluations of this schedule get 410.
    destroyed_id: Option<ScheduleId>,
    round_trip_ms: u64,
    /// The application exits after this time, or after this many requests.
    run_ms: u64,
    max_request_count: usize,
    /// The URL and the body size of each request.
    requests: Vec<(String, usize)>,
    /// The epoch of each stored report's upload, and its header.
    reports: Vec<(Epoch, Header)>,
}

impl Fixture {
    fn new() -> Self {
        Self {
            config: create_config(),
            state: None,
            served_schedule_count: 3,
            refuses_uploads: false,
            destroyed_id: None,
            round_trip_ms: 0,
            run_ms: 0,
            max_request_count: 1000,
            requests: Vec::new(),
            reports: Vec::new(),
        }
    }

    /// Starts the application, records a value of each of `names`, and flushes until the client waits
    /// beyond `run_ms`.
    fn run_session(&mut self, names: &[&str], mut now_ms: u64) {
        let (end_ms, max_count) = (
            now_ms + self.run_ms,
            self.requests.len() + self.max_request_count,
        );
        let state = self
            .state
            .as_deref()
            .map_or(StoredState::New, StoredState::Saved);
        let generator = Box::new(StdRng::seed_from_u64(now_ms));
        let mut core = ClientCore::open(self.config.clone(), state, generator).unwrap();
        for name in names {
            core.record(name, &["yes"], now_ms).unwrap();
        }
        core.request_flush();
        loop {
            match core.poll_action(now_ms) {
                Action::SaveState(state) => {
                    self.state = Some(state.to_vec());
                    core.handle_save_result(true, now_ms);
                }
                Action::SendRequest(..) if self.requests.len() == max_count => return,
                Action::SendRequest(id, request) => {
                    let is_destroyed = parse_evaluated_epoch(&request.url)
                        .is_some_and(|epoch| Some(epoch.schedule_id()) == self.destroyed_id);
                    let result = self
                        .serve_request(request, now_ms)
                        .ok_or("no response".to_owned());
                    now_ms += self.round_trip_ms;
                    core.handle_response(
                        id,
                        result.map(|body| HttpResponse {
                            status: if is_destroyed { 410 } else { 200 },
                            retry_after: None,
                            body,
                        }),
                        now_ms,
                    );
                }
                Action::Notify(_) => {}
                Action::Wait(delay) => {
                    now_ms += delay.as_millis() as u64;
                    if now_ms >= end_ms {
                        return;
                    }
                }
            }
        }
    }

    fn serve_request(&mut self, request: HttpRequest, now_ms: u64) -> Option<Vec<u8>> {
        let (url, body) = (request.url, request.body.unwrap_or_default());
        self.requests.push((url.clone(), body.len()));
        if let Some(epoch) = parse_evaluated_epoch(&url) {
            return derive_key(0, epoch).evaluate_without_proof(&body).ok();
        }
        if !url.ends_with(UPLOAD_PATH) {
            return Some(self.encode_configuration(now_ms));
        }
        let upload = Upload::parse(&body)
            .ok()
            .filter(|_| !self.refuses_uploads)?;
        for envelope in upload.split_envelopes() {
            let report = derive_secret(upload.epoch)
                .open_envelope(upload.epoch, envelope)
                .unwrap();
            if let Ok(header) = Header::parse(&report) {
                assert!(
                    self.config
                        .schedules()
                        .can_carry(upload.epoch, header.epoch)
                );
                self.reports.push((upload.epoch, header));
            }
        }
        Some(upload.compute_receipt().0.into())
    }

    fn encode_configuration(&self, now_ms: u64) -> Vec<u8> {
        let documents = self.config.schedules().iter().map(|schedule| {
            let epoch = schedule.epoch_at(now_ms);
            let metrics = self
                .config
                .metrics
                .iter()
                .filter(|_| schedule.id.is_default());
            let configuration = EpochConfiguration {
                schedule,
                epoch,
                slot: schedule.slot_at(epoch, now_ms),
                revision: 3,
                randomness_key: PublicKeyBytes(*derive_key(0, epoch).public_key().as_bytes()),
                envelope_key: derive_secret(epoch).to_public_key(),
                metric_ids: metrics.map(Metric::id).collect(),
                retired_metric_ids: BTreeSet::new(),
            };
            configuration.sign(&[SigningKey::from_seed(&[0; 32])])
        });
        let documents =
            ServedDocuments::new(&Vec::from_iter(documents.take(self.served_schedule_count)));
        (documents.unwrap()).encode_response(
            Some(FULL_LIST_QUERY),
            RelayFeatures {
                forwards_evaluations: true,
            },
        )
    }

    /// Returns the periods of each report and of its upload.
    fn list_periods(&self) -> BTreeSet<[String; 2]> {
        let format_period = |epoch| self.config.schedules().format_period(epoch);
        BTreeSet::from_iter(
            (self.reports.iter())
                .map(|(carrier, header)| [header.epoch, *carrier].map(format_period)),
        )
    }
}

fn parse_evaluated_epoch(url: &str) -> Option<Epoch> {
    let (number, _) = url.split_once("/epochs/")?.1.split_once('/')?;
    Some(Epoch::new(number.parse().unwrap()))
}

fn derive_secret(epoch: Epoch) -> EnvelopeSecret {
    EnvelopeSecret::derive(&epoch.number().to_be_bytes().repeat(8))
}

fn build_periods<const N: usize>(periods: [[&str; 2]; N]) -> BTreeSet<[String; 2]> {
    periods.map(|pair| pair.map(String::from)).into()
}

#[test]
fn requests_do_not_depend_on_which_schedules_have_values() {
    let list_requests = |names: &[&str]| {
        let mut fixture = Fixture::new();
        fixture.run_session(names, START_MS);
        assert_eq!(fixture.reports.len(), names.len());
        // The next day's session only erases secrets.
        fixture.run_session(&[], START_MS + DAY_MS);
        fixture.requests
    };
    let expected = list_requests(&NAMES);
    // The configuration, three evaluations and the upload, and the configuration again.
    assert_eq!(expected.len(), 6, "{expected:?}");
    for name in NAMES {
        assert_eq!(list_requests(&[name]), expected, "{name}");
    }
}

#[test]
fn padded_evaluations_do_not_end_the_backoff_of_a_schedule_without_a_key() {
    for start_day in 0..3 {
        let mut fixture = Fixture {
            destroyed_id: Some(ScheduleId::DEFAULT),
            round_trip_ms: 30,
            run_ms: 60_000,
            ..Fixture::new()
        };
        fixture.run_session(&["weekly", "daily"], START_MS + start_day * DAY_MS);
        // Each of two replicas has about seven attempts in a minute, and each restarts the session.
        assert!(fixture.requests.len() < 100, "{}", fixture.requests.len());
        assert_eq!(fixture.reports.len(), 1);
    }
}

#[test]
fn round_of_evaluations_outlasts_an_announcement() {
    let mut fixture = Fixture {
        round_trip_ms: 300,
        ..Fixture::new()
    };
    // An announcement is then valid for 250 ms.
    fixture.config.named_schedules[0].grace_period_s = 0;
    fixture.run_session(&NAMES, START_MS);
    assert_eq!(fixture.reports.len(), 3);
    assert!(fixture.requests.len() <= 9, "{:?}", fixture.requests);
}

#[test]
fn application_that_exits_after_two_requests_delivers_each_schedule_in_turn() {
    for name in ["weekly", "monthly"] {
        let mut fixture = Fixture {
            max_request_count: 2,
            ..Fixture::new()
        };
        fixture.run_session(&[name], START_MS);
        for day_count in 1..=3 {
            fixture.run_session(&[], START_MS + day_count * DAY_MS);
        }
        assert_eq!(fixture.reports.len(), 1, "{name}");
    }
}

#[test]
fn day_carries_the_reports_of_its_week_and_month() {
    let mut fixture = Fixture::new();
    fixture.run_session(&NAMES, START_MS);
    let day = "2027-01-27";
    assert_eq!(
        fixture.list_periods(),
        build_periods([[day, day], ["2027-W04", day], ["2027-01", day]])
    );
    // The signed slot of the day is 87.
    assert!(
        fixture
            .reports
            .iter()
            .any(|(carrier, header)| *carrier == header.epoch && header.slot == Slot(84))
    );
}

#[test]
fn undelivered_report_moves_to_the_next_carrier_until_its_epoch_ends() {
    for (start_day, expected) in [
        (
            0,
            [
                ["2027-01-27"; 2],
                ["2027-W04", "2027-01-28"],
                ["2027-01", "2027-01-28"],
            ],
        ),
        (4, [["2027-01-31"; 2], ["2027-W04"; 2], ["2027-01"; 2]]),
    ] {
        let mut fixture = Fixture {
            refuses_uploads: true,
            ..Fixture::new()
        };
        fixture.run_session(&NAMES, START_MS + start_day * DAY_MS);
        fixture.refuses_uploads = false;
        fixture.run_session(&[], START_MS + (start_day + 1) * DAY_MS);
        assert_eq!(
            (fixture.reports.len(), fixture.list_periods()),
            (3, build_periods(expected))
        );
    }
}

#[test]
fn unanswered_upload_of_a_former_carrier_selects_no_relay_after_its_delivery() {
    let mut fixture = Fixture::new();
    let monthly = fixture.config.metrics.pop().unwrap();
    fixture.config = create_relay_config();
    let schedules = fixture.config.schedules();
    let schedule = schedules.create_named("monthly", Schedule::CALENDAR_MONTH, 86_400);
    (fixture.config.named_schedules, fixture.config.metrics) =
        (vec![schedule.unwrap()], vec![monthly]);
    // April carries itself on its second day, and weeks carry it from its fifth.
    let april_ms = START_MS + 65 * DAY_MS;
    fixture.refuses_uploads = true;
    fixture.run_session(&["monthly"], april_ms);
    fixture.refuses_uploads = false;
    let first_urls = (3..20).map(|day_count| {
        fixture.requests.clear();
        fixture.run_session(&["monthly"], april_ms + day_count * DAY_MS);
        fixture.requests[0].0.clone()
    });
    assert_eq!(BTreeSet::from_iter(first_urls).len(), 3);
}

#[test]
fn relay_that_omits_a_schedule_gets_no_further_request() {
    let mut fixture = Fixture {
        served_schedule_count: 2,
        ..Fixture::new()
    };
    fixture.run_session(&["weekly"], START_MS);
    assert!(
        fixture
            .requests
            .iter()
            .all(|(_, size_bytes)| *size_bytes == 0)
    );
}

#[test]
fn state_of_a_schedule_survives_a_release_without_it() {
    let mut fixture = Fixture::new();
    fixture.run_session(&["monthly"], START_MS);
    fixture.config = ClientConfig {
        relay_urls: fixture.config.relay_urls,
        ..create_relay_config()
    };
    fixture.run_session(&[], START_MS + 1);
    (fixture.config, fixture.requests) = (create_config(), Vec::new());
    fixture.run_session(&["monthly"], START_MS + 2);
    // The randomness is still cached, so the month's state has survived.
    assert_eq!((fixture.requests.len(), fixture.reports.len()), (2, 2));
}

#[test]
fn unsupported_settings_are_refused() {
    let config = create_config;
    for (config, expected) in [
        (
            ClientConfig {
                named_schedules: Vec::new(),
                ..config()
            },
            "expected one of named_schedules",
        ),
        (
            ClientConfig {
                hold_until_key_destroyed: true,
                ..config()
            },
            "supports only the default schedule",
        ),
    ] {
        let error =
            ClientCore::open(config, StoredState::New, Box::new(StdRng::seed_from_u64(0))).err();
        assert!(error.unwrap().to_string().contains(expected));
    }
}
