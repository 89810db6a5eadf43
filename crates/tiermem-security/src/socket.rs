//! A TCP socket that follows its task from one Tokio runtime to another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

/// Registers itself with the runtime that polls it, so that an event wakes one thread and not two.
/// Only one task may use it.
#[derive(Debug)]
pub struct Socket {
    /// Absent after a failed registration, which closes the socket.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream: Some(stream), runtime_id: Handle::current().id() })
    }

    fn get_stream(&mut self, context: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        let runtime_id = Handle::current().id();
        if std::mem::replace(&mut self.runtime_id, runtime_id) != runtime_id
            && let Some(stream) = self.stream.take()
        {
            // The previous registration may have held the waker of the other direction.
            context.waker().wake_by_ref();
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn socket_outlives_its_first_runtime() {
        let create_runtime = || runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = create_runtime().block_on(async {
            Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap()).unwrap()
        });
        listener.accept().unwrap().0.write_all(&[7]).unwrap();
        assert_eq!(create_runtime().block_on(socket.read_u8()).unwrap(), 7);
    }
}
