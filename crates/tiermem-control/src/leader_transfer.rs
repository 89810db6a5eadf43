//! Plans the leadership transfers that a node makes by itself, without the control group.
//!
//! A slow node passes on all of its shards. A node that leads shards in place of a slow or failed
//! preferred leader passes them on while that evens out the load. The map does not change, so each
//! shard returns to its preferred leader once that node has recovered.

use std::collections::BTreeMap;

use tiermem_proto::{NodeId, ShardId};

/// Each led shard counts as this many requests a second beside its measured ones. Idle shards thus
/// spread by their number, and the noise of a low rate moves nothing.
pub const BASE_SHARD_LOAD: f32 = 50.0;
/// After a transfer for the balance, the successor has less load than its predecessor had, by this
/// share of that load and by half of the load of the shard. No transfer is therefore undone.
const TOLERANCE: f32 = 0.15;

/// A shard whose leadership the local node may pass on.
#[derive(Clone, Debug)]
pub struct TransferableShard {
    /// The shard.
    pub id: ShardId,
    /// Its requests a second, plus [`BASE_SHARD_LOAD`].
    pub load: f32,
    /// The voters that can take over now, each with the load of all shards that it leads.
    pub candidates: Vec<(NodeId, f32)>,
}

/// Returns the new leader of each of `shards` that moves. `own_load` is the load of all shards that
/// the local node leads.
pub fn plan_transfers(
    mut shards: Vec<TransferableShard>,
    mut own_load: f32,
    is_slow: bool,
) -> Vec<(ShardId, NodeId)> {
    shards.sort_by(|left, right| right.load.total_cmp(&left.load));
    let (mut added_loads, mut transfers) = (BTreeMap::<NodeId, f32>::new(), Vec::new());
    for TransferableShard { id, load, candidates } in shards {
        let add_planned_load =
            |(node, load): (NodeId, f32)| (node, load + added_loads.get(&node).unwrap_or(&0.0));
        let candidates = candidates.into_iter().map(add_planned_load);
        let margin = (load / 2.0).max(TOLERANCE * own_load);
        if let Some((successor, successor_load)) = candidates.min_by(|a, b| a.1.total_cmp(&b.1))
            && (is_slow || successor_load + load + margin < own_load)
        {
            *added_loads.entry(successor).or_default() += load;
            own_load -= load;
            transfers.push((id, successor));
        }
    }
    transfers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_spread_the_load() {
        // (name, is slow, own load, loads of shards 0.., loads of nodes 0.., expected transfers)
        let cases = [
            ("slow", true, 200, vec![100, 100], vec![200, 200, 900], vec![(0, 0), (1, 1)]),
            ("heaviest first", true, 600, vec![100, 500], vec![300, 200], vec![(1, 1), (0, 0)]),
            ("slow without a candidate", true, 100, vec![100], vec![], vec![]),
            ("won both elections", false, 400, vec![100, 100], vec![200, 200], vec![(0, 0)]),
            ("won one election", false, 300, vec![100], vec![200, 300], vec![]),
            ("busy winner", false, 900, vec![100], vec![700, 200], vec![(0, 1)]),
            ("within the tolerance", false, 2000, vec![50], vec![1800], vec![]),
        ];
        for (case_name, is_slow, own_load, shard_loads, node_loads, expected) in cases {
            let candidates: Vec<_> =
                (0..).zip(node_loads).map(|(id, load)| (NodeId(id), load as f32)).collect();
            let shards = (0..).zip(shard_loads).map(|(id, load)| TransferableShard {
                id: ShardId(id),
                load: load as f32,
                candidates: candidates.clone(),
            });
            let transfers = plan_transfers(shards.collect(), own_load as f32, is_slow);
            let actual: Vec<_> = transfers.iter().map(|(shard, node)| (shard.0, node.0)).collect();
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
