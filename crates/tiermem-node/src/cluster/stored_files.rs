//! Protects the files of a node that has lost its metadata, or is about to set it aside.
//!
//! In another cluster, its segments would be unreferenced, and deleted. So such a node neither founds
//! a cluster nor registers in one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::{Core, Error, NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, Network, PeerCall};

use super::join::Describe;
use crate::service::NodeService;

/// Asks a node without a cluster why it may not found one.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DescribeEarlierFiles;

impl PeerCall for DescribeEarlierFiles {
    const NAME: &str = "DescribeEarlierFiles";
    type Reply = Option<String>;
}

/// Asks a member for its ID, and for the shards of which it has state.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListStoredShards;

impl PeerCall for ListStoredShards {
    const NAME: &str = "ListStoredShards";
    type Reply = (NodeId, Vec<ShardId>);
}

/// Asks a member for its ID, and for the cores of the shards in which it is active.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListActiveCores;

impl PeerCall for ListActiveCores {
    const NAME: &str = "ListActiveCores";
    type Reply = (NodeId, Vec<(ShardId, Core)>);
}

impl NodeService {
    pub(crate) fn register_stored_file_calls(self: &Arc<Self>) {
        let calls = &self.join_calls;
        calls.register(self, |service, DescribeEarlierFiles| async move {
            Ok(service.describe_earlier_files())
        });
        calls.register(self, |service, ListStoredShards| async move {
            let node = service.get_node()?;
            let mut shards = node.replicas.list_shards();
            shards.retain(|shard| shard.get_view().recovery_state != RecoveryState::Empty);
            Ok((node.member.id, shards.iter().map(|shard| shard.id).collect()))
        });
        calls.register(self, |service, ListActiveCores| async move {
            let node = service.get_node()?;
            let mut shards = node.replicas.list_shards();
            shards.retain(|shard| shard.get_view().recovery_state == RecoveryState::Active);
            let cores =
                shards.iter().filter_map(|shard| Some((shard.id, shard.get_membership().core?)));
            Ok((node.member.id, cores.collect()))
        });
    }

    /// The advice for a node that has no cluster, but files from one.
    pub fn describe_earlier_files(&self) -> Option<String> {
        (self.environment.has_earlier_files && self.node.get().is_none()).then(|| {
            format!(
                "node {:?} has lost its index and log, but has files of its cluster in `segments` or \
                 `quarantine`; start the other members so that it catches up. If they have no \
                 metadata either, stop it and move `index` and `log` back from `quarantine`. To give \
                 up its data, use an empty data directory",
                self.options.info.name
            )
        })
    }

    /// Refuses the founders at `addresses` before any of them has changed its state. One that does
    /// not answer checks its own files when it gets the genesis.
    pub async fn check_founder_files(&self, addresses: &[String]) -> Result<()> {
        let network = &self.environment.network;
        let calls =
            addresses.iter().map(|a| network.call_address(a, &DescribeEarlierFiles, CALL_TIMEOUT));
        let problem = join_all(calls).await.into_iter().flatten().flatten().next();
        problem.map_or(Ok(()), |problem| Err(Error::invalid_argument(problem)))
    }

    /// Whether each replica that the map assigns to this node is active.
    pub fn has_caught_up(&self) -> bool {
        self.node.get().is_some_and(|node| node.store.find_inactive_shard().is_none())
    }
}

/// Whether, for each shard of the stopped node `name`, a majority of the voters answers at
/// `addresses` and has state.
pub async fn can_catch_up(network: &Arc<dyn Network>, name: &str, addresses: &[String]) -> bool {
    has_peers_for_all_shards(network, name, addresses, &BTreeSet::new()).await
}

/// As [`can_catch_up`], for the node `id`. For a shard, the two other voters of its core suffice if they
/// are active, because they then have every committed entry.
pub(crate) async fn can_catch_up_with_cores(
    network: &Arc<dyn Network>,
    (id, name): (NodeId, &str),
    addresses: &[String],
) -> bool {
    let calls = addresses.iter().map(|a| network.call_address(a, &ListActiveCores, CALL_TIMEOUT));
    let members = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
    let is_complete = |entry: &&(ShardId, Core)| {
        let is_active = |voter| members.get(voter).is_some_and(|cores| cores.contains(entry));
        entry.1.contains(&id) && entry.1.iter().filter(|voter| **voter != id).all(is_active)
    };
    let shards = members.values().flatten().filter(is_complete).map(|(shard, _)| *shard);
    has_peers_for_all_shards(network, name, addresses, &shards.collect()).await
}

async fn has_peers_for_all_shards(
    network: &Arc<dyn Network>,
    name: &str,
    addresses: &[String],
    exempt_shards: &BTreeSet<ShardId>,
) -> bool {
    let calls = addresses.iter().map(|a| network.call_address(a, &ListStoredShards, CALL_TIMEOUT));
    let descriptions = addresses.iter().map(|a| network.call_address(a, &Describe, CALL_TIMEOUT));
    let (replies, descriptions) = futures::join!(join_all(calls), join_all(descriptions));
    let members = BTreeMap::from_iter(replies.into_iter().flatten());
    let map = descriptions.into_iter().find_map(|description| description.ok()?.map);
    let Some((id, map)) = map.and_then(|map| Some((map.find_node(name)?, map))) else {
        return false;
    };
    map.shards.iter().filter(|(_, shard)| shard.replicas.contains(&id)).all(|(shard, _)| {
        exempt_shards.contains(shard)
            || members.values().filter(|shards| shards.contains(shard)).count() > VOTER_COUNT / 2
    })
}
