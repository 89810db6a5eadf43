//! The memory allocator of the process.

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Keeps freed memory for reuse. By default it returns to the kernel after a second, and each reuse
/// then stalls a thread while the kernel zeroes a huge page. The resident size stays at its peak,
/// which the budgets of a server bound. See `journal/wave.md`.
#[allow(unsafe_code)]
pub fn retain_freed_memory() {
    // SAFETY: the option exists, and the caller has not started another thread.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, -1) };
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code)]
    fn purge_delay_option_has_the_documented_default() {
        // SAFETY: no test sets an option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        assert_eq!(delay_ms, 1000);
    }
}
