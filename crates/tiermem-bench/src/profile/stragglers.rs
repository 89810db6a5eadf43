//! When the nodes finished a phase, and why the last ones were last.

use std::fmt;

use serde::Serialize;

use super::progress::Progress;
use super::series::NodeSeries;
use super::shares::TimeShares;
use crate::wave::WaveKind;

const MAX_STRAGGLER_COUNT: usize = 8;
/// A node has more work from this multiple of the mean bytes on.
const MIN_WORK_RATIO: f64 = 1.15;
/// A machine is slower if it loses this much more of its time than the mean one, to its host or its disk.
const MIN_EXCESS_SHARE: f64 = 0.1;

/// The seconds from the start of a phase until that share of the machines had finished it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Completion {
    pub half_s: Option<f64>,
    pub p90_s: Option<f64>,
    pub last_s: Option<f64>,
    pub unfinished_count: usize,
}

impl Completion {
    /// A machine that has not finished has no duration.
    pub fn new(durations_s: impl IntoIterator<Item = Option<f64>>) -> Self {
        let durations_s = Vec::from_iter(durations_s);
        let mut finished = Vec::from_iter(durations_s.iter().flatten().copied());
        finished.sort_by(f64::total_cmp);
        let find_duration = |percent: usize| {
            finished.get((durations_s.len() * percent).div_ceil(100).checked_sub(1)?).copied()
        };
        Self {
            half_s: find_duration(50),
            p90_s: find_duration(90),
            last_s: find_duration(100),
            unfinished_count: durations_s.len() - finished.len(),
        }
    }
}

pub fn format_duration(duration_s: Option<f64>) -> String {
    duration_s.map_or("never".into(), |duration_s| format!("{duration_s:.1} s"))
}

impl fmt::Display for Completion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [half, p90, last] = [self.half_s, self.p90_s, self.last_s].map(format_duration);
        write!(formatter, "half {half}, 90% {p90}, the last {last}")?;
        match self.p90_s.zip(self.last_s) {
            Some((p90_s, last_s)) => write!(formatter, ", which is {:.2}x the 90%", last_s / p90_s),
            None => write!(formatter, "; {} have not finished", self.unfinished_count),
        }
    }
}

/// The part of one node in a wave. Durations count from the start of the wave.
#[derive(Debug, Serialize)]
pub struct NodeResult {
    pub name: String,
    pub wave_bytes: f64,
    pub migrated_bytes: f64,
    pub migration_s: Option<f64>,
    /// Until it had freed the space in a cooling wave, and `migration_s` in an upload wave.
    pub duration_s: Option<f64>,
    /// The freed or the uploaded bytes, over that duration or over the rest of the run.
    pub bytes_per_second: f64,
    leader_change_count: u64,
    unreachable_s: f64,
    /// Set for the last nodes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
}

impl NodeResult {
    fn new(progress: &Progress, name: &str, node: &NodeSeries) -> Self {
        let (part, start_s) = (progress.select_nodes(vec![node]), progress.get_start_s());
        let migration_time = part.find_migration_time();
        let finish_time = match progress.schedule.kind {
            WaveKind::Cooling => part.find_freeing_time(),
            WaveKind::Upload => migration_time,
        };
        let end_s = finish_time.unwrap_or(progress.series.get_end_s());
        let migrated_bytes = part.get_migrated_bytes(end_s);
        let bytes = match progress.schedule.kind {
            WaveKind::Cooling => part.get_freed_bytes(end_s),
            WaveKind::Upload => migrated_bytes,
        };
        let outages = node.list_outages(progress.series.get_end_s());
        Self {
            name: name.to_owned(),
            wave_bytes: part.count_wave_bytes(),
            migrated_bytes,
            migration_s: migration_time.map(|time_s| time_s - start_s),
            duration_s: finish_time.map(|time_s| time_s - start_s),
            bytes_per_second: bytes / (end_s - start_s),
            leader_change_count: part.count_leader_changes(end_s),
            unreachable_s: outages
                .map(|o| (o.end.min(end_s) - o.start.max(start_s)).max(0.0))
                .fold(0.0, |a, b| a + b),
            cause: None,
        }
    }

    /// Lists each way in which the node differs from the mean one, and then its longest wait.
    fn explain_delay(&self, mean_bytes: f64, own: &TimeShares, mean: &TimeShares) -> String {
        let mut causes = Vec::new();
        if self.unreachable_s > 0.0 {
            causes.push(format!("fault: no answer for {:.0} s", self.unreachable_s));
        }
        if self.leader_change_count > 0 {
            causes.push(format!("leader changes: {}", self.leader_change_count));
        }
        if self.wave_bytes >= MIN_WORK_RATIO * mean_bytes {
            causes.push(format!("more work: {:.2}x the mean", self.wave_bytes / mean_bytes));
        }
        for (name, own_share, mean_share) in [
            ("CPU time withheld", own.get_withheld_share(), mean.get_withheld_share()),
            ("disk busy", own.disk_busy_share, mean.disk_busy_share),
        ] {
            if own_share >= mean_share + MIN_EXCESS_SHARE {
                let [own, mean] = [own_share, mean_share].map(|share| share * 100.0);
                causes.push(format!("slower machine: {name} {own:.0}%, mean {mean:.0}%"));
            }
        }
        let longest_wait = own.background_wait_shares.iter().max_by(|a, b| a.1.total_cmp(b.1));
        causes.extend(longest_wait.map(|(stage, share)| {
            let mean_share = mean.background_wait_shares.get(stage).unwrap_or(&0.0);
            format!("waiting: {stage} {:.0}%, mean {:.0}%", share * 100.0, mean_share * 100.0)
        }));
        if causes.is_empty() { "no counter differs".into() } else { causes.join("; ") }
    }
}

/// The nodes that led a part of the wave, the last one first.
pub fn list_node_results(progress: &Progress) -> Vec<NodeResult> {
    let results =
        progress.series.0.iter().map(|(name, node)| NodeResult::new(progress, name, node));
    let mut results = Vec::from_iter(results.filter(|result| result.wave_bytes > 0.0));
    let get_duration = |result: &NodeResult| result.duration_s.unwrap_or(f64::INFINITY);
    results.sort_by(|left, right| {
        let order = get_duration(right).total_cmp(&get_duration(left));
        order.then(left.bytes_per_second.total_cmp(&right.bytes_per_second))
    });
    results
}

/// Sets the cause of the last tenth of `results`. `mean` has the shares of all nodes during the wave.
pub fn explain_stragglers(results: &mut [NodeResult], progress: &Progress, mean: &TimeShares) {
    let mean_bytes =
        results.iter().map(|result| result.wave_bytes).sum::<f64>() / results.len() as f64;
    let (count, start_s) =
        (results.len().div_ceil(10).min(MAX_STRAGGLER_COUNT), progress.get_start_s());
    for result in &mut results[..count] {
        let end_s = result
            .duration_s
            .map_or(progress.series.get_end_s(), |duration_s| start_s + duration_s);
        let own = TimeShares::new([&progress.series.0[&result.name]], start_s..end_s);
        result.cause = Some(result.explain_delay(mean_bytes, &own, mean));
    }
}

impl fmt::Display for NodeResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [migration, duration] = [self.migration_s, self.duration_s].map(format_duration);
        write!(
            formatter,
            "{}: done {duration}, migrated {migration} ({:.0} of {:.0} MB); {}",
            self.name,
            self.migrated_bytes / 1e6,
            self.wave_bytes / 1e6,
            self.cause.as_deref().unwrap_or_default()
        )
    }
}
