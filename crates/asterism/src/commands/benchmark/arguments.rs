//! The arguments of `benchmark`.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail, ensure};
use asterism_protocol::EpochSchedule;
use asterism_simulator::{DeliveryPath, REGION_COUNT, SimulationOptions};
use clap::builder::ArgPredicate;
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;

use super::regions::{ZONES, get_server_address, get_server_region};
use super::servers::ServerKind;
use crate::local_cluster::find_free_base_port;

const DEFAULT_RELAY_COUNT: u16 = 3;
/// The time that the cluster has to start before the epoch of --all-day.
const ALL_DAY_START_DELAY_S: u64 = 15;

#[derive(Args, Serialize)]
pub struct Arguments {
    #[command(flatten)]
    #[serde(skip)]
    pub simulation: SimulationOptions,
    /// Print the results as JSON.
    #[arg(long)]
    #[serde(skip)]
    pub json: bool,
    /// Run real clients for a whole epoch of --reports / --rate seconds. They record at random
    /// times, and upload on their own schedule.
    #[arg(long = "all-day", conflicts_with_all = ["is_first_day", "rollover_after_s"])]
    pub is_all_day: bool,

    /// Relays forward no evaluation, as if another party ran the randomness service.
    #[arg(long = "separate-operators", help_heading = "Cluster")]
    pub has_separate_operators: bool,
    /// Nodes. Each is a collector and a storage node.
    #[arg(long = "nodes", value_name = "N", help_heading = "Cluster")]
    #[arg(default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub node_count: u16,
    /// Additional collector-only nodes.
    #[arg(long = "collector-nodes", value_name = "N", help_heading = "Cluster")]
    #[arg(default_value_t = 0)]
    pub collector_count: u16,
    /// Relays.
    #[arg(long = "relays", value_name = "N", help_heading = "Cluster")]
    #[arg(default_value_t = DEFAULT_RELAY_COUNT, value_parser = value_parser!(u16).range(2..=64))]
    pub relay_count: u16,
    /// Randomness replicas.
    #[arg(long = "randomness-nodes", value_name = "N", help_heading = "Cluster")]
    #[arg(
        default_value_t = 2,
        default_value_if("round_trips_ms", ArgPredicate::IsPresent, "3")
    )]
    pub replica_count: u16,
    /// The longest time that a mixing relay holds an envelope. In production it is 480000. The
    /// default is the shortest with the same delivery intervals.
    #[arg(long, alias = "round-ms", value_name = "MS", help_heading = "Cluster")]
    #[arg(default_value_t = 16_000)]
    pub max_delay_ms: u32,
    /// Another build of `asterism` for all servers [default: this one]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub server_binary: Option<PathBuf>,
    /// First of the cluster's 100 loopback ports [default: any that are free]
    #[arg(long, value_name = "P", help_heading = "Cluster")]
    pub base_port: Option<u16>,
    /// Replicas per shard, as in `init`.
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub replication_factor: Option<u8>,
    /// Shards per epoch, as in `init`.
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub shard_count: Option<u16>,
    /// Use HTTPS on the direct path too.
    #[arg(long, help_heading = "Cluster")]
    pub tls: bool,
    /// A TOML assignment for every node's config.toml, as in `init`.
    #[arg(long = "set", value_name = "KEY=VALUE", help_heading = "Cluster")]
    pub assignments: Vec<String>,
    /// Pin each node to its own cores, and the clients and other servers to the remaining
    /// cores (Linux only).
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub cores_per_node: Option<u16>,
    /// Pin all servers to this many cores, and the clients to the remaining cores (Linux only).
    #[arg(long = "server-cores", value_name = "N", help_heading = "Cluster")]
    #[arg(conflicts_with = "cores_per_node", value_parser = value_parser!(u16).range(1..))]
    pub server_core_count: Option<u16>,
    /// Where the cluster's temporary directory is created. It selects the disk that is measured.
    #[arg(long, value_name = "D", help_heading = "Cluster")]
    #[arg(default_value_os_t = std::env::temp_dir())]
    pub parent_directory: PathBuf,
    /// Keep the cluster's directory, with its logs and data.
    #[arg(long, help_heading = "Cluster")]
    pub keep_directory: bool,

    /// Put the clients, and the servers of each kind in turn, in three regions with these round
    /// trips in milliseconds (Linux only) [default: 80,120,150]
    #[arg(long = "regions", value_name = "AB,AC,BC", help_heading = "Regions")]
    #[arg(num_args = 0..=1, value_delimiter = ',', default_missing_value = "80,120,150")]
    #[arg(conflicts_with_all = ["has_real_clients", "is_all_day", "collector_count", "base_port"])]
    pub round_trips_ms: Vec<u16>,
    /// The share of the packets between two regions that is lost, in each direction.
    #[arg(long, value_name = "PERCENT", help_heading = "Regions")]
    #[arg(default_value_t = 0.0, requires = "round_trips_ms")]
    pub loss_percent: f64,

    /// The failure of one server, or of a region.
    #[arg(long, value_enum, value_name = "KIND", help_heading = "Events")]
    pub fault: Option<FaultKind>,
    /// The kinds of server of which one fails.
    #[arg(
        long = "fault-server",
        value_enum,
        value_name = "KIND,...",
        help_heading = "Events"
    )]
    #[arg(default_value = "node", value_delimiter = ',', requires = "fault")]
    pub fault_servers: Vec<ServerKind>,
    /// The number of the server or the region that fails.
    #[arg(long, value_name = "N", help_heading = "Events")]
    #[arg(default_value_t = 1, requires = "fault")]
    pub fault_node: usize,
    /// Restart or resume the failed server after this time [default: never]
    #[arg(long, value_name = "SECONDS", help_heading = "Events")]
    #[arg(requires = "fault")]
    pub fault_duration_s: Option<u32>,
    /// End the first epoch this long after the cluster is created, and wait for its close and
    /// deletion. Through relays, the time must cover the preparation and 3 days of the workload.
    #[arg(long, value_name = "SECONDS", help_heading = "Events")]
    #[arg(value_parser = value_parser!(u64).range(1..=86_400))]
    pub rollover_after_s: Option<u64>,
    /// The time from the rollover to the close.
    #[arg(long, value_name = "SECONDS", help_heading = "Events")]
    #[arg(default_value_t = 10, requires = "rollover_after_s")]
    pub grace_period_s: u16,

    /// After the run, measure each node's idle CPU for this time.
    #[arg(long, value_name = "SECONDS", help_heading = "Measurements")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub measure_idle_s: Option<u32>,
    /// After the run, kill all nodes, time their restart, and verify again.
    #[arg(long, help_heading = "Measurements")]
    pub measure_restart: bool,
    /// After the run, delete every shard, time the rebuild from the report log, and verify again.
    #[arg(long, help_heading = "Measurements")]
    pub measure_rebuild: bool,
    /// After the run, measure randomness evaluations per CPU-second, at 75 per request.
    #[arg(long, help_heading = "Measurements")]
    pub measure_randomness: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL before the first report.
    Down,
    /// SIGKILL after half of the reports.
    Kill,
    /// SIGSTOP after half of the reports.
    Freeze,
    /// SIGKILL for all servers of a region after half of the reports. Their machines stop answering.
    Region,
}

impl Arguments {
    /// Completes `simulation`. The default path is the private one, unless an option needs the direct.
    pub fn resolve_options(&mut self) {
        self.simulation.has_rollover = self.rollover_after_s.is_some();
        self.simulation.has_regions = self.has_regions();
        self.simulation.is_all_day = self.is_all_day;
        self.simulation.has_real_clients |= self.is_all_day;
        let default_path = if self.simulation.find_direct_option().is_some() {
            DeliveryPath::Direct
        } else {
            DeliveryPath::Mixing
        };
        self.simulation.path.get_or_insert(default_path);
    }

    pub fn validate(&self) -> Result<()> {
        let path = self.simulation.get_path();
        self.validate_regions()?;
        for &kind in self.list_fault_kinds() {
            let (option, count, min_count) = match kind {
                ServerKind::Relay if path == DeliveryPath::Direct => {
                    bail!("--fault-server is relay, but --path direct has none")
                }
                ServerKind::Relay => ("--relays", self.relay_count, 3),
                ServerKind::Randomness => ("--randomness-nodes", self.replica_count, 2),
                ServerKind::Node => ("--nodes", self.node_count, 3),
            };
            ensure!(
                count >= min_count,
                "{option} is {count}, but --fault needs at least {min_count}"
            );
            let extra_count = if kind == ServerKind::Node {
                self.collector_count
            } else {
                0
            };
            let max_number = usize::from(count) + usize::from(extra_count);
            ensure!(
                (1..=max_number).contains(&self.fault_node),
                "--fault-node is {}, expected 1 to {max_number}",
                self.fault_node
            );
        }
        self.simulation.validate()
    }

    fn validate_regions(&self) -> Result<()> {
        if !self.has_regions() {
            ensure!(
                self.fault != Some(FaultKind::Region),
                "--fault region needs --regions"
            );
            return Ok(());
        }
        let (value_count, percent) = (self.round_trips_ms.len(), self.loss_percent);
        ensure!(
            value_count == REGION_COUNT,
            "--regions has {value_count} round trips, expected {REGION_COUNT}"
        );
        ensure!(
            (0.0..=50.0).contains(&percent),
            "--loss-percent is {percent}, expected 0 to 50"
        );
        for (option, count) in [
            ("--relays", self.relay_count),
            ("--randomness-nodes", self.replica_count),
            ("--nodes", self.node_count),
        ] {
            ensure!(
                (3..=64).contains(&count),
                "{option} is {count}, but --regions needs 3 to 64"
            );
        }
        ensure!(
            self.find_failed_region()
                .is_none_or(|region| region < REGION_COUNT),
            "--fault-node is {}, expected a region from 1 to {REGION_COUNT}",
            self.fault_node
        );
        Ok(())
    }

    pub fn has_regions(&self) -> bool {
        !self.round_trips_ms.is_empty()
    }

    /// Iterates over the kind and the index of each server.
    pub fn iterate_servers(&self) -> impl Iterator<Item = (ServerKind, usize)> {
        let counts = [
            self.relay_count,
            self.replica_count,
            self.node_count + self.collector_count,
        ];
        (ServerKind::ALL.into_iter().zip(counts))
            .flat_map(|(kind, count)| (0..count.into()).map(move |index| (kind, index)))
    }

    pub fn find_failed_region(&self) -> Option<usize> {
        (self.fault == Some(FaultKind::Region)).then(|| self.fault_node.wrapping_sub(1))
    }

    /// Returns the kind and the index of each server that fails.
    pub fn list_failed_servers(&self) -> Vec<(ServerKind, usize)> {
        let is_failed = |&(kind, index): &(ServerKind, usize)| match self.find_failed_region() {
            Some(region) => get_server_region(index) == region,
            None => self.list_fault_kinds().contains(&kind) && index + 1 == self.fault_node,
        };
        self.iterate_servers().filter(is_failed).collect()
    }

    /// Returns the kinds of which one server fails.
    fn list_fault_kinds(&self) -> &[ServerKind] {
        match self.fault {
            None | Some(FaultKind::Region) => &[],
            Some(_) => &self.fault_servers,
        }
    }

    pub fn get_server_binary(&self) -> Result<PathBuf> {
        Ok((self.server_binary.clone()).map_or_else(std::env::current_exe, Ok)?)
    }

    /// Returns the arguments of `init`. Those with default values are accepted by version 0.1 too.
    pub fn list_init_arguments(&self) -> Result<Vec<String>> {
        let mut arguments = self.list_host_arguments()?;
        let has_tls = self.tls || self.simulation.get_path() != DeliveryPath::Direct;
        arguments.extend(has_tls.then(|| "--tls".into()));
        arguments.extend(
            (self.replication_factor).map(|factor| format!("--replication-factor={factor}")),
        );
        arguments.extend(
            self.shard_count
                .map(|count| format!("--shard-count={count}")),
        );
        arguments.extend(self.assignments.iter().map(|text| format!("--set={text}")));
        if let Some(delay_s) = self.rollover_after_s {
            let origin_s =
                UNIX_EPOCH.elapsed()?.as_secs() + delay_s - EpochSchedule::default().length_s;
            arguments.push(format!("--epoch-origin={origin_s}"));
            arguments.push(format!("--grace-period={}", self.grace_period_s));
        }
        if self.is_all_day {
            let rate = self.simulation.get_session_path_rate();
            let length_s = (self.simulation.report_count as f64 / rate).ceil() as u64;
            ensure!(
                (ALL_DAY_START_DELAY_S..=86_400).contains(&length_s),
                "--reports / --rate is {length_s} s, but --all-day needs {ALL_DAY_START_DELAY_S} to 86400"
            );
            let origin_s = UNIX_EPOCH.elapsed()?.as_secs() + ALL_DAY_START_DELAY_S - length_s;
            arguments.push(format!("--epoch-origin={origin_s}"));
            arguments.push(format!("--epoch-length={length_s}"));
            arguments.push(format!("--grace-period={}", length_s / 2));
        }
        Ok(arguments)
    }

    fn list_host_arguments(&self) -> Result<Vec<String>> {
        if self.has_regions() {
            let options = ["--relay-hosts", "--randomness-hosts", "--hosts"];
            let hosts = self.iterate_servers().map(|(kind, index)| {
                format!(
                    "{}={}",
                    options[kind as usize],
                    get_server_address(kind, index)
                )
            });
            return Ok(hosts.chain([format!("--zones={ZONES}")]).collect());
        }
        let mut arguments = vec![
            format!("--nodes={}", self.node_count),
            format!("--collector-nodes={}", self.collector_count),
            format!("--randomness-nodes={}", self.replica_count),
            format!(
                "--base-port={}",
                self.base_port.map_or_else(find_free_base_port, Ok)?
            ),
        ];
        arguments.extend(
            (self.relay_count != DEFAULT_RELAY_COUNT)
                .then(|| format!("--relays={}", self.relay_count)),
        );
        Ok(arguments)
    }
}
