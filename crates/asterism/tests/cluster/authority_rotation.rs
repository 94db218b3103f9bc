//! Other commands during the rotation of a CA, and rotations in which a step is missed.

use std::fs;

use x509_parser::pem::parse_x509_pem;

use crate::harness::*;
use crate::relay_setup::start_separate_relays;

/// Returns the issuer and the expiry of the first certificate in the file `name`.
fn read_certificate(directory: &TestDirectory, name: &str) -> (String, i64) {
    let (_, pem) = parse_x509_pem(directory.read_file(name).as_bytes()).unwrap();
    let certificate = pem.parse_x509().unwrap();
    let expiry_s = certificate.validity().not_after.timestamp();
    (certificate.issuer().to_string(), expiry_s)
}

#[tokio::test]
async fn new_authority_issues_nothing_before_the_renewal() {
    let directory = TestDirectory::new();
    directory
        .initialize_cluster("--tls --relays 3 --randomness-nodes 3")
        .await;
    directory
        .run_command("certificates renew --validity 30d")
        .await;
    for party in ["relay", "randomness"] {
        let [first, added] = [1, 4].map(|number| format!("{party}-{number}/identity.pem"));
        let (issuer, expiry_s) = read_certificate(&directory, &first);
        let add_authority = format!("certificates add-authority --party {party}");
        directory.run_command(&add_authority).await;
        let shipped_file = directory.read_file("cluster.json");
        directory.run_command(&add_authority).await;
        assert_eq!(directory.read_file("cluster.json"), shipped_file);

        for step in ["set-public-urls https://a.example,https://b.example", "add"] {
            directory.run_command(&format!("{party} {step}")).await;
        }
        let (new_issuer, new_expiry_s) = read_certificate(&directory, &first);
        assert_eq!(new_issuer, issuer);
        assert!(
            (new_expiry_s - expiry_s).abs() < 60,
            "{new_expiry_s}, expected {expiry_s}"
        );
        assert_eq!(read_certificate(&directory, &added).0, issuer);

        directory
            .run_command("certificates renew --validity 30d")
            .await;
        assert_ne!(read_certificate(&directory, &added).0, issuer);
    }
}

#[tokio::test]
async fn rotation_that_an_earlier_release_has_begun_issues_nothing_before_the_renewal() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--tls --relays 3").await;
    directory
        .run_command("certificates add-authority --party relay")
        .await;
    let path = directory.get_path("relay-authority.pem");
    fs::rename(directory.get_path("next-relay-authority.pem"), path).unwrap();
    let lines = [
        "relay set-public-urls https://a.example,https://b.example",
        "relay add",
    ];
    for line in lines {
        directory.assert_failure(line, "certificates renew").await;
    }
    for line in ["certificates renew"].into_iter().chain(lines) {
        directory.run_command(line).await;
    }
}

#[tokio::test]
async fn verdict_names_relays_that_lack_the_new_authority() {
    let cluster = start_separate_relays().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    let directory = &cluster.directory;
    for line in ["certificates add-authority", "certificates renew"] {
        directory.run_command(line).await;
    }
    cluster.wait_for_cause("certificate_untrusted", true).await;
    (directory.assert_failure("node check-stop 1", "certificate_untrusted")).await;
    directory
        .run_command("relay update gateways.json -d partner")
        .await;
    cluster.wait_for_cause("certificate_untrusted", false).await;
}

#[tokio::test]
async fn verdict_names_a_node_that_has_missed_the_renewal() {
    let cluster = TestCluster::start("--relays 0").await;
    let (directory, name) = (&cluster.directory, "node-2/identity.pem");
    let former_identity = directory.read_file(name);
    for step in ["add-authority", "renew", "retire-authority"] {
        directory.run_command(&format!("certificates {step}")).await;
    }
    let identity = directory.read_file(name);
    directory.write_file(name, &former_identity);
    cluster.wait_for_cause("certificate_untrusted", true).await;
    (directory.assert_failure("node check-stop 1", "certificate_untrusted")).await;
    directory.write_file(name, &identity);
    cluster.wait_for_success("node check-stop 1").await;
}
