//! The checksums of a gRPC call without TLS, for both the client and the node.
//!
//! - The client sends the metadata entry `tiermem-checksum`. Its value has a random seed in the upper 32
//!   bits, and the checksum of the metadata in the lower ones. A node that supports checksums adds the
//!   entry to its headers and trailers.
//! - Each message then starts with the `fixed64` field 179, which older decoders skip. It has the
//!   complement of the message length, and the checksum of the other fields.
//! - Each checksum is a CRC-32C that starts with the seed, so that it is valid only in its own call. That of
//!   a message also covers its index, which reveals a missing one.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use http_body::Frame;
use http_body_util::BodyExt;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Response};

const CHECKSUM_METADATA_KEY: &str = "tiermem-checksum";
/// The compression flag and the length of a gRPC message.
const PREFIX_BYTES: usize = 5;
/// The field number 179 with the wire type of `fixed64`, as a varint.
const FIELD_KEY: [u8; 2] = [0x99, 0x0b];
const FIELD_BYTES: usize = FIELD_KEY.len() + size_of::<u64>();
const HEADER_BYTES: usize = PREFIX_BYTES + FIELD_BYTES;

/// Creates the status of a call whose connection has changed bytes. It has no `ErrorDetail`, so a client
/// treats it as a failure of the connection.
pub fn create_mismatch_status() -> Status {
    Status::unavailable("bytes have changed in transit: checksum mismatch")
}

/// Adds and verifies the checksums of one call.
#[derive(Clone, Copy)]
pub struct CallChecksum {
    seed: u32,
}

impl CallChecksum {
    /// Starts a call of a client.
    pub(crate) fn generate_seed() -> Self {
        Self { seed: rand::random() }
    }

    /// Returns `None` if the request with `headers` has no checksums, and fails if they have changed.
    pub fn verify_request_headers(headers: &HeaderMap) -> Result<Option<Self>, Status> {
        let Some(value) = headers.get(CHECKSUM_METADATA_KEY) else { return Ok(None) };
        let value = value.to_str().ok().and_then(|text| text.parse::<u64>().ok());
        let checksum = value.map(|value| Self { seed: (value >> 32) as u32 });
        let checksum = checksum.filter(|checksum| !checksum.has_changed_metadata(headers));
        checksum.map(Some).ok_or_else(create_mismatch_status)
    }

    fn create_digest(self) -> Digest {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&self.seed.to_le_bytes());
        digest
    }

    fn create_message_digest(self, message_index: u64) -> Digest {
        let mut digest = self.create_digest();
        digest.update(&message_index.to_le_bytes());
        digest
    }

    /// Covers the status and the entries of tiermem, in any order, because a proxy may add or reorder others.
    fn compute_metadata_value(self, metadata: &HeaderMap) -> u64 {
        let entries = metadata.iter().filter(|(name, _)| {
            *name == "grpc-status"
                || name.as_str().starts_with("tiermem-") && *name != CHECKSUM_METADATA_KEY
        });
        let checksum = entries.fold(0, |checksum: u32, (name, value)| {
            let mut digest = self.create_digest();
            digest.update(name.as_ref());
            digest.update(value.as_bytes());
            checksum.wrapping_add(digest.finalize() as u32)
        });
        u64::from(self.seed) << 32 | u64::from(checksum)
    }

    /// Adds the checksum of `metadata` to it.
    pub(crate) fn add_to_metadata(self, metadata: &mut HeaderMap) {
        let value = self.compute_metadata_value(metadata);
        metadata.insert(CHECKSUM_METADATA_KEY, value.into());
    }

    fn has_changed_metadata(self, metadata: &HeaderMap) -> bool {
        let value = metadata.get(CHECKSUM_METADATA_KEY);
        value.is_some_and(|value| *value != self.compute_metadata_value(metadata).to_string())
    }

    /// Adds checksums to the headers and the trailers of `response`.
    pub fn add_to_response_metadata(self, mut response: Response<Body>) -> Response<Body> {
        self.add_to_metadata(response.headers_mut());
        let add_to_trailers = move |mut frame: Frame<Bytes>| {
            frame.trailers_mut().into_iter().for_each(|trailers| self.add_to_metadata(trailers));
            frame
        };
        response.map(|body| Body::new(body.map_frame(add_to_trailers)))
    }

    /// Adds a checksum to each message. `body` must be that of tonic's encoder, whose frames have whole
    /// messages.
    pub fn add_to_messages(self, body: Body) -> Body {
        let mut message_count = 0;
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|data| self.encode_messages(&data, &mut message_count))
        }))
    }

    fn encode_messages(self, mut messages: &[u8], message_count: &mut u64) -> Bytes {
        let mut output = Vec::new();
        while !messages.is_empty() {
            let (flag, length) = (messages.get_u8(), messages.get_u32() as usize);
            let (fields, mut digest) =
                (&messages[..length], self.create_message_digest(*message_count));
            *message_count += 1;
            digest.update(fields);
            let new_length = (FIELD_BYTES + length) as u32;
            output.reserve(FIELD_BYTES + PREFIX_BYTES + messages.len());
            output.put_u8(flag);
            output.put_u32(new_length);
            output.put_slice(&FIELD_KEY);
            output.put_u32_le(!new_length);
            output.put_u32_le(digest.finalize() as u32);
            output.put_slice(fields);
            messages.advance(length);
        }
        output.into()
    }

    /// Makes `body` fail, and cancels `mismatch`, before it completes a changed message.
    pub fn verify_body(self, body: Body, mismatch: CancellationToken) -> Body {
        Body::new(VerifiedBody {
            inner: body,
            checksum: self,
            mismatch,
            header: [0; HEADER_BYTES],
            header_bytes: 0,
            missing_bytes: 0,
            message_index: 0,
            digest: self.create_message_digest(0),
        })
    }

    /// As [`Self::verify_body`], for a whole response. That of an older node has no checksums.
    pub(crate) fn verify_response(
        self,
        response: Response<Body>,
        mismatch: CancellationToken,
    ) -> Response<Body> {
        if self.has_changed_metadata(response.headers()) {
            mismatch.cancel();
            return create_mismatch_status().into_http();
        }
        match response.headers().contains_key(CHECKSUM_METADATA_KEY) {
            true => response.map(|body| self.verify_body(body, mismatch)),
            false => response,
        }
    }
}

struct VerifiedBody {
    inner: Body,
    checksum: CallChecksum,
    mismatch: CancellationToken,
    /// The prefix and the checksum field of the current message, of which `header_bytes` have arrived.
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    /// The bytes of the other fields that have not arrived.
    missing_bytes: usize,
    message_index: u64,
    digest: Digest,
}

impl VerifiedBody {
    /// Consumes the next bytes of the body, and returns whether they are intact so far.
    fn verify_data(&mut self, mut data: &[u8]) -> bool {
        while !data.is_empty() {
            if self.header_bytes < HEADER_BYTES {
                let byte_count = data.len().min(HEADER_BYTES - self.header_bytes);
                data.copy_to_slice(&mut self.header[self.header_bytes..][..byte_count]);
                self.header_bytes += byte_count;
                if self.header_bytes < PREFIX_BYTES {
                    break;
                }
                // The decoder would complete a message that is shorter than the checksum field.
                let (flag, length) = (self.header[0], (&self.header[1..]).get_u32());
                if flag != 0 || (length as usize) < FIELD_BYTES {
                    return false;
                }
                if self.header_bytes < HEADER_BYTES {
                    break;
                }
                let field = self.header[PREFIX_BYTES..].strip_prefix(&FIELD_KEY);
                if field.is_none_or(|mut field| field.get_u32_le() != !length) {
                    return false;
                }
                self.missing_bytes = length as usize - FIELD_BYTES;
            }
            let byte_count = data.len().min(self.missing_bytes);
            self.digest.update(&data[..byte_count]);
            data.advance(byte_count);
            self.missing_bytes -= byte_count;
            if self.missing_bytes == 0 {
                if !self.header.ends_with(&(self.digest.finalize() as u32).to_le_bytes()) {
                    return false;
                }
                (self.header_bytes, self.message_index) = (0, self.message_index + 1);
                self.digest = self.checksum.create_message_digest(self.message_index);
            }
        }
        true
    }
}

impl http_body::Body for VerifiedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        let frame = ready!(Pin::new(&mut this.inner).poll_frame(context)?);
        let is_intact = frame.as_ref().is_none_or(|frame| {
            frame.data_ref().is_none_or(|data| this.verify_data(data))
                && frame.trailers_ref().is_none_or(|map| !this.checksum.has_changed_metadata(map))
        });
        if !is_intact {
            this.inner = Body::empty();
            this.mismatch.cancel();
            return Poll::Ready(Some(Err(create_mismatch_status())));
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::StreamBody;
    use prost::Message;

    use super::*;
    use crate::api::Put;

    const CHECKSUM: CallChecksum = CallChecksum { seed: 7 };

    fn is_accepted(checksum: CallChecksum, bytes: &[u8], frame_bytes: usize) -> bool {
        let frames = bytes.chunks(frame_bytes).map(Bytes::copy_from_slice).map(Frame::data);
        let frames = futures::stream::iter(frames.map(Ok::<_, Status>).collect::<Vec<_>>());
        let mismatch = CancellationToken::new();
        let body = checksum.verify_body(Body::new(StreamBody::new(frames)), mismatch.clone());
        let result = body.collect().now_or_never().unwrap();
        assert_eq!(result.is_err(), mismatch.is_cancelled());
        result.is_ok()
    }

    #[test]
    fn each_changed_bit_of_a_message_is_refused() {
        let bytes = CHECKSUM.encode_messages(b"\0\0\0\0\0\0\0\0\0\x03\x0a\x01a\0\0\0\0\0", &mut 0);
        for frame_bytes in [1, 7, bytes.len()] {
            assert!(is_accepted(CHECKSUM, &bytes, frame_bytes));
            assert!(!is_accepted(CallChecksum { seed: 8 }, &bytes, frame_bytes));
            for bit_index in 0..8 * bytes.len() {
                let mut changed = bytes.to_vec();
                changed[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(!is_accepted(CHECKSUM, &changed, frame_bytes), "bit_index={bit_index}");
            }
        }
    }

    #[test]
    fn missing_message_is_refused() {
        let mut message_count = 0;
        let messages = [(); 3].map(|()| CHECKSUM.encode_messages(&[0; 5], &mut message_count));
        assert!(is_accepted(CHECKSUM, &messages.concat(), 100));
        assert!(!is_accepted(CHECKSUM, &[&messages[0][..], &messages[2]].concat(), 100));
    }

    #[test]
    fn decoder_skips_the_checksum_field() {
        let bytes = CHECKSUM.encode_messages(b"\0\0\0\0\x03\x0a\x01a", &mut 0);
        let mut fields = &bytes[PREFIX_BYTES..];
        assert_eq!(Put::decode(fields).unwrap(), Put { name: "a".into(), ..Put::default() });
        assert_eq!(prost::encoding::decode_key(&mut fields).unwrap().0, 179);
    }

    #[test]
    fn changed_metadata_is_refused_unless_it_is_that_of_a_proxy() {
        for (name, is_covered) in [("tiermem-tenant", true), ("grpc-status", true), ("via", false)]
        {
            let mut headers = HeaderMap::new();
            headers.insert(name, 0.into());
            CHECKSUM.add_to_metadata(&mut headers);
            assert!(CallChecksum::verify_request_headers(&headers).unwrap().is_some());
            headers.insert(name, 1.into());
            assert_eq!(
                CallChecksum::verify_request_headers(&headers).is_err(),
                is_covered,
                "{name}"
            );
            let (mut response, mismatch) = (Response::new(Body::empty()), CancellationToken::new());
            *response.headers_mut() = headers;
            CHECKSUM.verify_response(response, mismatch.clone());
            assert_eq!(mismatch.is_cancelled(), is_covered, "{name}");
        }
    }
}
