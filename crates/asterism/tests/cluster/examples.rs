//! The examples of the README and of earlier releases, unchanged, against this build.

use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, TestDirectory, wait_until_equal};
use crate::upgrade::get_released_binary;

const README: &str = include_str!("../../../../README.md");

#[tokio::test]
async fn readme_example_prints_its_documented_output() {
    let directory = TestDirectory::new();
    let [script, expected] = find_example(README);
    // The functions select this build and free ports, delay the start as a slow machine
    // would, and let `sleep` last until the values appear.
    let prelude = r#"
        set -e
        cargo() { :; }
        asterism() {
          case $1 in
            init) "$BINARY" "$@" --base-port "$BASE_PORT" --set cluster.disk_reserve_mib=64 ;;
            up) command sleep 8 && exec "$BINARY" "$@" >&2 ;;
            *) "$BINARY" "$@" ;;
          esac
        }
        sleep() {
          for _ in {1..100}; do
            [[ $(asterism export --directory cluster --metric browser) = "$EXPECTED" ]] && break
            command sleep 0.2
          done
        }
        trap 'kill $! && wait' EXIT
    "#;
    let mut command = Command::new("bash");
    command
        .args(["-c", &format!("{prelude}{script}")])
        .env("BINARY", &directory.binary)
        .env("BASE_PORT", directory.base_port.to_string())
        .env("EXPECTED", expected.trim())
        .env("TMPDIR", directory.get_path(""));
    let output = run_program(&mut command).await;
    assert!(output.ends_with(expected), "{output}");
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn released_readmes_have_the_same_example() {
    for commit in ["5c48e36", "9e1b233", "9215673"] {
        let path = format!("{commit}:README.md");
        let readme = run_program(Command::new("git").args(["show", &path])).await;
        assert_eq!(find_example(&readme), find_example(README));
    }
}

/// Each profile reports with a released library, and then with this one as the same client.
#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn released_rust_examples_reveal_a_value_together() {
    let directory = TestDirectory::new();
    let metric =
        "[[metric]]\nname = 'language'\nattributes = [{ name = 'platform' }, { name = 'locale' }]";
    directory.write_file("metrics.toml", metric);
    // The examples have the default schedule.
    let line = format!(
        "init --metrics metrics.toml --base-port {} --set cluster.disk_reserve_mib=64",
        directory.base_port
    );
    directory.run_command(&line).await;
    let mut cluster = TestCluster::new(directory);
    cluster.start_missing_processes().await;
    let file = cluster.load_file();
    let key = file.verification_key.unwrap().to_string();
    let settings = cluster.directory.run_command("client-config").await;
    cluster.directory.write_file("client.json", &settings);
    let settings_path = cluster
        .directory
        .get_path("client.json")
        .display()
        .to_string();
    let randomness_url = &file.randomness_urls[0];
    for (commit, service_arguments) in [
        ("5c48e36", vec![&file.collector_urls[0], randomness_url]),
        ("9e1b233", vec![&file.relay_urls[0], &key, randomness_url]),
        ("9215673", vec![&settings_path]),
    ] {
        for profile_index in 0..25 {
            for suffix in ["", "-upgraded"] {
                let program =
                    get_released_binary(commit).with_file_name(format!("report-{commit}{suffix}"));
                let mut command = Command::new(program);
                command
                    .args(&service_arguments)
                    .arg(
                        cluster
                            .directory
                            .get_path(&format!("{commit}-{profile_index}")),
                    )
                    .arg("es-MX");
                assert_eq!(
                    run_program(&mut command).await,
                    "1 acknowledged, 0 pending\n"
                );
            }
        }
    }
    let export_rows = async || {
        cluster
            .directory
            .run_command("export --metric language")
            .await
    };
    let expected = [r#""linux""#, r#""linux","es-MX""#]
        .map(|values| format!("{{\"values\":[{values}],\"clients\":75,\"reports\":150}}\n"));
    wait_until_equal("the export", export_rows, expected.concat()).await;
}

/// Returns the script of the README's own example, and the output that follows it.
fn find_example(readme: &str) -> [&str; 2] {
    let (_, section) = readme.split_once("## Count your own values").unwrap();
    ["```sh\n", "```json\n"].map(|fence| {
        let (_, block) = section.split_once(fence).unwrap();
        block.split_once("```").unwrap().0
    })
}

async fn run_program(command: &mut Command) -> String {
    let output = timeout(TIMEOUT, command.kill_on_drop(true).output()).await;
    let output = output.unwrap().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}
