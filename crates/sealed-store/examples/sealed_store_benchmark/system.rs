//! Measurements and page cache control. The benchmark runs only on Linux.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

/// Accumulated time. `cpu` is the calling thread's user and system time.
#[derive(Default)]
pub struct Timer {
    pub cpu: Duration,
    pub wall: Duration,
    pub max_wall: Duration,
}

impl Timer {
    pub fn measure_call<T>(&mut self, function: impl FnOnce() -> Result<T>) -> Result<T> {
        let (start_cpu, start) = (clock_gettime(ClockId::ThreadCPUTime), Instant::now());
        let value = function()?;
        self.cpu += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start_cpu)?;
        self.wall += start.elapsed();
        self.max_wall = self.max_wall.max(start.elapsed());
        Ok(value)
    }
}

/// Returns the field `name` of the process's I/O statistics.
pub fn read_io_counter(name: &str) -> Result<u64> {
    let statistics =
        fs::read_to_string("/proc/self/io").context("the benchmark needs Linux's /proc/self/io")?;
    let value = statistics
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(value
        .with_context(|| format!("no I/O counter {name}"))?
        .parse()?)
}

pub fn get_directory_bytes(directory: &Path) -> Result<u64> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.metadata()?.len()))
        .sum()
}

/// Drops the clean pages of the files in `directory` from the page cache.
pub fn evict_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let _file = fs::File::open(entry?.path())?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
