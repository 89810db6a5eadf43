//! The result of `turn`. The field names are the keys of `--json`.

use std::fmt;

use serde::Serialize;

use super::generator::Load;
use crate::host::Hardware;
use crate::latency::LatencySummary;

/// The figures of one run. The error counts cover the whole run, and all else the window.
#[derive(Debug, Serialize)]
pub struct TurnReport {
    pub seed: u64,
    pub group_count: usize,
    #[serde(flatten)]
    pub load: Load,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub turn_count: u64,
    pub turns_per_second: f64,
    pub unsent_turn_count: u64,
    pub recall: Option<LatencySummary>,
    pub commit: Option<LatencySummary>,
    pub turn: Option<LatencySummary>,
    pub errors: u64,
    pub wrong_answers: u64,
    pub server_cpu_us_per_turn: Option<f64>,
    /// All CPU time but the generator's, so it includes kernel threads and other programs.
    pub machine_cpu_us_per_turn: Option<f64>,
    /// On the CPUs of the servers.
    pub context_switches_per_turn: Option<f64>,
    /// On the CPUs of the servers.
    pub system_calls_per_turn: Option<f64>,
    pub generator_cpu_us_per_turn: Option<f64>,
    /// Written by the server processes.
    pub disk_bytes_per_turn: Option<f64>,
    /// Written to the block device, by any process or by the file system.
    pub device_bytes_per_turn: Option<f64>,
    pub hardware: Hardware,
}

impl fmt::Display for TurnReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let load = match self.load {
            Load::ClosedLoop { concurrency } => format!("closed loop with {concurrency} clients"),
            Load::OpenLoop { rate } => format!("open loop at {rate} turns/s"),
        };
        let Self { seed, group_count, duration_s, errors, wrong_answers, .. } = self;
        writeln!(
            formatter,
            "workload       {group_count} groups, {load}, {duration_s} s, seed {seed}"
        )?;
        writeln!(formatter, "hardware       {}", self.hardware)?;
        writeln!(formatter, "throughput     {:.0} turns/s", self.turns_per_second)?;
        if self.unsent_turn_count > 0 {
            writeln!(formatter, "overload       about {} turns not sent", self.unsent_turn_count)?;
        }
        for (name, latency) in
            [("recall", self.recall), ("commit", self.commit), ("turn", self.turn)]
        {
            let Some(LatencySummary { p50_ms, p99_ms, p999_ms, max_ms }) = latency else {
                writeln!(formatter, "{name:<14} not measured")?;
                continue;
            };
            writeln!(
                formatter,
                "{name:<14} p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms, \
                 max {max_ms:.2} ms"
            )?;
        }
        let costs = [
            ("server CPU", self.server_cpu_us_per_turn, 1.0, "us"),
            ("machine CPU", self.machine_cpu_us_per_turn, 1.0, "us"),
            ("scheduling", self.context_switches_per_turn, 1.0, "context switches"),
            ("system calls", self.system_calls_per_turn, 1.0, "calls"),
            ("generator CPU", self.generator_cpu_us_per_turn, 1.0, "us"),
            ("server writes", self.disk_bytes_per_turn, 1024.0, "KiB"),
            ("device writes", self.device_bytes_per_turn, 1024.0, "KiB"),
        ];
        for (name, value, divisor, unit) in costs {
            match value {
                Some(value) => {
                    writeln!(formatter, "{name:<14} {:.1} {unit}/turn", value / divisor)?
                }
                None => writeln!(formatter, "{name:<14} not measured")?,
            }
        }
        writeln!(formatter, "errors         {errors}")?;
        writeln!(formatter, "wrong answers  {wrong_answers}")
    }
}
