//! Rotation of the tokens, keys and CAs on which relays depend. No process restarts.

use std::time::Duration;

use asterism_envelope::{EpochConfiguration, VerificationKey};

use crate::harness::{
    ClientRelease, TestCluster, TestDirectory, build_rows, read_unix_ms, wait_until_equal,
};
use crate::relay_setup::start_separate_relays;

const UPDATE_RELAYS: &str = "relay update -d partner gateways.json";

/// Returns once a new release has had one report through each relay counted.
async fn check_each_relay(cluster: &TestCluster, client_count: &mut u64) {
    let mut release = ClientRelease::build(cluster).await;
    for url in cluster.load_file().relay_urls {
        release.config.relay_urls = vec![url];
        release.report_once("a/b/c", 1).await;
        *client_count += 1;
    }
    cluster
        .wait_for_rows(0, &build_rows("a/b/c", *client_count, *client_count))
        .await;
}

#[tokio::test]
async fn relay_token_is_revoked_only_after_every_relay_has_the_new_one() {
    let cluster = start_separate_relays().await;
    let (directory, mut client_count) = (&cluster.directory, 50);
    ClientRelease::build(&cluster)
        .await
        .report_once("a/b/c", 50)
        .await;
    let old_token = directory.run_command("tokens show --role relay").await;
    let new_token = directory.run_command("tokens rotate --role relay").await;
    // Nodes on other machines lack the new token at this point.
    directory.run_command("relay export").await;
    assert!(
        !directory
            .read_file("gateways.json")
            .contains(new_token.trim())
    );
    directory
        .assert_failure("tokens retire --role relay", "tokens activate")
        .await;
    directory.run_command("tokens activate --role relay").await;
    directory
        .assert_failure(
            "tokens retire --role relay",
            "still presents an earlier token",
        )
        .await;

    directory.run_command(UPDATE_RELAYS).await;
    cluster.wait_for_success("tokens retire --role relay").await;
    let url = format!("{}/v1/configuration", cluster.load_file().collector_urls[0]);
    let get_status = async || cluster.get_status_code(&url, old_token.trim()).await;
    wait_until_equal("status of the old token", get_status, Some(401)).await;
    check_each_relay(&cluster, &mut client_count).await;
}

#[tokio::test]
async fn relays_accept_each_other_while_only_one_has_a_step_of_the_peer_token_rotation() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 2").await;
    let (directory, path) = (&cluster.directory, "relay-2/peer.tokens");
    let old_file = directory.read_file(path);
    let count_refusals = || {
        let logs =
            ["relay-1", "relay-2"].map(|name| directory.read_file(&format!("{name}/serve.log")));
        logs.concat().matches("status 403").count()
    };
    for step in ["rotate", "activate", "retire"] {
        let earlier_file = directory.read_file(path);
        directory
            .run_command(&format!("tokens {step} --role peer"))
            .await;
        let later_file = directory.read_file(path);
        directory.write_file("tokens.tmp", &earlier_file);
        std::fs::rename(directory.get_path("tokens.tmp"), directory.get_path(path)).unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        directory.write_file("tokens.tmp", &later_file);
        std::fs::rename(directory.get_path("tokens.tmp"), directory.get_path(path)).unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_refusals(), 0);

    directory.write_file(path, &old_file);
    let url = format!("{}/healthz", cluster.load_file().relay_urls[1]);
    cluster
        .wait_for_response(&url, 503, &["status 403", "peer_token_path"])
        .await;
    wait_until_equal("a logged refusal", async || count_refusals() > 0, true).await;
}

#[tokio::test]
async fn each_party_rotates_its_authority_while_the_others_run() {
    let mut cluster = start_separate_relays().await;
    let mut client_count = 50;
    ClientRelease::build(&cluster)
        .await
        .report_once("a/b/c", 50)
        .await;
    for line in [
        "certificates add-authority",
        UPDATE_RELAYS,
        "certificates add-authority --party randomness",
        "certificates add-authority -d partner",
        "relay import partner/relays.json",
    ] {
        cluster.directory.run_command(line).await;
    }
    cluster
        .directory
        .assert_failure(
            "certificates retire-authority -d partner",
            "from an earlier CA",
        )
        .await;
    cluster.directory.run_command("certificates renew").await;
    cluster
        .directory
        .run_command("certificates renew -d partner")
        .await;
    for line in [
        "certificates retire-authority",
        UPDATE_RELAYS,
        "certificates retire-authority --party randomness",
        "certificates retire-authority -d partner",
        "relay import partner/relays.json",
    ] {
        cluster.directory.run_command(line).await;
    }
    for path in [
        "node-1/randomness-ca.pem",
        "partner/relay-2/ca.pem",
        "partner/relay-2/relay-ca.pem",
    ] {
        assert_eq!(
            cluster.directory.read_file(path).matches("BEGIN").count(),
            1,
            "{path}"
        );
    }
    // These restarts close the connections that the node and the other relays opened earlier.
    for name in ["randomness-1", "partner/relay-1"] {
        cluster.terminate_process(name).await;
        cluster.start_process(name);
    }
    cluster.wait_until_healthy().await;
    check_each_relay(&cluster, &mut client_count).await;
    let reseed = "randomness reseed --config randomness-1/config.toml";
    let old_keys = cluster.get_collector_config().await.public_keys;
    cluster.directory.run_command(reseed).await;
    let has_new_key = async || {
        let keys = cluster.get_collector_config().await.public_keys;
        keys.len() > 1 && keys != old_keys
    };
    wait_until_equal("a poll of the randomness replica", has_new_key, true).await;
    cluster.terminate_process("node-1").await;
    cluster.start_missing_processes().await;
    check_each_relay(&cluster, &mut client_count).await;
}

#[tokio::test]
async fn cluster_imports_the_new_authority_of_a_separate_randomness_service() {
    let directory = TestDirectory::new();
    let origin_s = read_unix_ms() / 1000;
    directory
        .run_command(&format!(
            "randomness init -d partner --tls --epoch-origin {origin_s}"
        ))
        .await;
    directory
        .initialize_cluster("--randomness-service partner/randomness.json")
        .await;
    directory
        .run_command("certificates add-authority -d partner")
        .await;
    directory
        .run_command("randomness import partner/randomness.json")
        .await;
    for path in ["node-3/randomness-ca.pem", "cluster.json"] {
        assert_eq!(
            directory.read_file(path).matches("BEGIN").count(),
            2,
            "{path}"
        );
    }
}

#[tokio::test]
async fn standby_key_replaces_the_signing_key_without_a_client_update() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 2").await;
    let directory = &cluster.directory;
    directory
        .run_command("signing-key create-standby standby.toml")
        .await;
    directory
        .assert_failure("signing-key create-standby standby.toml", "already exists")
        .await;
    let release = ClientRelease::build(&cluster).await;
    let rotation = "signing-key rotate --standby standby.toml";
    directory.run_command(rotation).await;
    directory
        .assert_failure(rotation, "is not in standby_verification_keys")
        .await;
    directory.run_command("signing-key retire --yes").await;
    wait_for_validity(&cluster, release.config.verification_key.unwrap(), false).await;
    release.report_once("a/b/c", 50).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

#[tokio::test]
async fn standby_key_that_a_later_one_has_revoked_never_signs() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 2").await;
    let directory = &cluster.directory;
    for name in ["first", "second", "third"] {
        directory
            .run_command(&format!("signing-key create-standby {name}.toml"))
            .await;
    }
    let release = ClientRelease::build(&cluster).await;
    for name in ["second", "third"] {
        let old_key = cluster.load_file().verification_key.unwrap();
        directory
            .run_command(&format!("signing-key rotate --standby {name}.toml"))
            .await;
        directory.run_command("signing-key retire --yes").await;
        directory
            .assert_failure("signing-key rotate --standby first.toml", "has revoked it")
            .await;
        wait_for_validity(&cluster, old_key, false).await;
        release.report_once("a/b/c", 25).await;
    }
    assert_eq!(cluster.load_file().standby_verification_keys, []);
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

async fn wait_for_validity(cluster: &TestCluster, key: VerificationKey, expected: bool) {
    for url in cluster.load_file().relay_urls {
        let is_valid = async || {
            let request = cluster
                .create_http_client()
                .get(format!("{url}/v1/configuration"));
            let response = request.send().await.ok()?.error_for_status().ok()?;
            Some(EpochConfiguration::verify(&response.bytes().await.ok()?, &key).is_ok())
        };
        wait_until_equal("validity of the signature", is_valid, Some(expected)).await;
    }
}

#[tokio::test]
async fn both_releases_report_until_the_old_signing_key_is_retired() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 2").await;
    let directory = &cluster.directory;
    let old_release = ClientRelease::build(&cluster).await;
    std::fs::create_dir(directory.get_path("build")).unwrap();
    directory.write_file("build/cluster.json", &directory.read_file("cluster.json"));
    directory
        .assert_failure("signing-key retire --yes", "there is 1 signing key")
        .await;
    let new_key = directory
        .run_command("signing-key rotate")
        .await
        .parse()
        .unwrap();
    wait_for_validity(&cluster, new_key, true).await;
    let new_release = ClientRelease::build(&cluster).await;
    assert_eq!(new_release.config.verification_key, Some(new_key));
    old_release.report_once("a/b/c", 25).await;
    new_release.report_once("a/b/c", 24).await;

    directory
        .assert_failure("signing-key retire", "--yes")
        .await;
    directory.run_command("signing-key retire --yes").await;
    wait_for_validity(
        &cluster,
        old_release.config.verification_key.unwrap(),
        false,
    )
    .await;
    directory
        .assert_failure(
            "client-config -d build",
            "does not sign with verification_key",
        )
        .await;
    new_release.report_once("a/b/c", 1).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    for _ in 0..3 {
        directory.run_command("signing-key rotate").await;
    }
    directory
        .assert_failure("signing-key rotate", "there are 4 signing keys")
        .await;
}
