//! The service over HTTP, as clients and the operator use it.

mod evaluation;
mod harness;
mod schedules;

use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use asterism_oprf::BlindedBatch;
use asterism_protocol::Epoch;
use asterism_randomness::{
    AdminClient, RandomnessConfig, RandomnessError, ReplicaStatus, Seeding, initialize_replicas,
};
use harness::{TestReplica, create_http_client, create_replicas, create_replicas_with_seeding};

fn start_replicas<const COUNT: usize>() -> [TestReplica; COUNT] {
    let mut replicas = create_replicas();
    replicas.iter_mut().for_each(TestReplica::start_server);
    replicas
}

fn build_request(element_count: usize) -> Vec<u8> {
    BlindedBatch::new(["a"], &mut rand::rng())
        .unwrap()
        .request()[..32]
        .repeat(element_count)
}

#[tokio::test]
async fn restarted_and_replaced_replicas_give_the_same_output() {
    let [mut first, mut second] = start_replicas();
    let expected = first.fetch_output().await;
    assert_eq!(second.fetch_output().await, expected);
    first.stop_server().await;
    second.stop_server().await;

    std::fs::remove_dir_all(&second.data_directory).unwrap();
    second.start_server();
    assert_eq!(second.send_get("/v1/keys").await.status(), 503);
    first.start_server();
    assert_eq!(first.fetch_output().await, expected);
    assert_eq!(second.fetch_output().await, expected);

    first.stop_server().await;
    second.stop_server().await;
    second.start_server();
    assert_eq!(second.fetch_output().await, expected);
}

#[tokio::test]
async fn stale_seed_marker_never_causes_a_second_seed() {
    let mut replicas = create_replicas_with_seeding(Seeding::AtFirstStart);
    let marker_path = replicas[0].data_directory.join("generate-seed");
    assert!(marker_path.exists());
    replicas.iter_mut().for_each(TestReplica::start_server);
    let [mut first, mut second, mut third] = replicas;
    let expected = third.fetch_output().await;
    assert_eq!(first.fetch_output().await, expected);
    assert_eq!(second.fetch_output().await, expected);

    // The first two return to their initial files, and the only replica with the seed is down.
    third.stop_server().await;
    for replica in [&mut first, &mut second] {
        replica.stop_server().await;
        std::fs::remove_file(replica.data_directory.join("ratchet")).unwrap();
    }
    std::fs::File::create_new(&marker_path).unwrap();
    second.start_server();
    first.start_server();
    let response = first.send_get("/v1/keys").await;
    assert_eq!(response.status(), 503);
    assert!(response.text().await.unwrap().contains("every peer"));

    third.start_server();
    assert_eq!(first.fetch_output().await, expected);
    assert!(!marker_path.exists());
}

#[tokio::test]
async fn replica_with_another_secret_gets_no_state() {
    let [mut first, mut second] = create_replicas();
    std::fs::remove_dir_all(&second.data_directory).unwrap();
    std::fs::write(&second.config.secret_path, "ab".repeat(32) + "\n").unwrap();
    first.start_server();
    second.start_server();
    assert_eq!(second.send_get("/healthz").await.status(), 503);
    let statuses = AdminClient::new(&second.config)
        .unwrap()
        .get_statuses()
        .await;
    assert!(
        statuses[1]
            .1
            .as_ref()
            .unwrap_err()
            .to_string()
            .contains("authentication failed")
    );
}

#[tokio::test]
async fn evaluation_has_the_statuses_of_the_protocol() {
    let [replica] = start_replicas();
    for (epoch, body, expected_status) in [
        (100, build_request(1024), 200),
        (100, build_request(1025), 400),
        (100, build_request(0), 400),
        (100, vec![0; 31], 400),
        (100, vec![0; 32], 400),
        (1 << 32, build_request(1), 400),
        (99, build_request(1), 410),
        (101, build_request(1), 425),
    ] {
        let response = replica.build_evaluation(epoch, &body).send().await.unwrap();
        assert_eq!(
            response.status(),
            expected_status,
            "epoch={epoch} length={}",
            body.len()
        );
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        assert_eq!(
            response.headers()["content-type"] == "application/problem+json",
            expected_status != 200
        );
    }
    let preflight =
        create_http_client().request(reqwest::Method::OPTIONS, replica.build_url("/v1/keys"));
    assert_eq!(preflight.send().await.unwrap().status(), 204);
    assert_eq!(replica.send_get("/metrics").await.status(), 404);
    let metrics = create_http_client().get(replica.get_admin_url() + "/metrics");
    let metrics = metrics.send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("asterism_randomness_evaluations_total 1024\n"));
    assert!(metrics.contains("asterism_randomness_key_epoch 100\n"));
}

#[tokio::test]
async fn rate_limit_uses_the_forwarded_address_only_if_configured() {
    for (header, other_address_status) in [(None, 429), (Some("X-Forwarded-For"), 200)] {
        let [mut replica] = create_replicas();
        replica.config.rate_limit.evaluations_per_s = 1;
        replica.config.rate_limit.burst_evaluations = 1024;
        replica.config.rate_limit.client_address_header = header.map(String::from);
        replica.config.rate_limit.proxy_entry_count = header.and(NonZeroU8::new(1));
        replica.start_server();
        for (addresses, expected_status) in [
            ("192.0.2.1", 200),
            ("192.0.2.2, 192.0.2.1", 429),
            ("192.0.2.2", other_address_status),
        ] {
            let request = replica.build_evaluation(100, &build_request(600));
            let response = request
                .header("x-forwarded-for", addresses)
                .send()
                .await
                .unwrap();
            assert_eq!(response.status(), expected_status);
            assert_eq!(
                response.headers().contains_key("retry-after"),
                expected_status == 429
            );
        }
    }
}

#[tokio::test]
async fn clients_behind_two_proxy_entries_have_their_own_limits_and_refusals_are_free() {
    let [mut replica] = create_replicas();
    replica.config.rate_limit.evaluations_per_s = 1;
    replica.config.rate_limit.burst_evaluations = 1024;
    replica.config.rate_limit.client_address_header = Some("x-forwarded-for".into());
    replica.config.rate_limit.proxy_entry_count = NonZeroU8::new(2);
    replica.start_server();
    let (valid_body, invalid_body) = (build_request(1024), vec![0xff; 1024 * 32]);
    for (client_entries, body, expected_status) in [
        ("192.0.2.1", &invalid_body, 400),
        ("192.0.2.1", &valid_body, 200),
        ("192.0.2.2", &valid_body, 200),
        ("192.0.2.3, 192.0.2.2", &valid_body, 429),
    ] {
        let request = replica.build_evaluation(100, body);
        let request = request.header("x-forwarded-for", format!("{client_entries},203.0.113.1"));
        assert_eq!(request.send().await.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn replica_that_lists_itself_does_not_confirm_its_own_clock() {
    let [mut replica] = create_replicas();
    replica.config.peer_urls = vec![replica.get_admin_url()];
    replica.set_clock_offset(1);
    replica.start_server();
    assert_eq!(replica.send_get("/healthz").await.status(), 503);
    replica.set_clock_offset(0);
    assert_eq!(replica.fetch_keys().await.current_epoch, Epoch::new(100));

    let admin = AdminClient::new(&replica.config).unwrap();
    assert!(
        admin
            .confirm_epoch(Epoch::new(101))
            .await
            .unwrap_err()
            .to_string()
            .contains("indicates epoch 100")
    );
    assert!(
        admin
            .confirm_epoch(Epoch::new(100))
            .await
            .unwrap()
            .to_string()
            .starts_with("serving, epoch 100")
    );
}

#[tokio::test]
async fn reseed_needs_every_replica_unless_forced() {
    let [first, mut second] = start_replicas();
    let admin = AdminClient::new(&first.config).unwrap();
    tokio::join!(first.wait_for_future_keys(), second.wait_for_future_keys());
    let original_keys = first.fetch_keys().await.public_keys;
    assert_eq!(admin.reseed(None, false).await.unwrap(), Epoch::new(101));
    let keys = second.fetch_keys().await.public_keys;
    assert_eq!(keys[&Epoch::new(100)], original_keys[&Epoch::new(100)]);
    assert_ne!(keys[&Epoch::new(101)], original_keys[&Epoch::new(101)]);

    second.stop_server().await;
    assert!(admin.reseed(None, false).await.is_err());
    assert_eq!(first.fetch_keys().await.public_keys, keys);
    admin.reseed(None, true).await.unwrap();
    first.set_clock_offset(2);
    second.set_clock_offset(2);
    second.start_server();
    assert_eq!(second.fetch_output().await, first.fetch_output().await);
    assert_ne!(
        second.fetch_keys().await.public_keys[&Epoch::new(102)],
        keys[&Epoch::new(102)]
    );
}

#[tokio::test]
async fn forced_reseed_skips_only_one_replica() {
    let [first, mut second, mut third] = start_replicas();
    let admin = AdminClient::new(&first.config).unwrap();
    first.wait_for_future_keys().await;
    third.stop_server().await;
    admin.reseed(None, true).await.unwrap();
    let keys = first.fetch_keys().await.public_keys;
    second.stop_server().await;
    let error = admin.reseed(None, true).await.unwrap_err();
    assert!(error.to_string().contains("skips only one"), "{error}");
    assert_eq!(first.fetch_keys().await.public_keys, keys);
}

#[tokio::test]
async fn forced_reseeds_that_miss_each_other_get_different_generations() {
    let mut generations = BTreeSet::new();
    // Three rounds, because the steps are random.
    for _ in 0..3 {
        let [mut replica, mut peer] = start_replicas();
        peer.stop_server().await;
        let admin = AdminClient::new(&replica.config).unwrap();
        admin.reseed(None, true).await.unwrap();
        generations.insert(replica.fetch_keys().await.seed_generation);
        replica.stop_server().await;
    }
    assert!(generations.len() > 1);
}

#[test]
fn initialization_writes_private_files_and_never_overwrites_them() {
    let [replica] = create_replicas();
    for path in [
        &replica.data_directory.join("ratchet"),
        &replica.config.secret_path,
    ] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let result = initialize_replicas(
        &[replica.get_paths()],
        &replica.config.epochs,
        Seeding::AtInitialization,
    );
    assert!(matches!(
        result,
        Err(RandomnessError::AlreadyInitialized(_))
    ));
}

#[test]
fn configuration_round_trips_and_errors_name_the_key() {
    let [mut replica, _] = create_replicas();
    let text = toml::to_string(&replica.config).unwrap();
    assert_eq!(
        toml::from_str::<RandomnessConfig>(&text).unwrap(),
        replica.config
    );
    replica.config.peer_urls = vec!["localhost:9000".into()];
    assert!(
        replica
            .config
            .validate()
            .unwrap_err()
            .to_string()
            .contains("peer_urls")
    );
    replica.config.rate_limit.burst_evaluations = 1023;
    assert!(
        replica
            .config
            .validate()
            .unwrap_err()
            .to_string()
            .contains("rate_limit.burst_evaluations")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn reseed_waits_for_a_replica_that_stores_the_seed_late() {
    for index in 0..2 {
        let replicas = start_replicas::<2>();
        for replica in &replicas {
            replica.wait_for_future_keys().await;
        }
        let path = replicas[index].data_directory.join("ratchet");
        let link_path = path.with_extension("link");
        std::os::unix::fs::symlink(".", &link_path).unwrap();
        std::fs::rename(link_path, &path).unwrap();
        let client = AdminClient::new(&replicas[0].config).unwrap();
        let repair_disk = async {
            let has_seed = |status: &ReplicaStatus| status.seed_generation == 1;
            while !(client.get_statuses().await[index].1.as_ref()).is_ok_and(has_seed) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
            std::fs::remove_file(&path).unwrap();
        };
        let reseed = async { client.reseed(None, false).await.unwrap() };
        let (first_epoch, ()) = tokio::join!(reseed, repair_disk);
        assert_eq!(first_epoch, Epoch::new(101));
        for (_, status) in client.get_statuses().await {
            let status = status.unwrap();
            assert_eq!(
                (status.seed_generation, status.unavailable_reason),
                (1, None)
            );
        }
    }
}
