//! The single requests of each phase of a run, beside plain TCP exchanges of their size.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::results::Results;
use crate::latency::LatencySummary;
use crate::profile::{Outage, TimeShares, WaveSummary};
use crate::wave::probes::Subject;

/// The latency target of a month-old read.
const LATENCY_TARGET: Duration = Duration::from_millis(50);
/// The figures of an outage leave out the elections that follow it.
const FAILOVER_S: f64 = 3.0;

#[derive(Debug, Serialize)]
struct Comparison {
    subject: Subject,
    operation_count: u64,
    latency: LatencySummary,
    over_50_ms_share: f64,
    tcp_exchange: Option<LatencySummary>,
    tcp_over_50_ms_share: f64,
}

/// The figures of the quiet period, the wave, an outage, or one of several rates.
#[derive(Debug, Serialize)]
pub struct Phase {
    name: String,
    period_s: Range<f64>,
    /// The turns and the reads of files that have failed or were not sent. They have no latency.
    failed_count: u64,
    comparisons: Vec<Comparison>,
    returning_reads: Option<LatencySummary>,
    /// The summary of a wave has those of its phases.
    shares: Option<TimeShares>,
}

impl Phase {
    pub fn list_phases(
        results: &Results,
        wave: Option<&WaveSummary>,
        outage: Option<&Outage>,
    ) -> Vec<Self> {
        let plan = &results.plan;
        let stage_s = plan.windows_per_stage as f64 * plan.window_s;
        let add_shares = |phase: Self| {
            let shares = Some(TimeShares::new(results.nodes.0.values(), phase.period_s.clone()));
            Self { shares, ..phase }
        };
        let mut phases = Vec::new();
        if let Some(schedule) = &plan.wave {
            phases.push(Self::new("quiet", results, schedule.quiet_period_s.clone()));
            phases.extend(wave.map(|wave| Self::new("wave", results, wave.period_s.clone())));
        } else if plan.rates.len() == 1 {
            let end_s = outage.map_or(stage_s, |outage| outage.period_s.start);
            phases.push(add_shares(Self::new("quiet", results, 0.0..end_s)));
        } else {
            for (index, rate) in (0..).zip(&plan.rates) {
                let period_s = f64::from(index) * stage_s..f64::from(index + 1) * stage_s;
                phases.push(add_shares(Self::new(&format!("{rate} turns/s"), results, period_s)));
            }
        }
        if let Some(Outage { period_s, .. }) = outage {
            phases.push(add_shares(Self::new(
                "outage",
                results,
                period_s.start + FAILOVER_S..period_s.end,
            )));
        }
        phases
    }

    fn new(name: &str, results: &Results, period_s: Range<f64>) -> Self {
        let total = results.sum_windows(|time_s| period_s.contains(&time_s));
        let comparisons = Subject::ALL.into_iter().filter_map(|subject| {
            let (operations, exchanges) = total.get_latencies(subject);
            Some(Comparison {
                subject,
                operation_count: operations.count_operations(),
                latency: operations.compute_summary()?,
                over_50_ms_share: operations.compute_share_above(LATENCY_TARGET),
                tcp_exchange: exchanges.compute_summary(),
                tcp_over_50_ms_share: exchanges.compute_share_above(LATENCY_TARGET),
            })
        });
        Self {
            name: name.to_owned(),
            period_s,
            failed_count: total.failed_count + total.unsent_count + total.failed_read_count,
            comparisons: comparisons.collect(),
            returning_reads: total.returning.compute_summary(),
            shares: None,
        }
    }

    /// The p99 of `subject` in the wave, over that in the quiet period.
    pub fn compute_wave_p99_ratio(phases: &[Self], subject: Subject) -> Option<f64> {
        let find_p99_ms = |name: &str| {
            let comparisons = &phases.iter().find(|phase| phase.name == name)?.comparisons;
            Some(
                comparisons.iter().find(|comparison| comparison.subject == subject)?.latency.p99_ms,
            )
        };
        Some(find_p99_ms("wave")? / find_p99_ms("quiet")?)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, period_s: Range { start, end }, failed_count, .. } = self;
        self.shares.iter().try_for_each(|shares| write!(formatter, "{name}, {shares}"))?;
        writeln!(
            formatter,
            "{name}, from {start:.0} s to {end:.0} s: single requests, of which {failed_count} failed"
        )?;
        writeln!(
            formatter,
            "  {:24}    count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP",
            ""
        )?;
        let format_cells = |LatencySummary { p50_ms, p99_ms, .. }, share: f64| {
            format!("{p50_ms:7.1} {p99_ms:7.1} {:6.1}%", share * 100.0)
        };
        for comparison in &self.comparisons {
            let Comparison { subject, operation_count, latency, .. } = comparison;
            let (subject, cells) =
                (format!("{subject:?}"), format_cells(*latency, comparison.over_50_ms_share));
            write!(formatter, "  {subject:24}{operation_count:9} {cells}")?;
            if let Some(tcp) = comparison.tcp_exchange {
                let (p50_ratio, p99_ratio) =
                    (latency.p50_ms / tcp.p50_ms, latency.p99_ms / tcp.p99_ms);
                let cells = format_cells(tcp, comparison.tcp_over_50_ms_share);
                write!(formatter, " | {cells} | {p50_ratio:.1}; {p99_ratio:.1}")?;
            }
            writeln!(formatter)?;
        }
        let Some(LatencySummary { p50_ms, p99_ms, .. }) = self.returning_reads else {
            return Ok(());
        };
        writeln!(formatter, "  {:33} {p50_ms:7.1} {p99_ms:7.1}", "Read of a cooling group")
    }
}
