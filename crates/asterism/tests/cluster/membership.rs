//! `node add`, `node remove` and nodes with one role.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Fleet, TestCluster, build_rows, wait_until_equal};

#[tokio::test]
async fn sealed_shares_survive_the_replacement_of_every_node() {
    // Without `relay update`, relays would lose their last collector, and `status` would fail.
    let mut cluster = TestCluster::start("--relays 0").await;
    Fleet::new(&cluster).await.report_once("a/b/c", 47).await;
    cluster
        .directory
        .assert_failure("node remove 1", "add and start its replacement first")
        .await;
    for name in TestCluster::NODE_NAMES {
        cluster.directory.run_command("node add").await;
        cluster.start_missing_processes().await;
        let (old_file, removed_url) = (
            cluster.directory.read_file("cluster.json"),
            cluster.load_file().operator_urls.remove(0),
        );
        cluster
            .directory
            .run_command(&format!("node remove {name}"))
            .await;
        // The removed node still runs, and is the first that an old cluster.json lists.
        cluster
            .directory
            .write_file(&format!("{name}/cluster.json"), &old_file);
        let status = cluster
            .directory
            .run_command(&format!("status --directory {name}"))
            .await;
        assert!(status.contains("3 of 3 nodes up"), "{status}");
        let (url, token) = (
            format!("{removed_url}/v1/status"),
            cluster.load_file().operator_token,
        );
        wait_until_equal(
            &url,
            async || cluster.get_status_code(&url, &token).await,
            Some(503),
        )
        .await;
        cluster.kill_processes(&[name]).await;
        std::fs::remove_dir_all(cluster.directory.get_path(name)).unwrap();
        Fleet::new(&cluster).await.report_once("a/b/c", 1).await;
    }
    assert_eq!(cluster.load_file().operator_urls.len(), 3);
    cluster
        .wait_for_field("/v1/status", "/nodes/0/member/id", 4)
        .await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

#[tokio::test]
async fn collectors_and_storage_run_as_separate_nodes() {
    let mut cluster = TestCluster::start("--storage-only --collector-nodes 1 --zones a,b,c").await;
    cluster
        .directory
        .assert_failure("node add", "--zone is required")
        .await;
    cluster
        .directory
        .run_command("node add --role collector")
        .await;
    cluster.start_missing_processes().await;
    assert_eq!(cluster.load_file().collector_urls.len(), 2);

    Fleet::new(&cluster).await.report_once("a/b/c", 50).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    assert!(!cluster.directory.get_path("node-5/data/epochs/0").exists());

    cluster
        .directory
        .assert_failure("settings --replication-factor 5", "3 storage nodes")
        .await;
    cluster
        .directory
        .run_command("settings --replication-factor 3 --shard-count 12")
        .await;
    cluster
        .wait_for_field("/v1/status", "/settings/shard_count", 12)
        .await;
}

#[tokio::test]
async fn cluster_survives_the_zone_that_gained_nodes() {
    let mut cluster = TestCluster::start("--relays 0 --zones a,b,c").await;
    Fleet::new(&cluster).await.report_once("a/b/c", 49).await;
    for _ in 0..2 {
        cluster.directory.run_command("node add --zone a").await;
    }
    cluster.start_missing_processes().await;
    for line in ["node remove 3", "settings --replication-factor 5"] {
        cluster.directory.assert_failure(line, "another zone").await;
    }
    cluster
        .wait_for_field("/v1/status", "/health/state", "healthy")
        .await;
    cluster
        .kill_processes(&["node-1", "node-4", "node-5"])
        .await;
    let mut file = cluster.load_file();
    file.collector_urls = file.collector_urls[1..3].into();
    file.operator_urls = file.operator_urls[1..3].into();
    let file = serde_json::to_string(&file).unwrap();
    cluster.directory.write_file("cluster.json", &file);
    Fleet::new(&cluster).await.report_once("a/b/c", 1).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

#[tokio::test]
async fn node_that_has_never_started_does_not_count_as_a_zone_in_the_admin_api() {
    let mut cluster = TestCluster::start("--relays 0 --nodes 4 --zones a,b,c,c").await;
    cluster
        .wait_for_field("/v1/status", "/health/state", "healthy")
        .await;
    cluster.directory.run_command("node add --zone a").await;
    let line = "node remove 1 --no-wait";
    cluster.directory.assert_failure(line, "another zone").await;

    let file = cluster.load_file();
    let url = format!("{}/v1/settings/replication-factor", file.operator_urls[0]);
    let request = cluster
        .create_http_client()
        .put(url)
        .bearer_auth(&file.operator_token);
    let request = request.json(&serde_json::json!({ "replication_factor": 5 }));
    let response = request.send().await.unwrap().text().await.unwrap();
    assert!(response.contains("another zone"), "{response}");

    cluster.start_missing_processes().await;
    cluster
        .wait_for_field("/v1/status", "/health/state", "healthy")
        .await;
    cluster.directory.run_command(line).await;
}

#[tokio::test]
async fn added_node_gets_the_limited_tokens_and_the_credentials_of_the_archive() {
    let mut cluster = TestCluster::start("--relays 0 --nodes 1").await;
    let directory = &cluster.directory;
    let token = directory
        .run_command("tokens issue analyst --closed-epochs")
        .await;
    let archive = "[operator.archive.s3]\nendpoint = \"http://127.0.0.1:1\"\nbucket = \"b\"\n\
                   credentials_path = \"s3.toml\"\n";
    let config = directory.read_file("node-1/config.toml");
    directory.write_file("node-1/config.toml", &format!("{config}\n{archive}"));
    directory.write_file("node-1/s3.toml", "# credentials");
    directory.run_command("node add").await;
    assert_eq!(directory.read_file("node-2/s3.toml"), "# credentials");

    let config = directory.read_file("node-2/config.toml");
    let (config, _) = config.split_once("[operator.archive").unwrap();
    directory.write_file("node-2/config.toml", config);
    cluster.start_missing_processes().await;
    let url = format!("{}/v1/metrics", cluster.load_file().operator_urls[1]);
    let get_status_code = async || cluster.get_status_code(&url, token.trim()).await;
    wait_until_equal(&url, get_status_code, Some(200)).await;
}

#[tokio::test]
async fn added_node_gets_the_token_files_that_the_configuration_names() {
    let mut cluster = TestCluster::start("--relays 0 --nodes 1").await;
    cluster.kill_processes(&["node-1"]).await;
    let directory = &cluster.directory;
    let config = directory.read_file("node-1/config.toml");
    let config = config.replace("limited.tokens", "partners.tokens");
    let proxy = "[operator.proxy]\ntokens_path = \"proxy.tokens\"\ngroups_header = \"groups\"\n";
    directory.write_file("node-1/config.toml", &format!("{config}\n{proxy}"));
    directory.write_file("node-1/proxy.tokens", "proxy-0123456789abcdef");
    cluster.start_missing_processes().await;
    let directory = &cluster.directory;
    let token = directory
        .run_command("tokens issue analyst --closed-epochs")
        .await;
    directory.run_command("node add").await;
    cluster.start_missing_processes().await;
    for url in cluster.load_file().operator_urls {
        let url = format!("{url}/v1/metrics");
        let get_status_code = async || cluster.get_status_code(&url, token.trim()).await;
        wait_until_equal(&url, get_status_code, Some(200)).await;
    }
}

#[tokio::test]
async fn recover_removes_only_the_urls_of_the_lost_nodes() {
    let mut cluster = TestCluster::start("--relays 0").await;
    cluster.kill_processes(&["node-2", "node-3"]).await;
    // A public name of the survivor, with the same port as a lost node. No request goes to it.
    let mut file = cluster.load_file();
    file.collector_urls[0] = file.collector_urls[1].replace("127.0.0.1", "public.invalid");
    let directory = &cluster.directory;
    directory.write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    // The command fails until the survivor has noticed that the others are down.
    let line = "recover --lost-node 2 --lost-node 3 --yes";
    let run_recovery = async || {
        directory
            .build_command(line)
            .output()
            .await
            .unwrap()
            .status
            .code()
    };
    wait_until_equal(line, run_recovery, Some(0)).await;
    let new_file = cluster.load_file();
    assert_eq!(new_file.collector_urls, file.collector_urls[..1]);
    assert_eq!(new_file.operator_urls, file.operator_urls[..1]);
    // `up` starts every node that has a configuration.
    let has_config = |id| {
        directory
            .get_path(&format!("node-{id}/config.toml"))
            .exists()
    };
    assert_eq!([1, 2, 3].map(has_config), [true, false, false]);
    directory.run_command(line).await;
}

#[tokio::test]
async fn last_collector_is_removed_only_after_its_replacement_is_added() {
    let options = "--nodes 1 --storage-only --collector-nodes 1 --randomness-nodes 1 --relays 0";
    let mut cluster = TestCluster::start(options).await;
    cluster.kill_processes(&["node-2"]).await;
    let directory = &cluster.directory;
    (directory.assert_failure("node remove 2", "node 2 is the last collector")).await;
    directory.run_command("node add --role collector").await;
    directory.run_command("node remove 2").await;
}

#[tokio::test]
async fn last_storage_node_with_a_collector_is_not_removed() {
    let mut cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 0").await;
    cluster
        .directory
        .run_command("node add --role storage")
        .await;
    cluster.start_missing_processes().await;
    (cluster
        .directory
        .assert_failure("node remove 1", "node 1 is the last collector"))
    .await;
}

#[tokio::test]
async fn recover_reaches_empty_nodes_whose_seed_peers_are_gone() {
    let mut cluster = TestCluster::start("--relays 0").await;
    Fleet::new(&cluster).await.report_once("a/b/c", 50).await;
    cluster.kill_processes(&TestCluster::NODE_NAMES).await;
    for name in TestCluster::NODE_NAMES {
        let (directory, path) = (&cluster.directory, format!("{name}/config.toml"));
        std::fs::remove_dir_all(directory.get_path(name).join("data")).unwrap();
        let mut config: toml::Table = directory.read_file(&path).parse().unwrap();
        config["cluster"]["seed_peers"] = toml::Value::Array(Vec::new());
        directory.write_file(&path, &config.to_string());
        cluster.start_process(name);
    }
    let run_recovery = async || {
        cluster
            .directory
            .collect_output("recover --yes")
            .await
            .status
            .code()
    };
    wait_until_equal("the exit status of `recover`", run_recovery, Some(0)).await;
    (cluster.wait_for_field("/v1/epochs/0", "/reports/counted", 50)).await;
}

#[tokio::test]
async fn repeated_node_add_completes_an_addition_that_was_not_recorded() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 0").await;
    let directory = &cluster.directory;
    let original_file = directory.read_file("cluster.json");
    let node_url = cluster.load_file().operator_urls.remove(0);
    let proxy_url = start_proxy_without_post_responses(&node_url).await;
    directory.write_file(
        "cluster.json",
        &original_file.replace(&node_url, &proxy_url),
    );
    let line = "node add --role collector";
    (directory.assert_failure(line, "may or may not be registered")).await;
    (cluster.wait_for_field("/v1/status", "/nodes/1/member/id", 2)).await;

    directory.write_file("cluster.json", &original_file);
    let other_line = format!("{line} --base-port {}", directory.base_port + 90);
    (directory.assert_failure(&other_line, "unfinished addition")).await;
    let pending_path = "node-2/pending-member.json";
    let pending_member = directory.read_file(pending_path);
    let conflicting_member = pending_member.replace("127.0.0.1", "127.0.0.2");
    directory.write_file(pending_path, &conflicting_member);
    let error = String::from_utf8(directory.collect_output(line).await.stderr).unwrap();
    assert!(
        error.contains("node number 2 is not free") && !error.contains("may or may not"),
        "{error}"
    );
    directory.write_file(pending_path, &pending_member);
    for node_count in [2, 3] {
        let output = directory.run_command(line).await;
        assert!(
            output.contains(&format!("Added node {node_count}.")),
            "{output}"
        );
        let file = cluster.load_file();
        assert_eq!(file.collector_urls.len(), node_count);
        assert_eq!(file.operator_urls.len(), node_count);
    }
}

/// Returns the URL of a proxy that closes a connection instead of forwarding the response to a POST.
async fn start_proxy_without_post_responses(node_url: &str) -> String {
    async fn forward_connection(mut client: TcpStream, address: String) -> std::io::Result<()> {
        let mut node = TcpStream::connect(address).await?;
        let (mut request, mut response, mut is_post) = ([0; 4096], [0; 4096], false);
        loop {
            tokio::select! {
                size = client.read(&mut request) => match size? {
                    0 => return Ok(()),
                    size => {
                        is_post |= request.starts_with(b"POST");
                        node.write_all(&request[..size]).await?;
                    }
                },
                size = node.read(&mut response) => match size? {
                    size if size == 0 || is_post => return Ok(()),
                    size => client.write_all(&response[..size]).await?,
                },
            }
        }
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = node_url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, address.clone()));
        }
    });
    url
}
