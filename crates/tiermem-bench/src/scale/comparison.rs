//! Compares the latencies before and during the wave with plain TCP exchanges.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::results::Results;
use crate::latency::LatencySummary;
use crate::wave::probes::Subject;

/// The wave counts as complete once this share of its bytes is in the archive.
const COMPLETE_SHARE: f64 = 0.95;

#[derive(Debug, Serialize)]
struct Comparison {
    subject: Subject,
    operation_count: u64,
    latency: LatencySummary,
    tcp_exchange: Option<LatencySummary>,
}

/// The figures of the time before the wave, or of the wave.
#[derive(Debug, Serialize)]
pub struct Phase {
    name: &'static str,
    period_s: Range<f64>,
    archived_megabytes_per_second: f64,
    comparisons: Vec<Comparison>,
}

/// The archived bytes at `time_s`. A status that misses a node is too low, so it takes the maximum.
fn find_archived_bytes(results: &Results, time_s: f64) -> u64 {
    let samples = results.samples.iter().filter(|sample| sample.time_s <= time_s);
    samples.chain(results.samples.first()).map(|sample| sample.archived_bytes).max().unwrap_or(0)
}

impl Phase {
    /// Returns the phases of `results`. A wave that does not complete lasts until the end.
    pub fn list_phases(results: &Results) -> Vec<Self> {
        let plan = &results.plan;
        let (start_s, end_s) = (plan.wave_start_s, results.windows.len() as f64 * plan.window_s);
        if plan.wave_bytes == 0 || start_s >= end_s {
            return vec![Self::new("quiet", results, 0.0..end_s)];
        }
        let complete_bytes = find_archived_bytes(results, start_s)
            + (plan.wave_bytes as f64 * COMPLETE_SHARE) as u64;
        let completion = results.samples.iter().find(|s| s.archived_bytes >= complete_bytes);
        let wave_period_s = start_s..completion.map_or(end_s, |sample| sample.time_s);
        vec![Self::new("quiet", results, 0.0..start_s), Self::new("wave", results, wave_period_s)]
    }

    fn new(name: &'static str, results: &Results, period_s: Range<f64>) -> Self {
        let total = results.sum_windows(|time_s| period_s.contains(&time_s));
        let comparisons = Subject::ALL.into_iter().filter_map(|subject| {
            let (operations, exchanges) = total.get_latencies(subject);
            Some(Comparison {
                subject,
                operation_count: operations.count_operations(),
                latency: operations.compute_summary()?,
                tcp_exchange: exchanges.compute_summary(),
            })
        });
        let Range { start, end } = period_s;
        let bytes = find_archived_bytes(results, end) - find_archived_bytes(results, start);
        Self {
            name,
            period_s,
            archived_megabytes_per_second: bytes as f64 / 1e6 / (end - start),
            comparisons: comparisons.collect(),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, period_s: Range { start, end }, archived_megabytes_per_second, .. } = self;
        writeln!(
            formatter,
            "{name}, from {start:.0} s to {end:.0} s: {archived_megabytes_per_second:.0} MB/s archived"
        )?;
        for Comparison { subject, operation_count, latency, tcp_exchange } in &self.comparisons {
            let LatencySummary { p50_ms, p99_ms, .. } = latency;
            let subject = format!("{subject:?}");
            write!(
                formatter,
                "  {subject:24}{operation_count:9} p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms"
            )?;
            if let Some(LatencySummary { p50_ms, p99_ms, .. }) = tcp_exchange {
                write!(formatter, "; TCP p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms")?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::scale::results::{Plan, Sample, Window};
    use crate::wave::traffic::{Operation, OperationKind};

    #[test]
    fn wave_ends_once_its_bytes_are_archived() {
        let subject = Subject::MonthOldRead(1 << 20);
        let mut window = Window::default();
        let (start_time, latency) = (Instant::now(), Duration::from_millis(4));
        window.record_probe(&Operation {
            kind: OperationKind::Probe(subject),
            start_time,
            latency,
        });
        let samples = (0..).zip([5, 5, 55, 105, 105]).map(|(index, megabytes)| Sample {
            time_s: f64::from(index) * 10.0,
            archived_bytes: megabytes * 1_000_000,
            ..Sample::default()
        });
        let results = Results {
            plan: Plan {
                window_s: 10.0,
                wave_start_s: 10.0,
                wave_bytes: 100_000_000,
                ..Plan::default()
            },
            windows: vec![window; 4],
            samples: samples.collect(),
            ..Results::default()
        };
        let [quiet, wave] = &Phase::list_phases(&results)[..] else {
            panic!("expected two phases")
        };
        assert_eq!((&wave.period_s, wave.archived_megabytes_per_second), (&(10.0..30.0), 5.0));
        assert_eq!([quiet, wave].map(|phase| phase.comparisons[0].operation_count), [1, 2]);
    }
}
