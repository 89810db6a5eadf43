//! Serves the gRPC port. It uses hyper directly, because tonic's server cannot run its tasks on
//! [`Workers`].

mod write_coalescing;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use tiermem_admission::TaskGroup;
use tiermem_member::Warning;
use tiermem_proto::Error;
use tiermem_proto::api::access_server::AccessServer;
use tiermem_proto::api::admin_server::AdminServer;
use tiermem_proto::api::memory_server::MemoryServer;
use tiermem_proto::api::pipeline_server::PipelineServer;
use tiermem_proto::api::signed_tokens_server::SignedTokensServer;
use tiermem_proto::api::watcher_server::WatcherServer;
use tiermem_proto::limits::MAX_MESSAGE_BYTES;
use tiermem_security::{Acceptor, ConnectionHandle, LimitedListener, get_descriptor_limit};
use tiermem_storage::Workers;
use tiermem_transport::{MAX_CLIENT_COUNT, compute_connection_limits};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::service::Routes;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::checksums::{ChecksummedRoutes, verify_call};
use super::convert_receive_error;
use super::deadline::parse_timeout;
use crate::authentication::Authentication;
use crate::flow_control::client_socket::ClientSocket;
use crate::flow_control::connections::FreeStreams;
use crate::flow_control::response_body::run_until_stalled;
use crate::gateway::Gateway;
use crate::memory_service::MemoryService;
use crate::pipeline_service::{FirstPipeline, PipelineService};

const FRAME_BYTES: u32 = 64 << 10;
/// Each upload fills its window before any admission, so many at once stall the node in page faults.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Above the windows of all uploads that one tenant may have, so that those which wait for the disk
/// do not block the small calls of their connection.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
/// Pings find a client that has vanished, and so release its upload or its read stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const WARNING_TTL: Duration = Duration::from_secs(300);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client cancels all its calls to a node at once when that node stops leading.
const MAX_PENDING_RESET_STREAMS: usize = 16_384;
/// Bounds the unsent replies of a connection. It is above the calls that the admission control runs
/// and queues, so that a forwarded call does not wait behind those of another tenant.
const MAX_CONCURRENT_STREAMS: u32 = 16_384;

/// Runs the streams of one connection.
#[derive(Clone)]
struct Executor(Workers, TaskGroup);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, future: F) {
        self.0.spawn_in_group(self.1.clone(), run_until_stalled(future));
    }
}

/// Accepts clients until `stop`, and then waits for their calls in progress.
pub(crate) async fn serve_clients(
    gateway: Arc<Gateway>,
    listener: TcpListener,
    connection_capacity: usize,
    acceptor: Acceptor,
    workers: Workers,
    stop: CancellationToken,
) {
    let service = Authentication {
        gateway: gateway.clone(),
        inner: ChecksummedRoutes(create_routes(&gateway)),
    };
    let shutdown = GracefulShutdown::new();
    let limit = compute_connection_limits().client_count.min(connection_capacity);
    let listener = LimitedListener::new(listener, limit);
    while let Some((socket, permit)) = stop.run_until_cancelled(listener.accept()).await {
        if listener.take_eviction_count() > 0
            && let Ok(service) = gateway.get_service()
            && let Ok(node) = service.get_node()
        {
            node.member.warnings.set(create_limit_warning(limit, connection_capacity));
        }
        let (service, connection) = (service.clone(), permit.get_handle());
        let checksum_mismatch = CancellationToken::new();
        let (mismatch, first_pipeline) = (checksum_mismatch.clone(), FirstPipeline::default());
        let free_streams = FreeStreams::default();
        let service = service_fn(move |mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(free_streams.clone());
            request.extensions_mut().insert(first_pipeline.clone());
            let (service, connection) = (service.clone(), connection.clone());
            verify_call(request.map(Body::new), mismatch.clone(), |request| {
                serve_call(service, connection, request)
            })
        });
        let (acceptor, group, watcher) =
            (acceptor.clone(), TaskGroup::default(), shutdown.watcher());
        let builder = configure_http2(Executor(workers.clone(), group.clone()));
        let (gateway, connection) = (gateway.clone(), permit.get_handle());
        let serve_connection = async move {
            let handshake = timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket));
            let Ok(Ok(stream)) = handshake.await else { return };
            let address = connection.get_client_address();
            let stream =
                ClientSocket::new(stream, connection, move || gateway.lacks_response_memory());
            let socket = write_coalescing::CoalescingSocket::new(stream);
            let connection = builder.serve_connection(TokioIo::new(socket.clone()), service);
            let connection = socket.run_connection(watcher.watch(connection));
            match checksum_mismatch.run_until_cancelled(connection).await {
                Some(Ok(())) => {}
                Some(Err(error)) => tracing::debug!(%error, "a client connection ended"),
                None => tracing::warn!(%address, "closed a client connection: checksum mismatch"),
            }
        };
        workers.spawn_in_group(group, permit.run_until_evicted(serve_connection));
    }
    drop(listener);
    shutdown.shutdown().await;
}

fn create_routes(gateway: &Arc<Gateway>) -> Routes {
    let memory = MemoryServer::new(MemoryService(gateway.clone()));
    let pipeline = PipelineServer::new(PipelineService(gateway.clone()));
    Routes::new(memory.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(pipeline.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(WatcherServer::new(MemoryService(gateway.clone())))
        .add_service(SignedTokensServer::new(MemoryService(gateway.clone())))
        .add_service(AccessServer::from_arc(gateway.clone()))
        .add_service(AdminServer::from_arc(gateway.clone()))
        .prepare()
}

fn configure_http2(executor: Executor) -> http2::Builder<Executor> {
    let mut builder = http2::Builder::new(executor);
    builder
        .timer(TokioTimer::new())
        .max_frame_size(FRAME_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        .max_local_error_reset_streams(None)
        .max_pending_accept_reset_streams(MAX_PENDING_RESET_STREAMS);
    builder
}

/// Runs one call, and ends it if it has no response headers within its `grpc-timeout`.
async fn serve_call(
    service: Authentication<ChecksummedRoutes>,
    connection: ConnectionHandle,
    mut request: http::Request<Body>,
) -> Result<http::Response<Body>, Infallible> {
    request.extensions_mut().insert(connection);
    let header = request.headers().get("grpc-timeout");
    let duration = header.and_then(|value| parse_timeout(value.to_str().ok()?));
    let response = service.oneshot(request);
    let response = match duration {
        Some(duration) => timeout(duration, response).await.unwrap_or_else(|_| {
            Ok(Status::deadline_exceeded(format!("the timeout of {duration:?} has expired"))
                .into_http())
        }),
        None => response.await,
    };
    response.map(add_error_detail)
}

fn create_limit_warning(limit: usize, connection_capacity: usize) -> Warning {
    let cause = format!(
        "client connections have reached the limit of {limit}, so idle ones are closed; the \
         process may open {} files",
        get_descriptor_limit()
    );
    let remedy = match limit {
        MAX_CLIENT_COUNT => "add nodes, or share one client among the agents of a process",
        _ if limit == connection_capacity => "give the node more memory, or add nodes",
        _ => "raise the hard limit of open files (ulimit -Hn, LimitNOFILE) and restart the node",
    };
    Warning::new("connection_limit", cause, remedy).with_ttl(WARNING_TTL)
}

/// Gives the errors with which tonic itself rejects a request the form of all other errors.
fn add_error_detail<Body>(mut response: http::Response<Body>) -> http::Response<Body> {
    let Some(status) = response.extensions().get::<Status>() else { return response };
    if matches!(status.code(), Code::OutOfRange | Code::Internal)
        && Error::from_status(status).is_none()
    {
        let (parts, ()) = Status::from(convert_receive_error(status)).into_http().into_parts();
        *response.headers_mut() = parts.headers;
    }
    response
}
