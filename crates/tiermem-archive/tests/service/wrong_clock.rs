//! The pack store against a service whose clock differs from that of this machine.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::dto::{Timestamp, TimestampFormat};
use s3s::{Body, auth::SimpleAuth, service::S3ServiceBuilder};
use tiermem_storage::pack::PackBuilder;

use crate::other_services::{PACK, connect_packs};

/// It implements no operation, so a request with a valid signature gets status 501.
struct EmptyService;

impl s3s::S3 for EmptyService {}

struct ServiceState {
    time: SystemTime,
    statuses: Vec<u16>,
    previous_body: bytes::Bytes,
}

async fn has_valid_signature(request: Request<Body>) -> bool {
    let mut config = S3Config::default();
    config.presigned_url_max_skew_time_secs = u32::MAX;
    let mut builder = S3ServiceBuilder::new(EmptyService);
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_auth(SimpleAuth::from_single("test", "test"));
    builder.build().call(request).await.unwrap().status() == 501
}

fn format_time(time: SystemTime, format: TimestampFormat) -> String {
    let mut text = Vec::new();
    Timestamp::from(time).format(format, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

async fn answer_request(
    state: Arc<Mutex<ServiceState>>,
    request: Request<Incoming>,
) -> hyper::http::Result<Response<Body>> {
    if request.uri().path().ends_with("/precondition-probe") {
        return Response::builder().status(412).body(Body::empty());
    }
    let (time, max_skew) = (state.lock().time, Duration::from_secs(900));
    let [earliest, latest] = [time - max_skew, time + max_skew]
        .map(|time| format_time(time, TimestampFormat::DateTime).replace(['-', ':'], ""));
    let (head, body) = request.into_parts();
    let is_current =
        (earliest..latest).contains(&head.headers["x-amz-date"].to_str().unwrap().to_owned());
    let (is_read, body) =
        (head.headers.contains_key("range"), body.collect().await.unwrap().to_bytes());
    let previous_body = std::mem::replace(&mut state.lock().previous_body, body.clone());
    let request = Request::from_parts(head, body.into());
    let status = if is_current && has_valid_signature(request).await { 200 } else { 403 };
    state.lock().statuses.push(status);
    if is_read && status == 200 {
        return Ok(crate::mock_bucket::create_object_response(previous_body));
    }
    let date = format_time(time, TimestampFormat::HttpDate);
    Response::builder()
        .status(status)
        .header("date", date)
        .header("etag", "1")
        .body("<VersioningConfiguration/>".to_owned().into())
}

#[tokio::test]
async fn requests_are_signed_with_the_time_of_the_service() {
    let (now, skew) = (SystemTime::now(), Duration::from_secs(90 * 86_400));
    let state = Arc::new(Mutex::new(ServiceState {
        time: now,
        statuses: Vec::new(),
        previous_body: "".into(),
    }));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let service_state = state.clone();
    let service = service_fn(move |request| answer_request(service_state.clone(), request));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(
                http1::Builder::new().serve_connection(TokioIo::new(stream), service.clone()),
            );
        }
    });

    let packs = connect_packs(&endpoint, "AWS_SESSION_TOKEN=token AWS_REQUEST_PAYER=true").unwrap();
    let cases: [(_, _, &[u16]); 4] = [
        ("correct", now, &[200, 200, 200, 200]),
        ("behind", now + skew, &[403, 200, 200, 200, 200]),
        ("ahead", now - skew, &[403, 200, 200, 200, 200]),
        ("corrected", now, &[403, 200, 200, 200, 200]),
    ];
    for (case_name, time, expected_statuses) in cases {
        *state.lock() = ServiceState { time, statuses: Vec::new(), previous_body: "".into() };
        packs.upload(PACK, PackBuilder::default()).await.expect(case_name);
        packs.delete(PACK).await.expect(case_name);
        assert_eq!(state.lock().statuses, expected_statuses, "case: {case_name}");
    }
    state.lock().time = now + skew;
    let packs = connect_packs(&endpoint, "AWS_SECRET_ACCESS_KEY=wrong").unwrap();
    packs.delete(PACK).await.unwrap_err();
}
