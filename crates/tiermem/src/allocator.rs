//! The memory allocator of the process: mimalloc for small blocks, and the system's for large ones.
//!
//! mimalloc keeps pages of up to 4 MiB for each size class and thread. With payload buffers of all
//! sizes on dozens of I/O threads, a node grew to over 3 GB. See `journal/design/wave.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};

use libmimalloc_sys::{mi_malloc, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;

const MAX_SMALL_BYTES: usize = 32 << 10;

struct SplitAllocator;

// The fuzz harness has its own allocator.
#[cfg_attr(not(libfuzzer), global_allocator)]
#[cfg_attr(libfuzzer, allow(dead_code))]
static ALLOCATOR: SplitAllocator = SplitAllocator;

fn is_small(size: usize) -> bool {
    size <= MAX_SMALL_BYTES
}

/// Every block of mimalloc has this alignment. `MiMalloc` always requests an alignment, which is
/// slower.
fn has_natural_alignment(layout: Layout) -> bool {
    layout.align() <= align_of::<usize>()
}

// SAFETY: the size of a block selects its allocator, and a caller passes the current size of the
// block to every call.
unsafe impl GlobalAlloc for SplitAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true if has_natural_alignment(layout) => unsafe { mi_malloc(layout.size()).cast() },
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_small(layout.size()) {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_small(layout.size()) {
            true => unsafe { MiMalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match (is_small(layout.size()), is_small(new_size)) {
            (true, true) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (false, false) => unsafe { System.realloc(block, layout, new_size) },
            _ => unsafe {
                let new_block =
                    self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Keeps freed memory for reuse by any thread. By default it soon returns to the kernel, and each
/// reuse then stalls a thread in page faults. The resident size stays near its peak.
pub fn retain_freed_memory() {
    // SAFETY: the option exists, and the caller has not started another thread.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, -1) };
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, 256 << 20),
    ] {
        // SAFETY: as above.
        unsafe { libc::mallopt(parameter, value) };
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn content_survives_a_move_between_the_allocators() {
        let mut bytes = vec![7_u8; super::MAX_SMALL_BYTES];
        bytes.resize(4 * super::MAX_SMALL_BYTES, 9);
        assert_eq!(bytes[super::MAX_SMALL_BYTES - 1..][..2], [7, 9]);
        bytes.truncate(100);
        bytes.shrink_to_fit();
        assert_eq!(bytes, [7; 100]);
    }

    #[test]
    fn purge_delay_option_has_the_documented_default() {
        // SAFETY: no test sets an option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        assert_eq!(delay_ms, 1000);
    }
}
