//! The processes of a cluster directory, as children of this process.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use asterism_deployment::{ClusterFile, ListenerKind};
use futures::future::{join_all, select_all};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::{sleep, timeout};

use crate::setup::{PORT_COUNT, layout};

const START_TIMEOUT: Duration = Duration::from_secs(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Running `serve` processes. They stop when this process exits, even after SIGKILL.
pub struct LocalCluster {
    directory: PathBuf,
    processes: Vec<Process>,
}

/// One `serve` process.
pub struct Process {
    /// The name of its directory, such as `node-1`.
    pub name: String,
    pub process_id: u32,
    pub log_path: PathBuf,
    child: Child,
    /// Closing this pipe requests a graceful shutdown.
    stdin: Option<ChildStdin>,
}

impl LocalCluster {
    /// Starts one process for each node, randomness replica and relay in `directory`.
    pub fn start(directory: &Path) -> Result<Self> {
        let directories = [
            layout::list_replica_directories(directory)?,
            layout::list_node_directories(directory)?,
            layout::list_relay_directories(directory)?,
        ]
        .concat();
        ensure!(
            !directories.is_empty(),
            "{} has no node-N/config.toml or randomness-N/config.toml (`asterism init` creates them)",
            directory.display()
        );
        let processes = directories
            .iter()
            .map(|directory| Process::start(directory));
        Ok(Self {
            directory: directory.to_owned(),
            processes: processes.collect::<Result<_>>()?,
        })
    }

    /// The processes whose exit has not been observed.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    /// Waits until every listener is healthy. A process that exits is an error.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let cluster = ClusterFile::load(&self.directory)?;
        tokio::select! {
            result = wait_until_healthy(&cluster) => result,
            Some(description) = self.wait_for_exit() => bail!(description),
        }
    }

    /// Waits until a process exits, and describes the exit. Returns `None` if none is running.
    pub async fn wait_for_exit(&mut self) -> Option<String> {
        if self.processes.is_empty() {
            return None;
        }
        let exits = self
            .processes
            .iter_mut()
            .map(|process| Box::pin(process.child.wait()));
        let (status, index, _) = select_all(exits).await;
        let Process { name, log_path, .. } = self.processes.remove(index);
        Some(match status {
            Ok(status) if status.code().is_some_and(|code| code != 0) => {
                let log = fs::read_to_string(log_path).unwrap_or_default();
                let cause = log.rsplit("\nerror: ").next().unwrap_or_default();
                format!(
                    "{name} failed: {}",
                    cause.trim_start_matches("error: ").trim_end()
                )
            }
            Ok(status) => format!("{name} stopped ({status})"),
            Err(error) => format!("cannot wait for {name}: {error}"),
        })
    }

    /// Stops every process gracefully, and kills those that exceed the timeout.
    pub async fn stop_processes(self) {
        join_all(self.processes.into_iter().map(Process::stop)).await;
    }
}

impl Process {
    /// Starts the process whose configuration is in `directory`.
    pub fn start(directory: &Path) -> Result<Self> {
        Self::start_program(&std::env::current_exe()?, directory)
    }

    /// Like [`Self::start`], with another build of this program.
    pub fn start_program(program: &Path, directory: &Path) -> Result<Self> {
        let name = directory
            .file_name()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned();
        let log_path = directory.join(layout::LOG_FILE);
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut child = Command::new(program)
            .args(["serve", "--config"])
            .arg(directory.join(layout::CONFIG_FILE))
            .arg("--stop-on-stdin-close")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let process_id = child.id().expect("the child has not been awaited");
        Ok(Self {
            name,
            process_id,
            log_path,
            stdin: child.stdin.take(),
            child,
        })
    }

    /// Stops the process gracefully, or kills it after the timeout.
    pub async fn stop(mut self) {
        drop(self.stdin);
        if timeout(STOP_TIMEOUT, self.child.wait()).await.is_err() {
            eprintln!(
                "warning: {} did not stop within {STOP_TIMEOUT:?} and is killed",
                self.name
            );
            // This fails only if the process has exited in the meantime.
            let _ = self.child.kill().await;
        }
    }
}

/// Like [`wait_for_listeners`], but fails after a timeout.
pub async fn wait_until_healthy(cluster: &ClusterFile) -> Result<()> {
    timeout(START_TIMEOUT, wait_for_listeners(cluster))
        .await
        .with_context(|| format!("the cluster is not healthy after {START_TIMEOUT:?}"))?
}

/// Waits, without a timeout, until every URL of `cluster` has answered `/healthz` with 200.
pub async fn wait_for_listeners(cluster: &ClusterFile) -> Result<()> {
    for kind in ListenerKind::ALL {
        let client = cluster
            .create_client_builder(kind)?
            .timeout(HEALTH_TIMEOUT)
            .build()?;
        for url in cluster.get_urls(kind) {
            let send_request = || client.get(format!("{url}/healthz")).send();
            while !send_request()
                .await
                .is_ok_and(|response| response.status().is_success())
            {
                sleep(HEALTH_POLL_INTERVAL).await;
            }
        }
    }
    Ok(())
}

/// Returns the first of 100 unused loopback ports, which no other call selects until this process
/// exits. Ephemeral ports start at 16,384 on some hosts, and the test suites use those from 10,000.
pub fn find_free_base_port() -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    // The servers bind later, and again after a restart. They use no UDP, so that port is the lock.
    let reserve_ports = |base_port| {
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, base_port)).ok()?;
        ((base_port..base_port + PORT_COUNT).all(is_free)).then_some((base_port, reservation))
    };
    let (base_port, reservation) =
        std::iter::repeat_with(|| rand::random_range(75..100) * PORT_COUNT)
            .take(1000)
            .find_map(reserve_ports)
            .with_context(|| format!("cannot find {PORT_COUNT} consecutive free loopback ports"))?;
    std::mem::forget(reservation);
    Ok(base_port)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clusters_that_do_not_listen_yet_get_disjoint_ports() {
        let mut base_ports = [(); 12].map(|()| find_free_base_port().unwrap());
        base_ports.sort_unstable();
        assert!(
            base_ports.is_sorted_by(|first, second| first + PORT_COUNT <= *second),
            "{base_ports:?}"
        );
    }
}
