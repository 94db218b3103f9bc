//! The global allocator and its settings.

#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Returns free memory to the kernel less often. Call it before starting a thread.
///
/// mimalloc releases all free memory once per delay, however recently it was used. With the default
/// of 1 s, a busy node keeps faulting the same buffers in again (`journal/page-faults.md`).
pub fn configure_allocator() {
    // SAFETY: The option exists, and no other thread reads it yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

/// For a process without large tables, huge pages only add memory and the time to zero it.
pub fn disable_huge_pages() {
    // A failure costs only that.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn option_index_selects_the_purge_delay() {
        // SAFETY: No test sets an option.
        let value = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(value, 1000, "only the purge delay has this default");
    }
}
