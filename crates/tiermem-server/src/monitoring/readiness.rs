//! Whether a node should receive requests.

use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tiermem_consensus::RecoveryState;
use tiermem_control::NodeState;
use tiermem_node::NodeService;
use tiermem_proto::BootId;
use tiermem_replica::Shard;

/// A boot becomes ready once all its replicas have rejoined or halted. A replica that moves here later, or a
/// shard without a quorum, does not revoke that: the node still serves or forwards all other
/// requests, and a load balancer would otherwise drop all members of that shard at once.
#[derive(Default)]
pub(super) struct Readiness {
    ready_boot: Mutex<Option<BootId>>,
}

impl Readiness {
    /// The error is the reason. It names nothing, because the check needs no token.
    pub fn check(&self, service: &NodeService) -> Result<(), &'static str> {
        let node = service.get_node().map_err(|_| "the node belongs to no cluster yet")?;
        if node.member.is_stopping.load(Ordering::Relaxed) {
            return Err("the node is stopping");
        }
        let map = node.member.get_map();
        let state = map.nodes.get(&node.member.id).map(|record| record.state);
        if matches!(state, Some(NodeState::Draining | NodeState::Lost { .. })) {
            return Err("the node is leaving the cluster");
        }
        if *self.ready_boot.lock() != Some(node.member.boot) {
            let assigned =
                map.shards.iter().filter(|(_, shard)| shard.replicas.contains(&node.member.id));
            let mut replicas = assigned.map(|(id, _)| node.replicas.get_shard(*id));
            let is_settled = |replica: &Shard| {
                replica.get_view().recovery_state == RecoveryState::Active
                    || replica.get_halt_cause().is_some()
            };
            if !replicas.all(|replica| replica.as_deref().is_some_and(is_settled)) {
                return Err("replicas of the node are catching up");
            }
            *self.ready_boot.lock() = Some(node.member.boot);
        }
        Ok(())
    }
}
