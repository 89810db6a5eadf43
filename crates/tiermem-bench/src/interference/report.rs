//! The result of one case. The field names are the keys of `--json`.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Serialize, Serializer};

use super::Case;
use super::monitor::{Sample, find_sample};
use crate::host::Hardware;
use crate::latency::LatencySummary;
use crate::wave::probes::Subject;
use crate::wave::report::History;
use crate::wave::traffic::OperationKind;

const SECOND: Duration = Duration::from_secs(1);

/// A bound for a metric.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

/// A measured value. It is NaN, which is `null` in JSON, if nothing could be measured.
#[derive(Debug, Serialize)]
pub struct Metric {
    #[serde(skip)]
    pub name: String,
    pub value: f64,
    pub target: Option<Target>,
    /// NaN meets no target.
    pub is_met: Option<bool>,
}

impl Metric {
    pub fn new(name: impl Into<String>, value: f64, target: impl Into<Option<Target>>) -> Self {
        let target = target.into();
        let is_met = target.map(|target| match target {
            Target::AtMost(limit) => value <= limit,
            Target::AtLeast(limit) => value >= limit,
        });
        Self { name: name.into(), value, target, is_met }
    }
}

/// The operations of the victim that were scheduled in one period.
#[derive(Debug, Serialize)]
pub struct Period {
    pub duration_s: f64,
    pub turn_count: usize,
    /// Failed turns and reads. The latencies cover only the others.
    pub errors: usize,
    pub recall: LatencySummary,
    pub commit: LatencySummary,
    pub month_old: LatencySummary,
    /// Plain TCP exchanges of the size of a recall.
    pub tcp: LatencySummary,
}

impl Period {
    pub fn new(history: &History, times: Range<Instant>) -> Self {
        let times = times.start.min(times.end)..times.end;
        let summarize = |kind| history.summarize_latency(kind, times.clone());
        let count = |kind| history.select_operations(kind, times.clone()).count();
        Self {
            duration_s: (times.end - times.start).as_secs_f64(),
            turn_count: count(OperationKind::Recall),
            errors: count(OperationKind::Failure),
            recall: summarize(OperationKind::Recall),
            commit: summarize(OperationKind::Commit),
            month_old: summarize(OperationKind::MonthOldRead),
            tcp: summarize(OperationKind::TcpExchange(Subject::Recall)),
        }
    }
}

/// The periods of a run, in their order.
#[derive(Debug, Serialize)]
pub struct Periods {
    pub before: Period,
    /// The reaction time of the case, from the onset.
    pub onset: Period,
    pub disturbed: Period,
    pub recovery: Period,
    pub after: Period,
}

/// One second of a run.
#[derive(Debug, Serialize)]
pub struct TimelinePoint {
    /// The start of the second, relative to the onset.
    time_s: i64,
    turn_count: usize,
    errors: usize,
    recall_p99_ms: f64,
    commit_p99_ms: f64,
    month_old_max_ms: f64,
    tcp_max_ms: f64,
    leaderships: Option<BTreeMap<String, usize>>,
    conditions: Option<Vec<String>>,
    nvme_utilization: Option<f64>,
}

/// Describes each whole second of `times`, counted from `onset_time`.
pub fn build_timeline(
    history: &History,
    samples: &[Sample],
    times: Range<Instant>,
    onset_time: Instant,
) -> Vec<TimelinePoint> {
    let lead_s = (onset_time - times.start).as_secs() as u32;
    let start_time = onset_time - lead_s * SECOND;
    let create_point = |index: u32| {
        let end_time = start_time + (index + 1) * SECOND;
        let period = Period::new(history, end_time - SECOND..end_time);
        let sample = find_sample(samples, end_time);
        TimelinePoint {
            time_s: i64::from(index) - i64::from(lead_s),
            turn_count: period.turn_count,
            errors: period.errors,
            recall_p99_ms: period.recall.p99_ms,
            commit_p99_ms: period.commit.p99_ms,
            month_old_max_ms: period.month_old.max_ms,
            tcp_max_ms: period.tcp.max_ms,
            leaderships: sample.map(Sample::count_leaderships),
            conditions: sample.map(|sample| sample.condition_codes.clone()),
            nvme_utilization: sample.map(|sample| sample.nvme_utilization),
        }
    };
    (0..(times.end - start_time).as_secs() as u32).map(create_point).collect()
}

/// The result of one case.
#[derive(Debug, Serialize)]
pub struct CaseReport {
    pub case: Case,
    pub seed: u64,
    /// The disturbed node.
    pub node: Option<String>,
    pub saturation_turns_per_second: Option<f64>,
    pub turns_per_second: f64,
    pub onset_unix_time_s: f64,
    #[serde(serialize_with = "serialize_metrics")]
    pub metrics: Vec<Metric>,
    pub periods: Periods,
    pub wrong_answers: u64,
    /// Why the verification has failed.
    pub error: Option<String>,
    pub hardware: Hardware,
    pub timeline: Vec<TimelinePoint>,
}

fn serialize_metrics<S: Serializer>(metrics: &[Metric], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(metrics.iter().map(|metric| (&metric.name, metric)))
}

impl fmt::Display for CaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { case, seed, turns_per_second, .. } = self;
        writeln!(formatter, "{}: {}", case.get_name(), case.get_description())?;
        writeln!(formatter, "hardware   {}", self.hardware)?;
        write!(formatter, "victim     {turns_per_second:.0} turns/s, seed {seed}")?;
        if let Some(rate) = self.saturation_turns_per_second {
            write!(formatter, "; saturation at {rate:.0} turns/s")?;
        }
        if let Some(node) = &self.node {
            write!(formatter, "\nnode       {node}")?;
        }
        writeln!(
            formatter,
            "\np99 in ms  seconds    turns   errors     recall     commit  month-old        TCP"
        )?;
        let Periods { before, onset, disturbed, recovery, after } = &self.periods;
        let names = ["before", "onset", "disturbed", "recovery", "after"];
        let periods = names.into_iter().zip([before, onset, disturbed, recovery, after]);
        for (name, period) in periods.filter(|(_, period)| period.duration_s > 0.0) {
            let Period { duration_s, turn_count, errors, .. } = period;
            write!(formatter, "{name:<10}{duration_s:8.1} {turn_count:8} {errors:8}")?;
            for latency in [period.recall, period.commit, period.month_old, period.tcp] {
                write!(formatter, " {:10.2}", latency.p99_ms)?;
            }
            writeln!(formatter)?;
        }
        for Metric { name, value, target, is_met } in &self.metrics {
            let precision = if value.fract() == 0.0 { 0 } else { 2 };
            write!(formatter, "{name:<34}{value:10.precision$}")?;
            let verdict = if *is_met == Some(true) { "met" } else { "MISSED" };
            match target {
                Some(Target::AtMost(limit)) => writeln!(formatter, "  at most {limit}: {verdict}"),
                Some(Target::AtLeast(limit)) => {
                    writeln!(formatter, "  at least {limit}: {verdict}")
                }
                None => writeln!(formatter),
            }?;
        }
        writeln!(formatter, "{:<34}{:10}", "wrong_answers", self.wrong_answers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metric_without_a_measurement_misses_its_target() {
        let cases = [
            (1.5, Some(Target::AtMost(1.5)), Some(true)),
            (1.6, Some(Target::AtMost(1.5)), Some(false)),
            (0.4, Some(Target::AtLeast(0.5)), Some(false)),
            (f64::NAN, Some(Target::AtMost(1.5)), Some(false)),
            (f64::NAN, Some(Target::AtLeast(0.5)), Some(false)),
            (f64::NAN, None, None),
        ];
        for (value, target, expected) in cases {
            assert_eq!(Metric::new("ratio", value, target).is_met, expected, "{value} {target:?}");
        }
    }
}
