//! Measures the simulator's own CPU time per report, against a collector that discards reports.
//!
//! `cargo run --release -p asterism-simulator --example generator_speed -- --batch-size 1000`

#[path = "../tests/mock_cluster/mod.rs"]
mod mock_cluster;

use asterism_protocol::ReportStatus;
use asterism_simulator::{RandomnessMode, SimulationOptions, run_simulation};
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: SimulationOptions,
    /// Send one of this many partitions.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    partition_count: u16,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        mut options,
        partition_count,
    } = Arguments::parse();
    options.randomness = RandomnessMode::KeyedHash;
    options.partition = format!("0/{partition_count}")
        .parse()
        .map_err(anyhow::Error::msg)?;
    let url = mock_cluster::start_collector(|_| ReportStatus::Accepted);
    let cluster = mock_cluster::create_cluster_file(vec![url]);
    // The collector runs on this thread, and the simulator on all others.
    let (process_start, collector_start) = (ProcessTime::now(), ThreadTime::now());
    let summary = run_simulation(&cluster, &options, Default::default())
        .await?
        .summary;
    let cpu_time = process_start.elapsed() - collector_start.elapsed();
    let cpu_us = cpu_time.as_micros() as f64 / summary.acknowledged_count as f64;
    println!("{summary}\n{cpu_us:.2} µs of simulator CPU per report");
    Ok(())
}
