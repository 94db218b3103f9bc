//! The operating system's settings for this process: memory, descriptors, core dumps, signals and exit.

mod allocator;
mod core_dumps;
mod descriptors;
mod exit;
mod free_memory;
mod signals;
mod thread_cache;

pub use allocator::{configure_allocator, disable_huge_pages, limit_retained_memory};
pub use core_dumps::disable_core_dumps;
pub use descriptors::reserve_descriptors;
pub use exit::exit_process;
pub use free_memory::limit_free_memory;
pub use signals::{enable_termination_as_pid_1, ignore_hangup, wait_for_termination};
