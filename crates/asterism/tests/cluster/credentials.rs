//! TLS, the two-party setup, and the rotation of tokens, certificates and seeds.

use crate::harness::{
    Fleet, TestCluster, TestDirectory, build_rows, read_unix_ms, wait_until_equal,
};

#[tokio::test]
async fn rotated_tokens_stay_valid_until_they_are_retired() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    let url = format!("{}/v1/status", cluster.load_file().operator_urls[0]);
    let wait_for_status = async |token: &str, expected| {
        wait_until_equal(
            "status",
            async || cluster.get_status_code(&url, token.trim()).await,
            Some(expected),
        )
        .await
    };
    for role in ["admin", "read"] {
        let old_token = directory
            .run_command(&format!("tokens show --role {role}"))
            .await;
        let new_token = directory
            .run_command(&format!("tokens rotate --role {role}"))
            .await;
        directory.run_command("status").await;
        wait_for_status(&new_token, 200).await;
        wait_for_status(&old_token, 200).await;
        directory
            .run_command(&format!("tokens retire --role {role}"))
            .await;
        wait_for_status(&old_token, 401).await;

        let mut command = directory.build_command("metrics apply metrics.toml");
        let output = command
            .env("ASTERISM_TOKEN", new_token.trim())
            .output()
            .await
            .unwrap();
        assert_eq!(output.status.success(), role == "admin", "{output:?}");
    }
}

/// Returns the number of reports that the only collector has forwarded without a key lookup.
async fn count_unopened_reports(cluster: &TestCluster) -> u64 {
    let file = cluster.load_file();
    let request = cluster
        .create_http_client()
        .get(format!("{}/metrics", file.operator_urls[0]));
    let response = request
        .bearer_auth(file.operator_token)
        .send()
        .await
        .unwrap();
    let text = response.text().await.unwrap();
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix("asterism_collector_unopened_reports_total "));
    value.unwrap().parse().unwrap()
}

async fn send_reports_with_commands(directory: &TestDirectory) {
    directory.run_command("metrics apply submitted.toml").await;
    directory
        .run_command("submit --metric submitted rows.csv")
        .await;
    directory
        .run_command("simulate --workload girasol --reports 100")
        .await;
}

fn write_submitted_files(directory: &TestDirectory) {
    directory.write_file(
        "submitted.toml",
        "[[metric]]\nname = 'submitted'\nattributes = [{ name = 'a' }]\n",
    );
    directory.write_file("rows.csv", "client_id,a\n1,x\n");
}

#[tokio::test]
async fn commands_send_as_submitters_to_a_closed_collector() {
    let options = "--nodes 1 --randomness-nodes 1 --set collector.require_sender_token=true";
    let cluster = TestCluster::start_with_reference_metrics(options).await;
    let url = &cluster.load_file().collector_urls[0];
    assert_eq!(cluster.post_report(url, b"report").await, 401);
    write_submitted_files(&cluster.directory);
    send_reports_with_commands(&cluster.directory).await;
    assert_eq!(count_unopened_reports(&cluster).await, 0);
}

#[tokio::test]
async fn directory_without_sender_tokens_stays_open_and_can_get_a_token() {
    let mut cluster =
        TestCluster::start_with_reference_metrics("--nodes 1 --randomness-nodes 1").await;
    cluster.terminate_process("node-1").await;
    let directory = &cluster.directory;
    let mut file = cluster.load_file();
    file.submitter_token = None;
    directory.write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    let mut config: toml::Table = directory.read_file("node-1/config.toml").parse().unwrap();
    config["collector"]
        .as_table_mut()
        .unwrap()
        .retain(|key, _| !key.contains("token"));
    directory.write_file("node-1/config.toml", &config.to_string());
    for name in ["node-1/submitter.tokens", "node-1/relay.tokens"] {
        std::fs::remove_file(directory.get_path(name)).unwrap();
    }
    write_submitted_files(directory);
    cluster.start_missing_processes().await;

    send_reports_with_commands(&cluster.directory).await;
    assert!(count_unopened_reports(&cluster).await > 100);
    cluster
        .directory
        .run_command("tokens rotate --role submitter")
        .await;
    let sends_as_submitter = async || {
        let unopened_count = count_unopened_reports(&cluster).await;
        send_reports_with_commands(&cluster.directory).await;
        count_unopened_reports(&cluster).await == unopened_count
    };
    wait_until_equal("use of the new token", sends_as_submitter, true).await;
}

#[tokio::test]
async fn first_sender_token_keeps_a_public_collector_open() {
    let remote = "--hosts a.invalid --report-log /mnt/log --randomness-hosts r.invalid";
    for (options, is_set) in [(remote, true), ("--nodes 1 --relays 0", false)] {
        let directory = TestDirectory::new();
        directory.initialize_cluster(options).await;
        let config = directory.read_file("node-1/config.toml");
        let lines = config.split_inclusive('\n');
        let config = String::from_iter(lines.filter(|line| !line.contains("sender")));
        directory.write_file("node-1/config.toml", &config);
        for name in ["node-1/submitter.tokens", "node-1/relay.tokens"] {
            std::fs::remove_file(directory.get_path(name)).unwrap();
        }
        directory.run_command("relay export").await;
        let config = directory.read_file("node-1/config.toml");
        assert_eq!(config.contains("require_sender_token = false"), is_set);
    }
}

#[tokio::test]
async fn new_collector_requires_a_token_unless_it_is_on_loopback_or_opened() {
    let remote = "--hosts a.invalid --report-log /mnt/log --randomness-hosts r.invalid";
    let opened = format!("{remote} --set collector.require_sender_token=false");
    for (options, expected) in [("", false), (remote, true), (&opened, false)] {
        let directory = TestDirectory::new();
        directory.initialize_cluster(options).await;
        let config: toml::Table = directory.read_file("node-1/config.toml").parse().unwrap();
        assert_eq!(
            config["collector"]["require_sender_token"].as_bool(),
            Some(expected),
            "{options}"
        );
    }
}

#[tokio::test]
async fn rotated_relay_token_reaches_the_nodes_and_the_relays() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--relays 3").await;
    let old_file = directory.read_file("relay-3/relay.tokens");
    let new_file = directory.run_command("tokens rotate --role relay").await;
    assert_eq!(directory.read_file("relay-3/relay.tokens"), old_file);
    directory.run_command("tokens activate --role relay").await;
    assert_eq!(directory.read_file("relay-3/relay.tokens"), new_file);
    assert_eq!(
        directory.read_file("node-3/relay.tokens"),
        old_file + &new_file
    );
}

#[tokio::test]
async fn commands_keep_access_until_the_new_admin_token_is_copied() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 0").await;
    let directory = &cluster.directory;
    let copy_file = |source: &str, destination: &str| {
        directory.write_file(destination, &directory.read_file(source));
    };
    std::fs::create_dir_all(directory.get_path("master/node-1")).unwrap();
    for path in ["cluster.json", "node-1/config.toml", "node-1/admin.tokens"] {
        copy_file(path, &format!("master/{path}"));
    }
    let token = directory
        .run_command("tokens rotate --role admin -d master")
        .await;
    directory
        .assert_failure("tokens retire --role admin -d master", "copy admin.tokens")
        .await;
    directory.run_command("metrics list -d master").await;

    let url = format!("{}/v1/status", cluster.load_file().operator_urls[0]);
    copy_file("master/node-1/admin.tokens", "node-1/admin.tokens");
    let get_status = async || cluster.get_status_code(&url, token.trim()).await;
    wait_until_equal("status of the new token", get_status, Some(200)).await;
    directory
        .run_command("tokens retire --role admin -d master")
        .await;
    assert_eq!(directory.read_file("master/node-1/admin.tokens"), token);
    assert!(
        directory
            .read_file("master/cluster.json")
            .contains(token.trim())
    );
}

#[tokio::test]
async fn two_parties_use_tls_across_a_rotation_of_the_authority() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let (port, origin_s) = (cluster.directory.base_port + 50, read_unix_ms() / 1000);
    let line = format!(
        "randomness init --directory partner --tls --base-port {port} --epoch-origin {origin_s}"
    );
    cluster.directory.run_command(&line).await;
    cluster
        .directory
        .initialize_cluster("--tls --randomness-service partner/randomness.json")
        .await;
    assert!(!cluster.directory.get_path("randomness-1").exists());
    assert!(
        cluster
            .list_urls()
            .iter()
            .all(|url| url.starts_with("https://"))
    );
    cluster.start_process("partner/randomness-1");
    cluster.start_process("partner/randomness-2");
    cluster.start_missing_processes().await;
    Fleet::new(&cluster).await.report_once("a/b/c", 47).await;
    let old_client = cluster.create_http_client();

    cluster
        .directory
        .run_command("certificates renew --directory partner")
        .await;
    for (step, name) in ["add-authority", "renew", "retire-authority"]
        .into_iter()
        .zip(TestCluster::NODE_NAMES)
    {
        if step == "renew" {
            cluster
                .directory
                .assert_failure("certificates retire-authority", "from an earlier CA")
                .await;
        }
        cluster
            .directory
            .run_command(&format!("certificates {step}"))
            .await;
        // A restart forces new handshakes with the nodes that keep running.
        cluster.terminate_process(name).await;
        cluster.start_missing_processes().await;
        Fleet::new(&cluster).await.report_once("a/b/c", 1).await;
    }
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    for url in cluster.load_file().operator_urls {
        assert!(
            old_client.get(url).send().await.is_err(),
            "the old CA still verifies a node"
        );
    }
}

#[tokio::test]
async fn reseed_changes_only_future_keys() {
    let cluster = TestCluster::start("--nodes 1").await;
    let get_keys = async || {
        Vec::from_iter(
            cluster
                .get_collector_config()
                .await
                .public_keys
                .into_values(),
        )
    };
    wait_until_equal(
        "presence of two keys",
        async || get_keys().await.len() >= 2,
        true,
    )
    .await;
    let old_keys = get_keys().await;
    cluster
        .directory
        .run_command("randomness reseed --config randomness-1/config.toml")
        .await;
    let has_new_key = async || {
        get_keys()
            .await
            .get(1)
            .is_some_and(|key| *key != old_keys[1])
    };
    wait_until_equal("change of the next key", has_new_key, true).await;
    assert_eq!(get_keys().await[0], old_keys[0]);
    let status = cluster
        .directory
        .run_command("randomness status --config randomness-2/config.toml")
        .await;
    assert_eq!(status.matches("seed generation 1").count(), 2, "{status}");
}

#[tokio::test]
async fn separate_randomness_service_is_rate_limited_on_loopback() {
    let directory = TestDirectory::new();
    directory
        .run_command("randomness init --directory partner")
        .await;
    let path = directory.get_path("partner/randomness-1/config.toml");
    let config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    assert_eq!(
        config["randomness"]["rate_limit"].clone().try_into(),
        Ok(asterism_randomness::RateLimitConfig::default())
    );
}

#[tokio::test]
async fn commands_skip_a_node_that_missed_a_rotation_of_the_token() {
    let cluster = TestCluster::start("--randomness-nodes 1 --relays 0").await;
    let (directory, file) = (&cluster.directory, cluster.load_file());
    for (index, url) in file.operator_urls.iter().enumerate() {
        directory.run_command("metrics list").await;
        let path = format!("node-{}/admin.tokens", index + 1);
        directory.write_file(&path, &"ab".repeat(32));
        let url = format!("{url}/v1/status");
        let get_status = async || cluster.get_status_code(&url, &file.operator_token).await;
        wait_until_equal("status of the token", get_status, Some(401)).await;
    }
    (directory.assert_failure("metrics list", "rror: the bearer token is not valid")).await;
}
