//! The hardware and the resource usage of this machine, from `/proc` and `/sys`.
//! A value is `None` where the kernel does not provide it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use serde::Serialize;

use crate::affinity::CpuAssignment;

/// `/sys/dev/block/*/stat` counts in this unit on every device.
const SECTOR_BYTES: u64 = 512;

/// The machine of the load generator, and of the servers unless `--endpoints` is given.
#[derive(Clone, Debug, Serialize)]
pub struct Hardware {
    cpu_model: Option<String>,
    memory_bytes: Option<u64>,
    kernel: Option<String>,
    /// The block device of the data directory.
    disk: Option<String>,
    /// `None` with `--endpoints`.
    pub server_cpus: Option<Vec<usize>>,
    generator_cpus: Vec<usize>,
}

impl Hardware {
    /// Describes this machine. `data_directory` is that of a local cluster.
    pub fn detect(cpus: &CpuAssignment, data_directory: Option<&Path>) -> Self {
        let device = data_directory.and_then(find_block_device);
        Self {
            cpu_model: read_field("/proc/cpuinfo", "model name"),
            memory_bytes: read_size_field("/proc/meminfo", "MemTotal"),
            kernel: fs::read_to_string("/proc/sys/kernel/osrelease").ok().map(|s| s.trim().into()),
            disk: device.and_then(|path| Some(path.file_name()?.to_string_lossy().into_owned())),
            server_cpus: data_directory.map(|_| cpus.server_cpus.clone()),
            generator_cpus: cpus.generator_cpus.clone(),
        }
    }
}

impl std::fmt::Display for Hardware {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let generator_count = self.generator_cpus.len();
        let cpus = match &self.server_cpus {
            None => format!("{generator_count} generator CPUs, external servers"),
            Some(cpus) if *cpus == self.generator_cpus => {
                format!("{generator_count} CPUs shared by the servers and the generator")
            }
            Some(cpus) => format!("{} server CPUs, {generator_count} generator CPUs", cpus.len()),
        };
        let parts = [
            self.cpu_model.clone(),
            Some(cpus),
            self.memory_bytes.map(|bytes| format!("{} of memory", ByteSize(bytes))),
            self.disk.as_ref().map(|disk| format!("disk {disk}")),
            self.kernel.as_ref().map(|kernel| format!("Linux {kernel}")),
        ];
        formatter.write_str(&parts.into_iter().flatten().collect::<Vec<_>>().join(", "))
    }
}

/// Reads the user and system CPU time of all threads of a process and of its reaped children.
pub fn read_cpu_time_us(pid: u32) -> Option<u64> {
    // `utime`, `stime`, `cutime` and `cstime`
    sum_stat_fields(pid, 11..15).map(convert_ticks_to_us)
}

/// Reads the time that all CPUs have spent in any process, kernel thread or interrupt handler.
pub fn read_machine_cpu_time_us() -> Option<u64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let fields: Vec<_> = stat.lines().next()?.split_whitespace().collect();
    // `user`, `nice`, `system`, `irq` and `softirq`
    let tick_counts = [1, 2, 3, 6, 7].map(|index| fields.get(index)?.parse::<u64>().ok());
    Some(convert_ticks_to_us(tick_counts.into_iter().sum::<Option<u64>>()?))
}

fn convert_ticks_to_us(tick_count: u64) -> u64 {
    tick_count * 1_000_000 / rustix::param::clock_ticks_per_second()
}

/// Reads the peak resident set size of a process in bytes.
pub fn read_peak_memory(pid: u32) -> Option<u64> {
    read_size_field(&format!("/proc/{pid}/status"), "VmHWM")
}

/// Lists the processes whose parent is one of `parent_pids`.
pub fn list_child_pids(parent_pids: &[u32]) -> Vec<u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten();
    let pids = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_parent = |pid: u64| parent_pids.contains(&(pid as u32));
    pids.filter(|&pid| sum_stat_fields(pid, 1..2).is_some_and(is_parent)).collect()
}

/// `indexes` count from the field after the command name, which may contain spaces.
fn sum_stat_fields(pid: u32, indexes: std::ops::Range<usize>) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().take(indexes.end).skip(indexes.start);
    fields.map(|field| field.parse::<u64>().ok()).sum()
}

/// Reads the bytes that a process has caused to be written to storage.
pub fn read_process_written_bytes(pid: u32) -> Option<u64> {
    read_field(&format!("/proc/{pid}/io"), "write_bytes")?.parse().ok()
}

/// Reads the bytes that all processes and the file system have written to the device of `path`.
pub fn read_device_written_bytes(path: &Path) -> Option<u64> {
    Some(read_device_counters(path)?.written_bytes)
}

/// The requests that a block device has completed since the boot.
#[derive(Clone, Copy, Debug)]
pub struct DeviceCounters {
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub discarded_bytes: u64,
    /// Reads, writes and discards.
    pub request_count: u64,
    pub flush_count: u64,
}

/// Reads the counters of the device of `path`.
pub fn read_device_counters(path: &Path) -> Option<DeviceCounters> {
    let stat = fs::read_to_string(find_block_device(path)?.join("stat")).ok()?;
    let parse_field = |index| stat.split_whitespace().nth(index)?.parse::<u64>().ok();
    Some(DeviceCounters {
        read_bytes: parse_field(2)? * SECTOR_BYTES,
        written_bytes: parse_field(6)? * SECTOR_BYTES,
        discarded_bytes: parse_field(13)? * SECTOR_BYTES,
        request_count: parse_field(0)? + parse_field(4)? + parse_field(11)?,
        flush_count: parse_field(15)?,
    })
}

fn find_block_device(path: &Path) -> Option<PathBuf> {
    let device = fs::metadata(path).ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok()
}

/// Reads a field whose value has the form `123 kB`, in bytes.
fn read_size_field(path: &str, key: &str) -> Option<u64> {
    Some(read_field(path, key)?.strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// Reads the first value of `key` in a file of `key: value` lines.
fn read_field(path: &str, key: &str) -> Option<String> {
    let text = fs::read_to_string(path).ok()?;
    let mut fields = text.lines().filter_map(|line| line.split_once(':'));
    fields.find(|(name, _)| name.trim() == key).map(|(_, value)| value.trim().to_owned())
}
