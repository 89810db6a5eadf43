//! The checksums of the calls whose clients ask for them; see [`tiermem_client::checksum`].

use std::convert::Infallible;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tiermem_client::checksum::CallChecksum;
use tiermem_proto::Error;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::service::Routes;
use tower::Service;

use crate::http::digest::find_digest_field;

/// Runs `serve_call` on a verified `request`. Changed bytes cancel `mismatch`, which must close the
/// connection, because its table of headers may have changed too.
pub(super) async fn verify_call<F: Future<Output = Result<Response<Body>, Infallible>>>(
    mut request: Request<Body>,
    mismatch: CancellationToken,
    serve_call: impl FnOnce(Request<Body>) -> F,
) -> Result<Response<Body>, Infallible> {
    if let Some(name) = find_digest_field(request.headers()) {
        let message = format!("gRPC does not support {name}; TLS detects changed bytes");
        return Ok(Status::from(Error::invalid_argument(message)).into_http());
    }
    let checksum = match CallChecksum::verify_request_headers(request.headers()) {
        Ok(checksum) => checksum,
        Err(status) => {
            mismatch.cancel();
            return Ok(status.into_http());
        }
    };
    if let Some(checksum) = checksum {
        request.extensions_mut().insert(checksum);
        request = request.map(|body| checksum.verify_body(body, mismatch));
    }
    let response = serve_call(request).await?;
    Ok(match checksum {
        Some(checksum) => checksum.add_to_response_metadata(response),
        None => response,
    })
}

/// Adds the checksums to the messages of a response, before they are charged and divided into chunks.
#[derive(Clone)]
pub(super) struct ChecksummedRoutes(pub Routes);

impl Service<Request<Body>> for ChecksummedRoutes {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Service::<Request<Body>>::poll_ready(&mut self.0, context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let checksum = request.extensions().get::<CallChecksum>().copied();
        let add_checksums = move |response: Response<Body>| match checksum {
            Some(checksum) => response.map(|body| checksum.add_to_messages(body)),
            None => response,
        };
        self.0.call(request).map_ok(add_checksums).boxed()
    }
}
