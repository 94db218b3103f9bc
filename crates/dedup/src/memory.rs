//! Hints that reduce the cost of random access to large arrays.

/// Number of keys by which prefetches precede accesses.
pub(crate) const PREFETCH_DISTANCE: usize = 24;

/// Returns `length` copies of `value`, in huge pages where the system offers them.
pub(crate) fn allocate_array<T: Copy>(value: T, length: usize) -> Vec<T> {
    let mut array = Vec::with_capacity(length);
    #[cfg(target_os = "linux")]
    request_huge_pages(array.spare_capacity_mut());
    array.resize(length, value);
    array
}

#[cfg(target_os = "linux")]
fn request_huge_pages<T>(array: &mut [T]) {
    use rustix::mm::{Advice, madvise};

    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = array.as_mut_ptr().cast::<u8>();
    let offset = start.align_offset(HUGE_PAGE_BYTES);
    let size_bytes = size_of_val(array).saturating_sub(offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if size_bytes > 0 {
        // SAFETY: The range is inside `array`, and this advice changes no content. A failure only
        // leaves the default page size.
        let _ = unsafe { madvise(start.add(offset).cast(), size_bytes, Advice::LinuxHugepage) };
    }
}
