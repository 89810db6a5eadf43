//! Software prefetching. The columns of a page are too short for the hardware prefetcher, so a scan
//! without it waits for memory. `journal/design/search.md` has the measurements.

#![allow(unsafe_code)]

/// How far a scan prefetches ahead of its position.
pub const PREFETCH_DISTANCE: usize = 4096;

/// Starts to load up to `length` bytes at `offset` of `data` into the cache, on x86-64 only.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn prefetch_range(data: &[u8], offset: usize, length: usize) {
    #[cfg(target_arch = "x86_64")]
    for index in (offset..data.len().min(offset + length)).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, and it cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(data.as_ptr().wrapping_add(index).cast()) }
    }
}
