//! The results of `density`.

use std::fmt;

use serde::Serialize;

use crate::host::Hardware;
use crate::latency::LatencySummary;

/// The state of the cluster at one size. Sizes and CPU shares are the maximum of any node.
#[derive(Debug, Serialize)]
pub struct Stage {
    pub entry_count: u64,
    pub imported_objects_per_second: f64,
    pub index_bytes_per_entry: f64,
    /// The share of one core without any request; it includes the placement loop.
    pub idle_cpu_share: f64,
    /// One summary for each repetition.
    pub recalls: Vec<LatencySummary>,
    /// The peak resident set since the start. `None` with `--endpoints`.
    pub peak_memory_bytes: Option<u64>,
}

impl Stage {
    pub fn compute_median_p99_ms(&self) -> f64 {
        let mut values: Vec<_> = self.recalls.iter().map(|summary| summary.p99_ms).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    }
}

#[derive(Debug, Serialize)]
pub struct Restart {
    /// From the kill until all replicas of the node are active.
    pub serving_seconds: f64,
    /// Until its segments are checked too.
    pub healthy_seconds: f64,
}

#[derive(Debug, Serialize)]
pub struct Wave {
    pub object_count: u64,
    /// Lower than `object_count` if `--wave-duration` ended the measurement.
    pub moved_object_count: u64,
    pub seconds: f64,
    pub objects_per_second_per_node: f64,
    /// The CPU time of all nodes, the recalls included.
    pub cpu_us_per_object: f64,
    pub recalls: Vec<LatencySummary>,
}

#[derive(Debug, Serialize)]
pub struct DensityReport {
    pub seed: u64,
    pub baseline: Stage,
    pub dense: Stage,
    pub recall_p99_ratio: f64,
    /// `None` with `--endpoints`.
    pub restart: Option<Restart>,
    pub wave: Wave,
    pub hardware: Hardware,
}

fn format_percentiles(recalls: &[LatencySummary]) -> String {
    let format = |recall: &LatencySummary| format!("{:.2}/{:.2}", recall.p50_ms, recall.p99_ms);
    recalls.iter().map(format).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for DensityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "density, seed {}, on {}", self.seed, self.hardware)?;
        for stage in [&self.baseline, &self.dense] {
            let Stage { entry_count, index_bytes_per_entry, imported_objects_per_second, .. } =
                stage;
            writeln!(formatter, "{entry_count} entries on each node")?;
            writeln!(formatter, "  import             {imported_objects_per_second:.0} objects/s")?;
            writeln!(formatter, "  index              {index_bytes_per_entry:.1} B an entry")?;
            writeln!(
                formatter,
                "  idle CPU           {:.1}% of a core",
                stage.idle_cpu_share * 100.0
            )?;
            writeln!(formatter, "  recall p50/p99     {} ms", format_percentiles(&stage.recalls))?;
            if let Some(bytes) = stage.peak_memory_bytes {
                writeln!(formatter, "  peak memory        {} MiB", bytes >> 20)?;
            }
        }
        writeln!(formatter, "recall p99 ratio     {:.2}", self.recall_p99_ratio)?;
        if let Some(Restart { serving_seconds, healthy_seconds }) = self.restart {
            let times =
                format!("serving in {serving_seconds:.1} s, healthy in {healthy_seconds:.1} s");
            writeln!(formatter, "restart              {times}")?;
        }
        let Wave { object_count, moved_object_count, seconds, recalls, .. } = &self.wave;
        writeln!(
            formatter,
            "wave: {moved_object_count} of {object_count} objects in {seconds:.0} s"
        )?;
        let Wave { objects_per_second_per_node: rate, cpu_us_per_object, .. } = self.wave;
        writeln!(formatter, "  rate               {rate:.0} objects/s on each node")?;
        writeln!(formatter, "  CPU of all nodes   {cpu_us_per_object:.0} us an object")?;
        writeln!(formatter, "  recall p50/p99     {} ms", format_percentiles(recalls))
    }
}
