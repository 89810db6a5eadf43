//! The layer in front of all gRPC services.
//!
//! A call is authenticated before its message is read, so a caller without a token costs no
//! buffer. Every service but the two for data requires the admin role, whatever its methods do.
//! The messages of a data call are counted against the share of its tenant.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{BoxFuture, Either, Ready, ok};
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use tiermem_proto::{CLUSTER_IDENTITY_METADATA_KEY, Error, Result};
use tiermem_security::{CallGuard, ConnectionHandle};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::header::ORIGIN;
use tonic::codegen::http::{Request, Response};
use tower::Service;

use crate::access::{Principal, create_denial};
use crate::account::StreamAccount;
use crate::gateway::Gateway;
use crate::grpc::connections::{begin_data_call, get_connection};
use crate::grpc::method::DataMethod;
use crate::grpc::request_body::RequestBody;
use crate::grpc::response_body::ResponseBody;

/// Adds the [`Principal`] to the extensions of a request, or refuses it.
#[derive(Clone)]
pub(crate) struct Authentication<Inner> {
    pub gateway: Arc<Gateway>,
    pub inner: Inner,
}

/// What a call holds until its response has been sent.
struct AcceptedCall {
    guard: Option<CallGuard>,
    /// `None` for an operator call.
    accounting: Option<(DataMethod, Arc<StreamAccount>)>,
}

fn accept_call(gateway: &Gateway, request: &mut Request<Body>) -> Result<AcceptedCall> {
    if request.headers().contains_key(ORIGIN) {
        return Err(create_denial("the gRPC API accepts no request with an Origin header"));
    }
    let service = gateway.get_service()?;
    check_cluster_identity(gateway, request)?;
    let principal = gateway.access.authenticate(&service, request.headers())?;
    let method = DataMethod::parse_path(request.uri().path());
    if method.is_none() {
        principal.require_admin()?;
    }
    let connection = get_connection(request.extensions())?.clone();
    let guard = begin_call(&connection, method)?;
    let accounting = method.map(|method| {
        // A stream must not keep the files of a stopped boot open.
        let service = Arc::downgrade(&service);
        let get_admission = move || match service.upgrade() {
            Some(service) => service.get_admission().cloned(),
            None => Err(Error::unavailable("the node is stopping or restarting")),
        };
        let account =
            Arc::new(StreamAccount::new(get_admission, principal.get_tenant(), connection));
        let body = RequestBody::new(std::mem::take(request.body_mut()), method, account.clone());
        *request.body_mut() = Body::new(body);
        request.extensions_mut().insert(account.clone());
        (method, account)
    });
    request.extensions_mut().insert::<Principal>(principal);
    Ok(AcceptedCall { guard, accounting })
}

/// Refuses a call for another cluster, except for those from which a caller learns the identity.
fn check_cluster_identity(gateway: &Gateway, request: &Request<Body>) -> Result<()> {
    let Some(value) = request.headers().get(CLUSTER_IDENTITY_METADATA_KEY) else { return Ok(()) };
    let expected_id = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        Error::invalid_argument(format!("{CLUSTER_IDENTITY_METADATA_KEY} is not a decimal uint64"))
    })?;
    let method = request.uri().path().rsplit('/').next();
    match gateway.get_service()?.get_node() {
        Ok(node) if !matches!(method, Some("GetRouting" | "GetNodeStatus")) => {
            node.member.check_identity(expected_id)
        }
        _ => Ok(()),
    }
}

/// Protects the connection from eviction during the call. Operator calls, and the request for the
/// routing that precedes them, are admitted at any number of connections.
fn begin_call(
    connection: &ConnectionHandle,
    method: Option<DataMethod>,
) -> Result<Option<CallGuard>> {
    match method {
        // The stream stays open while it is idle, so each of its calls has a guard instead.
        Some(DataMethod::Pipeline) => {
            drop(connection.begin_call());
            Ok(None)
        }
        None | Some(DataMethod::GetRouting) => Ok(Some(connection.begin_call())),
        Some(_) => begin_data_call(connection).map(Some),
    }
}

impl AcceptedCall {
    fn wrap_response_body(self, mut body: Body) -> Body {
        let Self { guard, accounting } = self;
        if let Some((method, account)) = accounting {
            body = Body::new(ResponseBody::new(body, method, account));
        }
        Body::new(body.map_err(move |status| {
            let _held_until_the_body_ends = &guard;
            status
        }))
    }
}

impl<Inner> Service<Request<Body>> for Authentication<Inner>
where
    Inner: Service<Request<Body>, Response = Response<Body>, Future: Send + 'static>,
{
    type Response = Response<Body>;
    type Error = Inner::Error;
    type Future = Either<
        BoxFuture<'static, Result<Response<Body>, Inner::Error>>,
        Ready<Result<Response<Body>, Inner::Error>>,
    >;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        match accept_call(&self.gateway, &mut request) {
            Ok(call) => {
                let response = self.inner.call(request);
                let wrap_body = |body| call.wrap_response_body(body);
                Either::Left(response.map_ok(|response| response.map(wrap_body)).boxed())
            }
            Err(error) => Either::Right(ok(Status::from(error).into_http())),
        }
    }
}
