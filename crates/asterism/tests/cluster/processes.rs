//! `up`, `demo` and the lifetime of their processes.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{
    Fleet, TestCluster, TestDirectory, list_files, send_signal, wait_until_equal,
};

#[tokio::test]
async fn up_survives_a_killed_child_and_stops_the_others_on_any_exit() {
    let cluster = TestCluster::new(TestDirectory::new());
    cluster.directory.initialize_cluster("").await;
    for (signal, counted_count) in [("TERM", 50), ("KILL", 100)] {
        let mut up = cluster
            .directory
            .build_command("up")
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
        let mut line = String::new();
        while !line.starts_with("node-3") {
            line = lines.next_line().await.unwrap().unwrap();
        }
        cluster.wait_until_healthy().await;
        cluster
            .directory
            .assert_failure("up", "directory . is in use by another process")
            .await;
        send_signal(
            line.split_whitespace().nth(1).unwrap().parse().unwrap(),
            "KILL",
        );
        Fleet::new(&cluster).await.report_once("a/b/c", 50).await;
        cluster
            .wait_for_field("/v1/epochs/0", "/reports/counted", counted_count)
            .await;

        send_signal(up.id().unwrap(), signal);
        assert_eq!(up.wait().await.unwrap().success(), signal == "TERM");
        for url in &cluster.list_urls() {
            wait_until_equal(url, async || cluster.get_status_code(url, "").await, None).await;
        }
    }
}

#[tokio::test]
async fn up_survives_the_exit_of_a_child_after_its_output_has_closed() {
    let cluster = TestCluster::new(TestDirectory::new());
    cluster.directory.initialize_cluster("--relays 0").await;
    let mut command = cluster.directory.build_command("up");
    let mut up = (command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .unwrap();
    drop(up.stderr.take());
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    let mut line = String::new();
    while !line.starts_with("node-3") {
        line = lines.next_line().await.unwrap().unwrap();
    }
    drop(lines);
    cluster.wait_until_healthy().await;
    send_signal(
        line.split_whitespace().nth(1).unwrap().parse().unwrap(),
        "KILL",
    );
    (cluster.wait_for_field("/v1/status", "/nodes/2/is_up", false)).await;
    send_signal(up.id().unwrap(), "TERM");
    assert!(up.wait().await.unwrap().success());
}

#[tokio::test]
async fn servers_keep_running_after_sighup() {
    let mut cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    for name in ["node-1", "randomness-1"] {
        send_signal(cluster.get_process_id(name), "HUP");
    }
    cluster.wait_until_healthy().await;
    cluster.terminate_process("node-1").await;
}

#[tokio::test]
async fn node_serves_while_nothing_reads_its_log() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let options = "--nodes 1 --randomness-nodes 1 --relays 0";
    cluster.directory.initialize_cluster(options).await;
    cluster.start_process("randomness-1");
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = cluster
        .directory
        .build_command("serve --config node-1/config.toml");
    let _node = command.stderr(OwnedFd::from(log)).spawn().unwrap();
    cluster.wait_until_healthy().await;
}

#[tokio::test]
async fn data_directory_admits_one_process() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    cluster
        .directory
        .assert_failure(
            "serve --config node-1/config.toml",
            "data is in use by another process",
        )
        .await;
    cluster.directory.run_command("status").await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn servers_exclude_their_memory_from_core_dumps() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    for name in ["node-1", "randomness-1"] {
        let filter = cluster.read_process_file(name, "coredump_filter");
        assert_eq!(filter.trim(), "00000000", "{name}");
    }
}

#[tokio::test]
async fn demo_verifies_a_closed_epoch_and_removes_its_files() {
    let directory = TestDirectory::new();
    let mut command = directory.build_command("demo --reports 35000 --duration-s 10");
    let output = command
        .env("TMPDIR", directory.get_path(""))
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    for expected in ["Dashboard: http://127.0.0.1:", "closed", "match the model"] {
        assert!(text.contains(expected), "{text}");
    }
    assert_eq!(
        list_files(&directory.get_path("")),
        [directory.get_path("metrics.toml")]
    );
}

/// The destructor of AWS-LC aborts the process if another thread uses its generator meanwhile.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test]
async fn exit_runs_no_library_destructors() {
    let directory = TestDirectory::new();
    let mut command = directory.build_command("serve --config missing.toml");
    let output = command.env("LD_DEBUG", "libs").output().await.unwrap();
    let trace = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1));
    assert!(trace.contains("calling init"), "{trace}");
    assert!(!trace.contains("calling fini"), "{trace}");
}

#[tokio::test]
async fn signal_ends_a_command_that_is_pid_1() {
    for (signal, expected_status) in [("INT", 130), ("TERM", 143)] {
        let mut parent = tokio::process::Command::new("unshare")
            .args([
                "--map-root-user",
                "--pid",
                "--fork",
                "--kill-child",
                env!("CARGO_BIN_EXE_asterism"),
            ])
            .args(["plan", "/dev/stdin"])
            .stdin(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        // A write beyond the capacity of the pipe returns only once the command is reading.
        let mut input = parent.stdin.take().unwrap();
        tokio::io::AsyncWriteExt::write_all(&mut input, &[b'\n'; 1 << 19])
            .await
            .unwrap();
        let path = format!("/proc/{0}/task/{0}/children", parent.id().unwrap());
        send_signal(
            std::fs::read_to_string(path)
                .unwrap()
                .trim()
                .parse()
                .unwrap(),
            signal,
        );
        let status = tokio::time::timeout(std::time::Duration::from_secs(30), parent.wait());
        assert_eq!(status.await.unwrap().unwrap().code(), Some(expected_status));
    }
}

#[tokio::test]
async fn epoch_length_in_months_is_refused() {
    let directory = TestDirectory::new();
    directory
        .assert_failure("init --epoch-length 1month", "no fixed length")
        .await;
}

#[tokio::test]
async fn token_from_the_environment_may_have_the_line_break_of_its_file() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let token = cluster.load_file().operator_token;
    for (value, is_valid) in [
        (format!("\u{feff}{token}\r\n"), true),
        (format!("{token}\n{token}"), false),
    ] {
        let mut command = cluster.directory.build_command("metrics list");
        let output = command.env("ASTERISM_TOKEN", value).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), is_valid, "{message}");
        assert_eq!(message.contains("ASTERISM_TOKEN"), !is_valid, "{message}");
    }
}
