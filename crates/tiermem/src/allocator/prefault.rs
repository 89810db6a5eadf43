//! Takes the page faults of a growing heap on a thread of its own.
//!
//! mimalloc asks for huge pages. In a virtual machine, the first access to one takes 1 to 5 ms, for
//! which a request thread would stall its whole node. This thread allocates the memory that mimalloc
//! would hand out next, writes to it, and frees it. It also runs [`super::release`].
//! See `journal/design/long-polls.md`.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc};

use super::release::ReleasePolicy;

/// One size for the small pages of mimalloc and one for its medium pages, which grow in separate address
/// ranges. Requests seldom use these sizes, so the blocks come from unused pages.
const BLOCK_SIZES: [usize; 2] = [7 << 10, 48 << 10];
/// The free memory that stays resident for each of `BLOCK_SIZES`: two huge pages.
const RESERVE_BYTES: usize = 4 << 20;
/// The interval after a pass with a page fault.
const MIN_INTERVAL: Duration = Duration::from_millis(125);
/// The interval doubles up to this value while the heap does not grow.
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// Starts the thread, which runs until the process exits. It needs [`super::retain_freed_memory`].
pub fn start_prefault_thread() -> std::io::Result<()> {
    let run_passes = || {
        let (mut interval, mut release_policy) = (MIN_INTERVAL, ReleasePolicy::default());
        loop {
            std::thread::sleep(interval);
            release_policy.release_after_growth();
            let fault_count = count_page_faults();
            prefault_reserve();
            interval = match count_page_faults() > fault_count {
                true => MIN_INTERVAL,
                false => (interval * 2).min(MAX_INTERVAL),
            };
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(run_passes).map(drop)
}

/// The minor page faults of the calling thread so far.
fn count_page_faults() -> libc::c_long {
    // SAFETY: `rusage` consists of integers, and `usage` is valid for writes.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_minflt
    }
}

fn prefault_reserve() {
    let sizes =
        BLOCK_SIZES.iter().flat_map(|size| std::iter::repeat_n(*size, RESERVE_BYTES / size));
    // SAFETY: `mi_malloc` accepts any size.
    let blocks = Vec::from_iter(sizes.map(|size| unsafe { mi_malloc(size) }));
    for block in blocks.into_iter().filter(|block| !block.is_null()) {
        // SAFETY: `block` has at least one byte, and nothing else refers to it.
        unsafe {
            block.cast::<u8>().write_volatile(0);
            mi_free(block);
        }
    }
    // SAFETY: the call has no precondition. It returns the empty pages of this thread to all threads.
    unsafe { mi_collect(false) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_passes_reuse_the_reserve() {
        let is_free_of_faults = |_| {
            let fault_count = count_page_faults();
            prefault_reserve();
            count_page_faults() == fault_count
        };
        // A concurrent test may take the reserve between two passes.
        assert!((0..200).any(is_free_of_faults), "each pass has touched new memory");
    }
}
