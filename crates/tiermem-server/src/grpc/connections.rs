//! Limits the connections of clients.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::{Stream, stream};
use tiermem_member::Warning;
use tiermem_proto::{Error, Result};
use tiermem_security::{
    CallGuard, ConnectionHandle, ConnectionPermit, LimitedListener, get_descriptor_limit,
};
use tiermem_transport::{MAX_CLIENT_COUNT, compute_connection_limits};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::WaitForCancellationFutureOwned;
use tonic::Extensions;
use tonic::transport::server::Connected;

use super::Gateway;

const WARNING_TTL: Duration = Duration::from_secs(300);
const RETRY_AFTER_MS: u32 = 100;

/// Accepts the connections of the gRPC port. It yields no error, which would stop the server.
pub(crate) fn accept_clients(
    gateway: Arc<Gateway>,
    listener: TcpListener,
) -> impl Stream<Item = io::Result<ClientSocket>> {
    let limit = compute_connection_limits().client_count;
    stream::unfold(
        (gateway, LimitedListener::new(listener, limit)),
        move |(gateway, listener)| async move {
            let (socket, permit) = listener.accept().await;
            if listener.take_eviction_count() > 0
                && let Ok(service) = gateway.get_service()
                && let Ok(node) = service.get_node()
            {
                node.member.warnings.set(create_limit_warning(limit));
            }
            // This fails only on a closed socket, whose first read fails too.
            let _ = socket.set_nodelay(true);
            let eviction = Box::pin(permit.wait_for_eviction());
            Some((Ok(ClientSocket { socket, eviction, permit }), (gateway, listener)))
        },
    )
}

fn create_limit_warning(limit: usize) -> Warning {
    let cause = format!(
        "client connections have reached the limit of {limit}, so idle ones are closed; the \
         process may open {} files",
        get_descriptor_limit()
    );
    let remedy = match limit {
        MAX_CLIENT_COUNT => "add nodes, or share one client among the agents of a process",
        _ => "raise the hard limit of open files (ulimit -Hn, LimitNOFILE) and restart the node",
    };
    Warning::new("connection_limit", cause, remedy).with_ttl(WARNING_TTL)
}

/// The connection that has delivered the request with `extensions`.
pub(crate) fn get_connection(extensions: &Extensions) -> Result<&ConnectionHandle> {
    extensions.get().ok_or_else(|| Error::internal("the request has no connection"))
}

/// Admits a data call on `connection`, or fails with a retryable error.
pub(crate) fn begin_data_call(connection: &ConnectionHandle) -> Result<CallGuard> {
    connection.try_begin_call().map_err(|limit| {
        let mut error = Error::unavailable(format!(
            "the node has reached its limit of {limit} client connections with calls in progress; \
             raise its limit of {} open files, or add nodes",
            get_descriptor_limit()
        ));
        error.detail.retry_after_ms = RETRY_AFTER_MS;
        error
    })
}

/// A socket whose reads and writes fail once it has been evicted.
pub(crate) struct ClientSocket {
    socket: TcpStream,
    eviction: Pin<Box<WaitForCancellationFutureOwned>>,
    permit: ConnectionPermit,
}

impl ClientSocket {
    fn poll_socket<T>(
        &mut self,
        context: &mut Context<'_>,
        operation: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if self.eviction.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        operation(Pin::new(&mut self.socket), context)
    }
}

impl Connected for ClientSocket {
    type ConnectInfo = ConnectionHandle;

    fn connect_info(&self) -> ConnectionHandle {
        self.permit.get_handle()
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_socket(context, |socket, context| socket.poll_read(context, buffer))
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_socket(context, |socket, context| socket.poll_write(context, data))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_socket(context, |socket, context| socket.poll_write_vectored(context, parts))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
