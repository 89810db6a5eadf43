//! Counts kernel events on a set of CPUs, whichever process or kernel thread causes them.
//!
//! It needs `CAP_PERFMON`, and for system calls a mounted tracefs. Without those, a count is `None`.

use perf_event::events::{Event, Software, Tracepoint};
use perf_event::{Builder, Counter};

const SYSTEM_CALL_ID_PATH: &str = "/sys/kernel/tracing/events/raw_syscalls/sys_enter/id";

/// One running counter for each CPU.
pub struct EventCounter(Option<Vec<Counter>>);

impl EventCounter {
    /// Starts to count the context switches on `cpus`, those to and from the idle task included.
    pub fn count_context_switches(cpus: &[usize]) -> Self {
        Self(open_counters(Software::CONTEXT_SWITCHES, cpus))
    }

    /// Starts to count the system calls on `cpus`.
    pub fn count_system_calls(cpus: &[usize]) -> Self {
        let id = std::fs::read_to_string(SYSTEM_CALL_ID_PATH).ok();
        Self(id.and_then(|id| open_counters(Tracepoint::with_id(id.trim().parse().ok()?), cpus)))
    }

    /// Reads the number of events since the start.
    pub fn read_count(&mut self) -> Option<u64> {
        self.0.as_mut()?.iter_mut().map(|counter| counter.read().ok()).sum()
    }
}

fn open_counters(event: impl Event + Clone, cpus: &[usize]) -> Option<Vec<Counter>> {
    let open_counter = |cpu: &usize| {
        let mut builder = Builder::new(event.clone());
        builder.any_pid().one_cpu(*cpu).include_kernel().enabled(true).build().ok()
    };
    (!cpus.is_empty()).then(|| cpus.iter().map(open_counter).collect())?
}
