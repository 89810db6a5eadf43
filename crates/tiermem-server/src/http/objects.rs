//! `PUT`, `GET` and `DELETE` of one object as raw bytes. Large values are streamed in bounded memory.

use std::ops::Range;

use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, future, stream};
use hyper::body::Body as _;
use hyper::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG};
use hyper::{HeaderMap, Method, StatusCode};
use schemars::JsonSchema;
use serde::Deserialize;
use tiermem_admission::Resource;
use tiermem_proto::api::{self, commit_part, condition::Expected, read_part};
use tiermem_proto::{Error, ErrorKind, Result, limits};

use super::call::{Call, Parameters};
use super::commit::CommitResponse;
use super::digest::CONTENT_DIGEST;
use super::error::{HttpError, HttpResult};
use super::json::Json;
use super::preconditions::{ReadConditions, Selection, format_entity_tag, parse_write_condition};
use super::request_body::RequestBody;
use super::types::{ObjectTtl, ValueKind};
use crate::account::UNCOUNTED_MESSAGE_BYTES;

pub(super) const BYTES_TYPE: &str = "application/octet-stream";
pub(super) const EXPIRY_TIME_HEADER: &str = "tiermem-expiry-time-us";
/// The `Content-Type` of a `PUT` is not stored, so no stored value becomes a page.
const VALUE_HEADERS: [(&str, &str); 3] = [
    ("content-type", BYTES_TYPE),
    ("content-disposition", "attachment"),
    ("accept-ranges", "bytes"),
];
/// A read is repeated if its range depends on a size that has changed since the previous read. The digest
/// of a streamed value precedes its bytes, so it takes two reads of the same version.
const MAX_READ_COUNT: usize = 8;

#[derive(Deserialize)]
pub(super) struct ObjectPath {
    namespace: String,
    group: String,
    name: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PutQuery {
    #[serde(default)]
    kind: ValueKind,
    /// A put without it removes an earlier TTL.
    ttl_us: Option<ObjectTtl>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct GetQuery {
    /// `false` leaves the idle time and the placement of the group unchanged.
    touch: bool,
}

impl Default for GetQuery {
    fn default() -> Self {
        Self { touch: true }
    }
}

/// A commit without operations that has the precondition in `headers`.
fn create_commit(
    call: &Call,
    path: &ObjectPath,
    headers: &HeaderMap,
) -> Result<api::CommitRequest> {
    let condition = parse_write_condition(headers)?.map(|version| api::Condition {
        name: path.name.clone(),
        expected: Some(Expected::Version(version)),
    });
    Ok(api::CommitRequest {
        namespace: path.namespace.clone(),
        group: path.group.clone(),
        request_id: call.request_id,
        conditions: condition.into_iter().collect(),
        ..Default::default()
    })
}

fn convert_conflict(error: Error) -> HttpError {
    HttpError::with_status_for_kind(error, ErrorKind::Conflict, StatusCode::PRECONDITION_FAILED)
}

pub(super) async fn put_object(
    call: Call,
    Parameters(path, PutQuery { kind, ttl_us }): Parameters<ObjectPath, PutQuery>,
    request: Request,
) -> HttpResult<Response> {
    let mut commit = create_commit(&call, &path, request.headers())?;
    let body = RequestBody::new(request, call.account.clone())?;
    limits::validate_object_size(&path.name, body.declared_bytes.unwrap_or(0))
        .map_err(HttpError::from_body_error)?;
    let ttl_us = ttl_us.map(|ObjectTtl(ttl_us)| ttl_us);
    commit.puts.push(api::Put { name: path.name, kind: kind as i32, ttl_us, ..Default::default() });
    let is_small = body.declared_bytes.is_some_and(|size| size <= limits::MAX_PAYLOAD_BYTES as u64);
    let result = if is_small {
        commit.puts[0].data = body.read_to_end().await?;
        call.service.commit(call.options, commit).await
    } else {
        Box::pin(upload_value(&call, commit, body)).await
    };
    let response = result.map_err(|error| match error.kind() {
        ErrorKind::LimitExceeded if !is_small => HttpError::from_body_error(error),
        _ => convert_conflict(error),
    })?;
    let headers = [(ETAG, format_entity_tag(response.version))];
    Ok((headers, Json(CommitResponse::from(response))).into_response())
}

/// Streams `body` as the data of the only put of `header`. An error in `body` precedes `End`, so a
/// truncated value is never stored.
async fn upload_value(
    call: &Call,
    header: api::CommitRequest,
    body: RequestBody,
) -> Result<api::CommitResponse> {
    use commit_part::{End, Part, PutData};
    let data = stream::try_unfold(body, |mut body| async move {
        let data = body.read_part().await?;
        Ok(data.map(|data| (Part::PutData(PutData { put_index: 0, data }), body)))
    });
    let [first, last] =
        [Part::Header(header), Part::End(End {})].map(|part| stream::iter([Ok(part)]));
    let parts = first.chain(data).chain(last).boxed();
    call.service.commit_stream(call.options, &call.account, parts).await
}

pub(super) async fn delete_object(
    call: Call,
    Parameters(path, _): Parameters<ObjectPath>,
    request: Request,
) -> HttpResult<Json<CommitResponse>> {
    let mut commit = create_commit(&call, &path, request.headers())?;
    commit.deletes.push(path.name);
    Ok(Json(call.service.commit(call.options, commit).await.map_err(convert_conflict)?.into()))
}

/// Serves `GET` and `HEAD`. The conditions are evaluated on the same read that returns the bytes.
pub(super) async fn get_object(
    call: Call,
    Parameters(path, GetQuery { touch }): Parameters<ObjectPath, GetQuery>,
    request: Request,
) -> HttpResult<Response> {
    let (head, _) = request.into_parts();
    let (conditions, is_head) =
        (ReadConditions::parse(&head.headers)?, head.method == Method::HEAD);
    let mut requested = if is_head { 0..0 } else { conditions.predict_range() };
    let mut stream_digest = None;
    for _ in 0..MAX_READ_COUNT {
        let (api::Object { version, size, expiry_time_us, .. }, body) =
            open_value(&call, &path, &requested, touch && !is_head).await?;
        let entity_tag = [(ETAG, format_entity_tag(version))];
        let (status, range) = match conditions.select_answer(version, size) {
            Selection::Whole => (StatusCode::OK, 0..size),
            Selection::Partial(range) => (StatusCode::PARTIAL_CONTENT, range),
            Selection::NotModified => {
                return Ok((StatusCode::NOT_MODIFIED, entity_tag).into_response());
            }
            Selection::PreconditionFailed => {
                let message = format!("If-Match lacks the ETag \"{version}\" of {:?}", path.name);
                return Err(convert_conflict(Error::new(ErrorKind::Conflict, message)));
            }
            Selection::Unsatisfiable => return Ok(refuse_range(&path.name, size)),
        };
        if is_head || range == (requested.start.min(size)..requested.end.min(size)) {
            let digest =
                stream_digest.take().filter(|(source, _)| *source == (version, range.clone()));
            let is_streamed = body.size_hint().exact().is_none();
            if let Some(algorithm) =
                call.digest_algorithm.filter(|_| is_streamed && digest.is_none())
            {
                stream_digest =
                    Some(((version, range), algorithm.compute_stream_digest(body).await?));
                call.service.defer_read();
                continue;
            }
            let digest = digest.map(|(_, value)| [(CONTENT_DIGEST, value)]);
            let Range { start, end } = range;
            let content_range = (status == StatusCode::PARTIAL_CONTENT)
                .then(|| [(CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))]);
            let length = [(CONTENT_LENGTH, end - start)];
            let expiry = (expiry_time_us != 0).then_some([(EXPIRY_TIME_HEADER, expiry_time_us)]);
            let headers = (VALUE_HEADERS, entity_tag, length, content_range, digest, expiry);
            return Ok((status, headers, body).into_response());
        }
        requested = range;
        call.service.defer_read();
    }
    Err(Error::unavailable(format!("object {:?} keeps changing", path.name)).into())
}

fn refuse_range(name: &str, size: u64) -> Response {
    let message = format!("the Range selects none of the {size} bytes of object {name:?}");
    let error = HttpError::new(StatusCode::RANGE_NOT_SATISFIABLE, Error::invalid_argument(message));
    ([(CONTENT_RANGE, format!("bytes */{size}"))], error).into_response()
}

/// Returns the description of a value, and its bytes in `range`. A later error closes the connection
/// before `Content-Length` is reached.
async fn open_value(
    call: &Call,
    ObjectPath { namespace, group, name }: &ObjectPath,
    range: &Range<u64>,
    touch: bool,
) -> Result<(api::Object, Body)> {
    let request = api::ReadRequest {
        namespace: namespace.clone(),
        group: group.clone(),
        objects: vec![api::ObjectRead {
            name: name.clone(),
            offset: range.start,
            length: (range.end < u64::MAX).then(|| range.end - range.start),
            metadata_only: range.is_empty(),
            search_fields: false,
        }],
        no_touch: !touch,
        ..Default::default()
    };
    let mut parts = call.service.read_stream(call.options, &call.account, request).await?;
    let Some(read_part::Part::Header(mut header)) = parts.try_next().await?.and_then(|p| p.part)
    else {
        return Err(Error::internal("the read stream has no header"));
    };
    let mut object = header.objects.pop().ok_or_else(|| {
        let message = format!("object {name:?} does not exist in group {group:?}");
        Error::new(ErrorKind::NotFound, message)
    })?;
    if object.kind() == api::Kind::Trace {
        let message = format!("object {name:?} is a trace; select it in `traces` of POST .../read");
        return Err(Error::invalid_argument(message));
    }
    if header.streamed {
        let data = parts.and_then(|part| match part.part {
            Some(read_part::Part::Data(data)) => future::ok(data),
            _ => future::err(Error::internal("the read stream has a second header")),
        });
        return Ok((object, Body::from_stream(data)));
    }
    let data = std::mem::take(&mut object.data);
    if data.len() > UNCOUNTED_MESSAGE_BYTES {
        // The response body takes the charge over, but cannot refuse the request.
        call.account.try_charge(Resource::ResponseMemory, data.len())?;
    }
    Ok((object, data.into()))
}
