//! The report of `recall`; `docs/reference/benchmark-program.md` defines its keys.

use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;

use super::cold_groups::Access;
use crate::host::Hardware;
use crate::latency::LatencySummary;

#[derive(Serialize)]
pub struct FirstReadRow {
    pub tier: String,
    pub size_bytes: usize,
    pub read_count: usize,
    #[serde(flatten)]
    pub latency: LatencySummary,
    pub gets_per_read: f64,
    pub download_ratio: f64,
}

#[derive(Serialize)]
pub struct ColdGroupRow {
    pub access: Access,
    pub size_bytes: usize,
    pub gets: u64,
    pub hedges: u64,
    pub next_read_gets: u64,
    pub downloaded_bytes: u64,
    pub first_read_ms: f64,
    pub next_read_ms: f64,
}

#[derive(Serialize)]
pub struct RecallReport {
    pub seed: u64,
    pub month_old_p99_ms: f64,
    pub max_cold_group_gets: u64,
    pub next_read_gets: u64,
    pub first_reads: Vec<FirstReadRow>,
    pub cold_groups: Vec<ColdGroupRow>,
    pub hardware: Hardware,
}

fn format_size(size_bytes: usize) -> String {
    ByteSize(size_bytes as u64).to_string()
}

impl fmt::Display for RecallReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "tier           size  reads    p50 ms    p99 ms  GETs/read  downloaded")?;
        for row in &self.first_reads {
            let FirstReadRow { tier, read_count, gets_per_read, download_ratio, .. } = row;
            let LatencySummary { p50_ms, p99_ms, .. } = row.latency;
            let size = format_size(row.size_bytes);
            writeln!(
                f,
                "{tier:8} {size:>10} {read_count:6} {p50_ms:9.2} {p99_ms:9.2} \
                 {gets_per_read:10.2} {download_ratio:10.2}x"
            )?;
        }
        writeln!(f, "\ncold group       size  GETs  hedges  first ms  next GETs  next ms")?;
        for row in &self.cold_groups {
            let ColdGroupRow { gets, hedges, next_read_gets, first_read_ms, next_read_ms, .. } =
                row;
            let (access, size) = (format!("{:?}", row.access), format_size(row.size_bytes));
            writeln!(
                f,
                "{access:10} {size:>10} {gets:5} {hedges:7} {first_read_ms:9.1} \
                 {next_read_gets:10} {next_read_ms:8.1}"
            )?;
        }
        writeln!(f, "\nmonth-old p99, up to 1 MiB: {:.2} ms", self.month_old_p99_ms)?;
        writeln!(f, "seed {}\n{}", self.seed, self.hardware)
    }
}
