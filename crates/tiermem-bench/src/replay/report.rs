//! The result of `replay`. The field names are the keys of `--json` and of `report.json`.

use std::fmt;

use serde::Serialize;

use super::recorder::{OperationType, PhaseReport, Tally};
use crate::host::Hardware;

/// The moves of one group, or their maximum over all groups. DRAM is a copy on top of NVMe, so no
/// group moves between DRAM and the archive directly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct MoveCounts {
    pub dram_nvme: u32,
    pub nvme_archive: u32,
}

impl MoveCounts {
    /// Combines each count of `self` with that of `other`.
    pub fn combine_with(self, other: Self, combine: fn(u32, u32) -> u32) -> Self {
        Self {
            dram_nvme: combine(self.dram_nvme, other.dram_nvme),
            nvme_archive: combine(self.nvme_archive, other.nvme_archive),
        }
    }
}

/// The figures of one replay.
#[derive(Debug, Serialize)]
pub struct ReplayReport {
    pub payload_seed: u64,
    pub time_compression: u64,
    pub group_count: usize,
    /// False if migrations were still pending at time 0.
    pub placement_converged: bool,
    pub phases: Vec<PhaseReport>,
    /// From time 0. `None` if the replay was aborted.
    pub max_group_moves: Option<MoveCounts>,
    /// `None` if the replay was aborted.
    pub final_read: Option<Tally>,
    pub hardware: Hardware,
}

impl ReplayReport {
    /// Counts the wrong answers of all phases and of the final read.
    pub fn count_verification_failures(&self) -> u64 {
        let tallies = self.phases.iter().map(|phase| &phase.tally).chain(&self.final_read);
        tallies.map(|tally| tally.verification_failures).sum()
    }
}

impl fmt::Display for ReplayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let labels: Vec<_> =
            self.phases.iter().map(|p| p.phase.escape_debug().to_string()).collect();
        let width = labels.iter().map(|label| label.chars().count()).fold(5, usize::max).min(60);
        writeln!(
            formatter,
            "{:width$} type       count  payload_bytes  errors refusals   wrong    p50_ms    \
             p99_ms    max_ms",
            "phase"
        )?;
        for (label, report) in labels.iter().zip(&self.phases) {
            let Tally { count, payload_bytes, errors, refusals, verification_failures } =
                report.tally;
            let is_read = report.operation_type == OperationType::Read;
            let (operation_type, latency) =
                (if is_read { "read" } else { "commit" }, report.latency);
            writeln!(
                formatter,
                "{label:width$} {operation_type:6} {count:9} {payload_bytes:14} {errors:7} \
                 {refusals:8} {verification_failures:7} {:9.2} {:9.2} {:9.2}",
                latency.p50_ms, latency.p99_ms, latency.max_ms
            )?;
        }
        writeln!(formatter)?;
        if let Some(Tally { count, payload_bytes, errors, verification_failures, .. }) =
            self.final_read
        {
            writeln!(
                formatter,
                "final read: {count} reads, {payload_bytes} bytes, {errors} errors, \
                 {verification_failures} wrong"
            )?;
        }
        if let Some(MoveCounts { dram_nvme, nvme_archive }) = self.max_group_moves {
            writeln!(
                formatter,
                "most moves of one group: {dram_nvme} between DRAM and NVMe, {nvme_archive} \
                 between NVMe and the archive"
            )?;
        }
        if !self.placement_converged {
            writeln!(formatter, "placement had not converged at time 0")?;
        }
        writeln!(formatter, "hardware: {}", self.hardware)
    }
}
