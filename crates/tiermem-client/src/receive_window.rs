//! Lets the first large response of a connection arrive in one round trip.
//!
//! Linux starts a connection with a receive window of about 64 KiB, and enlarges it only after transfers that
//! have filled it. A client of a large cluster sends few calls to each node, so most of its large reads would
//! pay several round trips for that. See journal/design/large-reads.md.

use std::io;

use tokio::net::TcpStream;

/// A limit, for which the kernel allocates no memory.
#[cfg(target_os = "linux")]
const INITIAL_WINDOW_BYTES: libc::c_int = 2 << 20;

/// Linux enlarges the receive buffer until it can hold `SO_RCVLOWAT`, and keeps it when that is lowered.
/// `SO_RCVBUF` would disable the automatic tuning, and is limited to 208 KiB by default.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper sets SO_RCVLOWAT")]
pub(crate) fn enlarge_receive_window(socket: &TcpStream) -> io::Result<()> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    let set_low_water_mark = |byte_count: libc::c_int| {
        let (value, length) = ((&raw const byte_count).cast(), size_of_val(&byte_count) as _);
        // SAFETY: The kernel reads `length` bytes at `value`.
        match unsafe {
            libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // A sandbox may refuse the option. The socket is then unchanged, and only slower.
    set_low_water_mark(INITIAL_WINDOW_BYTES).map_or(Ok(()), |()| set_low_water_mark(1))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn enlarge_receive_window(_: &TcpStream) -> io::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn buffer_holds_a_large_response_and_one_byte_wakes_the_reader() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut sender = listener.accept().await.unwrap().0;
        enlarge_receive_window(&socket).unwrap();
        let (byte, ()) = tokio::try_join!(socket.read_u8(), sender.write_u8(7)).unwrap();
        assert_eq!(byte, 7);
        let socket = TcpSocket::from_std_stream(socket.into_std().unwrap());
        assert!(socket.recv_buffer_size().unwrap() >= 1 << 20);
    }
}
