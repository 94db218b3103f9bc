//! CPU affinity and file system types, which only Linux exposes.

pub use implementation::{is_memory_backed, list_allowed_cores, pin_current_thread};

#[cfg(target_os = "linux")]
mod implementation {
    use std::path::Path;

    use anyhow::Result;
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn list_allowed_cores() -> Result<Vec<usize>> {
        let set = sched_getaffinity(None)?;
        Ok((0..CpuSet::MAX_CPU)
            .filter(|&core| set.is_set(core))
            .collect())
    }

    /// Threads and processes that the calling thread starts afterwards inherit `cores`.
    pub fn pin_current_thread(cores: &[usize]) -> Result<()> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }

    pub fn is_memory_backed(directory: &Path) -> bool {
        const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
        rustix::fs::statfs(directory).is_ok_and(|status| status.f_type == TMPFS_MAGIC)
    }
}

#[cfg(not(target_os = "linux"))]
mod implementation {
    use std::path::Path;

    use anyhow::{Result, bail};

    pub fn list_allowed_cores() -> Result<Vec<usize>> {
        bail!("--cores-per-node is supported only on Linux")
    }

    pub fn pin_current_thread(_cores: &[usize]) -> Result<()> {
        list_allowed_cores().map(drop)
    }

    pub fn is_memory_backed(_directory: &Path) -> bool {
        false
    }
}
