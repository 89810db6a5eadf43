//! The routes below `/v1/`. Each is registered together with its description.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Extension, Request};
use axum::handler::Handler;
use axum::middleware::{from_fn_with_state, map_request};
use axum::routing::{MethodFilter, get, on};
use bytes::Bytes;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, StatusCode, Uri};
use tiermem_proto::{Error, ErrorKind};

use super::call::{Call, authenticate_request, exclude_browsers};
use super::error::{HttpError, HttpResult};
use super::json::JSON_TYPE;
use super::openapi::{
    DocumentBuilder, LAST_EVENT_HEADER, Operation, READ_CONDITION_HEADERS, REQUEST_ID_HEADER,
    WRITE_CONDITION_HEADERS,
};
use super::preconditions::check_no_precondition;
use super::request_body::RequestBody;
use super::types::Empty;
use super::{commit, groups, objects, placement, read, search, tokens, watch};
use crate::gateway::Gateway;

pub(super) const DOCUMENT: &str = "/v1/openapi.json";
const NAMESPACE: &str = "/v1/namespaces/{namespace}";
const GROUP: &str = "/v1/namespaces/{namespace}/groups/{group}";
const OBJECT: &str = "/v1/namespaces/{namespace}/groups/{group}/objects/{*name}";

struct Routes {
    router: Router,
    document: DocumentBuilder,
}

pub(super) fn create_router(gateway: Arc<Gateway>) -> Router {
    let mut routes = Routes { router: Router::new(), document: DocumentBuilder::new() };
    routes.add_namespace_routes();
    routes.add_group_routes();
    routes.add_watch_routes();
    routes.add_token_routes();
    routes.add_scope_routes(NAMESPACE, "namespace");
    routes.add_scope_routes(GROUP, "group");
    // A layer covers only the routes before it.
    routes.router = routes.router.route_layer(map_request(refuse_preconditions));
    routes.add_object_routes();
    let document = Bytes::from(routes.document.encode_document(gateway.access.has_credentials()));
    (routes.router)
        .route_layer(from_fn_with_state(gateway.clone(), authenticate_request))
        .route(DOCUMENT, get(([(CONTENT_TYPE, JSON_TYPE)], document)))
        .method_not_allowed_fallback(refuse_method)
        .fallback(refuse_path)
        .layer(from_fn_with_state(gateway, exclude_browsers))
        .with_state(())
}

async fn refuse_preconditions(request: Request) -> HttpResult<Request> {
    check_no_precondition(request.headers())?;
    Ok(request)
}

/// A route that ignored a body would also ignore a condition in it. `{}` has none.
async fn refuse_body(Extension(call): Extension<Call>, request: Request) -> HttpResult<Request> {
    let (head, body) = request.into_parts();
    let content = RequestBody::from_parts(&head.headers, body, call.account)?.read_to_end().await;
    if !matches!(content.map_err(HttpError::from_body_error)?.trim_ascii(), b"" | b"{}") {
        let message = "the route takes no body; for a condition, use If-Match on an object, or POST .../commit";
        return Err(Error::invalid_argument(message).into());
    }
    Ok(Request::from_parts(head, Body::empty()))
}

async fn refuse_method(method: Method, uri: Uri) -> HttpError {
    let message = format!("the path {:?} does not support the method {method}", uri.path());
    HttpError::new(StatusCode::METHOD_NOT_ALLOWED, Error::invalid_argument(message))
}

async fn refuse_path(uri: Uri) -> HttpError {
    let message = format!("the path {:?} does not exist; {DOCUMENT} lists the paths", uri.path());
    Error::new(ErrorKind::NotFound, message).into()
}

impl Routes {
    fn add_route<T: 'static>(&mut self, handler: impl Handler<T, ()>, operation: Operation) {
        self.document.add_operation(&operation);
        let filter = MethodFilter::try_from(operation.method).expect("the method is standard");
        let route = match operation.body {
            Some(_) => on(filter, handler),
            None => on(filter, handler.layer(map_request(refuse_body))),
        };
        self.router = std::mem::take(&mut self.router).route(&operation.path, route);
    }

    fn add_namespace_routes(&mut self) {
        let summary = "Issues an ID with which a write can be retried safely";
        self.add_route(
            groups::issue_request_id,
            Operation::new(Method::GET, "/v1/request-id", "issue_request_id", summary)
                .with_response::<groups::IssuedRequestId>(),
        );
        self.add_route(
            groups::list_namespaces,
            Operation::new(Method::GET, "/v1/namespaces", "list_namespaces", "Lists namespaces")
                .with_query::<groups::ListingQuery>()
                .with_response::<groups::NamePage>(),
        );
        let summary = "Lists the groups of a namespace";
        self.add_route(
            groups::list_groups,
            Operation::new(Method::GET, format!("{NAMESPACE}/groups"), "list_groups", summary)
                .with_query::<groups::ListingQuery>()
                .with_response::<groups::NamePage>(),
        );
        let summary = "Deletes all groups and overrides of a namespace";
        self.add_route(
            groups::delete_namespace,
            Operation::new(Method::DELETE, NAMESPACE, "delete_namespace", summary)
                .with_headers(&REQUEST_ID_HEADER)
                .with_response::<Empty>(),
        );
    }

    fn add_group_routes(&mut self) {
        let summary = "Applies all operations to the group, or none of them";
        self.add_route(
            commit::commit_group,
            Operation::new(Method::POST, format!("{GROUP}/commit"), "commit_group", summary)
                .with_headers(&REQUEST_ID_HEADER)
                .with_body::<commit::CommitRequest>()
                .with_response::<commit::CommitResponse>(),
        );
        let summary = "Reads up to 64 MiB of one version of the group";
        self.add_route(
            read::read_group,
            Operation::new(Method::POST, format!("{GROUP}/read"), "read_group", summary)
                .with_body::<read::ReadRequest>()
                .with_response::<read::ReadResponse>(),
        );
        let summary = "Describes the group, without touching it";
        self.add_route(
            groups::describe_group,
            Operation::new(Method::GET, GROUP, "describe_group", summary)
                .with_response::<groups::GroupStat>(),
        );
        self.add_route(
            groups::delete_group,
            Operation::new(
                Method::DELETE,
                GROUP,
                "delete_group",
                "Deletes the group, if it exists",
            )
            .with_headers(&REQUEST_ID_HEADER)
            .with_response::<Empty>(),
        );
        let summary = "Migrates the group, and keeps it on that tier until the next touch";
        self.add_route(
            placement::move_group,
            Operation::new(Method::POST, format!("{GROUP}/move"), "move_group", summary)
                .with_body::<placement::MoveRequest>()
                .with_response::<Empty>(),
        );
    }

    fn add_watch_routes(&mut self) {
        let summary = "Streams each record of a trace as a server-sent event, and waits for more";
        self.add_route(
            watch::follow_trace,
            Operation::new(
                Method::GET,
                format!("{GROUP}/follow/{{*name}}"),
                "follow_trace",
                summary,
            )
            .with_query::<watch::FollowQuery>()
            .with_headers(&LAST_EVENT_HEADER)
            .with_event_response(),
        );
        let summary = "Returns the version of the group once it has changed, or after a timeout";
        self.add_route(
            watch::wait_for_change,
            Operation::new(Method::GET, format!("{GROUP}/wait"), "wait_for_change", summary)
                .with_query::<watch::WaitQuery>()
                .with_response::<watch::GroupVersion>(),
        );
    }

    fn add_token_routes(&mut self) {
        let summary = "Signs a token with at most the rights of the caller";
        self.add_route(
            tokens::sign_token,
            Operation::new(Method::POST, "/v1/signed-tokens", "sign_token", summary)
                .with_body::<tokens::SignTokenRequest>()
                .with_response::<tokens::SignedToken>(),
        );
        let (path, summary) = (
            format!("{NAMESPACE}/signed-tokens"),
            "Revokes the tokens that were signed for the namespace",
        );
        self.add_route(
            tokens::revoke_signed_tokens,
            Operation::new(Method::DELETE, path, "revoke_signed_tokens", summary)
                .with_response::<tokens::RevocationReport>(),
        );
    }

    /// Adds the routes that exist both for a namespace and for a group, below `base_path`.
    fn add_scope_routes(&mut self, base_path: &str, scope: &str) {
        let (path, id) = (format!("{base_path}/search"), format!("search_{scope}"));
        self.add_route(
            search::search_objects,
            Operation::new(
                Method::POST,
                path,
                id,
                "Finds objects by vector, keyword and attribute",
            )
            .with_body::<search::SearchRequest>()
            .with_response::<search::SearchResponse>(),
        );
        let (path, id) = (format!("{base_path}/prefetch"), format!("prefetch_{scope}"));
        self.add_route(
            placement::prefetch_groups,
            Operation::new(Method::POST, path, id, "Starts a promotion, without reading the data")
                .with_body::<placement::PrefetchRequest>()
                .with_response::<placement::PrefetchResponse>(),
        );
        let (path, id) = (format!("{base_path}/overrides"), format!("get_{scope}_overrides"));
        self.add_route(
            placement::get_overrides,
            Operation::new(Method::GET, &path, id, "Returns the target and the TTL")
                .with_response::<placement::Overrides>(),
        );
        let id = format!("set_{scope}_overrides");
        self.add_route(
            placement::set_overrides,
            Operation::new(Method::PATCH, path, id, "Changes the target or the TTL")
                .with_headers(&REQUEST_ID_HEADER)
                .with_body::<placement::OverridesChange>()
                .with_response::<Empty>(),
        );
    }

    fn add_object_routes(&mut self) {
        self.add_route(
            objects::put_object,
            Operation::new(Method::PUT, OBJECT, "put_object", "Stores a value of up to 1 GiB")
                .with_query::<objects::PutQuery>()
                .with_headers(&REQUEST_ID_HEADER)
                .with_headers(&WRITE_CONDITION_HEADERS)
                .with_bytes_body()
                .with_response::<commit::CommitResponse>(),
        );
        self.add_route(
            objects::get_object,
            Operation::new(Method::GET, OBJECT, "get_object", "Returns the bytes of a value")
                .with_query::<objects::GetQuery>()
                .with_headers(&READ_CONDITION_HEADERS),
        );
        let summary = "Deletes the object, if it exists";
        self.add_route(
            objects::delete_object,
            Operation::new(Method::DELETE, OBJECT, "delete_object", summary)
                .with_headers(&REQUEST_ID_HEADER)
                .with_headers(&WRITE_CONDITION_HEADERS)
                .with_response::<commit::CommitResponse>(),
        );
    }
}
