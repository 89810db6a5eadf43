//! Carries out the deletions of tenants that the cluster map lists as pending.
//!
//! The node that an operator has called does so at once. The control leader does the same in the
//! background, so a deletion ends even if that node or the operator's command does not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_control::{Command, TenantDeletionStep};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Result, ShardId};
use tiermem_replica::submit_and_broadcast;
use tiermem_shard::query;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::node::Node;
use crate::service::NodeService;

const RESUME_INTERVAL: Duration = Duration::from_secs(5);

/// Fences the writes of a sealed tenant in one shard. The reply is whether it has a namespace there.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FenceTenant {
    tenant: String,
    map_version: u64,
}

impl PeerCall for FenceTenant {
    const NAME: &str = "FenceTenant";
    type Reply = bool;
}

pub(super) fn register_calls(node: &Node) {
    node.replicas.register_owner_call(
        &node.member,
        |member, shard, call: FenceTenant| async move {
            let FenceTenant { tenant, map_version } = call.clone();
            shard.propose(&tiermem_shard::Command::FenceTenant { tenant, map_version }).await?;
            let rows = shard.take_snapshot().rows;
            let page = query::list_all_namespaces(&rows, &call.tenant, "", "", usize::MAX);
            Ok(!member.check_index(page)?.names.is_empty())
        },
    );
}

impl NodeService {
    /// As [`Self::delete_tenant`], but returns `false` without deleting if the tenant has a token or
    /// a namespace. No concurrent write is both acknowledged and deleted.
    pub async fn delete_empty_tenant(&self, name: &str, incarnation: u64) -> Result<bool> {
        let node = self.get_node()?;
        let step = TenantDeletionStep::Seal { name: name.to_owned(), incarnation };
        let map = submit_and_broadcast(&node.replicas, Command::TenantDeletion(step)).await?;
        reach_failpoint(node.member.id, "TenantDeletion.after_seal").await;
        if let Some(&map_version) = map.extension.tenant_deletions.seals.get(name) {
            let is_empty = resolve_seal(node, name, map_version).await?;
            let map = node.member.get_map();
            if map.get_incarnation(name) == Some(incarnation) {
                return match is_empty && !map.access.has_tokens(name) {
                    true => {
                        Err(Error::unavailable(format!("the seal of tenant {name:?} has ended")))
                    }
                    false => Ok(false),
                };
            }
        }
        // That incarnation is gone or cannot be deleted, so this only waits for the end or fails.
        self.delete_tenant(name, Some(incarnation)).await.map(|()| true)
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

/// Fences the sealed tenant `name` in each shard, and returns whether none has a namespace of it.
async fn fence_empty_tenant(node: &Node, name: &str, map_version: u64) -> Result<bool> {
    let (mut key, call) = (Bytes::new(), FenceTenant { tenant: name.to_owned(), map_version });
    loop {
        let reply = node.replicas.call_owner(&key, call.clone(), CALL_TIMEOUT).await?;
        if reply.result || reply.end.is_empty() {
            return Ok(!reply.result);
        }
        key = reply.end;
    }
}

/// Ends the seal of `map_version`, also if a shard does not answer. Returns whether the tenant is empty.
async fn resolve_seal(node: &Node, name: &str, map_version: u64) -> Result<bool> {
    let result = fence_empty_tenant(node, name, map_version).await;
    let step = TenantDeletionStep::Unseal {
        name: name.to_owned(),
        map_version,
        is_empty: result == Ok(true),
    };
    submit_and_broadcast(&node.replicas, Command::TenantDeletion(step)).await?;
    result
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
        for (name, map_version) in &node.member.get_map().extension.tenant_deletions.seals {
            if let Err(error) = resolve_seal(&node, name, *map_version).await {
                tracing::warn!(tenant = name, %error, "cannot check that a tenant is empty");
            }
        }
        for (name, map_version) in &node.member.get_map().extension.tenant_deletions.pending {
            if let Err(error) = finish_deletion(&node, name, *map_version).await {
                tracing::warn!(tenant = name, %error, "cannot finish the deletion of a tenant");
            }
        }
    }
}
