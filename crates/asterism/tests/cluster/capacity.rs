//! Adding and removing relays and randomness replicas after clients have shipped.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use asterism_client::{Client, ClientConfig, HttpTransport, MemoryStore};
use asterism_deployment::ClusterFile;
use reqwest::Certificate;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::harness::{
    ClientRelease, Fleet, TestCluster, TestDirectory, build_rows, wait_until_equal,
};
use crate::relay_forwarding::{report_without_replica_access, wait_for_forwarding};

/// Resolves each shared name to servers that `cluster.json` in a directory lists now.
struct DirectoryResolver(PathBuf);

impl Resolve for DirectoryResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let file = ClusterFile::load(&self.0).unwrap();
        let urls = match name.as_str() {
            "even.invalid" => file.relay_urls.into_iter().step_by(2).collect(),
            "odd.invalid" => file.relay_urls.into_iter().skip(1).step_by(2).collect(),
            _ => file.randomness_urls,
        };
        let parse_url = |url: String| url["https://".len()..].parse::<SocketAddr>().unwrap();
        Box::pin(async move { Ok(Box::new(urls.into_iter().map(parse_url)) as Addrs) })
    }
}

/// Returns 10 new clients that share their connections.
fn open_clients(config: &ClientConfig, resolver: &Arc<DirectoryResolver>) -> Vec<Client> {
    let pem = config.root_certificates.as_ref().unwrap();
    let builder = (reqwest::Client::builder()
        .no_proxy()
        .dns_resolver(resolver.clone()))
    .tls_certs_only(Certificate::from_pem_bundle(pem.as_bytes()).unwrap());
    let transport = Arc::new(HttpTransport::from(builder.build().unwrap()));
    let open_client =
        |_| Client::open(config.clone(), transport.clone(), MemoryStore::default()).unwrap();
    Vec::from_iter((0..10).map(open_client))
}

#[tokio::test]
async fn shipped_clients_report_while_every_relay_and_replica_is_replaced() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    cluster
        .directory
        .initialize_cluster("--tls --nodes 1 --randomness-nodes 1 --relays 2")
        .await;
    for line in [
        "relay set-public-urls https://even.invalid https://odd.invalid",
        "randomness set-public-urls https://replicas.invalid",
        "certificates renew",
    ] {
        cluster.directory.run_command(line).await;
    }
    cluster.start_missing_processes().await;
    let config = ClientRelease::build(&cluster).await.config;
    assert_eq!(
        config.relay_urls,
        ["https://even.invalid", "https://odd.invalid"]
    );
    assert_eq!(config.randomness_urls, ["https://replicas.invalid"]);

    let resolver = Arc::new(DirectoryResolver(cluster.directory.get_path("")));
    // These keep their connections and their view of the servers. Each new value needs an evaluation.
    let running_clients = open_clients(&config, &resolver);
    let (is_finished, round_count) = (Cell::new(false), Cell::new(0));
    let send_round = async || {
        Fleet::send_reports(&open_clients(&config, &resolver), "a/b/c").await;
        Fleet::send_reports(&running_clients, &format!("a/b/{}", round_count.get())).await;
        round_count.update(|count| count + 1);
    };
    let send_load = async {
        while !is_finished.get() || round_count.get() < 4 {
            send_round().await;
        }
    };
    tokio::join!(send_load, async {
        for (kind, new_number, old_number) in
            [("randomness", 2, 1), ("relay", 3, 1), ("relay", 4, 2)]
        {
            cluster.directory.run_command(&format!("{kind} add")).await;
            cluster.start_process(&format!("{kind}-{new_number}"));
            cluster.wait_until_healthy().await;
            cluster
                .directory
                .run_command(&format!("{kind} remove {old_number}"))
                .await;
            cluster
                .terminate_process(&format!("{kind}-{old_number}"))
                .await;
        }
        is_finished.set(true);
    });
    cluster
        .directory
        .run_command("relay disable-forwarding")
        .await;
    wait_for_forwarding(&cluster, false).await;
    send_round().await;
    let client_count = 10 * round_count.get();
    let mut rows = build_rows("a/b/c", client_count, client_count);
    rows.extend(build_rows("a/b", client_count + 10, 2 * client_count));
    cluster.wait_for_rows(0, &rows).await;
}

#[tokio::test]
async fn running_relays_follow_the_replacement_of_a_replica() {
    let mut cluster = TestCluster::start("--tls --nodes 1 --randomness-nodes 1 --relays 2").await;
    cluster.directory.run_command("randomness add").await;
    cluster.start_missing_processes().await;
    let url = &cluster.load_file().randomness_urls[1];
    let message = format!("accepts this relay\",\"server\":\"{url}");
    for path in ["relay-1/serve.log", "relay-2/serve.log"] {
        let is_logged = async || cluster.directory.read_file(path).contains(&message);
        wait_until_equal(&message, is_logged, true).await;
    }
    cluster.kill_processes(&["randomness-1"]).await;
    report_without_replica_access(&cluster).await;
}

#[tokio::test]
async fn changed_replicas_of_another_party_reach_their_peers_and_the_collectors() {
    let directory = TestDirectory::new();
    for line in [
        "randomness init -d partner --hosts a.invalid,b.invalid",
        "init --hosts n.invalid --report-log /mnt/log --randomness-service partner/randomness.json",
    ] {
        directory.run_command(line).await;
    }
    // The operator has moved replica 1's admin traffic to a private network.
    let path = "partner/randomness-2/config.toml";
    directory.write_file(
        path,
        &directory
            .read_file(path)
            .replace("a.invalid", "private.invalid"),
    );
    for line in [
        "randomness add -d partner --host c.invalid",
        "randomness remove -d partner randomness-2",
        "randomness import partner/randomness.json",
    ] {
        directory.run_command(line).await;
    }
    let urls = vec!["https://a.invalid:7500", "https://c.invalid:7500"];
    assert_eq!(
        ClusterFile::load(&directory.get_path(""))
            .unwrap()
            .randomness_urls,
        urls
    );
    for (process, section, key, expected) in [
        ("node-1", "collector", "randomness_urls", urls),
        (
            "partner/randomness-1",
            "randomness",
            "peer_urls",
            vec!["http://c.invalid:7501"],
        ),
        (
            "partner/randomness-3",
            "randomness",
            "peer_urls",
            vec!["http://private.invalid:7501"],
        ),
    ] {
        let config: toml::Table = directory
            .read_file(&format!("{process}/config.toml"))
            .parse()
            .unwrap();
        assert_eq!(config[section][key], expected.into());
    }
    assert!(!directory.get_path("partner/randomness-3/data").exists());
    directory
        .run_command("randomness remove -d partner 1")
        .await;
    for (line, expected) in [
        ("remove 3", "add a replica before"),
        ("remove 2", "has no randomness-2"),
        ("add", "mix loopback"),
        ("set-public-urls shared.invalid", "expected http://HOST"),
    ] {
        directory
            .assert_failure(&format!("randomness {line} -d partner"), expected)
            .await;
    }
}

#[tokio::test]
async fn client_configuration_ends_with_the_fallback_urls() {
    let cluster = TestCluster::start("--tls --nodes 1 --randomness-nodes 1 --relays 2").await;
    for (options, expected_count) in [("--fallback ", 2), ("", 0)] {
        let line = format!(
            "relay set-public-urls https://a.invalid {options}https://b.invalid https://c.invalid"
        );
        cluster.directory.run_command(&line).await;
        let config = ClientRelease::build(&cluster).await.config;
        assert_eq!(config.relay_urls[2], "https://c.invalid");
        assert_eq!(config.fallback_relay_count, expected_count);
    }
}
