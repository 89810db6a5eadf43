//! The layer in front of all gRPC services.
//!
//! A call is authenticated before its message is read, so a caller without a token costs no
//! buffer. Every service but the two for data requires the admin role, whatever its methods do.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{Either, Ready, ok};
use tiermem_proto::Result;
use tiermem_proto::api::{memory_server, pipeline_server};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::header::ORIGIN;
use tonic::codegen::http::{Request, Response};
use tower::Service;

use super::access::{Principal, create_denial};
use super::grpc::Gateway;

const DATA_SERVICES: [&str; 2] = [memory_server::SERVICE_NAME, pipeline_server::SERVICE_NAME];

/// Adds the [`Principal`] to the extensions of a request, or refuses it.
#[derive(Clone)]
pub(super) struct Authentication<Inner> {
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

impl<Inner> Service<Request<Body>> for Authentication<Inner>
where
    Inner: Service<Request<Body>, Response = Response<Body>>,
{
    type Response = Response<Body>;
    type Error = Inner::Error;
    type Future = Either<Inner::Future, Ready<Result<Response<Body>, Inner::Error>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        match authenticate_call(&self.gateway, &request) {
            Ok(principal) => {
                request.extensions_mut().insert(principal);
                Either::Left(self.inner.call(request))
            }
            Err(error) => Either::Right(ok(Status::from(error).into_http())),
        }
    }
}
