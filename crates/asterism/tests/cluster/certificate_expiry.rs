//! The verdict after certificates have expired, which the connections between servers outlast.

use std::time::{Duration, SystemTime};

use rcgen::{CertificateParams, Issuer, KeyPair, date_time_ymd};

use crate::harness::{TestCluster, TestDirectory, read_unix_ms};
use crate::relay_setup::start_separate_relays;

const RENEW_CERTIFICATES: &str = "certificates renew -d partner";

/// Returns an expired certificate and its key, from the CA in `authority_path`.
fn create_expired_identity(directory: &TestDirectory, authority_path: &str) -> String {
    let authority = directory.read_file(authority_path);
    let (certificate, key) = authority.split_at(authority.find("-----BEGIN PRIVATE").unwrap());
    let issuer = Issuer::from_ca_cert_pem(certificate, KeyPair::from_pem(key).unwrap()).unwrap();
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = date_time_ymd(2020, 1, 1);
    let key = KeyPair::generate().unwrap();
    parameters.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem()
}

/// Gives the processes `KIND-N` in the partner's directory expired certificates from their own CA.
fn expire_certificates(directory: &TestDirectory, kind: &str, process_count: usize) {
    let identity = create_expired_identity(directory, &format!("partner/{kind}-authority.pem"));
    for number in 1..=process_count {
        directory.write_file(&format!("partner/{kind}-{number}/identity.pem"), &identity);
    }
}

#[tokio::test]
async fn verdict_names_relays_with_expired_certificates() {
    let cluster = start_separate_relays().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    expire_certificates(&cluster.directory, "relay", 3);
    (cluster.wait_for_relay_causes(&["no_relay", "relay_unhealthy"])).await;
    let fault = "its TLS certificate has expired; renew it";
    (cluster.wait_for_field("/v1/status", "/relays/0/report/fault", fault)).await;

    cluster.directory.run_command(RENEW_CERTIFICATES).await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
}

#[tokio::test]
async fn verdict_names_randomness_replicas_with_expired_certificates() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let (port, origin_s) = (cluster.directory.base_port + 50, read_unix_ms() / 1000);
    let line =
        format!("randomness init -d partner --tls --base-port {port} --epoch-origin {origin_s}");
    cluster.directory.run_command(&line).await;
    let options = "--nodes 1 --relays 0 --randomness-service partner/randomness.json";
    cluster.directory.initialize_cluster(options).await;
    cluster.start_process("partner/randomness-1");
    cluster.start_process("partner/randomness-2");
    cluster.start_missing_processes().await;
    let (directory, path) = (&cluster.directory, "partner/randomness-1/identity.pem");
    let valid_identity = directory.read_file(path);

    expire_certificates(directory, "randomness", 2);
    cluster.wait_for_cause("randomness_unavailable", true).await;
    directory.write_file(path, &valid_identity);
    (cluster.wait_for_cause("randomness_unavailable", false)).await;
    (cluster.wait_for_cause("randomness_replica_down", true)).await;
    directory.run_command(RENEW_CERTIFICATES).await;
    (cluster.wait_for_cause("randomness_replica_down", false)).await;
}

#[tokio::test]
async fn verdict_names_a_node_with_an_expired_certificate() {
    let cluster = TestCluster::start("--relays 0").await;
    let identity = create_expired_identity(&cluster.directory, "authority.pem");
    cluster
        .directory
        .write_file("node-2/identity.pem", &identity);
    cluster.wait_for_cause("certificate_expired", true).await;
    // Node 2 cannot connect to any node after its restart, and node 1 not to node 2.
    for line in ["node check-stop 1 --wait 3s", "node check-stop 2 --wait 3s"] {
        (cluster.directory.assert_failure(line, "certificates renew")).await;
    }
    cluster.directory.run_command("certificates renew").await;
    cluster.wait_for_cause("certificate_expired", false).await;
    cluster.wait_for_success("node check-stop 2").await;
}

#[tokio::test]
async fn renewal_considers_the_expiry_of_the_authority() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--relays 0").await;
    let write_authority = |not_after| {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.not_after = not_after;
        let pem = parameters.self_signed(&key).unwrap().pem() + &key.serialize_pem();
        directory.write_file("authority.pem", &pem);
    };
    let identity = directory.read_file("node-1/identity.pem");
    write_authority(date_time_ymd(2020, 1, 1));
    (directory.assert_failure("certificates renew", "add-authority")).await;
    assert_eq!(directory.read_file("node-1/identity.pem"), identity);

    write_authority((SystemTime::now() + Duration::from_hours(24)).into());
    let output = directory.run_command("certificates renew").await;
    assert!(output.contains("with its CA"), "{output}");
}

#[tokio::test]
async fn renewal_changes_nothing_if_the_authority_of_a_later_party_has_expired() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--tls").await;
    let identity = directory.read_file("node-1/identity.pem");
    let expired_authority = create_expired_identity(&directory, "relay-authority.pem");
    directory.write_file("relay-authority.pem", &expired_authority);
    (directory.assert_failure("certificates renew", "--party relay")).await;
    assert_eq!(directory.read_file("node-1/identity.pem"), identity);
}
