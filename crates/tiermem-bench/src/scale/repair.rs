//! Derives the rate of a repair, and its effect on recalls, from a run in which a node was lost.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::results::{Results, Sample};

/// The figures of the repair that followed the first loss of a node.
#[derive(Debug, PartialEq, Serialize)]
pub struct RepairSummary {
    /// The time of the last status with all nodes.
    loss_time_s: f64,
    /// The time of the last status before the first copy.
    start_time_s: f64,
    /// From `start_time_s` to the first status after the last copy.
    duration_s: f64,
    /// Whether the last status was healthy, so that the figures cover the whole repair.
    is_complete: bool,
    /// The bytes that were copied between nodes or rebuilt from the archive.
    copied_bytes: u64,
    /// `copied_bytes` over the time between the statuses in which any byte was copied. That leaves out
    /// the wait for `cluster.failure_timeout` after the warm copies have been rebuilt.
    megabytes_per_second: f64,
    recall_p99_before_ms: Option<f64>,
    /// Over the windows in which any byte was copied.
    recall_p99_during_ms: Option<f64>,
}

fn sum_copied_bytes(sample: &Sample) -> u64 {
    sample.relocated_bytes + sample.restored_bytes
}

/// Recall p99 of the windows whose middle is in one of `periods_s`.
fn compute_recall_p99_ms(results: &Results, periods_s: &[Range<f64>]) -> Option<f64> {
    let total = results.sum_windows(|time_s| periods_s.iter().any(|p| p.contains(&time_s)));
    total.recall.compute_summary().map(|summary| summary.p99_ms)
}

impl RepairSummary {
    /// `None` unless a node became unreachable and bytes were copied afterwards.
    pub fn from_results(results: &Results) -> Option<Self> {
        let samples = &results.samples;
        let node_count = samples.first()?.reachable_node_count;
        let loss_index = samples.iter().rposition(|s| s.reachable_node_count >= node_count)?;
        // A status that misses a running node also misses its counters.
        let last_sample = samples.last()?;
        let is_complete = |s: &&Sample| s.reachable_node_count == last_sample.reachable_node_count;
        let later_samples = Vec::from_iter(samples[loss_index + 1..].iter().filter(is_complete));
        let (mut copied_bytes, mut periods_s) = (0, Vec::new());
        for pair in later_samples.windows(2) {
            let bytes = sum_copied_bytes(pair[1]).saturating_sub(sum_copied_bytes(pair[0]));
            copied_bytes += bytes;
            periods_s.extend((bytes > 0).then_some(pair[0].time_s..pair[1].time_s));
        }
        let (loss_time_s, start_time_s) = (samples[loss_index].time_s, periods_s.first()?.start);
        let copy_time_s: f64 = periods_s.iter().map(|period| period.end - period.start).sum();
        let quiet_period_s = 0.0..loss_time_s;
        Some(Self {
            loss_time_s,
            start_time_s,
            duration_s: periods_s.last()?.end - start_time_s,
            is_complete: last_sample.healthy,
            copied_bytes,
            megabytes_per_second: copied_bytes as f64 / 1e6 / copy_time_s,
            recall_p99_before_ms: compute_recall_p99_ms(results, &[quiet_period_s]),
            recall_p99_during_ms: compute_recall_p99_ms(results, &periods_s),
        })
    }
}

impl fmt::Display for RepairSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [before_ms, during_ms] =
            [self.recall_p99_before_ms, self.recall_p99_during_ms].map(|ms| ms.unwrap_or(f64::NAN));
        writeln!(
            formatter,
            "{} repair of a node lost after {:.0} s: {} MB from {:.0} s to {:.0} s, at {:.0} MB/s\n\
             recall p99 {during_ms:.1} ms during it and {before_ms:.1} ms before: {:.2}x",
            if self.is_complete { "complete" } else { "unfinished" },
            self.loss_time_s,
            self.copied_bytes / 1_000_000,
            self.start_time_s,
            self.start_time_s + self.duration_s,
            self.megabytes_per_second,
            during_ms / before_ms,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::results::Plan;
    use super::*;
    use crate::scale::results::Window;

    /// Each step is the reachable nodes and the copied MB at the start of a window of 2 s, and the
    /// recall latency in that window.
    fn summarize_steps(steps: &[(usize, u64, u64)]) -> Option<RepairSummary> {
        let mut results =
            Results { plan: Plan { window_s: 2.0, ..Plan::default() }, ..Results::default() };
        for (index, &(reachable_node_count, copied_mb, latency_us)) in steps.iter().enumerate() {
            results.samples.push(Sample {
                time_s: 2.0 * index as f64,
                healthy: true,
                reachable_node_count,
                relocated_bytes: copied_mb * 1_000_000,
                ..Sample::default()
            });
            results.windows.push(Window::default());
            results.windows[index].recall.record_latency(Duration::from_micros(latency_us));
        }
        RepairSummary::from_results(&results)
    }

    #[test]
    fn summary_covers_only_the_windows_with_copies() {
        let (quiet, failover, missed_status) = ((6, 50, 40), (6, 50, 900), (4, 100, 60));
        let steps =
            [quiet, failover, (5, 40, 40), (5, 40, 60), missed_status, (5, 840, 40), (5, 840, 40)];
        let expected = RepairSummary {
            loss_time_s: 2.0,
            start_time_s: 6.0,
            duration_s: 4.0,
            is_complete: true,
            copied_bytes: 800_000_000,
            megabytes_per_second: 200.0,
            recall_p99_before_ms: Some(0.04),
            recall_p99_during_ms: Some(0.06),
        };
        assert_eq!(summarize_steps(&steps), Some(expected));
        assert_eq!(summarize_steps(&[quiet, (5, 40, 40), (6, 90, 40)]), None);
    }
}
