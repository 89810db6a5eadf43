//! Merges the socket writes of one poll of an HTTP/2 connection.
//!
//! h2 flushes each data frame by itself, and a recall has two. Each flush would cost a system call and a
//! wake-up of the client.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A write that does not fit is not copied, but shares one system call with the buffered bytes.
const BUFFER_BYTES: usize = 32 << 10;

/// Its `poll_flush` has no effect, so the connection must run within [`Self::run_connection`].
pub(super) struct CoalescingSocket<Socket>(Arc<Mutex<BufferedSocket<Socket>>>);

struct BufferedSocket<Socket> {
    socket: Socket,
    /// It has no capacity after a flush, because a node may have 65,536 idle connections.
    buffer: Vec<u8>,
}

impl<Socket: AsyncWrite + Unpin> BufferedSocket<Socket> {
    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffer.is_empty() {
            ready!(self.poll_write_through(context, &[]))?;
        }
        self.buffer = Vec::new();
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// Makes one write of the buffer and `parts`, and returns the written bytes of `parts`.
    fn poll_write_through(
        &mut self,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = [&[IoSlice::new(&self.buffer)], parts].concat();
        let written_bytes =
            ready!(Pin::new(&mut self.socket).poll_write_vectored(context, &slices))?;
        if written_bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        let buffered_bytes = self.buffer.len().min(written_bytes);
        self.buffer.drain(..buffered_bytes);
        Poll::Ready(Ok(written_bytes - buffered_bytes))
    }
}

impl<Socket> Clone for CoalescingSocket<Socket> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<Socket: AsyncWrite + Unpin> CoalescingSocket<Socket> {
    pub fn new(socket: Socket) -> Self {
        Self(Arc::new(Mutex::new(BufferedSocket { socket, buffer: Vec::new() })))
    }

    /// Runs `connection`, which uses a clone of this socket, and flushes after each of its polls.
    pub async fn run_connection<E: Into<Box<dyn std::error::Error + Send + Sync>>>(
        &self,
        connection: impl Future<Output = Result<(), E>>,
    ) -> io::Result<()> {
        let mut connection = pin!(connection);
        std::future::poll_fn(|context| {
            let result = connection.as_mut().poll(context).map_err(io::Error::other);
            match self.0.lock().poll_flush(context) {
                Poll::Ready(Err(error)) if result.is_pending() => Poll::Ready(Err(error)),
                _ => result,
            }
        })
        .await
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for CoalescingSocket<Socket> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(context, buffer)
    }
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for CoalescingSocket<Socket> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut inner = self.0.lock();
        let total_bytes = parts.iter().map(|part| part.len()).sum();
        while inner.buffer.len() + total_bytes > BUFFER_BYTES {
            if let written_bytes @ 1.. = ready!(inner.poll_write_through(context, parts))? {
                return Poll::Ready(Ok(written_bytes));
            }
        }
        if inner.buffer.capacity() == 0 {
            inner.buffer.reserve_exact(BUFFER_BYTES);
        }
        parts.iter().for_each(|part| inner.buffer.extend_from_slice(part));
        Poll::Ready(Ok(total_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut inner = self.0.lock();
        ready!(inner.poll_flush(context))?;
        Pin::new(&mut inner.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn writes_reach_the_socket_at_the_end_of_the_poll() {
        let (socket, mut client) = tokio::io::duplex(100);
        let (socket, mut received) = (CoalescingSocket::new(socket), [0; 100]);
        let connection = async {
            let mut socket = socket.clone();
            for part in [b"ab", b"cd"] {
                socket.write_all(part).await?;
                socket.flush().await?;
            }
            assert!(client.read_u8().now_or_never().is_none());
            std::future::pending::<io::Result<()>>().await
        };
        assert!(socket.run_connection(connection).now_or_never().is_none());
        let length = client.read(&mut received).await.unwrap();
        assert_eq!(&received[..length], b"abcd");
    }

    #[tokio::test]
    async fn partial_writes_keep_all_bytes_in_order() {
        let expected = Vec::from_iter((0..400_000).map(|index| (index % 251) as u8));
        for (socket_bytes, part_bytes) in [(1000, 7000), (50_000, 20_000), (9000, 100_000)] {
            let (socket, mut client) = tokio::io::duplex(socket_bytes);
            let (socket, mut actual) = (CoalescingSocket::new(socket), Vec::new());
            let connection = socket.run_connection(async {
                let mut socket = socket.clone();
                for part in expected.chunks(part_bytes) {
                    socket.write_all(part).await?;
                }
                socket.shutdown().await
            });
            tokio::try_join!(connection, client.read_to_end(&mut actual)).unwrap();
            assert!(actual == expected, "socket_bytes={socket_bytes}, part_bytes={part_bytes}");
        }
    }
}
