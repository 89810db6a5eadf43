//! The resources that the servers and the generator consume in the measurement window.

use std::ops::Range;
use std::time::Instant;

use tiermem_launcher::LocalCluster;
use tokio::time::sleep_until;

use crate::cluster::Cluster;
use crate::counters::{CPU_TIME_KEY, CounterTracker};
use crate::host;
use crate::kernel_events::EventCounter;

/// Counter values or their differences; `None` where a counter cannot be read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub server_cpu_time_us: Option<u64>,
    pub server_written_bytes: Option<u64>,
    pub device_written_bytes: Option<u64>,
    pub generator_cpu_time_us: Option<u64>,
}

/// What the kernel has counted in the window, whichever process has caused it.
pub struct MachineUsage {
    pub cpu_time_us: Option<u64>,
    pub context_switch_count: Option<u64>,
    pub system_call_count: Option<u64>,
}

/// Waits for the end of `window`, and returns the CPU time of the machine and the events on
/// `server_cpus` within it. `server_cpus` is empty if the servers are on other machines.
pub async fn measure_machine_usage(server_cpus: &[usize], window: Range<Instant>) -> MachineUsage {
    let read_cpu_time = || host::read_machine_cpu_time_us().filter(|_| !server_cpus.is_empty());
    sleep_until(window.start.into()).await;
    let mut context_switches = EventCounter::count_context_switches(server_cpus);
    let mut system_calls = EventCounter::count_system_calls(server_cpus);
    let start_us = read_cpu_time();
    sleep_until(window.end.into()).await;
    MachineUsage {
        cpu_time_us: read_cpu_time().zip(start_us).and_then(|(end, start)| end.checked_sub(start)),
        context_switch_count: context_switches.read_count(),
        system_call_count: system_calls.read_count(),
    }
}

/// Waits for the end of `window` and returns the usage within it.
pub async fn measure_usage(
    mut read_usage: impl AsyncFnMut() -> Usage,
    window: Range<Instant>,
) -> Usage {
    sleep_until(window.start.into()).await;
    let start = read_usage().await;
    sleep_until(window.end.into()).await;
    let end = read_usage().await;
    let subtract = |get: fn(Usage) -> Option<u64>| get(end)?.checked_sub(get(start)?);
    Usage {
        server_cpu_time_us: subtract(|usage| usage.server_cpu_time_us),
        server_written_bytes: subtract(|usage| usage.server_written_bytes),
        device_written_bytes: subtract(|usage| usage.device_written_bytes),
        generator_cpu_time_us: subtract(|usage| usage.generator_cpu_time_us),
    }
}

/// Reads the counters of a tiermem cluster. `tracker` starts as `None`.
pub async fn read_cluster_usage(cluster: &Cluster, tracker: &mut Option<CounterTracker>) -> Usage {
    let generator_cpu_time_us = host::read_cpu_time_us(std::process::id());
    match &cluster.local {
        Some(local) => Usage {
            server_cpu_time_us: sum_processes(local, host::read_cpu_time_us),
            server_written_bytes: sum_processes(local, host::read_process_written_bytes),
            device_written_bytes: host::read_device_written_bytes(local.data_directory()),
            generator_cpu_time_us,
        },
        None => {
            let server_cpu_time_us = cluster.client.get_status().await.ok().map(|status| {
                let tracker = tracker.get_or_insert_with(|| CounterTracker::new(&status));
                tracker.update_totals(&status)[CPU_TIME_KEY]
            });
            Usage { server_cpu_time_us, generator_cpu_time_us, ..Usage::default() }
        }
    }
}

fn sum_processes(local: &LocalCluster, read_counter: fn(u32) -> Option<u64>) -> Option<u64> {
    local.nodes().iter().chain(local.archive()).map(|process| read_counter(process.pid()?)).sum()
}
