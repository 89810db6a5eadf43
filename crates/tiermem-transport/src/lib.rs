//! The communication between nodes: Raft messages, typed calls, connections and peer latencies.
//!
//! A subsystem defines each of its calls as a [`PeerCall`], and registers the handler with the
//! [`CallRouter`] of its node. [`Transport`] carries them over TCP or mutual TLS, and the simulation
//! supplies its own [`Network`].

mod batching;
mod calls;
mod limits;
mod messages;
mod network;
mod peer_latency;
mod tcp;

pub use batching::split_by_size;
pub use calls::{CALL_TIMEOUT, CallRouter, PeerCall, PeerRequest, PeerResponse};
pub use limits::{ConnectionLimits, MAX_CLIENT_COUNT, compute_connection_limits};
pub use messages::{Lane, PeerState, RaftBatch, Route, Sender, SenderExtension};
pub use network::{CallError, Network, PeerProtocol};
pub use peer_latency::PeerLatencies;
pub use tcp::{Handler, MessageOrigin, Protocol, Transport, TransportError};
