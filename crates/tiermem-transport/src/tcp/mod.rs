//! The peer transport: one-way messages and multiplexed calls over TCP or mutual TLS.
//!
//! - Each [`Lane`] to a peer has its own connection, so bulk data never delays a heartbeat.
//! - A reply to a message returns over the connection of that message, if both ends support that.
//! - A message or request is delivered at most once. One connection delivers them in order.
//! - Queues are bounded in bytes: a message that does not fit is dropped, and a call waits.
//! - A call whose caller has left is not sent. If it has been, a large response is not sent.
//! - A connection that is in use is closed after 1.5 s of inactivity, and an idle one after 12 s.
//! - A connection is also closed if it has reached another node than the one that was called.
//! - Without TLS, a frame has a checksum, and a mismatch closes the connection.

mod budget;
mod connection;
#[cfg(test)]
mod fault_tests;
mod frame_writer;
mod framing;
#[cfg(test)]
mod fuzzing;
mod inbound;
mod liveness;
mod outbound;
mod recipient;
mod reply_paths;
#[cfg(test)]
mod reply_tests;
#[cfg(test)]
mod slow_link_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod version_tests;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiermem_proto::codec::version::{VersionRange, get_supported_versions};

pub(crate) use connection::encode_frame;
pub use outbound::Transport;
pub use reply_paths::MessageOrigin;

/// The types that peers exchange.
pub trait Protocol: Send + Sync + 'static {
    /// Has no response.
    type Message: Serialize + DeserializeOwned + Send;
    /// Starts a call.
    type Request: Serialize + DeserializeOwned + Send;
    /// Ends a call.
    type Response: Serialize + DeserializeOwned + Send;

    /// The versions of the types that this end supports. Peers must have one in common.
    fn get_versions() -> VersionRange {
        get_supported_versions()
    }

    /// The size of the response to a request that reads bulk data, and 0 for any other request.
    /// Such a request waits for that much queue space, and is skipped if its caller has left.
    fn estimate_response_bytes(_request: &Self::Request) -> usize {
        0
    }

    /// Names the connection of `message` for [`Transport::send_reply`].
    fn find_origin(_message: &Self::Message) -> Option<MessageOrigin> {
        None
    }
}

/// The receiving side of a node.
pub trait Handler<P: Protocol>: Send + Sync + 'static {
    /// Handles a message without blocking. Returns whether its sender is the node that it names, so that
    /// replies may use its connection.
    fn handle_message(&self, message: P::Message) -> bool;

    /// Handles a request. It runs to completion even if the caller has gone.
    fn handle_request(&self, request: P::Request) -> impl Future<Output = P::Response> + Send;

    /// Whether `message` is for this node, or `None` if it names no node.
    fn is_message_recipient(&self, _message: &P::Message) -> Option<bool> {
        None
    }

    /// Whether `request` is for this node, or `None` if it names no node.
    fn is_request_recipient(&self, _request: &P::Request) -> Option<bool> {
        None
    }
}

/// A call without a response. The peer may have handled the request.
#[derive(Clone, Debug, thiserror::Error)]
#[error("peer {address}: {failure}")]
pub struct TransportError {
    address: String,
    pub(crate) failure: TransportFailure,
}

/// The cause of a [`TransportError`].
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum TransportFailure {
    /// The peer has other credentials, versions or protocol.
    #[error("{0} (the handshake failed)")]
    Handshake(String),
    /// The peer supports only older versions.
    #[error("{0} (the handshake failed)")]
    OutdatedPeer(String),
    #[error("{0}")]
    Other(String),
}
