//! The server processes of a benchmark, and the resources that they use.

use std::cell::RefCell;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, kill_process};
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use walkdir::WalkDir;

use super::platform::{list_allowed_cores, pin_current_thread};
use crate::local_cluster::Process;
use crate::setup::layout;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// What one server has used, summed over its restarts.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The largest sample of the resident set size.
    pub peak_rss_bytes: u64,
    /// The allocated size of its directory.
    pub disk_bytes: u64,
}

/// The usage of every server at one time.
#[derive(Clone, Serialize)]
pub struct ClusterUsage {
    pub nodes: Vec<Usage>,
    pub randomness_replicas: Vec<Usage>,
}

pub fn sum_cpu_s(usages: &[Usage]) -> f64 {
    usages.iter().map(|usage| usage.cpu_s).sum()
}

/// The nodes, followed by the randomness replicas. Dropping it kills them.
pub struct Servers {
    servers: RefCell<Vec<Server>>,
    node_count: usize,
    /// The cores of everything but the nodes. Empty without pinning.
    shared_cores: Vec<usize>,
}

struct Server {
    directory: PathBuf,
    cores: Vec<usize>,
    process: Option<Process>,
    /// The CPU time of its earlier processes.
    exited_cpu_s: f64,
    usage: Usage,
}

impl Servers {
    /// With `cores_per_node`, this also pins the calling thread to the cores that no node has.
    pub fn start(directory: &Path, cores_per_node: Option<u16>) -> Result<Self> {
        let mut directories = layout::list_node_directories(directory)?;
        let node_count = directories.len();
        directories.extend(layout::list_replica_directories(directory)?);
        let (mut core_sets, mut shared_cores) = (Vec::new(), Vec::new());
        if let Some(core_count) = cores_per_node.map(usize::from) {
            shared_cores = list_allowed_cores()?;
            ensure!(
                shared_cores.len() > node_count * core_count,
                "{node_count} nodes of {core_count} cores leave none of the {} available cores for the clients",
                shared_cores.len()
            );
            core_sets.resize_with(node_count, || shared_cores.drain(..core_count).collect());
        }
        core_sets.resize(directories.len(), shared_cores.clone());
        let create_server = |(directory, cores)| Server {
            directory,
            cores,
            process: None,
            exited_cpu_s: 0.0,
            usage: Usage::default(),
        };
        let servers = RefCell::new(
            directories
                .into_iter()
                .zip(core_sets)
                .map(create_server)
                .collect(),
        );
        let servers = Self {
            servers,
            node_count,
            shared_cores,
        };
        servers.start_stopped_servers()?;
        Ok(servers)
    }

    pub fn node_count(&self) -> usize {
        self.node_count
    }

    pub fn start_stopped_servers(&self) -> Result<()> {
        let pin_thread = |cores: &[usize]| {
            if cores.is_empty() {
                Ok(())
            } else {
                pin_current_thread(cores)
            }
        };
        for server in self
            .servers
            .borrow_mut()
            .iter_mut()
            .filter(|server| server.process.is_none())
        {
            // A server sizes its thread pools from the affinity that it starts with.
            pin_thread(&server.cores)?;
            server.process = Some(Process::start(&server.directory)?);
        }
        pin_thread(&self.shared_cores)
    }

    /// Sends SIGKILL to a node, if it is running.
    pub fn kill_node(&self, index: usize) -> Result<()> {
        let server = &mut self.servers.borrow_mut()[index];
        server.sample_usage()?;
        server.send_signal(Signal::KILL)?;
        server.exited_cpu_s = server.usage.cpu_s;
        server.process = None;
        Ok(())
    }

    pub fn signal_node(&self, index: usize, signal: Signal) -> Result<()> {
        self.servers.borrow()[index].send_signal(signal)
    }

    pub fn measure_usage(&self) -> Result<ClusterUsage> {
        let mut usages = Vec::new();
        for server in self.servers.borrow_mut().iter_mut() {
            server.sample_usage()?;
            usages.push(Usage {
                disk_bytes: measure_directory(&server.directory),
                ..server.usage
            });
        }
        Ok(ClusterUsage {
            randomness_replicas: usages.split_off(self.node_count),
            nodes: usages,
        })
    }

    /// Kills every server, frozen ones too, and waits until none can write to its directory.
    pub async fn stop_processes(self) {
        for server in self.servers.into_inner() {
            // If the signal fails, the process is stopped gracefully instead.
            let _ = server.send_signal(Signal::KILL);
            if let Some(process) = server.process {
                process.stop().await;
            }
        }
    }

    /// Samples memory until a server exits by itself, and returns that failure.
    pub async fn monitor_processes(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if let Err(error) = self
                .servers
                .borrow_mut()
                .iter_mut()
                .try_for_each(Server::sample_usage)
            {
                return error;
            }
        }
    }
}

impl Server {
    fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(Process {
            name, process_id, ..
        }) = &self.process
        else {
            return Ok(());
        };
        let process_id = rustix::process::Pid::from_raw(process_id.cast_signed())
            .expect("a child's process ID is positive");
        kill_process(process_id, signal).with_context(|| format!("cannot signal {name}"))
    }

    fn sample_usage(&mut self) -> Result<()> {
        let Some(Process {
            name,
            process_id,
            log_path,
            ..
        }) = &self.process
        else {
            return Ok(());
        };
        let (process_id, mut system) = (Pid::from_u32(*process_id), System::new()?);
        let fields = ProcessRefreshKind::nothing()
            .without_tasks()
            .with_cpu()
            .with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), true, fields);
        let Some(process) = system
            .process(process_id)
            .filter(|process| process.status() != ProcessStatus::Zombie)
        else {
            let log = std::fs::read_to_string(log_path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            bail!("{name} exited during the benchmark; its log ends with:\n{tail}");
        };
        self.usage.cpu_s = self.exited_cpu_s + process.accumulated_cpu_time() as f64 / 1000.0;
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(process.memory());
        Ok(())
    }
}

/// Files that the server removes during the traversal are skipped.
fn measure_directory(directory: &Path) -> u64 {
    const BLOCK_SIZE_BYTES: u64 = 512;
    let entries = WalkDir::new(directory)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok());
    entries
        .map(|metadata| metadata.blocks() * BLOCK_SIZE_BYTES)
        .sum()
}
