//! CPU cache prefetching for large in-memory tables.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line at `value`. Does nothing on targets other than x86-64 and AArch64.
#[inline(always)]
pub fn prefetch_cache_line<T>(value: &T) {
    let _address = std::ptr::from_ref(value).cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor writes.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: PRFM is in the base instruction set, and a prefetch neither faults nor writes.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}

/// Starts loading `bytes`. If they are not aligned, their last cache line may be left out.
#[inline(always)]
pub fn prefetch_bytes(bytes: &[u8]) {
    bytes
        .iter()
        .step_by(CACHE_LINE_BYTES)
        .for_each(prefetch_cache_line);
}
