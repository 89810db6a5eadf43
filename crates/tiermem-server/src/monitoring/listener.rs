//! Accepts the connections of the HTTP port.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tiermem_security::{ConnectionHandle, LimitedListener};
use tiermem_transport::compute_connection_limits;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::Monitor;
use super::routes::handle_request;

/// Limits a TLS handshake, the arrival of a request head, and the idle time between requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// Never returns. Dropping the future closes all connections.
pub(super) async fn serve(monitor: Arc<Monitor>, listener: TcpListener) {
    let listener = LimitedListener::new(listener, compute_connection_limits().http_count);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            (socket, permit) = listener.accept() => {
                let connection = serve_connection(monitor.clone(), socket, permit.get_handle());
                connections.spawn(permit.run_until_evicted(connection));
            }
        }
    }
}

async fn serve_connection(monitor: Arc<Monitor>, socket: TcpStream, connection: ConnectionHandle) {
    let handshake = tokio::time::timeout(IDLE_TIMEOUT, monitor.acceptor.accept(socket)).await;
    let socket = match handshake.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(socket) => TokioIo::new(socket),
        Err(error) => return tracing::debug!(%error, "refused an HTTP connection"),
    };
    let service = service_fn(|request: hyper::Request<_>| {
        let (monitor, (head, _)) = (monitor.clone(), request.into_parts());
        let guard = connection.begin_call();
        async move {
            let _guard = guard;
            Ok::<_, Infallible>(handle_request(&monitor, &head).await)
        }
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    if let Err(error) =
        builder.max_buf_size(MAX_BUFFER_BYTES).serve_connection(socket, service).await
    {
        tracing::debug!(%error, "an HTTP connection ended with an error");
    }
}
