//! The report of `oscillation`; `docs/reference/benchmark-program.md` defines its keys.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::Serialize;
use tiermem_client::{StatResponse, Tier};
use tiermem_config::DampingConfig;
use tiermem_proto::api::ClusterStatus;

use super::plan::Role;
use super::traffic::Agent;
use crate::aging::DAY;
use crate::host::Hardware;

/// The state of every group, in the order of the agents.
pub struct Sample {
    /// The aging time during which it was taken.
    times: Range<Duration>,
    groups: Vec<StatResponse>,
    nvme_utilization: f64,
    /// The sum of the Raft terms of the data shards.
    term_sum: u64,
}

impl Sample {
    pub fn new(times: Range<Duration>, groups: Vec<StatResponse>, status: &ClusterStatus) -> Self {
        let used_bytes: u64 = status.nodes.iter().map(|node| node.nvme_bytes).sum();
        let capacity_bytes: u64 = status.nodes.iter().map(|node| node.nvme_capacity_bytes).sum();
        let mut terms = BTreeMap::new();
        for replica in
            status.nodes.iter().flat_map(|node| &node.replicas).filter(|r| r.shard_id > 0)
        {
            let term = terms.entry(replica.shard_id).or_insert(0);
            *term = replica.term.max(*term);
        }
        Self {
            times,
            groups,
            term_sum: terms.values().sum(),
            nvme_utilization: used_bytes as f64 / capacity_bytes.max(1) as f64,
        }
    }
}

/// Returns the moves of a group in total, and the most between two samples within one day.
/// A counter that has decreased has restarted from zero.
fn count_moves(counters: impl Iterator<Item = (Range<Duration>, u32)>) -> (u32, u32) {
    let (mut totals, mut total, mut previous, mut max_daily) = (Vec::new(), 0, 0, 0);
    for (times, counter) in counters {
        total += counter.checked_sub(previous).unwrap_or(counter);
        previous = counter;
        totals.push((times.start, total));
        let first_index = totals.partition_point(|(start, _)| *start + DAY < times.end);
        max_daily = max_daily.max(totals.get(first_index).map_or(0, |(_, first)| total - first));
    }
    (total, max_daily)
}

#[derive(Serialize)]
pub struct OscillationReport {
    seed: u64,
    damping: DampingConfig,
    days: f64,
    max_archive_moves_per_day: u32,
    max_dram_moves_per_day: u32,
    upload_ratio: f64,
    archive_moves: u32,
    dram_moves: u32,
    heating_groups: usize,
    heated_groups: usize,
    max_heating_minutes: u64,
    cooling_groups: usize,
    cooled_groups: usize,
    steady_dram_share: f64,
    archive_read_share: f64,
    read_count: u64,
    refused_commits: u64,
    archive_gets: u64,
    elections: u64,
    max_nvme_utilization: f64,
    max_sample_interval_minutes: u64,
    hardware: Hardware,
}

impl OscillationReport {
    pub fn new(
        seed: u64,
        damping: DampingConfig,
        agents: &[Arc<Agent>],
        samples: &[Sample],
        status: &ClusterStatus,
        hardware: &Hardware,
    ) -> Self {
        let summarize_moves = |get_counter: fn(&StatResponse) -> u32| {
            let counts = (0..agents.len()).map(|index| {
                count_moves(
                    samples.iter().map(|s| (s.times.clone(), get_counter(&s.groups[index]))),
                )
            });
            counts.fold((0, 0), |(sum, max), (total, daily)| (sum + total, daily.max(max)))
        };
        let (archive_moves, max_archive_moves_per_day) = summarize_moves(|g| g.archive_move_count);
        let (dram_moves, max_dram_moves_per_day) = summarize_moves(|g| g.dram_move_count);
        let list_indexes =
            |role| (0..agents.len()).filter(move |i| agents[*i].pattern.role == role);
        let measure_heating = |index: usize| {
            let start_time = agents[index].pattern.active_times.start;
            let is_archived = |sample: &&Sample| sample.groups[index].tier() == Tier::Archive;
            let mut later_samples = samples.iter().skip_while(|sample| !is_archived(sample));
            let sample = later_samples.find(|sample| sample.groups[index].cold_bytes == 0)?;
            Some(sample.times.end.saturating_sub(start_time))
        };
        let heating_times: Vec<_> =
            list_indexes(Role::Heating).filter_map(measure_heating).collect();
        let last = samples.last().expect("the run takes a sample at its end");
        let is_cooled = |index: &usize| last.groups[*index].tier() == Tier::Archive;
        let sum_counters = |role: Option<Role>, get_counter: fn(&Agent) -> &AtomicU64| {
            let selected = agents.iter().filter(|a| role.is_none_or(|role| a.pattern.role == role));
            selected.map(|agent| get_counter(agent).load(Relaxed)).sum::<u64>()
        };
        let compute_read_share = |role, get_counter| {
            sum_counters(role, get_counter) as f64
                / sum_counters(role, |a| &a.read_count).max(1) as f64
        };
        let intervals = samples.windows(2).map(|pair| pair[1].times.start - pair[0].times.start);
        let traffic = status.archive_traffic.unwrap_or_default();
        Self {
            seed,
            damping,
            days: last.times.start.div_duration_f64(DAY),
            max_archive_moves_per_day,
            max_dram_moves_per_day,
            upload_ratio: traffic.uploaded_bytes as f64
                / sum_counters(None, |a| &a.written_bytes) as f64,
            archive_moves,
            dram_moves,
            heating_groups: list_indexes(Role::Heating).count(),
            heated_groups: heating_times.len(),
            max_heating_minutes: heating_times.iter().max().map_or(0, |time| time.as_secs() / 60),
            cooling_groups: list_indexes(Role::Cooling).count(),
            cooled_groups: list_indexes(Role::Cooling).filter(is_cooled).count(),
            steady_dram_share: compute_read_share(Some(Role::Steady), |a| &a.dram_read_count),
            archive_read_share: compute_read_share(None, |a| &a.archive_read_count),
            read_count: sum_counters(None, |agent| &agent.read_count),
            refused_commits: sum_counters(None, |agent| &agent.refusal_count),
            archive_gets: traffic.get_requests,
            elections: last.term_sum.saturating_sub(samples[0].term_sum),
            max_nvme_utilization: samples.iter().map(|s| s.nvme_utilization).fold(0.0, f64::max),
            max_sample_interval_minutes: intervals.max().map_or(0, |time| time.as_secs() / 60),
            hardware: hardware.clone(),
        }
    }
}

impl fmt::Display for OscillationReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { archive_moves, dram_moves, heating_groups, cooling_groups, .. } = self;
        writeln!(f, "{:.1} days, {} reads, {:?}", self.days, self.read_count, self.damping)?;
        writeln!(f, "moves of one group in a day (of all groups in the run)")?;
        writeln!(f, "  NVMe and archive  {} ({archive_moves})", self.max_archive_moves_per_day)?;
        writeln!(f, "  DRAM              {} ({dram_moves})", self.max_dram_moves_per_day)?;
        writeln!(f, "uploaded bytes      {:.2}x the written bytes", self.upload_ratio)?;
        writeln!(f, "heated groups       {} of {heating_groups}", self.heated_groups)?;
        writeln!(f, "cooled groups       {} of {cooling_groups}", self.cooled_groups)?;
        writeln!(f, "hot reads in DRAM   {:.1}%", self.steady_dram_share * 100.0)?;
        writeln!(f, "reads in archive    {:.1}%", self.archive_read_share * 100.0)?;
        writeln!(f, "refused commits     {}", self.refused_commits)?;
        writeln!(f, "elections           {}", self.elections)?;
        writeln!(f, "seed {}\n{}", self.seed, self.hardware)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_moves_uses_sliding_window_and_survives_restart() {
        let cases = [
            ("across midnight", vec![(0, 0), (20, 0), (23, 2), (26, 4), (60, 5)], (5, 4)),
            ("more than a day apart", vec![(0, 0), (1, 2), (26, 2), (27, 4)], (4, 2)),
            ("restarted counter", vec![(0, 0), (1, 7), (2, 3)], (10, 10)),
        ];
        for (case_name, samples, expected) in cases {
            let counters =
                samples.into_iter().map(|(hour, count)| (DAY / 24 * hour..DAY / 24 * hour, count));
            assert_eq!(count_moves(counters), expected, "case: {case_name}");
        }
    }
}
