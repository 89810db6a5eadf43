//! Checks the space for the pin of a namespace in all its shards, before any of them applies it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_migration::PendingPinId;
use tiermem_proto::{NodeId, Result};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_shard::{OverrideAddress, Target};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::calls::{find_next_key, find_second_key};
use crate::node::Node;

/// Fails with `TierFull`, or replies with the leader and the DRAM that the shard needs there.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckPin {
    pin_id: PendingPinId,
    address: OverrideAddress,
    target: Target,
    /// The DRAM that the earlier shards need, by their leader.
    planned_bytes: BTreeMap<NodeId, u64>,
}

impl PeerCall for CheckPin {
    const NAME: &str = "CheckPin";
    type Reply = (NodeId, u64);
}

/// Frees the DRAM that [`CheckPin`] has set aside on the recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct EndPendingPin(PendingPinId);

impl PeerCall for EndPendingPin {
    const NAME: &str = "EndPendingPin";
    type Reply = ();
}

pub(super) fn register_calls(node: &Arc<Node>) {
    node.member.calls.register(&node.migrator, |migrator, EndPendingPin(pin_id)| async move {
        migrator.end_pending_pin(pin_id);
        Ok(())
    });
    node.replicas.register_owner_call(node, |node, shard, call: CheckPin| async move {
        let planned_bytes = call.planned_bytes.get(&node.member.id).copied().unwrap_or(0);
        let leadership = node.migrator.get_leadership(&shard)?;
        let bytes =
            leadership.check_target(call.pin_id, &call.address, call.target, planned_bytes).await?;
        Ok((node.member.id, bytes))
    });
}

impl Node {
    /// Fails if `address` is a namespace that continues after `first_shard`, and `target` is a pin
    /// for which one of its shards has no space. Adds the leaders that it has asked to `leaders`.
    pub(crate) async fn check_pin_in_all_shards(
        &self,
        first_shard: &Shard,
        pin_id: PendingPinId,
        address: &OverrideAddress,
        target: Option<Target>,
        leaders: &mut BTreeSet<NodeId>,
    ) -> Result<()> {
        let prefix = address.encode_prefix();
        let Some(target) = target.filter(|target| !matches!(target, Target::Latency(_))) else {
            return Ok(());
        };
        if !matches!(address, OverrideAddress::Namespace { .. })
            || find_second_key(first_shard, &prefix).is_none()
        {
            return Ok(());
        }
        let mut call =
            CheckPin { pin_id, address: address.clone(), target, planned_bytes: BTreeMap::new() };
        let mut next_key = Some(prefix.clone().into());
        while let Some(key) = next_key {
            let reply = self.replicas.call_owner(&key, call.clone(), SCAN_TIMEOUT).await?;
            let (leader, bytes) = reply.result;
            leaders.insert(leader);
            *call.planned_bytes.entry(leader).or_default() += bytes;
            next_key = find_next_key(reply.end, &prefix);
        }
        Ok(())
    }

    /// Ends the pending pin `pin_id` on `leaders`. After a failed call, it ends by its timeout.
    pub(crate) async fn end_pending_pins(&self, pin_id: PendingPinId, leaders: BTreeSet<NodeId>) {
        let call = |leader| self.member.call(leader, EndPendingPin(pin_id), CALL_TIMEOUT);
        futures::future::join_all(leaders.into_iter().map(call)).await;
    }
}
