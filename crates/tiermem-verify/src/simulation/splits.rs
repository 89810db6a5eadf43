//! Splits in a simulated cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tiermem_proto::api::SplitShardRequest;

use super::Cluster;

/// More shards only make a run slower.
const MAX_SHARD_COUNT: usize = 6;

impl Cluster {
    /// The control group, and each data shard that a running node knows or has been asked to create.
    pub fn list_shard_ids(&self) -> BTreeSet<u32> {
        let machines = self.list_machines();
        let maps = machines.iter().filter_map(|machine| machine.get_service()?.get_map().ok());
        let last_id = maps.map(|map| map.get_next_shard_id().0 - 1).max();
        (0..=last_id.unwrap_or(self.options.shard_count)).collect()
    }

    /// Asks `machine` for a split at a random key, without waiting, so that faults overlap it.
    pub(super) fn start_random_split(self: &Arc<Self>, machine: usize, random: &mut impl Rng) {
        let shard_count = self.list_shard_ids().len() - 1;
        let request = match self.list_live_payloads().choose(random) {
            Some((group, _)) if random.random_bool(0.7) => {
                let [tenant, namespace, group] = group.decode_names();
                let group = if random.random_bool(0.7) { group } else { String::new() };
                SplitShardRequest { shard_id: 0, tenant, namespace, group }
            }
            _ => {
                let shard_id = random.random_range(1..=shard_count as u32);
                SplitShardRequest { shard_id, ..SplitShardRequest::default() }
            }
        };
        if shard_count < MAX_SHARD_COUNT {
            self.start_split(machine, request);
        }
    }

    /// Sends `request` to `machine`, without waiting.
    pub(super) fn start_split(self: &Arc<Self>, machine: usize, request: SplitShardRequest) {
        let cluster = self.clone();
        let split = |service: Arc<tiermem_node::NodeService>| async move {
            service.split_shard(&request).await
        };
        tokio::spawn(async move { cluster.call_node(None, machine, split).await });
    }
}
