//! The memory allocator of the process: mimalloc for small blocks, and the system's for large ones.
//!
//! mimalloc keeps pages of up to 4 MiB for each size class and thread. With payload buffers of all
//! sizes on dozens of I/O threads, a node grew to over 3 GB. See `journal/design/wave.md`.

#![allow(unsafe_code)]

mod prefault;
mod release;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout, System};

use libmimalloc_sys::{mi_option_set, mi_option_t};
use mimalloc::MiMalloc;

pub use self::prefault::start_prefault_thread;

const MAX_SMALL_BYTES: usize = thread_cache::MAX_BYTES;

struct SplitAllocator;

// The fuzz harness has its own allocator.
#[cfg_attr(not(libfuzzer), global_allocator)]
#[cfg_attr(libfuzzer, allow(dead_code))]
static ALLOCATOR: SplitAllocator = SplitAllocator;

fn is_small(size: usize) -> bool {
    size <= MAX_SMALL_BYTES
}

/// The class of the thread cache that serves `layout`, if there is one.
#[inline]
fn select_class(layout: Layout) -> Option<usize> {
    (is_small(layout.size()) && layout.align() <= thread_cache::ALIGNMENT)
        .then(|| thread_cache::select_class(layout.size()))
}

// SAFETY: the layout of a block selects its allocator, and a caller passes the current layout of the
// block to every call.
unsafe impl GlobalAlloc for SplitAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match select_class(layout) {
            Some(class) => thread_cache::allocate_block(class),
            None if is_small(layout.size()) => unsafe { MiMalloc.alloc(layout) },
            None => unsafe { System.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if !is_small(layout.size()) {
            return unsafe { System.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match select_class(layout) {
            Some(class) => unsafe { thread_cache::free_block(block, class) },
            None if is_small(layout.size()) => unsafe { MiMalloc.dealloc(block, layout) },
            None => unsafe { System.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        if !is_small(layout.size()) && !is_small(new_size) {
            return unsafe { System.realloc(block, layout, new_size) };
        }
        if select_class(layout).is_some_and(|class| Some(class) == select_class(new_layout)) {
            return block;
        }
        unsafe {
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Years, so that only [`release`] purges. mimalloc would not track its free memory with a negative delay.
const PURGE_DELAY_MS: libc::c_long = 1 << 40;

/// Keeps freed memory for reuse by any thread. By default it soon returns to the kernel, and each
/// reuse then stalls a thread in page faults. The resident size stays near its peak.
pub fn retain_freed_memory() {
    // SAFETY: the option exists, and the caller has not started another thread.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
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
