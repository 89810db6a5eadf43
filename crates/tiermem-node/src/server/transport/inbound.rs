//! The connections that peers open to this node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_security::Acceptor;
use tiermem_storage::Tasks;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::connection::{
    CallerFrame, HANDSHAKE_TIMEOUT, ResponseFrame, encode_frame, exchange_handshake, run_connection,
};
use super::liveness::Role;
use super::{Handler, Protocol};

/// The calls of one connection that are running or whose response is queued. More are refused.
const MAX_CONCURRENT_CALLS: usize = 16_384;
/// The pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Accepts connections and passes what they carry to `handler`, until `tasks` stops.
pub(in crate::server) fn serve_peers<P: Protocol>(
    listener: Arc<TcpListener>,
    acceptor: Acceptor,
    local_name: &str,
    handler: Arc<impl Handler<P>>,
    tasks: &Tasks,
) {
    let (local_name, connection_tasks) = (Arc::<str>::from(local_name), tasks.clone());
    tasks.spawn(async move {
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                    continue;
                }
            };
            let connection = serve_connection(
                stream,
                acceptor.clone(),
                local_name.clone(),
                handler.clone(),
                connection_tasks.clone(),
            );
            connection_tasks.spawn(async move {
                let error = connection.await;
                if error.kind() == io::ErrorKind::InvalidData {
                    tracing::warn!(%address, %error, "refused a peer connection");
                } else {
                    tracing::debug!(%address, %error, "a peer connection ended");
                }
            });
        }
    });
}

async fn serve_connection<P: Protocol>(
    stream: TcpStream,
    acceptor: Acceptor,
    local_name: Arc<str>,
    handler: Arc<impl Handler<P>>,
    tasks: Tasks,
) -> io::Error {
    let handshake = async {
        let mut stream = acceptor.accept(stream).await?;
        io::Result::Ok((exchange_handshake(&mut stream, P::VERSION, &local_name).await?, stream))
    };
    let (peer_name, stream) = match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(Ok(connection)) => connection,
        Ok(Err(error)) => return error,
        Err(elapsed) => return elapsed.into(),
    };
    let call_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS));
    let (responses, mut queue) = mpsc::unbounded_channel::<(Bytes, Option<OwnedSemaphorePermit>)>();
    let handle_frame = |frame| match frame {
        CallerFrame::Message(message) => handler.handle_message(message),
        CallerFrame::Request { call_id, request } => {
            let Ok(permit) = call_permits.clone().try_acquire_owned() else {
                let reason = format!("more than {MAX_CONCURRENT_CALLS} calls are in progress");
                let _ = responses.send((encode_response::<P>(call_id, Err(reason)), None));
                return;
            };
            let (handler, responses) = (handler.clone(), responses.clone());
            tasks.spawn(async move {
                let response = handler.handle_request(request).await;
                let _ = responses.send((encode_response::<P>(call_id, Ok(response)), Some(permit)));
            });
        }
    };
    let error = run_connection(
        stream,
        Role::Callee,
        None,
        &mut queue,
        |(frame, _)| Some(frame),
        handle_frame,
    )
    .await;
    io::Error::new(error.kind(), format!("node {peer_name}: {error}"))
}

fn encode_response<P: Protocol>(call_id: u64, result: Result<P::Response, String>) -> Bytes {
    encode_frame(&ResponseFrame { call_id, result })
        .unwrap_or_else(|reason| encode_response::<P>(call_id, Err(reason)))
}
