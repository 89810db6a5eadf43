//! The HTTP layer in front of the S3 operations: counters, latency, limits, faults and the
//! administration paths, which are exempt from all four.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, StatusCode, http::request::Parts};
use parking_lot::Mutex;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse, S3Error, StdError, s3_error};
use tiermem_config::EmulatorConfig;
use tokio::time::sleep;
use tracing::{Dispatch, instrument::WithSubscriber};

use crate::access::ADMINISTRATION_PREFIX;
use crate::bandwidth::BandwidthLimiter;
use crate::faults::{Failure, FaultInjector, RequestKind, RequestPlan};
use crate::request_limits::RequestLimiter;
use crate::s3::{Backend, create_full_error};
use crate::store::Store;
use crate::tasks::Tasks;
use crate::{FAULTS_PATH, Latency, STATS_PATH, Stats};

const MAX_FAULTS_BODY_BYTES: usize = 64 << 10;
/// The most bytes that are buffered for a late write, or discarded for a refused request.
const MAX_UNPROCESSED_BODY_BYTES: usize = 256 << 20;
/// Lets hyper send the first half of a short body before the error closes the connection.
const SHORT_BODY_FLUSH_DELAY: Duration = Duration::from_millis(2);

pub(crate) struct Gateway {
    pub tasks: Tasks,
    service: S3Service,
    store: Arc<Store>,
    injector: Mutex<FaultInjector>,
    request_limiter: Mutex<RequestLimiter>,
    bandwidth: Arc<BandwidthLimiter>,
    stats: Arc<Mutex<Stats>>,
}

impl Gateway {
    pub fn new(store: Store, latency: Latency, config: &EmulatorConfig) -> Self {
        let (store, tasks) = (Arc::new(store), Tasks::default());
        Self {
            service: S3ServiceBuilder::new(Backend::new(store.clone(), tasks.clone())).build(),
            tasks,
            store,
            injector: Mutex::new(FaultInjector::new(latency)),
            request_limiter: Mutex::new(RequestLimiter::new(config)),
            bandwidth: Arc::new(BandwidthLimiter::new(config.bandwidth.as_u64())),
            stats: Arc::default(),
        }
    }

    /// An error closes the connection without a response.
    pub async fn handle_request(
        self: Arc<Self>,
        head: Parts,
        incoming: Incoming,
    ) -> Result<HttpResponse, StdError> {
        if head.uri.path().starts_with(ADMINISTRATION_PREFIX) {
            return Ok(self.handle_administration(&head, incoming.into()).await);
        }

        let kind = classify_request(&head);
        let mut plan = self.injector.lock().plan_request(kind);
        self.count_request(kind, &plan);
        if !self.request_limiter.lock().try_admit_request(kind, &head.uri, Instant::now()) {
            self.stats.lock().throttled_requests += 1;
            plan.failure = Some(Failure::SlowDown);
        }
        // An upload is received at once and answered late. Otherwise its first megabytes would
        // collect in the socket buffers, and reach the disk in one burst.
        let is_upload = matches!(kind, RequestKind::Put);
        let response_delay = if is_upload { plan.latency } else { Duration::ZERO };
        let delay = plan.latency - response_delay + plan.hang.unwrap_or_default();
        if !delay.is_zero() {
            sleep(delay).await;
        }

        let incoming = SharedBody(Arc::new(tokio::sync::Mutex::new(incoming)));
        let mut body = self.meter_body(incoming.to_stream(), |stats| &mut stats.uploaded_bytes);
        let response = match plan.failure {
            Some(Failure::Unavailable) => {
                create_error_response(s3_error!(ServiceUnavailable, "injected fault: unavailable"))
            }
            Some(Failure::SlowDown) => {
                create_error_response(s3_error!(SlowDown, "the prefix is over its request limit"))
            }
            Some(Failure::Full) => create_error_response(create_full_error("injected fault: full")),
            Some(Failure::LateWrite(delay)) => {
                let body = body.store_all_limited(MAX_UNPROCESSED_BODY_BYTES).await?;
                self.tasks.clone().spawn(async move {
                    sleep(delay).await;
                    let result = self.call_service(head, body.into()).await;
                    tracing::debug!(status = ?result.map(|response| response.status()), "late write");
                });
                return Err("injected fault: late write".into());
            }
            Some(Failure::ShortBody) | None => self.call_service(head, body).await,
        }?;
        // Closing a connection with unread bytes resets it, and the client would miss the status.
        incoming.discard_remainder().await;
        if !response_delay.is_zero() {
            sleep(response_delay).await;
        }
        Ok(self.meter_response(response, plan.failure == Some(Failure::ShortBody)))
    }

    async fn call_service(&self, mut head: Parts, body: Body) -> Result<HttpResponse, StdError> {
        remove_signature(&mut head)?;
        let is_claim = head.uri.path().rsplit('/').nth(1) == Some("claims");
        // s3s logs every 404 as an error. The backend logs real failures itself.
        let call = self.service.call(Request::from_parts(head, body));
        let mut response = call.with_subscriber(Dispatch::none()).await?;
        if is_claim {
            // A cluster reads its claim before its first upload, and learns from this entry that the
            // archive is not durable, whatever URL and credentials it uses.
            let value = HeaderValue::from_static("bundled");
            response.headers_mut().insert("x-amz-meta-tiermem-service", value);
        }
        Ok(response)
    }

    fn count_request(&self, kind: RequestKind, plan: &RequestPlan) {
        let mut stats = self.stats.lock();
        stats.injected_faults += u64::from(plan.hang.is_some() || plan.failure.is_some());
        match kind {
            RequestKind::Get => stats.get_requests += 1,
            RequestKind::Head => stats.head_requests += 1,
            RequestKind::List => stats.list_requests += 1,
            RequestKind::Put => stats.put_requests += 1,
            RequestKind::Delete => stats.delete_requests += 1,
        }
    }

    /// Applies the bandwidth cap to `body` and counts its bytes.
    fn meter_body(
        &self,
        body: impl Stream<Item = Result<Bytes, StdError>> + Send + 'static,
        select_counter: fn(&mut Stats) -> &mut u64,
    ) -> Body {
        let stats = self.stats.clone();
        let frames = self.bandwidth.clone().throttle(body.boxed()).map_ok(move |chunk| {
            *select_counter(&mut stats.lock()) += chunk.len() as u64;
            Frame::data(chunk)
        });
        Body::http_body_unsync(StreamBody::new(frames.map_err(io::Error::other).boxed()))
    }

    fn meter_response(&self, response: HttpResponse, is_short: bool) -> HttpResponse {
        let (mut head, body) = response.into_parts();
        match hyper::body::Body::size_hint(&body).exact() {
            Some(0) => return HttpResponse::from_parts(head, body),
            Some(length) => drop(head.headers.insert(CONTENT_LENGTH, length.into())),
            None => {}
        }
        let length = head.headers.get(CONTENT_LENGTH).and_then(|v| v.to_str().ok()?.parse().ok());
        let body = match length.filter(|_| is_short) {
            Some::<usize>(length) => truncate_body(body, length / 2).boxed(),
            None => StreamExt::boxed(body),
        };
        HttpResponse::from_parts(head, self.meter_body(body, |stats| &mut stats.downloaded_bytes))
    }

    async fn handle_administration(&self, head: &Parts, mut body: Body) -> HttpResponse {
        match (&head.method, head.uri.path()) {
            (&Method::GET, STATS_PATH) => {
                let counters = *self.stats.lock();
                create_json_response(StatusCode::OK, &self.store.add_usage(counters))
            }
            (&Method::GET, FAULTS_PATH) => {
                create_json_response(StatusCode::OK, self.injector.lock().get_faults())
            }
            (&Method::PUT, FAULTS_PATH) => {
                let json = body.store_all_limited(MAX_FAULTS_BODY_BYTES).await;
                let faults = json.and_then(|json| Ok(serde_json::from_slice(&json)?));
                let mut injector = self.injector.lock();
                match faults.and_then(|faults| Ok(injector.set_faults(faults)?)) {
                    Ok(()) => create_json_response(StatusCode::OK, injector.get_faults()),
                    Err(error) => create_json_error(
                        StatusCode::BAD_REQUEST,
                        format!("invalid faults: {error}"),
                    ),
                }
            }
            (method, path) => create_json_error(
                StatusCode::NOT_FOUND,
                format!(
                    "unknown request {method} {path}; use GET {STATS_PATH} or PUT {FAULTS_PATH}"
                ),
            ),
        }
    }
}

/// A request body that the gateway can finish reading after the S3 operation has dropped it.
struct SharedBody(Arc<tokio::sync::Mutex<Incoming>>);

impl SharedBody {
    fn to_stream(&self) -> impl Stream<Item = Result<Bytes, StdError>> + Send + use<> {
        stream::unfold(self.0.clone(), |incoming| async move {
            let frame = incoming.lock().await.frame().await?;
            let data = frame.map(|frame| frame.into_data().unwrap_or_default());
            Some((data.map_err(StdError::from), incoming))
        })
    }

    async fn discard_remainder(self) {
        let mut incoming = self.0.lock().await;
        let mut discarded_bytes = 0;
        while discarded_bytes < MAX_UNPROCESSED_BODY_BYTES
            && let Some(Ok(frame)) = incoming.frame().await
        {
            discarded_bytes += frame.data_ref().map_or(0, Bytes::len);
        }
    }
}

/// Yields the first `length` bytes of `body`, then an error.
fn truncate_body(body: Body, length: usize) -> impl Stream<Item = Result<Bytes, StdError>> {
    stream::try_unfold((body, length), |(mut body, remaining)| async move {
        if remaining == 0 {
            sleep(SHORT_BODY_FLUSH_DELAY).await;
            return Err("injected fault: short body".into());
        }
        Ok(body.try_next().await?.map(|mut chunk| {
            chunk.truncate(remaining);
            let remaining = remaining - chunk.len();
            (chunk, (body, remaining))
        }))
    })
}

fn get_parameter_name(parameter: &str) -> &str {
    parameter.split_once('=').map_or(parameter, |(name, _)| name)
}

fn classify_request(head: &Parts) -> RequestKind {
    let location = head.uri.path().trim_start_matches('/');
    let has_key = location.split_once('/').is_some_and(|(_, key)| !key.is_empty());
    let mut parameter_names =
        head.uri.query().unwrap_or_default().split('&').map(get_parameter_name);
    match head.method {
        Method::GET if has_key => RequestKind::Get,
        Method::GET => RequestKind::List,
        Method::HEAD => RequestKind::Head,
        Method::DELETE => RequestKind::Delete,
        Method::POST if parameter_names.any(|name| name == "delete") => RequestKind::Delete,
        _ => RequestKind::Put,
    }
}

/// Makes a request anonymous. s3s refuses a signature that it has no secret key for.
fn remove_signature(head: &mut Parts) -> Result<(), StdError> {
    head.headers.remove(AUTHORIZATION);
    if let Some(query) = head.uri.query().filter(|query| query.contains("Signature")) {
        let parameters: Vec<_> = query
            .split('&')
            .filter(|pair| !matches!(get_parameter_name(pair), "Signature" | "X-Amz-Signature"))
            .collect();
        head.uri = format!("{}?{}", head.uri.path(), parameters.join("&")).parse()?;
    }
    Ok(())
}

fn create_error_response(error: S3Error) -> Result<HttpResponse, StdError> {
    Ok(error.to_http_response()?)
}

fn create_json_error(status: StatusCode, message: String) -> HttpResponse {
    create_json_response(status, &serde_json::json!({ "error": message }))
}

fn create_json_response(status: StatusCode, value: &impl serde::Serialize) -> HttpResponse {
    let json = serde_json::to_string(value).expect("the value has only string keys");
    let mut response = HttpResponse::new(Body::from(json + "\n"));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
