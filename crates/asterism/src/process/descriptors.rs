//! Servers and simulated clients both hold far more sockets than a process has by default.

use std::io;

use asterism_storage::OsDisk;

/// The kernel's table takes 8 bytes per descriptor.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1 << 15;

/// Raises the open-file limit, gives the stores their share of it and grows the descriptor table.
/// Call it before starting a thread.
///
/// Linux doubles the table on demand. In a process with several threads, each doubling blocks every
/// new descriptor for an RCU grace period, just when a burst of connections arrives.
pub fn reserve_descriptors() {
    match rlimit::increase_nofile_limit(u64::MAX) {
        Ok(limit) => {
            // The other half is for logs, files that are being written and connections to peers.
            let permit_count = asterism_http::count_reserved_descriptors(limit) / 2;
            OsDisk::limit_descriptor_permits(permit_count as usize);
            let last_descriptor = limit.min(RESERVED_DESCRIPTOR_COUNT) as i32 - 1;
            // The table keeps its size when the duplicate is closed. A failure costs only latency.
            let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last_descriptor);
        }
        Err(error) => eprintln!("warning: cannot raise the open-file limit: {error}"),
    }
}
