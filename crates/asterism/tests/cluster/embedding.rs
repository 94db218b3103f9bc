//! The C++ example against real relays. `scripts/test cpp` builds it and runs this test.

use std::process::Output;

use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{METRIC_NAME, TIMEOUT, TestCluster, build_rows};
use crate::numeric::{TABS_DEFINITION, TABS_PATH};

#[tokio::test]
#[ignore = "needs ASTERISM_CPP_EXAMPLE"]
async fn fifty_cpp_profiles_reveal_a_value() {
    let mut cluster = TestCluster::start_with_metric("--tls", TABS_DEFINITION).await;
    let settings = cluster.directory.run_command("client-config").await;
    cluster.directory.write_file("settings.json", &settings);
    let directory = cluster.directory.get_path("");
    let record_values = async |profile_number: u32, arguments: &[&str]| -> Output {
        let mut command = Command::new(std::env::var("ASTERISM_CPP_EXAMPLE").unwrap());
        let profile = format!("profile-{profile_number}");
        command.args(["settings.json", &profile]).args(arguments);
        let output = command.current_dir(&directory).kill_on_drop(true).output();
        timeout(TIMEOUT, output).await.unwrap().unwrap()
    };
    let run_example = async |profile_number: u32, count: &str| {
        record_values(profile_number, &[METRIC_NAME, "8-30d", "es-MX", count]).await
    };
    let rows = String::from_iter((0..49).map(|id| format!("{id},42\n")));
    cluster
        .directory
        .write_file("rows.csv", &format!("client_id,count\n{rows}"));
    cluster
        .directory
        .run_command("submit --metric tabs rows.csv")
        .await;
    let output = record_values(98, &["tabs", "6.2e+01"]).await;
    assert!(output.status.success(), "{output:?}");
    cluster
        .wait_for_field(TABS_PATH, "/values/0/value", "[42,63)")
        .await;
    let output = run_example(0, "too long").await;
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("max_bytes is 6"),
        "{output:?}"
    );
    // Unlike a permission, a directory in place of the temporary file also stops the root user.
    std::fs::create_dir_all(directory.join("profile-99/temporary")).unwrap();
    let output = run_example(99, "1").await;
    assert!(
        !output.status.success() && output.stderr.ends_with(b"could not be saved\n"),
        "{output:?}"
    );
    // The first profile reports twice, and the last ones find a relay and a randomness replica down.
    for profile_number in (0..50).chain([0]) {
        if profile_number == 40 {
            cluster.kill_processes(&["relay-1", "randomness-1"]).await;
        }
        let output = run_example(profile_number, "1").await;
        assert_eq!(output.stdout, b"acknowledged: 1\n", "{output:?}");
    }
    cluster
        .wait_for_rows(0, &build_rows("8-30d/es-MX/1", 50, 51))
        .await;
}
