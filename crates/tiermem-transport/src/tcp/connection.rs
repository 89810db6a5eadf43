//! One connection: framing, the handshake, batched writes and the detection of a dead peer.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec;
use tiermem_proto::codec::version::{Feature, VersionRange};
use tiermem_security::Stream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::codec::FramedRead;
use tokio_util::io::InspectReader;

use super::frame_writer::{BUFFER_BYTES, FrameWriter, WriterSlot};
use super::framing::Framing;
use super::liveness::{Liveness, Role, sleep_until_tick};

/// Exceeds the largest Raft entry, which holds the names and metadata of one commit.
pub(super) const MAX_FRAME_BYTES: usize = 256 << 20;
/// The limit for connecting and for the handshake. It covers one retransmission of a SYN.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAGIC: [u8; 8] = *b"tiermem\n";

/// The cause of a failed handshake with a peer that supports only older versions.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct OutdatedPeer(String);

/// Sends the magic, the newest of `versions`, `local_name` and the oldest of `versions`. Returns the
/// name and the versions of the peer if both have a version in common. This layout never changes.
pub(super) async fn exchange_handshake(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    versions: VersionRange,
    local_name: &str,
) -> io::Result<(String, VersionRange)> {
    let name = &local_name.as_bytes()[..local_name.len().min(u8::MAX.into())];
    let [min, max] = [versions.min, versions.max].map(|version| version.0.to_be_bytes());
    stream.write_all(&[&MAGIC[..], &max, &[name.len() as u8], name, &min].concat()).await?;
    stream.flush().await?;

    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(make_protocol_error(
            "the other end does not use the tiermem peer protocol, or only it has credentials",
        ));
    }
    let peer_max = stream.read_u32().await?;
    let mut peer_name = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut peer_name).await?;
    let peer_name = String::from_utf8_lossy(&peer_name).into_owned();
    let describe_mismatch = |peer_versions: &dyn std::fmt::Display| {
        format!(
            "node {peer_name} has peer protocol version {peer_versions}, but node {local_name} \
             has version {versions}"
        )
    };
    if peer_max < versions.min.0 {
        let cause = OutdatedPeer(describe_mismatch(&peer_max));
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    let peer_versions = VersionRange::new(stream.read_u32().await?, peer_max);
    if !versions.overlaps(peer_versions) {
        return Err(make_protocol_error(describe_mismatch(&peer_versions)));
    }
    Ok((peer_name, peer_versions))
}

/// A connection after its handshake.
pub(super) struct FramedStream {
    stream: Stream,
    framing: Framing,
    /// The other end decodes [`CalleeBody::Message`].
    pub accepts_replies: bool,
}

/// Runs the handshake on `stream`, and also returns the name of the peer.
pub(super) async fn open_framed_stream(
    mut stream: Stream,
    versions: VersionRange,
    local_name: &str,
) -> io::Result<(String, FramedStream)> {
    let (peer_name, peer_versions) = exchange_handshake(&mut stream, versions, local_name).await?;
    let framing = Framing::select(&stream);
    let accepts_replies = peer_versions.max.supports(Feature::REPLY_PATHS);
    Ok((peer_name, FramedStream { stream, framing, accepts_replies }))
}

/// Creates the error for a peer that does not follow the protocol.
pub(super) fn make_protocol_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// The last part of a frame, or `None` if it does not decode. A build with another version may send
/// a message, a call or a response that this one lacks, which must not close the connection.
pub(super) struct IfKnown<T>(pub Option<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for IfKnown<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).ok()))
    }
}

/// A frame from the end that connected. In both directions, an empty frame is a ping.
#[derive(Serialize, Deserialize)]
pub(super) enum CallerFrame<Message, Request> {
    Message(Message),
    Request {
        call_id: u64,
        request: Request,
    },
    /// The caller no longer waits for the response.
    Cancel {
        call_id: u64,
    },
}

/// A frame from the end that accepted.
#[derive(Serialize, Deserialize)]
pub(super) struct CalleeFrame<Response, Message> {
    /// 0 for a message.
    pub call_id: u64,
    pub body: CalleeBody<Response, Message>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum CalleeBody<Response, Message> {
    Response(Response),
    /// Says why the transport has no response.
    Failure(String),
    Message(Message),
}

/// Computes the encoded size of a frame without allocating, or says why it cannot be sent.
pub(super) fn measure_frame(frame: &impl Serialize) -> Result<usize, String> {
    let size = codec::measure_encoding(frame);
    if size > MAX_FRAME_BYTES {
        return Err(format!("a frame has {size} bytes, but the limit is {MAX_FRAME_BYTES}"));
    }
    Ok(size)
}

/// Encodes a frame whose `size` is the result of [`measure_frame`].
pub(crate) fn encode_frame(frame: &impl Serialize, size: usize) -> Bytes {
    let mut buffer = Vec::with_capacity(size);
    codec::append_encoding(frame, &mut buffer);
    buffer.into()
}

/// Empties the slot when the connection ends, which closes the socket.
struct SlotGuard<'a>(&'a WriterSlot);

impl SlotGuard<'_> {
    fn lock_writer(&self) -> MappedMutexGuard<'_, FrameWriter> {
        MutexGuard::map(self.0.lock(), |slot| {
            slot.as_mut().expect("only the guard empties the slot")
        })
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// Runs a connection until it fails. It writes the frames that `prepare_frame` makes of
/// `first_item` and the items of `queue`, and passes each received frame and its size to
/// `handle_frame`. Meanwhile, `writer_slot` has the write half.
pub(super) async fn run_connection<Item, Frame: DeserializeOwned>(
    FramedStream { stream, framing, .. }: FramedStream,
    role: Role<'_>,
    writer_slot: &WriterSlot,
    mut first_item: Option<Item>,
    queue: &mut mpsc::UnboundedReceiver<Item>,
    mut prepare_frame: impl FnMut(Item) -> Option<Bytes>,
    mut handle_frame: impl FnMut(Frame, usize),
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let (liveness, is_ping_due) = (Mutex::new(Liveness::default()), AtomicBool::new(false));
    *writer_slot.lock() = Some(FrameWriter::new(writer, framing));
    let slot = SlotGuard(writer_slot);

    let reader = InspectReader::new(reader, |_| liveness.lock().record_receipt(role));
    let mut reader = FramedRead::with_capacity(reader, framing, BUFFER_BYTES);
    let read_frames = async {
        loop {
            let closed = || io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed");
            let bytes = reader.next().await.ok_or_else(closed)??;
            if !bytes.is_empty() {
                handle_frame(
                    codec::decode(&bytes).map_err(|error| {
                        make_protocol_error(format!("cannot decode a frame: {error}"))
                    })?,
                    bytes.len(),
                );
            } else if matches!(role, Role::Callee) {
                is_ping_due.store(true, Relaxed);
            }
            tokio::task::coop::consume_budget().await;
        }
    };

    // An item leaves `queue` only under the lock, so no direct write overtakes it.
    let write_frames = std::future::poll_fn(|context| {
        let mut writer = slot.lock_writer();
        writer.waker.clone_from(context.waker());
        if !writer.is_full() && is_ping_due.swap(false, Relaxed) {
            writer.append_ping();
        }
        while !writer.is_full()
            && let Poll::Ready(Some(item)) =
                first_item.take().map_or_else(|| queue.poll_recv(context), |item| Some(item).into())
        {
            if let Some(frame) = prepare_frame(item) {
                writer.append_frame(&frame);
            }
        }
        if writer.is_empty() {
            return Poll::Pending;
        }
        let was_full = writer.is_full();
        ready!(writer.poll_flush(context))?;
        if was_full {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    });

    let detect_inactivity = async {
        let mut tick_count = 1;
        loop {
            sleep_until_tick(tick_count).await;
            let frame_count = std::mem::take(&mut slot.lock_writer().frame_count);
            liveness.lock().record_sends(frame_count, role);
            let must_ping;
            (must_ping, tick_count) = liveness.lock().advance_ticks(tick_count, role)?;
            if must_ping {
                is_ping_due.store(true, Relaxed);
            }
        }
    };

    // `write_frames` is last, so that it finds the pings that the others request. It has no budget,
    // because a busy `read_frames` would leave it none; one poll writes one buffer.
    let Err(error): io::Result<Infallible> = tokio::select! {
        biased;
        result = detect_inactivity => result,
        result = read_frames => result,
        result = tokio::task::unconstrained(write_frames) => result,
    };
    error
}
