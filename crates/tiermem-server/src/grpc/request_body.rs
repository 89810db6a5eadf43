//! Admits each request message by its length prefix, before it is buffered or decoded.

#[cfg(test)]
pub(crate) mod tests;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use hyper::body::{Body as HttpBody, Frame};
use tiermem_admission::Resource;
use tiermem_proto::Result;
use tiermem_proto::limits::MAX_MESSAGE_BYTES;
use tonic::Status;
use tonic::body::Body;

use super::element_count::check_element_count;
use super::method::DataMethod;
use crate::account::{Charge, LARGE_MESSAGE_BYTES, StreamAccount, UNCOUNTED_MESSAGE_BYTES};
use crate::flow_control::stall::{StallTimer, TRANSFER_TIMEOUT};

/// The compression flag and the length of a gRPC message.
const PREFIX_BYTES: usize = 5;
/// The timeout between two messages of a stream that holds memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) struct RequestBody {
    inner: Body,
    method: DataMethod,
    account: Arc<StreamAccount>,
    /// The rest of the latest frame of `inner`.
    unparsed: Bytes,
    /// The bytes of the current message that the decoder has not got: an incomplete prefix, or a
    /// message whose elements have not been counted.
    withheld: BytesMut,
    /// The length of the current or latest message.
    message_bytes: Option<usize>,
    /// The bytes that the current message lacks; 0 between two messages.
    missing_bytes: usize,
    /// Whether the elements of the current message are counted before it is decoded.
    needs_counting: bool,
    timer: Option<StallTimer>,
}

impl RequestBody {
    pub fn new(inner: Body, method: DataMethod, account: Arc<StreamAccount>) -> Self {
        let (unparsed, withheld, message_bytes, missing_bytes, timer) = Default::default();
        Self {
            inner,
            method,
            account,
            unparsed,
            withheld,
            message_bytes,
            missing_bytes,
            needs_counting: false,
            timer,
        }
    }

    /// Consumes bytes of `unparsed` that belong to one message, and returns those for the decoder.
    fn parse_bytes(&mut self) -> Result<Option<Bytes>> {
        if self.missing_bytes == 0 {
            let mut prefix = Buf::chain(&self.withheld[..], &self.unparsed[..]);
            if prefix.remaining() < PREFIX_BYTES {
                self.withheld.extend_from_slice(&std::mem::take(&mut self.unparsed));
                return Ok(None);
            }
            prefix.advance(1);
            let length = prefix.get_u32() as usize;
            self.missing_bytes = PREFIX_BYTES + length - self.withheld.len();
            self.admit_message(length)?;
            let is_data_part =
                self.method == DataMethod::CommitStream && self.message_bytes.is_some();
            let min_bytes =
                if is_data_part { LARGE_MESSAGE_BYTES } else { UNCOUNTED_MESSAGE_BYTES };
            self.needs_counting = (min_bytes..=MAX_MESSAGE_BYTES).contains(&length);
            self.message_bytes = Some(length);
        }
        let mut data = self.unparsed.split_to(self.missing_bytes.min(self.unparsed.len()));
        self.missing_bytes -= data.len();
        let is_incomplete = self.needs_counting && self.missing_bytes > 0;
        if is_incomplete || !self.withheld.is_empty() {
            self.withheld.extend_from_slice(&data);
            if is_incomplete {
                self.withheld.reserve(self.missing_bytes);
                return Ok(None);
            }
            data = std::mem::take(&mut self.withheld).freeze();
        }
        if self.needs_counting {
            self.account
                .admit_metadata(check_element_count(self.method, &data[PREFIX_BYTES..])?)?;
        }
        Ok(Some(data))
    }

    fn admit_message(&mut self, length: usize) -> Result<()> {
        let needs_charge = match (self.method, length) {
            // The decoder refuses it at its prefix.
            (_, length) if length > MAX_MESSAGE_BYTES => false,
            (_, ..=UNCOUNTED_MESSAGE_BYTES) => false,
            (_, LARGE_MESSAGE_BYTES..) => true,
            // The admission of an upload covers its parts.
            (DataMethod::CommitStream, _) => self.message_bytes.is_none(),
            // A complete message proceeds to the admission of its call at once.
            (DataMethod::Pipeline, _) => self.missing_bytes > self.unparsed.len(),
            _ => true,
        };
        let mut charge = self.account.request_charge.lock();
        if needs_charge && charge.as_ref().map_or(0, Charge::get_bytes) < length {
            *charge = None;
            *charge = Some(self.account.try_charge(Resource::RequestMemory, length)?);
        }
        Ok(())
    }

    /// Returns the timeout for the next bytes, or `None` if the stream holds nothing meanwhile.
    fn begin_wait(&mut self) -> Option<Duration> {
        let is_idle = self.missing_bytes == 0
            && match self.method {
                DataMethod::CommitStream => self.message_bytes.is_some(),
                method => method == DataMethod::Pipeline,
            };
        if !is_idle {
            return Some(TRANSFER_TIMEOUT);
        }
        // The decoder keeps the capacity of its buffer, so a large message stays charged.
        let mut charge = self.account.request_charge.lock();
        charge.take_if(|charge| charge.get_bytes() < LARGE_MESSAGE_BYTES);
        (self.method == DataMethod::CommitStream || charge.is_some()).then_some(IDLE_TIMEOUT)
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        loop {
            if !this.unparsed.is_empty()
                && let Some(data) = this.parse_bytes()?
            {
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
            let Poll::Ready(frame) = Pin::new(&mut this.inner).poll_frame(context)? else { break };
            match frame.map(Frame::into_data) {
                Some(Ok(data)) => this.unparsed = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
            this.timer.iter_mut().for_each(|timer| timer.record_transfer(this.unparsed.len()));
        }
        let Some(timeout) = this.begin_wait() else {
            this.timer = None;
            return Poll::Pending;
        };
        let timer = this.timer.get_or_insert_with(StallTimer::new);
        let error = ready!(timer.poll_expiry(context, &this.account, timeout));
        Poll::Ready(Some(Err(error.into())))
    }
}
