//! The interface through which a node reaches its peers, and its implementation over TCP.

use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tiermem_proto::{Error, Result};
use tokio::net::TcpStream;

use crate::calls::{PeerCall, PeerRequest, PeerResponse};
use crate::messages::RaftBatch;
use crate::tcp::{MessageOrigin, Protocol, Transport, TransportError, TransportFailure};

/// Why a call to an address has failed.
#[derive(Debug)]
pub enum CallError {
    /// A process has answered at the address, but with other credentials, versions or protocol.
    Handshake(Error),
    /// As `Handshake`, for a node that supports only older cluster versions.
    OutdatedPeer(Error),
    /// The connection has failed in another way, or the recipient has returned this error.
    Other(Error),
}

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl From<TransportError> for CallError {
    fn from(cause: TransportError) -> Self {
        let error = Error::unavailable(cause.to_string());
        match cause.failure {
            TransportFailure::Handshake(_) => Self::Handshake(error),
            TransportFailure::OutdatedPeer(_) => Self::OutdatedPeer(error),
            TransportFailure::Other(_) => Self::Other(error),
        }
    }
}

impl From<CallError> for Error {
    fn from(cause: CallError) -> Self {
        let (CallError::Handshake(error)
        | CallError::OutdatedPeer(error)
        | CallError::Other(error)) = cause;
        error
    }
}

/// The connections to other nodes, by peer address.
#[async_trait]
pub trait Network: Send + Sync {
    /// Queues `batch`. It never blocks, and may drop the batch.
    fn send_raft(&self, address: &str, batch: RaftBatch);

    /// Sends `request` and returns the response, or `Unavailable` if the connection fails. The
    /// caller sets the timeout by dropping the future.
    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse, CallError>;

    /// Resolves the host of `address`, so that a following call does not wait for a slow name server.
    /// Fails if no name server has answered. A name that does not exist is no failure.
    async fn wait_for_lookup(&self, address: &str) -> Result<()>;

    /// Whether a TCP connection to `endpoint` is refused, or does not open within `timeout`. A name that
    /// cannot be resolved says nothing about the port, so the result is then false.
    async fn is_port_unreachable(&self, endpoint: &str, timeout: Duration) -> bool;
}

impl dyn Network {
    /// Calls the node at `address`, which need not be a member of the caller's cluster.
    pub async fn call_address<C: PeerCall>(
        &self,
        address: &str,
        call: &C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        Ok(self.probe_address(address, call, timeout).await?)
    }

    /// As `call_address`, for a caller that must know whether another kind of process has answered.
    pub async fn probe_address<C: PeerCall>(
        &self,
        address: &str,
        call: &C,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        self.send_request::<C>(address, PeerRequest::new(None, call), timeout).await
    }

    /// As `probe_address`, for a call that has been encoded as `request`.
    pub async fn send_request<C: PeerCall>(
        &self,
        address: &str,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        let response = self.call(address, request);
        let response = tokio::time::timeout(timeout, response).await.map_err(|_| {
            Error::unavailable(format!("the node at {address} did not answer within {timeout:?}"))
        })?;
        Ok(response?.decode_reply::<C>()?)
    }
}

/// The protocol between nodes.
pub struct PeerProtocol;

impl Protocol for PeerProtocol {
    type Message = RaftBatch;
    type Request = PeerRequest;
    type Response = Result<PeerResponse>;

    fn estimate_response_bytes(request: &PeerRequest) -> usize {
        request.reply_bytes
    }

    fn find_origin(batch: &RaftBatch) -> Option<MessageOrigin> {
        let address_hash = batch.route.from.address_hash;
        Some(MessageOrigin { address_hash, lane: batch.select_lane() })
    }
}

#[async_trait]
impl Network for Transport<PeerProtocol> {
    fn send_raft(&self, address: &str, batch: RaftBatch) {
        for batch in batch.split_into_frames() {
            match batch.find_request_lane() {
                Some(lane) => self.send_reply(address, lane, &batch),
                None => self.send(address, batch.select_lane(), &batch),
            }
        }
    }

    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse, CallError> {
        let lane = request.select_connection_lane();
        let response = Transport::call(self, address, lane, request).await?;
        Ok(response?)
    }

    async fn wait_for_lookup(&self, address: &str) -> Result<()> {
        // The standard library keeps only the text of `EAI_AGAIN`. These are those of glibc and musl.
        const TEMPORARY_FAILURES: [&str; 2] = ["Temporary failure", "Try again"];
        match self.get_resolver().resolve_address(address).await.map_err(|error| error.to_string())
        {
            Err(cause) if TEMPORARY_FAILURES.iter().any(|text| cause.contains(text)) => {
                Err(Error::unavailable(format!("cannot resolve {address}: {cause}")))
            }
            _ => Ok(()),
        }
    }

    async fn is_port_unreachable(&self, endpoint: &str, timeout: Duration) -> bool {
        let Ok(addresses) = self.get_resolver().resolve_address(endpoint).await else {
            return false;
        };
        let attempts = FuturesUnordered::from_iter(addresses.into_iter().map(TcpStream::connect));
        let is_open = attempts.any(|result| std::future::ready(result.is_ok()));
        tokio::time::timeout(timeout, is_open).await != Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use tiermem_storage::Tasks;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[derive(Clone, Serialize, Deserialize)]
    struct Ping;

    impl PeerCall for Ping {
        const NAME: &str = "Ping";
        type Reply = ();
    }

    async fn send_ping(address: &str) -> Result<(), CallError> {
        let tasks = Tasks::default();
        let transport = Transport::<PeerProtocol>::new("caller", Default::default(), &tasks);
        (&transport as &dyn Network).probe_address(address, &Ping, Duration::from_secs(60)).await
    }

    #[tokio::test]
    async fn port_is_unreachable_until_it_listens() {
        let tasks = Tasks::default();
        let transport = Transport::<PeerProtocol>::new("caller", Default::default(), &tasks);
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (endpoint, timeout) =
            (socket.local_addr().unwrap().to_string(), Duration::from_secs(60));
        assert!(transport.is_port_unreachable(&endpoint, timeout).await);
        let _listener = socket.listen(1).unwrap();
        assert!(!transport.is_port_unreachable(&endpoint, timeout).await);
    }

    #[tokio::test]
    async fn other_protocol_is_a_handshake_failure_but_a_closed_connection_is_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (result, _stream) = tokio::join!(send_ping(&address), async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
            stream
        });
        assert!(matches!(result, Err(CallError::Handshake(_))), "{result:?}");
        let close_connection = async { drop(listener.accept().await.unwrap()) };
        let (result, ()) = tokio::join!(send_ping(&address), close_connection);
        assert!(matches!(result, Err(CallError::Other(_))), "{result:?}");
    }
}
