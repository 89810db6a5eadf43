//! Serves the messages and calls of other nodes.

use futures::future::BoxFuture;
use tiermem_proto::{Error, Result};
use tiermem_transport::{Handler, PeerProtocol, PeerRequest, PeerResponse, RaftBatch, Route};

use crate::cluster::{Heartbeat, create_sender_error};
use crate::service::NodeService;

impl NodeService {
    /// Hands Raft messages to the replicas, or drops them if too many wait. It does not block.
    /// Returns whether the sender is a member of the cluster.
    pub fn receive_raft(&self, batch: RaftBatch) -> bool {
        self.node.get().is_some_and(|node| node.replicas.receive_raft(batch))
    }

    fn is_recipient(&self, route: &Route) -> bool {
        self.node.get().is_some_and(|node| node.member.is_recipient(route))
    }

    /// Serves a call of another node.
    pub fn handle_peer_request(&self, request: PeerRequest) -> BoxFuture<'_, Result<PeerResponse>> {
        Box::pin(async move {
            let Some(Route { cluster_id, from, to }) = request.route else {
                return self.join_calls.serve_request(request).await;
            };
            if self.node.get().is_none()
                && let Some(Heartbeat { info, .. }) = request.decode_call()
            {
                *self.heartbeat_sender.lock() = Some(info.peer_address);
            }
            let node = self.get_node()?;
            if (cluster_id, to) != (node.member.cluster.cluster_id, node.member.id) {
                return Err(Error::unavailable(format!(
                    "{} is not node {to} of cluster {cluster_id}",
                    node.member.info.peer_address
                )));
            }
            if !node.member.accept_sender(from, request.extension) {
                if let Some(Heartbeat { info, .. }) = request.decode_call() {
                    node.refused_sender.send_replace(info);
                }
                return Err(create_sender_error(node, from));
            }
            node.peer_contact.record_call();
            node.member.calls.serve_request(request).await
        })
    }
}

impl Handler<PeerProtocol> for NodeService {
    fn handle_message(&self, batch: RaftBatch) -> bool {
        self.receive_raft(batch)
    }

    async fn handle_request(&self, request: PeerRequest) -> Result<PeerResponse> {
        self.handle_peer_request(request).await
    }

    fn is_message_recipient(&self, batch: &RaftBatch) -> Option<bool> {
        Some(self.is_recipient(&batch.route))
    }

    fn is_request_recipient(&self, request: &PeerRequest) -> Option<bool> {
        request.route.as_ref().map(|route| self.is_recipient(route))
    }
}
