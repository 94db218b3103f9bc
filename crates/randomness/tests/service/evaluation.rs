//! Requests without a proof, merged requests, and the start of an epoch.

use std::time::Duration;

use asterism_oprf::{
    BlindedBatch, PublicKey, format_evaluation_path, format_merged_evaluation_path,
};
use asterism_protocol::Epoch;
use asterism_randomness::{AdminClient, derive_forwarding_token};
use futures::future::join_all;

use crate::harness::{TestReplica, create_http_client, create_replicas};
use crate::{build_request, start_replicas};

async fn fetch_public_key(replica: &TestReplica) -> PublicKey {
    PublicKey::from_bytes(&replica.fetch_keys().await.public_keys[&Epoch::new(100)].0).unwrap()
}

fn start_replica_with_smallest_quota() -> TestReplica {
    let [mut replica] = create_replicas();
    replica.config.rate_limit.evaluations_per_s = 1;
    replica.config.rate_limit.burst_evaluations = 1024;
    replica.start_server();
    replica
}

#[tokio::test]
async fn concurrent_requests_get_their_own_answers_and_an_invalid_one_fails_alone() {
    let [replica] = start_replicas();
    let (expected, key) = (
        replica.fetch_output().await,
        fetch_public_key(&replica).await,
    );
    let client = create_http_client();
    let exchange = async |index: usize| {
        let (has_proof, is_valid) = (index.is_multiple_of(5), !index.is_multiple_of(3));
        let batch = BlindedBatch::new(vec!["es-MX"; index], &mut rand::rng()).unwrap();
        let mut body = batch.request().to_vec();
        body[32] |= u8::from(!is_valid);
        let path = format_evaluation_path(100);
        let request = match has_proof {
            true => replica.build_evaluation(100, &body),
            false => client.post(replica.build_url(&path)).body(body.clone()),
        };
        let response = request.send().await.unwrap();
        if is_valid {
            let response = response.bytes().await.unwrap();
            assert_eq!(response.len(), body.len() + 64 * usize::from(has_proof));
            assert_eq!(
                batch.finalize(&key, &response[..body.len()]).unwrap()[index - 1],
                expected
            );
        } else {
            assert_eq!(response.status(), 400);
            assert!(response.text().await.unwrap().contains("at index 1 "));
        }
    };
    join_all((1..=40).map(&exchange)).await;
}

#[tokio::test]
async fn invalid_request_spends_quota_if_it_was_multiplied() {
    let replica = start_replica_with_smallest_quota();
    let url = replica.build_url(&format_evaluation_path(100));
    for expected_status in [400, 429] {
        let body = [build_request(1023), vec![0; 32]].concat();
        let response = create_http_client().post(&url).body(body).send().await;
        assert_eq!(response.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn merged_request_needs_the_token_has_no_quota_and_marks_invalid_elements() {
    let (replica, [other_service]) = (start_replica_with_smallest_quota(), create_replicas());
    let token = derive_forwarding_token(&replica.config.secret_path).unwrap();
    let batch = BlindedBatch::new(["es-MX"], &mut rand::rng()).unwrap();
    let body = [&[0xff; 32], batch.request(), &build_request(1021)].concat();
    let build_post = |epoch| {
        let url = replica.build_url(&format_merged_evaluation_path(epoch));
        create_http_client().post(url).body(body.clone())
    };
    assert_eq!(build_post(100).send().await.unwrap().status(), 401);
    let other_token = derive_forwarding_token(&other_service.config.secret_path).unwrap();
    let secret = std::fs::read_to_string(&replica.config.secret_path).unwrap();
    for (epoch, token, expected_status) in [
        (100, &*other_token, 401),
        (100, &secret, 401),
        (99, &token, 410),
        (101, &token, 425),
        (100, &token, 200),
    ] {
        let response = build_post(epoch).bearer_auth(token).send().await;
        assert_eq!(response.unwrap().status(), expected_status);
    }
    let response = build_post(100).bearer_auth(&*token).send().await;
    let response = response.unwrap().bytes().await.unwrap();
    assert_eq!(
        (response.len(), &response[..32]),
        (body.len(), &[0; 32][..])
    );
    let outputs = batch.finalize(&fetch_public_key(&replica).await, &response[32..96]);
    assert_eq!(outputs.unwrap(), [replica.fetch_output().await]);
}

#[tokio::test]
async fn request_just_before_its_epoch_is_evaluated() {
    for (lead_ms, expected_status) in [(2900, 200), (60_000, 425)] {
        let [mut replica] = create_replicas();
        let request = replica.build_evaluation(101, &build_request(1));
        replica.set_clock(replica.config.epochs.start_ms(Epoch::new(101)) - lead_ms);
        replica.start_server();
        assert_eq!(request.send().await.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn replacing_the_secret_revokes_the_token_and_the_admin_access_without_a_restart() {
    let [mut replica] = create_replicas();
    replica.start_server();
    let path = &replica.config.secret_path;
    let old_token = derive_forwarding_token(path).unwrap();
    let mut old_config = replica.config.clone();
    old_config.secret_path = path.with_extension("old");
    let body = BlindedBatch::new(["a"], &mut rand::rng())
        .unwrap()
        .request()
        .to_vec();
    let wait_for_status = async |token: &str, expected: u16| {
        let url = replica.build_url("/v1/epochs/100/evaluate-merged");
        let build_request = || {
            create_http_client()
                .post(&url)
                .bearer_auth(token)
                .body(body.clone())
        };
        let poll = async {
            while build_request().send().await.unwrap().status() != expected {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), poll)
            .await
            .unwrap();
    };
    wait_for_status(&old_token, 200).await;
    std::fs::rename(path, &old_config.secret_path).unwrap();
    wait_for_status(&old_token, 401).await;
    std::fs::write(path, "ab".repeat(32)).unwrap();
    wait_for_status(&derive_forwarding_token(path).unwrap(), 200).await;
    wait_for_status(&old_token, 401).await;
    for (config, expected) in [(&old_config, false), (&replica.config, true)] {
        let statuses = AdminClient::new(config).unwrap().get_statuses().await;
        assert_eq!(statuses[0].1.is_ok(), expected);
    }
}
