//! The commands that send and read data.

use serde_json::Value;

use crate::harness::{TestCluster, TestDirectory, build_rows};

#[tokio::test]
async fn submitted_rows_are_queried_and_exported() {
    let mut cluster = TestCluster::start("").await;
    // Every command must fail over to another node.
    cluster.kill_processes(&["node-1"]).await;
    let directory = &cluster.directory;
    let mut csv = "\u{feff}Weekly export\r\nLocale;Client ID;Install Age;Count\r\n".to_owned();
    csv.extend((0..50).map(|index| format!("es-MX;{index};8-30d;\r\n")));
    csv.extend((0..25).map(|index| format!("es-MX;{index};rare;1\r\n")));
    directory.write_file("valid.csv", &csv);
    for (last_line, expected) in [
        (
            "a;1;b;1234567",
            "line 78: value of attribute \"count\" has 7 bytes",
        ),
        ("a;;b;1", "line 78: client_id is empty"),
        (";Total;;25", "summary row"),
    ] {
        directory.write_file("invalid.csv", &format!("{csv}{last_line}"));
        directory
            .assert_failure("submit --metric extensions invalid.csv", expected)
            .await;
    }
    directory
        .assert_failure(
            "submit --metric other valid.csv",
            "\"other\" is not registered",
        )
        .await;
    let preview = directory
        .run_command("submit --metric extensions valid.csv --dry-run")
        .await;
    assert_eq!(preview.lines().next(), Some(r#"["0","8-30d","es-MX",""]"#));
    for _ in 0..2 {
        directory
            .run_command("submit --metric extensions valid.csv")
            .await;
    }

    cluster.start_missing_processes().await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/accepted", 150)
        .await;
    cluster
        .wait_for_rows(0, &build_rows("8-30d/es-MX/", 50, 100))
        .await;
    let directory = &cluster.directory;
    let table = directory
        .run_command("query --metric extensions --prefix 8-30d")
        .await;
    assert_eq!(
        table,
        "locale  clients  reports  share\nes-MX   50       100      100.0%\n"
    );
    let page = directory
        .run_command("query --metric extensions --attribute locale --json")
        .await;
    assert_eq!(
        serde_json::from_str::<Value>(&page).unwrap()["values"][0]["value"],
        "es-MX"
    );
    assert_eq!(
        directory
            .run_command("export --metric extensions")
            .await
            .lines()
            .count(),
        3
    );
    directory
        .run_command("export --metric extensions --depth 2 --output rows.csv")
        .await;
    directory
        .assert_failure(
            "export --metric extensions --epoch 99 --output rows.csv",
            "epoch 99",
        )
        .await;
    directory
        .assert_failure(
            "export --metric extensions --output rows.xlsx",
            "expected --format",
        )
        .await;
    let export = directory.read_file("rows.csv");
    assert_eq!(
        Vec::from_iter(export.lines()),
        [
            "install_age,locale,count,depth,clients,reports",
            r#""8-30d","es-MX",,2,50,100"#
        ]
    );
}

#[tokio::test]
async fn metrics_are_immutable_and_applied_atomically() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    let define_metric = |name, threshold| {
        format!(
            "[[metric]]\nname = '{name}'\nthreshold = {threshold}\nattributes = [{{ name = 'a' }}]\n"
        )
    };
    for (name, threshold, expected) in [
        ("extensions", 50, "immutable"),
        ("low", 49, "minimum_threshold 50"),
        ("tabs", 60, "more than once"),
    ] {
        directory.write_file(
            "new.toml",
            &(define_metric("tabs", 50) + &define_metric(name, threshold)),
        );
        directory
            .assert_failure("metrics apply new.toml", expected)
            .await;
    }
    assert!(!directory.run_command("metrics list").await.contains("tabs"));
    directory.write_file(
        "new.toml",
        &format!("\u{feff}{}", define_metric("tabs", 50)),
    );
    for _ in 0..2 {
        directory.run_command("metrics apply new.toml").await;
    }
    assert_eq!(
        directory
            .run_command("metrics list")
            .await
            .matches("tabs")
            .count(),
        1
    );
}

#[tokio::test]
async fn completions_include_subcommands() {
    let directory = TestDirectory::new();
    for shell in ["bash", "zsh", "fish"] {
        assert!(
            directory
                .run_command(&format!("completions {shell}"))
                .await
                .contains("force-close")
        );
    }
}

#[tokio::test]
async fn query_fails_if_the_list_of_its_cursor_was_reordered() {
    const QUERY: &str = "query --metric extensions --limit 1";
    let mut cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let submit_clients = async |cluster: &TestCluster, age: &str, count: u32, total: u32| {
        let rows = (total - count..total).map(|index| format!("{index},{age},es,1\n"));
        let csv = format!(
            "client_id,install_age,locale,count\n{}",
            String::from_iter(rows)
        );
        cluster.directory.write_file("rows.csv", &csv);
        (cluster.directory)
            .run_command("submit --metric extensions rows.csv")
            .await;
        let path = "/v1/epochs/0/metrics/extensions/values";
        (cluster.wait_for_field(path, "/revealed/clients", total)).await;
    };
    submit_clients(&cluster, "first", 60, 60).await;
    submit_clients(&cluster, "second", 50, 110).await;
    let page = (cluster.directory)
        .run_command(&format!("{QUERY} --json"))
        .await;
    let page: Value = page.parse().unwrap();
    let command = format!("{QUERY} --cursor {}", page["next_cursor"].as_str().unwrap());
    submit_clients(&cluster, "second", 20, 130).await;
    assert!((cluster.directory.run_command(&command).await).contains("second"));

    // The restart empties the node's cache of lists.
    cluster.kill_processes(&["node-1"]).await;
    cluster.start_missing_processes().await;
    for command in [format!("{command} --json"), command] {
        (cluster.directory.assert_failure(&command, "reordered")).await;
    }
}
