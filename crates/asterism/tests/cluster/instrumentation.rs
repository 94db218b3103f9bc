//! `generate` and `metrics check`. `clients/tests` compiles and runs the generated code.

use crate::harness::{METRIC_NAME, TestCluster, TestDirectory, wait_until_equal};

const CHECK: &str = "metrics check --client-config client.json";
const FURTHER_METRIC: &str = "[[metric]]\nname = 'theme'\nattributes = [{ name = 'name' }]\n";

#[tokio::test]
async fn check_needs_no_token_and_names_what_the_cluster_would_not_count() {
    let cluster = TestCluster::start("--nodes 1 --epoch-length 60s").await;
    let (build, definitions) = (
        TestDirectory::new(),
        cluster.directory.read_file("metrics.toml"),
    );
    let config = cluster.directory.run_command("client-config").await;
    build.write_file("client.json", &config);
    let generate = "generate --language python --output metrics.py metrics.toml";
    let check_all = format!("{CHECK} --generated metrics.py metrics.toml");
    let read_errors =
        async || String::from_utf8(build.collect_output(&check_all).await.stderr).unwrap();
    build.run_command(generate).await;
    wait_until_equal("the first check", read_errors, "").await;
    build.run_command(CHECK).await;

    build.write_file(
        "metrics.toml",
        &definitions.replace("max_bytes = 6", "max_bytes = 7"),
    );
    for expected in [
        "no metric extensions with this definition",
        "metrics.py was not generated",
    ] {
        build.assert_failure(&check_all, expected).await;
    }

    for directory in [&build, &cluster.directory] {
        directory.write_file("metrics.toml", &(definitions.clone() + FURTHER_METRIC));
    }
    build.run_command(generate).await;
    build.assert_failure(&check_all, "no metric theme").await;
    cluster
        .directory
        .run_command("metrics apply metrics.toml")
        .await;
    wait_until_equal("the check after apply", read_errors, "").await;

    let retire = format!("metrics retire {METRIC_NAME}");
    cluster.directory.run_command(&retire).await;
    let is_retired = async || read_errors().await.contains("metric extensions is retired");
    wait_until_equal("the check after retire", is_retired, true).await;

    let other_key = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29";
    for (pointer, value, expected) in [
        ("/epochs/length_s", 61.into(), "are not the cluster's"),
        ("/verification_key", other_key.into(), "no valid signature"),
    ] {
        let mut document: serde_json::Value = serde_json::from_str(&config).unwrap();
        *document.pointer_mut(pointer).unwrap() = value;
        build.write_file("client.json", &document.to_string());
        build.assert_failure(CHECK, expected).await;
    }
}

#[tokio::test]
async fn generate_overwrites_no_other_file_and_refuses_an_invalid_package() {
    let directory = TestDirectory::new();
    let definitions = directory.read_file("metrics.toml");
    for (options, expected) in [
        ("--language rust --output metrics.toml", "did not write it"),
        ("--language rust --package a", "needs --language kotlin"),
        ("--language kotlin --package a;b", "expected a name such as"),
    ] {
        let line = format!("generate {options} metrics.toml");
        directory.assert_failure(&line, expected).await;
    }
    assert_eq!(directory.read_file("metrics.toml"), definitions);
}
