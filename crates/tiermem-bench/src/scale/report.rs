//! Summarizes the results by stage and by window.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::Serialize;
use tiermem_config::Prices;

use super::comparison::Phase;
use super::repair::RepairSummary;
use super::results::{FileVerification, Results, Sample, Window};
use crate::archive_rate::ArchiveRate;
use crate::latency::LatencySummary;
use crate::profile::{Completion, Outage, Progress, WaveSummary};
use crate::wave::probes::Subject;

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

/// The imports of the generators.
#[derive(Debug, Serialize)]
struct ImportSummary {
    bytes: u64,
    generators: Completion,
    /// Until the last generator had finished.
    bytes_per_node_second: f64,
    retry_count: u64,
    settling_s: f64,
}

impl ImportSummary {
    fn new(results: &Results) -> Self {
        let imports = results.imports.values();
        let bytes = imports.clone().map(|import| import.bytes).sum();
        let generators = Completion::new(imports.clone().map(|import| Some(import.duration_s)));
        Self {
            bytes,
            generators,
            bytes_per_node_second: bytes as f64
                / results.node_count as f64
                / generators.last_s.unwrap_or(f64::NAN),
            retry_count: imports.clone().map(|import| import.retry_count).sum(),
            settling_s: imports.map(|import| import.settling_s).fold(0.0, f64::max),
        }
    }
}

impl fmt::Display for ImportSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generators, retry_count, settling_s, .. } = self;
        let (gigabytes, megabytes_per_second) =
            (self.bytes as f64 / 1e9, self.bytes_per_node_second / 1e6);
        writeln!(
            formatter,
            "import of {gigabytes:.2} GB at {megabytes_per_second:.1} MB/s a node, with {retry_count} repeated \
             commits; then {settling_s:.0} s until the nodes had settled\n  generators have finished: {generators}"
        )
    }
}

/// The output of `scale` and `scale-merge`.
#[derive(Debug, Serialize)]
pub struct Report {
    stages: Vec<Period>,
    windows: Vec<Period>,
    generator_cpu_us_per_turn: f64,
    import: ImportSummary,
    archive_rate: Option<ArchiveRate>,
    wave: Option<WaveSummary>,
    wave_p99_ratio: Option<f64>,
    wave_commit_p99_ratio: Option<f64>,
    outage: Option<Outage>,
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
    /// The figures of the wave need the results of all slices, so it omits them unless `includes_wave`.
    pub fn new(results: Results, archive_rate: Option<ArchiveRate>, includes_wave: bool) -> Self {
        let outage = results.nodes.find_outage();
        let has_samples = !results.nodes.0.is_empty();
        let wave =
            results.plan.wave.as_ref().filter(|_| includes_wave && has_samples).map(|schedule| {
                let progress = Progress::new(schedule, &results.wave_contents, &results.nodes);
                // A repair adds copies, which are no cost of the wave.
                let cost_time_s = outage
                    .as_ref()
                    .map_or(results.nodes.get_end_s(), |outage| outage.period_s.start);
                WaveSummary::new(&progress, archive_rate.as_ref(), &Prices::default(), cost_time_s)
            });
        let phases = Phase::list_phases(&results, wave.as_ref(), outage.as_ref());
        let summarize_periods = |length: usize| {
            let starts = (0..results.windows.len()).step_by(length);
            starts.map(|start| summarize_period(&results, start..start + length)).collect()
        };
        let turn_count: u64 = results.windows.iter().map(|window| window.completed_count).sum();
        Self {
            stages: summarize_periods(results.plan.windows_per_stage),
            windows: summarize_periods(1),
            generator_cpu_us_per_turn: results.generator_cpu_s * 1e6 / turn_count.max(1) as f64,
            import: ImportSummary::new(&results),
            archive_rate,
            wave,
            wave_p99_ratio: Phase::compute_wave_p99_ratio(&phases, Subject::Recall),
            wave_commit_p99_ratio: Phase::compute_wave_p99_ratio(&phases, Subject::Commit),
            outage,
            phases,
            repair: RepairSummary::from_results(&results),
            results,
        }
    }

    /// Fails if an answer was wrong, a step or a final read failed, or no turn completed.
    pub fn check_results(&self) -> Result<()> {
        let Results { wrong_answers, seeds, verified_slices, windows, failures, .. } =
            &self.results;
        ensure!(*wrong_answers == 0, "{wrong_answers} answers were wrong");
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        let failed: Vec<_> =
            seeds.keys().filter(|slice| !verified_slices.contains(slice)).collect();
        ensure!(failed.is_empty(), "the final read of the slices {failed:?} has not ended");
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
        self.import.fmt(formatter)?;
        self.archive_rate.iter().try_for_each(|rate| rate.fmt(formatter))?;
        self.wave.iter().try_for_each(|wave| wave.fmt(formatter))?;
        if let Some(Outage { period_s: Range { start, end }, node_count }) = &self.outage {
            writeln!(
                formatter,
                "{node_count} nodes did not answer from {start:.0} s to {end:.0} s"
            )?;
        }
        self.phases.iter().try_for_each(|phase| phase.fmt(formatter))?;
        if let Some((recall, commit)) = self.wave_p99_ratio.zip(self.wave_commit_p99_ratio) {
            writeln!(
                formatter,
                "p99 in the wave over the quiet one: recall {recall:.2}, commit {commit:.2}"
            )?;
        }
        self.repair.iter().try_for_each(|repair| repair.fmt(formatter))?;
        let Results { plan, seeds, verified_slices, errors, wrong_answers, node_count, .. } =
            &self.results;
        self.results
            .failures
            .iter()
            .try_for_each(|failure| writeln!(formatter, "FAILED: {failure}"))?;
        let FileVerification { imported_bytes, verified_bytes } = self.results.file_verification;
        writeln!(
            formatter,
            "{} of {} slices, {} with a complete final read; {errors} errors, {wrong_answers} wrong \
             answers\nthe final read has verified {:.2} of {:.2} GB of files; {} of {node_count} nodes were \
             sampled; generator CPU {:.0} us a turn",
            seeds.len(),
            plan.slice_count,
            verified_slices.len(),
            verified_bytes as f64 / 1e9,
            imported_bytes as f64 / 1e9,
            self.results.nodes.0.len(),
            self.generator_cpu_us_per_turn,
        )
    }
}
