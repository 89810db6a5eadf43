//! The status code and the JSON body of an error.

use axum::extract::rejection::PathRejection;
use axum::response::{IntoResponse, Response};
use hyper::StatusCode;
use hyper::header::{HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use schemars::JsonSchema;
use serde::Serialize;
use tiermem_client::format_request_id;
use tiermem_proto::{Error, ErrorKind};

use super::json::Json;

pub(super) type HttpResult<T> = Result<T, HttpError>;

/// Every status of an error, with its description in the OpenAPI document.
pub(super) const ERROR_STATUSES: [(u16, &str); 13] = [
    (400, "`invalid_argument` or `limit_exceeded`: fix the request."),
    (401, "`permission_denied`: the token is missing or not valid."),
    (403, "`permission_denied`: the token does not cover the request, or a web page sent it."),
    (404, "`not_found`: the object, group, tenant or path does not exist."),
    (409, "`conflict`: a condition failed, and the request had no effect."),
    (
        410,
        "`request_expired`: the request ID is too old. An earlier attempt may have been applied.",
    ),
    (412, "`conflict`: `If-Match` or `If-None-Match` failed, and the request had no effect."),
    (413, "`limit_exceeded`: the body is too large."),
    (429, "`rate_limited`: this attempt had no effect. Retry later."),
    (500, "`internal`: a defect or a damaged node. A write may have been applied."),
    (503, "`unavailable`: this attempt had no effect. Retry."),
    (504, "`outcome_unknown`: the write may have been applied. Retry with its request ID."),
    (507, "`tier_full` or `quota_exceeded`: this attempt had no effect. Free some space."),
];

#[derive(Debug)]
pub(super) struct HttpError {
    pub status: StatusCode,
    pub error: Error,
}

/// The body of every error.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Error")]
pub(super) struct ErrorBody {
    /// A stable identifier, such as `conflict`. The description of each status names its kinds.
    kind: String,
    /// Names the parameters and values.
    message: String,
    /// Whether the error is the recorded result of the request ID, and so holds for every attempt.
    recorded: bool,
    /// The `Tiermem-Request-Id` with which a write of unknown outcome can be retried.
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<String>,
}

impl From<&Error> for ErrorBody {
    fn from(error: &Error) -> Self {
        Self {
            kind: error.kind().format_label(),
            message: error.format_bounded_message(),
            recorded: error.detail.recorded,
            request_id: error.detail.request_id.map(format_request_id),
        }
    }
}

impl HttpError {
    pub fn new(status: StatusCode, error: Error) -> Self {
        Self { status, error }
    }

    /// Converts an `error` whose only exceeded limit can be the size of the request body.
    pub fn from_body_error(error: Error) -> Self {
        Self::with_status_for_kind(error, ErrorKind::LimitExceeded, StatusCode::PAYLOAD_TOO_LARGE)
    }

    /// Converts `error`, and gives it `status` if it is of `kind`.
    pub fn with_status_for_kind(error: Error, kind: ErrorKind, status: StatusCode) -> Self {
        if error.kind() == kind { Self::new(status, error) } else { error.into() }
    }
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        let status = match error.kind() {
            ErrorKind::InvalidArgument | ErrorKind::LimitExceeded => StatusCode::BAD_REQUEST,
            ErrorKind::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::RequestExpired => StatusCode::GONE,
            ErrorKind::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Unavailable | ErrorKind::NotLeader => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            ErrorKind::TierFull | ErrorKind::QuotaExceeded => StatusCode::INSUFFICIENT_STORAGE,
        };
        Self { status, error }
    }
}

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        Error::invalid_argument(format!("the path is malformed: {rejection}")).into()
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self { status, error } = self;
        let mut response = (status, Json(ErrorBody::from(&error))).into_response();
        response.headers_mut().extend(match status {
            StatusCode::UNAUTHORIZED => {
                Some((WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")))
            }
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some((RETRY_AFTER, error.detail.retry_after_ms.div_ceil(1000).max(1).into()))
            }
            _ => None,
        });
        response
    }
}
