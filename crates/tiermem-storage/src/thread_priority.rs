//! The scheduling of the threads for computations. See `journal/design/tenant-isolation.md`.

#![allow(unsafe_code)]

/// With it, a thread gets a third of the CPU time of a request thread on the same core. `SCHED_IDLE` would
/// starve it on a busy machine, also while it holds a lock that requests need.
const NICENESS_INCREMENT: i32 = 5;
const MAX_NICENESS: i32 = 19;
/// From Linux 6.12 on, a waking thread preempts one that has a longer time slice. Older kernels ignore it.
const TIME_SLICE_NS: u64 = 20_000_000;

/// Ranks the calling thread below the main thread. If the kernel refuses, the thread keeps its priority.
pub(crate) fn lower_thread_priority() {
    let niceness = rustix::process::getpriority_process(Some(rustix::process::getpid()));
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: (niceness.unwrap_or(0) + NICENESS_INCREMENT).min(MAX_NICENESS),
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` is valid for reads of its `size`, and the kernel keeps no pointer to it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
