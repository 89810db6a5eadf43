//! Calls to the leader of a shard.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, ErrorKind, NodeId, Result, ShardId};
use tiermem_shard::{Command, Outcome};
use tiermem_transport::{CALL_TIMEOUT, Lane, PeerCall};

use crate::host::ReplicaHost;

/// Proposes a command in a data shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Propose(ShardId, Command);

impl PeerCall for Propose {
    const NAME: &str = "Propose";
    type Reply = Outcome;

    fn select_lane(&self) -> Lane {
        Lane::Foreground
    }
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    host.member.calls.register(host, |host, Propose(shard, command)| async move {
        host.get_led_shard(shard)?.propose(&command).await
    });
}

impl ReplicaHost {
    /// Commits and applies `command` through the leader of the data shard `shard`.
    pub async fn propose(&self, shard: ShardId, command: Command) -> Result<Outcome> {
        self.call_leader(shard, Propose(shard, command)).await
    }

    /// Calls the leader of `shard`. It tries each desired replica at most once, and follows hints.
    pub async fn call_leader<C: PeerCall>(&self, shard: ShardId, call: C) -> Result<C::Reply> {
        self.call_leader_within(shard, call, CALL_TIMEOUT).await
    }

    /// As [`Self::call_leader`], with a `timeout` for each replica.
    pub async fn call_leader_within<C: PeerCall>(
        &self,
        shard: ShardId,
        call: C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        let send_call = move |target| self.member.call(target, call.clone(), timeout);
        self.send_to_leader(shard, send_call).await
    }

    /// As [`Self::call_leader`], with `send_call` for the call to one replica.
    pub async fn send_to_leader<T, F: Future<Output = Result<T>>>(
        &self,
        shard: ShardId,
        mut send_call: impl FnMut(NodeId) -> F,
    ) -> Result<T> {
        let map = self.member.get_map();
        let replicas = map.shards.get(&shard).map(|shard| map.rank_replicas(shard));
        drop(map);
        let mut remaining = replicas.unwrap_or_default();
        let mut hint = self.get_shard(shard).and_then(|shard| shard.get_leader());
        let mut last_error = Error::not_leader(None);
        let mut tried = Vec::new();
        while let Some(target) = hint.take().or(remaining.first().copied()) {
            remaining.retain(|node| *node != target);
            tried.push(target);
            match send_call(target).await {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotLeader | ErrorKind::Unavailable) =>
                {
                    hint = error.leader().filter(|leader| !tried.contains(leader));
                    last_error = error;
                }
                result => return result,
            }
        }
        Err(Error::unavailable(format!("shard {shard} has no reachable leader: {last_error}")))
    }
}
