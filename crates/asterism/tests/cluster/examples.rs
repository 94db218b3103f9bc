//! The examples of the README and of earlier releases, unchanged, and the state that those stored.

use futures::{StreamExt, stream};
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, TestDirectory, wait_until_equal};
use crate::upgrade::{RELEASE_0_3_1, RELEASE_0_4_DEV, get_released_binary};

const PROFILE_COUNT: usize = 50;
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
    for commit in [
        "5c48e36",
        "9e1b233",
        "9215673",
        RELEASE_0_3_1,
        RELEASE_0_4_DEV,
    ] {
        let path = format!("{commit}:README.md");
        let readme = run_program(Command::new("git").args(["show", &path])).await;
        assert_eq!(find_example(&readme), find_example(README));
    }
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn stored_state_of_0_1_continues() {
    check_stored_state_continues("5c48e36").await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn stored_state_of_0_2_continues() {
    check_stored_state_continues("9e1b233").await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn stored_state_of_0_3_0_continues() {
    check_stored_state_continues("9215673").await;
}

/// Each profile reports with the released library, and then with this one as the same client.
#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn clients_of_the_last_releases_report_to_this_build() {
    for commit in [RELEASE_0_3_1, RELEASE_0_4_DEV] {
        let cluster = start_example_cluster(TestDirectory::new()).await;
        let arguments = [write_client_settings(&cluster).await];
        for suffix in ["", "-upgraded"] {
            run_examples(&cluster, &format!("{commit}{suffix}"), &arguments).await;
        }
        wait_for_report_count(&cluster, 2 * PROFILE_COUNT).await;
    }
}

/// The servers and clients of `commit` publish a value. Then all of them stop and are upgraded, and the
/// same clients report it again.
async fn check_stored_state_continues(commit: &str) {
    let mut directory = TestDirectory::new();
    let new_binary = std::mem::replace(&mut directory.binary, get_released_binary(commit));
    let mut cluster = start_example_cluster(directory).await;
    let file = cluster.load_file();
    let randomness_url = file.randomness_urls[0].clone();
    let arguments = match commit {
        "5c48e36" => vec![file.collector_urls[0].clone(), randomness_url],
        "9e1b233" => {
            let key = file.verification_key.unwrap().to_string();
            vec![file.relay_urls[0].clone(), key, randomness_url]
        }
        _ => vec![write_client_settings(&cluster).await],
    };
    run_examples(&cluster, commit, &arguments).await;
    wait_for_report_count(&cluster, PROFILE_COUNT).await;

    cluster.terminate_all_processes().await;
    cluster.directory.binary = new_binary;
    cluster.start_missing_processes().await;
    run_examples(&cluster, &format!("{commit}-upgraded"), &arguments).await;
    wait_for_report_count(&cluster, 2 * PROFILE_COUNT).await;
}

async fn start_example_cluster(directory: TestDirectory) -> TestCluster {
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
    cluster
}

/// Returns the path of the file.
async fn write_client_settings(cluster: &TestCluster) -> String {
    let directory = &cluster.directory;
    directory.write_file("client.json", &directory.run_command("client-config").await);
    directory.get_path("client.json").display().to_string()
}

/// Runs the program `report-NAME` once for each profile.
async fn run_examples(cluster: &TestCluster, name: &str, service_arguments: &[String]) {
    let program = get_released_binary(RELEASE_0_3_1).with_file_name(format!("report-{name}"));
    let run_example = async |index| {
        let profile = cluster.directory.get_path(&format!("profile-{index}"));
        let mut command = Command::new(&program);
        command.args(service_arguments).arg(profile).arg("es-MX");
        assert_eq!(
            run_program(&mut command).await,
            "1 acknowledged, 0 pending\n"
        );
    };
    stream::iter(0..PROFILE_COUNT)
        .for_each_concurrent(5, run_example)
        .await;
}

async fn wait_for_report_count(cluster: &TestCluster, report_count: usize) {
    let export_rows = async || (cluster.directory.run_command("export --metric language")).await;
    let expected = [r#""linux""#, r#""linux","es-MX""#].map(|values| {
        format!(
            "{{\"values\":[{values}],\"clients\":{PROFILE_COUNT},\"reports\":{report_count}}}\n"
        )
    });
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
