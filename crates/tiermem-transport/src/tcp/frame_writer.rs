//! The write half of a connection, which its task shares with the senders of messages.
//!
//! A sender writes to the socket itself while nothing is queued, so a Raft message needs no allocation,
//! and wakes no task. Whatever the socket does not accept is left to the task of the connection.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use serde::Serialize;
use tiermem_proto::codec;
use tiermem_security::Stream;
use tokio::io::{AsyncWrite, WriteHalf};

/// The buffer takes no further frame from this size on.
pub(super) const BUFFER_BYTES: usize = 256 << 10;
/// A sender encodes a frame of up to this size directly into the buffer. It covers a batch of appends.
pub(super) const MAX_DIRECT_FRAME_BYTES: usize = 2 << 20;
/// The capacity that stays after a larger frame. It covers a full buffer and one payload.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// Empty while there is no connection.
pub(super) type WriterSlot = parking_lot::Mutex<Option<FrameWriter>>;

pub(super) struct FrameWriter {
    stream: WriteHalf<Stream>,
    /// Frames, each after its length as a big-endian `u32`. It is cleared once `stream` is flushed.
    buffer: Vec<u8>,
    written_bytes: usize,
    /// Wakes the task of the connection.
    pub waker: Waker,
    /// The frames other than pings since the last check of the liveness.
    pub frame_count: u32,
}

impl FrameWriter {
    pub fn new(stream: WriteHalf<Stream>) -> Self {
        let waker = Waker::noop().clone();
        Self { stream, buffer: Vec::new(), written_bytes: 0, waker, frame_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= BUFFER_BYTES
    }

    pub fn append_ping(&mut self) {
        self.append_length(0);
    }

    pub fn append_frame(&mut self, frame: &[u8]) {
        self.append_length(frame.len());
        self.buffer.extend_from_slice(frame);
    }

    fn append_length(&mut self, frame_bytes: usize) {
        self.frame_count += u32::from(frame_bytes > 0);
        self.buffer.reserve(size_of::<u32>() + frame_bytes);
        self.buffer.extend_from_slice(&(frame_bytes as u32).to_be_bytes());
    }

    /// Encodes `frame`, which has `frame_bytes`, and writes as much as the socket accepts now.
    pub fn write_frame(&mut self, frame: &impl Serialize, frame_bytes: usize) {
        self.append_length(frame_bytes);
        codec::append_encoding(frame, &mut self.buffer);
        let waker = self.waker.clone();
        if let Poll::Ready(Err(_)) = self.poll_flush(&mut Context::from_waker(&waker)) {
            // The task repeats the write, and closes the connection with that error.
            waker.wake();
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.buffer.len() {
            let unwritten = &self.buffer[self.written_bytes..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.written_bytes += byte_count,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.written_bytes = 0;
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BYTES);
        Poll::Ready(Ok(()))
    }
}
