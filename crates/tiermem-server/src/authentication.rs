//! The layer in front of all gRPC services.
//!
//! A call is authenticated before its message is read, so a caller without a token costs no
//! buffer. Every service but the two for data requires the admin role, whatever its methods do.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{BoxFuture, Either, Ready, ok};
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use tiermem_proto::Result;
use tiermem_proto::api::{memory_server, pipeline_server};
use tiermem_security::CallGuard;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::header::ORIGIN;
use tonic::codegen::http::{Request, Response};
use tower::Service;

use crate::access::{Principal, create_denial};
use crate::grpc::Gateway;
use crate::grpc::connections::{begin_data_call, get_connection};

const DATA_SERVICES: [&str; 2] = [memory_server::SERVICE_NAME, pipeline_server::SERVICE_NAME];

/// Adds the [`Principal`] to the extensions of a request, or refuses it.
#[derive(Clone)]
pub(crate) struct Authentication<Inner> {
    pub gateway: Arc<Gateway>,
    pub inner: Inner,
}

fn authenticate_call(gateway: &Gateway, request: &Request<Body>) -> Result<Principal> {
    if request.headers().contains_key(ORIGIN) {
        return Err(create_denial("the gRPC API accepts no request with an Origin header"));
    }
    let principal = gateway.access.authenticate(&*gateway.get_service()?, request.headers())?;
    if !request.uri().path().split('/').nth(1).is_some_and(|name| DATA_SERVICES.contains(&name)) {
        principal.require_admin()?;
    }
    Ok(principal)
}

/// Protects the connection from eviction during the call. Operator calls, and the request for the
/// routing that precedes them, are admitted at any number of connections.
fn begin_call(request: &Request<Body>) -> Result<Option<CallGuard>> {
    let connection = get_connection(request.extensions())?;
    match request.uri().path().trim_start_matches('/').split_once('/') {
        // The stream stays open while it is idle, so each of its calls has a guard instead.
        Some((pipeline_server::SERVICE_NAME, _)) => Ok(None),
        Some((memory_server::SERVICE_NAME, method)) if method != "GetRouting" => {
            begin_data_call(connection).map(Some)
        }
        _ => Ok(Some(connection.begin_call())),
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
        let principal = authenticate_call(&self.gateway, &request);
        match principal.and_then(|principal| Ok((principal, begin_call(&request)?))) {
            Ok((principal, guard)) => {
                request.extensions_mut().insert(principal);
                let attach_guard = |body: Body| {
                    Body::new(body.map_err(move |status| {
                        let _held_until_the_body_ends = &guard;
                        status
                    }))
                };
                let response = self.inner.call(request);
                Either::Left(response.map_ok(|response| response.map(attach_guard)).boxed())
            }
            Err(error) => Either::Right(ok(Status::from(error).into_http())),
        }
    }
}
