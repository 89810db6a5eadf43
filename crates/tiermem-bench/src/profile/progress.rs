//! The state of a wave at each time.
//!
//! Turns allocate and free space during the wave, so the freed space is not the decrease of the allocation.
//! It is the size of the copies that the wave has dropped, minus the growth of the garbage since the quiet
//! period. Garbage is all allocated space beyond the live copies.
//!
//! A model assigns the dropped copies to nodes: the leader of a shard has one copy of each fresh and warm
//! payload, and the other voters share the others evenly. That is exact only for the sum of all nodes, because
//! copies stay behind when a leader changes. So the garbage follows from the live bytes that each node
//! reports, and from the model only for a baseline that reports none.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiermem_config::Prices;
use tiermem_shard::LOCAL_COPY_COUNT;

use super::series::{ClusterSeries, NodeSeries, ShardSample, find_sample_index};
use crate::wave::WaveKind;

/// Nodes have migrated their part of the wave from this share of its bytes on.
const MIGRATED_SHARE: f64 = 0.99;
/// They have freed it from this share on. Compaction tolerates 8% of garbage in the 70% that stay, which is
/// a fifth of the wave. The cost ratio covers the remainder.
const FREED_SHARE: f64 = 0.75;

/// What all generators of a run know about its wave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaveSchedule {
    pub kind: WaveKind,
    /// The quiet period. The wave becomes due at its end.
    pub quiet_period_s: Range<f64>,
    pub sample_interval_s: f64,
    pub nodes_per_disk: u32,
    pub warm_copy_count: u8,
}

/// What generators have stored for a wave. It adds up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaveContents {
    /// The payload bytes that become due, by shard ID.
    pub shard_bytes: BTreeMap<u32, u64>,
    /// The bytes of turns that are younger than the upload delay, if those are uploaded during the run.
    pub steady_fresh_bytes: Option<u64>,
}

impl WaveContents {
    pub fn add_contents(&mut self, other: &Self) {
        for (shard_id, bytes) in &other.shard_bytes {
            *self.shard_bytes.entry(*shard_id).or_default() += bytes;
        }
        self.steady_fresh_bytes =
            self.steady_fresh_bytes.zip(other.steady_fresh_bytes).map(|(own, other)| own + other);
    }
}

struct Shard {
    /// From all leaders, with their node IDs.
    samples: Vec<(ShardSample, u32)>,
    /// The leader at the start of the wave.
    leader_id: u32,
    voter_ids: Vec<u32>,
    wave_bytes: f64,
}

impl Shard {
    fn get_entry(&self, time_s: f64) -> (ShardSample, u32) {
        self.samples[find_sample_index(&self.samples, time_s, |(sample, _)| sample.time_ms as f64)]
    }

    fn get_migrated_bytes(&self, kind: WaveKind, time_s: f64) -> f64 {
        let count_bytes = |sample: ShardSample| match kind {
            WaveKind::Cooling => sample.cold_bytes as f64,
            WaveKind::Upload => (sample.warm_bytes + sample.cold_bytes) as f64,
        };
        (count_bytes(self.get_entry(time_s).0) - count_bytes(self.samples[0].0))
            .clamp(0.0, self.wave_bytes)
    }
}

/// The copies of each payload of a shard that some nodes have.
struct Holding {
    shard_id: u32,
    is_leader: bool,
    fresh_copy_count: f64,
    warm_copy_count: f64,
}

/// The progress of a wave.
pub struct Progress<'a> {
    pub schedule: &'a WaveSchedule,
    pub series: &'a ClusterSeries,
    contents: &'a WaveContents,
    shards: BTreeMap<u32, Shard>,
}

/// The progress of one node, or of all.
pub struct Part<'a> {
    progress: &'a Progress<'a>,
    nodes: Vec<&'a NodeSeries>,
    holdings: Vec<Holding>,
    pub quiet_garbage_bytes: f64,
}

impl<'a> Progress<'a> {
    pub fn new(
        schedule: &'a WaveSchedule,
        contents: &'a WaveContents,
        series: &'a ClusterSeries,
    ) -> Self {
        let mut shards = BTreeMap::new();
        for node in series.0.values() {
            for (shard_id, led_shard) in &node.led_shards {
                let shard = shards.entry(*shard_id).or_insert_with(|| Shard {
                    samples: Vec::new(),
                    leader_id: 0,
                    voter_ids: led_shard.voter_ids.clone(),
                    wave_bytes: contents.shard_bytes.get(shard_id).copied().unwrap_or(0) as f64,
                });
                shard
                    .samples
                    .extend(led_shard.samples.iter().map(|sample| (*sample, node.node_id)));
            }
        }
        for shard in shards.values_mut() {
            shard.samples.sort_by_key(|(sample, _)| sample.time_ms);
            // A deposed leader may not know yet that it is.
            let mut max_term = 0;
            shard.samples.retain(|(sample, _)| {
                max_term = sample.term.max(max_term);
                sample.term == max_term
            });
            shard.leader_id = shard.get_entry(schedule.quiet_period_s.end).1;
        }
        Self { schedule, series, contents, shards }
    }

    pub fn get_start_s(&self) -> f64 {
        self.schedule.quiet_period_s.end
    }

    /// The bytes of all shards, also of those whose leader was not sampled.
    pub fn count_wave_bytes(&self) -> u64 {
        self.contents.shard_bytes.values().sum()
    }

    /// The scheduled times of the samples in `period`.
    fn list_times(&self, period: Range<f64>) -> impl Iterator<Item = f64> + use<> {
        let interval_s = self.schedule.sample_interval_s;
        let indexes = (period.start / interval_s).ceil() as u64..=(period.end / interval_s) as u64;
        indexes.map(move |index| index as f64 * interval_s)
    }

    pub fn select_cluster(&self) -> Part<'_> {
        self.select_nodes(self.series.0.values().collect())
    }

    pub fn select_nodes<'b>(&'b self, nodes: Vec<&'b NodeSeries>) -> Part<'b> {
        let is_selected = |id: u32| nodes.iter().any(|node| node.node_id == id);
        let describe_holding = |(shard_id, shard): (&u32, &Shard)| {
            let is_leader = is_selected(shard.leader_id);
            let followers = shard.voter_ids.iter().filter(|id| **id != shard.leader_id);
            let follower_share = followers.clone().filter(|id| is_selected(**id)).count() as f64
                / followers.count().max(1) as f64;
            let count_copies =
                |total: f64| f64::from(u8::from(is_leader)) + (total - 1.0) * follower_share;
            (is_leader || follower_share > 0.0).then(|| Holding {
                shard_id: *shard_id,
                is_leader,
                fresh_copy_count: count_copies(LOCAL_COPY_COUNT as f64),
                warm_copy_count: count_copies(self.schedule.warm_copy_count.into()),
            })
        };
        let holdings = self.shards.iter().filter_map(describe_holding).collect();
        let mut part = Part { progress: self, nodes, holdings, quiet_garbage_bytes: 0.0 };
        let times = self.list_times(self.schedule.quiet_period_s.clone());
        let garbage_bytes = Vec::from_iter(times.map(|time_s| part.get_garbage_bytes(time_s)));
        part.quiet_garbage_bytes =
            garbage_bytes.iter().sum::<f64>() / garbage_bytes.len().max(1) as f64;
        part
    }

    /// The sum of a field over all shards.
    pub fn sum_shards(&self, time_s: f64, select: fn(ShardSample) -> u64) -> f64 {
        self.shards.values().map(|shard| select(shard.get_entry(time_s).0) as f64).sum()
    }

    /// The fresh bytes over those that are younger than the upload delay. It is near 1 while uploads keep up.
    pub fn compute_fresh_ratio(&self, time_s: f64) -> Option<f64> {
        let fresh_bytes = self.sum_shards(time_s, |sample| sample.fresh_bytes);
        Some(fresh_bytes / self.contents.steady_fresh_bytes? as f64)
    }

    /// The cost of the allocated segments and the packs, over that of the ideal placement after the wave.
    pub fn compute_cost_ratio(&self, time_s: f64, prices: &Prices) -> f64 {
        let cluster = self.select_cluster();
        let remaining_bytes = cluster.count_wave_bytes() - cluster.get_migrated_bytes(time_s);
        let total_bytes = self.sum_shards(time_s, |s| s.fresh_bytes + s.warm_bytes + s.cold_bytes);
        let mut fresh_bytes = self.sum_shards(time_s, |sample| sample.fresh_bytes);
        let mut cold_bytes = self.sum_shards(time_s, |sample| sample.cold_bytes);
        match self.schedule.kind {
            WaveKind::Cooling => cold_bytes += remaining_bytes,
            WaveKind::Upload => fresh_bytes -= remaining_bytes,
        }
        fresh_bytes = fresh_bytes.min(self.contents.steady_fresh_bytes.unwrap_or(u64::MAX) as f64);
        let warm_bytes = total_bytes - fresh_bytes - cold_bytes;
        let ideal_segment_bytes = LOCAL_COPY_COUNT as f64 * fresh_bytes
            + f64::from(self.schedule.warm_copy_count) * warm_bytes;
        let compute_cost = |segment_bytes: f64, pack_bytes: f64| {
            segment_bytes * prices.nvme + pack_bytes * prices.archive
        };
        let pack_bytes = self.sum_shards(time_s, |sample| sample.pack_bytes);
        compute_cost(cluster.get_allocated_bytes(time_s), pack_bytes)
            / compute_cost(ideal_segment_bytes, warm_bytes + cold_bytes)
    }
}

impl Part<'_> {
    fn sum_holdings(&self, compute: impl Fn(&Holding, &Shard) -> f64) -> f64 {
        self.holdings
            .iter()
            .map(|holding| compute(holding, &self.progress.shards[&holding.shard_id]))
            .sum()
    }

    fn sum_led_shards(&self, compute: impl Fn(&Shard) -> f64) -> f64 {
        self.sum_holdings(|holding, shard| if holding.is_leader { compute(shard) } else { 0.0 })
    }

    /// The copies that the migration of one payload drops.
    fn count_dropped_copies(&self, holding: &Holding) -> f64 {
        match self.progress.schedule.kind {
            WaveKind::Cooling => holding.warm_copy_count,
            WaveKind::Upload => holding.fresh_copy_count - holding.warm_copy_count,
        }
    }

    /// The bytes of the wave in the shards that these nodes led at its start.
    pub fn count_wave_bytes(&self) -> f64 {
        self.sum_led_shards(|shard| shard.wave_bytes)
    }

    /// The part of [`Self::count_wave_bytes`] that has been cut over.
    pub fn get_migrated_bytes(&self, time_s: f64) -> f64 {
        self.sum_led_shards(|shard| shard.get_migrated_bytes(self.progress.schedule.kind, time_s))
    }

    /// How often those shards have changed their leader from the start of the wave to `end_s`.
    pub fn count_leader_changes(&self, end_s: f64) -> u64 {
        let period_ms = self.progress.get_start_s() * 1e3..end_s * 1e3;
        let is_change = |pair: &&[(ShardSample, u32)]| {
            pair[0].1 != pair[1].1 && period_ms.contains(&(pair[1].0.time_ms as f64))
        };
        self.sum_led_shards(|shard| shard.samples.windows(2).filter(is_change).count() as f64)
            as u64
    }

    fn get_allocated_bytes(&self, time_s: f64) -> f64 {
        self.nodes.iter().map(|node| node.get_allocated_bytes(time_s)).sum()
    }

    pub fn get_garbage_bytes(&self, time_s: f64) -> f64 {
        let estimate_live_bytes = || {
            self.sum_holdings(|holding, shard| {
                let (sample, _) = shard.get_entry(time_s);
                sample.fresh_bytes as f64 * holding.fresh_copy_count
                    + sample.warm_bytes as f64 * holding.warm_copy_count
            })
        };
        let live_bytes: Option<f64> = self.nodes.iter().map(|n| n.find_live_bytes(time_s)).sum();
        self.get_allocated_bytes(time_s) - live_bytes.unwrap_or_else(estimate_live_bytes)
    }

    /// The space that the whole wave can free.
    pub fn count_droppable_bytes(&self) -> f64 {
        self.sum_holdings(|holding, shard| shard.wave_bytes * self.count_dropped_copies(holding))
    }

    /// It is at most the size of the dropped copies, and negative while the garbage has grown by more.
    pub fn get_freed_bytes(&self, time_s: f64) -> f64 {
        let dropped_bytes = self.sum_holdings(|holding, shard| {
            shard.get_migrated_bytes(self.progress.schedule.kind, time_s)
                * self.count_dropped_copies(holding)
        });
        dropped_bytes - (self.get_garbage_bytes(time_s) - self.quiet_garbage_bytes).max(0.0)
    }

    fn find_time(&self, start_s: f64, is_reached: impl Fn(f64) -> bool) -> Option<f64> {
        let mut times = self.progress.list_times(start_s..self.progress.series.get_end_s());
        times.find(|time_s| *time_s > self.progress.get_start_s() && is_reached(*time_s))
    }

    /// The time at which these nodes had migrated their part.
    pub fn find_migration_time(&self) -> Option<f64> {
        let min_bytes = MIGRATED_SHARE * self.count_wave_bytes();
        self.find_time(self.progress.get_start_s(), |time_s| {
            self.get_migrated_bytes(time_s) >= min_bytes
        })
    }

    /// The time at which they had also freed its space.
    pub fn find_freeing_time(&self) -> Option<f64> {
        let min_bytes = FREED_SHARE * self.count_droppable_bytes();
        self.find_time(self.find_migration_time()?, |time_s| {
            self.get_freed_bytes(time_s) >= min_bytes
        })
    }
}
