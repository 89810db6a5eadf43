//! Returns free memory to the kernel when the process grows beyond its previous peak.
//!
//! Neither allocator can reuse what the other has freed. Without this, their peaks would add up when the
//! sizes of the values in the DRAM tier change.

use libmimalloc_sys::mi_collect;

/// The resident size exceeds the highest one after a release by at most this.
const MAX_GROWTH_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct ReleasePolicy {
    /// The highest resident size after a release.
    peak_bytes: u64,
}

impl ReleasePolicy {
    /// A process whose size is steady releases nothing, and so takes no page faults.
    pub fn release_after_growth(&mut self) {
        if get_resident_bytes().is_some_and(|bytes| bytes > self.peak_bytes + MAX_GROWTH_BYTES) {
            // SAFETY: the calls have no precondition.
            unsafe {
                mi_collect(true);
                #[cfg(all(target_os = "linux", target_env = "gnu"))]
                libc::malloc_trim(0);
            }
            self.peak_bytes = self.peak_bytes.max(get_resident_bytes().unwrap_or(0));
        }
    }
}

/// The resident bytes that no file backs.
fn get_resident_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = text.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
    let (resident_count, file_count) = (page_counts.next()??, page_counts.next()??);
    // SAFETY: the call has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    Some(resident_count.saturating_sub(file_count) * page_bytes as u64)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "TIERMEM_TEST_ALLOCATOR_CHILD";
    const LIVE_BYTES: usize = 768 << 20;

    #[test]
    fn peaks_of_the_two_allocators_do_not_add_up() {
        // The options and the resident size belong to the whole process.
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("peaks_of_the_two_allocators").env(CHILD_VARIABLE, "1");
            let output = command.output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
            return;
        }
        super::super::retain_freed_memory();
        let (mut policy, mut survivors) = (ReleasePolicy::default(), Vec::new());
        for value_bytes in [16 << 10, 1 << 20, 16 << 10] {
            let allocate_value = |index| {
                if index % 64 == 0 {
                    policy.release_after_growth();
                }
                vec![1_u8; value_bytes]
            };
            let mut values = Vec::from_iter((0..LIVE_BYTES / value_bytes).map(allocate_value));
            let resident_bytes = get_resident_bytes().unwrap();
            assert!(
                resident_bytes < LIVE_BYTES as u64 + MAX_GROWTH_BYTES + (200 << 20),
                "resident_bytes={resident_bytes}, value_bytes={value_bytes}"
            );
            // It keeps the C library from shrinking its heap.
            survivors.extend(values.pop());
        }
    }
}
