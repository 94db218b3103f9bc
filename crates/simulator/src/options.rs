//! The parameters of a simulation. They are also the command-line arguments.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_protocol::{Epoch, MAX_BATCH_SIZE_BYTES, Metric};
use clap::{Args, ValueEnum};
use reqwest::header::HeaderName;
use serde::Serialize;

use crate::workload::{MAX_REPORT_COUNT, REPORTS_PER_CLIENT, REPORTS_PER_SESSION, Schema};
use crate::{Partition, WorkloadKind};

const DEFAULT_REPORT_COUNT: u64 = 1_000_000;
const DEFAULT_PREPARED_REPORT_COUNT: u64 = 12_000_000;
const DEFAULT_STALL_TIMEOUT_S: u32 = 120;
/// The evening peak of the reference fleet, in reports per second.
const PEAK_RATE: f64 = 90_000.0;
const MIN_RATE: f64 = 0.01;
const MAX_THREAD_COUNT: usize = 1024;
const MAX_CONNECTION_COUNT: usize = 65_535;

/// The parameters of a simulation.
#[derive(Clone, Debug, Args, Serialize)]
pub struct SimulationOptions {
    /// Distribution of the measurements.
    #[arg(long, value_enum, value_name = "NAME", default_value_t)]
    pub workload: WorkloadKind,
    /// Use the workload's variant in which each attribute with up to 256 values is an enumeration.
    #[arg(long = "enumerate")]
    pub is_enumerated: bool,
    /// Number of distinct reports. They are one week of a fleet of N / 175 clients.
    #[arg(long = "reports", value_name = "N", default_value_t = DEFAULT_REPORT_COUNT)]
    pub report_count: u64,
    /// How reports reach the cluster [default: direct for `simulate`; mixing for `catalog` and for
    /// `benchmark`, unless
    /// an option needs the direct path]
    #[arg(long, value_enum, value_name = "PATH")]
    pub path: Option<DeliveryPath>,
    /// Send only an epoch's first day, of N / 25 clients. Every prefix then needs an evaluation.
    #[arg(long = "first-day")]
    pub is_first_day: bool,
    /// After the first day, the sessions arrive at 15 times --rate, and each day has new values in
    /// every metric. Only on a path through relays.
    #[arg(
        long = "release-day",
        requires = "rate",
        conflicts_with = "is_first_day"
    )]
    pub is_release_day: bool,
    /// Use the relays of the nearest region, as with DNS names that follow the client's location
    /// and need 30 s to fail over. By default, each session selects any relay.
    #[arg(long = "geographic-dns", conflicts_with = "has_real_clients")]
    pub has_geographic_dns: bool,
    /// Through relays, query a sample of the values until they are published, and report that lag.
    /// The queries cost the nodes CPU time. The epoch must be empty.
    #[arg(long = "reveal-lag")]
    pub has_reveal_probes: bool,
    /// Run instances of the shipped client, which needs 20 times the CPU. Only with --path mixing.
    #[arg(long = "real-clients")]
    pub has_real_clients: bool,
    /// Reports per request. Above 1, the batch endpoint is used.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub batch_size: usize,
    /// Reports per second that this process offers, in an open loop [default: through relays
    /// 90000, or less on a machine that is too small; directly, as many as the cluster accepts]
    #[arg(long, value_name = "R")]
    pub rate: Option<f64>,
    /// Seed of the fleet [default: random]
    #[arg(long, value_name = "S", default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Source of the OPRF outputs.
    #[arg(long, value_enum, value_name = "SOURCE", default_value_t)]
    pub randomness: RandomnessMode,
    /// Additional copies of earlier reports to send, as a fraction of the distinct reports.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub replay_fraction: f64,
    /// Threads that seal reports. Up to as many others send them.
    #[arg(long = "threads", value_name = "N", default_value_t = get_default_thread_count())]
    pub thread_count: usize,
    /// Maximum concurrent requests per collector [default: from the batch size and the rate]
    #[arg(long = "connections", value_name = "N")]
    pub connection_count: Option<usize>,
    /// Open a new connection for each request, without TLS session resumption.
    #[arg(long)]
    pub no_keep_alive: bool,
    /// Fail after the cluster has made no progress for this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_STALL_TIMEOUT_S)]
    pub stall_timeout_s: u32,
    /// Through relays, the most reports whose requests are computed ahead and kept in memory.
    #[arg(long = "prepared-reports", value_name = "N", default_value_t = DEFAULT_PREPARED_REPORT_COUNT)]
    pub prepared_report_count: u64,
    /// Send each simulated client's own address in this header, for servers on other machines
    /// whose `rate_limit.client_address_header` names it.
    #[arg(long, value_name = "NAME", conflicts_with = "has_real_clients")]
    #[serde(skip)]
    pub address_header: Option<HeaderName>,
    /// Real clients run for the whole next epoch, record at random times, and never flush.
    #[arg(skip)]
    pub is_all_day: bool,
    /// Through relays, the sessions are timed so that the current epoch ends after their third day.
    #[arg(skip)]
    pub has_rollover: bool,
    /// The clients have the addresses of the regions that `benchmark` emulates.
    #[arg(skip)]
    pub has_regions: bool,
    /// The clients that this process simulates, and the metrics that it verifies.
    #[arg(skip)]
    pub partition: Partition,
    /// The epoch of every report. By default, a whole fleet follows the clock into the next epoch
    /// and a partition stays in the epoch in which it starts.
    #[arg(skip)]
    pub epoch: Option<Epoch>,
    /// The Unix time of the first session, on a path through relays.
    #[arg(skip)]
    pub start_unix_s: Option<u64>,
    /// Skips reading the rows that the epoch already has. Verification then assumes none.
    #[arg(skip)]
    pub skip_baseline: bool,
}

/// How reports reach the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum DeliveryPath {
    /// Each client uploads a day's reports to a mixing relay, and evaluates its own prefixes.
    Mixing,
    /// Each report is a request to a standard Oblivious HTTP relay, on one connection per session.
    Oblivious,
    /// The same with a connection per request, as in the clients of version 0.1.
    ObliviousUnpooled,
    /// To the collectors, on connections and with randomness that all clients share.
    Direct,
}

impl fmt::Display for DeliveryPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value().expect("no variant is skipped");
        formatter.write_str(value.get_name())
    }
}

/// The source of the OPRF outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum RandomnessMode {
    /// The randomness service, with verified proofs and a cache shared by all clients.
    #[default]
    Service,
    /// A local hash with a fixed key. Collectors and storage nodes do the same work.
    KeyedHash,
}

impl Default for SimulationOptions {
    fn default() -> Self {
        Self {
            workload: WorkloadKind::default(),
            is_enumerated: false,
            report_count: DEFAULT_REPORT_COUNT,
            path: None,
            is_first_day: false,
            is_release_day: false,
            has_geographic_dns: false,
            has_reveal_probes: false,
            has_real_clients: false,
            batch_size: 1,
            rate: None,
            seed: 0,
            randomness: RandomnessMode::default(),
            replay_fraction: 0.0,
            thread_count: get_default_thread_count(),
            connection_count: None,
            no_keep_alive: false,
            stall_timeout_s: DEFAULT_STALL_TIMEOUT_S,
            prepared_report_count: DEFAULT_PREPARED_REPORT_COUNT,
            address_header: None,
            is_all_day: false,
            has_rollover: false,
            has_regions: false,
            partition: Partition::default(),
            epoch: None,
            start_unix_s: None,
            skip_baseline: false,
        }
    }
}

impl SimulationOptions {
    /// Returns an error that names the first parameter that is out of range.
    pub fn validate(&self) -> Result<()> {
        let report_size_bytes = self.get_schema().max_report_size_bytes();
        let max_batch_size = MAX_BATCH_SIZE_BYTES / (size_of::<u16>() + report_size_bytes);
        let counts = [
            ("--reports", self.report_count, MAX_REPORT_COUNT),
            (
                "--prepared-reports",
                self.prepared_report_count,
                MAX_REPORT_COUNT,
            ),
            (
                "--batch-size",
                self.batch_size as u64,
                max_batch_size as u64,
            ),
            (
                "--threads",
                self.thread_count as u64,
                MAX_THREAD_COUNT as u64,
            ),
            (
                "--connections",
                self.connection_count.unwrap_or(1) as u64,
                MAX_CONNECTION_COUNT as u64,
            ),
            (
                "--stall-timeout-s",
                self.stall_timeout_s.into(),
                u32::MAX.into(),
            ),
        ];
        for (name, count, max_count) in counts {
            ensure!(
                (1..=max_count).contains(&count),
                "{name} is {count}, expected 1 to {max_count}"
            );
        }
        if let Some(rate) = self.rate {
            ensure!(
                rate.is_finite() && rate >= MIN_RATE,
                "--rate is {rate}, expected a finite number of at least {MIN_RATE}"
            );
        }
        let fraction = self.replay_fraction;
        ensure!(
            (0.0..=1.0).contains(&fraction),
            "--replay-fraction is {fraction}, expected 0 to 1"
        );
        let path = self.get_path();
        if let Some(name) = self.find_direct_option() {
            ensure!(
                path == DeliveryPath::Direct,
                "--path is {path}, but {name} needs direct"
            );
        }
        if self.has_named_schedules() {
            ensure!(
                path == DeliveryPath::Mixing,
                "--path is {path}, but --workload {} needs mixing for its schedules",
                self.workload
            );
            ensure!(
                !self.has_rollover && !self.is_all_day && self.epoch.is_none(),
                "--workload {} has several schedules, which excludes --rollover-after-s, --all-day and --epoch",
                self.workload
            );
        }
        ensure!(
            !self.has_real_clients || path == DeliveryPath::Mixing,
            "--path is {path}, but --real-clients needs mixing"
        );
        ensure!(
            !self.has_rollover
                || path == DeliveryPath::Direct
                || !(self.has_real_clients || self.is_first_day),
            "--path is {path}, where --rollover-after-s excludes --first-day and --real-clients"
        );
        for (name, is_given) in [
            ("--start-at", self.start_unix_s.is_some()),
            ("--release-day", self.is_release_day),
            ("--geographic-dns", self.has_geographic_dns),
            ("--reveal-lag", self.has_reveal_probes),
            ("--regions", self.has_regions),
        ] {
            ensure!(
                !is_given || path != DeliveryPath::Direct,
                "--path is direct, but {name} needs a path through relays"
            );
        }
        for (name, is_given) in [
            ("--release-day", self.is_release_day),
            ("--reveal-lag", self.has_reveal_probes),
        ] {
            ensure!(
                !is_given || !(self.has_rollover || self.is_all_day),
                "{name} excludes --rollover-after-s and --all-day"
            );
        }
        Ok(())
    }

    /// Returns the chosen path. The default is direct, if the workload allows it.
    pub fn get_path(&self) -> DeliveryPath {
        self.path.unwrap_or(match self.has_named_schedules() {
            true => DeliveryPath::Mixing,
            false => DeliveryPath::Direct,
        })
    }

    fn has_named_schedules(&self) -> bool {
        self.get_schema().schedule_names.len() > 1
    }

    /// Returns the name of a given option that only the direct path has.
    pub fn find_direct_option(&self) -> Option<&'static str> {
        let options = [
            ("--batch-size", self.batch_size != 1),
            ("--randomness", self.randomness != RandomnessMode::default()),
            ("--replay-fraction", self.replay_fraction != 0.0),
            ("--connections", self.connection_count.is_some()),
            ("--no-keep-alive", self.no_keep_alive),
        ];
        options
            .into_iter()
            .find_map(|(name, is_given)| is_given.then_some(name))
    }

    /// Returns the metrics that a cluster must register to accept the simulation.
    pub fn get_metrics(&self) -> &'static [Metric] {
        &self.get_schema().metrics
    }

    pub(crate) fn get_schema(&self) -> &'static Schema {
        self.workload.get_schema(self.is_enumerated)
    }

    pub(crate) fn get_day_count(&self) -> u64 {
        if self.is_first_day {
            1
        } else {
            REPORTS_PER_CLIENT / REPORTS_PER_SESSION
        }
    }

    /// Returns the reports per second on a path through relays. An overloaded server makes clients
    /// hedge, so the default leaves a third of a machine idle that runs clients and servers.
    pub fn get_session_path_rate(&self) -> f64 {
        const EVALUATION_COST_US: f64 = 40.0;
        let base_cost_us = match self.get_path() {
            _ if self.has_real_clients => 1500.0,
            DeliveryPath::Oblivious => 350.0,
            DeliveryPath::ObliviousUnpooled => 1400.0,
            DeliveryPath::Mixing | DeliveryPath::Direct => 110.0,
        };
        let has_new_prefixes = self.is_first_day
            || matches!(self.workload, WorkloadKind::Deep | WorkloadKind::Catalog);
        let evaluation_count = if has_new_prefixes {
            self.get_schema().max_depth()
        } else {
            1
        };
        let cost_us = base_cost_us + EVALUATION_COST_US * evaluation_count as f64;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let sustainable_rate = (core_count as f64 * 2.0 / 3.0 * 1e6 / cost_us).round();
        self.rate.unwrap_or(PEAK_RATE.min(sustainable_rate))
    }

    pub(crate) fn stall_timeout(&self) -> Duration {
        Duration::from_secs(self.stall_timeout_s.into())
    }
}

fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(2, |count| count.get().clamp(2, 16))
}
