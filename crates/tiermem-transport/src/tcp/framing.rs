//! The header of a frame, and the decoder that verifies it.
//!
//! A header starts with the length of its frame as a big-endian `u32`. With checksums, that word has
//! `CHECKSUM_FLAG`, and is followed by its complement and by the CRC-32C of the frame. A ping is always
//! the word 0 alone.

use std::io;

use bytes::{Buf, BytesMut};
use tiermem_proto::codec::compute_checksum;
use tiermem_security::Stream;
use tokio_util::codec::Decoder;
use tokio_util::either::Either;

use super::connection::{MAX_FRAME_BYTES, make_protocol_error};

pub(super) const PING: [u8; 4] = [0; 4];
/// It makes an end with another framing refuse the first frame.
const CHECKSUM_FLAG: u32 = 1 << 31;

/// The format of the frames of one connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Framing {
    Plain,
    Checksummed,
}

impl Framing {
    /// TLS detects changed bytes by itself.
    pub fn select(stream: &Stream) -> Self {
        match stream {
            Either::Left(_) => Self::Checksummed,
            Either::Right(_) => Self::Plain,
        }
    }

    pub fn get_header_bytes(self) -> usize {
        match self {
            Self::Plain => 4,
            Self::Checksummed => 12,
        }
    }

    /// Fills `header`, which has [`Self::get_header_bytes`], for `frame`.
    pub fn write_header(self, header: &mut [u8], frame: &[u8]) {
        let length = frame.len() as u32;
        match self {
            Self::Plain => header.copy_from_slice(&length.to_be_bytes()),
            Self::Checksummed => {
                let length = length | CHECKSUM_FLAG;
                let words = [length, !length, compute_checksum(frame)].map(u32::to_be_bytes);
                header.copy_from_slice(words.as_flattened());
            }
        }
    }
}

impl Decoder for Framing {
    type Item = BytesMut;
    type Error = io::Error;

    /// Returns an empty frame for a ping.
    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        if buffer.starts_with(&PING) {
            buffer.advance(PING.len());
            return Ok(Some(BytesMut::new()));
        }
        let header_bytes = self.get_header_bytes();
        let Some(mut header) = buffer.get(..header_bytes) else { return Ok(None) };
        let (mut length, mut checksum) = (header.get_u32(), None);
        if *self == Self::Checksummed {
            if header.get_u32() != !length {
                return Err(make_protocol_error("the length of a frame has changed in transit"));
            }
            (length, checksum) = (length ^ CHECKSUM_FLAG, Some(header.get_u32()));
        }
        let length = length as usize;
        if length > MAX_FRAME_BYTES {
            return Err(make_protocol_error(format!(
                "a frame has {length} bytes, but the limit is {MAX_FRAME_BYTES}"
            )));
        }
        if buffer.len() < header_bytes + length {
            buffer.reserve(header_bytes + length - buffer.len());
            return Ok(None);
        }
        buffer.advance(header_bytes);
        let frame = buffer.split_to(length);
        if checksum.is_some_and(|checksum| checksum != compute_checksum(&frame)) {
            return Err(make_protocol_error("a frame has changed in transit: checksum mismatch"));
        }
        Ok(Some(frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(framing: Framing, frame: &[u8]) -> Vec<u8> {
        let mut header = vec![0; framing.get_header_bytes()];
        framing.write_header(&mut header, frame);
        [&header, frame].concat()
    }

    fn decode_frames(mut framing: Framing, bytes: &[u8]) -> io::Result<Vec<BytesMut>> {
        let mut buffer = BytesMut::from(bytes);
        std::iter::from_fn(|| framing.decode(&mut buffer).transpose()).collect()
    }

    #[test]
    fn each_changed_bit_is_refused_without_waiting_for_more_bytes() {
        let framing = Framing::Checksummed;
        let bytes = [&PING[..], &encode_frame(framing, b"balance=1000;")].concat();
        assert_eq!(decode_frames(framing, &bytes).unwrap(), [&b""[..], b"balance=1000;"]);
        for bit_index in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_frames(framing, &changed).is_err(), "bit_index={bit_index}");
        }
    }

    #[test]
    fn other_framing_is_refused() {
        let (plain, checksummed) = (Framing::Plain, Framing::Checksummed);
        for (sender, receiver) in [(plain, checksummed), (checksummed, plain)] {
            assert!(decode_frames(receiver, &encode_frame(sender, b"balance=1000;")).is_err());
        }
    }
}
