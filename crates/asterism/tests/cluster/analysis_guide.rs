//! The commands of `docs/analysis-guide.md`, unchanged, against this build.

use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, wait_until_equal};

const GUIDE: &str = include_str!("../../../../docs/analysis-guide.md");

#[tokio::test]
async fn every_command_prints_its_documented_output() {
    let cluster = TestCluster::start("--nodes 1").await;
    let run_script = async |script: &str| {
        let mut command = Command::new("bash");
        command
            .args([
                "-ec",
                &format!("asterism() {{ \"$BINARY\" \"$@\"; }}\n{script}"),
            ])
            .current_dir(cluster.directory.get_path(""))
            .env("BINARY", &cluster.directory.binary)
            .env("ASTERISM_DIRECTORY", ".")
            .env_remove("ASTERISM_TOKEN")
            .kill_on_drop(true);
        let output = timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        list_words(&String::from_utf8(output.stdout).unwrap())
    };
    let blocks = Vec::from_iter(GUIDE.split("```").skip(1).step_by(2));
    let (setup, examples) = blocks.split_first().unwrap();
    run_script(setup.strip_prefix("sh\n").unwrap()).await;
    // `compare` fails until both groups are published.
    for metric in ["session", "health"] {
        let path = format!("/v1/epochs/0/metrics/{metric}/values");
        cluster
            .wait_for_field(&path, "/revealed/reports", 1200)
            .await;
    }
    assert!(
        examples.len() >= 18,
        "the guide has {} blocks",
        examples.len()
    );
    for example in examples.chunks(2) {
        let script = example[0].strip_prefix("sh\n").unwrap();
        let expected = list_words(example[1].strip_prefix("text\n").unwrap());
        wait_until_equal(script, async || run_script(script).await, expected).await;
    }
}

/// Omits the start times of epochs.
fn list_words(output: &str) -> Vec<String> {
    let words = output.split_whitespace();
    words
        .filter(|word| chrono::DateTime::parse_from_rfc3339(word).is_err())
        .map(str::to_owned)
        .collect()
}
