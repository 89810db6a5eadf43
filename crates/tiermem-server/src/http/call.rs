//! The checks before every request, and the extractors of its caller and its parameters.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tiermem_client::parse_request_id;
use tiermem_proto::{Error, ErrorKind, REQUEST_ID_METADATA_KEY, Result, TIMEOUT_METADATA_KEY, api};
use tiermem_security::{CallGuard, check_browser_request};
use tokio::time::Instant;

use super::digest::{Algorithm, add_response_digest};
use super::error::{HttpError, HttpResult};
use crate::access::{check_no_origin, create_denial};
use crate::account::StreamAccount;
use crate::data_service::{CallOptions, DataService};
use crate::flow_control::connections::{begin_data_call, get_connection};
use crate::flow_control::response_body::ResponseBody;
use crate::gateway::Gateway;
use crate::grpc::deadline::parse_timeout;

/// With these, a browser neither renders, runs, embeds nor caches a response.
const SECURITY_HEADERS: [(&str, &str); 4] = [
    ("content-security-policy", "default-src 'none'; frame-ancestors 'none'; sandbox"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

/// An authenticated request.
#[derive(Clone)]
pub(super) struct Call {
    pub service: DataService,
    pub options: CallOptions,
    pub account: Arc<StreamAccount>,
    pub request_id: Option<api::RequestId>,
    /// Present if the response needs a digest.
    pub digest_algorithm: Option<Algorithm>,
    connection_guard: Arc<Mutex<Option<CallGuard>>>,
}

impl Call {
    /// Lets the connection count as idle while the call waits, so that waits keep no other call out.
    pub fn release_connection(&self) {
        self.connection_guard.lock().take();
    }
}

/// The value of the header `name`, which must not be repeated.
pub(super) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>> {
    let mut values = headers.get_all(name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    let text = value.to_str().ok().filter(|_| values.next().is_none());
    text.map(Some).ok_or_else(|| create_header_error(name, "one line of ASCII"))
}

pub(super) fn create_header_error(name: &str, expected: &str) -> Error {
    Error::invalid_argument(format!("the header {name} is malformed: expected {expected}"))
}

fn parse_deadline(headers: &HeaderMap) -> Result<Option<Instant>> {
    let Some(text) = get_header(headers, TIMEOUT_METADATA_KEY)? else { return Ok(None) };
    let timeout = parse_timeout(text).ok_or_else(|| {
        create_header_error(TIMEOUT_METADATA_KEY, "a number and a unit, such as 200m or 5S")
    })?;
    Ok(Instant::now().checked_add(timeout))
}

/// The outermost layer. It refuses the requests of web pages, and adds [`SECURITY_HEADERS`].
pub(super) async fn exclude_browsers(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    next: Next,
) -> Response {
    let (headers, has_credentials) = (request.headers(), gateway.access.has_credentials());
    let check = check_no_origin(headers).and_then(|()| {
        check_browser_request(request.uri(), headers, has_credentials).map_err(create_denial)
    });
    let mut response = match check {
        Ok(()) => next.run(request).await,
        Err(error) => {
            gateway.log_http_denial(request.extensions(), &error);
            HttpError::from(error).into_response()
        }
    };
    for (name, value) in SECURITY_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// A client renews its token after a 401, but not after a 403.
fn convert_token_error(error: Error) -> HttpError {
    HttpError::with_status_for_kind(error, ErrorKind::PermissionDenied, StatusCode::UNAUTHORIZED)
}

/// Gives the request its [`Call`], and counts its response against the share of its tenant.
pub(super) async fn authenticate_request(
    State(gateway): State<Arc<Gateway>>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let (service, headers) = (gateway.get_service()?, request.headers());
    gateway.check_cluster_identity(headers)?;
    let connection = get_connection(request.extensions())?.clone();
    let client_address = connection.get_client_address();
    let principal =
        (gateway.access.authenticate(&service, headers, client_address)).map_err(|failure| {
            let is_token_valid = failure.principal.is_some();
            let error = gateway.audit_log.log_failure("http", client_address, failure);
            if is_token_valid { error.into() } else { convert_token_error(error) }
        })?;
    let guard = Arc::new(Mutex::new(Some(begin_data_call(&connection)?)));
    let account = StreamAccount::open(&service, principal.get_tenant(), connection);
    let request_id = get_header(headers, REQUEST_ID_METADATA_KEY)?;
    let digest_algorithm = request.extensions().get().copied();
    let call = Call {
        digest_algorithm,
        connection_guard: guard.clone(),
        service: DataService::new(gateway, principal)?,
        options: CallOptions { deadline: parse_deadline(headers)?, may_forward: true },
        account: account.clone(),
        request_id: request_id.map(parse_request_id).transpose()?,
    };
    call.service.confirm_lifetime("http").await.map_err(convert_token_error)?;
    let data_service = call.service.clone();
    request.extensions_mut().insert(call);
    let mut response = next.run(request).await;
    if digest_algorithm.is_some() {
        let _charge = account.charge_response(response.body().size_hint().lower() as usize);
        response = add_response_digest(response, digest_algorithm).await;
    }
    let (mut head, body) = response.into_parts();
    if let Some(length @ 1..) = body.size_hint().exact() {
        head.headers.insert(CONTENT_LENGTH, length.into());
    }
    let mut body = ResponseBody::new(tonic::body::Body::new(body), account);
    body.require_access(data_service);
    let body = body.map_err(move |status| {
        let _held_until_the_body_ends = &guard;
        status
    });
    Ok(Response::from_parts(head, Body::new(body)))
}

impl<S: Sync> FromRequestParts<S> for Call {
    type Rejection = HttpError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> HttpResult<Self> {
        let call = head.extensions.remove();
        Ok(call.ok_or_else(|| Error::internal("the call was not authenticated"))?)
    }
}

/// The parameters in the path and in the query. Each route extracts both, so that a misplaced query
/// parameter, such as a condition of a deletion, is refused.
pub(super) struct Parameters<Path, Query = super::types::Empty>(pub Path, pub Query);

impl<S: Send + Sync, Path: DeserializeOwned + Send, Query: DeserializeOwned> FromRequestParts<S>
    for Parameters<Path, Query>
{
    type Rejection = HttpError;

    async fn from_request_parts(head: &mut Parts, state: &S) -> HttpResult<Self> {
        let path = axum::extract::Path::from_request_parts(head, state).await?.0;
        let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default())
            .map_err(|error| Error::invalid_argument(format!("the query is malformed: {error}")))?;
        Ok(Self(path, query))
    }
}
