//! Reports the bytes of a large message as progress of its attempt while they move.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::Frame;
use tonic::Status;
use tonic::body::Body;

/// The connection takes the next frame of a request once the node has room for it.
const CHUNK_BYTES: usize = 128 << 10;
/// A node that has stopped accepts less of a request: its window, and a chunk that waits for it.
const UNCONFIRMED_REQUEST_BYTES: usize = (1 << 20) + 2 * CHUNK_BYTES;
/// A smaller response never extends the timeout.
const SMALL_RESPONSE_BYTES: usize = 64 << 10;

pub(crate) type RecordProgress = Arc<dyn Fn() + Send + Sync>;

pub(crate) struct ProgressBody {
    inner: Body,
    /// The rest of the latest frame of `inner`.
    unsent: Bytes,
    /// The bytes that must pass before further ones count as progress.
    uncounted_bytes: usize,
    record_progress: RecordProgress,
}

impl ProgressBody {
    pub fn wrap_request(inner: Body, record_progress: Option<RecordProgress>) -> Body {
        Self::wrap_body(inner, UNCONFIRMED_REQUEST_BYTES, record_progress)
    }

    pub fn wrap_response(inner: Body, record_progress: Option<RecordProgress>) -> Body {
        Self::wrap_body(inner, SMALL_RESPONSE_BYTES, record_progress)
    }

    fn wrap_body(
        inner: Body,
        uncounted_bytes: usize,
        record_progress: Option<RecordProgress>,
    ) -> Body {
        let Some(record_progress) = record_progress else { return inner };
        Body::new(Self { inner, unsent: Bytes::new(), uncounted_bytes, record_progress })
    }
}

impl http_body::Body for ProgressBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        if this.unsent.is_empty() {
            match ready!(Pin::new(&mut this.inner).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => this.unsent = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        let chunk = this.unsent.split_to(this.unsent.len().min(CHUNK_BYTES));
        this.uncounted_bytes = this.uncounted_bytes.saturating_sub(chunk.len());
        if this.uncounted_bytes == 0 {
            (this.record_progress)();
        }
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.inner.is_end_stream()
    }
}
