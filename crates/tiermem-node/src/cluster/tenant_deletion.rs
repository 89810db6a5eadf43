//! Carries out the deletions of tenants that the cluster map lists as pending.
//!
//! The node that an operator has called does so at once. The control leader does the same in the
//! background, so a deletion ends even if that node or the operator's command does not.

use std::sync::Arc;
use std::time::Duration;

use tiermem_control::{AccessCommand, ClusterMap, Command, TenantDeletionStep};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Result, ShardId};
use tiermem_replica::submit_and_broadcast;

use crate::node::Node;
use crate::service::NodeService;

const RESUME_INTERVAL: Duration = Duration::from_secs(5);

impl NodeService {
    /// Changes a tenant or a token, and returns a map with the change once the reachable nodes have it.
    pub async fn change_access(&self, command: AccessCommand) -> Result<ClusterMap> {
        submit_and_broadcast(&self.get_node()?.replicas, Command::Access(command)).await
    }

    /// Deletes the tenant `name` with its tokens and data, if it still has `incarnation`. With
    /// `None`, it deletes the data that is stored under the name of an absent tenant.
    pub async fn delete_tenant(&self, name: &str, incarnation: Option<u64>) -> Result<()> {
        let node = self.get_node()?;
        let step = TenantDeletionStep::Begin { name: name.to_owned(), incarnation };
        let map = submit_and_broadcast(&node.replicas, Command::TenantDeletion(step)).await?;
        reach_failpoint(node.member.id, "TenantDeletion.after_begin").await;
        let Some(&map_version) = map.extension.tenant_deletions.pending.get(name) else {
            return Ok(());
        };
        finish_deletion(node, name, map_version).await.map_err(|error| {
            Error::unavailable(format!(
                "the deletion of tenant {name:?} continues in the background: {error}"
            ))
        })
    }
}

async fn finish_deletion(node: &Arc<Node>, name: &str, map_version: u64) -> Result<()> {
    node.delete_tenant_in_all_shards(name, map_version).await?;
    let step = TenantDeletionStep::Finish { name: name.to_owned(), map_version };
    submit_and_broadcast(&node.replicas, Command::TenantDeletion(step)).await.map(drop)
}

pub(crate) async fn resume_tenant_deletions(node: Arc<Node>) {
    loop {
        node.member.activity.sleep_until_tick(RESUME_INTERVAL).await;
        if node.replicas.get_shard(ShardId::CONTROL).and_then(|shard| shard.get_leader())
            != Some(node.member.id)
        {
            continue;
        }
        for (name, map_version) in &node.member.get_map().extension.tenant_deletions.pending {
            if let Err(error) = finish_deletion(&node, name, *map_version).await {
                tracing::warn!(tenant = name, %error, "cannot finish the deletion of a tenant");
            }
        }
    }
}
