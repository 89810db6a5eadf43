//! Reads the body of a request within the memory share of its tenant.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use axum::body::Body;
use axum::extract::Request;
use bytes::{Bytes, BytesMut};
use hyper::HeaderMap;
use hyper::body::Body as _;
use hyper::header::{CONTENT_ENCODING, CONTENT_RANGE, TRANSFER_ENCODING};
use tiermem_admission::Resource;
use tiermem_proto::limits::{MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, check_limit};
use tiermem_proto::{Error, Result};

use super::digest::DigestVerifier;
use crate::account::{Charge, StreamAccount, UNCOUNTED_MESSAGE_BYTES};
use crate::flow_control::stall::{StallTimer, TRANSFER_TIMEOUT};

pub(super) struct RequestBody {
    frames: Body,
    verifier: DigestVerifier,
    /// The `Content-Length`; `None` for a chunked body.
    pub declared_bytes: Option<u64>,
    received_bytes: u64,
    /// The rest of the latest frame.
    unread: Bytes,
    account: Arc<StreamAccount>,
}

impl RequestBody {
    /// Fails if the body is not the complete and unencoded content.
    pub fn new(request: Request, account: Arc<StreamAccount>) -> Result<Self> {
        for name in [CONTENT_ENCODING, CONTENT_RANGE] {
            if request.headers().get(&name).is_some_and(|value| value != "identity") {
                return Err(Error::invalid_argument(format!("the header {name} is not supported")));
            }
        }
        let mut codings = request.headers().get_all(TRANSFER_ENCODING).iter();
        if codings.any(|value| !value.as_bytes().eq_ignore_ascii_case(b"chunked")) {
            return Err(Error::invalid_argument("the header transfer-encoding must be `chunked`"));
        }
        let (head, body) = request.into_parts();
        Self::from_parts(&head.headers, body, account)
    }

    /// Takes only the digests from `headers`.
    pub fn from_parts(
        headers: &HeaderMap,
        frames: Body,
        account: Arc<StreamAccount>,
    ) -> Result<Self> {
        let (verifier, declared_bytes) =
            (DigestVerifier::new(headers)?, frames.size_hint().exact());
        Ok(Self {
            frames,
            verifier,
            declared_bytes,
            received_bytes: 0,
            unread: Bytes::new(),
            account,
        })
    }

    /// Returns 1 to `max_bytes` bytes, or `None` at the end. A truncated or changed body is an error.
    async fn read_bytes(
        &mut self,
        timer: &mut StallTimer,
        max_bytes: usize,
    ) -> Result<Option<Bytes>> {
        while self.unread.is_empty() {
            let frame = poll_fn(|context| match Pin::new(&mut self.frames).poll_frame(context) {
                Poll::Ready(frame) => Poll::Ready(frame.transpose().map_err(|error| {
                    Error::unavailable(format!("the request was interrupted: {error}"))
                })),
                Poll::Pending => {
                    timer.poll_expiry(context, &self.account, TRANSFER_TIMEOUT).map(Err)
                }
            });
            let Some(frame) = frame.await? else {
                return self.verifier.verify_digests().map(|()| None);
            };
            frame.trailers_ref().map_or(Ok(()), |trailers| self.verifier.add_fields(trailers))?;
            let frame = frame.into_data().unwrap_or_default();
            self.verifier.add_content(&frame);
            timer.record_transfer(frame.len());
            self.received_bytes += frame.len() as u64;
            self.unread = frame;
        }
        Ok(Some(self.unread.split_to(self.unread.len().min(max_bytes))))
    }

    /// Reads the next part of an upload, or `None` at the end. The admission of the upload covers it.
    pub async fn read_part(&mut self) -> Result<Option<Bytes>> {
        let (mut part, mut timer) = (BytesMut::new(), StallTimer::new());
        while let missing_bytes @ 1.. = MAX_PAYLOAD_BYTES - part.len()
            && let Some(data) = self.read_bytes(&mut timer, missing_bytes).await?
        {
            part.reserve(missing_bytes);
            part.extend_from_slice(&data);
        }
        Ok(match part.len() {
            0 => None,
            MAX_PAYLOAD_BYTES => Some(part.freeze()),
            // The DRAM tier may keep the part, and counts only its length.
            _ => Some(Bytes::copy_from_slice(&part)),
        })
    }

    /// Reads a body of at most [`MAX_MESSAGE_BYTES`]. It stays charged until the response has been sent.
    pub async fn read_to_end(mut self) -> Result<Bytes> {
        let (declared_bytes, mut timer) = (self.declared_bytes.unwrap_or(0), StallTimer::new());
        self.admit_bytes(declared_bytes)?;
        let mut content = BytesMut::with_capacity(declared_bytes as usize);
        while let Some(data) = self.read_bytes(&mut timer, usize::MAX).await? {
            self.admit_bytes((content.len() + data.len()) as u64)?;
            content.extend_from_slice(&data);
        }
        Ok(content.freeze())
    }

    /// Raises the charge of the request to `total_bytes`.
    fn admit_bytes(&self, total_bytes: u64) -> Result<()> {
        let quantity = "the size of the JSON body in bytes (PUT an object for larger data)";
        check_limit(quantity, total_bytes, MAX_MESSAGE_BYTES as u64)?;
        let (total_bytes, mut charge) = (total_bytes as usize, self.account.request_charge.lock());
        if total_bytes > charge.as_ref().map_or(UNCOUNTED_MESSAGE_BYTES, Charge::get_bytes) {
            *charge = None;
            *charge = Some(self.account.try_charge(Resource::RequestMemory, total_bytes)?);
        }
        Ok(())
    }
}
