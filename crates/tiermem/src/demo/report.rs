//! The output of the demo.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use tiermem_client::{Client, Group};

use super::{DAY, HOUR, MINUTE};
use crate::output::{format_bytes, format_tier, print_line};
use crate::status::list_tiers;

/// Latency samples, in ascending order.
#[derive(Default)]
pub struct Latencies(Vec<Duration>);

impl Latencies {
    /// Adds a sample.
    pub fn record(&mut self, latency: Duration) {
        self.0.insert(self.count_within(latency), latency);
    }

    /// The number of samples.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The number of samples of at most `limit`.
    pub fn count_within(&self, limit: Duration) -> usize {
        self.0.partition_point(|&latency| latency <= limit)
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(maximum) = self.0.last() else { return formatter.write_str("no samples") };
        write!(formatter, "median {:.1?}, maximum {maximum:.1?}", self.0[self.count() / 2])
    }
}

fn print_columns([idle_time, location, dram, nvme, archive]: [&str; 5]) -> Result<()> {
    print_line(format_args!("{idle_time:>10}  {location:<38}{dram:>11}{nvme:>11}{archive:>11}"))
}

/// Prints the column names of the timeline.
pub fn print_timeline_header() -> Result<()> {
    print_columns(["IDLE FOR", "BELA'S TRIP IS IN", "ALL DRAM", "ALL NVME", "ARCHIVE"])
}

/// Prints where `group` is and how full the tiers are. Returns the idle time of `group`.
pub async fn print_timeline_row(client: &Client, group: &Group) -> Result<Duration> {
    let (stat, status) = tokio::try_join!(group.stat(), client.get_status())?;
    let idle_time = Duration::from_micros(stat.idle_time_us);
    let (unit, unit_name) = [(DAY, "d"), (HOUR, "h")]
        .into_iter()
        .find(|&(unit, _)| idle_time >= unit)
        .unwrap_or((MINUTE, "min"));
    let copies = match (stat.fresh_bytes, stat.warm_bytes) {
        (1.., _) => "3 NVMe copies",
        (0, 1..) => "1 NVMe copy + archive",
        (0, 0) => "no local copy",
    };
    let [dram, nvme, archive] =
        list_tiers(&status).map(|(_, tier)| format_bytes(tier.physical_bytes));
    print_columns([
        &format!("{:.0} {unit_name}", idle_time.div_duration_f64(unit)),
        &format!("{:<8}({copies})", format_tier(stat.tier())),
        &dram,
        &nvme,
        &archive,
    ])?;
    Ok(idle_time)
}
