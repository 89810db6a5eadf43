//! Tracks whether the bytes that arrive on a channel may belong only to abandoned responses.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Body as _, Frame};
use tonic::Status;
use tonic::body::Body;

use crate::api::{pipeline_server, watcher_server};

#[derive(Clone, Default)]
pub(crate) struct ResponseTracker(Arc<ResponseCounts>);

#[derive(Default)]
struct ResponseCounts {
    /// The calls that were dropped before the end of their response.
    abandoned_count: AtomicU64,
    /// Those of them that precede a call whose headers have arrived, so that their bytes have arrived too.
    drained_count: AtomicU64,
    /// The response bodies whose readers wait for a frame.
    awaited_count: AtomicU64,
}

/// Counts as abandoned if it is dropped before the end of its response.
pub(crate) struct TrackedCall {
    counts: Arc<ResponseCounts>,
    initial_abandoned_count: u64,
    /// A pipeline or a watch waits for a frame even while it is idle, so it never counts as awaited.
    may_be_idle: bool,
    is_awaited: bool,
    is_finished: bool,
}

pub(crate) struct TrackedBody {
    inner: Body,
    call: TrackedCall,
}

impl ResponseTracker {
    /// Tracks a request with the URI `path`.
    pub fn begin_call(&self, path: &str) -> TrackedCall {
        TrackedCall {
            counts: self.0.clone(),
            initial_abandoned_count: self.0.abandoned_count.load(Relaxed),
            may_be_idle: matches!(
                path.split('/').nth(1),
                Some(pipeline_server::SERVICE_NAME | watcher_server::SERVICE_NAME)
            ),
            is_awaited: false,
            is_finished: false,
        }
    }

    /// Whether bytes of an abandoned response may still arrive, and no reader waits for another response body.
    pub fn is_discarding(&self) -> bool {
        self.0.abandoned_count.load(Relaxed) > self.0.drained_count.load(Relaxed)
            && self.0.awaited_count.load(Relaxed) == 0
    }
}

impl TrackedCall {
    /// Notes that the response headers have arrived.
    pub fn wrap_response(self, inner: Body) -> TrackedBody {
        self.counts.drained_count.fetch_max(self.initial_abandoned_count, Relaxed);
        TrackedBody { inner, call: self }
    }

    fn set_awaited(&mut self, is_awaited: bool) {
        if !self.may_be_idle && std::mem::replace(&mut self.is_awaited, is_awaited) != is_awaited {
            match is_awaited {
                true => self.counts.awaited_count.fetch_add(1, Relaxed),
                false => self.counts.awaited_count.fetch_sub(1, Relaxed),
            };
        }
    }
}

impl Drop for TrackedCall {
    fn drop(&mut self) {
        self.set_awaited(false);
        if !self.is_finished {
            self.counts.abandoned_count.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for TrackedBody {
    fn drop(&mut self) {
        self.call.is_finished = self.call.is_finished || self.inner.is_end_stream();
    }
}

impl http_body::Body for TrackedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let poll = Pin::new(&mut self.inner).poll_frame(context);
        self.call.set_awaited(poll.is_pending());
        if let Poll::Ready(frame) = &poll {
            self.call.is_finished = !matches!(frame, Some(Ok(frame)) if frame.is_data());
        }
        poll
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};
    use http_body_util::{BodyExt, StreamBody};

    use super::*;

    const READ_PATH: &str = "/tiermem.v1.Memory/Read";

    fn create_awaited_body(tracker: &ResponseTracker, path: &str) -> TrackedBody {
        let frames = stream::pending::<Result<Frame<Bytes>, Status>>();
        let mut body = tracker.begin_call(path).wrap_response(Body::new(StreamBody::new(frames)));
        assert!(body.frame().now_or_never().is_none());
        body
    }

    #[test]
    fn bytes_are_discarded_from_an_abandoned_call_until_a_later_response() {
        let tracker = ResponseTracker::default();
        let _pipeline = create_awaited_body(&tracker, "/tiermem.v1.Pipeline/Run");
        let download = create_awaited_body(&tracker, READ_PATH);
        let earlier_call = tracker.begin_call(READ_PATH);
        drop(tracker.begin_call(READ_PATH));
        assert!(!tracker.is_discarding(), "a download is awaited");
        drop(download);
        drop(earlier_call.wrap_response(Body::empty()));
        let later_call = tracker.begin_call(READ_PATH);
        assert!(tracker.is_discarding());
        drop(later_call.wrap_response(Body::empty()));
        assert!(!tracker.is_discarding(), "the later response is behind the abandoned ones");
    }
}
