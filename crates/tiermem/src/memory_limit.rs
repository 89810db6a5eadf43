//! Divides the memory that a node may use between the DRAM tier and the admission control.

use std::path::Path;

use anyhow::{Result, ensure};
use bytesize::{ByteSize, GIB};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tiermem_config::Config;
use tiermem_launcher::SUPERVISED_VARIABLE;

/// By default, the DRAM tier gets this fraction of the limit of a cgroup: 256 MiB of 2 GiB.
const DEFAULT_CAPACITY_DIVISOR: u64 = 8;
/// The index, the Raft logs and the buffers of a busy node take about this much.
const MIN_RESERVE_BYTES: u64 = GIB;

#[derive(Clone, Copy)]
enum MemoryLimit {
    Cgroup(u64),
    Machine(u64),
}

impl MemoryLimit {
    fn detect() -> Result<Self> {
        let (mut system, pid) = (System::new()?, Pid::from_u32(std::process::id()));
        system.refresh_memory();
        let refresh = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh);
        Ok(match system.process(pid).and_then(|process| process.cgroup_limits()) {
            Some(limits) => Self::Cgroup(limits.total_memory),
            // The size is 0 if /proc is not mounted.
            None if system.total_memory() == 0 => Self::Machine(u64::MAX),
            None => Self::Machine(system.total_memory()),
        })
    }
}

fn has_dram_capacity(config_path: &Path) -> Result<bool> {
    let table: toml::Table = toml::from_str(&std::fs::read_to_string(config_path)?)?;
    Ok(table.get("dram").is_some_and(|dram| dram.get("capacity").is_some()))
}

/// Derives `dram.capacity` unless the file at `config_path` sets it, and refuses an impossible one.
/// Returns the bytes that remain for calls and streams in progress.
pub fn divide_memory(config: &mut Config, config_path: Option<&Path>) -> Result<u64> {
    let capacity = &mut config.dram.capacity;
    let (limit_bytes, description) = match MemoryLimit::detect()? {
        MemoryLimit::Machine(size) => (size, "the memory of the machine"),
        MemoryLimit::Cgroup(limit_bytes) => {
            // The nodes of a launcher share its cgroup, and it omits default values from their file.
            let is_launched = std::env::var_os(SUPERVISED_VARIABLE).is_some();
            if !is_launched && !config_path.map_or(Ok(false), has_dram_capacity)? {
                *capacity = ByteSize(limit_bytes / DEFAULT_CAPACITY_DIVISOR);
            }
            (limit_bytes, "the memory limit of the cgroup")
        }
    };
    let limit = ByteSize(limit_bytes);
    ensure!(
        *capacity < limit,
        "dram.capacity is {capacity}, but it must be below {description}, {limit}"
    );
    if limit_bytes - capacity.as_u64() < MIN_RESERVE_BYTES {
        tracing::warn!(%capacity, %limit, "{description} leaves under 1 GiB beside dram.capacity");
    }
    Ok((limit_bytes - capacity.as_u64()).saturating_sub(MIN_RESERVE_BYTES))
}
