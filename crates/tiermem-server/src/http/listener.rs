//! Serves the HTTP port: the data API below `/v1/`, and monitoring at all other paths.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use tiermem_admission::TaskGroup;
use tiermem_security::{Acceptor, ConnectionHandle, LimitedListener};
use tiermem_storage::Workers;
use tiermem_transport::compute_connection_limits;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::digest::{Algorithm, add_response_digest, verify_content};
use super::error::HttpError;
use super::routes::{DOCUMENT, create_router};
use crate::flow_control::client_socket::ClientSocket;
use crate::flow_control::response_body::run_until_stalled;
use crate::gateway::Gateway;
use crate::monitoring::{self, Monitor};

/// Limits a TLS handshake, the arrival of a request head, and the idle time between requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The time for which the body of a refused request is discarded after the response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// What all connections of the port share.
pub(crate) struct HttpServer {
    gateway: Arc<Gateway>,
    monitor: Arc<Monitor>,
    router: Router,
    acceptor: Acceptor,
}

impl HttpServer {
    pub fn new(gateway: Arc<Gateway>, monitor: Arc<Monitor>, acceptor: Acceptor) -> Arc<Self> {
        Arc::new(Self { router: create_router(gateway.clone()), gateway, monitor, acceptor })
    }

    /// Accepts clients until `stop`, and then waits for their requests in progress. Dropping the future
    /// closes all connections.
    pub async fn serve_clients(
        self: Arc<Self>,
        listener: TcpListener,
        connection_capacity: usize,
        workers: Workers,
        stop: CancellationToken,
    ) {
        let limit = compute_connection_limits().http_count.min(connection_capacity);
        let listener = LimitedListener::new(listener, limit);
        let (connections, abort) = (TaskTracker::new(), CancellationToken::new());
        let _abort_on_drop = abort.clone().drop_guard();
        while let Some((socket, permit)) = stop.run_until_cancelled(listener.accept()).await {
            let connection =
                self.clone().serve_connection(socket, permit.get_handle(), stop.child_token());
            let connection = connections.track_future(permit.run_until_evicted(connection));
            workers.spawn_in_group(
                TaskGroup::default(),
                abort.child_token().run_until_cancelled_owned(connection),
            );
        }
        drop(listener);
        connections.close();
        connections.wait().await;
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        connection: ConnectionHandle,
        stop: CancellationToken,
    ) {
        let handshake = timeout(IDLE_TIMEOUT, self.acceptor.accept(socket)).await;
        let mut stream = match handshake.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(stream) => stream,
            Err(error) => return tracing::debug!(%error, "refused an HTTP connection"),
        };
        let gateway = self.gateway.clone();
        let is_saturated = move || gateway.lacks_response_memory();
        let socket = TokioIo::new(ClientSocket::new(&mut stream, connection.clone(), is_saturated));
        let service = service_fn(|request| self.clone().serve_request(connection.clone(), request));
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        let requests = builder.max_buf_size(MAX_BUFFER_BYTES).serve_connection(socket, service);
        run_until_stalled(async {
            let mut requests = pin!(requests);
            let result = tokio::select! {
                biased;
                result = requests.as_mut() => result,
                () = stop.cancelled() => {
                    requests.as_mut().graceful_shutdown();
                    requests.await
                }
            };
            if let Err(error) = result {
                tracing::debug!(%error, "an HTTP connection ended with an error");
            }
        })
        .await;
        // Closing a socket with unread bytes resets it, and a client that is still sending would then
        // never read its error. The shutdown tells it at once that no further response follows.
        let drain = async {
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        stop.run_until_cancelled(timeout(LINGER_TIMEOUT, drain)).await;
    }

    async fn serve_request(
        self: Arc<Self>,
        connection: ConnectionHandle,
        mut request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        request.extensions_mut().insert(connection.clone());
        let digest_algorithm = Algorithm::select_for_response(request.headers())
            .filter(|_| request.method() != Method::HEAD);
        if let Some(algorithm) = digest_algorithm {
            request.extensions_mut().insert(algorithm);
        }
        let is_api_path = request.uri().path().starts_with("/v1/");
        let takes_no_body = !is_api_path || request.uri().path() == DOCUMENT;
        let response = if takes_no_body && let Err(error) = verify_content(request.headers(), b"") {
            HttpError::from(error).into_response()
        } else if is_api_path {
            self.router.clone().oneshot(request).await?
        } else {
            let (_guard, (head, _)) = (connection.begin_call(), request.into_parts());
            monitoring::handle_request(&self.monitor, &head).await.map(Body::new)
        };
        Ok(add_response_digest(response, digest_algorithm).await)
    }
}
