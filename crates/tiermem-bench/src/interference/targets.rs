//! Compares the latencies of the victim and the leaderships of a node with their targets.

use std::ops::Range;
use std::time::Instant;

use super::Case;
use super::monitor::{Sample, count_max_leader_changes, find_sample};
use super::report::Target::{AtLeast, AtMost};
use super::report::{Metric, Periods};

const MONTH_OLD_REQUIREMENT_MS: f64 = 50.0;

/// The undisturbed p99 is the lower one of the two quiet periods, so that a stall in one of them
/// cannot make the disturbance look harmless.
pub fn compute_latency_metrics(case: Case, periods: &Periods) -> Vec<Metric> {
    let Periods { before, disturbed, recovery, after, .. } = periods;
    let recall_p99_ms = before.recall.p99_ms.min(after.recall.p99_ms);
    let commit_p99_ms = before.commit.p99_ms.min(after.commit.p99_ms);
    let target = case.get_max_p99_ratio().map(AtMost);
    let recovery_target = target.filter(|_| case == Case::NodeLoss);
    let mut metrics = Vec::new();
    for (prefix, period, target) in
        [("", disturbed, target), ("recovery_", recovery, recovery_target)]
    {
        let ratios = [
            ("recall", period.recall.p99_ms / recall_p99_ms),
            ("commit", period.commit.p99_ms / commit_p99_ms),
        ];
        for (name, ratio) in ratios {
            metrics.push(Metric::new(format!("{prefix}{name}_p99_ratio"), ratio, target));
        }
    }
    let target = matches!(case, Case::RollingRestart | Case::ColdScan)
        .then_some(AtMost(MONTH_OLD_REQUIREMENT_MS));
    metrics.push(Metric::new("month_old_p99_ms", disturbed.month_old.p99_ms, target));
    metrics
}

/// A slow node must give up its leaderships and get them back, which changes the leader of a shard
/// twice. More changes are flapping.
pub fn compute_leadership_metrics(
    case: Case,
    node_name: &str,
    samples: &[Sample],
    disturbance: Range<Instant>,
) -> Vec<Metric> {
    let count_leaderships = |sample: Option<&Sample>| {
        let counts = sample.map(Sample::count_leaderships);
        counts.map_or(f64::NAN, |counts| counts.get(node_name).map_or(0.0, |&count| count as f64))
    };
    let count_at = |time| count_leaderships(find_sample(samples, time));
    let initial_count = count_at(disturbance.start);
    let reaction_end_time = disturbance.end.min(disturbance.start + case.get_reaction_time());
    [
        ("leaderships_before", initial_count, None),
        ("leaderships_after_onset", count_at(reaction_end_time), None),
        ("leaderships_at_fault_end", count_at(disturbance.end), None),
        ("leaderships_after", count_leaderships(samples.last()), Some(AtLeast(initial_count))),
        ("max_leader_changes", count_max_leader_changes(samples) as f64, Some(AtMost(2.0))),
    ]
    .map(|(name, value, target)| Metric::new(name, value, target.filter(|_| case.has_slow_node())))
    .into()
}
