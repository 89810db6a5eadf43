//! The measure of balance.
//!
//! Each node has a total of size, bytes and request rate, scaled so that the mean over the nodes is
//! at most 1 in each dimension. The imbalance of the cluster is the sum of the squares of all
//! totals. Every change lowers it by a margin, so no sequence of changes forms a cycle while the
//! weights stay as they are.
//!
//! A node with less than the mean capacity starts with the size and the bytes that it cannot take,
//! and a larger node starts below zero. Equal totals then mean shares in proportion to capacity.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Add, Sub};

use tiermem_proto::{KeyRange, NodeId, ShardId};

/// Two nodes that differ by less than this share of the mean are in balance. It exceeds one of the
/// ten replicas of a node, so the node that has given one away does not take another in return.
const TOLERANCE: f64 = 0.15;
/// The resolution of a share, in steps for the mean share.
const SHARE_STEP_COUNT: f64 = 32.0;

/// The size, the bytes and the request rate of a shard or a node. The size counts shards and their
/// share of the hash space, so it does not depend on measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Weight(pub [f64; 3]);

impl Weight {
    pub const MEAN: Self = Self([1.0; 3]);

    pub fn dot(self, other: Self) -> f64 {
        self.0.iter().zip(other.0).map(|(left, right)| left * right).sum()
    }

    pub fn get_total(self) -> f64 {
        self.dot(Self::MEAN)
    }

    /// Only the dimension that does not depend on measurements.
    pub fn get_size(self) -> Self {
        Self([self.0[0], 0.0, 0.0])
    }

    /// How much moving this weight from `source` to `target` lowers the imbalance, if that is worth
    /// a move.
    pub fn compute_gain(self, source: Self, target: Self) -> Option<f64> {
        let (difference, square) = (self.dot(source - target), self.dot(self));
        let is_significant = difference >= TOLERANCE * self.get_total();
        (is_significant && difference > 1.25 * square).then_some(difference - square)
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - other.0[index]))
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        weights.fold(Self::default(), Add::add)
    }
}

/// The share of all namespace hashes that `range` covers.
pub(super) fn measure_hash_share(range: &KeyRange) -> f64 {
    let convert_key = |key: &[u8]| {
        let digits = key.iter().take(4).rev();
        digits.fold(0.0, |fraction, digit| (fraction + f64::from(*digit)) / 256.0)
    };
    let end = if range.end.is_empty() { 1.0 } else { convert_key(&range.end) };
    end - convert_key(&range.start)
}

/// The share of each of `nodes` over the mean share. A node without a reported capacity counts as
/// average. No share exceeds one of the `member_count` members of every shard.
pub(super) fn compute_shares(
    nodes: impl Iterator<Item = NodeId>,
    capacities: &BTreeMap<NodeId, u64>,
    member_count: usize,
) -> BTreeMap<NodeId, f64> {
    let get_capacity = |node| capacities.get(&node).map(|bytes| (*bytes as f64).max(1.0));
    let reported: Vec<_> = nodes.map(|node| (node, get_capacity(node))).collect();
    let known: Vec<f64> = reported.iter().filter_map(|(_, capacity)| *capacity).collect();
    let mean_capacity = known.iter().sum::<f64>().max(1.0) / known.len().max(1) as f64;
    let mut nodes: Vec<_> =
        reported.iter().map(|(node, bytes)| (*node, bytes.unwrap_or(mean_capacity))).collect();
    nodes.sort_by(|left, right| right.1.total_cmp(&left.1));
    let mut remaining_capacity: f64 = nodes.iter().map(|(_, capacity)| capacity).sum();
    let mut remaining_share = nodes.len() as f64;
    let max_share = remaining_share / member_count as f64;
    let assign_share = |(node, capacity): (NodeId, f64)| {
        let share = max_share.min(remaining_share * capacity / remaining_capacity);
        remaining_share -= share;
        remaining_capacity -= capacity;
        // Rounding keeps nodes of nearly the same capacity exactly equal.
        (node, (share * SHARE_STEP_COUNT).round() / SHARE_STEP_COUNT)
    };
    nodes.into_iter().map(assign_share).collect()
}

/// The scaled weights of the data shards, and their sums on each node that is up.
pub(super) struct Distribution {
    pub shards: BTreeMap<ShardId, Weight>,
    pub nodes: BTreeMap<NodeId, Weight>,
    /// The mean of `nodes`.
    pub mean: Weight,
}

impl Distribution {
    /// Adds the weight of each shard to each of its nodes. A dimension whose mean is below that of
    /// `floor` counts for less, so that nobody moves data to balance negligible amounts.
    pub fn new(
        shards: &[(ShardId, Weight, &[NodeId])],
        shares: &BTreeMap<NodeId, f64>,
        floor: Weight,
    ) -> Self {
        let copies = shards.iter().flat_map(|(_, weight, nodes)| nodes.iter().map(|_| *weight));
        let mean = copies.sum::<Weight>().0.map(|total| total / shares.len().max(1) as f64);
        let scale = |weight: [f64; 3]| {
            Weight(std::array::from_fn(|index| weight[index] / mean[index].max(floor.0[index])))
        };
        let compute_offset = |(node, share): (&NodeId, &f64)| {
            (*node, scale([mean[0] * (1.0 - share), mean[1] * (1.0 - share), 0.0]))
        };
        let mut nodes: BTreeMap<_, _> = shares.iter().map(compute_offset).collect();
        let mut weights = BTreeMap::new();
        for (id, weight, members) in shards {
            weights.insert(*id, scale(weight.0));
            for node in *members {
                nodes.entry(*node).and_modify(|total| *total = *total + weights[id]);
            }
        }
        Self { shards: weights, nodes, mean: scale(mean) }
    }

    pub fn move_weight(&mut self, weight: Weight, source: NodeId, target: NodeId) {
        self.nodes.entry(source).and_modify(|total| *total = *total - weight);
        self.nodes.entry(target).and_modify(|total| *total = *total + weight);
    }
}
