//! The JSON files that the parties send each other.

use serde_json::{Value, json};

use crate::harness::{TestCluster, TestDirectory};

#[tokio::test]
async fn node_refuses_the_data_directory_of_another_cluster() {
    let [own, other] = [(); 2].map(|()| TestDirectory::new());
    for directory in [&own, &other] {
        directory.initialize_cluster("--relays 0").await;
    }
    std::fs::remove_dir_all(own.get_path("node-3/data")).unwrap();
    std::fs::rename(other.get_path("node-3/data"), own.get_path("node-3/data")).unwrap();
    let read_state = || std::fs::read(own.get_path("node-3/data/node-state")).unwrap();
    let expected = read_state();
    (own.assert_failure("serve --config node-3/config.toml", "but cluster.id is")).await;
    assert_eq!(read_state(), expected);
}

#[tokio::test]
async fn gateways_of_another_cluster_need_force() {
    let (directory, other_directory) = (TestDirectory::new(), TestDirectory::new());
    directory.initialize_cluster("--tls --nodes 1").await;
    other_directory.initialize_cluster("--tls --nodes 1").await;
    let mut documents = Vec::<Value>::new();
    for source in [&directory, &other_directory] {
        source.run_command("relay export").await;
        documents.push(serde_json::from_str(&source.read_file("gateways.json")).unwrap());
    }
    documents[1]["urls"] = json!(["https://staging.invalid:7400"]);
    let line = "relay update received.json";
    directory.write_file("received.json", &documents[1].to_string());
    let expected_tokens = directory.read_file("relay-1/relay.tokens");
    directory.assert_failure(line, "another cluster").await;
    assert_eq!(directory.read_file("relay-1/relay.tokens"), expected_tokens);
    // One unchanged field suffices.
    for key in ["urls", "ca_certificate", "token"] {
        let mut document = documents[1].clone();
        document[key] = documents[0][key].clone();
        directory.write_file("changed.json", &document.to_string());
        directory.run_command("relay update changed.json").await;
        directory.run_command("relay update gateways.json").await;
    }
    directory.run_command(&format!("{line} --force")).await;
    assert_ne!(directory.read_file("relay-1/relay.tokens"), expected_tokens);
}

#[tokio::test]
async fn invalid_file_changes_nothing_and_a_byte_order_mark_is_accepted() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--tls --nodes 1").await;
    directory.run_command("relay export").await;
    let write_marked_file =
        |name: &str, text: &str| directory.write_file(name, &format!("\u{feff}{text}"));
    let read_targets = || {
        [
            "cluster.json",
            "node-1/config.toml",
            "relay-1/config.toml",
            "relay-1/relay.tokens",
        ]
        .map(|path| directory.read_file(path))
    };
    let commands = [
        (
            "relay import",
            "relays.json",
            &["/relays/0/url", "/relays/1/peer_url"][..],
            ("/relays/1/number", json!(1), "relay-1 is listed twice"),
        ),
        (
            "randomness import",
            "randomness.json",
            &["/urls/1"],
            ("/epochs/length_s", json!(0), "length_s is 0"),
        ),
        (
            "relay update",
            "gateways.json",
            &["/urls/0"],
            ("/token", json!("two\nlines of a token"), "token is invalid"),
        ),
    ];
    for (command, name, url_pointers, own_case) in commands {
        let (line, text) = (
            format!("{command} received.json"),
            directory.read_file(name),
        );
        let mut cases = vec![
            own_case,
            ("/ca_certificate", json!("ca.pem"), "ca_certificate"),
        ];
        for url in [
            "a.invalid:7600",
            "https://a.invalid?x",
            " https://a.invalid",
            "",
        ] {
            cases.extend(
                url_pointers
                    .iter()
                    .map(|&pointer| (pointer, json!(url), "expected http://HOST")),
            );
        }
        if name == "randomness.json" {
            let pointers = ["/epochs/origin_s", "/epochs/length_s"];
            cases.extend(pointers.map(|pointer| (pointer, json!(60), "expected the cluster's")));
        } else {
            let create_case = |&pointer| (pointer, json!("http://a.invalid"), "plain HTTP");
            cases.extend(url_pointers.iter().map(create_case));
        }
        let expected_targets = read_targets();
        for (pointer, value, expected) in cases {
            let mut document: Value = serde_json::from_str(&text).unwrap();
            *document.pointer_mut(pointer).unwrap() = value;
            directory.write_file("received.json", &document.to_string());
            directory.assert_failure(&line, expected).await;
        }
        assert_eq!(read_targets(), expected_targets);
        write_marked_file("received.json", &text);
        write_marked_file("cluster.json", &directory.read_file("cluster.json"));
        directory.run_command(&line).await;
    }
    let line = "relay set-public-urls http://a.invalid,http://b.invalid";
    directory.assert_failure(line, "plain HTTP").await;

    // Release 0.3.0 has accepted that command.
    let mut document: Value = serde_json::from_str(&directory.read_file("relays.json")).unwrap();
    document["public_urls"] = json!(["http://a.invalid"]);
    directory.write_file("relays.json", &document.to_string());
    directory
        .run_command(&line.replace("http:", "https:"))
        .await;
}

#[tokio::test]
async fn import_into_a_directory_of_an_earlier_release_asks_the_cluster_for_its_schedule() {
    let cluster = TestCluster::start("--relays 0 --nodes 1").await;
    let (directory, mut file) = (&cluster.directory, cluster.load_file());
    file.epochs = None;
    directory.write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    directory
        .run_command("randomness init -d other --epoch-length 1d")
        .await;
    let line = "randomness import other/randomness.json";
    directory
        .assert_failure(line, "--epoch-length 604800s")
        .await;
    directory
        .run_command("randomness import randomness.json")
        .await;
}

#[tokio::test]
async fn import_refuses_a_service_without_a_named_schedule_of_the_cluster() {
    let cluster = TestCluster::start("--relays 0 --nodes 1 --schedule daily=1d").await;
    let directory = &cluster.directory;
    let mut document: Value =
        serde_json::from_str(&directory.read_file("randomness.json")).unwrap();
    document["named_schedules"] = json!([]);
    directory.write_file("received.json", &document.to_string());
    (directory.assert_failure(
        "randomness import received.json",
        "lacks the cluster's schedule",
    ))
    .await;
    directory
        .run_command("randomness import randomness.json")
        .await;
}

#[tokio::test]
async fn removal_of_a_replica_passes_on_the_generation_of_seeds() {
    let directory = TestDirectory::new();
    (directory.run_command("randomness init -d service --schedule daily=1d")).await;
    (directory.run_command("randomness remove randomness-1 -d service")).await;
    let config = directory.read_file("service/randomness-2/config.toml");
    assert!(config.contains("generates_seeds = true"), "{config}");
}
