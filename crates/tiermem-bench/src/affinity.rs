//! Separates the CPUs of the servers from those of the load generator.

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;

const DEFAULT_SERVER_CPU_COUNT: usize = 8;
/// With fewer spare CPUs, the default is no pinning.
const MIN_GENERATOR_CPU_COUNT: usize = 4;
/// More idle worker threads only add wake-ups.
pub const MAX_GENERATOR_THREAD_COUNT: usize = 16;

/// CPU numbers. Without pinning, both lists hold all allowed CPUs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CpuAssignment {
    pub server_cpus: Vec<usize>,
    pub generator_cpus: Vec<usize>,
}

/// Lists the CPUs on which the calling thread may run.
pub fn list_allowed_cpus() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None).context("cannot read the CPU affinity")?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
}

/// Restricts the calling thread, and the threads and processes that it creates, to `cpus`.
pub fn pin_current_thread(cpus: &[usize]) -> Result<()> {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
    sched_setaffinity(None, &cpu_set).with_context(|| format!("cannot pin to CPUs {cpus:?}"))
}

/// Gives the first `server_cpu_count` CPUs to the servers and the others to the generator.
/// A count of 0 disables pinning.
pub fn assign_cpus(allowed: &[usize], server_cpu_count: Option<usize>) -> Result<CpuAssignment> {
    let has_spare_cpus = allowed.len() >= DEFAULT_SERVER_CPU_COUNT + MIN_GENERATOR_CPU_COUNT;
    let default_count = if has_spare_cpus { DEFAULT_SERVER_CPU_COUNT } else { 0 };
    let count = server_cpu_count.unwrap_or(default_count);
    ensure!(
        count < allowed.len(),
        "--server-cpus is {count}, but only {} CPUs are available and the generator needs one",
        allowed.len()
    );
    let (servers, generator) =
        if count == 0 { (allowed, allowed) } else { allowed.split_at(count) };
    Ok(CpuAssignment { server_cpus: servers.to_vec(), generator_cpus: generator.to_vec() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assign_cpus_returns_expected_split() {
        let cases = [
            ("default on a large machine", 32, None, Some((0..8, 8..32))),
            ("default on a small machine", 8, None, Some((0..8, 0..8))),
            ("explicit count", 4, Some(3), Some((0..3, 3..4))),
            ("pinning disabled", 32, Some(0), Some((0..32, 0..32))),
            ("no CPU for the generator", 4, Some(4), None),
        ];
        for (case_name, cpu_count, server_cpu_count, expected) in cases {
            let allowed: Vec<_> = (0..cpu_count).collect();
            let expected = expected.map(|(servers, generator)| CpuAssignment {
                server_cpus: servers.collect(),
                generator_cpus: generator.collect(),
            });
            assert_eq!(assign_cpus(&allowed, server_cpu_count).ok(), expected, "case: {case_name}");
        }
    }
}
