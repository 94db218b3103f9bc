//! The parameters of a simulation. They are also the command-line arguments.

use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_protocol::{Epoch, MAX_BATCH_SIZE_BYTES};
use clap::{Args, ValueEnum};
use serde::Serialize;

use crate::workload::MAX_REPORT_COUNT;
use crate::{Partition, WorkloadKind};

const DEFAULT_REPORT_COUNT: u64 = 1_000_000;
const DEFAULT_STALL_TIMEOUT_S: u32 = 120;
const MIN_RATE: f64 = 0.01;
const MAX_THREAD_COUNT: usize = 1024;
const MAX_CONNECTION_COUNT: usize = 65_535;

/// The parameters of a simulation.
#[derive(Clone, Debug, Args, Serialize)]
pub struct SimulationOptions {
    /// Distribution of the measurements.
    #[arg(long, value_enum, value_name = "NAME", default_value_t)]
    pub workload: WorkloadKind,
    /// Number of distinct reports. They are one week of a fleet of N / 175 clients.
    #[arg(long = "reports", value_name = "N", default_value_t = DEFAULT_REPORT_COUNT)]
    pub report_count: u64,
    /// Reports per request. Above 1, the batch endpoint is used.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub batch_size: usize,
    /// Reports per second that this process offers, in an open loop [default: as many as the
    /// cluster accepts]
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
    /// The clients that this process simulates, and the metrics that it verifies.
    #[arg(skip)]
    pub partition: Partition,
    /// The epoch of every report. By default, a whole fleet follows the clock into the next epoch
    /// and a partition stays in the epoch in which it starts.
    #[arg(skip)]
    pub epoch: Option<Epoch>,
    /// Skips reading the rows that the epoch already has. Verification then assumes none.
    #[arg(skip)]
    pub skip_baseline: bool,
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
            report_count: DEFAULT_REPORT_COUNT,
            batch_size: 1,
            rate: None,
            seed: 0,
            randomness: RandomnessMode::default(),
            replay_fraction: 0.0,
            thread_count: get_default_thread_count(),
            connection_count: None,
            no_keep_alive: false,
            stall_timeout_s: DEFAULT_STALL_TIMEOUT_S,
            partition: Partition::default(),
            epoch: None,
            skip_baseline: false,
        }
    }
}

impl SimulationOptions {
    /// Returns an error that names the first parameter that is out of range.
    pub fn validate(&self) -> Result<()> {
        let report_size_bytes = self.workload.get_schema().metrics[0].report_size_bytes();
        let max_batch_size = MAX_BATCH_SIZE_BYTES / (size_of::<u16>() + report_size_bytes);
        let counts = [
            ("--reports", self.report_count, MAX_REPORT_COUNT),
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
        Ok(())
    }

    pub(crate) fn stall_timeout(&self) -> Duration {
        Duration::from_secs(self.stall_timeout_s.into())
    }
}

fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(2, |count| count.get().clamp(2, 16))
}
