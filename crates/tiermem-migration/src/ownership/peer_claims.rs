//! Lets a restarted node upload while the control group has no quorum.
//!
//! A peer accepts calls only from its own copy of the cluster. So if the control leader has confirmed the
//! claim to the current boot of that peer, the archive has a claim of this history.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::{ClaimManager, get_ownership};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetConfirmedClaim;

impl PeerCall for GetConfirmedClaim {
    const NAME: &str = "GetConfirmedClaim";
    /// The published claim, if the boot of the peer may upload.
    type Reply = Option<u64>;
}

pub(super) fn register_calls(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, GetConfirmedClaim| async move {
        let is_confirmed = manager.is_claim_confirmed.load(Ordering::Relaxed)
            && manager.member.cluster.history.may_run_data_shards();
        Ok(get_ownership(&manager).published_claim.filter(|_| is_confirmed))
    });
}

/// The other members of the data shards of this node.
pub(super) fn list_shard_peers(manager: &ClaimManager) -> BTreeSet<NodeId> {
    let mut peers = BTreeSet::new();
    for shard in manager.replicas.list_data_shards() {
        peers.extend(shard.get_membership().members.keys().copied());
    }
    peers.remove(&manager.member.id);
    peers
}

/// Whether a member of a shard of this node confirms a claim that this node knows.
pub(super) async fn confirm_with_peers(manager: &ClaimManager) -> bool {
    let (member, mut peers) = (&manager.member, list_shard_peers(manager));
    peers.retain(|id| member.get_peer_health(*id).is_responsive);
    let calls = peers.into_iter().map(|id| member.call(id, GetConfirmedClaim, CALL_TIMEOUT));
    let is_known =
        |reply| ready(matches!(reply, Ok(Some(id)) if get_ownership(manager).has_claim(id)));
    FuturesUnordered::from_iter(calls).any(is_known).await
}
