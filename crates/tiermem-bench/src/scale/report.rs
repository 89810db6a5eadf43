//! Summarizes the results by stage and by window.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::comparison::Phase;
use super::repair::RepairSummary;
use super::results::{Results, Sample, Window};
use crate::latency::LatencySummary;

/// The figures of consecutive windows.
#[derive(Debug, Serialize)]
struct Period {
    start_s: f64,
    offered_turns_per_second: f64,
    turns_per_second: f64,
    failed_turn_count: u64,
    unsent_turn_count: u64,
    recall: Option<LatencySummary>,
    commit: Option<LatencySummary>,
    /// For each second of CPU time of the node processes; it needs the results of all slices.
    turns_per_server_core_second: Option<f64>,
    /// The status at the end of the period.
    cluster: Option<Sample>,
}

/// The output of `scale` and `scale-merge`.
#[derive(Debug, Serialize)]
pub struct Report {
    stages: Vec<Period>,
    windows: Vec<Period>,
    generator_cpu_us_per_turn: f64,
    phases: Vec<Phase>,
    repair: Option<RepairSummary>,
    results: Results,
}

fn summarize_period(results: &Results, indexes: Range<usize>) -> Period {
    let plan = &results.plan;
    let mut total = Window::default();
    results.windows[indexes.clone()].iter().for_each(|window| total.add_window(window));
    let (start_s, duration_s) =
        (indexes.start as f64 * plan.window_s, indexes.len() as f64 * plan.window_s);
    // Each sample is taken just after the end of a window.
    let times = start_s + plan.window_s..start_s + duration_s + plan.window_s;
    let samples: Vec<_> = results.samples.iter().filter(|s| times.contains(&s.time_s)).collect();
    let server_cores = samples.iter().map(|s| s.server_cores).sum::<f64>() / samples.len() as f64;
    let turns_per_second = total.completed_count as f64 / duration_s;
    let offered_count = total.recall.count_operations() + total.failed_count + total.unsent_count;
    let is_complete = results.seeds.len() == plan.slice_count && server_cores > 0.0;
    Period {
        start_s,
        offered_turns_per_second: offered_count as f64 / duration_s,
        turns_per_second,
        failed_turn_count: total.failed_count,
        unsent_turn_count: total.unsent_count,
        recall: total.recall.compute_summary(),
        commit: total.commit.compute_summary(),
        turns_per_server_core_second: is_complete.then(|| turns_per_second / server_cores),
        cluster: samples.last().copied().cloned(),
    }
}

impl Report {
    pub fn new(results: Results) -> Self {
        let summarize_periods = |length: usize| {
            let starts = (0..results.windows.len()).step_by(length);
            starts.map(|start| summarize_period(&results, start..start + length)).collect()
        };
        let turn_count: u64 = results.windows.iter().map(|window| window.completed_count).sum();
        Self {
            stages: summarize_periods(results.plan.windows_per_stage),
            windows: summarize_periods(1),
            generator_cpu_us_per_turn: results.generator_cpu_s * 1e6 / turn_count.max(1) as f64,
            phases: Phase::list_phases(&results),
            repair: RepairSummary::from_results(&results),
            results,
        }
    }

    /// Fails if an answer was wrong, a final read failed, or no turn completed.
    pub fn check_results(&self) -> Result<()> {
        let Results { wrong_answers, seeds, verified_slices, windows, .. } = &self.results;
        ensure!(*wrong_answers == 0, "{wrong_answers} answers were wrong");
        let failed: Vec<_> =
            seeds.keys().filter(|slice| !verified_slices.contains(slice)).collect();
        ensure!(failed.is_empty(), "the final read of the slices {failed:?} failed");
        ensure!(windows.iter().any(|window| window.completed_count > 0), "no turn completed");
        Ok(())
    }
}

impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_percentiles = |summary: Option<LatencySummary>| {
            summary.map_or([f64::NAN; 3], |s| [s.p50_ms, s.p99_ms, s.max_ms])
        };
        let ([p50, p99, max], [_, commit_p99, _]) =
            (get_percentiles(self.recall), get_percentiles(self.commit));
        write!(
            formatter,
            "{:6.0} {:8.0} {:6} {p50:7.1} {p99:7.1} {max:7.0} {commit_p99:7.1} {:7.0}",
            self.start_s,
            self.turns_per_second,
            self.failed_turn_count + self.unsent_turn_count,
            self.turns_per_server_core_second.unwrap_or(f64::NAN),
        )?;
        let Some(sample) = &self.cluster else { return Ok(()) };
        write!(
            formatter,
            " {:7.2} {:5} {:>7} {:8} {:8}",
            sample.max_node_cores,
            sample.reachable_node_count,
            sample.healthy,
            sample.archived_bytes / 1_000_000,
            sample.relocated_bytes / 1_000_000,
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const HEADER: &str = "\
  time  turns/s failed  recall  recall  recall  commit   turns busiest nodes healthy archived    moved
     s                  p50 ms  p99 ms  max ms  p99 ms /core-s    node                     MB       MB";
        for (title, periods) in [("Windows", &self.windows), ("Stages", &self.stages)] {
            writeln!(formatter, "{title}\n  {HEADER}")?;
            periods.iter().try_for_each(|period| writeln!(formatter, "{period}"))?;
        }
        self.phases.iter().try_for_each(|phase| phase.fmt(formatter))?;
        self.repair.iter().try_for_each(|repair| repair.fmt(formatter))?;
        let Results { plan, seeds, verified_slices, errors, wrong_answers, preload_s, .. } =
            &self.results;
        writeln!(
            formatter,
            "{} of {} slices, {} with a complete final read; {errors} errors, {wrong_answers} wrong \
             answers\npreload {preload_s:.0} s; generator CPU {:.0} us a turn",
            seeds.len(),
            plan.slice_count,
            verified_slices.len(),
            self.generator_cpu_us_per_turn,
        )
    }
}
