//! Answers HTTP requests. The page and the health checks hold no data, and need no token. Every
//! other path needs the admin role, except that `/metrics` also accepts a metrics token.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{ALLOW, CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiermem_proto::api::ExplainRequest;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, Result};
use tiermem_security::check_browser_request;

use super::Monitor;
use super::explain::explain_group;
use super::exposition::{encode_certificate_metrics, encode_metrics};
use super::history::{NodeReport, RANGES};
use super::sample::Sample;
use crate::access::{Principal, create_denial, has_metrics_token};
use crate::flow_control::connections::get_connection;
use crate::gateway::Gateway;

type Response = hyper::Response<Full<Bytes>>;

const JSON: &str = "application/json";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, the content type and the content of each file of the dashboard.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("assets/dashboard.css")),
    ("/dashboard.js", JAVASCRIPT, include_str!("assets/dashboard.js")),
    ("/chart.js", JAVASCRIPT, include_str!("assets/chart.js")),
    ("/format.js", JAVASCRIPT, include_str!("assets/format.js")),
    ("/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
];

/// With these, the page loads only its own files, cannot turn a string into markup, and cannot be
/// embedded by another origin.
const SECURITY_HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("cross-origin-opener-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-store"),
];

#[derive(Deserialize)]
struct HistoryQuery {
    range: Option<String>,
    #[serde(default)]
    start_time: u64,
}

#[derive(Deserialize)]
struct GroupQuery {
    tenant: Option<String>,
    namespace: String,
    group: String,
}

impl HistoryQuery {
    fn find_range_index(&self) -> Result<usize> {
        let Some(range) = &self.range else { return Ok(0) };
        let names = RANGES.map(|(name, _)| name);
        names.iter().position(|name| name == range).ok_or_else(|| {
            Error::invalid_argument(format!("range is {range:?}, but must be one of {names:?}"))
        })
    }
}

fn parse_query<T: DeserializeOwned>(request: &Parts) -> Result<T> {
    serde_urlencoded::from_str(request.uri.query().unwrap_or_default())
        .map_err(|error| Error::invalid_argument(format!("the query is invalid: {error}")))
}

fn create_response(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    let headers = response.headers_mut();
    for (name, value) in SECURITY_HEADERS {
        headers.insert(name, HeaderValue::from_static(value));
    }
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn create_json_response(value: &impl Serialize) -> Response {
    create_response(JSON, serde_json::to_vec(value).expect("all keys are strings or integers"))
}

fn create_text_response(status: StatusCode, text: &str) -> Response {
    let mut response = create_response("text/plain; charset=utf-8", format!("{text}\n"));
    *response.status_mut() = status;
    let header = match status {
        StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
        StatusCode::METHOD_NOT_ALLOWED => Some((ALLOW, "GET, HEAD")),
        _ => None,
    };
    response
        .headers_mut()
        .extend(header.map(|(name, text)| (name, HeaderValue::from_static(text))));
    response
}

fn convert_error(error: Error) -> Response {
    let status = match error.kind() {
        ErrorKind::PermissionDenied => StatusCode::UNAUTHORIZED,
        ErrorKind::InvalidArgument | ErrorKind::LimitExceeded => StatusCode::BAD_REQUEST,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    create_text_response(status, &error.message)
}

pub(crate) async fn handle_request(monitor: &Arc<Monitor>, request: &Parts) -> Response {
    let has_credentials = monitor.has_credentials;
    if let Err(reason) = check_browser_request(&request.uri, &request.headers, has_credentials) {
        monitor.gateway.log_http_denial(&request.extensions, &create_denial(reason));
        return create_text_response(StatusCode::FORBIDDEN, reason);
    }
    if !matches!(request.method, Method::GET | Method::HEAD) {
        let text = format!("the method is {}, but this port is read-only", request.method);
        return create_text_response(StatusCode::METHOD_NOT_ALLOWED, &text);
    }
    let path = request.uri.path();
    if let Some((_, content_type, content)) = ASSETS.into_iter().find(|asset| asset.0 == path) {
        return create_response(content_type, content);
    }
    match path {
        "/health/live" => create_text_response(StatusCode::OK, "live"),
        "/health/ready" => {
            let service = monitor.gateway.get_service().map_err(|_| "the node is restarting");
            match service.and_then(|service| monitor.readiness.check(&service)) {
                Ok(()) => create_text_response(StatusCode::OK, "ready"),
                Err(reason) => create_text_response(StatusCode::SERVICE_UNAVAILABLE, reason),
            }
        }
        "/health/archive" if has_archive_failure(monitor) => {
            create_text_response(StatusCode::SERVICE_UNAVAILABLE, "requests to the archive fail")
        }
        "/health/archive" => create_text_response(StatusCode::OK, "no request has failed"),
        _ => handle_admin_request(monitor, request).await.unwrap_or_else(convert_error),
    }
}

fn has_archive_failure(monitor: &Monitor) -> bool {
    let Ok(service) = monitor.gateway.get_service() else { return false };
    service.get_node().is_ok_and(|node| node.store.packs.get_health().has_failure())
}

fn authenticate_admin(gateway: &Gateway, request: &Parts) -> Result<Principal> {
    let service = gateway.get_service()?;
    let client_address = get_connection(&request.extensions)?.get_client_address();
    let principal = (gateway.access.authenticate(&service, &request.headers, client_address))
        .map_err(|failure| gateway.audit_log.log_failure("http", client_address, failure))?;
    principal.require_admin().inspect_err(|error| {
        gateway.audit_log.log_denial("http", client_address, Some(&principal), error);
    })?;
    Ok(principal)
}

async fn handle_admin_request(monitor: &Arc<Monitor>, request: &Parts) -> Result<Response> {
    let gateway = &monitor.gateway;
    let service = gateway.get_service()?;
    if request.uri.path() != "/metrics" || !has_metrics_token(&service, &request.headers) {
        authenticate_admin(gateway, request)?;
    }
    match request.uri.path() {
        "/metrics" => {
            let admission = service.get_admission().cloned().unwrap_or_default();
            let text =
                encode_metrics(&monitor.take_sample().await?, &gateway.request_metrics, &admission);
            let text = text + &encode_certificate_metrics(monitor.identity.as_ref());
            Ok(create_response("text/plain; version=0.0.4; charset=utf-8", text))
        }
        "/api/overview" => {
            let range_index = parse_query::<HistoryQuery>(request)?.find_range_index()?;
            let mut collector = monitor.collector.lock().await;
            let map = service.get_map()?;
            let config = service.get_effective_config();
            Ok(create_response(JSON, collector.get_overview(&map, &config, range_index).await))
        }
        "/api/node" => {
            let query: HistoryQuery = parse_query(request)?;
            let range_index = query.find_range_index()?;
            let report = monitor.history.lock().build_report(range_index, query.start_time);
            // An earlier sample would lack the newest shards of the collector's cluster map.
            let Sample { status, health, gauges, .. } = monitor.take_sample().await?;
            Ok(create_json_response(&NodeReport {
                latest: Some((health, gauges)),
                status: status.encode_to_vec(),
                name: status.name,
                cluster_id: status.cluster_id,
                usage: gateway.request_metrics.usage.build_report(),
                slow_requests: gateway.request_metrics.slow_requests.list_recent_requests(),
                ..report
            }))
        }
        "/api/explain" => {
            let principal = authenticate_admin(gateway, request)?;
            if principal.token_id.is_some() {
                crate::gateway::confirm_token(&service, &principal).await??;
            }
            let GroupQuery { tenant, namespace, group } = parse_query(request)?;
            let tenant = tenant.as_deref().unwrap_or(DEFAULT_TENANT);
            let request = ExplainRequest { namespace, group };
            Ok(create_json_response(&explain_group(gateway, tenant, request).await?))
        }
        path => Err(Error::new(ErrorKind::NotFound, format!("the path {path:?} does not exist"))),
    }
}
