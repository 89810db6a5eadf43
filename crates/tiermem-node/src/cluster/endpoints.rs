//! Keeps the clients of a copy away from the original, whose endpoints the copied map still has.

use std::sync::Arc;

use futures::future::join_all;
use tiermem_control::{ClusterMap, NodeState};
use tiermem_proto::Result;
use tiermem_transport::CALL_TIMEOUT;

use super::join::Describe;
use crate::node::Node;
use crate::service::NodeService;

/// Replaces each endpoint in `map` that may belong to the original with that of `node`.
pub(crate) fn hide_foreign_endpoints(node: &Node, map: Arc<ClusterMap>) -> Arc<ClusterMap> {
    let is_copy = map.extension.ownership.as_deref().is_some_and(|ownership| ownership.is_copy);
    let mut result = map.clone();
    for (id, record) in &map.nodes {
        let is_running = matches!(record.state, NodeState::Up | NodeState::Draining);
        if node.member.cluster.addresses.is_inherited(*id, &record.info) || is_copy && !is_running {
            let result = Arc::make_mut(&mut result);
            let endpoint = node.member.info.endpoint.clone();
            result.nodes.entry(*id).and_modify(|record| record.info.endpoint = endpoint);
            if is_running {
                // A client with the current version would not ask for the endpoints again.
                result.version = map.version - 1;
            }
        }
    }
    result
}

impl NodeService {
    /// As [`NodeService::get_map`], without the endpoints of the original of a copy.
    /// A node whose new address the control group has not recorded yet is asked for its endpoint.
    pub async fn fetch_client_map(&self) -> Result<ClusterMap> {
        let node = self.get_node()?;
        let mut map = Arc::unwrap_or_clone(hide_foreign_endpoints(node, self.get_map()?.into()));
        let (member, mut calls) = (&node.member, Vec::new());
        for (id, record) in &map.nodes {
            let address = member.cluster.addresses.resolve_address(&map, *id);
            if let Some(address) = address.filter(|address| *address != record.info.peer_address) {
                calls.push(async move {
                    let call =
                        member.environment.network.call_address(&address, &Describe, CALL_TIMEOUT);
                    let info = call.await.ok()?.identity.info;
                    (info.name == record.info.name).then_some((*id, info))
                });
            }
        }
        for (id, info) in join_all(calls).await.into_iter().flatten() {
            map.nodes.entry(id).and_modify(|record| record.info = info);
        }
        Ok(map)
    }
}
