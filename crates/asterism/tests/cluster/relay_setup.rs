//! The procedures of `docs/relay-operations.md` that create relays, or change them or the nodes.

use crate::harness::{ClientRelease, TestCluster, TestDirectory, build_rows, list_files};

/// The options of `relay init` for a short delay on the ports of `directory`.
pub fn format_relay_options(directory: &TestDirectory) -> String {
    format!(
        "--base-port {} --max-delay 1s --min-sources 1",
        directory.base_port + 50
    )
}

/// Starts one node with TLS, and three relays of another party in `partner/`.
pub async fn start_separate_relays() -> TestCluster {
    let mut cluster = TestCluster::start("--tls --nodes 1 --randomness-nodes 1 --relays 0").await;
    let options = format_relay_options(&cluster.directory);
    for line in [
        "relay export",
        &format!("relay init -d partner --gateways gateways.json --tls {options}"),
        "relay import partner/relays.json",
    ] {
        cluster.directory.run_command(line).await;
    }
    for number in 1..=3 {
        cluster.start_process(&format!("partner/relay-{number}"));
    }
    cluster.wait_until_healthy().await;
    cluster
}

/// Returns the words that could be a token, a seed or a line of a private key.
fn list_secrets(directory: &TestDirectory, paths: &[&str]) -> Vec<String> {
    let texts = paths.iter().map(|path| directory.read_file(path));
    let secrets = texts.flat_map(|text| {
        let secret_part = text.rsplit("BEGIN PRIVATE KEY").next().unwrap();
        let words = secret_part
            .split(['\n', '"'])
            .filter(|word| word.len() == 64);
        Vec::from_iter(words.map(str::to_owned))
    });
    secrets.collect()
}

#[tokio::test]
async fn parties_share_only_the_relay_token_and_clients_report_through_the_relays() {
    let cluster = start_separate_relays().await;
    let directory = &cluster.directory;
    ClientRelease::build(&cluster)
        .await
        .report_once("a/b/c", 50)
        .await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    for url in cluster.list_urls() {
        let response = cluster
            .create_http_client()
            .head(format!("{url}/healthz"))
            .send()
            .await;
        assert_eq!(response.unwrap().status(), 200, "HEAD {url}");
    }
    cluster.wait_for_relays(&[1, 2, 3]).await;
    assert!(directory.run_command("status").await.contains("relay-3"));

    let cluster_secrets = [
        "authority.pem",
        "node-1/identity.pem",
        "node-1/signing-key.toml",
        "node-1/ohttp-key.toml",
        "node-1/admin.tokens",
        "node-1/read.tokens",
        "node-1/submitter.tokens",
    ];
    let relay_secrets = ["partner/relay-authority.pem", "partner/relay-1/peer.tokens"];
    let mut relay_files = list_files(&directory.get_path("partner"));
    relay_files.push(directory.get_path("gateways.json"));
    let cluster_files =
        ["partner/relays.json", "cluster.json"].map(|path| directory.get_path(path));
    for (secret_paths, files) in [
        (&cluster_secrets[..], relay_files),
        (&relay_secrets[..], cluster_files.into()),
    ] {
        let secrets = list_secrets(directory, secret_paths);
        assert!(secrets.len() >= secret_paths.len());
        for path in files {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            assert!(
                !secrets.iter().any(|secret| text.contains(secret)),
                "{path:?}"
            );
        }
    }
    let shipped = directory.run_command("client-config").await;
    let secrets = list_secrets(
        directory,
        &[&cluster_secrets[..], &["node-1/relay.tokens"]].concat(),
    );
    assert!(!secrets.iter().any(|secret| shipped.contains(secret)));
}

#[tokio::test]
async fn running_cluster_with_the_files_of_release_0_1_gets_relays() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let directory = &cluster.directory;
    directory
        .initialize_cluster("--nodes 2 --randomness-nodes 1 --relays 0")
        .await;
    let mut file = cluster.load_file();
    (file.submitter_token, file.verification_key) = (None, None);
    directory.write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    for node in ["node-1", "node-2"] {
        let config = directory.read_file(&format!("{node}/config.toml"));
        let is_released = |line: &&str| {
            !["signing", "submitter", "relay", "sender"]
                .iter()
                .any(|word| line.contains(word))
        };
        let config = String::from_iter(config.split_inclusive('\n').filter(is_released));
        directory.write_file(&format!("{node}/config.toml"), &config);
        for name in ["submitter.tokens", "relay.tokens", "signing-key.toml"] {
            std::fs::remove_file(directory.get_path(&format!("{node}/{name}"))).unwrap();
        }
    }
    cluster.start_missing_processes().await;
    cluster
        .directory
        .assert_failure("client-config", "has no relays")
        .await;

    let line = format!("relay init {}", format_relay_options(&cluster.directory));
    cluster.directory.run_command(&line).await;
    cluster.start_missing_processes().await;
    ClientRelease::build(&cluster)
        .await
        .report_once("a/b/c", 50)
        .await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    cluster
        .directory
        .assert_failure(&line, "already exists")
        .await;
}

#[tokio::test]
async fn confirmed_reports_survive_the_replacement_of_a_relay_and_of_every_collector() {
    let options =
        "--tls --nodes 1 --storage-only --collector-nodes 1 --randomness-nodes 1 --relays 2";
    let mut cluster = TestCluster::start(options).await;
    let config = cluster.directory.read_file("relay-1/config.toml");
    cluster.directory.write_file("relay-1/config.toml", "");
    (cluster.directory.assert_failure("relay add", "no [relay]")).await;
    cluster
        .directory
        .write_file("relay-1/config.toml", &format!("# Rack 7\n{config}"));
    let old_release = ClientRelease::build(&cluster).await;
    cluster
        .directory
        .assert_failure("relay remove 2", "add a relay before")
        .await;

    cluster.directory.run_command("relay add").await;
    cluster.start_process("relay-3");
    old_release.report_once("a/b/c", 20).await;
    cluster.wait_until_healthy().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;

    tokio::join!(
        old_release.report_once("a/b/c", 20),
        cluster.directory.run_command("relay remove relay-2")
    );
    assert_eq!(cluster.count_spool_files("relay-2"), 0);
    cluster.kill_processes(&["relay-2"]).await;
    std::fs::remove_dir_all(cluster.directory.get_path("relay-2/data")).unwrap();
    cluster
        .directory
        .run_command("node add --role collector")
        .await;
    cluster.start_missing_processes().await;
    for _ in 0..2 {
        let output = cluster.directory.collect_output("node remove 2").await;
        let has_message = String::from_utf8_lossy(&output.stderr).contains("need no restart");
        assert!(output.status.success() && has_message, "{output:?}");
    }
    cluster.kill_processes(&["node-2"]).await;

    let new_release = ClientRelease::build(&cluster).await;
    assert_ne!(new_release.config.relay_urls, old_release.config.relay_urls);
    new_release.report_once("a/b/c", 10).await;
    old_release.report_once("a/b/c", 5).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 55, 55)).await;
    cluster.wait_for_relays(&[1, 3]).await;
    let config = cluster.directory.read_file("relay-1/config.toml");
    assert!(config.starts_with("# Rack 7\n"));
    let config: toml::Table = config.parse().unwrap();
    assert_eq!(
        config["relay"]["gateway_urls"],
        cluster.load_file().collector_urls.into()
    );
}

#[tokio::test]
async fn clusters_operator_removes_a_lost_relay_and_readmits_its_name() {
    let mut cluster = start_separate_relays().await;
    let release = ClientRelease::build(&cluster).await;
    release.report_once("a/b/c", 50).await;
    cluster.kill_processes(&["partner/relay-3"]).await;
    std::fs::remove_dir_all(cluster.directory.get_path("partner/relay-3/data")).unwrap();
    (cluster.directory.run_command("relay remove 3 --force")).await;
    cluster.wait_for_relays(&[1, 2]).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;

    cluster.start_process("partner/relay-3");
    let url = format!("{}/healthz", cluster.load_file().relay_urls[2]);
    cluster
        .wait_for_response(&url, 503, &["not a member"])
        .await;
    cluster.directory.run_command("relay readmit 3").await;
    cluster.wait_until_healthy().await;
}

#[tokio::test]
async fn init_on_separate_machines_explains_how_to_add_relays() {
    let directory = TestDirectory::new();
    let output = directory
        .run_command("init --hosts a.invalid --report-log /mnt/log --randomness-hosts r.invalid")
        .await;
    assert!(output.contains("asterism relay export"), "{output}");
    assert!(
        directory
            .read_file("node-1/config.toml")
            .contains("expect_relays = false")
    );
    directory.run_command("relay export").await;
    for (options, expected) in [
        ("--hosts x.invalid,y.invalid", "--gateways is required"),
        ("--gateways cluster.json", "not a valid gateways.json"),
        (
            "--gateways gateways.json --hosts x.invalid",
            "relay count is 1",
        ),
        (
            "--gateways gateways.json --hosts x.invalid,localhost",
            "mix loopback",
        ),
        ("--gateways gateways.json --round 25h", "--max-delay is"),
    ] {
        directory
            .assert_failure(&format!("relay init -d partner {options}"), expected)
            .await;
        assert!(list_files(&directory.get_path("partner")).is_empty());
    }
    directory
        .run_command("relay init -d partner --gateways gateways.json --hosts x.invalid,y.invalid")
        .await;
    directory
        .run_command("relay import partner/relays.json")
        .await;
    assert!(
        directory
            .read_file("cluster.json")
            .contains("https://y.invalid:7600")
    );
    assert!(
        directory
            .read_file("node-1/config.toml")
            .contains("expect_relays = true")
    );
    let config: toml::Table = directory
        .read_file("partner/relay-1/config.toml")
        .parse()
        .unwrap();
    assert_eq!(config["relay"]["mixing"]["max_delay_ms"], 480_000.into());
    assert_eq!(
        config["relay"]["rate_limit"].clone().try_into(),
        Ok(asterism_relay::RateLimitConfig::default())
    );
}

#[tokio::test]
async fn relays_of_0_2_without_a_usable_name_keep_a_generated_one() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let directory = &cluster.directory;
    directory
        .initialize_cluster("--nodes 1 --randomness-nodes 1 --relays 2")
        .await;
    for (name, line) in [("relay-1", ""), ("relay-2", "name = 'Zürich 1/b'")] {
        let path = format!("{name}/config.toml");
        directory.write_file(
            &path,
            &directory
                .read_file(&path)
                .replace(&format!("name = {name:?}"), line),
        );
    }
    let mut name_lists = Vec::new();
    for _ in 0..2 {
        cluster.start_missing_processes().await;
        let relays = cluster.get_field("/v1/status", "/relays").await;
        name_lists.push(Vec::from_iter(
            relays
                .as_array()
                .unwrap()
                .iter()
                .map(|relay| relay["report"]["name"].clone()),
        ));
        ClientRelease::build(&cluster)
            .await
            .report_once("a/b/c", 25)
            .await;
        cluster.kill_processes(&["relay-1", "relay-2"]).await;
    }
    assert_eq!((name_lists[0].len(), &name_lists[0]), (2, &name_lists[1]));
    cluster.start_missing_processes().await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

#[tokio::test]
async fn added_server_keeps_the_listener_settings_and_the_volume_of_the_others() {
    let directory = TestDirectory::new();
    let options = "--hosts a.invalid --report-log /mnt/log --randomness-hosts r.invalid --relay-hosts m.invalid,n.invalid";
    directory.initialize_cluster(options).await;
    for (role, number) in [("randomness", 2), ("relay", 3)] {
        let path = format!("{role}-1/config.toml");
        let mut config: toml::Value = toml::from_str(&directory.read_file(&path)).unwrap();
        config["data_directory"] = "/volume".into();
        let listener = config[role]["listener"].as_table_mut().unwrap();
        listener.insert("proxy_protocol".into(), true.into());
        listener["tls"]["certificate_path"] = "fullchain.pem".into();
        directory.write_file(&path, &toml::to_string(&config).unwrap());
        directory
            .run_command(&format!("{role} add --host x.invalid"))
            .await;

        let text = directory.read_file(&format!("{role}-{number}/config.toml"));
        let added: toml::Value = toml::from_str(&text).unwrap();
        assert_eq!(added["data_directory"], config["data_directory"]);
        for key in ["proxy_protocol", "tls"] {
            assert_eq!(
                added[role]["listener"].get(key),
                config[role]["listener"].get(key)
            );
        }

        directory
            .run_command(&format!("{role} add --host x.invalid"))
            .await;
        let text = directory.read_file(&format!("{role}-{}/config.toml", number + 1));
        assert!(!text.contains("/volume"), "{text}");
    }
}

#[tokio::test]
async fn clusters_operator_cannot_remove_one_of_the_last_two_relays() {
    let cluster = start_separate_relays().await;
    let directory = &cluster.directory;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    directory.run_command("relay remove 3").await;
    (directory.assert_failure("relay remove 2", "add a relay before")).await;
    cluster.wait_for_relays(&[1, 2]).await;
    directory.run_command("relay remove 3").await;
    directory.run_command("relay remove 2 --force").await;
}

#[tokio::test]
async fn admin_api_keeps_two_relays() {
    let cluster = start_separate_relays().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    let file = cluster.load_file();
    let remove_relay = async |suffix: &str| {
        let url = format!("{}/v1/relays/relay-{suffix}", file.operator_urls[0]);
        let request = cluster.create_http_client().delete(url);
        let response = request.bearer_auth(&file.operator_token).send().await;
        response.unwrap().status().as_u16()
    };
    let mut status_codes = <[_; 3]>::from(tokio::join!(
        remove_relay("1"),
        remove_relay("2"),
        remove_relay("3")
    ));
    status_codes.sort_unstable();
    assert_eq!(status_codes, [204, 422, 422]);
    for suffix in ["1?allow_single_relay=true", "2?allow_single_relay=true"] {
        assert_eq!(remove_relay(suffix).await, 204);
    }
}

#[tokio::test]
async fn removal_does_not_count_a_relay_that_has_just_stopped() {
    let mut cluster = start_separate_relays().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    cluster.kill_processes(&["partner/relay-3"]).await;
    // A report may be in flight.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    (cluster.directory)
        .assert_failure("relay remove 2", "add a relay before")
        .await;
}

#[tokio::test]
async fn removal_that_stops_the_uploads_needs_no_force() {
    let mut cluster = start_separate_relays().await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    cluster.kill_processes(&["partner/relay-3"]).await;
    (cluster.wait_for_field("/v1/status", "/relays/2/is_up", false)).await;
    let directory = &cluster.directory;
    (directory.assert_failure("relay remove 2", "--allow-single-relay")).await;
    (directory.run_command("relay remove 2 --allow-single-relay")).await;
}

#[tokio::test]
async fn added_relay_does_not_get_the_name_of_a_removed_one() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--relays 3").await;
    // Without this file, the directory is that of a separate relay operator.
    std::fs::remove_file(directory.get_path("cluster.json")).unwrap();
    directory.run_command("relay remove 3").await;
    std::fs::remove_dir_all(directory.get_path("relay-3")).unwrap();
    let output = directory.run_command("relay add").await;
    assert!(output.contains("Added relay-4."), "{output}");
}

#[tokio::test]
async fn commands_write_each_relays_zone_to_its_configuration() {
    let directory = TestDirectory::new();
    let read_zones = |relay_count| {
        String::from_iter((1..=relay_count).map(|number| {
            let path = directory.get_path(&format!("relay-{number}/config.toml"));
            let config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
            config["relay"]["mixing"]["zone"]
                .as_str()
                .unwrap()
                .to_owned()
        }))
    };
    directory.initialize_cluster("--relays 0").await;
    let line = "relay init --relays 4 --zones a,b";
    directory.assert_failure(line, "at least 3 different").await;
    directory.run_command(&format!("{line},c")).await;
    (directory.assert_failure("relay add", "--zone is required")).await;
    directory.run_command("relay add --zone b").await;
    assert_eq!(read_zones(5), "abcab");
    directory.run_command("relay set-zones x,y,z,z").await;
    assert_eq!(read_zones(5), "xyzzx");
}
