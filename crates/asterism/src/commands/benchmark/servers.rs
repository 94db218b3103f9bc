//! The server processes of a benchmark, and the resources that they use.

use std::cell::{RefCell, RefMut};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rustix::process::{Signal, kill_process};
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use walkdir::WalkDir;

use super::Arguments;
use super::platform::{list_allowed_cores, pin_current_thread};
use super::regions::Network;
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

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ServerKind {
    Relay,
    Randomness,
    Node,
}

impl ServerKind {
    pub const ALL: [Self; 3] = [Self::Relay, Self::Randomness, Self::Node];

    /// Returns the name of a server's directory.
    pub fn format_name(self, number: usize) -> String {
        let value = self.to_possible_value().expect("no variant is skipped");
        format!("{}-{number}", value.get_name())
    }

    fn list_directories(self, directory: &Path) -> Result<Vec<PathBuf>> {
        match self {
            Self::Relay => layout::list_relay_directories(directory),
            Self::Randomness => layout::list_replica_directories(directory),
            Self::Node => layout::list_node_directories(directory),
        }
    }
}

/// The usage of every server at one time.
#[derive(Clone, Serialize)]
pub struct ClusterUsage {
    pub nodes: Vec<Usage>,
    pub randomness_replicas: Vec<Usage>,
    pub relays: Vec<Usage>,
}

impl ClusterUsage {
    pub fn get_usages(&self, kind: ServerKind) -> &[Usage] {
        match kind {
            ServerKind::Relay => &self.relays,
            ServerKind::Randomness => &self.randomness_replicas,
            ServerKind::Node => &self.nodes,
        }
    }
}

pub fn sum_cpu_s(usages: &[Usage]) -> f64 {
    usages.iter().map(|usage| usage.cpu_s).sum()
}

/// Every server of the cluster. Dropping it kills them.
pub struct Servers {
    /// With `--regions`.
    pub network: Option<Network>,
    program: PathBuf,
    servers: RefCell<Vec<Server>>,
    /// The cores of the clients. Empty without pinning.
    shared_cores: Vec<usize>,
}

struct Server {
    kind: ServerKind,
    /// Its index among the servers of its kind.
    index: usize,
    directory: PathBuf,
    cores: Vec<usize>,
    process: Option<Process>,
    /// The CPU time of its earlier processes, less the time before the measurement.
    cpu_offset_s: f64,
    usage: Usage,
}

impl Servers {
    /// With pinning, this also pins the calling thread to the cores that are not reserved.
    pub fn start(directory: &Path, arguments: &Arguments) -> Result<Self> {
        let mut servers = Vec::new();
        for kind in ServerKind::ALL {
            let directories = kind.list_directories(directory)?.into_iter().enumerate();
            servers.extend(directories.map(|(index, directory)| Server {
                kind,
                index,
                directory,
                cores: Vec::new(),
                process: None,
                cpu_offset_s: 0.0,
                usage: Usage::default(),
            }));
        }
        let shared_cores = assign_cores(&mut servers, arguments)?;
        // The router's threads run on the clients' cores.
        pin_thread(&shared_cores)?;
        let servers = Self {
            network: (arguments.has_regions().then(|| Network::create(arguments))).transpose()?,
            program: arguments.get_server_binary()?,
            shared_cores,
            servers: RefCell::new(servers),
        };
        servers.start_stopped_servers()?;
        Ok(servers)
    }

    pub fn start_stopped_servers(&self) -> Result<()> {
        for server in self
            .servers
            .borrow_mut()
            .iter_mut()
            .filter(|server| server.process.is_none())
        {
            // A server sizes its thread pools from the affinity that it starts with.
            pin_thread(&server.cores)?;
            let start_process = || Process::start_program(&self.program, &server.directory);
            server.process = Some(match &self.network {
                Some(network) => {
                    (network.get_namespace(server.kind, server.index)).run_inside(start_process)
                }
                None => start_process(),
            }?);
        }
        pin_thread(&self.shared_cores)
    }

    /// Sends SIGKILL to a server, if it is running.
    pub fn kill_server(&self, kind: ServerKind, index: usize) -> Result<()> {
        let mut server = self.get_server(kind, index);
        server.sample_usage()?;
        server.send_signal(Signal::KILL)?;
        server.cpu_offset_s = server.usage.cpu_s;
        server.process = None;
        Ok(())
    }

    pub fn signal_server(&self, kind: ServerKind, index: usize, signal: Signal) -> Result<()> {
        self.get_server(kind, index).send_signal(signal)
    }

    /// Excludes the CPU time so far from later measurements.
    pub fn reset_cpu_time(&self) -> Result<()> {
        for server in self.servers.borrow_mut().iter_mut() {
            server.sample_usage()?;
            server.cpu_offset_s -= std::mem::take(&mut server.usage.cpu_s);
        }
        Ok(())
    }

    pub fn measure_usage(&self) -> Result<ClusterUsage> {
        let mut servers = self.servers.borrow_mut();
        servers.iter_mut().try_for_each(Server::sample_usage)?;
        let [relays, randomness_replicas, nodes] = ServerKind::ALL.map(|kind| {
            let servers = servers.iter().filter(|server| server.kind == kind);
            let usages = servers.map(|server| Usage {
                disk_bytes: measure_directory(&server.directory),
                ..server.usage
            });
            usages.collect()
        });
        Ok(ClusterUsage {
            nodes,
            randomness_replicas,
            relays,
        })
    }

    fn get_server(&self, kind: ServerKind, index: usize) -> RefMut<'_, Server> {
        RefMut::map(self.servers.borrow_mut(), |servers| {
            let is_match = |server: &&mut Server| (server.kind, server.index) == (kind, index);
            servers
                .iter_mut()
                .find(is_match)
                .expect("the arguments were validated")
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
        self.usage.cpu_s = self.cpu_offset_s + process.accumulated_cpu_time() as f64 / 1000.0;
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(process.memory());
        Ok(())
    }
}

fn pin_thread(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        Ok(())
    } else {
        pin_current_thread(cores)
    }
}

/// Returns the cores that remain for the clients, or none without pinning.
fn assign_cores(servers: &mut [Server], arguments: &Arguments) -> Result<Vec<usize>> {
    if arguments.cores_per_node.is_none() && arguments.server_core_count.is_none() {
        return Ok(Vec::new());
    }
    let mut shared_cores = list_allowed_cores()?;
    let available_count = shared_cores.len();
    let mut reserve_cores = |count: u16| {
        ensure!(
            shared_cores.len() > count.into(),
            "the pinned servers leave none of the {available_count} available cores for the clients"
        );
        Ok(Vec::from_iter(shared_cores.drain(..usize::from(count))))
    };
    let server_cores = arguments
        .server_core_count
        .map(&mut reserve_cores)
        .transpose()?;
    for server in servers
        .iter_mut()
        .filter(|server| server.kind == ServerKind::Node)
    {
        server.cores = reserve_cores(arguments.cores_per_node.unwrap_or(0))?;
    }
    for server in servers.iter_mut().filter(|server| server.cores.is_empty()) {
        server.cores = server_cores.as_ref().unwrap_or(&shared_cores).clone();
    }
    Ok(shared_cores)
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
