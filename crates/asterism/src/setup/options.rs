//! The parameters of a new cluster. They are also the arguments of `init`.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use asterism_protocol::{
    DEFAULT_THRESHOLD, EpochSchedule, MAX_THRESHOLD, MIN_THRESHOLD, NamedSchedule, Schedule,
    Schedules,
};
use clap::{Args, Parser, value_parser};

use super::{BucketOptions, Host, LogLocation};

const MAX_PROCESS_COUNT: i64 = 1000;
/// Each epoch keeps its Raft groups and files until its grace period ends.
const MAX_GRACE_EPOCH_COUNT: u64 = 120;

#[derive(Parser)]
pub struct ClusterOptions {
    /// Nodes on this machine. Each is a collector and a storage node.
    #[arg(long = "nodes", value_name = "N", default_value_t = 3, conflicts_with = "hosts", value_parser = value_parser!(u16).range(1..=MAX_PROCESS_COUNT))]
    pub node_count: u16,
    /// Additional collector-only nodes on this machine.
    #[arg(long = "collector-nodes", value_name = "N", default_value_t = 0, conflicts_with = "hosts", value_parser = value_parser!(u16).range(..=MAX_PROCESS_COUNT))]
    pub collector_count: u16,
    /// Randomness replicas on this machine.
    #[arg(long = "randomness-nodes", value_name = "N", default_value_t = 2, conflicts_with = "randomness_hosts", value_parser = value_parser!(u16).range(1..=MAX_PROCESS_COUNT))]
    pub replica_count: u16,
    /// Mixing relays on this machine: 0, or at least 2.
    #[arg(long = "relays", value_name = "N", default_value_t = 3, conflicts_with_all = ["hosts", "relay_hosts"], value_parser = value_parser!(u16).range(..=64))]
    pub relay_count: u16,
    /// TOML file of `[[metric]]` tables [default: the metrics of the reference workloads]
    #[arg(long = "metrics", value_name = "FILE")]
    pub metrics_path: Option<PathBuf>,
    /// First of at most 100 ports on each host.
    #[arg(long, value_name = "P", default_value_t = 7400)]
    pub base_port: u16,
    #[command(flatten)]
    pub schedule: ScheduleOptions,
    /// Lowest threshold that a metric may have.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_THRESHOLD, value_parser = value_parser!(u16).range(i64::from(MIN_THRESHOLD)..=i64::from(MAX_THRESHOLD)))]
    pub minimum_threshold: u16,
    /// Replicas per shard, 3, 5, 7 or 9. Required above 5 storage nodes [default: one on each node, but 3 on four nodes]
    #[arg(long, value_name = "N")]
    pub replication_factor: Option<u8>,
    /// Shards per epoch [default: derived from the number of storage nodes]
    #[arg(long, value_name = "N")]
    pub shard_count: Option<u16>,
    /// Run no collector on the storage nodes.
    #[arg(long)]
    pub storage_only: bool,
    /// Use HTTPS on loopback too. Every other address always has it.
    #[arg(long)]
    pub tls: bool,
    /// A TOML assignment for every node's config.toml, such as cluster.memory_budget_mib=512.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub assignments: Vec<String>,

    /// One host for each node, instead of --nodes.
    #[arg(
        long,
        value_name = "HOST,...",
        value_delimiter = ',',
        help_heading = "Separate machines"
    )]
    pub hosts: Vec<Host>,
    /// One host for each collector-only node.
    #[arg(
        long,
        value_name = "HOST,...",
        value_delimiter = ',',
        requires = "hosts",
        help_heading = "Separate machines"
    )]
    pub collector_hosts: Vec<Host>,
    /// One host for each randomness replica.
    #[arg(
        long,
        value_name = "HOST,...",
        value_delimiter = ',',
        help_heading = "Separate machines"
    )]
    pub randomness_hosts: Vec<Host>,
    /// One host for each mixing relay.
    #[arg(
        long,
        value_name = "HOST,...",
        value_delimiter = ',',
        requires = "hosts",
        help_heading = "Separate machines"
    )]
    pub relay_hosts: Vec<Host>,
    /// Failure domains of the nodes, in node order. A shorter list repeats.
    #[arg(
        long,
        value_name = "ZONE,...",
        value_delimiter = ',',
        help_heading = "Separate machines"
    )]
    pub zones: Vec<String>,
    /// Failure domains of the relays, in relay order: three or more. A shorter list repeats.
    #[arg(
        long,
        value_name = "ZONE,...",
        value_delimiter = ',',
        help_heading = "Separate machines"
    )]
    pub relay_zones: Vec<String>,
    /// The randomness.json of a service that another party runs. It also fixes the epochs.
    #[arg(
        long = "randomness-service",
        value_name = "FILE",
        help_heading = "Separate machines"
    )]
    #[arg(conflicts_with_all = ["replica_count", "randomness_hosts", "ScheduleOptions"])]
    pub randomness_service_path: Option<PathBuf>,

    /// The store of the report log: s3://BUCKET/PREFIX, or a directory that every node mounts.
    /// Required with --hosts [default: D/report-log]
    #[arg(long = "report-log", value_name = "URL", help_heading = "Report log")]
    pub report_log_url: Option<String>,
    #[command(flatten)]
    pub bucket: BucketOptions,
}

impl ClusterOptions {
    pub fn parse_log_location(&self) -> Result<LogLocation> {
        let url = self.report_log_url.as_deref();
        LogLocation::parse_url(url, &self.bucket, self.hosts.is_empty(), "--report-log")
    }
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self::parse_from(["init"])
    }
}

#[derive(Args)]
pub struct ScheduleOptions {
    /// Length of an epoch, such as 90s, 12h or 7d.
    #[arg(long = "epoch-length", value_name = "DURATION", default_value = "7d", value_parser = parse_seconds::<1>)]
    pub length_s: u64,
    /// How long after its end an epoch accepts late reports, at most 120 epochs [default: 24h, or that limit]
    #[arg(long = "grace-period", value_name = "DURATION", value_parser = parse_seconds::<0>)]
    pub grace_period_s: Option<u64>,
    /// Unix time in seconds at which epoch 0 starts. The default is a Monday, 00:00 UTC.
    #[arg(long = "epoch-origin", value_name = "UNIX_TIME", default_value_t = EpochSchedule::default().origin_s)]
    #[arg(value_parser = value_parser!(u64).range(..=u64::from(u32::MAX)))]
    pub origin_s: u64,
    /// A further schedule, such as daily=1d or monthly=month/48h. GRACE defaults to the grace period. Repeatable.
    #[arg(long = "schedule", value_name = "NAME=LENGTH[/GRACE]")]
    pub named_schedules: Vec<ScheduleArgument>,
}

/// A named schedule on the command line.
#[derive(Clone)]
pub struct ScheduleArgument {
    name: String,
    length_s: u64,
    grace_period_s: Option<u64>,
}

impl FromStr for ScheduleArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, durations) = text
            .split_once('=')
            .context("expected NAME=LENGTH[/GRACE], where LENGTH is a duration or \"month\"")?;
        let (length, grace_period) = durations
            .split_once('/')
            .map_or((durations, None), |(length, grace)| (length, Some(grace)));
        Ok(Self {
            name: name.to_owned(),
            length_s: match length {
                "month" => Schedule::CALENDAR_MONTH,
                _ => parse_seconds::<1>(length)?,
            },
            grace_period_s: grace_period.map(parse_seconds::<0>).transpose()?,
        })
    }
}

impl ScheduleArgument {
    /// Returns the schedule after the `known` ones. Its default grace period shrinks to the limit.
    pub fn to_schedule(&self, known: Schedules<'_>) -> Result<NamedSchedule> {
        let default_s = known.find(None).map_or(0, |default| default.grace_period_s);
        let max_grace_period_s = match self.length_s {
            Schedule::CALENDAR_MONTH => u64::MAX,
            length_s => MAX_GRACE_EPOCH_COUNT * length_s,
        };
        let grace_period_s = self
            .grace_period_s
            .unwrap_or(default_s.min(max_grace_period_s));
        ensure!(
            grace_period_s <= max_grace_period_s,
            "schedule {} has a grace period of {grace_period_s}s, expected at most {MAX_GRACE_EPOCH_COUNT} times its length, which is {max_grace_period_s}s",
            self.name
        );
        Ok(known.create_named(&self.name, self.length_s, grace_period_s)?)
    }
}

impl ScheduleOptions {
    pub fn to_named_schedules(&self) -> Result<Vec<NamedSchedule>> {
        let (default, mut named) = (self.to_schedule()?, Vec::new());
        for argument in &self.named_schedules {
            named.push(argument.to_schedule(Schedules::new(default, &named))?);
        }
        Schedules::new(default, &named).validate()?;
        Ok(named)
    }

    /// The default grace period shrinks to the limit, but an explicit one must be within it.
    pub fn to_schedule(&self) -> Result<EpochSchedule> {
        let max_grace_period_s = MAX_GRACE_EPOCH_COUNT * self.length_s;
        let default_s = EpochSchedule::default()
            .grace_period_s
            .min(max_grace_period_s);
        let grace_period_s = self.grace_period_s.unwrap_or(default_s);
        ensure!(
            grace_period_s <= max_grace_period_s,
            "--grace-period is {grace_period_s}s, expected at most {MAX_GRACE_EPOCH_COUNT} times --epoch-length, which is {max_grace_period_s}s"
        );
        Ok(EpochSchedule {
            origin_s: self.origin_s,
            length_s: self.length_s,
            grace_period_s,
        })
    }
}

/// Parses a duration with a unit, or a number of seconds.
fn parse_seconds<const MINIMUM: u64>(text: &str) -> Result<u64> {
    const MAX_DAY_COUNT: u64 = 3650;
    let duration = text
        .parse()
        .map(std::time::Duration::from_secs)
        .or_else(|_| crate::input::parse_duration(text))?;
    ensure!(
        duration.subsec_nanos() == 0
            && (MINIMUM..=MAX_DAY_COUNT * 86_400).contains(&duration.as_secs()),
        "expected whole seconds from {MINIMUM}s to {MAX_DAY_COUNT}d"
    );
    Ok(duration.as_secs())
}
