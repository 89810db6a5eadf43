//! Plans the changes of preferred leaders. They move no payload.
//!
//! A shard can only be led by one of its five replicas, so a busy node often has no idle neighbor.
//! The planner therefore also tries chains, in which each node passes one shard to the next.

use std::collections::BTreeMap;

use tiermem_proto::{NodeId, ShardId};

use super::weight::{Distribution, Weight};
use super::{Mobility, Round};
use crate::ShardChange;

const MAX_CHAIN_LENGTH: usize = 4;
/// Bounds the time of a round, and the DRAM that it empties.
const MAX_CHAINS_PER_ROUND: usize = 32;

/// Shards, each with its new leader.
type Chain = Vec<(ShardId, NodeId)>;

struct Planner<'a> {
    round: &'a Round<'a>,
    distribution: Distribution,
    /// The shards that each node leads and may pass on.
    led_shards: BTreeMap<NodeId, Vec<ShardId>>,
}

pub(super) fn plan_leaders(round: &Round<'_>) -> Vec<(ShardId, ShardChange)> {
    let mut led_shards = BTreeMap::<NodeId, Vec<ShardId>>::new();
    for (id, shard) in round.map.data_shards() {
        if round.get_mobility(id) > Mobility::Fixed {
            led_shards.entry(shard.replicas[0]).or_default().push(id);
        }
    }
    let mut planner = Planner { round, distribution: round.weigh_leaders(), led_shards };
    let Distribution { nodes, mean, .. } = &planner.distribution;
    let mut sources: Vec<NodeId> = nodes.keys().copied().collect();
    sources.retain(|node| nodes[node].get_total() > mean.get_total());
    sources.sort_by(|a, b| nodes[b].get_total().total_cmp(&nodes[a].get_total()));
    let (mut changes, mut chain_count) = (Vec::new(), 0);
    for first_source in sources {
        while chain_count < MAX_CHAINS_PER_ROUND
            && let Some(chain) = planner.find_chain(first_source)
        {
            chain_count += 1;
            let mut source = first_source;
            for (id, target) in chain {
                planner.distribution.move_weight(planner.distribution.shards[&id], source, target);
                planner.led_shards.entry(source).or_default().retain(|other| *other != id);
                changes.push((id, ShardChange::SetLeader(target)));
                source = target;
            }
        }
    }
    changes
}

impl Planner<'_> {
    /// Searches breadth first for the best of the shortest chains that relieve `source`.
    fn find_chain(&self, source: NodeId) -> Option<Chain> {
        let mut visited = BTreeMap::from([(source, Chain::new())]);
        let mut frontier = vec![source];
        for _ in 0..MAX_CHAIN_LENGTH {
            let (mut best, mut reached) = (None::<(f64, Chain)>, BTreeMap::new());
            for node in &frontier {
                for &id in self.led_shards.get(node).into_iter().flatten() {
                    for &next in &self.round.map.shards[&id].replicas {
                        if visited.contains_key(&next) || !self.round.is_available(next) {
                            continue;
                        }
                        let chain = [&visited[node][..], &[(id, next)]].concat();
                        let gain = self.compute_gain(source, &chain);
                        if gain > best.as_ref().map(|(gain, _)| *gain) {
                            best = gain.map(|gain| (gain, chain.clone()));
                        }
                        reached.entry(next).or_insert(chain);
                    }
                }
            }
            if let Some((_, chain)) = best {
                return Some(chain);
            }
            frontier = reached.keys().copied().collect();
            visited.append(&mut reached);
        }
        None
    }

    /// The chain must be worth a direct change between its ends, and must keep half of that gain
    /// after the differences between the shards that its inner nodes receive and pass on.
    fn compute_gain(&self, source: NodeId, chain: &Chain) -> Option<f64> {
        let Distribution { nodes, shards, .. } = &self.distribution;
        let (first_shard, target) = (chain.first()?.0, chain.last()?.1);
        let mobility = chain.iter().map(|(id, _)| self.round.get_mobility(*id)).min()?;
        let direct_gain =
            mobility.compute_gain(shards[&first_shard], nodes[&source], nodes[&target])?;
        let compute_node_gain = |node: NodeId, change: Weight| {
            let (before, after) = (nodes[&node], nodes[&node] + change);
            (before.dot(before) - after.dot(after)) / 2.0
        };
        let (mut gain, mut node, mut received) = (0.0, source, Weight::default());
        for (id, next) in chain {
            gain += compute_node_gain(node, received - shards[id]);
            (node, received) = (*next, shards[id]);
        }
        gain += compute_node_gain(node, received);
        (gain > direct_gain / 2.0).then_some(gain)
    }
}
