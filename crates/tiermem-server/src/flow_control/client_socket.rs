//! Bounds what a connection holds for a client that does not read its socket. HTTP/2 itself keeps
//! receiving, and queues every reply.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tiermem_admission::{UsageKind, record_usage};
use tiermem_security::ConnectionHandle;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use super::stall::{CHECK_INTERVAL, STALL_THRESHOLD, TRANSFER_TIMEOUT};

/// The task yields after it has read this much, so that other connections get their turn.
const SLICE_BYTES: usize = 256 << 10;

/// One task must both read and write it.
pub(crate) struct ClientSocket<Socket> {
    inner: Socket,
    connection: ConnectionHandle,
    /// Whether the node lacks the memory that unsent responses hold.
    is_node_saturated: Box<dyn Fn() -> bool + Send>,
    /// Since when writes have been blocked, and the next check.
    blocked_write: Option<(Instant, Pin<Box<Sleep>>)>,
    has_just_read: bool,
    /// The bytes that have been read since a read was last pending.
    slice_bytes: usize,
}

impl<Socket: Unpin> ClientSocket<Socket> {
    pub fn new(
        inner: Socket,
        connection: ConnectionHandle,
        is_node_saturated: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        let is_node_saturated = Box::new(is_node_saturated);
        Self {
            inner,
            connection,
            is_node_saturated,
            blocked_write: None,
            has_just_read: false,
            slice_bytes: 0,
        }
    }

    fn poll_with_timeout<T>(
        &mut self,
        context: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut Socket>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(result) = write(Pin::new(&mut self.inner), context) {
            if self.blocked_write.take().is_some() && !self.connection.is_authenticated() {
                context.waker().wake_by_ref();
            }
            return Poll::Ready(result);
        }
        let start_timer = || (Instant::now(), Box::pin(sleep(STALL_THRESHOLD)));
        let (start_time, next_check) = self.blocked_write.get_or_insert_with(start_timer);
        loop {
            ready!(next_check.as_mut().poll(context));
            let duration = start_time.elapsed();
            if duration >= TRANSFER_TIMEOUT
                || !self.connection.is_authenticated()
                || (self.is_node_saturated)()
            {
                let message = format!("the client has not read its socket for {duration:?}");
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
            }
            next_check.as_mut().reset(Instant::now() + CHECK_INTERVAL);
        }
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for ClientSocket<Socket> {
    /// Until a call has been authenticated, the replies to one read are written before the next.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.connection.is_authenticated() {
            if self.blocked_write.is_some() {
                return Poll::Pending;
            }
            if std::mem::take(&mut self.has_just_read) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
        if self.slice_bytes >= SLICE_BYTES {
            self.slice_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut self.inner).poll_read(context, buffer);
        let received_bytes = buffer.filled().len() - initial_length;
        record_usage(UsageKind::ReceivedBytes, received_bytes as u64);
        self.slice_bytes = if result.is_ready() { self.slice_bytes + received_bytes } else { 0 };
        self.has_just_read = result.is_ready();
        result
    }
}

fn record_sent_bytes(sent_bytes: usize) -> usize {
    record_usage(UsageKind::SentBytes, sent_bytes as u64);
    sent_bytes
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for ClientSocket<Socket> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |socket, context| socket.poll_write(context, data))
            .map_ok(record_sent_bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |socket, context| socket.poll_write_vectored(context, data))
            .map_ok(record_sent_bytes)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_with_timeout(context, Socket::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_with_timeout(context, Socket::poll_shutdown)
    }
}
