//! A temporary directory with its own ports, in which commands run.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Output;

use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::timeout;

use super::{TIMEOUT, read_unix_ms};

pub const METRIC_NAME: &str = "extensions";
const METRICS_FILE: &str = r#"
[[metric]]
name = "extensions"
attributes = [{ name = "install_age" }, { name = "locale" }, { name = "count", max_bytes = 6 }]
"#;
const PORT_COUNT: u16 = 100;
const LOG_LINE_COUNT: usize = 30;

/// The working directory and the default `--directory` of commands. It has a `metrics.toml`.
pub struct TestDirectory {
    root: TempDir,
    pub base_port: u16,
    /// The program of the commands and processes that start from now on.
    pub binary: PathBuf,
    /// The last port of the range stays bound, so that no other test selects the range.
    _port_reservation: TcpListener,
}

impl TestDirectory {
    pub fn new() -> Self {
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let reserve_ports = |base_port| {
            let last_port = base_port + PORT_COUNT - 1;
            let reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, last_port)).ok()?;
            (base_port..last_port)
                .all(is_free)
                .then_some((base_port, reservation))
        };
        let mut candidates =
            std::iter::repeat_with(|| rand::random_range(160..320) * PORT_COUNT).take(1000);
        let (base_port, _port_reservation) = candidates.find_map(reserve_ports).unwrap();
        let directory = Self {
            root: TempDir::new().unwrap(),
            base_port,
            binary: env!("CARGO_BIN_EXE_asterism").into(),
            _port_reservation,
        };
        directory.write_file("metrics.toml", METRICS_FILE);
        directory
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.root.path().join(relative_path)
    }

    pub fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.get_path(relative_path)).unwrap()
    }

    pub fn write_file(&self, relative_path: &str, contents: &str) {
        fs::write(self.get_path(relative_path), contents).unwrap();
    }

    /// Runs `init`. Unless `options` names a randomness service, epoch 0 starts now.
    pub async fn initialize_cluster(&self, options: &str) {
        let mut line = format!(
            "init --metrics metrics.toml --base-port {} --set cluster.disk_reserve_mib=64 {options}",
            self.base_port
        );
        if !options.contains("--randomness-service") && !options.contains("--epoch-origin") {
            line += &format!(" --epoch-origin {}", read_unix_ms() / 1000);
        }
        self.run_command(&line).await;
    }

    /// Returns `asterism` with the space-separated arguments in `line`.
    pub fn build_command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(line.split_whitespace())
            .current_dir(&self.root)
            .env("ASTERISM_DIRECTORY", ".")
            .env_remove("ASTERISM_TOKEN")
            .kill_on_drop(true);
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub async fn run_command(&self, line: &str) -> String {
        let output = self.collect_output(line).await;
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn run_json_command(&self, command: &str, options: &str) -> serde_json::Value {
        serde_json::from_str(&self.run_command(&format!("{command} {options}")).await).unwrap()
    }

    /// Runs a command that must fail with an error that contains `expected`.
    pub async fn assert_failure(&self, line: &str, expected: &str) {
        let output = self.collect_output(line).await;
        let has_message = String::from_utf8_lossy(&output.stderr).contains(expected);
        assert!(
            matches!(output.status.code(), Some(1 | 2)) && has_message,
            "{line}: {output:?}, expected {expected:?}"
        );
    }

    pub async fn collect_output(&self, line: &str) -> Output {
        timeout(TIMEOUT, self.build_command(line).output())
            .await
            .expect(line)
            .unwrap()
    }
}

impl Drop for TestDirectory {
    /// Prints the end of each process's log after a failure.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for entry in self.root.path().read_dir().into_iter().flatten().flatten() {
            let log = fs::read_to_string(entry.path().join("serve.log")).unwrap_or_default();
            for line in log
                .lines()
                .skip(log.lines().count().saturating_sub(LOG_LINE_COUNT))
            {
                eprintln!("{}: {line}", entry.file_name().display());
            }
        }
    }
}

/// Returns every file below `path`. Running processes may delete files concurrently.
pub fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    let entries = path.read_dir().into_iter().flatten().flatten();
    entries
        .flat_map(|entry| list_files(&entry.path()))
        .collect()
}
