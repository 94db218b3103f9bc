//! Returns the allocator's free memory to the kernel while the process is large.
//!
//! The allocator keeps free memory for a minute, and does not prefer it for new blocks. Under a changing
//! load, it can grow as large as the memory in use (`journal/memory-per-replica.md`).

#![allow(unsafe_code)]

use std::time::Duration;

/// Each release costs the page faults of the buffers that are used again.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Starts a thread that releases the free memory whenever the resident size exceeds `limit_bytes`. It
/// does nothing on a system without `/proc`.
pub fn limit_free_memory(limit_bytes: u64) -> std::io::Result<()> {
    if read_resident_bytes().is_none() {
        return Ok(());
    }
    let check_size = move || {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            if read_resident_bytes().is_some_and(|size_bytes| size_bytes > limit_bytes) {
                // SAFETY: It releases only free pages, and any thread may call it.
                unsafe { libmimalloc_sys::mi_collect(true) };
            }
        }
    };
    let builder = std::thread::Builder::new().name("free-memory".into());
    builder.spawn(check_size).map(drop)
}

fn read_resident_bytes() -> Option<u64> {
    parse_resident_bytes(&std::fs::read_to_string("/proc/self/status").ok()?)
}

fn parse_resident_bytes(status: &str) -> Option<u64> {
    let size = (status.lines()).find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(size.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resident_size_is_parsed_from_the_process_status() {
        let status = "VmHWM:\t    9000 kB\nVmRSS:\t    2048 kB\nThreads:\t3\n";
        assert_eq!(parse_resident_bytes(status), Some(2 << 20));
        assert_eq!(parse_resident_bytes("Threads:\t3\n"), None);
    }
}
