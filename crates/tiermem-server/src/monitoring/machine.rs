//! The counters of this process and its machine, from `/proc` and `/sys`. A counter that the kernel does
//! not provide is absent.
//!
//! | Name | Meaning |
//! |---|---|
//! | `cpu_us/MODE` | The time of all CPUs of the machine |
//! | `process/user_us`, `process/system_us` | The CPU time of this process |
//! | `process/read_bytes`, `process/write_bytes` | Its traffic to block devices |
//! | `pressure_us/cpu`, `pressure_us/io` | The time in which any thread of the machine waited for a CPU, or for I/O |
//! | `disk_busy_us` | The time in which the device of the segments had a request |
//! | `sent_bytes/INTERFACE`, `received_bytes/INTERFACE` | The traffic of each network interface |

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The columns of the first line of `/proc/stat`.
const CPU_MODES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
/// `USER_HZ` is 100 on all architectures that Rust supports.
const TICK_US: u64 = 10_000;

type Counters = Vec<(String, u64)>;

fn parse_field(line: &str, index: usize) -> Option<u64> {
    line.split_whitespace().nth(index)?.parse().ok()
}

fn parse_cpu_times(text: &str) -> Counters {
    let parse_mode =
        |(index, mode)| Some((format!("cpu_us/{mode}"), parse_field(text, index)? * TICK_US));
    (1..).zip(CPU_MODES).filter_map(parse_mode).collect()
}

fn parse_process_times(text: &str) -> Counters {
    // The command name precedes these fields, and may contain spaces.
    let fields = text.rsplit_once(')').unwrap_or_default().1;
    let parse_mode =
        |(index, mode)| Some((format!("process/{mode}_us"), parse_field(fields, index)? * TICK_US));
    [(11, "user"), (12, "system")].into_iter().filter_map(parse_mode).collect()
}

fn parse_process_io(text: &str) -> Counters {
    let parse_line = |line: &str| {
        let (name, value) = line.split_once(": ")?;
        let is_selected = matches!(name, "read_bytes" | "write_bytes");
        is_selected.then_some((format!("process/{name}"), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

fn parse_interfaces(text: &str) -> Counters {
    let parse_line = |line: &str| {
        let (name, fields) = line.trim_start().split_once(':')?;
        Some([
            (format!("received_bytes/{name}"), parse_field(fields, 0)?),
            (format!("sent_bytes/{name}"), parse_field(fields, 8)?),
        ])
    };
    text.lines().filter_map(parse_line).flatten().collect()
}

fn read_pressure(resource: &str) -> Option<(String, u64)> {
    let text = fs::read_to_string(format!("/proc/pressure/{resource}")).ok()?;
    Some((format!("pressure_us/{resource}"), parse_field(text.split_once("total=")?.1, 0)?))
}

fn read_disk_busy_time(directory: &Path) -> Option<(String, u64)> {
    let device = fs::metadata(directory).ok()?.dev() as rustix::fs::Dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let text = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    Some(("disk_busy_us".into(), parse_field(&text, 9)? * 1000))
}

/// Reads all counters. It blocks.
pub(super) fn read_machine_counters(segment_directory: &Path) -> Counters {
    let read_text = |path| fs::read_to_string(path).unwrap_or_default();
    let mut counters = parse_cpu_times(&read_text("/proc/stat"));
    counters.extend(parse_process_times(&read_text("/proc/self/stat")));
    counters.extend(parse_process_io(&read_text("/proc/self/io")));
    counters.extend(parse_interfaces(&read_text("/proc/net/dev")));
    counters.extend(["cpu", "io"].into_iter().filter_map(read_pressure));
    counters.extend(read_disk_busy_time(segment_directory));
    counters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parsers_select_the_documented_columns() {
        let format_counters = |counters: Counters| {
            Vec::from_iter(counters.iter().map(|(name, value)| format!("{name}={value}"))).join(" ")
        };
        let cases = [
            (
                parse_cpu_times("cpu  1 2 3 4 5 6 7 8 0 0\ncpu0 9").split_off(7),
                "cpu_us/steal=80000",
            ),
            (
                parse_process_times("7 (a) b) S 1 7 7 0 -1 4 5 0 0 0 21 34 0 0"),
                "process/user_us=210000 process/system_us=340000",
            ),
            (
                parse_process_io("wchar: 1\nwrite_bytes: 2\ncancelled_write_bytes: 3\n"),
                "process/write_bytes=2",
            ),
            (
                parse_interfaces(" face |bytes\n  eth0:15 2 0 0 0 0 0 0 99 3 0 0 0 0 0 0\n"),
                "received_bytes/eth0=15 sent_bytes/eth0=99",
            ),
            (parse_cpu_times(""), ""),
        ];
        for (counters, expected) in cases {
            assert_eq!(format_counters(counters), expected);
        }
    }
}
