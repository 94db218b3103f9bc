//! Real clients with and without tokens.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use asterism_client::{
    Client, ClientConfig, HttpRequest, HttpResponse, HttpTransport, MemoryStore, Transport,
    TransportError,
};
use asterism_envelope::UPLOAD_PATH;
use asterism_token::Token;
use futures::future::{join_all, select};
use tokio::process::Command;
use tokio::time::timeout;

use super::{Deployment, RELAY_NAMES, build_elements, build_random_upload};
use crate::harness::{ClientRelease, Fleet, METRIC_NAME, TIMEOUT, build_rows, wait_until_equal};

const CLIENT_COUNT: usize = 50;

struct FaultyTransport {
    inner: HttpTransport,
    /// Keeps each upload instead of sending it.
    captured_uploads: Option<Mutex<Vec<Vec<u8>>>>,
    /// Loses the response to this share of the requests with a body.
    loss_probability: f64,
    failure_count: AtomicUsize,
}

#[async_trait::async_trait]
impl Transport for FaultyTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        if let Some(uploads) =
            (self.captured_uploads.as_ref()).filter(|_| request.url.contains(UPLOAD_PATH))
        {
            uploads.lock().unwrap().extend(request.body);
            return std::future::pending().await;
        }
        let is_lost = request.body.is_some() && rand::random_bool(self.loss_probability);
        let result = self.inner.send_request(request).await;
        if is_lost || !result.as_ref().is_ok_and(|response| response.status == 200) {
            self.failure_count.fetch_add(1, Relaxed);
        }
        result.and_then(|response| (!is_lost).then_some(response).ok_or("lost".into()))
    }
}

impl FaultyTransport {
    fn new(config: &ClientConfig) -> Self {
        Self {
            inner: HttpTransport::from_config(config).unwrap(),
            captured_uploads: None,
            loss_probability: 0.0,
            failure_count: AtomicUsize::new(0),
        }
    }
}

impl Deployment {
    fn open_clients(
        &self,
        config: &ClientConfig,
        transport: &Arc<FaultyTransport>,
        name: &str,
    ) -> Vec<Client> {
        let open_client = |index| {
            let client =
                Client::open(config.clone(), transport.clone(), MemoryStore::default()).unwrap();
            let credential = self.identity.create_credential(&format!("{name}-{index}"));
            client.set_enrollment_credential(&credential).unwrap();
            client
        };
        (0..CLIENT_COUNT).map(open_client).collect()
    }

    /// Returns uploads that would reveal x/y/z.
    async fn capture_uploads(&self, config: &ClientConfig) -> Vec<Vec<u8>> {
        let transport = Arc::new(FaultyTransport {
            captured_uploads: Some(Mutex::default()),
            ..FaultyTransport::new(config)
        });
        let clients = self.open_clients(config, &transport, "flood");
        let flushes = join_all(clients.iter().map(|client| {
            client.record(METRIC_NAME, &["x", "y", "z"]).unwrap();
            client.flush()
        }));
        let list_uploads = || {
            transport
                .captured_uploads
                .as_ref()
                .unwrap()
                .lock()
                .unwrap()
                .clone()
        };
        let capture = wait_until_equal("uploads", async || list_uploads().len(), CLIENT_COUNT);
        select(Box::pin(flushes), Box::pin(capture)).await;
        list_uploads()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_without_tokens_changes_no_count_and_fails_no_request_of_an_enrolled_client() {
    let deployment = Deployment::start("--enrollment required").await;
    let (file, config) = (
        deployment.cluster.load_file(),
        ClientRelease::build(&deployment.cluster).await.config,
    );
    let (uploads, elements) = (deployment.capture_uploads(&config).await, build_elements(8));
    let forged_token = Token {
        key_index: 0,
        nonce: [1; 16],
        authenticator: [1; 16],
    };
    let mut requests = Vec::new();
    for url in &file.relay_urls {
        requests.extend(
            uploads
                .iter()
                .map(|upload| (format!("{url}{UPLOAD_PATH}"), upload, 403)),
        );
        requests.push((format!("{url}/"), &uploads[0], 403));
    }
    for url in file.relay_urls.iter().chain(&file.randomness_urls) {
        requests.push((
            format!("{url}/v1/epochs/0/evaluate?proof=none"),
            &elements,
            403,
        ));
    }
    requests.push((
        format!("{}/v1/epochs/0/evaluate", file.randomness_urls[0]),
        &elements,
        403,
    ));
    requests.push((
        format!("{}/v1/epochs/0/evaluate-merged", file.randomness_urls[0]),
        &elements,
        401,
    ));
    for path in [
        "/v1/reports",
        "/v1/reports/batch",
        "/v1/envelopes?epoch=0&revision=1",
        "/.well-known/ohttp-gateway",
    ] {
        requests.push((
            format!("{}{path}", file.collector_urls[0]),
            &uploads[0],
            401,
        ));
    }
    let send_flood = async || {
        join_all([None, Some(forged_token)].map(async |token| {
            for (url, body, expected) in &requests {
                let token = token.filter(|_| *expected == 403);
                assert_eq!(
                    deployment.post_body(url.clone(), token, body).await.0,
                    *expected,
                    "{url}"
                );
            }
        }))
        .await;
    };
    send_flood().await;

    // They share the flood's address, whose quota has room for 32 uploads on each relay.
    let transport = Arc::new(FaultyTransport::new(&config));
    let clients = deployment.open_clients(&config, &transport, "user");
    let send_reports = async {
        for _ in 0..3 {
            Fleet::send_reports(&clients, "a/b/c").await;
        }
    };
    tokio::select! {
        () = send_reports => {}
        _ = async { loop { send_flood().await } } => {}
    }
    assert_eq!(transport.failure_count.load(Relaxed), 0);
    deployment
        .cluster
        .wait_for_rows(0, &build_rows("a/b/c", 50, 150))
        .await;
    (deployment.cluster)
        .wait_for_field("/v1/epochs/0", "/reports/accepted", 150)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn enrolled_clients_count_exactly_through_crashes_and_lost_responses() {
    let mut deployment = Deployment::start("--enrollment required --tls").await;
    let config = ClientRelease::build(&deployment.cluster).await.config;
    let transport = Arc::new(FaultyTransport {
        loss_probability: 0.1,
        ..FaultyTransport::new(&config)
    });
    let clients = deployment.open_clients(&config, &transport, "user");
    let send_reports = async |path: &str| {
        let values = Vec::from_iter(path.split('/'));
        clients
            .iter()
            .for_each(|client| client.record(METRIC_NAME, &values).unwrap());
        timeout(TIMEOUT, join_all(clients.iter().map(Client::flush)))
            .await
            .unwrap();
    };
    let mut expected = build_rows("a/b/c", 50, 50);
    deployment.cluster.kill_processes(&["issuer"]).await;
    tokio::join!(send_reports("a/b/c"), async {
        wait_until_equal(
            "failures",
            async || transport.failure_count.load(Relaxed) >= CLIENT_COUNT,
            true,
        )
        .await;
        deployment.start_missing_processes().await;
    });
    for (names, path) in [
        (&["issuer", "relay-1", "randomness-1"], "d/e/f"),
        (&RELAY_NAMES, "g/h/i"),
    ] {
        tokio::join!(send_reports(path), async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            deployment.cluster.kill_processes(&names[..]).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
            deployment.start_missing_processes().await;
        });
        expected.extend(build_rows(path, 50, 50));
    }
    deployment.cluster.wait_for_rows(0, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_deployment_goes_from_off_to_counted_to_required() {
    let mut deployment = Deployment::start("").await;
    let token = Some(deployment.enroll("a").await[0]);
    let send_uploads = async |deployment: &Deployment| {
        let mut statuses = Vec::new();
        for token in [token, token, None] {
            statuses.push(
                deployment
                    .send_upload(0, token, &build_random_upload())
                    .await,
            );
        }
        statuses
    };
    assert_eq!(send_uploads(&deployment).await, [200, 200, 200]);
    for (mode, expected) in [("counted", [200, 200, 200]), ("required", [409, 409, 403])] {
        deployment
            .cluster
            .directory
            .run_command(&format!("issuer set-mode {mode}"))
            .await;
        deployment.cluster.terminate_all_processes().await;
        deployment.start_missing_processes().await;
        // Until a relay knows the others, it cannot record a token.
        let path = deployment
            .cluster
            .directory
            .get_path("relay-1/data/claims-v1/relays.json");
        wait_until_equal("relays.json", async || path.exists(), true).await;
        assert_eq!(send_uploads(&deployment).await, expected, "{mode}");
        if mode == "counted" {
            // Clients without a credential still report, directly at the replicas too.
            let release = ClientRelease::build(&deployment.cluster).await;
            release.report_once("a/b/c", 25).await;
            let (url, elements) = (
                &deployment.cluster.load_file().randomness_urls[0],
                build_elements(1),
            );
            assert_eq!(deployment.send_evaluation(url, None, &elements).await, 200);
        }
    }
    // A server that is added later asks for tokens too.
    for line in ["relay add", "randomness add"] {
        deployment.cluster.directory.run_command(line).await;
    }
    deployment.start_missing_processes().await;
    assert_eq!(
        deployment
            .send_upload(3, None, &build_random_upload())
            .await,
        403
    );
    let url = &deployment.cluster.load_file().randomness_urls[2];
    assert_eq!(
        deployment
            .send_evaluation(url, None, &build_elements(1))
            .await,
        403
    );
}

#[tokio::test]
#[ignore = "needs ASTERISM_CPP_EXAMPLE"]
async fn enrolled_cpp_profiles_count_exactly_through_crashes() {
    let mut deployment = Deployment::start("--enrollment required").await;
    let directory = &deployment.cluster.directory;
    let mut settings = directory.run_json_command("client-config", "").await;
    settings["max_token_delay_ms"] = 0.into();
    directory.write_file("settings.json", &settings.to_string());
    for number in (0..CLIENT_COUNT).chain([0]) {
        if number == 40 {
            deployment
                .cluster
                .kill_processes(&["relay-1", "randomness-1"])
                .await;
        }
        let mut command = Command::new(std::env::var("ASTERISM_CPP_EXAMPLE").unwrap());
        let profile = format!("profile-{number}");
        command.args(["settings.json", &profile, METRIC_NAME, "a", "b", "c"]);
        command.env(
            "ENROLLMENT_CREDENTIAL",
            deployment.identity.create_credential(&profile),
        );
        let output = command
            .current_dir(deployment.cluster.directory.get_path(""))
            .kill_on_drop(true)
            .output();
        let output = timeout(TIMEOUT, output).await.unwrap().unwrap();
        assert_eq!(output.stdout, b"acknowledged: 1\n", "{output:?}");
        if number + 1 == CLIENT_COUNT {
            deployment.cluster.kill_processes(&["issuer"]).await;
        }
    }
    deployment
        .cluster
        .wait_for_rows(0, &build_rows("a/b/c", 50, 51))
        .await;
}
