//! Calls to the leader of whichever shard owns a key.
//!
//! Each reply names the end of the range for which it holds. A caller covers a key range by calling
//! again from there, so no split, known to it or not, can make it skip a key.
//!
//! If only the link to the leader is cut, one of its followers relays the call.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::Extension;
use tiermem_proto::{Error, ErrorKind, NodeId, Result};
use tiermem_transport::{CALL_TIMEOUT, Lane, PeerCall};
use tokio::time::Instant;

use crate::host::ReplicaHost;
use crate::shard::Shard;

/// The timeout of a call that reads all groups of a namespace or a shard.
pub const SCAN_TIMEOUT: Duration = Duration::from_secs(20);
/// Covers the first election of a child.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
struct OwnerCall<C> {
    key: Bytes,
    call: C,
    relay: Extension<Relay>,
}

/// Asks a follower to pass a call on to its leader. The default is a direct call.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Relay {
    /// The replicas that the caller does not hear from. The leader must be one of them.
    unresponsive_nodes: Vec<NodeId>,
    timeout: Duration,
}

impl<C: PeerCall> PeerCall for OwnerCall<C> {
    const NAME: &str = C::NAME;
    type Reply = OwnerReply<C::Reply>;

    fn select_lane(&self) -> Lane {
        Lane::Foreground
    }
}

/// The reply to [`ReplicaHost::call_owner`].
#[derive(Serialize, Deserialize)]
pub struct OwnerReply<T> {
    /// What the handler has returned.
    pub result: T,
    /// The result holds for the keys from that of the call up to this one; empty if unbounded.
    pub end: Bytes,
}

impl ReplicaHost {
    /// Makes `handle_call` serve [`Self::call_owner`] for the type `C`, with the led shard that owns
    /// the key.
    pub fn register_owner_call<Context, C, F>(
        self: &Arc<Self>,
        context: &Arc<Context>,
        handle_call: impl Fn(Arc<Context>, Arc<Shard>, C) -> F + Copy + Send + Sync + 'static,
    ) where
        Context: Send + Sync + 'static,
        C: PeerCall,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let host = Arc::downgrade(self);
        self.member.calls.register(context, move |context, OwnerCall { key, call, relay }| {
            let host = host.upgrade();
            async move {
                let host = host.ok_or_else(|| Error::not_leader(None))?;
                if !relay.unresponsive_nodes.is_empty() {
                    return host.relay_call(OwnerCall { key, call, relay }).await;
                }
                let shard = host.find_key_leader(&key)?;
                drop(host);
                let result = handle_call(context, shard.clone(), call).await?;
                // The range is read last. If it has shrunk since the call, the caller also calls the
                // child.
                let range = shard.get_range();
                match range.contains(&key) {
                    true => Ok(OwnerReply { result, end: range.end }),
                    false => Err(Error::not_leader(None)),
                }
            }
        });
    }

    /// Calls the leader of the shard that owns the encoded `key`, with a `timeout` for each attempt.
    pub async fn call_owner<C: PeerCall>(
        &self,
        key: &Bytes,
        call: C,
        timeout: Duration,
    ) -> Result<OwnerReply<C::Reply>> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let request =
                OwnerCall { key: key.clone(), call: call.clone(), relay: Extension::default() };
            match self.call_directly_or_through_relay(request, timeout).await {
                Err(error)
                    if error.kind() == ErrorKind::Unavailable && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Tries the relays once the direct call has failed, or has taken `CALL_TIMEOUT`.
    async fn call_directly_or_through_relay<C: PeerCall>(
        &self,
        request: OwnerCall<C>,
        timeout: Duration,
    ) -> Result<OwnerReply<C::Reply>> {
        let shard = self.member.get_map().find_shard(&request.key);
        let hedge = async {
            tokio::time::sleep(CALL_TIMEOUT).await;
            self.call_relays(&request, timeout).await
        };
        let result = tokio::select! {
            biased;
            result = self.call_leader_within(shard, request.clone(), timeout) => result,
            Some(result) = hedge => return result,
        };
        match result {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                self.call_relays(&request, timeout).await.unwrap_or(Err(error))
            }
            result => result,
        }
    }

    /// Returns `None` if no responsive replica has obtained a reply from an unresponsive leader.
    async fn call_relays<C: PeerCall>(
        &self,
        request: &OwnerCall<C>,
        timeout: Duration,
    ) -> Option<Result<OwnerReply<C::Reply>>> {
        let map = self.member.get_map();
        let replicas = map.shards.get(&map.find_shard(&request.key))?.replicas.iter();
        let (relays, unresponsive_nodes): (Vec<NodeId>, _) =
            replicas.partition(|node| self.member.get_peer_health(**node).is_responsive);
        if unresponsive_nodes.is_empty() {
            return None;
        }
        let request =
            OwnerCall { relay: Relay { unresponsive_nodes, timeout }.into(), ..request.clone() };
        for node in relays {
            match self.member.call(node, request.clone(), timeout).await {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotLeader | ErrorKind::Unavailable) => {}
                result => return Some(result),
            }
        }
        None
    }

    async fn relay_call<C: PeerCall>(
        &self,
        mut request: OwnerCall<C>,
    ) -> Result<OwnerReply<C::Reply>> {
        let Relay { unresponsive_nodes, timeout } = std::mem::take(&mut request.relay.0);
        let shard = self.get_shard(self.member.get_map().find_shard(&request.key));
        let leader = shard.and_then(|shard| shard.get_leader()).filter(|leader| {
            unresponsive_nodes.contains(leader)
                && self.member.get_peer_health(*leader).is_responsive
        });
        self.member.call(leader.ok_or_else(|| Error::not_leader(None))?, request, timeout).await
    }
}
