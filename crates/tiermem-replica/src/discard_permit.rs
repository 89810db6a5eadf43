//! Decides whether a node may discard all its replicas without costing a shard its quorum.
//!
//! The node first stops reporting its own replicas as active, and then asks the other voters. Of two
//! nodes that share a shard and ask concurrently, at most one therefore gets the permit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::RecoveryState;
use tiermem_proto::{NodeId, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::host::ReplicaHost;

/// Lists the active replicas of a node. There are none while it asks for or has the permit.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListActiveReplicas;

impl PeerCall for ListActiveReplicas {
    const NAME: &str = "ListActiveReplicas";
    type Reply = BTreeSet<ShardId>;
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    host.member.calls.register(host, |host, ListActiveReplicas| async move {
        let is_discarding = host.is_discarding.load(Ordering::SeqCst);
        let mut shards = host.list_shards();
        shards.retain(|shard| {
            !is_discarding && shard.get_view().recovery_state == RecoveryState::Active
        });
        Ok(shards.iter().map(|shard| shard.id).collect())
    });
}

impl ReplicaHost {
    /// Returns whether all other voters of each replica of this node answer, and are active. If so,
    /// the caller must stop the node, because the permit is never released.
    pub async fn acquire_discard_permit(&self) -> bool {
        self.is_discarding.store(true, Ordering::SeqCst);
        let mut shards_by_voter = BTreeMap::<NodeId, BTreeSet<ShardId>>::new();
        for shard in self.list_shards() {
            let membership = shard.get_membership();
            for voter in membership.voters.union(&membership.outgoing_voters) {
                shards_by_voter.entry(*voter).or_default().insert(shard.id);
            }
        }
        shards_by_voter.remove(&self.member.id);
        let checks = shards_by_voter.into_iter().map(|(voter, shards)| async move {
            let reply = self.member.call(voter, ListActiveReplicas, CALL_TIMEOUT).await;
            reply.is_ok_and(|active_shards| shards.is_subset(&active_shards))
        });
        let is_permitted = !join_all(checks).await.contains(&false);
        self.is_discarding.store(is_permitted, Ordering::SeqCst);
        is_permitted
    }
}
