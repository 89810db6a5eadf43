//! One connection: framing, the handshake, batched writes and the detection of a dead peer.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec;
use tiermem_security::Stream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::MissedTickBehavior;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use tokio_util::either::Either;
use tokio_util::io::InspectReader;

/// Exceeds the largest Raft entry, which holds the names and metadata of one commit.
pub(super) const MAX_FRAME_BYTES: usize = 256 << 20;
/// The limit for connecting and for the handshake. It covers one retransmission of a SYN.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAGIC: [u8; 8] = *b"tiermem\n";
const BUFFER_BYTES: usize = 256 << 10;
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Silence is counted in timer ticks, so a pause of this process does not close its connections.
const MAX_SILENT_TICKS: u32 = 6;

/// Sends the magic, `version` and `local_name`, and returns the name of the peer. The layout of
/// the handshake is the same in all versions.
pub(super) async fn exchange_handshake(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    version: u32,
    local_name: &str,
) -> io::Result<String> {
    let name = &local_name.as_bytes()[..local_name.len().min(u8::MAX.into())];
    stream
        .write_all(&[&MAGIC[..], &version.to_be_bytes(), &[name.len() as u8], name].concat())
        .await?;
    stream.flush().await?;

    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(make_protocol_error(
            "the other end does not use the tiermem peer protocol, or only it has credentials",
        ));
    }
    let peer_version = stream.read_u32().await?;
    let mut peer_name = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut peer_name).await?;
    let peer_name = String::from_utf8_lossy(&peer_name).into_owned();
    if peer_version != version {
        return Err(make_protocol_error(format!(
            "node {peer_name} has peer protocol version {peer_version}, but node {local_name} has \
             version {version}"
        )));
    }
    Ok(peer_name)
}

/// Creates the error for a peer that does not follow the protocol.
pub(super) fn make_protocol_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// A frame from the end that connected. In both directions, an empty frame is a ping.
#[derive(Serialize, Deserialize)]
pub(super) enum CallerFrame<Message, Request> {
    Message(Message),
    Request { call_id: u64, request: Request },
}

/// A frame from the end that accepted.
#[derive(Serialize, Deserialize)]
pub(super) struct ResponseFrame<Response> {
    pub call_id: u64,
    /// The error says why the transport has no response.
    pub result: Result<Response, String>,
}

/// Encodes a frame, or says why it cannot be sent.
pub(super) fn encode_frame(frame: &impl Serialize) -> Result<Bytes, String> {
    let bytes = codec::encode(frame);
    if bytes.len() > MAX_FRAME_BYTES {
        return Err(format!(
            "a frame has {} bytes, but the limit is {MAX_FRAME_BYTES}",
            bytes.len()
        ));
    }
    Ok(bytes.into())
}

/// The halves of a TLS stream share a lock, which those of a plain stream do not need.
fn split_stream(stream: &mut Stream) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
    match stream {
        Either::Left(plain) => {
            let (reader, writer) = plain.split();
            (Either::Left(reader), Either::Left(writer))
        }
        Either::Right(encrypted) => {
            let (reader, writer) = tokio::io::split(encrypted);
            (Either::Right(reader), Either::Right(writer))
        }
    }
}

/// Runs a connection until it fails. It writes the frames that `prepare_frame` makes of
/// `first_item` and the items of `queue`, and passes each received frame to `handle_frame`.
pub(super) async fn run_connection<Item, Frame: DeserializeOwned>(
    mut stream: Stream,
    first_item: Option<Item>,
    queue: &mut mpsc::UnboundedReceiver<Item>,
    mut prepare_frame: impl FnMut(Item) -> Option<Bytes>,
    mut handle_frame: impl FnMut(Frame),
) -> io::Error {
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
    let (reader, writer) = split_stream(&mut stream);
    let (silent_ticks, ping_due) = (AtomicU32::new(0), Notify::new());

    // Any byte counts as activity, so a large frame on a slow link is not taken for silence.
    let reader = InspectReader::new(reader, |_| silent_ticks.store(0, Ordering::Relaxed));
    let mut reader = FramedRead::with_capacity(reader, codec.clone(), BUFFER_BYTES);
    let read_frames = async {
        loop {
            let closed = || io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed");
            let bytes = reader.next().await.ok_or_else(closed)??;
            if !bytes.is_empty() {
                handle_frame(codec::decode(&bytes).map_err(|error| {
                    make_protocol_error(format!("cannot decode a frame: {error}"))
                })?);
            }
            tokio::task::coop::consume_budget().await;
        }
    };

    let mut writer = FramedWrite::new(writer, codec);
    writer.set_backpressure_boundary(BUFFER_BYTES);
    let write_frames = async {
        let mut next_item = first_item;
        loop {
            if tiermem_storage::x!("YIELD",0)==1 { tokio::task::yield_now().await; }
            while let Some(item) = next_item {
                if let Some(frame) = prepare_frame(item) {
                    writer.feed(frame).await?;
                }
                next_item = queue.try_recv().ok();
            }
            SinkExt::<Bytes>::flush(&mut writer).await?;
            next_item = tokio::select! {
                Some(item) = queue.recv() => Some(item),
                () = ping_due.notified() => {
                    writer.feed(Bytes::new()).await?;
                    None
                }
            };
        }
    };

    let detect_silence = async {
        let mut ticks = tokio::time::interval(PING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.tick().await;
        while silent_ticks.fetch_add(1, Ordering::Relaxed) < MAX_SILENT_TICKS {
            ticks.tick().await;
            ping_due.notify_one();
        }
        let message = format!("no data for {:?}", PING_INTERVAL * MAX_SILENT_TICKS);
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    };

    let Err(error): io::Result<Infallible> = tokio::select! {
        result = detect_silence => result,
        result = write_frames => result,
        result = read_frames => result,
    };
    error
}
