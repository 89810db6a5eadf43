//! The results of `restore`.

use std::fmt;

use serde::Serialize;

use crate::host::Hardware;
use crate::latency::LatencySummary;

/// A period under load. The counts are sums over all nodes.
#[derive(Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    pub seconds: f64,
    pub recalls: LatencySummary,
    /// It includes the load.
    pub cpu_seconds: f64,
    pub put_count: u64,
    pub list_count: u64,
    pub get_count: u64,
    pub uploaded_bytes: u64,
}

/// The commits that were in no backup when the nodes were lost.
#[derive(Debug, Serialize)]
pub struct Loss {
    pub acknowledged_commit_count: usize,
    pub lost_commit_count: usize,
    /// From the acknowledgement of the first lost commit to the last acknowledgement of the cluster.
    pub max_age_seconds: f64,
}

/// Times count from the first call of the restore.
#[derive(Debug, Serialize)]
pub struct Restore {
    pub healthy_seconds: f64,
    /// Until every object has been read and verified.
    pub verified_seconds: f64,
    /// The share of the bytes that had no copy on NVMe at that time.
    pub cold_share: f64,
    pub loss: Loss,
}

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    pub seed: u64,
    pub object_count: u64,
    pub phases: Vec<Phase>,
    pub backup_bytes: u64,
    pub restore: Restore,
    pub hardware: Hardware,
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seconds, recalls, cpu_seconds, put_count, list_count, get_count, .. } =
            self;
        let (LatencySummary { p50_ms, p99_ms, .. }, megabytes) =
            (recalls, self.uploaded_bytes as f64 / 1e6);
        write!(
            formatter,
            "{name}: {seconds:.1} s, recall p50 {p50_ms:.2} ms and p99 {p99_ms:.2} ms, {cpu_seconds:.1} s \
             of CPU, {put_count} PUT, {list_count} LIST, {get_count} GET, {megabytes:.1} MB uploaded"
        )
    }
}

impl fmt::Display for RestoreReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, object_count, phases, backup_bytes, restore, hardware } = self;
        writeln!(
            formatter,
            "{object_count} objects, {:.1} MB of backups",
            *backup_bytes as f64 / 1e6
        )?;
        phases.iter().try_for_each(|phase| writeln!(formatter, "{phase}"))?;
        let Restore { healthy_seconds, verified_seconds, cold_share, loss } = restore;
        writeln!(
            formatter,
            "restore: healthy after {healthy_seconds:.1} s, verified after {verified_seconds:.1} s, when \
             {:.0}% of the bytes were only in the archive",
            100.0 * cold_share
        )?;
        writeln!(
            formatter,
            "lost: {} of {} commits, the oldest {:.1} s before the last acknowledgement",
            loss.lost_commit_count, loss.acknowledged_commit_count, loss.max_age_seconds
        )?;
        write!(formatter, "seed {seed}\n{hardware}")
    }
}
