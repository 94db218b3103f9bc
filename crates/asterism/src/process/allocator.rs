//! The global allocator and its settings.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

use super::thread_cache::ThreadCache;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Larger than the buffers of frames, batches and the report log's objects.
const MIN_TABLE_BYTES: usize = 8 << 20;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 60_000;

/// mimalloc gives blocks of these sizes pages of 4 MiB, for each thread and size class, and releases a
/// page only when all of it is free. A larger block has a page of its own.
const SHARED_PAGE_SIZES_BYTES: Range<usize> = 64 << 10..(512 << 10) + 1;
/// See [`limit_retained_memory`].
static IS_RETENTION_LIMITED: AtomicBool = AtomicBool::new(false);

/// [`ThreadCache`], with huge pages only for large tables. If the whole heap had them, each thread would
/// clear 2 MiB for its first buffer of each size class (`journal/node-traffic.md`).
struct Allocator;

// SAFETY: `ThreadCache` fulfills the contract, and the advice changes no content.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = pad_layout(layout);
        // SAFETY: The caller's guarantees are those that `ThreadCache` requires.
        request_huge_pages(unsafe { ThreadCache.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As in `alloc`.
        request_huge_pages(unsafe { ThreadCache.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: As in `alloc`.
        request_huge_pages(
            unsafe { ThreadCache.realloc(pointer, layout, pad_size(size_bytes)) },
            size_bytes,
        )
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: As in `alloc`.
        unsafe { ThreadCache.dealloc(pointer, layout) }
    }
}

/// Pages that are never written take no memory, and mimalloc frees a block of any size by its address.
#[inline]
fn pad_size(size_bytes: usize) -> usize {
    match SHARED_PAGE_SIZES_BYTES.contains(&size_bytes)
        && IS_RETENTION_LIMITED.load(Ordering::Relaxed)
    {
        true => SHARED_PAGE_SIZES_BYTES.end,
        false => size_bytes,
    }
}

#[inline]
fn pad_layout(layout: Layout) -> Layout {
    Layout::from_size_align(pad_size(layout.size()), layout.align()).unwrap_or(layout)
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

/// Returns each freed buffer to the kernel at once, instead of keeping up to 500 MiB for reuse. That
/// costs page faults, so only a node with a small memory budget calls it (`journal/rebuild-memory.md`).
/// Call it before starting a thread that allocates buffers.
pub fn limit_retained_memory() {
    // SAFETY: The option exists, and only the release of a page reads it.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, 0) };
    IS_RETENTION_LIMITED.store(true, Ordering::Relaxed);
    disable_huge_pages();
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
