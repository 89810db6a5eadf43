//! The gRPC server, and what its two services share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tiermem_client::{Client, ClientOptions};
use tiermem_proto::api::admin_server::AdminServer;
use tiermem_proto::api::memory_server::MemoryServer;
use tiermem_proto::limits::MAX_MESSAGE_BYTES;
use tiermem_proto::{Error, ErrorKind, Result};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::codegen::http;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Code, Status};
use tower::util::MapResponseLayer;

use super::ServerError;
use crate::NodeService;

const FRAME_BYTES: u32 = 64 << 10;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// Pings find a client that has vanished, and so release its upload or its read stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// A client cancels all its calls to a node at once when that node stops leading.
const MAX_PENDING_RESET_STREAMS: usize = 16_384;

/// Implements both services on the current boot.
pub(super) struct Gateway {
    service: RwLock<Arc<NodeService>>,
    /// Takes requests to the leader of their shard.
    pub forwarder: Client,
}

/// Whether a call that is interrupted may have changed the cluster.
#[derive(Clone, Copy)]
pub(super) enum Effect {
    None,
    Possible,
}

impl Gateway {
    /// The forwarder learns the cluster through `local_endpoint`.
    pub fn new(service: Arc<NodeService>, local_endpoint: SocketAddr) -> Result<Self, ServerError> {
        let options = ClientOptions { forwarding: true, ..ClientOptions::default() };
        let forwarder = Client::new(&local_endpoint.to_string(), options)
            .map_err(|error| ServerError::InvalidOptions(error.message))?;
        Ok(Self { service: RwLock::new(service), forwarder })
    }

    pub fn replace_service(&self, service: Arc<NodeService>) {
        *self.service.write() = service;
    }

    /// The current boot, unless it has stopped.
    pub fn get_service(&self) -> Result<Arc<NodeService>> {
        let service = self.service.read().clone();
        match service.environment.tasks.is_stopped() {
            true => Err(create_stop_error(&service, Effect::None)),
            false => Ok(service),
        }
    }
}

/// Awaits `call`, unless `service` stops first.
pub(super) async fn run_until_stopped<T>(
    service: &NodeService,
    effect: Effect,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = service.environment.tasks.bind(call).await;
    result.unwrap_or_else(|| Err(create_stop_error(service, effect)))
}

fn create_stop_error(service: &NodeService, effect: Effect) -> Error {
    let message = format!("node {:?} is stopping or restarting", service.options.info.name);
    match effect {
        Effect::None => Error::unavailable(message),
        Effect::Possible => Error::new(ErrorKind::OutcomeUnknown, message),
    }
}

/// Serves both services on `listener` until `stop` is cancelled and the open calls have ended.
pub(super) async fn serve(
    gateway: Arc<Gateway>,
    listener: TcpListener,
    stop: CancellationToken,
) -> Result<(), tonic::transport::Error> {
    let memory =
        MemoryServer::from_arc(gateway.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    Server::builder()
        .max_frame_size(FRAME_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .http2_max_pending_accept_reset_streams(Some(MAX_PENDING_RESET_STREAMS))
        .layer(MapResponseLayer::new(add_error_detail))
        .add_service(memory)
        .add_service(AdminServer::from_arc(gateway))
        .serve_with_incoming_shutdown(incoming, stop.cancelled_owned())
        .await
}

/// Converts the failure of tonic to receive a request message, which therefore had no effect.
pub(super) fn convert_receive_error(status: &Status) -> Error {
    let cause = status.message();
    match status.code() {
        Code::OutOfRange => Error::new(
            ErrorKind::LimitExceeded,
            format!("a request message is too large; send large data with CommitStream: {cause}"),
        ),
        // Failures of the connection have a source, and failures of the decoder have none.
        Code::Internal if std::error::Error::source(status).is_none() => {
            Error::invalid_argument(format!("a request message is malformed: {cause}"))
        }
        _ => Error::unavailable(format!("the request was interrupted: {cause}")),
    }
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
