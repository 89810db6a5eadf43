//! Sends the body of an upload at the rate of the I/O scheduler.
//!
//! `object_store` writes a body as fast as the socket accepts it. A pack would then occupy a worker
//! thread, the network and the archive's disk in one burst. See `journal/design/wave.md`.

use std::fmt;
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

use crate::scheduler::{Budget, Scheduler};

/// The request extension that selects pacing.
#[derive(Clone)]
pub(super) struct UploadPacing(pub Arc<Scheduler>);

/// Sends paced requests through `upload_client`, and all others through a client of `connector`.
#[derive(Debug)]
pub(super) struct PacingConnector<C> {
    pub connector: C,
    pub upload_client: reqwest::Client,
}

impl<C: HttpConnector> HttpConnector for PacingConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (client, upload_client) =
            (self.connector.connect(options)?, self.upload_client.clone());
        Ok(HttpClient::new(PacingService { client, upload_client }))
    }
}

struct PacingService {
    client: HttpClient,
    upload_client: reqwest::Client,
}

impl fmt::Debug for PacingService {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.client.fmt(formatter)
    }
}

#[async_trait]
impl HttpService for PacingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(UploadPacing(scheduler)) = request.extensions_mut().remove() else {
            return self.client.execute(request).await;
        };
        let (head, body) = request.into_parts();
        let send_request = async {
            let request = self.upload_client.request(head.method, head.uri.to_string());
            let body = reqwest::Body::wrap_stream(pace_body(body, scheduler));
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
fn pace_body(
    body: HttpRequestBody,
    scheduler: Arc<Scheduler>,
) -> impl Stream<Item = Result<Bytes, HttpError>> {
    let (mut unadmitted_bytes, mut admitted_bytes) = (body.content_length() as u64, 0);
    let split_frame = |mut frame: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            (!frame.is_empty()).then(|| frame.split_to(frame.len().min(*crate::scheduler::SWITCHED_CHUNK_BYTES as usize)))
        }))
        .map(Ok)
    };
    body.into_data_stream().map_ok(split_frame).try_flatten().and_then(move |frame| {
        let frame_bytes = frame.len() as u64;
        let required_bytes =
            if frame_bytes > admitted_bytes { unadmitted_bytes.min(*crate::scheduler::SWITCHED_CHUNK_BYTES) } else { 0 };
        unadmitted_bytes -= required_bytes;
        admitted_bytes = admitted_bytes + required_bytes - frame_bytes;
        let scheduler = scheduler.clone();
        async move {
            if required_bytes > 0 {
                scheduler.acquire_budget(Budget::Upload, required_bytes).await;
            }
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
    use tokio::time::Instant;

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
            let body = pace_body(payload.clone().into(), scheduler.clone());
            let sent: Vec<Bytes> = body.try_collect().await.unwrap();
            assert_eq!(sent.concat(), Bytes::from(payload.clone()));
            let elapsed_ms = start_time.elapsed().as_millis();
            assert!(expected_ms.contains(&elapsed_ms), "has_load={has_load}: {elapsed_ms} ms");
        }
    }
}
