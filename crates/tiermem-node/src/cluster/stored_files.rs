//! Protects the files of a node that has lost its metadata, or is about to set it aside.
//!
//! In another cluster, its segments would be unreferenced, and deleted. So such a node neither founds
//! a cluster nor registers in one.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, Network, PeerCall};

use super::join::{Describe, Description};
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
    let calls = addresses.iter().map(|a| network.call_address(a, &ListStoredShards, CALL_TIMEOUT));
    let (mut members, mut map) = (std::collections::BTreeMap::new(), None);
    let descriptions = addresses.iter().map(|a| network.call_address(a, &Describe, CALL_TIMEOUT));
    let (replies, descriptions) = futures::join!(join_all(calls), join_all(descriptions));
    for (reply, description) in replies.into_iter().zip(descriptions) {
        let has_listed = reply.is_ok();
        members.extend(reply);
        let Ok(Description { map: Some(peer_map), identity, versions, .. }) = description else {
            continue;
        };
        // An older build lacks the call, so its map must suffice.
        if !has_listed
            && !versions.max.supports(Feature::STORED_SHARD_LISTS)
            && let Some(id) = peer_map.find_node(&identity.info.name)
        {
            let shards = peer_map.shards.iter().filter(|(_, shard)| shard.replicas.contains(&id));
            members.insert(id, shards.map(|(shard, _)| *shard).collect());
        }
        map.get_or_insert(peer_map);
    }
    let Some((id, map)) = map.and_then(|map| Some((map.find_node(name)?, map))) else {
        return false;
    };
    map.shards.iter().filter(|(_, shard)| shard.replicas.contains(&id)).all(|(shard, _)| {
        members.values().filter(|shards| shards.contains(shard)).count() > VOTER_COUNT / 2
    })
}

#[cfg(test)]
mod tests {
    use tiermem_control::{ClusterMap, Founder, NodeInfo};
    use tiermem_proto::BootId;
    use tiermem_proto::codec::version::get_supported_versions;
    use tiermem_transport::{CallError, CallRouter, PeerRequest, PeerResponse, RaftBatch};

    use super::*;

    /// Members of the previous release, which answer only `Describe`.
    struct ReleasedPeers(ClusterMap);

    fn create_founder(name: &str) -> Founder {
        let (endpoint, peer_address) = (format!("{name}:7400"), name.to_owned());
        let info = NodeInfo { name: name.into(), zone: String::new(), endpoint, peer_address };
        Founder { info, boot: BootId([name.as_bytes()[0]; 16]) }
    }

    #[async_trait::async_trait]
    impl Network for ReleasedPeers {
        fn send_raft(&self, _: &str, _: RaftBatch) {}

        async fn call(
            &self,
            address: &str,
            request: PeerRequest,
        ) -> Result<PeerResponse, CallError> {
            let mut versions = get_supported_versions();
            versions.max = versions.min;
            let description = Arc::new(Description {
                identity: create_founder(address),
                map: Some(self.0.clone()),
                genesis: None,
                archive_url: String::new(),
                policy: Default::default(),
                wall_time_us: 0,
                versions,
                extension: Default::default(),
            });
            let calls = CallRouter::default();
            calls.register(&description, |description, Describe| async move {
                Ok((*description).clone())
            });
            Ok(calls.serve_request(request).await?)
        }
    }

    #[tokio::test]
    async fn three_released_peers_can_replace_the_metadata() {
        let names = ["a", "b", "c", "d", "e"].map(String::from);
        let founders = names.each_ref().map(|name| create_founder(name));
        let map = ClusterMap::create(BootId::default(), &founders, 2, 0, 1.0).unwrap();
        let network: Arc<dyn Network> = Arc::new(ReleasedPeers(map));
        assert!(can_catch_up(&network, "a", &names[2..]).await);
        assert!(!can_catch_up(&network, "a", &names[3..]).await);
    }
}
