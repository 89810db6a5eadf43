//! Streams the body of a pack, and reports its progress, which `object_store` does not.
//!
//! The body also follows the I/O scheduler, which protects the clients of the node, not the archive: a pack
//! would otherwise occupy a worker thread and the network in one burst. See `journal/design/wave.md`.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use tokio::time::Instant;

use super::retry::Progress;
use crate::scheduler::{Budget, CHUNK_BYTES, Scheduler};
use crate::tasks::is_background_thread;

/// The request extension that selects pacing.
#[derive(Clone)]
pub(super) struct UploadPacing(pub Arc<Scheduler>);

/// The HTTP clients of one service. It streams the body of each request with a [`Progress`] extension.
///
/// A connection stays on the thread that has opened it. So the background thread has its own client, and
/// its transfers neither run on a foreground thread nor delay the read of a client.
#[derive(Clone, Debug)]
pub(super) struct HttpClients {
    pub foreground: reqwest::Client,
    pub background: reqwest::Client,
}

impl HttpConnector for HttpClients {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for HttpClients {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = if is_background_thread() { &self.background } else { &self.foreground };
        let Some(progress) = request.extensions_mut().remove::<Progress>() else {
            return client.call(request).await;
        };
        let scheduler = request.extensions_mut().remove().map(|UploadPacing(scheduler)| scheduler);
        let (head, body) = request.into_parts();
        let send_request = async {
            let request = client.request(head.method, head.uri.to_string());
            let body = reqwest::Body::wrap_stream(stream_body(body, scheduler, progress));
            let response = request.headers(head.headers).body(body).send().await?;
            let (status, headers) = (response.status(), response.headers().clone());
            let mut converted = HttpResponse::new(response.bytes().await?.into());
            (*converted.status_mut(), *converted.headers_mut()) = (status, headers);
            Ok(converted)
        };
        let convert_error = |error: reqwest::Error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            HttpError::new(kind, error.without_url())
        };
        send_request.await.map_err(convert_error)
    }
}

/// Waits for the scheduler once for each chunk, however many frames the chunk has.
fn stream_body(
    body: HttpRequestBody,
    scheduler: Option<Arc<Scheduler>>,
    progress: Progress,
) -> impl Stream<Item = Result<Bytes, HttpError>> {
    let (mut unadmitted_bytes, mut admitted_bytes) = (body.content_length() as u64, 0);
    let split_frame = |mut frame: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            (!frame.is_empty()).then(|| frame.split_to(frame.len().min(CHUNK_BYTES as usize)))
        }))
        .map(Ok)
    };
    body.into_data_stream().map_ok(split_frame).try_flatten().and_then(move |frame| {
        let frame_bytes = frame.len() as u64;
        let required_bytes =
            if frame_bytes > admitted_bytes { unadmitted_bytes.min(CHUNK_BYTES) } else { 0 };
        unadmitted_bytes -= required_bytes;
        admitted_bytes = admitted_bytes + required_bytes - frame_bytes;
        let (scheduler, progress) = (scheduler.clone(), progress.clone());
        async move {
            if let Some(scheduler) = scheduler.filter(|_| required_bytes > 0) {
                let start_time = Instant::now();
                scheduler.acquire_budget(Budget::Upload, required_bytes).await;
                progress.record_local_wait(start_time.elapsed());
            }
            progress.record();
            Ok(frame)
        }
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytesize::ByteSize;
    use object_store::PutPayload;
    use tiermem_config::{SchedulerConfig, SchedulerMode};

    use super::*;
    use crate::scheduler::LatencyClass;

    #[tokio::test(start_paused = true)]
    async fn body_is_unchanged_and_follows_the_rate_under_load() {
        let scheduler = Arc::new(Scheduler::default());
        let (mode, rate) = (SchedulerMode::Fixed, ByteSize::mib(10));
        scheduler.apply_config(&SchedulerConfig { mode, rate, ..SchedulerConfig::default() });
        let frames = [(1, 1), (2, 1 << 20), (3, 300_000), (4, 7), (5, 748_568)];
        let payload: PutPayload =
            frames.map(|(byte, size)| Bytes::from(vec![byte; size])).into_iter().collect();
        for (has_load, expected_ms) in [(false, 0..1), (true, 170..200)] {
            if has_load {
                scheduler.record_latency(LatencyClass::Read, Duration::from_millis(1));
            }
            let start_time = Instant::now();
            let progress = Progress::default();
            let body =
                stream_body(payload.clone().into(), Some(scheduler.clone()), progress.clone());
            let sent: Vec<Bytes> = body.try_collect().await.unwrap();
            assert_eq!(sent.concat(), Bytes::from(payload.clone()));
            assert_eq!(progress.get_last_time(), Some(Instant::now()));
            let elapsed_ms = start_time.elapsed().as_millis();
            assert!(expected_ms.contains(&elapsed_ms), "has_load={has_load}: {elapsed_ms} ms");
        }
    }
}
