//! The samples of the nodes.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiermem_proto::Tier;
use tiermem_proto::api::NodeStatus;

/// A node that has not answered for this long was stopped or cut off, and not merely busy.
const MIN_OUTAGE_S: f64 = 6.0;
/// A sample arrives just after its scheduled time, and counts for that time.
const RESPONSE_ALLOWANCE_S: f64 = 0.25;

/// One value for each sample. It is stored as differences, which are shorter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<i64>", into = "Vec<i64>")]
struct Column(Vec<i64>);

impl From<Vec<i64>> for Column {
    fn from(mut values: Vec<i64>) -> Self {
        (1..values.len()).for_each(|index| values[index] += values[index - 1]);
        Self(values)
    }
}

impl From<Column> for Vec<i64> {
    fn from(Column(mut values): Column) -> Self {
        (1..values.len()).rev().for_each(|index| values[index] -= values[index - 1]);
        values
    }
}

/// The microseconds or bytes in one stored unit of the counter `name`.
fn get_unit(name: &str) -> u64 {
    if name.contains("_us") || name.contains("_bytes") { 1000 } else { 1 }
}

/// What the leader of a shard has reported at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u64; 6]", into = "[u64; 6]")]
pub struct ShardSample {
    pub time_ms: u64,
    pub term: u64,
    pub fresh_bytes: u64,
    pub warm_bytes: u64,
    pub cold_bytes: u64,
    pub pack_bytes: u64,
}

impl From<[u64; 6]> for ShardSample {
    fn from([time_ms, term, fresh_bytes, warm_bytes, cold_bytes, pack_bytes]: [u64; 6]) -> Self {
        Self { time_ms, term, fresh_bytes, warm_bytes, cold_bytes, pack_bytes }
    }
}

impl From<ShardSample> for [u64; 6] {
    fn from(s: ShardSample) -> Self {
        [s.time_ms, s.term, s.fresh_bytes, s.warm_bytes, s.cold_bytes, s.pack_bytes]
    }
}

/// The samples of a shard from the times at which one node led it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LedShard {
    pub voter_ids: Vec<u32>,
    pub samples: Vec<ShardSample>,
}

/// The index of the latest of `samples` at `time_s`, or 0 before the first.
pub fn find_sample_index<T>(samples: &[T], time_s: f64, get_time_ms: impl Fn(&T) -> f64) -> usize {
    let max_time_ms = (time_s + RESPONSE_ALLOWANCE_S) * 1e3;
    samples.partition_point(|sample| get_time_ms(sample) <= max_time_ms).saturating_sub(1)
}

/// The samples of one node. There is at least one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeSeries {
    pub node_id: u32,
    times_ms: Column,
    allocated_kb: Column,
    /// Empty if the node does not report it.
    live_kb: Column,
    /// The increase since the first sample, in the unit of [`get_unit`]. A constant counter is absent.
    counters: BTreeMap<String, Column>,
    pub led_shards: BTreeMap<u32, LedShard>,
}

impl NodeSeries {
    fn find_index(&self, time_s: f64) -> usize {
        find_sample_index(&self.times_ms.0, time_s, |time_ms| *time_ms as f64)
    }

    fn get_time_s(&self, index: usize) -> f64 {
        self.times_ms.0[index] as f64 / 1e3
    }

    /// The space of the segments in the file system.
    pub fn get_allocated_bytes(&self, time_s: f64) -> f64 {
        self.allocated_kb.0[self.find_index(time_s)] as f64 * 1e3
    }

    /// The size of the copies in the segments, if the node reports it.
    pub fn find_live_bytes(&self, time_s: f64) -> Option<f64> {
        self.live_kb.0.get(self.find_index(time_s)).map(|kb| *kb as f64 * 1e3)
    }

    /// The increase of each counter in each second. `None` if `period` has fewer than two samples.
    pub fn compute_rates(&self, period: &Range<f64>) -> Option<BTreeMap<&str, f64>> {
        let (first, last) = (self.find_index(period.start), self.find_index(period.end));
        let duration_s = self.get_time_s(last) - self.get_time_s(first);
        let rates = self.counters.iter().map(|(name, Column(values))| {
            let increase = (values[last] - values[first]) as f64 * get_unit(name) as f64;
            (name.as_str(), increase / duration_s)
        });
        (first < last).then(|| rates.collect())
    }

    /// The times from the last answer before an outage to the first one after it, or to `end_s`.
    pub fn list_outages(&self, end_s: f64) -> impl Iterator<Item = Range<f64>> {
        let times = (0..self.times_ms.0.len()).map(|index| self.get_time_s(index));
        let gaps = times.clone().zip(times.skip(1).chain([end_s])).map(|(start, end)| start..end);
        gaps.filter(|gap| gap.end - gap.start >= MIN_OUTAGE_S)
    }
}

/// Builds the series of one node, across its restarts.
#[derive(Default)]
pub struct Recorder {
    pub series: NodeSeries,
    boot_id: String,
    /// By name, the latest reported value and the sum of its increases.
    counters: BTreeMap<String, (u64, u64)>,
}

fn list_counters(status: &NodeStatus) -> impl Iterator<Item = (&str, u64)> {
    let traffic = status.archive_traffic.unwrap_or_default();
    let migrations = status.migrations.clone().unwrap_or_default();
    let flows = migrations.flows.iter();
    let compactions =
        flows.filter(|flow| (flow.source(), flow.target()) == (Tier::Nvme, Tier::Nvme));
    let other_request_count =
        traffic.delete_requests + traffic.list_requests + traffic.probe_requests;
    let counters = [
        ("process/total_us", status.cpu_time_us),
        ("archive/uploaded_bytes", traffic.uploaded_bytes),
        ("archive/downloaded_bytes", traffic.downloaded_bytes),
        ("archive_requests/get", traffic.get_requests),
        ("archive_requests/put", traffic.put_requests),
        ("archive_requests/claim", traffic.claim_requests),
        ("archive_requests/other", other_request_count),
        ("compacted_bytes", compactions.map(|flow| flow.bytes).sum()),
        ("abandoned_migrations", migrations.abandoned),
    ];
    counters.into_iter().chain(status.counters.iter().map(|(name, value)| (name.as_str(), *value)))
}

impl Recorder {
    pub fn record_status(&mut self, status: &NodeStatus, time_s: f64) {
        let (series, time_ms) = (&mut self.series, (time_s * 1e3) as u64);
        let sample_count = series.times_ms.0.len();
        let has_restarted = self.boot_id != status.boot_id;
        self.boot_id.clone_from(&status.boot_id);
        for (name, value) in list_counters(status) {
            let (latest, total) = self.counters.entry(name.to_owned()).or_default();
            // The counters of the machine continue after a restart, so its increase is unknown.
            *total += if has_restarted { 0 } else { value.saturating_sub(*latest) };
            *latest = value;
        }
        for (name, (latest, total)) in &mut self.counters {
            if has_restarted && list_counters(status).all(|(other, _)| other != name) {
                *latest = 0;
            }
            if *total > 0 {
                let Column(values) = series.counters.entry(name.clone()).or_default();
                values.resize(sample_count, 0);
                values.push((*total / get_unit(name)) as i64);
            }
        }
        series.node_id = series.node_id.max(status.node_id);
        series.times_ms.0.push(time_ms as i64);
        // A build that does not report the allocation punches no holes.
        let allocated_bytes = status.allocated_segment_bytes.unwrap_or(status.nvme_bytes);
        series.allocated_kb.0.push((allocated_bytes / 1000) as i64);
        let live_kb = status.live_segment_bytes.map(|bytes| (bytes / 1000) as i64);
        if let Some(live_kb) = live_kb.or(series.live_kb.0.last().copied()) {
            series.live_kb.0.resize(sample_count + 1, live_kb);
        }
        let replicas = status.replicas.iter();
        for replica in replicas.filter(|r| r.shard_id > 0 && r.leader_id == status.node_id) {
            let create_shard =
                || LedShard { voter_ids: replica.voter_ids.clone(), samples: Vec::new() };
            series.led_shards.entry(replica.shard_id).or_insert_with(create_shard).samples.push(
                ShardSample {
                    time_ms,
                    term: replica.term,
                    fresh_bytes: replica.fresh_bytes,
                    warm_bytes: replica.warm_bytes,
                    cold_bytes: replica.cold_bytes,
                    pack_bytes: replica.pack_bytes,
                },
            );
        }
    }
}

/// The series of the nodes that have answered, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterSeries(pub BTreeMap<String, NodeSeries>);

/// The longest time for which a node did not answer.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Outage {
    pub period_s: Range<f64>,
    /// The nodes that did not answer in the middle of that period.
    pub node_count: usize,
}

impl ClusterSeries {
    /// The time of the last sample.
    pub fn get_end_s(&self) -> f64 {
        self.0.values().map(|node| node.get_time_s(node.times_ms.0.len() - 1)).fold(0.0, f64::max)
    }

    /// The sum over all nodes of the increase of each counter in each second of `period`.
    pub fn sum_rates(&self, period: &Range<f64>) -> BTreeMap<&str, f64> {
        let mut totals = BTreeMap::new();
        for (name, rate) in self.0.values().filter_map(|node| node.compute_rates(period)).flatten()
        {
            *totals.entry(name).or_default() += rate;
        }
        totals
    }

    pub fn find_outage(&self) -> Option<Outage> {
        let end_s = self.get_end_s();
        let outages = Vec::from_iter(self.0.values().flat_map(|node| node.list_outages(end_s)));
        let longest =
            outages.iter().max_by(|a, b| (a.end - a.start).total_cmp(&(b.end - b.start)))?;
        let middle_s = longest.start.midpoint(longest.end);
        let node_count = outages.iter().filter(|outage| outage.contains(&middle_s)).count();
        Some(Outage { period_s: longest.clone(), node_count })
    }
}
