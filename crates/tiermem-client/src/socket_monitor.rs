//! Detects from the counters of the kernel that a connection transfers data.
//!
//! On a slow link, a probe waits behind an upload in the send queue, or behind a lost packet of a download.
//! No frame arrives meanwhile, as on a dead connection.
//!
//! A node may have written megabytes of a response before the client abandons it. Those bytes are no activity,
//! because only a new connection keeps later calls from waiting behind them.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::locks::Mutex;
use crate::response_tracker::ResponseTracker;

/// The kernel of a paused node acknowledges small requests too, but they form no send queue of this size.
const MIN_QUEUED_BYTES: u64 = 16 << 10;
/// More than the control frames of HTTP/2.
const MIN_RECEIVED_BYTES: u64 = 1 << 10;

/// Reads the counters of the latest socket of a channel. It does not keep that socket open.
#[derive(Clone, Default)]
pub(crate) struct SocketMonitor {
    socket: Arc<Mutex<Weak<Mutex<TcpStream>>>>,
    pub responses: ResponseTracker,
}

pub(crate) struct MonitoredSocket(Arc<Mutex<TcpStream>>);

#[derive(Clone, Copy, Default)]
pub(crate) struct SocketCounters {
    /// The written bytes that the peer has not acknowledged.
    queued_bytes: u64,
    /// It includes selectively acknowledged packets.
    delivered_packet_count: u32,
    received_bytes: u64,
    out_of_order_packet_count: u32,
    /// See [`ResponseTracker::is_discarding`].
    is_discarding: bool,
}

impl SocketCounters {
    /// Whether a large transfer has advanced since `previous`.
    pub fn has_advanced_since(&self, previous: &Self) -> bool {
        let has_sent = previous.queued_bytes >= MIN_QUEUED_BYTES
            && self.delivered_packet_count != previous.delivered_packet_count;
        let has_received = self.received_bytes >= previous.received_bytes + MIN_RECEIVED_BYTES
            || self.out_of_order_packet_count > previous.out_of_order_packet_count;
        has_sent || has_received && !self.is_discarding
    }
}

impl SocketMonitor {
    pub fn register_socket(&self, socket: TcpStream) -> MonitoredSocket {
        let socket = Arc::new(Mutex::new(socket));
        *self.socket.lock() = Arc::downgrade(&socket);
        MonitoredSocket(socket)
    }

    /// All counters are 0 without a socket, or if the operating system does not report them.
    pub fn read_counters(&self) -> SocketCounters {
        let socket = self.socket.lock().upgrade();
        let counters = socket.and_then(|socket| read_tcp_info(&socket.lock())).unwrap_or_default();
        SocketCounters { is_discarding: self.responses.is_discarding(), ..counters }
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "no safe wrapper reads TCP_INFO")]
fn read_tcp_info(socket: &TcpStream) -> Option<SocketCounters> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes to it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        (
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length),
            info,
        )
    };
    let sent_bytes = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans);
    (result == 0).then(|| SocketCounters {
        queued_bytes: sent_bytes.saturating_sub(info.tcpi_bytes_acked)
            + u64::from(info.tcpi_notsent_bytes),
        delivered_packet_count: info.tcpi_delivered,
        received_bytes: info.tcpi_bytes_received,
        out_of_order_packet_count: info.tcpi_rcv_ooopack,
        is_discarding: false,
    })
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn read_tcp_info(_: &TcpStream) -> Option<SocketCounters> {
    None
}

impl AsyncRead for MonitoredSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for MonitoredSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, data)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, data)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
