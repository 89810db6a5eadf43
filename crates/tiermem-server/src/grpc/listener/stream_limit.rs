//! Suspends the new calls of a connection while its tenant is overloaded. They then wait and expire in
//! the client, where they cost the node nothing. See `journal/design/retry-storm.md`.
//!
//! hyper cannot change `SETTINGS_MAX_CONCURRENT_STREAMS` of an open connection. This module sends that
//! frame itself, and hides the acknowledgement, which h2 would treat as a protocol error. h2 does not
//! know the lower limit, so it still accepts the calls that were sent before the frame arrived.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};

use tiermem_admission::TaskGroup;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::MAX_CONCURRENT_STREAMS;
use super::write_coalescing::CoalescingSocket;

const CLIENT_PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
/// A frame starts with the length of its payload, which its type follows.
const LENGTH_BYTES: usize = 3;
const SETTINGS_TYPE: u8 = 4;
/// An unassigned type. A receiver must ignore such a frame.
const IGNORED_TYPE: u8 = 0xff;
const MAX_CONCURRENT_STREAMS_ID: u8 = 3;

/// The state that the socket and the calls of one connection share.
#[derive(Default)]
pub(super) struct StreamLimit {
    unacknowledged_count: AtomicUsize,
    /// Whether the latest call had a gRPC deadline. The Rust client sets none: it backs off by itself,
    /// and would replace a connection that delays its probes.
    pub has_grpc_deadline: AtomicBool,
}

impl StreamLimit {
    /// Suspends the connection of `group` during each overload. It must run in the task of `socket`.
    pub async fn suspend_during_overloads<Socket>(
        &self,
        group: &TaskGroup,
        socket: &CoalescingSocket<Socket>,
    ) -> Infallible {
        loop {
            let overload = group.wait_for_overload().await;
            if self.has_grpc_deadline.load(Relaxed) {
                self.send_limit(socket, 0);
                Box::pin(overload.wait_for_resumption()).await;
                self.send_limit(socket, MAX_CONCURRENT_STREAMS);
            }
        }
    }

    fn send_limit<Socket>(&self, socket: &CoalescingSocket<Socket>, stream_count: u32) {
        let prefix = [0, 0, 6, SETTINGS_TYPE, 0, 0, 0, 0, 0, 0, MAX_CONCURRENT_STREAMS_ID];
        self.unacknowledged_count.fetch_add(1, Relaxed);
        socket.insert_frame(&[&prefix[..], &stream_count.to_be_bytes()].concat());
    }
}

/// Changes the type of each received frame that acknowledges a frame of [`StreamLimit`].
pub(super) struct AcknowledgementFilter<Socket> {
    socket: Socket,
    limit: Arc<StreamLimit>,
    /// The bytes before the next frame header.
    skipped_bytes: usize,
    /// How many bytes of the length in that header have arrived, and their value.
    header_offset: usize,
    payload_bytes: usize,
    /// Whether the client has acknowledged the initial settings of h2, which precede all inserted frames.
    has_initial_acknowledgement: bool,
}

impl<Socket> AcknowledgementFilter<Socket> {
    pub fn new(socket: Socket, limit: Arc<StreamLimit>) -> Self {
        Self {
            socket,
            limit,
            skipped_bytes: CLIENT_PREFACE_BYTES,
            header_offset: 0,
            payload_bytes: 0,
            has_initial_acknowledgement: false,
        }
    }

    fn filter_bytes(&mut self, data: &mut [u8]) {
        let mut index = self.skipped_bytes;
        while let Some(byte) = data.get_mut(index) {
            if self.header_offset < LENGTH_BYTES {
                self.payload_bytes = self.payload_bytes << 8 | usize::from(*byte);
                self.header_offset += 1;
                index += 1;
                continue;
            }
            let count = &self.limit.unacknowledged_count;
            if *byte == SETTINGS_TYPE
                && self.payload_bytes == 0
                && std::mem::replace(&mut self.has_initial_acknowledgement, true)
                && count.load(Relaxed) > 0
            {
                count.fetch_sub(1, Relaxed);
                *byte = IGNORED_TYPE;
            }
            index += FRAME_HEADER_BYTES - LENGTH_BYTES + self.payload_bytes;
            (self.header_offset, self.payload_bytes) = (0, 0);
        }
        self.skipped_bytes = index - data.len();
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for AcknowledgementFilter<Socket> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.filter_bytes(&mut buffer.filled_mut()[initial_length..]);
        Poll::Ready(Ok(()))
    }
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for AcknowledgementFilter<Socket> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hyper::server::conn::http2;
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tiermem_admission::{Admission, FlowId, Resource, run_with_deadline};
    use tokio::time::{Instant, sleep, timeout};
    use tonic::body::Body;

    use super::*;

    #[test]
    fn only_expected_acknowledgements_change_at_any_read_size() {
        let acknowledgement = [0, 0, 0, SETTINGS_TYPE, 1, 0, 0, 0, 0];
        let data_frame = [&[0, 1, 14, 0, 0, 0, 0, 0, 1], &acknowledgement.repeat(30)[..]].concat();
        let settings = [0, 0, 6, SETTINGS_TYPE, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 4];
        let prefix =
            [&[0; CLIENT_PREFACE_BYTES], &data_frame[..], &settings, &acknowledgement].concat();
        let input = [&prefix[..], &acknowledgement, &acknowledgement].concat();
        let mut expected = input.clone();
        expected[prefix.len() + LENGTH_BYTES] = IGNORED_TYPE;
        for read_bytes in 1..=input.len() {
            let limit = StreamLimit { unacknowledged_count: 1.into(), ..StreamLimit::default() };
            let (mut filter, mut actual) =
                (AcknowledgementFilter::new((), limit.into()), input.clone());
            actual.chunks_mut(read_bytes).for_each(|chunk| filter.filter_bytes(chunk));
            assert_eq!(actual, expected, "read_bytes={read_bytes}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_of_a_suspended_connection_wait_in_the_client() {
        const MILLISECOND: Duration = Duration::from_millis(1);
        let (server_socket, client_socket) = tokio::io::duplex(1000);
        let limit =
            Arc::new(StreamLimit { has_grpc_deadline: true.into(), ..StreamLimit::default() });
        let socket =
            CoalescingSocket::new(AcknowledgementFilter::new(server_socket, limit.clone()));
        let group = TaskGroup::default();
        let echo = service_fn(async |request: hyper::Request<hyper::body::Incoming>| {
            Ok::<_, Infallible>(hyper::Response::new(request.into_body()))
        });
        let server = socket.run_connection(async {
            let builder = http2::Builder::new(TokioExecutor::new());
            tokio::select! {
                result = builder.serve_connection(TokioIo::new(socket.clone()), echo) => result,
                never = limit.suspend_during_overloads(&group, &socket) => match never {},
            }
        });
        let client = async {
            let handshake = hyper::client::conn::http2::handshake(
                TokioExecutor::new(),
                TokioIo::new(client_socket),
            );
            let (mut sender, connection) = handshake.await.unwrap();
            tokio::spawn(connection);
            let mut send_call = || {
                sender
                    .send_request(hyper::Request::post("http://node/").body(Body::empty()).unwrap())
            };
            send_call().await.unwrap();

            let admission = Admission::default();
            let _permit = admission.force_admit(Resource::Calls, FlowId::NODE, 512);
            let admit = |delay| {
                let admission = &admission;
                async move {
                    sleep(delay).await;
                    let deadline = Instant::now() + 800 * MILLISECOND;
                    run_with_deadline(
                        Some(deadline),
                        admission.admit(Resource::Calls, FlowId::NODE, 1),
                    )
                    .await
                }
            };
            let mut waiters =
                Box::pin(futures::future::join(admit(Duration::ZERO), admit(300 * MILLISECOND)));
            let poll_waiters =
                std::future::poll_fn(|context| group.run_poll(|| waiters.as_mut().poll(context)));
            assert!(timeout(310 * MILLISECOND, poll_waiters).await.is_err());

            assert!(timeout(50 * MILLISECOND, send_call()).await.is_err());
            timeout(100 * MILLISECOND, send_call()).await.unwrap().unwrap();
        };
        tokio::select! {
            result = server => panic!("the connection has ended with {result:?}"),
            () = client => {}
        }
    }
}
