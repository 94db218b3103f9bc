//! The global allocator and its settings.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Larger than the buffers of frames, batches and the report log's objects.
const MIN_TABLE_BYTES: usize = 8 << 20;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 60_000;

/// mimalloc, with huge pages only for large tables. If the whole heap had them, each thread would
/// clear 2 MiB for its first buffer of each size class (`journal/node-traffic.md`).
struct Allocator;

// SAFETY: mimalloc fulfills the contract, and the advice changes no content.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's guarantees are those that mimalloc requires.
        request_huge_pages(unsafe { MiMalloc.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As in `alloc`.
        request_huge_pages(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: As in `alloc`.
        request_huge_pages(
            unsafe { MiMalloc.realloc(pointer, layout, size_bytes) },
            size_bytes,
        )
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: As in `alloc`.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

/// Returns `pointer`, which is null or a new allocation of `size_bytes`.
#[inline]
fn request_huge_pages(pointer: *mut u8, size_bytes: usize) -> *mut u8 {
    #[cfg(target_os = "linux")]
    if size_bytes >= MIN_TABLE_BYTES && !pointer.is_null() {
        use rustix::mm::{Advice, madvise};
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let offset = pointer.align_offset(HUGE_PAGE_BYTES);
        let size_bytes = (size_bytes - offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // SAFETY: The range is inside the allocation. A failure only leaves the default page size.
        let _ = unsafe {
            madvise(
                pointer.add(offset).cast(),
                size_bytes,
                Advice::LinuxHugepage,
            )
        };
    }
    pointer
}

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
