//! The interface through which a node reaches its peers, and its implementation over TCP.

use std::time::Duration;

use async_trait::async_trait;
use tiermem_proto::{Error, Result};

use crate::calls::{PeerCall, PeerRequest, PeerResponse};
use crate::messages::RaftBatch;
use crate::tcp::{Protocol, Transport};

/// The connections to other nodes, by peer address.
#[async_trait]
pub trait Network: Send + Sync {
    /// Queues `batch`. It never blocks, and may drop the batch.
    fn send_raft(&self, address: &str, batch: RaftBatch);

    /// Sends `request` and returns the response, or `Unavailable` if the connection fails. The
    /// caller sets the timeout by dropping the future.
    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse>;
}

impl dyn Network {
    /// Calls the node at `address`, which need not be a member of the caller's cluster.
    pub async fn call_address<C: PeerCall>(
        &self,
        address: &str,
        call: &C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        let response = self.call(address, PeerRequest::new(None, call));
        let response = tokio::time::timeout(timeout, response).await.map_err(|_| {
            Error::unavailable(format!("the node at {address} did not answer within {timeout:?}"))
        })?;
        response?.decode_reply::<C>()
    }

    /// Whether the call that failed with `error` reached a process with other credentials, versions or
    /// protocol.
    pub fn is_handshake_failure(error: &Error) -> bool {
        error.message.contains(HANDSHAKE_FAILURE)
    }
}

/// Ends the message of a connection that was refused in its handshake.
pub(crate) const HANDSHAKE_FAILURE: &str = " (the handshake failed)";

/// The protocol between nodes.
pub struct PeerProtocol;

impl Protocol for PeerProtocol {
    type Message = RaftBatch;
    type Request = PeerRequest;
    type Response = Result<PeerResponse>;

    fn estimate_response_bytes(request: &PeerRequest) -> usize {
        request.reply_bytes
    }
}

#[async_trait]
impl Network for Transport<PeerProtocol> {
    fn send_raft(&self, address: &str, batch: RaftBatch) {
        for batch in batch.split_into_frames() {
            let lane = batch.select_lane();
            self.send(address, lane, &batch);
        }
    }

    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse> {
        let response = Transport::call(self, address, request.lane, request).await;
        response.map_err(|error| Error::unavailable(error.to_string()))?
    }
}
