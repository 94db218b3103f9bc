//! When the client obtains session tokens, and what a server can link by them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_enrollment::{TokenKeyFile, TokenKeys};
use asterism_envelope::{RelayFeatures, SigningKey, UPLOAD_PATH};
use asterism_token::{
    IssuanceRequest, IssuerAnnouncement, Token, get_key_index, split_token_query,
};
use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::mock_relays::{Fault, MockRelays, create_relay_config};

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);
const TOKEN_COUNT: u16 = 16;

/// An issuer, and the relays behind a check of each token.
struct Servers {
    relays: Arc<MockRelays>,
    store: MemoryStore,
    state: Mutex<ServerState>,
}

#[derive(Default)]
struct ServerState {
    issuer_fault: Option<IssuerFault>,
    /// The time, the epoch and the blinded elements of each request for tokens.
    issuances: Vec<(Instant, Epoch, Vec<u8>)>,
    /// The time and the token of each evaluation and upload.
    spends: Vec<(Instant, Option<String>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum IssuerFault {
    Frozen,
    LostResponse,
    UnsignedKey,
    OtherKey,
}

fn derive_keys(seed: u8) -> TokenKeys {
    TokenKeys::new(TokenKeyFile {
        seed: [seed; 32],
        epochs: EpochSchedule::default(),
    })
}

impl Servers {
    fn new(requires_tokens: bool) -> Arc<Self> {
        let relays = MockRelays::new();
        relays.lock().features = RelayFeatures {
            forwards_evaluations: true,
            accepts_tokens: true,
            requires_tokens,
        };
        Arc::new(Self {
            relays,
            store: MemoryStore::default(),
            state: Mutex::default(),
        })
    }

    fn open_client(self: &Arc<Self>) -> Client {
        let config = ClientConfig {
            issuer_url: Some("https://issuer.invalid".into()),
            ..create_relay_config()
        };
        let client = Client::open(config, self.clone(), self.store.clone()).unwrap();
        client.set_enrollment_credential("credential").unwrap();
        client.with_clock(self.relays.clone())
    }

    /// Starts the application once a day for `duration`, and records one new value each time.
    async fn run_daily_visits(self: &Arc<Self>, day_count: usize, duration: Duration) {
        for _ in 0..day_count {
            let client = self.open_client();
            client
                .record(
                    "m0",
                    &["a", &format!("{:08x}", self.relays.read_unix_ms() as u32)],
                )
                .unwrap();
            _ = timeout(duration, client.run()).await;
            sleep(DAY - duration).await;
        }
    }

    fn count_reports(&self) -> usize {
        self.relays.mock.lock().reports.len()
    }

    fn list_tokens(&self) -> BTreeSet<Option<String>> {
        (self.state.lock().spends.iter())
            .map(|(_, token)| token.clone())
            .collect()
    }

    fn get_time(&self) -> (Epoch, u64) {
        let now_ms = self.relays.read_unix_ms();
        (EpochSchedule::default().epoch_at(now_ms), now_ms)
    }

    fn answer_issuance(&self, body: Option<Vec<u8>>, fault: Option<IssuerFault>) -> Vec<u8> {
        let keys = derive_keys(0);
        let get_key = |epoch| keys.get_issuer_key(get_key_index(epoch), TOKEN_COUNT);
        let Some(body) = body else {
            let (epoch, now_ms) = self.get_time();
            let signing_keys = [SigningKey::from_seed(
                &[u8::from(fault == Some(IssuerFault::UnsignedKey)); 32],
            )];
            let documents = [epoch, epoch.next()].map(|epoch| get_key(epoch).sign(&signing_keys));
            let announcement = IssuerAnnouncement {
                epoch,
                remaining_s: (keys.epochs().end_ms(epoch) - now_ms).div_ceil(1000) as u32,
                documents: [&documents[0], &documents[1]],
            };
            return announcement.encode();
        };
        let request = IssuanceRequest::parse(&body).unwrap();
        let elements = request.get_elements(&get_key(request.epoch)).unwrap();
        (self.state.lock().issuances).push((Instant::now(), request.epoch, elements.into()));
        let keys = derive_keys(u8::from(fault == Some(IssuerFault::OtherKey)));
        keys.evaluate_batch(get_key_index(request.epoch), elements)
            .unwrap()
    }
}

#[async_trait]
impl Transport for Servers {
    async fn send_request(&self, mut request: HttpRequest) -> Result<HttpResponse, TransportError> {
        if request.service == Service::Issuer {
            let (fault, is_post) = (self.state.lock().issuer_fault, request.body.is_some());
            if fault == Some(IssuerFault::Frozen) {
                sleep(Duration::from_secs(30)).await;
                return Err("timeout".into());
            }
            let body = self.answer_issuance(request.body, fault);
            return match fault {
                Some(IssuerFault::LostResponse) if is_post => Err("connection reset".into()),
                _ => Ok(HttpResponse {
                    status: 200,
                    retry_after: None,
                    body,
                }),
            };
        }
        let text = split_token_query(request.url.split_once('?').map(|(_, query)| query))
            .1
            .map(str::to_owned);
        if let Some(text) = &text {
            let token = Token::parse(text).unwrap();
            let expected = derive_keys(0).compute_authenticator(self.get_time().0, &token);
            assert_eq!(Some(token.authenticator), expected);
            request
                .url
                .truncate(request.url.len() - "?token=".len() - text.len());
        }
        if request.body.is_some() {
            assert!(text.is_some() || !self.relays.lock().features.requires_tokens);
            self.state.lock().spends.push((Instant::now(), text));
        }
        self.relays.send_request(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn each_session_has_its_own_token_and_is_apart_from_every_issuance() {
    for duration in [Duration::from_secs(10), 2 * HOUR] {
        let servers = Servers::new(true);
        servers.run_daily_visits(27, duration).await;
        servers.open_client().flush().await;
        assert_eq!(servers.count_reports(), 27);

        let state = servers.state.lock();
        let mut times_by_token = BTreeMap::<_, Vec<_>>::new();
        (state.spends.iter())
            .for_each(|(time, token)| times_by_token.entry(token).or_default().push(*time));
        assert!(times_by_token.len() >= 20);
        assert!(
            times_by_token
                .values()
                .all(|times| times.len() == 2 && times[0] == times[1])
        );
        // Each later batch is requested once, in the epoch before its own.
        let epochs = Vec::from_iter(state.issuances.iter().map(|(_, epoch, _)| epoch.number()));
        assert_eq!(epochs, [100, 101, 102, 103, 104]);
        // A delay is below 5 s once in 720 times.
        let is_close = |time: &Instant| {
            (state.spends.iter())
                .any(|(other, _)| *time.max(other) - *time.min(other) < Duration::from_secs(5))
        };
        let close_times = BTreeSet::from_iter(
            state
                .issuances
                .iter()
                .map(|issuance| issuance.0)
                .filter(is_close),
        );
        assert!(close_times.len() <= 2, "{close_times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn outage_of_the_issuer_delays_no_session_until_the_next_epoch_ends_and_loses_nothing() {
    let servers = Servers::new(true);
    servers.run_daily_visits(1, 2 * HOUR).await;
    servers.state.lock().issuer_fault = Some(IssuerFault::Frozen);
    servers.run_daily_visits(12, Duration::from_secs(10)).await;
    assert_eq!(servers.count_reports(), 13);
    servers.run_daily_visits(3, Duration::from_secs(10)).await;
    assert_eq!(servers.count_reports(), 13);
    servers.state.lock().issuer_fault = None;
    servers.run_daily_visits(1, 3 * HOUR).await;
    assert_eq!(servers.count_reports(), 17);
}

#[tokio::test(start_paused = true)]
async fn request_whose_response_was_lost_is_repeated_after_a_restart() {
    let servers = Servers::new(true);
    servers.state.lock().issuer_fault = Some(IssuerFault::LostResponse);
    servers.run_daily_visits(1, Duration::from_secs(10)).await;
    servers.state.lock().issuer_fault = None;
    servers.run_daily_visits(1, 3 * HOUR).await;
    assert_eq!(servers.count_reports(), 2);
    let issuances = &servers.state.lock().issuances;
    assert!(issuances.len() > 2);
    assert_eq!(
        BTreeSet::from_iter(issuances.iter().map(|issuance| &issuance.2)).len(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn token_under_another_key_is_never_shown() {
    for fault in [IssuerFault::UnsignedKey, IssuerFault::OtherKey] {
        let servers = Servers::new(false);
        servers.state.lock().issuer_fault = Some(fault);
        servers.run_daily_visits(1, 2 * HOUR).await;
        assert_eq!(
            (servers.count_reports(), servers.list_tokens()),
            (1, [None].into())
        );
        assert_eq!(
            servers.state.lock().issuances.is_empty(),
            fault == IssuerFault::UnsignedKey
        );
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_upload_keeps_its_token_until_a_relay_finds_it_spent() {
    let servers = Servers::new(true);
    _ = timeout(2 * HOUR, servers.open_client().run()).await;
    let faults = [Fault::Refusal(503), Fault::Frozen, Fault::LostResponse];
    servers.relays.lock().faults = faults.map(|fault| (UPLOAD_PATH, fault)).into();
    servers.run_daily_visits(1, Duration::from_secs(10)).await;
    servers.open_client().flush().await;
    assert_eq!(
        (
            servers.relays.lock().uploads.len(),
            servers.list_tokens().len()
        ),
        (4, 1)
    );

    servers.relays.lock().faults = [(UPLOAD_PATH, Fault::Refusal(409))].into();
    servers.run_daily_visits(1, HOUR).await;
    assert_eq!(
        (servers.count_reports(), servers.list_tokens().len()),
        (2, 3)
    );
}

#[tokio::test(start_paused = true)]
async fn outage_of_five_days_leaves_tokens_for_its_end() {
    let servers = Servers::new(true);
    servers.relays.lock().refuses_evaluations = true;
    servers.relays.mock.lock().unreachable_pattern = Some("randomness");
    let client = servers.open_client();
    client.record("m0", &["a", "b"]).unwrap();
    _ = timeout(5 * DAY, client.run()).await;
    assert!((4..=13).contains(&servers.list_tokens().len()));
    servers.relays.lock().refuses_evaluations = false;
    _ = timeout(DAY - HOUR, client.run()).await;
    assert_eq!(servers.relays.mock.list_epochs(), [100]);
}

#[tokio::test(start_paused = true)]
async fn client_without_tokens_reports_the_cause_and_uploads_in_the_next_epoch() {
    let servers = Servers::new(true);
    let errors = Arc::new(Mutex::new(Vec::new()));
    let sink = errors.clone();
    let client = (servers.open_client())
        .with_error_handler(move |error| sink.lock().push(error.to_string()));
    for index in 0..=TOKEN_COUNT {
        client.record("m0", &["a", "b"]).unwrap();
        assert_eq!(
            timeout(2 * HOUR, client.flush()).await.is_ok(),
            index < TOKEN_COUNT
        );
    }
    assert!(errors.lock()[0].contains("none of epoch 100, because it has used them all"));
    _ = timeout(7 * DAY, client.run()).await;
    assert_eq!(servers.relays.mock.list_epochs().last(), Some(&101));
}

#[tokio::test(start_paused = true)]
async fn relay_that_ignores_tokens_gets_none_and_an_opt_out_erases_them() {
    let servers = Servers::new(false);
    servers.relays.lock().features.accepts_tokens = false;
    servers.run_daily_visits(2, 2 * HOUR).await;
    assert_eq!(
        (servers.count_reports(), servers.list_tokens()),
        (2, [None].into())
    );
    let read_version = || servers.store.clone().load_state().unwrap().unwrap()[0];
    assert_eq!(read_version(), 5);
    servers.open_client().disable().unwrap();
    assert_eq!(read_version(), 3);
}

#[tokio::test(start_paused = true)]
async fn each_rare_short_visit_reports_if_tokens_are_counted_and_each_second_weekly_one_if_required()
 {
    for (requires_tokens, interval_days, min_count) in
        [(false, 7, 12), (false, 15, 12), (true, 7, 6)]
    {
        let servers = Servers::new(requires_tokens);
        sleep(5 * DAY).await;
        for _ in 0..12 {
            servers.run_daily_visits(1, Duration::from_secs(60)).await;
            sleep((interval_days - 1) * DAY).await;
        }
        assert!(
            servers.count_reports() >= min_count,
            "{requires_tokens} {interval_days}: {}",
            servers.count_reports()
        );
    }
}
