//! The raw measurements of generators, in a form that adds up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tiermem_proto::Tier;
use tiermem_proto::api::ClusterStatus;

use crate::latency::{LatencyHistogram, LatencySummary};
use crate::profile::{ClusterSeries, WaveContents, WaveSchedule};
use crate::wave::probes::Subject;
use crate::wave::traffic::{Operation, OperationKind};

/// Latencies are rounded up to this many bits, which is by at most 3.2%.
const SIGNIFICANT_BITS: u32 = 6;

/// Counts by latency in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Buckets(BTreeMap<u64, u64>);

impl Buckets {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        let shift = (u64::BITS - latency_us.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(latency_us.next_multiple_of(1 << shift)).or_default() += 1;
    }

    fn add_buckets(&mut self, other: &Self) {
        other.0.iter().for_each(|(latency, count)| *self.0.entry(*latency).or_default() += count);
    }

    pub fn count_operations(&self) -> u64 {
        self.0.values().sum()
    }

    /// The share of the operations that took longer than `latency`.
    pub fn compute_share_above(&self, latency: Duration) -> f64 {
        let slow_count: u64 =
            self.0.range(latency.as_micros() as u64 + 1..).map(|(_, count)| count).sum();
        slow_count as f64 / self.count_operations() as f64
    }

    pub fn compute_summary(&self) -> Option<LatencySummary> {
        let mut histogram = LatencyHistogram::default();
        for (latency_us, count) in &self.0 {
            histogram.record_latencies(Duration::from_micros(*latency_us), *count);
        }
        histogram.compute_summary()
    }
}

/// The turns of one window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The successful turns that ended in the window. All other fields go by the scheduled time.
    pub completed_count: u64,
    pub failed_count: u64,
    /// Turns that were dropped because too many were in flight.
    pub unsent_count: u64,
    /// The failed reads of files.
    pub failed_read_count: u64,
    /// The reads of groups that are cooling.
    pub returning: Buckets,
    /// From the scheduled time of the turn.
    pub recall: Buckets,
    /// From the send time of the commit.
    pub commit: Buckets,
    /// The month-old reads, in the order of `Subject::ALL`.
    probes: [Buckets; Subject::ALL.len()],
    /// The TCP exchanges, in the same order.
    exchanges: [Buckets; Subject::ALL.len()],
}

fn find_subject_index(subject: Subject) -> usize {
    Subject::ALL.iter().position(|other| *other == subject).expect("`ALL` has every subject")
}

impl Window {
    pub fn record_probe(&mut self, operation: &Operation) {
        let (buckets, subject) = match operation.kind {
            OperationKind::Probe(subject) => (&mut self.probes, subject),
            OperationKind::TcpExchange(subject) => (&mut self.exchanges, subject),
            OperationKind::ReturningRead => {
                return self.returning.record_latency(operation.latency);
            }
            OperationKind::Failure => return self.failed_read_count += 1,
            kind => unreachable!("the probes have run an operation of kind {kind:?}"),
        };
        buckets[find_subject_index(subject)].record_latency(operation.latency);
    }

    /// The latencies of `subject`, and of the TCP exchanges of its size.
    pub fn get_latencies(&self, subject: Subject) -> (&Buckets, &Buckets) {
        let index = find_subject_index(subject);
        let operations = match subject {
            Subject::Recall => &self.recall,
            Subject::Commit => &self.commit,
            _ => &self.probes[index],
        };
        (operations, &self.exchanges[index])
    }

    pub fn add_window(&mut self, other: &Self) {
        self.completed_count += other.completed_count;
        self.failed_count += other.failed_count;
        self.unsent_count += other.unsent_count;
        self.failed_read_count += other.failed_read_count;
        self.returning.add_buckets(&other.returning);
        self.recall.add_buckets(&other.recall);
        self.commit.add_buckets(&other.commit);
        let others = other.probes.iter().chain(&other.exchanges);
        let own = self.probes.iter_mut().chain(&mut self.exchanges);
        own.zip(others).for_each(|(own, other)| own.add_buckets(other));
    }
}

/// The status of the cluster at one time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub time_s: f64,
    pub healthy: bool,
    pub reachable_node_count: usize,
    /// The cores that the reachable nodes have used since the previous sample.
    pub server_cores: f64,
    /// The same for the busiest node.
    pub max_node_cores: f64,
    pub fresh_bytes: u64,
    pub archived_bytes: u64,
    pub relocated_bytes: u64,
    /// The bytes that have been copied from the archive to NVMe.
    #[serde(default)]
    pub restored_bytes: u64,
    pub pending_migration_count: u64,
}

/// Derives samples from consecutive statuses.
#[derive(Default)]
pub struct StatusSampler {
    time_s: f64,
    /// By boot ID.
    cpu_times_us: BTreeMap<String, u64>,
}

impl StatusSampler {
    pub fn take_sample(&mut self, status: ClusterStatus, time_s: f64) -> Sample {
        let nodes = status.nodes.into_iter().filter(|node| node.reachable);
        let cpu_times_us: BTreeMap<_, _> = nodes.map(|n| (n.boot_id, n.cpu_time_us)).collect();
        let cores = cpu_times_us.iter().filter_map(|(boot, time_us)| {
            let used_us = time_us.saturating_sub(*self.cpu_times_us.get(boot)?);
            Some(used_us as f64 / 1e6 / (time_s - self.time_s))
        });
        let migrations = status.migrations.unwrap_or_default();
        let restorations = (migrations.flows.iter())
            .filter(|flow| (flow.source(), flow.target()) == (Tier::Archive, Tier::Nvme));
        let sample = Sample {
            time_s,
            healthy: status.healthy,
            reachable_node_count: cpu_times_us.len(),
            server_cores: cores.clone().sum(),
            max_node_cores: cores.fold(0.0, f64::max),
            fresh_bytes: status.fresh_bytes,
            archived_bytes: status.warm_bytes + status.cold_bytes,
            relocated_bytes: migrations.relocated_bytes,
            restored_bytes: restorations.map(|flow| flow.bytes).sum(),
            pending_migration_count: migrations.pending,
        };
        *self = Self { time_s, cpu_times_us };
        sample
    }
}

/// What all generators of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub start_unix_s: u64,
    pub slice_count: usize,
    pub group_count: usize,
    /// The turns a second of each stage.
    pub rates: Vec<f64>,
    pub windows_per_stage: usize,
    pub window_s: f64,
    pub wave: Option<WaveSchedule>,
}

/// The import of one generator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Import {
    pub bytes: u64,
    pub duration_s: f64,
    /// The commits that failed, after all retries of the client, and were sent again.
    pub retry_count: u64,
    /// The wait for the nodes of the slice, after all generators had finished.
    pub settling_s: f64,
}

/// The final read of the imported files of one or more generators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileVerification {
    pub imported_bytes: u64,
    pub verified_bytes: u64,
}

/// The measurements of one or more generators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Results {
    pub plan: Plan,
    /// The seed of each slice, by index.
    pub seeds: BTreeMap<usize, u64>,
    /// The slices whose final read has succeeded.
    pub verified_slices: BTreeSet<usize>,
    pub errors: u64,
    pub wrong_answers: u64,
    /// What has made a part of the run invalid.
    pub failures: Vec<String>,
    /// By slice.
    pub imports: BTreeMap<usize, Import>,
    pub file_verification: FileVerification,
    pub wave_contents: WaveContents,
    /// The nodes of the cluster, of which `nodes` may lack some.
    pub node_count: usize,
    pub nodes: ClusterSeries,
    pub generator_cpu_s: f64,
    pub windows: Vec<Window>,
    /// Taken by slice 0.
    pub samples: Vec<Sample>,
}

impl Results {
    /// Adds up the windows whose middle, in seconds from the start, satisfies `is_selected`.
    pub fn sum_windows(&self, is_selected: impl Fn(f64) -> bool) -> Window {
        let mut total = Window::default();
        for (index, window) in self.windows.iter().enumerate() {
            if is_selected((index as f64 + 0.5) * self.plan.window_s) {
                total.add_window(window);
            }
        }
        total
    }

    /// Adds the results of other generators of the same run.
    pub fn add_results(&mut self, other: Self) -> Result<()> {
        let (own, plan) = (&self.plan, &other.plan);
        ensure!(own == plan, "the results are of different runs: {own:?} and {plan:?}");
        for (index, seed) in other.seeds {
            ensure!(self.seeds.insert(index, seed).is_none(), "slice {index} occurs twice");
        }
        self.verified_slices.extend(other.verified_slices);
        self.errors += other.errors;
        self.wrong_answers += other.wrong_answers;
        self.failures.extend(other.failures);
        self.imports.extend(other.imports);
        self.file_verification.imported_bytes += other.file_verification.imported_bytes;
        self.file_verification.verified_bytes += other.file_verification.verified_bytes;
        self.wave_contents.add_contents(&other.wave_contents);
        self.nodes.0.extend(other.nodes.0);
        self.generator_cpu_s += other.generator_cpu_s;
        self.windows.iter_mut().zip(&other.windows).for_each(|(own, other)| own.add_window(other));
        self.samples.extend(other.samples);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_buckets_give_the_percentiles_of_all_latencies() {
        let (mut fast, mut slow) = (Buckets::default(), Buckets::default());
        (0..980).for_each(|_| fast.record_latency(Duration::from_micros(1000)));
        (0..20).for_each(|_| slow.record_latency(Duration::from_millis(100)));
        fast.add_buckets(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        let summary = fast.compute_summary().unwrap();
        assert_eq!(fast.count_operations(), 1000);
        assert!((1.0..1.04).contains(&summary.p50_ms), "{summary:?}");
        assert!((100.0..104.0).contains(&summary.p99_ms), "{summary:?}");
    }
}
