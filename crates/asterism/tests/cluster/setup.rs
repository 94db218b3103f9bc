//! The files that `init` writes, and the validation of arguments and configurations.

use std::os::unix::fs::PermissionsExt;

use asterism_deployment::ClusterFile;

use crate::harness::{TestDirectory, list_files};

#[tokio::test]
async fn separate_machines_get_tls_and_private_files() {
    let directory = TestDirectory::new();
    directory.run_command("init --directory out --hosts a.invalid,b.invalid,c.invalid --report-log /mnt/log --randomness-hosts r.invalid,s.invalid").await;
    let file = ClusterFile::load(&directory.get_path("out")).unwrap();
    assert_eq!(file.collector_urls[1], "https://b.invalid:7400");
    assert_eq!(file.operator_urls[2], "https://c.invalid:7401");
    assert_eq!(
        file.randomness_urls,
        ["https://r.invalid:7400", "https://s.invalid:7400"]
    );
    assert_ne!(
        file.ca_certificate.unwrap(),
        file.randomness_ca_certificate.unwrap()
    );
    assert!(
        directory
            .read_file("out/randomness-1/config.toml")
            .contains("evaluations_per_s = 10\n")
    );
    for path in list_files(&directory.get_path("out")) {
        assert_eq!(
            path.metadata().unwrap().permissions().mode() & 0o777,
            0o600,
            "{path:?}"
        );
    }
}

#[tokio::test]
async fn directories_for_other_machines_contain_no_randomness_seed() {
    for line in [
        "init --hosts a.invalid --report-log /mnt/log --randomness-hosts r.invalid,s.invalid",
        "randomness init --hosts r.invalid,s.invalid",
    ] {
        let directory = TestDirectory::new();
        directory.run_command(line).await;
        let paths = ["randomness-1/data", "randomness-2/data"]
            .map(|path| list_files(&directory.get_path(path)));
        let marker_path = "randomness-1/data/generate-seed";
        assert_eq!(paths.concat(), [directory.get_path(marker_path)], "{line}");
        assert_eq!(directory.read_file(marker_path), "");
    }
}

#[tokio::test]
async fn failed_init_names_the_cause_and_changes_nothing() {
    let directory = TestDirectory::new();
    for (options, expected) in [
        ("--nodes 0", "--nodes"),
        ("--nodes 6", "need --replication-factor"),
        ("--replication-factor 4", "expected one of [3, 5, 7, 9]"),
        ("--shard-count 0", "shard_count is 0"),
        ("--epoch-length 0s", "expected whole seconds from 1s"),
        ("--epoch-length 60s --grace-period 24h", "at most 120 times"),
        ("--epoch-origin 1800000000000", "--epoch-origin"),
        ("--base-port 65500", "--base-port is 65500"),
        ("--minimum-threshold 51", "minimum_threshold 51"),
        ("--metrics absent.toml", "cannot read absent.toml"),
        ("--hosts a.invalid", "--randomness-hosts"),
        ("--hosts a.invalid,localhost", "mixes loopback"),
        (
            "--hosts a.invalid --randomness-hosts r.invalid",
            "need --report-log",
        ),
        (
            "--hosts a.invalid --randomness-hosts r.invalid --report-log log",
            "an absolute path",
        ),
        ("--report-log gs://bucket", "expected s3://BUCKET/PREFIX"),
        ("--report-log s3://bucket", "needs --s3-credentials"),
        (
            "--report-log s3://bucket --s3-endpoint http://127.0.0.1:1 --s3-credentials absent",
            "cannot read",
        ),
        ("--s3-region eu-west-1", "need a report log at an s3:// URL"),
        ("--set cluster.memory=1", "unknown field `memory`"),
    ] {
        directory
            .assert_failure(&format!("init {options}"), expected)
            .await;
        assert_eq!(
            directory.get_path("").read_dir().unwrap().count(),
            1,
            "{options}"
        );
    }
    directory.initialize_cluster("").await;
    let cluster_file = directory.read_file("cluster.json");
    directory.assert_failure("init", "already exists").await;
    assert_eq!(directory.read_file("cluster.json"), cluster_file);
}

#[tokio::test]
async fn required_keys_of_a_table_can_come_from_separate_assignments() {
    let directory = TestDirectory::new();
    let options = [
        "endpoint='http://s3.invalid'",
        "bucket='results'",
        "credentials_path='s3.toml'",
    ]
    .map(|assignment| format!("--set operator.archive.s3.{assignment}"));
    directory.initialize_cluster(&options.join(" ")).await;
    let config = directory.read_file("node-1/config.toml");
    assert!(config.contains("bucket = \"results\""), "{config}");
}

#[tokio::test]
async fn invalid_configuration_names_the_key() {
    let directory = TestDirectory::new();
    directory
        .initialize_cluster("--set collector.flush_interval_ms=7")
        .await;
    let config = directory.read_file("node-1/config.toml");
    for (original, replacement, expected) in [
        (
            "disk_reserve_mib = 64",
            "disk_reserve_mib = '1G'",
            "cluster.disk_reserve_mib",
        ),
        (
            "disk_reserve_mib",
            "disk_reserve",
            "unknown field `disk_reserve`",
        ),
        (
            "flush_interval_ms = 7",
            "flush_interval_ms = 0",
            "collector.flush_interval_ms is 0",
        ),
        ("\"info\"", "\"verbose\"", "log.level"),
        ("id = 1\n", "", "missing field `id`"),
        ("id = 1\n", "id = 2\n", "belongs to node 1"),
        ("\"ca.pem\"", "\"absent.pem\"", "absent.pem"),
        ("[log]", "[relay]\n[log]", "separate processes"),
    ] {
        directory.write_file("node-1/config.toml", &config.replace(original, replacement));
        directory
            .assert_failure("serve --config node-1/config.toml", expected)
            .await;
    }
}

#[tokio::test]
async fn default_grace_period_is_a_day_or_120_epochs() {
    for (length_s, expected_s) in [(720, 86_400), (719, 86_280), (60, 7200)] {
        let directory = TestDirectory::new();
        directory
            .initialize_cluster(&format!("--epoch-length {length_s}s"))
            .await;
        let config = directory.read_file("randomness-1/config.toml");
        assert!(
            config.contains(&format!("grace_period_s = {expected_s}")),
            "{config}"
        );
    }
}

#[tokio::test]
async fn init_refuses_definitions_above_the_response_limit_of_clients() {
    let directory = TestDirectory::new();
    let attributes = String::from_iter((0..16).map(|index| format!("{{name='a{index:0127}'}},")));
    let tables =
        (0..7000).map(|index| format!("[[metric]]\nname='m{index}'\nattributes=[{attributes}]\n"));
    std::fs::write(directory.get_path("wide.toml"), String::from_iter(tables)).unwrap();
    (directory.assert_failure("init --directory out --metrics wide.toml", "bytes of JSON")).await;
}

#[tokio::test]
async fn failed_start_names_the_directory_that_cannot_be_listed() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--relays 0").await;
    let results_directory = directory.get_path("node-1/data/results");
    std::fs::create_dir_all(&results_directory).unwrap();
    // Permission bits do not stop root, but a symbolic link to itself does.
    std::os::unix::fs::symlink("0", results_directory.join("0")).unwrap();
    let line = "serve --config node-1/config.toml";
    (directory.assert_failure(line, "I/O error on results/0:")).await;
}
