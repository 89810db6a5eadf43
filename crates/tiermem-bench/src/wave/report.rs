//! The figures of a run, computed from its operations and samples.

use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;
use tiermem_config::SchedulerMode;

use super::io::{ArchiveCounters, DeviceTraffic};
use super::monitor::Sample;
use super::probes::Subject;
use super::traffic::{Operation, OperationKind};
use crate::host::Hardware;
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::profile::WaveSummary;

const WINDOW: Duration = Duration::from_secs(10);
const TIMELINE_STEP: Duration = Duration::from_secs(2);
const MONTH_OLD_REQUIREMENT: Duration = Duration::from_millis(50);
/// The time after a kill from which month-old reads must meet the requirement again.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// The time around a kill in which a stalled request counts toward `resume_ms`.
const FAILOVER_WINDOW: Duration = Duration::from_secs(2);

/// The operations of a run, in the order of their start times.
pub struct History(Vec<Operation>);

impl History {
    pub fn new(mut operations: Vec<Operation>) -> Self {
        operations.sort_by_key(|operation| operation.start_time);
        Self(operations)
    }

    pub fn select_operations(
        &self,
        kind: OperationKind,
        period: Range<Instant>,
    ) -> impl Iterator<Item = &Operation> {
        let find_index = |time| self.0.partition_point(|operation| operation.start_time < time);
        let operations = &self.0[find_index(period.start)..find_index(period.end)];
        operations.iter().filter(move |operation| operation.kind == kind)
    }

    /// Without an operation, every figure is NaN, which is `null` in JSON.
    pub fn summarize_latency(&self, kind: OperationKind, period: Range<Instant>) -> LatencySummary {
        let mut histogram = LatencyHistogram::default();
        self.select_operations(kind, period).for_each(|o| histogram.record_latency(o.latency));
        let (p50_ms, p99_ms, p999_ms, max_ms) = (f64::NAN, f64::NAN, f64::NAN, f64::NAN);
        histogram.compute_summary().unwrap_or(LatencySummary { p50_ms, p99_ms, p999_ms, max_ms })
    }

    /// The recall p99 of consecutive windows. The last one ends with `period` and may overlap the
    /// previous one, so that none is shorter than the others.
    pub fn list_window_p99s(&self, period: Range<Instant>) -> Vec<f64> {
        let last_start = (period.end - WINDOW).max(period.start);
        let starts = (0..).map(|index| period.start + WINDOW * index);
        let starts = starts.take_while(|start| *start < last_start).chain([last_start]);
        let windows = starts.map(|start| start..period.end.min(start + WINDOW));
        windows.map(|window| self.summarize_latency(OperationKind::Recall, window).p99_ms).collect()
    }

    pub fn describe_period(&self, start: &Sample, end: &Sample) -> PeriodReport {
        let period = start.time..end.time;
        let duration_s = (end.time - start.time).as_secs_f64();
        let recall_count = end.recall_counts.0 - start.recall_counts.0;
        let disk_recall_count = end.recall_counts.1 - start.recall_counts.1;
        let cpu_time_us = end.node_cpu_time_us.saturating_sub(start.node_cpu_time_us);
        let month_old_reads = self.select_operations(OperationKind::MonthOldRead, period.clone());
        let compare_with_tcp = |subject: Subject| {
            let kind = subject.get_operation_kind();
            let latency = self.summarize_latency(kind, period.clone());
            let tcp = self.summarize_latency(OperationKind::TcpExchange(subject), period.clone());
            let count = self.select_operations(kind, period.clone()).count();
            (count > 0).then_some(TcpComparison { subject, count, latency, tcp })
        };
        PeriodReport {
            duration_s,
            tcp_comparisons: Subject::ALL.into_iter().filter_map(compare_with_tcp).collect(),
            recall: self.summarize_latency(OperationKind::Recall, period.clone()),
            commit: self.summarize_latency(OperationKind::Commit, period.clone()),
            disk_read: self.summarize_latency(OperationKind::DiskRead, period.clone()),
            month_old: self.summarize_latency(OperationKind::MonthOldRead, period),
            month_old_read_count: month_old_reads.count(),
            disk_recall_fraction: disk_recall_count as f64 / recall_count.max(1) as f64,
            node_cpu_cores: cpu_time_us as f64 / 1e6 / duration_s,
            device: DeviceTraffic::compute(start, end),
            archive: ArchiveCounters::compute_increase(start, end),
        }
    }

    /// One point for each `TIMELINE_STEP` of `samples`, with times relative to `origin`.
    pub fn build_timeline(&self, samples: &[Sample], origin: Instant) -> Vec<TimelinePoint> {
        let (mut points, mut start) = (Vec::new(), &samples[0]);
        for sample in samples {
            if sample.time - start.time >= TIMELINE_STEP {
                let [recall, commit] = [OperationKind::Recall, OperationKind::Commit]
                    .map(|kind| self.summarize_latency(kind, start.time..sample.time));
                let time_s = sample.time.saturating_duration_since(origin).as_secs_f64()
                    - origin.saturating_duration_since(sample.time).as_secs_f64();
                points.push(TimelinePoint {
                    time_s,
                    recall_p50_ms: recall.p50_ms,
                    recall_p99_ms: recall.p99_ms,
                    commit_p50_ms: commit.p50_ms,
                    commit_p99_ms: commit.p99_ms,
                    device: DeviceTraffic::compute(start, sample),
                    sample: *sample,
                });
                start = sample;
            }
        }
        points
    }

    /// `period` starts at the kill.
    pub fn describe_failure(&self, period: Range<Instant>) -> FailureReport {
        let kill_time = period.start;
        let failover = kill_time - FAILOVER_WINDOW..kill_time + FAILOVER_WINDOW;
        let stalls = [OperationKind::Recall, OperationKind::Commit]
            .map(|kind| self.summarize_latency(kind, failover.clone()).max_ms);
        let reads = || self.select_operations(OperationKind::MonthOldRead, period.clone());
        let slow_reads = || reads().filter(|read| read.latency > MONTH_OLD_REQUIREMENT);
        let get_offset_s = |read: &Operation| (read.start_time - kill_time).as_secs_f64();
        let window_count = (period.end - kill_time).div_duration_f64(WINDOW) as usize + 1;
        let mut slow_month_old_read_counts = vec![0; window_count];
        for read in slow_reads() {
            slow_month_old_read_counts[(get_offset_s(read) / WINDOW.as_secs_f64()) as usize] += 1;
        }
        let recovered = (kill_time + RECOVERY_LIMIT).min(period.end)..period.end;
        let recovered = self.summarize_latency(OperationKind::MonthOldRead, recovered);
        let degraded = failover.end.min(period.end)..period.end;
        FailureReport {
            recall_p99_ms: self.summarize_latency(OperationKind::Recall, degraded).p99_ms,
            recovered_month_old_p99_ms: recovered.p99_ms,
            slow_month_old_read_counts,
            resume_ms: stalls[0].max(stalls[1]),
            month_old_read_count: reads().count(),
            slow_month_old_read_count: slow_reads().count(),
            last_slow_month_old_read_s: slow_reads().last().map(get_offset_s),
            last_month_old_read_s: reads().last().map(get_offset_s),
        }
    }
}

/// The operations that started in one period.
#[derive(Debug, Serialize)]
pub struct PeriodReport {
    pub duration_s: f64,
    pub recall: LatencySummary,
    pub commit: LatencySummary,
    pub disk_read: LatencySummary,
    pub month_old: LatencySummary,
    pub month_old_read_count: usize,
    pub disk_recall_fraction: f64,
    pub node_cpu_cores: f64,
    pub device: Option<DeviceTraffic>,
    pub archive: Option<ArchiveCounters>,
    pub tcp_comparisons: Vec<TcpComparison>,
}

/// The latency of an operation, and that of plain TCP exchanges of its size in the same period.
#[derive(Debug, Serialize)]
pub struct TcpComparison {
    #[serde(flatten)]
    subject: Subject,
    count: usize,
    latency: LatencySummary,
    tcp: LatencySummary,
}

impl fmt::Display for TcpComparison {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { subject, count, latency, tcp } = self;
        write!(formatter, "{:<22} {count:7} times", format!("{subject:?}"))?;
        for (name, own_ms, tcp_ms) in
            [("p50", latency.p50_ms, tcp.p50_ms), ("p99", latency.p99_ms, tcp.p99_ms)]
        {
            write!(formatter, "; {name} {own_ms:6.2} ms, {:4.1}x TCP", own_ms / tcp_ms)?;
        }
        Ok(())
    }
}

#[derive(Debug, Serialize)]
pub struct TimelinePoint {
    time_s: f64,
    recall_p50_ms: f64,
    recall_p99_ms: f64,
    commit_p50_ms: f64,
    commit_p99_ms: f64,
    device: Option<DeviceTraffic>,
    #[serde(flatten)]
    sample: Sample,
}

/// What followed the kill of a node.
#[derive(Debug, Serialize)]
pub struct FailureReport {
    resume_ms: f64,
    /// The recalls from `FAILOVER_WINDOW` after the kill on.
    recall_p99_ms: f64,
    /// The reads from `RECOVERY_LIMIT` after the kill on.
    recovered_month_old_p99_ms: f64,
    month_old_read_count: usize,
    slow_month_old_read_count: usize,
    /// The same for each `WINDOW` after the kill.
    slow_month_old_read_counts: Vec<usize>,
    last_slow_month_old_read_s: Option<f64>,
    last_month_old_read_s: Option<f64>,
}

/// The output of `wave`; `docs/reference/benchmark-program.md` defines the keys.
#[derive(Debug, Serialize)]
pub struct WaveReport {
    pub seed: u64,
    pub scheduler: SchedulerMode,
    pub wave_p99_ratio: f64,
    pub max_window_p99_ratio: f64,
    pub wave_commit_p99_ratio: f64,
    pub month_old_p99_ms: f64,
    pub demotion_bytes_per_second: f64,
    pub demotion_objects_per_second: f64,
    pub cost_ratio: f64,
    pub three_copy_cost_ratio: f64,
    pub history_three_copy_cost_ratio: Option<f64>,
    pub gates_passed: bool,
    pub errors: u64,
    pub wrong_answers: u64,
    pub saturation_turns_per_second: Option<f64>,
    pub turns_per_second: f64,
    pub wave_bytes: u64,
    pub wave_byte_share: f64,
    pub wave_object_share: f64,
    pub reclamation_s: f64,
    pub quiet: PeriodReport,
    pub wave: PeriodReport,
    pub quiet_after: PeriodReport,
    pub window_p99_ratios: Vec<f64>,
    pub returning_reads: Option<LatencySummary>,
    pub summary: WaveSummary,
    pub node_failure: Option<FailureReport>,
    pub final_bytes: Sample,
    pub hardware: Hardware,
    pub timeline: Vec<TimelinePoint>,
}

impl fmt::Display for WaveReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let convert_to_gb = |bytes: u64| bytes as f64 / 1e9;
        write!(formatter, "{}", self.summary)?;
        writeln!(
            formatter,
            "wave: {:.2} GB, {:.0}% of the bytes and {:.0}% of the objects; {:.0} turns/s; \
             scheduler {}; seed {}",
            convert_to_gb(self.wave_bytes),
            self.wave_byte_share * 100.0,
            self.wave_object_share * 100.0,
            self.turns_per_second,
            self.scheduler,
            self.seed
        )?;
        for (name, period) in
            [("quiet", &self.quiet), ("wave", &self.wave), ("quiet", &self.quiet_after)]
        {
            let month_old = match period.month_old_read_count {
                0 => "no month-old read".to_owned(),
                count => format!("month-old p99 {:.2} ms of {count}", period.month_old.p99_ms),
            };
            writeln!(
                formatter,
                "{name:<5} {:5.1} s: recall p50 {:.2} ms, p99 {:.2} ms, {:.0}% from disk; \
                 commit p50 {:.2} ms, p99 {:.2} ms; {month_old}",
                period.duration_s,
                period.recall.p50_ms,
                period.recall.p99_ms,
                period.disk_recall_fraction * 100.0,
                period.commit.p50_ms,
                period.commit.p99_ms
            )?;
            if let Some(traffic) = &period.device {
                let LatencySummary { p99_ms, max_ms, .. } = period.disk_read;
                writeln!(
                    formatter,
                    "  {traffic}; read p99 {p99_ms:.2} ms, maximum {max_ms:.0} ms"
                )?;
            }
            period.tcp_comparisons.iter().try_for_each(|row| writeln!(formatter, "  {row}"))?;
        }
        let (ratio, window_ratio) = (self.wave_p99_ratio, self.max_window_p99_ratio);
        writeln!(
            formatter,
            "recall p99 ratio: {ratio:.2}; worst 10 s window: {window_ratio:.2}; commit p99 ratio: {:.2}",
            self.wave_commit_p99_ratio
        )?;
        self.wave.archive.iter().try_for_each(|counters| writeln!(formatter, "{counters}"))?;
        writeln!(
            formatter,
            "gates {}: migrated {:.0} MB/s, {:.0} objects/s, cost ratio {:.3} after {:.0} s of reclamation",
            if self.gates_passed { "passed" } else { "FAILED" },
            self.demotion_bytes_per_second / 1e6,
            self.demotion_objects_per_second,
            self.cost_ratio,
            self.reclamation_s
        )?;
        write!(formatter, "three NVMe copies cost {:.1}x as much", self.three_copy_cost_ratio)?;
        match self.history_three_copy_cost_ratio {
            Some(ratio) => writeln!(formatter, ", and {ratio:.1}x for the year of history")?,
            None => writeln!(formatter)?,
        }
        if let Some(LatencySummary { p50_ms, p99_ms, .. }) = self.returning_reads {
            writeln!(formatter, "reads of cooling groups: p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms")?;
        }
        let Sample { dram_bytes, segment_bytes, pack_bytes, index_bytes, log_bytes, .. } =
            self.final_bytes;
        let [dram, segments, packs, index, logs] =
            [dram_bytes, segment_bytes, pack_bytes, index_bytes, log_bytes].map(convert_to_gb);
        writeln!(
            formatter,
            "GB: segments {segments:.2}, packs {packs:.2}, DRAM {dram:.2}, index {index:.2}, \
             logs {logs:.2}"
        )?;
        if let Some(failure) = &self.node_failure {
            writeln!(
                formatter,
                "node killed: requests resumed within {:.0} ms; recall p99 {:.2} ms after {FAILOVER_WINDOW:?}; \
                 {} of {} month-old reads took over {MONTH_OLD_REQUIREMENT:?}, none after {:.0} s; \
                 their p99 after {RECOVERY_LIMIT:?} is {:.1} ms",
                failure.resume_ms,
                failure.recall_p99_ms,
                failure.slow_month_old_read_count,
                failure.month_old_read_count,
                failure.last_slow_month_old_read_s.unwrap_or(0.0).ceil(),
                failure.recovered_month_old_p99_ms
            )?;
        }
        writeln!(formatter, "errors: {}; wrong answers: {}", self.errors, self.wrong_answers)?;
        writeln!(formatter, "hardware: {}", self.hardware)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_cover_the_period_and_have_equal_lengths() {
        let origin = Instant::now() + WINDOW;
        let create_recall = |second: u64| Operation {
            kind: OperationKind::Recall,
            start_time: origin + Duration::from_secs(second),
            latency: Duration::from_micros(1000 - second),
        };
        let history = History::new((0..40).rev().map(create_recall).collect());
        let cases: [(u64, &[f64]); 3] =
            [(4, &[1.0]), (20, &[1.0, 0.99]), (23, &[1.0, 0.99, 0.987])];
        for (seconds, expected) in cases {
            let period = origin..origin + Duration::from_secs(seconds);
            assert_eq!(history.list_window_p99s(period), expected, "seconds: {seconds}");
        }
    }
}
