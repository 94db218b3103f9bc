//! Measures the CPU time of one replica of every shard over a cold epoch, on a real disk.
//!
//! Run `cargo run --release -p asterism-shard --example shard_benchmark -- girasol`. All shards run on
//! the main thread. Sealing and the collector's work are not measured.

#[path = "../../tests/state_machine/collector.rs"]
mod collector;
mod workload;

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_shard::{LocalReplica, LocalShards, ShardId, ShardIdentity};
use asterism_storage::{MemoryBudget, OsDisk};
use bytes::Bytes;
use clap::Parser;
use cpu_time::ThreadTime;

use self::collector::{Collector, HASH_KEY};
use self::workload::{EPOCH, ReportGenerator, Workload};

const GENERATOR_THREAD_COUNT: usize = 6;
const INTAKE_REPORT_COUNT: usize = 500;
const CHECKPOINT_LOG_BYTES: u64 = 64 << 20;

/// The allocator of the `asterism` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Parser)]
struct Options {
    workload: Workload,
    #[arg(long, default_value_t = 10_000_000)]
    reports: u64,
    #[arg(long, default_value_t = 6)]
    shards: u16,
    /// Reports between two exchanges, over all shards. 4500 is 90,000 per second at 50 ms.
    #[arg(long, default_value_t = 4500)]
    reports_per_exchange: u64,
    #[arg(long, default_value_t = 2048)]
    memory_mib: usize,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(OsDisk::new(directory.path())?);
    let budget = MemoryBudget::new(options.memory_mib << 20);
    let create_replica = |shard| {
        let identity = ShardIdentity {
            epoch: EPOCH,
            shard,
            shard_count: options.shards,
            hash_key: HASH_KEY,
        };
        LocalReplica::new(identity, disk.clone(), budget.clone())
    };
    let mut shards = LocalShards::from_replicas(
        (0..options.shards)
            .map(ShardId)
            .map(create_replica)
            .collect(),
    );
    let durations = run_epoch(&mut shards, options)?;

    let counters = shards.sum_counters();
    println!("{counters:?}");
    ensure!(
        counters.accepted == options.reports
            && counters.counted + counters.sealed == options.reports
    );
    ensure!(
        counters.invalid_layers + counters.failed_recoveries + counters.malformed_messages == 0
    );
    let log_bytes: u64 = shards
        .replicas
        .iter()
        .map(|replica| replica.log_bytes)
        .sum();
    println!(
        "log: {} B per report; memory: {} MiB",
        log_bytes / options.reports,
        budget.get_used_bytes() >> 20
    );
    measure_restart(&mut shards);
    let total = durations.iter().sum();
    for (name, duration) in ["intake", "exchange", "maintenance", "checkpoint"]
        .into_iter()
        .zip(durations)
        .chain([("total", total)])
    {
        println!(
            "{name}: {} ns per report",
            duration.as_nanos() / u128::from(options.reports)
        );
    }
    Ok(())
}

/// Returns the CPU time of intakes, exchanges, maintenance and checkpoints.
fn run_epoch(shards: &mut LocalShards, options: Options) -> Result<[Duration; 4]> {
    let metrics = options.workload.build_metrics();
    let report_bytes = metrics[0].report_size_bytes();
    shards.define_metrics(&metrics);
    let mut collector = Collector::new(&metrics);
    let mut intake_shards = (0..options.shards).map(ShardId).cycle();
    let mut checkpointed_bytes = vec![0; shards.replicas.len()];
    let [mut intake, mut exchange, mut maintenance, mut checkpoint] = [Duration::ZERO; 4];
    for reports in generate_rounds(options) {
        let payloads = encode_intakes(&mut collector, &reports, report_bytes);
        for (payload, shard) in payloads.into_iter().zip(&mut intake_shards) {
            add_cpu_time(&mut intake, || shards.apply_intake(shard, payload));
        }
        add_cpu_time(&mut exchange, || shards.run_exchange_round());
        for (index, replica) in shards.replicas.iter_mut().enumerate() {
            while add_cpu_time(&mut maintenance, || replica.shard.run_maintenance())? {}
            if replica.log_bytes >= checkpointed_bytes[index] + CHECKPOINT_LOG_BYTES {
                checkpointed_bytes[index] = replica.log_bytes;
                add_cpu_time(&mut checkpoint, || replica.commit_checkpoint());
            }
            collector.poll_keys(index, &mut replica.shard, u32::MAX);
        }
    }
    add_cpu_time(&mut exchange, || shards.close_epoch());
    add_cpu_time(&mut checkpoint, || {
        shards
            .replicas
            .iter_mut()
            .for_each(LocalReplica::commit_checkpoint)
    });
    Ok([intake, exchange, maintenance, checkpoint])
}

/// Runs the collector on another thread, so that a profile of the main thread shows only the shards.
fn encode_intakes(collector: &mut Collector, reports: &[u8], report_bytes: usize) -> Vec<Bytes> {
    let payloads = reports
        .chunks(INTAKE_REPORT_COUNT * report_bytes)
        .map(|reports| {
            reports
                .chunks(report_bytes)
                .for_each(|report| collector.append_report(report));
            collector.intake.take_payload()
        });
    std::thread::scope(|scope| scope.spawn(|| payloads.collect()).join())
        .expect("the collector panicked")
}

fn measure_restart(shards: &mut LocalShards) {
    let [mut reopen, mut results] = [Duration::ZERO; 2];
    let mut result_bytes = 0;
    for replica in &mut shards.replicas {
        add_cpu_time(&mut reopen, || replica.reopen_checkpoint());
        result_bytes += add_cpu_time(&mut results, || replica.write_results()).size_bytes();
    }
    println!("reopen: {reopen:.1?}; sort and write results: {results:.1?}, {result_bytes} B");
}

/// Returns the concatenated reports of each exchange interval, sealed by background threads.
fn generate_rounds(options: Options) -> impl Iterator<Item = Vec<u8>> {
    let Options {
        workload,
        reports: report_count,
        reports_per_exchange,
        ..
    } = options;
    let spawn_generator = |thread_index| {
        let (sender, receiver) = sync_channel(1);
        std::thread::spawn(move || {
            let mut generator = ReportGenerator::new(workload, report_count);
            let starts = (0..report_count).step_by(reports_per_exchange as usize);
            starts
                .skip(thread_index)
                .step_by(GENERATOR_THREAD_COUNT)
                .try_for_each(|start| {
                    let mut reports = Vec::new();
                    for report_index in start..report_count.min(start + reports_per_exchange) {
                        generator.append_report(report_index, &mut reports);
                    }
                    sender.send(reports)
                })
        });
        receiver
    };
    let receivers: Vec<_> = (0..GENERATOR_THREAD_COUNT).map(spawn_generator).collect();
    (0..).map_while(move |round| receivers[round % GENERATOR_THREAD_COUNT].recv().ok())
}

fn add_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = ThreadTime::now();
    let result = operation();
    *total += start.elapsed();
    result
}
