//! Measures one sealed store on a real disk, and verifies every answer.
//!
//! `cargo run --release -p asterism-sealed-store --example sealed_store_benchmark -- --help`

mod system;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use asterism_sealed_store::{GroupKey, RecordBuffer, SealedStore};
use asterism_storage::{FileSet, MemoryBudget, OsDisk};
use clap::Parser;

use crate::system::{Timer, evict_files, get_directory_bytes, read_io_counter};
use crate::workload::{Insert, Shape, THRESHOLD, Workload, derive_key};

const PREFETCH_DISTANCE: usize = 8;
const COLD_REVEAL_COUNT: usize = 2000;

#[derive(Parser)]
struct Arguments {
    /// The distribution of groups and record sizes.
    #[arg(long, value_enum, default_value = "deep")]
    workload: Shape,
    /// The reports of this shard. The last 2% are reserved for reveals from a cold page cache.
    #[arg(long, default_value_t = 3_500_000)]
    report_count: usize,
    /// Truncates records, so that more groups fit a small disk.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(16..))]
    max_record_bytes: u16,
    /// The store's memory budget.
    #[arg(long, default_value_t = 340)]
    budget_mib: usize,
    /// The size of the records inserted between two checkpoints.
    #[arg(long, default_value_t = 32)]
    checkpoint_interval_mib: usize,
    /// The number of equal parts of the run that are reported separately.
    #[arg(long, default_value_t = 1)]
    interval_count: usize,
    /// Where to create the temporary data directory.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The seed of the workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Benchmark {
    store: SealedStore,
    files: FileSet,
    output: RecordBuffer,
    inserted_bytes: usize,
    reveal_durations: Vec<Duration>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let files = FileSet::open(Arc::new(OsDisk::new(&directory)?), PathBuf::new(), &[])?;
    let budget = MemoryBudget::new(arguments.budget_mib << 20);
    let mut workload = Workload::new(
        arguments.workload,
        arguments.report_count,
        arguments.max_record_bytes.into(),
        arguments.seed,
    );
    let mut benchmark = Benchmark::open(&files, &budget, None)?;
    for interval in 1..=arguments.interval_count {
        let report_limit = arguments.report_count / 50 * 49 * interval / arguments.interval_count;
        benchmark.run_warm_interval(
            &mut workload,
            report_limit,
            arguments.checkpoint_interval_mib << 20,
        )?;
    }
    let state = benchmark.commit_checkpoint()?;
    println!(
        "state: {} groups, {} MiB inserted, {} MiB on disk, {} MiB in memory, write amplification {:.2}",
        benchmark.store.group_count(),
        benchmark.inserted_bytes >> 20,
        get_directory_bytes(directory.path())? >> 20,
        budget.get_used_bytes() >> 20,
        read_io_counter("wchar")? as f64 / benchmark.inserted_bytes as f64,
    );
    drop(benchmark);

    let start = Instant::now();
    let mut benchmark = Benchmark::open(&files, &budget, Some(&state))?;
    let open_duration = start.elapsed();
    benchmark.insert_batch(&workload.generate_batch(usize::MAX), None)?;
    println!(
        "reopen: {open_duration:.1?}, {:.1?} with the first batch",
        start.elapsed()
    );

    if matches!(arguments.workload, Shape::SingleGroup) {
        let start = Instant::now();
        let record_count = benchmark.verify_group(derive_key(0))?;
        println!("read: {record_count} records in {:.1?}", start.elapsed());
    }
    benchmark.run_cold_reveals(&mut workload, directory.path())
}

impl Benchmark {
    fn open(files: &FileSet, budget: &MemoryBudget, state: Option<&[u8]>) -> Result<Self> {
        Ok(Self {
            store: SealedStore::open(files.clone(), budget, state)?,
            files: files.clone(),
            output: RecordBuffer::default(),
            inserted_bytes: 0,
            reveal_durations: Vec::new(),
        })
    }

    fn run_warm_interval(
        &mut self,
        workload: &mut Workload,
        report_limit: usize,
        checkpoint_interval_bytes: usize,
    ) -> Result<()> {
        let [mut inserts, mut checkpoints, mut maintenance]: [Timer; 3] = Default::default();
        let mut record_count = 0;
        let mut checkpointed_bytes = self.inserted_bytes;
        let start_read_count = read_io_counter("syscr")?;
        while let batch = workload.generate_batch(report_limit)
            && !batch.is_empty()
        {
            record_count += batch.len() as u128;
            inserts.measure_call(|| self.insert_batch(&batch, None))?;
            if self.inserted_bytes >= checkpointed_bytes + checkpoint_interval_bytes {
                checkpointed_bytes = self.inserted_bytes;
                checkpoints.measure_call(|| self.commit_checkpoint())?;
            }
            while maintenance.measure_call(|| Ok(self.store.run_maintenance()?))? {}
        }
        let get_mean_ns = |duration: Duration| duration.as_nanos() / record_count.max(1);
        println!(
            "{record_count} records: {} ns CPU each (insert and reveal {}, checkpoint {}, maintenance {}), {} ns wall, longest step {:.0?}",
            get_mean_ns(inserts.cpu + checkpoints.cpu + maintenance.cpu),
            get_mean_ns(inserts.cpu),
            get_mean_ns(checkpoints.cpu),
            get_mean_ns(maintenance.cpu),
            get_mean_ns(inserts.wall + checkpoints.wall + maintenance.wall),
            maintenance.max_wall,
        );
        self.print_reveals("warm", start_read_count)
    }

    fn run_cold_reveals(&mut self, workload: &mut Workload, directory: &Path) -> Result<()> {
        self.reveal_durations.clear();
        let start_read_count = read_io_counter("syscr")?;
        while let batch = workload.generate_batch(usize::MAX)
            && !batch.is_empty()
            && self.reveal_durations.len() < COLD_REVEAL_COUNT
        {
            self.insert_batch(&batch, Some(directory))?;
        }
        self.print_reveals("cold", start_read_count)
    }

    fn insert_batch(&mut self, batch: &[Insert], cold_directory: Option<&Path>) -> Result<()> {
        let mut record = [0xa5; 1024];
        for (index, insert) in batch.iter().enumerate() {
            if let Some(upcoming) = batch.get(index + PREFETCH_DISTANCE) {
                self.store.prefetch_group(upcoming.key);
            }
            record[..16].copy_from_slice(&derive_record_prefix(insert.key, insert.record_index));
            cold_directory
                .filter(|_| insert.reaches_threshold)
                .map(evict_files)
                .transpose()?;
            let reveal_start = insert.reaches_threshold.then(Instant::now);
            let share_count = self.store.insert_layer(
                insert.key,
                insert.has_share,
                &record[..insert.size_bytes],
                THRESHOLD,
            )?;
            ensure!(
                share_count == reveal_start.map(|_| THRESHOLD.into()),
                "unexpected share count"
            );
            self.inserted_bytes += insert.size_bytes;
            if let Some(start) = reveal_start {
                ensure!(
                    self.verify_group(insert.key)? == insert.record_index + 1,
                    "unexpected record count"
                );
                self.store.remove_group(insert.key)?;
                self.reveal_durations.push(start.elapsed());
            }
        }
        Ok(())
    }

    /// Reads a whole group and returns its record count.
    fn verify_group(&mut self, key: GroupKey) -> Result<u32> {
        let mut record_count = 0_u32;
        let mut has_more = true;
        while has_more {
            has_more =
                self.store
                    .read_group(key, record_count.into(), 1 << 20, &mut self.output)?;
            for record in self.output.iter() {
                ensure!(
                    record.starts_with(&derive_record_prefix(key, record_count)),
                    "unexpected record"
                );
                record_count += 1;
            }
        }
        Ok(record_count)
    }

    fn commit_checkpoint(&mut self) -> Result<Vec<u8>> {
        let (state, file_ids) = self.store.write_checkpoint()?;
        self.files.sync()?;
        self.files.commit(&file_ids)?;
        Ok(state)
    }

    fn print_reveals(&mut self, cache_state: &str, start_read_count: u64) -> Result<()> {
        let mut durations = std::mem::take(&mut self.reveal_durations);
        durations.sort();
        let reveal_count = durations.len();
        if let Some(p99) = durations.get(reveal_count * 99 / 100) {
            let mean = durations.iter().sum::<Duration>() / reveal_count as u32;
            let read_count =
                (read_io_counter("syscr")? - start_read_count) as f64 / reveal_count as f64;
            println!(
                "{reveal_count} {cache_state} reveals: mean {mean:.1?}, p99 {p99:.1?}, {read_count:.1} read calls per reveal"
            );
        }
        Ok(())
    }
}

fn derive_record_prefix(key: GroupKey, record_index: u32) -> [u8; 16] {
    (u128::from_le_bytes(key.0) ^ u128::from(record_index)).to_le_bytes()
}
