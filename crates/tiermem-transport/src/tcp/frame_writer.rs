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

use super::framing::{Framing, PING};

/// The buffer takes no further frame from this size on.
pub(super) const BUFFER_BYTES: usize = 256 << 10;
/// A sender encodes a frame of up to this size directly into the buffer. It covers a batch of appends.
const MAX_DIRECT_FRAME_BYTES: usize = 2 << 20;
/// The capacity that stays after a larger frame. It covers a full buffer and one payload.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// Empty while there is no connection.
pub(super) type WriterSlot = parking_lot::Mutex<Option<FrameWriter>>;

pub(super) struct FrameWriter {
    stream: WriteHalf<Stream>,
    framing: Framing,
    /// Frames, each after its header. It is cleared once `stream` is flushed.
    buffer: Vec<u8>,
    written_bytes: usize,
    /// Wakes the task of the connection.
    pub waker: Waker,
    /// The frames other than pings since the last check of the liveness.
    pub frame_count: u32,
    /// Whether there was such a frame since the last check for an idle connection.
    pub was_used: bool,
}

impl FrameWriter {
    pub fn new(stream: WriteHalf<Stream>, framing: Framing) -> Self {
        let waker = Waker::noop().clone();
        let (buffer, was_used) = (Vec::new(), false);
        Self { stream, framing, buffer, written_bytes: 0, waker, frame_count: 0, was_used }
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= BUFFER_BYTES
    }

    pub fn append_ping(&mut self) {
        self.buffer.extend_from_slice(&PING);
    }

    pub fn append_frame(&mut self, frame: &[u8]) {
        self.append_with_header(frame.len(), |buffer| buffer.extend_from_slice(frame));
    }

    fn append_with_header(&mut self, frame_bytes: usize, append_frame: impl FnOnce(&mut Vec<u8>)) {
        self.frame_count += 1;
        self.was_used = true;
        let (start, header_bytes) = (self.buffer.len(), self.framing.get_header_bytes());
        self.buffer.reserve(header_bytes + frame_bytes);
        self.buffer.resize(start + header_bytes, 0);
        append_frame(&mut self.buffer);
        let (header, frame) = self.buffer[start..].split_at_mut(header_bytes);
        self.framing.write_header(header, frame);
    }

    /// Encodes `frame`, which has `frame_bytes`, and writes as much as the socket accepts now. Returns false,
    /// without an effect, if the frame is large or the buffer is full.
    pub fn try_write_frame(&mut self, frame: &impl Serialize, frame_bytes: usize) -> bool {
        if frame_bytes > MAX_DIRECT_FRAME_BYTES || self.is_full() {
            return false;
        }
        self.append_with_header(frame_bytes, |buffer| codec::append_encoding(frame, buffer));
        let waker = self.waker.clone();
        if let Poll::Ready(Err(_)) = self.poll_flush(&mut Context::from_waker(&waker)) {
            // The task repeats the write, and closes the connection with that error.
            waker.wake();
        }
        true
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
