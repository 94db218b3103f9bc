//! Session tokens: the issuer, and the quota of one enrollment.

mod clients;
#[cfg(target_os = "linux")]
mod cost;

use asterism_envelope::{UPLOAD_PATH, Upload};
use asterism_http::{OCTET_STREAM, ohttp};
use asterism_oprf::{BlindedBatch, MAX_INPUT_COUNT, format_evaluation_path};
use asterism_protocol::{Epoch, append_to_batch};
use asterism_token::{
    ISSUANCE_PATH, ISSUER_CONFIGURATION_PATH, IssuanceRequest, IssuerAnnouncement, IssuerKey,
    PendingBatch, Token,
};
use futures::future::join_all;
use serde_json::json;

use crate::harness::{IdentityService, TestCluster, TestDirectory, read_unix_ms, wait_until_equal};
use crate::relay_forwarding::wait_for_forwarding;

const RELAY_NAMES: [&str; 3] = ["relay-1", "relay-2", "relay-3"];
const EPOCH: Epoch = Epoch::new(0);

struct Deployment {
    cluster: TestCluster,
    identity: IdentityService,
    http: reqwest::Client,
}

impl Deployment {
    async fn create(options: &str) -> Self {
        let directory = TestDirectory::new();
        let identity = IdentityService::create(&directory);
        directory
            .initialize_cluster(&format!("--nodes 1 --jwks jwks.json {options}"))
            .await;
        let cluster = TestCluster::new(directory);
        let http = cluster.create_http_client();
        Self {
            cluster,
            identity,
            http,
        }
    }

    /// Each address has the smallest quota, so a request that is charged to it soon fails.
    async fn start(options: &str) -> Self {
        let mut deployment = Self::create(options).await;
        for name in RELAY_NAMES {
            let (directory, path) = (&deployment.cluster.directory, format!("{name}/config.toml"));
            let mut config: toml::Table = directory.read_file(&path).parse().unwrap();
            config["relay"]["rate_limit"] =
                toml::toml! { envelopes_per_s = 1 burst_envelopes = 256 }.into();
            directory.write_file(&path, &config.to_string());
        }
        deployment.start_missing_processes().await;
        deployment
    }

    async fn start_missing_processes(&mut self) {
        self.cluster.start_missing_processes().await;
        (self
            .cluster
            .wait_for_response(&self.get_issuer_url("/healthz"), 200, &[]))
        .await;
        wait_for_forwarding(&self.cluster, true).await;
    }

    fn get_issuer_url(&self, path: &str) -> String {
        self.cluster.load_file().issuer_url.unwrap() + path
    }

    async fn post_body(
        &self,
        mut url: String,
        token: Option<Token>,
        body: &[u8],
    ) -> (u16, Vec<u8>) {
        token.inspect(|token| token.append_to_url(&mut url));
        let content_type = match url.ends_with(ohttp::GATEWAY_PATH) {
            true => ohttp::REQUEST_MEDIA_TYPE,
            false => OCTET_STREAM,
        };
        let request = self.http.post(url).header("content-type", content_type);
        let Ok(response) = request.body(body.to_vec()).send().await else {
            return (0, Vec::new());
        };
        (
            response.status().as_u16(),
            response.bytes().await.unwrap_or_default().into(),
        )
    }

    /// Repeats the request while the server is starting or lacks a peer.
    async fn get_final_status(&self, url: &str, token: Option<Token>, body: &[u8]) -> u16 {
        let mut status = 0;
        let is_final = async || {
            status = self.post_body(url.into(), token, body).await.0;
            (1..500).contains(&status)
        };
        wait_until_equal(url, is_final, true).await;
        status
    }

    async fn send_upload(&self, relay_index: usize, token: Option<Token>, upload: &[u8]) -> u16 {
        let url = self.cluster.load_file().relay_urls[relay_index].clone() + UPLOAD_PATH;
        self.get_final_status(&url, token, upload).await
    }

    async fn send_evaluation(&self, base_url: &str, token: Option<Token>, elements: &[u8]) -> u16 {
        let url = format!("{base_url}{}", format_evaluation_path(EPOCH.number()));
        self.get_final_status(&url, token, elements).await
    }

    /// Blinds a batch of the current epoch, or of the next one.
    async fn create_batch(&self, epoch_offset: usize) -> (Epoch, PendingBatch) {
        let response = self
            .http
            .get(self.get_issuer_url(ISSUER_CONFIGURATION_PATH))
            .send();
        let body = response.await.unwrap().bytes().await.unwrap();
        let announcement = IssuerAnnouncement::parse(&body).unwrap();
        let verification_key = self.cluster.load_file().verification_key.unwrap();
        let key = IssuerKey::verify(announcement.documents[epoch_offset], &verification_key);
        let epoch = announcement.epoch.saturating_add(epoch_offset as u32);
        (
            epoch,
            PendingBatch::new(epoch, key.unwrap(), &mut rand::rng()),
        )
    }

    async fn request_tokens(
        &self,
        credential: &str,
        (epoch, batch): &(Epoch, PendingBatch),
    ) -> Result<Vec<Token>, u16> {
        let request = IssuanceRequest {
            epoch: *epoch,
            credential: credential.as_bytes(),
            token_request: &batch.encode_request(),
        };
        match self
            .post_body(self.get_issuer_url(ISSUANCE_PATH), None, &request.encode())
            .await
        {
            (200, body) => Ok(batch.finalize(&body).unwrap()),
            (status, _) => Err(status),
        }
    }

    async fn enroll(&self, subject: &str) -> Vec<Token> {
        let credential = self.identity.create_credential(subject);
        (self
            .request_tokens(&credential, &self.create_batch(0).await)
            .await)
            .unwrap()
    }
}

/// A relay cannot tell its envelopes from valid ones.
fn build_random_upload() -> Vec<u8> {
    let mut envelopes = Vec::new();
    (0..8).for_each(|_| append_to_batch(&mut envelopes, &rand::random::<[u8; 128]>()));
    let upload = Upload {
        epoch: EPOCH,
        is_repeat: false,
        envelopes: &envelopes,
    };
    upload.encode()
}

fn build_elements(input_count: usize) -> Vec<u8> {
    let batch = BlindedBatch::new(vec!["guess"; input_count], &mut rand::rng());
    batch.unwrap().request().to_vec()
}

#[tokio::test]
async fn issuer_gives_each_valid_credential_one_batch_per_epoch() {
    let mut deployment =
        Deployment::start("--enrollment required --tokens-per-epoch 3 --credential-issuer vendor")
            .await;
    let (identity, batch) = (&deployment.identity, deployment.create_batch(0).await);
    let now_s = read_unix_ms() / 1000;
    for credential in [
        "text".to_owned(),
        identity.sign_claims(&json!({ "sub": "a", "aud": "asterism", "exp": now_s + 120 })),
        identity.sign_claims(
            &json!({ "iss": "other", "sub": "a", "aud": "asterism", "exp": now_s + 120 }),
        ),
        IdentityService::generate().create_credential("a"),
        identity.sign_claims(
            &json!({ "iss": "vendor", "sub": "a", "aud": "asterism", "exp": now_s - 120 }),
        ),
        identity.sign_claims(
            &json!({ "iss": "vendor", "sub": "a", "aud": "other", "exp": now_s + 120 }),
        ),
        identity.sign_claims(&json!({ "iss": "vendor", "sub": "a", "aud": "asterism" })),
        identity.sign_claims(&json!({ "iss": "vendor", "sub": "a", "exp": now_s + 120 })),
        identity.sign_claims(&json!({ "iss": "vendor", "aud": "asterism", "exp": now_s + 120 })),
    ] {
        let result = deployment.request_tokens(&credential, &batch).await;
        assert_eq!(result.err(), Some(403), "{credential}");
    }
    let credential = identity.create_credential("a");
    assert_eq!(
        deployment
            .request_tokens(&credential, &batch)
            .await
            .unwrap()
            .len(),
        3
    );

    deployment.cluster.kill_processes(&["issuer"]).await;
    // The issuer's keys get the new key's signature too.
    deployment
        .cluster
        .directory
        .run_command("signing-key rotate")
        .await;
    deployment.start_missing_processes().await;
    let (second, next) = (
        deployment.create_batch(0).await,
        deployment.create_batch(1).await,
    );
    assert_eq!(
        deployment.request_tokens(&credential, &second).await.err(),
        Some(409)
    );
    assert!(deployment.request_tokens(&credential, &batch).await.is_ok());
    let later = (
        Epoch::new(256),
        PendingBatch::new(Epoch::new(256), batch.1.key(), &mut rand::rng()),
    );
    assert_eq!(
        deployment.request_tokens(&credential, &later).await.err(),
        Some(400)
    );
    let early_token = deployment.request_tokens(&credential, &next).await.unwrap()[0];
    assert_eq!(
        deployment
            .send_upload(0, Some(early_token), &build_random_upload())
            .await,
        403
    );
}

#[tokio::test]
async fn one_enrollment_is_held_to_its_quota_on_all_relays_together() {
    let mut deployment = Deployment::start("--enrollment required --tokens-per-epoch 32").await;
    let mut tokens = deployment.enroll("a").await;
    let (raced_tokens, late_tokens) = (tokens.split_off(24), tokens.split_off(12));
    for &token in &raced_tokens {
        let uploads = [(); 3].map(|()| build_random_upload());
        let requests =
            (0..3).map(|index| deployment.send_upload(index, Some(token), &uploads[index]));
        let mut statuses = join_all(requests).await;
        statuses.sort_unstable();
        assert!(
            matches!(statuses[..], [200 | 409, 409, 409]),
            "{statuses:?}"
        );
    }

    let mut spends = Vec::new();
    // A repeat would record its claim again, and so hide a relay's loss of it.
    let check_spends =
        async |deployment: &Deployment, spends: &[(Token, Vec<u8>)], relay_indexes: &[usize]| {
            for (spend_index, (token, upload)) in spends.iter().enumerate() {
                for &index in relay_indexes {
                    let (upload, expected) = match spend_index % 4 {
                        0 => (upload.clone(), 200),
                        _ => (build_random_upload(), 409),
                    };
                    assert_eq!(
                        deployment.send_upload(index, Some(*token), &upload).await,
                        expected
                    );
                }
            }
        };
    for (index, token) in tokens.into_iter().enumerate() {
        let upload = build_random_upload();
        assert_eq!(
            deployment
                .send_upload(index % 3, Some(token), &upload)
                .await,
            200
        );
        spends.push((token, upload));
    }
    check_spends(&deployment, &spends, &[0, 1, 2]).await;

    deployment.cluster.kill_processes(&RELAY_NAMES).await;
    deployment.start_missing_processes().await;
    check_spends(&deployment, &spends, &[0, 1, 2]).await;

    // A relay misses some spends, and then another one that has recorded them is down.
    deployment.cluster.kill_processes(&["relay-1"]).await;
    for token in late_tokens {
        let upload = build_random_upload();
        assert_eq!(deployment.send_upload(1, Some(token), &upload).await, 200);
        spends.push((token, upload));
    }
    deployment.start_missing_processes().await;
    deployment.cluster.kill_processes(&["relay-2"]).await;
    check_spends(&deployment, &spends, &[0, 2]).await;
}

#[tokio::test]
async fn token_pays_for_2048_evaluations_on_all_relays_and_on_each_replica() {
    let mut deployment = Deployment::start("--enrollment required").await;
    let (file, token) = (
        deployment.cluster.load_file(),
        Some(deployment.enroll("a").await[0]),
    );
    let (largest, smallest) = (build_elements(MAX_INPUT_COUNT), build_elements(1));
    for url in [&file.relay_urls[0], &file.randomness_urls[0]] {
        assert_eq!(deployment.send_evaluation(url, None, &smallest).await, 403);
        for (elements, expected) in [(&largest, 200), (&largest, 200), (&smallest, 409)] {
            assert_eq!(
                deployment.send_evaluation(url, token, elements).await,
                expected,
                "{url}"
            );
        }
    }
    deployment
        .cluster
        .kill_processes(&["relay-1", "randomness-1"])
        .await;
    deployment.start_missing_processes().await;
    for url in file.relay_urls.iter().chain(&file.randomness_urls[..1]) {
        assert_eq!(
            deployment.send_evaluation(url, token, &smallest).await,
            409,
            "{url}"
        );
    }
}
