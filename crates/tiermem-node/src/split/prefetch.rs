//! The prefetch of a namespace that spans shards.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_migration::PrefetchCandidates;
use tiermem_proto::{AgingTime, GroupKey, Result, api};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_transport::PeerCall;

use super::calls::{find_next_key, find_second_key};
use crate::node::Node;

/// Finds the most recently used groups under `prefix` in one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListPrefetchCandidates {
    prefix: Vec<u8>,
    max_bytes: u64,
}

impl PeerCall for ListPrefetchCandidates {
    const NAME: &str = "ListPrefetchCandidates";
    type Reply = PrefetchCandidates;
}

/// Touches those of the groups that the shard owns.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct TouchGroups(Vec<(GroupKey, AgingTime)>);

impl PeerCall for TouchGroups {
    const NAME: &str = "TouchGroups";
    type Reply = ();
}

pub(super) fn register_calls(node: &Arc<Node>) {
    let replicas = &node.replicas;
    replicas.register_owner_call(node, |node, shard, call: ListPrefetchCandidates| async move {
        let leadership = node.migrator.get_leadership(&shard)?;
        leadership.list_prefetch_candidates(&call.prefix, call.max_bytes).await
    });
    replicas.register_owner_call(node, |node, shard, TouchGroups(touches)| async move {
        node.migrator.get_leadership(&shard)?.touch_groups(&touches)
    });
}

impl Node {
    /// Touches the most recently used groups of the namespace with the encoded `prefix`.
    pub(crate) async fn prefetch_namespace(
        &self,
        first_shard: &Shard,
        prefix: &[u8],
        max_bytes: u64,
    ) -> Result<api::PrefetchResponse> {
        let leadership = self.migrator.get_leadership(first_shard)?;
        let mut candidates = leadership.list_prefetch_candidates(prefix, max_bytes).await?;
        let call = ListPrefetchCandidates { prefix: prefix.to_vec(), max_bytes };
        self.call_later_shards(first_shard, prefix, call, |reply| candidates.merge(reply)).await?;
        let now = self.member.get_access_time();
        let (response, touches) = candidates.select_groups(max_bytes, now);
        leadership.touch_groups(&touches)?;
        self.call_later_shards(first_shard, prefix, TouchGroups(touches), drop).await?;
        Ok(response)
    }

    async fn call_later_shards<C: PeerCall>(
        &self,
        first_shard: &Shard,
        prefix: &[u8],
        call: C,
        mut handle_reply: impl FnMut(C::Reply),
    ) -> Result<()> {
        let mut next_key: Option<Bytes> = find_second_key(first_shard, prefix);
        while let Some(key) = next_key {
            let reply = self.replicas.call_owner(&key, call.clone(), SCAN_TIMEOUT).await?;
            handle_reply(reply.result);
            next_key = find_next_key(reply.end, prefix);
        }
        Ok(())
    }
}
