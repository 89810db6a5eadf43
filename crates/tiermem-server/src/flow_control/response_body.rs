//! Charges the bytes of a response until the connection has written them, and resets a stream whose
//! client does not read them.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame};
use parking_lot::Mutex;
use tiermem_admission::Resource;
use tiermem_proto::Result;
use tiermem_proto::limits::compute_download_timeout;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::HeaderMap;

use super::stall::StallTimer;
use crate::account::{Charge, StreamAccount, UNCOUNTED_MESSAGE_BYTES};
use crate::data_service::DataService;

/// hyper queues a whole frame as soon as the client accepts one byte of it. Only small frames
/// therefore show whether the client reads.
const CHUNK_BYTES: usize = 64 << 10;
/// The end of each message is an uncharged copy. hyper takes it once the client has accepted all
/// charged bytes, so the task of the stream, which alone can reset it, lasts until then.
const TAIL_BYTES: usize = 1 << 10;
/// The end of a message is sent without a check of the token. A stream checks between its parts,
/// which are smaller, and so ends with a status instead of a reset.
const UNCHECKED_BYTES: usize = 2 << 20;

tokio::task_local! {
    /// Set while hyper holds a frame of the response. It does not poll the body meanwhile.
    static SEND_TIMER: Mutex<Option<(StallTimer, Arc<StreamAccount>, Duration)>>;
}

/// Runs the `task` of one HTTP/2 stream or HTTP/1 connection. If a response stalls, it drops the task,
/// which resets the stream or closes the connection.
pub(crate) async fn run_until_stalled(task: impl Future) {
    let mut task = pin!(task);
    let poll_task = std::future::poll_fn(|context| {
        if task.as_mut().poll(context).is_ready() {
            return Poll::Ready(());
        }
        SEND_TIMER.with(|slot| {
            let Some((timer, account, timeout)) = &mut *slot.lock() else { return Poll::Pending };
            let expiry = timer.poll_expiry(context, account, *timeout);
            expiry.map(|error| tracing::debug!(%error, "a stream was reset"))
        })
    });
    SEND_TIMER.scope(Mutex::default(), poll_task).await
}

struct ChargedBytes {
    data: Bytes,
    _charge: Option<Charge>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// It must be polled within [`run_until_stalled`].
pub(crate) struct ResponseBody {
    inner: Body,
    account: Arc<StreamAccount>,
    /// Whether the call has changed no data, and nothing has been sent.
    may_refuse: bool,
    /// Checks the access of the caller during a large message.
    service: Option<DataService>,
    sent_bytes: u64,
    unsent: Bytes,
    tail: Option<Bytes>,
}

impl ResponseBody {
    pub fn new(inner: Body, account: Arc<StreamAccount>) -> Self {
        Self {
            inner,
            account,
            may_refuse: false,
            service: None,
            sent_bytes: 0,
            unsent: Bytes::new(),
            tail: None,
        }
    }

    /// Replaces a first message above the share of the tenant with the gRPC trailers of a refusal.
    pub fn allow_refusal(&mut self) {
        self.may_refuse = true;
    }

    /// Interrupts a large message when the principal of `service` loses its access.
    pub fn require_access(&mut self, service: DataService) {
        self.service = Some(service);
    }

    fn charge_data(&mut self, mut data: Bytes) -> Result<()> {
        let may_refuse = std::mem::take(&mut self.may_refuse);
        if data.len() > UNCOUNTED_MESSAGE_BYTES {
            let charge = match may_refuse {
                true => Some(self.account.try_charge(Resource::ResponseMemory, data.len())?),
                false => self.account.charge_response(data.len()),
            };
            self.tail = Some(Bytes::copy_from_slice(&data.split_off(data.len() - TAIL_BYTES)));
            data = Bytes::from_owner(ChargedBytes { data, _charge: charge });
        }
        self.unsent = data;
        Ok(())
    }

    fn take_chunk(&mut self) -> Option<Bytes> {
        match self.unsent.len() {
            0 => self.tail.take(),
            1..=CHUNK_BYTES => Some(std::mem::take(&mut self.unsent)),
            _ => Some(self.unsent.split_to(CHUNK_BYTES)),
        }
    }
}

impl Drop for ResponseBody {
    /// The task of an HTTP/1 connection continues with the next request.
    fn drop(&mut self) {
        let _ = SEND_TIMER.try_with(|slot| slot.lock().take());
    }
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        let running_timer = SEND_TIMER.with(|slot| slot.lock().take());
        if let Some(service) = this.service.as_ref().filter(|_| this.unsent.len() > UNCHECKED_BYTES)
        {
            service.check_stream_access()?;
        }
        loop {
            if let Some(chunk) = this.take_chunk() {
                let mut timer = running_timer.map_or_else(StallTimer::new, |(timer, ..)| timer);
                timer.record_transfer(chunk.len());
                this.sent_bytes += chunk.len() as u64;
                let timeout = compute_download_timeout(this.sent_bytes);
                SEND_TIMER.with(|slot| *slot.lock() = Some((timer, this.account.clone(), timeout)));
                return Poll::Ready(Some(Ok(Frame::data(chunk))));
            }
            let frame = ready!(Pin::new(&mut this.inner).poll_frame(context)?);
            let data = match frame.map(Frame::into_data) {
                Some(Ok(data)) => data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            };
            if let Err(refusal) = this.charge_data(data) {
                let mut trailers = HeaderMap::new();
                Status::from(refusal).add_header(&mut trailers)?;
                this.inner = Body::empty();
                return Poll::Ready(Some(Ok(Frame::trailers(trailers))));
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.tail.is_none() && self.inner.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::{BodyExt, Full};
    use tokio::time::Instant;

    use super::*;
    use crate::grpc::request_body::tests::create_account;

    #[tokio::test(start_paused = true)]
    async fn timeout_covers_the_bytes_that_the_client_may_have_buffered() {
        for (sent_bytes, expected_seconds) in [(1, 60), (4 << 20, 240), (20 << 20, 600)] {
            let inner = Body::new(Full::new(Bytes::from(vec![0; 32 << 20])));
            let mut body = ResponseBody::new(inner, create_account().await);
            let start_time = Instant::now();
            run_until_stalled(async {
                for _ in 0..usize::div_ceil(sent_bytes, CHUNK_BYTES) {
                    body.frame().await.unwrap().unwrap();
                }
                std::future::pending::<()>().await
            })
            .await;
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds, "sent_bytes={sent_bytes}");
        }
    }
}
