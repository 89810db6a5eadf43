//! Calls to the leader of whichever shard owns a key.
//!
//! Each reply names the end of the range for which it holds. A caller covers a key range by calling
//! again from there, so no split, known to it or not, can make it skip a key.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, ErrorKind, Result};
use tiermem_transport::{Lane, PeerCall};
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
        self.member.calls.register(context, move |context, OwnerCall { key, call }| {
            let host = host.upgrade();
            async move {
                let shard = host.ok_or_else(|| Error::not_leader(None))?.find_key_leader(&key)?;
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
            let request = OwnerCall { key: key.clone(), call: call.clone() };
            let shard = self.member.get_map().find_shard(key);
            match self.call_leader_within(shard, request, timeout).await {
                Err(error)
                    if error.kind() == ErrorKind::Unavailable && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }
}
