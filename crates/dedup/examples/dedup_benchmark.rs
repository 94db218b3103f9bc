//! Measures one replica's index on a real disk, checkpoints and merges included, and verifies every
//! answer.
//!
//! `cargo run --release -p asterism-dedup --example dedup_benchmark -- --help`

use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_dedup::DedupIndex;
use asterism_storage::{FileId, FileSet, MemoryBudget, OsDisk, Result};
use clap::Parser;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

const BATCH_SIZE: u64 = 1000;
const BATCHES_PER_CHECKPOINT: u64 = 1000;

#[derive(Parser)]
struct Options {
    /// Number of entries, in millions.
    #[arg(long, default_value_t = 100)]
    entry_millions: u64,
    /// Number of slots that the entries traverse in order.
    #[arg(long, default_value_t = 168)]
    slot_count: u8,
    /// Number of consecutive slots that receive entries at the same time.
    #[arg(long, default_value_t = 1)]
    concurrent_slot_count: u8,
    /// Percentage of the new IDs that carry a uniformly random earlier slot.
    #[arg(long, default_value_t = 0)]
    late_percent: u32,
    /// Percentage of the entries that repeat a uniformly random earlier entry.
    #[arg(long, default_value_t = 0)]
    replay_percent: u32,
    /// Memory budget. The default is a twelfth of 4 GiB.
    #[arg(long, default_value_t = 341)]
    budget_mib: usize,
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let directory = tempfile::tempdir()?;
    let files = FileSet::open(
        Arc::new(OsDisk::new(directory.path())?),
        "replica".into(),
        &[],
    )?;
    let budget = MemoryBudget::new(options.budget_mib << 20);
    let mut index = DedupIndex::open(files.clone(), &budget, None)?;
    let id_count = run_workload(&options, &mut index, &files, &budget)?;
    let (state, file_ids) = commit_checkpoint(&mut index, &files)?;
    drop(index);

    let start = Instant::now();
    DedupIndex::open(files.clone(), &budget, Some(&state))?;
    let open_duration = start.elapsed();
    let mut size_bytes = 0;
    for &file_id in &file_ids {
        size_bytes += directory
            .path()
            .join(FileSet::get_path(files.directory(), file_id))
            .metadata()?
            .len();
    }
    println!(
        "{:.2} B per ID in {} files, opened in {open_duration:.1?}",
        size_bytes as f64 / id_count as f64,
        file_ids.len()
    );
    Ok(())
}

/// Returns the number of distinct IDs. The CPU time includes generating them.
fn run_workload(
    options: &Options,
    index: &mut DedupIndex,
    files: &FileSet,
    budget: &MemoryBudget,
) -> Result<u64> {
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut entries, mut expected, mut is_new) = (Vec::new(), Vec::new(), Vec::new());
    let (mut id_count, mut peak_bytes, mut max_insert_duration) = (0, 0, Duration::ZERO);
    let batch_count = options.entry_millions * 1_000_000 / BATCH_SIZE;
    let mut cpu_times_ns = vec![read_cpu_time_ns()];
    for batch_number in 1..=batch_count {
        entries.clear();
        expected.clear();
        for _ in 0..BATCH_SIZE {
            let is_replay = id_count > 0 && rng.random_range(0..100) < options.replay_percent;
            let id_index = if is_replay {
                rng.random_range(0..id_count)
            } else {
                id_count
            };
            entries.push(generate_entry(options, id_index));
            expected.push(!is_replay);
            id_count += u64::from(!is_replay);
        }
        let start = Instant::now();
        index.insert_batch(&entries, &mut is_new)?;
        max_insert_duration = max_insert_duration.max(start.elapsed());
        assert_eq!(is_new, expected);
        peak_bytes = peak_bytes.max(budget.get_used_bytes());
        if batch_number % BATCHES_PER_CHECKPOINT == 0 {
            commit_checkpoint(index, files)?;
            while index.run_maintenance()? {}
        }
        if batch_number % (batch_count / 10) == 0 {
            cpu_times_ns.push(read_cpu_time_ns());
        }
    }
    let costs_ns: Vec<_> = cpu_times_ns
        .windows(2)
        .map(|pair| (pair[1] - pair[0]) / (batch_count / 10 * BATCH_SIZE))
        .collect();
    println!(
        "{} ns of CPU per entry, by tenth {costs_ns:?}",
        costs_ns.iter().sum::<u64>() / 10
    );
    println!(
        "peak memory {} MiB, slowest batch {max_insert_duration:.1?}",
        peak_bytes >> 20
    );
    Ok(id_count)
}

fn generate_entry(options: &Options, id_index: u64) -> (u8, [u8; 12]) {
    let mut rng = SmallRng::seed_from_u64(id_index);
    let [report_id @ .., _, _, _, _] = rng.random::<u128>().to_le_bytes();
    let first_slot =
        (id_index * u64::from(options.slot_count) / (options.entry_millions * 1_000_000)) as u8;
    let slot = if rng.random_range(0..100) < options.late_percent {
        rng.random_range(0..=first_slot)
    } else {
        first_slot.saturating_add(rng.random_range(0..options.concurrent_slot_count))
    };
    (slot, report_id)
}

fn commit_checkpoint(index: &mut DedupIndex, files: &FileSet) -> Result<(Vec<u8>, Vec<FileId>)> {
    let (state, file_ids) = index.write_checkpoint()?;
    files.sync()?;
    files.commit(&file_ids)?;
    Ok((state, file_ids))
}

fn read_cpu_time_ns() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
