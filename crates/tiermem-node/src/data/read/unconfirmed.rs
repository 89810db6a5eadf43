//! The part of a node in a read whose client confirms the leadership; see `ReadCondition` in
//! `pipeline.proto`.
//!
//! A client can skip that confirmation. Invariant: an unconfirmed result has only what this node has
//! committed as the leader, and nothing of an earlier tenant of the same name.

use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, NodeId, Result, ShardId, api};
use tiermem_replica::ShardSnapshot;
use tiermem_shard::query;

use super::Reader;
use crate::node::Node;

fn describe_term(node: &Node, shard: ShardId, term: u64, leader: NodeId) -> api::ShardTerm {
    let cluster_identity = node.member.get_map().compute_identity();
    api::ShardTerm { cluster_identity, shard_id: shard.0, term, leader_id: leader.0 }
}

/// Answers a `TermQuery`. Without `needs_quorum`, it does not wait.
pub async fn report_term(node: &Node, query: api::TermQuery) -> Result<api::TermReport> {
    let id = ShardId(query.shard_id);
    if id == ShardId::CONTROL {
        return Err(Error::invalid_argument(format!("shard_id {id} names no data shard")));
    }
    if query.needs_quorum {
        let shard = node.replicas.get_led_shard(id)?;
        // The last entry of a confirmed state is of the confirmed term.
        let term = shard.take_linearizable_snapshot().await?.applied.term;
        let term = Some(describe_term(node, id, term, node.member.id));
        return Ok(api::TermReport { term, instance: shard.instance, has_quorum: true });
    }
    let state = node.replicas.get_shard(id).and_then(|shard| node.replicas.get_term_state(&shard));
    let state = state.ok_or_else(|| {
        Error::unavailable(format!("this node has no active replica of shard {id} with a leader"))
    })?;
    let term = Some(describe_term(node, id, state.term, state.leader));
    Ok(api::TermReport { term, instance: state.instance, has_quorum: false })
}

impl Reader {
    /// Returns a snapshot that owns the group, and sets the `condition` under which it is linearizable.
    /// With `None`, this node must confirm its leadership itself.
    pub(super) fn take_unconfirmed_snapshot(
        &self,
        tenant: &str,
        condition: &mut Option<api::ReadCondition>,
    ) -> Option<ShardSnapshot> {
        let Self { node, shard, group, .. } = self;
        let (snapshot, state) = node.replicas.take_unconfirmed_snapshot(shard)?;
        if !shard.owns(group.as_bytes()) {
            return None;
        }
        if let Some(version) = node.member.get_map().find_deletion_version(tenant)
            && !is_planted(Bug::UnconfirmedNamesakeRead)
            && node.member.check_index(query::has_deleted_tenant(&snapshot.rows, tenant, version))
                != Ok(true)
        {
            return None;
        }
        *condition = Some(api::ReadCondition {
            term: Some(describe_term(node, shard.id, state.term, state.leader)),
            voter_instances: state.leader_state?.voter_instances.into_iter().flatten().collect(),
            leader_instance: state.instance,
        });
        Some(snapshot)
    }
}
