//! Connects the messages of the node to the peer transport.

use async_trait::async_trait;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{Error, Result};

use super::transport::{Handler, Protocol, Transport};
use crate::data::split_by_size;
use crate::peer::{Lane, MemberRequest, PeerRequest, PeerResponse, RaftBatch, Request};
use crate::{Network, NodeService};

/// The appends of one frame. A larger append has its own frame.
const APPEND_BATCH_BYTES: u64 = 1 << 20;

/// The protocol between nodes.
pub(super) struct PeerProtocol;

impl Protocol for PeerProtocol {
    type Message = RaftBatch;
    type Request = PeerRequest;
    type Response = Result<PeerResponse>;

    fn estimate_response_bytes(request: &PeerRequest) -> usize {
        match &request.0 {
            Request::Member { request: MemberRequest::ReadPayloads { reads, .. }, .. } => {
                reads.iter().flat_map(|(_, extents)| extents).map(|e| e.size as usize).sum()
            }
            Request::Member { request: MemberRequest::FetchSnapshot { .. }, .. } => {
                MAX_PAYLOAD_BYTES
            }
            _ => 0,
        }
    }
}

impl RaftBatch {
    /// Divides the batch into one of control messages, and ones of about 1 MiB of appends.
    pub fn split_into_frames(mut self) -> impl Iterator<Item = Self> {
        let messages = std::mem::take(&mut self.messages).into_iter();
        let (appends, control): (Vec<_>, Vec<_>) =
            messages.partition(|(_, envelope)| envelope.is_append());
        let appends = split_by_size(appends, APPEND_BATCH_BYTES, |(_, envelope)| {
            envelope.estimate_bytes() as u32
        });
        let parts = std::iter::once(control).chain(appends).filter(|part| !part.is_empty());
        parts.map(move |messages| Self { messages, ..self.clone() })
    }

    /// The lane of a frame from [`Self::split_into_frames`].
    pub fn select_lane(&self) -> Lane {
        let has_appends = self.messages.iter().any(|(_, envelope)| envelope.is_append());
        if has_appends { Lane::Raft } else { Lane::Control }
    }
}

impl PeerRequest {
    /// The lane of the request and its response.
    pub fn select_lane(&self) -> Lane {
        if self.is_control() {
            Lane::Control
        } else if self.is_background() {
            Lane::Background
        } else {
            Lane::Foreground
        }
    }

    /// Whether the request and its response are small, so that it shares the lane of heartbeats.
    fn is_control(&self) -> bool {
        use MemberRequest::{CallOwner, Propose, ReadPayloads, WritePayloads};
        let Request::Member { request, .. } = &self.0 else { return true };
        let has_client_data = matches!(
            request,
            WritePayloads { .. } | ReadPayloads { .. } | Propose(..) | CallOwner { .. }
        );
        !has_client_data && !self.is_background()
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
        let lane = request.select_lane();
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
