//! Connects the messages of the node to the peer transport.

use async_trait::async_trait;
use tiermem_proto::{Error, Result};

use super::transport::{Handler, Lane, Protocol, Transport};
use crate::peer::{PeerRequest, PeerResponse, RaftBatch};
use crate::{Network, NodeService};

/// The protocol between nodes.
pub(super) struct PeerProtocol;

impl Protocol for PeerProtocol {
    const VERSION: u32 = 3;
    type Message = RaftBatch;
    type Request = PeerRequest;
    type Response = Result<PeerResponse>;
}

#[async_trait]
impl Network for Transport<PeerProtocol> {
    fn send_raft(&self, address: &str, batch: RaftBatch) {
        self.send(address, Lane::Raft, &batch);
    }

    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse> {
        let lane = if request.is_background() { Lane::Background } else { Lane::Foreground };
        let response = Transport::call(self, address, lane, request).await;
        response.map_err(|error| Error::unavailable(error.to_string()))?
    }
}

impl Handler<PeerProtocol> for NodeService {
    fn handle_message(&self, batch: RaftBatch) {
        self.receive_raft(batch);
    }

    async fn handle_request(&self, request: PeerRequest) -> Result<PeerResponse> {
        self.handle_peer_request(request).await
    }
}
