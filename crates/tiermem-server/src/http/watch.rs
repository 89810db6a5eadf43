//! `GET .../follow/{name}`, as server-sent events, and `GET .../wait`.

use std::convert::Infallible;
use std::fmt::Write as _;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::CONTENT_TYPE;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_client::Follower;
use tiermem_proto::{Error, api, limits};

use super::call::{Call, Parameters, get_header};
use super::error::{ErrorBody, HttpResult};
use super::json::Json;
use super::types::GroupPath;
use crate::data_service::DataService;

pub(super) const EVENT_STREAM_TYPE: &str = "text/event-stream";
/// An idle stream has a comment at this interval, for proxies and to detect a client that has vanished.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const DEFAULT_WAIT_US: u64 = 30_000_000;
const MAX_WAIT_US: u64 = 3_600_000_000;

#[derive(Deserialize)]
pub(super) struct TracePath {
    namespace: String,
    group: String,
    name: String,
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FollowQuery {
    /// The `id` of an event. The stream continues after it. `Last-Event-ID` takes precedence.
    cursor: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct WaitQuery {
    /// The call returns as soon as the group has another version. An absent group has 0.
    after_version: u64,
    /// The longest wait in microseconds.
    #[schemars(range(max = MAX_WAIT_US))]
    timeout_us: u64,
}

impl Default for WaitQuery {
    fn default() -> Self {
        Self { after_version: 0, timeout_us: DEFAULT_WAIT_US }
    }
}

#[derive(Serialize, JsonSchema)]
pub(super) struct GroupVersion {
    /// The current version; 0 if the group is absent.
    version: u64,
}

pub(super) async fn wait_for_change(
    call: Call,
    Parameters(GroupPath { namespace, group }, query): Parameters<GroupPath, WaitQuery>,
) -> HttpResult<Json<GroupVersion>> {
    limits::check_limit("timeout_us", query.timeout_us, MAX_WAIT_US)?;
    let group = call.service.open_watched_group(namespace, group).await?;
    call.release_connection();
    let wait = group.wait_for_change(query.after_version, Duration::from_micros(query.timeout_us));
    Ok(Json(GroupVersion { version: call.service.run_while_authorized(wait).await? }))
}

pub(super) async fn follow_trace(
    call: Call,
    Parameters(path, query): Parameters<TracePath, FollowQuery>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let cursors = [get_header(&headers, "last-event-id")?, Some(&query.cursor)];
    let cursor = cursors.into_iter().flatten().find(|cursor| !cursor.is_empty());
    let group = call.service.open_watched_group(path.namespace, path.group).await?;
    let mut follower = group.follow(&path.name, cursor)?;
    // The first page precedes the status, so that an invalid cursor is an ordinary error.
    let first = format_events(&call.service.run_while_authorized(follower.receive_page()).await?);
    call.release_connection();
    let others = stream::unfold(Some((call.service, follower)), |state| async {
        let (service, mut follower) = state?;
        Some(match wait_for_events(&service, &mut follower).await {
            Ok(events) => (events, Some((service, follower))),
            Err(error) => (format_error_event(&error), None),
        })
    });
    let body = Body::from_stream(stream::iter([first]).chain(others).map(Ok::<_, Infallible>));
    // The second header keeps nginx from buffering the events.
    Ok(([(CONTENT_TYPE.as_str(), EVENT_STREAM_TYPE), ("x-accel-buffering", "no")], body)
        .into_response())
}

async fn wait_for_events(service: &DataService, follower: &mut Follower) -> Result<String, Error> {
    let receive_page = async {
        let page = tokio::time::timeout(KEEPALIVE_INTERVAL, follower.receive_page()).await;
        page.unwrap_or_else(|_| Ok(api::WatchResponse::default()))
    };
    Ok(format_events(&service.run_while_authorized(receive_page).await?))
}

/// One event for each record. A page without records yields a comment.
fn format_events(page: &api::WatchResponse) -> String {
    let api::WatchResponse { records, first_offset, cursor_prefix, .. } = page;
    if records.is_empty() {
        return ":\n\n".into();
    }
    let mut events = String::new();
    for (offset, record) in (*first_offset..).zip(records) {
        let (next_offset, data) = (offset + 1, Base64Display::new(record, &BASE64_STANDARD));
        let event = format_args!(r#"{{"offset":{offset},"data":"{data}"}}"#);
        write!(events, "id: {cursor_prefix}{next_offset}\ndata: {event}\n\n")
            .expect("a string has no limit");
    }
    events
}

fn format_error_event(error: &Error) -> String {
    let body = serde_json::to_string(&ErrorBody::from(error)).expect("it has only string keys");
    format!("event: error\ndata: {body}\n\n")
}
